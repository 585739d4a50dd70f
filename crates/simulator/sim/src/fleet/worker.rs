//! The event loop of one thread, which runs the robots of whole access points.

use std::io;
use std::net::UdpSocket;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use qlease_checker::History;

use super::FleetState;
use super::context::DatagramSink;
use super::cpu::read_thread_cpu_time;
use super::group::RobotGroup;
use super::hook::RobotHook;
use super::socket::{ReceiveBuffer, RobotSocket};
use crate::time::RunTime;
use crate::world::RobotIndex;

/// The longest wait for a datagram, which bounds the time to notice the stop flag.
const WAIT_MAX_MS: u128 = 50;
/// How often measurements are handed to the fleet.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(1);
/// A message of this size probably has fragments, and more datagrams behind it.
const FRAGMENT_BYTES_MIN: usize = 1000;
/// Messages read from one socket in one iteration, so that a flood starves no other robot.
const READ_COUNT_MAX: usize = 32;

pub(super) struct Worker {
    group: RobotGroup,
    /// By slot.
    sockets: Arc<[RobotSocket]>,
    /// Its slot in `epoll` follows those of `sockets`.
    multicast_socket: Option<RobotSocket>,
    epoll: Epoll,
    ready_sockets: Vec<EpollEvent>,
    receive_buffer: ReceiveBuffer,
    /// Counts the calls of [`Self::read_sockets`].
    read_round: u64,
    /// The `read_round` in which each slot's socket was last ready.
    last_ready_rounds: Vec<u64>,
}

