//! Storage in a data directory: the logs that make a commit durable, and the checkpoints behind them.
//!
//! A commit appends its audit entries to the audit log, and then its other writes to the commit log.
//! They stay in a write buffer, through which views read. In a checkpoint another thread writes the
//! buffer to the database. A durable one then removes the commit segments. A start replays the rest.

use std::io;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use super::audit_log::{AUDIT_SEGMENTS, AuditReader, AuditWriter, ResolvingView};
use super::commit_log::{COMMIT_SEGMENTS, CommitLog, remove_covered_segments};
use super::database::{CHECKSUM_FILE_NAME, DATABASE_FILE_NAME, Database, DatabaseView};
use super::directory::{Directory, LockedDirectory, list_file_names};
use super::progress_file::{PROGRESS_FILE_NAME, ProgressFile};
use super::read_only::ReadOnlyDirectory;
use super::task_queue::TaskQueue;
use super::vote_log::{VOTE_COPY_FILE_NAME, VOTE_LOG_FILE_NAME, VoteLog};
use super::write_buffer::{BufferedView, WriteBuffer};
use super::{
    Storage, StorageError, StorageFile, Table, View, VoteRecords, Write, open_storage_file,
};

/// The sizes of the files, and who writes checkpoints.
#[derive(Clone, Copy)]
pub(super) struct StorageOptions {
    /// A durable checkpoint starts after this many bytes of commits. If the previous checkpoint still
    /// runs after two intervals, the commit waits for it, which bounds memory and replay.
    pub(super) checkpoint_interval_bytes: u64,
    /// After this many commits a checkpoint frees their memory. It is not durable, because that
    /// writes the state of redb's allocator, which grows with the database.
    pub(super) checkpoint_interval_commits: u64,
    pub(super) audit_segment_bytes: u64,
    /// The changed pages of one database transaction.
    pub(super) transaction_bytes: usize,
    /// The keys of [`Table::DigestIndex`] that are not yet in a run.
    pub(super) recent_digest_count: u64,
    /// Whether checkpoints and staged writes run in the background. See [`TaskQueue`].
    pub(super) has_threads: bool,
}

const DEFAULT_OPTIONS: StorageOptions = StorageOptions {
    // About 50,000 decisions of a burst, or 2,500 blocks of one decision.
    checkpoint_interval_bytes: 32 << 20,
    // 1.7 MB of commit certificates.
    checkpoint_interval_commits: 128,
    // Pruning frees whole segments. A new one costs two syncs, after about 6,000 decisions.
    audit_segment_bytes: 16 << 20,
    transaction_bytes: 1 << 20,
    recent_digest_count: 1 << 15,
    has_threads: true,
};

/// The storage of a data directory, which it locks against other processes.
pub struct DiskStorage {
    options: StorageOptions,
    vote_log: VoteLog,
    progress_file: ProgressFile,
    commit_log: CommitLog,
    audit_writer: AuditWriter,
    audit_reader: Arc<AuditReader>,
    /// Has locations in place of audit entries.
    staged_writes: Vec<Write>,
    /// The commits after those of `checkpoint_buffer`. A commit copies it if a view still has it.
    buffer: Arc<WriteBuffer>,
    buffered_commit_count: u64,
    /// The commits that `checkpoint` writes.
    checkpoint_buffer: Arc<WriteBuffer>,
    checkpoint: TaskQueue,
    /// The first checkpoint is durable, so that the next start does not replay the same commits.
    has_checkpoint: bool,
    database_view: DatabaseView,
    database: Arc<Database>,
    /// Dropped last, because it holds the lock.
    directory: Arc<dyn Directory>,
}

