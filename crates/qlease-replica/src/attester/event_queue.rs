//! In a burst of decisions, holds a block's headers until the other replicas have stored it too.
//!
//! With two faulty replicas, a lease needs all five correct ones on one header. Once the fastest
//! leaves a header, that site's leases age until the slowest arrives (`journal/scale.md`). Events
//! keep their order, so the receipt delay still starts after the headers change (R2).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};

use crate::event::LedgerEvent;

/// What each decision adds to the allowed wait, which therefore grows above 250 decisions a second.
const WAIT_PER_DECISION: Duration = Duration::from_millis(4);

/// A shorter allowance is not used, because replicas store a few decisions at nearly the same time.
const WAIT_MIN: Duration = Duration::from_millis(100);

/// The longest wait. A faulty peer can add as much to the acknowledgements of a burst.
const WAIT_MAX: Duration = Duration::from_millis(600);

/// A peer is awaited while it is at most this many blocks behind, or while its height advances.
const PEER_LAG_MAX: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct EventQueue {
    /// Each event with the latest time at which it applies.
    events: VecDeque<(MonotonicTime, LedgerEvent)>,
    /// The end of the wait that the recent decisions allow.
    wait_until: MonotonicTime,
    /// The height in each peer's last heartbeat, and when it changed.
    peer_heights: BTreeMap<ReplicaId, (Height, MonotonicTime)>,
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
        let deadline = match event {
            LedgerEvent::Stored { decision_count, .. } => self.extend_wait(now, decision_count),
            _ => now,
        };
        self.events.push_back((deadline, event));
        if is_suspension || (self.events.len() == 1 && self.poll_timeout() <= Some(now)) {
            return self.events.drain(..).map(|(_, event)| event).collect();
        }
        Vec::new()
    }

    pub(super) fn set_peer_height(&mut self, now: MonotonicTime, peer: ReplicaId, height: Height) {
        let known = self.peer_heights.entry(peer).or_insert((height, now));
        if known.0 != height {
            *known = (height, now);
        }
    }

    pub(super) fn pop_due_event(&mut self, now: MonotonicTime) -> Option<LedgerEvent> {
        self.poll_timeout().filter(|due_at| *due_at <= now)?;
        self.events.pop_front().map(|(_, event)| event)
    }

    /// Returns when the first event is due.
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let (deadline, event) = self.events.front()?;
        let LedgerEvent::Stored { height, .. } = event else {
            return Some(*deadline);
        };
        let peer_timeouts =
            self.peer_heights.values().map(|(peer_height, changed_at)| {
                match height.0.saturating_sub(peer_height.0) {
                    0 => MonotonicTime::ZERO,
                    1..=PEER_LAG_MAX => MonotonicTime::MAX,
                    _ => *changed_at + WAIT_MAX,
                }
            });
        Some(peer_timeouts.max().unwrap_or_default().min(*deadline))
    }

    fn extend_wait(&mut self, now: MonotonicTime, decision_count: usize) -> MonotonicTime {
        let wait_until = self.wait_until.max(now) + WAIT_PER_DECISION * decision_count as u32;
        self.wait_until = wait_until.min(now + WAIT_MAX);
        if self.wait_until < now + WAIT_MIN {
            now
        } else {
            self.wait_until
        }
    }
}
