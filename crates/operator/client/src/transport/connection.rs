//! The connection to one replica, shared by all requests.
//!
//! The link accepts any server key, because the replica may have been replaced since the client's
//! epoch (R11). Each request names the key with which it exchanges frames.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use qlease_core::{PublicKey, ReplicaId, codec};
use qlease_net::{
    BULK_FRAME_SIZE_MIN, Endpoint, FrameSender, Identity, Link, LinkConfig, LinkEvent,
    ProgressMonitor, Protocol, ServerKey,
};
use qlease_registry::{ClientResponse, RESPONSE_SIZE_MAX};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::channel::{ChannelEvent, EventQueue};

/// Capacity of the link's queue in bytes. Further frames wait in [`ConnectionState::outbox`].
const SEND_QUEUE_SIZE: usize = 2 * BULK_FRAME_SIZE_MIN;
/// Undecoded frames per replica. It bounds what a flooding replica can make the client hold.
const EVENT_QUEUE_LENGTH: usize = 8;
/// How often a link whose server has an unexpected key is opened again. A replaced replica may keep
/// running after its host name has moved to its successor.
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct ReplicaConnection {
    replica_id: ReplicaId,
    pub(crate) address: String,
    state: Mutex<ConnectionState>,
    frame_queued: Notify,
    request_registered: Notify,
}

#[derive(Debug)]
struct ConnectionState {
    /// The key that the server proved and the queue to it, or why there is no connection.
    peer: Result<(PublicKey, FrameSender), String>,
    progress: ProgressMonitor,
    /// The key that the latest request with a key expected.
    expected_key: Option<PublicKey>,
    requests: BTreeMap<u64, Registration>,
    /// Unsent frames by [`Registration::is_bulk`], request ID and frame index. Every replica thus
    /// receives a backlog in the same order, and a small request waits for at most one bulk frame.
    outbox: BTreeMap<(bool, u64, u64), Bytes>,
}

#[derive(Debug)]
struct Registration {
    /// `None` accepts any key.
    expected_key: Option<PublicKey>,
    events: Arc<EventQueue>,
    is_bulk: bool,
    frame_count: u64,
}

impl ReplicaConnection {
    pub(super) fn spawn(
        replica_id: ReplicaId,
        connects_on_demand: bool,
        address: String,
        identity: Identity,
        tasks: &mut JoinSet<()>,
    ) -> Arc<Self> {
        let endpoint = Endpoint {
            address: address.clone(),
            protocol: Protocol::Client,
            server_key: ServerKey::Unverified,
            identity: Some(identity),
        };
        let state = ConnectionState {
            peer: Err("connection attempt in progress".into()),
            progress: ProgressMonitor::default(),
            expected_key: None,
            requests: BTreeMap::new(),
            outbox: BTreeMap::new(),
        };
        let connection = Arc::new(Self {
            replica_id,
            address,
            state: state.into(),
            frame_queued: Notify::new(),
            request_registered: Notify::new(),
        });
        tasks.spawn(Arc::clone(&connection).run_link(endpoint, connects_on_demand));
        tasks.spawn(Arc::clone(&connection).drain_outbox());
        connection
    }

    /// Returns the key that the server proved, or why there is no connection.
    pub(super) fn get_peer_key(&self) -> Result<PublicKey, String> {
        self.lock_state().peer.clone().map(|(key, _)| key)
    }

    /// Returns when a partial frame last advanced in either direction.
    pub(super) fn poll_progress_time(&self) -> Option<Instant> {
        let progress = &self.lock_state().progress;
        progress
            .poll_progress_time()
            .max(progress.poll_send_progress_time())
    }

    pub(super) fn register_request(
        &self,
        request_id: u64,
        expected_key: Option<PublicKey>,
        events: Arc<EventQueue>,
    ) {
        let mut state = self.lock_state();
        if expected_key.is_some() {
            state.expected_key.clone_from(&expected_key);
        }
        let registration = Registration {
            expected_key,
            events,
            is_bulk: false,
            frame_count: 0,
        };
        state.requests.insert(request_id, registration);
        self.request_registered.notify_one();
    }

    /// Also discards the unsent frames of the request.
    pub(super) fn unregister_request(&self, request_id: u64) {
        let mut state = self.lock_state();
        state.requests.remove(&request_id);
        for is_bulk in [false, true] {
            let range = (is_bulk, request_id, 0)..=(is_bulk, request_id, u64::MAX);
            state.outbox.extract_if(range, |_, _| true).for_each(drop);
        }
    }

    /// Queues `frame`, or returns false without a connection to the key that the request expects.
    pub(super) fn queue_frame(&self, request_id: u64, frame: Bytes) -> bool {
        let state = &mut *self.lock_state();
        if let Ok((peer_key, _)) = &state.peer
            && let Some(request) = state.requests.get_mut(&request_id)
            && request.accepts_key(peer_key)
        {
            request.is_bulk |= frame.len() >= BULK_FRAME_SIZE_MIN;
            request.frame_count += 1;
            state
                .outbox
                .insert((request.is_bulk, request_id, request.frame_count), frame);
            self.frame_queued.notify_one();
            return true;
        }
        false
    }

    async fn drain_outbox(self: Arc<Self>) {
        loop {
            match self.send_next_frame() {
                Some(sender) => sender.wait_for_space().await,
                None => self.frame_queued.notified().await,
            }
        }
    }

