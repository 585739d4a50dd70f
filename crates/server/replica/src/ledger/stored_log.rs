//! Reads the log of a stopped replica, for a backup without a quorum.

use std::path::Path;

use qlease_consensus::{CommittedBlock, Tip};
use qlease_core::{Digest, Epoch, EpochChange, Height};
use qlease_registry::{LogEntry, LogHead, LogVerifier, Registry};

use super::block_store::{read_blocks, read_log_entry};
use super::records::{DISK_STATUS, DiskStatus, EPOCH_CHANGES};
use super::state::State;
use crate::ReplicaError;
use crate::storage::{DiskStorage, Storage, StorageError, View};

/// The data directory of a stopped replica of this or an earlier release. Nothing in it changes.
///
/// Checksums exclude damage, but a faulty replica can store any content. The caller authenticates
/// the genesis state and the end of the log.
pub struct StoredLog {
    view: Box<dyn View>,
    status: DiskStatus,
    state: State,
    _storage: DiskStorage,
}

impl StoredLog {
    /// Opens `data_directory`, or returns `None` if it holds no state. Fails while its replica runs.
    pub fn open(data_directory: &Path) -> Result<Option<Self>, ReplicaError> {
        let storage = DiskStorage::open_read_only(data_directory)?;
        let view = storage.open_view()?;
        let status: DiskStatus = DISK_STATUS.read_value(&*view)?.unwrap_or_default();
        let state = status.has_state.then(|| State::load(&*view)).transpose()?;
        Ok(state.map(|state| Self {
            view,
            status,
            state,
            _storage: storage,
        }))
    }

    /// Returns the stored state, with the genesis state and the log's head.
    pub fn get_registry(&self) -> &Registry {
        &self.state.registry
    }

    /// Returns the last durable block's height and digest.
    pub fn get_tip(&self) -> Tip {
        self.state.tip
    }

    /// Returns the fingerprint of the identity key that last used the directory.
    pub fn get_owner(&self) -> Option<Digest> {
        self.status.owner
    }

    /// Returns false if the replica was still rejoining, so that it may lack decisions for which it
    /// had signed receipts (R6).
    pub fn has_rejoined(&self) -> bool {
        self.status.has_votes && self.status.minimum_height <= self.state.tip.height
    }

    /// Returns false if the replica was still fetching the entries before a snapshot.
    pub fn has_audit_log(&self) -> bool {
        self.status.has_audit_log
    }

    /// Lists the certified epoch changes, oldest first.
    pub fn list_epoch_changes(&self) -> Result<Vec<EpochChange>, StorageError> {
        let changes = EPOCH_CHANGES.read_series::<(Epoch, EpochChange)>(&*self.view)?;
        Ok(changes.into_iter().map(|(_, change)| change).collect())
    }

    /// Reads about 2 MiB of the retained blocks, starting at the first from `first_height` on.
    pub fn read_blocks(&self, first_height: Height) -> Result<Vec<CommittedBlock>, StorageError> {
        read_blocks(&*self.view, first_height)
    }

    /// Reads the unverified entry with `sequence`, from 1 to that of the log's head.
    pub fn read_entry(&self, sequence: u64) -> Result<LogEntry, StorageError> {
        read_log_entry(&*self.view, sequence)
    }

    /// Iterates over all entries, and verifies each one's hash, signatures, role and outcomes, and
    /// that the last is the stored head. Stop at the first error.
    pub fn iter_verified_entries(
        &self,
    ) -> Result<impl Iterator<Item = Result<LogEntry, StorageError>>, ReplicaError> {
        let mut verifier = LogVerifier::new(self.get_registry().get_genesis())?;
        let head = self.get_registry().log_head();
        Ok((1..=head.sequence).map(move |sequence| {
            let entry = self.read_entry(sequence)?;
            verifier
                .add_entry(&entry)
                .map_err(|error| StorageError::Corrupt(error.to_string()))?;
            if sequence == head.sequence && LogHead::from(&entry.record) != head {
                return Err(StorageError::Corrupt(
                    "the audit log does not end at the state's head".into(),
                ));
            }
            Ok(entry)
        }))
    }
}
