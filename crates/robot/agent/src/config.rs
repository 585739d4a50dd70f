//! The configuration file of `qlease agent run`.

use std::net::SocketAddr;
use std::path::PathBuf;

use qlease_config::{ConfigFile, HostAddress};
use qlease_core::RobotId;
use qlease_robot::{ConfigError, GATEWAY_COUNT_MAX, RobotSettings};
use serde::{Deserialize, Serialize};

/// The settings of one agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    /// The ID under which the robot is enrolled.
    pub robot_id: RobotId,
    /// The name of the robot's site.
    pub site: String,
    /// The site's gateways. Host names are resolved periodically, and all their addresses are used.
    pub gateways: Vec<HostAddress>,
    /// The UDP address for gateways.
    pub listen_address: SocketAddr,
    /// The Unix socket for applications. Its owner and group may connect.
    pub socket_path: PathBuf,
    /// The trust bundle. A newer epoch in `state_directory` takes precedence (R11).
    pub trust_bundle_file: PathBuf,
    /// The directory of the private key, the pair keys and the newest epoch.
    pub state_directory: PathBuf,
    /// Reports normal motion even without a lease, together with the reason for which the robot
    /// would have slowed down. It shows the cost of enforcement before any robot pays it. It is off
    /// because a revoked robot then keeps its speed; turn it on only during a rollout. See
    /// `journal/robot-agent.md`.
    #[serde(default)]
    pub observe_only: bool,
    /// The settings of the robot core.
    #[serde(default)]
    pub robot: RobotSettings,
}

impl ConfigFile for AgentConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        vec![
            &mut self.socket_path,
            &mut self.trust_bundle_file,
            &mut self.state_directory,
        ]
    }

    fn validate(&self) -> Result<(), String> {
        if self.site.is_empty() {
            return Err("site is empty, expected the name of a site".to_owned());
        }
        if !(1..=GATEWAY_COUNT_MAX).contains(&self.gateways.len()) {
            return Err(ConfigError::GatewayCount(self.gateways.len()).to_string());
        }
        self.robot
            .validate()
            .map_err(|error| format!("robot.{error}"))
    }
}
