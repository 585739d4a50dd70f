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
use qlease_core::WallTime;

use super::FleetState;
use super::context::WorkerContext;
use super::cpu::read_thread_cpu_time;
use super::hook::RobotHook;
use super::link::{Direction, Frame, Link, Reach};
use super::partition::find_access_point_start;
use super::prefetch::prefetch_value;
use super::robot::SimulatedRobot;
use super::socket::{ReceiveBuffer, RobotSocket};
use super::timers::TimerQueue;
use crate::time::RunTime;
use crate::world::RobotIndex;

/// The longest wait for a datagram, which bounds the time to notice the stop flag.
const WAIT_MAX_MS: u128 = 50;
/// Timers start new exchanges, and datagrams finish them. An overloaded thread reads its sockets
/// after this much timer work, so that robots run late instead of timing out and retransmitting.
const TIMER_BATCH_MAX: Duration = Duration::from_millis(2);
/// Renewal timers in one iteration. Their certificates take about 15 ms to verify, so the replies are
/// handled within the shortest reply timeout.
const RENEWAL_BATCH_SIZE: usize = 48;
/// How often measurements are handed to the fleet.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(1);
/// A message of this size probably has fragments, and more datagrams behind it.
const FRAGMENT_BYTES_MIN: usize = 1000;
/// Messages read from one socket in one iteration, so that a flood starves no other robot.
const READ_COUNT_MAX: usize = 32;

/// A robot's socket and hook, before it has a worker.
pub(super) type RobotParts = (UdpSocket, Option<Box<dyn RobotHook>>);

pub(super) struct Worker {
    context: WorkerContext,
    robots: Vec<SimulatedRobot>,
    /// By slot, like `robots`. They are separate so that socket calls load no robot's memory.
    links: Vec<Link>,
    timers: RobotTimers,
    epoll: Epoll,
    ready_sockets: Vec<EpollEvent>,
    receive_buffer: ReceiveBuffer,
    /// Counts the calls of [`Self::read_sockets`].
    read_round: u64,
    /// The `read_round` in which each slot's socket was last ready.
    last_ready_rounds: Vec<u64>,
    /// Empty between iterations, and kept for its capacity.
    due_frames: Vec<Frame>,
}

struct RobotTimers {
    all: TimerQueue,
    /// The subset that concerns gateways. A thread that is behind would otherwise make a robot wait
    /// for other robots' checks before it requests a lost fragment.
    renewals: TimerQueue,
}

impl RobotTimers {
    fn set_timeouts(&mut self, slot: usize, robot: &mut SimulatedRobot, earliest: RunTime) {
        self.all
            .set_timeout(slot, robot.poll_timeout().max(earliest));
        self.renewals
            .set_timeout(slot, robot.poll_renewal_timeout().max(earliest));
    }
}

