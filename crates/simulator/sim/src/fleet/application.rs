//! The software of one robot from boot to power-off: the product's robot core, the application
//! that checks neighbours with it, and the instruments on both.

use std::net::SocketAddr;
use std::time::Duration;

use qlease_agent::PreviewCache;
use qlease_core::radio::GatewayMessage;
use qlease_core::{Digest, MonotonicTime, SiteId};
use qlease_observer::RenewalContext;
use qlease_robot::{
    ConservativeReason, Event, MotionMode, PeerHandle, Renewal, Robot, RobotConfig, Transmit,
};
use smallvec::SmallVec;

use super::availability::Availability;
use super::contact::VerdictSummary;
use super::context::WorkerContext;
use super::neighbours::Neighbours;
use super::proxied::ProxiedVehicle;
use super::robot::RobotProfile;
use super::storage::Storage;
use crate::metrics::{BootCurve, Counter, Latency, RenewalTracker};
use crate::scenario::PairKeys;
use crate::time::RunTime;

/// Robots check their neighbours and their motion mode at 10 Hz.
const CHECK_INTERVAL_US: i64 = 100_000;
/// The interval divided by the golden ratio, which spreads consecutive robots' checks evenly.
const CHECK_PHASE_STEP_US: i64 = 61_803;

pub(super) struct Application {
    pub(super) core: Robot,
    /// Present if the core runs in a proxy.
    pub(super) vehicle: Option<Box<ProxiedVehicle>>,
    profile: RobotProfile,
    pub(super) storage: Storage,
    /// `None` stands for a stored preview in a run that cannot use one.
    previews: Option<Box<PreviewCache>>,
    pub(super) booted_at: RunTime,
    next_check_at: RunTime,
    /// When the planner's verdicts must be read again even without an event.
    verdict_timeout: RunTime,
    /// The core's timeout after its latest input.
    core_timeout: MonotonicTime,
    renewals: RenewalTracker,
    neighbours: Neighbours,
    availability: Availability,
}

impl Application {
    pub(super) fn boot(
        context: &mut WorkerContext,
        profile: RobotProfile,
        mut storage: Storage,
        now: RunTime,
    ) -> Self {
        let world = &context.fleet.world;
        let renewal_interval = storage.trust_bundle.timing.get_renewal_interval();
        let config = RobotConfig {
            robot_id: world.get_robot_id(profile.index),
            site: SiteId::from_name(&world.get_scenario().sites[profile.site].name),
            trust_bundle: storage.trust_bundle.clone(),
            gateways: context.fleet.select_gateways(profile.index),
            settings: world.get_scenario().robot.clone(),
        };
        let (key, reading) = (
            world.derive_robot_key(profile.index),
            profile.read_clocks(context, now),
        );
        let boot = (world.get_scenario().seed, profile.index, reading.wall);
        let seed = Digest::compute("simulated robot boot", &boot).0;
        let has_previews = context.fleet.options.epoch_preview.is_some()
            || world.get_scenario().neighbours.pair_keys == PairKeys::Cold;
        let request_id = u32::from_le_bytes(Digest(seed).get_prefix());
        let mut previews =
            has_previews.then(|| Box::new(PreviewCache::new(&config.robot_id, request_id)));
        let mut core = Robot::new(config, key, seed, reading)
            .expect("the settings, gateway count and trust bundle were validated");
        let vehicle = (world.get_scenario().motion.as_ref())
            .filter(|_| world.is_proxied(profile.index))
            .map(|motion| ProxiedVehicle::new(world, motion, &profile, now).into());
        if vehicle.is_none() {
            core.enable_grant_table(storage.grant_table.clone());
        }
        if let Some((previews, stored)) = previews.as_mut().zip(storage.epoch_preview.clone()) {
            previews.insert_preview(&mut core, stored);
        }
        storage.start_timers(reading.monotonic);
        Self {
            storage,
            previews,
            booted_at: now,
            verdict_timeout: RunTime::MAX,
            core_timeout: core.poll_timeout(),
            next_check_at: find_next_check(&profile, now),
            renewals: RenewalTracker::new(core.get_next_renewal_time(), renewal_interval),
            neighbours: Neighbours::new(world, profile.index, now),
            availability: Availability::new(profile.site, now),
            core,
            vehicle,
            profile,
        }
    }

    pub(super) fn suspend(&mut self, context: &mut WorkerContext, now: RunTime) {
        self.availability
            .stop_accounting(&mut context.recorder, now);
    }

    pub(super) fn resume(&mut self, now: RunTime) {
        self.availability = Availability::new(self.profile.site, now);
        self.next_check_at = now;
    }

    /// Returns the next datagram to send. After the last one, it reads the core's timeout.
    pub(super) fn poll_transmit(&mut self, context: &mut WorkerContext) -> Option<Transmit> {
        context.call_core(self.profile.site, || {
            let transmit = self.core.poll_transmit();
            if transmit.is_none() {
                self.core_timeout = self.core.poll_timeout();
            }
            transmit
        })
    }

