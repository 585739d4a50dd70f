//! One site in virtual time: two real gateway cores, fed by seven scripted replicas.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::feed::delta::{DELTA_HEADER_COUNT_MAX, DeltaSuffix, SiteDelta};
use qlease_core::feed::{FeedMessage, FeedRequest, SiteUpdate, UPDATE_SIZE_MAX};
use qlease_core::{
    AttestationStatement, DatagramType, Digest, EpochChange, Grant, GrantIndex, GrantTable,
    GrantTerms, GrantTree, HashChain, MonotonicTime, ReplicaId, SiteHeader, SiteId, TimeStatement,
    WallTime, codec,
};
use qlease_fixtures::{TestCluster, create_grant};
use qlease_gateway::{AddressPair, Gateway, Outbox};
use qlease_robot::peer::RobotKey;
use qlease_robot::{RobotConfig, RobotSettings};

const STEP_MS: u16 = 25;
const STEP: Duration = Duration::from_millis(STEP_MS as u64);
/// True time when the virtual monotonic clock reads zero.
const WALL_ORIGIN: WallTime = WallTime::from_millis(1_800_000_000_000);

/// A datagram from the gateway with an index to a robot's address.
pub(crate) type Reply = (usize, SocketAddr, Vec<u8>);

pub(crate) fn get_true_time(now: MonotonicTime) -> WallTime {
    WallTime(WALL_ORIGIN.0 + now.0)
}

pub(crate) fn get_gateway_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], index as u16))
}

pub(crate) fn create_robot_key(index: u32) -> RobotKey {
    RobotKey::from_seed(&Digest::compute("test-robot-key", &index).0)
}

pub(crate) struct ScriptedSite {
    pub(crate) cluster: TestCluster,
    /// Whether the replicas sign nothing.
    pub(crate) is_stalled: bool,
    /// Whether the gateways cannot reach each other.
    pub(crate) is_partitioned: bool,
    /// The one-way delay from the replicas to each gateway.
    pub(crate) feed_delays: [Duration; 2],
    /// How far all replicas' clocks are ahead of true time.
    clock_offset: Duration,
    /// The steps in each hash chain, or 0 for a signature at every step.
    chain_length: u16,
    chains: Option<(MonotonicTime, Vec<HashChain>)>,
    next_step_at: MonotonicTime,
    grants: BTreeMap<GrantIndex, Grant>,
    headers: Vec<SiteHeader>,
    epoch_changes: Vec<EpochChange>,
    pub(crate) gateways: [Gateway; 2],
    feeds: [VecDeque<(MonotonicTime, ReplicaId, FeedMessage)>; 2],
}

impl ScriptedSite {
    /// Creates a site with the grants of `robot-0` up to `robot_count`.
    pub(crate) fn new(robot_count: u32, chain_length: u16) -> Self {
        Self::with_cluster(TestCluster::new(1), robot_count, chain_length)
    }

    pub(crate) fn with_cluster(cluster: TestCluster, robot_count: u32, chain_length: u16) -> Self {
        let site_id = SiteId::from_name("north");
        let gateways =
            [0, 1].map(|index| create_gateway(&cluster, site_id, [index; 32], [index; 32]));
        let mut site = Self {
            cluster,
            is_stalled: false,
            is_partitioned: false,
            feed_delays: [Duration::ZERO; 2],
            clock_offset: Duration::ZERO,
            chain_length,
            chains: None,
            epoch_changes: Vec::new(),
            next_step_at: MonotonicTime::ZERO,
            grants: BTreeMap::new(),
            headers: vec![SiteHeader::create_initial(site_id)],
            gateways,
            feeds: Default::default(),
        };
        site.change_grants(MonotonicTime::ZERO, 0..robot_count, []);
        site
    }

    pub(crate) fn create_robot_config(&self, index: u32) -> RobotConfig {
        RobotConfig {
            robot_id: create_grant(index).robot,
            site: self.get_header().site,
            trust_bundle: Arc::new(self.cluster.bundle.clone()),
            gateways: vec![get_gateway_address(0), get_gateway_address(1)],
            settings: RobotSettings::default(),
        }
    }

    pub(crate) fn get_header(&self) -> &SiteHeader {
        self.headers.last().unwrap()
    }

    pub(crate) fn create_table(&self) -> GrantTable {
        GrantTable::from_grants(self.get_header().version, self.grants.values().cloned()).unwrap()
    }

