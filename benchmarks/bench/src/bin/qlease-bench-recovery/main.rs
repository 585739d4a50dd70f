//! Measures how long one replica of a large, busy cluster takes to restart after SIGKILL and to
//! rejoin with an empty disk, and what that does to the renewals of simulated robots.

mod fleet;
mod history;
mod load;
mod replicas;

use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use qlease_client::Client;
use qlease_cluster::{ClusterSpec, LocalCluster, Node};
use qlease_config::{FileAccess, write_toml};
use qlease_core::SiteId;
use qlease_sim::World;
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::fleet::{Fleet, FleetRun};
use crate::replicas::{REPLICA_COUNT, Replicas};

const MEASURED_INDEX: u8 = 6;
const MEASURED: Node = Node::Replica(MEASURED_INDEX);
const START_TIMEOUT: Duration = Duration::from_secs(300);
const RESTART_AT: Duration = Duration::from_secs(15);
const EMPTY_DISK_AT: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Arguments {
    /// The cluster's directory. The history of an earlier run in it is reused.
    directory: PathBuf,
    /// A new data directory for the measured replica, for example on another disk
    #[arg(long)]
    measured_directory: Option<PathBuf>,
    /// Evict the measured replica's files from the page cache before its restart, as a reboot does
    #[arg(long)]
    cold_cache: bool,
    #[arg(long, env = "QLEASE_PROGRAM", default_value = "target/release/qlease")]
    program: PathBuf,
    /// Byzantine behaviours of replicas 1 and 4, which then run the qlease-chaos beside --program
    #[arg(long)]
    behaviours: Option<String>,
    /// Sites with a subscriber. Replicas attest only those
    #[arg(long, default_value_t = 300)]
    subscribed_site_count: usize,
    /// Past decisions about one robot each
    #[arg(long, default_value_t = 1_000_000)]
    decision_count: u64,
    /// Instead of measuring recovery, run this program against the cluster, with QLEASE_CONFIG set
    #[arg(long)]
    client_program: Option<PathBuf>,
    #[command(flatten)]
    fleet: Fleet,
}

struct Phase {
    name: &'static str,
    /// Relative to the start of the measured time.
    period: Range<Duration>,
    peak_memory_mib: Vec<u64>,
}

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let program = arguments.program.canonicalize().context("--program")?;
    let world = World::new(arguments.fleet.format_scenario()?.parse()?)?;
    let sites = &world.get_scenario().sites;
    let spec = ClusterSpec {
        replica_overrides: world.get_scenario().replica.clone(),
        ..ClusterSpec::new(&program, vec![sites[0].name.clone()])
    };
    let cluster = LocalCluster::open(&arguments.directory, spec)?;
    create_data_directories(&cluster, &world, &arguments)?;
    let chaos_program = program.with_file_name("qlease-chaos");
    let replicas = Replicas::start(&cluster, &chaos_program, arguments.behaviours.as_deref())?;
    for index in 0..REPLICA_COUNT {
        timeout(START_TIMEOUT, replicas.wait_for_metric(index, "attesting"))
            .await
            .with_context(|| format!("replica {index} did not start"))??;
    }
    if let Some(client_program) = &arguments.client_program {
        let config_file = cluster.get_layout().get_operator_config_file();
        let status = tokio::process::Command::new(client_program)
            .env("QLEASE_CONFIG", config_file)
            .status()
            .await?;
        anyhow::ensure!(status.success(), "--client-program ended with {status}");
        return Ok(());
    }
    for site in sites.iter().take(arguments.subscribed_site_count).skip(1) {
        load::subscribe_to_site(&cluster, SiteId::from_name(&site.name));
    }
    let run = FleetRun::start(&arguments.fleet, &program, &arguments.directory)?;
    let phases = measure_phases(&cluster, &replicas, run.start, &arguments).await?;
    let report = run.collect_report().await?;
    for Phase {
        name,
        period,
        peak_memory_mib,
    } in phases
    {
        println!(
            "{name}: {:.2?}; peak memory {peak_memory_mib:?} MiB",
            period.end - period.start
        );
        print!("{}", report.describe_period(&period)?);
    }
    println!("{}", report.describe_totals());
    cluster.kill_nodes(&[Node::Replica(0)]);
    let data_directory = cluster.get_layout().get_data_directory(0);
    println!(
        "replica 0: {}",
        history::describe_certificates(&data_directory)?
    );
    Ok(())
}

