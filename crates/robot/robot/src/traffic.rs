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

use self::estimator::GatewayEstimate;
use self::policy::{
    BATCH_SPACING, FAILOVER_DURATION, MISS_SHARE_MARGIN, RENEWAL_TIMEOUT, REQUEST_TIMEOUT,
    ROUND_TRIP_RATIO_MAX,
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

/// Which gateway carries refreshes and first requests.
#[derive(Clone, Copy, Debug)]
enum Preference {
    /// The one with the lowest address, so that all robots' proofs share its deliveries.
    Common,
    /// Another one, because the common one had more misses.
    Failover {
        gateway: usize,
        until: MonotonicTime,
    },
}

#[derive(Debug)]
pub(crate) struct TrafficControl {
    /// By gateway index.
    estimates: Vec<GatewayEstimate>,
    /// The indexes of the gateways with an open session, ordered by address.
    open_gateways: Vec<usize>,
    preference: Preference,
}

impl TrafficControl {
    pub(crate) fn new(gateway_count: usize) -> Self {
        Self {
            estimates: alloc::vec![GatewayEstimate::default(); gateway_count],
            open_gateways: Vec::new(),
            preference: Preference::Common,
        }
    }

    /// Returns the first open gateway that `is_usable` accepts. The search starts after `previous`,
    /// or else at the preferred gateway.
    pub(crate) fn select_gateway(
        &self,
        now: MonotonicTime,
        previous: Option<usize>,
        is_usable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let gateways = &self.open_gateways;
        let find_position = |gateway| gateways.iter().position(|&open| open == gateway);
        let start = match (previous, self.preference) {
            (Some(previous), _) => find_position(previous).map(|position| position + 1),
            (None, Preference::Failover { gateway, until }) if now < until => {
                find_position(gateway)
            }
            (None, _) => None,
        };
        let (before, after) = gateways.split_at(start.unwrap_or(0));
        let mut candidates = after.iter().chain(before).copied();
        candidates.find(|&gateway| is_usable(gateway))
    }

    /// Returns the least time between two batches to `gateway`, and between two of its deliveries.
    pub(crate) fn compute_batch_spacing(&self, gateway: usize) -> Duration {
        BATCH_SPACING.compute_duration(self.get_round_trip(gateway), 0)
    }

    /// Returns the timeout of a request to a peer through `gateway`, after `timeout_count` timeouts.
    pub(crate) fn compute_request_timeout(&self, gateway: usize, timeout_count: u32) -> Duration {
        REQUEST_TIMEOUT.compute_duration(self.get_round_trip(gateway), timeout_count)
    }

    /// Returns the timeout of a request to `gateway` itself, after `timeout_count` timeouts.
    pub(crate) fn compute_renewal_timeout(&self, gateway: usize, timeout_count: u32) -> Duration {
        RENEWAL_TIMEOUT.compute_duration(self.get_round_trip(gateway), timeout_count)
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
        self.estimates[gateway].record_outcome(false);
        let Some(late_gateway) = late_gateway.filter(|&late| late != gateway) else {
            return;
        };
        self.estimates[late_gateway].record_outcome(true);
        let get_share = |gateway: usize| self.estimates[gateway].get_miss_share();
        if self.select_gateway(now, None, |_| true) == Some(late_gateway)
            && get_share(late_gateway) > get_share(gateway) + MISS_SHARE_MARGIN
        {
            let until = now + FAILOVER_DURATION;
            self.preference = Preference::Failover { gateway, until };
        }
    }

    /// Sets the indexes of the gateways with an open session, ordered by address.
    pub(crate) fn set_open_gateways(&mut self, gateways: Vec<usize>) {
        self.open_gateways = gateways;
    }

    /// Keeps the estimates of retained gateways. [`Self::set_open_gateways`] must follow.
    pub(crate) fn remap_gateways(&mut self, mapping: &GatewayMapping) {
        mapping.remap_items(&mut self.estimates, |_| GatewayEstimate::default());
        self.preference = Preference::Common;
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
