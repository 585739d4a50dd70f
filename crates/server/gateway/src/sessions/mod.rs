//! The sessions of robots with this gateway process, which all responders share.
//!
//! Only the key of a grant opens a session, and a robot has one. That bounds the table.

mod clones;
mod forwarding;
mod mailbox;
mod replay;
mod routes;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::net::IpAddr;
use std::time::Duration;

use hashbrown::HashMap;
use ml_kem::Encapsulate;
use ml_kem::ml_kem_512::EncapsulationKey;
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::session::{
    HandshakeReply, Hello, SessionHeader, SessionId, SessionKey, SessionReply, Welcome,
};
use qlease_core::status::{Report, ReportedStatus};
use qlease_core::{Digest, MonotonicTime, RobotId, SiteVersion};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use slab::Slab;
use smallvec::SmallVec;

use self::clones::CloneDetector;
use self::forwarding::{MailboxDeadlines, SenderState};
use self::mailbox::Mailbox;
use self::replay::ReplayFilter;
use self::routes::{ADDRESS_LIFETIME, RouteShare, RouteTable};
use crate::catalog::Site;
use crate::{AddressPair, Outbox};

/// How long the state of a robot without a grant outlives its last datagram.
const RETENTION_DURATION: Duration = Duration::from_secs(600);

/// The robot that sent an authentic session datagram.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sender {
    session_id: SessionId,
    /// A version in which the robot has no grant. It keeps its session, to learn and report that.
    pub(crate) removal_version: Option<SiteVersion>,
    address: AddressPair,
    pub(crate) route: RouteShare,
}

/// Why a session datagram has no [`Sender`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AuthenticationError {
    UnknownSession,
    InvalidTag,
    Replay,
    /// The robot sent the datagram to another gateway, which forwarded it.
    Forwarded,
}

#[derive(Debug)]
struct Session {
    /// Its key in [`SessionTable::sessions`].
    slot: usize,
    robot: RobotId,
    key_hash: Digest,
    key: SessionKey,
    /// The newest version in which the robot is known to have a grant. It saves renewals a cache miss.
    granted_version: Option<SiteVersion>,
    /// For the key exchanges of the robot, which then need not send it.
    public_key: Box<[u8; 800]>,
    /// Retained so that a repeated hello costs one hash and no encapsulation.
    ciphertext: Box<[u8; 768]>,
    /// The latest report, with its arrival time.
    report: Option<(MonotonicTime, Report)>,
    replay_filter: ReplayFilter,
    clone_detector: CloneDetector,
    last_use_time: MonotonicTime,
    routes: RouteTable,
    /// The route of the latest batch. Its echo describes the round trip of no other.
    batch_route_index: u8,
    /// Until when the robot is known to send to this host's own IP address, and not to a translated one.
    addressed_directly_until: MonotonicTime,
    sent: SenderState,
    mailbox: Mailbox,
}

impl Session {
    /// Returns a version in which the robot has no grant, if there is one. Fails if its key was replaced.
    fn check_grant(&mut self, site: &Site) -> Result<Option<SiteVersion>, AuthenticationError> {
        let version = site.get_version();
        if self.granted_version != Some(version) {
            match site.get_grant(&self.robot) {
                Some(grant) if grant.key_hash == self.key_hash => {
                    self.granted_version = Some(version)
                }
                Some(_) => return Err(AuthenticationError::UnknownSession),
                None => return Ok(Some(version)),
            }
        }
        Ok(site.deletions.find_uncertified(&self.robot))
    }

    fn has_route(&self, now: MonotonicTime) -> bool {
        self.routes.iter_addresses(now).next().is_some()
    }
}

#[derive(Debug)]
pub(crate) struct SessionTable {
    /// The destination of the datagrams without an [`AddressPair::local_ip`].
    pub(crate) listen_ip: Option<IpAddr>,
    sessions: Slab<Session>,
    /// The keys of `sessions`. Small entries keep these maps in the CPU cache.
    slots_by_id: HashMap<SessionId, usize>,
    slots_by_robot: HashMap<RobotId, usize>,
    deadlines: MailboxDeadlines,
    /// How many of the site's deletions have had their notices queued.
    notified_deletion_count: usize,
    encapsulation_seed: Digest,
    next_sweep_time: MonotonicTime,
}

