//! A compact copy of the audit log's searchable fields, so that a search reads no signatures.
//!
//! The index is local and derived from the log, whose entries never change. So it stays valid across
//! a snapshot. Commits extend it, and an index that is behind catches up in steps. Only the newest
//! rows are in memory. See `journal/audit-search.md`.

use std::ops::ControlFlow;
use std::time::Duration;

use qlease_core::{MonotonicTime, codec};
use qlease_registry::{LogEntry, RecordSource, SearchRow, encode_log_key};

use super::records::{RegistryRecords, SEARCH_INDEX_END, decode_record};
use crate::storage::{Storage, StorageError, Table, View, Write};

/// A segment's key ends with its last sequence. The number is the version of the format.
const SEGMENT_PREFIX: &[u8] = b"search/1/segment/";
/// A segment ends with the row that reaches this size in bytes, so it usually fits a 64 KiB page.
const SEGMENT_SIZE: usize = 60 << 10;
/// The bytes of the log that one step reads, which takes a few milliseconds.
const STEP_READ_SIZE: usize = 2 << 20;
/// The pause between steps while the index is behind, which leaves the thread to consensus.
const STEP_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct SearchIndex {
    /// The last sequence that is in a segment.
    stored_sequence: u64,
    /// The rows after `stored_sequence`.
    open_rows: Vec<SearchRow>,
    open_size: usize,
    next_step_time: Option<MonotonicTime>,
}

/// The registry's records, with search rows from the index.
pub(super) struct IndexedRecords<'a> {
    pub(super) index: &'a SearchIndex,
    pub(super) records: RegistryRecords,
}

impl SearchIndex {
    pub(super) fn load(view: &dyn View) -> Result<Self, StorageError> {
        Ok(Self {
            stored_sequence: SEARCH_INDEX_END.read_value(view)?.unwrap_or(0),
            ..Self::default()
        })
    }

    /// Starts the index after `start_sequence`, up to which the log has no entry.
    pub(super) fn skip_entries(&mut self, start_sequence: u64) {
        if self.get_last_sequence() < start_sequence {
            *self = Self {
                stored_sequence: start_sequence,
                ..Self::default()
            };
        }
    }

    /// Indexes `entry` if its `sequence` is the next. The result must be committed before a search.
    pub(super) fn add_entry(&mut self, sequence: u64, entry: &LogEntry) -> Vec<Write> {
        if sequence != self.get_last_sequence() + 1 {
            return Vec::new();
        }
        let row = SearchRow::from(entry);
        self.open_size += row.compute_size();
        self.open_rows.push(row);
        if self.open_size < SEGMENT_SIZE {
            return Vec::new();
        }
        let segment = codec::encode(&(sequence, std::mem::take(&mut self.open_rows)));
        (self.stored_sequence, self.open_size) = (sequence, 0);
        vec![
            Write::Put(Table::Local, encode_segment_key(sequence), segment),
            SEARCH_INDEX_END.create_write(&sequence),
        ]
    }

    /// Indexes the next entries up to `head_sequence`, which is 0 while the audit log is incomplete.
    pub(super) fn advance_index(
        &mut self,
        storage: &mut dyn Storage,
        head_sequence: u64,
        now: MonotonicTime,
    ) -> Result<(), StorageError> {
        self.next_step_time.take_if(|time| *time <= now);
        if self.next_step_time.is_some() || self.get_last_sequence() >= head_sequence {
            return Ok(());
        }
        let view = storage.open_view()?;
        // A failed read must leave the index unchanged, so all reads come first.
        let (mut read_size, mut values) = (0, Vec::new());
        let mut sequences = self.get_last_sequence() + 1..=head_sequence;
        while read_size < STEP_READ_SIZE
            && let Some(sequence) = sequences.next()
            && let Some(value) = view.get(Table::Audit, &encode_log_key(sequence))?
        {
            read_size += value.len();
            values.push((sequence, value));
        }
        drop(view);
        let mut writes = Vec::new();
        for (sequence, value) in values {
            writes.extend(self.add_entry(sequence, &decode_record(&value)?));
        }
        if !writes.is_empty() {
            storage.commit(writes)?;
        }
        self.next_step_time =
            (self.get_last_sequence() < head_sequence).then(|| now + STEP_INTERVAL);
        Ok(())
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.next_step_time
    }

    pub(super) fn get_last_sequence(&self) -> u64 {
        self.stored_sequence + self.open_rows.len() as u64
    }

