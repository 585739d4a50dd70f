//! `qlease backup`. A backup is an exported audit log.

mod offline;

use std::path::PathBuf;

use qlease_client::archive::VerifiedArchive;
use qlease_client::format_time;
use qlease_client::inventory::{
    ActiveRobots, RestoreError, RestoreHistory, RestorePlan, format_restore_reason,
};
use qlease_config::file::check_absent;
use qlease_config::{OutputKind, write_output_file};
use serde_json::json;

use self::offline::OfflineArguments;
use super::archive::{ArchiveArguments, ExportArguments, export_archive, print_archive};
use super::report::check_report;
use super::session::{OperatorSession, SessionArguments};
use crate::exit_code::CommandError;
use crate::terminal::{Confirmation, format_count, print_note};

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Write and verify a backup of every acknowledged decision; it holds no private key
    Create {
        #[command(flatten)]
        export: ExportArguments,
        #[command(flatten)]
        offline: OfflineArguments,
    },
    /// Verify a backup against a trust bundle, without a connection
    Verify(ArchiveArguments),
    /// Recreate the sites and robots of a backup in a new cluster
    Restore(RestoreArguments),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("active_robots").required(true))]
#[command(mut_arg("trust_bundle_file", |argument| argument.required(true).help("A trust bundle of the cluster that wrote the file")))]
pub struct RestoreArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Restore active robots as revoked, and write their IDs to FILE for `robot reinstate --ids-from`
    #[arg(long = "unconfirmed-out", value_name = "FILE", group = "active_robots")]
    unconfirmed_file: Option<PathBuf>,
    /// Restore active robots as active; this undoes every removal of trust made after the backup
    #[arg(long, group = "active_robots")]
    assume_no_later_revocations: bool,
    #[command(flatten)]
    confirmation: Confirmation,
}

pub async fn run_command(command: BackupCommand, session: &SessionArguments) -> anyhow::Result<()> {
    match command {
        BackupCommand::Create { export, offline } if offline.data_directories.is_empty() => {
            export_archive(export.into_options(false), &session.connect()?).await
        }
        BackupCommand::Create { export, offline } => {
            offline.create_backup(&export.into_options(false), session)
        }
        BackupCommand::Verify(arguments) => {
            print_archive(&arguments.read_archive(session)?, session.output)
        }
        BackupCommand::Restore(arguments) => restore_backup(&arguments, session).await,
    }
}

async fn restore_backup(
    arguments: &RestoreArguments,
    session: &SessionArguments,
) -> anyhow::Result<()> {
    let archive = arguments.archive.read_archive(session)?;
    let (backup, session) = (&archive.registry, session.connect()?);
    let mut history = RestoreHistory::default();
    let preview = session
        .client
        .plan_removal_restore(&archive, &mut history)
        .await
        .map_err(convert_error)?;
    arguments
        .unconfirmed_file
        .as_deref()
        .map(check_absent)
        .transpose()?;
    let backup_time = format_time(archive.get_end_time());
    if archive.export_time.is_some() {
        print_note(format_args!(
            "warning: the backup ends at {backup_time} and lacks any later revocation"
        ));
    } else {
        print_note(format_args!(
            "warning: the backup does not record when it ends, and lacks any later revocation; check your incident records of \
             every date, because only its author's clock dates the last decision to {backup_time}"
        ));
    }
    let print_conflict = |(robot_id, conflict): (&_, &_)| {
        print_note(format_args!("warning: robot {robot_id}: {conflict}"));
    };
    preview.conflicts.iter().for_each(print_conflict);
    arguments.confirmation.require_confirmation(|| {
        format!(
            "Restore {} and {}?",
            format_count(backup.iter_sites().len(), "site"),
            format_count(backup.iter_robots().len(), "robot")
        )
    })?;

    let active_robots = if arguments.assume_no_later_revocations {
        ActiveRobots::Active
    } else {
        ActiveRobots::Revoked
    };
    let result = session
        .client
        .restore_removals(&archive, &mut history)
        .await;
    let conflicts = result.map_err(convert_error)?;
    // The cluster can have changed during the confirmation.
    conflicts
        .iter()
        .filter(|&(robot_id, conflict)| preview.conflicts.get(robot_id) != Some(conflict))
        .for_each(print_conflict);
    let plan = session
        .client
        .plan_enrolment_restore(&archive, &mut history, active_robots)
        .await?;
    restore_enrolments(&archive, plan, arguments, &session).await?;
    let unresolved = conflicts
        .iter()
        .filter(|(_, conflict)| conflict.is_unresolved());
    let unresolved_ids = Vec::from_iter(unresolved.map(|(robot_id, _)| robot_id.as_str()));
    if !unresolved_ids.is_empty() {
        return Err(CommandError::Rejected(format!(
            "the backup is restored, except for its removals of these robots; see the warnings: {}",
            unresolved_ids.join(", ")
        ))
        .into());
    }
    Ok(())
}

/// Keeps the type of a client error, which selects the exit code.
fn convert_error(error: RestoreError) -> anyhow::Error {
    match error {
        RestoreError::Client(error) => error.into(),
        RestoreError::RejectedRobot(..) => CommandError::Rejected(error.to_string()).into(),
        error => error.into(),
    }
}

async fn restore_enrolments(
    archive: &VerifiedArchive,
    plan: RestorePlan,
    arguments: &RestoreArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    for omission in &plan.omissions {
        print_note(format_args!("warning: {omission}"));
    }
    if let Some(path) = &arguments.unconfirmed_file {
        let lines: Vec<_> = plan
            .unconfirmed_ids
            .iter()
            .map(|robot_id| format!("{robot_id}\n"))
            .collect();
        write_output_file(path, lines.concat().as_bytes(), OutputKind::Text)?;
    }
    let report = session
        .apply_changes(plan.changes, &format_restore_reason(archive))
        .await;
    let result = session
        .client
        .restore_unconfirmed_robots(archive, &plan.unconfirmed_changes)
        .await;
    check_report(&report)?;
    result.map_err(convert_error)?;
    let unconfirmed_count = plan.unconfirmed_ids.len();
    let summary = json!({
        "active_count": plan.active_count,
        "unconfirmed_count": unconfirmed_count,
        "removed_count": plan.removed_count,
        "existing_count": plan.existing_count,
    });
    session.output.print_outcome(&summary, || {
        format!(
            "Restored robots: {} active, {unconfirmed_count} revoked until confirmed, {} revoked or retired \
             as before, {} already known.",
            plan.active_count, plan.removed_count, plan.existing_count
        )
    });
    Ok(())
}
