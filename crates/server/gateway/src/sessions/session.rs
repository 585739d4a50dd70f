//! The state of one robot, and the authentication of its datagrams.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::time::Duration;

use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::{RadioAdvice, SessionHeader, SessionKey};
use qlease_core::status::Report;
use qlease_core::{Digest, Grant, GrantIndex, MonotonicTime, RobotId, SiteVersion};

use super::admission::RobotAdmission;
use super::alignment::SendTimeFilter;
use super::clones::CloneDetector;
use super::context::{DeliveryContext, DeliveryQueue, Sender};
use super::introductions::Path;
use super::mailbox::{Mailbox, PendingReply};
use super::outages::OUTAGE_SPACING_MIN;
use super::replay::{ForwardedSetFilter, ReplayFilter};
use super::routes::{ADDRESS_LIFETIME, ROUTE_COUNT_MAX, RouteShare, RouteTable};
use super::send_log::SendLog;
use super::unmatched::UnmatchedDetections;
use crate::AddressPair;
use crate::catalog::Site;

/// The bursts that each rate limit for proofs allows.
const BURST_CAPACITY: Duration = Duration::from_secs(2);
/// What a new process of the robot costs of that limit, because it is sent its peers' grants again.
const INSTANCE_COST: Duration = Duration::from_millis(200);

/// A robot sends copies for 10 s after a request, which outlasts two lost ones.
pub(super) const COPY_REQUEST_INTERVAL: Duration = Duration::from_secs(3);

/// From this version on, a grant can have the version byte of an earlier one, so that a robot which
/// holds the earlier one does not ask for it.
const AMBIGUOUS_VERSION_MIN: u64 = 1 << u8::BITS;

/// Why a session datagram has no [`Sender`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AuthenticationError {
    UnknownSession,
    InvalidTag,
    Replay,
    /// The robot sent the datagram to another gateway, which passed it on as its own.
    Redirected,
}

#[derive(Debug)]
pub(super) struct Session {
    /// Its key in the table.
    pub(super) slot: u32,
    pub(super) robot: RobotId,
    key_hash: Digest,
    pub(super) key: SessionKey,
    /// The newest version in which the robot is known to have a grant. It saves a cache miss.
    granted_version: Option<SiteVersion>,
    /// The index of the robot's last grant.
    pub(super) grant_index: GrantIndex,
    pub(super) has_ambiguous_version: bool,
    /// For the key exchanges of the robot, which then need not send it.
    pub(super) public_key: Box<[u8; 800]>,
    /// Retained so that a repeated hello costs one hash and no encapsulation.
    pub(super) ciphertext: Box<[u8; 768]>,
    /// The latest report, with its arrival time.
    pub(super) report: Option<(MonotonicTime, Report)>,
    /// That of the last batch that the totals have.
    pub(super) limited_time_sequence: Option<u8>,
    /// When the robot's last request for a lease was refused, with the version that it held.
    pub(super) last_refusal: Option<(MonotonicTime, SiteVersion)>,
    pub(super) replay_filter: ReplayFilter,
    pub(super) forwarded_sets: ForwardedSetFilter,
    pub(super) clone_detector: CloneDetector,
    pub(super) last_use_time: MonotonicTime,
    pub(super) routes: RouteTable,
    /// The route of the latest sync. Its echo describes the round trip of no other.
    pub(super) sync_route_index: u8,
    /// Until when the robot is known to send to this host's own IP address, and not to a translated one.
    addressed_directly_until: MonotonicTime,
    /// The rate limits for proofs by route index, and then that for forwarded ones.
    budgets: [TokenBucket; ROUTE_COUNT_MAX + 1],
    pub(super) mailbox: Mailbox,
    pub(super) send_log: SendLog,
    /// The earliest entry for this session in any [`DeliveryQueue`].
    pub(super) queued_deadline: MonotonicTime,
    /// When the robot's latest sync for its primary gateway arrived here, directly or forwarded.
    pub(super) last_sync_time: MonotonicTime,
    /// Until when the robot's outages do not count again.
    pub(super) next_outage_time: MonotonicTime,
    pub(super) next_copy_request_time: MonotonicTime,
    pub(super) path: Option<Path>,
    /// The path with which the robot last lost its grant. Only operators see it.
    pub(super) removed_path: Option<Path>,
    pub(super) unmatched: UnmatchedDetections,
    pub(super) send_time_filter: SendTimeFilter,
    pub(super) admission: RobotAdmission,
}

