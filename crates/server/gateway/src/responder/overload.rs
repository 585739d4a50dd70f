//! Sheds requests while they arrive faster than a thread can answer them, renewals last.
//!
//! Otherwise the kernel drops datagrams at random, and the others wait so long that robots repeat them.
//! Each [`Priority`] has a limit on the time in the socket. The queue then stays at the limit of the one
//! priority that is served in part. A burst or a pause sheds nothing, because its backlog ends by itself.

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

/// Each value is the longest time in the socket during an overload, in milliseconds. At twice a thread's
/// capacity, a receive buffer holds 40 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// What a robot's next scheduled sync or report repeats.
    Repeatable = 8,
    /// The scheduled proofs between two renewals, and the steps that open a session.
    Proofs = 16,
    /// The proofs that come with a renewal. Also forwarded ones, without which their senders' inboxes are pushed.
    RenewalProofs = 24,
    /// A renewal, and the objects that it needs. An older one has been repeated.
    Renewal = 100,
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
    /// That of the current batch during an overload, or else zero.
    queue_delay: Duration,
}

impl OverloadDetector {
    /// Call it before each batch, with the time that the next datagram has waited in the socket.
    pub(crate) fn record_batch(&mut self, now: MonotonicTime, queue_delay: Duration) {
        if queue_delay < BACKLOG_DELAY_MIN {
            self.backlog_start = None;
        } else if *self.backlog_start.get_or_insert(now) + BACKLOG_DURATION_MAX <= now {
            self.overloaded_until = now + OVERLOAD_HOLD_DURATION;
        }
        self.queue_delay = queue_delay * u32::from(now < self.overloaded_until);
    }

    /// Fails if the current batch's requests with `priority` are shed.
    pub(super) fn admit_request(&self, priority: Priority) -> Result<(), Outcome> {
        match self.queue_delay <= Duration::from_millis(priority as u64) {
            true => Ok(()),
            false => Err(Outcome::Shed),
        }
    }
}
