//! The planner of a robot that has positions. At each check it passes its pose and its anonymous
//! detections to the agent's code, and compares the result with the truth.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_agent::protocol::{Match, NeighbourReason};
use qlease_agent::{ContactTracker, match_detections};
use qlease_checker::{MatchObservation, TrustObservation};
use qlease_core::{MonotonicTime, RobotId};
use qlease_detection::{DetectionSettings, Matcher, SCAN_AGE_MAX, Scan, Vector};
use qlease_robot::{Robot, Verdict};

use super::contact::{GRACE_PERIOD, VerdictSummary, import_pair_key, record_trust_latency};
use super::context::WorkerContext;
use super::robot::RobotProfile;
use super::sensors::{Body, Sensors};
use crate::metrics::{Counter, Latency};
use crate::scenario::Motion;
use crate::time::RunTime;
use crate::world::{RobotIndex, World};

/// A robot that has not been detected nearby for this long begins a new contact.
const CONTACT_GAP_MAX: Duration = Duration::from_secs(2);
/// Cached pair keys are imported this often, for the robots that can be introduced before the next time.
const IMPORT_INTERVAL: Duration = Duration::from_secs(1);
const IMPORT_RADIUS_M: f64 = 32.0;

pub(super) struct Detector {
    motion: Motion,
    settings: DetectionSettings,
    sensors: Sensors,
    matcher: Matcher,
    scanned_at: RunTime,
    /// By the robot that was truly detected.
    contacts: BTreeMap<RobotIndex, Contact>,
    /// The trusting verdicts of the last scan, by the robot that was matched.
    verdicts: Vec<TrustObservation>,
    imported_peers: BTreeSet<RobotIndex>,
    import_at: RunTime,
}

struct Contact {
    near_since: RunTime,
    detected_at: RunTime,
    trusted_until: Option<RunTime>,
    awaits_first_trust: bool,
    /// Since when the robot has been trusted although it is an impostor.
    deceives_since: Option<RunTime>,
}

impl Detector {
    pub(super) fn new(world: &World, motion: &Motion, robot: RobotIndex, now: RunTime) -> Self {
        Self {
            motion: motion.clone(),
            settings: motion.create_settings(),
            sensors: Sensors::new(world.create_noise_stream(robot, now)),
            matcher: Matcher::default(),
            scanned_at: now,
            contacts: BTreeMap::new(),
            verdicts: Vec::new(),
            imported_peers: BTreeSet::new(),
            import_at: now,
        }
    }

    /// Scans at `now` and checks the result, like one call of `check_detections`.
    pub(super) fn check_detections(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        (core, tracker): (&mut Robot, &mut ContactTracker),
        now: RunTime,
    ) {
        let fleet = context.fleet.clone();
        let world = &fleet.world;
        self.end_scan(context, profile, now);
        if !world.get_trajectories(profile.site).covers_time(now) {
            return;
        }
        self.import_pair_keys(context, profile, core, now);
        if world.is_proxied(profile.index) {
            return;
        }
        let monotonic = profile.read_clocks(context, now).monotonic;
        let measurement = self.sensors.measure_scene(
            (world, &self.motion, &self.settings),
            profile.index,
            now,
            |robot| predict_position(core, &fleet.directory.get_entry(robot).robot_id, monotonic),
        );
        let (scan, matches) = context.call_core(profile.site, || {
            let scan = Scan::new(
                monotonic,
                &measurement.pose,
                &measurement.detections,
                &self.settings,
            )
            .expect("the scenario's errors were validated");
            let peers = core
                .iter_located_peers()
                .map(|(handle, robot_id, pose)| ((robot_id, handle), *pose));
            let matches = match_detections(
                &mut self.matcher,
                monotonic,
                &scan,
                &self.settings,
                peers,
                |robot_id, handle, _| {
                    // The simulator has no true position of a real robot that joins its site.
                    let peer = world
                        .find_robot(profile.site, robot_id)
                        .ok_or(NeighbourReason::Unmatched)?;
                    let (zone, _) = world.locate_robot(peer, now);
                    match core.check_peer(monotonic, handle, zone) {
                        Verdict::Trusted { valid_until } => {
                            Ok(valid_until.min(monotonic + SCAN_AGE_MAX))
                        }
                        Verdict::Untrusted(reason) => Err(NeighbourReason::Verdict(reason)),
                    }
                },
            );
            tracker.record_scan(core, monotonic, &scan, &matches, None);
            (scan, matches)
        });
        context
            .recorder
            .add_count(profile.site, Counter::PeerChecks, matches.len() as u64);
        for ((entry, body), detection) in matches
            .iter()
            .zip(&measurement.bodies)
            .zip(&measurement.detections)
        {
            let trusted_until = self.record_match(context, profile, entry, body);
            if scan.is_near(detection) {
                self.update_contact(context, profile, body.robot, trusted_until);
            }
        }
    }

