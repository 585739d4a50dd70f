//! `status`, `doctor` and `config validate` agree with the command or process that they describe.

use std::fs;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::Path;

use qlease_cluster::Node;
use qlease_config::write_trust_bundle;
use qlease_fixtures::wait_until;
use qlease_netem::{NetworkConfig, Wan};

use crate::environment::{Mount, TestAgent, assert_contains, write_setting};
use crate::harness::TestCluster;

const AGENT_CONFIG: &str = "robot/agent.toml";
const GATEWAY_CONFIG: &str = "gateway-0-0/config.toml";
const REPLICA_CONFIG: &str = "replica-0/config.toml";

/// Copies the configuration `file` with another value of `key`, and returns the copy's path.
fn create_variant(
    cluster: &TestCluster,
    file: &str,
    key: &str,
    value: impl Into<toml::Value>,
) -> String {
    let (directory, variant) = (cluster.directory.path(), format!("{file}.variant"));
    fs::copy(directory.join(file), directory.join(&variant)).unwrap();
    write_setting(&directory.join(&variant), key, value);
    variant
}

#[track_caller]
fn assert_diagnosis(
    cluster: &TestCluster,
    arguments: &str,
    expected_code: i32,
    expected_text: &str,
) {
    let output = cluster.run_command(&format!("doctor {arguments}"));
    assert_contains(&output.stdout, expected_text);
    assert_eq!(output.exit_code, expected_code, "{}", output.stdout);
}

fn start_ready_cluster() -> TestCluster {
    let cluster = TestCluster::start();
    wait_until("seven replicas are ready", || {
        cluster.run_command("status").stdout.contains("7 of 7")
    });
    cluster.wait_until_success("doctor");
    cluster
}

#[test]
#[ignore = "takes over 10 s"]
fn diagnosis_agrees_with_commands_and_processes() {
    let cluster = start_ready_cluster();
    check_slow_links(&cluster);
    check_operator_faults(&cluster);
    check_agent_faults(&cluster);
    check_server_faults(&cluster);
}

fn check_slow_links(cluster: &TestCluster) {
    let settings = serde_json::json!({ "preset": "lan", "wan": { "round_trip_ms": [[1000.0]] } });
    let network: NetworkConfig = serde_json::from_value(settings).unwrap();
    let wan = Wan::start(&network, &["north"], 0).unwrap();
    let create_proxy = |index: u8| {
        let (source, destination) = (
            qlease_netem::Node::Operator,
            qlease_netem::Node::Replica(index.into()),
        );
        let address = cluster.nodes.get_address(Node::Replica(index));
        wan.add_proxy(source, destination, address)
            .unwrap()
            .to_string()
    };
    let file = create_variant(
        cluster,
        "operator.toml",
        "replica_addresses",
        Vec::from_iter((0..7).map(create_proxy)),
    );
    assert_eq!(
        cluster.run_for_json(&format!("status --config {file}"))["ready_count"],
        7
    );
    assert_diagnosis(cluster, &file, 0, "7 of 7 replicas are ready");
    assert_diagnosis(
        cluster,
        &format!("{file} --timeout 1"),
        1,
        "unless the fault is in this host's",
    );
}

fn check_operator_faults(cluster: &TestCluster) {
    cluster.create_operator_files("eva");
    for command in ["site list", "status"] {
        cluster
            .run_command(&format!("{command} --config eva.toml"))
            .assert_failure(3, "does not belong to an operator");
    }
    assert_diagnosis(cluster, "eva.toml", 1, "qlease operator add");
    let file = create_variant(cluster, "operator.toml", "gateways", toml::Table::new());
    assert_diagnosis(cluster, &file, 0, "unknown whether the site gets leases");
    let address = cluster.nodes.get_gateway_addresses(0)[0].to_string();
    let gateways = toml::Table::from_iter([("south".into(), vec![address].into())]);
    let file = create_variant(cluster, "operator.toml", "gateways", gateways);
    assert_diagnosis(
        cluster,
        &file,
        1,
        "site south: the cluster has no such site",
    );
    cluster.run_for_json("site create south --zone dock");
    cluster.import_robots();
    assert_diagnosis(cluster, &file, 1, "serves another site");
    // Only a site with an active robot needs a gateway key.
    cluster.run_for_json(&format!(
        "robot enrol s0 --site south --key-hash {:064} --yes",
        99
    ));
    assert_diagnosis(cluster, "operator.toml", 0, "qlease gateway-key list");
}

fn check_agent_faults(cluster: &TestCluster) {
    let mut agent = TestAgent::new(cluster, "robot");
    cluster.wait_until_success(&format!("doctor {AGENT_CONFIG}"));
    for socket_path in [&"s".repeat(120), "agent.toml/agent.sock", "agent.toml"] {
        let file = create_variant(cluster, AGENT_CONFIG, "socket_path", socket_path);
        for command in ["agent run --config", "config validate"] {
            cluster
                .run_command(&format!("{command} {file}"))
                .assert_failure(1, "socket_path");
        }
        assert_diagnosis(cluster, &file, 1, "socket_path");
    }

    let other_program = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = other_program.local_addr().unwrap().to_string();
    let other_bundle = qlease_fixtures::TestCluster::new(1).bundle;
    write_trust_bundle(&agent.directory.join("other.toml"), &other_bundle).unwrap();
    cluster.run_for_json("agent init robot --dir other --site north");
    for (key, value, expected) in [
        (
            "listen_address",
            toml::Value::from(&*address),
            "already in use",
        ),
        ("gateways", vec![&*address].into(), "no gateway answers"),
        ("robot_id", "unenrolled".into(), "no grant"),
        (
            "state_directory",
            "../other/state".into(),
            "is enrolled with key hash",
        ),
        ("trust_bundle_file", "other.toml".into(), "does not verify"),
    ] {
        let file = create_variant(cluster, AGENT_CONFIG, key, value);
        assert_diagnosis(cluster, &format!("{file} --timeout 3"), 1, expected);
    }
    agent.restart_process();
    agent.wait_for_lease(true);
    assert_diagnosis(cluster, AGENT_CONFIG, 0, "the running agent has a lease");
    let file = create_variant(cluster, AGENT_CONFIG, "robot_id", "r0");
    assert_diagnosis(cluster, &file, 1, "in use by the agent of robot robot");
}

