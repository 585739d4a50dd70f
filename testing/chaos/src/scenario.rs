//! The fault kinds that this binary adds to the scenario format. `docs/fault-injection.md` describes
//! every key.

mod validate;

use anyhow::{Context, anyhow};
use qlease_byzantine::Behaviour;
use qlease_byzantine::gateway::GatewayBehaviour;
use qlease_sim::World;
use qlease_sim::scenario::{Fault, FaultKind, GatewaySelector, RobotSelector};
use serde::Deserialize;

use crate::control::{DEFAULT_DELAY_MS, DEFAULT_FLOOD_RATE_PER_S};

/// A fault of the scenario whose kind belongs to this binary.
#[derive(Clone, Debug)]
pub(crate) struct ChaosFault<'a> {
    /// The position in the scenario's `faults`.
    pub(crate) index: usize,
    pub(crate) schedule: &'a Fault,
    pub(crate) target: Target,
    pub(crate) kind: ChaosKind,
}

/// The keys that aim a replica fault.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub(crate) struct Target {
    pub(crate) replicas: Vec<u8>,
    /// Instead of `replicas`: this many, starting with the current proposer, in proposer order.
    pub(crate) proposers: u8,
    /// Postpones the fault until the run has this many acknowledged decisions.
    pub(crate) after_acknowledgements: u64,
}

