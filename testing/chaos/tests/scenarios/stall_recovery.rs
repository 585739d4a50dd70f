//! The gateways' push of chain values at the end of a stall.

use crate::field::resize_incident;
use crate::field_runs::run_seeds;
use crate::harness::Scenario;

#[test]
#[ignore = "takes over 10 s"]
fn dense_access_point_recovers_from_a_stall_within_200_ms() {
    let overrides = resize_incident(250, 8) + "network.radio.robots_per_access_point = 250";
    for report in run_seeds(
        "stall",
        "faults = [{ kind = 'pause', duration_s = 3 }]",
        &overrides,
    ) {
        report.assert_at_least("slowdown_count", 200.0);
        report.assert_at_most("recovery_ms", 200.0);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn stall_on_a_tenth_of_the_radio_causes_no_storm() {
    for seed in 1..=3 {
        let overrides = format!(
            "seed = {seed}
             virtual_time = true
             sites = [{{ name = 'a', robot_count = 160, zone_count = 20 }}]
             decisions.rate_per_minute = 0"
        );
        let report =
            Scenario::read_file("radio/stall-on-a-tenth", &overrides).run_without_violation();
        report.assert_at_least("slowdown_count", 150.0);
        report.assert_at_most("recovery_ms", 500.0);
        report.assert_at_most("windows/burst/own_airtime_us_per_robot_s", 900.0);
    }
}
