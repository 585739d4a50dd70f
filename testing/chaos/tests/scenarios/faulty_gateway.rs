//! One faulty gateway costs only a failover. It is the one that robots prefer, and its fault starts
//! before an incident. Each run also checks P3.

use crate::field_runs::{map_seeds, run_seed, run_seeds};
use crate::harness::Report;

/// Returns the overrides of `incident` in which gateway `index` has `fault` from 4 s.
pub(crate) fn create_overrides(robot_count: u32, index: usize, fault: &str) -> String {
    let revocation_count = robot_count / 3;
    format!(
        "duration_s = 22
         sites = [{{ name = 'a', robot_count = {robot_count}, zone_count = 5 }}]
         decisions.bursts = [{{ at_s = 12, duration_s = 5, count = {revocation_count} }}]
         windows = [{{ name = 'failover', from_s = 4, to_s = 9 }}, {{ name = 'later', from_s = 9, to_s = 22 }}]
         faults = [
           {{ at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] }},
           {{ at_s = 4, gateways = [{{ index = {index} }}], {fault} }},
         ]"
    )
}

/// Asserts `failover_percent_max` of degraded time in the first 5 s of `fault`, and full speed afterwards.
fn check_failover(fault: &str, failover_percent_max: f64) -> Vec<Report> {
    let reports = run_seeds(
        "incident",
        "network = 'warehouse'",
        &create_overrides(120, 0, fault),
    );
    for report in &reports {
        report.assert_at_most("windows/failover/degraded_percent", failover_percent_max);
        report.assert_at_most("windows/later/degraded_percent", 0.01);
        report.assert_at_most("worst_site_renewal_p99_ms", 300.0);
        report.assert_at_most("conservative_percent", 0.0);
    }
    reports
}

fn check_behaviour(behaviour: &str, failover_percent_max: f64) {
    let fault = format!("kind = 'byzantine_gateways', behaviours = ['{behaviour}']");
    check_failover(&fault, failover_percent_max);
}

#[test]
#[ignore = "takes over 10 s"]
fn dead_or_restarted_gateway_delays_no_later_distrust() {
    for fault in ["kind = 'kill'", "kind = 'kill', duration_s = 0.2"] {
        for report in check_failover(fault, 0.1) {
            report.assert_at_most("windows/later/trust_after_submit_p99_ms", 500.0);
        }
    }
}

const WITHHOLDING_FAULT: &str = "kind = 'byzantine_gateways', behaviours = ['withhold_notices']";

/// Checks the distrust of 120 revocations, during which one gateway gets `fault`.
fn check_distrust_beside_fault(fault: &str, seed: u64) -> Report {
    let overrides = format!(
        "duration_s = 9
         sites = [{{ name = 'a', robot_count = 400, zone_count = 5 }}]
         decisions.bursts = [{{ at_s = 1, duration_s = 7, count = 120 }}]
         windows = []
         faults = [
           {{ at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] }},
           {{ at_s = 3, gateways = [{{ index = 0 }}], {fault} }},
         ]"
    );
    let report = run_seed("incident", "network = 'warehouse'", &overrides, seed);
    report.assert_at_most("trust_after_submit_p99_ms", 800.0);
    report.assert_at_most("conservative_percent", 0.0);
    report
}

#[test]
#[ignore = "takes over 10 s"]
fn gateway_that_fails_during_an_incident_delays_distrust_by_at_most_800_ms() {
    for fault in [
        "kind = 'kill'",
        "kind = 'kill', duration_s = 0.2",
        WITHHOLDING_FAULT,
    ] {
        map_seeds(|seed| check_distrust_beside_fault(fault, seed));
    }
}

/// On these seeds, contacts with revoked robots resume while the withholding gateway's proofs are valid.
#[test]
#[ignore = "takes over 10 s"]
fn resumed_contact_beside_a_withholding_gateway_is_distrusted_within_800_ms() {
    for seed in [5, 10] {
        check_distrust_beside_fault(WITHHOLDING_FAULT, seed);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn withholding_gateway_costs_a_failover() {
    check_behaviour("withhold_pairs", 0.1);
    check_behaviour("withhold_notices", 0.1);
}

#[test]
#[ignore = "takes over 10 s"]
fn delaying_gateway_costs_a_failover_whatever_its_echoes_say() {
    for behaviour in ["delay_replies", "delay_deliveries", "false_echoes"] {
        check_behaviour(behaviour, 0.1);
    }
}

/// The first notices cancel all proofs of every robot, which takes 150 ms to repair: 3% of 5 s.
#[test]
fn false_notices_cost_one_repair_of_each_contact() {
    check_behaviour("false_notices", 3.0);
}

const DENSE_FAILOVER_FAULTS: [&str; 5] = [
    "kind = 'kill'",
    "kind = 'kill', duration_s = 0.2",
    "kind = 'byzantine_gateways', behaviours = ['withhold_relayed']",
    "kind = 'byzantine_gateways', behaviours = ['delay_replies']",
    "kind = 'byzantine_gateways', behaviours = ['false_notices']",
];

/// Only a failover from a dead gateway keeps full speed on this channel, but each keeps the renewal budget.
fn check_dense_failover(fault: &str, index: usize, seed: u64) {
    let radio = "network.radio.robots_per_access_point = 250";
    let report = run_seed("dense", radio, &create_overrides(250, index, fault), seed);
    if fault == "kind = 'kill'" {
        report.assert_at_most("windows/failover/degraded_percent", 0.1);
    }
    report.assert_at_most("windows/failover/worst_site_renewal_p99_ms", 300.0);
    report.assert_at_most("windows/later/degraded_percent", 0.1);
    report.assert_at_most("windows/later/worst_site_renewal_p99_ms", 300.0);
}

/// A congested boot can leave the robots at either gateway, so each has the fault in turn.
#[test]
#[ignore = "takes over 10 s"]
fn dense_access_point_keeps_full_speed_in_an_incident_after_a_failover() {
    for fault in DENSE_FAILOVER_FAULTS {
        (0..2).for_each(|index| check_dense_failover(fault, index, 1));
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn dense_access_point_keeps_the_renewal_budget_during_a_failover_on_further_seeds() {
    for (seed, fault) in (2..12).zip(DENSE_FAILOVER_FAULTS.into_iter().cycle()) {
        check_dense_failover(fault, 0, seed);
    }
}
