//! `check_surroundings` on real agents of a real cluster.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use qlease_agent::{AgentClient, AgentConfig, Connection, run_agent};
use qlease_config::ConfigFile;
use qlease_core::ZoneId;
use qlease_fixtures::{wait_for_ok, wait_until};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::harness::TestCluster;

/// Enrols `robot_id` in `zone`, runs its agent, and returns the path of its socket.
fn start_agent(cluster: &TestCluster, runtime: &Runtime, robot_id: &str, zone: &str) -> PathBuf {
    let output = cluster.run_for_json(&format!(
        "agent init {robot_id} --dir {robot_id} --site north --listen 127.0.0.1:0"
    ));
    let key_hash = output["key_hash"].as_str().unwrap();
    cluster.run_for_json(&format!(
        "robot enrol {robot_id} --site north --zone {zone} --key-hash {key_hash} --yes"
    ));
    let directory = cluster.directory.path().join(robot_id);
    let config = AgentConfig::load(&directory.join("agent.toml")).unwrap();
    runtime.spawn(run_agent(config.clone(), std::future::pending()));
    wait_for_ok(|| UnixStream::connect(&config.socket_path));
    config.socket_path
}

/// Connects for each call, until the response without its deadline equals `expected`.
#[track_caller]
fn wait_for_response(socket_path: &Path, zone: &str, neighbours: Value, expected: Value) {
    let request = json!({"method": "check_surroundings", "zone": zone, "neighbours": neighbours});
    wait_for_ok(|| {
        let mut stream = UnixStream::connect(socket_path).unwrap();
        writeln!(stream, "{request}").unwrap();
        let line = BufReader::new(stream).lines().nth(1).unwrap().unwrap();
        let mut response: Value = serde_json::from_str(&line).unwrap();
        response.as_object_mut().unwrap().remove("valid_until_us");
        (response == expected).then_some(()).ok_or(line)
    });
}

#[test]
#[ignore = "takes over 10 s"]
fn limit_follows_neighbours_revocations_and_zones_that_are_added_later() {
    let (cluster, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let [socket, ..] = [("amr-1", "lift"), ("amr-2", "lift"), ("amr-3", "lift")]
        .map(|(robot_id, zone)| start_agent(&cluster, &runtime, robot_id, zone));
    let unlimited = json!({"type": "surroundings", "speed_limit_m_s": null, "untrusted": []});
    let not_admitted = json!({"type": "surroundings", "speed_limit_m_s": 0.3, "untrusted": [], "reason": "zone_not_admitted"});
    wait_for_response(&socket, "lift", json!(["amr-2"]), unlimited.clone());
    wait_for_response(&socket, "dock", json!([]), not_admitted.clone());

    // An approaching robot is authenticated before any call has it as a neighbour.
    let client = AgentClient::connect(&socket).unwrap();
    wait_until("the approaching robot is trusted", || {
        let result = client.check_surroundings("lift", &[], &["amr-3"]).unwrap();
        assert_eq!(result.untrusted, []);
        client.check_peer("amr-3", ZoneId(1)).is_trusted()
    });
    let neighbours = json!(["amr-2", "amr-3"]);
    wait_for_response(&socket, "lift", neighbours.clone(), unlimited.clone());
    cluster.run_for_json("robot revoke amr-3 --reason test --yes");
    let untrusted = json!([{"robot_id": "amr-3", "reason": "grant_removed"}]);
    let limited = json!({"type": "surroundings", "speed_limit_m_s": 0.3, "untrusted": untrusted});
    wait_for_response(&socket, "lift", neighbours, limited);

    let error = client.check_surroundings("yard", &[], &[]).unwrap_err();
    assert!(
        error.to_string().contains("zone \"yard\" is unknown"),
        "{error}"
    );
    cluster
        .run_command("cluster rotate-keys --yes")
        .assert_success();
    cluster.run_for_json("zone add yard --site north");
    wait_for_ok(|| client.check_surroundings("yard", &[], &[]));
    wait_for_response(&socket, "yard", json!([]), not_admitted);
    cluster.run_for_json("robot admit amr-1 --to-zone yard --yes");
    wait_for_response(&socket, "yard", json!([]), unlimited);
}

#[test]
#[ignore = "takes over 10 s"]
fn lasting_limit_is_reported_with_its_cause_to_metrics_and_explain() {
    let (cluster, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let socket = start_agent(&cluster, &runtime, "amr-1", "lift");
    let client = AgentClient::connect(&socket).unwrap();
    let wait_for_reason = |run_check: &dyn Fn(), expected: Option<&str>| {
        wait_for_ok(|| {
            run_check();
            let output = cluster.run_for_json("robot explain amr-1");
            let status = &output["report"]["status"];
            (status["conservative_reason"].as_str() == expected
                && output["findings"][0]["code"].as_str() == expected.map(|_| "limited"))
            .then_some(())
            .ok_or(output)
        });
    };
    for (zone, neighbours, expected) in [
        ("dock", &[][..], Some("zone_not_admitted")),
        ("lift", &[], None),
        ("lift", &[Some("a/b")], Some("invalid_check")),
        ("lift", &[], None),
        ("lift", &[None], Some("unidentified_neighbour")),
        ("lift", &[], None),
    ] {
        wait_for_reason(
            &|| drop(client.check_surroundings(zone, neighbours, &[])),
            expected,
        );
    }
    let check_on_socket = || {
        let request =
            json!({"method": "check_surroundings", "zone": "lift", "neighbours": ["absent"]});
        let (mut connection, _) = Connection::open(&socket).unwrap();
        connection
            .send_request(&serde_json::from_value(request).unwrap())
            .unwrap();
    };
    wait_for_reason(&check_on_socket, Some("untrusted_neighbour"));
    wait_until("a gateway counts the robot as slowed", || {
        check_on_socket();
        cluster.nodes.get_nodes().iter().any(|&node| {
            let mut stream =
                TcpStream::connect(cluster.nodes.get_monitoring_address(node)).unwrap();
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
            let metrics = std::io::read_to_string(stream).unwrap();
            metrics
                .contains(r#"mode="conservative",reason="untrusted_neighbour",has_grant="true"} 1"#)
        })
    });
}
