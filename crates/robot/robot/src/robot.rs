//! The facade that joins lease renewal and peer checks.

mod contact_log;
mod documents;
mod peers;
mod sessions;
mod start;
mod sync;

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::radio::GatewayMessage;
use qlease_core::session::{AccessPointId, HandshakeReply, Shedding};
use qlease_core::status::LimitCause;
use qlease_core::{
    ClockReading, DatagramType, Digest, Grant, Lease, MonotonicTime, RobotId, SiteId, SiteVersion,
    TrustBundle, ZoneId,
};

use self::contact_log::ContactLog;
use self::sync::SyncState;
use crate::config::check_gateway_limit;
use crate::event::Outbox;
use crate::peer::{PeerContext, PeerSet};
use crate::policy::OVERLOAD_REPORT_LIFETIME;
use crate::renewal::{LeaseChange, RenewalClient};
use crate::reporter::StatusReporter;
use crate::view::SiteView;
use crate::{
    ConfigError, ConservativeReason, DatagramError, Event, MotionMode, RobotConfig, RobotKey,
    RobotSettings, SurroundingsReason, Transmit,
};

/// The protocol state of one robot.
///
/// The caller passes every datagram from the robot's UDP socket to [`Self::handle_datagram`], and
/// calls [`Self::handle_timeout`] at the time that [`Self::poll_timeout`] returns. After each call
/// that takes `&mut self`, it drains [`Self::poll_transmit`] and [`Self::poll_event`] and reads the
/// timeout again.
///
/// Each [`ClockReading`] is taken just before the call, monotonic clock first (R4). The monotonic
/// clock must keep running during suspend, as `CLOCK_BOOTTIME` does.
#[derive(Debug)]
pub struct Robot {
    pub(crate) view: SiteView,
    pub(crate) outbox: Outbox,
    pub(crate) peers: PeerSet,
    pub(crate) contact_log: ContactLog,
    pub(crate) renewal: RenewalClient,
    reporter: StatusReporter,
    sync: SyncState,
    /// When the robot started, until it has a cookie.
    pending_start_time: Option<MonotonicTime>,
    robot_id: RobotId,
    key: RobotKey,
    settings: RobotSettings,
}

impl Robot {
    /// Creates a robot without a lease.
    ///
    /// `seed` must be secret and new at every start, because nonces and pair keys derive from it.
    pub fn new(
        config: RobotConfig,
        key: RobotKey,
        seed: [u8; 32],
        now: ClockReading,
    ) -> Result<Self, ConfigError> {
        if config.gateways.is_empty() {
            return Err(ConfigError::GatewayCount(0));
        }
        Self::with_pending_gateways(config, key, seed, now)
    }

    /// Does [`Self::new`], but accepts an empty `config.gateways`, for a caller that passes them to
    /// [`Self::set_gateways`] once their host names resolve.
    pub fn with_pending_gateways(
        config: RobotConfig,
        key: RobotKey,
        seed: [u8; 32],
        now: ClockReading,
    ) -> Result<Self, ConfigError> {
        config.validate_with_pending_gateways()?;
        let renewal_seed = Digest::compute("qlease/renewal-seed", &seed).0;
        let peer_seed = Digest::compute("qlease/peer-seed", &seed).0;
        let renewal = RenewalClient::new(
            &config,
            Some(key.get_key_hash()),
            renewal_seed,
            now.monotonic,
        );
        let mut robot = Self {
            pending_start_time: None,
            view: SiteView::new(&config.trust_bundle.timing),
            outbox: Outbox::default(),
            contact_log: ContactLog::new(now.monotonic, &config.robot_id, &seed),
            reporter: StatusReporter::new(now.monotonic),
            sync: SyncState::default(),
            renewal,
            peers: PeerSet::new(now.monotonic, &config, key.clone(), peer_seed),
            robot_id: config.robot_id,
            key,
            settings: config.settings,
        };
        robot.begin_start(now.monotonic);
        Ok(robot)
    }

