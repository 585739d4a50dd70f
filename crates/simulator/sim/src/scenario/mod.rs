//! The scenario file. `docs/simulator.md` describes every key.

mod decisions;
mod fault;
mod motion;
mod validate;

use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use qlease_config::file::TOML_SIZE_MAX;
use qlease_config::{ConfigError, read_file};
use qlease_core::{Digest, SignatureSuite, Timing};
use qlease_netem::NetworkConfig;
use qlease_robot::{GATEWAY_COUNT_MAX, RobotSettings};
use serde::{Deserialize, Serialize};

pub use decisions::{Burst, DecisionKind, DecisionMix, DecisionWorkload};
pub(crate) use fault::BUILT_IN_KINDS;
pub use fault::{Fault, FaultKind, GatewaySelector, RobotSelector};
pub use motion::{Attack, Layout, Motion, Noise};
pub use validate::ScenarioError;

/// A fleet, its workload and its faults. All times are seconds of measured time.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Determines robot keys, clocks, contacts and decisions.
    pub seed: u64,
    /// Measured time, after set-up and warm-up.
    pub duration_s: f64,
    /// Whether the run uses a virtual clock and an in-memory network instead of processes.
    pub virtual_time: bool,
    /// The emulated network.
    pub network: NetworkConfig,
    /// The sites. Robots are numbered through them in this order.
    pub sites: Vec<Site>,
    /// How robots meet.
    pub neighbours: Neighbours,
    /// Gives robots positions, from which their meetings then follow.
    pub motion: Option<Motion>,
    /// The errors of robot clocks.
    pub clocks: Clocks,
    /// The scheduled faults.
    pub faults: Vec<Fault>,
    /// The operator's workload.
    pub decisions: DecisionWorkload,
    /// Parts of the measured time that the report also covers separately.
    pub windows: Vec<Window>,
    /// How robots boot and move.
    pub fleet: FleetSettings,
    /// The servers that a local run starts.
    pub cluster: ClusterSettings,
    /// The cluster's timing parameters.
    pub timing: Timing,
    /// The settings of every robot core.
    pub robot: RobotSettings,
    /// Merged into the configuration file of every replica.
    pub replica: toml::Table,
    /// Merged into the configuration file of every gateway.
    pub gateway: toml::Table,
    /// The TOML from which the scenario was parsed, which shard processes receive.
    #[serde(skip)]
    pub text: String,
}

impl Scenario {
    /// Reads and validates the scenario at `path`, changed by the lines of TOML in `overrides`.
    pub fn read_file(path: &Path, overrides: &[String]) -> Result<Self, ConfigError> {
        let describe_error = |error: &dyn Display| ConfigError::from_message(path, error);
        let mut text = String::from_utf8(read_file(path, TOML_SIZE_MAX)?)
            .map_err(|error| describe_error(&error))?;
        for line in overrides {
            text = apply_override(&text, line).map_err(|error| describe_error(&error))?;
        }
        let scenario: Self = text.parse().map_err(|error| describe_error(&error))?;
        scenario
            .validate()
            .map_err(|error| describe_error(&error))?;
        Ok(scenario)
    }

    /// Identifies the scenario in the parts of a distributed run.
    pub(crate) fn compute_digest(&self) -> Digest {
        Digest::compute("scenario", &self.text)
    }

    /// Returns the index of the site called `name`.
    pub fn find_site(&self, name: &str) -> Option<usize> {
        self.sites.iter().position(|site| site.name == name)
    }

    /// Returns the site names in order.
    pub fn list_site_names(&self) -> Vec<&str> {
        self.sites.iter().map(|site| site.name.as_str()).collect()
    }
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            duration_s: 30.0,
            virtual_time: false,
            network: NetworkConfig::default(),
            sites: Vec::new(),
            neighbours: Neighbours::default(),
            motion: None,
            clocks: Clocks::default(),
            faults: Vec::new(),
            decisions: DecisionWorkload::default(),
            windows: Vec::new(),
            fleet: FleetSettings::default(),
            cluster: ClusterSettings::default(),
            timing: Timing::default(),
            robot: RobotSettings::default(),
            replica: toml::Table::new(),
            gateway: toml::Table::new(),
            text: String::new(),
        }
    }
}

impl FromStr for Scenario {
    type Err = toml::de::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self {
            text: text.into(),
            ..toml::from_str(text)?
        })
    }
}

fn apply_override(text: &str, line: &str) -> Result<String, toml::de::Error> {
    let mut table = text.parse()?;
    merge_tables(&mut table, line.parse()?);
    Ok(table.to_string())
}

