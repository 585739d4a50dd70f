//! The test harness: one site, its robots, and two scripted gateways that forward items at once.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use qlease_core::radio::{HeaderEntry, Membership};
use qlease_core::session::{
    DeliveredProof, DeliveryItem, ExchangeMessage, PeerName, SYNC_PERIOD_MAX, SyncItem,
};
use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_core::{
    ClockReading, Digest, Grant, GrantIndex, GrantTree, MonotonicTime, RobotId, SiteId,
    SiteVersion, TrustBundle, ZoneId,
};
use qlease_fixtures::{TestCluster, create_grant};

use crate::peer::{OutboundProofs, ProofScope};
use crate::renewal::LeaseChange;
use crate::renewal::clock::UpperBound;
use crate::traffic::TrafficControl;
use crate::view::CertifiedChange;
use crate::{
    DistrustReason, PeerHandle, Proximity, Robot, RobotConfig, RobotKey, RobotSettings, Verdict,
};

pub(super) const ZONE: ZoneId = ZoneId(0);
const LINK_DELAY: Duration = Duration::from_millis(5);

static BUNDLE: LazyLock<Arc<TrustBundle>> = LazyLock::new(|| Arc::new(TestCluster::new(1).bundle));

/// An item on its way from `sender`, or about it, to `receiver`.
#[derive(Clone, Debug)]
pub(super) struct Message {
    pub(super) sender: usize,
    pub(super) receiver: usize,
    pub(super) gateway: usize,
    pub(super) item: DeliveryItem,
}

impl Message {
    pub(super) fn is_proof(&self) -> bool {
        matches!(self.item, DeliveryItem::Proof(_))
    }

    pub(super) fn is_exchange(&self) -> bool {
        matches!(self.item, DeliveryItem::Exchange { .. })
    }

    /// Replaces a public key by that of `key`, and returns whether the message has one.
    pub(super) fn substitute_public_key(&mut self, key: &RobotKey) -> bool {
        let DeliveryItem::Exchange {
            message: ExchangeMessage::PublicKey(public_key),
            ..
        } = &mut self.item
        else {
            return false;
        };
        **public_key = key.derive_public_key();
        true
    }

    pub(super) fn set_claimed_sender(&mut self, sender: usize) {
        match &mut self.item {
            DeliveryItem::Proof(proof) => proof.peer = PeerName::Id(get_id(sender)),
            DeliveryItem::Exchange { peer, .. } => *peer = get_id(sender),
            _ => {}
        }
    }
}

/// Returns whether a message, which it may change, is delivered.
type Filter = Box<dyn FnMut(&mut Message) -> bool>;

pub(super) struct Site {
    /// The wall clock is true time.
    pub(super) now: ClockReading,
    pub(super) robots: Vec<Robot>,
    /// Every message before `filter`.
    pub(super) sent: Vec<Message>,
    pub(super) filter: Filter,
    /// Whether each gateway reports revoked robots instead of serving them.
    pub(super) sends_notices: [bool; 2],
    pub(super) lease_duration: Duration,
    pub(super) link_delay: Duration,
    grants: Vec<Grant>,
    revoked: Vec<usize>,
    /// When every robot sends its next scheduled sync.
    next_sync_time: MonotonicTime,
    tree: GrantTree,
    headers: Vec<HeaderEntry>,
    in_flight: VecDeque<(MonotonicTime, Message)>,
}

impl Site {
    /// Creates `robot_count` robots with leases of one hour, in a site of 1,400 grants.
    pub(super) fn new(robot_count: usize) -> Self {
        let now = ClockReading::default() + Duration::from_secs(100);
        let mut grants: Vec<_> = (0..1400).map(create_grant).collect();
        for (index, grant) in grants.iter_mut().enumerate().take(robot_count) {
            grant.key_hash = create_key(index).get_key_hash();
        }
        let mut tree = GrantTree::default();
        tree.update_grants([], &grants).unwrap();
        let mut site = Self {
            now,
            robots: (0..robot_count)
                .map(|index| create_robot(index, create_key(index), now))
                .collect(),
            sent: Vec::new(),
            filter: Box::new(|_| true),
            sends_notices: [false; 2],
            revoked: Vec::new(),
            next_sync_time: now.monotonic + SYNC_PERIOD_MAX,
            lease_duration: Duration::from_secs(3600),
            link_delay: LINK_DELAY,
            grants,
            tree,
            headers: Vec::new(),
            in_flight: VecDeque::new(),
        };
        site.append_header(None);
        site.renew_all();
        site
    }

