//! `qlease init` for a cluster that starts from a backup.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use qlease_client::archive::{RestoreFile, RestoreHeader, RestoredState, restore_archive};
use qlease_client::format_time;
use qlease_config::file::create_directory;
use qlease_config::{OutputKind, read_trust_bundle, write_output_file};
use qlease_core::{Digest, TrustBundle};
use qlease_registry::{Genesis, RestoreOptions};
use qlease_replica::RestoredStorage;

use crate::commands::client::archive::name_part_file;
use crate::terminal::{format_count, print_message, print_note};

#[derive(clap::Args)]
pub struct BackupArguments {
    /// Start from the state and the log of a backup; give its parts, oldest first
    #[arg(long = "backup", value_name = "FILE", num_args = 1.., requires = "backup_bundle_file")]
    #[arg(conflicts_with_all = ["gateway_files", "lease_duration_ms", "renewal_interval_ms"])]
    backup_files: Vec<PathBuf>,
    /// A trust bundle of the cluster that wrote the backup
    #[arg(
        long = "backup-trust-bundle",
        value_name = "FILE",
        requires = "backup_files"
    )]
    backup_bundle_file: Option<PathBuf>,
    /// Where to list the backup's active robots, which start as revoked [default: unconfirmed-robots.txt in --out-dir]
    #[arg(
        long = "unconfirmed-out",
        value_name = "FILE",
        requires = "backup_files"
    )]
    unconfirmed_file: Option<PathBuf>,
    /// The lost cluster was not one of several cells
    #[arg(long, requires = "backup_files", conflicts_with = "with_other_cells")]
    single_cluster: bool,
    /// It was; no robot is active before `qlease cell reconcile` [default if the backup has registered cells]
    #[arg(long, requires = "backup_files")]
    with_other_cells: bool,
    /// Keep the backup's active robots active, or in a cell let its reconciliation reinstate them; this undoes every removal of trust made after the backup
    #[arg(long, requires = "backup_files", conflicts_with = "unconfirmed_file")]
    assume_no_later_revocations: bool,
}

impl BackupArguments {
    pub fn is_present(&self) -> bool {
        !self.backup_files.is_empty()
    }

    /// Restores the backup for the replicas and any operators of `genesis`, and returns the cluster's bundle and
    /// the genesis hash. An existing `genesis_file` must hold an equal restore.
    pub fn write_genesis_file(
        &self,
        genesis_file: &Path,
        genesis: Genesis,
        approval_threshold: Option<u8>,
    ) -> anyhow::Result<(TrustBundle, Digest)> {
        let bundle_file = self.backup_bundle_file.as_deref();
        let source_bundle = read_trust_bundle(bundle_file.expect("--backup requires it"))?;
        let mut options = RestoreOptions {
            trust_bundle: genesis.trust_bundle,
            operators: (!genesis.operators.is_empty())
                .then_some((genesis.operators, approval_threshold)),
            keeps_active_robots: self.assume_no_later_revocations,
            has_other_cells: (self.single_cluster || self.with_other_cells)
                .then_some(self.with_other_cells),
            created_at: qlease_clock::read_wall_time(),
        };
        let path_text = genesis_file.display();
        let conflict =
            format!("{path_text} was created with other arguments and is not overwritten");
        let mut existing_hash = None;
        if genesis_file.exists() {
            let file = RestoreFile::open(genesis_file).context(path_text.to_string())?;
            let header = file.context(conflict.clone())?.header;
            options.trust_bundle.cluster = header.options.trust_bundle.cluster;
            options.created_at = header.options.created_at;
            existing_hash = Some(header.state_hash);
        }
        let files = &self.backup_files;
        let state = restore_archive(files, &source_bundle, &options, &mut |_| Ok(()))
            .map_err(|error| name_part_file(files, error))?;
        let header = RestoreHeader::create(&state, files, &source_bundle, &options)?;
        ensure!(
            existing_hash.is_none_or(|hash| hash == header.state_hash),
            conflict
        );
        let directory = genesis_file.parent().expect("the path has a file name");
        create_directory(directory, 0o777)?;
        self.report_restore(&state, directory, existing_hash.is_some())?;
        if existing_hash.is_none() {
            (header.write_file(genesis_file, files))
                .with_context(|| format!("cannot write {path_text}"))?;
            print_message(format_args!("Wrote {path_text}"));
        }
        Ok((header.options.trust_bundle, header.state_hash))
    }

    /// Says what the operator must review, and writes the list of unconfirmed robots. If the
    /// restore `is_repeated`, an existing list stays, because the operator may have deleted lines.
    fn report_restore(
        &self,
        state: &RestoredState,
        output_directory: &Path,
        is_repeated: bool,
    ) -> anyhow::Result<()> {
        match state.backup.get_end_time() {
            Some(time) => print_note(format_args!(
                "warning: the backup ends at {} and lacks any later removal of a robot, an operator or a gateway key",
                format_time(time)
            )),
            None => print_note(format_args!(
                "warning: the backup does not record when it ends, and lacks any later removal; check your incident records of every date"
            )),
        }
        let operators = state.registry.get_configuration().operators.values();
        let mut names = Vec::from_iter(operators.map(|operator| operator.name.as_str()));
        names.sort_unstable();
        print_message(format_args!("Operators: {}", names.join(", ")));
        if !state.registry.get_lineage().is_reconciled() {
            print_message(format_args!(
                "The cluster is one of several cells, so no robot is active before `qlease cell reconcile --cell NAME`."
            ));
        }
        if self.assume_no_later_revocations {
            return Ok(());
        }
        let path = (self.unconfirmed_file.clone())
            .unwrap_or_else(|| output_directory.join("unconfirmed-robots.txt"));
        let lines = state
            .unconfirmed_ids
            .iter()
            .map(|robot_id| format!("{robot_id}\n"));
        if is_repeated && path.is_file() {
            print_message(format_args!("Kept {}", path.display()));
        } else {
            write_output_file(&path, String::from_iter(lines).as_bytes(), OutputKind::Text)?;
        }
        print_message(format_args!(
            "Revoked until confirmed: {}. Review {}, and pass it to `qlease robot reinstate --ids-from`.",
            format_count(state.unconfirmed_ids.len(), "robot"),
            path.display()
        ));
        Ok(())
    }
}

/// Verifies and replays the backup in `file`, and writes the result to `data_directory`.
pub fn write_restored_storage(data_directory: &Path, file: &RestoreFile) -> anyhow::Result<()> {
    let mut storage = RestoredStorage::create(data_directory)?;
    let state =
        file.restore_state(&mut |entry| Ok(storage.add_entry(entry).map_err(io::Error::other)?))?;
    Ok(storage.finish_storage(&state.registry, state.state_records)?)
}