    /// Replaces the gateways, of which there may be none. The lease, the contacts and the state of
    /// each retained address are kept, so a call with unchanged `addresses` does nothing.
    pub fn set_gateways(
        &mut self,
        now: MonotonicTime,
        addresses: &[SocketAddr],
    ) -> Result<(), ConfigError> {
        check_gateway_limit(addresses)?;
        if let Some(mapping) = self.renewal.set_gateways(now, addresses) {
            self.peers.remap_gateways(&mapping);
            self.update_open_gateways();
        }
        Ok(())
    }

    /// Replaces the settings, and keeps the lease, the contacts and the site version (R4). A lower
    /// `cached_peer_count_max` stops the cache's growth, but does not shrink it.
    pub fn set_settings(
        &mut self,
        now: MonotonicTime,
        settings: RobotSettings,
    ) -> Result<(), ConfigError> {
        settings.validate()?;
        self.renewal
            .set_quorum_time_interval(now, settings.quorum_time_interval_s);
        self.peers
            .set_cached_peer_count_max(settings.get_cached_peer_count_max());
        self.settings = settings;
        Ok(())
    }

    /// Sets the access point with which the robot is associated. Gateways then notice within a few syncs
    /// that its channel is full. Without one, they compare the robot with all others that name none.
    pub fn set_access_point(&mut self, access_point: AccessPointId) {
        self.renewal.channel.traffic.set_access_point(access_point);
    }

    /// Returns whether no gateway has served a request within the renewal budget of 300 ms. That is
    /// the time to resolve their host names again, because the lease is usually still valid.
    pub fn is_renewal_delayed(&self, now: MonotonicTime) -> bool {
        self.renewal.is_delayed(now)
    }

    /// Returns whether a gateway has reported an overload of the radio in the last 10 s. If the robot sheds
    /// its proofs, that time is 30 s, because it skips renewals and so gets no advice.
    pub fn has_radio_overload(&self, now: MonotonicTime) -> bool {
        let traffic = &self.renewal.channel.traffic;
        let is_paced = traffic.get_shedding() >= Shedding::Proofs;
        traffic.has_recent_overload(now - 2 * OVERLOAD_REPORT_LIFETIME * is_paced.into())
    }

    /// Sets whether status reports tell operators that the application ignores the speed limit. It
    /// changes neither the motion mode nor any verdict.
    pub fn set_observe_only(&mut self, is_observe_only: bool) {
        self.reporter.is_observe_only = is_observe_only;
    }

    /// Sets why the application limits its speed although the robot has a lease, for status reports.
    /// It changes neither the motion mode nor any verdict.
    pub fn set_surroundings_reason(
        &mut self,
        now: MonotonicTime,
        reason: Option<SurroundingsReason>,
    ) {
        if core::mem::replace(&mut self.reporter.surroundings_reason, reason) != reason {
            self.update_reported_mode(now);
        }
    }

    /// Sets the `zone` of the application's latest check, and why that check limits the speed now. The
    /// robot counts that time for operators, also in observe-only mode.
    pub fn set_check_result(
        &mut self,
        now: MonotonicTime,
        zone: Option<ZoneId>,
        reason: Option<SurroundingsReason>,
    ) {
        if core::mem::replace(&mut self.reporter.latest_check, (zone, reason)) != (zone, reason) {
            self.update_reported_mode(now);
        }
    }

    /// Returns the time since the robot's creation by its cause for a limit. `None` is full speed.
    pub fn list_limited_time(&self, now: MonotonicTime) -> BTreeMap<Option<LimitCause>, Duration> {
        self.reporter.meter.list_totals(now)
    }

    /// Sets the detections that limit the speed because they match no robot, in the frame of the
    /// robot's pose. The next scheduled sync gives the first few to the gateway, for operators to see.
    pub fn set_unmatched_detections(
        &mut self,
        positions_mm: impl Iterator<Item = qlease_core::floor_plan::PositionMm>,
    ) {
        self.reporter.set_unmatched(positions_mm);
    }

