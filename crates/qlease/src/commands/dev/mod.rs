//! `qlease dev`: runs a cluster or cells, a simulated fleet and the console on one machine.

mod cluster;
pub mod fleet;
mod map;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use qlease_client::{ClientOptions, Fleet};
use qlease_cluster::{ChildProcess, Node};
use qlease_config::{ConfigFile, FileAccess, FleetConfig, write_toml};
use qlease_console::{AccessToken, Console, ConsoleError};
use qlease_monitoring::listen_for_shutdown;
use tokio::time::{sleep, timeout};

use self::cluster::DevCluster;
use self::fleet::FleetArguments;
use crate::terminal::{print_message, print_note};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONFIG_FILE_NAME: &str = "operator.toml";

/// The console uses a free port if this one is taken. `qlease console` has another default.
const CONSOLE_PORT: u16 = 7479;

#[derive(clap::Args)]
pub struct DevArguments {
    /// Directory for keys, data and logs. A second run restarts the same cluster or cells
    #[arg(long = "data-dir", value_name = "DIR", default_value = "qlease-data")]
    data_directory: PathBuf,
    /// Run one cell for each site, in DIR/cells/NAME, instead of one cluster for all
    #[arg(long = "cells")]
    has_cells: bool,
    /// Number of simulated robots. The default depends on the number of cores
    #[arg(long = "robots", value_name = "N", default_value_t = fleet::get_default_robot_count())]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    robot_count: u32,
    /// Give robots no positions and sites no map. Each robot instead meets this mean number of
    /// neighbours, whose IDs it reads. Those of a revoked robot slow down too
    #[arg(long = "neighbours", value_name = "N")]
    neighbour_count: Option<u8>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run_command(arguments: &DevArguments) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let directory = std::path::absolute(&arguments.data_directory)?;
    ensure!(
        !(arguments.has_cells && directory.join("trust-bundle.toml").exists()),
        "{} has one cluster for all sites; omit --cells, or pass another --data-dir",
        directory.display()
    );
    let fleet = FleetArguments {
        has_cells: arguments.has_cells || directory.join(fleet::CELLS_DIRECTORY_NAME).exists(),
        robot_count: arguments.robot_count,
        neighbour_count: arguments.neighbour_count,
        directory,
    };
    let clusters = (fleet.list_clusters()?.into_iter())
        .map(|(directory, scenario)| DevCluster::open(scenario, &directory, &fleet.directory))
        .collect::<Result<Vec<_>, _>>()?;
    // The file's presence tells scripts that every cluster is ready.
    let config_file = fleet.directory.join(CONFIG_FILE_NAME);
    remove_if_present(&config_file)?;
    let result = tokio::select! {
        result = run_clusters(&clusters, &fleet, &config_file) => result,
        () = shutdown => Ok(()),
    };
    remove_if_present(&config_file)?;
    result
}

async fn run_clusters(
    clusters: &[DevCluster],
    fleet: &FleetArguments,
    config_file: &Path,
) -> anyhow::Result<()> {
    let has_maps = fleet.neighbour_count.is_none();
    let starts = clusters
        .iter()
        .map(|cluster| cluster.start_servers(has_maps));
    tokio::select! {
        result = try_join_all(starts) => result?,
        message = wait_for_node_exit(clusters) => anyhow::bail!(message),
    };
    for cluster in clusters {
        cluster.servers.write_operator_config()?;
    }
    if fleet.has_cells {
        let config = merge_cell_configs(clusters)?;
        register_cells(&config).await?;
        write_toml(config_file, &config, FileAccess::Public)?;
    }
    let config = FleetConfig::load(config_file)?;
    let token = AccessToken::load_or_create(&config_file.with_file_name("console.token"))?;
    let console = match Console::start(&config, CONSOLE_PORT, token.clone()).await {
        Err(ConsoleError::Bind { .. }) => Console::start(&config, 0, token).await?,
        result => result?,
    };
    print_instructions(clusters, fleet, config_file, &console)?;

    let mut command = Command::new(env::current_exe()?);
    command.arg("dev-fleet").args(fleet.list_words());
    let fleet_log_file = fleet.directory.join("fleet.log");
    let mut fleet = ChildProcess::spawn(command, &fleet_log_file)?;
    loop {
        // A node that the user kills stays down, so that the effect is visible.
        if let Ok(message) = timeout(POLL_INTERVAL, wait_for_node_exit(clusters)).await {
            print_note(format_args!("{message}"));
        }
        if let Some(status) = fleet.poll_exit() {
            anyhow::bail!(
                "the fleet ended with {status}; see {}",
                fleet_log_file.display()
            );
        }
    }
}

