//! How the console and the gateways' metrics derive a robot's mode from the reports on all gateways.
//!
//! `is_complete` means that every gateway of the site has given its reports.

use alloc::collections::BTreeMap;
use core::time::Duration;

use serde::{Deserialize, Serialize};

use super::{REPORT_INTERVAL, ReportedStatus};
use crate::RobotId;

/// How late a periodic report may arrive before it counts as overdue.
const REPORT_DELAY_MAX: Duration = Duration::from_secs(1);

/// What the gateways' reports say about a robot's motion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReportedMode {
    /// It recently reported full speed.
    Normal,
    /// It recently reported the conservative speed, for lack of a lease or because of its surroundings.
    Conservative,
    /// It recently reported that it limits its speed in neither mode.
    NotEnforcing,
    /// It is active and every gateway answers, but none has a recent report.
    Silent,
    /// There is no recent report, and a running robot need not have one: a gateway does not answer,
    /// or the robot has no grant, without which it cannot start to report.
    Unknown,
}

impl ReportedMode {
    /// Returns the mode of a robot whose newest report is `report`.
    pub fn from_report(
        report: Option<&ReportedStatus>,
        has_grant: bool,
        is_complete: bool,
    ) -> Self {
        match report.filter(|report| report.is_current(is_complete)) {
            Some(report) if report.is_observe_only => Self::NotEnforcing,
            Some(report) if report.status.conservative_reason.is_some() => Self::Conservative,
            // A report of normal mode dates from before the robot lost its grant.
            _ if !has_grant => Self::Unknown,
            Some(_) => Self::Normal,
            None if is_complete => Self::Silent,
            None => Self::Unknown,
        }
    }
}

impl ReportedStatus {
    /// Returns false if the report is stale, or its successor is overdue and may be on a gateway that
    /// does not answer.
    pub fn is_current(&self, is_complete: bool) -> bool {
        let is_overdue = Duration::from_millis(self.age_ms) > REPORT_INTERVAL + REPORT_DELAY_MAX;
        !self.is_stale() && (!is_overdue || is_complete)
    }
}

/// Adds `reports` to `newest_reports`, which keeps the newest of each robot.
pub fn merge_reports(
    newest_reports: &mut BTreeMap<RobotId, ReportedStatus>,
    reports: impl IntoIterator<Item = (RobotId, ReportedStatus)>,
) {
    for (robot, report) in reports {
        let newest = newest_reports.entry(robot).or_insert(report);
        // A faulty gateway must not hide a clone with a newer report.
        let is_key_cloned = newest.is_key_cloned || report.is_key_cloned;
        if report.age_ms < newest.age_ms {
            *newest = report;
        }
        newest.is_key_cloned = is_key_cloned;
    }
}
