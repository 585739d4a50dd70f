//! Tokens, waiting robots and their approval.

use std::fs;
use std::time::Instant;

use qlease_cluster::Node;
use qlease_config::JoinTokenFile;
use qlease_core::Digest;
use qlease_core::discovery::DiscoveryQuery;
use qlease_fixtures::wait_until;
use serde_json::json;

use super::{TestAgent, join_robot, query_gateway};
use crate::harness::TestCluster;

#[test]
#[ignore = "takes over 10 s"]
fn only_approved_holders_of_a_usable_token_are_enrolled() {
    let cluster = TestCluster::start();
    check_approval_after_gateway_restart(&cluster);
    check_forged_and_conflicting_requests(&cluster);
    check_count_and_revocation(&cluster);
    check_invalid_input(&cluster);
    approve_delivery(&cluster, 4000);
}

#[test]
#[ignore = "a measurement; run it with --release and --nocapture"]
fn measure_approval_of_large_deliveries() {
    let cluster = TestCluster::start();
    for robot_count in [4000, 40_000] {
        approve_delivery(&cluster, robot_count);
    }
}

fn create_token(cluster: &TestCluster, name: &str, options: &str) -> JoinTokenFile {
    cluster.run_for_json(&format!(
        "robot join-token create --site north --out {name} {options}"
    ));
    JoinTokenFile::load(&cluster.directory.path().join(name)).unwrap()
}

fn check_approval_after_gateway_restart(cluster: &TestCluster) {
    create_token(cluster, "first", "--zone lift --label delivery=7");
    let key_hash = join_robot(cluster, "amr", "amr", "first");
    let mut agent = TestAgent::start(cluster, "amr");
    agent.wait_for_status(|status| status.setup.is_waiting_for_approval);
    cluster
        .run_command("agent doctor --config amr/agent.toml")
        .assert_failure(1, "failed");
    assert_eq!(cluster.list_ids("--site north"), "");

    let gateways = [0, 1].map(|index| Node::Gateway { site: 0, index });
    cluster.nodes.kill_nodes(&gateways);
    agent.wait_for_status(|status| !status.setup.is_waiting_for_approval);
    let status = cluster.run_command("agent status --config amr/agent.toml");
    crate::environment::assert_contains(
        &status.stdout,
        "none: no gateway answers the join request",
    );
    cluster
        .run_command("robot approve --token-file first --yes")
        .assert_failure(1, "no gateway lists");
    cluster.nodes.start_nodes(&gateways).unwrap();
    cluster.wait_until_success("robot approve amr --token-file first --yes");
    agent.wait_for_lease(|status| !status.setup.is_waiting_for_approval);
    let robot = &cluster.run_for_json("robot list --label delivery=7")[0];
    assert_eq!(
        (&robot["key_hash"], &robot["zones"]),
        (&json!(key_hash), &json!(["lift"]))
    );
    assert_eq!(
        cluster.run_for_json("robot approve --token-file first --yes")["applied_count"],
        0
    );
    cluster.wait_until_success("agent doctor --config amr/agent.toml");

    let token_id = cluster.run_for_json("robot join-token list")[0]["id"]
        .as_str()
        .unwrap()
        .to_owned();
    cluster.run_for_json(&format!("robot waiting --token {token_id}"));
    cluster.create_operator_files("other");
    cluster.run_for_json("operator add other --public-key other/operator.pub --role viewer --yes");
    cluster
        .run_command(&format!(
            "robot waiting --token {token_id} --config other.toml"
        ))
        .assert_failure(1, "its file is needed");
}

fn check_forged_and_conflicting_requests(cluster: &TestCluster) {
    let token = create_token(cluster, "shared", "--label token=shared");
    let key_hashes = [("single", "a"), ("twin", "b"), ("twin", "c"), ("amr", "d")]
        .map(|(robot_id, directory)| join_robot(cluster, robot_id, directory, "shared"));
    let mut forged = token
        .secret
        .create_request("single".parse().unwrap(), key_hashes[0].parse().unwrap());
    forged.claim.key_hash = Digest([7; 32]);
    for gateway in cluster.nodes.get_gateway_addresses(0) {
        query_gateway(gateway, DiscoveryQuery::Join(forged.clone()));
    }
    let output = cluster.run_command("robot approve --token-file shared --yes");
    for expected in [
        "forged or altered",
        "twin: 2 keys claim this ID",
        "amr: ID is already enrolled with another key",
    ] {
        output.assert_failure(3, expected);
    }
    cluster
        .run_command(&format!(
            "robot approve twin={} twin={} --token-file shared --yes",
            key_hashes[2], key_hashes[1]
        ))
        .assert_failure(1, "named twice with different key hashes");
    assert_eq!(cluster.list_ids("--label token=shared"), "single");
    cluster.run_for_json(&format!(
        "robot approve twin={} --token-file shared --yes",
        key_hashes[2]
    ));
    let robots = cluster.run_for_json("robot list --label token=shared");
    assert_eq!(robots[0]["key_hash"], key_hashes[0]);
    assert_eq!(robots[1]["key_hash"], key_hashes[2]);
}

