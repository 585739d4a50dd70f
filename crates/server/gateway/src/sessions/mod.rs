//! The sessions of robots with this gateway process, which all responders share.
//!
//! Only the key of a grant opens a session, and a robot has one. That bounds the table.

mod clones;
mod relay;
mod replay;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::net::IpAddr;
use std::time::Duration;

use hashbrown::HashMap;
use ml_kem::Encapsulate;
use ml_kem::ml_kem_512::EncapsulationKey;
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::session::{SessionHeader, SessionId, SessionKey, SessionReply};
use qlease_core::status::{ReportKey, StatusReply, Welcome};
use qlease_core::{Digest, MonotonicTime, RobotId, SiteVersion};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::clones::CloneDetector;
use self::relay::RelayState;
use self::replay::ReplayFilter;
use crate::catalog::Site;
use crate::{AddressPair, Outbox};

/// How long the state of a robot without a grant outlives its last datagram.
pub(crate) const RETENTION_DURATION: Duration = Duration::from_secs(600);

/// How long after its last session datagram a robot's address is used: five keep-alive intervals.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(15);

/// The robot that sent an authentic session datagram.
#[derive(Clone, Debug)]
pub(crate) struct Sender {
    pub(crate) session_id: SessionId,
    pub(crate) robot: RobotId,
    /// A revoked robot keeps its session, so that it can learn and report why it is slow.
    pub(crate) has_grant: bool,
    pub(crate) address: AddressPair,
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
    robot: RobotId,
    key_hash: Digest,
    key: SessionKey,
    /// The newest version in which the robot is known to have a grant. It saves renewals a cache miss.
    granted_version: Option<SiteVersion>,
    report_key: ReportKey,
    /// Retained so that a repeated hello costs one hash and no encapsulation.
    ciphertext: Box<[u8; 768]>,
    last_report_sequence: u64,
    replay_filter: ReplayFilter,
    clone_detector: CloneDetector,
    last_use_time: MonotonicTime,
    /// The arrival time and source of the latest session datagram.
    last_datagram: Option<(MonotonicTime, AddressPair)>,
    /// Until when the robot is known to send to this host's own IP address, and not to a translated one.
    addressed_directly_until: MonotonicTime,
    relay: RelayState,
}

impl Session {
    /// Returns whether the robot has a grant, or `None` if its key was replaced.
    fn check_grant(&self, site: &Site) -> Option<bool> {
        if self.granted_version == Some(site.get_version()) {
            return Some(true);
        }
        match site.get_grant(&self.robot) {
            Some(grant) => (grant.key_hash == self.key_hash).then_some(true),
            None => Some(false),
        }
    }

    fn get_recent_datagram(&self, now: MonotonicTime) -> Option<(MonotonicTime, AddressPair)> {
        self.last_datagram
            .filter(|(arrival_time, _)| now < *arrival_time + ADDRESS_LIFETIME)
    }
}

#[derive(Debug)]
pub(crate) struct SessionTable {
    /// The destination of the datagrams without an [`AddressPair::local_ip`].
    pub(crate) listen_ip: Option<IpAddr>,
    sessions: HashMap<SessionId, Session>,
    session_ids: HashMap<RobotId, SessionId>,
    /// The sessions with relay items to deliver, by the deadline of their batch.
    relay_deadlines: BTreeSet<(MonotonicTime, SessionId)>,
    encapsulation_seed: Digest,
    next_sweep_time: MonotonicTime,
}

