//! Holds the headers of a large block until the other replicas have stored it too.
//!
//! With two faulty replicas, a lease needs all five correct ones on one header. Once the fastest
//! leaves a header, that site's leases age until the slowest arrives (`journal/scale.md`). Events
//! keep their order, so the receipt delay still starts after the headers change (R2).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};

use crate::event::LedgerEvent;
use crate::message::PAYLOAD_DECISION_COUNT_MAX;

/// Replicas store a smaller block at nearly the same time, so nothing waits for it.
const DECISION_COUNT_MIN: usize = 16;

/// The longest wait for each decision of the block, which a slow host needs to store one. A faulty
/// peer can add as much to the block's acknowledgements.
const WAIT_PER_DECISION: Duration = Duration::from_millis(1);

/// A peer that is more blocks behind is down or catching up, and is not awaited.
const PEER_LAG_MAX: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct EventQueue {
    /// Each event with its arrival time.
    events: VecDeque<(MonotonicTime, LedgerEvent)>,
    /// The height in each peer's last heartbeat.
    peer_heights: BTreeMap<ReplicaId, Height>,
}

impl EventQueue {
    /// Queues `event` if it must wait, and returns the events to apply at once.
    pub(super) fn push_event(
        &mut self,
        now: MonotonicTime,
        event: LedgerEvent,
    ) -> Vec<LedgerEvent> {
        // R6, R11: nothing delays a suspension.
        let is_suspension = matches!(event, LedgerEvent::Suspended);
        self.events.push_back((now, event));
        if is_suspension || (self.events.len() == 1 && self.poll_timeout() <= Some(now)) {
            return self.events.drain(..).map(|(_, event)| event).collect();
        }
        Vec::new()
    }

    pub(super) fn set_peer_height(&mut self, peer: ReplicaId, height: Height) {
        self.peer_heights.insert(peer, height);
    }

    pub(super) fn pop_due_event(&mut self, now: MonotonicTime) -> Option<LedgerEvent> {
        self.poll_timeout().filter(|due_at| *due_at <= now)?;
        self.events.pop_front().map(|(_, event)| event)
    }

    /// Returns when the first event is due.
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        Some(match *self.events.front()? {
            (
                arrived_at,
                LedgerEvent::Stored {
                    height,
                    decision_count,
                },
            ) if decision_count >= DECISION_COUNT_MIN && self.is_peer_storing(height) => {
                arrived_at
                    + WAIT_PER_DECISION * decision_count.min(PAYLOAD_DECISION_COUNT_MAX) as u32
            }
            (arrived_at, _) => arrived_at,
        })
    }

    fn is_peer_storing(&self, height: Height) -> bool {
        let awaited = height.0.saturating_sub(PEER_LAG_MAX)..height.0;
        self.peer_heights
            .values()
            .any(|peer_height| awaited.contains(&peer_height.0))
    }
}
