//! The sessions of robots with this gateway process, which all responders share.
//!
//! Only the key of a grant opens a session, and a robot has one. That bounds the table.
//!
//! # Locks
//!
//! A thread locks the catalog, then the directory, then one session, and then cells of the path grid. It
//! never holds two sessions, so a sync locks its sender, each recipient, and its sender again. Each thread
//! has its own queue of deadlines, so threads meet only where their robots do.

mod admission;
mod alignment;
mod arrivals;
mod clones;
mod context;
mod copies;
mod directory;
mod introductions;
mod links;
mod mailbox;
mod notices;
mod outages;
mod positions;
mod recovery;
mod replay;
mod routes;
mod send_log;
mod session;
mod syncs;
mod unmatched;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use ml_kem::Encapsulate;
use ml_kem::ml_kem_512::EncapsulationKey;
use parking_lot::Mutex;
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::radio::Cookie;
use qlease_core::session::{
    HandshakeReply, Hello, SessionHeader, SessionId, SessionKey, SessionReply, Sync, Welcome,
};
use qlease_core::status::ReportedStatus;
use qlease_core::{Digest, Grant, MonotonicTime, RobotId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::admission::AccessPointTable;
pub(crate) use self::context::{DeliveryContext, DeliveryQueue, Sender};
use self::copies::CopyRequester;
use self::directory::{DirectoryLock, SessionDirectory};
use self::introductions::PathGrid;
use self::outages::OutageEstimator;
use self::recovery::RecoveryPush;
pub(crate) use self::session::AuthenticationError;
use self::session::Session;
use self::syncs::reads_inbox;
use crate::catalog::{Catalog, Site};
use crate::responder::COOKIE_LIFETIME_MAX;
use crate::{AddressPair, Outbox};

/// How long the state of a robot without a grant outlives its last datagram. Its next session has the same
/// key and an empty replay filter, so the cookies of its recorded datagrams must have expired.
const RETENTION_DURATION: Duration = COOKIE_LIFETIME_MAX;

/// The most deliveries for each call, so that those of a large site alternate with renewals.
const DELIVERY_COUNT_MAX: usize = 128;

#[derive(Debug)]
pub(crate) struct SessionTable {
    /// The destination of the datagrams without an [`AddressPair::local_ip`].
    pub(crate) listen_ip: Option<IpAddr>,
    pub(crate) limited_time: Mutex<qlease_core::status::LimitedTimeTotals>,
    directory: DirectoryLock,
    paths: PathGrid,
    copies: CopyRequester,
    access_points: AccessPointTable,
    outages: OutageEstimator,
    recovery: RecoveryPush,
    /// How many of the site's deletions have had their notices queued.
    notified_deletion_count: AtomicUsize,
    encapsulation_seed: Digest,
    next_sweep_time: Mutex<MonotonicTime>,
}

impl SessionTable {
    /// A robot's session key depends only on its own key and on `identity_seed`.
    pub(crate) fn new(identity_seed: [u8; 32]) -> Self {
        Self {
            listen_ip: None,
            limited_time: Mutex::default(),
            directory: DirectoryLock::default(),
            paths: PathGrid::default(),
            copies: CopyRequester::default(),
            access_points: AccessPointTable::default(),
            outages: OutageEstimator::default(),
            recovery: RecoveryPush::default(),
            notified_deletion_count: AtomicUsize::new(0),
            encapsulation_seed: Digest::compute("qlease/status-seed", &identity_seed),
            next_sweep_time: Mutex::default(),
        }
    }

    /// Returns the welcome for `hello`, if its robot has a grant for its key.
    pub(crate) fn open_session(
        &self,
        now: MonotonicTime,
        site: &Site,
        hello: &Hello,
        cookie: Cookie,
    ) -> Option<HandshakeReply> {
        let grant = site.get_grant(&hello.robot)?;
        if grant.key_hash != compute_robot_key_hash(&*hello.public_key) {
            return None;
        }
        let create_welcome = |directory: &SessionDirectory| {
            let mut session = directory.lock_by_robot(&hello.robot)?;
            session.check_grant(site).ok()?;
            let welcome = Welcome {
                request_id: hello.request_id,
                last_sequence: session.replay_filter.get_highest_sequence(),
                cookie,
            };
            Some(HandshakeReply::Welcome {
                welcome,
                ciphertext: session.ciphertext.clone(),
                tag: session.key.compute_welcome_tag(&welcome),
            })
        };
        if let Some(welcome) = create_welcome(&self.directory.read()) {
            return Some(welcome);
        }
        self.evict_unused_sessions(now, site);
        let session = self.create_session(now, grant, &hello.public_key)?;
        let mut directory = self.directory.write();
        // Another thread may have opened the session meanwhile.
        create_welcome(&directory).or_else(|| {
            self.remove_session(&mut directory, &hello.robot);
            directory.insert_session(session);
            create_welcome(&directory)
        })
    }

    /// Finds the slot of the session of each of a batch's `datagrams`. The look-ups' cache misses overlap.
    pub(crate) fn find_slots<'a>(
        &self,
        datagrams: impl Iterator<Item = &'a [u8]>,
    ) -> Vec<Option<u32>> {
        let directory = self.directory.read();
        Vec::from_iter(
            datagrams.map(|datagram| directory.find_slot(SessionId::from_request(datagram)?)),
        )
    }

    /// Starts to load the session in `slot` into the CPU cache.
    pub(crate) fn prefetch_session(&self, slot: u32) {
        self.directory.read().prefetch_slot(slot);
    }

    /// Verifies `datagram`, which starts with `header` and has a valid cookie for `address`. What its `sync`
    /// needs is prefetched meanwhile.
    pub(crate) fn authenticate_datagram(
        &self,
        now: MonotonicTime,
        site: &Site,
        address: AddressPair,
        header: SessionHeader,
        (datagram, sync): (&[u8], Option<&Sync>),
    ) -> Result<Sender, AuthenticationError> {
        let (directory, local_ip) = (self.directory.read(), address.local_ip.or(self.listen_ip));
        let session = directory.lock_by_id(header.session_id);
        let mut session = session.ok_or(AuthenticationError::UnknownSession)?;
        if let Some(sync) = sync.filter(|sync| reads_inbox(sync)) {
            directory.load_inbox(&session);
            sync.proofs
                .iter()
                .for_each(|tagged| directory.prefetch_recipients(&tagged.set));
        }
        session.authenticate_datagram(now, site, (address, local_ip), header, datagram)
    }

    /// Counts the robots with a grant in `site` to which key proofs can be delivered.
    pub(crate) fn count_active_sessions(&self, now: MonotonicTime, site: &Site) -> usize {
        let is_active = |session: &mut Session| {
            session.has_route(now) && site.get_grant(&session.robot).is_some()
        };
        self.map_sessions(|session| is_active(session).then_some(()))
            .count()
    }

    /// Returns whether a recent session datagram of `robot` came from `source_ip`.
    pub(crate) fn has_source_ip(
        &self,
        now: MonotonicTime,
        robot: &RobotId,
        source_ip: IpAddr,
    ) -> bool {
        self.directory
            .read()
            .lock_by_robot(robot)
            .is_some_and(|session| {
                let mut addresses = session.routes.iter_addresses(now);
                addresses.any(|(_, address)| address.remote.ip() == source_ip)
            })
    }

    /// Returns the latest report of `robot`, or of every robot. It omits one from a replaced key,
    /// whose robot can no longer report that it has slowed down.
    pub(crate) fn list_reports(
        &self,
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
        let Some(robot) = robot else {
            return self.map_sessions(convert_session).collect();
        };
        let directory = self.directory.read();
        Vec::from_iter(
            directory
                .lock_by_robot(robot)
                .and_then(|mut session| convert_session(&mut session)),
        )
    }

    /// Returns the robots whose key several processes have recently used at once.
    pub(crate) fn list_cloned_robots(&self, now: MonotonicTime) -> BTreeSet<RobotId> {
        let find_clone = |session: &mut Session| {
            session
                .clone_detector
                .is_key_cloned(now)
                .then(|| session.robot.clone())
        };
        self.map_sessions(find_clone).collect()
    }

    /// Sends `reply`, which must fit one datagram, to `recipient`.
    pub(crate) fn send_reply(&self, recipient: &Sender, reply: &SessionReply, outbox: &mut Outbox) {
        if let Some(session) = self
            .directory
            .read()
            .lock_by_id(recipient.header.session_id)
        {
            outbox.write_burst(recipient.address, |output| {
                session.key.encode_reply(reply, output)
            });
        }
    }

    /// Returns when [`Self::send_due_deliveries`] is next due on the thread of `queue`.
    pub(crate) fn poll_timeout(
        &self,
        catalog: &Catalog,
        queue: &DeliveryQueue,
    ) -> Option<MonotonicTime> {
        if self.has_new_deletions(catalog) {
            return Some(MonotonicTime::ZERO);
        }
        let deadline = queue
            .deadlines
            .peek()
            .map(|Reverse((deadline, _))| *deadline);
        deadline
            .into_iter()
            .chain(queue.notice_reviews.front().map(|review| review.due_at))
            .chain(self.recovery.poll_timeout(catalog))
            .min()
    }

    /// If the thread `sheds_pushes`, proofs and grants wait for the replies to their recipients.
    pub(crate) fn send_due_deliveries(&self, context: &mut DeliveryContext, sheds_pushes: bool) {
        let (now, directory) = (context.now, self.directory.read());
        self.queue_notices(&directory, context);
        notices::review_notices(&directory, context);
        self.recovery.push_chain_values(&directory, context);
        for _ in 0..DELIVERY_COUNT_MAX {
            let deadlines = &mut context.queue.deadlines;
            let Some(&Reverse((deadline, slot))) =
                deadlines.peek().filter(|entry| entry.0.0 <= now)
            else {
                return;
            };
            deadlines.pop();
            if let Some(mut session) = directory.lock_slot(slot)
                && session.queued_deadline == deadline
            {
                session.queued_deadline = MonotonicTime::MAX;
                directory.load_inbox(&session);
                directory.apply_logs(&context.catalog.site, &mut session);
                let is_due =
                    |deadline: Option<MonotonicTime>| deadline.is_some_and(|time| time <= now);
                let sheds_pushes = sheds_pushes || session.admission.defers_proofs(now);
                let mailbox = &mut session.mailbox;
                if is_due(mailbox.get_reply_deadline()) {
                    let reply = mailbox.take_held_reply().map(|reply| *reply);
                    session.send_deliveries(context, reply);
                } else if is_due(mailbox.get_deadline())
                    && !(sheds_pushes && mailbox.try_cancel_push())
                {
                    session.send_deliveries(context, None);
                }
                session.queue_deadline(context.queue);
            }
        }
    }

    /// Locks the directory for one session at a time, so that a hello never waits for a whole site.
    fn map_sessions<T>(
        &self,
        mut convert: impl FnMut(&mut Session) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        let slots = 0..self.directory.read().get_slot_limit();
        slots.filter_map(move |slot| convert(&mut *self.directory.read().lock_slot(slot)?))
    }

    fn create_session(
        &self,
        now: MonotonicTime,
        grant: &Grant,
        public_key: &[u8; 800],
    ) -> Option<Session> {
        // A robot recognizes a restarted gateway by the same key. New cookies stop replays.
        let seed = Digest::compute(
            "qlease/status-encapsulation",
            &(self.encapsulation_seed, &grant.robot, grant.key_hash),
        );
        let (ciphertext, shared_secret) = EncapsulationKey::new(public_key.into())
            .ok()?
            .encapsulate_with_rng(&mut ChaCha20Rng::from_seed(seed.0));
        let key = SessionKey::new(&shared_secret.into());
        Some(Session::new(now, grant, public_key, ciphertext.into(), key))
    }

    fn remove_session(&self, directory: &mut SessionDirectory, robot: &RobotId) {
        if let Some(mut session) = directory.remove_session(robot) {
            self.paths.replace_path(&mut session.path, None);
        }
    }

    fn evict_unused_sessions(&self, now: MonotonicTime, site: &Site) {
        let mut next_sweep_time = self.next_sweep_time.lock();
        if now < *next_sweep_time {
            return;
        }
        *next_sweep_time = now + RETENTION_DURATION;
        drop(next_sweep_time);
        let unused_robots = self.map_sessions(|session| {
            let is_idle = now >= session.last_use_time + RETENTION_DURATION;
            (is_idle && session.check_grant(site) != Ok(None)).then(|| session.robot.clone())
        });
        for robot in Vec::from_iter(unused_robots) {
            self.remove_session(&mut self.directory.write(), &robot);
        }
    }
}
