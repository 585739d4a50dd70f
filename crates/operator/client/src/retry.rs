//! Decides when a request is sent to each replica. It performs no I/O and reads no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{Backoff, MonotonicTime, ReplicaId};
use qlease_registry::Response;

/// Interval at which a request without a final response is repeated.
pub(crate) const RESEND_INTERVAL: Duration = Duration::from_secs(3);
/// Delay before each further replica is asked for data that any one of them can supply.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(300);

/// First delay before a replica is asked again after an inconclusive response. It exceeds the
/// round trip of a wide-area link, so that a healthy cluster is asked once.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
/// The retry delay doubles up to this value, which adds to the recovery time after an outage.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(400);

/// The send times of one request. Each replica has at most one send in progress.
#[derive(Debug)]
pub(crate) struct RetrySchedule(BTreeMap<ReplicaId, RetryState>);

#[derive(Clone, Copy, Debug)]
struct RetryState {
    next_send_time: Option<MonotonicTime>,
    last_send_time: MonotonicTime,
    backoff: Backoff,
    is_sending: bool,
}

impl RetrySchedule {
    /// Creates a schedule in which the request is due for all of `replica_ids`.
    pub(crate) fn new(
        now: MonotonicTime,
        replica_ids: impl IntoIterator<Item = ReplicaId>,
    ) -> Self {
        let state = RetryState {
            next_send_time: Some(now),
            last_send_time: now,
            backoff: Backoff::new(RETRY_DELAY_MIN, RETRY_DELAY_MAX),
            is_sending: false,
        };
        Self(replica_ids.into_iter().map(|id| (id, state)).collect())
    }

    /// Returns a replica whose request is due. Call [`Self::complete_send`] after the attempt.
    pub(crate) fn poll_transmit(&mut self, now: MonotonicTime) -> Option<ReplicaId> {
        let (&replica_id, state) = self
            .0
            .iter_mut()
            .find(|(_, state)| state.get_due_time().is_some_and(|time| time <= now))?;
        (state.next_send_time, state.is_sending) = (None, true);
        Some(replica_id)
    }

    /// Returns the earlier of `deadline` and the time at which the next request is due.
    pub(crate) fn poll_timeout(&self, deadline: MonotonicTime) -> MonotonicTime {
        let due_times = self.0.values().filter_map(RetryState::get_due_time);
        due_times.fold(deadline, MonotonicTime::min)
    }

    /// Schedules the next send after `delay`, unless an event during the send has scheduled one.
    pub(crate) fn complete_send(
        &mut self,
        now: MonotonicTime,
        replica_id: ReplicaId,
        delay: Duration,
    ) {
        if let Some(state) = self.0.get_mut(&replica_id) {
            (state.last_send_time, state.is_sending) = (now, false);
            state.next_send_time.get_or_insert(now + delay);
        }
    }

    /// Ends the attempt that [`Self::poll_transmit`] began without a send, and repeats it at `send_time`.
    pub(crate) fn defer_send(&mut self, replica_id: ReplicaId, send_time: MonotonicTime) {
        if let Some(state) = self.0.get_mut(&replica_id) {
            (state.next_send_time, state.is_sending) = (Some(send_time), false);
        }
    }

    pub(crate) fn set_send_time(&mut self, replica_id: ReplicaId, send_time: MonotonicTime) {
        if let Some(state) = self.0.get_mut(&replica_id) {
            state.next_send_time = Some(send_time);
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        now: MonotonicTime,
        replica_id: ReplicaId,
        response: &Response,
    ) {
        if let Some(state) = self.0.get_mut(&replica_id)
            && !matches!(
                response,
                Response::Committed(_) | Response::Receipt(_) | Response::Status(_)
            )
        {
            state.next_send_time = Some(now + state.backoff.record_failure());
        }
    }

    pub(crate) fn get_last_send_time(&self, replica_id: ReplicaId) -> MonotonicTime {
        self.0[&replica_id].last_send_time
    }
}

impl RetryState {
    fn get_due_time(&self) -> Option<MonotonicTime> {
        self.next_send_time.filter(|_| !self.is_sending)
    }
}
