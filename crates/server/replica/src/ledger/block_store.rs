//! The most recent blocks with their certificates, which peers fetch to catch up.
//!
//! A stored block refers to the audit log for the decisions that it applied, so each is stored once.

use std::ops::{ControlFlow, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_consensus::{Block, CommittedBlock};
use qlease_core::{Digest, Height, codec};
use qlease_registry::{LogEntry, SignedDecision, encode_log_key};

use super::records::{decode_log_key, decode_record};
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

/// Finds the decisions of a payload in the audit entries that executing it yields.
pub(super) struct BlockEncoder<'a> {
    committed: &'a CommittedBlock,
    /// The decisions from `offset` of the payload on.
    decisions: std::slice::Iter<'a, SignedDecision>,
    offset: usize,
    /// Has the first `covered_size` bytes of the payload.
    payload_parts: Vec<PayloadPart>,
    covered_size: usize,
}

impl<'a> BlockEncoder<'a> {
    /// `decisions` are those of the payload of `committed`.
    pub(super) fn new(committed: &'a CommittedBlock, decisions: &'a [SignedDecision]) -> Self {
        Self {
            committed,
            decisions: decisions.iter(),
            offset: FIRST_DECISION_OFFSET,
            payload_parts: Vec::new(),
            covered_size: 0,
        }
    }

    /// Adds the block's next audit entry, whose encoding is `value`.
    pub(super) fn add_entry(&mut self, sequence: u64, value: &[u8]) {
        let (payload, mut start) = (&self.committed.block.payload, 0);
        let is_found = self.decisions.any(|signed| {
            start = self.offset;
            self.offset += borsh::object_length(signed).unwrap_or_default();
            // An entry has its decision after the format version and the previous log hash.
            value[1 + size_of::<Digest>()..].starts_with(&payload[start..self.offset])
        });
        match self.payload_parts.last_mut() {
            _ if !is_found => return,
            Some(PayloadPart::Decisions(range)) if self.covered_size == start => range.end += 1,
            _ => self.payload_parts.extend([
                PayloadPart::Bytes(payload[self.covered_size..start].into()),
                PayloadPart::Decisions(sequence..sequence + 1),
            ]),
        }
        self.covered_size = self.offset;
    }

    pub(super) fn into_write(mut self) -> Write {
        let CommittedBlock { block, certificate } = self.committed;
        let remainder = block.payload[self.covered_size..].into();
        self.payload_parts.push(PayloadPart::Bytes(remainder));
        let stored = StoredBlock {
            committed: CommittedBlock {
                block: Block {
                    payload: Vec::new(),
                    ..*block
                },
                certificate: certificate.clone(),
            },
            payload_parts: self.payload_parts,
        };
        let value = [&[STORED_BLOCK_TAG], &*codec::encode(&stored)].concat();
        Write::Put(Table::Blocks, encode_height(block.height), value)
    }
}

pub(super) fn create_block_deletion(height: Height) -> Write {
    Write::Delete(Table::Blocks, encode_height(height))
}

/// Returns the lowest height whose block is stored.
pub(super) fn find_first_height(view: &dyn View) -> Result<Option<Height>, StorageError> {
    let key = view.find_first_key(Table::Blocks)?;
    Ok(key.map(|key| Height(decode_log_key(&key))))
}

/// Reads the block at `height` with an empty payload, which needs no audit entry.
pub(super) fn read_empty_block(
    view: &dyn View,
    height: Height,
) -> Result<Option<CommittedBlock>, StorageError> {
    let Some(value) = view.get(Table::Blocks, &encode_height(height))? else {
        return Ok(None);
    };
    let mut committed = match value.strip_prefix(&[STORED_BLOCK_TAG]) {
        Some(value) => decode_record::<StoredBlock>(value)?.committed,
        None => decode_record(&value)?,
    };
    committed.block.payload.clear();
    Ok(Some(committed))
}

/// Reads about 2 MiB of stored blocks, starting at the first from `first_height` on.
pub fn read_blocks(
    view: &dyn View,
    first_height: Height,
) -> Result<Vec<CommittedBlock>, StorageError> {
    read_blocks_up_to(view, first_height, SYNC_RESPONSE_BYTES)
}

/// Does [`read_blocks`], and ends with the block that reaches `size_min` bytes.
pub(super) fn read_blocks_up_to(
    view: &dyn View,
    first_height: Height,
    size_min: usize,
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
            if byte_count < size_min {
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