    /// Commits a version that adds the robots with the indexes `admitted` and removes `revoked`.
    pub(crate) fn change_grants(
        &mut self,
        now: MonotonicTime,
        admitted: impl IntoIterator<Item = u32>,
        revoked: impl IntoIterator<Item = u32>,
    ) {
        let removals: Vec<_> = revoked.into_iter().map(GrantIndex).collect();
        let mut changes: Vec<_> = removals.iter().map(|&index| (index, None)).collect();
        self.grants.retain(|index, _| !removals.contains(index));
        for index in admitted {
            let grant = Grant {
                key_hash: create_robot_key(index).get_key_hash(),
                ..create_grant(index)
            };
            changes.push((grant.index, Some(grant.clone())));
            self.grants.insert(grant.index, grant);
        }
        self.commit_version(now, changes, removals);
    }

    /// Commits a version in which the robots with `indexes` have `terms`.
    pub(crate) fn set_terms(
        &mut self,
        now: MonotonicTime,
        indexes: impl IntoIterator<Item = u32>,
        terms: &GrantTerms,
    ) {
        let (mut changes, mut removals) = (Vec::new(), Vec::new());
        for index in indexes.into_iter().map(GrantIndex) {
            let grant = self.grants.get_mut(&index).unwrap();
            removals.extend(
                terms
                    .ends_before(&grant.terms, &grant.zones)
                    .then_some(index),
            );
            (grant.terms, grant.version) = (terms.clone(), grant.version + 1);
            changes.push((index, Some(grant.clone())));
        }
        self.commit_version(now, changes, removals);
    }

    fn commit_version(
        &mut self,
        now: MonotonicTime,
        changes: Vec<(GrantIndex, Option<Grant>)>,
        removals: Vec<GrantIndex>,
    ) {
        let mut tree = GrantTree::default();
        tree.update_grants([], self.grants.values()).unwrap();
        let header = self
            .get_header()
            .create_successor(tree.get_root(), removals.into_iter().collect());
        self.headers.push(header.clone());
        let message = FeedMessage::Update(SiteUpdate { header, changes });
        let is_small = codec::encode(&message).len() <= UPDATE_SIZE_MAX;
        let sender_count = self.cluster.bundle.replicas.len() * usize::from(is_small);
        self.publish_message(now, &message, sender_count);
    }

    pub(crate) fn restart_gateway(&mut self, now: MonotonicTime, index: usize) {
        self.replace_gateway(now, index, [index as u8; 32]);
    }

    pub(crate) fn replace_gateway(
        &mut self,
        now: MonotonicTime,
        index: usize,
        identity_seed: [u8; 32],
    ) {
        let seed = Digest::compute("test-gateway", &(now.0, index as u8)).0;
        self.gateways[index] =
            create_gateway(&self.cluster, self.get_header().site, seed, identity_seed);
        self.feeds[index].clear();
        self.chains = None;
    }

    /// Steps the clocks of all replicas to `offset` ahead of true time.
    pub(crate) fn set_clock_offset(&mut self, offset: Duration) {
        (self.clock_offset, self.chains) = (offset, None);
    }

    pub(crate) fn advance_epoch(&mut self, now: MonotonicTime) {
        self.epoch_changes.push(self.cluster.advance_epoch());
        let announcement = FeedMessage::CurrentEpoch(self.cluster.bundle.epoch);
        self.publish_message(now, &announcement, self.cluster.bundle.replicas.len());
    }

    pub(crate) fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        index: usize,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Vec<Reply> {
        let mut outbox = Outbox::default();
        let address = AddressPair {
            remote: source,
            local_ip: Some(get_gateway_address(index).ip()),
        };
        self.gateways[index].handle_datagram(now, address, datagram, &mut outbox);
        self.collect_replies(now, index, &outbox)
    }

    /// Runs the replicas and the gateways' timers at `now`.
    pub(crate) fn run_step(&mut self, now: MonotonicTime) -> Vec<Reply> {
        if now >= self.next_step_at && !self.is_stalled {
            let step_at = MonotonicTime(now.0 - now.0 % STEP.as_micros() as u64);
            self.next_step_at = step_at + STEP;
            self.attest_header(step_at);
        }
        (0..2)
            .flat_map(|index| self.run_gateway(now, index))
            .collect()
    }

    fn run_gateway(&mut self, now: MonotonicTime, index: usize) -> Vec<Reply> {
        let delay = self.feed_delays[index];
        while let Some((_, replica, message)) =
            self.feeds[index].pop_front_if(|(sent_at, ..)| *sent_at + delay <= now)
        {
            self.gateways[index]
                .handle_feed_message(now, replica, message)
                .ok();
        }
        let mut outbox = Outbox::default();
        self.gateways[index].handle_timeout(now, &mut outbox);
        while let Some((replica, request)) = self.gateways[index].poll_feed_request() {
            let message = match request {
                FeedRequest::GetDelta(request) => self.create_delta(request.size_max),
                FeedRequest::GetEpochChange(epoch) => {
                    FeedMessage::EpochChange(self.epoch_changes[epoch.0 as usize].clone())
                }
                FeedRequest::GetTime { nonce_root } if !self.is_stalled => {
                    let statement = TimeStatement::new(
                        &self.cluster.bundle,
                        replica,
                        nonce_root,
                        get_true_time(now) + self.clock_offset,
                    );
                    FeedMessage::Time {
                        nonce_root,
                        time: statement
                            .sign(&self.cluster.attestation_keys[usize::from(replica.0)]),
                    }
                }
                _ => continue,
            };
            self.feeds[index].push_back((now, replica, message));
        }
        self.collect_replies(now, index, &outbox)
    }