fn check_count_and_revocation(cluster: &TestCluster) {
    create_token(cluster, "small", "--count 1");
    let key_hashes = ["e", "f"].map(|robot_id| join_robot(cluster, robot_id, robot_id, "small"));
    let approve_all = || cluster.run_command("robot approve --token-file small --yes");
    approve_all().assert_failure(1, "remaining count of 1");
    cluster.run_for_json("robot approve e --token-file small --yes");
    approve_all().assert_failure(1, "used up");
    cluster.run_for_json("robot join-token revoke --token-file small");
    approve_all().assert_failure(1, "revoked");
    assert_eq!(join_robot(cluster, "f", "f", "first"), key_hashes[1]);
    cluster.run_for_json("robot approve f --token-file first --yes");
}

fn check_invalid_input(cluster: &TestCluster) {
    let expiry = create_token(cluster, "short", "--expires-in 1s").expiry;
    wait_until("the token has expired", || {
        qlease_clock::read_wall_time() > expiry
    });
    let text = fs::read_to_string(cluster.directory.path().join("first")).unwrap();
    cluster.write_file("truncated", &text[..text.len() / 2]);
    cluster.write_file("altered", &text.replace("north", "south"));
    cluster.write_file(
        "windows",
        &format!("\u{feff}{}\r\n", text.replace('\n', "\r\n")),
    );
    for (arguments, exit_code, expected) in [
        (
            "robot join-token create --site north --zone yard --out new",
            1,
            "zone \"yard\" does not exist",
        ),
        (
            "robot join-token create --site west --out new",
            1,
            "site \"west\" does not exist",
        ),
        (
            "robot join-token create --site north --count 0 --out new",
            1,
            "count of at least 1",
        ),
        (
            "robot join-token create --site north --out first",
            1,
            "not overwritten",
        ),
        ("robot approve --token-file short --yes", 1, "has expired"),
        ("robot approve --token-file altered --yes", 1, "damaged"),
        ("robot approve --token 00 --yes", 1, "not registered"),
        ("agent join g --token-file short --dir new", 1, "expired"),
        (
            "agent join g --token-file truncated --dir new",
            1,
            "damaged",
        ),
        ("agent join g --token-file altered --dir new", 1, "damaged"),
        ("agent join g/h --token-file first --dir new", 2, "robot ID"),
        (
            "agent join g --token-file first --dir amr",
            1,
            "belongs to robot amr",
        ),
    ] {
        cluster
            .run_command(arguments)
            .assert_failure(exit_code, expected);
    }
    assert!(!cluster.directory.path().join("new").exists());
    join_robot(cluster, "g", "g", "windows");
}

/// One robot runs a real agent. The others only send their requests.
fn approve_delivery(cluster: &TestCluster, robot_count: usize) {
    let name = format!("delivery-{robot_count}");
    let token = create_token(
        cluster,
        &name,
        &format!("--zone dock --count {robot_count}"),
    );
    let first_id = format!("{name}-0");
    join_robot(cluster, &first_id, &first_id, &name);
    let mut agent = TestAgent::start(cluster, &first_id);
    for index in 1..robot_count {
        let robot_id = format!("{name}-{index}");
        let request = token
            .secret
            .create_request(robot_id.parse().unwrap(), Digest::compute("key", &robot_id));
        for gateway in cluster.nodes.get_gateway_addresses(0) {
            query_gateway(gateway, DiscoveryQuery::Join(request.clone()));
        }
    }
    let start = Instant::now();
    let report = cluster.run_for_json(&format!("robot approve --token-file {name} --yes"));
    let approval_duration = start.elapsed();
    assert_eq!(report["applied_count"], robot_count);
    agent.wait_for_lease(|_| true);
    println!(
        "{robot_count} robots: approved after {approval_duration:?}, lease after {:?}",
        start.elapsed()
    );
}