    /// Creates a site in which robots 0 and 1 trust each other.
    pub(super) fn with_trusted_pair(robot_count: usize) -> Self {
        let mut site = Self::new(robot_count);
        site.begin_mutual_contact(0, 1);
        site.advance_ms(100);
        site.assert_mutual_trust(0, 1);
        site
    }

    pub(super) fn begin_contact(&mut self, verifier: usize, peer: usize) -> PeerHandle {
        self.robots[verifier]
            .open_contact(self.now.monotonic, &get_id(peer), Proximity::Near)
            .unwrap()
    }

    /// Makes both gateways pass robot `host` off as robot `peer`, which they cut off.
    pub(super) fn substitute_robot(&mut self, peer: usize, host: usize) {
        self.filter = Box::new(move |message| {
            if message.receiver == peer {
                message.receiver = host;
            } else if message.sender == host {
                message.set_claimed_sender(peer);
            }
            message.sender != peer
                || message.substitute_public_key(&create_key(host))
                || matches!(message.item, DeliveryItem::Grant(_))
        });
    }

    pub(super) fn begin_mutual_contact(&mut self, first: usize, second: usize) {
        self.begin_contact(first, second);
        self.begin_contact(second, first);
    }

    pub(super) fn end_mutual_contact(&mut self, first: usize, second: usize) {
        for (verifier, peer) in [(first, second), (second, first)] {
            let handle = self.get_handle(verifier, peer);
            self.robots[verifier].end_contact(handle);
        }
    }

    pub(super) fn get_handle(&self, verifier: usize, peer: usize) -> PeerHandle {
        self.robots[verifier].find_contact(&get_id(peer)).unwrap()
    }

    pub(super) fn check_zone(&self, verifier: usize, peer: usize, zone: ZoneId) -> Verdict {
        self.robots[verifier].check_peer(self.now.monotonic, self.get_handle(verifier, peer), zone)
    }

    #[track_caller]
    pub(super) fn assert_trust(&self, verifier: usize, peer: usize) {
        let verdict = self.check_zone(verifier, peer, ZONE);
        assert!(
            verdict.is_trusted(),
            "robot {verifier} checks robot {peer}: {verdict:?}"
        );
    }

    #[track_caller]
    pub(super) fn assert_mutual_trust(&self, first: usize, second: usize) {
        self.assert_trust(first, second);
        self.assert_trust(second, first);
    }

    #[track_caller]
    pub(super) fn assert_distrust(&self, verifier: usize, peer: usize, expected: DistrustReason) {
        assert_eq!(
            self.check_zone(verifier, peer, ZONE),
            Verdict::Untrusted(expected)
        );
    }

    /// Creates a site version in which `change` is applied to the grant of `robot`.
    pub(super) fn change_grant(&mut self, robot: usize, change: impl FnOnce(&mut Grant)) {
        let previous = self.grants[robot].clone();
        let grant = &mut self.grants[robot];
        change(grant);
        grant.version += 1;
        self.tree.update_grants([], [&*grant]).unwrap();
        let is_removal =
            grant.key_hash != previous.key_hash || !previous.zones.is_subset(&grant.zones);
        self.append_header(is_removal.then_some(previous.index));
    }

    pub(super) fn revoke_robot(&mut self, robot: usize) {
        let index = self.grants[robot].index;
        self.revoked.push(robot);
        self.tree.update_grants([index], []).unwrap();
        self.append_header(Some(index));
    }

    pub(super) fn create_membership(&self, robot: usize) -> Membership {
        let grant = self.grants[robot].clone();
        Membership {
            site_version: SiteVersion(self.headers.len() as u64 - 1),
            proof: self.tree.create_proof(grant.index),
            grant,
        }
    }

    pub(super) fn renew_lease(&mut self, robot: usize) {
        let first_version = self.robots[robot]
            .get_site_version()
            .map_or(0, |version| version.0 + 1);
        self.inject_lease(robot, first_version, self.create_membership(robot));
    }

    pub(super) fn renew_all(&mut self) {
        (0..self.robots.len()).for_each(|robot| self.renew_lease(robot));
    }

