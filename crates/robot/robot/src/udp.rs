//! Blocking drivers that connect the sans-IO core to a UDP socket and the Linux clocks.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::{read_clocks, read_monotonic_time, read_slew_offset_us};
use qlease_core::radio::{GatewayMessage, REPLY_SIZE_MAX};
use qlease_core::{Lease, MonotonicTime, TrustBundle};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recvfrom, sendto};

use crate::event::Outbox;
use crate::renewal::RenewalClient;
use crate::{ConfigError, ConservativeReason, Event, Robot, RobotConfig, Transmit};

/// One byte more than the limit, so that a decoder sees that a truncated datagram was too large.
type ReceiveBuffer = [u8; REPLY_SIZE_MAX + 1];

/// Runs `robot` on `socket` until it has an event or `deadline` passes.
///
/// A control loop calls this with the start of its next cycle until it returns `None`, and then
/// reads the motion mode and checks its peers. Invalid datagrams and failed sends are treated as
/// lost, so an error means that `socket` is unusable.
pub fn wait_for_event(
    robot: &mut Robot,
    socket: &UdpSocket,
    deadline: MonotonicTime,
) -> io::Result<Option<Event>> {
    let mut buffer = [0; _];
    loop {
        let now = read_clocks();
        robot.handle_clock_slew(read_slew_offset_us());
        robot.handle_timeout(now);
        send_datagrams(socket, || robot.poll_transmit());
        let event = robot.poll_event();
        if event.is_some() || now.monotonic >= deadline {
            return Ok(event);
        }
        if let Some((datagram, source)) =
            receive_datagram(socket, &mut buffer, robot.poll_timeout().min(deadline))?
        {
            let now = read_clocks();
            robot.handle_clock_slew(read_slew_offset_us());
            robot.handle_datagram(now, source, datagram).ok();
        }
    }
}

/// Why [`fetch_lease`] returns no lease.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum FetchError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("cannot use the UDP socket: {0}")]
    Socket(#[from] io::Error),
    #[error("{0}")]
    Unavailable(ConservativeReason),
}

/// Fetches and verifies the current lease of `config.robot_id`, which needs no private key. Returns
/// it with the trust bundle of its epoch.
///
/// Retries for `timeout`, unless every gateway says that the robot has no grant. `seed` must be new
/// for every call.
pub fn fetch_lease(
    config: &RobotConfig,
    socket: &UdpSocket,
    seed: [u8; 32],
    timeout: Duration,
) -> Result<(Lease, Arc<TrustBundle>), FetchError> {
    let (mut fetch, mut buffer) = (LeaseFetch::new(config, seed, timeout)?, [0; _]);
    loop {
        let deadline = fetch.advance_time()?;
        send_datagrams(socket, || fetch.poll_transmit());
        if let Some((datagram, _)) = receive_datagram(socket, &mut buffer, deadline)?
            && let Some(result) = fetch.handle_datagram(datagram)
        {
            return Ok(result);
        }
    }
}

/// The state of one [`fetch_lease`], for a caller that does the I/O itself.
#[derive(Debug)]
pub struct LeaseFetch {
    client: RenewalClient,
    outbox: Outbox,
    deadline: MonotonicTime,
    /// The time of the last [`Self::advance_time`].
    advanced_at: MonotonicTime,
}

impl LeaseFetch {
    /// Starts a fetch with the arguments of [`fetch_lease`].
    pub fn new(
        config: &RobotConfig,
        seed: [u8; 32],
        timeout: Duration,
    ) -> Result<Self, FetchError> {
        config.validate()?;
        let now = read_monotonic_time();
        Ok(Self {
            client: RenewalClient::new(config, None, seed, now),
            outbox: Outbox::default(),
            deadline: now + timeout,
            advanced_at: now,
        })
    }

    /// Queues the requests that are due, and returns when to call it again if no datagram arrives.
    pub fn advance_time(&mut self) -> Result<MonotonicTime, FetchError> {
        self.advanced_at = read_monotonic_time();
        if self.advanced_at >= self.deadline || self.client.is_grant_denied() {
            return Err(FetchError::Unavailable(self.client.get_failure_reason()));
        }
        self.client
            .handle_timeout(self.advanced_at, &mut self.outbox);
        Ok(self.client.poll_timeout().min(self.deadline))
    }

    /// Returns the next datagram to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_transmit()
    }

    /// Returns the lease and the trust bundle of its epoch if `datagram` completes the fetch.
    pub fn handle_datagram(&mut self, datagram: &[u8]) -> Option<(Lease, Arc<TrustBundle>)> {
        let (client, message) = (&mut self.client, GatewayMessage::decode(datagram).ok()?);
        let change = client
            .handle_reply(read_clocks(), &mut self.outbox, message)
            .ok()??;
        let lease = client
            .export_lease()
            .filter(|_| change.valid_until > self.advanced_at)?;
        Some((lease, Arc::clone(client.get_trust_bundle())))
    }
}

fn send_datagrams(socket: &UdpSocket, poll_transmit: impl FnMut() -> Option<Transmit>) {
    for transmit in std::iter::from_fn(poll_transmit) {
        // Sends fail while the interface is down during roaming, and the core retries. A blocking
        // send would stop the control loop while datagrams for absent peers fill the send buffer.
        sendto(
            socket,
            &transmit.payload,
            SendFlags::DONTWAIT,
            &transmit.destination,
        )
        .ok();
    }
}

fn receive_datagram<'a>(
    socket: &UdpSocket,
    buffer: &'a mut ReceiveBuffer,
    deadline: MonotonicTime,
) -> io::Result<Option<(&'a [u8], SocketAddr)>> {
    let timeout = deadline.saturating_duration_since(read_monotonic_time());
    // `SO_RCVTIMEO` would use the kernel's timer wheel, which is late by up to an eighth of `timeout`.
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    let result = poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&timeout))
        .and_then(|_| recvfrom(socket, &mut *buffer, RecvFlags::DONTWAIT));
    match result {
        Ok((size, _, source)) => {
            let source = source.and_then(|source| SocketAddr::try_from(source).ok());
            Ok(source.map(|source| (&buffer[..size], source)))
        }
        // A connected socket reports the ICMP errors of earlier sends here (udp(7)).
        Err(
            Errno::AGAIN
            | Errno::INTR
            | Errno::CONNREFUSED
            | Errno::HOSTUNREACH
            | Errno::NETUNREACH
            | Errno::MSGSIZE,
        ) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn icmp_error_counts_as_a_lost_datagram() {
        let [socket, closed] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        socket.connect(closed.local_addr().unwrap()).unwrap();
        drop(closed);
        socket.send(&[0]).unwrap();
        let deadline = read_monotonic_time() + Duration::from_secs(1);
        assert_eq!(
            receive_datagram(&socket, &mut [0; _], deadline).unwrap(),
            None
        );
    }

    #[test]
    fn nonblocking_socket_waits_until_the_deadline() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let deadline = read_monotonic_time() + Duration::from_millis(20);
        assert_eq!(
            receive_datagram(&socket, &mut [0; _], deadline).unwrap(),
            None
        );
        assert!(read_monotonic_time() >= deadline);
    }
}
