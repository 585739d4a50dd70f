//! The robot's client of the gateways. It obtains quorum time (R7), follows epoch changes (R11) and
//! renews the lease (R4), with at most one [`Transfer`] for each of the three.
//!
//! Every scheduled sync asks for the lease, so the transfer's retries are those of the sync. Between
//! two renewals that transfer is optional: it takes chain values, but downloads no certificate.

pub(crate) mod clock;
mod epochs;
mod multicast;
mod pacer;
mod schedule;
mod verifier;

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::epoch_preview::EpochPreview;
use qlease_core::lease::compute_deadline;
use qlease_core::radio::{GatewayMessage, OBJECT_SIZE_MAX, Query, RefusalReason, Request};
use qlease_core::session::{REPLY_HOLD_MAX, SYNC_PERIOD_MAX, Shedding};
use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_core::{
    ClockReading, Digest, Lease, MonotonicTime, TimeCertificate, TimeNonce, TrustBundle, WallTime,
    codec,
};
use rand::RngExt;
use smallvec::SmallVec;

pub(crate) use self::clock::TimeBounds;
use self::clock::{QuorumClock, UpperBound};
use self::epochs::is_epoch_query;
use self::pacer::OverloadPacer;
use self::schedule::Schedule;
use self::verifier::LeaseVerifier;
use crate::channel::Channel;
use crate::event::Outbox;
use crate::mapping::GatewayMapping;
use crate::peer::KEY_PROOF_LIFETIME;
use crate::policy::{BACKUP_DELAY, REPAIR_MARGIN};
use crate::transfer::{ChainLinks, Object, Outcome, Transfer, has_fragment};
use crate::view::CertifiedChange;
use crate::{ConservativeReason, Event, ObjectError, Renewal, RobotConfig};

/// The lifetime of a transfer of time or of an epoch change. An older nonce would cost half of every
/// lease, and the claim of a newer epoch may be false. Either transfer starts again if still needed.
const AUXILIARY_TRANSFER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Replaces it once fragments of an epoch change arrive. The robots of one access point need 8 s for
/// theirs on a tenth of the channel, and none would finish if they started again.
const EPOCH_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How far the monotonic clock may drift from the replicas' clocks between two renewals.
const OFFSET_DRIFT_PER_RENEWAL_US: i128 = 1000;

/// The effect of a verified certificate on peer checks.
#[derive(Debug)]
pub(crate) struct LeaseChange {
    /// Zero if the certificate had already expired.
    pub(crate) valid_until: MonotonicTime,
    pub(crate) issue_time: WallTime,
    pub(crate) expiry: WallTime,
    pub(crate) site_change: Option<CertifiedChange>,
}

#[derive(Debug)]
pub(crate) struct RenewalClient {
    /// The result of [`Self::compute_timeout`] after the latest input.
    timeout: MonotonicTime,
    failure_reason: ConservativeReason,
    transfers: Vec<Transfer>,
    pub(crate) channel: Channel,
    schedule: Schedule,
    pacer: OverloadPacer,
    pub(crate) clock: QuorumClock,
    verifier: LeaseVerifier,
    /// The longest sync period of a robot that sends its pose.
    pub(crate) pose_period: Option<Duration>,
    /// The time of the first scheduled sync that no gateway has answered yet.
    pub(crate) pending_sync_at: Option<MonotonicTime>,
    /// The requests for a lease that the owner must send in syncs, with the indexes of their gateways.
    pub(crate) lease_requests: SmallVec<[(usize, Request); 1]>,
    /// Whether the last object was an epoch change.
    is_following_epochs: bool,
    epoch_preview: Option<Arc<EpochPreview>>,
    /// Whether the robot has requested an outline since its last lease.
    has_tried_preview: bool,
    /// The recent minimum of monotonic arrival time minus signed time. A lease's excess over it
    /// is its staleness, whatever the robot's wall clock says.
    arrival_offset_min_us: Option<i128>,
}

