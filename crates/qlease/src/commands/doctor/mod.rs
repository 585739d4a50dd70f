//! `qlease doctor`: checks the host and the connections that a configuration file describes.

mod agent;
mod cells;
mod cluster;
pub mod gateway;
pub mod health;
mod host;
pub mod operators;
mod replica;
mod sites;

use std::time::Duration;

use qlease_client::DEFAULT_TIMEOUT;
use qlease_config::CellName;
use qlease_terminal::diagnosis::{Diagnosis, Outcome, Severity, report_diagnosis};

use super::config::{ConfigArguments, ValidConfig};

#[derive(clap::Args)]
pub struct DoctorArguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// Only these cells of an operator's configuration, separated by commas [default: all]
    #[arg(
        long = "cell",
        value_name = "NAME",
        env = "QLEASE_CELL",
        value_delimiter = ','
    )]
    cells: Vec<CellName>,
    /// Seconds to wait for the answer to each check
    #[arg(long = "timeout", env = "QLEASE_TIMEOUT", value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT.as_secs(), value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_s: u64,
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
            cells::check_cells(&config, &arguments.cells, timeout, &mut diagnosis).await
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

fn create_outcome(is_ok: bool, details: String) -> Outcome {
    if is_ok { Ok(details) } else { Err(details) }
}
