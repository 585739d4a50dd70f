//! The daemon: one thread that connects the robot core to its UDP socket, its files and its clients.

mod access_point;
mod agent;
mod contacts;
mod download;
mod epoch_preview;
mod holder;
mod latest_check;
mod limit_causes;
mod motion;
mod multicast;
mod scans;
mod server;
mod setup;
mod shared_agent;
mod site_map;
mod storage;
mod zone_names;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_config::ConfigFile;
use qlease_core::radio::REPLY_SIZE_MAX;
use qlease_robot::{Robot, RobotConfig};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

pub use self::access_point::ACCESS_POINT_POLL_INTERVAL;
pub use self::contacts::ContactTracker;
pub use self::epoch_preview::PreviewCache;
use self::server::Server;
use self::setup::{FileWatcher, SetupTask};
use self::shared_agent::SharedAgent;
use self::storage::StateWriter;
pub use self::storage::{STATE_WRITE_INTERVAL, TableWriteTimer};
use crate::discovery::DiscoveryClient;
use crate::gateways::{REMAINING_LOOKUP_TIMEOUT, open_socket};
use crate::request_socket::{OutgoingDatagram, SocketRelay};
use crate::site_state::SiteState;
use crate::store::generate_seed;
use crate::{AgentConfig, GatewayResolver, SourcePort, StateDirectory, check_startup};

/// The longest sleep. Timers stop during suspend, so this bounds the delay of the first renewal
/// after resuming.
const SLEEP_DURATION_MAX: Duration = Duration::from_millis(500);

/// How long the agent waits at its start for a port that is in use. `join` holds it twice for 1.8 s at most,
/// and `doctor` once for 3 s.
const BIND_TIMEOUT: Duration = Duration::from_secs(4);
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(50);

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
    run_daemon(config, FileWatcher::new(None), shutdown).await
}

/// Does [`run_agent`] with the configuration at `path`, and reloads that file when it changes.
pub async fn run_agent_from_file(
    path: &Path,
    shutdown: impl Future<Output = ()>,
) -> Result<(), AgentError> {
    let watcher = FileWatcher::new(Some(path.to_owned()));
    run_daemon(AgentConfig::load(path)?, watcher, shutdown).await
}

async fn run_daemon(
    file_config: AgentConfig,
    watcher: FileWatcher,
    shutdown: impl Future<Output = ()>,
) -> Result<(), AgentError> {
    let report = check_startup(&file_config)?;
    let site_state = SiteState::load(&file_config.state_directory, report.trust_bundle.cluster);
    let cell_config = report.cell.apply_to_config(&file_config);
    let config = site_state.apply_to_config(&cell_config);
    let state = StateDirectory::open(&config.state_directory)?;
    let address = config.listen_address;
    let convert_error = |cause| AgentError::UdpSocket { address, cause };
    let socket = bind_listen_address(address).await.map_err(convert_error)?;
    let resolver = GatewayResolver::new(&config.gateways, address);
    // Starting with all addresses spreads the fleet over them. `drive_robot` adds any late ones.
    let gateways = resolver.resolve_within(REMAINING_LOOKUP_TIMEOUT).await;
    let access_point = access_point::read_first_access_point().await;
    let mut robot = create_robot(report.create_robot_config(&config, gateways), &state)?;
    robot.set_access_point(access_point);
    let (relay, relayed_datagrams) = SocketRelay::new();
    let agent = Arc::new(SharedAgent::new(
        robot,
        state.get_key(),
        &config,
        relay.clone(),
    ));
    agent.lock().policy_speed_mm_s = state.read_policy_speed().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the policy's speed, so the file's applies until a lease");
        None
    });
    agent.lock().is_enforced = state.is_pilot_ended();
    agent.lock().apply_config(&config);
    match state.read_site_map() {
        Ok(map) => map
            .into_iter()
            .for_each(|map| agent.lock().site_map.insert_map(map)),
        Err(error) => {
            tracing::warn!(%error, "cannot read the site's map, so it will be downloaded")
        }
    }
    agent.lock().zone_names.stored = state.read_zone_table().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the zone table, so it will be downloaded");
        None
    });
    agent.lock().load_epoch_preview(&state);
    let (resolvers, resolver_updates) = mpsc::unbounded_channel();
    let setup_relay = (address.port() != 0).then(|| relay.clone());
    let setup = SetupTask {
        agent: &agent,
        key: state.get_key().clone(),
        file_config,
        cell: report.cell.clone(),
        config: cell_config,
        active_config: config.clone(),
        site_state,
        client: DiscoveryClient::open(address, setup_relay.as_ref().map(SocketRelay::open_socket))
            .await
            .map_err(convert_error)?,
        relay: setup_relay,
        resolvers,
    };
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
    let udp_task = drive_robot(
        &agent,
        socket,
        SourcePort::new(address),
        resolver,
        resolver_updates,
        relay,
        relayed_datagrams,
    );
    tokio::select! {
        () = udp_task => {}
        () = access_point::follow_access_point(&agent) => {}
        () = multicast::receive_attestations(&agent, config.multicast_group.map(Into::into)) => {}
        () = setup.follow_changes(watcher) => {}
        () = server.accept_clients(&agent) => {}
        () = writer.persist_state(&agent, shutdown) => {}
    }
    Ok(())
}