impl SessionTable {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        Self {
            listen_ip: None,
            sessions: HashMap::new(),
            session_ids: HashMap::new(),
            relay_deadlines: BTreeSet::new(),
            encapsulation_seed: Digest::compute("qlease/status-seed", &seed),
            next_sweep_time: MonotonicTime::ZERO,
        }
    }

    /// Returns the welcome for a hello, if `robot` has a grant for `public_key`.
    pub(crate) fn open_session(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        request_id: u32,
        robot: &RobotId,
        public_key: &[u8; 800],
    ) -> Option<StatusReply> {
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
            request_id,
            last_sequence: session
                .last_report_sequence
                .max(session.replay_filter.get_highest_sequence()),
        };
        Some(StatusReply::Welcome {
            welcome,
            ciphertext: session.ciphertext.clone(),
            tag: session.report_key.compute_tag(&welcome),
        })
    }

    /// Loads the fields that [`Self::authenticate_datagram`] uses into the CPU cache.
    pub(crate) fn prefetch_sessions(&self, session_ids: impl Iterator<Item = SessionId>) {
        for session in session_ids.filter_map(|session_id| self.sessions.get(&session_id)) {
            black_box((
                session.granted_version,
                session.key.clone(),
                session.replay_filter.get_highest_sequence(),
                session.clone_detector.is_key_cloned(session.last_use_time),
                session.last_datagram,
                session.robot.as_str().len(),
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
        let session = self.sessions.get_mut(&header.session_id);
        let (has_grant, session) = session
            .and_then(|session| Some((session.check_grant(site)?, session)))
            .ok_or(AuthenticationError::UnknownSession)?;
        session.granted_version = has_grant.then(|| site.get_version());
        if !session.key.verify_datagram(datagram) {
            return Err(AuthenticationError::InvalidTag);
        }
        if !session
            .replay_filter
            .admit_sequence(address.remote, header.sequence)
        {
            return Err(AuthenticationError::Replay);
        }
        // A faulty gateway can pass a robot's hello on, and would then be its address here.
        let local_ip = address.local_ip.or(self.listen_ip);
        if local_ip.map(SessionHeader::hash_destination) == Some(header.destination_hash) {
            session.addressed_directly_until = now + ADDRESS_LIFETIME;
        } else if now < session.addressed_directly_until {
            return Err(AuthenticationError::Forwarded);
        }
        session
            .clone_detector
            .record_instance(now, header.instance_id);
        (session.last_use_time, session.last_datagram) = (now, Some((now, address)));
        Ok(Sender {
            session_id: header.session_id,
            robot: session.robot.clone(),
            has_grant,
            address,
        })
    }

    /// Returns whether a report of `robot` is new, or `None` if it is not authentic.
    pub(crate) fn authenticate_report(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        robot: &RobotId,
        sequence: u64,
        is_authentic: impl FnOnce(&ReportKey) -> bool,
    ) -> Option<bool> {
        let session = self
            .find_session(site, robot)
            .filter(|session| is_authentic(&session.report_key))?;
        let is_new = sequence > session.last_report_sequence;
        if is_new {
            (session.last_use_time, session.last_report_sequence) = (now, sequence);
        }
        Some(is_new)
    }

    /// Returns the arrival time and source of the latest session datagram of `robot`, if it is recent.
    pub(crate) fn find_recent_datagram(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        robot: &RobotId,
    ) -> Option<(MonotonicTime, AddressPair)> {
        self.find_session(site, robot)?.get_recent_datagram(now)
    }

    /// Returns the robots whose key several processes have recently used at once.
    pub(crate) fn list_cloned_robots(&self, now: MonotonicTime) -> BTreeSet<RobotId> {
        self.sessions
            .values()
            .filter(|session| session.clone_detector.is_key_cloned(now))
            .map(|session| session.robot.clone())
            .collect()
    }

    /// Sends `reply`, which must fit one datagram, to `recipient`.
    pub(crate) fn send_reply(&self, recipient: &Sender, reply: &SessionReply, outbox: &mut Outbox) {
        if let Some(session) = self.sessions.get(&recipient.session_id) {
            outbox.write_burst(recipient.address, |output| {
                session.key.encode_reply(reply, output)
            });
        }
    }

    /// Finds the session of `robot`, unless its key was replaced.
    fn find_session(&mut self, site: &Site, robot: &RobotId) -> Option<&mut Session> {
        self.sessions
            .get_mut(self.session_ids.get(robot)?)
            .filter(|session| session.check_grant(site).is_some())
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
        let session = Session {
            robot: robot.clone(),
            key_hash,
            key: SessionKey::new(&shared_secret.into()),
            report_key: ReportKey::new(shared_secret.into()),
            ciphertext: Box::new(ciphertext.into()),
            last_report_sequence: Welcome::SESSION_SEQUENCE_MIN,
            replay_filter: ReplayFilter::default(),
            clone_detector: CloneDetector::default(),
            last_use_time: now,
            last_datagram: None,
            granted_version: None,
            addressed_directly_until: MonotonicTime::ZERO,
            relay: RelayState::default(),
        };
        let session_id = session.key.get_id();
        if let Some(previous_id) = self.session_ids.insert(robot.clone(), session_id) {
            self.sessions.remove(&previous_id);
        }
        self.sessions.insert(session_id, session);
        Some(())
    }

    fn evict_unused_sessions(&mut self, now: MonotonicTime, site: &Site) {
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + RETENTION_DURATION;
        self.sessions.retain(|_, session| {
            session.check_grant(site) == Some(true)
                || now < session.last_use_time + RETENTION_DURATION
        });
        self.session_ids
            .retain(|_, session_id| self.sessions.contains_key(session_id));
    }
}
