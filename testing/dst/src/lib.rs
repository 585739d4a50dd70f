//! Deterministic simulation testing of the whole system.
//!
//! A [`Simulation`] runs the product's replica, gateway and robot cores in one thread on virtual
//! time, with a virtual network and disks. Equal seeds give equal runs. [`run_seed`] injects random
//! faults during a safety phase; tests inject chosen ones. [`Simulation::finish`] then repairs every
//! fault, requires full recovery, and passes the history to `qlease-checker`.
//!
//! [`run_moves`] moves robots between two such simulations. A [`ReplicaCluster`] runs only the replicas on the same event loop, and lets a test script every
//! message.

mod adversary;
mod event_loop;
mod fault;
mod machine;
mod move_run;
mod network;
mod node;
mod observer;
mod process;
mod random_run;
mod recording;
mod replica_cluster;
mod simulation;

pub use adversary::Behaviour;
pub use fault::Fault;
pub use move_run::run_moves;
pub use network::{AccessLink, Conditions};
pub use node::Node;
pub use process::disk::Disk;
pub use process::operator::Operation;
pub use process::replica::ReplicaProcess;
pub use process::robot::RobotFeatures;
pub use random_run::run_seed;
pub use recording::Recording;
pub use replica_cluster::{ALL, PeerFilter, ReplicaCluster, ReplicaOutput};
pub use simulation::{RunReport, Setup, Simulation};