async fn bind_listen_address(address: SocketAddr) -> io::Result<UdpSocket> {
    let deadline = read_monotonic_time() + BIND_TIMEOUT;
    loop {
        match open_socket(address).await {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse && read_monotonic_time() < deadline =>
            {
                tokio::time::sleep(BIND_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

fn create_robot(robot_config: RobotConfig, state: &StateDirectory) -> Result<Robot, AgentError> {
    let mut robot = Robot::with_pending_gateways(
        robot_config,
        state.get_key().clone(),
        generate_seed(),
        read_clocks(),
    )?;
    robot.enable_grant_table(state.read_grant_table().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the grant table, so it will be downloaded again");
        Default::default()
    }));
    robot.import_gateway_pins(state.read_gateway_pins().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the gateways' pins, so the first replies are pinned");
        Vec::new()
    }));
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

async fn drive_robot(
    agent: &SharedAgent,
    mut socket: UdpSocket,
    mut source_port: SourcePort,
    mut resolver: GatewayResolver,
    mut resolver_updates: mpsc::UnboundedReceiver<GatewayResolver>,
    relay: SocketRelay,
    mut relayed_datagrams: mpsc::Receiver<OutgoingDatagram>,
) {
    // The extra byte lets the decoder see that a truncated datagram was too large.
    let mut buffer = [0; REPLY_SIZE_MAX + 1];
    let mut bundle = agent.lock().robot.get_trust_bundle().clone();
    let mut epoch_writes = agent.is_epoch_stored.subscribe();
    loop {
        let next_address = source_port.poll_address(&agent.lock().robot, read_monotonic_time());
        if let Some(address) = next_address
            && let Ok(next_socket) = open_socket(address).await
        {
            socket = next_socket;
        }
        let resolver_timeout =
            resolver.update_robot(&mut agent.lock().robot, read_monotonic_time());
        agent.lock().update_slew_offset();
        let outputs = agent.lock().advance_time(read_clocks());
        if outputs.has_new_epoch {
            let previous =
                std::mem::replace(&mut bundle, agent.lock().robot.get_trust_bundle().clone());
            if !previous.has_same_members(&bundle) {
                agent.is_epoch_stored.send_replace(false);
            }
        }
        if outputs.has_new_epoch || outputs.has_new_policy {
            agent.storage_due.notify_one();
        }
        for transmit in outputs.transmits {
            // Sends fail while the interface is down during roaming, and the core retries. Waiting
            // would stop reception while datagrams for an absent gateway fill the send buffer.
            if let Err(error) = socket.try_send_to(&transmit.payload, transmit.destination) {
                tracing::debug!(destination = %transmit.destination, %error, "cannot send datagram");
            }
        }
        let sleep_duration = outputs
            .timeout
            .min(resolver_timeout)
            .saturating_duration_since(read_monotonic_time());
        let is_epoch_stored = *epoch_writes.borrow_and_update();
        tokio::select! {
            () = tokio::time::sleep(sleep_duration.min(SLEEP_DURATION_MAX)) => {}
            () = agent.contacts_changed.notified() => {}
            Some(update) = resolver_updates.recv() => resolver = update,
            Some((payload, destination)) = relayed_datagrams.recv() => {
                socket.try_send_to(&payload, destination).ok();
            }
            // R11: after a change of a replica or the suite, replies wait in the socket until the bundle is stored.
            Ok(()) = epoch_writes.changed() => {}
            Ok((size, source)) = socket.recv_from(&mut buffer), if is_epoch_stored => {
                relay.publish_datagram(&buffer[..size]);
                let (mut agent, now) = (agent.lock(), read_clocks());
                agent.update_slew_offset();
                if let Err(error) = agent.handle_datagram(now, source, &buffer[..size]) {
                    tracing::debug!(%source, %error, "dropped a datagram");
                }
            }
        }
    }
}
