//! Pacing of requests to peers in an overload.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::queue::{BUSY_QUEUE_DELAY, QueueEstimate};

/// Requests to peers are paced above this delay per hop. A contact then still takes under 500 ms.
pub(super) const PACING_QUEUE_DELAY: Duration = Duration::from_millis(70);
/// A shorter queue of up to three times that delay is a burst of certificates, which drains by itself.
const STANDING_QUEUE_DURATION: Duration = Duration::from_millis(800);
/// For this long after pacing, any such queue counts as the same overload. It limits no traffic.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(6);
/// The interval between paced requests, as a multiple of the delay above half of [`PACING_QUEUE_DELAY`].
const PACING_GAIN: u32 = 16;
/// The longest interval between paced requests. Each one also measures the queue again.
const PACING_INTERVAL_MAX: Duration = Duration::from_millis(2500);
/// What remains of the interval after a sample with a queue, and after one without.
const BUSY_PACING_DECAY_PERCENT: u32 = 80;
const IDLE_PACING_DECAY_PERCENT: u32 = 20;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    peer_request_sent_at: MonotonicTime,
    /// The least time between requests to peers.
    pacing_interval: Duration,
    /// The first of the consecutive samples above [`PACING_QUEUE_DELAY`].
    long_queue_since: Option<MonotonicTime>,
    /// The robot has had to pace its requests shortly before this time.
    overloaded_until: MonotonicTime,
}

impl Pacer {
    pub(super) fn record_peer_request(&mut self, now: MonotonicTime) {
        self.peer_request_sent_at = now;
    }

    /// Returns whether requests to peers have recently needed pacing.
    pub(super) fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.overloaded_until
    }

    /// Returns the earliest time of the next request to a peer.
    pub(super) fn get_peer_request_time(&self) -> MonotonicTime {
        match self.pacing_interval {
            Duration::ZERO => MonotonicTime::ZERO,
            interval => self.peer_request_sent_at + interval,
        }
    }

    /// Returns whether the latest sample of `queue` shows an overload.
    ///
    /// The interval shrinks in steps. Otherwise every robot would send its whole backlog at once.
    pub(super) fn update_pacing(&mut self, now: MonotonicTime, queue: &QueueEstimate) -> bool {
        let queue_delay = queue.get_queue_delay().min(queue.get_latest_delay());
        let mut is_overload = false;
        if queue_delay <= PACING_QUEUE_DELAY {
            self.long_queue_since = None;
        } else if self.is_overloaded(now)
            || queue_delay > 3 * PACING_QUEUE_DELAY
            || now > *self.long_queue_since.get_or_insert(now) + STANDING_QUEUE_DURATION
        {
            self.overloaded_until = now + OVERLOAD_MEMORY;
            is_overload = true;
        }
        let target = PACING_GAIN
            * queue_delay.saturating_sub(PACING_QUEUE_DELAY / 2)
            * u32::from(self.is_overloaded(now));
        let percent = if queue.is_latest_sample_delayed() {
            BUSY_PACING_DECAY_PERCENT
        } else {
            IDLE_PACING_DECAY_PERCENT
        };
        let decayed = (self.pacing_interval * percent / 100).saturating_sub(BUSY_QUEUE_DELAY);
        self.pacing_interval = target.max(decayed).min(PACING_INTERVAL_MAX);
        is_overload
    }

    /// Paced requests are too far apart to share a frame, so the relay would only add bytes and delay.
    pub(super) fn is_pacing_recent(&self, now: MonotonicTime) -> bool {
        self.is_overloaded(now + OVERLOAD_MEMORY / 2)
    }
}