    /// Returns the datagrams for robots. Those for the other gateway reach it at once.
    fn collect_replies(&mut self, now: MonotonicTime, index: usize, outbox: &Outbox) -> Vec<Reply> {
        let mut replies = Vec::new();
        for (destination, datagram) in outbox.iter_datagrams() {
            if DatagramType::read(datagram) != Some(DatagramType::ForwardedSyncs) {
                replies.push((index, destination, datagram.to_vec()));
            } else if !self.is_partitioned {
                let source = get_gateway_address(index);
                replies.extend(self.handle_datagram(
                    now,
                    destination.port().into(),
                    source,
                    datagram,
                ));
            }
        }
        replies
    }

    fn attest_header(&mut self, now: MonotonicTime) {
        let extensions = self.chains.as_ref().and_then(|(start, chains)| {
            let index = u16::try_from((now.0 - start.0) / STEP.as_micros() as u64).ok()?;
            chains
                .iter()
                .map(|chain| chain.get_extension(index).map(FeedMessage::Extension))
                .collect()
        });
        let messages = extensions.unwrap_or_else(|| self.sign_attestations(now));
        self.send_messages(now, messages);
    }

    fn sign_attestations(&mut self, now: MonotonicTime) -> Vec<FeedMessage> {
        let (bundle, header_hash) = (&self.cluster.bundle, self.get_header().compute_hash());
        let expiry = get_true_time(now) + self.clock_offset + bundle.timing.get_lease_duration();
        let (mut chains, mut messages) = (Vec::new(), Vec::new());
        for (replica, key) in bundle
            .iter_replica_ids()
            .zip(&self.cluster.attestation_keys)
        {
            let mut statement = AttestationStatement::new(bundle, replica, header_hash, expiry);
            if self.chain_length > 0 {
                let seed = Digest::compute("test-chain", &statement).0;
                chains.push(statement.attach_chain(seed, STEP_MS, self.chain_length));
            }
            messages.push(FeedMessage::Attestation {
                header_hash,
                attestation: statement.sign(key),
            });
        }
        self.chains = (self.chain_length > 0).then_some((now, chains));
        messages
    }

    /// Returns the whole site as one chunk, if that fits `size_max`.
    fn create_delta(&self, size_max: u32) -> FeedMessage {
        let end = self
            .grants
            .last_key_value()
            .map_or(0, |(index, _)| index.0 + 1);
        let indexes = (0..end).map(GrantIndex);
        let message = FeedMessage::Delta(SiteDelta {
            headers: self.headers[self.headers.len().saturating_sub(DELTA_HEADER_COUNT_MAX)..]
                .to_vec(),
            deletions: indexes
                .filter(|index| !self.grants.contains_key(index))
                .collect(),
            grants: self.grants.values().cloned().collect(),
            zone_changes: Vec::new(),
            suffix: DeltaSuffix::EmptyFrom(GrantIndex(end)),
        });
        match codec::encode(&message).len() as u32 {
            required_size if required_size > size_max => FeedMessage::NoDelta { required_size },
            _ => message,
        }
    }

    /// Sends `message` from the first `sender_count` replicas, and ends the chains that it outdates.
    fn publish_message(&mut self, now: MonotonicTime, message: &FeedMessage, sender_count: usize) {
        self.chains = None;
        self.send_messages(now, vec![message.clone(); sender_count]);
    }

    /// Sends each replica's message to both gateways.
    fn send_messages(&mut self, now: MonotonicTime, messages: Vec<FeedMessage>) {
        for (replica, message) in self.cluster.bundle.iter_replica_ids().zip(messages) {
            for feed in &mut self.feeds {
                feed.push_back((now, replica, message.clone()));
            }
        }
    }
}

fn create_gateway(
    cluster: &TestCluster,
    site: SiteId,
    seed: [u8; 32],
    identity_seed: [u8; 32],
) -> Gateway {
    let mut gateway = Gateway::with_identity(site, cluster.bundle.clone(), seed, identity_seed);
    gateway.set_forwarding_addresses([0, 1].map(get_gateway_address));
    for replica in cluster.bundle.iter_replica_ids() {
        gateway.handle_connected(replica);
    }
    gateway
}