    fn send_next_frame(&self) -> Option<FrameSender> {
        let state = &mut *self.lock_state();
        let (_, sender) = state.peer.as_ref().ok()?;
        // Requests are repeated on the next connection.
        sender.try_send(state.outbox.pop_first()?.1).ok()?;
        Some(sender.clone())
    }

    async fn run_link(self: Arc<Self>, endpoint: Endpoint, connects_on_demand: bool) {
        if connects_on_demand {
            self.request_registered.notified().await;
        }
        loop {
            tokio::select! {
                () = self.handle_link_events(endpoint.clone()) => return,
                () = self.wait_for_unexpected_key() => {}
            }
            self.set_peer(Err("server's key is not the replica's identity key".into()));
        }
    }

    async fn wait_for_unexpected_key(&self) {
        loop {
            sleep(KEY_CHECK_INTERVAL).await;
            let state = self.lock_state();
            if let (Ok((peer_key, _)), Some(expected_key)) = (&state.peer, &state.expected_key)
                && peer_key != expected_key
            {
                return;
            }
        }
    }

    async fn handle_link_events(&self, endpoint: Endpoint) {
        let config = LinkConfig {
            endpoint,
            max_frame_bytes: RESPONSE_SIZE_MAX,
            max_queue_bytes: SEND_QUEUE_SIZE,
        };
        let (event_sender, mut events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let link = Link::spawn(config, (), event_sender);
        self.lock_state().progress = link.get_progress_monitor().clone();
        while let Some(((), event)) = events.recv().await {
            match event {
                LinkEvent::Connected {
                    peer_key, sender, ..
                } => self.set_peer(Ok((peer_key, sender))),
                LinkEvent::Disconnected(error) => self.set_peer(Err(error.to_string())),
                LinkEvent::Frame(frame) => match codec::decode(&frame, RESPONSE_SIZE_MAX) {
                    Ok(response) => self.dispatch_response(response),
                    Err(error) => {
                        tracing::debug!(address = self.address, %error, "invalid response")
                    }
                },
            }
        }
    }

    fn set_peer(&self, peer: Result<(PublicKey, FrameSender), String>) {
        let mut state = self.lock_state();
        state.outbox.clear();
        state.peer = peer;
        for request in state.requests.values().filter(|_| state.peer.is_ok()) {
            request
                .events
                .push_event(ChannelEvent::Connected(self.replica_id));
        }
    }

    fn dispatch_response(&self, response: ClientResponse) {
        for ClientResponse { id, response } in response.split_batch() {
            let state = self.lock_state();
            if let Ok((peer_key, _)) = &state.peer
                && let Some(request) = state.requests.get(&id)
                && request.accepts_key(peer_key)
            {
                let event = ChannelEvent::Response(self.replica_id, Box::new(response));
                request.events.push_event(event);
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, ConnectionState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Registration {
    fn accepts_key(&self, peer_key: &PublicKey) -> bool {
        self.expected_key.as_ref().is_none_or(|key| key == peer_key)
    }
}

#[cfg(test)]
mod tests {
    use qlease_net::Listener;

    use super::*;

    #[tokio::test]
    async fn link_to_a_server_with_an_unexpected_key_is_opened_again() {
        let identity = Identity::new(&qlease_fixtures::create_key(1)).unwrap();
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity)
            .await
            .unwrap();
        let (address, mut tasks) = (listener.get_local_address().to_string(), JoinSet::new());
        let connection =
            ReplicaConnection::spawn(ReplicaId(0), false, address, identity, &mut tasks);
        let _first = listener.accept().await;
        let successor_key = qlease_fixtures::create_key(2).get_public_key().clone();
        connection.register_request(1, Some(successor_key), Arc::default());
        connection.unregister_request(1);
        tokio::time::timeout(6 * KEY_CHECK_INTERVAL, listener.accept())
            .await
            .expect("the client connects again");
    }

    #[tokio::test]
    async fn frames_leave_by_request_id_with_bulk_requests_last_and_without_cancelled_ones() {
        let identity = Identity::new(&qlease_fixtures::create_key(1)).unwrap();
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity)
            .await
            .unwrap();
        let (address, mut tasks) = (listener.get_local_address().to_string(), JoinSet::new());
        let connection =
            ReplicaConnection::spawn(ReplicaId(0), false, address, identity, &mut tasks);
        let (mut reader, _writer) = listener.accept().await.split(BULK_FRAME_SIZE_MIN);
        while connection.get_peer_key().is_err() {
            tokio::task::yield_now().await;
        }
        for id in 1..=5 {
            let other_key = qlease_fixtures::create_key(2).get_public_key().clone();
            connection.register_request(id, (id == 5).then_some(other_key), Arc::default());
        }
        for (id, size) in [
            (1, BULK_FRAME_SIZE_MIN),
            (1, 1),
            (5, 5),
            (4, 4),
            (3, 3),
            (2, 2),
        ] {
            assert_eq!(connection.queue_frame(id, vec![0; size].into()), id != 5);
        }
        connection.unregister_request(3);
        for expected_size in [2, 4, BULK_FRAME_SIZE_MIN, 1] {
            assert_eq!(reader.read_frame().await.unwrap().len(), expected_size);
        }
    }
}