    /// Gives `robot` the headers from `first_version` on, and `membership` as its own proof.
    pub(super) fn inject_lease(
        &mut self,
        robot: usize,
        first_version: u64,
        membership: Membership,
    ) {
        let robot = &mut self.robots[robot];
        let has_gap = robot.get_site_version().map(|version| version.0 + 1) != Some(first_version);
        let headers = self.headers[first_version as usize..].to_vec();
        let change = LeaseChange {
            valid_until: self.now.monotonic + self.lease_duration,
            issue_time: self.now.wall,
            expiry: self.now.wall + self.lease_duration,
            site_change: (!headers.is_empty()).then_some(CertifiedChange {
                contact_grants: Vec::new(),
                has_gap,
                headers,
                membership,
            }),
        };
        robot.apply_lease_change(self.now.monotonic, change);
    }

    /// Replaces `robot` with a new process that has `key` and no other state.
    pub(super) fn restart_robot(&mut self, robot: usize, key: RobotKey) {
        self.robots[robot] = create_robot(robot, key, self.now);
        self.renew_lease(robot);
    }

    pub(super) fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            let now = self.now.monotonic;
            let is_sync_due = self.next_sync_time <= now;
            if is_sync_due {
                self.next_sync_time = now + SYNC_PERIOD_MAX;
            }
            for sender in 0..self.robots.len() {
                if is_sync_due {
                    let (peers, mut context) = self.robots[sender].borrow_peers(now);
                    context.traffic.decay_misses();
                    let gateway = context.traffic.get_primary();
                    peers.discard_expired(now);
                    let outbound = peers.collect_proofs(&mut context, gateway, ProofScope::All);
                    self.forward_sync(sender, gateway, outbound);
                }
                while self.robots[sender].peers.poll_timeout() <= now
                    && let (peers, mut context) = self.robots[sender].borrow_peers(now)
                    && let Some((gateway, outbound)) = peers.pop_urgent_proofs(&mut context)
                {
                    self.forward_sync(sender, gateway, outbound);
                }
            }
            self.now = self.now + Duration::from_millis(1);
            while let Some((_, message)) = self
                .in_flight
                .pop_front_if(|(due, _)| *due <= self.now.monotonic)
            {
                self.deliver_message(message);
            }
        }
    }

    pub(super) fn deliver_message(&mut self, message: Message) {
        if let Some(robot) = self.robots.get_mut(message.receiver) {
            let (peers, mut context) = robot.borrow_peers(self.now.monotonic);
            peers.discard_expired(context.now);
            context
                .traffic
                .record_round_trip(message.gateway, self.link_delay);
            peers.handle_item(&mut context, message.gateway, message.item);
            peers.reschedule_requests(&context);
        }
    }

    /// Makes `gateway` tell `receiver` that `robot` has no grant, `version_lead` after the newest version.
    pub(super) fn deliver_notice(
        &mut self,
        gateway: usize,
        receiver: usize,
        robot: usize,
        version_lead: u64,
    ) {
        let item = self.create_notice(robot, version_lead);
        self.deliver_message(Message {
            sender: robot,
            receiver,
            gateway,
            item,
        });
    }

    pub(super) fn create_notice(&self, robot: usize, version_lead: u64) -> DeliveryItem {
        DeliveryItem::Removed {
            peer: get_id(robot),
            site_version: SiteVersion(self.headers.len() as u64 - 1 + version_lead),
            is_pending: false,
        }
    }

    fn forward_sync(&mut self, robot: usize, gateway: usize, outbound: OutboundProofs) {
        for item in outbound.items {
            match item {
                SyncItem::Exchange {
                    peer,
                    needs_grant,
                    message,
                } => {
                    let Some(peer) =
                        self.admit_item(robot, gateway, &PeerName::Id(peer), needs_grant)
                    else {
                        continue;
                    };
                    if message == ExchangeMessage::PublicKey(()) {
                        self.forward_exchange(peer, robot, gateway, message.clone());
                    }
                    self.forward_exchange(robot, peer, gateway, message);
                }
                SyncItem::Unmatched(_) | SyncItem::LimitedTime(_) | SyncItem::Table(_) => {}
                SyncItem::LookUp(index) => {
                    _ = self.admit_item(robot, gateway, &PeerName::Index(index), true)
                }
            }
        }
        let Some(set) = outbound.set else {
            return;
        };
        for item in set.proofs {
            if let Some(peer) = self.admit_item(robot, gateway, &item.peer, item.needs_grant) {
                let proof = DeliveredProof {
                    peer: PeerName::Id(get_id(robot)),
                    stamp: set.stamp,
                    is_abbreviated: false,
                    pose: set.pose,
                    proof: item.proof,
                };
                self.send_item(robot, peer, gateway, DeliveryItem::Proof(proof));
            }
        }
    }

    /// Sends the notice or the grant that an item for `peer` causes. Returns its recipient, if any.
    fn admit_item(
        &mut self,
        robot: usize,
        gateway: usize,
        peer: &PeerName,
        needs_grant: bool,
    ) -> Option<usize> {
        let peer = match peer {
            PeerName::Index(index) => index.0 as usize,
            PeerName::Id(id) => self
                .grants
                .iter()
                .position(|grant| grant.robot == *id)
                .unwrap(),
        };
        let is_reported =
            |index: &usize| self.sends_notices[gateway] && self.revoked.contains(index);
        if let Some(revoked) = [robot, peer].into_iter().find(is_reported) {
            self.send_item(revoked, robot, gateway, self.create_notice(revoked, 0));
            return None;
        }
        if needs_grant {
            self.send_item(
                peer,
                robot,
                gateway,
                DeliveryItem::Grant(self.create_membership(peer)),
            );
        }
        Some(peer)
    }

    /// Like a real gateway, this does not repeat a public key that is in transit.
    fn forward_exchange(
        &mut self,
        sender: usize,
        receiver: usize,
        gateway: usize,
        message: ExchangeMessage<()>,
    ) {
        let is_public_key = message == ExchangeMessage::PublicKey(());
        let Some(robot) = self.robots.get(sender) else {
            return;
        };
        let item = DeliveryItem::Exchange {
            peer: get_id(sender),
            message: message.insert_key(&robot.peers.identity.key.derive_public_key()),
        };
        let is_in_transit = self.in_flight.iter().any(|(_, sent)| {
            (sent.receiver, sent.gateway, &sent.item) == (receiver, gateway, &item)
        });
        if !(is_public_key && is_in_transit) {
            self.send_item(sender, receiver, gateway, item);
        }
    }

    fn send_item(&mut self, sender: usize, receiver: usize, gateway: usize, item: DeliveryItem) {
        let mut message = Message {
            sender,
            receiver,
            gateway,
            item,
        };
        self.sent.push(message.clone());
        if (self.filter)(&mut message) {
            self.in_flight
                .push_back((self.now.monotonic + self.link_delay, message));
        }
    }

    fn append_header(&mut self, removal: Option<GrantIndex>) {
        self.headers.push(HeaderEntry {
            new_policy: None,
            grant_root: self.tree.get_root(),
            removals: removal.into_iter().collect(),
        });
    }
}

