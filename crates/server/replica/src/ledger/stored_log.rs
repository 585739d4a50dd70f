//! Reads the log of a stopped replica, for a backup without a quorum.

use std::path::Path;

use qlease_consensus::CommittedBlock;
use qlease_core::{Digest, Epoch, EpochChange, Height};
use qlease_registry::{LogEntry, LogOrigin, Registry};

use super::block_store::{read_blocks, read_log_entry};
use super::progress_record::ProgressRecord;
use super::records::{DISK_STATUS, DiskStatus, EPOCH_CHANGES, LAST_PRUNED_BLOCK, RegistryRecords};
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
    progress_record: ProgressRecord,
    storage: DiskStorage,
}

impl StoredLog {
    /// Opens `data_directory`, or returns `None` if it holds no state. Fails while its replica runs.
    pub fn open(data_directory: &Path) -> Result<Option<Self>, ReplicaError> {
        let storage = DiskStorage::open_read_only(data_directory)?;
        let view = storage.open_view()?;
        let status: DiskStatus = DISK_STATUS.read_value(&*view)?.unwrap_or_default();
        let state = status.has_state.then(|| State::load(&*view)).transpose()?;
        let progress_record = ProgressRecord::load(&storage)?;
        Ok(state.map(|state| Self {
            view,
            status,
            state,
            progress_record,
            storage,
        }))
    }

    /// Returns the stored state, with the genesis state and the log's head.
    pub fn get_registry(&self) -> &Registry {
        &self.state.registry
    }

    /// Reads the state from which the log replays.
    pub fn read_origin(&self) -> Result<LogOrigin, ReplicaError> {
        let records = RegistryRecords::new(self.storage.open_view()?);
        Ok(self.state.registry.read_origin(&records)?)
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

    /// Returns whether the last commit is unreadable or cut off, so that the log may lack an acknowledged decision.
    pub fn has_dropped_commit(&self) -> bool {
        self.storage.has_dropped_commit()
            || self.state.tip.height < self.progress_record.get_durable_height()
    }

    /// Returns whether `progress.marks` is damaged or missing, so that a truncated log is undetectable.
    pub fn has_lost_progress_record(&self) -> bool {
        self.progress_record.is_lost()
    }

    /// Lists the certified epoch changes, oldest first.
    pub fn list_epoch_changes(&self) -> Result<Vec<EpochChange>, StorageError> {
        let changes = EPOCH_CHANGES.read_series::<(Epoch, EpochChange)>(&*self.view)?;
        Ok(changes.into_iter().map(|(_, change)| change).collect())
    }

    /// Reads the last two blocks, oldest first. After a snapshot there can be fewer. If the older one
    /// is pruned, its payload is empty.
    pub fn read_last_blocks(&self) -> Result<Vec<CommittedBlock>, StorageError> {
        let mut blocks = Vec::new();
        let tip_height = self.state.tip.height.0;
        for height in (tip_height.saturating_sub(1)..=tip_height).map(Height) {
            let first = read_blocks(&*self.view, height)?.into_iter().next();
            let mut candidates = first
                .into_iter()
                .chain(LAST_PRUNED_BLOCK.read_value(&*self.view)?);
            blocks.extend(candidates.find(|committed| committed.block.height == height));
        }
        Ok(blocks)
    }

    /// Reads the unverified entry with `sequence`, from the log's start to that of the log's head.
    pub fn read_entry(&self, sequence: u64) -> Result<LogEntry, StorageError> {
        read_log_entry(&*self.view, sequence)
    }
}
