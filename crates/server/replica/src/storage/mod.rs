//! Durable state of a replica: ordered key-value tables and the consensus vote log.
//!
//! [`DiskStorage`] is the only implementation. [`MemoryStorage`] runs it on a simulated disk.
//! Every [`StorageError`] but an unreadable audit entry is fatal: the replica stops before it signs
//! anything else.

mod audit_log;
mod commit_log;
mod database;
mod digest_index;
mod directory;
mod disk;
mod file;
mod frame;
mod memory;
mod progress_file;
mod read_only;
mod segment;
mod simulated_disk;
mod task_queue;
mod verified_file;
mod vote_log;
mod write_buffer;

use std::io;
use std::ops::ControlFlow;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};

pub use disk::DiskStorage;
pub use file::{StorageFile, open_storage_file};
pub use memory::MemoryStorage;

/// Transactional tables and a vote log.
pub trait Storage: Send {
    /// Returns a view of the tables that later commits do not change.
    fn open_view(&self) -> Result<Box<dyn View>, StorageError>;

    /// Adds `writes` to the next commit, and starts to store their audit entries in the background.
    fn stage_writes(&mut self, writes: Vec<Write>) -> Result<(), StorageError>;

    /// Durably applies all staged writes and then `writes` in order, or none of them.
    fn commit(&mut self, writes: Vec<Write>) -> Result<(), StorageError>;

    /// Starts to free the disk space of deleted audit entries, or returns false if it is too busy. A
    /// crash can interrupt that. No write may be staged.
    fn free_audit_space(&mut self) -> Result<bool, StorageError>;

    /// Durably appends the non-empty `record` to the vote log of `height`, discarding the records of lower heights.
    fn append_vote_record(&mut self, height: u64, record: &[u8]) -> Result<(), StorageError>;

    /// Starts [`Self::append_vote_record`] in the background. `record` is durable before the next one.
    fn stage_vote_record(&mut self, height: u64, record: Vec<u8>) -> Result<(), StorageError>;

    /// Returns the contents of the vote log, once all staged records are durable.
    fn read_vote_log(&mut self) -> Result<VoteRecords, StorageError>;

    /// Returns the progress records by index. A damaged one is `None`.
    fn read_progress_records(&self) -> Result<Vec<Option<Vec<u8>>>, StorageError>;

    /// Replaces the progress records, of at most 492 bytes each. Until the next sync, a power loss
    /// may keep an earlier value of any of them.
    fn write_progress_records(&mut self, records: &[Vec<u8>]) -> Result<(), StorageError>;

    /// Makes the progress records durable. Unless it `must_wait`, it only starts that in the background.
    fn sync_progress_records(&mut self, must_wait: bool) -> Result<(), StorageError>;
}

/// Receives each key and value of a scan, and decides whether the scan continues.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// A consistent, read-only view of all tables.
pub trait View: Send {
    /// Returns the value of `key` in `table`.
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError>;

    /// Returns whether a key of [`Table::DigestIndex`] starts with `prefix`. Unlike a scan, it rarely
    /// reads from the disk if none does.
    fn has_digest_prefix(&self, prefix: [u8; 8]) -> Result<bool, StorageError>;

    /// Visits the records of `table` in ascending key order, starting at `first_key` inclusive.
    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), StorageError>;

    /// Returns the lowest key of `table`. It reads no audit entry.
    fn find_first_key(&self, table: Table) -> Result<Option<Vec<u8>>, StorageError> {
        let mut first_key = None;
        self.scan(table, &[], &mut |key, _| {
            first_key = Some(key.to_vec());
            ControlFlow::Break(())
        })?;
        Ok(first_key)
    }
}

/// A key space of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Table {
    /// The registry's state, which is loaded into memory at start. Equal on all replicas.
    State,
    /// The record of each decision before rules version 3, by digest. Equal on all replicas.
    Decisions,
    /// Every signed decision that is not pruned. Equal on all replicas, once a rejoining replica has fetched it.
    Audit,
    /// The last block header and each epoch's trust bundle. Equal on all replicas.
    Chain,
    /// The most recent blocks with their commit certificates, by height.
    Blocks,
    /// Records that differ between replicas.
    Local,
    /// The record of each decision from rules version 3 on, by sequence. Equal on all replicas, but
    /// each moves the pruned ones to [`Self::PrunedDigests`] in its own time.
    Results,
    /// Finds a record of [`Self::Results`] by its digest. Keys have 16 bytes, and values are empty.
    /// It does not support [`Write::Delete`].
    DigestIndex,
    /// The digests that replace pruned records of [`Self::Results`], in runs by their last sequence.
    PrunedDigests,
}

impl Table {
    /// All tables, in the order of their discriminants.
    pub const ALL: [Self; 9] = [
        Self::State,
        Self::Decisions,
        Self::Audit,
        Self::Chain,
        Self::Blocks,
        Self::Local,
        Self::Results,
        Self::DigestIndex,
        Self::PrunedDigests,
    ];
}

/// One operation of a commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Write {
    /// Inserts or replaces the record with this key and value.
    Put(Table, Vec<u8>, Vec<u8>),
    /// Removes the record with this key, if it exists.
    Delete(Table, Vec<u8>),
    /// Removes all records of the table.
    Clear(Table),
}

/// The contents of the vote log, which holds the records of one height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VoteRecords {
    /// The height of the records, or 0 if there are none.
    pub height: u64,
    /// The records in the order in which they were appended.
    pub records: Vec<Vec<u8>>,
    /// A height of which a synced record is unreadable. Harmless if that height is decided.
    pub damaged_height: Option<u64>,
}

/// A failure to read or write durable state.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operating system reported an error.
    #[error("cannot access {path}: {cause}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The database reported an error.
    #[error("database failure: {0}")]
    Database(Box<dyn std::error::Error + Send + Sync>),
    /// Another process holds the lock of the data directory.
    #[error("data directory {0} is in use by another process")]
    Locked(PathBuf),
    /// Stored data is damaged in a way that a crash cannot explain.
    #[error(
        "stored data is corrupt: {0}; empty the data directory to rejoin from the other replicas"
    )]
    Corrupt(String),
    /// One audit entry cannot be read. All other records stay usable.
    #[error("cannot read an audit log entry: {0}")]
    UnreadableAuditEntry(String),
}

impl StorageError {
    /// Returns a function that attaches `path` to an I/O error.
    pub(crate) fn with_path(path: &std::path::Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io {
            path: path.to_owned(),
            cause,
        }
    }
}
