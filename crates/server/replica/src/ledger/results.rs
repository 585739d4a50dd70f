//! Stores and finds the record of each applied decision (R5).
//!
//! Before rules version 3 a record is in [`Table::Decisions`] under its digest, where each rewrites a
//! page of a tree that grows for ever. Later ones are appended to [`Table::Results`], and only a short
//! key goes to [`Table::DigestIndex`]. The rules version decides, because snapshots hold both tables.
//!
//! Of a pruned record in [`Table::Results`], only the digest stays, in [`Table::PrunedDigests`].

use std::ops::ControlFlow;

use qlease_core::Digest;
use qlease_registry::{DecisionRecord, RulesVersion, encode_log_key};

use super::records::{decode_log_key, decode_record};
use crate::storage::{StorageError, Table, View, Visitor, Write};

/// An index key is this much of the digest, and then the record's key.
const DIGEST_PREFIX_BYTES: usize = 8;
const DIGEST_BYTES: usize = size_of::<Digest>();
/// A run of pruned digests fills one page of the database.
const RUN_DIGEST_COUNT: usize = 127;
/// One step of pruning reads records up to this count, or up to this many bytes.
const STEP_RECORD_COUNT: usize = 8 * RUN_DIGEST_COUNT;
const STEP_READ_SIZE: usize = 1 << 20;

/// Presents the tables as a snapshot has them. Each pruned record of [`Table::Results`] is its digest,
/// whether or not this replica has deleted it yet, so correct replicas give equal snapshots.
pub(super) struct SnapshotView {
    pub(super) view: Box<dyn View>,
    pub(super) pruned_sequence: u64,
}

/// Adds the writes that store `value`, an encoded [`DecisionRecord`].
pub(super) fn add_result_writes(
    writes: &mut Vec<Write>,
    value: Vec<u8>,
    rules_version: RulesVersion,
) -> Result<(), StorageError> {
    let DecisionRecord {
        digest, sequence, ..
    } = decode_record(&value)?;
    if rules_version < RulesVersion::V3 {
        writes.push(Write::Put(Table::Decisions, digest.0.into(), value));
        return Ok(());
    }
    let key = encode_log_key(sequence);
    writes.extend([
        create_index_write(&digest.0, &key),
        Write::Put(Table::Results, key.into(), value),
    ]);
    Ok(())
}

/// Creates the writes that store consecutive `records` of [`Table::Results`] from a [`SnapshotView`].
pub(super) fn create_snapshot_writes(
    mut records: Vec<(Vec<u8>, Vec<u8>)>,
) -> Result<Vec<Write>, StorageError> {
    let pruned_count = records.partition_point(|(_, value)| value.len() == DIGEST_BYTES);
    let results = records.split_off(pruned_count);
    let index_writes = (records.iter()).map(|(key, digest)| create_index_write(digest, key));
    let mut writes = Vec::from_iter(index_writes.chain(create_run_writes(&records)));
    for (_, value) in results {
        add_result_writes(&mut writes, value, RulesVersion::LATEST)?;
    }
    Ok(writes)
}

/// Creates the writes that replace the next records up to `pruned_sequence` by their digests.
pub(super) fn create_pruning_writes(
    view: &dyn View,
    pruned_sequence: u64,
) -> Result<Vec<Write>, StorageError> {
    let (mut records, mut read_size) = (Vec::new(), 0);
    view.scan(Table::Results, &[], &mut |key, value| {
        if decode_log_key(key) > pruned_sequence
            || records.len() == STEP_RECORD_COUNT
            || read_size >= STEP_READ_SIZE
        {
            return ControlFlow::Break(());
        }
        read_size += value.len();
        records.push((key.to_vec(), get_record_digest(value).to_vec()));
        ControlFlow::Continue(())
    })?;
    let deletions = (records.iter()).map(|(key, _)| Write::Delete(Table::Results, key.clone()));
    Ok(deletions.chain(create_run_writes(&records)).collect())
}

/// Returns the encoded record of the decision with `digest`, or only its key once it is pruned.
pub(super) fn find_result(view: &dyn View, digest: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
    let prefix = match digest.first_chunk::<DIGEST_PREFIX_BYTES>() {
        Some(prefix) if view.has_digest_prefix(*prefix)? => prefix,
        _ => return view.get(Table::Decisions, digest),
    };
    let mut record_keys = Vec::new();
    view.scan(Table::DigestIndex, prefix, &mut |index_key, _| {
        let Some(key) = index_key.strip_prefix(prefix) else {
            return ControlFlow::Break(());
        };
        record_keys.push(key.to_vec());
        ControlFlow::Continue(())
    })?;
    for key in record_keys {
        match view.get(Table::Results, &key)? {
            Some(value) if get_record_digest(&value) == digest => return Ok(Some(value)),
            None if read_pruned_digest(view, &key)? == digest => return Ok(Some(key)),
            _ => {}
        }
    }
    view.get(Table::Decisions, digest)
}

