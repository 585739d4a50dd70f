//! Keeps a robot's older report from becoming current again when the gateway with the newer one
//! stops answering.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use qlease_client::SiteStatus;
use qlease_core::RobotId;
use qlease_core::status::{REPORT_AGE_MAX, RobotStatus};

/// The newest report of each robot in any poll, with the time at which it becomes stale.
#[derive(Debug, Default)]
pub(crate) struct ReportTracker(BTreeMap<RobotId, (RobotStatus, Instant)>);

impl ReportTracker {
    pub(crate) fn remove_superseded_reports(&mut self, site: &mut SiteStatus, poll_time: Instant) {
        self.0.retain(|_, (_, expiry)| *expiry > poll_time);
        site.robots.retain(|robot, report| {
            let expiry =
                poll_time + REPORT_AGE_MAX.saturating_sub(Duration::from_millis(report.age_ms));
            let newest = self
                .0
                .entry(robot.clone())
                .or_insert((report.status, expiry));
            if expiry > newest.1 {
                *newest = (report.status, expiry);
            }
            newest.0 == report.status
        });
    }
}