/// Names each cell after its only site.
fn merge_cell_configs(clusters: &[DevCluster]) -> anyhow::Result<FleetConfig> {
    let key_file = clusters[0].servers.get_operator_config().key_file;
    let mut cells = BTreeMap::new();
    for DevCluster { servers, world } in clusters {
        let name = world.get_scenario().sites[0].name.parse();
        cells.insert(
            name.map_err(anyhow::Error::msg)?,
            servers.get_operator_config().into(),
        );
    }
    Ok(FleetConfig::new(key_file, cells))
}

/// Registers the cells with each other, unless the user has raised the approval threshold.
async fn register_cells(config: &FleetConfig) -> anyhow::Result<()> {
    let fleet =
        Fleet::connect(config, &[], ClientOptions::from_config)?.with_timeout(START_TIMEOUT);
    let registrations = fleet.plan_registrations().await.0.into_iter();
    let registrations =
        registrations.filter(|registration| registration.configuration.approval_threshold == 1);
    try_join_all(registrations.map(|registration| registration.submit_change("local cells")))
        .await?;
    Ok(())
}

async fn wait_for_node_exit(clusters: &[DevCluster]) -> String {
    loop {
        let messages = Vec::from_iter(clusters.iter().flat_map(DevCluster::take_exit_messages));
        if !messages.is_empty() {
            return messages.join("\n");
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn print_instructions(
    clusters: &[DevCluster],
    fleet: &FleetArguments,
    config_file: &Path,
    console: &Console,
) -> anyhow::Result<()> {
    let program = env::current_exe()?;
    let program_directory = quote_path(
        program
            .parent()
            .context("the executable has no directory")?,
    )?;
    let config_file = quote_path(config_file)?;
    let DevCluster { servers, world } = &clusters[0];
    let pids: Vec<_> = (0..3)
        .filter_map(|index| servers.get_pid(Node::Replica(index)))
        .map(|pid| pid.to_string())
        .collect();
    let (pids, robot) = (pids.join(" "), world.get_robot_id(0));
    let replica_count = servers.get_trust_bundle().replicas.len();
    let (cells, affected_robots) = if fleet.has_cells {
        let site = &world.get_scenario().sites[0].name;
        (
            format!("{} cells with ", clusters.len()),
            format!("only the robots of {site} slow down"),
        )
    } else {
        (String::new(), "every robot slows down".into())
    };
    print_message(format_args!(
        "Running {cells}{replica_total} replicas, {gateway_total} gateways and {robot_count} robots. Ctrl-C stops them.

Console: {url}

Try in another terminal:
  export QLEASE_CONFIG={config_file} PATH={program_directory}:\"$PATH\"
  qlease status
  qlease lease fetch {robot} --out robot.lease && qlease lease verify robot.lease
  qlease robot revoke {robot} --reason test
  kill -STOP {pids}    # pause three replicas: {affected_robots}
  kill -CONT {pids}    # resume them: the fleet recovers
",
        replica_total = replica_count * clusters.len(),
        gateway_total = (servers.get_nodes().len() - replica_count) * clusters.len(),
        robot_count = fleet.robot_count,
        url = console.get_url(),
    ));
    Ok(())
}

fn quote_path(path: &Path) -> anyhow::Result<String> {
    Ok(shlex::try_quote(&path.to_string_lossy())?.into_owned())
}

fn remove_if_present(path: &Path) -> anyhow::Result<()> {
    if path.exists() {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}
