//! The redb database that holds the last checkpoint of the tables.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use borsh::BorshDeserialize;
use qlease_core::codec;
use redb::{BackendError, ReadableDatabase, ReadableTable, TableDefinition, TableHandle, TypeName};

use super::commit_log::LogPosition;
use super::digest_index::{self, IndexView};
use super::directory::Directory;
use super::disk::StorageOptions;
use super::verified_file::{PAGE_BYTES, VerifiedFile};
use super::write_buffer::{TableChanges, WriteBuffer};
use super::{StorageError, StorageFile, Table, View, Visitor};

pub(super) const DATABASE_FILE_NAME: &str = "state.redb";
pub(super) const CHECKSUM_FILE_NAME: &str = "state.checksums";

/// Size of redb's page cache. The registry keeps the state in memory, so the cache only has to
/// hold the inner pages of the trees and the recent keys of the digest index.
const CACHE_BYTES: usize = 4 << 20;

/// A larger file has held data, and is never discarded. redb creates a database of 72 KiB.
const NEW_DATABASE_SIZE_MAX: u64 = 128 << 10;

/// Holds the [`LogPosition`] of the first commit that the tables lack.
///
/// Releases 0.1 and 0.2 kept [`Table::Local`] under this name. They would ignore the logs, so they
/// must fail to open the table. Their error message has the name of the value's type.
const CHECKPOINT_TABLE: TableDefinition<'static, (), FormatMarker> = TableDefinition::new("local");

pub(super) struct Database(redb::Database);

/// The tables of one read transaction.
#[derive(Clone)]
pub(super) struct DatabaseView {
    /// By [`Table`]. `None` stands for `index`.
    trees: Arc<[Option<TreeView>]>,
    index: Arc<IndexView>,
}

type TreeView = redb::ReadOnlyTable<&'static [u8], &'static [u8]>;

impl Database {
    /// Opens the database, and returns the position of its checkpoint. If it has none, because it is
    /// new or of an earlier release, one transaction migrates it to the result of `create_logs`.
    pub(super) fn open(
        directory: &dyn Directory,
        create_logs: impl FnOnce() -> Result<LogPosition, StorageError>,
    ) -> Result<(Self, LogPosition), StorageError> {
        let [path, checksum_path] =
            [DATABASE_FILE_NAME, CHECKSUM_FILE_NAME].map(|name| directory.get_path().join(name));
        let file = directory
            .open_file(DATABASE_FILE_NAME)
            .and_then(discard_unfinished_database);
        let file = file.map_err(StorageError::with_path(&path))?;
        let file = directory
            .open_file(CHECKSUM_FILE_NAME)
            .and_then(|checksum_file| VerifiedFile::open(file, checksum_file));
        let database = open_database(file.map_err(StorageError::with_path(&checksum_path))?)
            .map_err(wrap_error)?;

        let transaction = begin_write(&database, true).map_err(wrap_error)?;
        let position = read_position(&transaction).map_err(wrap_error)?;
        let position = position.map_or_else(create_logs, Ok)?;
        create_tables(&transaction).map_err(wrap_error)?;
        // Also syncs a checkpoint that a killed process left in the page cache.
        commit_position(transaction, position).map_err(wrap_error)?;
        Ok((Self(database), position))
    }

    /// Applies `buffer`, which holds the commits from the last checkpoint to `position`. A crash
    /// returns to the last checkpoint that `is_durable`.
    pub(super) fn write_checkpoint(
        &self,
        buffer: &WriteBuffer,
        position: LogPosition,
        is_durable: bool,
        options: StorageOptions,
    ) -> Result<(), StorageError> {
        let write_tables = || {
            for (table, changes) in Table::ALL.into_iter().zip(&buffer.tables) {
                match get_definition(table) {
                    Some(tree) => self.write_tree(tree, changes, options.transaction_bytes)?,
                    None => self.write_index(changes, options)?,
                }
            }
            commit_position(begin_write(&self.0, is_durable)?, position)
        };
        write_tables().map_err(wrap_error)
    }

    fn write_index(
        &self,
        changes: &TableChanges,
        options: StorageOptions,
    ) -> Result<(), redb::Error> {
        let (mut transaction, mut byte_count) = (begin_write(&self.0, false)?, 0);
        digest_index::apply_changes(&transaction, changes)?;
        while let Some(size) =
            digest_index::move_partition(&transaction, options.recent_digest_count)?
        {
            byte_count += size;
            if byte_count >= options.transaction_bytes {
                transaction.commit()?;
                (transaction, byte_count) = (begin_write(&self.0, false)?, 0);
            }
        }
        Ok(transaction.commit()?)
    }

    /// Applies `changes` in transactions of about `transaction_bytes`, which become durable together
    /// with the checkpoint. redb writes each page twice if a transaction exceeds its write cache.
    fn write_tree(
        &self,
        definition: TreeDefinition<'_>,
        changes: &TableChanges,
        transaction_bytes: usize,
    ) -> Result<(), redb::Error> {
        let (mut records, mut must_clear) = (changes.records.iter(), changes.is_cleared);
        while must_clear || records.len() > 0 {
            let transaction = begin_write(&self.0, false)?;
            if std::mem::take(&mut must_clear) {
                transaction.delete_table(definition)?;
            }
            let (mut tree, mut byte_count) = (transaction.open_table(definition)?, 0);
            while byte_count < transaction_bytes
                && let Some((key, value)) = records.next()
            {
                match value {
                    Some(value) => tree.insert(&**key, &**value)?,
                    None => tree.remove(&**key)?,
                };
                byte_count += PAGE_BYTES + value.as_ref().map_or(0, |value| value.len());
            }
            drop(tree);
            transaction.commit()?;
        }
        Ok(())
    }

