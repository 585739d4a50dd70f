//! The operator's local record of decisions that are not acknowledged.
//!
//! `DIGEST.decision` holds a change that only removes trust, from before its first send until its
//! result is final. `DIGEST.failure` says why a decision was refused, not sent or discarded.
//! `CLUSTER_ID.sequence` holds the end of the log as the operator last saw it, and `HASH.unsaved`
//! describes a removal that is neither acknowledged nor saved. `DIGEST.removal` holds the removal of
//! an operator from one cell.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_config::file::sync_directory;
use qlease_config::{ConfigError, OperatorFiles, read_file};
use qlease_core::{ClusterId, Digest, codec};
use qlease_registry::{DecisionDigest, REQUEST_SIZE_MAX};

const DECISION_EXTENSION: &str = "decision";
const FAILURE_EXTENSION: &str = "failure";
const SEQUENCE_EXTENSION: &str = "sequence";
const UNSAVED_EXTENSION: &str = "unsaved";
/// Most failure records. The oldest ones are deleted.
const FAILURE_COUNT_MAX: usize = 1000;

/// Why a decision is no longer sent. A string is the error message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DecisionFailure {
    /// A quorum refused the decision.
    Refused(String),
    /// The decision was written to no connection, and is not kept.
    NotSent(String),
    /// A quorum refused the decision, but the same digest can commit with a further approval.
    MissingApproval(String),
    /// Its saved change was discarded. A replica that holds the decision can still commit it.
    Discarded,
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

#[derive(Debug)]
pub(crate) struct PendingStore {
    files: OperatorFiles,
    directory: PathBuf,
    /// A directory that other keys may share. Decisions are read from it, but not written to it.
    legacy_directory: Option<PathBuf>,
    /// The files that this process wrote and deletes by itself.
    own_files: Mutex<BTreeSet<PathBuf>>,
    /// The highest audit log sequence that this process has seen.
    known_sequence: AtomicU64,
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
            known_sequence: AtomicU64::default(),
        }
    }

    /// Saves the encoded change whose first decision has `digest`.
    pub(crate) fn save_change(
        &self,
        digest: DecisionDigest,
        bytes: &[u8],
    ) -> Result<PathBuf, ConfigError> {
        let path = self.get_path(digest, DECISION_EXTENSION);
        self.files.write_file(&path, bytes)?;
        Ok(path)
    }

    pub(crate) fn write_file(&self, path: &Path, bytes: &[u8]) -> Result<(), ConfigError> {
        self.files.write_file(path, bytes)
    }

    pub(crate) fn list_files(&self, extension: &str) -> Result<Vec<PathBuf>, ConfigError> {
        list_files(&self.directory, extension)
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

    /// Records whether this process is sending the change in `path`.
    pub(crate) fn set_own_file(&self, path: &Path, is_own: bool) {
        if is_own {
            self.lock_own_files().insert(path.into());
        } else {
            self.lock_own_files().remove(path);
        }
    }

    /// Records that the log has reached `sequence`, for later processes too.
    ///
    /// A console calls this for each log head that it reads, so only the first write is durable.
    pub(crate) fn record_sequence(&self, cluster_id: ClusterId, sequence: u64) {
        let path = self.get_path(cluster_id, SEQUENCE_EXTENSION);
        if self.known_sequence.fetch_max(sequence, Ordering::Relaxed) >= sequence
            || read_sequence(&path) >= sequence
        {
            return;
        }
        let bytes = codec::encode(&sequence);
        let file = fs::File::options().write(true).open(&path);
        if file
            .and_then(|mut file| io::Write::write_all(&mut file, &bytes))
            .is_err()
            && let Err(error) = self.files.write_file(&path, &bytes)
        {
            tracing::debug!(%error, "cannot record the audit log sequence");
        }
    }

    /// Returns the highest sequence that this key has seen in the log of `cluster_id`, or 0.
    pub(crate) fn read_known_sequence(&self, cluster_id: ClusterId) -> u64 {
        let stored = read_sequence(&self.get_path(cluster_id, SEQUENCE_EXTENSION));
        stored.max(self.known_sequence.load(Ordering::Relaxed))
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

    pub(crate) fn get_path(&self, name: impl Display, extension: &str) -> PathBuf {
        self.directory.join(format!("{name}.{extension}"))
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

/// Ignores the time with which release 0.4.0 followed the sequence.
fn read_sequence(path: &Path) -> u64 {
    let bytes = read_file(path, REQUEST_SIZE_MAX as u64).unwrap_or_default();
    let prefix = bytes.get(..=size_of::<u64>()).unwrap_or_default();
    codec::decode(prefix, prefix.len()).unwrap_or(0)
}

/// Deletes an informational file, so an error is only logged.
pub(crate) fn remove_record(path: &Path) {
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
