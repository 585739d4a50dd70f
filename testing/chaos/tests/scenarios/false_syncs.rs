//! A gateway that lies about the fields of the sync slows no robot for long. Each run also checks P3.

use crate::faulty_gateway::create_overrides;
use crate::field_runs::run_seed;

/// Gives either gateway `fault` in turn, because either can be the robots' primary.
fn check_fault(fault: &str, settings: &str) {
    for index in 0..2 {
        let overrides = format!("{settings}\n{}", create_overrides(120, index, fault));
        let report = run_seed("incident", "network = 'warehouse'", &overrides, 1);
        report.assert_at_most("windows/failover/degraded_percent", 0.1);
        report.assert_at_most("windows/later/degraded_percent", 0.01);
        report.assert_at_most("worst_site_renewal_p99_ms", 300.0);
        report.assert_at_most("conservative_percent", 0.0);
    }
}

fn check_behaviour(behaviour: &str) {
    check_fault(
        &format!("kind = 'byzantine_gateways', behaviours = ['{behaviour}']"),
        "",
    );
}

#[test]
fn withheld_forwarding_costs_a_failover() {
    check_behaviour("withhold_forwarding");
}

#[test]
fn replayed_and_damaged_forwarding_changes_nothing() {
    check_behaviour("false_forwarding");
}

#[test]
fn false_schedules_delay_no_renewal() {
    check_behaviour("false_schedules");
}

#[test]
fn false_introductions_displace_no_contact() {
    check_behaviour("false_introductions");
}

#[test]
fn gateways_that_cannot_reach_each_other_still_serve_a_failover() {
    check_fault(
        "kind = 'kill', duration_s = 0.2",
        "gateway.forwarding_addresses = []",
    );
}
