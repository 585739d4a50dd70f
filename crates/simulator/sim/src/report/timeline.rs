//! The fleet's figures over time.

use serde::Serialize;

use super::Milliseconds;
use crate::metrics::{Aggregate, Counter, Latency, Measurements, Periods};

/// The whole fleet during one interval.
#[derive(Clone, Debug, Serialize)]
pub struct TimelinePoint {
    /// Start of the interval, in seconds of measured time.
    pub at_s: f64,
    /// Median latency of the renewals scheduled in the interval.
    pub renewal_p50_ms: Milliseconds,
    /// Their 99th percentile.
    pub renewal_p99_ms: Milliseconds,
    /// Leases accepted.
    pub renewals_per_s: f64,
    /// Peer checks made.
    pub peer_checks_per_s: f64,
    /// Eligible robot-time in conservative mode.
    pub conservative_percent: f64,
    /// Eligible robot-time in conservative mode or failing to trust an eligible neighbour.
    pub degraded_percent: f64,
    /// Radio traffic with gateways.
    pub gateway_radio_bytes_per_robot_s: f64,
    /// Radio traffic with neighbours, counted on both hops.
    pub peer_radio_bytes_per_robot_s: f64,
    /// Channel time, with frame overhead and retries.
    pub airtime_us_per_robot_s: f64,
    /// Resident memory of the largest replica.
    pub replica_memory_mib: f64,
    /// Resident memory of the largest gateway.
    pub gateway_memory_mib: f64,
}

impl TimelinePoint {
    pub(crate) fn new<const PRECISION_BITS: u32>(
        aggregate: &Aggregate<PRECISION_BITS>,
        at_s: f64,
        length_s: f64,
    ) -> Self {
        let get_quantile = |quantile| {
            Milliseconds(
                aggregate
                    .get_histogram(Latency::Renewal)
                    .get_quantile_ms(quantile),
            )
        };
        Self {
            at_s,
            renewal_p50_ms: get_quantile(0.5),
            renewal_p99_ms: get_quantile(0.99),
            renewals_per_s: aggregate.get_count(Counter::Renewals) as f64 / length_s,
            peer_checks_per_s: aggregate.get_count(Counter::PeerChecks) as f64 / length_s,
            conservative_percent: aggregate.compute_eligible_percent(Counter::ConservativeUs),
            degraded_percent: aggregate.compute_eligible_percent(Counter::DegradedUs),
            gateway_radio_bytes_per_robot_s: aggregate.compute_robot_rate(Counter::GatewayBytes),
            peer_radio_bytes_per_robot_s: aggregate.compute_robot_rate(Counter::PeerBytes),
            airtime_us_per_robot_s: aggregate.compute_robot_rate(Counter::AirtimeUs),
            replica_memory_mib: 0.0,
            gateway_memory_mib: 0.0,
        }
    }
}

pub(super) fn build_timeline(measurements: &Measurements, periods: &Periods) -> Vec<TimelinePoint> {
    let find_start_s =
        |interval: u32| (i64::from(interval) * periods.timeline_interval_us) as f64 / 1e6;
    let points = measurements.timeline.iter().map(|(interval, aggregate)| {
        let find_largest_mib = |is_gateway| {
            let servers = measurements
                .servers
                .iter()
                .filter(|server| server.site.is_some() == is_gateway);
            *servers
                .filter_map(|server| server.memory_kib.get(interval))
                .max()
                .unwrap_or(&0) as f64
                / 1024.0
        };
        TimelinePoint {
            replica_memory_mib: find_largest_mib(false),
            gateway_memory_mib: find_largest_mib(true),
            ..TimelinePoint::new(aggregate, find_start_s(*interval), find_start_s(1))
        }
    });
    points.collect()
}
