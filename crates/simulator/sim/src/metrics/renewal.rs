//! The open-loop schedule against which a robot's renewals are timed.
//!
//! Only the phase and its advances come from the robot core. A core that skipped or postponed a renewal would still be
//! charged for it.

use std::time::Duration;

use qlease_core::MonotonicTime;

/// The scheduled renewal times of one robot, on its own monotonic clock.
#[derive(Debug)]
pub(crate) struct RenewalTracker {
    interval: Duration,
    oldest_unanswered: MonotonicTime,
}

impl RenewalTracker {
    pub(crate) fn new(first_renewal: MonotonicTime, interval: Duration) -> Self {
        Self {
            interval,
            oldest_unanswered: first_renewal,
        }
    }

    /// Moves the schedule to `next_renewal` if that is earlier. Nothing postpones it.
    pub(crate) fn advance_schedule(&mut self, next_renewal: MonotonicTime) {
        self.oldest_unanswered = self.oldest_unanswered.min(next_renewal);
    }

    /// Returns the scheduled time of a renewal that is missing, because the next one is due.
    pub(crate) fn take_missing(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        self.take_due(now - self.interval)
    }

    /// Returns the scheduled time that a lease accepted at `now` answers. Call it after
    /// [`Self::take_missing`] has returned `None`.
    pub(crate) fn take_due(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        let scheduled_at = self.oldest_unanswered;
        (scheduled_at <= now).then(|| {
            self.oldest_unanswered += self.interval;
            scheduled_at
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_yields_one_sample_for_every_scheduled_renewal() {
        let at = MonotonicTime::from_millis;
        let mut tracker = RenewalTracker::new(at(10_000), Duration::from_secs(2));
        assert_eq!(
            tracker.take_due(at(9_990)),
            None,
            "an early lease answers nothing"
        );
        assert_eq!(tracker.take_missing(at(11_999)), None);
        let missing: Vec<_> = std::iter::from_fn(|| tracker.take_missing(at(14_500))).collect();
        assert_eq!(missing, [at(10_000), at(12_000)]);
        assert_eq!(tracker.take_due(at(14_500)), Some(at(14_000)));
        assert_eq!(tracker.take_due(at(14_600)), None);
        for next_renewal_ms in [15_800, 16_500] {
            tracker.advance_schedule(at(next_renewal_ms));
        }
        assert_eq!(tracker.take_due(at(15_900)), Some(at(15_800)));
    }
}
