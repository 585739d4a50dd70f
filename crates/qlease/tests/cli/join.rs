//! Real agents that join a real cluster with a token, and then run through its changes.

mod approval;
mod changes;
mod equipment;
mod provisioning;

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use qlease_agent::protocol::Status;
use qlease_agent::{AgentClient, AgentConfig};
use qlease_config::{ConfigFile, FileAccess, write_toml};
use qlease_core::codec;
use qlease_core::discovery::{DiscoveryAnswer, DiscoveryQuery, DiscoveryReply, DiscoveryRequest};
use qlease_core::radio::{DATAGRAM_SIZE_MAX, GatewayMessage};
use qlease_fixtures::wait_for_ok;
use serde_json::Value;

use crate::agent::AgentProcess;
use crate::harness::{PROGRAM, TestCluster};

struct TestAgent {
    process: AgentProcess,
    client: AgentClient,
    config: AgentConfig,
    config_file: PathBuf,
}

impl TestAgent {
    fn start(cluster: &TestCluster, directory: &str) -> Self {
        let config_file = cluster.directory.path().join(directory).join("agent.toml");
        let config = AgentConfig::load(&config_file).unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["agent", "run", "--config"]).arg(&config_file);
        Self {
            process: AgentProcess(command.spawn().unwrap()),
            client: wait_for_ok(|| AgentClient::connect(&config.socket_path)),
            config,
            config_file,
        }
    }

    /// Joins `robot_id` to `north` with a token of its own, and waits for its lease.
    fn enrol(cluster: &TestCluster, robot_id: &str, token_options: &str) -> Self {
        let token_file = format!("{robot_id}.token");
        cluster.run_for_json(&format!(
            "robot join-token create --site north --out {token_file}{token_options}"
        ));
        join_robot(cluster, robot_id, robot_id, &token_file);
        let mut agent = Self::start(cluster, robot_id);
        cluster.wait_until_success(&format!(
            "robot approve {robot_id} --token-file {token_file} --yes"
        ));
        agent.wait_for_lease(|_| true);
        agent
    }

    #[track_caller]
    fn wait_for_lease(&mut self, is_expected: impl Fn(&Status) -> bool) {
        self.process.wait_for_lease(&self.config, is_expected);
    }

    #[track_caller]
    fn wait_for_status(&self, is_expected: impl Fn(&Status) -> bool) -> Status {
        wait_for_ok(|| match self.client.fetch_status() {
            Ok(status) if is_expected(&status) => Ok(status),
            result => Err(format!("{result:?}")),
        })
    }

    fn write_config(&self) {
        write_toml(&self.config_file, &self.config, FileAccess::Public).unwrap();
    }
}

/// Returns the robot's key hash once a gateway has its request.
fn join_robot(cluster: &TestCluster, robot_id: &str, directory: &str, token_file: &str) -> String {
    wait_for_ok(|| {
        let record = cluster.run_for_json(&format!(
            "agent join {robot_id} --token-file {token_file} --dir {directory}"
        ));
        match &record["key_hash"] {
            Value::String(key_hash) if record["state"] != "gateway_unreachable" => {
                Ok(key_hash.clone())
            }
            _ => Err(record),
        }
    })
}

/// Sends `query` from a new port.
fn query_gateway(gateway: SocketAddr, query: DiscoveryQuery) -> DiscoveryAnswer {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket
        .set_read_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    let mut request = DiscoveryRequest {
        query,
        request_id: 0,
        cookie: Default::default(),
    };
    let mut buffer = [0; DATAGRAM_SIZE_MAX];
    let mut send_request = || -> anyhow::Result<DiscoveryReply> {
        socket.send_to(&codec::encode(&request), gateway)?;
        let size = socket.recv(&mut buffer)?;
        if let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(&buffer[..size]) {
            request.cookie = reply.cookie;
        }
        Ok(codec::decode(&buffer[..size], size)?)
    };
    wait_for_ok(|| send_request().or_else(|_| send_request())).answer
}
