//! What a robot has observed of each gateway: its round trip and its share of key proofs.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::policy::{IDLE_ROUND_TRIP_MAX, REQUEST_TIMEOUT, ROUND_TRIP_SMOOTHING};
use super::{ROUND_TRIP_RATIO_MAX, TrafficControl};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct GatewayEstimate {
    round_trip: Option<Duration>,
    /// The share of the contacts' recent refreshes and first requests that this gateway delivered.
    pub(super) proof_share: f32,
    /// Until then, recent answers excuse a miss.
    pub(super) credit_end: MonotonicTime,
}

impl GatewayEstimate {
    pub(super) fn record_round_trip(&mut self, sample: Duration) {
        let sample = sample.min(REQUEST_TIMEOUT.maximum);
        // The estimate drops at once when a queue has drained.
        let previous_max = sample.max(IDLE_ROUND_TRIP_MAX / 2) * ROUND_TRIP_RATIO_MAX;
        let previous = self.round_trip.unwrap_or(sample).min(previous_max);
        let smoothing = ROUND_TRIP_SMOOTHING * if sample > previous { 1 } else { 2 };
        self.round_trip = Some((previous * (smoothing - 1) + sample) / smoothing);
    }
}

impl TrafficControl {
    /// Returns whether the round trip to `gateway` exceeds that to `other` by more than a queue explains.
    pub(super) fn is_slower(&self, gateway: usize, other: usize) -> bool {
        let [own, other] = [gateway, other].map(|index| self.estimates[index].round_trip);
        other.is_some_and(|other| own > Some(other.max(IDLE_ROUND_TRIP_MAX) * ROUND_TRIP_RATIO_MAX))
    }

    /// Returns the smoothed round trip to `gateway`. All gateways are behind the same radio queue, so
    /// one that is much slower than another cannot make the robot wait for it.
    pub(super) fn get_round_trip(&self, gateway: usize) -> Duration {
        let get_estimate = |index: usize| {
            self.estimates[index]
                .round_trip
                .unwrap_or(IDLE_ROUND_TRIP_MAX)
        };
        let ratio_max = if self.suspected_gateway == Some(gateway) {
            1
        } else {
            ROUND_TRIP_RATIO_MAX
        };
        self.iter_references(gateway)
            .map(|other| get_estimate(other) * ratio_max)
            .fold(get_estimate(gateway), Ord::min)
    }

    /// Iterates over `gateway` and the gateways whose round trips limit its timers. The estimate of a
    /// silent one is outdated.
    pub(super) fn iter_references(&self, gateway: usize) -> impl Iterator<Item = usize> {
        self.open_gateways.iter().copied().chain([gateway])
    }
}
