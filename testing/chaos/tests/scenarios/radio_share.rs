//! Admission on a share of the radio, with two full access points of `scenarios/radio`.

use crate::harness::{Report, Scenario};

fn run_radio(name: &str, overrides: &str) -> Report {
    let overrides = format!(
        "virtual_time = true
         sites = [{{ name = 'a', robot_count = 160, zone_count = 20 }}]
         decisions.bursts = [{{ at_s = 18, duration_s = 5, count = 25 }}]
         {overrides}"
    );
    Scenario::read_file(&format!("radio/{name}"), &overrides).run_without_violation()
}

#[test]
#[ignore = "takes over 10 s"]
fn twentieth_of_the_radio_keeps_leases_and_full_speed_returns_within_three_seconds() {
    for seed in 1..=3 {
        let report = run_radio("twentieth-of-radio", &format!("seed = {seed}"));
        report.assert_at_least("windows/burst/limited_percent", 80.0);
        report.assert_at_most("windows/steady/conservative_percent", 4.0);
        report.assert_at_most("windows/burst/conservative_percent", 4.0);
        report.assert_at_most("windows/recovered/degraded_percent", 0.1);
    }
}

#[test]
#[ignore = "takes over 10 s"]
fn restart_of_most_agents_of_an_access_point_slows_no_other_robot() {
    let faults = "faults = [
      { at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] },
      { at_s = 0, kind = 'limit_radio', capacity_percent = 25 },
      { at_s = 8, duration_s = 0.5, kind = 'stop_robots', robots = { first = 0, count = 64 } },
      { at_s = 20, duration_s = 0.5, kind = 'stop_robots', robots = { first = 80, count = 64 } },
    ]";
    for seed in 1..=2 {
        let overrides = format!("virtual_time = true\nseed = {seed}\n{faults}");
        let report =
            Scenario::read_file("radio/rolling-restart", &overrides).run_without_violation();
        report.assert_at_most("windows/steady/limited_percent", 0.1);
        report.assert_at_most("windows/burst/limited_percent", 0.1);
    }
}

/// The short timeouts for the gaps can fill a queue for a moment, which is no overload.
#[test]
#[ignore = "takes over 10 s"]
fn roaming_gaps_keep_full_speed_on_a_quarter_of_the_radio() {
    for seed in 1..=3 {
        let overrides = format!(
            "seed = {seed}
             neighbours.distant_percent = 25
             network.radio = {{ roaming_gap_max_ms = 1000, loss_percent = 2, loss_burst_frames = 4 }}"
        );
        let report = run_radio("quarter-of-radio", &overrides);
        report.assert_at_most("windows/steady/limited_percent", 0.25);
        report.assert_at_most("windows/burst/limited_percent", 1.0);
    }
}

/// Any shedding of extra syncs would show as degraded time, because contacts are not announced.
#[test]
#[ignore = "takes over 10 s"]
fn jitter_and_a_long_delay_shed_nothing_on_a_channel_with_room() {
    for radio in [
        "{ delay_median_ms = 20, delay_p99_ms = 50 }",
        "{ delay_median_ms = 6, delay_p99_ms = 70 }",
    ] {
        let overrides = format!("neighbours.notice_s = 0\nnetwork.radio = {radio}");
        let report = run_radio("quarter-of-radio", &overrides);
        report.assert_at_most("conservative_percent", 0.0);
        report.assert_at_most("degraded_percent", 0.1);
    }
}