impl RenewalClient {
    /// Creates the client of a valid `config`. Without `key_hash` it accepts a grant for any key.
    pub(crate) fn new(
        config: &RobotConfig,
        key_hash: Option<Digest>,
        seed: [u8; 32],
        now: MonotonicTime,
    ) -> Self {
        let timing = &config.trust_bundle.timing;
        let refresh_interval = Duration::from_secs(config.settings.quorum_time_interval_s.into());
        let interval = timing.get_renewal_interval();
        let mut channel = Channel::new(config, seed);
        Self {
            timeout: now,
            failure_reason: ConservativeReason::Starting,
            transfers: Vec::new(),
            schedule: Schedule::new(now, now + channel.sample_delay(interval), interval),
            pacer: OverloadPacer::new(interval),
            channel,
            clock: QuorumClock::new(now, timing, refresh_interval),
            pose_period: None,
            pending_sync_at: None,
            lease_requests: SmallVec::new(),
            is_following_epochs: false,
            epoch_preview: None,
            has_tried_preview: false,
            verifier: LeaseVerifier::new(config, key_hash),
            arrival_offset_min_us: None,
        }
    }

    pub(crate) fn get_failure_reason(&self) -> ConservativeReason {
        self.failure_reason
    }

    pub(crate) fn get_next_renewal_time(&self) -> MonotonicTime {
        self.schedule.get_next_renewal_time()
    }

    pub(crate) fn get_trust_bundle(&self) -> &Arc<TrustBundle> {
        self.verifier.get_bundle()
    }

    pub(crate) fn get_site_policy(&self) -> Option<&qlease_core::SitePolicy> {
        self.verifier.get_site_policy()
    }

    pub(crate) fn handle_multicast(&mut self, datagram: &[u8]) {
        self.verifier.handle_multicast(datagram);
    }

    pub(crate) fn export_lease(&self) -> Option<Lease> {
        self.verifier.export_lease()
    }

    /// Replaces the gateways without interrupting a transfer. Returns `None` if they are the same.
    pub(crate) fn set_gateways(
        &mut self,
        now: MonotonicTime,
        addresses: &[SocketAddr],
    ) -> Option<GatewayMapping> {
        let mapping = self.channel.set_gateways(addresses)?;
        for transfer in &mut self.transfers {
            transfer.remap_gateways(now, &mapping);
        }
        self.timeout = self.compute_timeout();
        Some(mapping)
    }

    /// Returns whether a transfer has exceeded the renewal budget.
    pub(crate) fn is_delayed(&self, now: MonotonicTime) -> bool {
        self.transfers
            .iter()
            .any(|transfer| now >= transfer.get_start_time() + 2 * BACKUP_DELAY)
    }

    /// Returns whether no gateway has served a lease that has been due for longer than a failover.
    pub(crate) fn is_stalled(&self, now: MonotonicTime) -> bool {
        let mut transfers = self.transfers.iter();
        transfers.any(|transfer| {
            is_lease_transfer(transfer) && now >= transfer.get_start_time() + 2 * BACKUP_DELAY
        })
    }

    /// Returns whether every gateway says that the robot has no grant.
    #[cfg(feature = "udp")]
    pub(crate) fn is_grant_denied(&self) -> bool {
        let is_denied = |refusal| refusal == Some(RefusalReason::NoGrant);
        let mut transfers = self.transfers.iter();
        transfers.any(|transfer| transfer.iter_refusals().all(is_denied))
    }

