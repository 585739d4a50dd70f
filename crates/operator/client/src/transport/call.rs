//! One read, repeated to a set of replicas until the caller has enough responses.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId, TrustBundle};
use qlease_registry::{Request, Response};

use super::channel::{ChannelEvent, RequestChannel};
use super::progress::CallProgress;
use super::{Lane, Transport};
use crate::TimeoutDetails;
use crate::retry::{HEDGE_DELAY, RESEND_INTERVAL, RetrySchedule};

/// How often a waiting call samples the progress of the connections.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// The shortest time without progress after which a hedged call gives up a transfer. It allows for
/// replacing a source that has stalled for [`RESEND_INTERVAL`].
const STALL_TIMEOUT_MIN: Duration = RESEND_INTERVAL.saturating_mul(2);

/// For how many timeouts a slow link can restart that of a call on [`Lane::Status`].
const STATUS_TIMEOUT_COUNT_MAX: u32 = 3;

pub(crate) enum CallEvent {
    Reply(Box<Reply>),
    /// The call restarted with a newer trust bundle. Earlier replies must be discarded.
    EpochChanged,
}

pub(crate) struct Reply {
    pub(crate) replica_id: ReplicaId,
    pub(crate) response: Response,
    /// The time since the request was last sent to this replica.
    pub(crate) round_trip: Duration,
}

/// A request in progress. Dropping it stops the repetitions.
pub(crate) struct Call<'a> {
    transport: &'a Transport,
    lane: Lane,
    channel: RequestChannel<'a>,
    request: Arc<Request>,
    replica_ids: Vec<ReplicaId>,
    schedule: RetrySchedule,
    timeout: Duration,
    deadline: MonotonicTime,
    /// Whether `timeout` counts from the last progress instead of the start.
    extends_deadline: bool,
    /// Whether one correct replica's response is enough; see [`Transport::call_any`].
    is_hedged: bool,
    progress: CallProgress,
    /// The start of the call in the current epoch.
    start_time: MonotonicTime,
    next_sample_time: MonotonicTime,
}

impl Transport {
    /// Starts sending `request` to all replicas.
    pub(crate) fn call_all(&self, request: Request, timeout: Duration) -> Call<'_> {
        let replica_ids = self.trust_bundle.borrow().iter_replica_ids();
        self.call_replicas(replica_ids, request, timeout)
    }

    /// Starts sending `request`, whose response proves itself, to f + 1 replicas. One more is asked
    /// after each [`HEDGE_DELAY`]. While more than f connections advance, `timeout` restarts, and
    /// if each owes this call a response, no replica is asked.
    pub(crate) fn call_any(&self, request: Request, timeout: Duration) -> Call<'_> {
        Call {
            is_hedged: true,
            ..self.call_replicas(self.list_log_sources(), request, timeout)
        }
    }

    /// Starts sending `request` to `replica_ids`.
    pub(crate) fn call_replicas(
        &self,
        replica_ids: impl IntoIterator<Item = ReplicaId>,
        request: Request,
        timeout: Duration,
    ) -> Call<'_> {
        self.call_on_lane(Lane::General, replica_ids, request, timeout)
    }

    /// Does [`Self::call_replicas`] on `lane`. Progress is still that of [`Lane::General`].
    pub(crate) fn call_on_lane(
        &self,
        lane: Lane,
        replica_ids: impl IntoIterator<Item = ReplicaId>,
        request: Request,
        timeout: Duration,
    ) -> Call<'_> {
        let now = self.read_time();
        let replica_ids: Vec<_> = replica_ids.into_iter().collect();
        // Epoch changes carry their own signatures, so any server may supply them.
        let accepts_any_key = matches!(request, Request::GetEpochChanges { .. });
        Call {
            transport: self,
            lane,
            channel: self.open_channel(lane, replica_ids.clone(), accepts_any_key),
            request: Arc::new(request),
            schedule: RetrySchedule::new(now, replica_ids.clone()),
            replica_ids,
            timeout,
            deadline: now + timeout,
            extends_deadline: false,
            is_hedged: false,
            progress: CallProgress::default(),
            start_time: now,
            next_sample_time: now + PROGRESS_INTERVAL,
        }
    }
}

