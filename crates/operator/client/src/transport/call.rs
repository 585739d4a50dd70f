//! One read, repeated to a set of replicas until the caller has enough responses.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId, TrustBundle};
use qlease_registry::{Request, Response};

use super::channel::{ChannelEvent, RequestChannel};
use super::{Lane, Transport};
use crate::TimeoutDetails;
use crate::retry::{RESEND_INTERVAL, RetrySchedule};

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
    channel: RequestChannel<'a>,
    request: Arc<Request>,
    replica_ids: Vec<ReplicaId>,
    schedule: RetrySchedule,
    timeout: Duration,
    deadline: MonotonicTime,
}

impl Transport {
    /// Starts sending `request` to all replicas.
    pub(crate) fn call_all(&self, request: Request, timeout: Duration) -> Call<'_> {
        let replica_ids = self.trust_bundle.borrow().iter_replica_ids();
        self.call_replicas(replica_ids, request, timeout)
    }

    /// Starts sending `request` to `replica_ids`.
    pub(crate) fn call_replicas(
        &self,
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
            channel: self.open_channel(Lane::General, replica_ids.clone(), accepts_any_key),
            request: Arc::new(request),
            schedule: RetrySchedule::new(now, replica_ids.clone()),
            replica_ids,
            timeout,
            deadline: now + timeout,
        }
    }
}

impl Call<'_> {
    /// Returns the bundle that authenticated all replies since the last [`CallEvent::EpochChanged`].
    pub(crate) fn get_trust_bundle(&self) -> &TrustBundle {
        &self.channel.trust_bundle
    }

    pub(crate) async fn receive_event(&mut self) -> Result<CallEvent, TimeoutDetails> {
        let mut now = self.transport.read_time();
        while now < self.deadline {
            while let Some(replica_id) = self.schedule.poll_transmit(now) {
                self.channel.send_request(replica_id, &self.request);
                self.schedule
                    .complete_send(now, replica_id, RESEND_INTERVAL);
            }
            let event = self
                .channel
                .receive_event(self.schedule.poll_timeout(self.deadline))
                .await;
            now = self.transport.read_time();
            match event {
                ChannelEvent::Timeout => {}
                ChannelEvent::EpochChanged => {
                    self.schedule = RetrySchedule::new(now, self.replica_ids.clone());
                    return Ok(CallEvent::EpochChanged);
                }
                ChannelEvent::Connected(replica_id) => self.schedule.set_send_time(replica_id, now),
                ChannelEvent::Response(replica_id, response) => {
                    self.schedule.handle_response(now, replica_id, &response);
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

    /// Describes the connection error or the last response of an addressed replica.
    pub(crate) fn describe_replica(&self, replica_id: ReplicaId) -> String {
        self.channel.describe_replica(replica_id)
    }
}
