//! The UDP socket of the gateways' feeds.

use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use qlease_clock::read_monotonic_time;
use qlease_core::feed::datagram::FEED_DATAGRAM_SIZE_MAX;
use tokio::net::UdpSocket;

use crate::{DatagramFeeds, LinkId};

/// Holds one tick's datagrams for thousands of gateways. The kernel may grant less.
const SEND_BUFFER_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub(super) struct FeedSocket {
    socket: UdpSocket,
    feeds: Mutex<DatagramFeeds>,
}

impl FeedSocket {
    pub(super) async fn bind(address: SocketAddr, seed: [u8; 32]) -> io::Result<Self> {
        let socket = UdpSocket::bind(address).await?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
        Ok(Self {
            socket,
            feeds: DatagramFeeds::new(seed).into(),
        })
    }

    /// Runs until it is dropped. Errors are ignored, because a gateway repeats its probe.
    pub(super) async fn answer_probes(&self) {
        let mut buffer = [0; FEED_DATAGRAM_SIZE_MAX];
        loop {
            if let Ok((size, source)) = self.socket.recv_from(&mut buffer).await {
                let answer = self.lock_feeds().answer_probe(source, &buffer[..size]);
                if let Some(answer) = answer {
                    self.socket.try_send_to(&answer, source).ok();
                }
            }
        }
    }

    /// Returns whether `frame` has left as datagrams. Otherwise it belongs on the connection.
    pub(super) fn try_send_frame(&self, link: LinkId, frame: &[u8]) -> bool {
        let converted = self
            .lock_feeds()
            .convert_frame(read_monotonic_time(), link, frame);
        converted.is_some_and(|(destination, datagrams)| {
            datagrams
                .iter()
                .all(|datagram| self.socket.try_send_to(datagram, destination).is_ok())
        })
    }

    pub(super) fn lock_feeds(&self) -> MutexGuard<'_, DatagramFeeds> {
        self.feeds.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
