//! Spreads the starts of robots that are switched on or upgraded together.
//!
//! A start has about 4 ms of airtime, and all robots of an access point at once would overflow its queue.
//! A robot's first datagram is small, so the reply can still tell it to wait. `journal/boot-cost.md` has
//! the measurements.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::radio::START_DELAY_MAX;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::AccessPointId;

/// Two gateways then start 40 robots a second, with two thirds of a quarter of a channel.
const START_SPACING: Duration = Duration::from_millis(50);
/// The starts that need no delay, as a sum of spacings.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// The requests are not authenticated, so their access points share a fixed number of buckets.
const BUCKET_COUNT: usize = 1024;

#[derive(Debug)]
pub(crate) struct StartPacer(Vec<TokenBucket>);

impl Default for StartPacer {
    fn default() -> Self {
        Self(vec![TokenBucket::default(); BUCKET_COUNT])
    }
}

impl StartPacer {
    /// Returns the delay of one more start at `access_point`. Once every time up to [`START_DELAY_MAX`] is assigned,
    /// `random_value` selects one, so neither a crowd nor a flood delays a robot for longer.
    pub(crate) fn assign_delay(
        &mut self,
        now: MonotonicTime,
        access_point: AccessPointId,
        random_value: u32,
    ) -> Duration {
        let bucket = &mut self.0[access_point.compute_index(BUCKET_COUNT)];
        let delay = bucket
            .get_ready_time(BURST_DURATION)
            .saturating_duration_since(now);
        if bucket.try_charge_cost(now, START_SPACING, START_DELAY_MAX + BURST_DURATION) {
            delay
        } else {
            START_DELAY_MAX * (random_value % 1024) / 1024
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_simultaneous_starts_at_one_access_point_wait_and_none_exceeds_the_limit() {
        let (mut pacer, now) = (StartPacer::default(), MonotonicTime::from_millis(10_000));
        let [busy, idle] = [b"a", b"b"].map(|name| AccessPointId::from_name(name));
        let delays = Vec::from_iter((0..2000).map(|value| pacer.assign_delay(now, busy, value)));
        assert_eq!(pacer.assign_delay(now, idle, 1000), Duration::ZERO);
        assert_eq!(delays[..5], [0, 0, 0, 50, 100].map(Duration::from_millis));
        assert!(delays.iter().all(|delay| *delay <= START_DELAY_MAX));
        assert_eq!(
            pacer.assign_delay(now + START_DELAY_MAX, busy, 1000),
            Duration::ZERO
        );
    }
}
