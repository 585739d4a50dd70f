//! Wide-area emulation with TCP and UDP proxies on loopback.

mod datagram_proxy;
mod path;
mod proxy;

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, UdpSocket};
use tokio::runtime::{Builder, Runtime};

use self::path::{Bottleneck, Path, PathConditions};
use crate::{NetworkConfig, UplinkConfig, WanConfig};

/// Proxies only copy bytes; two threads carry the reference workload's 35 Mbit/s at low load.
const PROXY_THREAD_COUNT: usize = 2;

/// An endpoint of the wide-area network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// The replica with this index.
    Replica(usize),
    /// The gateways of the site with this index.
    Site(usize),
    /// The gateways that use the backup uplink of the site with this index.
    SiteBackup(usize),
    /// The operator client.
    Operator,
}

/// Traffic in one direction between two nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WanStatistics {
    /// Bytes that were sent, whether or not they arrived.
    pub sent_bytes: u64,
    /// Bytes written to the receiver.
    pub delivered_bytes: u64,
    /// Bytes that the sender wrote while the direction was blocked.
    pub blocked_bytes: u64,
}

/// The emulated network. It has its own threads, so both synchronous and asynchronous code can call
/// it. Dropping it closes every proxy.
#[derive(Debug)]
pub struct Wan {
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
    config: WanConfig,
    sites: Vec<Site>,
    seed: u64,
    paths: Mutex<HashMap<(Node, Node), Arc<Path>>>,
}

#[derive(Debug)]
struct Site {
    location: Option<usize>,
    uplink: UplinkConfig,
    /// Each for the first and the backup uplink.
    outbound: [Arc<Bottleneck>; 2],
    inbound: [Arc<Bottleneck>; 2],
}

impl Wan {
    /// Starts the network without proxies. `Node::Site(i)` is `site_names[i]`.
    pub fn start(
        network: &NetworkConfig,
        site_names: &[impl AsRef<str>],
        seed: u64,
    ) -> io::Result<Self> {
        network
            .validate_site_names(site_names)
            .map_err(io::Error::other)?;
        let create_site = |name: &str| {
            let site = network.get_site(name);
            let [outbound, inbound] =
                [(); 2].map(|()| [(); 2].map(|()| Arc::new(Bottleneck::new(&site.uplink))));
            Site {
                location: site.location,
                uplink: site.uplink,
                outbound,
                inbound,
            }
        };
        let runtime = Builder::new_multi_thread()
            .worker_threads(PROXY_THREAD_COUNT)
            .thread_name("wan-proxy")
            .enable_all()
            .build()?;
        Ok(Self {
            runtime: Some(runtime),
            config: network.wan.clone(),
            sites: site_names
                .iter()
                .map(|name| create_site(name.as_ref()))
                .collect(),
            seed,
            paths: Mutex::default(),
        })
    }

    /// Returns a loopback address at which `from` reaches `to`, which listens on `target`.
    pub fn add_proxy(&self, from: Node, to: Node, target: SocketAddr) -> io::Result<SocketAddr> {
        let _context = self.runtime.as_ref().map(Runtime::enter);
        let (listener, socket) = bind_port()?;
        let address = listener.local_addr()?;
        tokio::spawn(datagram_proxy::relay_datagrams(
            socket,
            target,
            self.get_path(from, to),
            self.get_path(to, from),
        ));
        tokio::spawn(proxy::accept_connections(
            listener,
            target,
            self.get_path(from, to),
            self.get_path(to, from),
        ));
        Ok(address)
    }

    /// Reserves capacity for `byte_count` bytes of a stream, and returns when they arrive. It is for
    /// a caller without sockets, so `now` may be ahead of the clock.
    pub fn schedule_arrival(
        &self,
        from: Node,
        to: Node,
        now: Instant,
        byte_count: usize,
    ) -> Instant {
        let path = self.get_path(from, to);
        path.schedule_arrival(now.into(), byte_count).into()
    }

    /// Like [`Self::schedule_arrival`], for a datagram. Returns `None` if it is lost.
    pub fn schedule_datagram(
        &self,
        from: Node,
        to: Node,
        now: Instant,
        byte_count: usize,
    ) -> Option<Instant> {
        let path = self.get_path(from, to);
        path.schedule_datagram(now.into(), byte_count)
            .map(Into::into)
    }

