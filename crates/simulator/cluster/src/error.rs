//! Errors of a local cluster.

use std::io;
use std::path::PathBuf;

use qlease_config::ConfigError;

use crate::Node;

/// Why a local cluster could not be created or controlled.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ClusterError {
    #[error(transparent)]
    File(#[from] ConfigError),
    #[error("cannot create the cluster: {0}")]
    Creation(Box<dyn std::error::Error + Send + Sync>),
    #[error("{0} is in use by another running cluster")]
    DirectoryInUse(PathBuf),
    #[error("no block of free ports was found on loopback")]
    NoFreePorts,
    #[error("cannot start {program}: {cause}")]
    Spawn { program: PathBuf, cause: io::Error },
    #[error("the cluster has no {0}")]
    UnknownNode(Node),
}
