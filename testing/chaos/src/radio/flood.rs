//! Robots that request full leases at a high rate.
//!
//! The flood has its own threads and sockets, so that it does not slow the simulated fleet. It
//! bypasses the emulated radio: a flood that fills an access point is jamming, and this one tests the
//! gateways.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use qlease_core::radio::{
    Cookie, DATAGRAM_SIZE_MAX, GatewayMessage, LeaseQuery, Query, Request, RobotMessage, Selection,
};
use qlease_core::{SiteId, WallTime, codec};
use qlease_sim::{RobotIndex, RunContext};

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
        let site = context.world.find_site(robot);
        // A robot that claims to hold nothing gets the largest reply.
        let query = LeaseQuery {
            robot: context.world.get_robot_id(robot),
            site_version: None,
            expiry: WallTime::ZERO,
            attestations: Vec::new(),
        };
        let request = Request {
            request_id: 0,
            cookie: Cookie::default(),
            site: SiteId::from_name(&context.world.get_scenario().sites[site].name),
            epoch: context.cluster.get_trust_bundle().epoch,
            query: Query::Lease(query),
            selection: Selection::All,
        };
        let gateways = context
            .cluster
            .get_gateway_addresses(site)
            .into_iter()
            .map(|address| (address, Cookie::default()))
            .collect();
        Ok(Self {
            socket,
            request,
            gateways,
        })
    }

    fn send_request(&mut self) -> io::Result<usize> {
        self.request.request_id = self.request.request_id.wrapping_add(1);
        let (address, cookie) =
            self.gateways[self.request.request_id as usize % self.gateways.len()];
        self.socket.send_to(
            &codec::encode(&RobotMessage::Request(Request {
                cookie,
                ..self.request.clone()
            })),
            address,
        )
    }

    /// Keeps the cookies current, and returns the number of bytes received.
    fn receive_replies(&mut self) -> u64 {
        let (mut buffer, mut byte_count) = ([0; DATAGRAM_SIZE_MAX], 0);
        while let Ok((length, source)) = self.socket.recv_from(&mut buffer) {
            byte_count += length as u64;
            if let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(&buffer[..length])
                && let Some((_, cookie)) = self
                    .gateways
                    .iter_mut()
                    .find(|(address, _)| *address == source)
            {
                *cookie = reply.cookie;
            }
        }
        byte_count
    }
}
