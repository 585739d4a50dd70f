//! How long robots have had a cause for the conservative speed, by reason and zone.
//!
//! A robot reports the time since its last acknowledged report, and the gateway adds it to its totals.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::SlowdownReason;
use crate::ZoneId;
use crate::session::compact::{read_count, read_list, write_count, write_list};

/// The most entries in a [`LimitedTimeBatch`]. Further ones wait for the next.
pub const BATCH_ENTRY_COUNT_MAX: usize = 8;

/// The longest duration of an entry, so that one false report has a bounded effect.
pub const ENTRY_DURATION_MAX_MS: u32 = 3_600_000;

/// Why a robot's speed is limited, or would be if the robot enforced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LimitCause {
    /// The first reason that applies.
    pub reason: SlowdownReason,
    /// The zone of the application's latest check, if that is recent and known.
    pub zone: Option<ZoneId>,
}

/// The time that a robot has spent with one cause, or without any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitedTimeEntry {
    /// `None` at full speed.
    pub cause: Option<LimitCause>,
    /// The time.
    #[borsh(serialize_with = "write_count", deserialize_with = "read_count")]
    pub duration_ms: u32,
}

/// Time that no gateway has acknowledged yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitedTimeBatch {
    /// Differs from that of the previous batch, so that a gateway counts a repetition once.
    pub sequence: u8,
    /// Whether the robot enforces no speed limit.
    pub is_observe_only: bool,
    /// At most [`BATCH_ENTRY_COUNT_MAX`].
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub entries: Vec<LimitedTimeEntry>,
}

/// The only message on a connection to a gateway that asks for limited time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum LimitedTimeQuery {
    /// Asks for `Option<LimitedTimeTotals>`, which is `None` unless the key may read robots' reports.
    GetTotals = 0x51,
}

/// What robots have reported to one gateway since its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitedTimeTotals {
    /// Random, so that a gateway with two addresses counts once.
    pub process_id: u64,
    /// By whether the robot only observed, and by the cause.
    pub durations_ms: BTreeMap<(bool, Option<LimitCause>), u64>,
}

impl LimitedTimeTotals {
    /// Adds `batch`. The bounds on its values also bound the number of totals.
    pub fn add_batch(&mut self, batch: &LimitedTimeBatch) {
        for entry in batch.entries.iter().take(BATCH_ENTRY_COUNT_MAX) {
            let zone = entry.cause.and_then(|cause| cause.zone).unwrap_or_default();
            if usize::from(zone.0) < crate::grant::ZONE_COUNT_MAX {
                let total_ms = self
                    .durations_ms
                    .entry((batch.is_observe_only, entry.cause))
                    .or_default();
                *total_ms =
                    total_ms.saturating_add(entry.duration_ms.min(ENTRY_DURATION_MAX_MS).into());
            }
        }
    }
}
