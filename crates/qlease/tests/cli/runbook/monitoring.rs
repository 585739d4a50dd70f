//! The robot alerts and the dashboard on a real Prometheus, and exposure on real agents.

use std::net::TcpListener;
use std::process::Command;

use qlease_agent::AgentClient;
use qlease_cluster::{ChildProcess, Node};
use qlease_fixtures::{wait_for_ok, wait_until};
use serde_json::{Value, json};

use super::{ALERTS, Incident};
use crate::environment::{TestAgent, assert_contains, write_setting};
use crate::harness::TestCluster;

const DASHBOARD: &str = include_str!("../../../../../deploy/grafana/qlease.json");

struct Prometheus {
    url: String,
    _process: ChildProcess,
}

impl Prometheus {
    fn start(cluster: &TestCluster) -> Self {
        let create_job = |name, is_replica, labels| {
            let nodes = cluster.nodes.get_nodes().iter();
            let targets: Vec<_> = nodes
                .filter(|node| matches!(node, Node::Replica(_)) == is_replica)
                .map(|&node| cluster.nodes.get_monitoring_address(node))
                .collect();
            json!({"job_name": name, "static_configs": [{"targets": targets, "labels": labels}]})
        };
        let config = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [
                create_job("qlease-replica", true, json!({})),
                create_job("qlease-gateway", false, json!({"site": "north"})),
            ],
        });
        cluster.write_file("prometheus.yml", &config.to_string());
        cluster.write_file("alerts.yml", ALERTS);
        let listener = TcpListener::bind("127.0.0.2:0");
        let address = listener.unwrap().local_addr().unwrap();
        let directory = cluster.directory.path();
        let mut command = Command::new("prometheus");
        command.current_dir(directory).args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=prometheus",
            &format!("--web.listen-address={address}"),
        ]);
        let process = ChildProcess::spawn(command, &directory.join("prometheus.log")).unwrap();
        let prometheus = Self {
            url: format!("http://{address}"),
            _process: process,
        };
        prometheus.wait_for_result("sum(up)", "9");
        prometheus
    }

    /// Returns the sorted samples, each as its label values and its value.
    fn run_query(&self, expression: &str) -> Result<String, String> {
        let output = Command::new("promtool")
            .args(["query", "instant", "--format=json", &self.url, expression])
            .output()
            .unwrap();
        let samples: Vec<Value> = serde_json::from_slice(&output.stdout)
            .map_err(|_| String::from_utf8_lossy(&output.stderr))?;
        let mut texts = Vec::from_iter(samples.iter().map(|sample| {
            let labels = sample["metric"].as_object().unwrap().values();
            let words = labels.chain([&sample["value"][1]]);
            Vec::from_iter(words.filter_map(Value::as_str)).join(" ")
        }));
        texts.sort();
        Ok(texts.join(", "))
    }

    #[track_caller]
    fn wait_for_result(&self, expression: &str, expected: &str) {
        wait_for_ok(|| {
            let actual = self.run_query(expression)?;
            (actual == expected).then_some(()).ok_or(actual)
        });
    }

    #[track_caller]
    fn wait_for_counts(&self, expected: &str) {
        self.wait_for_result("sum by (mode, reason) (qlease:robots) > 0", expected);
    }

    /// Includes pending alerts. `alerts.test.yml` checks when they fire.
    #[track_caller]
    fn wait_for_alerts(&self, expected: &str) {
        let expression = "count by (alertname) (ALERTS{alertname=~'QleaseRobot.*'})";
        self.wait_for_result(expression, expected);
    }

    fn assert_dashboard_has_data(&self) {
        let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
        let variable = &dashboard["templating"]["list"][1];
        assert_eq!(
            variable["query"],
            "label_values(qlease:gateway_serving, site)"
        );
        self.wait_for_result("sum by (site) (qlease:gateway_serving)", "north 2");
        for panel in dashboard["panels"].as_array().unwrap() {
            for target in panel["targets"].as_array().unwrap() {
                let expression = target["expr"].as_str().unwrap().replace("$site", "north");
                wait_until(&expression, || {
                    !self.run_query(&expression).unwrap().is_empty()
                });
            }
        }
    }
}

/// Starts an agent that knows only one gateway until the addresses are published.
fn start_agent(cluster: &TestCluster, robot_id: &str, gateway_index: usize) -> TestAgent {
    let mut agent = TestAgent::new(cluster, robot_id);
    let config_file = agent.directory.join("agent.toml");
    let address = cluster.nodes.get_gateway_addresses(0)[gateway_index];
    write_setting(&config_file, "gateways", vec![address.to_string()]);
    write_setting(
        &config_file,
        "observe_only",
        robot_id.starts_with("observing"),
    );
    agent.restart_process();
    agent
}

