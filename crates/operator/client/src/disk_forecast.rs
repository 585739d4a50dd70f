//! How long each replica's disk will last, by its own report.

use std::fmt;

use futures::future::join_all;
use qlease_core::ReplicaId;
use qlease_registry::{DiskUsage, Request, Response};
use serde::Serialize;

use crate::Client;
use crate::rules::PROBE_TIMEOUT;
use crate::transport::CallEvent;

// `deploy/prometheus/alerts.yml` has the same two limits.
const WARNING_USED_PERCENT: u8 = 80;
const WARNING_DAY_COUNT: u64 = 30;
/// A longer forecast means only that the disk hardly grows.
const FORECAST_YEAR_COUNT_MAX: u64 = 10;

/// The file system of one replica's data directory.
#[derive(Clone, Debug, Serialize)]
pub struct DiskForecast {
    /// The replica.
    pub replica_id: ReplicaId,
    /// Its measurement.
    #[serde(flatten)]
    pub usage: DiskUsage,
    /// The used share of the capacity, rounded down.
    pub used_percent: u8,
    /// The whole days until it is full, or `None` if it does not grow.
    pub remaining_days: Option<u64>,
    /// Whether an operator should enlarge it now.
    pub is_low: bool,
}

impl Client {
    /// Returns the forecast of each of `replica_ids` that answers. Works without a quorum.
    pub async fn list_disk_forecasts(&self, replica_ids: Vec<ReplicaId>) -> Vec<DiskForecast> {
        let probes = replica_ids
            .into_iter()
            .map(|replica_id| self.probe_disk(replica_id));
        join_all(probes).await.into_iter().flatten().collect()
    }

    async fn probe_disk(&self, replica_id: ReplicaId) -> Option<DiskForecast> {
        let mut call = self.transport.call_replicas(
            [replica_id],
            Request::GetDiskUsage,
            self.timeout.min(PROBE_TIMEOUT),
        );
        loop {
            if let CallEvent::Reply(reply) = call.receive_event().await.ok()?
                && let Response::DiskUsage(usage) = reply.response
            {
                return Some(DiskForecast::new(replica_id, usage?));
            }
        }
    }
}

impl DiskForecast {
    /// Evaluates `usage`.
    pub fn new(replica_id: ReplicaId, usage: DiskUsage) -> Self {
        let used_bytes = u128::from(usage.capacity_bytes.saturating_sub(usage.available_bytes));
        let used_percent = (100 * used_bytes / u128::from(usage.capacity_bytes.max(1))) as u8;
        let remaining_days = usage.estimate_remaining_days();
        let is_low = used_percent >= WARNING_USED_PERCENT
            || remaining_days.is_some_and(|days| days < WARNING_DAY_COUNT);
        Self {
            replica_id,
            usage,
            used_percent,
            remaining_days,
            is_low,
        }
    }
}

impl fmt::Display for DiskForecast {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}% used", self.used_percent)?;
        match self.remaining_days {
            None => Ok(()),
            Some(0 | 1) => write!(formatter, ", full within 2 days"),
            Some(days) if days < 365 * FORECAST_YEAR_COUNT_MAX => {
                write!(formatter, ", full in {days} days")
            }
            Some(_) => write!(formatter, ", lasts over {FORECAST_YEAR_COUNT_MAX} years"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_low_at_80_percent_or_30_days_before_it_is_full() {
        for (available_bytes, growth_bytes_per_day, expected) in [
            (201, 0, (false, "79% used")),
            (200, 0, (true, "80% used")),
            (900, 30, (false, "10% used, full in 30 days")),
            (899, 30, (true, "10% used, full in 29 days")),
            (u64::MAX, 1, (false, "0% used, lasts over 10 years")),
        ] {
            let forecast = DiskForecast::new(
                ReplicaId(0),
                DiskUsage {
                    capacity_bytes: 1000,
                    available_bytes,
                    growth_bytes_per_day,
                },
            );
            assert_eq!((forecast.is_low, &*forecast.to_string()), expected);
        }
    }
}
