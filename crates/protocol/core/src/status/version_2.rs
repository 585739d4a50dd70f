//! The response of `qlease-status/2`, which cannot mark a robot as observe-only.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ReportedStatus, RobotStatus, SiteStatusResponse};
use crate::{RobotId, SiteVersion};

/// A [`SiteStatusResponse`] in version 2 of the status protocol.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteStatusResponseV2 {
    site_version: Option<SiteVersion>,
    /// Each robot with the age of its report in milliseconds.
    robots: Option<Vec<(RobotId, u64, RobotStatus)>>,
}

impl From<SiteStatusResponse> for SiteStatusResponseV2 {
    fn from(response: SiteStatusResponse) -> Self {
        let convert_report = |(robot, mut report): (_, ReportedStatus)| {
            // An observe-only robot is never slowed.
            if report.is_observe_only {
                report.status.conservative_reason = None;
            }
            (robot, report.age_ms, report.status)
        };
        Self {
            site_version: response.site_version,
            robots: response
                .robots
                .map(|robots| robots.into_iter().map(convert_report).collect()),
        }
    }
}

impl From<SiteStatusResponseV2> for SiteStatusResponse {
    fn from(response: SiteStatusResponseV2) -> Self {
        let convert_report = |(robot, age_ms, status)| {
            (
                robot,
                ReportedStatus {
                    age_ms,
                    status,
                    is_observe_only: false,
                    is_key_cloned: false,
                },
            )
        };
        Self {
            site_version: response.site_version,
            robots: response
                .robots
                .map(|robots| robots.into_iter().map(convert_report).collect()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::ConservativeReason;

    #[test]
    fn version_2_keeps_its_layout_and_never_calls_an_observe_only_robot_conservative() {
        // Robot "a" reported `NoGrant` 7 ms ago, after 9 ms in that mode.
        let bytes = b"\0\x01\x01\0\0\0\x01a\x07\0\0\0\0\0\0\0\x01\x04\x09\0\0\0\0\0\0\0\0";
        let mut response =
            SiteStatusResponse::from(borsh::from_slice::<SiteStatusResponseV2>(bytes).unwrap());
        assert_eq!(
            borsh::to_vec(&SiteStatusResponseV2::from(response.clone())).unwrap(),
            bytes
        );
        let report = &mut response.robots.as_mut().unwrap()[0].1;
        assert_eq!(
            (report.age_ms, report.status.conservative_reason),
            (7, Some(ConservativeReason::NoGrant))
        );
        report.is_observe_only = true;
        assert_eq!(
            SiteStatusResponseV2::from(response).robots.unwrap()[0]
                .2
                .conservative_reason,
            None
        );
    }
}
