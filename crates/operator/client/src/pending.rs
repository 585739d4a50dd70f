//! The operator's local record of decisions that are not acknowledged.
//!
//! `DIGEST.decision` holds a signed decision that only removes trust, from before its first send until
//! its change is final. `DIGEST.failure` holds the cause for which a decision was refused or not sent.
//! `HASH.context` holds the [`ChangeContext`] that the saved decisions of one change share, and
//! `CLUSTER_ID.sequence` the newest [`LogPosition`] that the operator has seen. `HASH.unsaved` describes
//! a removal that is neither acknowledged nor saved.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_config::file::sync_directory;
use qlease_config::{ConfigError, OperatorFiles, read_file};
use qlease_core::{ClusterId, Digest, WallTime, codec};
use qlease_registry::{Decision, DecisionDigest, REQUEST_SIZE_MAX, SignedDecision};
use serde::{Deserialize, Serialize};

use crate::UnappliedId;
use crate::change::{Baseline, get_change_identity};

const DECISION_EXTENSION: &str = "decision";
const FAILURE_EXTENSION: &str = "failure";
const CONTEXT_EXTENSION: &str = "context";
const SEQUENCE_EXTENSION: &str = "sequence";
const UNSAVED_EXTENSION: &str = "unsaved";
/// Most failure records. The oldest ones are deleted.
const FAILURE_COUNT_MAX: usize = 1000;
/// Shortest interval between two writes of an unchanged log sequence.
const POSITION_WRITE_INTERVAL: Duration = Duration::from_secs(10);

/// Why no replica can commit a decision as it was signed. Each variant holds the error message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DecisionFailure {
    /// A quorum refused the decision.
    Refused(String),
    /// The decision was written to no connection, and is not kept.
    NotSent(String),
    /// A quorum refused the decision, but the same digest can commit with a further approval.
    MissingApproval(String),
}

/// Reads a proposal file or a pending decision.
pub fn read_decision_file(path: &Path) -> Result<SignedDecision, ConfigError> {
    codec::decode(&read_file(path, REQUEST_SIZE_MAX as u64)?, REQUEST_SIZE_MAX)
        .map_err(|error| ConfigError::from_message(path, format!("not a signed decision: {error}")))
}

/// Returns the directory of the key in `key_file`. Any extension but `key` is part of its name.
pub(crate) fn get_pending_directory(key_file: &Path) -> PathBuf {
    if key_file
        .extension()
        .is_some_and(|extension| extension == "key")
    {
        key_file.with_extension("pending")
    } else {
        key_file.with_added_extension("pending")
    }
}

/// Returns whether `path` certainly does not exist.
pub(crate) fn is_deleted(path: &Path) -> bool {
    matches!(path.try_exists(), Ok(false))
}

/// What a resend needs to know about a change besides its decisions. Version 0.3 saved none.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChangeContext {
    pub(crate) block_unknown_ids: bool,
    /// The IDs for which the change has no entry.
    pub(crate) not_applied: Vec<UnappliedId>,
    pub(crate) baseline: Baseline,
}

/// A sequence that the audit log has certainly reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogPosition {
    pub(crate) sequence: u64,
    /// When the log had no later entry, by this host's clock.
    pub(crate) observed_at: WallTime,
}

#[derive(Debug)]
pub(crate) struct PendingStore {
    files: OperatorFiles,
    directory: PathBuf,
    /// A directory that other keys may share. Decisions are read from it, but not written to it.
    legacy_directory: Option<PathBuf>,
    /// The files that this process wrote and deletes by itself.
    own_files: Mutex<BTreeSet<PathBuf>>,
    /// The newest log position that this process has seen.
    known_position: Mutex<Option<LogPosition>>,
}

impl PendingStore {
    pub(crate) fn new(
        files: OperatorFiles,
        directory: PathBuf,
        legacy_directory: Option<PathBuf>,
    ) -> Self {
        Self {
            legacy_directory: legacy_directory.filter(|legacy| *legacy != directory),
            files,
            directory,
            own_files: Mutex::default(),
            known_position: Mutex::default(),
        }
    }

