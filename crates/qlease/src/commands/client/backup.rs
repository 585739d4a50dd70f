//! `qlease backup`. A backup is an exported audit log.

use std::path::PathBuf;

use qlease_client::inventory::{ActiveRobots, plan_restore_commands, plan_robot_restore};
use qlease_client::{EntryResult, format_time};
use qlease_config::file::check_absent;
use qlease_config::{FileAccess, write_file};
use qlease_registry::Registry;
use serde_json::json;

use super::archive::{ArchiveArguments, ExportArguments, export_archive, print_archive};
use super::report::{check_report, check_results};
use super::session::{OperatorSession, SessionArguments};
use crate::terminal::{Confirmation, format_count, print_note};

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Write and verify a backup of every acknowledged decision; it holds no private key
    Create(ExportArguments),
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
        BackupCommand::Create(arguments) => export_archive(&arguments, &session.connect()?).await,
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
    let cluster_id = backup.get_trust_bundle().cluster;
    anyhow::ensure!(
        cluster_id != session.client.get_trust_bundle().cluster,
        "backup is from this cluster; a replica that lost its disk catches up by itself, and a restore needs a new cluster"
    );
    arguments
        .unconfirmed_file
        .as_deref()
        .map(check_absent)
        .transpose()?;
    let backup_time = format_time(archive.last_entry.signed.decision.created_at);
    print_note(format_args!(
        "warning: the backup ends at {backup_time} and lacks any later revocation"
    ));
    arguments.confirmation.require_confirmation(|| {
        format!(
            "Restore {} and {}?",
            format_count(backup.iter_sites().len(), "site"),
            format_count(backup.iter_robots().len(), "robot")
        )
    })?;

    let reason = format!(
        "restored from cluster {cluster_id} at log sequence {} ({backup_time})",
        backup.log_head().sequence
    );
    restore_sites_and_keys(backup, &reason, &session).await?;
    restore_robots(backup, &reason, arguments, &session).await
}

async fn restore_sites_and_keys(
    backup: &Registry,
    reason: &str,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let commands = plan_restore_commands(backup, &session.client.get_site_directory().await?);
    let decisions: Vec<_> = commands
        .into_iter()
        .map(|command| session.client.sign_decision(command, reason))
        .collect();
    for result in session.client.submit_decisions(&decisions, |_, _| ()).await {
        check_results(
            &result?
                .record
                .outcomes
                .iter()
                .map(EntryResult::from)
                .collect::<Vec<_>>(),
        )?;
    }
    Ok(())
}

async fn restore_robots(
    backup: &Registry,
    reason: &str,
    arguments: &RestoreArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let robot_ids: Vec<_> = backup
        .iter_robots()
        .map(|(robot_id, _)| robot_id.clone())
        .collect();
    let records = session.client.get_robots(&robot_ids).await?;
    let active_robots = if arguments.assume_no_later_revocations {
        ActiveRobots::Active
    } else {
        ActiveRobots::Revoked
    };
    let plan = plan_robot_restore(
        backup,
        records,
        &session.client.get_site_directory().await?,
        active_robots,
    )?;
    if let Some(path) = &arguments.unconfirmed_file {
        let lines: Vec<_> = plan
            .unconfirmed_ids
            .iter()
            .map(|robot_id| format!("{robot_id}\n"))
            .collect();
        write_file(path, lines.concat().as_bytes(), FileAccess::Public)?;
    }
    // Separate decisions, so that confirming the restored robots lifts no revocation of the backup.
    let (unconfirmed_changes, changes) = plan
        .changes
        .into_iter()
        .partition(|change| plan.unconfirmed_ids.binary_search(&change.robot_id).is_ok());
    let report = session.apply_changes(changes, reason).await;
    let unconfirmed_report = session
        .apply_changes(
            unconfirmed_changes,
            &format!("{reason}; revoked until confirmed"),
        )
        .await;
    check_report(&report).and(check_report(&unconfirmed_report))?;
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
             as before, {} already known.\nOperators and gateway keys are not restored; add them with \
             `qlease operator add` and `qlease gateway-key add`.",
            plan.active_count, plan.removed_count, plan.existing_count
        )
    });
    Ok(())
}
