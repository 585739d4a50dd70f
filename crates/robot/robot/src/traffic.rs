//! Traffic control: when a robot sends, and through which gateway.
//!
//! [`TrafficControl`] owns an [estimate](estimator) of each gateway, and derives every timer from it
//! and from the constants in [`policy`]. The rest of the robot reports observations and reads the
//! results. `docs/protocol/airtime.md` explains the policy.

mod estimator;
pub(crate) mod policy;

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;

use self::estimator::GatewayEstimate;
use self::policy::{
    BATCH_SPACING, EXCHANGE_BURST_DURATION, FAILOVER_DURATION, IDLE_ROUND_TRIP_MAX, REFRESH_AGE,
    RENEWAL_TIMEOUT, REQUEST_TIMEOUT, ROUND_TRIP_RATIO_MAX, SILENCE_DURATION, STARTUP_DURATION,
};
use crate::transfer::GatewayMapping;

/// Why a robot sends a datagram, from the highest priority to the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TrafficClass {
    /// A renewal, or the quorum time or epoch change that it needs.
    Renewal,
    /// Gateway sessions and status reports, which are rare.
    Control,
    /// A batch with a request, an answer or a key exchange.
    NewContact,
    /// A batch that only refreshes key proofs.
    ExpiringProof,
    /// A report of past contacts, which can wait.
    Early,
}

#[derive(Debug)]
pub(crate) struct TrafficControl {
    /// By gateway index.
    estimates: Vec<GatewayEstimate>,
    /// The indexes of the gateways with an open session, ordered by address.
    open_gateways: Vec<usize>,
    exchanges: TokenBucket,
    first_answer_at: Option<MonotonicTime>,
}

impl TrafficControl {
    pub(crate) fn new(gateway_count: usize) -> Self {
        Self {
            estimates: alloc::vec![GatewayEstimate::default(); gateway_count],
            open_gateways: Vec::new(),
            exchanges: TokenBucket::default(),
            first_answer_at: None,
        }
    }

    /// Returns the first open gateway that `is_usable` accepts. The search starts after `previous`,
    /// or else at the preferred gateway. Among equally available ones that is the one with the lowest
    /// address, so that all robots' proofs share its deliveries.
    pub(crate) fn select_gateway(
        &self,
        now: MonotonicTime,
        previous: Option<usize>,
        is_usable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let gateways = &self.open_gateways;
        let find_position = |gateway| gateways.iter().position(|&open| open == gateway);
        let start = match previous {
            Some(previous) => find_position(previous).map(|position| position + 1),
            None => (0..gateways.len())
                .min_by_key(|&position| self.estimates[gateways[position]].get_availability(now)),
        };
        let (before, after) = gateways.split_at(start.unwrap_or(0));
        let mut candidates = after.iter().chain(before).copied();
        candidates.find(|&gateway| is_usable(gateway))
    }

    /// Returns the least time between two batches to `gateway`, and between two of its deliveries.
    pub(crate) fn compute_batch_spacing(&self, gateway: usize) -> Duration {
        BATCH_SPACING.compute_duration(self.get_round_trip(gateway), 0)
    }

    /// Returns the age from which a departing batch refreshes a proof.
    pub(crate) fn compute_refresh_age(&self, gateway: usize) -> Duration {
        REFRESH_AGE.compute_duration(self.get_round_trip(gateway), 0)
    }

    /// Returns the timeout of a request to a peer through `gateway`, after `timeout_count` timeouts.
    pub(crate) fn compute_request_timeout(&self, gateway: usize, timeout_count: u32) -> Duration {
        let timeout = REQUEST_TIMEOUT.compute_duration(self.get_round_trip(gateway), timeout_count);
        // An answer can also wait in batches, which matters behind a queue and before a miss is counted.
        // The fastest gateway sets that allowance, so that a slow one cannot raise it.
        let spacing_count = match timeout_count {
            0 => 2,
            _ => self.has_queue(gateway).into(),
        };
        let spacings = (0..self.estimates.len()).map(|index| self.compute_batch_spacing(index));
        timeout + spacings.min().unwrap_or_default() * spacing_count
    }

    /// Returns the timeout of a request to `gateway` itself, after `timeout_count` timeouts.
    pub(crate) fn compute_renewal_timeout(&self, gateway: usize, timeout_count: u32) -> Duration {
        RENEWAL_TIMEOUT.compute_duration(self.get_round_trip(gateway), timeout_count)
    }

    /// Returns whether the round trip to `gateway` is longer than on an idle radio.
    pub(crate) fn has_queue(&self, gateway: usize) -> bool {
        self.get_round_trip(gateway) > IDLE_ROUND_TRIP_MAX
    }

    /// Returns the earliest time at which the robot may start or repeat a key exchange.
    pub(crate) fn get_exchange_time(&self) -> MonotonicTime {
        self.exchanges.get_ready_time(EXCHANGE_BURST_DURATION)
    }

    pub(crate) fn record_exchange(&mut self, now: MonotonicTime, gateway: usize) {
        let spacing = self.compute_batch_spacing(gateway);
        self.exchanges.charge_cost(now, spacing);
    }

