//! Small records that are overwritten in place.
//!
//! Each record is one frame in a sector of its own, whose index is its tag. A power loss keeps a
//! sector's old or new contents, so it leaves each record valid, and an invalid one is damaged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use super::StorageError;
use super::directory::Directory;
use super::segment::Segment;
use super::task_queue::TaskQueue;

pub(super) const PROGRESS_FILE_NAME: &str = "progress.marks";

const MAGIC: [u8; 4] = *b"QPM\x01";
const SECTOR_BYTES: usize = 512;

/// A decision waits for about six syncs of this file, which at this duration add 0.3 s.
const FAST_SYNC_DURATION_MAX: Duration = Duration::from_millis(50);

pub(super) struct ProgressFile {
    file: Segment,
    has_unsynced_write: bool,
    pending_sync: TaskQueue,
    is_last_sync_slow: Arc<AtomicBool>,
}

impl ProgressFile {
    pub(super) fn open(directory: &dyn Directory) -> Result<Self, StorageError> {
        let mut file = Segment::open(directory, PROGRESS_FILE_NAME, 0, MAGIC)?;
        // Frames are read only at fixed offsets, so no record can embed a false one.
        file.codec.salt = [0; 4];
        Ok(Self {
            file,
            has_unsynced_write: false,
            pending_sync: TaskQueue::default(),
            is_last_sync_slow: Arc::default(),
        })
    }

    pub(super) fn read_records(&self) -> Result<Vec<Option<Vec<u8>>>, StorageError> {
        let contents = self.file.read_contents()?;
        let records = (0..)
            .zip(contents.chunks(SECTOR_BYTES))
            .map(|(index, sector)| {
                let (tag, data) = self.file.codec.parse_frame(sector)?;
                (tag == index).then(|| data.to_vec())
            });
        Ok(records.collect())
    }

    pub(super) fn write_records(&mut self, records: &[Vec<u8>]) -> Result<(), StorageError> {
        let mut contents = Vec::with_capacity(records.len() * SECTOR_BYTES);
        for (index, record) in (0..).zip(records) {
            let end = contents.len() + SECTOR_BYTES;
            let codec = self.file.codec;
            codec
                .append_frame(index, record, &mut contents)
                .map_err(self.file.attach_path())?;
            assert!(
                contents.len() <= end,
                "progress record {index} exceeds a sector"
            );
            contents.resize(end, 0);
        }
        self.has_unsynced_write = true;
        self.file.write_bytes(0, &contents)
    }

    /// With `has_thread`, returns at once, and does nothing while the previous sync runs.
    pub(super) fn sync_records(&mut self, has_thread: bool) -> Result<(), StorageError> {
        if !has_thread {
            if std::mem::take(&mut self.has_unsynced_write) {
                self.create_sync_task()()?;
            }
            // Of two concurrent syncs, only one may get the error of a failed writeback.
            return self.pending_sync.wait_for_tasks();
        }
        if !self.pending_sync.is_empty() && !self.pending_sync.is_finished() {
            return Ok(());
        }
        self.pending_sync.wait_for_tasks()?;
        if !std::mem::take(&mut self.has_unsynced_write) {
            return Ok(());
        }
        self.pending_sync.push_task(true, self.create_sync_task());
        Ok(())
    }

    /// Returns whether the last completed sync took longer than [`FAST_SYNC_DURATION_MAX`].
    pub(super) fn has_slow_syncs(&self) -> bool {
        self.is_last_sync_slow.load(Ordering::Relaxed)
    }

    fn create_sync_task(&self) -> impl FnOnce() -> Result<(), StorageError> + use<> {
        let (file, is_slow) = (self.file.clone(), self.is_last_sync_slow.clone());
        move || {
            let start = Instant::now();
            file.sync()?;
            is_slow.store(start.elapsed() > FAST_SYNC_DURATION_MAX, Ordering::Relaxed);
            Ok(())
        }
    }
}
