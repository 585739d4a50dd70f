//! Targets that the product misses. `journal/bugs` has a file for each name.
//!
//! Each test stops at its first seed with a miss. It has so many seeds that some miss remains when a
//! change of the protocol alters every run.

use crate::field::{measure_demand_percent, run_overload};
use crate::harness::{Report, Scenario};

/// Asserts that each figure in `limits` is at most its limit.
#[track_caller]
pub(crate) fn assert_targets(bug_name: &str, report: &Report, limits: &[(&str, f64)]) {
    for &(path, limit) in limits {
        let (value, seed) = (report.get_number(path), report.get_number("seed"));
        assert!(
            value <= limit,
            "known bug {bug_name}: {path} is {value} with seed {seed}, expected at most {limit}"
        );
    }
}

#[test]
#[ignore = "takes over 10 s"]
#[should_panic(expected = "known bug radio-overload-ends-leases")]
fn overload_ends_no_lease() {
    let demand_percent = measure_demand_percent("");
    for seed in 1..=3 {
        let report = run_overload(demand_percent, seed);
        let limits = [("windows/overload/conservative_percent", 0.1)];
        assert_targets("radio-overload-ends-leases", &report, &limits);
    }
}

/// The limit is that of `cold-keys`. About one seed in five exceeds it.
#[test]
#[ignore = "takes up to a minute"]
#[should_panic(expected = "known bug boot-without-pair-keys-slows-robots")]
fn boot_without_pair_keys_keeps_full_speed() {
    for seed in 1..=40 {
        let overrides = format!("virtual_time = true\nseed = {seed}");
        let report = Scenario::read_file("field/cold-boot", &overrides).run_without_violation();
        let limits = [("windows/boot/degraded_percent", 0.5)];
        assert_targets("boot-without-pair-keys-slows-robots", &report, &limits);
    }
}
