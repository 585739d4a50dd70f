//! The robot commands and their exit codes.

mod selection;

use qlease_cluster::Node;
use serde_json::json;

use crate::harness::TestCluster;

#[test]
fn a_robot_passes_through_its_life_cycle() {
    let cluster = TestCluster::start();
    cluster.run_for_json("site create south");
    cluster.run_for_json("zone create bay --site south");
    for arguments in [
        &format!("enrol a --site north --zone dock --key-hash {:064}", 1),
        "admit a --to-zone lift",
        "remove-zones a --from-zone dock",
        "label a --set model=x",
        &format!("rotate-key a --key-hash {:064}", 2),
    ] {
        cluster.run_for_json(&format!("robot {arguments} --yes"));
    }
    let expected = json!([{
        "id": "a", "status": "active", "version": 5, "site": "north", "zones": ["lift"],
        "labels": { "model": "x" }, "key_hash": format!("{:064}", 2),
    }]);
    assert_eq!(cluster.run_for_json("robot list"), expected);

    cluster.run_for_json("robot move a --to-site south --to-zone bay --yes");
    assert_eq!(cluster.list_ids("--site south --zone bay"), "a");
    cluster.run_for_json("robot retire a --reason \u{1b}[2Jsold --yes");
    cluster
        .run_command("robot reinstate a --reason test --yes")
        .assert_failure(3, "robot is retired");
    for arguments in ["robot explain a", "audit list"] {
        let text = cluster.run_command(arguments).assert_success().stdout;
        assert!(
            text.contains("\\u{1b}[2Jsold") && !text.contains('\u{1b}'),
            "{text}"
        );
    }
}

#[test]
fn a_bulk_revocation_needs_a_selector_and_a_confirmation() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    cluster.write_file("empty.txt", "");
    for (arguments, expected_code, expected_text) in [
        ("--yes", 2, "no robots are selected"),
        ("--site north", 2, "pass --yes"),
        ("--site north --label= --yes", 2, "key=value"),
        ("--site north --ids-from empty.txt --yes", 1, "no robot ID"),
        ("--site nroth --yes", 1, "site \"nroth\" does not exist"),
        ("--site north --zone lift --yes", 1, "no robot matches"),
        (
            "r0 --label parity=1 --yes",
            3,
            "r0: another condition excludes",
        ),
    ] {
        cluster
            .run_command(&format!("robot revoke --reason test {arguments}"))
            .assert_failure(expected_code, expected_text);
    }
    cluster.run_for_json("robot revoke r0 --reason test --dry-run --yes");
    assert_eq!(cluster.list_ids("--status revoked"), "");

    cluster.run_for_json("robot revoke --site north --label parity=1 --reason test --yes");
    cluster.run_for_json("robot revoke r9 --block-unknown --reason test --yes");
    assert_eq!(cluster.list_ids("--status revoked"), "r1 r3 r9");
    cluster.run_for_json("robot export --out export.csv");
    assert_eq!(
        cluster.run_for_json("robot import export.csv")["unchanged_count"],
        5
    );
}

#[test]
#[ignore = "takes over 10 s"]
fn r3_a_revocation_without_a_quorum_is_unknown_until_the_quorum_returns() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    cluster.wait_until_success("doctor");
    let stopped_nodes = [4, 5, 6].map(Node::Replica);
    cluster.nodes.kill_nodes(&stopped_nodes);
    cluster.run_command("status").assert_failure(5, "no quorum");
    cluster.run_command("doctor").assert_failure(1, "failed");
    cluster
        .run_command("robot list --timeout 1")
        .assert_failure(5, "no quorum within 1s");
    let output =
        cluster.run_command("robot revoke r0 --reason test --yes --timeout 4 --output json");
    output.assert_failure(4, "qlease decision status");
    output.assert_failure(4, "Submitted decision");

    cluster.nodes.start_nodes(&stopped_nodes).unwrap();
    let digest = output.parse_json()["decisions"][0]["digest"].take();
    cluster.wait_until_success(&format!("decision status {}", digest.as_str().unwrap()));
    assert_eq!(cluster.list_ids("--status revoked"), "r0");
}

#[test]
fn simulated_robots_join_other_robots_only_on_request() {
    let cluster = TestCluster::start();
    for site in ["east", "west"] {
        let scenario = format!("sites = [{{ name = {site:?}, robot_count = 20 }}]");
        cluster.write_file(&format!("{site}.toml"), &scenario);
    }
    cluster.run_command("sim enrol east.toml").assert_success();
    cluster.run_command("sim enrol east.toml").assert_success();
    cluster
        .run_command("sim enrol west.toml")
        .assert_failure(1, "--allow-other-robots");
    assert_eq!(cluster.list_ids("--search west"), "");
    cluster
        .run_command("sim enrol west.toml --allow-other-robots")
        .assert_success();
}
