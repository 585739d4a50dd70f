//! The status reports of a revoked robot.

use qlease_core::session::{SessionRequest, decode_unverified_request};
use qlease_core::status::{Report, StatusQuery};
use qlease_core::{ClockReading, MonotonicTime};
use qlease_robot::ConservativeReason;

use crate::harness::{CHAIN_LENGTH, Harness};
use crate::site::{get_gateway_address, get_true_time};

/// Revokes a robot, and returns all its plain and all its observe-only reports.
fn collect_reports(is_observe_only: bool) -> (Vec<Report>, Vec<Report>) {
    let Harness {
        mut site,
        mut robot,
        ..
    } = Harness::new(CHAIN_LENGTH, |config| config.gateways.truncate(1));
    robot.set_observe_only(is_observe_only);
    let (mut plain_reports, mut observe_only_reports) = (Vec::new(), Vec::new());
    for now_ms in (100_000..120_000).step_by(5) {
        let now = MonotonicTime::from_millis(now_ms);
        let clock = ClockReading {
            monotonic: now,
            wall: get_true_time(now),
        };
        if now_ms == 112_000 {
            site.change_grants(now, [], [0]);
        }
        let mut replies = site.run_step(now);
        robot.handle_timeout(clock);
        while let Some(transmit) = robot.poll_transmit() {
            let answers =
                site.handle_datagram(now, 0, ([127, 0, 0, 2], 1).into(), &transmit.payload);
            let query = match decode_unverified_request(&transmit.payload) {
                Ok((_, SessionRequest::Status { query, .. })) => Some(query),
                _ => None,
            };
            match query {
                // A gateway answers a report only if it does not verify.
                _ if !answers.is_empty() => replies.extend(answers),
                Some(StatusQuery::Report { report, .. }) => plain_reports.push(report),
                Some(StatusQuery::ObserveOnlyReport { report, .. }) => {
                    observe_only_reports.push(report.0)
                }
                _ => {}
            }
        }
        for (index, _, datagram) in replies {
            robot
                .handle_datagram(clock, get_gateway_address(index), &datagram)
                .unwrap();
        }
    }
    (plain_reports, observe_only_reports)
}

#[test]
fn enforcing_robot_reports_conservative_mode() {
    let (plain_reports, observe_only_reports) = collect_reports(false);
    assert_eq!(
        plain_reports.last().unwrap().status.conservative_reason,
        Some(ConservativeReason::NoGrant)
    );
    assert_eq!(observe_only_reports, []);
}

#[test]
fn observe_only_robot_never_reports_conservative_mode() {
    let (plain_reports, observe_only_reports) = collect_reports(true);
    assert_eq!(
        observe_only_reports
            .last()
            .unwrap()
            .status
            .conservative_reason,
        Some(ConservativeReason::NoGrant)
    );
    assert_eq!(plain_reports.len(), observe_only_reports.len());
    assert!(plain_reports.is_sorted_by(|first, second| first.sequence < second.sequence));
    for report in plain_reports {
        assert_eq!(report.status.conservative_reason, None);
        assert!(report.sequence < observe_only_reports[0].sequence);
    }
}
