//! Virtual time is reproducible, and each radio condition shows in the metrics.

use crate::harness::{Report, Scenario};

fn create_scenario(keys: &str) -> Scenario {
    Scenario::parse(&format!(
        "virtual_time = true
        duration_s = 8
        network = 'warehouse'
        sites = [{{ name = 'a', robot_count = 90 }}]
        fleet.iteration_ms = 2
        windows = [{{ name = 'before', from_s = 0, to_s = 4 }}, {{ name = 'after', from_s = 4, to_s = 8 }}]
        {keys}"
    ))
}

fn run_fault(keys: &str) -> Report {
    create_scenario(&format!("faults = [{{ at_s = 4, {keys} }}]")).run_without_violation()
}

/// Returns the factor by which `key` grows when the fault begins.
fn compute_growth(report: &Report, key: &str) -> f64 {
    report.get_number(&format!("windows/after/{key}"))
        / report.get_number(&format!("windows/before/{key}"))
}

#[test]
fn seed_determines_the_run() {
    let [first, repeated, other] = [1, 1, 2].map(|seed| {
        let keys = format!(
            "seed = {seed}
            decisions.bursts = [{{ at_s = 1, duration_s = 2, count = 10 }}]
            faults = [{{ at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['equivocate'] }},
                      {{ at_s = 2, duration_s = 1, kind = 'kill', gateways = [{{ index = 0 }}] }},
                      {{ at_s = 5, kind = 'restart_all' }}]"
        );
        create_scenario(&keys).check_promises()
    });
    assert_eq!(first.get_array("timeline"), repeated.get_array("timeline"));
    assert_ne!(first.get_array("timeline"), other.get_array("timeline"));
}

#[test]
fn airtime_follows_frames_bytes_and_capacity() {
    let report = run_fault("kind = 'limit_radio', capacity_percent = 50");
    for (window, slowdown) in [("before", 1.0), ("after", 2.0)] {
        let get_figure = |key| report.get_number(&format!("windows/{window}/{key}"));
        let expected_us = slowdown
            * (get_figure("radio_frames_per_robot_s") * 100.0
                + get_figure("radio_bytes_per_robot_s") * 8.0 / 50.0);
        assert!((get_figure("airtime_us_per_robot_s") / expected_us - 1.0).abs() < 0.01);
        let own_us = get_figure("own_airtime_us_per_robot_s");
        assert!((own_us * slowdown / expected_us - 1.0).abs() < 0.01);
        let expected_percent = 60.0 * expected_us / 1e4;
        assert!((get_figure("busiest_access_point_percent") / expected_percent - 1.0).abs() < 0.1);
    }
}

#[test]
fn crowd_has_more_neighbours_and_one_access_point() {
    let report = run_fault("kind = 'crowd_robots', mean_count = 30");
    assert!(compute_growth(&report, "peer_check_count") > 1.5);
    let concentration = compute_growth(&report, "busiest_access_point_percent")
        / compute_growth(&report, "airtime_us_per_robot_s");
    assert!((1.4..1.6).contains(&concentration), "{concentration}");
    assert!(compute_growth(&report, "eligible_robot_s") > 0.99);
}

#[test]
fn flood_uses_airtime() {
    let report = create_scenario(
        "neighbours.mean_count = 0
        faults = [{ at_s = 4, kind = 'compromised_robots', robots = { count = 1 }, behaviours = ['flood_requests'] }]",
    )
    .run_without_violation();
    report.assert_at_most("windows/before/busiest_access_point_percent", 8.0);
    // 1,000 requests a second take 100 us each.
    assert!(report.get_number("windows/after/busiest_access_point_percent") > 10.0);
}

#[test]
fn notice_brings_trust_forward_and_distant_contacts_add_work() {
    let [near, mixed] = [0, 50].map(|percent| {
        create_scenario(&format!(
            "neighbours = {{ notice_s = 2, distant_percent = {percent} }}"
        ))
        .run_without_violation()
    });
    near.assert_at_most("contact_to_trust_p50_ms", 0.0);
    assert!(mixed.get_number("peer_check_count") > 1.7 * near.get_number("peer_check_count"));
    mixed.assert_at_most("contact_count", near.get_number("contact_count") * 1.05);
}

#[test]
fn first_contacts_limit_the_speed_and_revoked_robots_slow_down() {
    let report = create_scenario("decisions.bursts = [{ at_s = 1, duration_s = 2, count = 10 }]")
        .check_promises();
    // At least half of the contacts wait for the median, and few of those waits overlap.
    let wait_ms =
        report.get_number("contact_count") / 2.0 * report.get_number("contact_to_trust_p50_ms");
    let expected_percent = wait_ms / report.get_number("eligible_robot_s") / 10.0;
    assert!(report.get_number("limited_percent") > f64::max(0.5, expected_percent * 0.8));
    report.assert_at_most("degraded_percent", 0.1);
    assert!((1.0..3500.0).contains(&report.get_number("slowdown_after_submit_p99_ms")));
}

#[test]
fn stopped_robot_is_trusted_no_longer_than_its_last_key_proof() {
    let report = run_fault("kind = 'stop_robots', robots = { percent = 50 }");
    assert!(compute_growth(&report, "peer_check_count") < 0.7);
}

#[test]
fn fault_that_needs_processes_is_refused() {
    let scenario = create_scenario(
        "faults = [{ at_s = 1, duration_s = 1, kind = 'full_disk', replicas = [0] }]",
    );
    let stderr = scenario.run_binary().err().unwrap().stderr;
    assert!(stderr.contains("`full_disk` needs real time"), "{stderr}");
}