    pub(super) fn poll_timeout(&self) -> RunTime {
        let core_timeout = self.profile.clock.find_true_time(self.core_timeout);
        core_timeout
            .min(self.next_check_at)
            .min(self.verdict_timeout)
            .min((self.vehicle.as_ref()).map_or(RunTime::MAX, |vehicle| vehicle.poll_timeout()))
    }

    pub(super) fn poll_renewal_timeout(&self) -> RunTime {
        self.profile
            .clock
            .find_true_time(self.core.poll_renewal_timeout())
    }

    pub(super) fn handle_timeout(&mut self, context: &mut WorkerContext, now: RunTime) {
        // After a suspend, the checks run before the core has seen that time has passed (R4).
        if self.next_check_at <= now {
            self.run_checks(context, now);
        } else if self.verdict_timeout <= now {
            self.update_verdicts(context, now, |_| true);
        }
        let reading = self.profile.read_clocks(context, now);
        if self.core_timeout <= reading.monotonic {
            context.call_core(self.profile.site, || self.core.handle_timeout(reading));
        }
        let (now, previews) = (reading.monotonic, self.previews.as_deref());
        self.storage.write_due_changes(now, &self.core, previews);
        if let Some(previews) = &mut self.previews {
            previews.send_due_request(now, &mut self.core);
        }
    }

    pub(super) fn handle_datagram(
        &mut self,
        context: &mut WorkerContext,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let reading = self.profile.read_clocks(context, now);
        if let Some(previews) = &mut self.previews
            && let Ok(message) = GatewayMessage::decode(datagram)
            && previews.has_request(message.get_request_id())
        {
            previews.handle_reply(reading.monotonic, &mut self.core, message);
            return previews.send_due_request(reading.monotonic, &mut self.core);
        }
        if let Err(error) = context.call_core(self.profile.site, || {
            self.core.handle_datagram(reading, source, datagram)
        }) {
            tracing::debug!(robot = self.profile.index, %source, %error, "datagram rejected");
        }
    }

    pub(super) fn handle_events(&mut self, context: &mut WorkerContext, now: RunTime) {
        let mut changed_handles = SmallVec::<[PeerHandle; 16]>::new();
        let mut has_lease_changed = false;
        while let Some(event) = context.call_core(self.profile.site, || self.core.poll_event()) {
            match event {
                Event::Renewed(renewal) => {
                    self.record_lease(context, now, &renewal);
                    self.record_renewal(context, now, &renewal);
                    has_lease_changed = true;
                }
                Event::LeaseWithdrawn => {
                    let index = self.profile.index;
                    if now < self.availability.normal_until
                        && context.fleet.eligibility.is_honest(index)
                    {
                        context
                            .history
                            .record_withdrawal(index, context.to_unix_us(now));
                    }
                    self.update_motion_mode(context, now);
                    self.availability.is_eligible &= context.fleet.eligibility.is_admitted(index);
                    has_lease_changed = true;
                }
                Event::EpochChanged(bundle) => self.storage.trust_bundle = bundle,
                Event::Peer(event) => changed_handles.push(event.handle),
                _ => tracing::debug!(robot = self.profile.index, at_s = now.as_seconds(), ?event),
            }
        }
        self.renewals
            .advance_schedule(self.core.get_next_renewal_time());
        if has_lease_changed || !changed_handles.is_empty() {
            self.update_verdicts(context, context.clock.now(), |handle| {
                has_lease_changed || changed_handles.contains(&handle)
            });
        }
    }

    fn update_verdicts(
        &mut self,
        context: &mut WorkerContext,
        now: RunTime,
        is_selected: impl Fn(PeerHandle) -> bool,
    ) {
        self.neighbours
            .update_verdicts(context, &self.profile, &self.core, now, is_selected);
        self.account_time(context, now);
        self.apply_verdicts(context, now);
    }

    /// Call it only when the time up to `now` is accounted for.
    fn apply_verdicts(&mut self, context: &WorkerContext, now: RunTime) -> VerdictSummary {
        let summary = self.neighbours.summarize_verdicts(context, now);
        self.availability.is_limited = summary.is_limited;
        self.availability.distrusts_neighbour = summary.distrusted_count > 0;
        self.verdict_timeout = summary.valid_until;
        summary
    }

    fn account_time(&mut self, context: &mut WorkerContext, now: RunTime) {
        self.availability.is_proxied = self.vehicle.is_some();
        let period = self.availability.account_time(&mut context.recorder, now);
        let period_us = context.to_unix_us(period.start)..context.to_unix_us(period.end);
        context
            .history
            .record_normal_mode(self.profile.index, period_us);
    }