    fn read_rows(
        &self,
        view: &dyn View,
        last_sequence: u64,
    ) -> Result<Vec<SearchRow>, StorageError> {
        let stored_sequence = self.stored_sequence;
        if last_sequence > stored_sequence {
            let rows = self
                .open_rows
                .get(..(last_sequence - stored_sequence) as usize);
            return Ok(rows.unwrap_or_default().to_vec());
        }
        let mut segment = Err(StorageError::Corrupt(format!(
            "search index lacks sequence {last_sequence}"
        )));
        view.scan(
            Table::Local,
            &encode_segment_key(last_sequence),
            &mut |_, value| {
                segment = decode_record::<(u64, Vec<SearchRow>)>(value);
                ControlFlow::Break(())
            },
        )?;
        let (end_sequence, mut rows) = segment?;
        rows.truncate(rows.len() - (end_sequence - last_sequence) as usize);
        Ok(rows)
    }
}

impl RecordSource for IndexedRecords<'_> {
    fn get_record(
        &self,
        table: qlease_registry::Table,
        key: &[u8],
    ) -> Result<Option<Vec<u8>>, qlease_registry::StorageError> {
        self.records.get_record(table, key)
    }

    fn read_search_rows(
        &self,
        last_sequence: u64,
    ) -> Result<Vec<SearchRow>, qlease_registry::StorageError> {
        self.index
            .read_rows(self.records.get_view(), last_sequence)
            .map_err(|error| qlease_registry::StorageError::Read(error.to_string()))
    }
}

/// Creates the deletions of the next segments that end at or before `pruned_sequence`.
pub(super) fn create_segment_deletions(
    view: &dyn View,
    pruned_sequence: u64,
) -> Result<Vec<Write>, StorageError> {
    let (last_key, mut writes) = (encode_segment_key(pruned_sequence), Vec::new());
    view.scan(Table::Local, SEGMENT_PREFIX, &mut |key, _| {
        if *key > *last_key || writes.len() * SEGMENT_SIZE >= STEP_READ_SIZE {
            return ControlFlow::Break(());
        }
        writes.push(Write::Delete(Table::Local, key.into()));
        ControlFlow::Continue(())
    })?;
    Ok(writes)
}

fn encode_segment_key(last_sequence: u64) -> Vec<u8> {
    [SEGMENT_PREFIX, &encode_log_key(last_sequence)].concat()
}

#[cfg(test)]
mod tests {
    use qlease_core::{Digest, Epoch, Height, WallTime};
    use qlease_fixtures::{TestCluster, create_key, create_robot_command, sign_command};
    use qlease_registry::{DecisionRecord, RobotAction};

    use super::*;
    use crate::storage::MemoryStorage;

    const ENTRY_COUNT: u64 = 1800;

    /// Stores a log without an index, and returns its rows.
    fn store_log(storage: &mut MemoryStorage) -> Vec<SearchRow> {
        let command = create_robot_command("a", RobotAction::Revoke);
        let mut entry = LogEntry {
            previous_log_hash: Digest::ZERO,
            signed: sign_command(
                &TestCluster::new(1).bundle,
                &create_key(1),
                1,
                WallTime(1),
                command,
            ),
            signer_names: Vec::new(),
            record: DecisionRecord {
                time: None,
                digest: Digest::ZERO,
                epoch: Epoch(0),
                height: Height(1),
                sequence: 0,
                log_hash: Digest::ZERO,
                outcomes: Vec::new(),
            },
        };
        let rows = (1..=ENTRY_COUNT).map(|sequence| {
            entry.signed.decision.reason = format!("{sequence:1000}");
            let key = encode_log_key(sequence).to_vec();
            storage
                .commit(vec![Write::Put(Table::Audit, key, codec::encode(&entry))])
                .unwrap();
            SearchRow::from(&entry)
        });
        rows.collect()
    }

    #[test]
    fn index_gives_the_rows_of_the_log_or_none_and_resumes_after_each_restart() {
        let mut storage = MemoryStorage::default();
        let expected_rows = store_log(&mut storage);
        let mut indexed_counts = Vec::new();
        for _ in 0..4 {
            let mut index = SearchIndex::load(&*storage.open_view().unwrap()).unwrap();
            index
                .advance_index(&mut storage, ENTRY_COUNT, MonotonicTime::ZERO)
                .unwrap();
            let indexed_count = index.get_last_sequence();
            assert_eq!(index.poll_timeout().is_some(), indexed_count < ENTRY_COUNT);
            let view = storage.open_view().unwrap();
            for sequence in 1..=ENTRY_COUNT {
                let rows = index.read_rows(&*view, sequence).unwrap();
                assert_eq!(rows.is_empty(), sequence > indexed_count);
                assert!(expected_rows[..sequence as usize].ends_with(&rows));
            }
            indexed_counts.push(indexed_count);
        }
        // A step reads 572 entries, and a restart keeps the nine full segments of 61 rows.
        assert_eq!(indexed_counts, [572, 1121, 1670, ENTRY_COUNT]);
    }
}
