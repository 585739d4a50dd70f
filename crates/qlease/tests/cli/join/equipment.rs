//! A lift that challenges robots, and the report of a cloned key.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use qlease_agent::{ClientError, check_startup};
use qlease_cluster::Node;
use qlease_config::read_trust_bundle;
use qlease_core::{Epoch, MonotonicTime};
use qlease_fixtures::{wait_for_ok, wait_until};

use super::{TestAgent, join_robot};
use crate::harness::TestCluster;

#[test]
#[ignore = "takes over 10 s"]
fn lift_admits_only_the_key_holder_across_epochs_and_a_clone_is_reported() {
    let cluster = TestCluster::start();
    let mut lift = TestAgent::enrol(&cluster, "lift-1", "");
    let [mut robot, impostor] =
        ["amr", "other"].map(|id| TestAgent::enrol(&cluster, id, " --zone lift"));
    wait_for_ok(|| request_entry(&lift, &robot));
    // With a contact of its own, the impostor can compute a response under its own key.
    lift.client
        .begin_contact(&impostor.config.robot_id, None)
        .unwrap();
    wait_for_error("authenticator", || request_entry(&lift, &impostor));
    wait_for_error("not admitted", || {
        lift.client.challenge_robot(&robot.config.robot_id, "dock")
    });
    wait_for_error("unknown", || {
        lift.client.challenge_robot(&robot.config.robot_id, "yard")
    });
    check_replay(&lift, &robot);

    // A restart gives the agent a new port and instance ID.
    drop(robot);
    robot = TestAgent::start(&cluster, "amr");
    let restart_time = Instant::now();
    cluster.wait_until_success("cluster rotate-keys --yes");
    lift.wait_for_lease(|status| status.epoch >= Epoch(1));
    // After this delay, the last lease of epoch 0 has expired and a clone would have been reported.
    std::thread::sleep(Duration::from_secs(10).saturating_sub(restart_time.elapsed()));
    wait_for_ok(|| request_entry(&lift, &robot));
    assert_eq!(read_clone_reports(&cluster), [false; 2]);

    let clone_directory = cluster.directory.path().join("clone/state");
    fs::create_dir_all(&clone_directory).unwrap();
    fs::copy(
        robot.config.state_directory.join("robot.key"),
        clone_directory.join("robot.key"),
    )
    .unwrap();
    join_robot(&cluster, "amr", "clone", "amr.token");
    let _clone = TestAgent::start(&cluster, "clone");
    wait_until("the clone is reported", || {
        read_clone_reports(&cluster) == [true; 2]
    });

    cluster.run_for_json("robot revoke amr --reason test --yes");
    std::thread::sleep(Duration::from_millis(2500));
    assert!(request_entry(&lift, &robot).is_err());
    check_outdated_bundles(&cluster, lift);
}

/// R11: an installed bundle of epoch 1 outlasts a token and a file of epoch 0.
fn check_outdated_bundles(cluster: &TestCluster, lift: TestAgent) {
    let bundle_file = lift.config.trust_bundle_file.clone();
    let stored_file = lift.config.state_directory.join("newest-epoch.toml");
    let outdated_bundle = fs::read(&bundle_file).unwrap();
    drop(lift);
    fs::rename(stored_file, &bundle_file).unwrap();
    join_robot(cluster, "lift-1", "lift-1", "lift-1.token");
    assert_eq!(read_trust_bundle(&bundle_file).unwrap().epoch, Epoch(1));

    let mut lift = TestAgent::start(cluster, "lift-1");
    lift.wait_for_lease(|_| true);
    fs::write(&bundle_file, outdated_bundle).unwrap();
    wait_until("the agent would restart in epoch 1", || {
        check_startup(&lift.config).unwrap().trust_bundle.epoch == Epoch(1)
    });
}

/// `requester` claims to be the robot `amr`.
fn request_entry(lift: &TestAgent, requester: &TestAgent) -> Result<MonotonicTime, ClientError> {
    let mut challenge = lift
        .client
        .challenge_robot(&"amr".parse().unwrap(), "lift")?;
    let response = requester
        .client
        .answer_challenge(&lift.config.robot_id, challenge.get_nonce())?;
    challenge.verify_response(response)
}

fn check_replay(lift: &TestAgent, robot: &TestAgent) {
    let create_challenge =
        || wait_for_ok(|| lift.client.challenge_robot(&robot.config.robot_id, "lift"));
    let [mut first, mut second] = [create_challenge(), create_challenge()];
    let response = wait_for_ok(|| {
        robot
            .client
            .answer_challenge(&lift.config.robot_id, first.get_nonce())
    });
    assert!(second.verify_response(response).is_err());
    first.verify_response(response).unwrap();
    assert!(first.verify_response(response).is_err());
}

#[track_caller]
fn wait_for_error<T: std::fmt::Debug>(
    expected: &str,
    attempt: impl Fn() -> Result<T, ClientError>,
) {
    wait_for_ok(|| {
        let message = attempt().unwrap_err().to_string();
        message.contains(expected).then_some(()).ok_or(message)
    });
}

/// Returns whether `robot explain` and a gateway's metrics report a clone.
fn read_clone_reports(cluster: &TestCluster) -> [bool; 2] {
    let address = cluster
        .nodes
        .get_monitoring_address(Node::Gateway { site: 0, index: 0 });
    let (mut stream, mut metrics) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut metrics).unwrap();
    [
        cluster.run_for_json("robot explain amr")["findings"]
            .to_string()
            .contains("cloned_key"),
        metrics.contains("\nqlease_gateway_cloned_keys 1\n"),
    ]
}
