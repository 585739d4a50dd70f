//! The virtual cluster. It verifies every attestation that reaches its gateway.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::time::Duration;

use borsh::BorshSerialize;
use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::fixtures::TestCluster;
use qlease_core::{
    ClockReading, Digest, Epoch, MonotonicTime, ReplicaId, RobotId, SignatureSuite, SigningKey,
    SiteId, TrustBundle, VerifiedAttestation, WallTime, ZoneId, codec,
};
use qlease_registry::{
    ClientRequest, ClientResponse, Command, Decision, GatewayKey, Genesis, Labels, Operator,
    ReplicaStatus, Request, Response, RobotAction, RobotChange, Role, RulesVersion, SignedDecision,
    SiteDefinition,
};
use qlease_replica::keys::MemoryKeyStore;
use qlease_replica::message::PeerMessage;
use qlease_replica::storage::{MemoryStorage, Storage, Table};
use qlease_replica::{
    AttestationSchedule, ClientId, ConnectionId, LinkId, Replica, ReplicaOptions,
    initialize_storage,
};

pub(crate) const ALL: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
const LINK_DELAY: Duration = Duration::from_millis(2);
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);
const GATEWAY_CONNECTION: ConnectionId = ConnectionId(0);

/// Takes the sender, the receiver and a message that it may change. Returns whether to deliver it.
type PeerFilter = Box<dyn FnMut(usize, usize, &mut PeerMessage) -> bool>;

pub(crate) struct Node {
    pub(crate) options: ReplicaOptions,
    pub(crate) storage: MemoryStorage,
    pub(crate) keys: MemoryKeyStore,
    pub(crate) replica: Option<Replica>,
    pub(crate) clock_offset: Duration,
    /// Each attestation and extension, with the true time at which it was sent.
    pub(crate) attestations: Vec<(WallTime, VerifiedAttestation)>,
    pub(crate) other_feed_messages: Vec<FeedMessage>,
    /// What further subscribers received, with the fingerprint of each one's key.
    pub(crate) subscriber_messages: Vec<(Digest, FeedMessage)>,
    pub(crate) responses: Vec<(WallTime, ClientResponse)>,
}

pub(crate) struct Cluster {
    pub(crate) now: ClockReading,
    pub(crate) nodes: Vec<Node>,
    /// The newest bundle that the gateway has verified.
    pub(crate) bundle: TrustBundle,
    pub(crate) operator_key: SigningKey,
    pub(crate) filter: PeerFilter,
    in_flight: VecDeque<(MonotonicTime, usize, usize, PeerMessage)>,
    gateway_site: SiteId,
    id_count: u64,
}

impl Cluster {
    pub(crate) fn new() -> Self {
        Self::with_options(|_| {})
    }

    /// Starts a cluster with the site `north`, and enrols `robot-0`.
    pub(crate) fn with_options(configure: impl Fn(&mut ReplicaOptions)) -> Self {
        let keys = TestCluster::new(1);
        let operator_key = SigningKey::from_seed(SignatureSuite::default(), [9; 32]);
        let genesis = create_genesis(&keys.bundle, &operator_key);
        let nodes = ALL.map(|index| {
            let mut options = ReplicaOptions::new(
                ReplicaId(index as u8),
                keys.identity_keys[index].clone(),
                keys.bundle.clone(),
                [0; 32],
            );
            options.schedule = AttestationSchedule::new(50, 2000);
            configure(&mut options);
            let mut storage = MemoryStorage::default();
            assert!(initialize_storage(&mut storage, &genesis).unwrap());
            Node {
                options,
                storage,
                keys: MemoryKeyStore::new(keys.attestation_keys[index].clone()),
                replica: None,
                clock_offset: Duration::ZERO,
                attestations: Vec::new(),
                other_feed_messages: Vec::new(),
                subscriber_messages: Vec::new(),
                responses: Vec::new(),
            }
        });
        let mut cluster = Self {
            now: ClockReading {
                monotonic: MonotonicTime::from_millis(5000),
                wall: WallTime::from_millis(1_800_000_000_013),
            },
            nodes: nodes.into(),
            bundle: keys.bundle,
            operator_key,
            filter: Box::new(|_, _, _| true),
            in_flight: VecDeque::new(),
            gateway_site: SiteId::from_name("north"),
            id_count: 0,
        };
        cluster.start_nodes(&ALL);
        cluster.wait_until_attesting(&ALL);
        cluster.decide_command(create_enrolment(0));
        cluster
    }

