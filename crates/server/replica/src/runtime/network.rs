//! Opens and accepts connections, and passes their frames to the workers.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use qlease_config::HostAddress;
use qlease_core::codec::DecodeError;
use qlease_core::feed::FEED_REQUEST_SIZE_MAX;
use qlease_core::{Digest, PublicKey, ReplicaId, SiteId, TrustBundle};
use qlease_net::{
    Connection, Endpoint, FrameReader, Identity, Link, LinkConfig, LinkEvent, Listener, NetError,
    Protocol, ServerKey,
};
use qlease_registry::{REQUEST_SIZE_MAX, Request, Role};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{mpsc, watch};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use super::admission::{ConnectionPool, Origin};
use super::quota::Quota;
use super::router::Route;
use super::workers::{Context, Queued};
use crate::input::{AttesterInput, Inputs, LedgerInput};
use crate::message::PEER_MESSAGE_SIZE_MAX;
use crate::unread_removal::UnreadRemoval;
use crate::{ClientId, ConnectionId, LinkId};

/// The send queue of a peer: several proposals, sync responses and snapshot chunks of full size.
const PEER_QUEUE_BYTES: usize = 32 << 20;

/// The send queue of a client: the receipts of a full backlog window.
const CLIENT_QUEUE_BYTES: usize = 32 << 20;

/// The send queue of a gateway: the largest usual delta, and a backlog of attestations.
const GATEWAY_QUEUE_BYTES: usize = 4 << 20;

/// The largest request of a client that is not an operator. It fits the decision by which an
/// operator removed their own key, with every approval.
const UNKNOWN_CLIENT_FRAME_SIZE_MAX: usize = 48 << 10;

/// The shortest time between two reports to the ledger that a large request is still arriving.
const UPLOAD_REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Connections kept per peer; a further one closes the oldest. A restarted peer's old connection
/// may linger, and a second process with the peer's key must be heard to be reported.
const PEER_CONNECTION_COUNT_MAX: usize = 2;

/// How long a peer has to connect before this replica opens a reverse connection to it.
const REVERSE_CONNECTION_DELAY: Duration = Duration::from_secs(3);

/// The workers' queues. The senders' quotas bound them.
#[derive(Clone)]
pub(super) struct Dispatcher {
    pub(super) ledger_inputs: [Sender<Queued<LedgerInput>>; 3],
    pub(super) attester_inputs: Sender<Queued<AttesterInput>>,
    pub(super) operators: watch::Receiver<BTreeMap<Digest, Role>>,
    /// The authors whose urgent decisions exceed their backlog window.
    pub(super) paused_authors: watch::Receiver<BTreeSet<Digest>>,
    /// Set in the copy that serves an operator's connection.
    pub(super) operator_key: Option<PublicKey>,
    pub(super) context: Context,
}

pub(super) struct Network {
    pub(super) id: ReplicaId,
    pub(super) identity: Identity,
    pub(super) addresses: Vec<HostAddress>,
    pub(super) dispatcher: Dispatcher,
}