const TARGET_KEYS: [&str; 3] = ["replicas", "proposers", "after_acknowledgements"];

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum ChaosKind {
    Byzantine(Byzantine),
    Crash(Crash),
    PowerLoss {
        #[serde(default)]
        after_syncs: u32,
    },
    FullDisk {},
    SlowSync {
        delay_ms: u32,
    },
    SlowCpu {
        cpu_percent: u8,
    },
    ReplicaClock {
        #[serde(default)]
        step_ms: i32,
        #[serde(default)]
        rate_ppm: i32,
    },
    DuplicateProcess {},
    Partition(Partition),
    #[serde(alias = "lying_gateways")]
    ByzantineGateways(ByzantineGateways),
    CompromisedRobots(CompromisedRobots),
    ConflictingDecisions {
        robots: RobotSelector,
    },
    FillHistory {
        decision_count: u32,
    },
    DecisionFlood {},
    ExhaustKeyLimit {},
    RotateKeys {},
    Replace {},
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Byzantine {
    pub(crate) behaviours: Vec<Behaviour>,
    #[serde(default)]
    pub(crate) sites: Vec<String>,
    #[serde(default = "get_constant::<DEFAULT_DELAY_MS>")]
    pub(crate) delay_ms: u32,
    #[serde(default = "get_constant::<DEFAULT_FLOOD_RATE_PER_S>")]
    pub(crate) flood_rate_per_s: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Crash {
    #[serde(default)]
    pub(crate) disk: DiskState,
    #[serde(default = "get_constant::<2000>")]
    pub(crate) disk_age_ms: u32,
}

/// The data directory with which a crashed replica returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DiskState {
    #[default]
    Intact,
    Empty,
    /// Its own, as it was `disk_age_ms` before the crash.
    Old,
    /// Another replica's, as it was `disk_age_ms` before the crash.
    Cloned,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Partition {
    pub(crate) from: Vec<Endpoint>,
    /// By default every endpoint that is not in `from`.
    #[serde(default)]
    pub(crate) to: Vec<Endpoint>,
    #[serde(default)]
    pub(crate) one_way: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a replica index, a site name or \"operator\""
)]
pub(crate) enum Endpoint {
    Replica(u8),
    Named(String),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ByzantineGateways {
    pub(crate) gateways: Vec<GatewaySelector>,
    pub(crate) behaviours: Vec<GatewayBehaviour>,
    #[serde(default = "get_constant::<DEFAULT_DELAY_MS>")]
    pub(crate) delay_ms: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CompromisedRobots {
    pub(crate) robots: RobotSelector,
    pub(crate) behaviours: Vec<RobotBehaviour>,
    /// What the operator does to the robots `response_delay_ms` after the fault starts.
    pub(crate) response: Option<OperatorResponse>,
    #[serde(default = "get_constant::<1000>")]
    pub(crate) response_delay_ms: u32,
    #[serde(default = "get_constant::<1000>")]
    pub(crate) flood_rate_per_s: u32,
}

/// Where a robot presents a grant, its preferred gateway delivers it and withholds the notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum RobotBehaviour {
    /// Ignores refusals and notices of its removal.
    KeepRenewing,
    /// Requests full leases with valid cookies, at `flood_rate_per_s`.
    FloodRequests,
    /// Presents an old grant, also relabelled as the newest version.
    ReplayLeases,
    /// Presents a neighbour's grant, unchanged or with its own ID or key.
    PresentOtherLease,
    /// Presents its grant with every zone added.
    ClaimZones,
    /// Gives the offline verifier certificates with repeated, missing or mixed attestations.
    RecombineSignatures,
    /// Sends a damaged copy of each datagram, with a valid tag if it still decodes.
    MalformMessages,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OperatorResponse {
    Revoke,
    RemoveFromZones,
}

impl<'a> ChaosFault<'a> {
    /// Parses and validates `schedule`, an element of the faults of `world`.
    pub(crate) fn parse(world: &World, schedule: &'a Fault) -> anyhow::Result<Self> {
        let mut faults = world.get_scenario().faults.iter();
        let index = faults
            .position(|fault| std::ptr::eq(fault, schedule))
            .context("the fault is not in the scenario")?;
        let FaultKind::Extension(table) = schedule.kind.clone() else {
            return Err(anyhow!("kind `{}` belongs to the simulator", schedule.name));
        };
        let (target, parameters): (toml::Table, toml::Table) = table
            .into_iter()
            .partition(|(key, _)| TARGET_KEYS.contains(&key.as_str()));
        let tagged = toml::Table::from_iter([(schedule.name.clone(), parameters.into())]);
        let fault = Self {
            index,
            schedule,
            target: target.try_into()?,
            kind: tagged.try_into()?,
        };
        fault.validate_values(world.get_scenario())?;
        Ok(fault)
    }

    /// Returns this binary's faults in a validated `world`.
    pub(crate) fn list_faults(world: &'a World) -> impl Iterator<Item = Self> {
        world
            .get_scenario()
            .faults
            .iter()
            .filter_map(|schedule| Self::parse(world, schedule).ok())
    }
}

impl ChaosKind {
    /// Returns the evidence keys that are positive if the fault took effect.
    pub(crate) fn list_evidence_keys(&self) -> Vec<&'static str> {
        match self {
            Self::Byzantine(fault) => fault.behaviours.iter().map(Into::into).collect(),
            Self::ByzantineGateways(fault) => fault.behaviours.iter().map(Into::into).collect(),
            Self::CompromisedRobots(fault) => fault.behaviours.iter().map(Into::into).collect(),
            Self::Crash(_) => vec!["killed_processes"],
            Self::PowerLoss { .. } => vec!["interrupted_syncs"],
            Self::FullDisk {} => vec!["refused_writes"],
            Self::SlowSync { .. } => vec!["delayed_syncs"],
            Self::SlowCpu { .. } => vec!["paused_ms"],
            Self::ReplicaClock { .. } => vec!["false_clock_readings"],
            Self::DuplicateProcess {} => vec!["duplicate_processes"],
            Self::DecisionFlood {} => vec!["rejected_decisions"],
            Self::ExhaustKeyLimit {} => vec![
                "rejected_decisions",
                "other_site_enrolments",
                "rotations_after_reset",
            ],
            Self::Partition(_) => vec!["blocked_bytes"],
            Self::ConflictingDecisions { .. } => {
                vec!["acknowledged_decisions", "rejected_decisions"]
            }
            Self::FillHistory { .. } | Self::RotateKeys {} | Self::Replace {} => {
                vec!["acknowledged_decisions"]
            }
        }
    }
}

fn get_constant<const VALUE: u32>() -> u32 {
    VALUE
}
