//! Storage in a data directory: a redb database and the vote log.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use redb::{BackendError, ReadableDatabase, ReadableTable, TableDefinition};

use super::verified_file::VerifiedFile;
use super::vote_log::VoteLog;
use super::{
    Storage, StorageError, StorageFile, Table, View, Visitor, VoteRecords, Write, open_storage_file,
};

const DATABASE_FILE_NAME: &str = "state.redb";
const CHECKSUM_FILE_NAME: &str = "state.checksums";
const VOTE_LOG_FILE_NAME: &str = "votes.log";

/// Size of redb's page cache. The registry keeps the state in memory, so the cache only has to
/// hold the inner pages of the trees. A larger one was no faster, and it fills with log pages, so
/// memory grows for as long as that takes (`journal/scale.md`).
const CACHE_BYTES: usize = 4 << 20;

/// A larger file has held data, and is never discarded. redb creates a database of 72 KiB.
const NEW_DATABASE_SIZE_MAX: u64 = 128 << 10;

/// The storage of a data directory, which it locks against other processes.
#[derive(Debug)]
pub struct DiskStorage {
    database: redb::Database,
    vote_log: VoteLog,
    _directory_lock: File,
}

impl DiskStorage {
    /// Opens the storage in `directory`, creating the directory and empty files if necessary.
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        Self::open_with_files(directory, open_storage_file)
    }

    /// Returns the paths of the files that the storage keeps in `directory`.
    pub(crate) fn list_files(directory: &Path) -> [PathBuf; 3] {
        [DATABASE_FILE_NAME, CHECKSUM_FILE_NAME, VOTE_LOG_FILE_NAME]
            .map(|name| directory.join(name))
    }

    /// Like [`Self::open`], with all file access going through the results of `open_file`.
    pub fn open_with_files(
        directory: &Path,
        open_file: impl Fn(&Path) -> io::Result<Box<dyn StorageFile>>,
    ) -> Result<Self, StorageError> {
        let directory_lock = lock_directory(directory)?;
        let path = directory.join(DATABASE_FILE_NAME);
        let file = open_file(&path).and_then(discard_unfinished_database);
        let file = file.map_err(StorageError::with_path(&path))?;
        let path = directory.join(CHECKSUM_FILE_NAME);
        let file =
            open_file(&path).and_then(|checksum_file| VerifiedFile::open(file, checksum_file));
        let database =
            open_database(file.map_err(StorageError::with_path(&path))?).map_err(wrap_error)?;
        let path = directory.join(VOTE_LOG_FILE_NAME);
        let file = open_file(&path).map_err(StorageError::with_path(&path))?;
        // R6: the vote log is created before the first record, so a new one here means lost votes.
        let is_vote_log_new = file.get_length().map_err(StorageError::with_path(&path))? == 0;
        if is_vote_log_new && has_local_records(&database).map_err(wrap_error)? {
            return Err(StorageError::Corrupt(format!(
                "{} is missing or empty",
                path.display()
            )));
        }
        let vote_log = VoteLog::open(file, path)?;
        // Makes the directory entries of newly created files durable.
        directory_lock
            .sync_all()
            .map_err(StorageError::with_path(directory))?;
        Ok(Self {
            database,
            vote_log,
            _directory_lock: directory_lock,
        })
    }
}

impl Storage for DiskStorage {
    fn open_view(&self) -> Result<Box<dyn View>, StorageError> {
        let transaction = self.database.begin_read().map_err(wrap_error)?;
        let tables = Table::ALL
            .iter()
            .map(|table| transaction.open_table(get_definition(*table)));
        Ok(Box::new(DiskView(
            tables.collect::<Result<_, _>>().map_err(wrap_error)?,
        )))
    }

    fn commit(&mut self, writes: Vec<Write>) -> Result<(), StorageError> {
        commit_writes(&self.database, writes).map_err(wrap_error)
    }

    fn append_vote_record(&mut self, height: u64, record: &[u8]) -> Result<(), StorageError> {
        self.vote_log.append_record(height, record)
    }

    fn read_vote_log(&self) -> Result<VoteRecords, StorageError> {
        self.vote_log.read_records()
    }
}

/// The tables of one read transaction, indexed by [`Table`].
struct DiskView(Vec<redb::ReadOnlyTable<&'static [u8], &'static [u8]>>);

