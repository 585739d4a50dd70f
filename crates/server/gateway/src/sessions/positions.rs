//! Lists the robots' last positions and unmatched detections for operators.

use std::time::Duration;

use qlease_core::floor_plan::{PositionMm, ReportedPosition, UNMATCHED_COUNT_MAX, convert_to_mm};
use qlease_core::{MonotonicTime, RobotId};
use smallvec::SmallVec;

use super::SessionTable;
use super::session::Session;
use crate::catalog::Site;

/// An older position is not listed. A revoked robot's stays at where it lost its grant.
const POSITION_AGE_MAX: Duration = Duration::from_secs(600);
/// A robot repeats its unmatched detections in each scheduled sync, so this allows for a lost one.
const UNMATCHED_AGE_MAX: Duration = Duration::from_millis(2200);

/// The unmatched detections of the latest sync that had any.
#[derive(Debug, Default)]
pub(super) struct UnmatchedDetections {
    arrival_time: MonotonicTime,
    positions_mm: SmallVec<[PositionMm; 2]>,
}

impl UnmatchedDetections {
    pub(super) fn record_position(&mut self, now: MonotonicTime, position_mm: PositionMm) {
        if std::mem::replace(&mut self.arrival_time, now) != now {
            self.positions_mm.clear();
        }
        if self.positions_mm.len() < UNMATCHED_COUNT_MAX {
            self.positions_mm.push(position_mm);
        }
    }

    fn list_positions(&self, now: MonotonicTime) -> Vec<PositionMm> {
        match now < self.arrival_time + UNMATCHED_AGE_MAX {
            true => self.positions_mm.to_vec(),
            false => Vec::new(),
        }
    }
}

impl SessionTable {
    /// Returns each robot's last position. It omits one from a replaced key.
    pub(crate) fn list_positions(
        &self,
        now: MonotonicTime,
        site: &Site,
    ) -> Vec<(RobotId, ReportedPosition)> {
        let convert_session = |session: &mut Session| {
            session.check_grant(site).ok()?;
            let path = session.path.or(session.removed_path)?;
            let (map, start_time) = path.get_origin();
            let age = now.saturating_duration_since(start_time);
            (age <= POSITION_AGE_MAX).then(|| {
                let position = ReportedPosition {
                    age_ms: age.as_millis() as u32,
                    map,
                    position_mm: convert_to_mm(path.get_position_m().map(f64::from)),
                    unmatched_mm: session.unmatched.list_positions(now),
                };
                (session.robot.clone(), position)
            })
        };
        self.map_sessions(convert_session).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unmatched_detections_are_bounded_replaced_and_expire() {
        let (mut detections, now) = (UnmatchedDetections::default(), MonotonicTime(10_000_000));
        for x in 0..100 {
            detections.record_position(now, [x, 0]);
        }
        assert_eq!(detections.list_positions(now).len(), UNMATCHED_COUNT_MAX);
        let now = now + Duration::from_millis(500);
        detections.record_position(now, [7, 8]);
        assert_eq!(detections.list_positions(now), [[7, 8]]);
        let expiry = now + UNMATCHED_AGE_MAX;
        assert!(detections.list_positions(expiry).is_empty());
    }
}
