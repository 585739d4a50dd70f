//! The status reports of a revoked robot.

use qlease_core::session::{SessionRequest, Sync, SyncItem, decode_unverified_request};
use qlease_core::status::{LimitCause, LimitedTimeTotals, Report, SlowdownReason};
use qlease_core::{ClockReading, MonotonicTime};
use qlease_fixtures::TestCluster;
use qlease_robot::ConservativeReason;

use crate::harness::{CHAIN_LENGTH, Harness};
use crate::site::{ScriptedSite, get_gateway_address, get_true_time};

/// Revokes a robot after 12 of 40 s, and returns all its syncs with a report.
fn collect_reports(is_observe_only: bool) -> Vec<Sync> {
    let Harness {
        mut site,
        mut robot,
        ..
    } = Harness::new(CHAIN_LENGTH, |config| config.gateways.truncate(1));
    robot.set_observe_only(is_observe_only);
    let mut reports = Vec::new();
    for now_ms in (100_000..140_000).step_by(5) {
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
            replies.extend(answers);
            if let Ok((_, SessionRequest::Sync(sync))) =
                decode_unverified_request(&transmit.payload)
                && sync.report.is_some()
            {
                reports.push(sync);
            }
        }
        for (index, _, datagram) in replies {
            robot
                .handle_datagram(clock, get_gateway_address(index), &datagram)
                .unwrap();
        }
    }
    reports
}

#[test]
fn revoked_robot_reports_the_reason_and_whether_it_enforces_the_limit() {
    for is_observe_only in [false, true] {
        let syncs = collect_reports(is_observe_only);
        let reports: Vec<Report> = syncs.iter().filter_map(|sync| sync.report).collect();
        assert_eq!(
            reports.last().unwrap().status.conservative_reason,
            Some(SlowdownReason::Renewal(ConservativeReason::NoGrant))
        );
        assert!(
            reports
                .iter()
                .all(|report| report.is_observe_only == is_observe_only)
        );
    }
}

#[test]
fn revoked_robot_keeps_reporting_its_limited_time_in_few_bytes() {
    let (mut totals, mut size) = (LimitedTimeTotals::default(), 0);
    for item in collect_reports(false).iter().flat_map(|sync| &sync.items) {
        if let SyncItem::LimitedTime(batch) = item {
            totals.add_batch(batch);
            size += borsh::object_length(item).unwrap();
        }
    }
    let cause = LimitCause {
        reason: SlowdownReason::Renewal(ConservativeReason::NoGrant),
        zone: None,
    };
    let get_total_ms = |cause| {
        totals
            .durations_ms
            .get(&(false, cause))
            .copied()
            .unwrap_or(0)
    };
    assert!(
        (11_000..=15_000).contains(&get_total_ms(None)),
        "{totals:?}"
    );
    assert!(
        (15_000..=28_000).contains(&get_total_ms(Some(cause))),
        "{totals:?}"
    );
    assert!(size <= 80, "{size} bytes in 40 s");
}

#[test]
fn bundle_of_a_replaced_cluster_is_an_invalid_reply_whichever_cluster_is_further() {
    let advance_site = |harness: &mut Harness, (epoch_count, version_count)| {
        for _ in 0..epoch_count {
            harness.site.advance_epoch(harness.now);
            harness.run_for(100);
        }
        for index in 0..version_count {
            harness.site.change_grants(harness.now, [8 + index], []);
        }
        harness.run_for(5000);
    };
    for (old_history, new_history) in [
        ((1, 0), (0, 0)),
        ((0, 2), (0, 0)),
        ((0, 0), (0, 0)),
        ((0, 0), (1, 0)),
        ((0, 0), (0, 2)),
    ] {
        let (mut harness, _) = Harness::start(CHAIN_LENGTH);
        advance_site(&mut harness, old_history);
        assert_eq!(harness.get_conservative_reason(), None);
        harness.site = ScriptedSite::new(8, CHAIN_LENGTH);
        harness.site.cluster = TestCluster::new(2);
        for index in 0..2 {
            harness.site.restart_gateway(harness.now, index);
        }
        advance_site(&mut harness, new_history);
        for _ in 0..20 {
            assert_eq!(
                harness.get_conservative_reason(),
                Some(ConservativeReason::InvalidReply),
                "old history {old_history:?}, new history {new_history:?}"
            );
            harness.run_for(100);
        }
    }
}

#[test]
fn unmatched_detections_are_sent_once_and_bounded() {
    let Harness {
        mut site,
        mut robot,
        ..
    } = Harness::new(CHAIN_LENGTH, |config| config.gateways.truncate(1));
    let mut items = Vec::new();
    for now_ms in (100_000..120_000).step_by(5) {
        let now = MonotonicTime::from_millis(now_ms);
        let clock = ClockReading {
            monotonic: now,
            wall: get_true_time(now),
        };
        if now_ms == 110_000 {
            robot.set_unmatched_detections((0..100).map(|x| [x, -7]));
        }
        let mut replies = site.run_step(now);
        robot.handle_timeout(clock);
        while let Some(transmit) = robot.poll_transmit() {
            let source = ([127, 0, 0, 2], 1).into();
            replies.extend(site.handle_datagram(now, 0, source, &transmit.payload));
            if let Ok((_, SessionRequest::Sync(sync))) =
                decode_unverified_request(&transmit.payload)
            {
                items.extend(sync.items);
            }
        }
        for (index, _, datagram) in replies {
            robot
                .handle_datagram(clock, get_gateway_address(index), &datagram)
                .unwrap();
        }
    }
    items.retain(|item| !matches!(item, SyncItem::LimitedTime(_)));
    assert_eq!(items, [0, 1, 2, 3].map(|x| SyncItem::Unmatched([x, -7])));
}
