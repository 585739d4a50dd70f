//! A simulated robot's own clocks, as functions of true time.

use std::ops::Range;

use qlease_core::{ClockReading, MonotonicTime};

use super::random::Stream;
use super::{RobotIndex, World};
use crate::scenario::FaultKind;
use crate::time::{RunClock, RunTime};

/// Least uptime of a robot at the start of measurement. It exceeds the longest warm-up.
const UPTIME_MIN_US: i64 = 3_600_000_000;

/// The clocks of one robot.
#[derive(Clone, Debug)]
pub(crate) struct RobotClock {
    uptime_us: i64,
    offset_us: i64,
    rate_error: f64,
    steps: Vec<(Range<RunTime>, i64)>,
}

impl RobotClock {
    pub(crate) fn new(world: &World, robot: RobotIndex) -> Self {
        let draw = |stream, [low, high]: [f64; 2]| {
            low + (high - low) * world.field.sample_fraction(stream, robot.into(), 0)
        };
        let steps = world
            .list_robot_faults(robot)
            .filter_map(|fault| match fault.kind {
                FaultKind::StepRobotClocks { step_ms, .. } => {
                    Some((fault.get_period(), i64::from(step_ms) * 1_000))
                }
                _ => None,
            });
        let groups = world
            .scenario
            .clocks
            .groups
            .iter()
            .filter(|group| world.is_selected(&group.robots, robot));
        let offset_ms = draw(Stream::ClockOffset, world.scenario.clocks.robot_offset_ms)
            + groups.map(|group| f64::from(group.offset_ms)).sum::<f64>();
        Self {
            uptime_us: UPTIME_MIN_US + i64::from(robot) * 1_000_003,
            offset_us: (offset_ms * 1e3) as i64,
            rate_error: draw(Stream::ClockRate, world.scenario.clocks.robot_rate_ppm) / 1e6,
            steps: steps.collect(),
        }
    }

    /// Returns what the robot's clocks show at true time `time`.
    pub(crate) fn read_clocks(&self, run_clock: &RunClock, time: RunTime) -> ClockReading {
        ClockReading {
            monotonic: MonotonicTime(
                (self.uptime_us + time.0 + self.compute_drift_us(time)) as u64,
            ),
            wall: run_clock.to_wall_time(RunTime(time.0 + self.compute_error_us(time))),
        }
    }

    /// Returns a true time at which the monotonic clock has reached `deadline`, at most 3 us late.
    pub(crate) fn find_true_time(&self, deadline: MonotonicTime) -> RunTime {
        let elapsed_us = deadline.0.min(RunTime::MAX.0 as u64) as i64 - self.uptime_us;
        if self.rate_error == 0.0 {
            return RunTime(elapsed_us);
        }
        RunTime((elapsed_us as f64 / (1.0 + self.rate_error)).ceil() as i64 + 1)
    }

    /// Returns the wall clock minus true time.
    pub(crate) fn compute_error_us(&self, time: RunTime) -> i64 {
        let steps = self
            .steps
            .iter()
            .filter(|(period, _)| period.contains(&time));
        self.offset_us
            + self.compute_drift_us(time)
            + steps.map(|(_, step_us)| step_us).sum::<i64>()
    }

    fn compute_drift_us(&self, time: RunTime) -> i64 {
        (time.0 as f64 * self.rate_error) as i64
    }
}
