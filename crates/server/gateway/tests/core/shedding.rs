//! Admission: the advice that robots get for their delays, and what the gateway omits itself.

use std::time::Duration;

use qlease_core::session::{
    AccessPointId, DeliveryItem, ProofKind, QueueDelay, Shedding, SyncKind,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scripted_fleet::ScriptedFleet;

const ROBOT_COUNT: u32 = 20;

/// Where a robot's frames wait, in milliseconds.
#[derive(Clone, Copy)]
enum Delay {
    BothWays(u64),
    /// Only the robot's report shows it.
    Downlink(u64),
    /// Nowhere, but the robot's clock has lost this much.
    LostTime(u64),
    /// On a longer path in both directions, whose delay does not fluctuate.
    Path(u64),
    /// The same with a random addition of up to a quarter.
    JitteryPath(u64),
    /// Only the timestamp shows it, as after a late datagram or a clock that has lost time.
    Timestamp(u64),
}

/// Runs one period, in which each robot syncs with its delay. Returns the level of each reply.
fn run_period(
    fleet: &mut ScriptedFleet,
    get_delay: impl Fn(u32) -> (&'static str, Delay),
) -> Vec<Shedding> {
    Vec::from_iter((0..ROBOT_COUNT).map(|robot| {
        let (access_point, delay) = get_delay(robot);
        let is_odd_period = fleet.harness.now.0 / 1_000_000 % 2;
        let fluctuate = |delay_ms: u64| delay_ms + delay_ms / 4 * is_odd_period;
        let (uplink_ms, round_trip_ms) = match delay {
            Delay::BothWays(delay_ms) => (fluctuate(delay_ms), 2 * fluctuate(delay_ms)),
            Delay::Downlink(delay_ms) => (0, fluctuate(delay_ms)),
            Delay::Path(delay_ms) => (delay_ms, 2 * delay_ms),
            Delay::JitteryPath(delay_ms) => {
                let mut rng = ChaCha8Rng::seed_from_u64(fleet.harness.now.0);
                let mut sample_delay = || delay_ms + rng.random_range(0..=delay_ms / 4);
                let uplink_ms = sample_delay();
                (uplink_ms, uplink_ms + sample_delay())
            }
            Delay::LostTime(delay_ms) => (delay_ms, 4),
            Delay::Timestamp(delay_ms) => (delay_ms, 0),
        };
        fleet.uplink_delay = Duration::from_millis(uplink_ms);
        fleet.template.radio.queue_delay = QueueDelay::new(Duration::from_millis(round_trip_ms));
        fleet.template.radio.access_point = AccessPointId::from_name(access_point.as_bytes());
        fleet.send_kind(robot, SyncKind::Scheduled);
        let deliveries = fleet.take_deliveries((1000 / ROBOT_COUNT).into());
        let (_, reply) = deliveries
            .iter()
            .find(|(index, _)| *index == robot)
            .unwrap();
        let find_level = |item: &DeliveryItem| match item {
            DeliveryItem::Schedule(schedule) => Some(schedule.radio.shedding),
            _ => None,
        };
        reply.items.iter().find_map(find_level).unwrap_or_default()
    }))
}

/// Runs `period_count` periods after three idle ones, and returns the levels of the last.
fn run_delays(
    period_count: u32,
    get_delay: fn(u32) -> (&'static str, Delay),
) -> (ScriptedFleet, Vec<Shedding>) {
    let mut fleet = ScriptedFleet::new(ROBOT_COUNT);
    for _ in 0..3 {
        run_period(&mut fleet, |robot| (get_delay(robot).0, Delay::BothWays(0)));
    }
    let levels = (0..period_count).map(|_| run_period(&mut fleet, get_delay));
    let last = levels.reduce(|_, later| later).unwrap();
    (fleet, last)
}

#[test]
fn longer_queue_sheds_more_in_either_direction() {
    let assert_level = |get_delay, expected| {
        assert_eq!(run_delays(3, get_delay).1, [expected; ROBOT_COUNT as usize]);
    };
    assert_level(|_| ("a", Delay::BothWays(20)), Shedding::Nothing);
    assert_level(|_| ("a", Delay::BothWays(40)), Shedding::Precautions);
    assert_level(|_| ("a", Delay::BothWays(100)), Shedding::Proofs);
    assert_level(|_| ("a", Delay::Downlink(200)), Shedding::Proofs);
    assert_level(|_| ("a", Delay::BothWays(230)), Shedding::Certificates);
}

#[test]
fn one_late_sync_does_not_make_the_next_look_late() {
    for delay_ms in [1000, 3500, 5000, 6400, 70_000] {
        let (mut fleet, _) = run_delays(1, |_| ("a", Delay::BothWays(0)));
        run_period(&mut fleet, |robot| {
            ("a", Delay::Timestamp(delay_ms * u64::from(robot == 0)))
        });
        let levels = run_period(&mut fleet, |_| ("a", Delay::BothWays(0)));
        assert_eq!(
            levels,
            [Shedding::Nothing; ROBOT_COUNT as usize],
            "delay of {delay_ms} ms"
        );
    }
}

#[test]
fn robot_whose_clock_has_lost_time_stops_shedding() {
    for loss_ms in [80, 300, 20_000] {
        let (mut fleet, _) = run_delays(1, |_| ("a", Delay::BothWays(0)));
        let get_delay = |robot| ("a", Delay::Timestamp(loss_ms * u64::from(robot == 0)));
        let levels = Vec::from_iter((0..7).map(|_| run_period(&mut fleet, get_delay)[0]));
        assert_eq!(
            levels[6],
            Shedding::Nothing,
            "loss of {loss_ms} ms: {levels:?}"
        );
    }
}

#[test]
fn longer_path_sheds_nothing_after_seven_periods() {
    let (_, levels) = run_delays(8, |_| ("a", Delay::Path(150)));
    assert_eq!(levels, [Shedding::Nothing; ROBOT_COUNT as usize]);
}

#[test]
fn longer_path_with_jitter_ends_the_shedding_of_proofs() {
    let (_, levels) = run_delays(20, |_| ("a", Delay::JitteryPath(150)));
    assert!(
        levels.iter().all(|&level| level < Shedding::FarProofs),
        "{levels:?}"
    );
}

#[test]
fn few_robots_shed_no_proofs_on_a_longer_path_with_jitter() {
    for period_count in 1..=8 {
        let (_, levels) = run_delays(period_count, |robot| match robot {
            0..4 => ("a", Delay::JitteryPath(150)),
            _ => ("b", Delay::BothWays(0)),
        });
        assert_eq!(levels, [Shedding::Nothing; ROBOT_COUNT as usize]);
    }
}

#[test]
fn few_robots_shed_nothing_after_changing_to_a_backup_gateway_on_a_longer_path() {
    // A backup gateway gets timestamps, but no reports of the round trip.
    let (mut fleet, _) = run_delays(8, |robot| match robot {
        0..4 => ("a", Delay::Timestamp(150)),
        _ => ("b", Delay::BothWays(0)),
    });
    for _ in 0..8 {
        let levels = run_period(&mut fleet, |robot| match robot {
            0..4 => ("a", Delay::JitteryPath(150)),
            _ => ("b", Delay::BothWays(0)),
        });
        assert_eq!(levels, [Shedding::Nothing; ROBOT_COUNT as usize]);
    }
}

#[test]
fn backlog_after_a_silence_sheds_proofs_only_if_it_lasts() {
    let (mut fleet, _) = run_delays(1, |_| ("a", Delay::BothWays(0)));
    fleet.take_deliveries(2000);
    let levels = [(); 9].map(|()| run_period(&mut fleet, |_| ("a", Delay::BothWays(100))));
    for period_levels in &levels[1..5] {
        assert_eq!(period_levels, &[Shedding::ExtraSyncs; ROBOT_COUNT as usize]);
    }
    assert_eq!(levels[8], [Shedding::Proofs; ROBOT_COUNT as usize]);
}

#[test]
fn clock_that_loses_time_is_no_queue() {
    let (_, levels) = run_delays(8, |robot| match robot {
        0 => ("a", Delay::LostTime(400)),
        1 => ("a", Delay::LostTime(60_000)),
        _ => ("a", Delay::BothWays(2)),
    });
    assert_eq!(levels, [Shedding::Nothing; ROBOT_COUNT as usize]);
}

#[test]
fn overload_sheds_nothing_at_another_access_point() {
    let (_, levels) = run_delays(3, |robot| match robot % 2 {
        0 => ("a", Delay::BothWays(100)),
        _ => ("b", Delay::BothWays(2)),
    });
    assert_eq!(levels, [Shedding::Proofs, Shedding::Nothing].repeat(10));
}

#[test]
fn robots_that_claim_a_queue_make_no_other_shed() {
    let (_, levels) = run_delays(10, |robot| match robot {
        0 | 1 => ("a", Delay::BothWays(2)),
        _ => ("a", Delay::Downlink(300)),
    });
    assert_eq!(
        levels[..3],
        [Shedding::Nothing, Shedding::Nothing, Shedding::Proofs]
    );
}

#[test]
fn robots_that_deny_a_queue_delay_the_shedding_of_others_by_three_syncs() {
    let (_, levels) = run_delays(3, |robot| match robot {
        0 | 1 => ("a", Delay::BothWays(100)),
        _ => ("a", Delay::BothWays(0)),
    });
    assert_eq!(
        levels[..3],
        [Shedding::Proofs, Shedding::Proofs, Shedding::Nothing]
    );
}

#[test]
fn overload_ends_within_two_seconds() {
    let (mut fleet, _) = run_delays(20, |_| ("a", Delay::BothWays(100)));
    let levels = [(); 3].map(|()| run_period(&mut fleet, |_| ("a", Delay::BothWays(0))));
    assert!(levels[1].iter().all(|&level| level <= Shedding::ExtraSyncs));
    assert_eq!(levels[2], [Shedding::Nothing; ROBOT_COUNT as usize]);
}

#[test]
fn overload_stops_pushes_and_replies_to_retries_that_crossed_one() {
    let (mut fleet, _) = run_delays(3, |_| ("a", Delay::BothWays(100)));
    fleet.send_proof(0, 1, ProofKind::Retransmission);
    fleet.assert_deliveries(600, &[]);
    let mut lease = crate::scripted_fleet::create_lease_request(&crate::harness::TestRobot::new(0));
    lease.selection = qlease_core::radio::Selection::Nothing;
    fleet.template.lease = Some(lease);
    let retry = SyncKind::Retry { delay_ms: 0 };
    fleet.uplink_delay = Duration::from_millis(100);
    for (kind, expected_count) in [(SyncKind::Scheduled, 1), (retry, 0), (retry, 1)] {
        fleet.send_kind(0, kind);
        assert_eq!(fleet.take_deliveries(110).len(), expected_count);
    }
}