fn check_server_faults(cluster: &TestCluster) {
    assert_diagnosis(cluster, REPLICA_CONFIG, 0, "in use while the replica runs");
    assert_diagnosis(cluster, GATEWAY_CONFIG, 0, "the gateway serves site north");
    cluster
        .nodes
        .kill_nodes(&[Node::Replica(0), Node::Gateway { site: 0, index: 0 }]);
    let other_program = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = other_program.local_addr().unwrap().to_string();
    for (program, file) in [("replica", REPLICA_CONFIG), ("gateway", GATEWAY_CONFIG)] {
        let file = create_variant(cluster, file, "listen_address", &*address);
        cluster
            .run_command(&format!("{program} --config {file}"))
            .assert_failure(1, "already in use");
        assert_diagnosis(cluster, &format!("{file} --timeout 1"), 1, "already in use");
    }
    let file = create_variant(cluster, GATEWAY_CONFIG, "site", "North");
    assert_diagnosis(
        cluster,
        &format!("{file} --timeout 1"),
        1,
        "0 of 7 replicas attest",
    );
    let addresses = (0..7)
        .rev()
        .map(|index| cluster.nodes.get_address(Node::Replica(index)).to_string());
    let file = create_variant(
        cluster,
        REPLICA_CONFIG,
        "replica_addresses",
        Vec::from_iter(addresses),
    );
    assert_diagnosis(
        cluster,
        &format!("{file} --timeout 2"),
        0,
        "identity key differs",
    );
    let file = create_variant(
        cluster,
        REPLICA_CONFIG,
        "data_directory",
        "identity.key/data",
    );
    for command in ["replica --config", "config validate"] {
        cluster
            .run_command(&format!("{command} {file}"))
            .assert_failure(1, "Not a directory");
    }
}

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn full_directories_are_reported() {
    let cluster = start_ready_cluster();
    TestAgent::new(&cluster, "robot");
    cluster.create_operator_files("eva");
    cluster.nodes.kill_nodes(&[Node::Replica(0)]);
    for (directory, file) in [
        ("robot/state", AGENT_CONFIG),
        ("replica-0", REPLICA_CONFIG),
        ("eva", "eva.toml"),
    ] {
        let disk = Mount::create_small_disk(&cluster.directory.path().join(directory));
        disk.fill_disk();
        assert_contains(
            &cluster.run_command(&format!("doctor {file}")).stdout,
            "No space left",
        );
        assert_contains(
            &cluster
                .run_command(&format!("config validate {file}"))
                .stderr,
            "No space left",
        );
    }
}

#[tokio::test]
#[ignore = "needs the namespaces of .ci/run"]
async fn slow_name_server_and_dead_first_address_hide_no_replica() {
    let cluster = start_ready_cluster();
    let replace_file = |name: &str, content: &str| {
        cluster.write_file(name, content);
        let source = cluster.directory.path().join(name);
        Mount::new(
            &["--bind", source.to_str().unwrap()],
            &Path::new("/etc").join(name),
        )
    };
    let ports = (0..7).map(|index| cluster.nodes.get_address(Node::Replica(index)).port());
    let addresses = Vec::from_iter(ports.clone().map(|port| format!("replica.test:{port}")));
    let assert_all_reachable = || {
        let file = create_variant(
            &cluster,
            "operator.toml",
            "replica_addresses",
            addresses.clone(),
        );
        assert_eq!(
            cluster.run_for_json(&format!("status --config {file}"))["ready_count"],
            7
        );
        let file = create_variant(
            &cluster,
            GATEWAY_CONFIG,
            "replica_addresses",
            addresses.clone(),
        );
        assert_diagnosis(&cluster, &file, 0, "7 of 7 replicas attest");
    };

    let _hosts = replace_file("hosts", "::1 replica.test\n127.0.0.1 replica.test\n");
    // A listener with a full backlog drops each SYN, as a dead host does.
    let _dead_listeners = Vec::from_iter(ports.map(|port| {
        let address = (std::net::Ipv6Addr::LOCALHOST, port).into();
        let socket = tokio::net::TcpSocket::new_v6().unwrap();
        socket.bind(address).unwrap();
        (
            socket.listen(0).unwrap(),
            TcpStream::connect(address).unwrap(),
        )
    }));
    assert_all_reachable();

    let _silent_name_server = UdpSocket::bind("127.0.0.1:53").unwrap();
    let _resolver = replace_file(
        "resolv.conf",
        "nameserver 127.0.0.1\nsearch .\noptions timeout:2 attempts:1\n",
    );
    let _order = replace_file("nsswitch.conf", "hosts: dns files\n");
    assert_all_reachable();
}
