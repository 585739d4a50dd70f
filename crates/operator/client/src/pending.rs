//! The operator's local record of decisions that are not acknowledged.
//!
//! `DIGEST.decision` holds a signed decision that only removes trust, from before its first send until
//! its change is final. `DIGEST.failure` holds the cause for which a decision was refused or not sent.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_config::{ConfigError, FileAccess, read_file, write_file};
use qlease_core::{ClusterId, codec};
use qlease_registry::{DecisionDigest, REQUEST_SIZE_MAX, SignedDecision};

const DECISION_EXTENSION: &str = "decision";
const FAILURE_EXTENSION: &str = "failure";
/// Most failure records. The oldest ones are deleted.
const FAILURE_COUNT_MAX: usize = 1000;

/// Why no replica can commit a decision. Each variant holds the error message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DecisionFailure {
    /// A quorum refused the decision.
    Refused(String),
    /// The decision was written to no connection, and is not kept.
    NotSent(String),
}

/// Reads a proposal file or a pending decision.
pub fn read_decision_file(path: &Path) -> Result<SignedDecision, ConfigError> {
    codec::decode(&read_file(path, REQUEST_SIZE_MAX as u64)?, REQUEST_SIZE_MAX)
        .map_err(|error| ConfigError::from_message(path, format!("not a signed decision: {error}")))
}

#[derive(Debug)]
pub(crate) struct PendingStore {
    directory: PathBuf,
    /// The files that this process wrote and deletes by itself.
    own_files: Mutex<BTreeSet<PathBuf>>,
}

impl PendingStore {
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            own_files: Mutex::default(),
        }
    }

    pub(crate) fn save_decision(&self, signed: &SignedDecision) -> Result<PathBuf, ConfigError> {
        let path = self.get_path(signed.compute_digest(), DECISION_EXTENSION);
        write_file(&path, &codec::encode(signed), FileAccess::Private)?;
        self.lock_own_files().insert(path.clone());
        Ok(path)
    }

    pub(crate) fn find_decision_file(&self, digest: DecisionDigest) -> Option<PathBuf> {
        Some(self.get_path(digest, DECISION_EXTENSION)).filter(|path| path.exists())
    }

    pub(crate) fn list_decision_files(&self) -> Result<Vec<PathBuf>, ConfigError> {
        self.list_files(DECISION_EXTENSION)
    }

    pub(crate) fn remove_file(&self, path: &Path) {
        self.lock_own_files().remove(path);
        if let Err(error) = fs::remove_file(path)
            && path.exists()
        {
            tracing::warn!(path = %path.display(), %error, "cannot delete the record of a decision");
        }
    }

    /// Records that this process no longer sends the decisions in `paths`.
    pub(crate) fn release_files<'a>(&self, paths: impl Iterator<Item = &'a PathBuf>) {
        let mut own_files = self.lock_own_files();
        for path in paths {
            own_files.remove(path);
        }
    }

    /// Deletes other processes' decisions for `cluster_id` for which `is_superseded` holds.
    /// Sending one later would revoke a robot that the operator has reinstated since.
    pub(crate) fn remove_superseded_decisions(
        &self,
        cluster_id: ClusterId,
        is_superseded: impl Fn(&SignedDecision) -> bool,
    ) {
        let mut paths = self.list_decision_files().unwrap_or_default();
        paths.retain(|path| !self.lock_own_files().contains(path));
        for path in paths {
            if read_decision_file(&path).is_ok_and(|signed| {
                signed.decision.cluster_id == cluster_id && is_superseded(&signed)
            }) {
                self.remove_file(&path);
            }
        }
    }

    /// Replaces or deletes the failure record of `digest`. It is informational, so errors are logged.
    pub(crate) fn set_failure(&self, digest: DecisionDigest, failure: Option<DecisionFailure>) {
        let path = self.get_path(digest, FAILURE_EXTENSION);
        let Some(failure) = failure else {
            return self.remove_file(&path);
        };
        let mut paths = self.list_files(FAILURE_EXTENSION).unwrap_or_default();
        if paths.len() >= FAILURE_COUNT_MAX {
            paths.sort_by_cached_key(|path| {
                path.metadata()
                    .and_then(|metadata| metadata.modified())
                    .ok()
            });
            paths[..FAILURE_COUNT_MAX / 2]
                .iter()
                .for_each(|path| self.remove_file(path));
        }
        if let Err(error) = write_file(&path, &codec::encode(&failure), FileAccess::Private) {
            tracing::debug!(%error, "cannot record the failure of a decision");
        }
    }

    pub(crate) fn find_failure(&self, digest: DecisionDigest) -> Option<DecisionFailure> {
        let bytes = read_file(
            &self.get_path(digest, FAILURE_EXTENSION),
            REQUEST_SIZE_MAX as u64,
        )
        .ok()?;
        codec::decode(&bytes, REQUEST_SIZE_MAX).ok()
    }

    fn list_files(&self, extension: &str) -> Result<Vec<PathBuf>, ConfigError> {
        let paths: io::Result<Vec<_>> = fs::read_dir(&self.directory)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        match paths {
            Ok(mut paths) => {
                paths.retain(|path| path.extension().is_some_and(|other| other == extension));
                Ok(paths)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(ConfigError::new(&self.directory, error)),
        }
    }

    fn get_path(&self, digest: DecisionDigest, extension: &str) -> PathBuf {
        self.directory.join(format!("{digest}.{extension}"))
    }

    fn lock_own_files(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.own_files
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}
