//! A gateway with a virtual clock, seven scripted replicas and one scripted robot address.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_core::feed::{FeedMessage, FeedRequest, SiteUpdate, UPDATE_SIZE_MAX};
use qlease_core::radio::{
    AttestationTag, Cookie, GatewayMessage, LeaseQuery, LeaseUpdate, OBJECT_SIZE_MAX, Query,
    RefusalReason, Request, RobotMessage, Selection, Summary,
};
use qlease_core::{
    AttestationStatement, Digest, Epoch, EpochChange, Grant, GrantIndex, GrantTree, HashChain,
    MonotonicTime, ReplicaId, SiteHeader, SiteId, VerifiedAttestation, VerifiedCertificate,
    WallTime, codec,
};
use qlease_fixtures::{TestCluster, create_grant};
use qlease_gateway::{FeedError, Gateway, Outbox, Outcome};
use qlease_replica::SiteTable;

pub(crate) const STEP_MS: u64 = 50;
pub(crate) const ALL: Range<u8> = 0..7;

pub(crate) struct Harness {
    pub(crate) gateway: Gateway,
    pub(crate) cluster: TestCluster,
    pub(crate) now: MonotonicTime,
    pub(crate) address: SocketAddr,
    pub(crate) cookie: Cookie,
    pub(crate) step_ms: u64,
    pub(crate) chain_length: u16,
    pub(crate) snapshot: SiteSnapshot,
    pub(crate) table: SiteTable,
    /// Each replica's current chain and its start.
    chains: [Option<(MonotonicTime, HashChain)>; 7],
}

/// The site on the replicas.
#[derive(Clone)]
pub(crate) struct SiteSnapshot {
    pub(crate) headers: Vec<SiteHeader>,
    pub(crate) grants: Vec<Grant>,
}

/// A served request.
#[derive(Debug, PartialEq)]
pub(crate) struct Response {
    pub(crate) summary: Summary,
    /// The payloads of the received fragments.
    pub(crate) bytes: Vec<u8>,
}

/// What the scripted robot has verified.
pub(crate) struct TestRobot {
    membership: Option<qlease_core::radio::Membership>,
    pub(crate) query: LeaseQuery,
    attestations: Vec<VerifiedAttestation>,
}

impl TestRobot {
    pub(crate) fn new(index: u32) -> Self {
        let query = LeaseQuery {
            robot: create_grant(index).robot,
            site_version: None,
            expiry: WallTime::ZERO,
            attestations: Vec::new(),
        };
        Self {
            membership: None,
            query,
            attestations: Vec::new(),
        }
    }

    pub(crate) fn create_query(&self) -> Query {
        Query::Lease(self.query.clone())
    }
}

impl Harness {
    /// Creates a connected gateway of an empty site that no replica has attested.
    pub(crate) fn new(cluster: TestCluster) -> Self {
        Self::with_seed(cluster, 1)
    }

    pub(crate) fn with_seed(cluster: TestCluster, seed: u8) -> Self {
        let site = SiteId::from_name("north");
        let mut gateway = Gateway::new(site, cluster.bundle.clone(), [seed; 32]);
        cluster
            .bundle
            .iter_replica_ids()
            .for_each(|replica| gateway.handle_connected(replica));
        Self {
            gateway,
            cluster,
            now: MonotonicTime::from_millis(1_000_000),
            address: ([127, 0, 0, 1], 1000).into(),
            cookie: Cookie::default(),
            step_ms: STEP_MS,
            chain_length: 200,
            snapshot: SiteSnapshot {
                headers: vec![SiteHeader::create_initial(site)],
                grants: Vec::new(),
            },
            table: SiteTable::default(),
            chains: Default::default(),
        }
    }

    /// Creates a gateway that serves version 1, with 40 grants, attested by every replica.
    pub(crate) fn with_grants() -> Self {
        let mut harness = Self::new(TestCluster::new(1));
        let update = harness.commit_version(0..0, (0..40).map(create_grant));
        harness.publish_update(ALL, &update);
        harness.take_feed_requests();
        harness
    }

