//! Waits for the decisions of a compact block while their client is still sending them. Fetching
//! them from a peer would double the traffic on a link that is already the bottleneck.

use std::time::Duration;

use qlease_core::{Digest, MonotonicTime};

use super::mempool::Mempool;
use crate::compact_block::CompactBlock;

/// The wait ends when none of the block's decisions has arrived for this long.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct UploadWait {
    /// How many of the omitted decisions precede the first missing one. They arrive in that order.
    arrived_count: usize,
    pub(super) deadline: MonotonicTime,
}

impl UploadWait {
    /// Returns the name of the first decision of `block` that has not arrived.
    pub(super) fn find_missing_name(
        &mut self,
        block: &CompactBlock,
        mempool: &Mempool,
    ) -> Option<Digest> {
        for &(_, name) in &block.omitted[self.arrived_count..] {
            let Some(pending) = mempool.find_decision(&name) else {
                return Some(name);
            };
            self.arrived_count += 1;
            self.record_progress(pending.received_at);
        }
        None
    }

    pub(super) fn record_progress(&mut self, time: MonotonicTime) {
        self.deadline = self.deadline.max(time + ARRIVAL_TIMEOUT);
    }
}
