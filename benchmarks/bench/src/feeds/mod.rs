//! Subscribes thousands of light gateways to real replicas, and prints the age of their leases.

mod gateways;

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use qlease_client::{Client, ClientOptions};
use qlease_clock::read_wall_time;
use qlease_cluster::{ClusterSpec, LocalCluster};
use qlease_core::{Digest, RobotId, SignatureSuite, SigningKey, SiteId, WallTime, ZoneId};
use qlease_fixtures::{create_enrol_action, create_site};
use qlease_net::{Endpoint, Identity, Protocol, ServerKey};
use qlease_registry::{
    Command, ConfigurationChange, GatewayKey, GatewayKeyChange, RobotAction, RobotChange,
};

use self::gateways::{Feed, Gateways};
use crate::cores::{pin_process, read_cpu_time, reserve_cores};

const CHANGE_COUNT: usize = 5;
const BURST_DURATION_S: usize = 5;
const PAUSE: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, env = "QLEASE_PROGRAM", default_value = "target/release/qlease")]
    program: PathBuf,
    /// Each site has two gateways
    #[arg(long, default_value_t = 1000)]
    site_count: usize,
    /// The replicas that get subscriptions. A lease is as old as the fifth freshest of them
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=7))]
    replica_count: u8,
    /// The cores of those replicas. The other replicas share the rest with the gateways
    #[arg(long, default_value_t = 2)]
    core_count: usize,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let cores = reserve_cores(arguments.core_count)?;
    let directory = tempfile::tempdir()?;
    let (cluster, pids) = start_cluster(arguments, directory.path(), &cores)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let _guard = runtime.enter();
    let options = ClientOptions::from_config(&cluster.get_operator_config())?;
    let client = Client::connect(options)?.with_timeout(TIMEOUT);
    let sites = Vec::from_iter((0..arguments.site_count).map(|index| format!("site-{index}")));
    let keys = runtime.block_on(register_sites(&client, &sites))?;
    let replicas = &cluster.get_nodes()[..pids.len()];
    let mut endpoints = Vec::new();
    for (key, site) in keys.iter().zip(sites.iter().cycle()) {
        let identity = Identity::new(key)?;
        let own_endpoints = replicas.iter().map(|&replica| Endpoint {
            address: cluster.get_address(replica).to_string(),
            protocol: Protocol::Feed,
            server_key: ServerKey::Unverified,
            identity: Some(identity.clone()),
        });
        endpoints.push((SiteId::from_name(site), own_endpoints.collect()));
    }
    let start_time = read_wall_time();
    let gateways = Gateways::start(endpoints)?;
    wait_for_gateways("connection", &gateways, start_time, |feed| {
        feed.signature_time
    })?;
    measure_ages("steady", &gateways, &pids)?;

    let submit_command = |command| {
        let client = client.clone();
        runtime.spawn(async move { client.submit_command(command, "benchmark").await })
    };
    let revoke_robots = |site_indexes: &mut dyn Iterator<Item = usize>, index| {
        let changes = site_indexes.map(|site_index| RobotChange {
            robot_id: create_robot_id(site_index, index),
            action: RobotAction::Revoke,
        });
        submit_command(Command::ChangeRobots(changes.collect()))
    };
    for index in 0..CHANGE_COUNT {
        let (start_time, task) = (
            read_wall_time(),
            revoke_robots(&mut (0..sites.len()), index),
        );
        wait_for_gateways("every site changes", &gateways, start_time, |feed| {
            feed.signature_time
        })?;
        runtime.block_on(task)??;
    }
    std::thread::scope(|scope| {
        let measurement =
            scope.spawn(|| measure_ages("every site changes each second", &gateways, &pids));
        let tasks = Vec::from_iter((0..20 * BURST_DURATION_S).map(|step| {
            std::thread::sleep(Duration::from_millis(50));
            revoke_robots(
                &mut (step % 20..sites.len()).step_by(20),
                CHANGE_COUNT + step / 20,
            )
        }));
        for result in runtime.block_on(try_join_all(tasks))? {
            result?;
        }
        measurement.join().expect("the measurement does not panic")
    })?;
    let rotation = Command::Configure {
        expected_version: runtime.block_on(client.get_configuration())?.version,
        change: ConfigurationChange::RotateAttestationKeys,
    };
    let (start_time, task) = (read_wall_time(), submit_command(rotation));
    wait_for_gateways("key rotation", &gateways, start_time, |feed| {
        feed.signature_time
    })?;
    runtime.block_on(task)??;

    cluster.pause_nodes(cluster.get_nodes());
    std::thread::sleep(Duration::from_secs(3));
    let start_time = read_wall_time();
    cluster.resume_nodes(cluster.get_nodes());
    wait_for_gateways("end of a 3 s stall", &gateways, start_time, |feed| {
        feed.issue_time
    })
}