impl SessionTable {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            listen_ip: None,
            sessions: Slab::new(),
            slots_by_id: HashMap::new(),
            slots_by_robot: HashMap::new(),
            deadlines: BTreeSet::new(),
            notified_deletion_count: 0,
            encapsulation_seed: Digest::compute("qlease/status-seed", &seed),
            next_sweep_time: MonotonicTime::ZERO,
        }
    }

    /// Returns the welcome for `hello`, if its robot has a grant for its key.
    pub(crate) fn open_session(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        hello: &Hello,
    ) -> Option<HandshakeReply> {
        let (robot, public_key) = (&hello.robot, &*hello.public_key);
        let key_hash = site.get_grant(robot)?.key_hash;
        if key_hash != compute_robot_key_hash(public_key) {
            return None;
        }
        if self.find_session(site, robot).is_none() {
            self.evict_unused_sessions(now, site);
            self.insert_session(now, robot, key_hash, public_key)?;
        }
        let session = self.find_session(site, robot)?;
        let welcome = Welcome {
            request_id: hello.request_id,
            last_sequence: session.replay_filter.get_highest_sequence(),
        };
        Some(HandshakeReply::Welcome {
            welcome,
            ciphertext: session.ciphertext.clone(),
            tag: session.key.compute_welcome_tag(&welcome),
        })
    }

    /// Loads the fields that [`Self::authenticate_datagram`] uses into the CPU cache.
    pub(crate) fn prefetch_sessions(&self, session_ids: impl Iterator<Item = SessionId>) {
        let slots = session_ids.filter_map(|session_id| self.slots_by_id.get(&session_id));
        for slot in SmallVec::<[_; 32]>::from_iter(slots.copied()) {
            let session = &self.sessions[slot];
            black_box((
                session.granted_version,
                session.key.clone(),
                session.replay_filter.get_highest_sequence(),
                session.clone_detector.is_key_cloned(session.last_use_time),
                session.has_route(session.last_use_time),
            ));
        }
    }

    /// Verifies `datagram`, which starts with `header` and has a valid cookie for `address`.
    pub(crate) fn authenticate_datagram(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        address: AddressPair,
        header: SessionHeader,
        datagram: &[u8],
    ) -> Result<Sender, AuthenticationError> {
        let slot = self.slots_by_id.get(&header.session_id);
        let session = &mut self.sessions[*slot.ok_or(AuthenticationError::UnknownSession)?];
        let removal_version = session.check_grant(site)?;
        if !session.key.verify_datagram(datagram) {
            return Err(AuthenticationError::InvalidTag);
        }
        // A faulty gateway can pass a robot's hello on, and would then be its address here. Its
        // datagrams are refused first, so that they evict no replay window.
        let local_ip = address.local_ip.or(self.listen_ip);
        let is_direct =
            local_ip.map(SessionHeader::hash_destination) == Some(header.destination_hash);
        if !is_direct && now < session.addressed_directly_until {
            return Err(AuthenticationError::Forwarded);
        }
        if !session
            .replay_filter
            .admit_sequence(address.remote, header.sequence)
        {
            return Err(AuthenticationError::Replay);
        }
        if is_direct {
            session.addressed_directly_until = now + ADDRESS_LIFETIME;
        }
        if session
            .clone_detector
            .record_instance(now, header.instance_id)
        {
            session.mailbox.clear_sent_grants();
        }
        session.last_use_time = now;
        Ok(Sender {
            session_id: header.session_id,
            removal_version,
            address,
            route: session
                .routes
                .record_request(now, address, header.destination_hash, is_direct),
        })
    }

    /// Counts the robots with a grant in `site` to which key proofs can be delivered.
    pub(crate) fn count_active_sessions(&self, now: MonotonicTime, site: &Site) -> usize {
        let is_active = |(_, session): &(_, &Session)| {
            session.has_route(now) && site.get_grant(&session.robot).is_some()
        };
        self.sessions.iter().filter(is_active).count()
    }

    /// Returns whether a recent session datagram of `robot` came from `source_ip`.
    pub(crate) fn has_source_ip(
        &self,
        now: MonotonicTime,
        robot: &RobotId,
        source_ip: IpAddr,
    ) -> bool {
        self.slots_by_robot.get(robot).is_some_and(|&slot| {
            let mut addresses = self.sessions[slot].routes.iter_addresses(now);
            addresses.any(|(_, address)| address.remote.ip() == source_ip)
        })
    }

    pub(crate) fn find_robot(&self, sender: Sender) -> Option<RobotId> {
        Some(self.sessions[self.find_slot(sender)?].robot.clone())
    }

    pub(crate) fn store_report(&mut self, now: MonotonicTime, sender: Sender, report: Report) {
        if let Some(slot) = self.find_slot(sender) {
            self.sessions[slot].report = Some((now, report));
        }
    }

    /// Returns the latest report of `robot`, or of every robot. It omits one from a replaced key,
    /// whose robot can no longer report that it has slowed down.
    pub(crate) fn list_reports(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        robot: Option<&RobotId>,
    ) -> Vec<(RobotId, ReportedStatus)> {
        let convert_session = |session: &mut Session| {
            let (arrival_time, report) = session.report?;
            session.check_grant(site).ok()?;
            let status = ReportedStatus {
                age_ms: now.saturating_duration_since(arrival_time).as_millis() as u64,
                status: report.status,
                is_observe_only: report.is_observe_only,
                is_key_cloned: session.clone_detector.is_key_cloned(now),
            };
            Some((session.robot.clone(), status))
        };
        match robot {
            Some(robot) => Vec::from_iter(
                self.slots_by_robot
                    .get(robot)
                    .and_then(|&slot| convert_session(&mut self.sessions[slot])),
            ),
            None => self
                .sessions
                .iter_mut()
                .filter_map(|(_, session)| convert_session(session))
                .collect(),
        }
    }

    /// Returns the robots whose key several processes have recently used at once.
    pub(crate) fn list_cloned_robots(&self, now: MonotonicTime) -> BTreeSet<RobotId> {
        self.sessions
            .iter()
            .filter(|(_, session)| session.clone_detector.is_key_cloned(now))
            .map(|(_, session)| session.robot.clone())
            .collect()
    }

    /// Sends `reply`, which must fit one datagram, to `recipient`.
    pub(crate) fn send_reply(&self, recipient: Sender, reply: &SessionReply, outbox: &mut Outbox) {
        if let Some(slot) = self.find_slot(recipient) {
            outbox.write_burst(recipient.address, |output| {
                self.sessions[slot].key.encode_reply(reply, output)
            });
        }
    }

    /// Another thread may have removed the session since it authenticated `sender`.
    fn find_slot(&self, sender: Sender) -> Option<usize> {
        self.slots_by_id.get(&sender.session_id).copied()
    }

    /// Finds the session of `robot`, unless its key was replaced.
    fn find_session(&mut self, site: &Site, robot: &RobotId) -> Option<&mut Session> {
        let session = &mut self.sessions[*self.slots_by_robot.get(robot)?];
        session.check_grant(site).is_ok().then_some(session)
    }

    fn insert_session(
        &mut self,
        now: MonotonicTime,
        robot: &RobotId,
        key_hash: Digest,
        public_key: &[u8; 800],
    ) -> Option<()> {
        // The time makes the key of an evicted session useless, and so its recorded datagrams.
        let seed = Digest::compute(
            "qlease/status-encapsulation",
            &(self.encapsulation_seed, robot, key_hash, now.as_micros()),
        );
        let (ciphertext, shared_secret) = EncapsulationKey::new(public_key.into())
            .ok()?
            .encapsulate_with_rng(&mut ChaCha20Rng::from_seed(seed.0));
        if let Some(&slot) = self.slots_by_robot.get(robot) {
            self.remove_session(slot);
        }
        let session = Session {
            slot: self.sessions.vacant_key(),
            robot: robot.clone(),
            key_hash,
            key: SessionKey::new(&shared_secret.into()),
            public_key: Box::new(*public_key),
            ciphertext: Box::new(ciphertext.into()),
            report: None,
            replay_filter: ReplayFilter::default(),
            clone_detector: CloneDetector::default(),
            last_use_time: now,
            routes: RouteTable::default(),
            batch_route_index: 0,
            granted_version: None,
            addressed_directly_until: MonotonicTime::ZERO,
            sent: SenderState::default(),
            mailbox: Mailbox::default(),
        };
        let (session_id, slot) = (session.key.get_id(), self.sessions.insert(session));
        self.slots_by_id.insert(session_id, slot);
        self.slots_by_robot.insert(robot.clone(), slot);
        Some(())
    }

    fn remove_session(&mut self, slot: usize) {
        let session = self.sessions.remove(slot);
        self.slots_by_id.remove(&session.key.get_id());
        self.slots_by_robot.remove(&session.robot);
        if let Some(deadline) = session.mailbox.get_deadline() {
            self.deadlines.remove(&(deadline, slot));
        }
    }

    fn evict_unused_sessions(&mut self, now: MonotonicTime, site: &Site) {
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + RETENTION_DURATION;
        let unused_slots = self.sessions.iter_mut().filter_map(|(slot, session)| {
            let is_idle = now >= session.last_use_time + RETENTION_DURATION;
            (is_idle && session.check_grant(site) != Ok(None)).then_some(slot)
        });
        for slot in Vec::from_iter(unused_slots) {
            self.remove_session(slot);
        }
    }
}
