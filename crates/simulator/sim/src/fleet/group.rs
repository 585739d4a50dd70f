//! The robots of whole access points and their radio, without sockets or a thread.
//!
//! In each iteration, call [`RobotGroup::deliver_frames`], pass in the datagrams that have arrived,
//! and call [`RobotGroup::fire_timers`].

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qlease_checker::History;
use qlease_core::WallTime;

use super::FleetState;
use super::context::{DatagramSink, WorkerContext};
use super::hook::RobotHook;
use super::link::{Direction, Frame, Link, Reach};
use super::multicast::start_multicast_hops;
use super::partition::find_access_point_start;
use super::prefetch::prefetch_value;
use super::robot::SimulatedRobot;
use super::timers::TimerQueue;
use crate::time::RunTime;
use crate::world::RobotIndex;

/// Timers start new exchanges, and datagrams finish them. An overloaded thread reads its sockets
/// after this much timer work, so that robots run late instead of timing out and retransmitting.
const TIMER_BATCH_MAX: Duration = Duration::from_millis(2);
/// Renewal timers in one iteration. Their certificates take about 15 ms to verify, so the replies are
/// handled within the shortest reply timeout.
const RENEWAL_BATCH_SIZE: usize = 48;

pub(super) struct RobotGroup {
    pub(super) context: WorkerContext,
    robots: Vec<SimulatedRobot>,
    /// By slot, like `robots`. They are separate so that a radio hop loads no robot's memory.
    links: Vec<Link>,
    timers: RobotTimers,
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
    fn set_timeouts(&mut self, slot: usize, robot: &SimulatedRobot, earliest: RunTime) {
        self.all
            .set_timeout(slot, robot.poll_timeout().max(earliest));
        self.renewals
            .set_timeout(slot, robot.poll_renewal_timeout().max(earliest));
    }
}

impl RobotGroup {
    pub(super) fn new(
        fleet: Arc<FleetState>,
        indexes: Range<RobotIndex>,
        sink: DatagramSink,
        create_hook: impl Fn(RobotIndex) -> Option<Box<dyn RobotHook>>,
    ) -> Self {
        let world = fleet.world.clone();
        let mut group = Self {
            context: WorkerContext::new(fleet, &indexes, sink),
            robots: Vec::with_capacity(indexes.len()),
            links: Vec::with_capacity(indexes.len()),
            timers: RobotTimers {
                all: TimerQueue::new(indexes.len()),
                renewals: TimerQueue::new(indexes.len()),
            },
            due_frames: Vec::new(),
        };
        let mut access_point = None;
        for (slot, index) in indexes.enumerate() {
            let first_robot = find_access_point_start(&world, index);
            if first_robot == index {
                access_point = group.context.add_access_point(index);
            }
            let (site, radio) = (world.find_site(index), &mut group.context.radio);
            let station = access_point.map(|access_point| radio.add_station(access_point));
            let is_proxied = world.is_proxied(index);
            group.links.push(Link {
                slot,
                robot: index,
                site,
                station: station.filter(|_| !is_proxied),
                vehicle_station: station.filter(|_| is_proxied),
                is_proxied,
                access_point: first_robot,
                reach: Reach::Nobody,
                is_isolated: false,
            });
            group.robots.push(SimulatedRobot::new(
                &group.context,
                index,
                create_hook(index),
            ));
            group.arm_timer(slot, RunTime::MIN);
        }
        group
    }

    /// Hands the remaining measurements to the fleet, and returns the robots' history.
    pub(super) fn finish_run(self) -> History {
        let mut context = self.context;
        context.recorder.measurements.radio_queue_drop_count = context.radio.get_queue_drop_count();
        context
            .fleet
            .add_measurements(context.recorder.take_measurements());
        context.history.finish()
    }

    /// Returns a time before which no timer is due.
    pub(super) fn poll_timeout(&self) -> RunTime {
        self.timers.all.poll_timeout()
    }

    /// Returns when the next frame arrives.
    pub(super) fn poll_frame_arrival(&self) -> RunTime {
        let arrival = self.context.radio.poll_timeout();
        self.context
            .clock
            .to_run_time(arrival.map_or(WallTime::MAX, WallTime))
    }

    /// Starts the hop of a datagram that has reached the access point of the robot in `slot`.
    pub(super) fn receive_datagram(
        &mut self,
        now: RunTime,
        slot: usize,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let (link, context) = (&self.links[slot], &mut self.context);
        if let Some(datagram) = link.start_hop(context, now, Direction::Inbound, source, datagram) {
            self.robots[slot].handle_datagram(context, link, now, source, datagram);
            self.arm_timer(slot, RunTime::MIN);
        }
    }

    /// Starts the hops of a datagram that a gateway has sent to its multicast group.
    pub(super) fn receive_multicast(&mut self, now: RunTime, source: SocketAddr, datagram: &[u8]) {
        for slot in start_multicast_hops(&mut self.context, &self.links, now, source, datagram) {
            self.robots[slot].handle_multicast(&mut self.context, datagram);
        }
    }

    /// Delivers the frames that have arrived by `until`, in order for each robot.
    pub(super) fn deliver_frames(&mut self, until: RunTime) {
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
                Direction::Outbound => link.forward_datagram(context, frame.remote, &frame.payload),
                Direction::Multicast => {
                    self.robots[frame.slot].handle_multicast(context, &frame.payload)
                }
                Direction::Broker => {
                    self.robots[frame.slot]
                        .handle_broker_frame(context.clock.now(), &frame.payload);
                    self.arm_timer(frame.slot, RunTime::MIN);
                }
                Direction::Inbound => {
                    let (robot, now) = (&mut self.robots[frame.slot], context.clock.now());
                    robot.handle_datagram(context, link, now, frame.remote, &frame.payload);
                    self.arm_timer(frame.slot, RunTime::MIN);
                }
            }
        }
        due_frames.clear();
        self.due_frames = due_frames;
    }

    /// Fires one batch of the timers that are due by `until`: renewals first, then oldest first.
    pub(super) fn fire_timers(&mut self, until: RunTime) {
        let batch_end = self.context.clock.now() + TIMER_BATCH_MAX;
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
        let now = self.context.clock.now();
        self.robots[slot].handle_timeout(&mut self.context, &mut self.links[slot], now);
        // A timeout that is due again waits for the next iteration, so that the batch ends.
        self.arm_timer(slot, RunTime(until.0 + 1));
        now
    }

    fn arm_timer(&mut self, slot: usize, earliest: RunTime) {
        self.timers.set_timeouts(slot, &self.robots[slot], earliest);
    }
}
