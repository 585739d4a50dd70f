//! Runs an agent in a temporary directory.

use std::net::UdpSocket;
use std::os::unix::net::UnixStream;

use qlease_agent::{AgentClient, AgentConfig, StateDirectory, run_agent};
use qlease_fixtures::{TestCluster, wait_until};
use qlease_robot::RobotSettings;
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub(crate) struct Fixture {
    pub(crate) config: AgentConfig,
    _gateway: UdpSocket,
    _directory: TempDir,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let gateway = UdpSocket::bind("127.0.0.1:0").unwrap();
        let config = AgentConfig {
            robot_id: "own".parse().unwrap(),
            site: "north".to_owned(),
            gateways: vec![gateway.local_addr().unwrap().into()],
            listen_address: "127.0.0.1:0".parse().unwrap(),
            socket_path: directory.path().join("agent.sock"),
            trust_bundle_file: directory.path().join("bundle.toml"),
            state_directory: directory.path().to_owned(),
            observe_only: false,
            conservative_speed_max_m_s: None,
            multicast_group: None,
            detections: Default::default(),
            robot: RobotSettings {
                conservative_speed_m_s: 0.2,
                ..RobotSettings::default()
            },
        };
        qlease_config::write_trust_bundle(&config.trust_bundle_file, &TestCluster::new(1).bundle)
            .unwrap();
        StateDirectory::generate_key(&config.state_directory).unwrap();
        Self {
            config,
            _gateway: gateway,
            _directory: directory,
        }
    }

    /// The agent runs until the returned runtime is dropped.
    pub(crate) fn start_agent(&self) -> Runtime {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        runtime.spawn(run_agent(self.config.clone(), std::future::pending()));
        wait_until("the agent listens", || {
            UnixStream::connect(&self.config.socket_path).is_ok()
        });
        runtime
    }

    pub(crate) fn connect_client(&self) -> AgentClient {
        AgentClient::connect(&self.config.socket_path).unwrap()
    }
}

/// Acts as an agent that sends its greeting and the fields `state` of its first update.
pub(crate) fn write_first_update(mut stream: &UnixStream, mut state: serde_json::Value) {
    use std::io::Write;

    let greeting = serde_json::json!({
        "type": "greeting", "protocol_version": 1, "robot_id": "own", "conservative_speed_m_s": 0.2,
        "time_us": qlease_clock::read_monotonic_time(),
    });
    state["type"] = "update".into();
    state["conservative_speed_m_s"] = 0.2.into();
    state["slew_offset_us"] = qlease_clock::read_slew_offset_us().into();
    writeln!(stream, "{greeting}\n{state}").unwrap();
}
