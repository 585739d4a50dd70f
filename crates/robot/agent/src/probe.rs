//! Requests the robot's lease from each gateway, with the resolver and renewal code of the agent.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use qlease_clock::read_monotonic_time;
use qlease_config::HostAddress;
use qlease_core::{Digest, Lease, TrustBundle};
use qlease_robot::udp::{FetchError, LeaseFetch};
use qlease_robot::{ConservativeReason, RobotConfig};

use crate::fixed_port::run_on_fixed_port;
use crate::request_socket::{RequestSocket, SocketRelay};
use crate::store::generate_seed;
use crate::{
    AgentConfig, AgentError, GatewayAddressError, GatewayResolver, StartupReport, check_startup,
};

/// Less than the time that a starting agent waits for its port.
const FIXED_PORT_TIMEOUT_MAX: Duration = Duration::from_secs(3);

/// The answer from one address of a gateway.
#[derive(Debug)]
pub struct GatewayProbe {
    /// The configured gateway.
    pub gateway: HostAddress,
    /// The address that was asked, or `None` if the gateway has no usable one.
    pub address: Option<SocketAddr>,
    /// The verified lease for the robot's key.
    pub result: Result<Lease, ProbeError>,
}

/// Why the agent would get no lease from an address.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ProbeError {
    #[error(transparent)]
    Address(#[from] GatewayAddressError),
    #[error(transparent)]
    Fetch(#[from] FetchError),
    #[error(
        "robot is enrolled with key hash {enrolled}, but its key in state_directory has the hash {actual}"
    )]
    KeyMismatch { enrolled: Digest, actual: Digest },
}

/// Asks all addresses of all gateways concurrently, each for at most `timeout` after its name has
/// resolved. It sends no status report, so the agent may be running.
///
/// An address that does not answer a free port is asked again from a fixed port of `listen_address`.
pub async fn probe_gateways(
    config: &AgentConfig,
    timeout: Duration,
) -> Result<Vec<GatewayProbe>, AgentError> {
    let report = check_startup(config)?;
    let config = &report.apply_stored_changes(config);
    let probes = config
        .gateways
        .iter()
        .map(|gateway| probe_gateway(config, &report, gateway, timeout));
    let mut probes = Vec::from_iter(join_all(probes).await.into_iter().flatten());
    let unanswered = Vec::from_iter(probes.iter_mut().filter(|probe| {
        matches!(
            probe.result,
            Err(ProbeError::Fetch(FetchError::Unavailable(
                ConservativeReason::GatewayUnreachable
            )))
        )
    }));
    if !unanswered.is_empty() {
        let repeat_probes = |relay: SocketRelay| {
            join_all(unanswered.into_iter().map(|probe| {
                let fetch = fetch_own_lease(
                    report.create_robot_config(config, Vec::from_iter(probe.address)),
                    Some(relay.open_socket()),
                    config.listen_address,
                    report.key_hash,
                    timeout.min(FIXED_PORT_TIMEOUT_MAX),
                );
                async { probe.result = fetch.await.map(|(lease, _)| lease) }
            }))
        };
        run_on_fixed_port(config, repeat_probes).await;
    }
    Ok(probes)
}

async fn probe_gateway(
    config: &AgentConfig,
    report: &StartupReport,
    gateway: &HostAddress,
    timeout: Duration,
) -> Vec<GatewayProbe> {
    let create_probe = |address, result| GatewayProbe {
        gateway: gateway.clone(),
        address,
        result,
    };
    let resolver = GatewayResolver::new(&config.gateways, config.listen_address);
    let addresses = match resolver.resolve_gateway(gateway).await {
        Ok(addresses) => addresses,
        Err(error) => return vec![create_probe(None, Err(error.into()))],
    };
    let probes = addresses.into_iter().map(|address| async move {
        let robot_config = report.create_robot_config(config, vec![address]);
        let fetch = fetch_own_lease(
            robot_config,
            None,
            config.listen_address,
            report.key_hash,
            timeout,
        );
        create_probe(Some(address), fetch.await.map(|(lease, _)| lease))
    });
    join_all(probes).await
}

/// Fetches a fresh lease for the key with the hash `actual`, through `socket` or else from a free port
/// of `local_address`. Returns it with the bundle of its epoch.
pub(crate) async fn fetch_own_lease(
    config: RobotConfig,
    socket: Option<RequestSocket>,
    local_address: SocketAddr,
    actual: Digest,
    timeout: Duration,
) -> Result<(Lease, Arc<TrustBundle>), ProbeError> {
    let mut socket = match socket {
        Some(socket) => socket,
        None => RequestSocket::bind_free_port(local_address)
            .await
            .map_err(FetchError::Socket)?,
    };
    let mut fetch = LeaseFetch::new(&config, generate_seed(), timeout)?;
    loop {
        let wait_duration = fetch
            .advance_time()?
            .saturating_duration_since(read_monotonic_time());
        while let Some(transmit) = fetch.poll_transmit() {
            socket.send_datagram(&transmit.payload, transmit.destination);
        }
        if let Ok(result) = tokio::time::timeout(wait_duration, socket.receive_datagram()).await
            && let Some((lease, bundle)) =
                fetch.handle_datagram(&result.map_err(FetchError::Socket)?)
        {
            return match lease.grant.key_hash {
                enrolled if enrolled != actual => Err(ProbeError::KeyMismatch { enrolled, actual }),
                _ => Ok((lease, bundle)),
            };
        }
    }
}
