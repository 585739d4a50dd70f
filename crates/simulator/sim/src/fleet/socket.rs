//! One robot's UDP socket.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};

/// The largest message that the kernel coalesces from the datagrams of one source.
const MESSAGE_BYTES_MAX: usize = 1 << 16;

/// The memory into which all sockets of one thread are read.
pub(super) struct ReceiveBuffer {
    payload: Vec<u8>,
    control: Vec<u8>,
}

impl Default for ReceiveBuffer {
    fn default() -> Self {
        Self {
            payload: vec![0; MESSAGE_BYTES_MAX],
            control: nix::cmsg_space!(i32),
        }
    }
}

/// Consecutive datagrams from one source.
pub(super) struct Message<'a> {
    pub(super) source: SocketAddr,
    pub(super) bytes: &'a [u8],
    /// The size of every datagram but the last.
    segment_size: usize,
}

impl<'a> Message<'a> {
    pub(super) fn iter_datagrams(&self) -> impl Iterator<Item = &'a [u8]> {
        let empty_datagram = self.bytes.is_empty().then_some(self.bytes);
        self.bytes.chunks(self.segment_size).chain(empty_datagram)
    }
}

/// A non-blocking socket that reads the fragments of a certificate with one system call.
pub(super) struct RobotSocket(UdpSocket);

impl RobotSocket {
    pub(super) fn new(socket: UdpSocket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        // A kernel without receive offload returns one datagram in each message.
        let _ = setsockopt(&socket, sockopt::UdpGroSegment, &true);
        Ok(Self(socket))
    }

    pub(super) fn send_datagram(&self, destination: SocketAddr, payload: &[u8]) -> io::Result<()> {
        self.0.send_to(payload, destination).map(drop)
    }

    /// Returns the next message. An unconnected UDP socket fails only when it is empty.
    pub(super) fn receive_message<'a>(&self, buffer: &'a mut ReceiveBuffer) -> Option<Message<'a>> {
        let mut slices = [IoSliceMut::new(&mut buffer.payload)];
        let control = Some(buffer.control.as_mut_slice());
        let header =
            recvmsg::<SockaddrStorage>(self.0.as_raw_fd(), &mut slices, control, MsgFlags::empty())
                .ok()?;
        let segment_size = header.cmsgs().ok()?.find_map(|control| match control {
            ControlMessageOwned::UdpGroSegments(size @ 1..) => Some(size as usize),
            _ => None,
        });
        let (address, length) = (header.address?, header.bytes);
        let source = match address.as_sockaddr_in() {
            Some(address) => SocketAddr::from(*address),
            None => SocketAddr::from(*address.as_sockaddr_in6()?),
        };
        Some(Message {
            source,
            bytes: &buffer.payload[..length],
            segment_size: segment_size.unwrap_or(MESSAGE_BYTES_MAX),
        })
    }
}

impl AsFd for RobotSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn segmented_message_keeps_its_datagram_boundaries() {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let destination = receiver.local_addr().unwrap();
        let receiver = RobotSocket::new(receiver).unwrap();
        sender.send_to(&[0; 1300], destination).unwrap();
        sender.send_to(&[], destination).unwrap();
        let mut expected = vec![1300, 0];
        if setsockopt(&sender, sockopt::UdpGsoSegment, &1200).is_ok() {
            sender.send_to(&[0; 2500], destination).unwrap();
            expected.extend([1200, 1200, 100]);
        }

        let (mut buffer, mut sizes, start) = (ReceiveBuffer::default(), Vec::new(), Instant::now());
        while sizes.len() < expected.len() && start.elapsed() < Duration::from_secs(10) {
            if let Some(message) = receiver.receive_message(&mut buffer) {
                assert_eq!(message.source, sender.local_addr().unwrap());
                sizes.extend(message.iter_datagrams().map(<[u8]>::len));
            }
        }
        assert_eq!(sizes, expected);
    }
}
