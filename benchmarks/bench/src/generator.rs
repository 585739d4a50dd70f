//! A light request generator. Its robots count datagrams, but verify nothing and never retry.
//!
//! Each robot has its own source address in 127.0.0.0/8 and its own cookie, and renews in its own session, so
//! the gateway does the same work as for a real fleet. A request ID is the robot's index in its generator.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use anyhow::{Result, anyhow};
use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use qlease_clock::read_wall_time;
use qlease_config::UdpConfig;
use qlease_core::radio::{Cookie, GatewayMessage, LeaseQuery, Selection};
use qlease_core::session::{
    DeliveryItem, LeaseRequest, SessionReply, SessionRequest, Sync, SyncKind, TaggedProofSet,
    decode_unverified_reply,
};
use qlease_core::timing::RENEWAL_BUDGET;
use qlease_core::{DatagramType, Epoch, GrantIndex, Timing, WallTime};
use qlease_gateway::runtime::{BatchSocket, bind_sockets};

use crate::key_proofs::{create_proof_set, iter_delays};
use crate::measurement::Measurement;
use crate::session::RobotSession;

/// The position of the request ID in a fragment.
pub const REQUEST_ID_RANGE: std::ops::Range<usize> = 2..6;

/// Finds the position of `request_id` in a sync or a delivery.
pub fn locate_request_id(datagram: &[u8], request_id: u32) -> Option<usize> {
    datagram
        .windows(4)
        .position(|bytes| bytes == request_id.to_le_bytes())
}

/// Marks the request ID of a sync between two renewals.
const INTERMEDIATE_FLAG: u32 = 1 << 31;

/// The neighbours whose grants each renewal names, as in the reference workload.
const CONTACT_COUNT: u32 = 10;

/// The source address of each generator's robot 0.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);

/// The most robots of one generator, which keeps their addresses in 127.0.0.0/8.
const ROBOT_COUNT_MAX: u32 = 1 << 23;

/// The outstanding requests of one generator in a closed loop: two of the server's batches.
const WINDOW_SIZE: usize = 64;

/// A server, and the request that robots send to it.
#[derive(Clone)]
pub struct Target {
    pub address: SocketAddr,
    /// The query, except for its robot ID.
    pub query: LeaseQuery,
    pub sessions: Arc<[RobotSession]>,
    /// Whether every third robot omits what it holds, and so downloads a whole lease.
    pub is_mixed: bool,
    /// Whether robots in an open loop also send key proofs to each other.
    pub has_key_proofs: bool,
}

impl Target {
    pub fn encode_request(
        &self,
        request_id: u32,
        cookie: Cookie,
        robot_number: usize,
        proofs: Option<TaggedProofSet>,
    ) -> Vec<u8> {
        let is_renewal = request_id & INTERMEDIATE_FLAG == 0;
        let holds_lease = !(is_renewal && self.is_mixed && request_id.is_multiple_of(3));
        let lease = LeaseRequest {
            request_id,
            epoch: Epoch(0),
            expiry: self.query.expiry,
            attestations: if holds_lease {
                self.query.attestations.clone()
            } else {
                Vec::new()
            },
            selection: if is_renewal {
                Selection::All
            } else {
                Selection::Nothing
            },
            contact_grants: (0..CONTACT_COUNT).map(GrantIndex).collect(),
        };
        let sync = Sync {
            kind: SyncKind::Scheduled,
            site_version: self
                .query
                .site_version
                .filter(|_| holds_lease)
                .unwrap_or_default(),
            lease: Some(lease),
            proofs,
            ..Sync::default()
        };
        self.sessions[robot_number].encode_request(cookie, &SessionRequest::Sync(sync))
    }
}

#[derive(Clone, Copy)]
pub enum Pacing {
    /// A request follows each reply, which saturates the server.
    ClosedLoop,
    /// Each robot renews at the default interval, whatever the server does. It also sends the sync between
    /// two renewals, and with every fourth renewal the empty one that its other gateway would get.
    OpenLoop,
}

/// The robots of one thread, which share one socket.
pub struct Generator {
    socket: UdpSocket,
    /// Distinguishes this generator's robot IDs from those of the others.
    first_robot_number: usize,
    robots: Vec<RobotState>,
    /// The indexes of the robots that may have an outstanding request, oldest first.
    outstanding: VecDeque<usize>,
    measurement: Measurement,
    /// The key proofs, from a period after their due time to their delivery.
    pub proof_measurement: Measurement,
}

