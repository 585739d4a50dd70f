//! An established TLS connection, and how a client opens one.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qlease_core::PublicKey;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsConnector, TlsStream};

use crate::{FrameReader, FrameWriter, Identity, NetError, frame, tls};

/// Timeout of one TCP connection attempt. It allows one SYN retransmission; after that a new
/// attempt is faster than the kernel's exponential backoff.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Delay between the TCP connection attempts to the addresses of one name (RFC 8305, section 5).
const CONNECT_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Timeout of the TLS handshake, on both sides. It covers hundreds of gateways that reconnect to a
/// restarted replica at once.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Idle time before, and interval between, TCP keepalive probes.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// The idle time after [`Connection::delay_keepalive`].
const DELAYED_KEEPALIVE_TIME: Duration = Duration::from_secs(30);

/// The segment size after a handshake has timed out. It fits the minimum MTU of IPv6. A tunnel that
/// drops larger packets without ICMP stalls the handshake for longer than `UNACKNOWLEDGED_TIMEOUT`,
/// so the kernel's own MTU probing never starts.
const FALLBACK_SEGMENT_SIZE: u32 = 1220;

/// A connection whose peer acknowledges nothing for this long is closed. Otherwise TCP's
/// retransmission backoff would keep a link silent long after a partition has healed.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);

/// A feed's frame of this many bytes nearly fills the queue of a site's uplink. An epoch change,
/// for which all leases wait, is smaller.
const PACED_FEED_FRAME_SIZE_MIN: usize = 48 << 10;

/// The application protocol of a connection, negotiated through ALPN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Replica to replica.
    Replica,
    /// Replica to a replica that cannot reach it, and so sends on this connection.
    ReverseReplica,
    /// Gateway to replica.
    Feed,
    /// Operator client to replica.
    Client,
    /// Operator client to gateway.
    Status,
}

impl Protocol {
    pub(crate) const ALL: [Self; 5] = [
        Self::ReverseReplica,
        Self::Replica,
        Self::Feed,
        Self::Client,
        Self::Status,
    ];

    /// The ALPN identifier. Its suffix is the version of the framing.
    pub(crate) fn as_alpn(self) -> &'static [u8] {
        match self {
            Self::Replica => b"qlease-replica/1",
            Self::ReverseReplica => b"qlease-reverse-replica/1",
            Self::Feed => b"qlease-feed/3",
            Self::Client => b"qlease-client/1",
            Self::Status => b"qlease-status/4",
        }
    }
}

/// Which server key a client accepts.
#[derive(Clone, Debug)]
pub enum ServerKey {
    /// Only this key.
    Pinned(PublicKey),
    /// Any key that the server possesses. The caller must check [`Connection::get_peer_key`], or
    /// accept only messages that carry their own signatures.
    Unverified,
}

/// Where and how a client connects.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// `host:port`, which [`qlease_resolver::resolve_host`] resolves at each attempt.
    pub address: String,
    /// The application protocol.
    pub protocol: Protocol,
    /// The accepted server key.
    pub server_key: ServerKey,
    /// The client's key, or `None` for an anonymous client.
    pub identity: Option<Identity>,
}

/// Opens one connection to `endpoint`, at the first of its addresses that completes a handshake.
pub async fn connect(endpoint: &Endpoint) -> Result<Connection, NetError> {
    let address = &endpoint.address;
    let convert_error = |cause| NetError::Connect {
        address: address.clone(),
        cause,
    };
    let connector = TlsConnector::from(Arc::new(tls::create_client_config(endpoint)?));
    let mut candidates = qlease_resolver::resolve_host(address)
        .await
        .map_err(|error| convert_error(io::Error::other(error)))?;
    let (mut handshake_error, mut has_timed_out) = (None, false);
    // Handshakes are sequential, so that a server never sees two connections of one link.
    loop {
        let (candidate, socket) = match connect_socket(&candidates, has_timed_out).await {
            Ok(connected) => connected,
            Err(cause) => return Err(handshake_error.unwrap_or_else(|| convert_error(cause))),
        };
        let start_time = Instant::now();
        match perform_handshake(&connector, address, socket).await {
            Ok(connection) => {
                lock_small_mtu_servers().extend(has_timed_out.then_some(candidate));
                return Ok(connection);
            }
            Err(error) => handshake_error = Some(error),
        }
        candidates.retain(|&other| other != candidate);
        // If only the server's packets are dropped, its timeout arrives here as a reset.
        if start_time.elapsed() >= UNACKNOWLEDGED_TIMEOUT
            && !std::mem::replace(&mut has_timed_out, true)
        {
            candidates.push(candidate);
        }
    }
}

/// The servers that needed [`FALLBACK_SEGMENT_SIZE`]. Later connections start with it, so that a
/// caller with a short timeout reaches them too.
fn lock_small_mtu_servers() -> MutexGuard<'static, BTreeSet<SocketAddr>> {
    static SERVERS: Mutex<BTreeSet<SocketAddr>> = Mutex::new(BTreeSet::new());
    SERVERS.lock().unwrap_or_else(PoisonError::into_inner)
}

async fn perform_handshake(
    connector: &TlsConnector,
    address: &str,
    socket: TcpStream,
) -> Result<Connection, NetError> {
    configure_socket(&socket)?;
    let peer_address = socket.peer_addr()?;
    let stream = timeout(
        HANDSHAKE_TIMEOUT,
        connector.connect(peer_address.ip().into(), socket),
    )
    .await
    .map_err(|_| NetError::HandshakeTimeout(HANDSHAKE_TIMEOUT))?
    .map_err(|error| {
        if error.get_ref().and_then(|cause| cause.downcast_ref()) == Some(&tls::KEY_MISMATCH) {
            NetError::UnexpectedServerKey {
                address: address.to_owned(),
            }
        } else {
            NetError::Handshake(error)
        }
    })?;
    Connection::new(stream.into(), peer_address)
}

