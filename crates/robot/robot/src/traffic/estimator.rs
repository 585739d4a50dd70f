//! What a robot has observed of each gateway: its round trip, its share of misses and its silence.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::policy::{
    IDLE_ROUND_TRIP_MAX, MISS_SHARE_GAIN, MISS_SHARE_MARGIN, REQUEST_TIMEOUT, ROUND_TRIP_SMOOTHING,
};
use super::{ROUND_TRIP_RATIO_MAX, TrafficControl};

/// How suitable a gateway is for refreshes and first requests, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Available,
    /// Another gateway delivered while this one was silent. That ends with its next delivery.
    Silent,
    /// It has recently had more misses than another.
    Avoided,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct GatewayEstimate {
    round_trip: Option<Duration>,
    /// The share of recent requests for which this gateway was late or silent and another delivered.
    miss_share: f32,
    pub(super) avoided_until: MonotonicTime,
    pub(super) delivered_at: MonotonicTime,
    pub(super) is_silent: bool,
}

impl GatewayEstimate {
    pub(super) fn record_round_trip(&mut self, sample: Duration) {
        let sample = sample.min(REQUEST_TIMEOUT.maximum);
        // The estimate drops at once when a queue has drained.
        let previous_max = sample.max(IDLE_ROUND_TRIP_MAX / 2) * ROUND_TRIP_RATIO_MAX;
        let previous = self.round_trip.unwrap_or(sample).min(previous_max);
        self.round_trip =
            Some((previous * (ROUND_TRIP_SMOOTHING - 1) + sample) / ROUND_TRIP_SMOOTHING);
    }

    pub(super) fn record_outcome(&mut self, is_miss: bool) {
        self.miss_share += MISS_SHARE_GAIN * (f32::from(is_miss) - self.miss_share);
    }

    pub(super) fn get_availability(&self, now: MonotonicTime) -> Availability {
        if now < self.avoided_until {
            Availability::Avoided
        } else if self.is_silent {
            Availability::Silent
        } else {
            Availability::Available
        }
    }

    pub(super) fn has_more_misses(&self, other: &Self) -> bool {
        self.miss_share > other.miss_share + MISS_SHARE_MARGIN
    }
}

impl TrafficControl {
    /// Returns whether the round trip to `gateway` exceeds that to `other` by more than a queue explains.
    pub(super) fn is_slower(&self, gateway: usize, other: usize) -> bool {
        let [own, other] = [gateway, other].map(|index| self.estimates[index].round_trip);
        other.is_some_and(|other| own > Some(other * ROUND_TRIP_RATIO_MAX))
    }

    /// Returns the smoothed round trip to `gateway`. All gateways are behind the same radio queue, so
    /// one that is much slower than another, or has more misses too, cannot make the robot wait for it.
    pub(super) fn get_round_trip(&self, gateway: usize) -> Duration {
        let get_estimate =
            |estimate: &GatewayEstimate| estimate.round_trip.unwrap_or(IDLE_ROUND_TRIP_MAX);
        self.estimates
            .iter()
            .map(|other| {
                let ratio_max = if self.estimates[gateway].has_more_misses(other) {
                    1
                } else {
                    ROUND_TRIP_RATIO_MAX
                };
                get_estimate(other) * ratio_max
            })
            .fold(get_estimate(&self.estimates[gateway]), Ord::min)
    }
}
