//! The configuration file of `qlease agent run`.

use std::net::SocketAddr;
use std::path::PathBuf;

use qlease_config::{ConfigFile, HostAddress};
use qlease_core::RobotId;
use qlease_core::pose::check_range;
use qlease_detection::DetectionSettings;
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
    /// The most to which the site's policy may raise `robot.conservative_speed_m_s`. See
    /// [`Self::get_conservative_speed_max_m_s`] for the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub conservative_speed_max_m_s: Option<f64>,
    /// The gateways' [`multicast_group`](qlease_config::GatewayConfig::multicast_group), which says what
    /// it gains and when to set it. A change needs a restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub multicast_group: Option<qlease_config::MulticastGroup>,
    /// The settings of the robot core.
    #[serde(default)]
    pub robot: RobotSettings,
    /// The settings of `check_detections`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub detections: DetectionSettings,
}

fn is_default(settings: &DetectionSettings) -> bool {
    *settings == DetectionSettings::default()
}

impl AgentConfig {
    /// Returns `conservative_speed_max_m_s`. By default it is 0.5 m/s with the default conservative
    /// speed, and otherwise the speed that the file has chosen.
    pub fn get_conservative_speed_max_m_s(&self) -> f64 {
        let speed_m_s = self.robot.conservative_speed_m_s;
        let is_default = speed_m_s == RobotSettings::default().conservative_speed_m_s;
        self.conservative_speed_max_m_s
            .unwrap_or(if is_default { 0.5 } else { speed_m_s })
    }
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
            .map_err(|error| format!("robot.{error}"))?;
        let (speed_m_s, speed_max_m_s) = (
            self.robot.conservative_speed_m_s,
            self.get_conservative_speed_max_m_s(),
        );
        check_range(
            "conservative_speed_max_m_s",
            speed_max_m_s,
            speed_m_s,
            f64::INFINITY,
        )
        .map_err(|error| error.to_string())?;
        self.detections
            .validate()
            .map_err(|error| format!("detections.{error}"))
    }
}
