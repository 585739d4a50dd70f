//! The sections about a lost quorum, a stolen operator key and a lost cluster.

use std::fs;
use std::path::Path;
use std::process::Command;

use qlease_cluster::Node;

use super::{Incident, find_digest};
use crate::environment::{TestAgent, assert_contains, write_setting};
use crate::harness::{PROGRAM, TestCluster};

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn revocation_during_an_outage_applies_afterwards() {
    let mut incident = Incident::start("No quorum");
    incident.cluster.import_robots();
    let robot = TestAgent::start(&incident.cluster, "robot-17");

    // partition-reported-as-slowing-robots.py has the partition of the last sentence.
    incident.section.cover_passage("With fewer than five", 4);
    incident
        .cluster
        .nodes
        .kill_nodes(&[3, 4, 5, 6].map(Node::Replica));
    robot.wait_for_lease(false);
    incident.run_in_terminal("qlease robot list --timeout 1", 5);

    incident.section.cover_passage("1. `qlease status`", 2);
    let output = incident.run_command("qlease status", 5);
    assert_eq!(output.matches("Connection refused").count(), 4, "{output}");
    assert_contains(&incident.run_in_terminal("qlease doctor", 1), "no quorum");

    incident.section.cover_passage("2. To revoke meanwhile", 3);
    let output = incident.run_in_terminal(
        "qlease robot revoke r0 --reason stolen --yes --timeout 2",
        4,
    );

    incident.section.cover_passage("3. Afterwards", 2);
    incident.cluster.nodes.start_all().unwrap();
    robot.wait_for_lease(true);
    incident.run_command("qlease decision resend", 0);
    incident.set_placeholder("DIGEST", find_digest(&output));
    incident.run_command("qlease decision status", 0);
    assert_eq!(incident.cluster.list_ids("--status revoked"), "r0");

    incident.section.cover_passage("consensus is stalled", 2);
    incident
        .cluster
        .nodes
        .set_route(Node::Replica(0), 1, "127.0.0.1:7400".parse().unwrap());
    incident.cluster.nodes.kill_nodes(&[Node::Replica(0)]);
    incident.cluster.nodes.start_all().unwrap();
    incident.wait_for_all_replicas();
    incident.set_placeholder("/etc/qlease/replica.toml", "replica-0/config.toml");
    assert_contains(
        &incident.run_command("qlease doctor", 0),
        "cannot connect to 127.0.0.1:7400",
    );
    incident.assert_covered();
}

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn stolen_operator_key_is_removed_and_its_decisions_are_undone() {
    let mut incident = Incident::start("An operator key is compromised");
    incident.cluster.create_operator_files("eva");
    incident.cluster.run_for_json(
        "operator add eva --public-key eva/operator.pub --role site-operator --site north --yes",
    );
    let enrolment = format!(
        "robot enrol intruder --site north --zone dock --key-hash {:064} --yes --config eva.toml",
        1
    );
    incident.cluster.run_for_json(&enrolment);

    incident.run_command("qlease operator remove", 0);
    incident.run_in_terminal("qlease robot list --config eva.toml", 3);
    incident.run_command("qlease audit list", 0);
    assert_contains(
        &fs::read_to_string(incident.get_path("eva.csv")).unwrap(),
        "intruder",
    );

    incident.section.cover_passage("earlier decisions stay", 2);
    assert_eq!(incident.cluster.list_ids("--status active"), "intruder");
    incident
        .cluster
        .run_for_json("robot revoke intruder --reason stolen --yes");
    assert_eq!(incident.cluster.list_ids("--status active"), "");
    incident.assert_covered();
}

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn restored_cluster_serves_only_confirmed_robots() {
    let mut incident = Incident::start("Restore a backup");
    let [robot, revoked] =
        ["robot-17", "stolen"].map(|robot_id| TestAgent::start(&incident.cluster, robot_id));
    // The agents then have a stored epoch of the old cluster.
    incident
        .cluster
        .wait_until_success("cluster rotate-keys --yes");
    incident
        .cluster
        .run_for_json("backup create --out backup.archive");
    incident
        .cluster
        .run_for_json("robot revoke stolen --reason stolen --yes");
    revoked.wait_for_lease(false);

    // `.ci/check-playbook` runs the playbook.
    incident.section.cover_passage("With three or more", 3);
    incident
        .cluster
        .nodes
        .kill_nodes(&[0, 1, 2].map(Node::Replica));
    for index in 0..3 {
        fs::remove_dir_all(incident.get_path(&format!("replica-{index}/data"))).unwrap();
    }
    incident.cluster.nodes.start_all().unwrap();
    robot.wait_for_lease(false);
    incident.run_in_terminal("qlease status", 5);

    incident.section.cover_passage("1. Shut down", 1);
    incident.section.cover_passage("It prints the backup's", 3);
    let directory = incident.cluster.discard_replicas();
    let command = incident.section.take_command("qlease init cluster");
    let program_directory = Path::new(PROGRAM).parent().unwrap().display();
    for _ in 0..2 {
        let script = format!("PATH={program_directory}:$PATH; {command} 2>&1");
        let output = Command::new("sh")
            .args(["-c", &script])
            .current_dir(&directory)
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success(), "{text}");
        assert_contains(&text, "the backup ends at");
        assert_contains(&text, "Operators: admin");
    }

    incident.section.cover_passage("2. Run `init replica`", 1);
    incident.cluster = TestCluster::start_from_genesis(directory);
    incident.wait_for_all_replicas();
    assert_eq!(incident.cluster.list_ids("--status active"), "");

    incident
        .section
        .cover_passage("3. From your incident records", 2);
    incident.run_in_terminal("sed -i /^stolen$/d unconfirmed-robots.txt", 0);
    incident.section.cover_passage("4. Run", 1);
    incident.run_command("qlease robot reinstate", 0);
    assert_eq!(incident.cluster.list_ids("--status active"), "robot-17");

    incident
        .section
        .cover_passage("5. Install the new trust bundle", 3);
    fs::copy(
        incident.get_path("trust-bundle.toml"),
        robot.directory.join("trust-bundle.toml"),
    )
    .unwrap();
    let gateways = incident.cluster.nodes.get_gateway_addresses(0);
    write_setting(
        &robot.directory.join("agent.toml"),
        "gateways",
        Vec::from_iter(gateways.iter().map(ToString::to_string)),
    );
    incident.run_command("qlease site set-gateways", 0);
    robot.wait_for_lease(true);

    // `surviving_directories_extend_a_backup_by_the_later_revocations` passes the option.
    incident.section.cover_passage("In step 1", 2);
    incident.assert_covered();
}
