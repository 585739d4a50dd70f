//! The UDP socket of the gateways' feeds. It sends from the address that the gateway contacted,
//! because the gateway discards datagrams from any other.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use nix::sys::socket::{MsgFlags, SockaddrStorage, recvmsg, sendmsg};
use qlease_clock::read_monotonic_time;
use qlease_core::feed::datagram::FEED_DATAGRAM_SIZE_MAX;
use qlease_net::packet_info::{
    PacketInfo, allocate_control_buffer, find_local_ip, find_source, request_local_ips,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::{DatagramFeeds, LinkId};

/// Holds one tick's datagrams for thousands of gateways. The kernel may grant less.
const SEND_BUFFER_BYTES: usize = 4 << 20;

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct FeedSocket {
    socket: AsyncFd<UdpSocket>,
    feeds: Mutex<DatagramFeeds>,
}

impl FeedSocket {
    /// Waits until `address` is free. Feeds use TCP meanwhile.
    pub(super) async fn bind_with_retries(address: SocketAddr, seed: [u8; 32]) -> Self {
        let mut has_warned = false;
        loop {
            match Self::bind(address, seed) {
                Ok(socket) => return socket,
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(%error, "cannot bind listen_address for UDP; feeds use only TCP until a retry succeeds");
                }
                Err(_) => {}
            }
            tokio::time::sleep(BIND_RETRY_INTERVAL).await;
        }
    }

    #[allow(
        unsafe_code,
        reason = "tokio's UdpSocket always registers write interest"
    )]
    fn bind(address: SocketAddr, seed: [u8; 32]) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        // With write interest, the kernel would wake a network thread for each datagram that leaves.
        // SAFETY: `socket` owns its descriptor, and is never replaced or closed while it is registered.
        let socket = unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
        request_local_ips(&socket, address)?;
        Ok(Self {
            socket,
            feeds: DatagramFeeds::new(seed).into(),
        })
    }

    /// Runs until it is dropped. Errors are ignored, because a gateway repeats its probe.
    pub(super) async fn answer_probes(&self) {
        let mut buffer = [0; FEED_DATAGRAM_SIZE_MAX];
        let mut control = allocate_control_buffer(true);
        loop {
            let receive_datagram = |_: &_| {
                let (descriptor, mut slices) =
                    (self.socket.as_raw_fd(), [IoSliceMut::new(&mut buffer)]);
                let message = recvmsg(
                    descriptor,
                    &mut slices,
                    Some(&mut control),
                    MsgFlags::empty(),
                )?;
                Ok((
                    message.bytes,
                    find_source(&message),
                    find_local_ip(&message),
                ))
            };
            if let Ok((size, Some(source), local_ip)) = self
                .socket
                .async_io(Interest::READABLE, receive_datagram)
                .await
            {
                let answer = self.lock_feeds().answer_probe(source, &buffer[..size]);
                if let Some(answer) = answer {
                    self.try_send_datagram(&answer, local_ip, source);
                }
            }
        }
    }

    /// Returns whether `frame` has left as datagrams. Otherwise it belongs on the connection.
    pub(super) fn try_send_frame(
        &self,
        link: LinkId,
        local_ip: Option<IpAddr>,
        frame: &[u8],
    ) -> bool {
        let converted = self
            .lock_feeds()
            .convert_frame(read_monotonic_time(), link, frame);
        converted.is_some_and(|(destination, datagrams)| {
            datagrams
                .iter()
                .all(|datagram| self.try_send_datagram(datagram, local_ip, destination))
        })
    }

    fn try_send_datagram(
        &self,
        datagram: &[u8],
        local_ip: Option<IpAddr>,
        destination: SocketAddr,
    ) -> bool {
        let source = local_ip.map(PacketInfo::new);
        sendmsg(
            self.socket.as_raw_fd(),
            &[IoSlice::new(datagram)],
            source
                .as_ref()
                .map(PacketInfo::as_control_message)
                .as_slice(),
            MsgFlags::empty(),
            Some(&SockaddrStorage::from(destination)),
        )
        .is_ok()
    }

    pub(super) fn lock_feeds(&self) -> MutexGuard<'_, DatagramFeeds> {
        self.feeds.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
