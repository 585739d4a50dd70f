//! Runs the robots of a local run in this process, or in shard processes if they do not fit.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use qlease_cluster::{ChildProcess, LocalCluster};
use qlease_config::{FileAccess, write_file};
use qlease_core::signing_key::generate_random_bytes;

use super::servers::describe_failure;
use super::{Extension, RunContext, RunOptions};
use crate::distributed::Part;
use crate::error::SimError;
use crate::fleet::{
    Fleet, FleetOptions, PreparedFleet, choose_thread_count, raise_open_file_limit,
};
use crate::output::RunOutput;
use crate::scenario::ScenarioError;
use crate::time::RunTime;
use crate::world::World;

/// Files that a process needs besides robot sockets and proxies.
const RESERVED_FILE_COUNT: usize = 100;
/// Each route through a proxy takes a listener and two connections.
const FILES_PER_ROUTE: usize = 3;
/// A local shard's ports start here, and end below the ephemeral range of Linux.
const FIRST_SHARD_PORT: u16 = 12_000;
const ROBOTS_PER_SHARD_MAX: usize = 20_000;
/// Time for the shard processes to start, bind their sockets and derive their sites' keys.
const SHARD_SET_UP_TIME: Duration = Duration::from_secs(5);
const SHARD_SET_UP_TIME_PER_ROBOT: Duration = Duration::from_micros(50);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Robots that are ready to start.
pub(super) enum PreparedRobots {
    InProcess(PreparedFleet),
    InShards { shard_count: usize },
}

/// Robots that are running.
pub(super) enum Robots {
    InProcess(Fleet),
    /// Each process, and its output file.
    InShards(Vec<(ChildProcess, PathBuf)>),
}

impl PreparedRobots {
    pub(super) fn new(
        world: &Arc<World>,
        cluster: &LocalCluster,
        options: &RunOptions,
        extension: &dyn Extension,
        epoch_preview: Option<qlease_core::epoch_preview::EpochPreview>,
    ) -> Result<Self, SimError> {
        let (scenario, robot_count) = (world.get_scenario(), world.count_robots() as usize);
        let file_count = (raise_open_file_limit()? as usize).saturating_sub(RESERVED_FILE_COUNT);
        let route_count = cluster.get_nodes().len() * usize::from(scenario.cluster.replica_count);
        // Shards are uneven by up to one access point, so each is planned at three quarters full.
        let robots_per_shard = (file_count.min(ROBOTS_PER_SHARD_MAX) * 3 / 4).max(1);
        let needs_shards = robot_count + route_count * FILES_PER_ROUTE > file_count;
        let required_count = needs_shards.then(|| robot_count.div_ceil(robots_per_shard));
        if let Some(shard_count) = options
            .shard_count
            .map(NonZeroUsize::get)
            .or(required_count)
        {
            return Ok(Self::InShards { shard_count });
        }
        let gateways = (0..scenario.sites.len())
            .map(|site| cluster.get_gateway_addresses(site))
            .collect();
        let mut fleet_options =
            FleetOptions::new(world, cluster.get_trust_bundle().clone(), gateways);
        fleet_options.epoch_preview = epoch_preview.map(Arc::new);
        fleet_options.thread_count = options.thread_count;
        fleet_options
            .watched_robots
            .extend(extension.list_watched_robots(world));
        Ok(Self::InProcess(PreparedFleet::new(
            world.clone(),
            fleet_options,
        )?))
    }

    /// Returns the time that [`Self::start_robots`] needs before the first robot can boot.
    pub(super) fn get_set_up_time(&self, world: &World) -> Duration {
        match self {
            Self::InProcess(_) => Duration::ZERO,
            Self::InShards { .. } => {
                SHARD_SET_UP_TIME + SHARD_SET_UP_TIME_PER_ROBOT * world.count_robots()
            }
        }
    }

    pub(super) fn start_robots(
        self,
        context: &RunContext,
        options: &RunOptions,
        extension: &dyn Extension,
    ) -> Result<Robots, SimError> {
        let create_hook = |robot| {
            let gateways = context
                .cluster
                .get_gateway_addresses(context.world.find_site(robot));
            extension.create_robot_hook(&context.world, &gateways, robot)
        };
        match self {
            Self::InProcess(fleet) => Ok(Robots::InProcess(fleet.start_workers(
                context.clock,
                context.eligibility.clone(),
                create_hook,
            )?)),
            Self::InShards { .. }
                if (0..context.world.count_robots()).any(|robot| create_hook(robot).is_some()) =>
            {
                Err(ScenarioError::new(
                    "faults",
                    "faults that alter robot traffic need the fleet in one process",
                )
                .into())
            }
            Self::InShards { shard_count } => Ok(Robots::InShards(spawn_shards(
                context,
                options,
                shard_count,
            )?)),
        }
    }
}

impl Robots {
    pub(super) async fn collect_output(self) -> Result<RunOutput, SimError> {
        let shards = match self {
            Self::InProcess(fleet) => return Ok(fleet.collect_output()?),
            Self::InShards(shards) => shards,
        };
        let mut output = RunOutput::default();
        for (mut process, output_file) in shards {
            let status = loop {
                match process.poll_exit() {
                    Some(status) => break status,
                    None => tokio::time::sleep(EXIT_POLL_INTERVAL).await,
                }
            };
            if !status.success() {
                return Err(describe_failure(
                    "a shard",
                    format!("ended with {status}"),
                    &output_file.with_extension("log"),
                ));
            }
            output.merge(Part::read_file(&output_file)?.output);
        }
        Ok(output)
    }
}

fn spawn_shards(
    context: &RunContext,
    options: &RunOptions,
    shard_count: usize,
) -> Result<Vec<(ChildProcess, PathBuf)>, SimError> {
    let layout = context.cluster.get_layout();
    let [scenario_file, shards_file] =
        ["scenario.toml", "shards.txt"].map(|name| layout.get_directory().join(name));
    // Random loopback addresses keep concurrent runs apart.
    let [second, third] = generate_random_bytes();
    let first_address = Ipv4Addr::new(127, 128 + second % 64, third, 1).to_bits();
    let addresses = (first_address..)
        .take(shard_count)
        .map(|address| SocketAddr::from((Ipv4Addr::from_bits(address), FIRST_SHARD_PORT)));
    let address_lines: Vec<_> = addresses.map(|address| address.to_string()).collect();
    write_file(
        &shards_file,
        address_lines.join("\n").as_bytes(),
        FileAccess::Public,
    )?;
    write_file(
        &scenario_file,
        context.world.get_scenario().text.as_bytes(),
        FileAccess::Public,
    )?;
    let thread_count =
        choose_thread_count(options.thread_count, context.world.count_robots() as usize)?;
    let spawn_shard = |index: usize| {
        let output_file = layout.get_directory().join(format!("shard-{index}.part"));
        let mut command = Command::new(&options.program);
        command
            .args(["sim", "shard"])
            .arg(&scenario_file)
            .stdout(Stdio::null());
        command
            .arg("--config")
            .arg(layout.get_operator_config_file());
        command
            .arg("--shards")
            .arg(&shards_file)
            .arg("--out")
            .arg(&output_file);
        command
            .arg(format!("--index={index}"))
            .arg(format!("--threads={}", thread_count.div_ceil(shard_count)));
        command.arg(format!(
            "--start-at={:.6}",
            context.clock.to_wall_time(RunTime::ZERO).0 as f64 / 1e6
        ));
        Ok((
            ChildProcess::spawn(command, &output_file.with_extension("log"))?,
            output_file,
        ))
    };
    (0..shard_count).map(spawn_shard).collect()
}
