//! Limits on how fast a robot sends to its peers.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;

/// Above the 99th percentile of a round trip across one access point, which is four hops.
const TIMEOUT_MIN: Duration = Duration::from_millis(45);

/// The end of the backoff, unless the round trip itself needs a longer timeout.
const BACKOFF_TIMEOUT_MAX: Duration = Duration::from_secs(1);

/// Four hops through a full access point queue.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// A standing queue of about 50 ms at each hop. A lower value also throttles a radio that is only slow.
const CONGESTED_ROUND_TRIP: Duration = Duration::from_millis(200);

/// The retransmission timeout for all peers, which share the robot's radio and its congestion.
///
/// The estimate is the median of the last three samples. Unlike a moving average, it follows a
/// queue within two samples, and one slow peer does not move it.
#[derive(Default)]
pub(super) struct RetransmissionTimer {
    samples: [Duration; 3],
}

impl RetransmissionTimer {
    pub(super) fn from_round_trip(round_trip: Duration) -> Self {
        Self {
            samples: [round_trip; 3],
        }
    }

    pub(super) fn record_round_trip(&mut self, sample: Duration) {
        self.samples = [sample, self.samples[0], self.samples[1]];
    }

    pub(super) fn is_congested(&self) -> bool {
        self.estimate_round_trip() > CONGESTED_ROUND_TRIP
    }

    /// Returns the timeout after `attempt_count` unanswered transmissions. It doubles only from the
    /// third, because one or two losses are normal on an idle radio.
    pub(super) fn compute_timeout(&self, attempt_count: u8) -> Duration {
        let base = (self.estimate_round_trip() * 2).max(TIMEOUT_MIN);
        (base * (1 << attempt_count.saturating_sub(2).min(5))).min(BACKOFF_TIMEOUT_MAX.max(base))
    }

    fn estimate_round_trip(&self) -> Duration {
        let [first, second, third] = self.samples;
        first
            .clamp(second.min(third), second.max(third))
            .min(ROUND_TRIP_MAX)
    }
}

/// Permits `RATE` operations a second, in bursts of up to one second's worth.
#[derive(Default)]
pub(super) struct RateLimit<const RATE: u32>(TokenBucket);

impl<const RATE: u32> RateLimit<RATE> {
    pub(super) fn try_acquire(&mut self, now: MonotonicTime) -> bool {
        let capacity = Duration::from_secs(1);
        self.0.try_charge_cost(now, capacity / RATE, capacity)
    }
}