    /// Returns the node of the gateway with `index` in `site`.
    pub fn get_gateway_node(&self, site: usize, index: usize) -> Node {
        if self.sites[site].uplink.has_backup && index % 2 == 1 {
            Node::SiteBackup(site)
        } else {
            Node::Site(site)
        }
    }

    /// Stops delivering what `from` sends to `to`. As in a real partition, connections stay open
    /// and neither end is notified.
    pub fn block(&self, from: Node, to: Node) {
        self.get_path(from, to)
            .block_count
            .send_modify(|count| *count += 1);
    }

    /// Undoes one call of [`block`](Self::block). Held data is delivered after the last one.
    pub fn unblock(&self, from: Node, to: Node) {
        self.get_path(from, to)
            .block_count
            .send_modify(|count| *count = count.saturating_sub(1));
    }

    /// Returns the totals of what `from` sent to `to`.
    pub fn get_statistics(&self, from: Node, to: Node) -> WanStatistics {
        let path = self.get_path(from, to);
        WanStatistics {
            sent_bytes: path.sent_bytes.load(Ordering::Relaxed),
            delivered_bytes: path.delivered_bytes.load(Ordering::Relaxed),
            blocked_bytes: path.blocked_bytes.load(Ordering::Relaxed),
        }
    }

    fn get_path(&self, from: Node, to: Node) -> Arc<Path> {
        let mut paths = lock_mutex(&self.paths);
        let seed = self.seed.rotate_left(32) ^ paths.len() as u64;
        let path = paths
            .entry((from, to))
            .or_insert_with(|| Arc::new(Path::new(self.compute_conditions(from, to), seed)));
        Arc::clone(path)
    }

    fn compute_conditions(&self, from: Node, to: Node) -> PathConditions {
        let round_trip_ms =
            self.config.round_trip_ms[self.get_location(from)][self.get_location(to)];
        let mut conditions = PathConditions {
            one_way_delay: Duration::from_secs_f64(round_trip_ms / 2e3),
            jitter_ms: self.config.jitter_ms,
            loss_percent: self.config.loss_percent,
            blocks_udp: false,
            bottlenecks: Vec::new(),
        };
        let get_uplink_index = |node| usize::from(matches!(node, Node::SiteBackup(_)));
        let outbound = self
            .find_site(from)
            .map(|site| (site, &site.outbound[get_uplink_index(from)]));
        let inbound = self
            .find_site(to)
            .map(|site| (site, &site.inbound[get_uplink_index(to)]));
        for (site, bottleneck) in outbound.into_iter().chain(inbound) {
            conditions.blocks_udp |= site.uplink.blocks_udp;
            conditions.jitter_ms += site.uplink.jitter_ms;
            conditions.loss_percent =
                (conditions.loss_percent + site.uplink.loss_percent).min(100.0);
            conditions.bottlenecks.push(Arc::clone(bottleneck));
        }
        conditions
    }

    fn get_location(&self, node: Node) -> usize {
        let location = match node {
            Node::Replica(index) => self
                .config
                .replica_locations
                .get(index)
                .copied()
                .unwrap_or(index),
            Node::Site(index) | Node::SiteBackup(index) => self
                .find_site(node)
                .and_then(|site| site.location)
                .unwrap_or(index),
            Node::Operator => self.config.operator_location,
        };
        location % self.config.round_trip_ms.len()
    }

    fn find_site(&self, node: Node) -> Option<&Site> {
        match node {
            Node::Site(index) | Node::SiteBackup(index) => self.sites.get(index),
            Node::Replica(_) | Node::Operator => None,
        }
    }
}

impl Drop for Wan {
    fn drop(&mut self) {
        // A plain drop of a runtime blocks, and panics inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Binds a loopback port that is free for both TCP and UDP.
fn bind_port() -> io::Result<(TcpListener, UdpSocket)> {
    loop {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let socket = match std::net::UdpSocket::bind(listener.local_addr()?) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
            result => result?,
        };
        listener.set_nonblocking(true)?;
        socket.set_nonblocking(true)?;
        return Ok((
            TcpListener::from_std(listener)?,
            UdpSocket::from_std(socket)?,
        ));
    }
}

/// No critical section of this module leaves partial state, so a poisoned lock is still usable.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
