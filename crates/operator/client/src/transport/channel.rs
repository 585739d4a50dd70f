//! Carries the messages of one request ID to and from a set of replicas.
//!
//! Replicas are served independently, so a slow or flooding one never delays the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, SelectAll, StreamExt};
use qlease_core::{Epoch, MonotonicTime, PublicKey, ReplicaId, TrustBundle, codec};
use qlease_registry::{ClientRequest, Request, Response};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep_until;

use super::connection::{ConnectionState, KeyedResponse, ReplicaConnection};
use super::{Lane, Transport};
use crate::TimeoutDetails;

/// Most characters of a replica's text that an error message quotes.
const QUOTED_CHARACTER_COUNT_MAX: usize = 200;

pub(crate) enum ChannelEvent {
    /// The time that the caller gave has come.
    Timeout,
    /// The channel restarted with a newer trust bundle, and dropped the sends in progress.
    EpochChanged,
    Connected(ReplicaId),
    /// A send has ended, and whether the request was written to an authenticated connection.
    SendResult(ReplicaId, bool),
    Response(ReplicaId, Box<Response>),
}

/// Dropping the channel releases its request ID.
pub(crate) struct RequestChannel<'a> {
    transport: &'a Transport,
    lane: Lane,
    request_id: u64,
    accepts_any_key: bool,
    /// The last request with its encoding, which all replicas share.
    last_request: Option<(Arc<Request>, Bytes)>,
    /// The bundle that authenticated all responses since the last [`ChannelEvent::EpochChanged`].
    pub(crate) trust_bundle: Arc<TrustBundle>,
    bundle_updates: watch::Receiver<Arc<TrustBundle>>,
    frame_senders: BTreeMap<ReplicaId, watch::Sender<Bytes>>,
    events: SelectAll<BoxStream<'static, ChannelEvent>>,
    /// The addressed replicas, each with a description of its last response.
    last_responses: BTreeMap<ReplicaId, String>,
}

impl Transport {
    /// Opens a channel to `replica_ids`. Unless `accepts_any_key`, it uses only connections to the
    /// identity keys of the trust bundle.
    pub(crate) fn open_channel(
        &self,
        lane: Lane,
        replica_ids: impl IntoIterator<Item = ReplicaId>,
        accepts_any_key: bool,
    ) -> RequestChannel<'_> {
        let mut bundle_updates = self.trust_bundle.subscribe();
        let trust_bundle = Arc::clone(&bundle_updates.borrow_and_update());
        let mut channel = RequestChannel {
            transport: self,
            lane,
            request_id: 0,
            accepts_any_key,
            last_request: None,
            trust_bundle,
            bundle_updates,
            frame_senders: BTreeMap::new(),
            events: SelectAll::new(),
            last_responses: replica_ids
                .into_iter()
                .map(|id| (id, String::new()))
                .collect(),
        };
        channel.start_request();
        channel
    }
}