    /// Returns the motion mode at `now`.
    #[inline]
    pub fn get_motion_mode(&self, now: MonotonicTime) -> MotionMode {
        let valid_until = self.view.get_lease_deadline();
        if now < valid_until {
            return MotionMode::Normal { valid_until };
        }
        // Only a lease discards the notices, so they must not hide why later renewals fail.
        let reason = self.renewal.get_failure_reason();
        let is_withdrawn = self.peers.is_lease_withdrawn()
            && (reason == ConservativeReason::RenewalLate || self.peers.has_recent_own_notice(now));
        MotionMode::Conservative {
            speed_limit_m_s: self.settings.conservative_speed_m_s,
            reason: if is_withdrawn {
                ConservativeReason::NoGrant
            } else if self.view.has_grant_ended(now) {
                ConservativeReason::GrantEnded
            } else {
                reason
            },
        }
    }

    /// Reports how far a time daemon has slewed the monotonic clock, from any fixed origin. Where
    /// one runs, call this before each [`Self::handle_datagram`] and [`Self::handle_timeout`], so
    /// that a false time source cannot invalidate the bounds on true time (R7). The deadlines of the
    /// lease and the key proofs advance by the time that the clock has lost (R4, R9).
    pub fn handle_clock_slew(&mut self, offset_us: i64) {
        self.peers.pose_clock.handle_slew(offset_us);
        let loss = self.renewal.record_slew_offset(offset_us);
        if !loss.is_zero() {
            self.view
                .shorten_certificate(self.view.get_valid_until() - loss);
            self.peers.shorten_proofs(loss);
        }
    }

    /// Handles a datagram from a gateway. An error leaves every verdict unchanged.
    pub fn handle_datagram(
        &mut self,
        now: ClockReading,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        let result = self.dispatch_datagram(now, source, datagram);
        self.update_open_gateways();
        self.send_due_syncs(now.monotonic);
        result
    }

    /// Handles a datagram from the gateways' multicast group, which may shorten the next renewal's download.
    pub fn handle_multicast(&mut self, datagram: &[u8]) {
        self.renewal.handle_multicast(datagram);
    }

    /// Does the work that is due at `now`. An early call does nothing.
    pub fn handle_timeout(&mut self, now: ClockReading) {
        let now = now.monotonic;
        self.send_due_syncs(now);
        self.update_reported_mode(now);
        self.report_contacts(now);
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> MonotonicTime {
        self.renewal
            .poll_timeout()
            .min(self.peers.poll_timeout())
            .min(self.peers.dispute_timeout)
            .min(self.renewal.channel.poll_session_timeout())
            .min(self.reporter.poll_timeout(&self.view))
    }

    /// Returns the part of [`Self::poll_timeout`] that concerns renewals. A caller that runs many
    /// robots on one thread can use it to serve renewals first.
    pub fn poll_renewal_timeout(&self) -> MonotonicTime {
        self.renewal.poll_timeout()
    }

    /// Returns the next datagram to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_transmit()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.outbox.pop_event()
    }

    /// Returns when the next scheduled renewal is due. Later ones follow at most one renewal interval apart.
    pub fn get_next_renewal_time(&self) -> MonotonicTime {
        self.renewal.get_next_renewal_time()
    }

    /// Returns the site whose leases the robot accepts.
    pub fn get_site_id(&self) -> SiteId {
        self.renewal.channel.site
    }

    /// Iterates over the addresses of the gateways.
    pub fn iter_gateways(&self) -> impl Iterator<Item = SocketAddr> {
        self.renewal.channel.links.iter().map(|link| link.address)
    }

    /// Returns whether the gateway at `address` has confirmed the robot's session.
    pub fn has_session(&self, address: SocketAddr) -> bool {
        let mut links = self.renewal.channel.links.iter();
        links.any(|link| link.has_address(address) && link.session.is_confirmed())
    }

    /// Returns the newest certified version of the site.
    pub fn get_site_version(&self) -> Option<SiteVersion> {
        self.view.get_version()
    }

    /// Returns the grant of the newest lease, which may have expired.
    pub fn get_grant(&self) -> Option<&Grant> {
        self.view
            .get_own_membership()
            .map(|membership| &membership.grant)
    }

