//! Which robots the availability metrics cover.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use super::{RobotClock, RobotIndex, World};
use crate::scenario::FaultKind;
use crate::time::RunTime;

/// A robot is eligible once it has been honest, admitted, running, connected and within its clock
/// bound for this long.
const QUALIFYING_TIME: Duration = Duration::from_millis(2_500);
const CHECK_INTERVAL_US: i64 = 100_000;

/// Decides whether any robot of the fleet is eligible. Faults and clocks follow from the scenario;
/// admission and honesty are reported as the run proceeds.
#[derive(Debug)]
pub struct Eligibility {
    world: Arc<World>,
    admitted_since: Vec<AtomicI64>,
    honest_since: Vec<AtomicI64>,
}

impl Eligibility {
    pub(crate) fn new(world: Arc<World>) -> Self {
        let create_column = || {
            (0..world.count_robots())
                .map(|_| RunTime::MIN.0.into())
                .collect()
        };
        Self {
            admitted_since: create_column(),
            honest_since: create_column(),
            world,
        }
    }

    /// Records that `robot` has held its working zones since the given time, or (`None`) that a
    /// decision to withdraw them has been submitted.
    pub fn set_admitted_since(&self, robot: RobotIndex, time: Option<RunTime>) {
        self.admitted_since[robot as usize].store(time.unwrap_or(RunTime::MAX).0, Relaxed);
    }

    /// Records that `robot` has been honest since the given time, or (`None`) is compromised.
    pub fn set_honest_since(&self, robot: RobotIndex, time: Option<RunTime>) {
        self.honest_since[robot as usize].store(time.unwrap_or(RunTime::MAX).0, Relaxed);
    }

    pub(crate) fn is_admitted(&self, robot: RobotIndex) -> bool {
        self.admitted_since[robot as usize].load(Relaxed) != RunTime::MAX.0
    }

    pub(crate) fn is_honest(&self, robot: RobotIndex) -> bool {
        self.honest_since[robot as usize].load(Relaxed) != RunTime::MAX.0
    }

    /// Returns whether `robot` is eligible at `now`.
    pub fn is_eligible(&self, robot: RobotIndex, now: RunTime) -> bool {
        self.stays_eligible(robot, now..now)
    }

    /// Returns whether `robot` is eligible throughout `period`, which ends at the present.
    pub(crate) fn stays_eligible(&self, robot: RobotIndex, period: Range<RunTime>) -> bool {
        let (since, now) = (period.start - QUALIFYING_TIME, period.end);
        let clock = RobotClock::new(&self.world, robot);
        let bound_us = i64::from(self.world.scenario.timing.drift_allowance_ms) * 1_000;
        let is_clock_within_bound = |time| clock.compute_error_us(time).abs() <= bound_us;
        let is_unaffected = self.world.list_robot_faults(robot).all(|fault| {
            let mut period = fault.get_period();
            if matches!(fault.kind, FaultKind::EndGrants { .. }) {
                // A verifier whose clock is ahead applies an end early (R15). Eligibility is read at each check.
                period.start.0 -= 2 * bound_us + CHECK_INTERVAL_US;
            }
            let is_clock_step = matches!(fault.kind, FaultKind::StepRobotClocks { .. });
            now < period.start
                || period.end <= since
                || is_clock_step && is_clock_within_bound(period.start.max(since))
        });
        is_unaffected
            && self.world.get_boot_time(robot) <= since
            && self.admitted_since[robot as usize].load(Relaxed) <= since.0
            && self.honest_since[robot as usize].load(Relaxed) <= since.0
            && is_clock_within_bound(since)
            && is_clock_within_bound(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::parse_world;

    fn list_ineligible_seconds(eligibility: &Eligibility, robot: RobotIndex) -> Vec<u8> {
        let is_eligible =
            |second: u8| eligibility.is_eligible(robot, RunTime::from_seconds(second.into()));
        (0..12).filter(|&second| !is_eligible(second)).collect()
    }

    #[test]
    fn robot_qualifies_2500_ms_after_each_kind_of_interruption() {
        let eligibility = Eligibility::new(parse_world(
            r#"
            sites = [{ name = "north", robot_count = 6 }]
            faults = [
              { at_s = 3, duration_s = 2, kind = "disconnect_robots", robots = { count = 1 } },
              { at_s = 3, duration_s = 2, kind = "step_robot_clocks", step_ms = -300, robots = { first = 1, count = 1 } },
              { at_s = 3, duration_s = 2, kind = "step_robot_clocks", step_ms = -200, robots = { first = 2, count = 1 } },
              { at_s = 3, duration_s = 2, kind = "pause", replicas = [0, 1, 2] },
            ]"#,
        ));
        eligibility.set_admitted_since(3, Some(RunTime::from_seconds(1.0)));
        eligibility.set_honest_since(4, None);
        assert_eq!(list_ineligible_seconds(&eligibility, 0), [3, 4, 5, 6, 7]);
        assert_eq!(list_ineligible_seconds(&eligibility, 1), [3, 4, 5, 6, 7]);
        assert!(list_ineligible_seconds(&eligibility, 2).is_empty());
        assert_eq!(list_ineligible_seconds(&eligibility, 3), [0, 1, 2, 3]);
        assert_eq!(list_ineligible_seconds(&eligibility, 4).len(), 12);
        assert!(list_ineligible_seconds(&eligibility, 5).is_empty());
    }
}
