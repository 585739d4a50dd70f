//! The replica's own records in storage, and the registry's access to its tables.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, Epoch, Height, codec};
use qlease_registry::{RecordChange, RecordSource, RulesVersion};

use super::results::{add_result_writes, find_result};
use crate::storage::{StorageError, Table, View, Write};

/// The location of a record, or of a series of records by epoch or index.
#[derive(Clone, Copy, Debug)]
pub(super) struct RecordKey(Table, &'static [u8]);

/// The [`Tip`](qlease_consensus::Tip) of the log.
pub(super) const TIP: RecordKey = RecordKey(Table::Chain, b"tip");
/// The trust bundle of each epoch in the log.
pub(super) const BUNDLES: RecordKey = RecordKey(Table::Chain, b"bundle/");
/// The [`DiskStatus`].
pub(super) const DISK_STATUS: RecordKey = RecordKey(Table::Local, b"status");
/// Each closed epoch with its certified change.
pub(super) const EPOCH_CHANGES: RecordKey = RecordKey(Table::Local, b"change/");
/// The nonce of an unfinished state download. It is in a table that is cleared with the chunks.
pub(super) const SNAPSHOT_NONCE: RecordKey = RecordKey(Table::Chain, b"download/nonce");
/// Each installed chunk of that download.
pub(super) const STATE_CHUNKS: RecordKey = RecordKey(Table::Chain, b"download/chunk/");
/// Each installed chunk of an unfinished download of the audit log.
pub(super) const AUDIT_CHUNKS: RecordKey = RecordKey(Table::Local, b"download/chunk/");
/// Exists once the [`ProgressRecord`](super::progress_record::ProgressRecord) is durable.
pub(super) const PROGRESS_RECORD_MARKER: RecordKey = RecordKey(Table::Local, b"progress");
/// The last block that pruning has deleted, without its payload.
pub(super) const LAST_PRUNED_BLOCK: RecordKey = RecordKey(Table::Local, b"pruned-block");
/// The last sequence of the search index's newest segment.
pub(super) const SEARCH_INDEX_END: RecordKey = RecordKey(Table::Local, b"search/1/end");

/// Which parts of the stored data are complete. An empty disk has the default value, so only an
/// explicit initialization can start a cluster (R6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DiskStatus {
    /// The fingerprint of the identity key that last used the disk.
    pub(super) owner: Option<Digest>,
    pub(super) has_state: bool,
    pub(super) has_audit_log: bool,
    /// Whether the vote log holds every vote of the owner at an undecided height.
    pub(super) has_votes: bool,
    /// The height of the state that a snapshot replaced, or of a block that was lost together with
    /// its votes. The replica signs nothing below it.
    pub(super) minimum_height: Height,
}

impl RecordKey {
    pub(super) fn create_write(self, value: &impl BorshSerialize) -> Write {
        Write::Put(self.0, self.1.to_vec(), codec::encode(value))
    }

    pub(super) fn create_epoch_write(self, epoch: Epoch, value: &impl BorshSerialize) -> Write {
        self.create_indexed_write(epoch.0, value)
    }

    pub(super) fn create_indexed_write(self, index: u32, value: &impl BorshSerialize) -> Write {
        Write::Put(
            self.0,
            [self.1, &index.to_be_bytes()].concat(),
            codec::encode(value),
        )
    }

    /// Creates the writes that delete the record, or the whole series.
    pub(super) fn create_deletions(self, view: &dyn View) -> Result<Vec<Write>, StorageError> {
        self.map_series(view, |key, _| Write::Delete(self.0, key.to_vec()))
    }

    pub(super) fn read_value<T: BorshDeserialize>(
        self,
        view: &dyn View,
    ) -> Result<Option<T>, StorageError> {
        view.get(self.0, self.1)?
            .as_deref()
            .map(decode_record)
            .transpose()
    }

    /// Reads the series in ascending order.
    pub(super) fn read_series<T: BorshDeserialize>(
        self,
        view: &dyn View,
    ) -> Result<Vec<T>, StorageError> {
        self.map_series(view, |_, value| decode_record(value))?
            .into_iter()
            .collect()
    }

    fn map_series<T>(
        self,
        view: &dyn View,
        convert_record: impl Fn(&[u8], &[u8]) -> T,
    ) -> Result<Vec<T>, StorageError> {
        let mut results = Vec::new();
        view.scan(self.0, self.1, &mut |key, value| {
            if !key.starts_with(self.1) {
                return ControlFlow::Break(());
            }
            results.push(convert_record(key, value));
            ControlFlow::Continue(())
        })?;
        Ok(results)
    }
}

pub(super) fn decode_record<T: BorshDeserialize>(value: &[u8]) -> Result<T, StorageError> {
    codec::decode(value, usize::MAX)
        .map_err(|error| StorageError::Corrupt(format!("{}: {error}", std::any::type_name::<T>())))
}

/// Returns the sequence in a `key` of [`Table::Audit`], [`Table::Results`] or [`Table::PrunedDigests`].
pub(super) fn decode_log_key(key: &[u8]) -> u64 {
    key.try_into().map_or(u64::MAX, u64::from_be_bytes)
}

/// Does [`View::get`], and returns `None` for an unreadable audit entry.
pub(super) fn read_intact_record(
    view: &dyn View,
    table: Table,
    key: &[u8],
) -> Result<Option<Vec<u8>>, StorageError> {
    match view.get(table, key) {
        Err(StorageError::UnreadableAuditEntry(_)) => Ok(None),
        result => result,
    }
}

/// The registry's tables: a view, and the results of decisions that are not yet committed.
pub(super) struct RegistryRecords {
    view: Box<dyn View>,
    /// The encoded records by digest. Applying a block reads nothing else.
    pending_results: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl RegistryRecords {
    pub(super) fn new(view: Box<dyn View>) -> Self {
        Self {
            view,
            pending_results: BTreeMap::new(),
        }
    }

    pub(super) fn get_view(&self) -> &dyn View {
        &*self.view
    }

    /// Converts the `changes` of a block after which `rules_version` is active.
    pub(super) fn create_writes(
        &mut self,
        changes: Vec<RecordChange>,
        rules_version: RulesVersion,
    ) -> Result<Vec<Write>, StorageError> {
        let mut writes = Vec::new();
        for RecordChange { table, key, value } in changes {
            if table == qlease_registry::Table::Decisions {
                self.pending_results.insert(key, value.clone());
                add_result_writes(&mut writes, value, rules_version)?;
            } else {
                writes.push(Write::Put(table.into(), key, value));
            }
        }
        Ok(writes)
    }
}

impl RecordSource for RegistryRecords {
    fn get_record(
        &self,
        table: qlease_registry::Table,
        key: &[u8],
    ) -> Result<Option<Vec<u8>>, qlease_registry::StorageError> {
        match (Table::from(table), self.pending_results.get(key)) {
            (Table::Decisions, Some(value)) => Ok(Some(value.clone())),
            (Table::Decisions, None) => find_result(&*self.view, key),
            (table, _) => read_intact_record(&*self.view, table, key),
        }
        .map_err(|error| qlease_registry::StorageError::Read(error.to_string()))
    }
}

impl From<qlease_registry::Table> for Table {
    fn from(table: qlease_registry::Table) -> Self {
        match table {
            qlease_registry::Table::State => Self::State,
            qlease_registry::Table::Decisions => Self::Decisions,
            qlease_registry::Table::Audit => Self::Audit,
        }
    }
}