struct Peer {
    identity_key: PublicKey,
    quota: Arc<Quota>,
    readers: VecDeque<AbortOnDropHandle<()>>,
    running_readers: TaskTracker,
    _reverse_reader: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Connections {
    peers: HashMap<ReplicaId, Peer>,
    gateways: ConnectionPool,
    /// Separate, so that subscribers without a registered key cannot lock the gateways out.
    unknown_gateways: ConnectionPool,
    /// The connections on which gateways ask for the operators' keys.
    gateway_clients: ConnectionPool,
    operators: ConnectionPool,
    /// By key fingerprint, so that more connections give an operator no more of the ledger.
    operator_quotas: HashMap<Digest, Arc<Quota>>,
    /// Separate, so that clients without an operator's key cannot lock the operators out.
    unknown_clients: ConnectionPool,
    accepted_count: u64,
}

#[derive(Debug, thiserror::Error)]
enum ConnectionError {
    #[error(transparent)]
    Network(#[from] NetError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Network {
    /// Serves until the ledger drops the sender of `bundle`.
    pub(super) async fn serve_connections(
        &self,
        mut listener: Listener,
        mut bundle: watch::Receiver<Arc<TrustBundle>>,
    ) {
        let (event_sender, mut link_events) = mpsc::channel(self.addresses.len());
        let descriptor_count_max = getrlimit(Resource::Nofile)
            .current
            .map_or(usize::MAX, |count| count as usize);
        let mut connections = Connections {
            operators: ConnectionPool::for_operators(descriptor_count_max),
            ..Connections::default()
        };
        bundle.mark_changed();
        loop {
            tokio::select! {
                biased;
                result = bundle.changed() => match result {
                    Ok(()) => self.update_peers(&bundle.borrow_and_update(), &mut connections, &event_sender),
                    Err(_) => return,
                },
                Some((peer, event)) = link_events.recv() => self.handle_link_event(peer, event),
                connection = listener.accept() => self.accept_connection(connection, &mut connections),
            }
        }
    }

    /// Connects to each new member of `bundle`, and closes the connections of the one it replaces.
    fn update_peers(
        &self,
        bundle: &TrustBundle,
        connections: &mut Connections,
        events: &mpsc::Sender<(ReplicaId, LinkEvent)>,
    ) {
        for ((id, keys), address) in bundle
            .iter_replica_ids()
            .zip(&bundle.replicas)
            .zip(&self.addresses)
        {
            let identity_key = keys.identity_key.clone();
            if id == self.id
                || connections
                    .peers
                    .get(&id)
                    .is_some_and(|peer| peer.identity_key == identity_key)
            {
                continue;
            }
            let endpoint = Endpoint {
                address: address.to_string(),
                protocol: Protocol::Replica,
                server_key: ServerKey::Pinned(identity_key.clone()),
                identity: Some(self.identity.clone()),
            };
            let quota = Quota::for_replica(identity_key.clone());
            let running_readers = TaskTracker::new();
            let reverse_reader = self.dispatcher.clone().read_reverse_connections(
                id,
                endpoint.clone(),
                quota.clone(),
                running_readers.clone(),
            );
            let link = Link::spawn(
                LinkConfig {
                    endpoint,
                    max_frame_bytes: 0,
                    max_queue_bytes: PEER_QUEUE_BYTES,
                },
                id,
                events.clone(),
            );
            self.dispatcher
                .context
                .router
                .add_route(LinkId::Replica(id), Route::Outgoing(link, None));
            connections.peers.insert(
                id,
                Peer {
                    identity_key,
                    quota,
                    running_readers,
                    _reverse_reader: AbortOnDropHandle::new(tokio::spawn(reverse_reader)),
                    readers: VecDeque::new(),
                },
            );
        }
    }

    fn handle_link_event(&self, peer: ReplicaId, event: LinkEvent) {
        match event {
            LinkEvent::Connected { .. } => {
                tracing::info!(%peer, "connected to replica");
                self.dispatcher.queue_inputs(
                    LinkId::Replica(peer),
                    (LedgerInput::PeerConnected(peer).into(), None),
                );
            }
            LinkEvent::Disconnected(error) => {
                tracing::info!(%peer, %error, "no connection to replica")
            }
            LinkEvent::Frame(_) => {}
        }
    }

    fn accept_connection(&self, connection: Connection, connections: &mut Connections) {
        connections.accepted_count += 1;
        let id = ConnectionId(connections.accepted_count);
        let address = connection.get_peer_address();
        let key_hash = connection
            .get_peer_key()
            .map(PublicKey::compute_fingerprint)
            .unwrap_or_default();
        let client_id = ClientId {
            connection: id,
            key_hash,
        };
        let client = LinkId::Client(client_id);
        let is_gateway = self
            .dispatcher
            .context
            .gateway_keys
            .borrow()
            .contains_key(&key_hash);
        let is_operator = self.dispatcher.operators.borrow().contains_key(&key_hash);
        let quota = if is_operator {
            connections
                .operator_quotas
                .entry(key_hash)
                .or_insert_with(Quota::for_operator)
                .clone()
        } else {
            Quota::new()
        };
        let mut dispatcher = self.dispatcher.clone();
        dispatcher.operator_key = connection.get_peer_key().filter(|_| is_operator).cloned();
        let (link, pool, frame_size_max, queue_bytes) = match connection.get_protocol() {
            Protocol::Replica | Protocol::ReverseReplica => {
                return self.accept_peer(connection, &mut connections.peers);
            }
            Protocol::Feed => (
                LinkId::Gateway(client_id),
                if is_gateway {
                    &mut connections.gateways
                } else {
                    &mut connections.unknown_gateways
                },
                FEED_REQUEST_SIZE_MAX,
                GATEWAY_QUEUE_BYTES,
            ),
            Protocol::Client if is_operator => (
                client,
                &mut connections.operators,
                REQUEST_SIZE_MAX,
                CLIENT_QUEUE_BYTES,
            ),
            // A client that becomes an operator reconnects when it first exceeds these limits.
            Protocol::Client => {
                let [_, clients, gateways] = &mut dispatcher.ledger_inputs;
                // Its requests wait with those of the equally untrusted gateways.
                clients.clone_from(gateways);
                (
                    client,
                    if is_gateway {
                        &mut connections.gateway_clients
                    } else {
                        &mut connections.unknown_clients
                    },
                    UNKNOWN_CLIENT_FRAME_SIZE_MAX,
                    CLIENT_QUEUE_BYTES,
                )
            }
            protocol => {
                return tracing::debug!(%address, ?protocol, "refused a protocol that replicas do not serve");
            }
        };
        let origin = if is_gateway {
            Origin::GatewayKey(key_hash)
        } else {
            Origin::Host(address.ip())
        };
        let result = pool.spawn_task(Instant::now(), origin, |budget, eviction| async move {
            let local_ip = connection.get_local_address().ok().map(|local| local.ip());
            let (reader, writer) = connection.split(frame_size_max);
            let router = dispatcher.context.router.clone();
            router.add_route(
                link,
                Route::Accepted(writer.spawn_queue(queue_bytes), budget, local_ip),
            );
            let reading = dispatcher.clone().read_frames(reader, address, link, quota);
            if eviction.run_until_cancelled(reading).await.is_none() {
                dispatcher.queue_inputs(link, (Inputs::from_disconnection(link), None));
            }
            router.remove_route(link);
        });
        if let Err(error) = result {
            tracing::warn!(%address, %error, "refused a connection");
        }
    }

    fn accept_peer(&self, connection: Connection, peers: &mut HashMap<ReplicaId, Peer>) {
        let (address, key) = (connection.get_peer_address(), connection.get_peer_key());
        let Some((id, peer)) = peers
            .iter_mut()
            .find(|(_, peer)| Some(&peer.identity_key) == key)
        else {
            return tracing::debug!(%address, "refused a replica whose key is not in the trust bundle");
        };
        let link = LinkId::Replica(*id);
        if connection.get_protocol() == Protocol::ReverseReplica {
            tracing::warn!(peer = %id, %address, "cannot reach a running replica, so its own connection is used; check replica_addresses");
            let sender = connection.split(0).1.spawn_queue(PEER_QUEUE_BYTES);
            self.dispatcher
                .context
                .router
                .set_reverse_route(link, sender);
            return self
                .dispatcher
                .queue_inputs(link, (LedgerInput::PeerConnected(*id).into(), None));
        }
        peer.readers.retain(|reader| !reader.is_finished());
        if peer.readers.len() == PEER_CONNECTION_COUNT_MAX {
            peer.readers.pop_front();
        }
        let (reader, _) = connection.split(PEER_MESSAGE_SIZE_MAX);
        let task = self
            .dispatcher
            .clone()
            .read_frames(reader, address, link, peer.quota.clone());
        peer.readers
            .push_back(AbortOnDropHandle::new(peer.running_readers.spawn(task)));
    }
}

impl Dispatcher {
    /// Connects to `peer` for its frames while it opens no connection, as when it has an old address
    /// of this replica. The peers can then be reconfigured one at a time, with the fault margin kept.
    async fn read_reverse_connections(
        self,
        peer: ReplicaId,
        mut endpoint: Endpoint,
        quota: Arc<Quota>,
        readers: TaskTracker,
    ) {
        endpoint.protocol = Protocol::ReverseReplica;
        loop {
            let was_unreached = readers.is_empty();
            tokio::time::sleep(REVERSE_CONNECTION_DELAY).await;
            if was_unreached
                && readers.is_empty()
                && let Ok(connection) = qlease_net::connect(&endpoint).await
            {
                let address = connection.get_peer_address();
                let (reader, _) = connection.split(PEER_MESSAGE_SIZE_MAX);
                self.clone()
                    .read_frames(reader, address, LinkId::Replica(peer), quota.clone())
                    .await;
            }
        }
    }