    /// `previous` is an earlier view since which [`Table::DigestIndex`] has not been cleared.
    pub(super) fn open_view(
        &self,
        previous: Option<&DatabaseView>,
    ) -> Result<DatabaseView, StorageError> {
        let transaction = self.0.begin_read().map_err(wrap_error)?;
        let open_tree = |table| get_definition(table).map(|tree| transaction.open_table(tree));
        let trees = Table::ALL.map(|table| open_tree(table).transpose());
        Ok(DatabaseView {
            trees: Result::from_iter(trees).map_err(wrap_error)?,
            index: IndexView::open(&transaction, previous.map(|view| &*view.index))
                .map_err(wrap_error)?
                .into(),
        })
    }
}

impl View for DatabaseView {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(tree) = &self.trees[table as usize] else {
            let has_key = self.index.has_prefix(key).map_err(wrap_error)?;
            return Ok(has_key.then(Vec::new));
        };
        let value = tree.get(key).map_err(wrap_error)?;
        Ok(value.map(|value| value.value().to_vec()))
    }

    fn has_digest_prefix(&self, prefix: [u8; 8]) -> Result<bool, StorageError> {
        self.index.has_prefix(&prefix).map_err(wrap_error)
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        let Some(tree) = &self.trees[table as usize] else {
            return self.index.scan_keys(first_key, visitor).map_err(wrap_error);
        };
        for record in tree.range(first_key..).map_err(wrap_error)? {
            let (key, value) = record.map_err(wrap_error)?;
            if visitor(key.value(), value.value()).is_break() {
                break;
            }
        }
        Ok(())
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
    let create_database = || {
        redb::Builder::new()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(!file.has_complete_checksums())
            .create_with_backend(Backend(file.clone()))
    };
    // After a crash redb takes its layout from the file's length, and asserts that the pages fit it.
    let database = catch_unwind(AssertUnwindSafe(create_database)).map_err(|_| {
        redb::Error::Corrupted("the file is truncated, or its pages are inconsistent".into())
    })??;
    file.mark_checksums_complete()?;
    Ok(database)
}

fn begin_write(
    database: &redb::Database,
    is_durable: bool,
) -> Result<redb::WriteTransaction, redb::Error> {
    let mut transaction = database.begin_write()?;
    // Quick repair keeps the restart time after a crash independent of the database's size. It
    // implies two-phase commit, which redb recommends when an attacker chooses the written data.
    transaction.set_quick_repair(is_durable);
    if !is_durable {
        transaction.set_durability(redb::Durability::None)?;
    }
    Ok(transaction)
}

/// Also renames the local table of an earlier release, which has no position.
fn read_position(transaction: &redb::WriteTransaction) -> Result<Option<LogPosition>, redb::Error> {
    if !transaction
        .list_tables()?
        .any(|table| table.name() == LOCAL_TABLE.name())
    {
        let released_table = TreeDefinition::new(CHECKPOINT_TABLE.name());
        transaction.rename_table(transaction.open_table(released_table)?, LOCAL_TABLE)?;
    }
    let table = transaction.open_table(CHECKPOINT_TABLE)?;
    let record = table.get(())?;
    // Development builds of version 0.3.0 stored further fields after the position.
    let position = record.map(|value| {
        let mut body = value
            .value()
            .strip_prefix(&[codec::FORMAT_VERSION])
            .unwrap_or_default();
        LogPosition::deserialize(&mut body)
    });
    Ok(position.transpose()?)
}

fn create_tables(transaction: &redb::WriteTransaction) -> Result<(), redb::Error> {
    for definition in Table::ALL.into_iter().filter_map(get_definition) {
        transaction.open_table(definition)?;
    }
    digest_index::apply_changes(transaction, &TableChanges::default())
}

fn commit_position(
    transaction: redb::WriteTransaction,
    position: LogPosition,
) -> Result<(), redb::Error> {
    transaction
        .open_table(CHECKPOINT_TABLE)?
        .insert((), &*codec::encode(&position))?;
    Ok(transaction.commit()?)
}

type TreeDefinition<'a> = TableDefinition<'a, &'static [u8], &'static [u8]>;

const LOCAL_TABLE: TreeDefinition<'static> = TableDefinition::new("local-2");

/// Returns `None` for the table that [`digest_index`] stores.
fn get_definition(table: Table) -> Option<TreeDefinition<'static>> {
    Some(TableDefinition::new(match table {
        Table::State => "state",
        Table::Decisions => "decisions",
        Table::Audit => "audit",
        Table::Chain => "chain",
        Table::Blocks => "blocks",
        Table::Results => "results",
        Table::PrunedDigests => "pruned-digests",
        Table::Local => return Some(LOCAL_TABLE),
        Table::DigestIndex => return None,
    }))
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

/// Bytes, under a type name that tells the user of an earlier release why it does not start.
#[derive(Debug)]
struct FormatMarker;

impl redb::Value for FormatMarker {
    type SelfType<'a> = &'a [u8];
    type AsBytes<'a> = &'a [u8];

    fn fixed_width() -> Option<usize> {
        None
    }

    fn from_bytes<'a>(data: &'a [u8]) -> &'a [u8]
    where
        Self: 'a,
    {
        data
    }

    fn as_bytes<'a, 'b: 'a>(value: &'a &'b [u8]) -> &'a [u8] {
        value
    }

    fn type_name() -> TypeName {
        TypeName::new("data that needs qlease 0.3.0 or later")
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