    pub(crate) fn save_decision(&self, signed: &SignedDecision) -> Result<PathBuf, ConfigError> {
        let path = self.get_path(signed.compute_digest(), DECISION_EXTENSION);
        self.files.write_file(&path, &codec::encode(signed))?;
        self.lock_own_files().insert(path.clone());
        Ok(path)
    }

    pub(crate) fn find_decision_file(&self, digest: DecisionDigest) -> Option<PathBuf> {
        self.iter_directories()
            .map(|directory| directory.join(format!("{digest}.{DECISION_EXTENSION}")))
            .find(|path| path.exists())
    }

    pub(crate) fn list_decision_files(&self) -> Result<Vec<PathBuf>, ConfigError> {
        let mut paths = Vec::new();
        for directory in self.iter_directories() {
            paths.extend(list_files(directory, DECISION_EXTENSION)?);
        }
        Ok(paths)
    }

    pub(crate) fn is_in_legacy_directory(&self, path: &Path) -> bool {
        path.parent() == self.legacy_directory.as_deref()
    }

    pub(crate) fn is_own_file(&self, path: &Path) -> bool {
        self.lock_own_files().contains(path)
    }

    /// Deletes the decision files in `paths` durably, so that no power failure brings one back.
    pub(crate) fn remove_decisions<'a>(
        &self,
        paths: impl IntoIterator<Item = &'a PathBuf>,
    ) -> Result<(), ConfigError> {
        let mut directories = BTreeSet::new();
        for path in paths {
            self.lock_own_files().remove(path);
            remove_file(path)?;
            directories.extend(path.parent().filter(|directory| !is_deleted(directory)));
        }
        directories.into_iter().try_for_each(|directory| {
            sync_directory(directory).map_err(|error| ConfigError::new(directory, error))
        })
    }

    /// Records that this process no longer sends the decisions in `paths`.
    pub(crate) fn release_files<'a>(&self, paths: impl Iterator<Item = &'a PathBuf>) {
        let mut own_files = self.lock_own_files();
        for path in paths {
            own_files.remove(path);
        }
    }

    /// Saves the `context` of the change that `decision` belongs to.
    pub(crate) fn save_context(
        &self,
        decision: &Decision,
        context: &ChangeContext,
    ) -> Result<(), ConfigError> {
        let bytes = serde_json::to_vec(context).expect("all keys of a context are strings");
        self.files
            .write_file(&self.get_context_path(decision), &bytes)
    }

    pub(crate) fn read_context(&self, decision: &Decision) -> Result<ChangeContext, ConfigError> {
        let path = self.get_context_path(decision);
        match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes)
                .map_err(|error| ConfigError::from_message(&path, error)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(ChangeContext::default()),
            Err(error) => Err(ConfigError::new(&path, error)),
        }
    }

    pub(crate) fn remove_context(&self, decision: &Decision) {
        remove_record(&self.get_context_path(decision));
    }

    /// Records `position`, for later processes too if the directory exists.
    ///
    /// A console calls this for each log head that it reads, so the write is not durable. After a
    /// lost or truncated record, the position is unknown.
    pub(crate) fn observe_position(&self, cluster_id: ClusterId, position: LogPosition) {
        let mut known_position = self.lock_known_position();
        *known_position = known_position.max(Some(position));
        let path = self.get_path(cluster_id, SEQUENCE_EXTENSION);
        if read_record(&path).is_some_and(|saved: LogPosition| {
            (saved.sequence, saved.observed_at + POSITION_WRITE_INTERVAL)
                > (position.sequence, position.observed_at)
        }) {
            return;
        }
        if let Err(error) = fs::write(path, codec::encode(&position)) {
            tracing::debug!(%error, "cannot record the audit log sequence");
        }
    }

    /// Returns the newest position that this key has seen in the audit log of `cluster_id`.
    pub(crate) fn read_known_position(&self, cluster_id: ClusterId) -> Option<LogPosition> {
        let known_position = self.lock_known_position();
        known_position.max(read_record(&self.get_path(cluster_id, SEQUENCE_EXTENSION)))
    }

    /// Replaces or deletes the failure record of `digest`. It is informational, so errors are logged.
    pub(crate) fn set_failure(&self, digest: DecisionDigest, failure: Option<DecisionFailure>) {
        let path = self.get_path(digest, FAILURE_EXTENSION);
        let Some(failure) = failure else {
            return remove_record(&path);
        };
        let mut paths = list_files(&self.directory, FAILURE_EXTENSION).unwrap_or_default();
        if paths.len() >= FAILURE_COUNT_MAX {
            paths.sort_by_cached_key(|path| {
                path.metadata()
                    .and_then(|metadata| metadata.modified())
                    .ok()
            });
            paths[..FAILURE_COUNT_MAX / 2]
                .iter()
                .for_each(|path| remove_record(path));
        }
        if let Err(error) = self.files.write_file(&path, &codec::encode(&failure)) {
            tracing::debug!(%error, "cannot record the failure of a decision");
        }
    }

    pub(crate) fn find_failure(&self, digest: DecisionDigest) -> Option<DecisionFailure> {
        read_record(&self.get_path(digest, FAILURE_EXTENSION))
    }

    pub(crate) fn record_unsaved_removal(
        &self,
        request_hash: Digest,
        description: &str,
    ) -> Result<(), ConfigError> {
        let path = self.get_path(request_hash, UNSAVED_EXTENSION);
        self.files.write_file(&path, &codec::encode(&description))
    }

    pub(crate) fn delete_unsaved_removal(&self, request_hash: Digest) {
        remove_record(&self.get_path(request_hash, UNSAVED_EXTENSION));
    }

    pub(crate) fn list_unsaved_removals(&self) -> Result<BTreeMap<Digest, String>, ConfigError> {
        let paths = list_files(&self.directory, UNSAVED_EXTENSION)?;
        Ok(BTreeMap::from_iter(paths.iter().filter_map(|path| {
            let request_hash = path.file_stem()?.to_str()?.parse().ok()?;
            let description = read_record(path).unwrap_or_else(|| path.display().to_string());
            Some((request_hash, description))
        })))
    }

    fn iter_directories(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.directory].into_iter().chain(&self.legacy_directory)
    }

    fn get_context_path(&self, decision: &Decision) -> PathBuf {
        let hash = Digest::compute("qlease/change-identity", &get_change_identity(decision));
        self.get_path(hash, CONTEXT_EXTENSION)
    }

    fn get_path(&self, name: impl Display, extension: &str) -> PathBuf {
        self.directory.join(format!("{name}.{extension}"))
    }

    fn lock_known_position(&self) -> MutexGuard<'_, Option<LogPosition>> {
        self.known_position
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_own_files(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.own_files
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>, ConfigError> {
    let paths: io::Result<Vec<_>> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    match paths {
        Ok(mut paths) => {
            paths.retain(|path| path.extension().is_some_and(|other| other == extension));
            Ok(paths)
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(ConfigError::new(directory, error)),
    }
}

fn read_record<T: BorshDeserialize>(path: &Path) -> Option<T> {
    codec::decode(
        &read_file(path, REQUEST_SIZE_MAX as u64).ok()?,
        REQUEST_SIZE_MAX,
    )
    .ok()
}

/// Deletes an informational file, so an error is only logged.
fn remove_record(path: &Path) {
    if let Err(error) = remove_file(path)
        && path.exists()
    {
        tracing::warn!(%error, "cannot delete the record of a decision");
    }
}

fn remove_file(path: &Path) -> Result<(), ConfigError> {
    match fs::remove_file(path) {
        Err(error) if !is_deleted(path) => Err(ConfigError::new(path, error)),
        _ => Ok(()),
    }
}
