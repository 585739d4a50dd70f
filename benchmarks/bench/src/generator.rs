//! A light request generator. Its robots count datagrams, but verify nothing and never retry.
//!
//! Each robot has its own source address in 127.0.0.0/8, and its own cookie and session at each gateway, so
//! the gateways do the same work as for a real fleet.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::IoSlice;
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Barrier;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use nix::sys::socket::{MsgFlags, SockaddrStorage, sendmsg};
use qlease_clock::read_wall_time;
use qlease_config::UdpConfig;
use qlease_core::radio::{Cookie, GatewayMessage};
use qlease_core::session::{
    DeliveredProof, DeliveryItem, PeerName, ProofItem, ProofKind, ProofStamp, SYNC_PERIOD_MAX,
    SessionReply, SessionRequest, Sync, SyncKind, decode_unverified_reply,
};
use qlease_core::timing::RENEWAL_BUDGET;
use qlease_core::{DatagramType, Timing, WallTime};
use qlease_gateway::runtime::{BatchSocket, bind_sockets};
use qlease_net::packet_info::PacketInfo;

use crate::measurement::Measurement;
use crate::traffic::{
    CONTACT_REPORT_SYNC_COUNT, IDLE_SYNC_COUNT, RENEWAL_REQUEST_ID, STATUS_SYNC_COUNT, Target,
    compute_stamp_age, create_contact_report, create_proof, create_stamp, create_status_report,
};

/// The source address of each site's robot 0.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);

/// The most robots of one site, which keeps their addresses in 127.0.0.0/8.
const ROBOT_COUNT_MAX: usize = 1 << 23;

/// The outstanding requests of one generator in a closed loop: two of the server's batches.
const WINDOW_SIZE: usize = 64;

/// The most gateways of a site.
const SERVER_COUNT_MAX: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pacing {
    /// A renewal follows each reply, which saturates the server.
    ClosedLoop,
    /// Each robot sends all that a full robot would, whatever the server does.
    OpenLoop,
}

/// The robots of one thread, which share one socket.
pub struct Generator {
    socket: UdpSocket,
    first_robot: usize,
    robots: Vec<RobotState>,
    /// The indexes of the robots that may have an outstanding renewal, oldest first.
    outstanding: VecDeque<usize>,
    measurement: Measurement,
    /// The key proofs. A refresh counts from one period after its due time, and an answer from the due
    /// time of its request. One generator can send a proof and another receive it.
    pub proof_measurement: Measurement,
    /// Later proofs would still wait for their recipient's sync at the end of the run.
    proof_end: WallTime,
}

#[derive(Clone, Copy, Default)]
struct RobotState {
    cookies: [Cookie; SERVER_COUNT_MAX],
    due_time: Option<WallTime>,
    fragment_count: u8,
    set_sequence: u32,
    /// Digests of the latest delivered proofs, because a reply can repeat those of a push.
    recent_proofs: [[u32; 32]; 2],
    proof_count: usize,
}

impl RobotState {
    /// Records a delivered proof, and returns whether it is new.
    fn record_proof(&mut self, peer: &PeerName, stamp: ProofStamp, kind: ProofKind) -> bool {
        let digest = BuildHasherDefault::<DefaultHasher>::default().hash_one((
            peer,
            stamp.nonce,
            kind as u8,
        )) as u32;
        let recent = self.recent_proofs.as_flattened_mut();
        let is_new = !recent.contains(&digest);
        recent[self.proof_count % recent.len()] = digest;
        self.proof_count += 1;
        is_new
    }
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

/// Creates `generator_count` generators for each of `targets`, whose equal `robot_count` must be a multiple of
/// that. Their first requests obtain their cookies and give the gateways their addresses.
pub fn create_generators(generator_count: usize, targets: &[Target]) -> Result<Vec<Generator>> {
    let robot_count = targets[0].robot_count;
    ensure!(
        (2..=ROBOT_COUNT_MAX).contains(&robot_count),
        "{robot_count} robots for each site, expected 2 to {ROBOT_COUNT_MAX}"
    );
    let share = robot_count / generator_count;
    let mut generators = (0..generator_count * targets.len())
        .map(|index| Generator::new(index / targets.len() * share, share))
        .collect::<Result<Vec<_>>>()?;
    run_generators(&mut generators, targets, |generator, target| {
        generator.send_requests(target, Pacing::ClosedLoop, WallTime::MAX, 2 * share)
    })?;
    Ok(generators)
}

impl Generator {
    fn new(first_robot: usize, robot_count: usize) -> Result<Self> {
        let socket = bind_sockets((Ipv4Addr::UNSPECIFIED, 0).into(), 1)?.remove(0);
        socket2::SockRef::from(&socket).bind_device(Some(b"lo"))?;
        Ok(Self {
            socket,
            first_robot,
            robots: vec![RobotState::default(); robot_count],
            outstanding: VecDeque::new(),
            measurement: Measurement::default(),
            proof_measurement: Measurement::default(),
            proof_end: WallTime::ZERO,
        })
    }

