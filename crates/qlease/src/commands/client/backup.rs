//! `qlease backup`. A backup is an exported audit log, or a certified state.

mod difference;
mod offline;

use anyhow::Context;
use qlease_client::ClientError;
use qlease_client::archive::{ArchiveError, ExportOptions};

use self::difference::DifferenceArguments;
use self::offline::OfflineArguments;
use super::archive::{
    ArchiveArguments, ExportArguments, create_part_section, export_archive, export_cells,
    print_archive,
};
use super::fleet_session::Section;
use super::session::{OperatorSession, SessionArguments};

#[derive(clap::Subcommand)]
#[command(
    after_help = "To restore a backup, create a cluster with `qlease init cluster --backup`."
)]
pub enum BackupCommand {
    /// Write and verify a backup of every acknowledged decision; it holds no private key
    Create {
        #[command(flatten)]
        export: ExportArguments,
        #[command(flatten)]
        offline: OfflineArguments,
        /// Write the current state instead of the decisions that led to it
        #[arg(long, conflicts_with_all = ["previous_files", "data_directories"])]
        without_log: bool,
    },
    /// Verify a backup against a trust bundle, without a connection
    Verify(ArchiveArguments),
    /// List the decisions of a backup that this restored cluster lacks
    Diff(DifferenceArguments),
    /// Tell the replicas that a current backup is stored; an alert fires when such reports stop
    Report,
}

pub async fn run_command(command: BackupCommand, session: &SessionArguments) -> anyhow::Result<()> {
    match command {
        BackupCommand::Create {
            export,
            offline,
            without_log,
        } => {
            let options = export.into_options(false);
            if without_log {
                export_cells(&options, &session.connect_fleet()?, export_state).await
            } else if offline.data_directories.is_empty() {
                export_cells(&options, &session.connect_fleet()?, create_backup).await
            } else {
                offline.create_backup(&options, session)
            }
        }
        BackupCommand::Verify(arguments) => {
            print_archive(&arguments.read_archive(session)?, session.output)
        }
        BackupCommand::Report => {
            let session = session.connect_fleet()?.get_only_cell()?;
            session.client.report_backup().await?;
            (session.output)
                .print_outcome(&serde_json::json!({}), || "Reported the backup.".into());
            Ok(())
        }
        BackupCommand::Diff(arguments) => arguments.print_difference(session).await,
    }
}

/// Writes the state if the log is pruned or no replica supplies an entry, unless that would replace a
/// file with the log.
async fn create_backup(
    options: &ExportOptions,
    session: &OperatorSession,
) -> anyhow::Result<Section> {
    if options.previous_files.is_empty() && session.client.get_lineage().await?.pruned.is_some() {
        return export_state(options, session).await;
    }
    let error = match export_archive(options, session).await {
        Ok(section) => return Ok(section),
        Err(error) => error,
    };
    let Some(ArchiveError::Client(ClientError::LogUnavailable(sequence))) = error.downcast_ref()
    else {
        return Err(error);
    };
    if !options.previous_files.is_empty() || options.output_file.exists() {
        return Err(error.context("the log is incomplete; write a new file with --without-log"));
    }
    session.print_warnings(&[format!(
        "no replica supplies audit log entry {sequence}, so the backup has the state without the log"
    )]);
    export_state(options, session).await
}

async fn export_state(
    options: &ExportOptions,
    session: &OperatorSession,
) -> anyhow::Result<Section> {
    let part = (session.client.export_state(options).await)
        .with_context(|| format!("cannot export to {}", options.output_file.display()))?;
    Ok(create_part_section(&part))
}
