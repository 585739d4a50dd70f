//! The most recent blocks with their certificates, which peers fetch to catch up.
//!
//! A stored block refers to the audit log for the decisions that it applied, so each is stored once.

use std::ops::{ControlFlow, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_consensus::{Block, CommittedBlock};
use qlease_core::{Digest, Height, codec};
use qlease_registry::{BlockEffects, LogEntry, SignedDecision, encode_log_key};

use super::records::decode_record;
use crate::storage::{StorageError, Table, View, Write};

/// A sync response ends with the block that reaches this size: about 140 small blocks.
pub(super) const SYNC_RESPONSE_BYTES: usize = 2 << 20;

/// Precedes an encoded [`StoredBlock`]. Releases 0.1 and 0.2 stored whole blocks, which start with 1.
const STORED_BLOCK_TAG: u8 = 0xff;

/// The format version and the decision count precede the first decision of a payload.
const FIRST_DECISION_OFFSET: usize = 1 + size_of::<u32>();

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredBlock {
    /// Has an empty payload.
    committed: CommittedBlock,
    payload_parts: Vec<PayloadPart>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum PayloadPart {
    Bytes(Vec<u8>),
    /// The signed decisions of the audit log entries with these sequences.
    Decisions(Range<u64>),
}

/// Creates the write that stores `committed`, whose payload has `decisions` and gave `effects`.
pub(super) fn create_block_write(
    committed: &CommittedBlock,
    decisions: &[SignedDecision],
    effects: &BlockEffects,
) -> Write {
    let payload = &committed.block.payload;
    let entries = effects
        .changes
        .iter()
        .filter(|change| change.table == qlease_registry::Table::Audit);
    let mut entries = entries.zip(&effects.records).peekable();
    let (mut payload_parts, mut covered_size, mut end) = (Vec::new(), 0, FIRST_DECISION_OFFSET);
    for signed in decisions {
        let start = end;
        end += borsh::object_length(signed).unwrap_or_default();
        // An entry has its decision after the format version and the previous log hash.
        let is_entry =
            |value: &[u8]| value[1 + size_of::<Digest>()..].starts_with(&payload[start..end]);
        let Some((_, record)) = entries.next_if(|(entry, _)| is_entry(&entry.value)) else {
            continue;
        };
        match payload_parts.last_mut() {
            Some(PayloadPart::Decisions(sequences)) if covered_size == start => sequences.end += 1,
            _ => payload_parts.extend([
                PayloadPart::Bytes(payload[covered_size..start].into()),
                PayloadPart::Decisions(record.sequence..record.sequence + 1),
            ]),
        }
        covered_size = end;
    }
    payload_parts.push(PayloadPart::Bytes(payload[covered_size..].into()));
    let committed = CommittedBlock {
        block: Block {
            payload: Vec::new(),
            ..committed.block
        },
        certificate: committed.certificate.clone(),
    };
    let (key, mut value) = (
        encode_height(committed.block.height),
        vec![STORED_BLOCK_TAG],
    );
    codec::encode_into(
        &StoredBlock {
            committed,
            payload_parts,
        },
        &mut value,
    );
    Write::Put(Table::Blocks, key, value)
}

pub(super) fn create_block_deletion(height: Height) -> Write {
    Write::Delete(Table::Blocks, encode_height(height))
}

/// Returns the lowest height whose block is stored.
pub(super) fn find_first_height(view: &dyn View) -> Result<Option<Height>, StorageError> {
    let mut height = None;
    view.scan(Table::Blocks, &[], &mut |key, _| {
        height = key.try_into().ok().map(u64::from_be_bytes).map(Height);
        ControlFlow::Break(())
    })?;
    Ok(height)
}

/// Reads about 2 MiB of stored blocks, starting at the first from `first_height` on.
pub fn read_blocks(
    view: &dyn View,
    first_height: Height,
) -> Result<Vec<CommittedBlock>, StorageError> {
    let mut blocks = Vec::new();
    let mut byte_count = 0;
    view.scan(
        Table::Blocks,
        &encode_height(first_height),
        &mut |_, value| {
            let result = decode_block(view, value);
            let size = result
                .as_ref()
                .ok()
                .and_then(|block| borsh::object_length(block).ok());
            blocks.push(result);
            byte_count += size.unwrap_or(SYNC_RESPONSE_BYTES);
            if byte_count < SYNC_RESPONSE_BYTES {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        },
    )?;
    blocks.into_iter().collect()
}

fn decode_block(view: &dyn View, value: &[u8]) -> Result<CommittedBlock, StorageError> {
    let Some(value) = value.strip_prefix(&[STORED_BLOCK_TAG]) else {
        return decode_record(value);
    };
    let StoredBlock {
        mut committed,
        payload_parts,
    } = decode_record(value)?;
    let payload = &mut committed.block.payload;
    for part in payload_parts {
        match part {
            PayloadPart::Bytes(bytes) => payload.extend(bytes),
            PayloadPart::Decisions(sequences) => {
                for sequence in sequences {
                    payload.extend(&codec::encode(&read_log_entry(view, sequence)?.signed)[1..]);
                }
            }
        }
    }
    Ok(committed)
}

pub(super) fn read_log_entry(view: &dyn View, sequence: u64) -> Result<LogEntry, StorageError> {
    let value = view.get(Table::Audit, &encode_log_key(sequence))?;
    decode_record(
        &value.ok_or_else(|| {
            StorageError::Corrupt(format!("audit log entry {sequence} is missing"))
        })?,
    )
}

fn encode_height(height: Height) -> Vec<u8> {
    height.0.to_be_bytes().to_vec()
}
