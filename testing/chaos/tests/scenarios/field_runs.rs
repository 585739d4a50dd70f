//! Runs a scenario of `scenarios/field` in virtual time on several seeds, and asserts its conditions.

use crate::harness::{Report, Scenario};

/// Sets the number of seeds, which count from 1.
const SEED_COUNT_VARIABLE: &str = "QLEASE_FIELD_SEED_COUNT";
const DEFAULT_SEED_COUNT: u64 = 3;

/// The override for a run without the two Byzantine replicas that every other run must have.
pub(crate) const NO_FAULTS: &str = "faults = []";

/// Runs `scenarios/field/NAME.toml` with `overrides` on each seed. Each run must have had the values
/// in `conditions`, on the `warehouse` network.
pub(crate) fn run_seeds(name: &str, conditions: &str, overrides: &str) -> Vec<Report> {
    map_seeds(|seed| run_seed(name, conditions, overrides, seed))
}

/// Returns the result of `run_scenario` for each seed.
pub(crate) fn map_seeds(run_scenario: impl Fn(u64) -> Report) -> Vec<Report> {
    let seed_count =
        std::env::var(SEED_COUNT_VARIABLE).map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    Vec::from_iter((1..=seed_count).map(run_scenario))
}

pub(crate) fn run_seed(name: &str, conditions: &str, overrides: &str, seed: u64) -> Report {
    let overrides = format!("virtual_time = true\nseed = {seed}\n{overrides}");
    let report = Scenario::read_file(&format!("field/{name}"), &overrides).run_without_violation();
    report.assert_conditions(&overrides);
    report.assert_conditions(conditions);
    if !overrides.contains(NO_FAULTS) {
        report.assert_conditions("faults = [{ kind = 'byzantine', replicas = [0, 4] }]");
    }
    assert!(report.get_text("network").starts_with("warehouse"));
    assert_measured_conditions(&report);
    report.assert_at_most("unacknowledged_decision_count", 0.0);
    report.assert_at_most("false_withdrawal_count", 0.0);
    report
}

/// Asserts that the figures show the scenario's faults, radio, neighbours and revocations.
fn assert_measured_conditions(report: &Report) {
    let get_setting = |path: &str, default| {
        report
            .find_number(&format!("scenario/{path}"))
            .unwrap_or(default)
    };
    assert_eq!(report.get_array("warnings"), [""; 0], "a fault did not act");

    let capacity_mbit_s = get_setting("network/radio/capacity_mbit_s", 50.0);
    let airtime_us = 100.0 * report.get_number("radio_frames_per_robot_s")
        + 8.0 * report.get_number("radio_bytes_per_robot_s") / capacity_mbit_s;
    report.assert_at_least("airtime_us_per_robot_s", f64::max(0.99 * airtime_us, 100.0));
    // Without wide-area delay, the median is half of a 25 ms chain step and two radio hops.
    report.assert_at_least("renewal_p50_ms", 35.0);

    let robot_s = report.get_number("robot_count") * report.get_number("duration_s");
    report.assert_at_least("eligible_robot_s", robot_s / 2.0);
    report.assert_at_least(
        "peer_check_count",
        8.0 * robot_s * get_setting("neighbours/mean_count", 10.0),
    );
    report.assert_at_least(
        "decision_count",
        get_setting("decisions/bursts/0/count", 0.0),
    );
}
