//! The connection and the submission steps that all client commands share.

use std::path::PathBuf;
use std::time::Duration;

use qlease_client::{
    ChangeReport, Client, ClientOptions, DEFAULT_TIMEOUT, EntryResult, Progress, SignedChange,
};
use qlease_config::OperatorConfig;
use qlease_registry::limits::REASON_SIZE_MAX;
use qlease_registry::{RobotChange, SignedDecision};
use serde_json::json;

use super::report::{check_report, check_results, format_report};
use crate::exit_code::CommandError;
use crate::terminal::{Confirmation, OutputFormat, create_progress_bar, print_note};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct SessionArguments {
    /// The operator's configuration file
    #[arg(
        long = "config",
        value_name = "FILE",
        env = "QLEASE_CONFIG",
        global = true
    )]
    config_file: Option<PathBuf>,
    /// Format of the result on standard output
    #[arg(long, short, value_enum, default_value_t, global = true)]
    pub output: OutputFormat,
    /// Seconds to wait for a quorum, for each decision or read
    #[arg(long = "timeout", env = "QLEASE_TIMEOUT", value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT.as_secs(), value_parser = clap::value_parser!(u64).range(1..=86_400), global = true)]
    timeout_s: u64,
}

impl SessionArguments {
    pub fn load_config(&self) -> anyhow::Result<OperatorConfig> {
        let Some(path) = &self.config_file else {
            let message = "no operator configuration; pass --config FILE or set QLEASE_CONFIG";
            return Err(CommandError::Usage(message.into()).into());
        };
        Ok(OperatorConfig::load(path)?)
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s)
    }

    pub fn connect(&self) -> anyhow::Result<OperatorSession> {
        self.connect_with_options(ClientOptions::from_config(&self.load_config()?)?)
    }

    /// Does [`Self::connect`] despite the local faults that must not block a removal of trust.
    pub fn connect_for_removals(&self) -> anyhow::Result<OperatorSession> {
        self.connect_with_options(ClientOptions::from_config_for_removals(
            &self.load_config()?,
        )?)
    }

    fn connect_with_options(&self, mut options: ClientOptions) -> anyhow::Result<OperatorSession> {
        options.timeout = self.get_timeout();
        Ok(OperatorSession {
            client: Client::connect(options)?,
            output: self.output,
        })
    }
}

/// The options of every command that makes a decision.
#[derive(clap::Args)]
pub struct DecisionArguments {
    /// Why; the audit log keeps it
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: Option<String>,
    #[command(flatten)]
    pub confirmation: Confirmation,
}

impl DecisionArguments {
    pub fn get_reason(&self) -> &str {
        self.reason.as_deref().unwrap_or_default()
    }
}

pub struct OperatorSession {
    pub client: Client,
    pub output: OutputFormat,
}

impl OperatorSession {
    /// Submits `signed` and prints its result. Fails unless every entry is acknowledged (R3).
    pub async fn submit_decision(&self, signed: &SignedDecision) -> anyhow::Result<()> {
        print_digest(signed);
        let record = self.client.submit_decision(signed).await?.record;
        let results: Vec<_> = record.outcomes.iter().map(EntryResult::from).collect();
        let summary = json!({ "digest": record.digest, "sequence": record.sequence, "epoch": record.epoch, "results": results });
        let outcome = check_results(&results);
        self.output.print_outcome(&summary, || {
            let verb = if outcome.is_ok() {
                "Acknowledged"
            } else {
                "Rejected"
            };
            format!(
                "{verb} at log sequence {} in epoch {}.",
                record.sequence, record.epoch
            )
        });
        Ok(outcome?)
    }

    /// Signs and submits `changes`.
    pub async fn apply_changes(&self, changes: Vec<RobotChange>, reason: &str) -> ChangeReport {
        let plan = self.client.plan_entries(changes).await;
        self.send_change(&mut self.client.sign_change(plan, reason))
            .await
    }

    /// Submits `change`. Each digest is printed first, so that an interrupted command can be resolved.
    pub async fn send_change(&self, change: &mut SignedChange) -> ChangeReport {
        let count_entries =
            |signed: &SignedDecision| signed.decision.command.get_robot_changes().len();
        let decisions = change.decisions.iter();
        for signed in
            decisions.filter(|signed| self.client.describe_cluster_mismatch(signed).is_none())
        {
            print_digest(signed);
        }
        let progress_bar =
            create_progress_bar(change.decisions.iter().map(count_entries).sum(), "changes");
        let show_progress = |signed: &SignedDecision, progress| match progress {
            Progress::Signed => progress_bar.suspend(|| print_digest(signed)),
            Progress::Submitted => progress_bar.suspend(|| {
                print_note(format_args!(
                    "Submitted decision {}",
                    signed.compute_digest()
                ))
            }),
            Progress::Committed => progress_bar.inc(count_entries(signed) as u64),
            Progress::Acknowledged => {}
        };
        self.client.submit_change(change, show_progress).await
    }

    /// Prints `report`. Fails unless the change is acknowledged for every ID (R3).
    pub fn print_report(&self, report: &ChangeReport) -> anyhow::Result<()> {
        self.output.print_outcome(report, || format_report(report));
        Ok(check_report(report)?)
    }
}

fn print_digest(signed: &SignedDecision) {
    print_note(format_args!("Sending decision {}", signed.compute_digest()));
}

fn parse_reason(text: &str) -> Result<String, String> {
    if text.trim().is_empty() || text.len() > REASON_SIZE_MAX {
        return Err(format!("expected 1 to {REASON_SIZE_MAX} bytes of text"));
    }
    Ok(text.into())
}
