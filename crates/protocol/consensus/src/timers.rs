//! Timeout durations, and the timer table of the current round.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{Backoff, MonotonicTime};

use crate::Step;

/// The interval between repetitions doubles up to this multiple of the first: 2 s with the default timeouts.
const REBROADCAST_FACTOR_MAX: u32 = 8;

/// The rounds in which step timeouts grow geometrically, to 17 times their base value. Later growth
/// is linear, or after a long stall one silent proposer would cost as long as the stall itself.
const GEOMETRIC_GROWTH_COUNT_MAX: u32 = 7;

/// Base timeouts. They affect only speed, and replicas may use different values.
///
/// The defaults suit round trips of up to 100 ms. Step timeouts keep their base value for the first
/// f rounds, which faulty proposers alone can waste, and then grow in each round without limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// The wait for a proposal once there is work. It covers forwarding the work to the proposer,
    /// the proposer's previous commit and fsync, and the transfer of the block.
    pub propose: Duration,
    /// The wait for further votes after a quorum of votes that disagree. Two faulty replicas can start
    /// it in every round, so it covers the spread of correct votes, with one TCP retransmission.
    pub vote: Duration,
    /// The first interval after which the votes of an undecided round are sent again.
    pub rebroadcast: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            propose: Duration::from_millis(300),
            vote: Duration::from_millis(250),
            rebroadcast: Duration::from_millis(250),
        }
    }
}

impl Timeouts {
    /// Returns the interval that follows a message's first `repetition_count` repetitions.
    pub fn compute_rebroadcast_interval(&self, repetition_count: u32) -> Duration {
        Backoff::new(self.rebroadcast, self.rebroadcast * REBROADCAST_FACTOR_MAX)
            .compute_delay(repetition_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Step(Step),
    Rebroadcast,
}

/// The timers of one round. Malachite's timeouts carry no height, so the table is cleared with
/// every round and dropped with every height: a stale timeout never reaches the core.
#[derive(Debug, Default)]
pub(crate) struct TimerTable {
    /// `None` for a timer that is scheduled but not started.
    deadlines: BTreeMap<Timer, Option<MonotonicTime>>,
    rebroadcast_count: u32,
}

impl TimerTable {
    pub(crate) fn schedule(&mut self, timer: Timer) {
        self.deadlines.insert(timer, None);
    }

    pub(crate) fn cancel(&mut self, timer: Timer) {
        self.deadlines.remove(&timer);
    }

    pub(crate) fn clear(&mut self) {
        *self = Self::default();
    }

    /// Schedules the rebroadcast that follows an expired one, with a longer interval.
    pub(crate) fn schedule_next_rebroadcast(&mut self) {
        self.rebroadcast_count = self.rebroadcast_count.saturating_add(1);
        self.schedule(Timer::Rebroadcast);
    }

    pub(crate) fn reset_backoff(&mut self) {
        if std::mem::take(&mut self.rebroadcast_count) > 0 {
            self.schedule(Timer::Rebroadcast);
        }
    }

    /// Stops every timer, and leaves it scheduled.
    pub(crate) fn stop_all(&mut self) {
        self.deadlines
            .values_mut()
            .for_each(|deadline| *deadline = None);
    }

    /// Starts every scheduled timer. `growth_count` is the number of times that step timeouts grew.
    pub(crate) fn start_scheduled(
        &mut self,
        now: MonotonicTime,
        timeouts: &Timeouts,
        growth_count: u32,
    ) {
        let geometric_count = growth_count.min(GEOMETRIC_GROWTH_COUNT_MAX);
        let scale_timeout = |base: Duration| {
            base * 3u32.pow(geometric_count) / 2u32.pow(geometric_count)
                + base / 2 * (growth_count - geometric_count)
        };
        for (timer, deadline) in &mut self.deadlines {
            let duration = match timer {
                Timer::Step(Step::Propose) => scale_timeout(timeouts.propose),
                Timer::Step(_) => scale_timeout(timeouts.vote),
                Timer::Rebroadcast => timeouts.compute_rebroadcast_interval(self.rebroadcast_count),
            };
            deadline.get_or_insert(now + duration);
        }
    }

    /// Returns the started timer with the earliest deadline.
    pub(crate) fn find_earliest(&self) -> Option<(MonotonicTime, Timer)> {
        self.deadlines
            .iter()
            .filter_map(|(timer, deadline)| Some(((*deadline)?, *timer)))
            .min()
    }
}
