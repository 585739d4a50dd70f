//! Operators, approvals, and key rotation.

use qlease_client::{Client, ClientError};
use qlease_cluster::Node;
use qlease_registry::{Acknowledgement, Command, RobotAction, RobotChange};

use crate::harness::TestCluster;

#[test]
fn operator_changes_need_the_threshold_but_one_operator_can_revoke() {
    let cluster = TestCluster::start();
    cluster.create_operator_files("ben");
    cluster.create_operator_files("eva");
    cluster
        .run_for_json("operator add ben --public-key ben/operator.pub --role administrator --yes");
    cluster
        .run_command("operator set-threshold 3 --yes")
        .assert_failure(3, "below the approval threshold");
    cluster.run_for_json("operator set-threshold 2 --yes");

    let addition =
        "operator add eva --public-key eva/operator.pub --role site-operator --site north";
    cluster
        .run_command(&format!("{addition} --yes"))
        .assert_failure(2, "--propose");
    let apply_proposal = |arguments: &str| {
        let proposal = cluster.run_for_json(&format!("{arguments} --propose proposal"));
        cluster
            .run_command("decision submit proposal")
            .assert_failure(3, "expected at least 2");
        let status_command = format!("decision status {}", proposal["digest"].as_str().unwrap());
        let status = cluster.run_command(&status_command);
        status.assert_failure(3, "was refused");
        assert!(
            status
                .stdout
                .contains("can still commit if it is submitted with further approvals"),
            "{}",
            status.stdout
        );
        cluster.run_for_json("decision approve proposal --yes --config ben.toml");
        cluster.run_for_json("decision submit proposal");
        cluster.run_for_json(&status_command);
    };
    apply_proposal(addition);
    let revocation = "robot revoke a --block-unknown --reason test --yes --config eva.toml";
    cluster.run_for_json(revocation);
    apply_proposal("operator remove eva");
    cluster
        .run_command(revocation)
        .assert_failure(3, "does not belong to an operator");
    cluster
        .run_command("robot list --config eva.toml")
        .assert_failure(3, "does not belong to an operator");
    let decisions = cluster.run_for_json("audit list --operator eva");
    assert_eq!(decisions.as_array().unwrap().len(), 1);
    assert_eq!(decisions[0]["entries"][0]["target"], "a");
}

/// Signs `action` with the key of `config_file`, without the checks of a preview.
#[tokio::main]
async fn submit_action(
    cluster: &TestCluster,
    config_file: &str,
    robot_id: &str,
    action: RobotAction,
) -> Result<Acknowledgement, ClientError> {
    let client = Client::from_config_file(&cluster.directory.path().join(config_file)).unwrap();
    let robot_id = robot_id.parse().unwrap();
    let command = Command::ChangeRobots(vec![RobotChange { robot_id, action }]);
    client
        .with_timeout(qlease_client::DEFAULT_TIMEOUT * 10)
        .submit_command(command, "test")
        .await
}

#[test]
fn replicas_refuse_a_block_that_a_responder_signed() {
    let cluster = TestCluster::start();
    cluster.import_robots();
    cluster.create_operator_files("eva");
    cluster.run_for_json(
        "operator add eva --public-key eva/operator.pub --role responder --site north --yes",
    );
    submit_action(&cluster, "eva.toml", "r0", RobotAction::Revoke).unwrap();
    let error = submit_action(&cluster, "eva.toml", "spare-1", RobotAction::Block).unwrap_err();
    assert!(
        error.to_string().contains("does not permit this decision"),
        "{error}"
    );
    assert_eq!(cluster.list_ids("--status revoked"), "r0");
}

#[test]
fn a_proposed_replacement_is_refused_once_it_would_stop_the_cluster() {
    let cluster = TestCluster::start();
    cluster
        .run_command("keygen replica --out-dir new")
        .assert_success();
    cluster.wait_until_success(
        "cluster replace-replica 0 --public-key new/replica.pub --propose proposal",
    );
    cluster
        .nodes
        .kill_nodes(&[Node::Replica(5), Node::Replica(6)]);
    cluster
        .run_command("decision submit proposal")
        .assert_failure(1, "would stop the cluster");
}

#[test]
fn an_administrator_sees_and_resets_the_usage_of_a_limit() {
    let cluster = TestCluster::start();
    assert_eq!(cluster.run_for_json("rules status")["active_version"], 5);
    cluster.import_robots();
    cluster.create_operator_files("eva");
    cluster.run_for_json(
        "operator add eva --public-key eva/operator.pub --role site-operator --site north --yes",
    );
    cluster.run_for_json("robot retire r0 --reason test --yes --config eva.toml");
    assert_eq!(
        cluster.run_for_json("limit list"),
        serde_json::json!([{ "scope": "site", "name": "north", "count": 1, "limit": 100_000 }])
    );
    cluster.run_for_json("limit reset --operator eva");
    assert_eq!(cluster.run_for_json("limit list")[0]["count"], 1);
    cluster.run_for_json("limit reset --site north");
    assert_eq!(cluster.run_for_json("limit list"), serde_json::json!([]));
}
