//! Many robots behind one IP address, connected to a [`ScriptedSite`].

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::{ClockReading, Digest, MonotonicTime};
use qlease_robot::{Event, PeerHandle, Robot};

use crate::harness::CHAIN_LENGTH;
use crate::site::{Reply, ScriptedSite, create_robot_key, get_gateway_address, get_true_time};

const STEP_MS: u64 = 2;

#[derive(Clone, Debug)]
pub(crate) struct Datagram {
    pub(crate) source: SocketAddr,
    pub(crate) destination: SocketAddr,
    pub(crate) payload: Vec<u8>,
}

/// Returns whether a datagram, which it may change, is delivered.
type Filter = Box<dyn FnMut(&mut Datagram) -> bool>;

pub(crate) struct Fleet {
    pub(crate) now: MonotonicTime,
    pub(crate) site: ScriptedSite,
    pub(crate) robots: Vec<Robot>,
    pub(crate) filter: Filter,
    pub(crate) events: Vec<Event>,
    /// Delivered in the next step.
    pub(crate) in_flight: VecDeque<Datagram>,
}

pub(crate) fn get_robot_address(index: usize) -> SocketAddr {
    ([192, 0, 2, 1], index as u16 + 1).into()
}

impl Fleet {
    /// Boots `robot_count` robots at once, in a site with 40 further grants.
    pub(crate) fn boot(robot_count: u32) -> Self {
        let mut fleet = Self {
            now: MonotonicTime::from_millis(100_000),
            site: ScriptedSite::new(robot_count + 40, CHAIN_LENGTH),
            robots: Vec::new(),
            events: Vec::new(),
            filter: Box::new(|_| true),
            in_flight: VecDeque::new(),
        };
        fleet.run_for(100);
        fleet.robots = (0..robot_count)
            .map(|index| fleet.create_robot(index))
            .collect();
        fleet
    }

    pub(crate) fn create_robot(&self, index: u32) -> Robot {
        let (config, key) = (
            self.site.create_robot_config(index),
            create_robot_key(index),
        );
        let seed = Digest::compute("test-boot", &(index, self.now.0)).0;
        Robot::new(config, key, seed, self.read_clocks()).unwrap()
    }

    pub(crate) fn begin_contact(&mut self, observer: usize, target: usize) -> PeerHandle {
        let robot_id = self.site.create_robot_config(target as u32).robot_id;
        self.robots[observer]
            .begin_contact(self.now, &robot_id, get_robot_address(target))
            .unwrap()
    }

    pub(crate) fn is_trusted(&self, observer: usize, handle: PeerHandle) -> bool {
        self.robots[observer]
            .get_peer_lease(self.now, handle)
            .is_ok()
    }

    pub(crate) fn count_slow_robots(&self) -> usize {
        let is_slow = |robot: &&Robot| !robot.get_motion_mode(self.now).is_normal();
        self.robots.iter().filter(is_slow).count()
    }

    pub(crate) fn run_for(&mut self, duration_ms: u64) {
        self.run_steps(duration_ms, |_| {});
    }

    /// Calls `after_step` every 2 ms.
    pub(crate) fn run_steps(&mut self, duration_ms: u64, mut after_step: impl FnMut(&mut Self)) {
        for _ in 0..duration_ms / STEP_MS {
            self.now += Duration::from_millis(STEP_MS);
            for mut datagram in std::mem::take(&mut self.in_flight) {
                if (self.filter)(&mut datagram) {
                    self.deliver_datagram(&datagram);
                }
            }
            let replies = self.site.run_step(self.now);
            self.queue_replies(replies);
            self.run_robots();
            after_step(self);
        }
    }

    fn run_robots(&mut self) {
        let clocks = self.read_clocks();
        for (index, robot) in self.robots.iter_mut().enumerate() {
            if robot.poll_timeout() <= self.now {
                robot.handle_timeout(clocks);
                assert!(robot.poll_timeout() > self.now, "timeout did not advance");
            }
            self.events
                .extend(std::iter::from_fn(|| robot.poll_event()));
            while let Some(transmit) = robot.poll_transmit() {
                self.in_flight.push_back(Datagram {
                    source: get_robot_address(index),
                    destination: transmit.destination,
                    payload: transmit.payload,
                });
            }
        }
    }

    fn deliver_datagram(&mut self, datagram: &Datagram) {
        let (port, clocks) = (usize::from(datagram.destination.port()), self.read_clocks());
        if datagram.destination.ip().is_loopback() {
            let replies =
                self.site
                    .handle_datagram(self.now, port, datagram.source, &datagram.payload);
            self.queue_replies(replies);
        } else if let Some(robot) = self.robots.get_mut(port - 1) {
            robot
                .handle_datagram(clocks, datagram.source, &datagram.payload)
                .ok();
        }
    }

    fn queue_replies(&mut self, replies: Vec<Reply>) {
        let datagrams = replies
            .into_iter()
            .map(|(index, destination, payload)| Datagram {
                source: get_gateway_address(index),
                destination,
                payload,
            });
        self.in_flight.extend(datagrams);
    }

    pub(crate) fn read_clocks(&self) -> ClockReading {
        ClockReading {
            monotonic: self.now,
            wall: get_true_time(self.now),
        }
    }
}