impl SnapshotView {
    pub(super) fn scan_table(
        &self,
        table: Table,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        if table != Table::Results {
            return self.view.scan(table, first_key, visitor);
        }
        if scan_pruned_digests(&*self.view, first_key, visitor)?.is_break() {
            return Ok(());
        }
        self.view.scan(
            table,
            first_key,
            &mut |key, value| match decode_log_key(key) <= self.pruned_sequence {
                true => visitor(key, get_record_digest(value)),
                false => visitor(key, value),
            },
        )
    }
}

/// Visits the key and the digest of each pruned record from `first_key` on.
fn scan_pruned_digests(
    view: &dyn View,
    first_key: &[u8],
    visitor: &mut Visitor<'_>,
) -> Result<ControlFlow<()>, StorageError> {
    let mut flow = ControlFlow::Continue(());
    view.scan(Table::PrunedDigests, first_key, &mut |last_key, run| {
        let first_sequence = decode_log_key(last_key) + 1 - (run.len() / DIGEST_BYTES) as u64;
        let keys = (first_sequence..).map(encode_log_key);
        flow = (keys.zip(run.chunks(DIGEST_BYTES)))
            .filter(|(key, _)| key[..] >= *first_key)
            .try_for_each(|(key, digest)| visitor(&key, digest));
        flow
    })?;
    Ok(flow)
}

fn read_pruned_digest(view: &dyn View, key: &[u8]) -> Result<Vec<u8>, StorageError> {
    let mut result = None;
    _ = scan_pruned_digests(view, key, &mut |found_key, digest| {
        result = (found_key == key).then(|| digest.to_vec());
        ControlFlow::Break(())
    })?;
    result.ok_or_else(|| StorageError::Corrupt("an indexed decision record is missing".into()))
}

/// `records` has the key and the digest of consecutive decisions.
fn create_run_writes(records: &[(Vec<u8>, Vec<u8>)]) -> impl Iterator<Item = Write> {
    records.chunks(RUN_DIGEST_COUNT).map(|run| {
        let digests = run.iter().flat_map(|(_, digest)| digest).copied();
        let last_key = run[run.len() - 1].0.clone();
        Write::Put(Table::PrunedDigests, last_key, digests.collect())
    })
}

fn create_index_write(digest: &[u8], key: &[u8]) -> Write {
    let index_key = [&digest[..DIGEST_PREFIX_BYTES], key].concat();
    Write::Put(Table::DigestIndex, index_key, Vec::new())
}

/// The digest of an encoded [`DecisionRecord`] follows its format version.
fn get_record_digest(value: &[u8]) -> &[u8] {
    &value[1..=DIGEST_BYTES]
}

#[cfg(test)]
mod tests {
    use qlease_core::{Epoch, Height, codec};

    use super::*;
    use crate::storage::{MemoryStorage, Storage};

    #[test]
    fn r5_digests_with_one_prefix_keep_their_own_records_in_both_tables() {
        let create_digest = |last_byte| {
            Digest(std::array::from_fn(
                |index| if index == 31 { last_byte } else { 7 },
            ))
        };
        let encode_record = |index: u8| {
            codec::encode(&DecisionRecord {
                time: None,
                digest: create_digest(index),
                epoch: Epoch(0),
                height: Height(1),
                sequence: index.into(),
                log_hash: Digest::ZERO,
                outcomes: Vec::new(),
            })
        };
        let (mut storage, mut writes) = (MemoryStorage::default(), Vec::new());
        for (index, version) in [
            (1, RulesVersion::V2),
            (2, RulesVersion::V3),
            (3, RulesVersion::V3),
        ] {
            add_result_writes(&mut writes, encode_record(index), version).unwrap();
        }
        storage.commit(writes).unwrap();
        let view = storage.open_view().unwrap();
        for index in 1..=4 {
            let expected = (index < 4).then(|| encode_record(index));
            assert_eq!(
                find_result(&*view, &create_digest(index).0).unwrap(),
                expected
            );
        }
    }
}
