//! A cluster of replica and gateway processes on loopback.
//!
//! [`LocalCluster::open`] prepares a directory and reserves ports. [`LocalCluster::start_all`] then
//! starts the processes. They end when the cluster is dropped or its process dies.

mod cluster;
mod error;
mod layout;
mod node_config;
mod ports;
mod process;
mod spec;

pub use cluster::LocalCluster;
pub use error::ClusterError;
pub use layout::ClusterLayout;
pub use process::{ChildProcess, set_parent_death_signal};
pub use spec::{ClusterSpec, Node};
