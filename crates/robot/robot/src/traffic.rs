//! Traffic control: when a robot sends, and through which gateway.
//!
//! [`TrafficControl`] owns an [estimate](estimator) of each gateway, and derives every timer from it
//! and from the constants in [`policy`]. The rest of the robot reports observations and reads the
//! results. `docs/protocol/airtime.md` explains the policy.

mod choice;
mod estimator;
pub(crate) mod policy;

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;
use smallvec::SmallVec;

use self::estimator::GatewayEstimate;
use self::policy::{
    BATCH_SPACING, CONGESTED_QUEUE_SHARE, EXCHANGE_BURST_DURATION, IDLE_REORDERING_DELAY_MAX,
    IDLE_ROUND_TRIP_MAX, QUEUE_SHARE_GAIN, REFRESH_AGE, RENEWAL_TIMEOUT, REORDER_TIMEOUT,
    REORDERING_SMOOTHING, REQUEST_TIMEOUT, ROUND_TRIP_RATIO_MAX, SESSION_PROBE_TIMEOUT,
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

pub(crate) type GatewayIndexes = SmallVec<[usize; 2]>;

#[derive(Debug)]
pub(crate) struct TrafficControl {
    /// By gateway index.
    estimates: SmallVec<[GatewayEstimate; 2]>,
    /// The indexes of the gateways that forward the robot's items, preferred first.
    open_gateways: GatewayIndexes,
    suspected_gateway: Option<usize>,
    exchanges: TokenBucket,
    first_answer_at: Option<MonotonicTime>,
    /// The share of recent deliveries that arrived behind a queue.
    queue_share: f32,
    /// The smoothed time by which a summary has overtaken a fragment of its reply.
    reordering_delay: Duration,
}

impl TrafficControl {
    pub(crate) fn new(gateway_count: usize) -> Self {
        Self {
            estimates: smallvec::smallvec![GatewayEstimate::default(); gateway_count],
            open_gateways: GatewayIndexes::new(),
            suspected_gateway: None,
            exchanges: TokenBucket::default(),
            first_answer_at: None,
            queue_share: 0.0,
            reordering_delay: Duration::ZERO,
        }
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
        let spacings = self
            .iter_references(gateway)
            .map(|index| self.compute_batch_spacing(index));
        timeout + spacings.min().unwrap_or_default() * spacing_count
    }

    /// Returns the timeout of a request to `gateway` itself, after `timeout_count` timeouts.
    pub(crate) fn compute_renewal_timeout(&self, gateway: usize, timeout_count: u32) -> Duration {
        let mut round_trip = self.get_round_trip(gateway);
        // The timeout grows to keep probes out of a queue, and a queue reorders nothing. So the jitter of
        // both hops does not count, down to a timeout of one round trip.
        if self.reordering_delay > IDLE_REORDERING_DELAY_MAX {
            round_trip = round_trip
                .saturating_sub(2 * self.reordering_delay)
                .max(round_trip / RENEWAL_TIMEOUT.round_trip_count);
        }
        RENEWAL_TIMEOUT.compute_duration(round_trip, timeout_count)
    }

    /// Returns the timeout of the last probe of the session with `gateway`.
    pub(crate) fn compute_session_probe_timeout(&self, gateway: usize) -> Duration {
        SESSION_PROBE_TIMEOUT.compute_duration(self.get_round_trip(gateway), 0)
    }

    /// Returns whether the round trip to `gateway` is longer than on an idle radio.
    pub(crate) fn has_queue(&self, gateway: usize) -> bool {
        self.get_round_trip(gateway) > IDLE_ROUND_TRIP_MAX
    }

    /// Records a delivery from any gateway. Only the preferred gateway's round trip counts as a queue,
    /// so that a faulty one which the robot does not use cannot report congestion.
    pub(crate) fn record_delivery(&mut self) {
        let preferred = self.open_gateways.first();
        let has_queue = preferred.is_some_and(|&gateway| self.has_queue(gateway));
        self.queue_share += QUEUE_SHARE_GAIN * (f32::from(has_queue) - self.queue_share);
    }

    /// Returns whether more of the recent deliveries have shown a queue than jitter explains.
    pub(crate) fn is_congested(&self) -> bool {
        self.queue_share > CONGESTED_QUEUE_SHARE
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

    /// Records that a fragment arrived `delay` after the summary that was sent behind it.
    pub(crate) fn record_reordering(&mut self, delay: Duration) {
        // With this limit, one outlier on a healthy radio does not count as jitter.
        let sample = delay.min(REORDER_TIMEOUT);
        self.reordering_delay =
            (self.reordering_delay * (REORDERING_SMOOTHING - 1) + sample) / REORDERING_SMOOTHING;
    }

    /// Keeps the estimates of retained gateways. [`Self::set_open_gateways`] must follow.
    pub(crate) fn remap_gateways(&mut self, mapping: &GatewayMapping) {
        mapping.remap_items(&mut self.estimates, |_| GatewayEstimate::default());
        self.suspected_gateway = None;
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

    #[test]
    fn jitter_shortens_the_renewal_timeout_to_at_least_one_round_trip() {
        for (round_trip_ms, reordering_ms, expected_ms) in
            [(30, 4, 90), (30, 15, 30), (90, 15, 180)]
        {
            let mut traffic = TrafficControl::new(1);
            traffic.record_round_trip(0, Duration::from_millis(round_trip_ms));
            (0..100).for_each(|_| traffic.record_reordering(Duration::from_millis(reordering_ms)));
            assert_eq!(
                traffic.compute_renewal_timeout(0, 0).as_millis(),
                expected_ms
            );
        }
    }
}