#[derive(Clone, Copy, Default)]
struct RobotState {
    cookie: Cookie,
    due_time: Option<WallTime>,
    fragment_count: u8,
}

/// Runs each generator on its own thread against `targets` in rotation, and merges the results.
pub fn run_generators(
    generators: &mut [Generator],
    targets: &[Target],
    run: impl Fn(&mut Generator, &Target) -> Result<Measurement> + std::marker::Sync,
) -> Result<Measurement> {
    let barrier = Barrier::new(generators.len());
    std::thread::scope(|scope| {
        let spawn_thread = |(generator, target)| {
            let (barrier, run) = (&barrier, &run);
            scope.spawn(move || {
                barrier.wait();
                run(generator, target)
            })
        };
        let threads: Vec<_> = generators
            .iter_mut()
            .zip(targets.iter().cycle())
            .map(spawn_thread)
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().map_err(|_| anyhow!("a generator panicked"))?)
            .sum()
    })
}

/// Creates generators with at least `robot_count` robots in total, whose first requests obtain their
/// cookies and give the gateway their addresses.
pub fn create_generators(
    generator_count: u32,
    robot_count: u32,
    targets: &[Target],
) -> Result<Vec<Generator>> {
    let share = robot_count.div_ceil(generator_count);
    anyhow::ensure!(
        (1..=ROBOT_COUNT_MAX).contains(&share),
        "{share} robots for each generator, expected 1 to {ROBOT_COUNT_MAX}"
    );
    let create_generator =
        |index| Generator::new(index / targets.len() * share as usize, share as usize);
    let mut generators = (0..generator_count as usize)
        .map(create_generator)
        .collect::<Result<Vec<_>>>()?;
    run_generators(&mut generators, targets, |generator, target| {
        generator.send_requests(
            target,
            Pacing::ClosedLoop,
            WallTime::MAX,
            2 * share as usize,
        )
    })?;
    Ok(generators)
}

impl Generator {
    fn new(first_robot_number: usize, robot_count: usize) -> Result<Self> {
        let socket = bind_sockets((Ipv4Addr::UNSPECIFIED, 0).into(), 1)?.remove(0);
        socket2::SockRef::from(&socket).bind_device(Some(b"lo"))?;
        Ok(Self {
            socket,
            first_robot_number,
            robots: vec![RobotState::default(); robot_count],
            outstanding: VecDeque::new(),
            measurement: Measurement::default(),
            proof_measurement: Measurement::default(),
        })
    }

    pub fn generate_load(
        &mut self,
        target: &Target,
        pacing: Pacing,
        duration: Duration,
    ) -> Result<Measurement> {
        self.send_requests(target, pacing, read_wall_time() + duration, usize::MAX)
    }

    /// Sends the requests that are due before `end`, at most `count_max`, and waits for the replies.
    fn send_requests(
        &mut self,
        target: &Target,
        pacing: Pacing,
        end: WallTime,
        count_max: usize,
    ) -> Result<Measurement> {
        let (start, interval_us) = (
            read_wall_time(),
            Timing::default().get_renewal_interval().as_micros() as usize,
        );
        let mut receiver = BatchSocket::new(self.socket.try_clone()?, &UdpConfig::default());
        let mut sent_count = 0;
        loop {
            let now = read_wall_time();
            while self
                .outstanding
                .pop_front_if(|index| {
                    self.robots[*index]
                        .due_time
                        .is_none_or(|due_time| due_time + RENEWAL_BUDGET < now)
                })
                .is_some()
            {}
            for _ in 0..WINDOW_SIZE {
                let due_time = match pacing {
                    Pacing::OpenLoop => {
                        start
                            + Duration::from_micros(
                                (sent_count * interval_us / self.robots.len()) as u64,
                            )
                    }
                    Pacing::ClosedLoop if self.outstanding.len() < WINDOW_SIZE => now,
                    Pacing::ClosedLoop => break,
                };
                let is_finished = due_time >= end || sent_count == count_max;
                if is_finished && self.outstanding.is_empty() {
                    return Ok(std::mem::take(&mut self.measurement));
                }
                if is_finished || due_time > now {
                    break;
                }
                let (round, index) = (
                    sent_count / self.robots.len(),
                    sent_count % self.robots.len(),
                );
                self.send_request(target, index, due_time)?;
                if matches!(pacing, Pacing::OpenLoop) {
                    let other_index = (index + self.robots.len() / 2) % self.robots.len();
                    self.send_sync(target, other_index, INTERMEDIATE_FLAG, due_time)?;
                    if (round + index).is_multiple_of(4) {
                        let session = &target.sessions[self.first_robot_number + index];
                        let request = SessionRequest::Sync(Sync::default());
                        self.send_datagram(
                            target,
                            index,
                            &session.encode_request(self.robots[index].cookie, &request),
                        )?;
                    }
                }
                sent_count += 1;
            }
            while self.receive_replies(&mut receiver)? {}
        }
    }