impl Worker {
    pub(super) fn new(
        fleet: Arc<FleetState>,
        indexes: Range<RobotIndex>,
        parts: impl Iterator<Item = RobotParts>,
    ) -> io::Result<Self> {
        let world = fleet.world.clone();
        let scenario = world.get_scenario();
        let mut context = WorkerContext::new(fleet, &indexes);
        let mut links = Vec::with_capacity(indexes.len());
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let (mut robots, mut access_point) = (Vec::with_capacity(indexes.len()), None);
        for (index, (socket, hook)) in indexes.zip(parts) {
            let (slot, site) = (robots.len(), world.find_site(index));
            if find_access_point_start(&world, index) == index {
                let config = scenario.network.get_radio(&scenario.sites[site].name);
                access_point = config.map(|config| context.radio.add_access_point(config));
            }
            let socket = RobotSocket::new(socket)?;
            epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, slot as u64))?;
            let station = access_point.map(|access_point| context.radio.add_station(access_point));
            links.push(Link {
                socket,
                slot,
                site,
                station,
                reach: Reach::Nobody,
            });
            robots.push(SimulatedRobot::new(&context, index, hook));
        }
        Ok(Self {
            context,
            epoll,
            links,
            timers: RobotTimers {
                all: TimerQueue::new(robots.len()),
                renewals: TimerQueue::new(robots.len()),
            },
            ready_sockets: vec![EpollEvent::empty(); robots.len().max(1)],
            receive_buffer: ReceiveBuffer::default(),
            read_round: 0,
            last_ready_rounds: vec![0; robots.len()],
            due_frames: Vec::new(),
            robots,
        })
    }

    /// Runs the robots until the fleet stops, and returns their history.
    pub(super) fn run_robots(mut self) -> io::Result<History> {
        let fleet = self.context.fleet.clone();
        let iteration_period =
            Duration::from_secs_f64(fleet.world.get_scenario().fleet.iteration_ms / 1e3);
        let mut is_behind = false;
        let (mut next_publish_at, mut cpu_time_at_start) = (RunTime::ZERO, None);
        (0..self.robots.len()).for_each(|slot| self.arm_timer(slot, RunTime::MIN));
        while !fleet.is_stopping.load(Ordering::Relaxed) {
            let start = fleet.clock.now();
            self.context.recorder.set_time(start);
            self.track_cpu_time(&mut cpu_time_at_start);
            while next_publish_at <= start {
                fleet.add_measurements(self.context.recorder.take_measurements());
                next_publish_at = next_publish_at + PUBLISH_INTERVAL;
            }
            // Frames go first, so that a datagram for a local robot is read while it is cached.
            self.deliver_frames(start);
            self.read_sockets(is_behind)?;
            self.fire_timers(start);
            let iteration_end = start + iteration_period;
            is_behind =
                fleet.clock.now() > iteration_end || self.timers.all.poll_timeout() <= start;
            if !is_behind {
                self.wait_for_work(iteration_end)?;
            }
        }
        let WorkerContext {
            mut recorder,
            history,
            radio,
            ..
        } = self.context;
        recorder.measurements.radio_queue_drop_count = radio.get_queue_drop_count();
        fleet.add_measurements(recorder.take_measurements());
        Ok(history.finish())
    }

    /// Sleeps until `earliest`, and then until a timer, a frame or a socket is ready.
    fn wait_for_work(&mut self, earliest: RunTime) -> io::Result<()> {
        let clock = self.context.fleet.clock;
        std::thread::sleep(earliest.duration_since(clock.now()));
        let next_frame = self.context.radio.poll_timeout();
        let next_frame = clock.to_run_time(next_frame.map_or(WallTime::MAX, WallTime));
        let wait = self
            .timers
            .all
            .poll_timeout()
            .min(next_frame)
            .duration_since(clock.now());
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
        let recorder = &mut self.context.recorder;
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
            let last_round = std::mem::replace(&mut self.last_ready_rounds[slot], self.read_round);
            self.read_socket(slot, is_behind && last_round + 1 == self.read_round);
        }
        Ok(())
    }

    /// Reads messages from a ready socket. After a small one the socket is probably empty, so it is
    /// read again only if `should_drain`.
    fn read_socket(&mut self, slot: usize, should_drain: bool) {
        let (link, context) = (&self.links[slot], &mut self.context);
        for _ in 0..READ_COUNT_MAX {
            let Some(message) = link.socket.receive_message(&mut self.receive_buffer) else {
                break;
            };
            let (now, source) = (context.fleet.clock.now(), message.source);
            for datagram in message.iter_datagrams() {
                if let Some(datagram) =
                    link.start_hop(context, now, Direction::Inbound, source, datagram)
                {
                    let robot = &mut self.robots[slot];
                    robot.handle_datagram(context, link, now, source, datagram);
                    self.timers.set_timeouts(slot, robot, RunTime::MIN);
                }
            }
            if message.bytes.len() < FRAGMENT_BYTES_MIN && !should_drain {
                break;
            }
        }
    }

    /// Delivers the frames that have arrived by `until`, in order for each robot.
    fn deliver_frames(&mut self, until: RunTime) {
        let until_us = self.context.to_unix_us(until);
        let mut due_frames = std::mem::take(&mut self.due_frames);
        due_frames.extend(std::iter::from_fn(|| {
            self.context.radio.poll_frame(until_us)
        }));
        // Consecutive system calls, and consecutive frames of one robot, find their memory cached.
        due_frames.sort_by_key(|frame| (frame.direction, frame.slot));
        for (index, frame) in due_frames.iter().enumerate() {
            if let Some(next) = due_frames.get(index + 1)
                && next.direction == Direction::Inbound
                && next.slot != frame.slot
            {
                prefetch_value(&self.robots[next.slot]);
            }
            let (link, context) = (&self.links[frame.slot], &mut self.context);
            match frame.direction {
                Direction::Outbound => link.write_socket(context, frame.remote, &frame.payload),
                Direction::Inbound => {
                    let (robot, now) = (&mut self.robots[frame.slot], context.fleet.clock.now());
                    robot.handle_datagram(context, link, now, frame.remote, &frame.payload);
                    self.arm_timer(frame.slot, RunTime::MIN);
                }
            }
        }
        due_frames.clear();
        self.due_frames = due_frames;
    }

    /// Fires one batch of the timers that are due by `until`: renewals first, then oldest first.
    fn fire_timers(&mut self, until: RunTime) {
        let batch_end = self.context.fleet.clock.now() + TIMER_BATCH_MAX;
        for _ in 0..RENEWAL_BATCH_SIZE {
            let Some(slot) = self.timers.renewals.pop_due_slot(until) else {
                break;
            };
            self.fire_timer(slot, until);
        }
        if self.timers.renewals.peek_due_slot(until).is_some() {
            return;
        }
        while let Some(slot) = self.timers.all.pop_due_slot(until) {
            if let Some(next_slot) = self.timers.all.peek_due_slot(until) {
                prefetch_value(&self.robots[next_slot]);
            }
            if self.fire_timer(slot, until) > batch_end {
                break;
            }
        }
    }

    /// Does all due work of the robot in `slot`, and returns the time at which it began.
    fn fire_timer(&mut self, slot: usize, until: RunTime) -> RunTime {
        let now = self.context.fleet.clock.now();
        self.robots[slot].handle_timeout(&mut self.context, &mut self.links[slot], now);
        // A timeout that is due again waits for the next iteration, so that the batch ends.
        self.arm_timer(slot, RunTime(until.0 + 1));
        now
    }

    fn arm_timer(&mut self, slot: usize, earliest: RunTime) {
        self.timers
            .set_timeouts(slot, &mut self.robots[slot], earliest);
    }
}
