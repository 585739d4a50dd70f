//! What the agent does with each scan besides checking it: the pose for peers, the contact report, and
//! the measurements that show whether the robot's sensors suffice.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::floor_plan::convert_to_mm;
use qlease_core::site_map::SiteMap;
use qlease_core::{Digest, MonotonicTime, SitePolicy};
use qlease_detection::{DetectionSettings, Matcher, SCAN_AGE_MAX, Scan};
use qlease_robot::Robot;

use super::ContactTracker;
use crate::detections::{DetectionResult, DetectionState, IndexedMap, Match};
use crate::protocol::{DetectionStatus, LimitReason, NeighbourReason};

/// A lost pose leaves a robot unmatched for less than this. Status reports ignore such limits.
const UNMATCHED_DURATION_MIN: Duration = Duration::from_millis(600);
/// The least time between two changes of the gateway for an unmatched robot, which may be an impostor.
/// An honest gateway makes a robot match in half of it.
const GATEWAY_CHANGE_INTERVAL: Duration = Duration::from_secs(3);
/// How often an observe-only agent logs its measurements.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

impl ContactTracker {
    /// Applies one call of `check_detections`, whose result has `matches` and `reason`.
    pub fn record_scan(
        &mut self,
        robot: &mut Robot,
        now: MonotonicTime,
        scan: &Scan,
        matches: &[Match],
        reason: Option<LimitReason>,
    ) {
        robot.set_pose(now, scan.get_time(), scan.get_pose());
        for (detection, entry) in scan.get_detections().iter().zip(matches) {
            if let Some(robot_id) = entry.robot_id.as_ref().filter(|_| scan.is_near(detection)) {
                robot.record_unlocated_contact(robot_id);
            }
        }
        let untrusted_ids = matches
            .iter()
            .filter(|entry| entry.is_limiting)
            .map(|entry| entry.robot_id.as_ref());
        let has_unmatched = untrusted_ids.clone().any(|robot_id| robot_id.is_none());
        self.unmatched_since = has_unmatched.then(|| self.unmatched_since.unwrap_or(now));
        let is_lasting = self
            .unmatched_since
            .is_some_and(|since| since + UNMATCHED_DURATION_MIN <= now);
        if is_lasting && self.gateway_changed_at + GATEWAY_CHANGE_INTERVAL <= now {
            self.gateway_changed_at = now;
            robot.try_next_gateway(now);
        }
        // Without a lease the core reports the reason. Equipment has no zones, and no speed to limit.
        let is_relevant = robot.get_motion_mode(now).is_normal()
            && robot
                .get_grant()
                .is_some_and(|grant| !grant.zones.is_empty());
        let unmatched = scan
            .get_detections()
            .iter()
            .zip(matches)
            .filter(|(_, entry)| {
                is_relevant && is_lasting && entry.is_limiting && entry.robot_id.is_none()
            });
        robot.set_unmatched_detections(
            unmatched.map(|(detection, _)| convert_to_mm(scan.locate_detection(detection))),
        );
        let untrusted_ids =
            untrusted_ids.filter(|robot_id| is_relevant && (robot_id.is_some() || is_lasting));
        self.limit_causes
            .record_result(now, reason.filter(|_| is_relevant), untrusted_ids);
    }
}

/// The agent's own matcher, its inputs and its totals.
#[derive(Default)]
pub(super) struct ScanState {
    /// As in the robot's file.
    pub(super) settings: DetectionSettings,
    pub(super) state: DetectionState,
    pub(super) matcher: Matcher,
    totals: DetectionStatus,
    /// The time of the last check, and whether it had a cause for a limit.
    last_check: Option<(MonotonicTime, bool)>,
    checked_duration: Duration,
    limited_duration: Duration,
    logged_at: MonotonicTime,
}

impl ScanState {
    /// Derives [`Self::state`] from the settings, the site's `policy` and the `map` that it names.
    pub(super) fn apply_policy(
        &mut self,
        policy: &SitePolicy,
        map: Option<&(Digest, Arc<SiteMap>)>,
    ) {
        self.matcher.enable_measurement();
        self.state.settings.clone_from(&self.settings);
        self.state.settings.separation_m = self.settings.select_separation_m(policy);
        if self.state.map.as_ref().map(|map| map.hash) != map.map(|(hash, _)| *hash) {
            self.state.map = map
                .and_then(|(_, map)| IndexedMap::new(SiteMap::clone(map)).ok())
                .map(Arc::new);
        }
    }

    pub(super) fn record_result(
        &mut self,
        now: MonotonicTime,
        scan: &Scan,
        result: &DetectionResult,
    ) {
        let is_limited =
            result.reason.is_some() || result.matches.iter().any(|entry| entry.is_limiting);
        if let Some((time, was_limited)) = self.last_check.replace((now, is_limited)) {
            let duration = now.saturating_duration_since(time).min(SCAN_AGE_MAX);
            self.checked_duration += duration;
            self.limited_duration += duration * u32::from(was_limited);
        }
        let totals = &mut self.totals;
        totals.scan_count += 1;
        totals.stale_scan_count += u64::from(result.reason == Some(LimitReason::StaleScan));
        for (detection, entry) in scan.get_detections().iter().zip(&result.matches) {
            totals.neighbour_count +=
                u64::from(detection.class.is_robot() && scan.is_near(detection));
            totals.unmatched_count += u64::from(entry.reason == Some(NeighbourReason::Unmatched));
        }
    }

    /// Returns the measurements, once there has been a scan.
    pub(super) fn build_status(&self) -> Option<DetectionStatus> {
        let errors = self.matcher.get_position_errors();
        self.last_check.map(|_| DetectionStatus {
            limited_percent: 100.0 * self.limited_duration.as_secs_f64()
                / self.checked_duration.as_secs_f64().max(1e-6),
            pose_count: errors.pose_count,
            measured_sigma_m: errors.compute_measured_sigma_m(),
            declared_sigma_m: errors.compute_declared_sigma_m(),
            time_error_ms: errors.compute_time_error_s() * 1000.0,
            separation_m: self.state.settings.separation_m,
            ..self.totals
        })
    }

    /// Logs the measurements if that is due.
    pub(super) fn log_observations(&mut self, now: MonotonicTime) {
        if self.logged_at + LOG_INTERVAL <= now
            && self.checked_duration >= LOG_INTERVAL / 6
            && let Some(status) = self.build_status()
        {
            self.logged_at = now;
            tracing::info!(
                "observe-only: {}; {}",
                status.describe_limits(),
                status.describe_errors()
            );
        }
    }
}
