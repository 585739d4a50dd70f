//! `qlease dev`: runs a cluster, a simulated fleet and the console on one machine.

pub mod fleet;
mod map;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use anyhow::Context;
use qlease_client::{Client, ClientOptions};
use qlease_cluster::{ChildProcess, ClusterSpec, LocalCluster, Node};
use qlease_console::{AccessToken, Console, ConsoleError};
use qlease_monitoring::listen_for_shutdown;
use qlease_registry::GatewayKeyChange;
use qlease_sim::{World, enrol_fleet};
use tokio::time::{sleep, timeout};

use crate::terminal::{print_message, print_note};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The console uses a free port if this one is taken. `qlease console` has another default.
const CONSOLE_PORT: u16 = 7479;

#[derive(clap::Args)]
pub struct DevArguments {
    /// Directory for keys, data and logs. A second run restarts the same cluster
    #[arg(long = "data-dir", value_name = "DIR", default_value = "qlease-data")]
    data_directory: PathBuf,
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
    let world = World::new(fleet::create_scenario(arguments.robot_count)?)?;
    let site_names = world
        .get_scenario()
        .sites
        .iter()
        .map(|site| site.name.clone())
        .collect();
    let cluster = LocalCluster::open(
        &arguments.data_directory,
        ClusterSpec::new(env::current_exe()?, site_names),
    )?;
    // The file's presence tells scripts that the cluster is ready.
    let config_file = cluster.get_layout().get_operator_config_file();
    remove_if_present(&config_file)?;
    let result = tokio::select! {
        result = run_cluster(&cluster, &world, arguments.neighbour_count) => result,
        () = shutdown => Ok(()),
    };
    remove_if_present(&config_file)?;
    result
}

async fn run_cluster(
    cluster: &LocalCluster,
    world: &World,
    neighbour_count: Option<u8>,
) -> anyhow::Result<()> {
    let config = cluster.get_operator_config();
    let directory = cluster.get_layout().get_directory();
    cluster.start_all()?;
    tokio::select! {
        result = timeout(START_TIMEOUT, prepare_cluster(cluster, world, neighbour_count.is_none())) => {
            result.with_context(|| format!("cluster is not ready after {START_TIMEOUT:?}; see the logs in {}", directory.display()))??;
        }
        message = wait_for_node_exit(cluster) => anyhow::bail!(message),
    }
    let config_file = cluster.write_operator_config()?;
    let token = AccessToken::load_or_create(&config_file.with_file_name("console.token"))?;
    let console = match Console::start(&config, CONSOLE_PORT, token.clone()).await {
        Err(ConsoleError::Bind { .. }) => Console::start(&config, 0, token).await?,
        result => result?,
    };
    print_instructions(cluster, world, &console)?;

    let mut command = Command::new(env::current_exe()?);
    command
        .arg("dev-fleet")
        .arg(config_file)
        .arg(world.count_robots().to_string())
        .args(neighbour_count.map(|count| count.to_string()));
    let fleet_log_file = directory.join("fleet.log");
    let mut fleet = ChildProcess::spawn(command, &fleet_log_file)?;
    loop {
        // A node that the user kills stays down, so that the effect is visible.
        if let Ok(message) = timeout(POLL_INTERVAL, wait_for_node_exit(cluster)).await {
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

/// Enrols the fleet and waits until every gateway serves the resulting site versions.
async fn prepare_cluster(
    cluster: &LocalCluster,
    world: &World,
    has_maps: bool,
) -> anyhow::Result<()> {
    let config = &cluster.get_operator_config();
    let client = Client::connect(ClientOptions::from_config(config)?)?.with_timeout(START_TIMEOUT);
    register_gateway_keys(&client, cluster).await?;
    enrol_fleet(&client, world).await?;
    for site in world.get_scenario().sites.iter().filter(|_| has_maps) {
        // The user may have raised the approval threshold since an earlier start.
        if let Err(error) = map::publish_floor(&client, &site.name, site.robot_count).await {
            print_note(format_args!(
                "the map of {} is not updated: {error:#}",
                site.name
            ));
        }
    }
    let commands = client.plan_gateway_publication(None).await?.commands;
    client.submit_commands(commands, "local gateways").await?;
    for site in client.list_sites().await? {
        let addresses = config
            .gateways
            .get(&site.name)
            .map_or(&[][..], Vec::as_slice);
        loop {
            let status = client
                .fetch_site_status(addresses, None, START_TIMEOUT)
                .await;
            if status
                .gateways
                .iter()
                .all(|gateway| gateway.site_version >= Some(site.version))
            {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Registers the gateways of a site that an earlier start with a smaller fleet lacked.
async fn register_gateway_keys(client: &Client, cluster: &LocalCluster) -> anyhow::Result<()> {
    let access = client.get_feed_access().await?;
    let mut keys = cluster.get_gateway_keys().to_vec();
    keys.retain(|key| {
        access
            .keys
            .iter()
            .all(|view| view.fingerprint != key.fingerprint)
    });
    if access.is_key_required && !keys.is_empty() {
        let command = qlease_registry::Command::ChangeGatewayKeys(GatewayKeyChange::Add(keys));
        let record = client.submit_command(command, "new gateways").await?.record;
        anyhow::ensure!(
            record.outcomes[0].is_applied(),
            "a gateway's key is withdrawn; delete the gateway-* directories in {} to generate new keys",
            cluster.get_layout().get_directory().display()
        );
    }
    Ok(())
}

async fn wait_for_node_exit(cluster: &LocalCluster) -> String {
    loop {
        let describe_exit = |(node, status)| {
            format!(
                "{node} ended with {status}; see {}",
                cluster.get_layout().get_log_file(node).display()
            )
        };
        let messages: Vec<_> = cluster
            .take_exited_nodes()
            .into_iter()
            .map(describe_exit)
            .collect();
        if !messages.is_empty() {
            return messages.join("\n");
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn print_instructions(
    cluster: &LocalCluster,
    world: &World,
    console: &Console,
) -> anyhow::Result<()> {
    let program = env::current_exe()?;
    let program_directory = quote_path(
        program
            .parent()
            .context("the executable has no directory")?,
    )?;
    let config_file = quote_path(&cluster.get_layout().get_operator_config_file())?;
    let pids: Vec<_> = (0..3)
        .filter_map(|index| cluster.get_pid(Node::Replica(index)))
        .map(|pid| pid.to_string())
        .collect();
    let (pids, robot) = (pids.join(" "), world.get_robot_id(0));
    let replica_count = cluster.get_trust_bundle().replicas.len();
    print_message(format_args!(
        "Running {replica_count} replicas, {gateway_count} gateways and {robot_count} robots. Ctrl-C stops them.

Console: {url}

Try in another terminal:
  export QLEASE_CONFIG={config_file} PATH={program_directory}:\"$PATH\"
  qlease status
  qlease lease fetch {robot} --out robot.lease && qlease lease verify robot.lease
  qlease robot revoke {robot} --reason test
  kill -STOP {pids}    # pause three replicas: every robot slows down
  kill -CONT {pids}    # resume them: the fleet recovers
",
        gateway_count = cluster.get_nodes().len() - replica_count,
        robot_count = world.count_robots(),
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
