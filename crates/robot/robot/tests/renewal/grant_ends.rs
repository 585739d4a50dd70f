//! The end times of grants and admissions (R15).

use std::time::Duration;

use qlease_core::{GrantTerms, MonotonicTime, ZoneId};
use qlease_fixtures::create_zones;
use qlease_robot::{ConservativeReason, DistrustReason, MotionMode, PeerHandle, Verdict};

use crate::fleet::Fleet;
use crate::harness::{CHAIN_LENGTH, Harness};
use crate::site::get_true_time;

/// How early a robot with an exact clock may stop trusting: the drift allowance, and one step.
const EARLINESS_MAX: Duration = Duration::from_millis(252);

/// Boots two robots in contact. Robot 1 gets the terms for an end that is 8 s away.
fn start_contact(
    create_terms: impl Fn(qlease_core::WallTime) -> GrantTerms,
) -> (Fleet, PeerHandle, MonotonicTime) {
    let mut fleet = Fleet::boot(2);
    let end = fleet.now + Duration::from_secs(8);
    fleet
        .site
        .set_terms(fleet.now, [1], &create_terms(get_true_time(end)));
    fleet.run_for(1000);
    let handle = fleet.begin_contact(0, 1);
    fleet.begin_contact(1, 0);
    fleet.run_for(2000);
    (fleet, handle, end)
}

fn assert_verdict_ends(
    fleet: &Fleet,
    verdict: Verdict,
    end: MonotonicTime,
    expected: DistrustReason,
) {
    match verdict {
        Verdict::Trusted { valid_until } => assert!(fleet.now < valid_until && valid_until <= end),
        Verdict::Untrusted(reason) => assert!(
            reason == expected && fleet.now + EARLINESS_MAX >= end,
            "{reason}"
        ),
    }
}

#[test]
fn r15_grant_ends_without_a_new_version_and_can_be_extended_afterwards() {
    let (mut fleet, handle, end) = start_contact(|end| GrantTerms::default().with_end(Some(end)));
    fleet.run_steps(15_000, |fleet| {
        let verdict = fleet.robots[0].check_peer(fleet.now, handle, ZoneId(0));
        assert_verdict_ends(fleet, verdict, end, DistrustReason::GrantEnded);
        assert!(fleet.robots[0].get_motion_mode(fleet.now).is_normal());
        match fleet.robots[1].get_motion_mode(fleet.now) {
            MotionMode::Normal { valid_until } => {
                assert!(fleet.now < valid_until && valid_until <= end)
            }
            MotionMode::Conservative { reason, .. } => assert!(
                reason == ConservativeReason::GrantEnded && fleet.now + EARLINESS_MAX >= end
            ),
        }
    });
    fleet.site.set_terms(fleet.now, [1], &GrantTerms::default());
    fleet.run_for(5000);
    assert!(fleet.is_trusted(0, handle) && fleet.count_slow_robots() == 0);
}

#[test]
fn r15_admission_ends_without_affecting_other_zones() {
    let (mut fleet, handle, end) =
        start_contact(|end| GrantTerms::default().with_zone_end(&create_zones(&[1]), Some(end)));
    fleet.run_steps(10_000, |fleet| {
        let check_zone = |zone| fleet.robots[0].check_peer(fleet.now, handle, ZoneId(zone));
        assert_verdict_ends(fleet, check_zone(1), end, DistrustReason::ZoneNotAdmitted);
        assert!(check_zone(0).is_trusted() && fleet.count_slow_robots() == 0);
        let own_zone_count = fleet.robots[1].iter_admitted_zones(fleet.now).count();
        assert!(
            own_zone_count == 2 && fleet.now < end
                || own_zone_count == 1 && fleet.now + EARLINESS_MAX >= end
        );
    });
}

#[test]
fn r15_extension_before_the_end_leaves_no_gap() {
    let (mut fleet, handle, end) = start_contact(|end| GrantTerms::default().with_end(Some(end)));
    let later_end = get_true_time(end) + Duration::from_secs(3600);
    fleet.site.set_terms(
        fleet.now,
        [1],
        &GrantTerms::default().with_end(Some(later_end)),
    );
    fleet.run_steps(10_000, |fleet| {
        assert!(fleet.is_trusted(0, handle) && fleet.count_slow_robots() == 0)
    });
}

#[test]
fn r15_slow_wall_clock_does_not_postpone_the_end() {
    for clock_offset_ms in [-250, -3_600_000] {
        let mut harness = Harness::new(CHAIN_LENGTH, |_| {});
        harness.clock_offset_ms = clock_offset_ms;
        let end = get_true_time(harness.now) + Duration::from_secs(6);
        harness
            .site
            .set_terms(harness.now, [0], &GrantTerms::default().with_end(Some(end)));
        harness.run_for(5700);
        assert_eq!(harness.get_conservative_reason(), None);
        harness.run_for(299);
        assert_eq!(harness.run_for(5000).conservative_ms, 5000);
    }
}