    pub(crate) fn record_round_trip(&mut self, gateway: usize, sample: Duration) {
        self.estimates[gateway].record_round_trip(sample);
    }

    /// Records that `gateway` delivered a requested proof, after `late_gateway` had failed to.
    pub(crate) fn record_answer(
        &mut self,
        now: MonotonicTime,
        gateway: usize,
        late_gateway: Option<usize>,
    ) {
        if now < *self.first_answer_at.get_or_insert(now) + STARTUP_DURATION {
            return;
        }
        self.estimates[gateway].record_outcome(false);
        let Some(late_gateway) = late_gateway.filter(|&late| late != gateway) else {
            return;
        };
        // Loss and queues affect all gateways alike, so a miss of a much slower one counts twice.
        for _ in 0..=u8::from(self.is_slower(late_gateway, gateway)) {
            self.estimates[late_gateway].record_outcome(true);
        }
        // A silent gateway is left anyway, and is preferred again as soon as it has restarted.
        if !self.estimates[late_gateway].is_silent
            && self.estimates[late_gateway].has_more_misses(&self.estimates[gateway])
        {
            self.estimates[late_gateway].avoided_until = now + FAILOVER_DURATION;
            self.estimates[gateway].avoided_until = now;
        }
    }

    /// Records that a contact has repeated a request through `gateway`, so it has missed the robot's proof.
    pub(crate) fn record_peer_retransmission(&mut self, now: MonotonicTime, gateway: usize) {
        let preferred = self.select_gateway(now, None, |_| true);
        if preferred != Some(gateway) {
            self.record_answer(now, gateway, preferred);
        }
    }

    /// Records a delivery from `gateway`. It shows that the radio works, so a preferred gateway that has
    /// delivered nothing for some time has probably stopped.
    pub(crate) fn record_delivery(&mut self, now: MonotonicTime, gateway: usize) {
        if let Some(preferred) = self.select_gateway(now, None, |_| true) {
            let estimate = &mut self.estimates[preferred];
            estimate.is_silent |= now >= estimate.delivered_at + SILENCE_DURATION;
        }
        let estimate = &mut self.estimates[gateway];
        (estimate.delivered_at, estimate.is_silent) = (now, false);
    }

    /// Sets the indexes of the gateways with an open session, ordered by address.
    pub(crate) fn set_open_gateways(&mut self, gateways: Vec<usize>) {
        self.open_gateways = gateways;
    }

    /// Keeps the estimates of retained gateways. [`Self::set_open_gateways`] must follow.
    pub(crate) fn remap_gateways(&mut self, mapping: &GatewayMapping) {
        mapping.remap_items(&mut self.estimates, |_| GatewayEstimate::default());
    }
}

/// Doubles `initial` `doubling_count` times, up to `maximum`.
pub(crate) fn compute_backoff(
    initial: Duration,
    doubling_count: u32,
    maximum: Duration,
) -> Duration {
    initial
        .saturating_mul(2_u32.saturating_pow(doubling_count))
        .min(maximum)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_traffic_control() -> TrafficControl {
        let mut traffic = TrafficControl::new(2);
        traffic.set_open_gateways([0, 1].into());
        traffic
    }

    fn get_preferred(traffic: &TrafficControl, now_ms: u64) -> usize {
        let now = MonotonicTime::from_millis(now_ms);
        traffic.select_gateway(now, None, |_| true).unwrap()
    }

    #[test]
    fn silent_gateway_is_left_until_it_delivers_again() {
        let mut traffic = create_traffic_control();
        for (now_ms, gateway, expected) in [
            (1000, 0, 0),
            (1299, 1, 0),
            (1300, 1, 1),
            (900_000, 1, 1),
            (900_001, 0, 0),
        ] {
            traffic.record_delivery(MonotonicTime::from_millis(now_ms), gateway);
            assert_eq!(get_preferred(&traffic, now_ms), expected, "at {now_ms} ms");
        }
    }

    #[test]
    fn second_miss_of_a_much_slower_gateway_causes_a_failover() {
        let mut traffic = create_traffic_control();
        traffic.record_round_trip(0, Duration::from_millis(200));
        traffic.record_round_trip(1, Duration::from_millis(10));
        for (now_ms, expected) in [(0, 0), (2000, 0), (2000, 1)] {
            traffic.record_answer(MonotonicTime::from_millis(now_ms), 1, Some(0));
            assert_eq!(get_preferred(&traffic, now_ms), expected);
        }
    }

    #[test]
    fn third_miss_after_startup_causes_a_failover_for_a_minute() {
        let mut traffic = create_traffic_control();
        (0..10).for_each(|_| traffic.record_answer(MonotonicTime::ZERO, 1, Some(0)));
        for expected in [0, 0, 1] {
            traffic.record_answer(MonotonicTime::from_millis(2000), 1, Some(0));
            assert_eq!(get_preferred(&traffic, 61_999), expected);
        }
        assert_eq!(get_preferred(&traffic, 62_000), 0);
    }
}
