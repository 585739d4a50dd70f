//! Starts the cluster of a local run behind its emulated wide-area network.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use qlease_client::{Client, ClientOptions};
use qlease_cluster::{ClusterSpec, LocalCluster, Node};
use qlease_core::epoch_preview::EpochPreview;
use qlease_core::radio::{DocumentQuery, OBJECT_SIZE_MAX};
use qlease_netem::{Node as WanNode, Wan};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Extension, RunContext};
use crate::error::SimError;
use crate::operator::enrol_fleet;
use crate::time::RunTime;
use crate::world::World;

/// Allows hundreds of gateways to load their sites on a busy machine.
const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Lines of a failed process's log that an error quotes.
const LOG_TAIL_LINE_COUNT: usize = 3;

/// Starts the servers, enrols the fleet, and waits until every gateway can serve leases.
pub(super) async fn start_servers(
    world: &World,
    program: &Path,
    directory: &Path,
    extension: &dyn Extension,
) -> Result<(LocalCluster, Option<Wan>, Client), SimError> {
    let scenario = world.get_scenario();
    let site_names = scenario.list_site_names();
    let spec = ClusterSpec {
        replica_count: scenario.cluster.replica_count,
        suite: scenario.cluster.suite,
        timing: scenario.timing,
        gateways_per_site: scenario.cluster.gateways_per_site.into(),
        replica_overrides: scenario.replica.clone(),
        gateway_overrides: scenario.gateway.clone(),
        ..ClusterSpec::new(
            program,
            site_names.iter().map(ToString::to_string).collect(),
        )
    };
    let mut cluster = LocalCluster::open(directory, spec)?;
    let mut client_options = ClientOptions::from_config(&cluster.get_operator_config())?;
    let needs_proxies =
        scenario.network.has_wide_area_emulation() || extension.needs_proxies(world);
    let wan = needs_proxies
        .then(|| Wan::start(&scenario.network, &site_names, scenario.seed))
        .transpose()?;
    if let Some(wan) = &wan {
        insert_proxies(wan, &mut cluster, &mut client_options)?;
    }
    extension.prepare_cluster(world, &mut cluster)?;

    let (replicas, gateways) = cluster
        .get_nodes()
        .split_at(scenario.cluster.replica_count.into());
    start_nodes(&cluster, replicas).await?;
    let client = Client::connect(client_options)?;
    enrol_fleet(&client, world).await?;
    start_nodes(&cluster, gateways).await?;
    cluster.write_operator_config()?;
    Ok((cluster, wan, client))
}

/// Returns the preview that agents with cached state would have stored, if the scenario can use one.
pub(super) async fn download_epoch_preview(
    world: &World,
    cluster: &LocalCluster,
    extension: &dyn Extension,
) -> Result<Option<EpochPreview>, SimError> {
    const POLL_COUNT_MAX: usize = 100;
    const POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);

    let (scenario, mut preview) = (world.get_scenario(), None::<EpochPreview>);
    if scenario.neighbours.pair_keys != crate::scenario::PairKeys::Cached
        || !extension.changes_epoch(world)
    {
        return Ok(None);
    }
    let (gateway, site) = (
        cluster.get_gateway_addresses(0)[0],
        qlease_core::SiteId::from_name(&scenario.sites[0].name),
    );
    for _ in 0..POLL_COUNT_MAX {
        let query = DocumentQuery::EpochPreview(preview.as_ref().map(EpochPreview::compute_tag));
        if let Some(bytes) = qlease_agent::download_document(gateway, site, query).await? {
            preview = qlease_core::codec::decode(&bytes, OBJECT_SIZE_MAX).ok();
        }
        let closing_count = preview.as_ref().map_or(0, |preview| preview.closings.len());
        if closing_count == usize::from(scenario.cluster.replica_count) {
            break;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(preview)
}

/// Logs the mean rate at which the replicas send to each site in the measured time.
pub(super) async fn log_uplink_traffic(context: &RunContext) {
    let (Some(wan), scenario) = (&context.wan, context.world.get_scenario()) else {
        return;
    };
    let sum_bytes = |site| -> u64 {
        let replicas = (0..scenario.cluster.replica_count.into()).map(WanNode::Replica);
        replicas
            .flat_map(|from| {
                [WanNode::Site(site), WanNode::SiteBackup(site)]
                    .map(|to| wan.get_statistics(from, to).sent_bytes)
            })
            .sum()
    };
    context.clock.sleep_until(RunTime(0)).await;
    let initial_bytes = Vec::from_iter((0..scenario.sites.len()).map(sum_bytes));
    let end_time = context.world.get_end_time();
    context.clock.sleep_until(end_time).await;
    for (index, site) in scenario.sites.iter().enumerate() {
        let kbit_s =
            (sum_bytes(index) - initial_bytes[index]) as f64 * 8e-3 / end_time.as_seconds();
        tracing::info!(site = %site.name, kbit_s = kbit_s.round(), "uplink traffic");
    }
}

/// Describes the servers that have ended by themselves since the last call.
pub(super) fn list_server_failures(cluster: &LocalCluster) -> impl Iterator<Item = SimError> {
    cluster
        .take_exited_nodes()
        .into_iter()
        .map(|(node, status)| {
            describe_failure(
                node,
                format!("ended with {status}"),
                &cluster.get_layout().get_log_file(node),
            )
        })
}

pub(super) fn describe_failure(name: impl ToString, failure: String, log_file: &Path) -> SimError {
    let log = std::fs::read_to_string(log_file).unwrap_or_else(|error| error.to_string());
    let lines: Vec<_> = log.lines().collect();
    let log_tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
    SimError::Process {
        name: name.to_string(),
        failure,
        log_tail,
    }
}

fn insert_proxies(
    wan: &Wan,
    cluster: &mut LocalCluster,
    client_options: &mut ClientOptions,
) -> Result<(), SimError> {
    for (replica, client_address) in (0..).zip(&mut client_options.replica_addresses) {
        let target = cluster.get_address(Node::Replica(replica));
        let add_proxy = |source| wan.add_proxy(source, WanNode::Replica(replica.into()), target);
        *client_address = add_proxy(WanNode::Operator)?.into();
        for node in cluster.get_nodes().to_vec() {
            let source = match node {
                Node::Replica(index) if index == replica => continue,
                Node::Replica(index) => WanNode::Replica(index.into()),
                Node::Gateway { site, index } => wan.get_gateway_node(site, index),
            };
            cluster.set_route(node, replica, add_proxy(source)?);
        }
    }
    Ok(())
}

async fn start_nodes(cluster: &LocalCluster, nodes: &[Node]) -> Result<(), SimError> {
    cluster.start_nodes(nodes)?;
    let deadline = Instant::now() + READINESS_TIMEOUT;
    for &node in nodes {
        while !is_ready(cluster.get_monitoring_address(node))
            .await
            .unwrap_or(false)
        {
            if let Some(error) = list_server_failures(cluster).next() {
                return Err(error);
            }
            if Instant::now() > deadline {
                let failure = format!("was not ready within {READINESS_TIMEOUT:?}");
                return Err(describe_failure(
                    node,
                    failure,
                    &cluster.get_layout().get_log_file(node),
                ));
            }
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
    }
    Ok(())
}

async fn is_ready(monitoring_address: SocketAddr) -> std::io::Result<bool> {
    let mut stream = TcpStream::connect(monitoring_address).await?;
    stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").await?;
    let mut status_line = [0; "HTTP/1.0 200".len()];
    stream.read_exact(&mut status_line).await?;
    Ok(status_line.ends_with(b"200"))
}
