//! Copies UDP datagrams through a pair of [`Path`]s, as a NAT with one client does.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until};

use super::lock_mutex;
use super::path::Path;

/// UDP payload of one packet at a 1,500-byte MTU.
const DATAGRAM_BYTES_MAX: usize = 1472;

/// Sends what arrives at `downstream` to `target`, and its answers to the latest sender.
pub(super) async fn relay_datagrams(
    downstream: UdpSocket,
    target: SocketAddr,
    forward: Arc<Path>,
    reverse: Arc<Path>,
) -> io::Result<()> {
    let upstream = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let [client, server] =
        [(downstream, None), (upstream, Some(target))].map(|(socket, peer)| Side {
            socket,
            peer: Mutex::new(peer),
        });
    tokio::join!(
        relay_direction(&client, &server, &forward),
        relay_direction(&server, &client, &reverse)
    );
    Ok(())
}

struct Side {
    socket: UdpSocket,
    peer: Mutex<Option<SocketAddr>>,
}

async fn relay_direction(source: &Side, destination: &Side, path: &Path) {
    let mut buffer = [0; DATAGRAM_BYTES_MAX];
    let mut queue = VecDeque::<(Instant, Vec<u8>)>::new();
    loop {
        let next_arrival = queue.front().map(|(arrival, _)| *arrival);
        tokio::select! {
            result = source.socket.recv_from(&mut buffer) => {
                let Ok((size, sender)) = result else { continue };
                *lock_mutex(&source.peer) = Some(sender);
                if let Some(arrival) = path.schedule_datagram(Instant::now(), size) {
                    let index = queue.partition_point(|(other, _)| *other <= arrival);
                    queue.insert(index, (arrival, buffer[..size].to_vec()));
                }
            }
            () = sleep_until(next_arrival.unwrap_or_else(Instant::now)), if next_arrival.is_some() => {}
        }
        while let Some((_, datagram)) =
            queue.pop_front_if(|(arrival, _)| *arrival <= Instant::now())
        {
            let receiver = lock_mutex(&destination.peer).filter(|_| !path.is_blocked());
            if let Some(receiver) = receiver
                && let Ok(size) = destination.socket.send_to(&datagram, receiver).await
            {
                path.delivered_bytes
                    .fetch_add(size as u64, Ordering::Relaxed);
            }
        }
    }
}