/// Also returns the processes of the replicas that get subscriptions.
fn start_cluster(
    arguments: &Arguments,
    directory: &Path,
    cores: &[usize],
) -> Result<(LocalCluster, Vec<u32>)> {
    let cluster = LocalCluster::open(directory, ClusterSpec::new(&arguments.program, Vec::new()))?;
    cluster.start_all()?;
    let mut pids = Vec::new();
    for &replica in &cluster.get_nodes()[..arguments.replica_count.into()] {
        let pid = cluster.get_pid(replica).context("a replica has ended")?;
        pin_process(pid, cores)?;
        pids.push(pid);
    }
    Ok((cluster, pids))
}

fn create_robot_id(site_index: usize, index: usize) -> RobotId {
    RobotId::new(&format!("robot-{site_index}-{index}")).expect("the ID is valid")
}

/// Creates `sites` with their robots, and returns the keys of their first gateways and then their second.
async fn register_sites(client: &Client, sites: &[String]) -> Result<Vec<SigningKey>> {
    let creations = sites
        .iter()
        .map(|name| Command::CreateSite(create_site(name, ["floor"])));
    try_join_all(creations.map(|command| client.submit_command(command, "benchmark"))).await?;
    let enrolments = sites.iter().enumerate().flat_map(|(site_index, name)| {
        (0..CHANGE_COUNT + BURST_DURATION_S).map(move |index| {
            let robot_id = create_robot_id(site_index, index);
            let (key_hash, zones) = (
                Digest::compute("key", &robot_id),
                [ZoneId(0)].into_iter().collect(),
            );
            let action = create_enrol_action(key_hash, SiteId::from_name(name), zones);
            RobotChange { robot_id, action }
        })
    });
    client
        .change_robots(enrolments.collect(), "benchmark")
        .await?;
    let keys =
        Vec::from_iter((0..2 * sites.len()).map(|_| SigningKey::generate(SignatureSuite::MlDsa44)));
    let records = keys
        .iter()
        .zip(sites.iter().cycle())
        .enumerate()
        .map(|(index, (key, site))| {
            GatewayKey::new(site, &format!("gateway-{index}"), key.get_public_key())
        });
    for chunk in Vec::from_iter(records).chunks(1000) {
        let command = Command::ChangeGatewayKeys(GatewayKeyChange::Add(chunk.to_vec()));
        client.submit_command(command, "benchmark").await?;
    }
    Ok(keys)
}

/// Prints when `read_time` has passed `start_time` at every gateway, and then pauses.
fn wait_for_gateways(
    label: &str,
    gateways: &Gateways,
    start_time: WallTime,
    read_time: fn(&Feed) -> WallTime,
) -> Result<()> {
    let mut age_max = Duration::ZERO;
    while gateways
        .iter_times(1, read_time)
        .any(|time| time < start_time)
    {
        ensure!(
            read_wall_time() < start_time + TIMEOUT,
            "{label}: no end within {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(5));
        age_max = iter_ages(gateways, 7).fold(age_max, Ord::max);
    }
    let duration = read_wall_time().saturating_duration_since(start_time);
    println!(
        "{label}: all gateways after {duration:.0?}; oldest lease {:.0?}",
        age_max.min(TIMEOUT)
    );
    std::thread::sleep(PAUSE);
    Ok(())
}

fn iter_ages(gateways: &Gateways, step: usize) -> impl Iterator<Item = Duration> {
    let times = gateways.iter_times(step, |feed| feed.issue_time);
    times.map(|time| read_wall_time().saturating_duration_since(time))
}

fn measure_ages(label: &str, gateways: &Gateways, pids: &[u32]) -> Result<()> {
    let (start_time, start_cpu_time, mut ages) = (Instant::now(), read_cpu_time(pids)?, Vec::new());
    gateways.datagram_count.store(0, Ordering::Relaxed);
    while start_time.elapsed().as_secs() < BURST_DURATION_S as u64 {
        ages.extend(iter_ages(gateways, 37));
        // No interval is a multiple of this.
        std::thread::sleep(Duration::from_micros(3700));
    }
    let replica_s = start_time.elapsed().as_secs_f64() * pids.len() as f64;
    ages.sort_unstable();
    println!(
        "{label}: lease age p50 {:.0?}, p99 {:.0?}; each replica {:.0} datagrams/s, {:.2} cores",
        ages[ages.len() / 2],
        ages[ages.len() * 99 / 100],
        gateways.datagram_count.load(Ordering::Relaxed) as f64 / replica_s,
        (read_cpu_time(pids)? - start_cpu_time).as_secs_f64() / replica_s,
    );
    Ok(())
}
