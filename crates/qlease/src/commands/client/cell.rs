//! `qlease cell`, which edits the operator's configuration and registers the cells with each other.

use std::collections::BTreeMap;
use std::path::{self, PathBuf};

use anyhow::{Context, ensure};
use qlease_client::{ClientError, ClientOptions, Fleet, FleetChange, Proposal, Registration};
use qlease_config::{CellConfig, CellName, ConfigFile, FleetConfig, HostAddress, OperatorConfig};
use serde_json::json;

use super::fleet_session::FleetSession;
use super::proposal::ProposalArguments;
use super::session::SessionArguments;
use crate::exit_code::CommandError;
use crate::terminal::{format_optional, format_table, print_note};

#[derive(clap::Subcommand)]
pub enum CellCommand {
    /// List the cells; `qlease status` shows their state
    List,
    /// Add a cell to the configuration; a cluster at its top level becomes the cell `default`
    Add {
        /// The cell's name in this configuration
        name: CellName,
        /// Copy the cell from an operator's configuration that has only this cell, or one of this name
        #[arg(
            long = "from",
            value_name = "FILE",
            required_unless_present = "trust_bundle_file"
        )]
        source_file: Option<PathBuf>,
        /// The cell's trust bundle
        #[arg(
            long = "trust-bundle",
            value_name = "FILE",
            conflicts_with = "source_file",
            requires = "replica_addresses"
        )]
        trust_bundle_file: Option<PathBuf>,
        /// The address of each replica in order of ID, separated by commas
        #[arg(
            long = "replica",
            value_name = "HOST:PORT",
            value_delimiter = ',',
            conflicts_with = "source_file"
        )]
        replica_addresses: Vec<HostAddress>,
    },
    /// Remove a cell from the configuration; the cell keeps running
    Remove {
        /// The cell
        name: CellName,
    },
    /// Give each cell the trust bundles and gateways of the others, so that robots can follow a move
    Register(ProposalArguments),
}

pub async fn run_command(command: CellCommand, session: &SessionArguments) -> anyhow::Result<()> {
    let path = session.get_config_file()?;
    let (name, verb) = match command {
        CellCommand::List => return list_cells(session),
        CellCommand::Register(arguments) => {
            return register_cells(&arguments, &session.connect_fleet()?).await;
        }
        CellCommand::Add {
            name,
            source_file,
            trust_bundle_file,
            replica_addresses,
        } => {
            let mut cell = match source_file {
                Some(source_file) => match FleetConfig::load(&source_file)?.cells.remove(&name) {
                    Some(cell) => cell,
                    None => OperatorConfig::load(&source_file)?.into(),
                },
                None => CellConfig {
                    replica_addresses,
                    trust_bundle_file: trust_bundle_file.context("expected --trust-bundle")?,
                    gateways: BTreeMap::new(),
                },
            };
            cell.trust_bundle_file = path::absolute(&cell.trust_bundle_file)?;
            FleetConfig::add_cell(path, &name, &cell)?;
            (name, "Added")
        }
        CellCommand::Remove { name } => {
            check_nothing_pending(&name, session)?;
            FleetConfig::remove_cell(path, &name)?;
            (name, "Removed")
        }
    };
    (session.output).print_outcome(&json!({ "cell": name }), || {
        format!(
            "{verb} cell {name}. Restart any console that uses {}.",
            path.display()
        )
    });
    Ok(())
}

/// Registers the cells that answer, and then fails if another did not.
async fn register_cells(
    arguments: &ProposalArguments,
    session: &FleetSession,
) -> anyhow::Result<()> {
    // The list would become empty, as with the configuration for use on site.
    ensure!(
        session.fleet.iter_all_cells().count() > 1,
        CommandError::Usage("the configuration has one cell, expected all of them".into())
    );
    let (registrations, failures) = session.fleet.plan_registrations().await;
    let (mut decisions, mut configurations) = (Vec::new(), Vec::new());
    for Registration {
        cell,
        configuration,
        change,
    } in registrations
    {
        decisions.push(arguments.sign_change(&cell, change, configuration.version));
        configurations.push((cell, configuration));
    }
    if !decisions.is_empty() {
        (arguments.propose(Proposal::new(decisions), &configurations, session)).await?;
    } else if failures.is_empty() {
        (session.output).print_outcome(&json!([]), || {
            "Every cell has registered the others.".into()
        });
    }
    Ok(ClientError::check_failures(failures)?)
}

fn list_cells(session: &SessionArguments) -> anyhow::Result<()> {
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for (name, cell) in session.load_selected_cells()?.list_cells() {
        let bundle = cell.read_newest_trust_bundle();
        let bundle = (bundle
            .inspect_err(|error| print_note(format_args!("warning: cell {name}: {error}"))))
        .ok();
        let (cluster_id, epoch) = bundle.map(|bundle| (bundle.cluster, bundle.epoch)).unzip();
        let sites = Vec::from_iter(cell.gateways.into_keys());
        values.push(json!({ "cell": name, "cluster_id": cluster_id, "epoch": epoch, "sites": sites, "replica_addresses": cell.replica_addresses }));
        rows.push([
            name.to_string(),
            format_optional(cluster_id),
            format_optional(epoch),
            sites.join(", "),
        ]);
    }
    (session.output).print_result(&values, || {
        format_table(["CELL", "CLUSTER ID", "EPOCH", "SITES WITH GATEWAYS"], rows)
    })
}

/// Fails if a removal is saved for the cell, because nothing could deliver it.
fn check_nothing_pending(name: &CellName, session: &SessionArguments) -> anyhow::Result<()> {
    let config = FleetConfig::load(session.get_config_file()?)?;
    let Ok(fleet) = Fleet::connect(
        &config,
        std::slice::from_ref(name),
        ClientOptions::from_config_for_removals,
    ) else {
        return Ok(());
    };
    let cluster_id = fleet.get_cells()[0].get_cluster_id();
    let is_for_cell = |change: FleetChange| {
        (change.iter_decisions()).any(|(_, signed)| signed.decision.cluster_id == cluster_id)
    };
    let mut removals = fleet.load_operator_removals().into_iter().flatten();
    ensure!(
        !(fleet.load_pending_changes().into_iter().flatten()).any(is_for_cell)
            && removals.all(|removal| removal.get_cluster_id() != cluster_id),
        CommandError::Rejected(format!(
            "a removal is saved for cell {name}; resend or discard what `qlease decision pending` lists"
        ))
    );
    Ok(())
}