    pub(crate) fn start_nodes(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let (seed, now) = (
                Digest::compute("seed", &self.allocate_id()).0,
                self.read_clocks(index),
            );
            let node = &mut self.nodes[index];
            let options = ReplicaOptions {
                seed,
                ..node.options.clone()
            };
            node.replica = Some(
                Replica::new(
                    now,
                    options,
                    Box::new(node.storage.clone()),
                    Box::new(node.keys.clone()),
                )
                .unwrap(),
            );
            self.send_feed_request(
                index,
                FeedRequest::Subscribe {
                    site: SiteId::from_name("north"),
                    epoch: Epoch(0),
                },
            );
        }
    }

    pub(crate) fn kill_nodes(&mut self, indexes: &[usize]) {
        indexes
            .iter()
            .for_each(|index| self.nodes[*index].replica = None);
    }

    pub(crate) fn remove_filter(&mut self) {
        self.filter = Box::new(|_, _, _| true);
    }

    pub(crate) fn sign_command(&mut self, command: Command) -> SignedDecision {
        let decision = Decision {
            cluster_id: self.bundle.cluster,
            request_id: u128::from(self.allocate_id()).to_le_bytes(),
            created_at: self.now.wall,
            author: self.operator_key.get_public_key().compute_fingerprint(),
            reason: "test".into(),
            command,
        };
        decision.sign(&self.operator_key)
    }

    /// Sends `request` to the running nodes among `indexes`, and returns its ID.
    pub(crate) fn send_request(&mut self, indexes: &[usize], request: Request) -> u64 {
        let key_hash = self.operator_key.get_public_key().compute_fingerprint();
        let request = ClientRequest {
            id: self.allocate_id(),
            request,
        };
        for &index in indexes {
            self.deliver_message(
                index,
                LinkId::Client(ClientId {
                    connection: ConnectionId(1),
                    key_hash,
                }),
                &request,
            );
        }
        request.id
    }

    pub(crate) fn submit_command(&mut self, indexes: &[usize], command: Command) -> u64 {
        let signed = self.sign_command(command);
        self.send_request(indexes, Request::Submit(signed))
    }

    /// Submits `command` to all nodes and waits for a quorum of receipts.
    pub(crate) fn decide_command(&mut self, command: Command) {
        let id = self.submit_command(&ALL, command);
        self.wait_until(|cluster| cluster.list_receipt_times(id).len() >= 5);
    }

    pub(crate) fn send_feed_request(&mut self, index: usize, request: FeedRequest) {
        self.deliver_message(index, self.get_gateway_link(), &request);
    }

    /// Closes the gateway's connections. Its next requests use the key of `site`.
    pub(crate) fn reconnect_gateway(&mut self, site: SiteId) {
        for index in ALL {
            let (now, link) = (self.read_clocks(index), self.get_gateway_link());
            let replica = self.nodes[index].replica.as_mut().unwrap();
            replica.handle_disconnected(now, link).unwrap();
        }
        self.gateway_site = site;
    }

    fn get_gateway_link(&self) -> LinkId {
        LinkId::Gateway(ClientId {
            connection: GATEWAY_CONNECTION,
            key_hash: compute_gateway_key_hash(self.gateway_site),
        })
    }

    pub(crate) fn list_responses(&self, id: u64) -> impl Iterator<Item = (WallTime, &Response)> {
        let responses = self.nodes.iter().flat_map(|node| &node.responses);
        responses
            .filter(move |(_, message)| message.id == id)
            .map(|(time, message)| (*time, &message.response))
    }

    pub(crate) fn list_receipt_times(&self, id: u64) -> Vec<WallTime> {
        self.list_responses(id)
            .filter(|(_, response)| matches!(response, Response::Receipt(_)))
            .map(|(time, _)| time)
            .collect()
    }

    pub(crate) fn get_status(&self, index: usize) -> ReplicaStatus {
        self.nodes[index]
            .replica
            .as_ref()
            .unwrap()
            .create_status(self.read_clocks(index))
    }

    pub(crate) fn list_attestations(
        &self,
        index: usize,
        since: WallTime,
    ) -> Vec<VerifiedAttestation> {
        self.nodes[index]
            .attestations
            .iter()
            .filter(|(time, _)| *time > since)
            .map(|(_, attestation)| *attestation)
            .collect()
    }

    pub(crate) fn get_attested_header(&self, index: usize) -> Digest {
        self.nodes[index]
            .attestations
            .last()
            .unwrap()
            .1
            .get_statement()
            .header_hash
    }

    pub(crate) fn read_table(&self, index: usize, table: Table) -> BTreeMap<Vec<u8>, Vec<u8>> {
        let mut records = BTreeMap::new();
        let view = self.nodes[index].storage.open_view().unwrap();
        view.scan(table, &[], &mut |key, value| {
            records.insert(key.to_vec(), value.to_vec());
            ControlFlow::Continue(())
        })
        .unwrap();
        records
    }

    pub(crate) fn wait_until_tables_match(&mut self, left: usize, right: usize) {
        let tables = [Table::State, Table::Decisions, Table::Audit, Table::Chain];
        self.wait_until(|cluster| {
            tables
                .iter()
                .all(|table| cluster.read_table(left, *table) == cluster.read_table(right, *table))
        });
    }

    #[track_caller]
    pub(crate) fn wait_until_attesting(&mut self, indexes: &[usize]) -> Duration {
        let start = self.now.wall;
        self.wait_until(|cluster| {
            indexes
                .iter()
                .all(|index| !cluster.list_attestations(*index, start).is_empty())
        })
    }

    /// Runs until `condition` holds, and returns the virtual time that this took.
    #[track_caller]
    pub(crate) fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now.monotonic;
        while !condition(self) {
            assert!(
                self.now.monotonic < start + WAIT_TIMEOUT,
                "condition does not hold after {WAIT_TIMEOUT:?}"
            );
            self.run_millis(1);
        }
        self.now.monotonic.saturating_duration_since(start)
    }

    pub(crate) fn run_millis(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            while let Some((_, sender, receiver, message)) = self
                .in_flight
                .pop_front_if(|(due, ..)| *due <= self.now.monotonic)
            {
                if self.accepts_peer(sender, receiver) && self.accepts_peer(receiver, sender) {
                    self.deliver_message(
                        receiver,
                        LinkId::Replica(ReplicaId(sender as u8)),
                        &message,
                    );
                }
            }
            for index in ALL {
                let now = self.read_clocks(index);
                if let Some(replica) = self.nodes[index]
                    .replica
                    .as_mut()
                    .filter(|replica| replica.poll_timeout() <= now.monotonic)
                {
                    replica.handle_timeout(now).unwrap();
                    self.collect_transmits(index);
                }
            }
        }
    }

    /// Models the key check of the TLS handshake.
    fn accepts_peer(&self, index: usize, peer: usize) -> bool {
        let key = self.nodes[peer].options.identity_key.get_public_key();
        self.nodes[index]
            .replica
            .as_ref()
            .is_some_and(|replica| replica.get_certified_bundle().find_replica(key).is_some())
    }

    pub(crate) fn deliver_message(
        &mut self,
        index: usize,
        link: LinkId,
        message: &impl BorshSerialize,
    ) {
        let now = self.read_clocks(index);
        if let Some(replica) = &mut self.nodes[index].replica {
            replica
                .handle_frame(now, link, &codec::encode(message))
                .unwrap();
            self.collect_transmits(index);
        }
    }

    fn collect_transmits(&mut self, index: usize) {
        while let Some(transmit) = self.nodes[index]
            .replica
            .as_mut()
            .and_then(Replica::poll_transmit)
        {
            let frame = &transmit.frame;
            match transmit.link {
                LinkId::Replica(ReplicaId(receiver)) => {
                    let mut message = codec::decode(frame, usize::MAX).unwrap();
                    if (self.filter)(index, receiver.into(), &mut message) {
                        self.in_flight.push_back((
                            self.now.monotonic + LINK_DELAY,
                            index,
                            receiver.into(),
                            message,
                        ));
                    }
                }
                LinkId::Gateway(subscriber) if subscriber.connection != GATEWAY_CONNECTION => {
                    self.nodes[index].subscriber_messages.push((
                        subscriber.key_hash,
                        codec::decode(frame, usize::MAX).unwrap(),
                    ))
                }
                LinkId::Gateway(_) => {
                    self.handle_feed_message(index, codec::decode(frame, usize::MAX).unwrap())
                }
                LinkId::Client(_) => self.nodes[index]
                    .responses
                    .push((self.now.wall, codec::decode(frame, usize::MAX).unwrap())),
            }
        }
    }

    fn handle_feed_message(&mut self, index: usize, message: FeedMessage) {
        let node = &mut self.nodes[index];
        match message {
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                let bundle = node.replica.as_ref().unwrap().get_certified_bundle();
                node.attestations.push((
                    self.now.wall,
                    attestation.verify(bundle, header_hash).unwrap(),
                ));
            }
            FeedMessage::Extension(extension) => {
                let mut attestation = node.attestations.last().unwrap().1;
                attestation.apply_extension(extension).unwrap();
                node.attestations.push((self.now.wall, attestation));
            }
            FeedMessage::EpochChange(change) if change.next_bundle.epoch > self.bundle.epoch => {
                self.bundle = change.verify(&self.bundle).unwrap().clone();
            }
            message => node.other_feed_messages.push(message),
        }
    }

    fn read_clocks(&self, index: usize) -> ClockReading {
        ClockReading {
            wall: self.now.wall + self.nodes[index].clock_offset,
            ..self.now
        }
    }

    fn allocate_id(&mut self) -> u64 {
        self.id_count += 1;
        self.id_count
    }
}

