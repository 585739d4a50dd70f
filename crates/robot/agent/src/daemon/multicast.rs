//! Passes the datagrams of `multicast_group` to the robot core.

use std::io;
use std::net::SocketAddrV4;
use std::time::Duration;

use qlease_core::radio::DATAGRAM_SIZE_MAX;

use super::shared_agent::SharedAgent;
use crate::{join_multicast_group, open_multicast_socket};

/// How often the membership is renewed, because the route to the gateways can appear or change.
const JOIN_INTERVAL: Duration = Duration::from_secs(2);

/// Never returns. A failure only costs the downloads that multicast would have saved.
pub(super) async fn receive_attestations(agent: &SharedAgent, group: Option<SocketAddrV4>) {
    if let Some(group) = group
        && let Err(error) = receive_datagrams(agent, group).await
    {
        tracing::warn!(%error, %group, "cannot receive from multicast_group, so certificates are downloaded");
    }
    std::future::pending().await
}

async fn receive_datagrams(agent: &SharedAgent, group: SocketAddrV4) -> io::Result<()> {
    let socket = tokio::net::UdpSocket::from_std(open_multicast_socket(group)?)?;
    let mut join_times = tokio::time::interval(JOIN_INTERVAL);
    join_times.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut buffer, mut has_failed) = ([0; DATAGRAM_SIZE_MAX], false);
    loop {
        tokio::select! {
            _ = join_times.tick() => {
                let gateways = Vec::from_iter(agent.lock().robot.iter_gateways());
                let results = gateways.into_iter().map(|gateway| join_multicast_group(&socket, group, gateway));
                let result = results.reduce(Result::or).unwrap_or(Ok(()));
                if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
                    tracing::warn!(%error, %group, "cannot join multicast_group; retrying");
                }
            }
            size = socket.recv(&mut buffer) => {
                let size = size?;
                agent.lock().robot.handle_multicast(&buffer[..size]);
            }
        }
    }
}
