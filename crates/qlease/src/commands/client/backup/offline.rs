//! `qlease backup create --data-dir`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use qlease_client::archive::{ExportOptions, OfflineBackup, SurvivingLog, create_offline_backup};
use qlease_replica::storage::StorageError;
use qlease_replica::{ReplicaError, StoredLog};
use serde_json::json;

use crate::commands::client::archive::{describe_part, load_trust_bundle};
use crate::commands::client::session::SessionArguments;
use crate::terminal::escape_text;

#[derive(clap::Args)]
pub struct OfflineArguments {
    /// Read these data directories of stopped replicas instead of the cluster; give all that survive
    #[arg(long = "data-dir", value_name = "DIR", num_args = 1..)]
    pub data_directories: Vec<PathBuf>,
    /// A trust bundle of the directories' cluster [default: that of --config]
    #[arg(
        long = "trust-bundle",
        value_name = "FILE",
        requires = "data_directories"
    )]
    trust_bundle_file: Option<PathBuf>,
}

impl OfflineArguments {
    pub fn create_backup(
        &self,
        options: &ExportOptions,
        session: &SessionArguments,
    ) -> anyhow::Result<()> {
        let bundle = load_trust_bundle(self.trust_bundle_file.as_deref(), session).context(
            "only a trust bundle authenticates data directories; pass --trust-bundle FILE",
        )?;
        let logs = self.data_directories.iter().map(|path| {
            open_log(path)
                .map_err(describe_error)?
                .ok_or("it holds no state".into())
        });
        let backup = create_offline_backup(logs.collect(), &bundle, options)
            .with_context(|| format!("cannot write {}", options.output_file.display()))?;
        let (mut lines, mut directories) = (String::new(), Vec::new());
        for (path, report) in self.data_directories.iter().zip(&backup.directories) {
            let state = match (
                &report.problem,
                report.replica_id.zip(report.decision_count),
            ) {
                (None, Some((replica_id, count))) => {
                    format!("replica {replica_id}, up to decision {count}")
                }
                (problem, _) => format!("not counted: {}", problem.as_deref().unwrap_or_default()),
            };
            lines += &format!("\n  {}: {}", path.display(), escape_text(&state));
            let mut directory = json!(report);
            directory["path"] = path.to_string_lossy().into();
            directories.push(directory);
        }
        let Some(part) = &backup.part else {
            anyhow::bail!("no data directory has a usable log, so nothing was written:{lines}");
        };
        let (mut summary, text) = describe_part(part);
        let completeness = describe_completeness(&backup, bundle.get_fault_count_max());
        summary["directories"] = directories.into();
        summary["is_complete"] = backup.tolerated_fault_count.is_some().into();
        summary["tolerated_fault_count"] = backup.tolerated_fault_count.into();
        summary["completeness"] = completeness.clone().into();
        session.output.print_outcome(&summary, || {
            format!("{text}\nData directories:{lines}\n{completeness}")
        });
        Ok(())
    }
}

fn open_log(data_directory: &Path) -> Result<Option<SurvivingLog>, ReplicaError> {
    let Some(log) = StoredLog::open(data_directory)? else {
        return Ok(None);
    };
    Ok(Some(SurvivingLog {
        origin: log.read_origin()?,
        pruned_head: log.get_registry().get_lineage().pruned.map(|end| end.head),
        first_bundle: log.get_registry().get_first_bundle().clone(),
        epoch_changes: log.list_epoch_changes()?,
        last_blocks: log.read_last_blocks()?,
        head: log.get_registry().log_head(),
        owner: log.get_owner().filter(|_| log.has_rejoined()),
        has_dropped_commit: log.has_dropped_commit(),
        has_lost_progress_record: log.has_lost_progress_record(),
        read_entry: Box::new(move |sequence| {
            log.read_entry(sequence)
                .map_err(|error| describe_error(error.into()))
        }),
    }))
}

/// Omits the advice to empty a damaged directory, which could be the last one.
fn describe_error(error: ReplicaError) -> String {
    match error {
        ReplicaError::Storage(StorageError::Corrupt(detail)) => {
            format!("stored data is corrupt: {detail}")
        }
        error => error.to_string(),
    }
}

fn describe_completeness(backup: &OfflineBackup, fault_count_max: usize) -> String {
    let directory_count = backup
        .directories
        .iter()
        .filter(|report| report.problem.is_none())
        .count();
    let assumption = match backup.tolerated_fault_count {
        None if directory_count > fault_count_max => {
            return "The backup may lack acknowledged decisions: the log may continue on other replicas.".into();
        }
        None => {
            return format!(
                "The backup may lack acknowledged decisions: ruling that out needs the directories of at least {} replicas, and only {directory_count} counted.",
                fault_count_max + 1
            );
        }
        Some(count) if count == fault_count_max => {
            format!("as always that at most {count} replicas are faulty")
        }
        Some(0) => format!(
            "that none of the {directory_count} counted directories is from a faulty replica, truncated or rolled back"
        ),
        Some(count) => format!(
            "that at most {count} of the {directory_count} counted directories is from a faulty replica, truncated or rolled back"
        ),
    };
    format!("The backup contains every acknowledged decision, assuming {assumption}.")
}
