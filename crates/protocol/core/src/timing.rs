//! The timing parameters of a cluster and the relations between them.

use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The assumed bound on a correct replica's clock error.
pub const REPLICA_CLOCK_ERROR: Duration = Duration::from_millis(50);
/// The promised 99th percentile of renewal latency.
pub const RENEWAL_BUDGET: Duration = Duration::from_millis(300);
/// Covers one 100 ms check interval and replica clock error in both directions.
const RECEIPT_MARGIN: Duration = Duration::from_millis(200);
/// Exceeds replica clock error, so that no lease issued after an acknowledgement contradicts it.
const RECEIPT_DELAY_MIN: Duration = Duration::from_millis(100);
/// Header windows, hash chains and client timeouts are sized for leases of at most this duration.
const LEASE_DURATION_MAX: Duration = Duration::from_secs(6);

/// Timing parameters, fixed when the cluster is created.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// From a replica's clock reading to the expiry that it attests.
    pub lease_duration_ms: u32,
    /// Between a robot's scheduled renewals.
    pub renewal_interval_ms: u32,
    /// From a revocation's acknowledgement to the end of all trust in the robot.
    pub revocation_bound_ms: u32,
    /// The tolerated offset of a robot's wall clock.
    pub drift_allowance_ms: u32,
}

/// Why a set of timing parameters is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{parameter} is {value_ms}, expected {relation} {limit_ms}: {reason}")]
pub struct TimingError {
    parameter: &'static str,
    value_ms: u128,
    relation: &'static str,
    limit_ms: u128,
    reason: &'static str,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            lease_duration_ms: 3000,
            renewal_interval_ms: 2000,
            revocation_bound_ms: 2500,
            drift_allowance_ms: 250,
        }
    }
}

impl Timing {
    /// Returns `lease_duration_ms` as a duration.
    pub const fn get_lease_duration(&self) -> Duration {
        Duration::from_millis(self.lease_duration_ms as u64)
    }

    /// Returns `renewal_interval_ms` as a duration.
    pub const fn get_renewal_interval(&self) -> Duration {
        Duration::from_millis(self.renewal_interval_ms as u64)
    }

    /// Returns `revocation_bound_ms` as a duration.
    pub const fn get_revocation_bound(&self) -> Duration {
        Duration::from_millis(self.revocation_bound_ms as u64)
    }

    /// Returns `drift_allowance_ms` as a duration.
    pub const fn get_drift_allowance(&self) -> Duration {
        Duration::from_millis(self.drift_allowance_ms as u64)
    }

    /// Returns how long a replica waits between applying a decision and signing its receipt (R2).
    pub fn get_receipt_delay(&self) -> Duration {
        (self.get_lease_duration() + RECEIPT_MARGIN)
            .saturating_sub(self.get_revocation_bound())
            .max(RECEIPT_DELAY_MIN)
    }

    /// Refuses parameters with which a lease would lapse between two timely renewals. No
    /// parameters break the revocation bound, because [`Self::receipt_delay`] is derived from it.
    pub fn validate(&self) -> Result<(), TimingError> {
        let lapse_free_duration = self.get_renewal_interval()
            + RENEWAL_BUDGET
            + 2 * self.get_drift_allowance()
            + REPLICA_CLOCK_ERROR;
        let ranges = [
            (
                "renewal_interval_ms",
                self.get_renewal_interval(),
                RENEWAL_BUDGET,
                Duration::MAX,
                "a renewal must finish before the next one starts",
            ),
            (
                "revocation_bound_ms",
                self.get_revocation_bound(),
                RECEIPT_MARGIN,
                Duration::MAX,
                "it must cover one check interval and replica clock error",
            ),
            (
                "lease_duration_ms",
                self.get_lease_duration(),
                lapse_free_duration,
                Duration::MAX,
                "the lease of a robot with a fast clock would lapse between renewals",
            ),
            (
                "lease_duration_ms",
                self.get_lease_duration(),
                Duration::ZERO,
                LEASE_DURATION_MAX,
                "robots keep headers and proofs for a bounded time",
            ),
        ];
        for (parameter, value, minimum, maximum, reason) in ranges {
            let limit = value.clamp(minimum, maximum);
            if limit != value {
                return Err(TimingError {
                    parameter,
                    value_ms: value.as_millis(),
                    relation: if value < limit { "at least" } else { "at most" },
                    limit_ms: limit.as_millis(),
                    reason,
                });
            }
        }
        Ok(())
    }
}
