//! The connection to one replica, shared by all requests.
//!
//! The link accepts any server key, because the replica may have been replaced since the client's
//! epoch (R11). Each response carries the key that sent it, and [`super::call`] checks it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use qlease_core::{PublicKey, codec};
use qlease_net::{Endpoint, Identity, Link, LinkConfig, LinkEvent, Protocol, ServerKey};
use qlease_registry::{ClientResponse, REQUEST_SIZE_MAX, RESPONSE_SIZE_MAX, Response};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

/// Capacity of the send queue in bytes. Further requests wait in their callers.
const SEND_QUEUE_SIZE_MAX: usize = 2 * REQUEST_SIZE_MAX;
/// Undecoded frames per replica. It bounds what a flooding replica can make the client hold.
const EVENT_QUEUE_LENGTH: usize = 8;
/// Unread responses per request and replica. A correct replica sends at most two for each attempt;
/// further ones are dropped and requested again.
const RESPONSE_QUEUE_LENGTH: usize = 4;

/// A response with the key that authenticated its connection.
pub(crate) type KeyedResponse = (PublicKey, Response);

#[derive(Clone, Debug)]
pub(crate) enum ConnectionState {
    /// The server proved possession of this key.
    Connected(PublicKey),
    /// There is no connection, for this cause.
    Disconnected(String),
}

#[derive(Debug)]
pub(crate) struct ReplicaConnection {
    pub(crate) address: String,
    pub(crate) link: Link,
    pub(crate) state: watch::Sender<ConnectionState>,
    receivers: Mutex<HashMap<u64, mpsc::Sender<KeyedResponse>>>,
}

impl ReplicaConnection {
    pub(crate) fn spawn(address: String, identity: Identity, tasks: &mut JoinSet<()>) -> Arc<Self> {
        let endpoint = Endpoint {
            address: address.clone(),
            protocol: Protocol::Client,
            server_key: ServerKey::Unverified,
            identity: Some(identity),
        };
        let config = LinkConfig {
            endpoint,
            max_frame_bytes: RESPONSE_SIZE_MAX,
            max_queue_bytes: SEND_QUEUE_SIZE_MAX,
        };
        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let connection = Arc::new(Self {
            state: watch::Sender::new(ConnectionState::Disconnected(
                "connection attempt in progress".into(),
            )),
            address,
            link: Link::spawn(config, (), event_sender),
            receivers: Mutex::default(),
        });
        tasks.spawn(Arc::clone(&connection).dispatch_events(events));
        connection
    }

    pub(crate) fn register_request(&self, request_id: u64) -> mpsc::Receiver<KeyedResponse> {
        let (sender, receiver) = mpsc::channel(RESPONSE_QUEUE_LENGTH);
        self.lock_receivers().insert(request_id, sender);
        receiver
    }

    pub(crate) fn unregister_request(&self, request_id: u64) {
        self.lock_receivers().remove(&request_id);
    }

    async fn dispatch_events(self: Arc<Self>, mut events: mpsc::Receiver<((), LinkEvent)>) {
        while let Some(((), event)) = events.recv().await {
            match event {
                LinkEvent::Connected { peer_key, .. } => {
                    self.state
                        .send_replace(ConnectionState::Connected(peer_key));
                }
                LinkEvent::Disconnected(error) => {
                    self.state
                        .send_replace(ConnectionState::Disconnected(error.to_string()));
                }
                LinkEvent::Frame(frame) => match codec::decode(&frame, RESPONSE_SIZE_MAX) {
                    Ok(response) => {
                        for response in ClientResponse::split_batch(response) {
                            self.dispatch_response(response);
                        }
                    }
                    Err(error) => {
                        tracing::debug!(address = self.address, %error, "invalid response")
                    }
                },
            }
        }
    }

    fn dispatch_response(&self, ClientResponse { id, response }: ClientResponse) {
        if let ConnectionState::Connected(peer_key) = &*self.state.borrow()
            && let Some(sender) = self.lock_receivers().get(&id)
            && sender.try_send((peer_key.clone(), response)).is_err()
        {
            tracing::debug!(address = self.address, id, "response queue is full");
        }
    }

    fn lock_receivers(&self) -> MutexGuard<'_, HashMap<u64, mpsc::Sender<KeyedResponse>>> {
        self.receivers
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}
