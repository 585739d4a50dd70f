//! `qlease sim run` against real replica and gateway processes.

use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{PROGRAM, acquire_cluster_lock};

const FLEET: &str = r#"
sites = [{ name = "north", robot_count = 70, zone_count = 5 }, { name = "south", robot_count = 30, zone_count = 3 }]
clocks = { robot_offset_ms = [-250, 250] }
"#;

fn run_simulator(scenario: &str, arguments: &[&str]) -> (Output, TempDir) {
    let _lock = acquire_cluster_lock();
    let directory = TempDir::new().unwrap();
    std::fs::write(
        directory.path().join("scenario.toml"),
        format!("{FLEET}{scenario}"),
    )
    .unwrap();
    let output = Command::new(PROGRAM)
        .args(["sim", "run", "scenario.toml", "--report", "report.json"])
        .args(arguments)
        .current_dir(&directory)
        .output();
    (output.unwrap(), directory)
}

fn read_report((output, directory): &(Output, TempDir)) -> Value {
    println!("{}", String::from_utf8_lossy(&output.stdout));
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap())
            .unwrap();
    assert_eq!(report["violation_count"], 0);
    report
}

#[track_caller]
fn assert_between(figures: &Value, key: &str, low: f64, high: f64) {
    let value = figures[key]
        .as_f64()
        .unwrap_or_else(|| panic!("{key} is not a number"));
    assert!(
        (low..=high).contains(&value),
        "{key} is {value}, expected {low} to {high}"
    );
}

const REVOCATIONS_WITH_TWO_REPLICAS_KILLED: &str = r#"
duration_s = 6
faults = [{ at_s = 0.5, kind = "kill", replicas = [5, 6] }]
decisions.bursts = [{ at_s = 1, duration_s = 1, count = 10, site = "north" }]
"#;

fn assert_work_was_done(report: &Value) {
    assert_eq!(report["robot_count"], 100);
    assert_eq!(report["revocation_count"], 10);
    assert_eq!(report["observed_revocation_count"], 10);
    assert_eq!(report["sites"]["south"]["revocation_count"], 0);
    assert_eq!(report["faults"][0]["evidence"]["process_count"], 2);
    assert_between(report, "renewal_count", 200.0, 700.0);
    assert_between(report, "peer_check_count", 30_000.0, 80_000.0);
    assert_between(report, "trust_after_ack_max_ms", 0.0, 2_500.0);
    assert_between(report, "degraded_percent", 0.0, 50.0);
    for key in [
        "renewal_p50_ms",
        "renewal_p99_ms",
        "renewal_p999_ms",
        "renewal_max_ms",
        "radio_bytes_per_robot_s",
        "robot_cpu_us_per_s",
        "server_cpu_us_per_renewal",
        "trust_after_submit_max_ms",
        "contact_to_trust_p99_ms",
    ] {
        assert_between(report, key, f64::MIN_POSITIVE, f64::MAX);
        assert_between(&report["sites"]["north"], key, f64::MIN_POSITIVE, f64::MAX);
    }
    // R2: no acknowledgement comes before the receipt delay.
    assert_between(report, "decision_ack_p99_ms", 700.0, 30_000.0);
}

#[test]
#[ignore = "takes over 10 s"]
fn fleet_renews_and_revocations_apply_with_two_replicas_killed() {
    let run = run_simulator(
        REVOCATIONS_WITH_TWO_REPLICAS_KILLED,
        &["--set", "network='warehouse'", "--html", "report.html"],
    );
    assert_work_was_done(&read_report(&run));
    let html = std::fs::read_to_string(run.1.path().join("report.html")).unwrap();
    assert!(html.contains("<svg") && html.contains("<title>kill</title>"));
}

#[test]
#[ignore = "takes over 10 s"]
fn shard_processes_merge_into_one_report() {
    let run = run_simulator(REVOCATIONS_WITH_TWO_REPLICAS_KILLED, &["--processes", "3"]);
    assert_work_was_done(&read_report(&run));
}

#[test]
#[ignore = "takes over 10 s"]
fn robots_slow_down_without_quorum_and_recover_unaided() {
    let scenario = r#"
        duration_s = 12
        faults = [{ at_s = 0, kind = "pause", replicas = [0, 2, 3], duration_s = 6 }]
        windows = [{ name = "outage", from_s = 3.5, to_s = 5.5 }, { name = "end", from_s = 11, to_s = 12 }]
    "#;
    let report = read_report(&run_simulator(scenario, &[]));
    let outage = &report["windows"]["outage"];
    assert_between(outage, "conservative_percent", 100.0, 100.0);
    assert_between(outage, "peer_check_count", 10_000.0, 25_000.0);
    assert_eq!(outage["renewal_count"], 0);
    assert_between(&report, "renewal_p99_ms", 1e300, f64::MAX);
    assert_between(&report, "recovery_ms", 10.0, 5_000.0);
    assert_between(&report["windows"]["end"], "conservative_percent", 0.0, 1.0);
}

#[test]
#[ignore = "takes over 10 s"]
fn no_revocation_is_acknowledged_if_the_quorum_never_returns() {
    let scenario = r#"
        duration_s = 4
        faults = [{ at_s = 0, kind = "kill", replicas = [0, 2] }, { at_s = 0, kind = "pause", replicas = [3] }]
        decisions.bursts = [{ at_s = 2, count = 10 }]
    "#;
    let report = read_report(&run_simulator(scenario, &[]));
    assert_eq!(report["revocation_count"], 0);
    assert_eq!(report["unacknowledged_decision_count"], 10);
    assert_between(&report, "decision_ack_p99_ms", 1e300, f64::MAX);
}

#[test]
fn byzantine_fault_is_refused_instead_of_ignored() {
    let (output, directory) = run_simulator("faults = [{ at_s = 1, kind = 'byzantine' }]", &[]);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("qlease-chaos"));
    assert!(!directory.path().join("report.json").exists());
}
