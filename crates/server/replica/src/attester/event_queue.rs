//! In a burst of decisions, holds a block's headers until the other replicas have stored it too.
//!
//! With two faulty replicas, a lease needs all five correct ones on one header. Once the fastest
//! leaves a header, that site's leases age until the slowest arrives (`journal/scale.md`). Events
//! keep their order, so the receipt delay still starts after the headers change (R2).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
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

/// Events applied in one call. Each can take a signature.
const EVENT_BATCH_SIZE: usize = 32;

/// Queued frames above this size end the wait, because untrusted gateways can request snapshots.
const FRAME_BYTES_MAX: usize = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct EventQueue {
    /// Each event with the latest time at which it applies.
    events: VecDeque<(MonotonicTime, LedgerEvent)>,
    /// The total size of the `Forward` frames in `events`.
    frame_bytes: usize,
    /// The end of the wait that the recent decisions allow.
    wait_until: MonotonicTime,
    /// The height in each peer's last heartbeat, and when it changed.
    peer_heights: BTreeMap<ReplicaId, (Height, MonotonicTime)>,
}

impl EventQueue {
    /// Queues `event` and returns the events to apply at once, so the queue grows only in a wait.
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
        self.frame_bytes += get_frame_size(&event);
        self.events.push_back((deadline, event));
        if is_suspension {
            self.frame_bytes = 0;
            return self.events.drain(..).map(|(_, event)| event).collect();
        }
        self.pop_due_events(now)
    }

    pub(super) fn set_peer_height(&mut self, now: MonotonicTime, peer: ReplicaId, height: Height) {
        let known = self.peer_heights.entry(peer).or_insert((height, now));
        if known.0 != height {
            *known = (height, now);
        }
    }

    /// Returns the next events to apply with one clock reading. R2: `Committed` can only be first,
    /// so a receipt delay starts at a later reading than every attestation of an older header.
    pub(super) fn pop_due_events(&mut self, now: MonotonicTime) -> Vec<LedgerEvent> {
        let mut batch = Vec::new();
        while batch.len() < EVENT_BATCH_SIZE
            && self.poll_timeout().is_some_and(|due_at| due_at <= now)
            && let Some((_, event)) = self.events.pop_front_if(|(_, event)| {
                batch.is_empty() || !matches!(event, LedgerEvent::Committed { .. })
            })
        {
            self.frame_bytes -= get_frame_size(&event);
            batch.push(event);
        }
        batch
    }

    pub(super) fn iter_update_frames(&self) -> impl Iterator<Item = &Bytes> {
        self.events.iter().filter_map(|(_, event)| match event {
            LedgerEvent::SiteChanged(version) => version.update_frame.as_ref(),
            _ => None,
        })
    }

    /// Returns when the first event is due.
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let (deadline, event) = self.events.front()?;
        let LedgerEvent::Stored { height, .. } = event else {
            return Some(*deadline);
        };
        if self.frame_bytes > FRAME_BYTES_MAX {
            return Some(MonotonicTime::ZERO);
        }
        Some(self.compute_peer_timeout(*height).min(*deadline))
    }

    /// Returns until when some peer is expected to report `height`.
    pub(super) fn compute_peer_timeout(&self, height: Height) -> MonotonicTime {
        let peer_timeouts =
            self.peer_heights.values().map(|(peer_height, changed_at)| {
                match height.0.saturating_sub(peer_height.0) {
                    0 => MonotonicTime::ZERO,
                    1..=PEER_LAG_MAX => MonotonicTime::MAX,
                    _ => *changed_at + WAIT_MAX,
                }
            });
        peer_timeouts.max().unwrap_or_default()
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

fn get_frame_size(event: &LedgerEvent) -> usize {
    match event {
        LedgerEvent::Forward(transmit) => transmit.frame.len(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkId, Transmit};

    const START: MonotonicTime = MonotonicTime(1);

    /// Returns a queue whose only event waits for a peer until `START + WAIT_MAX`.
    fn create_waiting_queue() -> EventQueue {
        let mut queue = EventQueue::default();
        queue.set_peer_height(START, ReplicaId(1), Height(0));
        let stored = LedgerEvent::Stored {
            height: Height(1),
            decision_count: 1_000,
        };
        assert!(queue.push_event(START, stored).is_empty());
        queue
    }

    fn create_forward_event(frame_size: usize) -> LedgerEvent {
        LedgerEvent::Forward(Transmit {
            link: LinkId::Replica(ReplicaId(1)),
            frame: vec![0; frame_size].into(),
        })
    }

    #[test]
    fn queue_does_not_grow_after_the_wait() {
        let mut queue = create_waiting_queue();
        for now in [START, START + WAIT_MAX] {
            for _ in 0..100 {
                queue.push_event(now, create_forward_event(1));
            }
        }
        assert_eq!(queue.events.len(), 0);
    }

    #[test]
    fn frames_above_the_size_limit_end_the_wait() {
        let mut queue = create_waiting_queue();
        let batch_sizes = [FRAME_BYTES_MAX, 1]
            .map(|size| queue.push_event(START, create_forward_event(size)).len());
        assert_eq!(batch_sizes, [0, 3]);
        assert_eq!(queue.frame_bytes, 0);
    }

    #[test]
    fn r2_receipt_delay_starts_at_a_new_clock_reading() {
        let mut queue = create_waiting_queue();
        queue.push_event(START, LedgerEvent::Committed { height: Height(1) });
        let [first, second] = [0; 2].map(|_| queue.pop_due_events(START + WAIT_MAX));
        assert!(matches!(first[..], [LedgerEvent::Stored { .. }]));
        assert!(matches!(second[..], [LedgerEvent::Committed { .. }]));
    }
}
