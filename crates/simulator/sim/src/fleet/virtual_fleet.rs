//! The whole fleet on a virtual clock and an in-memory network.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use super::context::DatagramSink;
use super::directory::Directory;
use super::group::RobotGroup;
use super::{FleetOptions, FleetState, Placement, RobotHook};
use crate::output::RunOutput;
use crate::time::{RunClock, RunTime};
use crate::world::{Eligibility, RobotIndex, World};

/// A datagram on the wired network between access points and gateways.
pub(crate) struct Datagram {
    pub(crate) source: SocketAddr,
    pub(crate) destination: SocketAddr,
    pub(crate) payload: Vec<u8>,
}

/// Runs the iterations of a worker thread at the times that its caller chooses.
pub(crate) struct VirtualFleet {
    group: RobotGroup,
    slots: HashMap<SocketAddr, usize>,
    sent_datagrams: mpsc::Receiver<Datagram>,
}

impl VirtualFleet {
    pub(crate) fn new(
        world: Arc<World>,
        options: FleetOptions,
        eligibility: Arc<Eligibility>,
        create_hook: impl Fn(RobotIndex) -> Option<Box<dyn RobotHook>>,
    ) -> io::Result<Self> {
        let robots = 0..world.count_robots();
        let directory = Directory::new(&world, &Placement::in_memory(&world), &[])?;
        let addresses: Vec<_> = robots
            .clone()
            .map(|robot| directory.get_entry(robot).address)
            .collect();
        let slots = addresses.iter().copied().zip(0..).collect();
        let (sender, sent_datagrams) = mpsc::channel();
        let sink: DatagramSink = Box::new(move |slot, destination, payload| {
            let datagram = Datagram {
                source: addresses[slot],
                destination,
                payload: payload.to_vec(),
            };
            sender.send(datagram).map_err(io::Error::other)
        });
        let clock = RunClock::new_virtual(RunTime::MIN);
        let state = FleetState::new(world, options, clock, eligibility, directory)?;
        Ok(Self {
            group: RobotGroup::new(state, robots, sink, create_hook),
            slots,
            sent_datagrams,
        })
    }

    /// Runs one iteration at `now`. It takes the gateways' datagrams, and returns those for them.
    pub(crate) fn run_iteration(&mut self, now: RunTime, replies: Vec<Datagram>) -> Vec<Datagram> {
        self.group.context.clock = RunClock::new_virtual(now);
        self.group.context.recorder.set_time(now);
        self.group.deliver_frames(now);
        let mut requests = Vec::new();
        for datagram in replies.into_iter().chain(self.sent_datagrams.try_iter()) {
            match self.slots.get(&datagram.destination) {
                Some(&slot) => {
                    self.group
                        .receive_datagram(now, slot, datagram.source, &datagram.payload)
                }
                None if datagram.destination.ip().is_multicast() => {
                    self.group
                        .receive_multicast(now, datagram.source, &datagram.payload)
                }
                None => requests.push(datagram),
            }
        }
        while self.group.poll_timeout() <= now {
            self.group.fire_timers(now);
        }
        requests
    }

    /// Returns the robots' history and measurements.
    pub(crate) fn collect_output(self) -> RunOutput {
        let state = self.group.context.fleet.clone();
        RunOutput {
            history: self.group.finish_run(),
            measurements: state.take_measurements(),
            robot_count: state.world.count_robots(),
            ..RunOutput::default()
        }
    }
}
