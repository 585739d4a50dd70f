//! Failures of other credential and consensus systems. `journal/fault-injection.md` lists all of
//! them with their tests.

use crate::harness::{Report, Scenario};

/// Above the full send queues of one peer and two gateways, which are the largest permitted growth.
const MEMORY_GROWTH_MIB_MAX: f64 = 48.0;

fn assert_bounded_memory(report: &Report) {
    for key in ["replica_memory_mib", "gateway_memory_mib"] {
        let series = report.get_series(key, 0.0);
        let growth_mib = series.iter().copied().fold(0.0, f64::max) - series[0];
        assert!(
            growth_mib < MEMORY_GROWTH_MIB_MAX,
            "{key} grew by {growth_mib}"
        );
    }
}

#[test]
#[ignore = "takes 20 s"]
fn robots_that_boot_together_do_not_renew_together() {
    let overrides = "duration_s = 10\nfleet = { boot_spread_s = 0, warm_up_s = 0 }\ndecisions.rate_per_minute = 0";
    let rates = Scenario::read_file("reference", overrides)
        .run_without_violation()
        .get_series("renewals_per_s", 4.0);
    // Robots in phase would put a whole 2 s period into one half second: four times the mean.
    let half_seconds: Vec<f64> = rates
        .chunks(rates.len() / 12)
        .map(|chunk| chunk.iter().sum())
        .collect();
    let mean = half_seconds.iter().sum::<f64>() / half_seconds.len() as f64;
    assert!(
        half_seconds.iter().all(|sum| *sum < 1.75 * mean),
        "{half_seconds:?}"
    );
}

#[test]
#[ignore = "takes 90 s"]
fn fleet_recovers_from_a_3_s_and_a_60_s_stall_with_bounded_memory() {
    let overrides = r#"
        duration_s = 76
        network = "warehouse"
        faults = [
          { at_s = 2, kind = "pause", replicas = [0, 1, 2, 3, 4, 5, 6], duration_s = 3 },
          { at_s = 10, kind = "pause", replicas = [0, 1, 2, 3, 4, 5, 6], duration_s = 60 },
        ]
        decisions.rate_per_minute = 0
        decisions.bursts = [{ at_s = 1, count = 50 }, { at_s = 69, duration_s = 2, count = 100 }]"#;
    let report = Scenario::read_file("reference", overrides).check_promises();
    assert_eq!(report.get_series("conservative_percent", 30.0)[0], 100.0);
    report.assert_at_most("recovery_ms", 4000.0);
    assert_bounded_memory(&report);
}

#[test]
#[ignore = "takes 20 s"]
fn renewals_continue_on_full_disks() {
    let overrides = r#"
        duration_s = 8
        decisions.rate_per_minute = 0
        faults = [{ at_s = 0, kind = "full_disk", replicas = [0, 1, 2, 3, 4, 5, 6] }]"#;
    let report = Scenario::read_file("reference", overrides).run_without_violation();
    assert_eq!(
        report.get_number("faults/0/evidence/stopped_processes"),
        0.0
    );
    // Each replica tries to store its attested time at most once a second (R7), during the run and the
    // 3 s of its drain. Any other refused write stops it.
    report.assert_at_least("faults/0/evidence/refused_writes", 7.0);
    report.assert_at_most("faults/0/evidence/refused_writes", 7.0 * (1.0 + 8.0 + 3.0));
    assert!(report.get_number("renewal_count") >= 3.0 * report.get_number("robot_count"));
}

#[test]
#[ignore = "takes 20 s"]
fn nothing_is_acknowledged_while_three_disks_are_full() {
    let overrides = r#"
        duration_s = 8
        decisions.rate_per_minute = 0
        decisions.bursts = [{ at_s = 1, count = 50 }]
        faults = [{ at_s = 0, kind = "full_disk", replicas = [4, 5, 6], duration_s = 5 }]"#;
    let report = Scenario::read_file("reference", overrides).check_promises();
    assert_eq!(
        report.get_number("faults/0/evidence/stopped_processes"),
        3.0
    );
    assert!(report.get_number("decision_ack_p50_ms") > 4000.0);
}

/// A block takes fewer than six syncs, so the replicas lose power at every point of a commit. The
/// checker compares the site headers that all replicas compute afterwards.
#[test]
#[ignore = "takes 30 s"]
fn power_loss_at_each_sync_leaves_equal_state() {
    let create_fault = |index| {
        format!(
            r#"{{ at_s = {}, kind = "power_loss", replicas = [{index}], after_syncs = {index}, duration_s = 0 }}"#,
            1 + 2 * index
        )
    };
    let faults = (0..7).map(create_fault).collect::<Vec<_>>().join(", ");
    let overrides =
        format!("duration_s = 16\ndecisions.rate_per_minute = 900\nfaults = [{faults}]");
    Scenario::read_file("reference", &overrides).check_promises();
}

#[test]
#[ignore = "takes 45 s"]
fn lost_uplink_slows_no_robot() {
    let report = Scenario::read_file("field/lost-uplink", "").run_without_violation();
    report.assert_conditions("network.uplink.has_backup = true
        faults = [{ kind = 'partition', from = ['a'] }, { kind = 'partition', from = ['a/backup'] }]");
    report.assert_at_most("slowdown_count", 0.0);
}

#[test]
#[ignore = "takes 25 s"]
fn uplink_outage_or_stall_of_one_second_slows_no_robot() {
    let overrides = "duration_s = 13
        sites = [{ name = 'a', robot_count = 60, zone_count = 4 }]
        network.uplink.has_backup = false
        faults = [
          { at_s = 0, kind = 'byzantine', replicas = [0, 4], behaviours = ['sign_stale_state', 'equivocate'] },
          { at_s = 3, duration_s = 1, kind = 'partition', from = ['a'] },
          { at_s = 8, duration_s = 1, kind = 'pause', replicas = [0, 1, 2, 3, 4, 5, 6] },
        ]";
    let report = Scenario::read_file("field/lost-uplink", overrides).run_without_violation();
    report.assert_conditions(
        "faults = [{ kind = 'partition', duration_s = 1 }, { kind = 'pause', duration_s = 1 }]",
    );
    report.assert_at_most("slowdown_count", 0.0);
}

#[test]
#[ignore = "takes 30 s"]
fn peers_that_stop_reading_block_nothing() {
    let overrides = r#"
        duration_s = 20
        decisions.rate_per_minute = 600
        faults = [{ at_s = 1, kind = "pause", replicas = [6], gateways = [{ index = 0 }] }]"#;
    let report = Scenario::read_file("reference", overrides).check_promises();
    report.assert_at_most("conservative_percent", 1.0);
    report.assert_at_most("decision_ack_max_ms", 3000.0);
    assert_bounded_memory(&report);
}
