//! Small records that are overwritten in place.
//!
//! Each record is one frame in a sector of its own, whose index is its tag. A power loss keeps a
//! sector's old or new contents, so it leaves each record valid, and an invalid one is damaged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::StorageError;
use super::directory::Directory;
use super::segment::Segment;
use super::task_queue::TaskQueue;

pub(super) const PROGRESS_FILE_NAME: &str = "progress.marks";

const MAGIC: [u8; 4] = *b"QPM\x01";
const SECTOR_BYTES: usize = 512;

pub(super) struct ProgressFile {
    file: Segment,
    has_unsynced_write: bool,
    pending_sync: TaskQueue,
    /// Whether a background sync has yet to begin, and so covers every write so far.
    is_sync_queued: Arc<AtomicBool>,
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
            is_sync_queued: Arc::default(),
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

    /// With `has_thread`, returns at once.
    pub(super) fn sync_records(&mut self, has_thread: bool) -> Result<(), StorageError> {
        if self.pending_sync.is_finished() {
            self.pending_sync.wait_for_tasks()?;
        }
        // Of two concurrent syncs, only one may get the error of a failed writeback, so they queue.
        if std::mem::take(&mut self.has_unsynced_write)
            && !self.is_sync_queued.swap(true, Ordering::SeqCst)
        {
            let (file, is_queued) = (self.file.clone(), self.is_sync_queued.clone());
            self.pending_sync.push_task(has_thread, move || {
                is_queued.store(false, Ordering::SeqCst);
                file.sync()
            });
        }
        if has_thread {
            return Ok(());
        }
        self.pending_sync.wait_for_tasks()
    }
}