    async fn read_frames(
        self,
        mut reader: FrameReader,
        address: SocketAddr,
        link: LinkId,
        quota: Arc<Quota>,
    ) {
        let mut site = None;
        let error = loop {
            if let Err(error) = self
                .dispatch_frame(&mut reader, link, &quota, &mut site)
                .await
            {
                break error;
            }
        };
        if matches!(
            error,
            ConnectionError::Decode(_) | ConnectionError::Network(NetError::FrameTooLarge { .. })
        ) {
            tracing::warn!(%address, %error, "closed a connection after an invalid frame");
        }
        self.queue_inputs(link, (Inputs::from_disconnection(link), None));
    }

    async fn dispatch_frame(
        &self,
        reader: &mut FrameReader,
        link: LinkId,
        quota: &Arc<Quota>,
        subscribed_site: &mut Option<SiteId>,
    ) -> Result<(), ConnectionError> {
        let mut next_report_time = Instant::now();
        let report_upload = |size| {
            // Only an operator can send this much.
            if size > UNKNOWN_CLIENT_FRAME_SIZE_MAX + size_of::<u32>()
                && matches!(link, LinkId::Client(_))
                && Instant::now() >= next_report_time
            {
                next_report_time = Instant::now() + UPLOAD_REPORT_INTERVAL;
                self.queue_inputs(link, (LedgerInput::UploadProgress.into(), None));
            }
        };
        let is_large_request = self.operator_key.is_some()
            && reader.peek_frame_length().await? > UNKNOWN_CLIENT_FRAME_SIZE_MAX;
        let _upload_permit = if is_large_request {
            Some(quota.acquire_upload_permit().await)
        } else {
            None
        };
        let frame = reader.read_frame_with_progress(report_upload).await?;
        if let Some(frame) = self.context.environment.filter_inbound(link, frame) {
            let mut inputs = Inputs::from_frame(link, &frame)?;
            // A gateway repeats its subscription for each repair, which must not wait for the ledger.
            inputs.ledger.take_if(|input| {
                matches!(input, LedgerInput::Subscribe(_, site) if subscribed_site.replace(*site) == Some(*site))
            });
            let removal = self.prepare_submission(link, &mut inputs, quota).await;
            self.context.router.handle_frame(link, &frame);
            let is_expensive = inputs
                .ledger
                .as_ref()
                .is_some_and(LedgerInput::is_expensive);
            let permit = quota
                .acquire_permit(frame.len(), is_expensive, removal)
                .await;
            self.queue_inputs(link, (inputs, Some(Arc::new(permit))));
        }
        Ok(())
    }

