//! Seven replicas on the simulation's event loop, whose gateway and operator a test scripts.

mod clients;
mod inspection;

use std::time::Duration;

use borsh::BorshSerialize;
use qlease_core::feed::FeedRequest;
use qlease_core::{Digest, MonotonicTime, ReplicaId, SigningKey, SiteId, TrustBundle};
use qlease_fixtures::{TestCluster, create_genesis, create_key, create_site};
use qlease_registry::{GatewayKey, Genesis};
use qlease_replica::message::PeerMessage;
use qlease_replica::{AttestationSchedule, LinkId, ReplicaOptions};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::clients::ReplicaOutput;
use self::clients::compute_gateway_key_hash;
use crate::event_loop::EventLoop;
use crate::machine::Machine;
use crate::network::{AccessLink, Network};
use crate::node::{SITE_NAMES, to_site_id};
use crate::process::{Input, Peer, Process, decode_frame, encode_frame};
use crate::{Node, ReplicaProcess};

/// The indexes of all replicas of a [`ReplicaCluster`].
pub const ALL: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
const LINK_DELAY_MS: u64 = 2;
/// Keeps the start from coinciding with a multiple of the attestation interval.
const START_OFFSET: Duration = Duration::from_millis(13);
const INITIAL_UPTIME: Duration = Duration::from_secs(5);
/// Timers fire on whole milliseconds, so a test can observe the instant of every step.
const TIMER_RESOLUTION_US: u64 = 1000;

/// Takes the sender, the receiver and a message that it may change. Returns whether to deliver it.
pub type PeerFilter = Box<dyn FnMut(usize, usize, &mut PeerMessage) -> bool>;

/// Seven replicas for tests of single messages. Its methods panic if a replica fails.
///
/// Frames between replicas take 2 ms, and survive a restart of either end. Other frames and
/// computation take no time.
pub struct ReplicaCluster {
    /// The configuration, disk and keys of each replica.
    pub replicas: [ReplicaProcess; 7],
    /// What each replica has sent to gateways and operators.
    pub outputs: [ReplicaOutput; 7],
    /// The newest bundle that the gateway has verified.
    pub bundle: TrustBundle,
    /// The key that signs commands and authenticates requests.
    pub operator_key: SigningKey,
    /// Applies to each message between replicas when it is sent.
    pub filter: PeerFilter,
    event_loop: EventLoop,
    /// The link of each [`Node::Client`].
    client_links: Vec<LinkId>,
    gateway_site: SiteId,
    id_count: u64,
}

impl ReplicaCluster {
    /// Starts a cluster with the sites `north` and `south`, and enrols `robot-0` in `north`.
    pub fn start() -> Self {
        Self::with_options(|_| {})
    }

    /// Like [`Self::start`], with `configure` applied to the options of each replica.
    pub fn with_options(configure: impl Fn(&mut ReplicaOptions)) -> Self {
        let (keys, operator_key) = (TestCluster::new(1), create_key(9));
        let operator_key_hash = operator_key.get_public_key().compute_fingerprint();
        let sites = SITE_NAMES.map(|name| create_site(name, ["dock"]));
        let gateway_keys = SITE_NAMES.map(SiteId::from_name).map(|site_id| GatewayKey {
            site_id,
            name: "gateway".into(),
            fingerprint: compute_gateway_key_hash(site_id),
        });
        let genesis = Genesis {
            gateway_keys: gateway_keys.into(),
            ..create_genesis(&keys.bundle, &operator_key, sites)
        };
        let replicas = ALL.map(|index| {
            let mut options = ReplicaOptions::new(
                ReplicaId(index as u8),
                keys.identity_keys[index].clone(),
                keys.bundle.clone(),
                [0; 32],
            );
            options.schedule = AttestationSchedule::new(50, 2000);
            configure(&mut options);
            let attestation_key = keys.attestation_keys[index].clone();
            let mut replica = ReplicaProcess::new(options, attestation_key, operator_key_hash);
            replica
                .initialize_disk(&genesis)
                .expect("the genesis state is valid");
            replica
        });
        let mut cluster = Self {
            replicas,
            outputs: Default::default(),
            bundle: keys.bundle,
            operator_key,
            filter: Box::new(|_, _, _| true),
            event_loop: create_event_loop(),
            client_links: Vec::new(),
            gateway_site: to_site_id(0),
            id_count: 0,
        };
        cluster.start_nodes(&ALL);
        cluster.wait_until_attesting(&ALL);
        cluster.decide_command(qlease_fixtures::create_site_enrolment(SITE_NAMES[0], [0]));
        cluster
    }

    /// Starts or restarts the replicas `indexes`, and subscribes the gateway to `north` at each.
    pub fn start_nodes(&mut self, indexes: &[usize]) {
        let uptime = INITIAL_UPTIME + self.event_loop.get_elapsed_time() - START_OFFSET;
        for &index in indexes {
            self.event_loop.boot_machine(to_node(index), uptime);
            let seed = Digest::compute("seed", &self.allocate_id()).0;
            let clocks = self.event_loop.create_context(to_node(index)).clocks;
            let replica = &mut self.replicas[index];
            replica
                .start_core(clocks, seed)
                .expect("the replica starts");
            for peer in ALL.map(to_peer) {
                replica.insert_link(peer.node, LinkId::Replica(peer.replica_id));
            }
            let site = to_site_id(0);
            self.send_feed_request(index, FeedRequest::Subscribe { site });
        }
    }

