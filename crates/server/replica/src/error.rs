//! Reasons for which a replica stops.

use std::path::PathBuf;

use qlease_core::{ClusterId, ReplicaId};

use crate::storage::StorageError;

/// A fatal error. The replica has signed nothing since it occurred, and must be dropped.
#[derive(Debug, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the messages document the variants and their fields"
)]
pub enum ReplicaError {
    #[error(
        "data directory belongs to cluster {actual}, but the trust bundle is of cluster {expected}"
    )]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error("id is {id}, expected less than the {replica_count} replicas of the trust bundle")]
    UnknownReplica { id: ReplicaId, replica_count: usize },
    #[error("identity_key_file does not hold the identity key of replica {0} in the trust bundle")]
    WrongIdentityKey(ReplicaId),
    #[error(
        "attestation_key_file does not hold the attestation key of replica {0} in the trust bundle"
    )]
    WrongAttestationKey(ReplicaId),
    #[error("{subject} must be readable and writable: {path}: {cause}")]
    NotWritable {
        subject: &'static str,
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("data directory {0} already holds a replica's data and is not overwritten")]
    DataDirectoryInUse(PathBuf),
    #[error(transparent)]
    Genesis(#[from] qlease_registry::GenesisError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Registry(#[from] qlease_registry::StorageError),
    #[error(transparent)]
    Consensus(#[from] qlease_consensus::ConsensusError),
    #[error(transparent)]
    Config(#[from] qlease_config::ConfigError),
    #[error(transparent)]
    Network(#[from] qlease_net::NetError),
    #[error(transparent)]
    Runtime(#[from] std::io::Error),
}
