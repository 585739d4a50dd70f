//! Limits how often one peer receives the same content (`journal/bugs/peer-rereads-whole-log.md`).
//!
//! The first request for an item adds a multiple of its size to the peer's balance, and each byte that is
//! sent subtracts one. An abandoned transfer therefore costs a correct peer only what it received.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_consensus::Message;
use qlease_core::{Height, MonotonicTime};

use super::WHOLE_RESPONSE_SIZE_MAX;
use crate::compact_block::CompactProposal;
use crate::message::{AUDIT_ENTRIES_FLAG, PeerMessage};
use crate::storage::Table;

/// A correct peer needs an item once, and once more if the response is lost.
const COPY_COUNT: usize = 2;

/// Successive snapshots share their chunk indexes, and a correct peer can need several snapshots.
const SNAPSHOT_COPY_COUNT: usize = 8;

/// After this long, all content counts as new again. This also bounds the memory of a budget.
const RESET_INTERVAL: Duration = Duration::from_secs(3600);

/// Without a balance, one response is sent in this time, so that every transfer can finish.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The same for a response of up to [`WHOLE_RESPONSE_SIZE_MAX`], such as the one block that a voter lacks.
const SMALL_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A reconnection adds this much for each millisecond since the last one: 1 Mbit/s.
const RECONNECTION_BYTES_PER_MS: i64 = 125;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ItemId {
    Block(Height),
    CompactBlock(Height),
    Proposal { height: Height, round: u32 },
    Chunk { is_audit: bool, index: u32 },
}

#[derive(Default)]
pub(super) struct ResponseBudget {
    /// In bytes. Concurrent transfers can make it negative.
    balance: i64,
    /// The largest size of each requested item.
    item_sizes: BTreeMap<ItemId, usize>,
    /// Bit `sequence % 64` of the value for `sequence / 64` is set for each requested audit entry.
    audit_entry_bits: BTreeMap<u64, u64>,
    expires_at: MonotonicTime,
    admitted_at: MonotonicTime,
    reconnected_at: MonotonicTime,
}

impl ResponseBudget {
    /// Returns whether `response`, which has `size` bytes, may be sent.
    pub(super) fn admit_response(
        &mut self,
        now: MonotonicTime,
        response: &PeerMessage,
        size: usize,
    ) -> bool {
        if now >= self.expires_at {
            *self = Self {
                expires_at: now + RESET_INTERVAL,
                reconnected_at: now,
                ..Self::default()
            };
        }
        let copy_count = match response {
            PeerMessage::Chunk(chunk) if chunk.index < AUDIT_ENTRIES_FLAG => SNAPSHOT_COPY_COUNT,
            _ => COPY_COUNT,
        };
        let added_size = copy_count * self.record_response(response, size);
        self.balance += added_size as i64;
        let retry_interval = if size <= WHOLE_RESPONSE_SIZE_MAX {
            SMALL_RETRY_INTERVAL
        } else {
            RETRY_INTERVAL
        };
        // Half the size suffices, because the items' sizes exclude the framing.
        let is_admitted = added_size >= size
            || self.balance >= size as i64 / 2
            || now >= self.admitted_at + retry_interval;
        if is_admitted {
            self.admitted_at = now;
        }
        is_admitted
    }

    pub(super) fn charge_bytes(&mut self, byte_count: usize) {
        self.balance -= byte_count as i64;
    }

    /// Allows for the responses that were lost with a connection or with the peer's process.
    pub(super) fn handle_reconnection(&mut self, now: MonotonicTime) {
        let previous = std::mem::replace(&mut self.reconnected_at, now);
        let elapsed_ms = now.saturating_duration_since(previous).as_millis() as i64;
        self.balance += elapsed_ms * RECONNECTION_BYTES_PER_MS;
    }

    /// Returns how many bytes of `response` the peer has not requested before.
    fn record_response(&mut self, response: &PeerMessage, size: usize) -> usize {
        let id = match response {
            PeerMessage::Blocks(blocks) => {
                let new_sizes = blocks.iter().map(|committed| {
                    let size = borsh::object_length(committed).unwrap_or_default();
                    self.record_item(ItemId::Block(committed.block.height), size)
                });
                return new_sizes.sum();
            }
            PeerMessage::Chunk(chunk) if chunk.index >= AUDIT_ENTRIES_FLAG => {
                let entries = (u64::from(chunk.index - AUDIT_ENTRIES_FLAG)..).zip(&chunk.records);
                return entries
                    .filter(|(sequence, _)| self.record_audit_entry(*sequence))
                    .map(|(_, (key, value))| key.len() + value.len())
                    .sum();
            }
            PeerMessage::Chunk(chunk) => ItemId::Chunk {
                is_audit: chunk.table == Table::Audit,
                index: chunk.index,
            },
            PeerMessage::CompactBlock(certificate, _) => ItemId::CompactBlock(certificate.height),
            PeerMessage::Consensus(Message::Proposal { proposal, .. })
            | PeerMessage::CompactProposal(CompactProposal { proposal, .. }) => ItemId::Proposal {
                height: proposal.statement.height,
                round: proposal.statement.round,
            },
            _ => return size,
        };
        self.record_item(id, size)
    }

    /// Returns by how much `size` exceeds the largest earlier size of the item `id`.
    fn record_item(&mut self, id: ItemId, size: usize) -> usize {
        let known_size = self.item_sizes.entry(id).or_default();
        let new_size = size.saturating_sub(*known_size);
        *known_size += new_size;
        new_size
    }

    /// Returns whether the entry `sequence` is requested for the first time.
    fn record_audit_entry(&mut self, sequence: u64) -> bool {
        let bits = self.audit_entry_bits.entry(sequence / 64).or_default();
        let mask = 1 << (sequence % 64);
        std::mem::replace(bits, *bits | mask) & mask == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::SnapshotChunk;

    const CHUNK_SIZE: usize = 1 << 20;

    /// Requests one chunk each second of `seconds`, and returns the number of responses.
    fn count_responses(
        budget: &mut ResponseBudget,
        seconds: std::ops::Range<u64>,
        is_reconnecting: bool,
    ) -> usize {
        let response = PeerMessage::Chunk(SnapshotChunk {
            index: 0,
            table: Table::State,
            records: Vec::new(),
        });
        let times = seconds.map(|second| MonotonicTime::from_millis(second * 1000));
        let admitted = times.filter(|&now| {
            if is_reconnecting {
                budget.handle_reconnection(now);
            }
            let is_admitted = budget.admit_response(now, &response, CHUNK_SIZE);
            budget.charge_bytes(CHUNK_SIZE * usize::from(is_admitted));
            is_admitted
        });
        admitted.count()
    }

    #[test]
    fn exhausted_budget_admits_one_response_in_ten_seconds_until_its_reset() {
        let mut budget = ResponseBudget::default();
        assert_eq!(count_responses(&mut budget, 0..10, false), 8);
        assert_eq!(count_responses(&mut budget, 10..3600, false), 359);
        assert_eq!(count_responses(&mut budget, 3600..3610, false), 8);
    }

    #[test]
    fn reconnections_add_at_most_one_megabit_per_second() {
        let count = count_responses(&mut ResponseBudget::default(), 0..1001, true);
        assert_eq!(count, 8 + 125_000_000 / CHUNK_SIZE);
    }
}
