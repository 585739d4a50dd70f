//! The open-loop schedule against which a robot's renewals are timed.
//!
//! Only the phase comes from the robot core, which may advance a renewal that is not due yet. A core
//! that skipped or postponed a renewal would still be charged for it.

use std::time::Duration;

use qlease_core::MonotonicTime;

/// The scheduled renewal times of one robot, on its own monotonic clock.
#[derive(Debug)]
pub(crate) struct RenewalTracker {
    interval: Duration,
    oldest_unanswered: MonotonicTime,
    /// The limit of all advances of `oldest_unanswered`.
    earliest_time: MonotonicTime,
}

impl RenewalTracker {
    pub(crate) fn new(first_renewal: MonotonicTime, interval: Duration) -> Self {
        Self {
            interval,
            oldest_unanswered: first_renewal,
            earliest_time: first_renewal - interval / 4,
        }
    }

    /// Moves the next renewal to `scheduled_at` if that is after `now`, and earlier by at most a
    /// quarter of the interval. The limit keeps a core from diluting percentiles with extra samples.
    pub(crate) fn advance_phase(&mut self, now: MonotonicTime, scheduled_at: MonotonicTime) {
        let earliest = now.max(self.earliest_time);
        if earliest < scheduled_at && scheduled_at < self.oldest_unanswered {
            self.oldest_unanswered = scheduled_at;
        }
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
            self.earliest_time = self.oldest_unanswered - self.interval / 4;
            scheduled_at
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phase_moves_only_earlier_and_only_before_the_renewal_is_due() {
        let at = MonotonicTime::from_millis;
        for (now_ms, requested_ms, expected_ms) in [
            (8_050, 9_850, 9_850),
            (8_050, 10_050, 10_000),
            (8_050, 9_000, 10_000),
            (9_900, 9_850, 10_000),
        ] {
            let mut tracker = RenewalTracker::new(at(10_000), Duration::from_secs(2));
            tracker.advance_phase(at(now_ms), at(requested_ms));
            assert_eq!(tracker.take_missing(at(12_100)), Some(at(expected_ms)));
            assert_eq!(tracker.take_due(at(12_100)), Some(at(expected_ms + 2000)));
        }
    }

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
    }
}
