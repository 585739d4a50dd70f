//! The sockets of requests other than renewals.
//!
//! They normally have a free port. If `listen_address` has a fixed one, they use that too, because a
//! firewall may admit no other.

use std::io;
use std::net::SocketAddr;

use qlease_core::radio::DATAGRAM_SIZE_MAX;
use tokio::net::UdpSocket;
use tokio::sync::{broadcast, mpsc};

use crate::gateways::open_socket;

/// The most queued datagrams in each direction. Further ones count as lost.
const QUEUE_LENGTH_MAX: usize = 256;

/// A payload and its destination.
pub(crate) type OutgoingDatagram = (Vec<u8>, SocketAddr);

/// Gives access to a socket that another task owns.
#[derive(Clone)]
pub(crate) struct SocketRelay {
    outgoing: mpsc::Sender<OutgoingDatagram>,
    incoming: broadcast::Sender<Vec<u8>>,
}

impl SocketRelay {
    /// Also returns the queue of the datagrams that the socket's owner must send.
    pub(crate) fn new() -> (Self, mpsc::Receiver<OutgoingDatagram>) {
        let (outgoing, receiver) = mpsc::channel(QUEUE_LENGTH_MAX);
        let incoming = broadcast::Sender::new(QUEUE_LENGTH_MAX);
        (Self { outgoing, incoming }, receiver)
    }

    /// Copies a received `datagram` to each open socket.
    pub(crate) fn publish_datagram(&self, datagram: &[u8]) {
        if self.incoming.receiver_count() > 0 {
            self.incoming.send(datagram.to_vec()).ok();
        }
    }

    /// Queues `payload` for the socket's owner.
    pub(crate) fn send_datagram(&self, payload: Vec<u8>, destination: SocketAddr) {
        self.outgoing.try_send((payload, destination)).ok();
    }

    pub(crate) fn open_socket(&self) -> RequestSocket {
        RequestSocket::Relayed(self.clone(), self.incoming.subscribe())
    }
}

pub(crate) enum RequestSocket {
    Bound(UdpSocket),
    /// It also receives the replies to other requests, which differ in their request ID.
    Relayed(SocketRelay, broadcast::Receiver<Vec<u8>>),
}

impl RequestSocket {
    /// Binds a free port of the IP address of `local_address`.
    pub(crate) async fn bind_free_port(mut local_address: SocketAddr) -> io::Result<Self> {
        local_address.set_port(0);
        open_socket(local_address).await.map(Self::Bound)
    }

    /// A failed send counts as a lost datagram.
    pub(crate) fn send_datagram(&self, payload: &[u8], destination: SocketAddr) {
        match self {
            Self::Bound(socket) => drop(socket.try_send_to(payload, destination)),
            Self::Relayed(relay, _) => relay.send_datagram(payload.to_vec(), destination),
        }
    }

    pub(crate) async fn receive_datagram(&mut self) -> io::Result<Vec<u8>> {
        match self {
            Self::Bound(socket) => {
                // The extra byte lets the decoder see that a truncated datagram was too large.
                let mut buffer = [0; DATAGRAM_SIZE_MAX + 1];
                let size = socket.recv(&mut buffer).await?;
                Ok(buffer[..size].to_vec())
            }
            // The relay keeps the channel open, so an error only reports an overflow.
            Self::Relayed(_, receiver) => loop {
                if let Ok(datagram) = receiver.recv().await {
                    return Ok(datagram);
                }
            },
        }
    }
}
