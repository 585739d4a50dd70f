//! The seam through which a test binary adds faults that must not be linked into the product.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use qlease_cluster::LocalCluster;
use qlease_netem::Wan;

use crate::error::ExtensionError;
use crate::fleet::RobotHook;
use crate::operator::Operator;
use crate::output::{Evidence, RunOutput};
use crate::scenario::{BUILT_IN_KINDS, Fault};
use crate::time::RunClock;
use crate::virtual_time::{ReplicaHook, ReplicaSecrets};
use crate::world::{Eligibility, RobotIndex, World};

/// What a fault can act on.
pub struct RunContext {
    /// The scenario and its robots.
    pub world: Arc<World>,
    /// True time.
    pub clock: RunClock,
    /// The replicas and gateways.
    pub cluster: Arc<LocalCluster>,
    /// The proxies between the nodes, if the network or the extension needs them.
    pub wan: Option<Arc<Wan>>,
    /// The client and the decision history.
    pub operator: Arc<Operator>,
    /// Which robots count as honest and admitted.
    pub eligibility: Arc<Eligibility>,
}

impl RunContext {
    /// Waits until `fault` ends. A fault without an end is lifted shortly after the measured time,
    /// so that pending decisions finish and the final state can be read.
    pub async fn wait_for_fault_end(&self, fault: &Fault) {
        self.clock
            .sleep_until(fault.get_period().end.min(self.world.get_drain_end()))
            .await;
    }
}

/// Additional fault kinds. The runner calls the methods in the order of their declaration.
#[allow(unused_variables, reason = "the names document the default methods")]
pub trait Extension: Send + Sync {
    /// Checks a fault whose kind is not built in.
    fn validate_fault(&self, world: &World, fault: &Fault) -> Result<(), ExtensionError> {
        let (name, known) = (&fault.name, BUILT_IN_KINDS.join(", "));
        Err(
            format!("unknown kind `{name}`, expected one of {known}; `qlease-chaos run` has more")
                .into(),
        )
    }

    /// Returns whether TCP links need proxies even on a network without wide-area emulation.
    fn needs_proxies(&self, world: &World) -> bool {
        false
    }

    /// Returns whether a fault starts a new epoch, before which the robots need their preview of it.
    fn changes_epoch(&self, world: &World) -> bool {
        false
    }

    /// Runs once the cluster's files exist, before any process starts.
    fn prepare_cluster(
        &self,
        world: &World,
        cluster: &mut LocalCluster,
    ) -> Result<(), ExtensionError> {
        Ok(())
    }

    /// Returns the robots that the history must cover besides the planned decisions' targets.
    fn list_watched_robots(&self, world: &World) -> Vec<RobotIndex> {
        Vec::new()
    }

    /// Returns the hook on the traffic of `robot`, whose site has `gateways`.
    fn create_robot_hook(
        &self,
        world: &World,
        gateways: &[SocketAddr],
        robot: RobotIndex,
    ) -> Option<Box<dyn RobotHook>> {
        None
    }

    /// Applies a fault that [`Self::validate_fault`] accepted, and lifts it after
    /// [`RunContext::wait_for_fault_end`]. It is called at the fault's start, as its own task.
    fn run_fault<'a>(
        &'a self,
        context: &'a RunContext,
        fault: &'a Fault,
    ) -> BoxFuture<'a, Result<Evidence, ExtensionError>> {
        Box::pin(async { Err(format!("fault `{}` is not implemented", fault.name).into()) })
    }

    /// Adds to the history and the fault records before they are checked. The cluster still runs.
    fn finish_run(
        &self,
        context: &RunContext,
        output: &mut RunOutput,
    ) -> Result<(), ExtensionError> {
        Ok(())
    }

    /// Replaces [`Self::run_fault`] in virtual time, where only hooks apply faults. It fails if they
    /// cannot apply `fault`, and returns the robots that are dishonest during it.
    fn prepare_virtual_fault(
        &self,
        world: &World,
        fault: &Fault,
    ) -> Result<Vec<RobotIndex>, ExtensionError> {
        Err(format!("kind `{}` needs real time", fault.name).into())
    }

    /// Returns the hook on the frames of a replica in virtual time.
    fn create_replica_hook(
        &self,
        world: &World,
        secrets: &ReplicaSecrets,
    ) -> Option<Box<dyn ReplicaHook>> {
        None
    }

    /// Replaces [`Self::finish_run`] in virtual time.
    fn finish_virtual_run(&self, world: &World, clock: RunClock, output: &mut RunOutput) {}
}

/// Only the built-in faults.
#[derive(Clone, Copy, Debug)]
pub struct NoExtension;

impl Extension for NoExtension {}
