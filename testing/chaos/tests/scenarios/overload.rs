//! One operator's flood and two censoring proposers harm nobody else.

use crate::harness::Scenario;

#[test]
#[ignore = "needs four idle cores for half a minute"]
fn flood_of_a_site_operator_slows_no_robot() {
    let report = Scenario::read_file("chaos/decision-flood", "").check_promises();
    report.assert_at_most("conservative_percent", 0.0);
    report.assert_at_most("degraded_percent", 0.1);
    report.assert_at_most("decision_ack_max_ms", 3000.0);
}

#[test]
#[ignore = "takes half a minute"]
fn emptied_replica_rejoins_although_two_proposers_omit_its_nonces() {
    let report = Scenario::read_file("chaos/censored-recovery", "").check_promises();
    report.assert_at_most("faults/1/evidence/replica_recovery_ms", 10_000.0);
}

/// `check_promises` fails if a behaviour never acts, as when the replica cannot load its snapshot.
#[test]
#[ignore = "takes half a minute"]
fn emptied_replica_with_false_history_rejoins_and_signs_stale_state() {
    let scenario = "duration_s = 14
        network = 'warehouse'
        sites = [{ name = 'a', robot_count = 60 }]
        decisions = { rate_per_minute = 120, bursts = [{ at_s = 10, duration_s = 3, count = 10 }] }
        faults = [
          { at_s = 0, kind = 'fill_history', duration_s = 4, decision_count = 2000 },
          { at_s = 5, kind = 'crash', duration_s = 1, replicas = [1], disk = 'empty' },
          { at_s = 5.5, kind = 'byzantine', replicas = [1], behaviours = ['false_history', 'sign_stale_state'] },
        ]";
    Scenario::parse(scenario).check_promises();
}

#[test]
#[ignore = "takes half a minute"]
fn exhausted_key_limit_affects_one_site_until_its_reset() {
    let report = Scenario::read_file("chaos/key-limit", "").check_promises();
    let evidence = &report.get_array("faults")[0]["evidence"];
    for key in [
        "rejected_decisions",
        "other_site_enrolments",
        "rotations_after_reset",
    ] {
        assert_eq!(evidence[key], 1, "{key}");
    }
}
