//! `qlease cell`, which edits the operator's configuration and registers the cells with each other.

use std::collections::BTreeMap;
use std::path::{self, PathBuf};

use anyhow::{Context, ensure};
use qlease_client::{
    ClientError, ClientOptions, Fleet, FleetChange, LostMoveKind, Proposal, Registration,
};
use qlease_config::{CellConfig, CellName, ConfigFile, FleetConfig, HostAddress, OperatorConfig};
use qlease_core::ClusterId;
use serde_json::json;

use super::fleet_session::FleetSession;
use super::proposal::ProposalArguments;
use super::report::check_results;
use super::session::{DecisionArguments, SessionArguments};
use crate::exit_code::CommandError;
use crate::terminal::{format_count, format_optional, format_table, print_note};

#[derive(clap::Subcommand)]
pub enum CellCommand {
    /// List the cells; `qlease status` shows their state
    List,
    /// Add a cell to the configuration; a cluster at its top level becomes the cell `default`
    Add(AddArguments),
    /// Remove a cell from the configuration; the cell keeps running
    Remove {
        /// The cell
        name: CellName,
    },
    /// Give each cell the trust bundles and gateways of the others, so that robots can follow a move
    Register(ProposalArguments),
    /// After a restore of the cell that --cell names, repeat in it the moves that its backup lacks
    Reconcile {
        /// The site for robots that arrived after the backup [default: the cell's only one]
        #[arg(long, value_name = "NAME")]
        site: Option<String>,
        /// A registered cluster that no longer exists; robots that had moved there stay in this cell
        #[arg(long = "skip-cluster", value_name = "CLUSTER_ID", value_parser = parse_cluster_id)]
        skipped_clusters: Vec<ClusterId>,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct AddArguments {
    /// The cell's name in this configuration
    name: CellName,
    /// Copy the cell from an operator's configuration that has only this cell, or one of this name
    #[arg(long = "from", value_name = "FILE", group = "source")]
    source_file: Option<PathBuf>,
    /// The cell's trust bundle
    #[arg(long, value_name = "FILE", group = "source", requires = "replica")]
    trust_bundle: Option<PathBuf>,
    /// The address of each replica in order of ID, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(conflicts_with = "source_file")]
    replica: Vec<HostAddress>,
}

impl AddArguments {
    fn create_config(&self) -> anyhow::Result<CellConfig> {
        let mut cell = match &self.source_file {
            Some(path) => match FleetConfig::load(path)?.cells.remove(&self.name) {
                Some(cell) => cell,
                None => OperatorConfig::load(path)?.into(),
            },
            None => CellConfig {
                replica_addresses: self.replica.clone(),
                trust_bundle_file: (self.trust_bundle.clone())
                    .context("expected --trust-bundle")?,
                gateways: BTreeMap::new(),
            },
        };
        cell.trust_bundle_file = path::absolute(&cell.trust_bundle_file)?;
        Ok(cell)
    }
}

pub async fn run_command(command: CellCommand, session: &SessionArguments) -> anyhow::Result<()> {
    let path = session.get_config_file()?;
    let (name, verb) = match command {
        CellCommand::List => return list_cells(session),
        CellCommand::Register(arguments) => {
            return register_cells(&arguments, &session.connect_fleet()?).await;
        }
        CellCommand::Reconcile {
            site,
            skipped_clusters,
            decision,
        } => {
            // A fleet omits an unselected cell whose files cannot be read.
            for (name, cell) in FleetConfig::load(path)?.list_cells() {
                (cell.read_newest_trust_bundle()).with_context(|| format!("cell {name}"))?;
            }
            let session = session.connect_fleet()?;
            return reconcile_moves(site.as_deref(), &skipped_clusters, &decision, &session).await;
        }
        CellCommand::Add(arguments) => {
            FleetConfig::add_cell(path, &arguments.name, &arguments.create_config()?)?;
            (arguments.name, "Added")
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
    require_all_cells(session)?;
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

async fn reconcile_moves(
    site: Option<&str>,
    skipped_clusters: &[ClusterId],
    decision: &DecisionArguments,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let moves = session
        .fleet
        .list_lost_moves(site, skipped_clusters)
        .await?;
    if skipped_clusters.is_empty() {
        require_all_cells(session)?;
    }
    let rows = moves.iter().map(|robot| {
        let cell = &robot.other_cell;
        let description = match robot.kind {
            LostMoveKind::Departure => format!("has left for cell {cell}"),
            LostMoveKind::Arrival => format!("has come from cell {cell}; revoked, without zones"),
            LostMoveKind::Unfinished => format!("started to move to cell {cell}; cancelled"),
            LostMoveKind::Released => format!("was retired in cell {cell}; revoked"),
            LostMoveKind::Ambiguous => {
                format!(
                    "may have left for cell {cell}, which has this ID with another key; revoked"
                )
            }
        };
        [robot.id.to_string(), description]
    });
    let table = format_table(["ID", "SINCE THE BACKUP"], rows);
    if !moves.is_empty() {
        (decision.confirmation).require_confirmation(|| format!("{table}\nRepeat these moves?"))?;
    }
    let cell = session.get_only_cell()?.client;
    check_results(&cell.repeat_moves(&moves, decision.get_reason()).await?)?;
    let lifted = (cell.lift_temporary_revocations(decision.get_reason())).await?;
    check_results(&lifted)?;
    (session.output).print_outcome(&moves, || {
        let summary = match moves.len() {
            0 => "The cell has lost no move.".into(),
            count => format!("{table}\nReconciled {}.", format_count(count, "move")),
        };
        match lifted.len() {
            0 => summary,
            count => format!(
                "{summary}\nLifted the restore's revocation of {}.",
                format_count(count, "robot")
            ),
        }
    });
    Ok(())
}

fn parse_cluster_id(text: &str) -> Result<ClusterId, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "expected 32 hexadecimal digits")
}

/// Rejects the configuration for use on site, which would give an empty result.
fn require_all_cells(session: &FleetSession) -> anyhow::Result<()> {
    ensure!(
        session.fleet.iter_all_cells().count() > 1,
        CommandError::Usage("the configuration has one cell, expected all of them".into())
    );
    Ok(())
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
            && (fleet.load_deferred_removals().into_iter().flatten())
                .all(|removal| removal.cluster_id != cluster_id)
            && removals.all(|removal| removal.get_cluster_id() != cluster_id),
        CommandError::Rejected(format!(
            "a removal is saved for cell {name}; resend or discard what `qlease decision pending` lists"
        ))
    );
    Ok(())
}
