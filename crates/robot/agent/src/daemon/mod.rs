//! The daemon: one thread that connects the robot core to its UDP socket, its files and its clients.

mod agent;
mod contacts;
mod motion;
mod sensed_contacts;
mod server;
mod storage;
mod zone_names;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::{read_clocks, read_monotonic_time, read_slew_offset_us};
use qlease_core::radio::DATAGRAM_SIZE_MAX;
use qlease_robot::{Robot, RobotConfig};
use tokio::net::UdpSocket;

use self::agent::SharedAgent;
use self::server::Server;
use self::storage::StateWriter;
use crate::gateways::REMAINING_LOOKUP_TIMEOUT;
use crate::store::generate_seed;
use crate::{AgentConfig, GatewayResolver, StateDirectory, bind_udp_socket, check_startup};

/// The longest sleep. Timers stop during suspend, so this bounds the delay of the first renewal
/// after resuming.
const SLEEP_DURATION_MAX: Duration = Duration::from_millis(500);

/// Why the agent could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum AgentError {
    #[error(transparent)]
    File(#[from] qlease_config::ConfigError),
    #[error(transparent)]
    Config(#[from] qlease_robot::ConfigError),
    #[error("no address in gateways has the IP version of listen_address {0}")]
    NoGateway(SocketAddr),
    #[error("cannot use listen_address {address}: {cause}")]
    UdpSocket {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot listen on socket_path {path}: {cause}")]
    UnixSocket { path: PathBuf, cause: io::Error },
}

/// Runs the agent until `shutdown` completes. A current-thread Tokio runtime is sufficient.
pub async fn run_agent(
    config: AgentConfig,
    shutdown: impl Future<Output = ()>,
) -> Result<(), AgentError> {
    let report = check_startup(&config)?;
    let state = StateDirectory::open(&config.state_directory)?;
    let address = config.listen_address;
    let convert_error = |cause| AgentError::UdpSocket { address, cause };
    let socket = open_socket(address).await.map_err(convert_error)?;
    let resolver = GatewayResolver::new(&config.gateways, address);
    // Starting with all addresses spreads the fleet over them. `drive_robot` adds any late ones.
    let gateways =
        match tokio::time::timeout(REMAINING_LOOKUP_TIMEOUT, resolver.resolve_addresses()).await {
            Ok(Ok(addresses)) => addresses,
            _ => Vec::new(),
        };
    let mut robot = create_robot(report.create_robot_config(&config, gateways), &state)?;
    robot.set_observe_only(config.observe_only);
    let agent = Arc::new(SharedAgent::new(robot, &config));
    let writer = StateWriter::new(&agent, state, report.storage_error);
    let server = Server::bind(&config.socket_path).map_err(|cause| AgentError::UnixSocket {
        path: config.socket_path.clone(),
        cause,
    })?;
    tracing::info!(
        robot_id = %config.robot_id,
        key_hash = %report.key_hash,
        address = %socket.local_addr().map_err(convert_error)?,
        observe_only = config.observe_only,
        "agent started"
    );
    tokio::select! {
        () = drive_robot(&agent, &socket, resolver) => {}
        () = server.accept_clients(&agent) => {}
        () = writer.persist_state(&agent, shutdown) => {}
    }
    Ok(())
}

async fn open_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = bind_udp_socket(address)?;
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    // Tokio refuses `try_send_to` until it has once seen the socket writable.
    socket.writable().await?;
    Ok(socket)
}

fn create_robot(robot_config: RobotConfig, state: &StateDirectory) -> Result<Robot, AgentError> {
    let mut robot = Robot::with_pending_gateways(
        robot_config,
        state.get_key().clone(),
        generate_seed(),
        read_clocks(),
    )?;
    match state.read_pair_keys() {
        Ok(records) => records
            .iter()
            .for_each(|record| robot.import_pair_key(record)),
        Err(error) => {
            tracing::warn!(%error, "cannot read pair keys, so new ones will be exchanged")
        }
    }
    Ok(robot)
}

async fn drive_robot(agent: &SharedAgent, socket: &UdpSocket, mut resolver: GatewayResolver) {
    // The extra byte lets the decoder see that a truncated datagram was too large.
    let mut buffer = [0; DATAGRAM_SIZE_MAX + 1];
    loop {
        let resolver_timeout =
            resolver.update_robot(&mut agent.lock().robot, read_monotonic_time());
        agent.lock().robot.handle_clock_slew(read_slew_offset_us());
        let outputs = agent.lock().advance_time(read_clocks());
        if outputs.has_new_epoch {
            agent.epoch_changed.notify_one();
        }
        for transmit in outputs.transmits {
            // Sends fail while the interface is down during roaming, and the core retries. Waiting
            // would stop reception while datagrams for absent peers fill the send buffer.
            if let Err(error) = socket.try_send_to(&transmit.payload, transmit.destination) {
                tracing::debug!(destination = %transmit.destination, %error, "cannot send datagram");
            }
        }
        let sleep_duration = outputs
            .timeout
            .min(resolver_timeout)
            .saturating_duration_since(read_monotonic_time());
        tokio::select! {
            () = tokio::time::sleep(sleep_duration.min(SLEEP_DURATION_MAX)) => {}
            () = agent.contacts_changed.notified() => {}
            Ok((size, source)) = socket.recv_from(&mut buffer) => {
                let (mut agent, now) = (agent.lock(), read_clocks());
                agent.robot.handle_clock_slew(read_slew_offset_us());
                if let Err(error) = agent.handle_datagram(now, source, &buffer[..size]) {
                    tracing::debug!(%source, %error, "dropped a datagram");
                }
            }
        }
    }
}
