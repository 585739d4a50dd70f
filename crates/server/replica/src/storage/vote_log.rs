//! The file that holds the consensus records of the current height.
//!
//! ```text
//! file = magic (4) | salt (4) | frame*
//! ```
//!
//! A frame's tag is its height. A new height overwrites the file from its start, so that a sync
//! changes no file metadata. Each frame is synced before the next is written. Therefore an invalid
//! frame is a torn write if it is the last of its height, and corruption if a valid one of that height
//! follows it. The ledger's progress record tells a torn last frame from a damaged one.

use super::directory::Directory;
use super::frame::FRAME_HEADER_BYTES;
use super::segment::Segment;
use super::task_queue::TaskQueue;
use super::{StorageError, VoteRecords};

pub(super) const VOTE_LOG_FILE_NAME: &str = "votes.log";

const MAGIC: [u8; 4] = *b"QVL\x01";
const FILE_HEADER_BYTES: usize = 8;

pub(super) struct VoteLog {
    file: Segment,
    height: u64,
    end_offset: usize,
    pending_writes: TaskQueue,
}

impl VoteLog {
    /// Opens the log, or creates it unless it `must_exist`.
    pub(super) fn open(directory: &dyn Directory, must_exist: bool) -> Result<Self, StorageError> {
        let mut log = Self {
            file: Segment::open(directory, VOTE_LOG_FILE_NAME, 0, MAGIC)?,
            height: 0,
            end_offset: FILE_HEADER_BYTES,
            pending_writes: TaskQueue::default(),
        };
        let contents = log.file.read_contents()?;
        if contents.is_empty() && must_exist {
            return Err(log.file.create_corruption_error("is missing or empty"));
        }
        if contents.len() <= FILE_HEADER_BYTES {
            log.file
                .write_durably(0, &[MAGIC, log.file.codec.salt].concat())?;
            return Ok(log);
        }
        let Some(salt) = contents.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk) else {
            let description = format!("is not a vote log of version {}", MAGIC[3]);
            return Err(log.file.create_corruption_error(&description));
        };
        log.file.codec.salt = *salt;
        let (records, end_offset) = log.parse_records(&contents);
        log.height = records.height;
        log.end_offset = end_offset;
        // A killed process can leave a complete record in the page cache only, and replay sends it.
        log.file.sync()?;
        Ok(log)
    }

    pub(super) fn append_record(&mut self, height: u64, data: &[u8]) -> Result<(), StorageError> {
        self.stage_record(height, data.to_vec(), false);
        self.pending_writes.wait_for_tasks()
    }

    pub(super) fn stage_record(&mut self, height: u64, data: Vec<u8>, has_thread: bool) {
        if height != self.height {
            self.height = height;
            self.end_offset = FILE_HEADER_BYTES;
        }
        let (file, offset) = (self.file.clone(), self.end_offset as u64);
        self.end_offset += FRAME_HEADER_BYTES + data.len();
        self.pending_writes.push_task(has_thread, move || {
            let mut frame = Vec::new();
            file.codec
                .append_frame(height, &data, &mut frame)
                .map_err(file.attach_path())?;
            file.write_durably(offset, &frame)
        });
    }

    pub(super) fn read_records(&mut self) -> Result<VoteRecords, StorageError> {
        self.pending_writes.wait_for_tasks()?;
        Ok(self.parse_records(&self.file.read_contents()?).0)
    }

    /// Returns the valid records and the offset of their end.
    fn parse_records(&self, contents: &[u8]) -> (VoteRecords, usize) {
        let mut log = VoteRecords::default();
        let mut offset = FILE_HEADER_BYTES;
        while let Some((height, data)) = self.file.codec.parse_frame(&contents[offset..]) {
            if !log.records.is_empty() && height != log.height {
                break;
            }
            log.height = height;
            log.records.push(data.to_vec());
            offset += FRAME_HEADER_BYTES + data.len();
        }
        let highest_trailing_height = self.file.codec.search_tags(&contents[offset..]).max();
        // If the first record is invalid, the trailing records are either the remains of a decided
        // height or evidence of corruption. Only the caller knows which heights are decided.
        log.damaged_height = highest_trailing_height.filter(|height| *height >= log.height);
        (log, offset)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;
    use crate::storage::directory::LockedDirectory;
    use crate::storage::open_storage_file;

    fn open_log(path: &Path) -> VoteLog {
        let parent = tempfile::tempdir().unwrap();
        let directory =
            LockedDirectory::open(parent.path(), |_: &Path| open_storage_file(path)).unwrap();
        VoteLog::open(&directory, false).unwrap()
    }

    fn create_log(records: &[(u64, &[u8])]) -> (tempfile::NamedTempFile, Vec<u8>) {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut log = open_log(file.path());
        for (height, data) in records {
            log.append_record(*height, data).unwrap();
        }
        let contents = fs::read(file.path()).unwrap();
        (file, contents)
    }

    #[test]
    fn final_record_truncated_at_any_byte_needs_no_repair() {
        let (file, contents) = create_log(&[(4, b"prevote"), (4, b"precommit")]);
        let last_record_offset = contents.len() - FRAME_HEADER_BYTES - b"precommit".len();
        for length in last_record_offset..contents.len() {
            fs::write(file.path(), &contents[..length]).unwrap();
            open_log(file.path()).append_record(4, b"nil").unwrap();
            let log = open_log(file.path()).read_records().unwrap();
            assert_eq!(log.records, [&b"prevote"[..], b"nil"], "length {length}");
            assert_eq!(log.damaged_height, None);
        }
    }

    #[test]
    fn new_height_hides_aligned_records_of_the_previous_height() {
        let (file, _) = create_log(&[(1, b"aa"), (1, b"bb"), (2, b"cc")]);
        let log = open_log(file.path()).read_records().unwrap();
        assert_eq!((log.height, log.damaged_height), (2, None));
        assert_eq!(log.records, [b"cc"]);
    }

    #[test]
    fn bit_error_before_the_last_record_is_reported() {
        let (file, contents) = create_log(&[(9, b"aa"), (9, b"bb"), (9, b"cc")]);
        for offset in FILE_HEADER_BYTES..contents.len() - FRAME_HEADER_BYTES - 2 {
            let mut damaged = contents.clone();
            damaged[offset] ^= 1;
            fs::write(file.path(), damaged).unwrap();
            let log = open_log(file.path()).read_records().unwrap();
            assert_eq!(log.damaged_height, Some(9), "offset {offset}");
        }
    }

    #[test]
    fn record_embedded_in_a_proposal_is_not_taken_for_corruption() {
        let (_, foreign_log) = create_log(&[(2, b"forged")]);
        let (file, _) = create_log(&[(1, &foreign_log), (2, b"")]);
        assert_eq!(
            open_log(file.path()).read_records().unwrap().damaged_height,
            None
        );
    }
}
