//! Carries the messages of one request ID to and from a set of replicas.
//!
//! Replicas are served independently, so a slow or flooding one never delays the others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use qlease_core::{Epoch, MonotonicTime, ReplicaId, TrustBundle, codec};
use qlease_registry::{ClientRequest, Request, Response};
use tokio::sync::{Notify, watch};
use tokio::time::sleep_until;

use super::{Lane, Transport};
use crate::TimeoutDetails;

/// Most characters of a replica's text that an error message quotes.
const QUOTED_CHARACTER_COUNT_MAX: usize = 200;
/// Unread events of one kind per request and replica. A correct replica sends at most two responses
/// for each attempt; further ones are dropped and requested again.
const EVENT_COUNT_MAX: usize = 4;

#[derive(Debug)]
pub(crate) enum ChannelEvent {
    /// The time that the caller gave has come.
    Timeout,
    /// The channel restarted with a newer trust bundle, and dropped its unsent requests.
    EpochChanged,
    Connected(ReplicaId),
    Response(ReplicaId, Box<Response>),
}

/// What the connections report to one channel.
#[derive(Debug, Default)]
pub(super) struct EventQueue {
    events: Mutex<VecDeque<ChannelEvent>>,
    event_queued: Notify,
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
    events: Arc<EventQueue>,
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
            events: Arc::default(),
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
    /// Takes a new request ID, and drops the unsent requests and the responses of the previous one.
    pub(crate) fn start_request(&mut self) {
        let request_id = self
            .transport
            .next_request_id
            .fetch_add(1, Ordering::Relaxed);
        (self.last_request, self.events) = Default::default();
        for (&replica_id, description) in &mut self.last_responses {
            *description = "no response".into();
            let identity_key = &self.trust_bundle.replicas[usize::from(replica_id.0)].identity_key;
            let expected_key = (!self.accepts_any_key).then(|| identity_key.clone());
            let connection = self.transport.get_connection(replica_id, self.lane);
            connection.unregister_request(self.request_id);
            connection.register_request(request_id, expected_key, Arc::clone(&self.events));
        }
        self.request_id = request_id;
    }

    /// Queues `request`, or returns false without an authenticated connection to `replica_id`.
    pub(crate) fn send_request(&mut self, replica_id: ReplicaId, request: &Arc<Request>) -> bool {
        self.last_request
            .take_if(|(last, _)| !Arc::ptr_eq(last, request));
        let (_, frame) = self.last_request.get_or_insert_with(|| {
            let message = ClientRequest {
                id: self.request_id,
                request: Request::clone(request),
            };
            (Arc::clone(request), codec::encode(&message).into())
        });
        let connection = self.transport.get_connection(replica_id, self.lane);
        let is_queued = connection.queue_frame(self.request_id, frame.clone());
        if !is_queued && connection.get_peer_key().is_ok() {
            self.transport.epoch_hint.notify_one();
        }
        is_queued
    }

    pub(crate) async fn receive_event(&mut self, wake_time: MonotonicTime) -> ChannelEvent {
        if self.transport.read_time() >= wake_time {
            return ChannelEvent::Timeout;
        }
        tokio::select! {
            biased;
            Ok(()) = self.bundle_updates.changed() => {
                self.trust_bundle = Arc::clone(&self.bundle_updates.borrow_and_update());
                self.start_request();
                ChannelEvent::EpochChanged
            }
            event = self.events.pop_event() => {
                if let ChannelEvent::Response(replica_id, response) = &event {
                    if get_response_epoch(response) > Some(self.trust_bundle.epoch) {
                        self.transport.epoch_hint.notify_one();
                    }
                    self.last_responses.insert(*replica_id, describe_response(response));
                }
                event
            }
            () = sleep_until(self.transport.to_instant(wake_time)) => ChannelEvent::Timeout,
        }
    }

    /// Describes the connection error or the last response of an addressed replica.
    pub(crate) fn describe_replica(&self, replica_id: ReplicaId) -> String {
        let index = usize::from(replica_id.0);
        match self.transport.get_connection(replica_id, self.lane).get_peer_key() {
            Err(cause) => cause,
            Ok(key) if key != self.trust_bundle.replicas[index].identity_key => {
                "identity key differs from the trust bundle; check replica_addresses and trust_bundle_file".into()
            }
            Ok(_) => self.last_responses[&replica_id].clone(),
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
}

impl Drop for RequestChannel<'_> {
    fn drop(&mut self) {
        for &replica_id in self.last_responses.keys() {
            let connection = self.transport.get_connection(replica_id, self.lane);
            connection.unregister_request(self.request_id);
        }
    }
}

impl EventQueue {
    pub(super) fn push_event(&self, event: ChannelEvent) {
        use ChannelEvent::{Connected, Response};
        let mut events = self.lock_events();
        let similar_events = events.iter().filter(|queued| match (queued, &event) {
            (Connected(left), Connected(right)) | (Response(left, _), Response(right, _)) => {
                left == right
            }
            _ => false,
        });
        if similar_events.count() < EVENT_COUNT_MAX {
            events.push_back(event);
            self.event_queued.notify_one();
        }
    }

    async fn pop_event(&self) -> ChannelEvent {
        loop {
            if let Some(event) = self.lock_events().pop_front() {
                return event;
            }
            self.event_queued.notified().await;
        }
    }

    fn lock_events(&self) -> MutexGuard<'_, VecDeque<ChannelEvent>> {
        self.events.lock().unwrap_or_else(PoisonError::into_inner)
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
        Response::Pruned(_) => "has pruned the decision".into(),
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
        | Response::BackupReported
        | Response::Refusals(_)
        | Response::ZoneTable(_)
        | Response::SiteMap(_)
        | Response::StatePage(..)
        | Response::SignedDirectory(_)
        | Response::DepartureSignature(_)
        | Response::ItineraryHashes(_)
        | Response::MoveDocument(_)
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
