//! `qlease doctor`: checks the host and the connections that a configuration file describes.

mod agent;
mod cluster;
mod gateway;
pub mod health;
mod host;
mod replica;
mod sites;

use std::time::Duration;

use qlease_client::DEFAULT_TIMEOUT;
use serde::Serialize;

use super::config::{ConfigArguments, ValidConfig};
use crate::terminal::{OutputFormat, format_count, format_table};

#[derive(clap::Args)]
pub struct DoctorArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// Seconds to wait for the answer to each check
    #[arg(long = "timeout", env = "QLEASE_TIMEOUT", value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT.as_secs(), value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_s: u64,
}

/// Both sides describe what a check observed.
type Outcome = Result<String, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Severity {
    Ok,
    Warning,
    Failure,
}

impl Severity {
    /// Returns the severity of a problem, given whether the service works in spite of it.
    fn from_tolerance(is_tolerated: bool) -> Self {
        if is_tolerated {
            Self::Warning
        } else {
            Self::Failure
        }
    }
}

#[derive(Serialize)]
struct Check {
    name: String,
    result: Severity,
    details: String,
    remedy: Option<&'static str>,
}

/// The checks so far.
#[derive(Default, Serialize)]
struct Diagnosis(Vec<Check>);

impl Diagnosis {
    /// Records a check. `severity` and `remedy` apply if `outcome` is an error.
    fn add_check(
        &mut self,
        name: impl Into<String>,
        outcome: Outcome,
        severity: Severity,
        remedy: &'static str,
    ) {
        let (result, details, remedy) = match outcome {
            Ok(details) => (Severity::Ok, details, None),
            Err(details) => (severity, details, Some(remedy)),
        };
        self.0.push(Check {
            name: name.into(),
            result,
            details,
            remedy,
        });
    }
}

pub fn run_command(arguments: &DoctorArguments) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(run_checks(arguments));
    // A check that has timed out must not delay the exit.
    runtime.shutdown_background();
    report_diagnosis(&result?, arguments.config.output)
}

async fn run_checks(arguments: &DoctorArguments) -> anyhow::Result<Diagnosis> {
    let timeout = Duration::from_secs(arguments.timeout_s);
    let mut diagnosis = Diagnosis::default();
    let config = arguments.config.validate_config();
    let outcome = config
        .as_ref()
        .map(|_| "the settings and their files pass the start-up checks".into());
    diagnosis.add_check(
        "configuration",
        outcome.map_err(|error| format!("{error:#}")),
        Severity::Failure,
        "Correct the named file.",
    );
    let Ok((config, warnings)) = config else {
        return Ok(diagnosis);
    };
    for warning in warnings {
        diagnosis.add_check(
            "files",
            Err(warning),
            Severity::Warning,
            "Check the file's directory, its owner and free space.",
        );
    }
    match config {
        ValidConfig::Operator(config) => {
            cluster::check_cluster(&config, timeout, &mut diagnosis).await
        }
        ValidConfig::Replica(config, bundle) => {
            replica::check_replica(&config, bundle, timeout, &mut diagnosis).await
        }
        ValidConfig::Gateway(config) => {
            gateway::check_gateway(&config, timeout, &mut diagnosis).await
        }
        ValidConfig::Agent(config) => agent::check_agent(&config, timeout, &mut diagnosis).await,
    }?;
    Ok(diagnosis)
}

fn report_diagnosis(diagnosis: &Diagnosis, output: OutputFormat) -> anyhow::Result<()> {
    let rows = diagnosis.0.iter().map(|check| {
        let details = check.remedy.map_or_else(
            || check.details.clone(),
            |remedy| format!("{}. {remedy}", check.details),
        );
        [
            format!("{:?}", check.result).to_lowercase(),
            check.name.clone(),
            details,
        ]
    });
    output.print_outcome(&diagnosis, || {
        format_table(["RESULT", "CHECK", "DETAILS"], rows)
    });
    let failure_count = diagnosis
        .0
        .iter()
        .filter(|check| check.result == Severity::Failure)
        .count();
    anyhow::ensure!(
        failure_count == 0,
        "{} failed",
        format_count(failure_count, "check")
    );
    Ok(())
}

fn create_outcome(is_ok: bool, details: String) -> Outcome {
    if is_ok { Ok(details) } else { Err(details) }
}
