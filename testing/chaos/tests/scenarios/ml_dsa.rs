//! The field targets with the suite `ml-dsa-44`, which an upgraded cluster has until its rotation. Its
//! certificates have 3.6 times the size of the default's.

use crate::field::{
    DENSE_RADIO, NO_NEIGHBOURS, SLOW_RADIO, THIN_UPLINK, assert_full_speed, resize_incident,
};
use crate::field_misses::assert_targets;
use crate::field_runs::{map_seeds, run_seed};
use crate::harness::{Report, Scenario};

const SUITE: &str = "cluster.suite = 'ml-dsa-44'";
const FULL_SPEED_LIMITS: [(&str, f64); 4] = [
    ("windows/steady/degraded_percent", 0.01),
    ("windows/burst/degraded_percent", 0.1),
    ("windows/steady/worst_site_renewal_p99_ms", 300.0),
    ("windows/burst/worst_site_renewal_p99_ms", 300.0),
];

fn run_ml_dsa(name: &str, conditions: &str, overrides: &str, seed: u64) -> Report {
    let report = run_seed(name, conditions, &format!("{SUITE}\n{overrides}"), seed);
    // A renewal in each 2 s of an incident has five signatures of 2,420 bytes.
    report.assert_at_least("windows/burst/radio_bytes_per_robot_s", 3000.0);
    report
}

#[test]
#[ignore = "takes over 10 s"]
fn dense_access_point_keeps_full_speed() {
    let overrides = resize_incident(250, 75);
    assert_full_speed(&map_seeds(|seed| {
        run_ml_dsa("dense", DENSE_RADIO, &overrides, seed)
    }));
}

#[test]
#[ignore = "takes over 10 s"]
fn lossy_radio_meets_its_targets() {
    let (conditions, overrides) = ("network.radio.loss_percent = 10", resize_incident(120, 40));
    for report in map_seeds(|seed| run_ml_dsa("lossy-radio", conditions, &overrides, seed)) {
        for window in ["steady", "burst"] {
            report.assert_at_most(&format!("windows/{window}/degraded_percent"), 0.1);
            report.assert_at_most(
                &format!("windows/{window}/worst_site_renewal_p99_ms"),
                300.0,
            );
        }
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn thin_uplink_keeps_full_speed() {
    assert_full_speed(&map_seeds(|seed| {
        run_ml_dsa("thin-uplink", THIN_UPLINK, NO_NEIGHBOURS, seed)
    }));
}

#[test]
#[ignore = "takes over 10 s"]
fn slow_radio_keeps_full_speed() {
    let overrides = resize_incident(120, 40);
    for seed in 1..=10 {
        assert_full_speed(&[run_ml_dsa("slow-radio", SLOW_RADIO, &overrides, seed)]);
    }
}

/// These seeds once had a renewal p99 of over 300 ms.
#[test]
#[ignore = "takes over 10 s"]
fn slow_radio_keeps_full_speed_with_the_whole_fleet() {
    assert_full_speed(&[4803, 5001].map(|seed| run_ml_dsa("slow-radio", SLOW_RADIO, "", seed)));
}

#[test]
#[ignore = "takes over 10 s"]
#[should_panic(expected = "known bug short-uplink-queue-delays-renewals")]
fn uplink_queue_of_25_ms_keeps_the_renewal_budget() {
    let overrides = format!("{NO_NEIGHBOURS}\nnetwork.uplink.queue_ms = 25");
    for seed in 1..=30 {
        let report = run_ml_dsa("thin-uplink", THIN_UPLINK, &overrides, seed);
        assert_targets(
            "short-uplink-queue-delays-renewals",
            &report,
            &FULL_SPEED_LIMITS,
        );
    }
}

/// The limit is the default suite's.
#[test]
#[ignore = "takes over 10 s"]
#[should_panic(expected = "known bug boot-without-pair-keys-slows-robots")]
fn site_that_boots_without_pair_keys_is_rarely_degraded() {
    for seed in 1..=10 {
        let overrides = format!("virtual_time = true\nseed = {seed}\n{SUITE}");
        let report = Scenario::read_file("field/cold-boot", &overrides).run_without_violation();
        let limits = [("windows/boot/degraded_percent", 5.0)];
        assert_targets("boot-without-pair-keys-slows-robots", &report, &limits);
    }
}
