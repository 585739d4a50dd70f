//! Light gateways. They speak the feed protocol over TLS and UDP, but verify nothing and serve no robot.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use qlease_clock::read_wall_time;
use qlease_core::feed::datagram::{
    ChainTag, DatagramBody, DatagramRoute, FeedDatagram, PROBE_PADDING_SIZE,
};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage, FeedRequest, FeedSettings};
use qlease_core::{ChainCommitment, ChainExtension, SiteId, Timing, WallTime, codec};
use qlease_gateway::runtime::{BatchSocket, bind_sockets};
use qlease_net::{Endpoint, FrameSender, Link, LinkConfig, LinkEvent};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// One gateway's connection to one replica.
#[derive(Default)]
pub struct Feed {
    sender: Option<FrameSender>,
    has_route: bool,
    /// With the issue time of its value 0.
    chain: Option<(ChainTag, ChainCommitment, WallTime)>,
    /// When the replica issued the newest attestation or chain value.
    pub issue_time: WallTime,
    /// When the last signature arrived.
    pub signature_time: WallTime,
}

pub struct Gateways {
    /// By gateway, and then by replica.
    feeds: Vec<Mutex<Feed>>,
    replica_count: usize,
    socket: UdpSocket,
    pub datagram_count: AtomicU64,
}

impl Gateways {
    /// Connects each gateway, of the given site, to its `endpoints`. It needs a Tokio runtime.
    pub fn start(gateways: Vec<(SiteId, Vec<Endpoint>)>) -> Result<Arc<Self>> {
        let replica_count = gateways[0].1.len();
        let socket = bind_sockets(([127, 0, 0, 1], 0).into(), 1)?.remove(0);
        let receiver = socket.try_clone()?;
        let this = Arc::new(Self {
            feeds: Vec::from_iter((0..gateways.len() * replica_count).map(|_| Mutex::default())),
            replica_count,
            socket,
            datagram_count: AtomicU64::default(),
        });
        let clone = this.clone();
        std::thread::spawn(move || {
            clone.receive_datagrams(BatchSocket::new(receiver, &Default::default()))
        });
        let feeds = (gateways.into_iter()).flat_map(|(site, endpoints)| {
            endpoints.into_iter().map(move |endpoint| (site, endpoint))
        });
        for (index, (site, endpoint)) in feeds.enumerate() {
            let address = endpoint.address.parse()?;
            tokio::spawn(this.clone().run_feed(index, site, endpoint, address));
        }
        Ok(this)
    }

    /// Iterates over every `step`th gateway's `read_time` in the oldest of its five newest feeds.
    pub fn iter_times(
        &self,
        step: usize,
        read_time: fn(&Feed) -> WallTime,
    ) -> impl Iterator<Item = WallTime> {
        let starts = (0..self.feeds.len()).step_by(step * self.replica_count);
        starts.map(move |start| {
            let indexes = start..start + self.replica_count;
            let mut times = Vec::from_iter(indexes.map(|index| read_time(&self.lock_feed(index))));
            times.sort_unstable();
            times[times.len().saturating_sub(5)]
        })
    }

    fn lock_feed(&self, index: usize) -> MutexGuard<'_, Feed> {
        self.feeds[index].lock().expect("no holder panics")
    }

    /// It polls, because waking a receiver on the same machine would be charged to the replica.
    fn receive_datagrams(&self, mut receiver: BatchSocket) {
        while receiver.receive_batch().is_ok() {
            for (_, bytes) in receiver.iter_batch() {
                self.datagram_count.fetch_add(1, Ordering::Relaxed);
                if let Ok(FeedDatagram { body, token }) = FeedDatagram::decode(bytes) {
                    (self.lock_feed(usize::from_le_bytes(token))).handle_datagram(token, body);
                }
            }
            if !receiver.is_batch_full() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }

    async fn run_feed(
        self: Arc<Self>,
        index: usize,
        site: SiteId,
        endpoint: Endpoint,
        address: SocketAddr,
    ) {
        let (sender, mut events) = tokio::sync::mpsc::channel(1);
        let config = LinkConfig {
            endpoint,
            max_frame_bytes: FEED_MESSAGE_SIZE_MAX,
            max_queue_bytes: 1 << 16,
        };
        let _link = Link::spawn(config, (), sender);
        let probe = codec::encode(&FeedDatagram {
            body: DatagramBody::Probe([0; PROBE_PADDING_SIZE]),
            token: index.to_le_bytes(),
        });
        let mut next_probe_time = Instant::now();
        while let Some(((), event)) = events.recv().await {
            let mut feed = self.lock_feed(index);
            match event {
                LinkEvent::Connected { sender, .. } => {
                    (feed.sender, feed.has_route, feed.chain) = (Some(sender), false, None);
                    feed.send_request(FeedRequest::Subscribe { site });
                }
                LinkEvent::Disconnected(_) => feed.sender = None,
                LinkEvent::Frame(frame) => feed.handle_frame(&frame),
            }
            if !feed.has_route && feed.sender.is_some() && Instant::now() >= next_probe_time {
                next_probe_time = Instant::now() + PROBE_INTERVAL;
                self.socket.send_to(&probe, address).ok();
            }
        }
    }
}

impl Feed {
    fn handle_frame(&mut self, frame: &[u8]) {
        match codec::decode(frame, FEED_MESSAGE_SIZE_MAX) {
            Ok(FeedMessage::Attestation { attestation, .. }) => {
                self.issue_time = attestation.expiry - Timing::default().get_lease_duration();
                self.signature_time = read_wall_time();
                let chain = ChainTag::from_attestation(&attestation).zip(attestation.chain);
                self.chain = chain.map(|(tag, chain)| (tag, chain, self.issue_time));
            }
            Ok(FeedMessage::Extension(extension)) => self.extend_chain(None, extension),
            _ => {}
        }
    }

    fn handle_datagram(&mut self, token: [u8; 8], body: DatagramBody) {
        match body {
            DatagramBody::Ticket(_, ticket) => {
                let route = DatagramRoute {
                    token,
                    ticket,
                    includes_attestations: false,
                    is_standby: false,
                };
                self.send_request(FeedRequest::Configure(FeedSettings {
                    route: Some(route),
                    ..FeedSettings::default()
                }));
                self.has_route = true;
            }
            DatagramBody::Extension {
                chain, extension, ..
            } => self.extend_chain(Some(chain), extension),
            _ => {}
        }
    }

    fn extend_chain(&mut self, tag: Option<ChainTag>, extension: ChainExtension) {
        if let Some((own_tag, chain, start_time)) = self.chain
            && tag.is_none_or(|tag| tag == own_tag)
        {
            let issue_time = start_time + chain.compute_extension_duration(extension.index);
            self.issue_time = self.issue_time.max(issue_time);
        }
    }

    fn send_request(&self, request: FeedRequest) {
        if let Some(sender) = &self.sender {
            sender.try_send(codec::encode(&request).into()).ok();
        }
    }
}