impl DiskStorage {
    /// Opens the storage in `directory`. Creates it, or migrates that of an earlier release, if
    /// necessary.
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        Self::open_with_files(directory, open_storage_file)
    }

    /// Like [`Self::open`], with all file access going through the results of `open_file`.
    pub fn open_with_files(
        directory: &Path,
        open_file: impl Fn(&Path) -> io::Result<Box<dyn StorageFile>> + Send + Sync + 'static,
    ) -> Result<Self, StorageError> {
        Self::open_directory(
            Arc::new(LockedDirectory::open(directory, open_file)?),
            DEFAULT_OPTIONS,
        )
    }

    /// Like [`Self::open`], but every write stays in memory, so `directory` does not change.
    pub(crate) fn open_read_only(directory: &Path) -> Result<Self, StorageError> {
        Self::open_directory(
            Arc::new(ReadOnlyDirectory::open(directory)?),
            DEFAULT_OPTIONS,
        )
    }

    /// Returns whether the commit log ended with an invalid frame when it was opened.
    pub(crate) fn has_dropped_commit(&self) -> bool {
        self.commit_log.has_dropped_commit
    }

    /// Returns the paths of the storage's files that exist in `directory`.
    pub(crate) fn list_files(directory: &Path) -> Vec<PathBuf> {
        let mut names = list_file_names(directory).unwrap_or_default();
        names.retain(|name| {
            [
                DATABASE_FILE_NAME,
                CHECKSUM_FILE_NAME,
                VOTE_LOG_FILE_NAME,
                VOTE_COPY_FILE_NAME,
                PROGRESS_FILE_NAME,
            ]
            .contains(&name.as_str())
                || COMMIT_SEGMENTS
                    .parse_name(name)
                    .or(AUDIT_SEGMENTS.parse_name(name))
                    .is_some()
        });
        names.iter().map(|name| directory.join(name)).collect()
    }

    pub(super) fn open_directory(
        directory: Arc<dyn Directory>,
        options: StorageOptions,
    ) -> Result<Self, StorageError> {
        let (database, position) =
            Database::open(&*directory, || CommitLog::create_logs(&*directory))?;
        let mut buffer = WriteBuffer::default();
        let commit_log =
            CommitLog::replay(&*directory, position, |writes| buffer.apply_writes(writes))?;
        let view = BufferedView {
            buffer: Arc::new(buffer),
            base: database.open_view(None)?,
        };
        let mut has_local_records = false;
        view.scan(Table::Local, &[], &mut |_, _| {
            has_local_records = true;
            std::ops::ControlFlow::Break(())
        })?;
        // R6: the vote log is created before the first record, so a new one after it means lost votes.
        let vote_log = VoteLog::open(&*directory, has_local_records)?;
        let progress_file = ProgressFile::open(&*directory)?;
        // Makes the entries of the files durable that this or a killed process has created.
        directory
            .sync()
            .map_err(StorageError::with_path(directory.get_path()))?;
        Ok(Self {
            options,
            vote_log,
            progress_file,
            audit_writer: AuditWriter::open(&*directory, &view, commit_log.get_audit_end())?,
            audit_reader: Arc::new(AuditReader::new(directory.clone())),
            commit_log,
            staged_writes: Vec::new(),
            buffer: view.buffer,
            checkpoint_buffer: Arc::default(),
            buffered_commit_count: 0,
            checkpoint: TaskQueue::default(),
            has_checkpoint: false,
            database_view: view.base,
            database: Arc::new(database),
            directory,
        })
    }

    fn add_staged_writes(
        &mut self,
        mut writes: Vec<Write>,
        has_thread: bool,
    ) -> Result<(), StorageError> {
        let segment_size = self.options.audit_segment_bytes;
        self.audit_writer
            .stage_values(&*self.directory, &mut writes, segment_size, has_thread)?;
        self.staged_writes.append(&mut writes);
        Ok(())
    }

    /// Returns whether it has started a checkpoint. One that `frees_audit_space` is durable, and due at once.
    fn advance_checkpoints(&mut self, frees_audit_space: bool) -> Result<bool, StorageError> {
        let options = self.options;
        let byte_interval_count =
            self.commit_log.get_pending_size() / options.checkpoint_interval_bytes;
        let interval_count = byte_interval_count
            .max(self.buffered_commit_count / options.checkpoint_interval_commits);
        let must_wait = interval_count >= 2 || frees_audit_space && !options.has_threads;
        if !self.checkpoint.is_empty() && (must_wait || self.checkpoint.is_finished()) {
            self.checkpoint.wait_for_tasks()?;
            let is_cleared = self.checkpoint_buffer.tables[Table::DigestIndex as usize].is_cleared;
            let previous = (!is_cleared).then_some(&self.database_view);
            self.database_view = self.database.open_view(previous)?;
            let buffer = mem::take(&mut self.checkpoint_buffer);
            if self.options.has_threads {
                // Freeing several hundred thousand records would delay the next block.
                thread::spawn(|| drop(buffer));
            }
        }
        if interval_count == 0 && !frees_audit_space || !self.checkpoint.is_empty() {
            return Ok(false);
        }
        let is_durable = !mem::replace(&mut self.has_checkpoint, true)
            || byte_interval_count > 0
            || frees_audit_space;
        let position = self
            .commit_log
            .start_segment(&*self.directory, is_durable)?;
        self.buffered_commit_count = 0;
        self.checkpoint_buffer = mem::take(&mut self.buffer);
        let (database, directory) = (self.database.clone(), self.directory.clone());
        let buffer = self.checkpoint_buffer.clone();
        let audit_reader = frees_audit_space.then(|| self.audit_reader.clone());
        let write_checkpoint = move || {
            database.write_checkpoint(&buffer, position, is_durable, options)?;
            if is_durable {
                remove_covered_segments(&*directory, position)?;
            }
            if let Some(reader) = audit_reader {
                reader.remove_unused_segments(&database.open_view(None)?, position.audit_end)?;
            }
            Ok(())
        };
        self.checkpoint
            .push_task(options.has_threads, write_checkpoint);
        Ok(true)
    }
}

