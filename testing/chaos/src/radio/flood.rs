//! Robots that request full leases at a high rate.
//!
//! Where the site has an emulated radio, a [`RadioFlood`] sends the requests through it, so they and
//! their replies use airtime. Elsewhere a [`RequestFlood`] has its own threads and sockets, so that it
//! loads the gateways without slowing the simulated fleet.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use qlease_core::radio::{
    Cookie, DATAGRAM_SIZE_MAX, GatewayMessage, LeaseQuery, Query, Request, RobotMessage, Selection,
};
use qlease_core::{Epoch, SiteId, WallTime, codec};
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunContext, RunTime, World};

use crate::evidence::FaultEvidence;
use crate::scenario::RobotBehaviour;

/// Each flooding robot has its own loopback address, counted from this one.
const FIRST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 160, 0, 1);

/// About a third of what one core can send on loopback.
const REQUESTS_PER_THREAD_S: u32 = 50_000;

/// A running flood. Dropping it stops the flood.
pub(crate) struct RequestFlood {
    is_stopped: Arc<AtomicBool>,
}

struct FloodSource {
    socket: UdpSocket,
    requests: RequestGenerator,
}

/// Creates the requests of one robot, for its site's gateways in turn.
struct RequestGenerator {
    request: Request,
    /// Each gateway's address and latest cookie.
    gateways: Vec<(SocketAddr, Cookie)>,
}

impl RequestFlood {
    /// Makes each of `robots` send `rate_per_s` requests a second, to its site's gateways in turn.
    pub(crate) fn start(
        context: &RunContext,
        robots: &[RobotIndex],
        rate_per_s: u32,
        evidence: &FaultEvidence,
    ) -> io::Result<Self> {
        let flood = Self {
            is_stopped: Arc::default(),
        };
        for robots in robots.chunks((REQUESTS_PER_THREAD_S / rate_per_s).max(1) as usize) {
            let sources = robots
                .iter()
                .map(|&robot| FloodSource::bind(context, robot))
                .collect::<io::Result<_>>()?;
            let (is_stopped, evidence) = (Arc::clone(&flood.is_stopped), evidence.clone());
            thread::spawn(move || {
                run_sources(
                    sources,
                    Duration::from_secs(1) / rate_per_s,
                    &is_stopped,
                    &evidence,
                )
            });
        }
        Ok(flood)
    }
}

impl Drop for RequestFlood {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

fn run_sources(
    mut sources: Vec<FloodSource>,
    interval: Duration,
    is_stopped: &AtomicBool,
    evidence: &FaultEvidence,
) {
    let mut next_round_at = Instant::now();
    while !is_stopped.load(Ordering::Relaxed) {
        let (mut request_count, mut reply_bytes) = (0, 0);
        for source in &mut sources {
            request_count += u64::from(source.send_request().is_ok());
            reply_bytes += source.receive_replies();
        }
        evidence.add_count(RobotBehaviour::FloodRequests.into(), request_count);
        evidence.add_count("flood_reply_bytes", reply_bytes);
        next_round_at += interval;
        thread::sleep(next_round_at.saturating_duration_since(Instant::now()));
    }
}

impl FloodSource {
    fn bind(context: &RunContext, robot: RobotIndex) -> io::Result<Self> {
        let socket = UdpSocket::bind((
            Ipv4Addr::from_bits(FIRST_SOURCE_ADDRESS.to_bits() + robot),
            0,
        ))?;
        socket.set_nonblocking(true)?;
        let mut requests = RequestGenerator::new(
            &context.world,
            &context
                .cluster
                .get_gateway_addresses(context.world.find_site(robot)),
            robot,
        );
        requests.request.epoch = context.cluster.get_trust_bundle().epoch;
        Ok(Self { socket, requests })
    }

    fn send_request(&mut self) -> io::Result<usize> {
        let (address, datagram) = self.requests.create_request();
        self.socket.send_to(&datagram, address)
    }

