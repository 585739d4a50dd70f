//! The production storage on a simulated disk, for tests and deterministic simulation.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::directory::Directory;
use super::disk::StorageOptions;
use super::simulated_disk::SimulatedDisk;
use super::{DiskStorage, Storage, StorageError, View, VoteRecords, Write};

/// A short run has several segments, checkpoints and index runs.
const OPTIONS: StorageOptions = StorageOptions {
    checkpoint_interval_bytes: 48 << 10,
    checkpoint_interval_commits: 2,
    audit_segment_bytes: 16 << 10,
    transaction_bytes: 32 << 10,
    recent_digest_count: 4,
    has_threads: false,
};

/// A [`DiskStorage`] in memory, which opens at its first use. Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryStorage(Arc<Mutex<Process>>);

#[derive(Default)]
struct Process {
    disk: SimulatedDisk,
    storage: Option<DiskStorage>,
}

impl MemoryStorage {
    /// Creates a disk that durably holds `files`, by name.
    pub fn from_files(files: &BTreeMap<String, Vec<u8>>) -> io::Result<Self> {
        let disk = SimulatedDisk::default();
        for (name, bytes) in files {
            let file = disk.open_file(name)?;
            file.write_bytes(0, bytes).and_then(|()| file.sync())?;
        }
        disk.sync()?;
        Ok(Self::from_disk(disk))
    }

    /// Returns the contents of each file, by name.
    pub fn read_files(&self) -> io::Result<BTreeMap<String, Vec<u8>>> {
        let disk = &self.lock_process().disk;
        let read_file = |name: String| {
            let file = disk.open_file(&name)?;
            let mut bytes = vec![0; file.get_length()? as usize];
            file.read_bytes(0, &mut bytes)?;
            Ok((name, bytes))
        };
        disk.list_files()?.into_iter().map(read_file).collect()
    }

    /// Returns an independent copy of the current contents, like a disk image.
    pub fn copy_contents(&self) -> Self {
        Self::from_disk(self.lock_process().disk.copy_contents())
    }

    /// Lets `operation_count` further writes, syncs, creations and removals succeed, and no more
    /// until [`Self::kill_process`] or [`Self::lose_power`].
    pub fn fail_after(&self, operation_count: usize) {
        self.lock_process().disk.fail_after(operation_count);
    }

    /// Discards what is in the process's memory. Unsynced writes stay in the page cache.
    pub fn kill_process(&self) {
        let mut process = self.lock_process();
        process.disk.fail_after(0);
        *process = Process {
            disk: process.disk.copy_contents(),
            storage: None,
        };
    }

    /// Kills the process, and drops a subset of the unsynced writes that `seed` determines.
    pub fn lose_power(&self, seed: u64) {
        self.kill_process();
        self.lock_process().disk.lose_power(seed);
    }

    fn from_disk(disk: SimulatedDisk) -> Self {
        Self(Arc::new(Mutex::new(Process {
            disk,
            storage: None,
        })))
    }

    fn lock_process(&self) -> MutexGuard<'_, Process> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn use_storage<T>(
        &self,
        operation: impl FnOnce(&mut DiskStorage) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let Process { disk, storage } = &mut *self.lock_process();
        operation(match storage {
            Some(storage) => storage,
            None => storage.insert(DiskStorage::open_directory(
                Arc::new(disk.clone()),
                OPTIONS,
            )?),
        })
    }
}

impl Storage for MemoryStorage {
    fn open_view(&self) -> Result<Box<dyn View>, StorageError> {
        self.use_storage(|storage| storage.open_view())
    }

    fn commit(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        self.use_storage(|storage| storage.commit(writes))
    }

    fn free_audit_space(&mut self) -> Result<bool, StorageError> {
        self.use_storage(DiskStorage::free_audit_space)
    }

    fn append_vote_record(&mut self, height: u64, record: &[u8]) -> Result<(), StorageError> {
        self.use_storage(|storage| storage.append_vote_record(height, record))
    }

    fn stage_writes(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        self.use_storage(|storage| storage.stage_writes(writes))
    }

    fn stage_vote_record(&mut self, height: u64, record: Vec<u8>) -> Result<(), StorageError> {
        self.use_storage(|storage| storage.stage_vote_record(height, record))
    }

    fn read_vote_log(&mut self) -> Result<VoteRecords, StorageError> {
        self.use_storage(|storage| storage.read_vote_log())
    }

    fn read_progress_records(&self) -> Result<Vec<Option<Vec<u8>>>, StorageError> {
        self.use_storage(|storage| storage.read_progress_records())
    }

    fn write_progress_records(&mut self, records: &[Vec<u8>]) -> Result<(), StorageError> {
        self.use_storage(|storage| storage.write_progress_records(records))
    }

    fn sync_progress_records(&mut self, must_wait: bool) -> Result<(), StorageError> {
        self.use_storage(|storage| storage.sync_progress_records(must_wait))
    }
}
