//! The sections about robots and gateways.

use std::fs;

use qlease_agent::AgentClient;
use qlease_cluster::Node;
use qlease_core::ZoneId;
use qlease_fixtures::wait_until;
use qlease_netem::{NetworkConfig, Node as WanNode, Wan};

use super::{Incident, find_digest};
use crate::environment::{TestAgent, assert_contains, write_setting};

#[test]
#[ignore = "needs the namespaces of .ci/run"]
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

    incident.section.cover_passage("For the all-clear", 2);
    let output = incident.run_in_terminal("qlease robot revoke --site north --reason drill", 0);
    incident.set_placeholder("DIGEST", find_digest(&output));
    incident.run_command("qlease robot reinstate --revoked-by", 0);
    assert_eq!(incident.cluster.list_ids("--status active"), "observer");

    incident.section.cover_passage("On any other exit code", 1);
    incident.section.cover_passage("| 3 |", 2);
    let output = incident.run_in_terminal("qlease robot revoke 0bserver --reason stolen", 3);
    assert_contains(&output, "observer");

    incident.section.cover_passage("| 4 or 5 |", 2);
    incident
        .cluster
        .nodes
        .kill_nodes(&Vec::from_iter((0..7).map(Node::Replica)));
    incident.run_in_terminal(
        "qlease robot revoke observer --reason stolen --yes --timeout 1",
        5,
    );
    incident.cluster.nodes.start_all().unwrap();
    incident.run_command("qlease decision resend", 0);
    assert_eq!(incident.cluster.list_ids("--status active"), "");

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
    incident.run_with_arguments(
        "qlease robot reinstate",
        "robot-17 --all-revocations --reason repaired",
        0,
    );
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
#[ignore = "needs the namespaces of .ci/run"]
fn stolen_gateway_key_is_replaced() {
    let mut incident = Incident::start("A gateway key is compromised");
    let robot = TestAgent::start(&incident.cluster, "robot-17");
    let [stolen, other] = [0, 1].map(|index| [Node::Gateway { site: 0, index }]);

    incident.section.cover_passage("The key lets", 1);
    let output = incident.run_command("qlease gateway-key list", 0);
    let row = output
        .lines()
        .find(|row| row.contains("gateway-0-0"))
        .unwrap();
    let is_fingerprint =
        |word: &&str| word.len() >= 8 && word.bytes().all(|byte| byte.is_ascii_hexdigit());
    incident.set_placeholder(
        "FINGERPRINT",
        row.split_whitespace().find(is_fingerprint).expect(row),
    );
    incident.run_command("qlease gateway-key withdraw", 0);
    let output = incident.run_in_terminal("qlease doctor gateway-0-0/config.toml --timeout 1", 1);
    assert_contains(&output, "0 of 7 replicas attest");
    incident.run_command("qlease keygen", 0);
    incident.run_command("qlease gateway-key add", 0);

    incident.section.cover_passage("Install", 2);
    incident.run_in_terminal("mv -f new-key/* gateway-0-0", 0);
    incident.cluster.nodes.kill_nodes(&stolen);
    robot.wait_for_lease(true);
    incident.cluster.nodes.kill_nodes(&other);
    robot.wait_for_lease(false);
    incident.cluster.nodes.start_nodes(&stolen).unwrap();
    robot.wait_for_lease(true);
    incident.assert_covered();
}

#[test]
#[ignore = "needs the namespaces of .ci/run"]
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

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn cloned_key_is_reported_and_both_copies_are_revoked() {
    let mut incident = Incident::start("A robot key is cloned");
    let [robot, mut clone] =
        ["robot-17", "clone"].map(|robot_id| TestAgent::start(&incident.cluster, robot_id));
    for name in ["state/robot.key", "agent.toml"] {
        fs::copy(robot.directory.join(name), clone.directory.join(name)).unwrap();
    }
    clone.restart_process();
    clone.wait_for_lease(true);

    incident.section.cover_passage("The console's banner", 3);
    incident.set_placeholder("ID", "robot-17");
    wait_until("the clone is reported", || {
        incident
            .run_command("qlease robot explain", 0)
            .contains("key is cloned")
    });
    incident.run_command("qlease robot revoke", 0);
    robot.wait_for_lease(false);
    clone.wait_for_lease(false);
    incident.assert_covered();
}

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn lost_uplink_is_diagnosed_and_its_gateway_reconnects() {
    let mut incident = Incident::start("A site has lost an uplink");
    incident.set_placeholder("/etc/qlease/gateway.toml", "gateway-0-0/config.toml");
    let wan = Wan::start(&NetworkConfig::default(), &["north"], 1).unwrap();
    let uplinks = [WanNode::Site(0), WanNode::SiteBackup(0)];
    let gateways = [0, 1].map(|index| Node::Gateway { site: 0, index });
    let nodes = &mut incident.cluster.nodes;
    nodes.kill_nodes(&gateways);
    for (gateway, uplink) in gateways.into_iter().zip(uplinks) {
        for index in 0..7 {
            let target = nodes.get_address(Node::Replica(index));
            let proxy = wan.add_proxy(uplink, WanNode::Replica(index.into()), target);
            nodes.set_route(gateway, index, proxy.unwrap());
        }
    }
    nodes.start_nodes(&gateways).unwrap();
    let change_uplink = |uplink, change: fn(&Wan, WanNode, WanNode)| {
        for replica in (0..7).map(WanNode::Replica) {
            change(&wan, uplink, replica);
            change(&wan, replica, uplink);
        }
    };
    let robot = TestAgent::start(&incident.cluster, "robot-17");
    let wait_for_diagnosis = |cluster: &crate::harness::TestCluster, text: &str, expected_count| {
        wait_until(text, || {
            cluster.run_command("doctor").stdout.matches(text).count() == expected_count
        });
    };
    wait_for_diagnosis(&incident.cluster, "serves site version", 2);

    incident
        .section
        .cover_passage("A gateway without an uplink", 3);
    change_uplink(uplinks[0], Wan::block);
    wait_for_diagnosis(&incident.cluster, "no fresh certificate", 1);
    robot.wait_for_lease(true);

    incident.section.cover_passage("shows the gateway as", 2);
    assert_contains(&incident.run_command("qlease doctor", 0), "lost its uplink");
    let output =
        incident.run_with_arguments("qlease doctor /etc/qlease/gateway.toml", "--timeout 2", 1);
    assert_contains(&output, "no replica answers this host");
    change_uplink(uplinks[1], Wan::block);
    robot.wait_for_lease(false);

    incident.section.cover_passage("Repair the link", 2);
    change_uplink(uplinks[0], Wan::unblock);
    robot.wait_for_lease(true);
    incident.assert_covered();
}
