//! The connection and the UDP socket of one replica's feed.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_core::codec::{self, DecodeError};
use qlease_core::feed::datagram::FEED_DATAGRAM_SIZE_MAX;
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage, FeedRequest};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{MonotonicTime, PublicKey, ReplicaId};
use qlease_net::{Endpoint, Link, LinkConfig, LinkEvent, NetError};
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::subscriber::FeedState;

pub(super) const UDP_BLOCKED_MESSAGE: &str = "replica answers no UDP probe, so its feed stays on TCP and one lost packet delays leases; allow UDP to the replica's port";

/// The capacity in bytes of the queue of requests to one replica: several hundred requests.
const REQUEST_QUEUE_SIZE: usize = 64 << 10;

/// A larger frame is decoded on another thread, so that it delays only its own feed.
const INLINE_DECODE_SIZE_MAX: usize = 64 << 10;

/// Limits the processing of one replica's messages to one part in this many of the time. A correct
/// replica needs under 1%, while one false chain extension can cost 4,096 hashes.
const PROCESSING_COST_FACTOR: u32 = 10;

/// The burst allowance of one replica: 0.5 s of processing.
const PROCESSING_CAPACITY: Duration = Duration::from_secs(5);

/// The most time charged for one message, so that a pause of the gateway throttles no replica.
const PROCESSING_DURATION_MAX: Duration = Duration::from_millis(50);

/// A request detects a dead connection within seconds. One is sent at this interval while a feed on
/// TCP is silent, and otherwise often enough to keep the kernel's keepalive from starting.
const SILENT_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_REQUEST_INTERVAL: Duration = Duration::from_secs(20);

/// UDP counts as blocked at this many probes without a datagram, 7.5 s after connecting.
const UNANSWERED_PROBE_COUNT_MAX: u32 = 5;

/// A socket without a datagram for this long is replaced, in case its NAT entry is stale. It exceeds
/// the longest interval between probes.
const REBIND_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a connection lasts if its server's key is not the replica's in the gateway's bundle. The
/// server is either a replaced replica, or a successor that needs this time to send the epoch changes.
const UNLISTED_KEY_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a new link's handshake can delay those of other links.
const HANDSHAKE_DELAY_MAX: Duration = Duration::from_secs(1);

pub(super) enum FeedInput {
    /// With a socket that is connected to the replica's UDP port, and the server's key.
    Connected(Option<Arc<UdpSocket>>, PublicKey),
    /// The socket that replaces a silent one.
    Rebound(Option<Arc<UdpSocket>>),
    /// With the frame's size.
    Frame(usize, Result<FeedMessage, DecodeError>),
    Datagram(Vec<u8>),
    Disconnected(NetError),
}

/// Dropping it closes the connection.
pub(super) struct FeedLink {
    link: Link,
    socket: Option<Arc<UdpSocket>>,
    /// The server's key and the start of the open connection.
    peer: Option<(PublicKey, MonotonicTime)>,
    unanswered_probe_count: u32,
    /// Until then the first handshake counts as running, unless an event ends it.
    handshake_deadline: Option<MonotonicTime>,
    last_request_time: MonotonicTime,
    last_event_time: MonotonicTime,
    processing_budget: watch::Sender<TokenBucket>,
    _task: AbortOnDropHandle<Option<()>>,
}

impl FeedLink {
    /// The link accepts no frame before [`Self::set_frame_size_max`].
    pub(super) fn spawn(
        replica: ReplicaId,
        endpoint: Endpoint,
        events: mpsc::Sender<(ReplicaId, FeedInput)>,
    ) -> Self {
        let config = LinkConfig {
            endpoint,
            max_frame_bytes: 0,
            max_queue_bytes: REQUEST_QUEUE_SIZE,
        };
        let (link_sender, link_events) = mpsc::channel(1);
        let processing_budget = watch::Sender::default();
        let task = tokio::spawn(forward_events(
            replica,
            link_events,
            processing_budget.subscribe(),
            events,
        ));
        Self {
            link: Link::spawn(config, (), link_sender),
            socket: None,
            peer: None,
            unanswered_probe_count: 0,
            handshake_deadline: Some(read_monotonic_time() + HANDSHAKE_DELAY_MAX),
            last_request_time: MonotonicTime::ZERO,
            last_event_time: MonotonicTime::ZERO,
            processing_budget,
            _task: AbortOnDropHandle::new(task),
        }
    }

