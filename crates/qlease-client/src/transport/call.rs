//! One request, repeated to a set of replicas until the caller has enough responses.
//!
//! Replicas are served independently, so a slow or flooding one never delays the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, SelectAll, StreamExt};
use qlease_core::{Epoch, PublicKey, ReplicaId, TrustBundle, codec};
use qlease_registry::{ClientRequest, Request, Response};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::Transport;
use super::connection::{ConnectionState, KeyedResponse, ReplicaConnection};
use crate::TimeoutDetails;

/// Interval at which a request without a final response is repeated. It restores a decision that a
/// replica dropped from a full queue.
const RESEND_INTERVAL: Duration = Duration::from_secs(3);
/// First delay before a replica is asked again after an inconclusive response. It exceeds the
/// round trip of a wide-area link, so that a healthy cluster is asked once.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
/// The retry delay doubles up to this value, which adds to the recovery time after an outage.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(400);
/// Most characters of a replica's text that an error message quotes.
const QUOTED_CHARACTER_COUNT_MAX: usize = 200;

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
    request_id: u64,
    frame: Bytes,
    /// Epoch changes carry their own signatures, so any server may supply them.
    accepts_any_key: bool,
    timeout: Duration,
    deadline: Instant,
    trust_bundle: Arc<TrustBundle>,
    bundle_updates: watch::Receiver<Arc<TrustBundle>>,
    replies: SelectAll<BoxStream<'static, Box<Reply>>>,
    /// The addressed replicas, each with a description of its last response.
    last_responses: BTreeMap<ReplicaId, String>,
}

impl Transport {
    /// Starts sending `request` to all replicas.
    pub(crate) fn call_all(&self, request: Request, timeout: Duration) -> Call<'_> {
        let replica_ids = self.trust_bundle.borrow().replica_ids();
        self.call_replicas(replica_ids, request, timeout)
    }

    /// Starts sending `request` to `replica_ids`.
    pub(crate) fn call_replicas(
        &self,
        replica_ids: impl IntoIterator<Item = ReplicaId>,
        request: Request,
        timeout: Duration,
    ) -> Call<'_> {
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let mut bundle_updates = self.trust_bundle.subscribe();
        let trust_bundle = Arc::clone(&bundle_updates.borrow_and_update());
        let mut call = Call {
            transport: self,
            request_id: id,
            accepts_any_key: matches!(request, Request::GetEpochChanges { .. }),
            frame: codec::encode(&ClientRequest { id, request }).into(),
            timeout,
            deadline: Instant::now() + timeout,
            trust_bundle,
            bundle_updates,
            replies: SelectAll::new(),
            last_responses: replica_ids
                .into_iter()
                .map(|id| (id, "no response".into()))
                .collect(),
        };
        call.start_exchanges();
        call
    }
}

impl Call<'_> {
    /// Returns the bundle that authenticated all replies since the last [`CallEvent::EpochChanged`].
    pub(crate) fn trust_bundle(&self) -> &TrustBundle {
        &self.trust_bundle
    }

    pub(crate) async fn receive_event(&mut self) -> Result<CallEvent, TimeoutDetails> {
        tokio::select! {
            biased;
            () = sleep_until(self.deadline) => Err(self.describe_timeout()),
            Ok(()) = self.bundle_updates.changed() => {
                self.trust_bundle = Arc::clone(&self.bundle_updates.borrow_and_update());
                self.start_exchanges();
                Ok(CallEvent::EpochChanged)
            }
            Some(reply) = self.replies.next() => {
                if get_response_epoch(&reply.response) > Some(self.trust_bundle.epoch) {
                    self.transport.epoch_hint.notify_one();
                }
                self.last_responses.insert(reply.replica_id, describe_response(&reply.response));
                Ok(CallEvent::Reply(reply))
            }
        }
    }

    /// Describes the connection error or the last response of an addressed replica.
    pub(crate) fn describe_replica(&self, replica_id: ReplicaId) -> String {
        let index = usize::from(replica_id.0);
        match &*self.transport.connections[index].state.borrow() {
            ConnectionState::Disconnected(cause) => cause.clone(),
            ConnectionState::Connected(key) if *key != self.trust_bundle.replicas[index].identity_key => {
                "identity key differs from the trust bundle; check replica_addresses and trust_bundle_file".into()
            }
            ConnectionState::Connected(_) => self.last_responses[&replica_id].clone(),
        }
    }

    pub(crate) fn describe_timeout(&self) -> TimeoutDetails {
        let mut replicas_by_state: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &replica_id in self.last_responses.keys() {
            replicas_by_state
                .entry(self.describe_replica(replica_id))
                .or_default()
                .push(replica_id);
        }
        TimeoutDetails {
            timeout: self.timeout,
            replicas_by_state,
        }
    }

    fn start_exchanges(&mut self) {
        self.replies.clear();
        for &replica_id in self.last_responses.keys() {
            let index = usize::from(replica_id.0);
            let connection = Arc::clone(&self.transport.connections[index]);
            let identity_key = &self.trust_bundle.replicas[index].identity_key;
            let exchange = Exchange {
                replica_id,
                expected_key: (!self.accepts_any_key).then(|| identity_key.clone()),
                request_id: self.request_id,
                frame: self.frame.clone(),
                responses: connection.register_request(self.request_id),
                state: connection.state.subscribe(),
                connection,
                epoch_hint: Arc::clone(&self.transport.epoch_hint),
                last_send_time: Instant::now(),
                next_send_time: Instant::now(),
                retry_delay: RETRY_DELAY_MIN,
            };
            let replies = stream::unfold(exchange, |mut exchange| async move {
                Some((Box::new(exchange.receive_reply().await), exchange))
            });
            self.replies.push(replies.boxed());
        }
    }
}