impl Session {
    pub(super) fn new(
        now: MonotonicTime,
        grant: &Grant,
        public_key: &[u8; 800],
        ciphertext: [u8; 768],
        key: SessionKey,
    ) -> Self {
        Self {
            slot: 0,
            robot: grant.robot.clone(),
            key_hash: grant.key_hash,
            key,
            granted_version: None,
            grant_index: grant.index,
            has_ambiguous_version: false,
            public_key: Box::new(*public_key),
            ciphertext: Box::new(ciphertext),
            report: None,
            limited_time_sequence: None,
            last_refusal: None,
            replay_filter: ReplayFilter::default(),
            forwarded_sets: ForwardedSetFilter::default(),
            clone_detector: CloneDetector::default(),
            last_use_time: now,
            routes: RouteTable::default(),
            sync_route_index: 0,
            addressed_directly_until: MonotonicTime::ZERO,
            budgets: Default::default(),
            mailbox: Mailbox::default(),
            send_log: SendLog::default(),
            queued_deadline: MonotonicTime::MAX,
            last_sync_time: MonotonicTime::ZERO,
            next_outage_time: now + OUTAGE_SPACING_MIN,
            next_copy_request_time: now + COPY_REQUEST_INTERVAL,
            path: None,
            removed_path: None,
            unmatched: UnmatchedDetections::default(),
            send_time_filter: SendTimeFilter::default(),
            admission: RobotAdmission::default(),
        }
    }

    /// Returns a version in which the robot has no grant, if there is one. Fails if its key was replaced.
    pub(super) fn check_grant(
        &mut self,
        site: &Site,
    ) -> Result<Option<SiteVersion>, AuthenticationError> {
        let version = site.get_version();
        if self.granted_version != Some(version) {
            match site.get_grant(&self.robot) {
                Some(grant) if grant.key_hash == self.key_hash => {
                    (self.granted_version, self.grant_index) = (Some(version), grant.index);
                    self.has_ambiguous_version = grant.version >= AMBIGUOUS_VERSION_MIN;
                }
                Some(_) => return Err(AuthenticationError::UnknownSession),
                None => return Ok(Some(version)),
            }
        }
        Ok(site.deletions.find_uncertified(&self.robot))
    }

    /// Verifies `datagram`, which starts with `header`, has a valid cookie for `address`, and was sent
    /// to `local_ip`.
    pub(super) fn authenticate_datagram(
        &mut self,
        now: MonotonicTime,
        site: &Site,
        (address, local_ip): (AddressPair, Option<IpAddr>),
        header: SessionHeader,
        datagram: &[u8],
    ) -> Result<Sender, AuthenticationError> {
        let removal_version = self.check_grant(site)?;
        if !self.key.verify_datagram(datagram) {
            return Err(AuthenticationError::InvalidTag);
        }
        // A faulty gateway can pass a robot's hello on, and would then be its address here. Its
        // datagrams are refused first, so that they evict no replay window.
        let is_direct = local_ip.is_some_and(|ip| header.destination.has_ip(ip));
        if !is_direct && now < self.addressed_directly_until {
            return Err(AuthenticationError::Redirected);
        }
        if !self
            .replay_filter
            .admit_sequence(address.remote, header.sequence)
        {
            return Err(AuthenticationError::Replay);
        }
        if is_direct {
            if now >= self.addressed_directly_until {
                self.routes = RouteTable::default();
            }
            self.addressed_directly_until = now + ADDRESS_LIFETIME;
        }
        let route = self.routes.record_request(now, address, header.destination);
        if self.clone_detector.record_instance(now, header.instance_id)
            && self.mailbox.has_known_grants()
            && self.try_charge_cost(now, Some(route), INSTANCE_COST)
        {
            self.mailbox.forget_known_grants();
        }
        self.last_use_time = now;
        Ok(Sender {
            robot: self.robot.clone(),
            slot: self.slot,
            header,
            removal_version,
            address,
            route,
            deferral_limit: self.admission.find_deferral_limit(now),
            overload_advice: RadioAdvice::default(),
        })
    }

    pub(super) fn has_route(&self, now: MonotonicTime) -> bool {
        self.routes.iter_addresses(now).next().is_some()
    }

    /// Charges the rate limit for proofs on `route`, or else that for forwarded ones.
    pub(super) fn try_charge_cost(
        &mut self,
        now: MonotonicTime,
        route: Option<RouteShare>,
        cost: Duration,
    ) -> bool {
        let (index, cost) = route.map_or((ROUTE_COUNT_MAX, cost), |route| {
            (route.index.into(), cost * route.route_count.into())
        });
        self.budgets[index].try_charge_cost(now, cost, BURST_CAPACITY)
    }

    /// Sends `reply`, or else a push, on every route.
    pub(super) fn send_deliveries(
        &mut self,
        context: &mut DeliveryContext,
        reply: Option<PendingReply>,
    ) {
        let (now, buffer) = (context.now, &mut context.queue.buffer);
        self.mailbox
            .take_deliveries(now, context.catalog, reply, buffer, |echo, items| {
                for (index, address) in self.routes.iter_addresses(now) {
                    let echo = echo.filter(|_| index == self.sync_route_index);
                    context.outbox.write_burst(address, |output| {
                        self.key.encode_delivery(echo, items, output)
                    });
                }
            });
    }

    /// Makes this thread send the mailbox when it is due. It follows every change of the mailbox.
    pub(super) fn queue_deadline(&mut self, queue: &mut DeliveryQueue) {
        if let Some(deadline) = self.mailbox.get_deadline()
            && deadline < self.queued_deadline
        {
            self.queued_deadline = deadline;
            queue.deadlines.push(Reverse((deadline, self.slot)));
        }
    }
}