/// Gives every replica a copy of the history, which only the first run generates.
fn create_data_directories(
    cluster: &LocalCluster,
    world: &World,
    arguments: &Arguments,
) -> Result<()> {
    let layout = cluster.get_layout();
    let client = Client::from_config_file(&write_operator_config(cluster, world)?)?;
    let history_directory = arguments.directory.join("history");
    if !history_directory.exists() {
        let directory = layout.get_data_directory(0);
        history::write_history(world, arguments.decision_count, &directory, &client)?;
        fs::rename(directory, &history_directory)?;
    }
    (0..REPLICA_COUNT).into_par_iter().try_for_each(|index| {
        let directory = layout.get_data_directory(index);
        if directory.symlink_metadata().is_ok() {
            fs::remove_dir_all(&directory)?;
        }
        match &arguments.measured_directory {
            Some(target) if index == MEASURED_INDEX => {
                fs::create_dir(target).context("--measured-directory")?;
                std::os::unix::fs::symlink(target.canonicalize()?, &directory)?;
            }
            _ => fs::create_dir(&directory)?,
        }
        for entry in fs::read_dir(&history_directory)? {
            let entry = entry?;
            let path = directory.join(entry.file_name());
            fs::copy(entry.path(), &path)?;
            File::open(path)?.sync_all()?;
        }
        Ok(())
    })
}

/// A shard requires a gateway address for every site, but uses only those of its own robots.
fn write_operator_config(cluster: &LocalCluster, world: &World) -> Result<PathBuf> {
    let (mut config, sites) = (cluster.get_operator_config(), &world.get_scenario().sites);
    let addresses = config.gateways[&sites[0].name].clone();
    config.gateways.extend(
        sites
            .iter()
            .map(|site| (site.name.clone(), addresses.clone())),
    );
    let path = cluster.get_layout().get_operator_config_file();
    write_toml(&path, &config, FileAccess::Public)?;
    Ok(path)
}

async fn measure_phases(
    cluster: &LocalCluster,
    replicas: &Replicas<'_>,
    start: Instant,
    arguments: &Arguments,
) -> Result<Vec<Phase>> {
    let duration = Duration::from_secs(arguments.fleet.duration_s);
    let wait_for_metric = |name| {
        timeout_at(
            start + duration,
            replicas.wait_for_metric(MEASURED_INDEX, name),
        )
    };
    let data_directory = cluster.get_layout().get_data_directory(MEASURED_INDEX);
    let mut phases: Vec<Phase> = Vec::new();
    let mut end_phase = |name, end: Duration| -> Result<()> {
        let period =
            phases.last().map_or(Duration::ZERO, |last| last.period.end)..end.min(duration);
        if !period.is_empty() {
            phases.push(Phase {
                name,
                period,
                peak_memory_mib: replicas.read_peak_memory()?,
            });
        }
        Ok(())
    };

    sleep_until(start + RESTART_AT).await;
    end_phase("before the restart", RESTART_AT)?;
    cluster.kill_nodes(&[MEASURED]);
    if arguments.cold_cache {
        for entry in fs::read_dir(&data_directory)? {
            fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
        }
    }
    let restarted_at = start.elapsed();
    cluster.start_nodes(&[MEASURED])?;
    if arguments.cold_cache {
        end_phase("page cache eviction", restarted_at)?;
    }
    wait_for_metric("attesting").await.context("restart")??;
    end_phase("restart", start.elapsed())?;

    sleep_until(start + EMPTY_DISK_AT).await;
    end_phase("before the disk loss", EMPTY_DISK_AT)?;
    cluster.kill_nodes(&[MEASURED]);
    for entry in fs::read_dir(&data_directory)? {
        fs::remove_file(entry?.path())?;
    }
    cluster.start_nodes(&[MEASURED])?;
    wait_for_metric("attesting").await.context("empty disk")??;
    end_phase("empty disk", start.elapsed())?;

    if let Ok(result) = wait_for_metric("audit_log_complete").await {
        result?;
        end_phase("audit log", start.elapsed())?;
        sleep_until(start + duration).await;
        end_phase("after the recovery", duration)?;
    } else {
        end_phase("audit log, incomplete", duration)?;
    }
    Ok(phases)
}
