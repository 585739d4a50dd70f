//! The socket and the task of [`MulticastSender`].

use std::io;
use std::net::{IpAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::GatewayConfig;
use qlease_core::radio::IP_TRAFFIC_CLASS;
use socket2::{Domain, Socket, Type};
use tokio::task::JoinSet;

use super::Shared;
use crate::multicast::MulticastSender;

/// The added delay is small against an access point's beacon interval of 102 ms.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Crosses the routers of one site, where they forward the group.
const TIME_TO_LIVE: u32 = 8;

/// Does nothing without a `multicast_group`.
pub(super) fn spawn_sender(
    tasks: &mut JoinSet<io::Result<()>>,
    shared: &Arc<Shared>,
    config: &GatewayConfig,
) -> io::Result<()> {
    if let Some(group) = config.multicast_group {
        let socket = open_socket(config.listen_address.ip())?;
        tasks.spawn(send_attestations(shared.clone(), socket, group.into()));
    }
    Ok(())
}

/// Opens a socket that sends on the interface of `listen_ip`, or else on that of the group's route.
fn open_socket(listen_ip: IpAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_multicast_ttl_v4(TIME_TO_LIVE)?;
    socket.set_tos_v4(IP_TRAFFIC_CLASS)?;
    if let IpAddr::V4(interface) = listen_ip {
        socket.set_multicast_if_v4(&interface)?;
    }
    Ok(socket)
}

async fn send_attestations(
    shared: Arc<Shared>,
    socket: Socket,
    group: SocketAddrV4,
) -> io::Result<()> {
    let (mut sender, mut has_failed) = (MulticastSender::default(), false);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let datagrams = sender.take_datagrams(read_monotonic_time(), &shared.catalog.read());
        for datagram in datagrams {
            let result = socket.send_to(&datagram, &group.into());
            if let (false, Err(error)) =
                (std::mem::replace(&mut has_failed, result.is_err()), result)
            {
                tracing::warn!(%error, %group, "cannot send to multicast_group, so each robot downloads its certificates");
            }
        }
    }
}
