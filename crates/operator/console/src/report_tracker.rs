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

#[cfg(test)]
mod tests {
    use qlease_core::status::{ConservativeReason, ReportedStatus, SlowdownReason};

    use super::*;

    #[test]
    fn earlier_slowdown_does_not_return_when_the_newer_report_is_unavailable() {
        let (mut tracker, start_time) = (ReportTracker::default(), Instant::now());
        let mut is_kept = |poll_time_s, age_ms, conservative_reason| {
            let status = RobotStatus {
                conservative_reason,
                mode_duration_ms: 0,
                site_version: None,
            };
            let mut site = SiteStatus::default();
            site.robots.insert(
                "a".parse().unwrap(),
                ReportedStatus {
                    age_ms,
                    status,
                    is_observe_only: false,
                    is_key_cloned: false,
                },
            );
            tracker.remove_superseded_reports(
                &mut site,
                start_time + Duration::from_secs(poll_time_s),
            );
            !site.robots.is_empty()
        };
        let reason = Some(SlowdownReason::Renewal(ConservativeReason::NoQuorum));
        assert!(is_kept(0, 1000, None));
        assert!(is_kept(2, 3050, None));
        assert!(!is_kept(4, 8000, reason));
        assert!(is_kept(6, 500, reason));
    }
}