impl Worker {
    pub(super) fn new(
        fleet: Arc<FleetState>,
        indexes: Range<RobotIndex>,
        sockets: impl Iterator<Item = UdpSocket>,
        create_hook: impl Fn(RobotIndex) -> Option<Box<dyn RobotHook>>,
    ) -> io::Result<Self> {
        let sockets = sockets.take(indexes.len()).map(RobotSocket::new);
        let sockets: Arc<[_]> = sockets.collect::<io::Result<_>>()?;
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        for (slot, socket) in (0..).zip(&*sockets) {
            epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, slot))?;
        }
        let multicast_socket = join_gateways_group(&fleet, &indexes)?;
        if let Some(socket) = &multicast_socket {
            epoll.add(
                socket,
                EpollEvent::new(EpollFlags::EPOLLIN, sockets.len() as u64),
            )?;
        }
        let senders = sockets.clone();
        let sink: DatagramSink = Box::new(move |slot, destination, payload| {
            senders[slot].send_datagram(destination, payload)
        });
        Ok(Self {
            group: RobotGroup::new(fleet, indexes, sink, create_hook),
            multicast_socket,
            epoll,
            ready_sockets: vec![EpollEvent::empty(); sockets.len() + 1],
            receive_buffer: ReceiveBuffer::default(),
            read_round: 0,
            last_ready_rounds: vec![0; sockets.len()],
            sockets,
        })
    }

    /// Runs the robots until the fleet stops, and returns their history.
    pub(super) fn run_robots(mut self) -> io::Result<History> {
        let fleet = self.group.context.fleet.clone();
        let iteration_period =
            Duration::from_secs_f64(fleet.world.get_scenario().fleet.iteration_ms / 1e3);
        let mut is_behind = false;
        let (mut next_publish_at, mut cpu_time_at_start) = (RunTime::ZERO, None);
        while !fleet.is_stopping.load(Ordering::Relaxed) {
            let start = fleet.clock.now();
            self.group.context.recorder.set_time(start);
            self.track_cpu_time(&mut cpu_time_at_start);
            while next_publish_at <= start {
                fleet.add_measurements(self.group.context.recorder.take_measurements());
                next_publish_at = next_publish_at + PUBLISH_INTERVAL;
            }
            // Frames go first, so that a datagram for a local robot is read while it is cached.
            self.group.deliver_frames(start);
            self.read_sockets(is_behind)?;
            self.group.fire_timers(start);
            let iteration_end = start + iteration_period;
            is_behind = fleet.clock.now() > iteration_end || self.group.poll_timeout() <= start;
            if !is_behind {
                self.wait_for_work(iteration_end)?;
            }
        }
        Ok(self.group.finish_run())
    }

    /// Sleeps until `earliest`, and then until a timer, a frame or a socket is ready.
    fn wait_for_work(&mut self, earliest: RunTime) -> io::Result<()> {
        let clock = self.group.context.clock;
        std::thread::sleep(earliest.duration_since(clock.now()));
        let next_event_at = self
            .group
            .poll_timeout()
            .min(self.group.poll_frame_arrival());
        let wait = next_event_at.duration_since(clock.now());
        if !wait.is_zero() {
            self.poll_sockets(wait.as_micros().div_ceil(1_000).min(WAIT_MAX_MS) as u8)?;
        }
        Ok(())
    }

    /// Fills `ready_sockets`, and returns their number.
    fn poll_sockets(&mut self, timeout_ms: u8) -> io::Result<usize> {
        match self.epoll.wait(&mut self.ready_sockets, timeout_ms) {
            Err(Errno::EINTR) => Ok(0),
            result => Ok(result?),
        }
    }

    /// Reads the thread's CPU clock when measurement begins and when it ends.
    fn track_cpu_time(&mut self, cpu_time_at_start: &mut Option<Duration>) {
        let recorder = &mut self.group.context.recorder;
        if recorder.is_measuring() {
            cpu_time_at_start.get_or_insert_with(read_thread_cpu_time);
        } else if let Some(start) = cpu_time_at_start.take() {
            recorder.measurements.generator.cpu_us +=
                (read_thread_cpu_time() - start).as_micros() as u64;
        }
    }

    /// Reads every ready socket. If the thread `is_behind`, it drains those that were also ready in the
    /// previous round: robots would otherwise retransmit what waits in them.
    fn read_sockets(&mut self, is_behind: bool) -> io::Result<()> {
        self.read_round += 1;
        for index in 0..self.poll_sockets(0)? {
            let slot = self.ready_sockets[index].data() as usize;
            if slot == self.sockets.len() {
                self.read_multicast_socket();
                continue;
            }
            let last_round = std::mem::replace(&mut self.last_ready_rounds[slot], self.read_round);
            self.read_socket(slot, is_behind && last_round + 1 == self.read_round);
        }
        Ok(())
    }

    fn read_multicast_socket(&mut self) {
        while let Some(socket) = &self.multicast_socket
            && let Some(message) = socket.receive_message(&mut self.receive_buffer)
        {
            let now = self.group.context.clock.now();
            for datagram in message.iter_datagrams() {
                self.group.receive_multicast(now, message.source, datagram);
            }
        }
    }

    /// Reads messages from a ready socket. After a small one the socket is probably empty, so it is
    /// read again only if `should_drain`.
    fn read_socket(&mut self, slot: usize, should_drain: bool) {
        for _ in 0..READ_COUNT_MAX {
            let Some(message) = self.sockets[slot].receive_message(&mut self.receive_buffer) else {
                break;
            };
            let now = self.group.context.clock.now();
            for datagram in message.iter_datagrams() {
                self.group
                    .receive_datagram(now, slot, message.source, datagram);
            }
            if message.bytes.len() < FRAGMENT_BYTES_MIN && !should_drain {
                break;
            }
        }
    }
}

/// Opens one socket for all of `robots`, if the scenario's gateways have a `multicast_group`.
fn join_gateways_group(
    fleet: &FleetState,
    robots: &Range<RobotIndex>,
) -> io::Result<Option<RobotSocket>> {
    let Some(value) = fleet.world.get_scenario().gateway.get("multicast_group") else {
        return Ok(None);
    };
    let group = value.clone().try_into().map_err(io::Error::other)?;
    let socket = qlease_agent::open_multicast_socket(group)?;
    for site in fleet.world.find_sites(robots) {
        for &gateway in &fleet.options.gateways[site] {
            qlease_agent::join_multicast_group(&socket, group, gateway)?;
        }
    }
    RobotSocket::new(socket).map(Some)
}