impl Storage for DiskStorage {
    fn open_view(&self) -> Result<Box<dyn View>, StorageError> {
        let base = BufferedView {
            buffer: self.checkpoint_buffer.clone(),
            base: self.database_view.clone(),
        };
        Ok(Box::new(ResolvingView {
            tables: BufferedView {
                buffer: self.buffer.clone(),
                base,
            },
            reader: self.audit_reader.clone(),
        }))
    }

    fn stage_writes(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        self.add_staged_writes(writes, self.options.has_threads)
    }

    fn commit(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        let is_large = !self.staged_writes.is_empty();
        self.add_staged_writes(writes, is_large && self.options.has_threads)?;
        let audit_end = self.audit_writer.get_end();
        let frame = self
            .commit_log
            .encode_commit(&self.staged_writes, audit_end)?;
        // Overlaps with the audit log's sync. No view can be opened before the commit is durable.
        Arc::make_mut(&mut self.buffer).apply_writes(mem::take(&mut self.staged_writes));
        self.audit_writer.wait_for_sync()?;
        self.commit_log.append_commit(&frame, audit_end)?;
        self.buffered_commit_count += 1;
        self.advance_checkpoints(false).map(drop)
    }

    fn free_audit_space(&mut self) -> Result<bool, StorageError> {
        self.advance_checkpoints(true)
    }

    fn append_vote_record(&mut self, height: u64, record: &[u8]) -> Result<(), StorageError> {
        self.vote_log
            .append_record(height, record, self.options.has_threads)
    }

    fn stage_vote_record(&mut self, height: u64, record: Vec<u8>) -> Result<(), StorageError> {
        self.vote_log
            .stage_record(height, record, self.options.has_threads);
        Ok(())
    }

    fn read_vote_log(&mut self) -> Result<VoteRecords, StorageError> {
        self.vote_log.read_records()
    }

    fn read_progress_records(&self) -> Result<Vec<Option<Vec<u8>>>, StorageError> {
        self.progress_file.read_records()
    }

    fn write_progress_records(&mut self, records: &[Vec<u8>]) -> Result<(), StorageError> {
        self.progress_file.write_records(records)
    }

    fn sync_progress_records(&mut self, must_wait: bool) -> Result<(), StorageError> {
        self.progress_file
            .sync_records(self.options.has_threads && !must_wait)
    }
}
