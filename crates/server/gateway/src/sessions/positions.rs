//! Lists the robots' last positions and unmatched detections for operators.

use std::time::Duration;

use qlease_core::floor_plan::{ReportedPosition, convert_to_mm};
use qlease_core::{MonotonicTime, RobotId};

use super::SessionTable;
use super::session::Session;
use crate::catalog::Site;

/// An older position is not listed. A revoked robot's stays at where it lost its grant.
const POSITION_AGE_MAX: Duration = Duration::from_secs(600);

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
