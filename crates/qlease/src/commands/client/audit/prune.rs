//! `qlease audit prune`.

use std::path::PathBuf;

use anyhow::Context;
use qlease_client::{Client, Proposal};
use qlease_registry::ConfigurationChange;

use crate::commands::client::archive::{check_placeholders, list_cell_files, name_part_file};
use crate::commands::client::fleet_session::{FleetSession, Section};
use crate::commands::client::proposal::ProposalArguments;
use crate::exit_code::name_cell;
use crate::terminal::{format_count, print_note};

#[derive(clap::Args)]
pub struct PruneArguments {
    /// The files with the decisions to drop, oldest first; {cell} stands for the name of each cell
    #[arg(long = "archive", value_name = "FILE", num_args = 1.., required = true)]
    archive_files: Vec<PathBuf>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

impl PruneArguments {
    /// Signs nothing unless the archive of every selected cell is valid.
    pub async fn prune_logs(&self, session: &FleetSession) -> anyhow::Result<()> {
        check_placeholders(&self.archive_files, session.fleet.get_only_cell().is_err())?;
        let mut changes = Vec::new();
        for cell in session.fleet.get_cells() {
            let change = self.plan_change(cell).await;
            changes.push(change.map_err(|error| name_cell(error, cell.get_cell_name()))?);
        }
        // A long verification must not leave the proposal with an outdated version.
        let configurations =
            (session.fleet.ask_cells(Client::get_configuration).await).require_all()?;
        let decisions = Vec::from_iter(configurations.iter().zip(changes).filter_map(
            |((cell, configuration), change)| {
                Some((self.proposal).sign_change(cell, change?, configuration.version))
            },
        ));
        if decisions.is_empty() {
            let text = "The archive's decisions are already pruned.";
            let section = Section::new(
                serde_json::json!({ "is_already_pruned": true }),
                text.into(),
            );
            return session.print_outcome(vec![(None, Ok(section))]);
        }
        (self
            .proposal
            .propose(Proposal::new(decisions), &configurations, session))
        .await
    }

    async fn plan_change(&self, cell: &Client) -> anyhow::Result<Option<ConfigurationChange>> {
        let files = list_cell_files(&self.archive_files, cell.get_cell_name());
        let plan =
            (cell.plan_pruning(&files).await).map_err(|error| name_part_file(&files, error))?;
        let Some(plan) = plan else {
            return Ok(None);
        };
        // A copy of an archive may still be only in the page cache.
        for path in &files {
            let sync_path = |path| std::fs::File::open(path)?.sync_all();
            let result = path.canonicalize().and_then(|path| {
                (path.ancestors().take(2).map(PathBuf::from)).try_for_each(sync_path)
            });
            (result.or_else(ignore_read_only_medium))
                .with_context(|| format!("cannot sync {}", path.display()))?;
        }
        let mut note = format!(
            "the archive holds the {} to drop; keep it, because the cluster will have no copy",
            format_count(plan.decision_count as usize, "decision")
        );
        if plan.unsigned_decision_count > 0 {
            note += &format!(
                ". It lacks the operators' signatures of {}, which only `qlease audit export` keeps",
                plan.unsigned_decision_count
            );
        }
        print_note(format_args!(
            "note: {}",
            qlease_client::add_cell_prefix(cell.get_cell_name(), note)
        ));
        Ok(Some(ConfigurationChange::PruneLog(plan.end)))
    }
}

/// A file system without writes has no sync.
fn ignore_read_only_medium(error: std::io::Error) -> std::io::Result<()> {
    use std::io::ErrorKind::{InvalidInput, ReadOnlyFilesystem};
    match error.kind() {
        InvalidInput | ReadOnlyFilesystem => Ok(()),
        _ => Err(error),
    }
}
