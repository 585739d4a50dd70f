//! Advisory robot status, described in `docs/protocol/gateway.md`.
//!
//! Robots report to their gateway, and operators read the reports from the gateways. Nothing here
//! reaches a replica or changes a lease or a verdict.

mod limited_time;
mod mode;
mod reason;

use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

pub use self::limited_time::{
    BATCH_ENTRY_COUNT_MAX, ENTRY_DURATION_MAX_MS, LimitCause, LimitedTimeBatch, LimitedTimeEntry,
    LimitedTimeQuery, LimitedTimeTotals,
};
pub use self::mode::{ReportedMode, merge_reports};
pub use self::reason::{ConservativeReason, SlowdownReason, SurroundingsReason};
use crate::{RobotId, SiteVersion};

/// The interval between a robot's reports while its motion mode stays the same.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// A robot counts as silent after this long without a report, which allows for two lost reports.
pub const REPORT_AGE_MAX: Duration = Duration::from_secs(35);

/// The largest encoded [`SiteStatusRequest`] in bytes.
pub const SITE_STATUS_REQUEST_SIZE_MAX: usize = 128;

/// The largest encoded [`SiteStatusResponse`] in bytes: 250,000 robots with the longest IDs.
pub const SITE_STATUS_RESPONSE_SIZE_MAX: usize = 24 << 20;

/// What a robot says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RobotStatus {
    /// Why the robot keeps to the conservative speed, or `None` at full speed.
    pub conservative_reason: Option<SlowdownReason>,
    /// How long the robot had been in that mode when it sent the report.
    pub mode_duration_ms: u64,
    /// The version of the robot's newest lease.
    pub site_version: Option<SiteVersion>,
}

/// One status report. The robot's session authenticates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The content.
    pub status: RobotStatus,
    /// Whether the robot enforces no speed limit. `status` is then the one that it would have.
    pub is_observe_only: bool,
}

/// A robot's latest report to one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReportedStatus {
    /// The time since the gateway received the report.
    pub age_ms: u64,
    /// The report's content.
    pub status: RobotStatus,
    /// Whether the robot enforces no speed limit. `status` is then the one that it would have.
    pub is_observe_only: bool,
    /// Whether several processes have used the robot's key at once in the last five minutes.
    pub is_key_cloned: bool,
}

impl ReportedStatus {
    /// Returns whether the report is older than [`REPORT_AGE_MAX`].
    pub fn is_stale(&self) -> bool {
        Duration::from_millis(self.age_ms) > REPORT_AGE_MAX
    }
}

/// The only message from an operator client on a connection to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteStatusRequest {
    /// The one robot of interest, or `None` for all.
    pub robot: Option<RobotId>,
}

/// A gateway's answer to a [`SiteStatusRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteStatusResponse {
    /// The version that the gateway serves, or `None` if it has no fresh certificate.
    pub site_version: Option<SiteVersion>,
    /// The latest report of each requested robot, or `None` unless the replicas have confirmed that
    /// the client's key is an operator's or that of a gateway of the site.
    pub robots: Option<Vec<(RobotId, ReportedStatus)>>,
}
