//! The test harness: one site, its robots and the link between them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use qlease_core::radio::{HeaderEntry, Membership};
use qlease_core::{
    ClockReading, Digest, Grant, GrantIndex, GrantTree, MonotonicTime, RobotId, SiteId,
    SiteVersion, TrustBundle, ZoneId,
};
use qlease_fixtures::{TestCluster, create_grant};

use crate::peer::is_peer_datagram;
use crate::renewal::LeaseChange;
use crate::view::CertifiedChange;
use crate::{DistrustReason, PeerHandle, Robot, RobotConfig, RobotKey, RobotSettings, Verdict};

pub(super) const ZONE: ZoneId = ZoneId(0);
const LINK_DELAY: Duration = Duration::from_millis(5);

static BUNDLE: LazyLock<Arc<TrustBundle>> = LazyLock::new(|| Arc::new(TestCluster::new(1).bundle));

#[derive(Clone)]
pub(super) struct Datagram {
    pub(super) sender: usize,
    pub(super) receiver: usize,
    pub(super) payload: Vec<u8>,
}

pub(super) struct Site {
    pub(super) now: ClockReading,
    pub(super) robots: Vec<Robot>,
    /// Every peer datagram that was sent, delivered or not.
    pub(super) sent: Vec<Datagram>,
    pub(super) is_lost: Box<dyn FnMut(&Datagram) -> bool>,
    pub(super) get_source_address: fn(usize) -> SocketAddr,
    pub(super) lease_duration: Duration,
    pub(super) link_delay: Duration,
    grants: Vec<Grant>,
    tree: GrantTree,
    headers: Vec<HeaderEntry>,
    in_flight: VecDeque<(MonotonicTime, Datagram)>,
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
            is_lost: Box::new(|_| false),
            get_source_address: get_address,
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
        self.begin_contact_at(verifier, peer, peer)
    }

    /// Begins a contact with the ID of `peer` at the address of `host`.
    pub(super) fn begin_contact_at(
        &mut self,
        verifier: usize,
        peer: usize,
        host: usize,
    ) -> PeerHandle {
        self.robots[verifier]
            .begin_contact(self.now.monotonic, &get_id(peer), get_address(host))
            .unwrap()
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
            self.collect_datagrams();
            self.now = self.now + Duration::from_millis(1);
            while let Some((_, datagram)) = self
                .in_flight
                .pop_front_if(|(due, _)| *due <= self.now.monotonic)
            {
                self.deliver_datagram(&datagram);
            }
            for robot in &mut self.robots {
                if robot.poll_timeout() <= self.now.monotonic {
                    robot.handle_timeout(self.now);
                }
            }
        }
    }

    /// Returns whether the receiver accepted `datagram`.
    pub(super) fn deliver_datagram(&mut self, datagram: &Datagram) -> bool {
        self.robots.get_mut(datagram.receiver).is_some_and(|robot| {
            robot
                .handle_datagram(
                    self.now,
                    (self.get_source_address)(datagram.sender),
                    &datagram.payload,
                )
                .is_ok()
        })
    }

    fn collect_datagrams(&mut self) {
        for (sender, robot) in self.robots.iter_mut().enumerate() {
            for transmit in std::iter::from_fn(|| robot.poll_transmit())
                .filter(|transmit| is_peer_datagram(&transmit.payload))
            {
                let datagram = Datagram {
                    sender,
                    receiver: transmit.destination.port().into(),
                    payload: transmit.payload,
                };
                if !(self.is_lost)(&datagram) {
                    self.in_flight
                        .push_back((self.now.monotonic + self.link_delay, datagram.clone()));
                }
                self.sent.push(datagram);
            }
        }
    }

    fn append_header(&mut self, removal: Option<GrantIndex>) {
        self.headers.push(HeaderEntry {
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

pub(super) fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], index as u16).into()
}

pub(super) fn create_robot(index: usize, key: RobotKey, now: ClockReading) -> Robot {
    let config = RobotConfig {
        robot_id: get_id(index),
        site: SiteId::from_name("north"),
        trust_bundle: Arc::clone(&BUNDLE),
        gateways: vec![get_address(60_000)],
        settings: RobotSettings::default(),
    };
    Robot::new(
        config,
        key,
        Digest::compute("test seed", &(index, now.monotonic)).0,
        now,
    )
    .unwrap()
}
