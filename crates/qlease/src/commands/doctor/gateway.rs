//! Checks of a gateway's host. They work before the gateway starts and while it runs.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use qlease_config::{GatewayConfig, HostAddress};
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{RobotId, SiteId, TrustBundle};
use qlease_gateway::runtime::{bind_sockets, check_buffer_sizes};
use qlease_gateway::{ProbeError, probe_feed};
use qlease_robot::udp::{FetchError, fetch_lease};
use qlease_robot::{ConservativeReason, RobotConfig};

use super::host::{
    PortProbe, check_clock_synchronization, describe_round_trip, get_local_destination,
    probe_replicas, run_with_timeout,
};
use super::{Diagnosis, Severity, create_outcome};

/// Allows for a gateway that has just started.
const ADDRESS_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn check_gateway(
    config: &GatewayConfig,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    check_clock_synchronization(timeout, diagnosis).await;
    let outcome = bind_sockets(([127, 0, 0, 1], 0).into(), 1)
        .and_then(|sockets| check_buffer_sizes(&sockets[0]))
        .map(|()| "large enough".into());
    diagnosis.add_check(
        "socket buffers",
        outcome.map_err(|error| error.to_string()),
        Severity::Warning,
        "Raise the limit with sysctl.",
    );
    let bundle = config.read_trust_bundle()?;
    let tcp_addresses = [config.listen_address]
        .into_iter()
        .chain(config.monitoring_address);
    let ports = PortProbe::bind_ports(tcp_addresses, Some(config.listen_address));
    let is_running = ports.has_port_in_use() && check_service(config, &bundle, timeout, diagnosis)?;
    ports.report_results("gateway", is_running, diagnosis);
    check_feeds(config, &bundle, timeout, diagnosis).await
}

/// Returns an ID for requests whose answer matters only as a sign of the gateway's state.
pub(super) fn create_probe_robot_id() -> RobotId {
    "qlease-doctor".parse().expect("the ID is valid")
}

/// Checks that some IP address of `gateway` serves leases of `site`.
pub async fn check_gateway_address(
    site: &str,
    gateway: &HostAddress,
    bundle: &TrustBundle,
) -> anyhow::Result<()> {
    let addresses = qlease_resolver::resolve_host(gateway.as_str()).await?;
    // Linux delivers such a request to this host, where a gateway may answer it.
    anyhow::ensure!(
        !addresses
            .iter()
            .any(|address| address.ip().is_unspecified()),
        "it is a listen address, expected the address of the gateway's host"
    );
    let requests = addresses.into_iter().map(|address| {
        let (site, bundle) = (site.to_owned(), bundle.clone());
        let local_ip: IpAddr = if address.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        tokio::task::spawn_blocking(move || {
            request_lease(
                &UdpSocket::bind((local_ip, 0))?,
                &site,
                address,
                &bundle,
                ADDRESS_CHECK_TIMEOUT,
            )
        })
    });
    let results = try_join_all(requests).await?.into_iter();
    Ok(results
        .reduce(Result::or)
        .context("host has no address")??)
}

/// Succeeds if the gateway at `address` answers as one of `site` with a fresh certificate does.
fn request_lease(
    socket: &UdpSocket,
    site: &str,
    address: SocketAddr,
    bundle: &TrustBundle,
    timeout: Duration,
) -> Result<(), FetchError> {
    let robot = RobotConfig {
        robot_id: create_probe_robot_id(),
        site: SiteId::from_name(site),
        trust_bundle: bundle.clone().into(),
        gateways: vec![address],
        settings: Default::default(),
    };
    match fetch_lease(&robot, socket, generate_random_bytes(), timeout) {
        Err(FetchError::Unavailable(ConservativeReason::NoGrant)) => Ok(()),
        result => result.map(drop),
    }
}

/// Requests a lease at `listen_address` as a robot does. Returns whether a gateway of the site answered.
fn check_service(
    config: &GatewayConfig,
    bundle: &TrustBundle,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<bool> {
    let address = get_local_destination(config.listen_address);
    // The port check reports an address that this host does not have.
    let Ok(socket) = UdpSocket::bind((address.ip(), 0)) else {
        return Ok(false);
    };
    let outcome = match request_lease(&socket, &config.site, address, bundle, timeout) {
        Ok(()) => Ok(format!("the gateway serves site {}", config.site)),
        Err(FetchError::Unavailable(
            ConservativeReason::Starting
            | ConservativeReason::GatewayUnreachable
            | ConservativeReason::UnknownSite,
        )) => return Ok(false),
        Err(error) => Err(error.to_string()),
    };
    diagnosis.add_check(
        "leases",
        outcome,
        Severity::Failure,
        "If the feeds work, restart the gateway so that it reads these files.",
    );
    Ok(true)
}

async fn check_feeds(
    config: &GatewayConfig,
    bundle: &TrustBundle,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    let probes = bundle.iter_replica_ids().map(|replica_id| {
        run_with_timeout(timeout, async move {
            match probe_feed(config, replica_id).await {
                // The feed works on TCP, so it counts towards the quorum.
                Err(error @ ProbeError::UdpBlocked) => Ok(Err(error.to_string())),
                result => result.map(Ok),
            }
        })
    });
    let (feeds, health) = tokio::join!(
        join_all(probes),
        probe_replicas(bundle.clone(), config.replica_addresses.clone(), timeout)
    );
    let replicas = health?.replicas;
    if feeds.iter().all(Result::is_err)
        && replicas
            .iter()
            .all(|replica| replica.round_trip_ms.is_none())
    {
        diagnosis.add_check("uplink", Err("no replica answers this host".into()), Severity::Failure, "If `qlease status` works elsewhere, repair this uplink, its firewall or replica_addresses.");
    }
    let (feed_count, quorum_size) = (feeds.iter().flatten().count(), bundle.get_quorum_size());
    let details = format!(
        "{feed_count} of {} replicas attest site {}, and a lease needs {quorum_size}",
        feeds.len(),
        config.site
    );
    diagnosis.add_check(
        "feeds",
        create_outcome(feed_count >= quorum_size, details),
        Severity::Failure,
        "The causes follow.",
    );
    for (replica, feed) in replicas.iter().zip(feeds) {
        diagnosis.add_check(
            format!("replica {}", replica.id),
            feed.flatten().and_then(|()| describe_round_trip(replica)),
            Severity::Warning,
            "Compare with `qlease status`, and check the site, the keys and the route.",
        );
    }
    Ok(())
}
