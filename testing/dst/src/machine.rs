//! A machine: the clocks, the pause state and the timer of one process.

use std::collections::VecDeque;

use qlease_core::{ClockReading, MonotonicTime, WallTime};

use crate::process::Input;

/// Times are true times unless they are in a [`ClockReading`].
#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) is_running: bool,
    pub(crate) boot_time: WallTime,
    pub(crate) clock_offset_ms: i64,
    pub(crate) resume_time: WallTime,
    /// Inputs that have arrived and that the process has not read.
    pub(crate) inputs: VecDeque<Input>,
    deadline: Option<WallTime>,
}

impl Machine {
    pub(crate) fn read_clocks(&self, now: WallTime) -> ClockReading {
        ClockReading {
            monotonic: MonotonicTime(now.0 - self.boot_time.0),
            wall: WallTime(now.0.saturating_add_signed(self.clock_offset_ms * 1000)),
        }
    }

    pub(crate) fn set_deadline(&mut self, deadline: Option<MonotonicTime>) {
        self.deadline = deadline.map(|time| WallTime(self.boot_time.0.saturating_add(time.0)));
    }

    pub(crate) fn poll_timeout(&self) -> Option<WallTime> {
        let time = if self.inputs.is_empty() {
            self.deadline?
        } else {
            WallTime::ZERO
        };
        self.is_running.then_some(time.max(self.resume_time))
    }
}