/// A TLS connection whose handshake has finished.
#[derive(Debug)]
pub struct Connection {
    stream: TlsStream<TcpStream>,
    protocol: Protocol,
    peer_key: Option<PublicKey>,
    peer_address: SocketAddr,
}

impl Connection {
    pub(crate) fn new(
        stream: TlsStream<TcpStream>,
        peer_address: SocketAddr,
    ) -> Result<Self, NetError> {
        let (_, state) = stream.get_ref();
        let protocol = Protocol::ALL
            .into_iter()
            .find(|protocol| state.alpn_protocol() == Some(protocol.as_alpn()))
            .ok_or(NetError::UnknownProtocol)?;
        let peer_key = state
            .peer_certificates()
            .and_then(<[_]>::first)
            .map(|spki| tls::decode_spki(spki).ok_or(NetError::InvalidKey))
            .transpose()?;
        let connection = Self {
            stream,
            protocol,
            peer_key,
            peer_address,
        };
        if let (Protocol::Feed, _) | (Protocol::Client, TlsStream::Server(_)) =
            (protocol, &connection.stream)
        {
            connection.delay_keepalive()?;
        }
        Ok(connection)
    }

    /// The negotiated application protocol.
    pub fn get_protocol(&self) -> Protocol {
        self.protocol
    }

    /// The key whose possession the peer proved, or `None` for an anonymous client.
    pub fn get_peer_key(&self) -> Option<&PublicKey> {
        self.peer_key.as_ref()
    }

    /// The peer's TCP address.
    pub fn get_peer_address(&self) -> SocketAddr {
        self.peer_address
    }

    /// The address at which the peer reached this host.
    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.stream.get_ref().0.local_addr()
    }

    /// Saves the keepalive packets of a connection on which requests detect a dead peer, or on which
    /// a dead peer delays nothing. Feeds, and clients that a listener accepts, start like this.
    pub fn delay_keepalive(&self) -> io::Result<()> {
        SockRef::from(self.stream.get_ref().0)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(DELAYED_KEEPALIVE_TIME))
    }

    /// Splits the connection. The reader refuses frames longer than `max_frame_bytes`. The socket
    /// closes when both halves have been dropped.
    pub fn split(self, max_frame_bytes: usize) -> (FrameReader, FrameWriter) {
        let paced_size_min = match self.protocol {
            // Replicas grant each other credit for bulk data, and a proposal must not wait.
            Protocol::Replica => usize::MAX,
            // A burst of small decisions or receipts is bulk data too.
            Protocol::Client => 0,
            Protocol::Feed => PACED_FEED_FRAME_SIZE_MIN,
            _ => frame::BULK_FRAME_SIZE_MIN,
        };
        if let Err(error) =
            grow_receive_buffer(self.stream.get_ref().0, max_frame_bytes.saturating_mul(2))
        {
            tracing::debug!(%error, "cannot grow the receive buffer");
        }
        frame::split_stream(self.stream, max_frame_bytes, paced_size_min)
    }
}

pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }
}

pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(KEEPALIVE_INTERVAL)
            .with_interval(KEEPALIVE_INTERVAL),
    )
}

/// Makes room for `size` bytes, within `tcp_rmem`. On a connection that was idle, the kernel's own
/// tuning takes up to a second to follow a burst. `SO_RCVBUF` would disable that tuning and is often
/// capped at 208 KiB, whereas Linux grows the buffer to fit any low-water mark.
#[allow(
    unsafe_code,
    reason = "neither socket2, rustix nor nix wraps SO_RCVLOWAT"
)]
fn grow_receive_buffer(socket: &TcpStream, size: usize) -> nix::Result<()> {
    for mark in [libc::c_int::try_from(size).unwrap_or(libc::c_int::MAX), 1] {
        // SAFETY: the kernel reads only `mark`, and does not keep the pointer.
        nix::errno::Errno::result(unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_RCVLOWAT,
                (&raw const mark).cast(),
                size_of_val(&mark) as libc::socklen_t,
            )
        })?;
    }
    Ok(())
}

/// Returns the first of `candidates` that accepts a connection. Attempts overlap, so an address that
/// drops packets delays the next by only [`CONNECT_ATTEMPT_DELAY`].
async fn connect_socket(
    candidates: &[SocketAddr],
    has_timed_out: bool,
) -> io::Result<(SocketAddr, TcpStream)> {
    let mut last_error = io::Error::from(io::ErrorKind::AddrNotAvailable);
    let (mut remaining, mut attempts) = (candidates.iter(), JoinSet::new());
    loop {
        if let Some(&candidate) = remaining.next() {
            attempts.spawn(async move {
                let socket = create_socket(candidate)?;
                if has_timed_out || lock_small_mtu_servers().contains(&candidate) {
                    SockRef::from(&socket).set_tcp_mss(FALLBACK_SEGMENT_SIZE)?;
                }
                Ok((
                    candidate,
                    timeout(CONNECT_TIMEOUT, socket.connect(candidate)).await??,
                ))
            });
        }
        tokio::select! {
            () = sleep(CONNECT_ATTEMPT_DELAY), if remaining.len() > 0 => {}
            result = attempts.join_next() => match result.transpose()? {
                Some(Ok(connected)) => return Ok(connected),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            }
        }
    }
}
