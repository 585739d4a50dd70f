//! The sections about compromised and slow robots.

use std::fs;

use qlease_agent::AgentClient;
use qlease_cluster::Node;
use qlease_core::ZoneId;

use super::{Incident, find_digest};
use crate::environment::{TestAgent, assert_contains, wait_until, write_setting};

#[test]
#[ignore = "run by .ci/steps/52-runbook"]
fn compromised_robot_loses_trust_and_returns_with_a_new_key() {
    let mut incident = Incident::start("A robot is compromised");
    let [mut robot, vulnerable, observer] = ["robot-17", "vulnerable", "observer"]
        .map(|robot_id| TestAgent::start(&incident.cluster, robot_id));
    incident
        .cluster
        .run_for_json("robot label vulnerable --set firmware=2.1 --yes");
    let client = AgentClient::connect(observer.directory.join("agent.sock")).unwrap();
    client
        .begin_contact(&"robot-17".parse().unwrap(), None)
        .unwrap();
    let is_trusted = || client.check_peer("robot-17", ZoneId(0)).is_trusted();
    wait_until("robot-17 is trusted", is_trusted);

    incident
        .section
        .cover_passage("Within 2.5 s of exit code 0", 3);
    incident.run_command("qlease robot revoke robot-17", 0);
    std::thread::sleep(std::time::Duration::from_millis(2500));
    assert!(!is_trusted());
    incident.run_command("qlease robot revoke --site", 0);
    vulnerable.wait_for_lease(false);
    assert_eq!(incident.cluster.list_ids("--status active"), "observer");

    incident.section.cover_passage("On exit code 4", 2);
    let paused_nodes = [4, 5, 6].map(Node::Replica);
    incident.cluster.nodes.pause_nodes(&paused_nodes);
    let output = incident.run_with_arguments("qlease robot revoke robot-17", "--timeout 2", 4);
    incident.cluster.nodes.resume_nodes(&paused_nodes);
    incident.run_command("qlease robot revoke robot-17", 0);
    incident.set_placeholder("DIGEST", find_digest(&output));
    incident.run_command("qlease decision status", 0);

    incident
        .section
        .cover_passage("If the key may have been copied", 2);
    robot.stop_process();
    let key_file = robot.directory.join("state/robot.key");
    fs::rename(&key_file, incident.get_path("copied.key")).unwrap();
    incident.set_placeholder("/etc/qlease/agent.toml", "robot-17/agent.toml");
    let output = incident.run_command("qlease agent keygen", 0);
    let arguments = format!("robot-17 --key-hash {}", find_digest(&output));
    incident.run_with_arguments("qlease robot rotate-key", &arguments, 0);
    incident.run_with_arguments("qlease robot reinstate", "robot-17 --reason repaired", 0);
    robot.restart_process();
    robot.wait_for_lease(true);
    fs::rename(incident.get_path("copied.key"), key_file).unwrap();
    robot.restart_process();
    wait_until("the copied key is refused", || {
        incident
            .cluster
            .run_command("agent status --config robot-17/agent.toml")
            .stdout
            .contains("another key")
    });
    incident.assert_covered();
}

#[test]
#[ignore = "run by .ci/steps/52-runbook"]
fn slow_robots_return_to_normal_speed() {
    let mut incident = Incident::start("Robots are slow");
    let mut robot = TestAgent::start(&incident.cluster, "robot-17");
    incident.set_placeholder("ID", "robot-17");
    incident.set_placeholder("/etc/qlease/agent.toml", "robot-17/agent.toml");
    incident.set_placeholder("/etc/qlease/gateway.toml", "gateway-0-0/config.toml");

    incident.section.cover_passage("| One robot |", 2);
    let config_file = robot.directory.join("agent.toml");
    let correct_config = fs::read(&config_file).unwrap();
    write_setting(&config_file, "site", "south");
    robot.restart_process();
    robot.wait_for_lease(false);
    let output =
        incident.run_with_arguments("qlease doctor /etc/qlease/agent.toml", "--timeout 2", 1);
    assert_contains(&output, "does not serve the site");
    fs::write(&config_file, correct_config).unwrap();
    robot.restart_process();
    incident
        .cluster
        .run_for_json("robot revoke robot-17 --reason inspection --yes");
    assert_contains(
        &incident.run_command("qlease robot explain", 0),
        "qlease robot reinstate",
    );
    incident
        .cluster
        .run_for_json("robot reinstate robot-17 --reason inspected --yes");
    robot.wait_for_lease(true);

    incident.section.cover_passage("has no key |", 1);
    robot.stop_process();
    let (key_file, other_file) = (
        robot.directory.join("state/robot.key"),
        incident.get_path("robot.key"),
    );
    fs::rename(&key_file, &other_file).unwrap();
    let output = incident.run_in_terminal(
        "timeout --foreground 10 qlease agent run --config robot-17/agent.toml",
        1,
    );
    assert_contains(&output, "has no key");
    fs::rename(other_file, key_file).unwrap();
    robot.restart_process();
    robot.wait_for_lease(true);

    incident.section.cover_passage("| One site |", 3);
    let gateways = [0, 1].map(|index| Node::Gateway { site: 0, index });
    incident.cluster.nodes.kill_nodes(&gateways);
    robot.wait_for_lease(false);
    assert_contains(
        &incident.run_command("qlease doctor", 1),
        "site north: cannot connect",
    );
    let output = incident.run_command("qlease doctor /etc/qlease/gateway.toml", 0);
    assert_contains(&output, "the gateway does not run");
    incident.cluster.nodes.start_nodes(&gateways).unwrap();

    incident.section.cover_passage("by themselves", 1);
    robot.wait_for_lease(true);
    // This row only refers to another section.
    incident.section.cover_passage("| All sites |", 1);
    incident.assert_covered();
}