    /// Returns the number of bytes received.
    fn receive_replies(&mut self) -> u64 {
        let (mut buffer, mut byte_count) = ([0; DATAGRAM_SIZE_MAX], 0);
        while let Ok((length, source)) = self.socket.recv_from(&mut buffer) {
            byte_count += length as u64;
            self.requests.update_cookie(source, &buffer[..length]);
        }
        byte_count
    }
}

impl RequestGenerator {
    fn new(world: &World, gateways: &[SocketAddr], robot: RobotIndex) -> Self {
        // A robot that claims to hold nothing gets the largest reply.
        let query = LeaseQuery {
            robot: world.get_robot_id(robot),
            site_version: None,
            expiry: WallTime::ZERO,
            attestations: Vec::new(),
        };
        let request = Request {
            request_id: 0,
            cookie: Cookie::default(),
            site: SiteId::from_name(&world.get_scenario().sites[world.find_site(robot)].name),
            epoch: Epoch(0),
            query: Query::Lease(query),
            selection: Selection::All,
            fragment_size: Default::default(),
        };
        let gateways = gateways.iter().map(|&address| (address, Cookie::default()));
        Self {
            request,
            gateways: gateways.collect(),
        }
    }

    fn create_request(&mut self) -> (SocketAddr, Vec<u8>) {
        self.request.request_id = self.request.request_id.wrapping_add(1);
        let (address, cookie) =
            self.gateways[self.request.request_id as usize % self.gateways.len()];
        self.request.cookie = cookie;
        (
            address,
            codec::encode(&RobotMessage::Request(self.request.clone())),
        )
    }

    fn update_cookie(&mut self, source: SocketAddr, datagram: &[u8]) {
        if let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(datagram)
            && let Some((_, cookie)) = self
                .gateways
                .iter_mut()
                .find(|(address, _)| *address == source)
        {
            *cookie = reply.cookie;
        }
    }
}

/// The flood of one robot through its own radio.
pub(crate) struct RadioFlood {
    requests: RequestGenerator,
    /// From the next request to the end of the flood.
    period: Range<RunTime>,
    interval: Duration,
    evidence: FaultEvidence,
}

impl RadioFlood {
    /// Returns whether `robot` floods in this way instead of with a [`RequestFlood`].
    pub(crate) fn applies_to(world: &World, robot: RobotIndex) -> bool {
        let scenario = world.get_scenario();
        let site_name = &scenario.sites[world.find_site(robot)].name;
        scenario.virtual_time || scenario.network.get_radio(site_name).is_some()
    }

    pub(super) fn new(
        world: &World,
        gateways: &[SocketAddr],
        robot: RobotIndex,
        rate_per_s: u32,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        Self {
            requests: RequestGenerator::new(world, gateways, robot),
            interval: (Duration::from_secs(1) / rate_per_s).max(Duration::from_micros(1)),
            period,
            evidence,
        }
    }
}

impl RobotHook for RadioFlood {
    fn intercept_inbound(
        &mut self,
        _: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        _: &mut HookActions,
    ) -> bool {
        self.requests.update_cookie(source, datagram);
        true
    }

    fn intercept_outbound(
        &mut self,
        _: RunTime,
        _: SocketAddr,
        _: &[u8],
        _: &mut HookActions,
    ) -> bool {
        true
    }

    fn poll_timeout(&self) -> RunTime {
        if self.period.is_empty() {
            RunTime::MAX
        } else {
            self.period.start
        }
    }

    fn handle_timeout(&mut self, now: RunTime, core: &mut Robot, actions: &mut HookActions) {
        self.requests.request.epoch = core.get_trust_bundle().epoch;
        while self.poll_timeout() <= now {
            self.period.start = self.period.start + self.interval;
            actions.sends.push(self.requests.create_request());
            self.evidence
                .add_count(RobotBehaviour::FloodRequests.into(), 1);
        }
    }
}