    fn run_checks(&mut self, context: &mut WorkerContext, now: RunTime) {
        context
            .recorder
            .record_check_lag(self.profile.site, now.duration_since(self.next_check_at));
        self.next_check_at = find_next_check(&self.profile, now);
        self.update_motion_mode(context, now);
        self.record_missing_renewals(context, now);
        self.availability.is_eligible = self.vehicle.is_none()
            && context
                .fleet
                .eligibility
                .is_eligible(self.profile.index, now);
        self.availability.is_slowed_by_neighbour =
            self.neighbours
                .check_surroundings(context, &self.profile, &mut self.core, now);
        let VerdictSummary {
            trusted_count,
            distrusted_count,
            ..
        } = self.apply_verdicts(context, now);
        if self.availability.is_eligible {
            let (recorder, site) = (&mut context.recorder, self.profile.site);
            recorder.add_count(
                site,
                Counter::SettledChecks,
                trusted_count + distrusted_count,
            );
            recorder.add_count(site, Counter::DistrustingChecks, distrusted_count);
        }

        let uptime = now.duration_since(self.booted_at);
        if uptime < BootCurve::LENGTH && context.fleet.eligibility.is_admitted(self.profile.index) {
            let (trusted_count, neighbour_count) = self.neighbours.count_trusted(context, now);
            let measurements = &mut context.recorder.measurements;
            measurements.boot_to_lease.record(
                uptime,
                (now < self.availability.normal_until).into(),
                1,
            );
            measurements
                .boot_to_trust
                .record(uptime, trusted_count, neighbour_count);
        }
    }

    fn update_motion_mode(&mut self, context: &mut WorkerContext, now: RunTime) {
        self.account_time(context, now);
        let monotonic = self.profile.read_clocks(context, now).monotonic;
        let mode = context.call_core(self.profile.site, || self.core.get_motion_mode(monotonic));
        self.availability.normal_until = match mode {
            MotionMode::Normal { valid_until } => self.profile.clock.find_true_time(valid_until),
            MotionMode::Conservative { .. } => RunTime::MIN,
        };
        if context.fleet.options.infers_admission {
            let has_no_grant = matches!(
                mode,
                MotionMode::Conservative {
                    reason: ConservativeReason::NoGrant,
                    ..
                }
            );
            if has_no_grant == context.fleet.eligibility.is_admitted(self.profile.index) {
                context
                    .fleet
                    .eligibility
                    .set_admitted_since(self.profile.index, (!has_no_grant).then_some(now));
            }
        }
    }

    fn record_missing_renewals(&mut self, context: &mut WorkerContext, now: RunTime) {
        let monotonic = self.profile.read_clocks(context, now).monotonic;
        while let Some(scheduled_at) = self.renewals.take_missing(monotonic) {
            self.record_renewal_latency(
                context,
                self.profile.clock.find_true_time(scheduled_at),
                now,
                None,
            );
        }
    }

    fn record_renewal(
        &mut self,
        context: &mut WorkerContext,
        received_at: RunTime,
        renewal: &Renewal,
    ) {
        // The clock is read again, so that the latency includes the verification itself.
        let verified_at = context.clock.now();
        context
            .recorder
            .add_count(self.profile.site, Counter::Renewals, 1);
        self.record_missing_renewals(context, received_at);
        self.update_motion_mode(context, verified_at);
        if let Some(scheduled_at) = self.renewals.take_due(renewal.verified_at) {
            let scheduled_at = self.profile.clock.find_true_time(scheduled_at);
            let start =
                scheduled_at.min(context.convert_replica_time(renewal.issue_time, verified_at));
            self.record_renewal_latency(
                context,
                scheduled_at,
                verified_at,
                Some(verified_at.duration_since(start)),
            );
        }
    }

    fn record_renewal_latency(
        &self,
        context: &mut WorkerContext,
        scheduled_at: RunTime,
        now: RunTime,
        sample: Option<Duration>,
    ) {
        context
            .recorder
            .add_count(self.profile.site, Counter::DueRenewals, 1);
        if context
            .fleet
            .eligibility
            .stays_eligible(self.profile.index, scheduled_at..now)
        {
            context.recorder.record_latency(
                self.profile.site,
                Latency::Renewal,
                scheduled_at,
                sample,
            );
        }
    }

    fn record_lease(&self, context: &mut WorkerContext, now: RunTime, renewal: &Renewal) {
        let renewal_context = RenewalContext {
            robot: self.profile.index,
            site: self.profile.site as u32,
            accepted_at_us: context.to_unix_us(now),
            robot_clock_us: self.profile.read_clocks(context, now).wall.0,
            valid_until_us: context
                .to_unix_us(self.profile.clock.find_true_time(renewal.valid_until)),
        };
        qlease_observer::record_lease(&mut context.history, &self.core, renewal, renewal_context);
    }
}

/// Returns the robot's first check time after `now`. Checks that were missed are not made up for.
fn find_next_check(profile: &RobotProfile, now: RunTime) -> RunTime {
    let phase_us = i64::from(profile.index) * CHECK_PHASE_STEP_US;
    RunTime(now.0 + CHECK_INTERVAL_US - (now.0 - phase_us).rem_euclid(CHECK_INTERVAL_US))
}