    /// Verifies an operator's own decision, so that the ledger need not, and applies backpressure.
    /// Replicas that refused the excess instead would refuse different decisions, which then become
    /// overdue (R8). Reports an urgent decision to the attester, and returns it.
    async fn prepare_submission(
        &self,
        link: LinkId,
        inputs: &mut Inputs,
        quota: &Quota,
    ) -> Option<Arc<UnreadRemoval>> {
        let Some(LedgerInput::Client(_, request, verified)) = &mut inputs.ledger else {
            return None;
        };
        let (Request::Submit(signed), Some(operator_key)) = (&request.request, &self.operator_key)
        else {
            return None;
        };
        *verified = quota
            .run_exclusively(|| signed.verify_sole_approval(operator_key))
            .await;
        if !signed.decision.command.is_urgent() {
            return None;
        }
        let role = self.operators.borrow().get(&link.get_key_hash()).cloned();
        let now = self.context.environment.read_clocks().monotonic;
        let removal =
            UnreadRemoval::new(now, role.unwrap_or(Role::Viewer), &signed.decision.command);
        let report = AttesterInput::UnreadRemoval(Arc::downgrade(&removal));
        self.queue_inputs(link, (report.into(), None));
        let is_admitted = |paused: &BTreeSet<_>| !paused.contains(&signed.decision.author);
        // The channel closes only while the replica stops.
        self.paused_authors.clone().wait_for(is_admitted).await.ok();
        Some(removal)
    }

    /// A queue is closed only while the replica stops, so failures to send are ignored.
    fn queue_inputs(&self, link: LinkId, (inputs, permit): Queued<Inputs>) {
        if let Some(input) = inputs.ledger {
            let [peers, clients, gateways] = &self.ledger_inputs;
            let queue = match link {
                LinkId::Replica(_) => peers,
                LinkId::Client(_) => clients,
                LinkId::Gateway(_) => gateways,
            };
            queue.send((input, permit.clone())).ok();
        }
        if let Some(input) = inputs.attester {
            self.attester_inputs.send((input, permit)).ok();
        }
    }
}
