//! Runs and records a planner's checks of its surroundings and detections.

use qlease_core::{MonotonicTime, RobotId};

use super::Agent;
use crate::daemon::latest_check::Check;
use crate::daemon::limit_causes::find_first_reason;
use crate::detections::{DetectionResult, ScanRequest};
use crate::protocol::{RequestError, Update};
use crate::surroundings::{CheckContext, Surroundings, validate_arguments};

impl Agent {
    /// Gives the robot core the result that the latest check has in `state`.
    pub(super) fn count_limited_time(&mut self, now: MonotonicTime, state: &Update) {
        let context = CheckContext {
            now,
            own_id: &self.robot_id,
            conservative_speed_m_s: self.conservative_speed_m_s,
            motion: state.motion,
            zones: state.zones.as_ref().expect("the whole state has the zones"),
        };
        let (zone, reason) = self.latest_check.compute_result(&context, &state.peers);
        self.robot.set_check_result(now, zone, reason);
    }

    /// Adds the well-formed `neighbours` of a rejected check to the contact report, and marks that
    /// as incomplete, because the client may have discarded others.
    pub(in crate::daemon) fn record_rejected_neighbours<'a>(
        &mut self,
        neighbours: impl Iterator<Item = &'a RobotId>,
    ) {
        self.robot.record_contact_gap();
        neighbours.for_each(|robot_id| self.robot.record_unlocated_contact(robot_id));
    }

    /// Notes the `result` of `check`, which is `None` if the request was invalid.
    pub(in crate::daemon) fn record_check(
        &mut self,
        now: MonotonicTime,
        result: Option<&Surroundings>,
        check: Check,
    ) {
        self.tracker.limit_causes.record_check(now, result);
        let check = result.map_or(Check::INVALID, |_| check);
        self.latest_check.record_check(now, check);
    }

    pub(in crate::daemon) fn check_surroundings(
        &mut self,
        now: MonotonicTime,
        own_id: &RobotId,
        zone: &str,
        neighbours: &[Option<RobotId>],
        approaching: &[RobotId],
    ) -> Result<Surroundings, RequestError> {
        validate_arguments(zone, neighbours.len() + approaching.len())
            .inspect_err(|_| self.record_rejected_neighbours(neighbours.iter().flatten()))?;
        let is_peer = |robot_id: &&RobotId| *robot_id != own_id;
        self.tracker.update_contacts(
            &mut self.robot,
            now,
            neighbours.iter().flatten().filter(is_peer),
            approaching.iter().filter(is_peer),
        );
        let peers = self.tracker.build_states(&self.robot, now);
        let neighbours =
            Vec::from_iter(neighbours.iter().map(|id| id.as_ref().map(RobotId::as_str)));
        let context = CheckContext {
            now,
            own_id,
            conservative_speed_m_s: self.conservative_speed_m_s,
            motion: self.get_motion(now),
            zones: &self.build_zone_state(now),
        };
        context
            .check_surroundings(zone, &neighbours, |robot_id| peers.get(robot_id))
            .inspect_err(|_| self.zone_names.request_refresh(now))
    }

    pub(in crate::daemon) fn check_detections(
        &mut self,
        now: MonotonicTime,
        own_id: &RobotId,
        request: &ScanRequest,
    ) -> Result<DetectionResult, RequestError> {
        let scan = request
            .validate(&self.scans.state.settings)
            .inspect_err(|_| self.record_invalid_scan(now))?;
        let peers = self.tracker.build_states(&self.robot, now);
        let context = CheckContext {
            now,
            own_id,
            conservative_speed_m_s: self.conservative_speed_m_s,
            motion: self.get_motion(now),
            zones: &self.build_zone_state(now),
        };
        let result = context.check_detections(
            &mut self.scans.matcher,
            &self.scans.state,
            (request, &scan),
            peers.iter(),
            Vec::new(),
        );
        let zones = context.find_scan_zones(&self.scans.state, request, &scan);
        let zone = zones.ok().and_then(|zones| zones.ok()?.iter().next());
        // The pose is sent even if the zone is unknown, so that only this robot is slowed.
        let result = result.inspect_err(|_| {
            self.record_invalid_scan(now);
            self.robot.set_pose(now, scan.get_time(), scan.get_pose());
            self.zone_names.request_refresh(now);
        })?;
        self.tracker
            .record_scan(&mut self.robot, now, &scan, &result.matches, result.reason);
        self.scans.record_result(now, &scan, &result);
        let untrusted = result.matches.iter().filter(|entry| entry.is_limiting);
        let reason = find_first_reason(
            result.reason,
            untrusted.map(|entry| entry.robot_id.as_ref()),
        );
        // Equipment has no zones, and no speed to limit.
        let has_zones = self
            .robot
            .get_grant()
            .is_some_and(|grant| !grant.zones.is_empty());
        self.latest_check
            .record_check(now, Check::Finished((zone, reason.filter(|_| has_zones))));
        if self.reporter.is_observe_only {
            self.scans.log_observations(now);
        }
        Ok(result)
    }

    fn record_invalid_scan(&mut self, now: MonotonicTime) {
        self.robot.record_contact_gap();
        self.tracker.limit_causes.record_check(now, None);
        self.latest_check.record_check(now, Check::INVALID);
    }
}