    pub(super) fn send_request(&mut self, now: MonotonicTime, request: &FeedRequest) {
        self.last_request_time = now;
        // A failure closes the connection, and the next one starts with a subscription.
        let _ = self.link.try_send(codec::encode(request).into());
    }

    /// A longer frame ends the connection as soon as its length arrives.
    pub(super) fn set_frame_size_max(&self, size_max: usize) {
        self.link.set_max_frame_bytes(size_max);
    }

    pub(super) fn send_probe(&mut self, replica: ReplicaId, probe: &[u8]) {
        if let Some(socket) = &self.socket {
            // The subscriber repeats a lost probe.
            let _ = socket.try_send(probe);
        }
        self.unanswered_probe_count += 1;
        if self.unanswered_probe_count == UNANSWERED_PROBE_COUNT_MAX {
            tracing::warn!(%replica, "{UDP_BLOCKED_MESSAGE}");
        }
    }

    pub(super) fn record_event(&mut self, now: MonotonicTime, event: &FeedInput) {
        (self.last_event_time, self.handshake_deadline) = (now, None);
        match event {
            FeedInput::Connected(socket, peer_key) => {
                self.peer = Some((peer_key.clone(), now));
                (self.socket, self.unanswered_probe_count) = (socket.clone(), 0)
            }
            FeedInput::Rebound(socket) => self.socket.clone_from(socket),
            FeedInput::Datagram(_) => self.unanswered_probe_count = 0,
            FeedInput::Disconnected(_) => self.peer = None,
            FeedInput::Frame(..) => {}
        }
    }

    /// Returns whether the link must be opened again, because its server lacks `identity_key`.
    pub(super) fn has_wrong_peer(&self, now: MonotonicTime, identity_key: &PublicKey) -> bool {
        self.peer.as_ref().is_some_and(|(peer_key, start_time)| {
            now >= *start_time + UNLISTED_KEY_TIMEOUT && peer_key != identity_key
        })
    }

    /// Returns when the first handshake stops delaying other links, if it does so at `now`.
    pub(super) fn get_handshake_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        self.handshake_deadline.filter(|deadline| now < *deadline)
    }

    pub(super) fn get_keepalive_time(&self, state: FeedState) -> MonotonicTime {
        let idle_time = self.last_request_time + IDLE_REQUEST_INTERVAL;
        let silent_time =
            self.last_request_time.max(self.last_event_time) + SILENT_REQUEST_INTERVAL;
        if state == FeedState::Tcp {
            idle_time.min(silent_time)
        } else {
            idle_time
        }
    }

    /// Charges the processing of one event, which began at `start_time` and has just ended.
    pub(super) fn charge_processing(&self, start_time: MonotonicTime) {
        let duration = read_monotonic_time().saturating_duration_since(start_time);
        let cost = PROCESSING_COST_FACTOR * duration.min(PROCESSING_DURATION_MAX);
        self.processing_budget
            .send_modify(|budget| budget.charge_cost(start_time, cost));
    }
}

/// Forwards the frames and datagrams of one link, within its `budget`, until either channel closes.
async fn forward_events(
    replica: ReplicaId,
    mut link_events: mpsc::Receiver<((), LinkEvent)>,
    budget: watch::Receiver<TokenBucket>,
    events: mpsc::Sender<(ReplicaId, FeedInput)>,
) -> Option<()> {
    let (mut socket, mut rebind_time) = (None::<Arc<UdpSocket>>, MonotonicTime::ZERO);
    loop {
        let ready_time = budget.borrow().get_ready_time(PROCESSING_CAPACITY);
        let delay = ready_time.saturating_duration_since(read_monotonic_time());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let event = tokio::select! {
            // An attestation on the connection comes before the datagrams that extend it.
            biased;
            event = link_events.recv() => convert_event(event?.1).await?,
            Some(datagram) = receive_datagram(socket.as_deref()) => FeedInput::Datagram(datagram),
        };
        if let FeedInput::Connected(connected, ..) = &event {
            socket.clone_from(connected);
        }
        let now = read_monotonic_time();
        if !matches!(event, FeedInput::Frame(..)) {
            rebind_time = now + REBIND_TIMEOUT;
        } else if now >= rebind_time
            && let Some(Ok(address)) = socket.as_deref().map(UdpSocket::peer_addr)
        {
            (socket, rebind_time) = (
                connect_socket(address).await.ok().map(Arc::new).or(socket),
                now + REBIND_TIMEOUT,
            );
            events
                .send((replica, FeedInput::Rebound(socket.clone())))
                .await
                .ok()?;
        }
        events.send((replica, event)).await.ok()?;
    }
}