fn merge_tables(table: &mut toml::Table, changes: toml::Table) {
    for (key, change) in changes {
        match (table.get_mut(&key), change) {
            (Some(toml::Value::Table(inner)), toml::Value::Table(changes)) => {
                merge_tables(inner, changes)
            }
            (_, value) => drop(table.insert(key, value)),
        }
    }
}

/// One warehouse.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// The site's name, and the prefix of its robots' IDs.
    pub name: String,
    /// Number of robots.
    pub robot_count: u32,
    /// Number of zones.
    #[serde(default = "get_default_zone_count")]
    pub zone_count: u16,
}

fn get_default_zone_count() -> u16 {
    10
}

/// How robots meet.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Neighbours {
    /// Mean number of neighbours of a robot.
    pub mean_count: f64,
    /// Mean length of a contact.
    pub mean_contact_s: f64,
    /// Whether two robots already share a key when they meet.
    pub pair_keys: PairKeys,
    /// Number of distinct peers that one robot can meet: the size of its part of a large site.
    pub pool_size: u32,
    /// How long before a neighbour comes near the application begins the contact.
    pub notice_s: f64,
    /// Share of the begun contacts whose peer never comes near. They are in addition to `mean_count`.
    pub distant_percent: f64,
}

impl Default for Neighbours {
    fn default() -> Self {
        Self {
            mean_count: 10.0,
            mean_contact_s: 4.0,
            pair_keys: PairKeys::Cached,
            pool_size: 1_000,
            notice_s: 0.0,
            distant_percent: 0.0,
        }
    }
}

/// The state of the robots' pair key stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PairKeys {
    /// Each robot has as many keys as it can store, as in a fleet that has long worked together.
    Cached,
    /// Robots boot without pair keys, and run the key exchange at their first contact.
    Cold,
}

/// The errors of robot clocks. Each robot draws its values uniformly from the ranges.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clocks {
    /// Offset of the wall clock from true time.
    pub robot_offset_ms: [f64; 2],
    /// Rate error of the wall clock and the monotonic clock.
    pub robot_rate_ppm: [f64; 2],
    /// Robots whose wall clock has a further offset from boot onwards.
    pub groups: Vec<ClockGroup>,
}

/// Robots that boot with a wrong wall clock.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockGroup {
    /// The affected robots.
    pub robots: RobotSelector,
    /// Added to their `robot_offset_ms`.
    pub offset_ms: i32,
}

/// A named part of the measured time.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    /// The window's key in the report.
    pub name: String,
    /// Start.
    pub from_s: f64,
    /// End.
    pub to_s: f64,
}

/// How robots boot and move.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FleetSettings {
    /// Robots boot at random times within this period. At zero they all boot at once.
    pub boot_spread_s: f64,
    /// Time from the last boot to the start of measurement.
    pub warm_up_s: f64,
    /// Number of Zipf draws that choose the zones to which a robot is admitted.
    pub zones_per_robot: u16,
    /// Time after which a robot moves to another of its zones.
    pub zone_dwell_s: f64,
    /// A robot is configured with at most this many of its site's gateways, the nearest ones.
    pub gateways_per_robot: u8,
    /// Fleet threads wake at most this often, because a wake-up costs more than handling a
    /// datagram. Half of it is added to the latency of each hop.
    pub iteration_ms: f64,
    /// Gets a line of JSON for each unicast frame on the emulated radio.
    pub frame_log_file: Option<std::path::PathBuf>,
    /// Gets the robots' IDs, their meetings and the planned decisions, as JSON.
    pub workload_file: Option<std::path::PathBuf>,
}

impl Default for FleetSettings {
    fn default() -> Self {
        Self {
            boot_spread_s: 2.0,
            warm_up_s: 3.0,
            zones_per_robot: 8,
            zone_dwell_s: 20.0,
            gateways_per_robot: GATEWAY_COUNT_MAX as u8,
            iteration_ms: 0.5,
            frame_log_file: None,
            workload_file: None,
        }
    }
}

/// The servers of a local run.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSettings {
    /// Number of replicas, 3f + 1.
    pub replica_count: u8,
    /// Number of gateways at each site.
    pub gateways_per_site: u8,
    /// The replicas' signature suite.
    pub suite: SignatureSuite,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            replica_count: 7,
            gateways_per_site: 2,
            suite: SignatureSuite::CLUSTER_DEFAULT,
        }
    }
}
