//! Stores and finds the record of each applied decision (R5).
//!
//! Before rules version 3 a record is in [`Table::Decisions`] under its digest, where each rewrites a
//! page of a tree that grows for ever. Later ones are appended to [`Table::Results`], and only a short
//! key goes to [`Table::DigestIndex`]. The rules version decides, because snapshots hold both tables.

use std::ops::ControlFlow;

use qlease_registry::{DecisionRecord, RulesVersion, encode_log_key};

use super::records::decode_record;
use crate::storage::{StorageError, Table, View, Write};

/// An index key is this much of the digest, and then the record's key.
const DIGEST_PREFIX_BYTES: usize = 8;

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
        Write::Put(
            Table::DigestIndex,
            [&digest.0[..DIGEST_PREFIX_BYTES], &key].concat(),
            Vec::new(),
        ),
        Write::Put(Table::Results, key.into(), value),
    ]);
    Ok(())
}

/// Returns the encoded record of the decision with `digest`.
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
        let value = view.get(Table::Results, &key)?;
        let value = value
            .ok_or_else(|| StorageError::Corrupt("an indexed decision record is missing".into()))?;
        if decode_record::<DecisionRecord>(&value)?.digest.0 == digest {
            return Ok(Some(value));
        }
    }
    view.get(Table::Decisions, digest)
}

#[cfg(test)]
mod tests {
    use qlease_core::{Digest, Epoch, Height, codec};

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