impl View for DiskView {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let value = self.0[table as usize].get(key).map_err(wrap_error)?;
        Ok(value.map(|value| value.value().to_vec()))
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        for record in self.0[table as usize]
            .range(first_key..)
            .map_err(wrap_error)?
        {
            let (key, value) = record.map_err(wrap_error)?;
            if visitor(key.value(), value.value()).is_break() {
                break;
            }
        }
        Ok(())
    }
}

fn lock_directory(directory: &Path) -> Result<File, StorageError> {
    let attach_path = StorageError::with_path(directory);
    let is_new = !directory.exists();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)
        .map_err(&attach_path)?;
    if is_new {
        // Syncing a directory makes its entries durable, but not its own entry in its parent.
        File::open(directory.join(".."))
            .and_then(|parent| parent.sync_all())
            .map_err(&attach_path)?;
    }
    let handle = File::open(directory).map_err(&attach_path)?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked(directory.to_owned())),
        Err(TryLockError::Error(cause)) => Err(attach_path(cause)),
    }
}

/// redb writes its magic number last when it creates a database, and refuses a file without one.
/// This empties such a file, so that a crash during the first start needs no manual repair.
fn discard_unfinished_database(file: Box<dyn StorageFile>) -> io::Result<Box<dyn StorageFile>> {
    let mut magic = [0; 8];
    if (magic.len() as u64..=NEW_DATABASE_SIZE_MAX).contains(&file.get_length()?) {
        file.read_bytes(0, &mut magic)?;
        if magic == [0; 8] {
            file.set_length(0)?;
        }
    }
    Ok(file)
}

fn has_local_records(database: &redb::Database) -> Result<bool, redb::Error> {
    let table = database
        .begin_read()?
        .open_table(get_definition(Table::Local))?;
    Ok(table.first()?.is_some())
}

fn open_database(file: VerifiedFile) -> Result<redb::Database, redb::Error> {
    let file = Arc::new(file);
    if file.has_complete_checksums() {
        match open_verified_file(&file) {
            Err(error) if is_corruption(&error) => file.discard_checksums()?,
            result => return result,
        }
    }
    let byte_count = file.get_length()?;
    if byte_count > 0 {
        tracing::info!(byte_count, "verifying the whole database");
    }
    open_verified_file(&file)
}

fn open_verified_file(file: &Arc<VerifiedFile>) -> Result<redb::Database, redb::Error> {
    let database = redb::Builder::new()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(!file.has_complete_checksums())
        .create_with_backend(Backend(file.clone()))?;
    file.mark_checksums_complete()?;
    // Creates the tables, and syncs a commit that a killed process left in the page cache (R2).
    commit_writes(&database, Vec::new())?;
    Ok(database)
}

fn commit_writes(database: &redb::Database, writes: Vec<Write>) -> Result<(), redb::Error> {
    let mut transaction = database.begin_write()?;
    // Quick repair keeps the restart time after a crash independent of the database's size. It
    // implies two-phase commit, which redb recommends when an attacker chooses the written data.
    transaction.set_quick_repair(true);
    let tables = Table::ALL
        .iter()
        .map(|table| transaction.open_table(get_definition(*table)));
    let mut tables = tables.collect::<Result<Vec<_>, _>>()?;
    for write in writes {
        match write {
            Write::Put(table, key, value) => drop(tables[table as usize].insert(&*key, &*value)?),
            Write::Delete(table, key) => drop(tables[table as usize].remove(&*key)?),
            Write::Clear(table) => tables[table as usize].retain(|_, _| false)?,
        }
    }
    drop(tables);
    Ok(transaction.commit()?)
}

fn get_definition(table: Table) -> TableDefinition<'static, &'static [u8], &'static [u8]> {
    TableDefinition::new(match table {
        Table::State => "state",
        Table::Decisions => "decisions",
        Table::Audit => "audit",
        Table::Chain => "chain",
        Table::Blocks => "blocks",
        Table::Local => "local",
    })
}

fn is_corruption(error: &redb::Error) -> bool {
    match error {
        redb::Error::Corrupted(_) | redb::Error::UpgradeRequired(_) => true,
        redb::Error::Io(cause) => matches!(
            cause.kind(),
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
        ),
        _ => false,
    }
}

fn wrap_error(error: impl Into<redb::Error>) -> StorageError {
    let error = error.into();
    if is_corruption(&error) {
        StorageError::Corrupt(format!("{DATABASE_FILE_NAME}: {error}"))
    } else {
        StorageError::Database(Box::new(error))
    }
}

#[derive(Debug)]
struct Backend(Arc<VerifiedFile>);

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.get_length()?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_bytes(offset, out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.0.set_length(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_bytes(offset, data)?)
    }
}
