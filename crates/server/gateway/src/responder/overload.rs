//! Sheds requests while they arrive faster than a thread can answer them, renewals last.
//!
//! Otherwise the kernel drops datagrams at random once the socket is full. Each [`Priority`] has a limit on
//! the queue's length, which then stays at the limit of the one priority that is served in part.
//!
//! Robots repeat what is dropped and doubt their gateway, so a late reply is better than none, and delay
//! alone sheds nothing (`journal/gateway-throughput.md`). Nor does a burst or a pause.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::radio::{Query, Selection};
use qlease_core::session::{SessionRequest, Sync, SyncKind};

use super::Outcome;

/// A shorter queue is no backlog.
const BACKLOG_DELAY_MIN: Duration = Duration::from_millis(4);
/// A backlog that lasts this long is an overload. A thread empties a full receive buffer in half of it.
const BACKLOG_DURATION_MAX: Duration = Duration::from_millis(250);
/// Bridges the moments in which shedding has emptied the queue.
const OVERLOAD_HOLD_DURATION: Duration = Duration::from_millis(500);

/// Each value is the longest queue, in datagrams, during an overload. A receive buffer holds about 7,000.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// What a robot's next scheduled sync or report repeats.
    Repeatable = 2500,
    /// The scheduled proofs between two renewals, and the steps that open a session.
    Proofs = 3500,
    /// The proofs that come with a renewal. Also forwarded ones, without which their senders' inboxes are pushed.
    RenewalProofs = 4500,
    /// A renewal, and the objects that it needs.
    Renewal = 6250,
}

impl Priority {
    pub(super) fn from_request(request: &SessionRequest) -> Self {
        match request {
            SessionRequest::Contacts(_) => Self::Repeatable,
            SessionRequest::Object(request) => Self::from_query(&request.query),
            SessionRequest::Sync(Sync { kind, lease, .. }) => match (kind, lease) {
                (_, Some(lease)) if lease.selection != Selection::Nothing => Self::Renewal,
                (SyncKind::Scheduled, _) | (SyncKind::Poll, None) => Self::Proofs,
                _ => Self::Repeatable,
            },
        }
    }

    pub(super) fn from_query(query: &Query) -> Self {
        match query {
            Query::Document(_) => Self::Repeatable,
            _ => Self::Renewal,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct OverloadDetector {
    backlog_start: Option<MonotonicTime>,
    overloaded_until: MonotonicTime,
    /// The time of each batch since the current one arrived, and the number of datagrams read before it.
    batches: VecDeque<(MonotonicTime, u32)>,
    datagram_count: u32,
    /// What the current batch has waited behind during an overload, or else 0.
    queue_length: u32,
}

impl OverloadDetector {
    /// Call it before each batch, with the time that its datagrams have waited in the socket.
    pub(crate) fn record_batch(
        &mut self,
        now: MonotonicTime,
        queue_delay: Duration,
        datagram_count: u32,
    ) {
        let start = now - queue_delay.min(BACKLOG_DURATION_MAX);
        while self
            .batches
            .pop_front_if(|(time, _)| *time <= start)
            .is_some()
        {}
        self.batches.push_back((now, self.datagram_count));
        let queue_length = self.datagram_count.wrapping_sub(self.batches[0].1);
        self.datagram_count = self.datagram_count.wrapping_add(datagram_count);
        if queue_delay < BACKLOG_DELAY_MIN {
            self.backlog_start = None;
        } else if *self.backlog_start.get_or_insert(now) + BACKLOG_DURATION_MAX <= now {
            self.overloaded_until = now + OVERLOAD_HOLD_DURATION;
        }
        self.queue_length = queue_length * u32::from(now < self.overloaded_until);
    }

    /// Fails if the current batch's requests with `priority` are shed.
    pub(super) fn admit_request(&self, priority: Priority) -> Result<(), Outcome> {
        match self.queue_length <= priority as u32 {
            true => Ok(()),
            false => Err(Outcome::Shed),
        }
    }
}
