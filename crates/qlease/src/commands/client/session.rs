//! The connection and the submission steps that all client commands share.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qlease_client::{
    Client, ClientError, ClientOptions, DEFAULT_TIMEOUT, EntryResult, Fleet, InputError,
    add_cell_prefix,
};
use qlease_config::{CellName, ConfigError, ConfigFile, FleetConfig, OperatorConfig};
use qlease_registry::SignedDecision;
use qlease_registry::limits::REASON_SIZE_MAX;
use serde_json::json;

use super::fleet_session::{FleetSession, Section};
use super::report::check_results;
use crate::exit_code::CommandError;
use crate::terminal::{Confirmation, OutputFormat, print_note, print_notes};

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
    /// Only these cells of the configuration, separated by commas [default: all]
    #[arg(
        long = "cell",
        value_name = "NAME",
        env = "QLEASE_CELL",
        value_delimiter = ',',
        global = true
    )]
    cells: Vec<CellName>,
    /// Format of the result on standard output
    #[arg(long, short, value_enum, default_value_t, global = true)]
    pub output: OutputFormat,
    /// Seconds to wait for a quorum, for each decision or read
    #[arg(long = "timeout", env = "QLEASE_TIMEOUT", value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT.as_secs(), value_parser = clap::value_parser!(u64).range(1..=86_400), global = true)]
    timeout_s: u64,
}

impl SessionArguments {
    pub fn get_config_file(&self) -> Result<&Path, CommandError> {
        let message = "no operator configuration; pass --config FILE or set QLEASE_CONFIG";
        (self.config_file.as_deref()).ok_or(CommandError::Usage(message.into()))
    }

    /// Reads the configuration without the cells that `--cell` excludes.
    pub fn load_selected_cells(&self) -> anyhow::Result<FleetConfig> {
        let mut config = FleetConfig::load(self.get_config_file()?)?;
        if let Some(name) = (self.cells.iter()).find(|name| !config.cells.contains_key(name)) {
            return Err(ClientError::from(InputError::UnknownCell(name.clone())).into());
        }
        (config.cells).retain(|name, _| self.cells.is_empty() || self.cells.contains(name));
        Ok(config)
    }

    /// Reads the settings of the one selected cell.
    pub fn load_config(&self) -> anyhow::Result<OperatorConfig> {
        let config = self.load_selected_cells()?;
        let (names, mut cells): (Vec<_>, Vec<_>) = config.list_cells().unzip();
        if names.len() > 1 {
            let error = InputError::SeveralCells(names.into_iter().cloned().collect());
            return Err(ClientError::from(error).into());
        }
        Ok(cells.remove(0))
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s)
    }

    /// Connects to the one selected cell.
    pub fn connect(&self) -> anyhow::Result<OperatorSession> {
        self.connect_fleet()?.get_only_cell()
    }

    pub fn connect_fleet(&self) -> anyhow::Result<FleetSession> {
        self.connect_with_options(ClientOptions::from_config)
    }

    /// Does [`Self::connect_fleet`] despite the local faults that must not block a removal of trust.
    pub fn connect_for_removals(&self) -> anyhow::Result<FleetSession> {
        self.connect_with_options(ClientOptions::from_config_for_removals)
    }

    fn connect_with_options(
        &self,
        create_options: fn(&OperatorConfig) -> Result<ClientOptions, ConfigError>,
    ) -> anyhow::Result<FleetSession> {
        let config = FleetConfig::load(self.get_config_file()?)?;
        let fleet = Fleet::connect(&config, &self.cells, |cell| {
            Ok(ClientOptions {
                timeout: self.get_timeout(),
                ..create_options(cell)?
            })
        })?;
        let output = self.output;
        Ok(FleetSession { fleet, output })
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

/// The connection to one cell.
pub struct OperatorSession {
    pub client: Client,
    pub output: OutputFormat,
}

impl OperatorSession {
    /// Submits `signed` and prints its result. Fails unless every entry is acknowledged (R3).
    pub async fn submit_decision(&self, signed: &SignedDecision) -> anyhow::Result<()> {
        self.print_outcome(self.send_decision(signed).await?)
    }

    /// Does [`Self::submit_decision`] without printing the result.
    pub async fn send_decision(&self, signed: &SignedDecision) -> anyhow::Result<Section> {
        print_digest(&self.client, signed);
        let record = self.client.submit_decision(signed).await?.record;
        let results: Vec<_> = record.outcomes.iter().map(EntryResult::from).collect();
        let result = check_results(&results);
        let verb = if result.is_ok() {
            "Acknowledged"
        } else {
            "Rejected"
        };
        Ok(Section {
            value: json!({ "digest": record.digest, "sequence": record.sequence, "epoch": record.epoch, "results": results }),
            text: format!(
                "{verb} at log sequence {} in epoch {}.",
                record.sequence, record.epoch
            ),
            result: result.map_err(Into::into),
        })
    }

    /// Prints `section`, and returns its result.
    pub fn print_outcome(&self, section: Section) -> anyhow::Result<()> {
        let text = self.add_prefix(section.text);
        (self.output).print_outcome(&self.client.label_value(section.value), || text);
        section.result
    }

    /// Prints `warnings` on standard error, each with the name of the cell.
    pub fn print_warnings(&self, warnings: &[impl Display]) {
        let warnings = warnings.iter().map(|warning| self.add_prefix(warning));
        print_notes("warning", &Vec::from_iter(warnings));
    }

    pub fn add_prefix(&self, message: impl Display) -> String {
        add_cell_prefix(self.client.get_cell_name(), message)
    }
}

pub fn print_digest(cell: &Client, signed: &SignedDecision) {
    print_progress(cell, "Sending", signed);
}

pub fn print_progress(cell: &Client, verb: &str, signed: &SignedDecision) {
    let suffix = cell.get_cell_name().map(|name| format!(" (cell {name})"));
    let (digest, suffix) = (signed.compute_digest(), suffix.unwrap_or_default());
    print_note(format_args!("{verb} decision {digest}{suffix}"));
}

fn parse_reason(text: &str) -> Result<String, String> {
    if text.trim().is_empty() || text.len() > REASON_SIZE_MAX {
        return Err(format!("expected 1 to {REASON_SIZE_MAX} bytes of text"));
    }
    Ok(text.into())
}
