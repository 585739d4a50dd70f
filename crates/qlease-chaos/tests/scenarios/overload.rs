//! One operator's flood and two censoring proposers harm nobody else.

use crate::harness::Scenario;

#[test]
#[ignore = "takes half a minute"]
fn flood_of_a_site_operator_slows_no_robot() {
    let report = Scenario::read_file("chaos/decision-flood", "").check_promises();
    report.assert_at_most("degraded_percent", 0.1);
    report.assert_at_most("decision_ack_max_ms", 3000.0);
}

#[test]
#[ignore = "takes half a minute"]
fn emptied_replica_rejoins_although_two_proposers_omit_its_nonces() {
    let report = Scenario::read_file("chaos/censored-recovery", "").check_promises();
    report.assert_at_most("faults/1/evidence/replica_recovery_ms", 10_000.0);
}