/// The suspect is revoked before it meets anybody, so no gateway gives its address.
fn begin_contacts(cluster: &TestCluster) -> [AgentClient; 3] {
    let clients = ["near", "distant", "suspect"].map(|robot_id| {
        AgentClient::connect(cluster.directory.path().join(robot_id).join("agent.sock")).unwrap()
    });
    wait_for_ok(|| clients[0].check_surroundings("dock", &[Some("suspect")], &[]));
    wait_for_ok(|| clients[1].check_surroundings("dock", &[], &["suspect"]));
    wait_for_ok(|| clients[2].check_surroundings("dock", &[Some("observing-1")], &[]));
    clients
}

fn assert_exposure(cluster: &TestCluster) {
    wait_for_ok(|| {
        let output = cluster.run_for_json("robot explain suspect --contacts");
        let contacts = output["exposure"]["contacts"].as_array().unwrap().iter();
        let actual = Value::from_iter(contacts.map(|contact| {
            (
                contact["id"].as_str().unwrap(),
                contact["is_confirmed"].clone(),
            )
        }));
        let expected = json!({"near": true, "observing-1": false});
        (actual == expected).then_some(()).ok_or(actual)
    });
    let output = cluster.run_command("robot explain suspect --until 30m");
    assert_contains(&output.stdout, "0 robots had a reported contact");
    assert_contains(
        &output.stdout,
        "5 of 5 robots do not cover the whole period",
    );
    let output = cluster.run_command("robot explain suspect --since noon");
    assert_contains(&output.stderr, "noon");
}

#[test]
#[ignore = "needs the namespaces of .ci/run"]
fn robots_are_counted_once_and_each_alert_ends_with_its_remedy() {
    let mut incident = Incident::start("Robots do not report normal mode");
    let robot_ids = ["near", "distant", "suspect", "observing-1", "observing-2"];
    let _agents = Vec::from_iter(
        (0..)
            .zip(robot_ids)
            .map(|(index, id)| start_agent(&incident.cluster, id, index % 2)),
    );
    let mut stopped = TestAgent::new(&incident.cluster, "stopped");
    let prometheus = Prometheus::start(&incident.cluster);

    incident.section.cover_passage("| Unknown |", 3);
    prometheus.wait_for_counts("normal none 2, not_enforcing none 1, unknown none 3");
    prometheus.wait_for_alerts("QleaseRobotModesUnknown 1");
    incident.run_command("qlease site set-gateways", 0);
    incident.run_in_terminal(
        "qlease robot revoke suspect observing-2 --reason test --yes",
        0,
    );
    let _clients = begin_contacts(&incident.cluster);
    let counts = "not_enforcing no_grant 1, not_enforcing none 1";
    prometheus.wait_for_counts(&format!(
        "conservative no_grant 1, normal none 2, {counts}, silent none 1"
    ));
    // One robot that is switched off is no incident.
    prometheus.wait_for_alerts("");
    prometheus.assert_dashboard_has_data();
    assert_exposure(&incident.cluster);

    incident
        .section
        .cover_passage("The console's Robots page", 1);
    incident.section.cover_passage("| Silent |", 2);
    stopped.restart_process();
    prometheus.wait_for_counts(&format!("conservative no_grant 1, normal none 3, {counts}"));
    prometheus.wait_for_alerts("");

    incident.section.cover_passage("| Slowed |", 2);
    incident.set_placeholder("ID", "suspect");
    assert_contains(&incident.run_command("qlease robot explain", 0), "revoked");
    let replicas = [0, 1, 2].map(Node::Replica);
    incident.cluster.nodes.kill_nodes(&replicas);
    prometheus.wait_for_result(
        "sum by (mode, reason) (qlease:robots{has_grant='true'}) > 0",
        "conservative no_quorum 3, not_enforcing no_quorum 1",
    );
    prometheus.wait_for_alerts("QleaseRobotsSlowed 1");
    incident.cluster.nodes.start_nodes(&replicas).unwrap();
    prometheus.wait_for_alerts("");
    prometheus.wait_for_result("max_over_time(sum(qlease:robots)[10m:1s])", "6");

    // While a gateway is down, a robot without a report is not silent.
    let gateway = [Node::Gateway { site: 0, index: 0 }];
    TestAgent::new(&incident.cluster, "unheard");
    incident.cluster.nodes.kill_nodes(&gateway);
    let output = incident.run_in_terminal("qlease robot explain suspect --since 5m", 0);
    assert_contains(&output, "holds are missing");
    prometheus.wait_for_result("count(count by (instance) (qlease_gateway_robots))", "1");
    prometheus.wait_for_alerts("QleaseRobotModesUnknown 1");
    prometheus.wait_for_result(
        "sum by (mode) (qlease:robots{has_grant='true'})",
        "normal 3, not_enforcing 1, unknown 1",
    );
    incident.assert_covered();
}
