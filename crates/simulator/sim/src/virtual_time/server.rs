//! What replaces the runtime of a replica or gateway process.

use bytes::Bytes;
use qlease_core::{ClockReading, MonotonicTime, WallTime};

use super::network::{Endpoint, Event};
use crate::error::SimError;
use crate::fleet::Datagram;
use crate::time::{RunClock, RunTime};

pub(super) enum Input {
    /// Discards everything except durable state.
    Start {
        seed: [u8; 32],
    },
    Connection(Endpoint, Event),
    Datagram(Datagram),
    Timeout,
}

/// What a server sees and emits while it handles one input.
pub(super) struct Step {
    pub(super) now: RunTime,
    pub(super) clocks: ClockReading,
    pub(super) frames: Vec<(Endpoint, Bytes)>,
    pub(super) datagrams: Vec<Datagram>,
    pub(super) feed_datagrams: Vec<(Endpoint, Vec<u8>)>,
    /// The replicas to which the server keeps no connection.
    pub(super) suspended_replicas: Vec<Endpoint>,
    /// When the server needs its next [`Input::Timeout`].
    pub(super) timeout: RunTime,
}

impl Step {
    pub(super) fn new(now: RunTime) -> Self {
        let wall = RunClock::new_virtual(now).to_wall_time(now);
        Self {
            now,
            clocks: ClockReading {
                monotonic: MonotonicTime(wall.0),
                wall,
            },
            frames: Vec::new(),
            datagrams: Vec::new(),
            feed_datagrams: Vec::new(),
            suspended_replicas: Vec::new(),
            timeout: RunTime::MAX,
        }
    }

    /// Requests a timeout no later than `deadline`.
    pub(super) fn request_timeout(&mut self, deadline: MonotonicTime) {
        let time = RunClock::new_virtual(self.now).to_run_time(WallTime(deadline.0));
        self.timeout = self.timeout.min(time);
    }
}

pub(super) trait Server {
    fn handle_input(&mut self, step: &mut Step, input: Input) -> Result<(), SimError>;
}
