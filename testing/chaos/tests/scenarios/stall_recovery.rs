//! Recovery from a stall, and from other faults on a tenth of the radio.

use crate::field::resize_incident;
use crate::field_misses::assert_targets;
use crate::field_runs::run_seeds;
use crate::harness::{Report, Scenario};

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

fn run_stall_among_decisions(seed: u64) -> Report {
    let overrides = format!("seed = {seed}\n virtual_time = true");
    let report =
        Scenario::read_file("scale/stall-among-decisions", &overrides).run_without_violation();
    // A push of chain values alone takes at most 120 ms.
    report.assert_at_least("recovery_ms", 150.0);
    report
}

#[test]
#[ignore = "takes over 10 s"]
fn sites_that_need_a_download_recover_from_a_stall_within_500_ms() {
    for seed in [6, 8, 11] {
        run_stall_among_decisions(seed).assert_at_most("recovery_ms", 500.0);
    }
}

#[test]
#[ignore = "takes over 10 s"]
#[should_panic(expected = "known bug small-site-recovers-late")]
fn every_small_site_recovers_from_a_stall_within_500_ms() {
    let (report, limits) = (run_stall_among_decisions(312), [("recovery_ms", 500.0)]);
    assert_targets("small-site-recovers-late", &report, &limits);
}

/// Runs two access points of `stall-on-a-tenth` on three seeds, with the keys in `fault` instead of its stall.
fn run_on_a_tenth(fault: &str, decisions_per_minute: u32) -> impl Iterator<Item = Report> {
    (1..=3).map(move |seed| {
        let overrides = format!(
            "seed = {seed}
             virtual_time = true
             sites = [{{ name = 'a', robot_count = 160, zone_count = 20 }}]
             decisions.rate_per_minute = {decisions_per_minute}
             faults = [
               {{ at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] }},
               {{ at_s = 0, kind = 'limit_radio', capacity_percent = 10 }},
               {{ at_s = 10, {fault} }},
             ]"
        );
        Scenario::read_file("radio/stall-on-a-tenth", &overrides).run_without_violation()
    })
}

#[test]
#[ignore = "takes over 10 s"]
fn stall_on_a_tenth_of_the_radio_causes_no_storm() {
    let stall = "kind = 'pause', replicas = [0, 1, 2, 3, 4, 5, 6], duration_s = 3";
    for report in run_on_a_tenth(stall, 0) {
        report.assert_at_least("slowdown_count", 150.0);
        report.assert_at_most("recovery_ms", 500.0);
        report.assert_at_most("windows/burst/own_airtime_us_per_robot_s", 900.0);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn gateway_that_dies_on_a_tenth_of_the_radio_causes_no_storm() {
    for report in run_on_a_tenth("kind = 'kill', gateways = [{ index = 0 }]", 50) {
        report.assert_at_most("limited_percent", 0.5);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn gateway_that_restarts_on_a_tenth_of_the_radio_causes_no_storm() {
    for report in run_on_a_tenth(
        "kind = 'kill', gateways = [{ index = 0 }], duration_s = 1",
        50,
    ) {
        report.assert_at_most("limited_percent", 0.5);
    }
}

#[test]
#[ignore = "takes over 10 s"]
#[should_panic(expected = "known bug fault-on-a-tenth-causes-overload")]
fn restart_of_both_gateways_on_a_tenth_of_the_radio_causes_no_storm() {
    let fault = "kind = 'kill', gateways = [{ index = 0 }, { index = 1 }], duration_s = 1";
    for report in run_on_a_tenth(fault, 50) {
        // 5 s of the 24, which the handshakes and certificates need.
        let limits = [("limited_percent", 21.0)];
        assert_targets("fault-on-a-tenth-causes-overload", &report, &limits);
    }
}

/// On an idle radio, the stall limits robots for 2.4% of its window, and the cluster's restart for 4%.
#[test]
#[ignore = "takes over 10 s"]
fn faults_on_a_tenth_of_the_radio_start_no_overload() {
    for seed in 1..=3 {
        let overrides = format!("seed = {seed}\nvirtual_time = true");
        let report =
            Scenario::read_file("radio/faults-on-a-tenth", &overrides).run_without_violation();
        report.assert_at_most("windows/gateway_restart/limited_percent", 0.5);
        report.assert_at_most("windows/stall/limited_percent", 4.0);
        report.assert_at_most("windows/radio_outage/limited_percent", 5.0);
        report.assert_at_most("windows/cluster_restart/limited_percent", 15.0);
    }
}

/// The replacement needs real time. Its closings alone take 2.3 s of the channel.
#[test]
#[ignore = "takes half a minute"]
#[should_panic(expected = "known bug epoch-change-ends-leases-on-a-full-radio")]
fn replacement_on_a_tenth_of_the_radio_ends_no_lease() {
    let overrides = "duration_s = 20
        sites = [{ name = 'a', robot_count = 80, zone_count = 5 }]
        windows = [{ name = 'replacement', from_s = 2, to_s = 20 }]
        faults = [
          { at_s = 0, kind = 'limit_radio', capacity_percent = 10 },
          { at_s = 2, duration_s = 1, kind = 'replace', replicas = [3] },
        ]";
    let report = Scenario::read_file("radio/rotation", overrides).run_without_violation();
    let limits = [("windows/replacement/conservative_percent", 0.1)];
    assert_targets("epoch-change-ends-leases-on-a-full-radio", &report, &limits);
}
