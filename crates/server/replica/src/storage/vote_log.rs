//! The two files that hold the consensus records of the current height.
//!
//! ```text
//! file = magic (4) | salt (4) | frame*
//! ```
//!
//! A frame's tag is its height. A new height overwrites a file from its start, so that a sync
//! changes no file metadata. Each frame is synced before the next is written. Therefore an invalid
//! frame is corruption if a valid one of its height follows it.
//!
//! One file cannot tell a torn last frame, which must be dropped, from a damaged one, whose vote was
//! sent. So each record goes to both files, whose syncs run at once. A message leaves only after both,
//! so damage to either leaves the record in the other, and a record that neither has was never sent.
//! No message depends on a staged record before the next record does, so the copy has only an empty
//! frame for it. That spares the second write of a large block.

use super::directory::Directory;
use super::frame::FRAME_HEADER_BYTES;
use super::segment::Segment;
use super::task_queue::TaskQueue;
use super::{StorageError, VoteRecords};

pub(super) const VOTE_LOG_FILE_NAME: &str = "votes.log";
pub(super) const VOTE_COPY_FILE_NAME: &str = "votes.copy";

const MAGIC: [u8; 4] = *b"QVL\x01";
const FILE_HEADER_BYTES: usize = 8;

pub(super) struct VoteLog {
    primary: VoteFile,
    copy: VoteFile,
    /// A height of which the copy proves a staged record that the primary file has lost.
    lost_height: Option<u64>,
}

impl VoteLog {
    /// Opens the log, or creates it unless it `must_exist`. Each file gets the records that it lacks.
    pub(super) fn open(directory: &dyn Directory, must_exist: bool) -> Result<Self, StorageError> {
        let mut log = Self {
            primary: VoteFile::open(directory, must_exist)?,
            copy: VoteFile::new(directory, VOTE_COPY_FILE_NAME)?,
            lost_height: None,
        };
        let contents = log.copy.file.read_contents()?;
        if log.copy.read_salt(&contents) {
            log.restore_records(log.copy.parse_records(&contents).0)?;
        }
        let votes = log.primary.read_records()?;
        // The copy remains the evidence of a loss until the next height.
        if log.lost_height.is_none() {
            log.copy = VoteFile::new(directory, VOTE_COPY_FILE_NAME)?;
            log.copy.replace_records(&votes)?;
        }
        Ok(log)
    }

    pub(super) fn append_record(
        &mut self,
        height: u64,
        data: &[u8],
        has_thread: bool,
    ) -> Result<(), StorageError> {
        // The copy of this record would otherwise prove a staged one that is not yet durable.
        self.primary.pending_writes.wait_for_tasks()?;
        self.copy.stage_record(height, data.to_vec(), has_thread);
        self.primary.stage_record(height, data.to_vec(), false);
        let result = self.primary.pending_writes.wait_for_tasks();
        result.and(self.copy.pending_writes.wait_for_tasks())
    }

    pub(super) fn stage_record(&mut self, height: u64, data: Vec<u8>, has_thread: bool) {
        self.primary.stage_record(height, data, has_thread);
        self.copy.stage_record(height, Vec::new(), has_thread);
    }

    pub(super) fn read_records(&mut self) -> Result<VoteRecords, StorageError> {
        let mut votes = self.primary.read_records()?;
        let lost_height = self.lost_height.filter(|height| *height >= votes.height);
        votes.damaged_height = votes.damaged_height.max(lost_height);
        Ok(votes)
    }

    /// Appends the `copied` records that the primary file lacks, unless that shows damage by itself.
    fn restore_records(&mut self, copied: VoteRecords) -> Result<(), StorageError> {
        let votes = self.primary.read_records()?;
        if copied.height < votes.height || votes.damaged_height >= Some(copied.height) {
            return Ok(());
        }
        let held_count = if copied.height == votes.height {
            votes.records.len()
        } else {
            0
        };
        let mut missing = copied.records.into_iter().skip(held_count);
        for record in missing.by_ref().take_while(|record| !record.is_empty()) {
            self.primary.stage_record(copied.height, record, false);
        }
        self.lost_height = missing
            .any(|record| !record.is_empty())
            .then_some(copied.height);
        self.primary.pending_writes.wait_for_tasks()
    }
}

struct VoteFile {
    file: Segment,
    height: u64,
    end_offset: usize,
    pending_writes: TaskQueue,
}

impl VoteFile {
    /// Opens or creates the file `name`, and reads nothing.
    fn new(directory: &dyn Directory, name: &str) -> Result<Self, StorageError> {
        Ok(Self {
            file: Segment::open(directory, name, 0, MAGIC)?,
            height: 0,
            end_offset: FILE_HEADER_BYTES,
            pending_writes: TaskQueue::default(),
        })
    }

    /// Opens the primary file.
    fn open(directory: &dyn Directory, must_exist: bool) -> Result<Self, StorageError> {
        let mut log = Self::new(directory, VOTE_LOG_FILE_NAME)?;
        let contents = log.file.read_contents()?;
        if contents.is_empty() && must_exist {
            return Err(log.file.create_corruption_error("is missing or empty"));
        }
        if contents.len() <= FILE_HEADER_BYTES {
            log.file
                .write_durably(0, &[MAGIC, log.file.codec.salt].concat())?;
            return Ok(log);
        }
        if !log.read_salt(&contents) {
            let description = format!("is not a vote log of version {}", MAGIC[3]);
            return Err(log.file.create_corruption_error(&description));
        }
        let (records, end_offset) = log.parse_records(&contents);
        log.height = records.height;
        log.end_offset = end_offset;
        // A killed process can leave a complete record in the page cache only, and replay sends it.
        log.file.sync()?;
        Ok(log)
    }