    pub(crate) fn get_header(&self) -> &SiteHeader {
        self.snapshot.headers.last().unwrap()
    }

    /// Changes the site on the replicas without telling the gateway.
    pub(crate) fn commit_version(
        &mut self,
        deletions: Range<u32>,
        insertions: impl IntoIterator<Item = Grant>,
    ) -> SiteUpdate {
        let mut changes: Vec<_> = deletions
            .clone()
            .map(|index| (GrantIndex(index), None))
            .collect();
        changes.extend(
            insertions
                .into_iter()
                .map(|grant| (grant.index, Some(grant))),
        );
        let grants = self
            .snapshot
            .grants
            .drain(..)
            .map(|grant| (grant.index, Some(grant)));
        let mut grants = BTreeMap::from_iter(grants);
        grants.extend(changes.iter().cloned());
        self.snapshot.grants = grants.into_values().flatten().collect();
        let mut tree = GrantTree::default();
        tree.update_grants([], &self.snapshot.grants).unwrap();
        let header = self
            .get_header()
            .create_successor(tree.get_root(), deletions.map(GrantIndex).collect());
        self.snapshot.headers.push(header.clone());
        let update = SiteUpdate { header, changes };
        self.table.apply_update(self.now, update.clone(), None);
        update
    }

    pub(crate) fn revoke_grants(&mut self, indexes: Range<u32>) {
        let update = self.commit_version(indexes, []);
        self.publish_update(ALL, &update);
    }

    /// Sends `update` and its attestation from each of `replicas`, or a large update as deltas.
    pub(crate) fn publish_update(&mut self, replicas: Range<u8>, update: &SiteUpdate) {
        let message = FeedMessage::Update(update.clone());
        if codec::encode(&message).len() > UPDATE_SIZE_MAX {
            self.send_attestations(replicas);
            while self.answer_delta_request() {}
            return;
        }
        for replica in replicas {
            self.send_feed_message(replica, message.clone()).unwrap();
            self.send_attestation(replica).unwrap();
        }
    }

    /// Answers the request for a delta if one is due, and discards all other requests.
    pub(crate) fn answer_delta_request(&mut self) -> bool {
        let Some((replica, answer)) = self.prepare_delta(0) else {
            return false;
        };
        self.send_feed_message(replica, answer).unwrap();
        true
    }

    /// Announces the cluster's epoch on the feeds of `replicas`.
    pub(crate) fn announce_epoch(&mut self, replicas: Range<u8>) {
        let announcement = FeedMessage::CurrentEpoch(self.cluster.bundle.epoch);
        replicas.for_each(|replica| {
            self.send_feed_message(replica, announcement.clone())
                .unwrap()
        });
    }

    /// Returns the requests for whole epoch changes, and discards all others.
    pub(crate) fn take_change_requests(&mut self) -> Vec<(u8, Epoch)> {
        let requests = self.take_feed_requests().into_iter();
        Vec::from_iter(requests.filter_map(|(replica, request)| match request {
            FeedRequest::GetEpochChange(epoch) => Some((replica, epoch)),
            _ => None,
        }))
    }

    /// Answers the one request for an epoch change from `changes`, which start at epoch 0.
    #[track_caller]
    pub(crate) fn answer_change_request(&mut self, changes: &[EpochChange]) {
        let requests = self.take_change_requests();
        let [(replica, epoch)] = requests[..] else {
            panic!("expected one request for an epoch change, got {requests:?}");
        };
        let answer = FeedMessage::EpochChange(changes[epoch.0 as usize].clone());
        self.send_feed_message(replica, answer).unwrap();
    }

