//! Short runs with a small fleet.

use std::sync::{Mutex, PoisonError};

use crate::harness::Scenario;

/// Runs one cluster at a time, so that two cores suffice.
static CLUSTER_LOCK: Mutex<()> = Mutex::new(());

fn create_scenario(duration_s: u32, faults: &str) -> Scenario {
    Scenario::parse(&format!(
        r#"
        duration_s = {duration_s}
        network = "warehouse"
        sites = [{{ name = "north", robot_count = 60 }}]
        clocks = {{ robot_offset_ms = [-250, 250] }}
        fleet = {{ boot_spread_s = 0.5, warm_up_s = 2.0 }}
        decisions.bursts = [{{ at_s = 0.5, duration_s = 3.0, count = 30 }}]
        faults = [{faults}]
        "#
    ))
}

#[test]
#[ignore = "takes over 10 s"]
fn promises_hold_with_two_byzantine_replicas_and_a_restart_of_all_during_a_burst() {
    let _guard = CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let faults = r#"
        { at_s = 0, kind = "byzantine", replicas = [0, 4], behaviours = ["sign_stale_state", "sign_future_expiry", "acknowledge_early", "equivocate"] },
        { at_s = 2.5, kind = "restart_all", duration_s = 0.5 },"#;
    assert_eq!(
        create_scenario(6, faults)
            .check_promises()
            .get_number("revocation_count"),
        30.0
    );
}

/// The negative control: one fault more than the protocol tolerates must be detected.
#[test]
#[ignore = "takes over 10 s"]
fn checker_assembles_a_wrong_lease_from_three_byzantine_replicas_and_two_lagging_replicas() {
    let _guard = CLUSTER_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let faults = r#"
        { at_s = 0, kind = "byzantine", replicas = [0, 1, 2], behaviours = ["sign_stale_state"] },
        { at_s = 0, kind = "partition", from = [5, 6], to = [0, 1, 2, 3, 4, "operator"] },"#;
    let failure = create_scenario(4, faults)
        .run_binary()
        .err()
        .expect("the run must fail");
    let report = failure
        .report
        .unwrap_or_else(|| panic!("{}", failure.stderr));
    assert!(
        report
            .get_array("violations")
            .iter()
            .any(|violation| violation["promise"] == "P4")
    );
}

#[test]
fn invalid_faults_are_refused_with_their_cause() {
    for (keys, expected) in [
        (r#"kind = "earthquake""#, "earthquake"),
        (
            r#"kind = "byzantine", replicas = [1], behaviours = ["unknown"]"#,
            "unknown variant `unknown`",
        ),
        (
            r#"kind = "byzantine", replicas = [1], behaviours = []"#,
            "`behaviours` is empty",
        ),
        (
            r#"kind = "full_disk", replicas = [1], size = 1"#,
            "unknown field `size`",
        ),
        (
            r#"kind = "full_disk", replicas = [7]"#,
            "replica index is 7",
        ),
        (r#"kind = "full_disk", replicas = [1, 1]"#, "listed twice"),
        (r#"kind = "full_disk""#, "either `replicas` or `proposers`"),
        (
            r#"kind = "rotate_keys", replicas = [1]"#,
            "neither `replicas`",
        ),
        (
            r#"kind = "partition", from = ["south"]"#,
            "unknown site `south`",
        ),
        (
            r#"kind = "slow_cpu", replicas = [1], cpu_percent = 100"#,
            "expected 0 to 99",
        ),
    ] {
        let failure = create_scenario(4, &format!("{{ at_s = 1, {keys} }}"))
            .run_binary()
            .err()
            .expect(keys);
        assert!(
            failure.stderr.contains(expected),
            "{keys}: {}",
            failure.stderr
        );
        assert!(failure.report.is_none());
    }
}
