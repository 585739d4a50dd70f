//! Runs a scenario on this machine, against a cluster of its own.

mod extension;
mod faults;
mod robots;
mod servers;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use qlease_cluster::{LocalCluster, Node};
use qlease_config::file::check_absent;
use tokio::task::JoinSet;

pub use extension::{Extension, NoExtension, RunContext};
use robots::PreparedRobots;

use crate::error::SimError;
use crate::fleet::raise_open_file_limit;
use crate::operator::Operator;
use crate::output::FaultRecord;
use crate::report::Report;
use crate::resources::{ObservedServer, observe_servers};
use crate::scenario::{FaultKind, Scenario, ScenarioError};
use crate::time::RunClock;
use crate::world::{Eligibility, World};

/// How to run a scenario on this machine.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The executable with the `replica`, `gateway` and `sim shard` commands.
    pub program: PathBuf,
    /// A new directory in which to keep the cluster's data and logs. By default they are deleted.
    pub data_directory: Option<PathBuf>,
    /// Number of fleet threads. By default it follows the fleet size and the number of cores.
    pub thread_count: Option<NonZeroUsize>,
    /// Number of fleet processes. By default the fleet runs in this process if its sockets fit.
    pub shard_count: Option<NonZeroUsize>,
}

/// Starts a cluster, runs `scenario` against it, and checks the history. Dropping the future stops
/// every process and thread that it started.
pub async fn run_scenario(
    scenario: Scenario,
    options: &RunOptions,
    extension: Arc<dyn Extension>,
) -> Result<Report, SimError> {
    let world = Arc::new(World::new(scenario)?);
    validate_extension_faults(&world, &*extension)?;
    if world.get_scenario().virtual_time {
        return crate::virtual_time::run_on_thread(world, extension).await;
    }
    options
        .data_directory
        .as_deref()
        .map(check_absent)
        .transpose()?;
    let temporary_directory = tempfile::Builder::new().prefix("qlease-sim-").tempdir()?;
    let directory = options
        .data_directory
        .as_deref()
        .unwrap_or(temporary_directory.path());
    raise_open_file_limit()?;

    let (cluster, wan, client) =
        servers::start_servers(&world, &options.program, directory, &*extension).await?;
    let eligibility = Arc::new(Eligibility::new(world.clone()));
    let operator = Operator::prepare(client, world.clone(), eligibility.clone()).await?;
    let epoch_preview = servers::download_epoch_preview(&world, &cluster, &*extension).await?;
    let robots = PreparedRobots::new(&world, &cluster, options, &*extension, epoch_preview)?;
    let clock =
        RunClock::new(SystemTime::now() + robots.get_set_up_time(&world) + world.get_lead_time());
    let context = Arc::new(RunContext {
        world: world.clone(),
        clock,
        cluster: cluster.into(),
        wan: wan.map(Arc::new),
        operator,
        eligibility,
    });
    let robots = robots.start_robots(&context, options, &*extension)?;

    let ((), faults, last_acknowledged_at, mut output) = tokio::try_join!(
        async {
            servers::log_uplink_traffic(&context).await;
            Ok(())
        },
        run_faults(&context, &extension),
        async { Ok(context.operator.submit_decisions(clock).await) },
        async { Ok(observe_servers(&world, clock, list_servers(&context.cluster)).await) },
    )?;
    clock
        .sleep_until(
            world
                .get_drain_end()
                .max(world.get_observation_end(last_acknowledged_at)),
        )
        .await;
    output.faults = faults;
    output.merge(robots.collect_output().await?);
    output.merge(context.operator.collect_output().await);
    output
        .warnings
        .extend(servers::list_server_failures(&context.cluster).map(|error| error.to_string()));
    extension.finish_run(&context, &mut output)?;
    Ok(Report::new(&world, clock, output))
}

fn validate_extension_faults(
    world: &World,
    extension: &dyn Extension,
) -> Result<(), ScenarioError> {
    for (index, fault) in world.get_scenario().faults.iter().enumerate() {
        if matches!(fault.kind, FaultKind::Extension(_)) {
            extension
                .validate_fault(world, fault)
                .map_err(|error| ScenarioError::new(format!("faults[{index}]"), error))?;
        }
    }
    Ok(())
}

/// Runs each fault as its own task, because starting a process blocks.
async fn run_faults(
    context: &Arc<RunContext>,
    extension: &Arc<dyn Extension>,
) -> Result<Vec<FaultRecord>, SimError> {
    let mut records = vec![FaultRecord::default(); context.world.get_scenario().faults.len()];
    let mut tasks = JoinSet::new();
    for index in 0..records.len() {
        let (context, extension) = (context.clone(), extension.clone());
        tasks.spawn(async move {
            let fault = &context.world.get_scenario().faults[index];
            (index, faults::run_fault(&context, &*extension, fault).await)
        });
    }
    while let Some(result) = tasks.join_next().await {
        let (index, record) =
            result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        records[index] = record?;
    }
    Ok(records)
}

fn list_servers(cluster: &LocalCluster) -> Vec<ObservedServer<'_>> {
    let observe_node = |&node| {
        let site = match node {
            Node::Replica(_) => None,
            Node::Gateway { site, .. } => Some(site),
        };
        ObservedServer::new(node.to_string(), site, move || cluster.get_pid(node))
    };
    cluster.get_nodes().iter().map(observe_node).collect()
}