async fn convert_event(event: LinkEvent) -> Option<FeedInput> {
    Some(match event {
        LinkEvent::Connected {
            peer_address,
            peer_key,
            ..
        } => {
            let socket = connect_socket(peer_address).await.inspect_err(|error| {
tracing::warn!(%peer_address, %error, "cannot open a UDP socket; the feed uses only TCP");
});
            FeedInput::Connected(socket.ok().map(Arc::new), peer_key)
        }
        LinkEvent::Disconnected(error) => FeedInput::Disconnected(error),
        LinkEvent::Frame(frame) => {
            let size = frame.len();
            let decode =
                move || FeedInput::Frame(size, codec::decode(&frame, FEED_MESSAGE_SIZE_MAX));
            if size <= INLINE_DECODE_SIZE_MAX {
                decode()
            } else {
                tokio::task::spawn_blocking(decode).await.ok()?
            }
        }
    })
}

pub(super) async fn connect_socket(peer_address: SocketAddr) -> io::Result<UdpSocket> {
    let local_ip: IpAddr = match peer_address {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((local_ip, 0)).await?;
    socket.connect(peer_address).await?;
    Ok(socket)
}

/// Skips errors, which report an ICMP answer to a probe.
pub(super) async fn receive_datagram(socket: Option<&UdpSocket>) -> Option<Vec<u8>> {
    let mut buffer = [0; FEED_DATAGRAM_SIZE_MAX];
    loop {
        if let Ok(size) = socket?.recv(&mut buffer).await {
            return Some(buffer[..size].to_vec());
        }
    }
}

#[cfg(test)]
mod tests {
    use qlease_net::{Identity, Listener, ServerKey};

    use super::*;

    async fn spawn_link() -> (Listener, FeedLink, mpsc::Receiver<(ReplicaId, FeedInput)>) {
        let identity = Identity::new(&qlease_fixtures::create_key(1)).unwrap();
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        let listener = Listener::bind(address, &identity).await.unwrap();
        let endpoint = Endpoint {
            address: listener.get_local_address().to_string(),
            protocol: qlease_net::Protocol::Feed,
            server_key: ServerKey::Unverified,
            identity: None,
        };
        let (sender, events) = mpsc::channel(8);
        let link = FeedLink::spawn(ReplicaId(0), endpoint, sender);
        link.set_frame_size_max(1000);
        (listener, link, events)
    }

    #[tokio::test]
    async fn frame_over_the_current_limit_ends_the_connection() {
        for size_max in [2000, 1999] {
            let (mut listener, link, mut events) = spawn_link().await;
            let (_reader, mut writer) = listener.accept().await.split(16);
            assert!(matches!(
                events.recv().await,
                Some((_, FeedInput::Connected(..)))
            ));
            link.set_frame_size_max(size_max);
            let frame = vec![0; 2000];
            writer.write_frame(&frame).await.ok();
            let is_refused = matches!(
                events.recv().await,
                Some((_, FeedInput::Disconnected(NetError::FrameTooLarge { .. })))
            );
            assert_eq!(is_refused, size_max < 2000);
        }
    }

    #[tokio::test]
    async fn socket_without_datagrams_changes_its_source_port() {
        let (mut listener, _link, mut events) = spawn_link().await;
        let (_reader, mut writer) = listener.accept().await.split(16);
        let Some((_, FeedInput::Connected(Some(first), ..))) = events.recv().await else {
            panic!("expected a connection with a socket");
        };
        tokio::time::sleep(REBIND_TIMEOUT).await;
        writer.write_frame(b"frame").await.unwrap();
        let Some((_, FeedInput::Rebound(Some(second)))) = events.recv().await else {
            panic!("expected a new socket");
        };
        assert_ne!(first.local_addr().unwrap(), second.local_addr().unwrap());
    }
}
