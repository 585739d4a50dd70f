//! The clock by which a replica dates its blocks and judges those of its peers (R13).
//!
//! A new block needs five prevotes, so three correct replicas found its time at most
//! [`BLOCK_TIME_TOLERANCE`] from their own. A replica whose wall clock is in doubt (R7) uses the median
//! of its peers' instead, so three wrong clocks change nothing. The tolerance for an old time doubles
//! in each round after the first f + 1, which have a correct proposer. So however the clocks differ, all
//! voters come to accept the correct proposer with the slowest clock. The tolerance for a future time
//! never grows, because the log's time cannot return from there.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use qlease_core::{ClockReading, MonotonicTime, WallTime};

use crate::attested_time::AttestedTimeTracker;

/// Covers the error of two clocks, and a proposal's delay up to the propose timeout.
pub(crate) const BLOCK_TIME_TOLERANCE: Duration = qlease_registry::BlockTime::TOLERANCE;

/// This replica's estimate of true time. The attester sets it, and the ledger reads a clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct ClusterClock {
    /// The estimate minus the monotonic clock, modulo 2^64.
    offset_us: Arc<AtomicU64>,
    pub(crate) attested_time: AttestedTimeTracker,
}

impl ClusterClock {
    pub(crate) fn set_time(&self, estimate: ClockReading) {
        let offset_us = estimate.wall.0.wrapping_sub(estimate.monotonic.0);
        self.offset_us.store(offset_us, Ordering::Relaxed);
    }

    pub(crate) fn get_time(&self, now: MonotonicTime) -> WallTime {
        WallTime(now.0.wrapping_add(self.offset_us.load(Ordering::Relaxed)))
    }
}

/// Returns whether a voter at `own_time` accepts `block_time` in a new proposal. `late_round_count` is
/// the proposal's round minus f, or 0.
pub(crate) fn is_timely(block_time: WallTime, own_time: WallTime, late_round_count: u32) -> bool {
    let age_max = BLOCK_TIME_TOLERANCE.saturating_mul(2u32.saturating_pow(late_round_count));
    block_time.saturating_duration_since(own_time) <= BLOCK_TIME_TOLERANCE
        && own_time.saturating_duration_since(block_time) <= age_max
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r13_only_the_tolerance_for_old_times_grows_with_the_round() {
        let own_time = WallTime::from_millis(1 << 40);
        for (offset_ms, late_round_count, expected) in [
            (1000, 0, true),
            (1001, 0, false),
            (1001, 1000, false),
            (-1000, 0, true),
            (-1001, 0, false),
            (-4000, 2, true),
            (-4001, 2, false),
            (-(1 << 40), 1000, true),
        ] {
            let block_time = WallTime(own_time.0.saturating_add_signed(offset_ms * 1000));
            assert_eq!(
                is_timely(block_time, own_time, late_round_count),
                expected,
                "offset {offset_ms} ms, {late_round_count} late rounds"
            );
        }
    }
}