impl Call<'_> {
    /// With `extends_deadline`, the timeout restarts while the answers arrive over a slow link.
    pub(crate) fn with_deadline_extension(mut self, extends_deadline: bool) -> Self {
        self.extends_deadline = extends_deadline;
        self
    }

    /// Returns the bundle that authenticated all replies since the last [`CallEvent::EpochChanged`].
    pub(crate) fn get_trust_bundle(&self) -> &TrustBundle {
        &self.channel.trust_bundle
    }

    pub(crate) async fn receive_event(&mut self) -> Result<CallEvent, TimeoutDetails> {
        let mut now = self.transport.read_time();
        while now < self.deadline {
            if now >= self.next_sample_time {
                self.sample_progress(now);
            }
            while let Some(replica_id) = self.schedule.poll_transmit(now) {
                if self.should_defer_request(now, replica_id) {
                    self.schedule
                        .defer_send(replica_id, now + PROGRESS_INTERVAL);
                    continue;
                }
                if self.channel.send_request(replica_id, &self.request) {
                    self.progress
                        .record_request(replica_id, &self.channel.trust_bundle);
                }
                self.schedule
                    .complete_send(now, replica_id, RESEND_INTERVAL);
            }
            let wake_time = self
                .schedule
                .poll_timeout(self.deadline.min(self.next_sample_time));
            let event = self.channel.receive_event(wake_time).await;
            now = self.transport.read_time();
            match event {
                ChannelEvent::Timeout => {}
                ChannelEvent::EpochChanged => {
                    self.schedule = RetrySchedule::new(now, self.replica_ids.clone());
                    (self.progress, self.start_time) = (CallProgress::default(), now);
                    return Ok(CallEvent::EpochChanged);
                }
                ChannelEvent::Connected(replica_id) => {
                    self.progress.complete_request(replica_id);
                    self.schedule.set_send_time(replica_id, now);
                }
                ChannelEvent::Response(replica_id, response) => {
                    self.schedule.handle_response(now, replica_id, &response);
                    self.progress.complete_request(replica_id);
                    if matches!(*response, Response::Answer(_)) {
                        self.progress.record_answer(replica_id);
                    }
                    let send_time = self.schedule.get_last_send_time(replica_id);
                    return Ok(CallEvent::Reply(Box::new(Reply {
                        replica_id,
                        response: *response,
                        round_trip: now.saturating_duration_since(send_time),
                    })));
                }
            }
        }
        Err(self.channel.describe_timeout(self.timeout))
    }

    fn should_defer_request(&self, now: MonotonicTime, replica_id: ReplicaId) -> bool {
        let bundle = self.get_trust_bundle();
        if self.is_hedged {
            let preferred_ids = self.replica_ids.iter().take_while(|&&id| id != replica_id);
            let delay_count = preferred_ids.skip(bundle.get_fault_count_max()).count();
            let transfer_time = self.progress.find_transfer_time(bundle);
            if now < self.start_time + HEDGE_DELAY * delay_count as u32
                || transfer_time.is_some_and(|time| now < time + RESEND_INTERVAL)
            {
                return true;
            }
        }
        self.progress.should_defer_request(now, replica_id, bundle)
    }

    fn sample_progress(&mut self, now: MonotonicTime) {
        self.next_sample_time = now + PROGRESS_INTERVAL;
        let bundle = &self.channel.trust_bundle;
        for replica_id in bundle.iter_replica_ids() {
            let time = self.transport.poll_progress_time(replica_id);
            if let Some(time) = time.filter(|&time| time > self.start_time) {
                self.progress.record_progress(replica_id, time);
            }
        }
        if self.is_hedged
            && let Some(time) = self.progress.find_slow_link_time(bundle)
        {
            let stall_timeout = self.timeout.max(STALL_TIMEOUT_MIN);
            self.deadline = self.deadline.max(time + stall_timeout);
        }
        // The transfers on the general lane fill the link's queue, which delays and drops packets.
        if matches!(self.lane, Lane::Status)
            && let Some(time) = self.progress.find_slow_link_time(bundle)
        {
            let time_max = self.start_time + self.timeout * STATUS_TIMEOUT_COUNT_MAX;
            self.deadline = self.deadline.max(time.min(time_max) + self.timeout);
        }
        let is_connected = |&replica_id: &ReplicaId| {
            let connection = self.transport.get_connection(replica_id, Lane::General);
            connection.get_peer_key().is_ok()
        };
        self.progress.connected_ids = self
            .replica_ids
            .iter()
            .copied()
            .filter(is_connected)
            .collect();
        let progress_time = self.progress.find_progress_time(&self.replica_ids, bundle);
        if self.extends_deadline
            && let Some(time) = progress_time.max(self.progress.find_congestion_time(bundle))
        {
            self.deadline = self.deadline.max(time + self.timeout);
        }
    }

    /// Describes the connection error or the last response of an addressed replica.
    pub(crate) fn describe_replica(&self, replica_id: ReplicaId) -> String {
        self.channel.describe_replica(replica_id)
    }
}