    pub fn generate_load(
        &mut self,
        target: &Target,
        pacing: Pacing,
        duration: Duration,
    ) -> Result<Measurement> {
        let end = read_wall_time() + duration;
        self.proof_end = end - SYNC_PERIOD_MAX - RENEWAL_BUDGET;
        self.send_requests(target, pacing, end, usize::MAX)
    }

    /// Sends the scheduled syncs that are due before `end`, at most `count_max`, and waits for the renewals.
    fn send_requests(
        &mut self,
        target: &Target,
        pacing: Pacing,
        end: WallTime,
        count_max: usize,
    ) -> Result<Measurement> {
        let (start, robot_count) = (read_wall_time(), self.robots.len());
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
                        start + SYNC_PERIOD_MAX.mul_f64(sent_count as f64 / robot_count as f64)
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
                let (round, index) = (sent_count / robot_count, sent_count % robot_count);
                // Robots with each primary, with and without downloads, are in every phase.
                let sync_number = round + index / (3 * target.servers.len());
                let is_renewal = pacing == Pacing::ClosedLoop || sync_number.is_multiple_of(2);
                let has_report = sync_number.is_multiple_of(STATUS_SYNC_COUNT);
                self.send_scheduled_sync(target, index, due_time, is_renewal, has_report)?;
                match pacing {
                    Pacing::OpenLoop => {
                        self.send_other_datagrams(target, index, due_time, sync_number)?
                    }
                    Pacing::ClosedLoop => self.send_idle_syncs(target, index)?,
                }
                sent_count += 1;
            }
            while self.receive_replies(target, &mut receiver)? {}
        }
    }

    fn send_scheduled_sync(
        &mut self,
        target: &Target,
        index: usize,
        due_time: WallTime,
        is_renewal: bool,
        has_report: bool,
    ) -> Result<()> {
        let robot = self.first_robot + index;
        if is_renewal {
            let state = &mut self.robots[index];
            (state.due_time, state.fragment_count) = (Some(due_time), 0);
            self.outstanding.push_back(index);
            self.measurement.due_count += 1;
        }
        let mut sync = target.create_scheduled_sync(robot, is_renewal, due_time);
        sync.report = has_report.then(create_status_report);
        let proofs = target
            .contacts
            .map(|_| target.create_refreshes(robot, due_time))
            .unwrap_or_default();
        let stamp = self.count_proofs(due_time, proofs.len());
        self.send_sync(target, index, sync, stamp, proofs)
    }

    /// Sends what accompanies the scheduled sync with `sync_number`.
    fn send_other_datagrams(
        &mut self,
        target: &Target,
        index: usize,
        due_time: WallTime,
        sync_number: usize,
    ) -> Result<()> {
        // Another robot sends it, whose session is not in the gateway's CPU cache.
        let index = (index + self.robots.len() / 2) % self.robots.len();
        let robot = self.first_robot + index;
        if sync_number.is_multiple_of(IDLE_SYNC_COUNT) {
            self.send_idle_syncs(target, index)?;
            // A lone gateway gets the one that its partner's robots would send.
            if target.servers.len() == 1 {
                self.send_datagram(
                    target,
                    index,
                    0,
                    &SessionRequest::Sync(
                        target.create_sync(self.first_robot + index, SyncKind::Extra),
                    ),
                )?;
            }
        }
        let Some(contacts) = target.contacts else {
            return Ok(());
        };
        for number in 0..contacts.count_requests(sync_number) {
            let request =
                target.create_request(robot, due_time.0 as usize % 1_000_000_007 + number);
            let stamp = self.count_proofs(due_time, 1);
            self.send_sync(
                target,
                index,
                target.create_sync(self.first_robot + index, SyncKind::Extra),
                stamp,
                vec![request],
            )?;
        }
        if sync_number.is_multiple_of(CONTACT_REPORT_SYNC_COUNT) {
            let request = SessionRequest::Contacts(create_contact_report(robot, due_time));
            (0..target.servers.len())
                .try_for_each(|server| self.send_datagram(target, index, server, &request))?;
        }
        Ok(())
    }

    /// Keeps the sessions with the gateways other than the primary.
    fn send_idle_syncs(&self, target: &Target, index: usize) -> Result<()> {
        let primary = target.get_primary(self.first_robot + index);
        let request =
            SessionRequest::Sync(target.create_sync(self.first_robot + index, SyncKind::Extra));
        let mut servers = (0..target.servers.len()).filter(|&server| server != primary);
        servers.try_for_each(|server| self.send_datagram(target, index, server, &request))
    }

    /// Returns the stamp for `proof_count` proofs, and counts them if they are measured.
    fn count_proofs(&mut self, due_time: WallTime, proof_count: usize) -> ProofStamp {
        let is_measured = due_time < self.proof_end;
        self.proof_measurement.due_count += proof_count as u64 * u64::from(is_measured);
        create_stamp(due_time, is_measured)
    }

    fn send_sync(
        &mut self,
        target: &Target,
        index: usize,
        mut sync: Sync,
        stamp: ProofStamp,
        proofs: Vec<ProofItem>,
    ) -> Result<()> {
        let robot = self.first_robot + index;
        if !proofs.is_empty() {
            let (sequence, time_ms) = (
                &mut self.robots[index].set_sequence,
                (read_wall_time().0 / 1000) as u32,
            );
            *sequence = time_ms.max(sequence.wrapping_add(1));
            sync.proofs = Some(target.create_proof_set(robot, *sequence, stamp, proofs));
        }
        self.send_datagram(
            target,
            index,
            target.get_primary(robot),
            &SessionRequest::Sync(sync),
        )
    }

    fn send_datagram(
        &self,
        target: &Target,
        index: usize,
        server_index: usize,
        request: &SessionRequest,
    ) -> Result<()> {
        let (robot, server) = (self.first_robot + index, &target.servers[server_index]);
        let datagram = server.sessions[robot]
            .encode_request(self.robots[index].cookies[server_index], request);
        let source =
            PacketInfo::new(Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + robot as u32).into());
        sendmsg(
            self.socket.as_raw_fd(),
            &[IoSlice::new(&datagram)],
            &[source.as_control_message()],
            MsgFlags::empty(),
            Some(&SockaddrStorage::from(server.address)),
        )?;
        Ok(())
    }

    /// Processes one batch, and returns whether it had any datagram.
    fn receive_replies(&mut self, target: &Target, receiver: &mut BatchSocket) -> Result<bool> {
        let initial_count = self.measurement.datagram_count;
        receiver.receive_batch()?;
        let now = read_wall_time();
        for (address, datagram) in receiver.iter_batch() {
            self.measurement.datagram_count += 1;
            let Some(IpAddr::V4(ip)) = address.local_ip else {
                continue;
            };
            let index = (ip.to_bits().wrapping_sub(FIRST_SOURCE.to_bits()) as usize)
                .wrapping_sub(self.first_robot);
            let Some(robot) = self.robots.get_mut(index) else {
                continue;
            };
            match DatagramType::read(datagram) {
                Some(DatagramType::SessionReply) => {
                    if let SessionReply::Delivery(delivery) = decode_unverified_reply(datagram)? {
                        delivery
                            .items
                            .into_iter()
                            .try_for_each(|item| self.handle_item(target, index, now, item))?;
                    }
                }
                Some(DatagramType::Fragment) => {
                    robot.fragment_count = robot.fragment_count.saturating_add(1)
                }
                _ => {
                    let mut servers = target.servers.iter();
                    if let GatewayMessage::Cookie(reply) = GatewayMessage::decode(datagram)?
                        && let Some(server) =
                            servers.position(|server| server.address == address.remote)
                    {
                        robot.cookies[server] = reply.cookie;
                        robot.due_time.take_if(|_| !reply.is_request_served);
                    }
                }
            }
        }
        Ok(self.measurement.datagram_count > initial_count)
    }

    fn handle_item(
        &mut self,
        target: &Target,
        index: usize,
        now: WallTime,
        item: DeliveryItem,
    ) -> Result<()> {
        let robot = &mut self.robots[index];
        match item {
            DeliveryItem::Summary(summary) if summary.request_id == RENEWAL_REQUEST_ID => {
                if let Some(due_time) = robot.due_time.take()
                    && robot
                        .fragment_count
                        .saturating_add((!summary.last_fragment.is_empty()).into())
                        == summary.fragment_count
                {
                    let issue_time = summary.expiry - Timing::default().get_lease_duration();
                    self.measurement
                        .record_latency(now.saturating_duration_since(due_time.min(issue_time)));
                }
            }
            DeliveryItem::Refusal(refusal) if refusal.request_id == RENEWAL_REQUEST_ID => {
                robot.due_time = None
            }
            DeliveryItem::Proof(DeliveredProof {
                peer, stamp, proof, ..
            }) => {
                if proof.kind == ProofKind::Request {
                    let answers = vec![create_proof(peer, ProofKind::Answer)];
                    self.send_sync(
                        target,
                        index,
                        target.create_sync(self.first_robot + index, SyncKind::Extra),
                        stamp,
                        answers,
                    )?;
                } else if let Some(age) = compute_stamp_age(stamp, now)
                    && robot.record_proof(&peer, stamp, proof.kind)
                {
                    let allowance = SYNC_PERIOD_MAX * u32::from(proof.kind == ProofKind::Refresh);
                    self.proof_measurement
                        .record_latency(age.saturating_sub(allowance));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
