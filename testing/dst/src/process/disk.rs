//! A disk whose machine can lose power during a write.

use std::sync::{Arc, Mutex};

use qlease_replica::storage::{MemoryStorage, Storage, StorageError, View, VoteRecords, Write};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum PowerState {
    #[default]
    On,
    /// The contents fail at a later file operation, and then lose the writes that `seed` selects.
    Failing {
        seed: u64,
    },
    Failed,
}

/// A replica's disk. Clones share their contents and power state.
#[derive(Clone, Default)]
pub struct Disk {
    /// The tables and the vote log.
    pub contents: MemoryStorage,
    power_state: Arc<Mutex<PowerState>>,
}

impl Disk {
    pub(super) fn get_power_state(&self) -> PowerState {
        *self
            .power_state
            .lock()
            .expect("the lock is never held across a panic")
    }

    pub(super) fn set_power_state(&self, state: PowerState) {
        *self
            .power_state
            .lock()
            .expect("the lock is never held across a panic") = state;
    }

    fn apply_write<T>(
        &mut self,
        write: impl FnOnce(&mut MemoryStorage) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let PowerState::Failing { seed } = self.get_power_state() else {
            return write(&mut self.contents);
        };
        write(&mut self.contents).inspect_err(|_| {
            self.contents.lose_power(seed);
            self.set_power_state(PowerState::Failed);
        })
    }
}

impl Storage for Disk {
    fn open_view(&self) -> Result<Box<dyn View>, StorageError> {
        self.contents.open_view()
    }

    fn commit(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        self.apply_write(|contents| contents.commit(writes))
    }

    fn free_audit_space(&mut self) -> Result<bool, StorageError> {
        self.apply_write(MemoryStorage::free_audit_space)
    }

    fn append_vote_record(&mut self, height: u64, record: &[u8]) -> Result<(), StorageError> {
        self.apply_write(|contents| contents.append_vote_record(height, record))
    }

    fn stage_writes(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        self.apply_write(|contents| contents.stage_writes(writes))
    }

    fn stage_vote_record(&mut self, height: u64, record: Vec<u8>) -> Result<(), StorageError> {
        self.apply_write(|contents| contents.stage_vote_record(height, record))
    }

    fn read_vote_log(&mut self) -> Result<VoteRecords, StorageError> {
        self.apply_write(MemoryStorage::read_vote_log)
    }

    fn read_progress_records(&self) -> Result<Vec<Option<Vec<u8>>>, StorageError> {
        self.contents.read_progress_records()
    }

    fn write_progress_records(&mut self, records: &[Vec<u8>]) -> Result<(), StorageError> {
        self.apply_write(|contents| contents.write_progress_records(records))
    }

    fn sync_progress_records(&mut self, must_wait: bool) -> Result<(), StorageError> {
        self.apply_write(|contents| contents.sync_progress_records(must_wait))
    }
}