    #[inline]
    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        self.timeout
    }

    /// Starts the transfers and sends the requests that are due.
    pub(crate) fn handle_timeout(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        if now < self.poll_timeout() {
            return;
        }
        for transfer in self
            .transfers
            .extract_if(.., |transfer| now >= compute_transfer_deadline(transfer))
        {
            // Without quorum time no lease is requested, so no other refusal shows the missing quorum.
            if !self.clock.has_bound() && transfer.has_refusal(RefusalReason::Pending) {
                self.failure_reason = ConservativeReason::NoQuorum;
            }
            if matches!(transfer.get_query(), Query::Time { .. }) {
                self.clock.record_failure(now, &mut self.channel);
            }
        }
        if self.get_time_due_time() <= now {
            let nonce = TimeNonce(self.channel.random.random());
            self.clock.begin_measurement();
            let access_point = self.channel.traffic.get_access_point();
            self.start_transfer(
                now,
                Query::Time {
                    nonce,
                    access_point,
                },
            );
        }
        if self.schedule.get_next_sync_time() <= now {
            self.begin_sync(now, outbox);
        }
        if self.get_lease_due_time() <= now {
            if self.channel.traffic.get_shedding() >= Shedding::Proofs {
                self.request_sync(now);
            }
            self.ensure_lease_transfer(now).is_optional = false;
        }
        for transfer in &mut self.transfers {
            while self.pacer.get_request_time(transfer, &self.channel) <= now
                && let Some((gateway, request)) = transfer.poll_request(now, &mut self.channel)
            {
                self.pacer
                    .record_request(now, transfer, &self.schedule, &mut self.channel);
                let request = self.channel.send_request(now, outbox, gateway, request);
                self.lease_requests
                    .extend(request.map(|request| (gateway, request)));
            }
        }
        if self.channel.traffic.is_unreachable(now) || self.channel.links.is_empty() {
            self.failure_reason = ConservativeReason::GatewayUnreachable;
        }
        self.timeout = self.compute_timeout();
    }

    pub(crate) fn plan_first_sync(&mut self, now: MonotonicTime, period_max: Duration) {
        self.schedule.plan_sync(now, period_max);
        self.timeout = self.compute_timeout();
    }

    /// Makes a renewal due, unless the robot has had too many of these.
    pub(crate) fn request_renewal(&mut self, now: MonotonicTime) {
        self.schedule.request_renewal(now, &mut self.channel);
        self.timeout = self.compute_timeout();
    }

    /// Makes a renewal due at once, unless the robot has had too many of these.
    pub(crate) fn request_urgent_renewal(&mut self, now: MonotonicTime) {
        self.schedule.request_urgent_renewal(now);
        self.timeout = self.compute_timeout();
    }

    /// Notes a reply from any gateway. Returns whether it ends an outage.
    pub(crate) fn record_reply(&mut self, now: MonotonicTime) -> bool {
        let was_in_outage = self.channel.traffic.record_reply();
        if was_in_outage {
            for transfer in &mut self.transfers {
                transfer.resume_retries(now);
            }
            self.timeout = self.compute_timeout();
        }
        was_in_outage
    }

    /// Must be called when the level of shedding has fallen.
    pub(crate) fn update_timeout(&mut self) {
        if self.channel.traffic.get_shedding() == Shedding::Nothing {
            let transfers = self.transfers.iter_mut();
            (transfers.filter(|transfer| is_epoch_query(transfer.get_query())))
                .for_each(Transfer::end_bulk_delay);
        }
        self.timeout = self.compute_timeout();
    }

    /// Ends a pause, because a gateway has room for the robot again or is back in reach.
    pub(crate) fn resume_syncs(&mut self, now: MonotonicTime) {
        if self.channel.traffic.get_shedding() < Shedding::Proofs && self.pacer.try_resume(now) {
            self.request_sync(now);
            self.timeout = self.compute_timeout();
        }
    }

    /// Returns whether `message` answers a current request.
    pub(crate) fn expects_reply(&self, message: &GatewayMessage) -> bool {
        self.find_request(message).is_some()
    }

    /// Returns the time of the pending scheduled sync if `message`, from a delivery of `gateway`, answers it.
    pub(crate) fn acknowledge_sync(
        &mut self,
        gateway: usize,
        message: &GatewayMessage,
    ) -> Option<MonotonicTime> {
        let is_expected = self
            .find_request(message)
            .is_some_and(|(_, index)| index == gateway);
        self.pending_sync_at.take_if(|_| is_expected)
    }

    /// Returns whether some gateway has sent a part of the lease that the robot is downloading.
    pub(crate) fn has_fragments(&self) -> bool {
        let mut transfers = self.transfers.iter();
        transfers.any(|transfer| is_lease_transfer(transfer) && transfer.has_fragments())
    }

    /// Applies the shift of a gateway's [`Schedule`](qlease_core::session::Schedule). Only poses need one.
    pub(crate) fn shift_syncs(&mut self, now: MonotonicTime, shift_ms: i16) {
        if self.pose_period.is_some() {
            self.schedule.shift_syncs(now, shift_ms);
            self.timeout = self.compute_timeout();
        }
    }

    /// Starts a download at the end of the present stall within `spread`, if that is less than the default.
    pub(crate) fn limit_download_spread(&mut self, spread: Duration) {
        for transfer in &mut self.transfers {
            transfer.download_spread_max = spread;
        }
    }

    /// Applies the chain values of a push, if they extend the lease.
    pub(crate) fn extend_lease(
        &mut self,
        now: ClockReading,
        outbox: &mut Outbox,
        gateway_index: usize,
        links: ChainLinks,
    ) -> Option<LeaseChange> {
        let object = Object {
            bytes: Vec::new(),
            links,
        };
        let Ok(change) = self.accept_lease(now, outbox, gateway_index, object) else {
            // The stall has ended the chains, or the site has changed.
            for transfer in self
                .transfers
                .iter_mut()
                .filter(|transfer| is_lease_transfer(transfer))
            {
                transfer.end_stall(now.monotonic, &mut self.channel, gateway_index);
            }
            self.timeout = self.compute_timeout();
            return None;
        };
        // Its query describes the previous lease.
        self.transfers
            .retain(|transfer| !is_lease_transfer(transfer));
        self.timeout = self.compute_timeout();
        Some(change)
    }

    /// Handles a gateway's reply. One that answers no current request is ignored.
    pub(crate) fn handle_reply(
        &mut self,
        now: ClockReading,
        outbox: &mut Outbox,
        message: GatewayMessage,
    ) -> Result<Option<LeaseChange>, ObjectError> {
        let Some((transfer_index, gateway_index)) = self.find_request(&message) else {
            return Ok(None);
        };
        self.record_reply(now.monotonic);
        let transfer = &mut self.transfers[transfer_index];
        if has_fragment(&message) {
            self.pacer.record_fragment(now.monotonic, &self.channel);
        }
        let mut result = Ok(None);
        match transfer.handle_reply(now.monotonic, &mut self.channel, gateway_index, message) {
            None => {}
            Some(Outcome::Skipped) => {
                let transfer = self.transfers.swap_remove(transfer_index);
                transfer.record_result(now.monotonic, &mut self.channel, gateway_index);
            }
            Some(Outcome::Refused(reason)) => {
                if transfer.is_optional {
                    self.transfers.swap_remove(transfer_index);
                } else if matches!(transfer.get_query(), Query::ChangeOutline(_))
                    && (transfer.has_every_gateway_refused()
                        || now.monotonic >= transfer.get_start_time() + BACKUP_DELAY)
                {
                    self.abandon_outline(now.monotonic);
                }
                self.handle_refusal(now.monotonic, reason);
            }
            Some(Outcome::Complete(object)) => {
                let mut transfer = self.transfers.swap_remove(transfer_index);
                result = self.handle_object(now, outbox, &transfer, gateway_index, object);
                if let Err(error) = &result {
                    self.failure_reason = match error {
                        ObjectError::KeyMismatch => ConservativeReason::KeyMismatch,
                        _ => ConservativeReason::InvalidReply,
                    };
                    transfer.reject_object(now.monotonic, &mut self.channel, gateway_index);
                    self.transfers.push(transfer);
                } else if is_lease_transfer(&transfer) {
                    transfer.record_result(now.monotonic, &mut self.channel, gateway_index);
                }
            }
        }
        self.timeout = self.compute_timeout();
        result
    }

    /// Starts the scheduled sync, unless admission sheds it.
    fn begin_sync(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        let traffic = &mut self.channel.traffic;
        traffic.decay_misses();
        let (margin, shedding) = (traffic.get_outage_margin(), traffic.get_shedding());
        // A proof waits for two syncs, its sender's and its recipient's, and an outage can delay either.
        let period_max = (self.pose_period)
            .filter(|_| shedding < Shedding::FarProofs)
            .unwrap_or(SYNC_PERIOD_MAX.min((KEY_PROOF_LIFETIME - REPAIR_MARGIN - margin) / 2));
        let margin = (shedding < Shedding::Proofs).then_some(margin);
        let is_renewal = now >= self.schedule.get_next_renewal_time();
        self.schedule
            .begin_sync(now, period_max, margin, outbox, self.failure_reason);
        if margin.is_some() || is_renewal && self.transfers.iter().any(is_lease_transfer) {
            self.request_sync(now);
        }
    }

    /// Makes a request of every transfer due, and one for the lease if the robot has quorum time (R7).
    fn request_sync(&mut self, now: MonotonicTime) {
        if self.pending_sync_at.is_none() || !self.transfers.iter().any(is_lease_transfer) {
            self.pending_sync_at = Some(now);
        }
        if self.clock.has_bound() {
            let hold_duration = self.pose_period.map_or(Duration::ZERO, |_| REPLY_HOLD_MAX);
            self.ensure_lease_transfer(now).hold_duration = hold_duration;
        }
        let is_silent = self.channel.traffic.is_silent(now);
        for transfer in &mut self.transfers {
            if is_silent || is_lease_transfer(transfer) || transfer.has_unpolled_gateway() {
                transfer.force_request(now, &self.channel);
            }
        }
    }

    /// Returns the transfer of the lease, which is optional if it is new.
    fn ensure_lease_transfer(&mut self, now: MonotonicTime) -> &mut Transfer {
        let index = self
            .transfers
            .iter()
            .position(is_lease_transfer)
            .unwrap_or_else(|| {
                if self.schedule.get_lease_due_time() <= now {
                    self.verifier.verify_multicast_attestations();
                }
                let query = Query::Lease(self.verifier.create_query());
                self.start_transfer(now, query).is_optional = true;
                self.transfers.len() - 1
            });
        &mut self.transfers[index]
    }

    /// Finds the indexes of the transfer and the gateway whose request `message` answers.
    fn find_request(&self, message: &GatewayMessage) -> Option<(usize, usize)> {
        let request_id = message.get_request_id();
        let mut transfers = self.transfers.iter().enumerate();
        transfers.find_map(|(index, transfer)| Some((index, transfer.find_gateway(request_id)?)))
    }

    fn handle_refusal(&mut self, now: MonotonicTime, reason: RefusalReason) {
        match reason {
            // Only a gateway with a fresh certificate denies a grant, so there is a quorum.
            RefusalReason::Unchanged | RefusalReason::NotReady | RefusalReason::Stalled
                if self
                    .transfers
                    .iter()
                    .any(|transfer| transfer.has_refusal(RefusalReason::NoGrant)) => {}
            RefusalReason::Unchanged | RefusalReason::NotReady | RefusalReason::Stalled => {
                self.failure_reason = ConservativeReason::NoQuorum
            }
            RefusalReason::NoGrant => self.failure_reason = ConservativeReason::NoGrant,
            RefusalReason::UnknownSite => self.failure_reason = ConservativeReason::UnknownSite,
            RefusalReason::OtherCluster => self.failure_reason = ConservativeReason::InvalidReply,
            RefusalReason::NewerEpoch => self.request_epoch_change(now),
            RefusalReason::Pending => {}
        }
    }

    fn handle_object(
        &mut self,
        now: ClockReading,
        outbox: &mut Outbox,
        transfer: &Transfer,
        gateway_index: usize,
        object: Object,
    ) -> Result<Option<LeaseChange>, ObjectError> {
        if self.is_following_epochs && !is_epoch_query(transfer.get_query()) {
            self.is_following_epochs = false;
            self.transfers
                .retain(|other| *other.get_query() != Query::EpochChange);
        }
        match transfer.get_query() {
            Query::Document(_) => unreachable!("the agent downloads documents"),
            Query::Lease(_) => {
                let change = self.accept_lease(now, outbox, gateway_index, object)?;
                // A stale lease counts against P5 however soon it arrives.
                if self.measure_staleness(now.monotonic, change.issue_time)
                    > BACKUP_DELAY + self.channel.traffic.get_queue_delay()
                {
                    self.channel.traffic.record_fault(gateway_index);
                }
                return Ok(Some(change));
            }
            Query::Time { nonce, .. } => {
                let certificate: TimeCertificate = codec::decode(&object.bytes, OBJECT_SIZE_MAX)?;
                let latest_time = certificate.verify(self.verifier.get_bundle(), *nonce)?;
                let bound = UpperBound {
                    nonce_created_at: transfer.get_start_time(),
                    latest_time,
                };
                self.clock.record_bound(now, &mut self.channel, bound);
                self.measure_staleness(now.monotonic, latest_time - REPLICA_CLOCK_ERROR);
            }
            Query::EpochChange => {
                let change = codec::decode(&object.bytes, OBJECT_SIZE_MAX)?;
                self.enter_next_epoch(now.monotonic, outbox, change)?;
            }
            &Query::ChangeOutline(missing) => {
                self.handle_outline(now.monotonic, outbox, missing, &object.bytes);
            }
        }
        Ok(None)
    }

    fn accept_lease(
        &mut self,
        now: ClockReading,
        outbox: &mut Outbox,
        gateway_index: usize,
        object: Object,
    ) -> Result<LeaseChange, ObjectError> {
        let (lease, site_change) = self.verifier.apply_update(object)?;
        self.has_tried_preview = false;
        self.pacer.reset_backoff();
        let (certificate, site_version) = (lease.certificate, lease.membership.site_version);
        let grant_version = lease.membership.grant.version;
        let issue_time = certificate.get_issue_time();
        self.clock.record_signed_time(now.monotonic, issue_time);
        self.clock.follow_backward_step(now, issue_time);
        // R4: the deadline is fixed here, once, on the monotonic clock.
        let latest_now = self.clock.compute_latest_time(now);
        let valid_until =
            compute_deadline(certificate.get_expiry(), latest_now, now.monotonic).ok();
        let scheduled_at =
            self.schedule
                .record_lease(now.monotonic, &mut self.channel, valid_until);
        let Some(valid_until) = valid_until else {
            self.failure_reason = ConservativeReason::ExpiredOnArrival;
            return Ok(LeaseChange {
                valid_until: MonotonicTime::ZERO,
                issue_time,
                expiry: certificate.get_expiry(),
                site_change,
            });
        };
        self.failure_reason = ConservativeReason::RenewalLate;
        outbox.push_event(Event::Renewed(Renewal {
            scheduled_at,
            verified_at: now.monotonic,
            valid_until,
            issue_time,
            expiry: certificate.get_expiry(),
            epoch: self.channel.epoch,
            site_version,
            header_hash: certificate.get_header_hash(),
            grant_version,
            signers: self.verifier.get_signers(),
            gateway: self.channel.links[gateway_index].address,
        }));
        Ok(LeaseChange {
            valid_until,
            issue_time,
            expiry: certificate.get_expiry(),
            site_change,
        })
    }

    /// Returns how much longer than the fastest recent statement one signed at `signed_at` took to
    /// arrive.
    fn measure_staleness(&mut self, now: MonotonicTime, signed_at: WallTime) -> Duration {
        let offset_us = i128::from(now.0) - i128::from(signed_at.0);
        let offset_min_us = self.arrival_offset_min_us.map_or(offset_us, |minimum| {
            offset_us.min(minimum + OFFSET_DRIFT_PER_RENEWAL_US)
        });
        self.arrival_offset_min_us = Some(offset_min_us);
        Duration::from_micros(u64::try_from(offset_us - offset_min_us).unwrap_or(u64::MAX))
    }

    fn start_transfer(&mut self, now: MonotonicTime, query: Query) -> &mut Transfer {
        let index = self.transfers.len();
        self.transfers
            .push(Transfer::new(now, &self.channel, query));
        &mut self.transfers[index]
    }

    fn has_transfer(&self, is_match: impl Fn(&Query) -> bool) -> bool {
        self.transfers
            .iter()
            .any(|transfer| is_match(transfer.get_query()))
    }

    /// Returns the time that the monotonic clock has lost since the previous report.
    pub(crate) fn record_slew_offset(&mut self, offset_us: i64) -> Duration {
        let loss = self.clock.record_slew_offset(offset_us);
        self.schedule.shorten_lease(loss);
        loss
    }

    fn get_time_due_time(&self) -> MonotonicTime {
        if self.has_transfer(|query| matches!(query, Query::Time { .. })) {
            return MonotonicTime::MAX;
        }
        self.clock.get_refresh_time()
    }

    /// R7: quorum time comes before the first lease.
    fn get_lease_due_time(&self) -> MonotonicTime {
        let is_required =
            |transfer: &Transfer| is_lease_transfer(transfer) && !transfer.is_optional;
        if !self.clock.has_bound() || self.transfers.iter().any(is_required) {
            return MonotonicTime::MAX;
        }
        self.schedule.get_lease_due_time()
    }

    fn compute_timeout(&self) -> MonotonicTime {
        let transfer_timeouts = self.transfers.iter().map(|transfer| {
            (transfer.poll_timeout())
                .max(self.pacer.get_request_time(transfer, &self.channel))
                .min(compute_transfer_deadline(transfer))
        });
        let due_times = [self.get_time_due_time(), self.get_lease_due_time()];
        transfer_timeouts
            .chain(due_times)
            .fold(self.schedule.get_next_sync_time(), Ord::min)
    }
}

fn is_lease_transfer(transfer: &Transfer) -> bool {
    matches!(transfer.get_query(), Query::Lease(_))
}

/// Computes when `transfer` is dropped unfinished.
fn compute_transfer_deadline(transfer: &Transfer) -> MonotonicTime {
    match transfer.get_query() {
        Query::Lease(_) => MonotonicTime::MAX,
        Query::EpochChange | Query::ChangeOutline(_) if transfer.has_fragments() => {
            transfer.get_start_time() + EPOCH_DOWNLOAD_TIMEOUT
        }
        Query::Time { .. } | Query::EpochChange | Query::ChangeOutline(_) | Query::Document(_) => {
            transfer.get_start_time() + AUXILIARY_TRANSFER_TIMEOUT
        }
    }
}
