//! Writes the first state and the inherited log of a restored cluster.

use std::mem;
use std::path::Path;

use qlease_consensus::Tip;
use qlease_core::{Digest, codec};
use qlease_registry::{LogEntry, Registry, RulesVersion, compute_parent_digest, encode_log_key};

use super::results::add_result_writes;
use super::state::{create_leftover_deletions, create_start_writes, is_initialized};
use crate::ReplicaError;
use crate::storage::{DiskStorage, Storage, StorageError, Table, Write};

/// The bytes of records in one commit, which bounds the memory for a long log.
const COMMIT_BYTES: usize = 8 << 20;

/// The data directory of one replica of a restored cluster, while it is written.
///
/// R6: it counts as empty until the last commit, so an interrupted run can be repeated.
pub struct RestoredStorage {
    storage: DiskStorage,
    writes: Vec<Write>,
    byte_count: usize,
}

impl RestoredStorage {
    /// Opens `data_directory`, which must hold no state.
    pub fn create(data_directory: &Path) -> Result<Self, ReplicaError> {
        let storage = DiskStorage::open(data_directory)?;
        if is_initialized(&storage)? {
            return Err(ReplicaError::DataDirectoryInUse(data_directory.to_owned()));
        }
        Ok(Self {
            writes: create_leftover_deletions(&*storage.open_view()?)?,
            storage,
            byte_count: 0,
        })
    }

    /// Adds the next entry of the log.
    pub fn add_entry(&mut self, entry: &LogEntry) -> Result<(), StorageError> {
        let record = codec::encode(&entry.record);
        add_result_writes(&mut self.writes, record, RulesVersion::LATEST)?;
        let key = encode_log_key(entry.record.sequence);
        self.add_record(Table::Audit, key.into(), codec::encode(entry))
    }

    /// Completes the directory with `registry` and its `state_records`.
    pub fn finish_storage(
        mut self,
        registry: &Registry,
        state_records: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
    ) -> Result<(), StorageError> {
        for (key, value) in state_records {
            self.add_record(Table::State, key, value)?;
        }
        // The restore takes the place of a block whose digest is zero.
        let digest = compute_parent_digest(Digest::ZERO, registry.log_head().log_hash);
        let tip = Tip {
            height: registry.get_height(),
            ..Tip::genesis(digest)
        };
        (self.writes).extend(create_start_writes(&tip, registry.get_trust_bundle()));
        self.storage.commit(self.writes)
    }

    fn add_record(
        &mut self,
        table: Table,
        key: Vec<u8>,
        value: Vec<u8>,
    ) -> Result<(), StorageError> {
        self.byte_count += key.len() + value.len();
        self.writes.push(Write::Put(table, key, value));
        if self.byte_count < COMMIT_BYTES {
            return Ok(());
        }
        self.byte_count = 0;
        self.storage.commit(mem::take(&mut self.writes))
    }
}
