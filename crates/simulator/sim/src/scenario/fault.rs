//! The `faults` list of a scenario.

use std::ops::Range;

use serde::Deserialize;

use super::Attack;
use crate::time::RunTime;

/// The values of `kind` that [`FaultKind`] parses. Others belong to an [`crate::Extension`].
pub(crate) const BUILT_IN_KINDS: [&str; 14] = [
    "kill",
    "pause",
    "restart_all",
    "stop_robots",
    "pause_robots",
    "disconnect_robots",
    "step_robot_clocks",
    "crowd_robots",
    "isolate_robots",
    "limit_radio",
    "limit_gateways",
    "impostor",
    "end_grants",
    "external",
];

/// One scheduled fault.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "FaultTable")]
pub struct Fault {
    /// Start, in seconds of measured time.
    pub at_s: f64,
    /// Length in seconds. Without it the fault lasts until the run ends.
    pub duration_s: Option<f64>,
    /// The value of the `kind` key.
    pub name: String,
    /// What fails.
    pub kind: FaultKind,
}

/// What a [`Fault`] does.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// Sends SIGKILL, and restarts the processes when the fault ends.
    Kill {
        /// Replica indexes.
        #[serde(default)]
        replicas: Vec<u8>,
        /// Gateways.
        #[serde(default)]
        gateways: Vec<GatewaySelector>,
    },
    /// Sends SIGSTOP, and SIGCONT when the fault ends.
    Pause {
        /// Replica indexes.
        #[serde(default)]
        replicas: Vec<u8>,
        /// Gateways.
        #[serde(default)]
        gateways: Vec<GatewaySelector>,
    },
    /// Kills every replica, and restarts them when the fault ends (at once without `duration_s`).
    RestartAll {},
    /// Switches robots off. They all boot when the fault ends.
    StopRobots {
        /// The affected robots.
        #[serde(default)]
        robots: RobotSelector,
    },
    /// Suspends robots. They keep their state, and their clocks keep running.
    PauseRobots {
        /// The affected robots.
        #[serde(default)]
        robots: RobotSelector,
    },
    /// Drops the traffic between robots and gateways.
    DisconnectRobots {
        /// The affected robots.
        #[serde(default)]
        robots: RobotSelector,
        /// Whether the robots can still reach their neighbours.
        #[serde(default)]
        peer_traffic: bool,
    },
    /// Steps the wall clock of robots, and steps it back when the fault ends.
    StepRobotClocks {
        /// The affected robots.
        #[serde(default)]
        robots: RobotSelector,
        /// Size of the step. A negative value sets the clock back.
        step_ms: i32,
    },
    /// Gathers robots at the access point of the first of them, where they also meet each other.
    CrowdRobots {
        /// The affected robots. They stay eligible.
        #[serde(default)]
        robots: RobotSelector,
        /// Mean number of further neighbours of each.
        mean_count: f64,
    },
    /// Drops all direct traffic between robots. They stay eligible.
    IsolateRobots {},
    /// Leaves the fleet only a part of each access point's channel time.
    LimitRadio {
        /// The affected site. By default, all.
        site: Option<String>,
        /// The part that remains.
        capacity_percent: f64,
    },
    /// Leaves gateways only some CPU time, which a model of their costs consumes. It needs virtual time.
    LimitGateways {
        /// The affected gateways.
        #[serde(default)]
        gateway: GatewaySelector,
        /// The CPU time of each, for each robot of its site.
        cpu_us_per_robot_s: f64,
    },
    /// Revokes robots, which then try to be taken for admitted ones. It needs a `motion` table.
    Impostor {
        /// The impostors.
        robots: RobotSelector,
        /// What they do.
        attack: Attack,
    },
    /// Enrols robots with the fault's start as the end of their grants (R15). It needs virtual time.
    EndGrants {
        /// The affected robots.
        robots: RobotSelector,
    },
    /// A fault that something other than the simulator causes. It only marks the report.
    External {
        /// The fault's name in the report.
        label: String,
        /// Whether the fault leaves no quorum, so that nothing is committed or acknowledged during it.
        #[serde(default)]
        stops_quorum: bool,
    },
    /// A kind that an extension implements, with every key except `at_s`, `duration_s` and `kind`.
    #[serde(skip)]
    Extension(toml::Table),
}

/// Selects gateways. An omitted key matches every gateway.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewaySelector {
    /// Site name.
    pub site: Option<String>,
    /// Index among the gateways of a site.
    pub index: Option<usize>,
}

impl GatewaySelector {
    /// Returns whether this selects the gateway `index` of the site `site_name`.
    pub fn matches_gateway(&self, site_name: &str, index: usize) -> bool {
        self.site.as_ref().is_none_or(|name| name == site_name)
            && self.index.is_none_or(|selected| selected == index)
    }
}

/// Selects the same positions in each matching site. By default it selects every robot.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RobotSelector {
    /// Site name.
    pub site: Option<String>,
    /// Index of the first selected robot within its site.
    pub first: u32,
    /// Number of robots in each site.
    pub count: Option<u32>,
    /// Share of each site's robots, rounded up. An alternative to `count`.
    pub percent: Option<f64>,
}

impl Fault {
    /// Returns the true time during which the fault is in force.
    pub fn get_period(&self) -> Range<RunTime> {
        let default_duration_s = match self.kind {
            FaultKind::RestartAll {} => 0.0,
            _ => f64::INFINITY,
        };
        let end_s = self.at_s + self.duration_s.unwrap_or(default_duration_s);
        RunTime::from_seconds(self.at_s)..RunTime::from_seconds(end_s)
    }

    /// Returns the robots that a built-in fault interrupts.
    pub fn get_robot_selector(&self) -> Option<&RobotSelector> {
        match &self.kind {
            FaultKind::StopRobots { robots }
            | FaultKind::PauseRobots { robots }
            | FaultKind::DisconnectRobots { robots, .. }
            | FaultKind::StepRobotClocks { robots, .. }
            | FaultKind::EndGrants { robots } => Some(robots),
            _ => None,
        }
    }
}

#[derive(Deserialize)]
struct FaultTable {
    at_s: f64,
    duration_s: Option<f64>,
    kind: String,
    #[serde(flatten)]
    parameters: toml::Table,
}

impl TryFrom<FaultTable> for Fault {
    type Error = String;

    fn try_from(table: FaultTable) -> Result<Self, String> {
        let FaultTable {
            at_s,
            duration_s,
            kind: name,
            parameters,
        } = table;
        let kind = if BUILT_IN_KINDS.contains(&name.as_str()) {
            let tagged = toml::Table::from_iter([(name.clone(), parameters.into())]);
            FaultKind::deserialize(toml::Value::Table(tagged))
                .map_err(|error| format!("fault `{name}`: {}", error.message()))?
        } else {
            FaultKind::Extension(parameters)
        };
        Ok(Self {
            at_s,
            duration_s,
            name,
            kind,
        })
    }
}