    fn send_request(&mut self, target: &Target, index: usize, due_time: WallTime) -> Result<()> {
        let robot = &mut self.robots[index];
        (robot.due_time, robot.fragment_count) = (Some(due_time), 0);
        self.outstanding.push_back(index);
        self.measurement.due_count += 1;
        self.send_sync(target, index, 0, due_time)
    }

    fn send_sync(
        &mut self,
        target: &Target,
        index: usize,
        flags: u32,
        due_time: WallTime,
    ) -> Result<()> {
        let robot_number = self.first_robot_number + index;
        let sessions = &target.sessions[self.first_robot_number..][..self.robots.len()];
        let proofs = target
            .has_key_proofs
            .then(|| create_proof_set(sessions, index, due_time));
        self.proof_measurement.due_count += u64::from(target.has_key_proofs);
        let datagram = target.encode_request(
            index as u32 | flags,
            self.robots[index].cookie,
            robot_number,
            proofs,
        );
        self.send_datagram(target, index, &datagram)
    }

    fn send_datagram(&self, target: &Target, index: usize, datagram: &[u8]) -> Result<()> {
        let source = in_addr {
            s_addr: (FIRST_SOURCE.to_bits() + index as u32).to_be(),
        };
        let packet_info = in_pktinfo {
            ipi_ifindex: 0,
            ipi_spec_dst: source,
            ipi_addr: source,
        };
        let (descriptor, destination) = (
            self.socket.as_raw_fd(),
            SockaddrStorage::from(target.address),
        );
        sendmsg(
            descriptor,
            &[IoSlice::new(datagram)],
            &[ControlMessage::Ipv4PacketInfo(&packet_info)],
            MsgFlags::empty(),
            Some(&destination),
        )?;
        Ok(())
    }

    /// Processes one batch, and returns whether it had any datagram.
    fn receive_replies(&mut self, receiver: &mut BatchSocket) -> Result<bool> {
        let initial_count = self.measurement.datagram_count;
        let datagrams = receiver.receive_batch()?;
        let now = read_wall_time();
        for (_, datagram) in datagrams {
            self.measurement.datagram_count += 1;
            let (request_id, message) = match DatagramType::read(datagram) {
                Some(DatagramType::SessionReply) => {
                    let SessionReply::Delivery(mut delivery) = decode_unverified_reply(datagram)?
                    else {
                        continue;
                    };
                    iter_delays(&delivery, now)
                        .for_each(|delay| self.proof_measurement.record_latency(delay));
                    match delivery.items.pop() {
                        Some(DeliveryItem::Summary(summary)) => {
                            (summary.request_id, Some(GatewayMessage::Summary(summary)))
                        }
                        Some(DeliveryItem::Refusal(refusal)) => {
                            (refusal.request_id, Some(GatewayMessage::Refusal(refusal)))
                        }
                        _ => continue,
                    }
                }
                // Decoding a fragment would copy its payload.
                Some(DatagramType::Fragment) => (
                    u32::from_le_bytes(datagram[REQUEST_ID_RANGE].try_into()?),
                    None,
                ),
                _ => {
                    let message = GatewayMessage::decode(datagram)?;
                    (message.get_request_id(), Some(message))
                }
            };
            let Some(robot) = self.robots.get_mut(request_id as usize) else {
                continue;
            };
            match message {
                None | Some(GatewayMessage::Fragment(_)) => {
                    robot.fragment_count = robot.fragment_count.saturating_add(1)
                }
                Some(GatewayMessage::Summary(summary)) => {
                    if let Some(due_time) = robot
                        .due_time
                        .take()
                        .filter(|_| robot.fragment_count == summary.fragment_count)
                    {
                        let issue_time = summary.expiry - Timing::default().get_lease_duration();
                        self.measurement.record_latency(
                            now.saturating_duration_since(due_time.min(issue_time)),
                        );
                    }
                }
                Some(GatewayMessage::Cookie(reply)) => {
                    robot.cookie = reply.cookie;
                    robot.due_time.take_if(|_| !reply.is_request_served);
                }
                Some(_) => robot.due_time = None,
            }
        }
        Ok(self.measurement.datagram_count > initial_count)
    }
}