    /// Waits for `duration_ms`, and returns the replica that was last asked for a delta, with its answer.
    pub(crate) fn prepare_delta(&mut self, duration_ms: u64) -> Option<(u8, FeedMessage)> {
        self.run_timers(duration_ms);
        let mut requests = self.take_feed_requests().into_iter().rev();
        requests.find_map(|(replica, request)| match request {
            FeedRequest::GetDelta(request) => {
                Some((replica, self.table.answer_request(self.now, &request)))
            }
            _ => None,
        })
    }

    pub(crate) fn send_attestations(&mut self, replicas: Range<u8>) {
        replicas.for_each(|replica| self.send_attestation(replica).unwrap());
    }

    pub(crate) fn send_attestation(&mut self, replica: u8) -> Result<(), FeedError> {
        let message = self.sign_attestation(replica);
        self.send_feed_message(replica, message)
    }

    pub(crate) fn sign_attestation(&mut self, replica: u8) -> FeedMessage {
        let header_hash = self.get_header().compute_hash();
        let mut statement = AttestationStatement::new(
            &self.cluster.bundle,
            ReplicaId(replica),
            header_hash,
            self.compute_expiry(),
        );
        let chain = statement.attach_chain(
            Digest::compute("test", &statement).0,
            self.step_ms as u16,
            self.chain_length,
        );
        self.chains[usize::from(replica)] = Some((self.now, chain));
        FeedMessage::Attestation {
            header_hash,
            attestation: statement.sign(&self.cluster.attestation_keys[usize::from(replica)]),
        }
    }

    pub(crate) fn send_extensions(&mut self, replicas: Range<u8>) {
        for replica in replicas {
            self.send_feed_message(replica, self.create_extension(replica))
                .unwrap();
        }
    }

    pub(crate) fn create_extension(&self, replica: u8) -> FeedMessage {
        let (start, chain) = self.chains[usize::from(replica)].as_ref().unwrap();
        let index = self.now.saturating_duration_since(*start).as_millis() as u64 / self.step_ms;
        FeedMessage::Extension(chain.get_extension(index as u16).unwrap())
    }

    /// Returns the expiry of an attestation that is made now.
    pub(crate) fn compute_expiry(&self) -> WallTime {
        WallTime(self.now.0) + self.cluster.bundle.timing.get_lease_duration()
    }

    pub(crate) fn send_feed_message(
        &mut self,
        replica: u8,
        message: FeedMessage,
    ) -> Result<(), FeedError> {
        self.gateway
            .handle_feed_message(self.now, ReplicaId(replica), message)
    }

    pub(crate) fn take_feed_requests(&mut self) -> Vec<(u8, FeedRequest)> {
        std::iter::from_fn(|| self.gateway.poll_feed_request())
            .map(|(replica, request)| (replica.0, request))
            .collect()
    }

    /// Runs the timers for `duration_ms`, and returns what the robot's address received.
    pub(crate) fn advance_time(&mut self, duration_ms: u64) -> Vec<GatewayMessage> {
        let outbox = self.run_timers(duration_ms);
        self.decode_datagrams(&outbox)
    }

    pub(crate) fn run_timers(&mut self, duration_ms: u64) -> Outbox {
        let end = self.now + Duration::from_millis(duration_ms);
        let mut outbox = Outbox::default();
        while let Some(timeout) = self
            .gateway
            .poll_timeout()
            .filter(|&timeout| timeout <= end)
        {
            self.now = self.now.max(timeout);
            self.gateway.handle_timeout(self.now, &mut outbox);
        }
        self.now = end;
        outbox
    }

    pub(crate) fn create_request(&self, query: Query, selection: Selection) -> Request {
        Request {
            request_id: 7,
            cookie: self.cookie,
            site: self.get_header().site,
            epoch: self.cluster.bundle.epoch,
            query,
            selection,
            fragment_size: Default::default(),
        }
    }

    pub(crate) fn send_datagram(&mut self, datagram: &[u8]) -> (Outcome, Outbox) {
        let mut outbox = Outbox::default();
        (
            self.gateway
                .handle_datagram(self.now, self.address, datagram, &mut outbox),
            outbox,
        )
    }