/// The part of a call that concerns one replica.
struct Exchange {
    replica_id: ReplicaId,
    expected_key: Option<PublicKey>,
    request_id: u64,
    frame: Bytes,
    connection: Arc<ReplicaConnection>,
    responses: mpsc::Receiver<KeyedResponse>,
    state: watch::Receiver<ConnectionState>,
    epoch_hint: Arc<Notify>,
    last_send_time: Instant,
    next_send_time: Instant,
    retry_delay: Duration,
}

impl Exchange {
    async fn receive_reply(&mut self) -> Reply {
        loop {
            tokio::select! {
                Some((peer_key, response)) = self.responses.recv() => {
                    if self.accepts_key(&peer_key) {
                        self.schedule_retry(&response);
                        return Reply { replica_id: self.replica_id, response, round_trip: self.last_send_time.elapsed() };
                    }
                }
                Ok(()) = self.state.changed() => self.send_request().await,
                () = sleep_until(self.next_send_time) => self.send_request().await,
            }
        }
    }

    async fn send_request(&mut self) {
        let state = self.state.borrow_and_update().clone();
        match state {
            ConnectionState::Connected(peer_key) if self.accepts_key(&peer_key) => {
                // An error means a disconnection, after which the state change repeats the request.
                let _ = self.connection.link.send(self.frame.clone()).await;
            }
            ConnectionState::Connected(_) => self.epoch_hint.notify_one(),
            ConnectionState::Disconnected(_) => {}
        }
        self.last_send_time = Instant::now();
        self.next_send_time = self.last_send_time + RESEND_INTERVAL;
    }

    fn schedule_retry(&mut self, response: &Response) {
        if !matches!(
            response,
            Response::Committed(_) | Response::Receipt(_) | Response::Status(_)
        ) {
            self.next_send_time = Instant::now() + self.retry_delay;
            self.retry_delay = (self.retry_delay * 2).min(RETRY_DELAY_MAX);
        }
    }

    fn accepts_key(&self, peer_key: &PublicKey) -> bool {
        self.expected_key
            .as_ref()
            .is_none_or(|expected_key| expected_key == peer_key)
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.connection.unregister_request(self.request_id);
    }
}

fn get_response_epoch(response: &Response) -> Option<Epoch> {
    match response {
        Response::Committed(record) => Some(record.epoch),
        Response::Receipt(receipt) => Some(receipt.record.epoch),
        Response::Answer(answer) => Some(answer.epoch),
        Response::Status(status) => Some(status.epoch),
        _ => None,
    }
}

fn describe_response(response: &Response) -> String {
    let text = match response {
        Response::Committed(_) => "committed without a receipt".into(),
        Response::Receipt(_) => "sent a receipt".into(),
        Response::Rejected(rejection) => format!("rejected ({rejection})"),
        Response::UnknownDecision => "has not applied the decision".into(),
        Response::Answer(answer) => format!(
            "answered at height {} of epoch {}",
            answer.height, answer.epoch
        ),
        Response::Status(_) | Response::EpochChanges(_) | Response::OperatorKeys(_) => {
            "answered".into()
        }
        Response::Unavailable(cause) => format!("unavailable ({cause})"),
    };
    sanitize_text(&text)
}

/// Truncates text that a faulty replica may have chosen, and removes its control characters.
pub(crate) fn sanitize_text(text: &str) -> String {
    text.chars()
        .filter(|character| !character.is_control())
        .take(QUOTED_CHARACTER_COUNT_MAX)
        .collect()
}