pub(super) fn create_key(index: usize) -> RobotKey {
    RobotKey::from_seed(&Digest::compute("test robot key", &index).0)
}

pub(super) fn get_id(index: usize) -> RobotId {
    create_grant(index as u32).robot
}

/// Creates a robot whose primary gateway is 0, and whose bounds on true time are [`REPLICA_CLOCK_ERROR`] from it.
pub(super) fn create_robot(index: usize, key: RobotKey, now: ClockReading) -> Robot {
    let config = RobotConfig {
        robot_id: get_id(index),
        site: SiteId::from_name("north"),
        trust_bundle: Arc::clone(&BUNDLE),
        gateways: [1, 2].map(|port| ([127, 0, 0, 1], port).into()).into(),
        settings: RobotSettings::default(),
    };
    let mut robot = Robot::new(
        config,
        key,
        Digest::compute("test seed", &(index, now.monotonic)).0,
        now,
    )
    .unwrap();
    let bound = UpperBound {
        nonce_created_at: now.monotonic,
        latest_time: now.wall + REPLICA_CLOCK_ERROR,
    };
    let renewal = &mut robot.renewal;
    renewal.clock.record_bound(now, &mut renewal.channel, bound);
    renewal.channel.traffic = TrafficControl::new(2, 0);
    (0..2).for_each(|gateway| {
        renewal
            .channel
            .traffic
            .record_round_trip(gateway, LINK_DELAY)
    });
    renewal.channel.traffic.set_open_gateways(vec![0, 1].into());
    robot
}
