//! P6 and limited time in `scenarios/motion`, in virtual time.

use crate::field_misses::assert_targets;
use crate::harness::{Report, Scenario};

fn run_motion(name: &str, overrides: &str) -> Report {
    let overrides = format!("virtual_time = true\n{overrides}");
    Scenario::read_file(&format!("motion/{name}"), &overrides).run_without_violation()
}

#[test]
fn honest_robots_are_rarely_limited_within_their_share_of_the_radio() {
    for (name, limited_percent_max) in [("aisles", 0.1), ("grid", 0.2)] {
        let report = run_motion(name, "duration_s = 30");
        report.assert_at_least("contact_count", 2000.0);
        report.assert_at_most("limited_percent", limited_percent_max);
        report.assert_at_most("airtime_us_per_robot_s", 1875.0);
        report.assert_at_most("worst_site_renewal_p99_ms", 300.0);
    }
}

#[test]
fn p6_no_impostor_is_trusted_while_errors_are_within_their_bounds() {
    let report = run_motion("impostors", "duration_s = 25");
    for attack in ["pass", "tailgate", "swap"] {
        report.assert_at_least(
            &format!("sites/{attack}/impostor_detection_count"),
            20_000.0,
        );
    }
    report.assert_at_most("trusted_impostor_ppm", 0.0);
    report.assert_at_most("limited_percent", 0.2);
}

#[test]
fn proxied_vehicles_rarely_limit_their_neighbours_unless_the_broker_is_slow() {
    let report = run_motion("proxied", "duration_s = 20");
    report.assert_at_least("contact_count", 500.0);
    report.assert_at_most("limited_percent", 0.5);
    let report = run_motion("proxied", "duration_s = 5\nmotion.broker_delay_ms = 300");
    report.assert_at_least("limited_percent", 50.0);
}

#[test]
fn p6_no_impostor_is_taken_for_a_proxied_vehicle() {
    let overrides = "duration_s = 12\nmotion.proxied_percent = 67\nmotion.broker_delay_ms = 25";
    let report = run_motion("impostors", overrides);
    report.assert_at_least("sites/swap/impostor_detection_count", 2000.0);
    report.assert_at_most("trusted_impostor_ppm", 0.0);
}

#[test]
fn overstated_separation_shows_as_trusted_impostors() {
    let report = run_motion("impostors", "duration_s = 6\nmotion.separation_m = 1.3");
    report.assert_at_least("sites/swap/trusted_impostor_ppm", 1000.0);
    report.assert_at_least("impostor_trust_max_ms", 100.0);
}

#[test]
fn p6_lying_gateways_get_no_impostor_trusted() {
    let faults = "faults = [
      { at_s = 0.0, kind = 'impostor', robots = { count = 100 }, attack = 'swap' },
      { at_s = 3.0, kind = 'byzantine_gateways', gateways = [{}], behaviours = ['false_poses'], duration_s = 4.0 },
      { at_s = 7.0, kind = 'byzantine_gateways', gateways = [{}], behaviours = ['delay_deliveries'] },
    ]";
    let report = run_motion(
        "aisles",
        &format!("duration_s = 12\nmotion.noise = 'bounded'\n{faults}"),
    );
    report.assert_at_least("impostor_detection_count", 10_000.0);
    report.assert_at_least("limited_percent", 1.0);
    report.assert_at_most("trusted_impostor_ppm", 0.0);
}

#[test]
fn robots_bypass_a_gateway_that_introduces_false_peers_or_forwards_nothing() {
    for (index, behaviour, limited_percent_max) in [
        (0, "false_introductions", 1.0),
        (1, "withhold_forwarding", 3.0),
    ] {
        let overrides = format!(
            "duration_s = 24
      windows = [{{ name = 'late', from_s = 16, to_s = 24 }}]
      faults = [{{ at_s = 0.0, kind = 'byzantine_gateways', gateways = [{{ index = {index} }}], behaviours = ['{behaviour}'] }}]"
        );
        let report = run_motion("aisles", &overrides);
        report.assert_at_most("windows/late/limited_percent", limited_percent_max);
        report.assert_at_most("windows/late/conservative_percent", 0.01);
    }
}

#[test]
#[ignore = "takes over 10 s"]
#[should_panic(expected = "known bug false-introductions-limit-robots")]
fn false_introductions_limit_robots_for_at_most_2_percent_of_the_time() {
    for seed in 1..=10 {
        let overrides = format!(
            "seed = {seed}
      duration_s = 15
      faults = [{{ at_s = 0.0, kind = 'byzantine_gateways', gateways = [{{ index = 0 }}], behaviours = ['false_introductions'] }}]"
        );
        let report = run_motion("aisles", &overrides);
        let limits = [("limited_percent", 2.0)];
        assert_targets("false-introductions-limit-robots", &report, &limits);
    }
}
