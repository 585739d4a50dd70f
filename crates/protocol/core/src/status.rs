//! Advisory robot status and peer addresses, specified in `docs/protocol/gateway.md`.
//!
//! Robots report to their gateway, and operators read the reports from the gateways. Nothing here
//! reaches a replica or changes a lease or a verdict.

mod datagram;
mod mode;
mod version_2;

use alloc::vec::Vec;
use core::fmt;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::datagram::{
    ObserveOnlyReport, Report, ReportKey, StatusQuery, StatusReply, StatusRequest, Welcome,
    is_status_datagram,
};
pub use self::mode::{ReportedMode, merge_reports};
pub use self::version_2::SiteStatusResponseV2;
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
    /// Why the robot is in conservative mode, or `None` in normal mode.
    pub conservative_reason: Option<ConservativeReason>,
    /// How long the robot had been in that mode when it sent the report.
    pub mode_duration_ms: u64,
    /// The version of the robot's newest lease.
    pub site_version: Option<SiteVersion>,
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

/// Why a robot could not renew. It is for diagnosis only: most reasons repeat a gateway's
/// unauthenticated claim.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ConservativeReason {
    /// The robot is fetching its first quorum time and lease.
    Starting,
    /// No renewal has failed, but none finished in time, for example after a suspend.
    RenewalLate,
    /// No gateway answers.
    GatewayUnreachable,
    /// The gateway has no fresh certificate, so it does not reach a quorum of replicas.
    NoQuorum,
    /// The robot is revoked, retired, unknown or in another site.
    NoGrant,
    /// The gateway serves another site.
    UnknownSite,
    /// The grant is for another key than the robot's.
    KeyMismatch,
    /// The gateway's reply does not verify against the robot's trust bundle.
    InvalidReply,
    /// The lease was stale on arrival, or the robot's wall clock is ahead.
    ExpiredOnArrival,
}

impl fmt::Display for ConservativeReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Starting => "waiting for the first quorum time and lease",
            Self::RenewalLate => "renewal did not finish before the lease expired",
            Self::GatewayUnreachable => "no gateway answers",
            Self::NoQuorum => "gateway has no fresh certificate from a quorum of replicas",
            Self::NoGrant => "robot has no grant in the site",
            Self::UnknownSite => "gateway does not serve the site",
            Self::KeyMismatch => "grant is for another key",
            Self::InvalidReply => "gateway reply does not verify against the trust bundle",
            Self::ExpiredOnArrival => "lease was stale on arrival, or the wall clock is ahead",
        })
    }
}
