//! The largest fleet whose leases etcd keeps alive on a fixed set of cores.
//!
//! Each robot has its own lease and keep-alive stream. Robots share connections, and no connection
//! uses TLS. Both favour etcd.

mod cluster;
mod grpc;

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use qlease_core::Timing;
use qlease_core::timing::RENEWAL_BUDGET;
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::cluster::EtcdCluster;
use self::grpc::{Connection, LeaseStream};
use crate::cores::{pin_process, read_cpu_time, reserve_cores};
use crate::measurement::{CapacitySearch, Measurement};

/// Long enough that no lease expires during set-up. Expiries would only add to etcd's load.
const LEASE_TTL_S: i64 = 3600;

/// Connection attempts or lease grants in flight during set-up.
const CONCURRENT_CALL_COUNT: usize = 500;

/// Connections with one source address, far fewer than its ephemeral ports.
const CONNECTIONS_PER_ADDRESS: u16 = 1000;

/// The time between set-up and measurement, in which the robots' tasks start.
const START_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    search: CapacitySearch,
    /// Connect every robot to the leader, so that no member forwards keep-alives
    #[arg(long)]
    leader_only: bool,
    /// Connections over which the robots are spread. Each needs a file descriptor
    #[arg(long, default_value_t = 14_000, value_parser = clap::value_parser!(u16).range(1..))]
    connection_count: u16,
    /// The etcd executable
    #[arg(long, default_value = "etcd")]
    program: PathBuf,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (_, file_count_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, file_count_max, file_count_max)?;
    let cores = reserve_cores(arguments.search.core_count)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let cluster = EtcdCluster::start(&arguments.program, cores.len())?;
    let leader = runtime.block_on(cluster.wait_for_leader())?;
    let members = if arguments.leader_only {
        &[leader][..]
    } else {
        &cluster.client_addresses
    };
    let pids = cluster.get_pids();

    let connections = runtime.block_on(open_connections(members, arguments.connection_count))?;
    let mut leases = Vec::new();
    arguments.search.find_capacity(|robot_count, duration| {
        leases.extend(
            runtime.block_on(grant_leases(&connections, leases.len() as u32..robot_count))?,
        );
        pids.iter().try_for_each(|&pid| pin_process(pid, &cores))?;
        let (initial_cpu_time, start) = (read_cpu_time(&pids)?, Instant::now() + START_DELAY);
        let measurement = runtime.block_on(renew_leases(&mut leases, start, duration));
        println!(
            "robots={robot_count} p99_ms={:.0} cores={:.2} failed={}",
            measurement.compute_p99_ms(),
            (read_cpu_time(&pids)? - initial_cpu_time).div_duration_f64(start.elapsed()),
            measurement.due_count - measurement.get_completed_count(),
        );
        Ok(measurement.compute_p99_ms())
    })
}

async fn open_connections(members: &[SocketAddr], count: u16) -> Result<Vec<Connection>> {
    run_concurrently((0..count).map(|index| {
        let source = Ipv4Addr::new(127, 1, 0, (index / CONNECTIONS_PER_ADDRESS + 1) as u8);
        Connection::open(source, members[usize::from(index) % members.len()])
    }))
    .await
}

async fn grant_leases(connections: &[Connection], indexes: Range<u32>) -> Result<Vec<LeaseStream>> {
    run_concurrently(
        indexes
            .map(|index| connections[index as usize % connections.len()].grant_lease(LEASE_TTL_S)),
    )
    .await
}

async fn run_concurrently<T>(
    calls: impl Iterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    stream::iter(calls)
        .buffer_unordered(CONCURRENT_CALL_COUNT)
        .try_collect()
        .await
}

/// Renews every lease at the default interval and evenly spread phases. Drops those that fail.
async fn renew_leases(
    leases: &mut Vec<LeaseStream>,
    start: Instant,
    duration: Duration,
) -> Measurement {
    let (interval, lease_count) = (
        Timing::default().get_renewal_interval(),
        leases.len() as u32,
    );
    let (mut tasks, mut measurement) = (JoinSet::new(), Measurement::default());
    for (index, mut lease) in (0..).zip(leases.drain(..)) {
        let first_due_time = start + interval * index / lease_count;
        let due_times: Vec<_> = (0..)
            .map(|round| first_due_time + interval * round)
            .take_while(|&time| time < start + duration)
            .collect();
        measurement.due_count += due_times.len() as u64;
        tasks.spawn(async move {
            let mut latencies = Vec::new();
            for due_time in due_times {
                tokio::time::sleep_until(due_time).await;
                match tokio::time::timeout_at(
                    start + duration + RENEWAL_BUDGET,
                    lease.renew_lease(),
                )
                .await
                {
                    Ok(Ok(())) => latencies.push(due_time.elapsed()),
                    _ => return (None, latencies),
                }
            }
            (Some(lease), latencies)
        });
    }
    for (lease, latencies) in tasks.join_all().await {
        leases.extend(lease);
        latencies
            .into_iter()
            .for_each(|latency| measurement.record_latency(latency));
    }
    measurement
}