    /// Iterates over the zones of that grant whose own end has not passed at `now` (R15). One that ends
    /// before the newest lease has its deadline.
    pub fn iter_admitted_zones(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (ZoneId, Option<MonotonicTime>)> {
        let (certificate, lease_deadline) = (
            self.view.get_certificate_deadline(),
            self.view.get_lease_deadline(),
        );
        let zones = self.get_grant().into_iter().flat_map(move |grant| {
            grant.zones.iter().map(move |zone| {
                let deadline = certificate.limit_to(grant.terms.get_zone_end(zone));
                (
                    zone,
                    Some(deadline).filter(|deadline| *deadline < lease_deadline),
                )
            })
        });
        zones.filter(move |(_, deadline)| deadline.is_none_or(|deadline| now < deadline))
    }

    /// Returns the trust bundle of the newest epoch (R11).
    pub fn get_trust_bundle(&self) -> &Arc<TrustBundle> {
        self.renewal.get_trust_bundle()
    }

    /// Assembles the newest lease, which may have expired, for an offline verifier such as a lift.
    pub fn export_lease(&self) -> Option<Lease> {
        self.renewal.export_lease()
    }

    fn dispatch_datagram(
        &mut self,
        now: ClockReading,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        match DatagramType::read(datagram) {
            Some(DatagramType::SessionReply) => {
                self.handle_session_datagram(now, source, datagram)?
            }
            Some(DatagramType::Welcome | DatagramType::UnknownSession) => {
                self.handle_handshake_reply(
                    now.monotonic,
                    source,
                    &HandshakeReply::decode(datagram)?,
                );
            }
            _ => {
                let message = GatewayMessage::decode(datagram)?;
                if let GatewayMessage::Cookie(reply) = &message {
                    self.handle_cookie(now.monotonic, source, reply);
                } else if self.renewal.expects_reply(&message) {
                    self.record_gateway_reply(now.monotonic);
                }
                self.handle_object_reply(now, message)?;
            }
        }
        Ok(())
    }

    pub(crate) fn apply_lease_change(&mut self, now: MonotonicTime, change: LeaseChange) {
        if let Some(mut site_change) = change.site_change {
            let (peers, mut context) = self.borrow_peers(now);
            peers.handle_site_change(&mut context, &site_change);
            let contact_grants = core::mem::take(&mut site_change.contact_grants);
            self.view.apply_change(now, site_change);
            let (peers, mut context) = self.borrow_peers(now);
            _ = peers.certify_grant_table(&mut context);
            for membership in contact_grants {
                peers.handle_grant(&mut context, None, membership);
            }
        }
        let (peers, context) = self.borrow_peers(now);
        peers.handle_renewal(&context, change.issue_time);
        if !self.peers.is_lease_withdrawn() {
            self.view.set_certificate(change.expiry, change.valid_until);
        }
        self.update_reported_mode(now);
    }

    fn update_reported_mode(&mut self, now: MonotonicTime) {
        let reason = self.renewal.get_failure_reason();
        self.reporter.update_mode(now, &self.view, reason);
    }

    fn report_contacts(&mut self, now: MonotonicTime) {
        let log = &mut self.contact_log;
        log.close_due_interval(now, self.peers.iter_reported_robots());
        log.send_due_report(now, &mut self.renewal.channel, &mut self.outbox);
    }

    pub(crate) fn borrow_peers(&mut self, now: MonotonicTime) -> (&mut PeerSet, PeerContext<'_>) {
        let is_revoked = self.view.get_valid_until() <= now
            && self.renewal.get_failure_reason() == ConservativeReason::NoGrant;
        let context = PeerContext {
            now,
            time_bounds: self.renewal.clock.compute_bounds(now),
            has_grant: self.view.get_version().is_some() && !is_revoked,
            view: &mut self.view,
            outbox: &mut self.outbox,
            traffic: &mut self.renewal.channel.traffic,
        };
        (&mut self.peers, context)
    }
}
