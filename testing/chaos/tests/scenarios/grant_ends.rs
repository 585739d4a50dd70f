//! R15 in `scenarios/scale/ending-grants.toml`, with a small fleet.

use crate::harness::{Report, Scenario};

fn run_ends(overrides: &str) -> Report {
    let sites = "sites = [{ name = 'north', robot_count = 300, zone_count = 40 }]";
    let scenario = Scenario::read_file("scale/ending-grants", &format!("{sites}\n{overrides}"));
    let report = scenario.run_without_violation();
    report.assert_at_least("windows/before/eligible_robot_s", 1400.0);
    report.assert_at_most("windows/after/eligible_robot_s", 850.0);
    report
}

#[test]
fn r15_simultaneous_ends_slow_no_other_robot() {
    let report = run_ends("");
    report.assert_at_most("slowdown_count", 0.0);
    report.assert_at_most("degraded_percent", 0.01);
    let airtime_us = report.get_number("windows/before/airtime_us_per_robot_s");
    report.assert_at_most("windows/after/airtime_us_per_robot_s", airtime_us * 1.05);
}

#[test]
fn r15_grants_end_while_leases_outlast_the_quorum() {
    run_ends(
        "faults = [
          { at_s = 5.5, kind = 'pause', replicas = [0, 2, 3] },
          { at_s = 6.0, kind = 'end_grants', robots.percent = 50 },
        ]",
    );
}
