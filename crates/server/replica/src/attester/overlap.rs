//! Decides how long the chains of replaced headers continue (R1).
//!
//! Between continents, replicas store a block up to half a second apart. With two faulty replicas,
//! a site's leases would age for that long. So the old chains continue until every peer reports the
//! block, and its receipt delay starts only then (R2). See `journal/site-versions.md`.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::{Height, MonotonicTime};

use super::event_queue::EventQueue;

/// With shorter round trips, the spread fits the renewal budget without an overlap.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(75);

/// The longest overlap. It covers one retransmission between continents. A faulty peer can add as
/// much to each acknowledgement.
const OVERLAP_MAX: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Overlaps {
    is_enabled: bool,
    /// Ascending heights, each with the latest end of its overlap.
    pending: VecDeque<(Height, MonotonicTime)>,
}

impl Overlaps {
    /// Faulty peers alone cannot enable overlaps.
    pub(super) fn set_round_trips(
        &mut self,
        round_trips: impl Iterator<Item = Duration>,
        fault_count: usize,
    ) {
        self.is_enabled = round_trips.filter(|time| *time >= ROUND_TRIP_MIN).count() > fault_count;
    }

    pub(super) fn start_overlap(&mut self, now: MonotonicTime, height: Height) {
        let deadline = if self.is_enabled {
            now + OVERLAP_MAX
        } else {
            now
        };
        self.pending.push_back((height, deadline));
    }

    pub(super) fn cancel_overlaps(&mut self) {
        self.pending.clear();
    }

    pub(super) fn poll_timeout(&self, events: &EventQueue) -> Option<MonotonicTime> {
        let (height, deadline) = *self.pending.front()?;
        Some(deadline.min(events.compute_peer_timeout(height)))
    }

    /// Returns the next height whose overlap has ended.
    pub(super) fn pop_due_height(
        &mut self,
        now: MonotonicTime,
        events: &EventQueue,
    ) -> Option<Height> {
        self.poll_timeout(events)
            .filter(|timeout| *timeout <= now)?;
        self.pending.pop_front().map(|(height, _)| height)
    }
}
