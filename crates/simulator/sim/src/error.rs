//! Why a simulation could not be run or reported.

use std::io;
use std::net::SocketAddr;

use qlease_client::ClientError;
use qlease_cluster::ClusterError;
use qlease_config::ConfigError;
use qlease_registry::EntryError;

use crate::scenario::ScenarioError;

/// The error of an [`Extension`](crate::Extension).
pub type ExtensionError = Box<dyn std::error::Error + Send + Sync>;

/// Why a simulation could not be run or reported.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum SimError {
    #[error("invalid scenario: {0}")]
    Scenario(ScenarioError),
    #[error(transparent)]
    File(#[from] ConfigError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Extension(#[from] ExtensionError),
    #[error("the cluster rejected {subject}: {cause}")]
    Rejected { subject: String, cause: EntryError },
    #[error(
        "cannot bind a robot's socket to {address}: {cause} (the limit on open files is {file_count_max})"
    )]
    Bind {
        address: SocketAddr,
        file_count_max: u64,
        cause: io::Error,
    },
    #[error(
        "the cluster has other robots, such as {0}, and anyone can derive a simulated robot's key; \
         pass --allow-other-robots if it is a test cluster"
    )]
    OtherRobots(qlease_core::RobotId),
    #[error("shard index is {shard}, but there are {shard_count} shards")]
    ShardIndex { shard: usize, shard_count: usize },
    #[error("shard address {address} is not the first of {robot_count} consecutive ports")]
    PortRange {
        address: SocketAddr,
        robot_count: usize,
    },
    #[error("set-up finished {late_s:.1} s too late for the start time; choose a later one")]
    LateStart { late_s: f64 },
    #[error("{name} {failure}; its log ends with: {log_tail}")]
    Process {
        name: String,
        failure: String,
        log_tail: String,
    },
    #[error("a replica core stopped: {0}")]
    Replica(#[from] qlease_replica::ReplicaError),
    #[error("{0} made no progress in virtual time")]
    Stalled(String),
    #[error("the checker found {0} safety violations")]
    Violations(u64),
    #[error("interrupted by a signal")]
    Interrupted,
}

impl From<ScenarioError> for SimError {
    fn from(error: ScenarioError) -> Self {
        Self::Scenario(error)
    }
}
