//! Exponential backoff.

use core::time::Duration;

use crate::MonotonicTime;

/// A delay that doubles with each failure, up to a maximum. The caller adds any jitter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    initial: Duration,
    maximum: Duration,
    failure_count: u32,
}

impl Backoff {
    /// Creates a backoff without failures.
    pub const fn new(initial: Duration, maximum: Duration) -> Self {
        Self {
            initial,
            maximum,
            failure_count: 0,
        }
    }

    /// Computes the delay after `failure_count` earlier failures, for a caller that counts them itself.
    pub fn compute_delay(&self, failure_count: u32) -> Duration {
        self.initial
            .saturating_mul(2_u32.saturating_pow(failure_count))
            .min(self.maximum)
    }

    /// Returns the delay that the next [`Self::record_failure`] returns.
    pub fn get_delay(&self) -> Duration {
        self.compute_delay(self.failure_count)
    }

    /// Counts a failure, and returns the delay before the next attempt.
    pub fn record_failure(&mut self) -> Duration {
        let delay = self.get_delay();
        self.failure_count = self.failure_count.saturating_add(1);
        delay
    }

    /// Returns the number of failures since the last [`Self::reset`].
    pub fn get_failure_count(&self) -> u32 {
        self.failure_count
    }

    /// Returns to the initial delay.
    pub fn reset(&mut self) {
        self.failure_count = 0;
    }
}

/// Permits attempts at the delays of a [`Backoff`], whose bounds may differ for each attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttemptTimer {
    /// The earliest time of the next attempt.
    pub due_time: MonotonicTime,
    /// The delay after the last attempt. Zero restores the initial delay.
    pub delay: Duration,
}

impl AttemptTimer {
    /// Returns whether an attempt is due at `now`, and if so schedules the next.
    pub fn try_start_attempt(&mut self, now: MonotonicTime, backoff: Backoff) -> bool {
        let is_due = now >= self.due_time;
        if is_due {
            self.delay = (2 * self.delay).clamp(backoff.initial, backoff.maximum);
            self.due_time = now + self.delay;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_the_maximum_until_a_reset() {
        let mut backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(50));
        let delays_ms = [(); 5].map(|()| backoff.record_failure().as_millis());
        assert_eq!(delays_ms, [10, 20, 40, 50, 50]);
        assert_eq!(backoff.compute_delay(u32::MAX).as_millis(), 50);
        backoff.reset();
        assert_eq!(backoff.get_delay().as_millis(), 10);
    }

    #[test]
    fn attempts_continue_from_the_last_delay_when_the_maximum_rises() {
        let mut timer = AttemptTimer::default();
        let attempt_times_ms = (0..150).filter(|&time_ms| {
            let maximum = Duration::from_millis(if time_ms < 60 { 20 } else { 1000 });
            let backoff = Backoff::new(Duration::from_millis(10), maximum);
            timer.try_start_attempt(MonotonicTime(time_ms * 1000), backoff)
        });
        assert!(attempt_times_ms.eq([0, 10, 30, 50, 70, 110]));
    }
}