fn create_genesis(bundle: &TrustBundle, operator_key: &SigningKey) -> Genesis {
    Genesis {
        trust_bundle: bundle.clone(),
        operators: vec![Operator {
            name: "admin".into(),
            public_key: operator_key.get_public_key().clone(),
            role: Role::Administrator,
        }],
        approval_threshold: 1,
        rules_version: RulesVersion::LATEST,
        gateway_keys: ["north", "south"]
            .map(SiteId::from_name)
            .map(|site_id| GatewayKey {
                site_id,
                name: "gateway".into(),
                fingerprint: compute_gateway_key_hash(site_id),
            })
            .into(),
        sites: ["north", "south"]
            .map(|name| SiteDefinition {
                name: name.into(),
                zone_names: vec!["dock".into()],
            })
            .into(),
    }
}

fn compute_gateway_key_hash(site: SiteId) -> Digest {
    Digest::compute("gateway", &site)
}

pub(crate) fn create_enrolment(robot_index: u32) -> Command {
    create_site_enrolment("north", robot_index..robot_index + 1)
}

pub(crate) fn create_site_enrolment(
    site_name: &str,
    robot_indexes: std::ops::Range<u32>,
) -> Command {
    let changes = robot_indexes.map(|index| RobotChange {
        robot_id: create_robot_id(index),
        action: RobotAction::Enrol {
            expected_version: 0,
            key_hash: Digest::compute("robot", &index),
            site_id: SiteId::from_name(site_name),
            zones: [ZoneId(0)].into_iter().collect(),
            labels: Labels::default(),
        },
    });
    Command::ChangeRobots(changes.collect())
}

pub(crate) fn create_revocation(robot_index: u32) -> Command {
    Command::ChangeRobots(vec![RobotChange {
        robot_id: create_robot_id(robot_index),
        action: RobotAction::Revoke,
    }])
}

fn create_robot_id(index: u32) -> RobotId {
    RobotId::new(&format!("robot-{index}")).unwrap()
}