    pub(super) fn summarize_verdicts(
        &self,
        context: &WorkerContext,
        now: RunTime,
    ) -> VerdictSummary {
        let contacts = self
            .contacts
            .iter()
            .filter(|(_, contact)| contact.detected_at == self.scanned_at);
        let verdicts = contacts.map(|(&robot, contact)| {
            (
                robot,
                contact.near_since + GRACE_PERIOD,
                contact.trusted_until.filter(|&deadline| now < deadline),
            )
        });
        VerdictSummary::new(context, now, verdicts)
    }

    /// Records that the last scan's verdicts applied until `now`, and ends the contacts that have left.
    fn end_scan(&mut self, context: &mut WorkerContext, profile: &RobotProfile, now: RunTime) {
        self.scanned_at = now;
        for mut verdict in self.verdicts.drain(..) {
            verdict.checked_at_us = verdict.valid_until_us.min(context.to_unix_us(now));
            context.history.record_trust(&verdict);
        }
        self.contacts.retain(|&robot, contact| {
            let has_ended = contact.detected_at + CONTACT_GAP_MAX < now;
            if has_ended
                && contact.awaits_first_trust
                && contact.near_since + GRACE_PERIOD <= contact.detected_at
            {
                record_trust_latency(context, profile, robot, contact.near_since..now, None);
            }
            !has_ended
        });
    }

    /// Gives the checker a trusting `entry` for `body`, and returns its deadline.
    fn record_match(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        entry: &Match,
        body: &Body,
    ) -> Option<RunTime> {
        let (world, now) = (&context.fleet.world, self.scanned_at);
        let target = world.find_robot(
            profile.site,
            entry.robot_id.as_ref().filter(|_| entry.reason.is_none())?,
        )?;
        let valid_until = profile.clock.find_true_time(entry.valid_until);
        if context.fleet.eligibility.is_honest(profile.index) {
            let trust = TrustObservation {
                observer: profile.index,
                target,
                site: profile.site as u32,
                zone: world.locate_robot(target, now).0.0,
                checked_at_us: context.to_unix_us(now),
                valid_until_us: context.to_unix_us(valid_until),
            };
            let (position, _) = world
                .get_trajectories(profile.site)
                .locate_robot(target, now);
            let observation = MatchObservation {
                trust,
                detected_robot: body.robot,
                distance_m: (position - body.position).compute_length(),
                separation_m: self.settings.separation_m,
                has_true_bounds: self.motion.has_true_bounds(),
            };
            context.history.record_match(&observation);
            self.verdicts.push(trust);
        }
        Some(valid_until)
    }

    fn update_contact(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        robot: RobotIndex,
        trusted_until: Option<RunTime>,
    ) {
        let (now, site) = (self.scanned_at, profile.site);
        let contact = self.contacts.entry(robot).or_insert(Contact {
            near_since: now,
            detected_at: now,
            trusted_until,
            awaits_first_trust: true,
            deceives_since: None,
        });
        let is_consecutive = now < contact.detected_at + SCAN_AGE_MAX;
        (contact.detected_at, contact.trusted_until) = (now, trusted_until);
        if trusted_until.is_some() && std::mem::take(&mut contact.awaits_first_trust) {
            let latency = now.duration_since(contact.near_since);
            record_trust_latency(
                context,
                profile,
                robot,
                contact.near_since..now,
                Some(latency),
            );
        }
        let world = &context.fleet.world;
        if world.find_attack(robot, now).is_some()
            && context.fleet.eligibility.is_admitted(profile.index)
        {
            let earlier_start = contact.deceives_since.filter(|_| is_consecutive);
            contact.deceives_since = trusted_until.map(|_| earlier_start.unwrap_or(now));
            context
                .recorder
                .add_count(site, Counter::ImpostorDetections, 1);
            if let Some(start) = contact.deceives_since {
                // A verdict applies until the next scan.
                let duration = now.duration_since(start) + Duration::from_millis(100);
                context
                    .recorder
                    .record_latency(site, Latency::ImpostorTrust, now, Some(duration));
            }
        }
    }

    fn import_pair_keys(
        &mut self,
        context: &mut WorkerContext,
        profile: &RobotProfile,
        core: &mut Robot,
        now: RunTime,
    ) {
        if now < self.import_at {
            return;
        }
        self.import_at = now + IMPORT_INTERVAL;
        let fleet = context.fleet.clone();
        let trajectories = fleet.world.get_trajectories(profile.site);
        let (position, _) = trajectories.locate_robot(profile.index, now);
        for (peer, _) in trajectories.find_robots(position, IMPORT_RADIUS_M, now) {
            if peer != profile.index && self.imported_peers.insert(peer) {
                import_pair_key(context, profile, core, peer, 0);
            }
        }
    }
}

/// Extrapolates the newest pose that `core` has of `robot_id`.
fn predict_position(core: &Robot, robot_id: &RobotId, now: MonotonicTime) -> Option<Vector> {
    let (_, _, pose) = core
        .iter_located_peers()
        .find(|(_, id, _)| *id == robot_id)?;
    let age = (now.saturating_duration_since(pose.earliest_time)
        + now.saturating_duration_since(pose.latest_time))
        / 2;
    let values = pose.pose.decode();
    Some(Vector::from(values.position_m) + Vector::from(values.velocity_m_s) * age.as_secs_f64())
}
