//! Detects that a thread was not running, so that the datagrams in its socket have an unknown age.

use std::time::Duration;

use qlease_core::MonotonicTime;

/// The longest time for which a running thread waits between ticks.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A longer interval between ticks is a pause.
const TICK_GAP_MAX: Duration = Duration::from_secs(3);
/// Exceeds the time to process a full receive buffer. Waiting for an empty socket would let a flood
/// extend the backlog indefinitely.
const BACKLOG_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct PauseDetector {
    last_tick_time: Option<MonotonicTime>,
    backlog_end_time: MonotonicTime,
}

impl PauseDetector {
    /// Call it after each read of the socket, and at least every [`TICK_INTERVAL`].
    pub(crate) fn record_tick(&mut self, now: MonotonicTime) {
        let previous = self.last_tick_time.replace(now);
        if previous.is_some_and(|time| now > time + TICK_GAP_MAX) {
            self.backlog_end_time = now + BACKLOG_DURATION;
        }
    }

    /// Returns whether a datagram that is read at `now` may have arrived during a pause.
    pub(crate) fn has_backlog(&self, now: MonotonicTime) -> bool {
        now < self.backlog_end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_follows_each_pause_and_then_ends() {
        let mut detector = PauseDetector::default();
        for (time_s, expected) in [
            (100, false),
            (101, false),
            (104, false),
            (164, true),
            (166, true),
            (200, true),
            (202, true),
            (203, false),
        ] {
            let now = MonotonicTime::from_millis(time_s * 1000);
            detector.record_tick(now);
            assert_eq!(detector.has_backlog(now), expected, "at {time_s} s");
        }
    }
}
