//! The fleet simulator.
//!
//! A [`Scenario`] describes sites, robots, decisions and faults. [`run_scenario`] starts a cluster
//! of real processes, runs the product's robot core for every robot over real sockets, checks the
//! recorded history against the promises, and returns a [`Report`]. The other [`SimCommand`]s spread
//! the same run over many hosts. `docs/simulator.md` defines the scenario keys and the metrics.

mod command;
mod distributed;
mod error;
mod fleet;
mod live;
mod metrics;
mod operator;
mod output;
pub mod report;
mod resources;
mod runner;
pub mod scenario;
mod time;
mod virtual_time;
mod world;

pub use command::{ClusterArguments, PartArguments, ReportArguments, RunArguments, SimCommand};
pub use error::{ExtensionError, SimError};
pub use fleet::{HookActions, RobotHook};
pub use live::{LiveFigures, LiveFleet};
pub use operator::{Operator, SignedEntry, enrol_fleet};
pub use output::{Evidence, FaultRecord, RunOutput};
pub use report::Report;
pub use runner::{Extension, NoExtension, RunContext, RunOptions, run_scenario};
pub use scenario::{Scenario, ScenarioError};
pub use time::{RunClock, RunTime};
pub use virtual_time::{ReplicaHook, ReplicaSecrets};
pub use world::{Eligibility, RobotIndex, SIMULATED_MAP_ID, World, compute_floor_size_m};
