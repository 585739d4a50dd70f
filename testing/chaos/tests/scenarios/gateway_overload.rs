//! Gateways with too little CPU time, in virtual time.

use crate::harness::{Report, Scenario};

fn run_overload(overrides: &str) -> Report {
    Scenario::read_file("scale/gateway-overload-model", overrides).run_without_violation()
}

#[test]
#[ignore = "takes over 10 s"]
fn twice_the_capacity_keeps_leases_and_full_speed_returns_within_two_seconds() {
    for seed in 1..=3 {
        let report = run_overload(&format!("seed = {seed}"));
        report.assert_at_least("windows/overload/degraded_percent", 30.0);
        report.assert_at_most("windows/overload/conservative_percent", 8.0);
        report.assert_at_most("windows/overload/distrusted_neighbour_percent", 25.0);
        report.assert_at_most("windows/recovered/degraded_percent", 0.1);
    }
}

#[test]
#[ignore = "takes 5 s"]
fn robots_leave_an_overloaded_gateway_for_the_other() {
    let report = run_overload(
        "cluster.gateways_per_site = 2
         faults = [{ at_s = 2, kind = 'limit_gateways', gateway = { index = 0 }, cpu_us_per_robot_s = 10 }]",
    );
    report.assert_at_most("conservative_percent", 0.0);
    report.assert_at_most("windows/overload/degraded_percent", 0.1);
}
