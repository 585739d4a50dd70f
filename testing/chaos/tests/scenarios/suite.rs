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