    /// Stops the replicas `indexes`.
    pub fn kill_nodes(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.event_loop.get_machine(to_node(index)).is_running = false;
        }
    }

    /// Advances time by `duration` while no replica takes a step.
    pub fn pause_all_nodes(&mut self, duration: Duration) {
        self.event_loop.now += duration;
    }

    /// Steps the wall clock of the replica `index` to `offset` ahead of true time.
    pub fn set_clock_offset(&mut self, index: usize, offset: Duration) {
        self.event_loop.get_machine(to_node(index)).clock_offset_ms = offset.as_millis() as i64;
    }

    /// Limits the link between the replica `index` and its peers, and resets the link's statistics.
    pub fn limit_link(&mut self, index: usize, megabits_per_second: u64, round_trip_ms: u64) {
        let link = AccessLink {
            megabits_per_second,
            one_way_delay: Duration::from_millis(round_trip_ms) / 2,
            ..AccessLink::default()
        };
        self.event_loop
            .network
            .access_links
            .insert(to_node(index), link);
    }

    /// Returns the link of the replica `index`, which must have been limited.
    pub fn get_link(&self, index: usize) -> &AccessLink {
        &self.event_loop.network.access_links[&to_node(index)]
    }

    /// Delivers all further messages unchanged.
    pub fn remove_filter(&mut self) {
        self.filter = Box::new(|_, _, _| true);
    }

    /// Advances virtual time by `duration_ms`.
    pub fn run_millis(&mut self, duration_ms: u64) {
        let end_time = self.event_loop.now + Duration::from_millis(duration_ms);
        while let Some((node, input)) = self
            .event_loop
            .poll_input(end_time)
            .expect("no replica spins")
        {
            let Node::Replica(index) = node else {
                unreachable!("{node:?} has no machine");
            };
            let index = usize::from(index);
            match input {
                Input::Frame(peer, _)
                    if !self.can_authenticate(index, peer.replica_id.0.into()) => {}
                input => self.run_step(index, input),
            }
        }
    }

    /// Lets the replica `index`, if it is running, handle `message` from a gateway or operator `link`.
    pub fn deliver_message(&mut self, index: usize, link: LinkId, message: &impl BorshSerialize) {
        if self.is_running(index) {
            let peer = self.connect_client(index, link);
            self.run_step(index, Input::Frame(peer, encode_frame(message)));
        }
    }

    /// Returns whether the runtime of the replica `index` would leave removals by `author` unread.
    pub fn is_author_paused(&self, index: usize, author: &Digest) -> bool {
        let clocks = self.event_loop.create_context(to_node(index)).clocks;
        self.replicas[index].is_author_paused(clocks, author)
    }

    fn connect_client(&mut self, index: usize, link: LinkId) -> Peer {
        let known_index = self.client_links.iter().position(|known| *known == link);
        let client_index = known_index.unwrap_or_else(|| {
            self.client_links.push(link);
            self.client_links.len() - 1
        });
        let node = Node::Client(
            client_index
                .try_into()
                .expect("a test uses at most 256 links"),
        );
        self.replicas[index].insert_link(node, link);
        Peer {
            node,
            replica_id: ReplicaId(0),
        }
    }

    fn is_running(&self, index: usize) -> bool {
        self.event_loop.machines[&to_node(index)].is_running
    }

    /// Models the key checks of the TLS handshake between two replicas.
    fn can_authenticate(&self, first: usize, second: usize) -> bool {
        [(first, second), (second, first)]
            .into_iter()
            .all(|(index, peer)| {
                self.is_running(index)
                    && self.replicas[peer].is_member(self.replicas[index].get_bundle())
            })
    }

    fn run_step(&mut self, index: usize, input: Input) {
        let (node, replica) = (to_node(index), &mut self.replicas[index]);
        let mut context = self.event_loop.create_context(node);
        let result = replica.run_step(&mut context, input);
        if replica.has_lost_power() {
            return self.kill_nodes(&[index]);
        }
        result.expect("the replica has no fatal error");
        let deadline = replica
            .poll_timeout()
            .map(|time| MonotonicTime(time.0.next_multiple_of(TIMER_RESOLUTION_US)));
        self.event_loop.get_machine(node).set_deadline(deadline);
        for (receiver, frame) in context.messages {
            match receiver {
                Node::Replica(receiver_index) => {
                    let mut message =
                        decode_frame(&frame).expect("the core encodes valid peer messages");
                    if (self.filter)(index, receiver_index.into(), &mut message) {
                        self.event_loop.network.send_frame(
                            context.true_time,
                            node,
                            receiver,
                            encode_frame(&message),
                        );
                    }
                }
                Node::Client(client_index) => {
                    self.record_frame(index, self.client_links[usize::from(client_index)], &frame);
                }
                _ => unreachable!("{receiver:?} has no link"),
            }
        }
    }

    fn allocate_id(&mut self) -> u64 {
        self.id_count += 1;
        self.id_count
    }
}

/// Creates the machines of the replicas, with connections that never close.
fn create_event_loop() -> EventLoop {
    let machines = ALL.map(|index| (to_node(index), Machine::default()));
    let mut network = Network::new(ChaCha8Rng::seed_from_u64(0));
    network.delay_min_ms = LINK_DELAY_MS;
    network.conditions.delay_max_ms = LINK_DELAY_MS;
    let mut event_loop = EventLoop::new(machines.into(), network);
    event_loop.preserves_send_order = true;
    let now = event_loop.now;
    for index in ALL {
        for peer in 0..index {
            event_loop
                .network
                .set_connected(now, [index, peer].map(to_peer), true);
        }
    }
    event_loop
        .poll_input(now + START_OFFSET)
        .expect("no machine is running");
    event_loop
}

fn to_node(index: usize) -> Node {
    Node::Replica(index as u8)
}

fn to_peer(index: usize) -> Peer {
    Peer {
        node: to_node(index),
        replica_id: ReplicaId(index as u8),
    }
}
