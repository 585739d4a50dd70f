//! The daemon: one thread that connects the robot core to its UDP socket, its files and its clients.

mod agent;
mod contacts;
mod motion;
mod server;

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::{read_clocks, read_monotonic_time, read_slew_offset_us};
use qlease_config::read_trust_bundle;
use qlease_core::SiteId;
use qlease_core::radio::DATAGRAM_SIZE_MAX;
use qlease_robot::{Robot, RobotConfig};
use tokio::net::UdpSocket;

use self::agent::SharedAgent;
use self::server::Server;
use crate::store::generate_seed;
use crate::{AgentConfig, StateDirectory};

/// How often changed pair keys are written. A crash costs one key exchange for each newer key, and
/// a shorter interval wears flash storage.
const PAIR_KEY_WRITE_INTERVAL: Duration = Duration::from_secs(30);

/// The longest sleep. Timers stop during suspend, so this bounds the delay of the first renewal
/// after resuming.
const SLEEP_DURATION_MAX: Duration = Duration::from_millis(500);

/// Why the agent could not start or had to stop.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum AgentError {
    #[error(transparent)]
    File(#[from] qlease_config::ConfigError),
    #[error(transparent)]
    Config(#[from] qlease_robot::ConfigError),
    #[error("no address in gateways resolves to the IP version of listen_address {0}")]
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
    let state = Arc::new(StateDirectory::open(&config.state_directory)?);
    let address = config.listen_address;
    let convert_error = |cause| AgentError::UdpSocket { address, cause };
    let socket = UdpSocket::bind(address).await.map_err(convert_error)?;
    // Tokio refuses `try_send_to` until it has once seen the socket writable.
    socket.writable().await.map_err(convert_error)?;
    let agent = Arc::new(SharedAgent::new(create_robot(&config, &state)?, &config));
    let server = Server::bind(&config.socket_path).map_err(|cause| AgentError::UnixSocket {
        path: config.socket_path.clone(),
        cause,
    })?;
    tracing::info!(
        robot_id = %config.robot_id,
        key_hash = %state.get_key().get_key_hash(),
        address = %socket.local_addr().map_err(convert_error)?,
        observe_only = config.observe_only,
        "agent started"
    );
    tokio::select! {
        result = drive_robot(&agent, &socket, &state) => result,
        () = server.accept_clients(&agent) => Ok(()),
        () = persist_pair_keys(&agent, &state, shutdown) => Ok(()),
    }
}

fn create_robot(config: &AgentConfig, state: &StateDirectory) -> Result<Robot, AgentError> {
    let robot_config = RobotConfig {
        robot_id: config.robot_id.clone(),
        site: SiteId::from_name(&config.site),
        trust_bundle: Arc::new(
            state.select_trust_bundle(read_trust_bundle(&config.trust_bundle_file)?)?,
        ),
        gateways: resolve_gateways(config)?,
        settings: config.robot.clone(),
    };
    let mut robot = Robot::new(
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

fn resolve_gateways(config: &AgentConfig) -> Result<Vec<SocketAddr>, AgentError> {
    let is_reachable = |address: &SocketAddr| address.is_ipv4() || config.listen_address.is_ipv6();
    let mut gateways = Vec::new();
    for gateway in &config.gateways {
        match gateway.as_str().to_socket_addrs() {
            Ok(mut addresses) => gateways.extend(addresses.find(is_reachable)),
            Err(error) => tracing::warn!(%gateway, %error, "cannot resolve gateway"),
        }
    }
    if gateways.is_empty() {
        return Err(AgentError::NoGateway(config.listen_address));
    }
    Ok(gateways)
}

/// Returns only if a new epoch cannot be stored (R11).
async fn drive_robot(
    agent: &SharedAgent,
    socket: &UdpSocket,
    state: &StateDirectory,
) -> Result<(), AgentError> {
    // The extra byte lets the decoder see that a truncated datagram was too large.
    let mut buffer = [0; DATAGRAM_SIZE_MAX + 1];
    loop {
        agent.lock().robot.handle_clock_slew(read_slew_offset_us());
        let outputs = agent.lock().advance_time(read_clocks());
        if let Some(bundle) = outputs.new_bundle {
            state.write_trust_bundle(&bundle)?;
            tracing::info!(epoch = %bundle.epoch, "stored a new epoch");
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
            .saturating_duration_since(read_monotonic_time());
        tokio::select! {
            () = tokio::time::sleep(sleep_duration.min(SLEEP_DURATION_MAX)) => {}
            () = agent.contacts_changed.notified() => {}
            Ok((size, mut source)) = socket.recv_from(&mut buffer) => {
                // A dual-stack socket reports IPv4 sources as mapped IPv6 addresses.
                source.set_ip(source.ip().to_canonical());
                let (robot, now) = (&mut agent.lock().robot, read_clocks());
                robot.handle_clock_slew(read_slew_offset_us());
                if let Err(error) = robot.handle_datagram(now, source, &buffer[..size]) {
                    tracing::debug!(%source, %error, "dropped a datagram");
                }
            }
        }
    }
}

/// Writes changed pair keys periodically, and once more when `shutdown` completes.
async fn persist_pair_keys(
    agent: &SharedAgent,
    state: &Arc<StateDirectory>,
    shutdown: impl Future<Output = ()>,
) {
    let export_records = || -> Arc<[_]> { agent.lock().robot.export_pair_keys().collect() };
    let mut written_records = export_records();
    let mut shutdown = pin!(shutdown);
    let mut is_running = true;
    while is_running {
        is_running = tokio::time::timeout(PAIR_KEY_WRITE_INTERVAL, &mut shutdown)
            .await
            .is_err();
        let (records, state) = (export_records(), Arc::clone(state));
        if records == written_records {
            continue;
        }
        let task =
            tokio::task::spawn_blocking(move || state.write_pair_keys(&records).map(|()| records));
        match task.await.expect("writing a file does not panic") {
            Ok(records) => written_records = records,
            Err(error) => tracing::warn!(%error, "cannot write pair keys"),
        }
    }
}