impl RequestChannel<'_> {
    /// Takes a new request ID, and drops the sends and responses of the previous one.
    pub(crate) fn start_request(&mut self) {
        self.request_id = self
            .transport
            .next_request_id
            .fetch_add(1, Ordering::Relaxed);
        self.last_request = None;
        for description in self.last_responses.values_mut() {
            *description = "no response".into();
        }
        self.start_exchanges();
    }

    /// Starts sending `request`. The previous send to `replica_id` must have ended.
    pub(crate) fn send_request(&mut self, replica_id: ReplicaId, request: &Arc<Request>) {
        self.last_request
            .take_if(|(last, _)| !Arc::ptr_eq(last, request));
        let (_, frame) = self.last_request.get_or_insert_with(|| {
            let message = ClientRequest {
                id: self.request_id,
                request: Request::clone(request),
            };
            (Arc::clone(request), codec::encode(&message).into())
        });
        self.frame_senders[&replica_id].send_replace(frame.clone());
    }

    pub(crate) async fn receive_event(&mut self, wake_time: MonotonicTime) -> ChannelEvent {
        let wake_instant = self.transport.to_instant(wake_time);
        tokio::select! {
            biased;
            () = sleep_until(wake_instant) => ChannelEvent::Timeout,
            Ok(()) = self.bundle_updates.changed() => {
                self.trust_bundle = Arc::clone(&self.bundle_updates.borrow_and_update());
                self.start_exchanges();
                ChannelEvent::EpochChanged
            }
            Some(event) = self.events.next() => {
                if let ChannelEvent::Response(replica_id, response) = &event {
                    if get_response_epoch(response) > Some(self.trust_bundle.epoch) {
                        self.transport.epoch_hint.notify_one();
                    }
                    self.last_responses.insert(*replica_id, describe_response(response));
                }
                event
            }
        }
    }

    /// Describes the connection error or the last response of an addressed replica.
    pub(crate) fn describe_replica(&self, replica_id: ReplicaId) -> String {
        let index = usize::from(replica_id.0);
        match &*self.transport.get_connection(replica_id, self.lane).state.borrow() {
            ConnectionState::Disconnected(cause) => cause.clone(),
            ConnectionState::Connected(key) if *key != self.trust_bundle.replicas[index].identity_key => {
                "identity key differs from the trust bundle; check replica_addresses and trust_bundle_file".into()
            }
            ConnectionState::Connected(_) => self.last_responses[&replica_id].clone(),
        }
    }

    pub(crate) fn describe_timeout(&self, timeout: Duration) -> TimeoutDetails {
        let mut replicas_by_state: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &replica_id in self.last_responses.keys() {
            replicas_by_state
                .entry(self.describe_replica(replica_id))
                .or_default()
                .push(replica_id);
        }
        TimeoutDetails {
            timeout,
            replicas_by_state,
        }
    }

    fn start_exchanges(&mut self) {
        self.events.clear();
        for &replica_id in self.last_responses.keys() {
            let index = usize::from(replica_id.0);
            let connection = Arc::clone(self.transport.get_connection(replica_id, self.lane));
            let identity_key = &self.trust_bundle.replicas[index].identity_key;
            let (frame_sender, frames) = watch::channel(Bytes::new());
            self.frame_senders.insert(replica_id, frame_sender);
            let exchange = Exchange {
                replica_id,
                expected_key: (!self.accepts_any_key).then(|| identity_key.clone()),
                request_id: self.request_id,
                frames,
                responses: connection.register_request(self.request_id),
                state: connection.state.subscribe(),
                connection,
                epoch_hint: Arc::clone(&self.transport.epoch_hint),
            };
            let events = stream::unfold(exchange, |mut exchange| async move {
                Some((exchange.receive_event().await, exchange))
            });
            self.events.push(events.boxed());
        }
    }
}

/// The part of a channel that concerns one replica.
struct Exchange {
    replica_id: ReplicaId,
    expected_key: Option<PublicKey>,
    request_id: u64,
    frames: watch::Receiver<Bytes>,
    connection: Arc<ReplicaConnection>,
    responses: mpsc::Receiver<KeyedResponse>,
    state: watch::Receiver<ConnectionState>,
    epoch_hint: Arc<Notify>,
}

impl Exchange {
    async fn receive_event(&mut self) -> ChannelEvent {
        loop {
            tokio::select! {
                biased;
                Ok(()) = self.frames.changed() => {
                    return ChannelEvent::SendResult(self.replica_id, self.send_frame().await);
                }
                Ok(()) = self.state.changed() => {
                    if matches!(*self.state.borrow_and_update(), ConnectionState::Connected(_)) {
                        return ChannelEvent::Connected(self.replica_id);
                    }
                }
                Some((peer_key, response)) = self.responses.recv() => {
                    if self.accepts_key(&peer_key) {
                        return ChannelEvent::Response(self.replica_id, Box::new(response));
                    }
                }
            }
        }
    }

    async fn send_frame(&mut self) -> bool {
        let frame = self.frames.borrow_and_update().clone();
        let state = self.state.borrow().clone();
        match state {
            ConnectionState::Connected(peer_key) if self.accepts_key(&peer_key) => {
                // After an unreported change, the caller repeats its request on the new connection.
                !self.state.has_changed().unwrap_or(false)
                    && self.connection.link.send(frame).await.is_ok()
            }
            ConnectionState::Connected(_) => {
                self.epoch_hint.notify_one();
                false
            }
            ConnectionState::Disconnected(_) => false,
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
        Response::Receipt(_) | Response::ReceiptBatch(_) => "sent a receipt".into(),
        Response::Rejected(rejection) => format!("rejected ({rejection})"),
        Response::UnknownDecision => "has not applied the decision".into(),
        Response::Answer(answer) => format!(
            "answered at height {} of epoch {}",
            answer.height, answer.epoch
        ),
        Response::Status(_)
        | Response::EpochChanges(_)
        | Response::OperatorKeys(_)
        | Response::SiteGatewayKeys(_)
        | Response::DiskUsage(_)
        | Response::ZoneTable(_)
        | Response::SignedDirectory(_)
        | Response::Subscriptions(_) => "answered".into(),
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
