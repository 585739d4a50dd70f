//! P1 to P4 hold in every scenario of `scenarios/chaos/`.

use crate::harness::{Report, Scenario};

fn check_file(name: &str) -> Report {
    Scenario::read_file(&format!("chaos/{}", name.replace('_', "-")), "").check_promises()
}

macro_rules! define_scenario_tests {
    ($($name:ident),*) => {$(
        #[test]
        #[ignore = "takes up to a minute"]
        fn $name() {
            check_file(stringify!($name));
        }
    )*};
}

define_scenario_tests!(
    cell_timescale,
    compromised_robots,
    conflicting_decisions,
    cut_off_robots,
    byzantine_then_restart,
    byzantine_gateways,
    maintenance,
    missed_replacements,
    partitions,
    proposer_failures,
    replaced_peers,
    replica_clocks,
    robot_clocks,
    two_byzantine_replicas,
    every_behaviour
);

#[test]
#[ignore = "takes a minute"]
fn disks() {
    let report = check_file("disks");
    let get_evidence = |kind: &str, key: &str| {
        let fault = report
            .get_array("faults")
            .iter()
            .find(|fault| fault["kind"] == kind);
        fault.unwrap()["evidence"][key].as_u64().unwrap()
    };
    assert_eq!(get_evidence("full_disk", "stopped_processes"), 1);
    assert!(get_evidence("duplicate_process", "peer_reports") > 0);
}

#[test]
#[ignore = "takes 40 s"]
fn loss_of_either_uplink_slows_no_robot() {
    let report = Scenario::read_file("field/lost-uplink", "").run_without_violation();
    for partition in [1, 2] {
        assert!(report.get_number(&format!("faults/{partition}/evidence/blocked_bytes")) > 0.0);
    }
    report.assert_at_most("slowdown_count", 0.0);
}