    /// Returns whether `contents` start with a valid header.
    fn read_salt(&mut self, contents: &[u8]) -> bool {
        let salt = contents.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk);
        salt.map(|salt| self.file.codec.salt = *salt).is_some()
    }

    /// Overwrites a file from [`Self::new`], whose new salt invalidates all earlier frames.
    fn replace_records(&mut self, votes: &VoteRecords) -> Result<(), StorageError> {
        let (codec, mut contents) = (self.file.codec, [MAGIC, self.file.codec.salt].concat());
        for record in &votes.records {
            codec
                .append_frame(votes.height, record, &mut contents)
                .map_err(self.file.attach_path())?;
        }
        (self.height, self.end_offset) = (votes.height, contents.len());
        self.file.write_durably(0, &contents)
    }

    fn stage_record(&mut self, height: u64, data: Vec<u8>, has_thread: bool) {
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

    fn read_records(&mut self) -> Result<VoteRecords, StorageError> {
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

    fn open_log(path: &Path) -> VoteFile {
        let parent = tempfile::tempdir().unwrap();
        let directory =
            LockedDirectory::open(parent.path(), |_: &Path| open_storage_file(path)).unwrap();
        VoteFile::open(&directory, false).unwrap()
    }

    fn append_record(log: &mut VoteFile, height: u64, data: &[u8]) {
        log.stage_record(height, data.to_vec(), false);
        log.pending_writes.wait_for_tasks().unwrap();
    }

    fn create_log(records: &[(u64, &[u8])]) -> (tempfile::NamedTempFile, Vec<u8>) {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut log = open_log(file.path());
        for (height, data) in records {
            append_record(&mut log, *height, data);
        }
        let contents = fs::read(file.path()).unwrap();
        (file, contents)
    }

    #[test]
    fn damage_to_either_file_loses_no_record_silently() {
        let directory = tempfile::tempdir().unwrap();
        let open = || {
            let directory = LockedDirectory::open(directory.path(), open_storage_file).unwrap();
            VoteLog::open(&directory, false).unwrap()
        };
        let mut log = open();
        log.append_record(4, b"a record of a decided height", true)
            .unwrap();
        log.append_record(5, b"summary", true).unwrap();
        log.stage_record(5, b"block".into(), true);
        log.append_record(5, b"precommit", true).unwrap();
        let expected = log.read_records().unwrap();
        drop(log);
        let paths =
            [VOTE_LOG_FILE_NAME, VOTE_COPY_FILE_NAME].map(|name| directory.path().join(name));
        let files = paths.clone().map(|path| fs::read(path).unwrap());
        let last_frame_offset = files[0].len() - FRAME_HEADER_BYTES - b"precommit".len();
        for (index, contents) in files.iter().enumerate() {
            for offset in MAGIC.len()..contents.len() {
                let mut flipped = contents.clone();
                flipped[offset] ^= 1;
                for damaged in [&flipped, &contents[..offset]] {
                    fs::write(&paths[index], damaged).unwrap();
                    fs::write(&paths[1 - index], &files[1 - index]).unwrap();
                    for _ in 0..2 {
                        let actual = open().read_records().unwrap();
                        let may_be_lost = index == 0 && offset < last_frame_offset;
                        assert!(
                            actual == expected || may_be_lost && actual.damaged_height == Some(5),
                            "file {index} at offset {offset}: {actual:?}"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn final_record_that_is_torn_in_both_files_needs_no_repair() {
        let directory = tempfile::tempdir().unwrap();
        let open = || {
            let directory = LockedDirectory::open(directory.path(), open_storage_file).unwrap();
            VoteLog::open(&directory, false).unwrap()
        };
        for record in [&b"prevote"[..], b"precommit"] {
            open().append_record(4, record, true).unwrap();
        }
        let files = [VOTE_LOG_FILE_NAME, VOTE_COPY_FILE_NAME]
            .map(|name| directory.path().join(name))
            .map(|path| (fs::read(&path).unwrap(), path));
        for lost_size in 1..=FRAME_HEADER_BYTES + b"precommit".len() {
            for (contents, path) in &files {
                fs::write(path, &contents[..contents.len() - lost_size]).unwrap();
            }
            open().append_record(4, b"nil", true).unwrap();
            let votes = open().read_records().unwrap();
            assert_eq!(
                votes.records,
                [&b"prevote"[..], b"nil"],
                "{lost_size} bytes"
            );
            assert_eq!(votes.damaged_height, None);
        }
    }

    #[test]
    fn final_record_truncated_at_any_byte_needs_no_repair() {
        let (file, contents) = create_log(&[(4, b"prevote"), (4, b"precommit")]);
        let last_record_offset = contents.len() - FRAME_HEADER_BYTES - b"precommit".len();
        for length in last_record_offset..contents.len() {
            fs::write(file.path(), &contents[..length]).unwrap();
            append_record(&mut open_log(file.path()), 4, b"nil");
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