    pub(crate) fn send_request(&mut self, request: Request) -> (Outcome, Vec<GatewayMessage>) {
        let (outcome, outbox) = self.send_datagram(&codec::encode(&RobotMessage::Request(request)));
        (outcome, self.decode_datagrams(&outbox))
    }

    pub(crate) fn fetch_object(
        &mut self,
        query: Query,
        selection: Selection,
    ) -> Result<Response, RefusalReason> {
        self.run_exchange(self.create_request(query, selection))
    }

    /// Sends `request`, again with a new cookie if the gateway asks for that.
    pub(crate) fn run_exchange(&mut self, request: Request) -> Result<Response, RefusalReason> {
        let mut bytes = Vec::new();
        for message in self.send_request(request.clone()).1 {
            match message {
                GatewayMessage::Cookie(reply) => self.cookie = reply.cookie,
                GatewayMessage::Fragment(fragment) => bytes.extend(fragment.payload),
                GatewayMessage::Summary(summary) => return Ok(Response { summary, bytes }),
                GatewayMessage::Refusal(refusal) => return Err(refusal.reason),
            }
        }
        assert_ne!(request.cookie, self.cookie, "the gateway did not answer");
        self.run_exchange(Request {
            cookie: self.cookie,
            ..request
        })
    }

    /// Renews, verifies the lease against the newest header, and returns what was downloaded.
    pub(crate) fn renew_lease(
        &mut self,
        robot: &mut TestRobot,
    ) -> Result<LeaseUpdate, RefusalReason> {
        let Response { summary, bytes } =
            self.fetch_object(robot.create_query(), Selection::All)?;
        let update = if bytes.is_empty() {
            LeaseUpdate::default()
        } else {
            codec::decode(&bytes, OBJECT_SIZE_MAX).unwrap()
        };
        let (bundle, header) = (&self.cluster.bundle, self.get_header());
        if let Some(change) = &update.site_change {
            let held = robot
                .membership
                .as_ref()
                .map(|held| (header.previous_hash, held));
            let (_, membership) = change.resolve_own_grant(held).unwrap();
            header
                .verify_grant(&membership.grant, &membership.proof)
                .unwrap();
            assert_eq!(membership.grant.robot, robot.query.robot);
            robot.query.site_version = Some(membership.site_version);
            robot.membership = Some(membership);
            robot.attestations.clear();
        }
        for attestation in &update.attestations {
            robot
                .attestations
                .retain(|held| held.get_statement().replica != attestation.replica);
            let link = summary
                .links
                .iter()
                .find(|link| link.0 == attestation.replica);
            let value = link.map(|link| link.1);
            let verified =
                attestation
                    .clone()
                    .verify_with_chain_value(bundle, header.compute_hash(), value);
            robot.attestations.push(verified.unwrap());
        }
        for (replica, extension) in summary.links.into_iter().filter(|link| link.1.index > 0) {
            let held = robot
                .attestations
                .iter_mut()
                .find(|held| held.get_statement().replica == replica);
            held.unwrap().apply_extension(extension).unwrap();
        }
        let certificate = VerifiedCertificate::from_attestations(
            bundle,
            header.compute_hash(),
            &robot.attestations,
        )
        .unwrap();
        assert_eq!(certificate.get_expiry(), summary.expiry);
        robot.query.expiry = summary.expiry;
        robot.query.attestations = robot
            .attestations
            .iter()
            .map(|held| AttestationTag::compute(held.get_statement()))
            .collect();
        Ok(update)
    }

    fn decode_datagrams(&self, outbox: &Outbox) -> Vec<GatewayMessage> {
        let received = outbox
            .iter_datagrams()
            .filter(|(destination, _)| *destination == self.address);
        received
            .map(|(_, datagram)| GatewayMessage::decode(datagram).unwrap())
            .collect()
    }
}
