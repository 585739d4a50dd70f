//! The proxy's Prometheus metrics and its readiness. No metric has a label for each vehicle.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use qlease_monitoring::prometheus_client::collector::Collector;
use qlease_monitoring::prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use qlease_monitoring::prometheus_client::metrics::MetricType;

use crate::advisory::LimitCause;

/// What became of one message of a vehicle.
#[derive(Clone, Copy)]
pub enum MessageOutcome {
    Accepted,
    /// It is empty, or a retained state or position.
    Ignored,
    Malformed,
    RateLimited,
}

/// The labels of [`MessageOutcome`], in its order.
const OUTCOME_LABELS: [&str; 4] = ["accepted", "ignored", "malformed", "rate_limited"];

/// The state of the fleet at one sweep.
#[derive(Clone, Debug)]
pub struct FleetSummary {
    pub is_active: bool,
    pub readiness: Result<(), &'static str>,
    pub pause_counts: BTreeMap<&'static str, i64>,
    /// By the cause of their advisory limit. A standby has none.
    pub vehicle_counts: Vec<(Option<LimitCause>, i64)>,
}

#[derive(Debug, Default)]
pub struct Metrics {
    summary: Mutex<FleetSummary>,
    message_counts: [AtomicU64; OUTCOME_LABELS.len()],
}

impl Default for FleetSummary {
    fn default() -> Self {
        Self {
            is_active: false,
            readiness: Err("the proxy is starting"),
            pause_counts: ["confirmed", "failed", "pending"]
                .map(|label| (label, 0))
                .into(),
            vehicle_counts: Vec::new(),
        }
    }
}

impl FleetSummary {
    pub fn count_vehicle(&mut self, cause: Option<LimitCause>) {
        match self
            .vehicle_counts
            .iter_mut()
            .find(|(other, _)| *other == cause)
        {
            Some((_, count)) => *count += 1,
            None => self.vehicle_counts.push((cause, 1)),
        }
    }
}

impl Metrics {
    pub fn count_message(&self, outcome: MessageOutcome) {
        self.message_counts[outcome as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub fn set_summary(&self, summary: FleetSummary) {
        *self.summary.lock() = summary;
    }

    pub fn check_readiness(&self) -> Result<(), String> {
        Ok(self.summary.lock().readiness?)
    }
}

/// Encodes one summary at each scrape, so that no scrape sees parts of two.
#[derive(Debug)]
pub struct MetricsCollector(pub Arc<Metrics>);

impl Collector for MetricsCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let summary = self.0.summary.lock().clone();
        for (name, help, value) in [
            (
                "qlease_proxy_active",
                "Whether this proxy vouches, and not its standby.",
                summary.is_active,
            ),
            (
                "qlease_proxy_ready",
                "Whether /readyz succeeds.",
                summary.readiness.is_ok(),
            ),
        ] {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            metric.encode_gauge(&i64::from(value))?;
        }

        let (name, help) = (
            "qlease_proxy_pauses",
            "Vehicles that must be paused, by state.",
        );
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (label, count) in summary.pause_counts {
            metric
                .encode_family(&[("state", label)])?
                .encode_gauge(&count)?;
        }

        let name = "qlease_proxy_vehicles";
        let help = "Vehicles of the active proxy, by the reason of their advisory limit.";
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (cause, count) in summary.vehicle_counts {
            let reason = serde_json::json!(cause);
            let labels = [("reason", reason.as_str().unwrap_or("none"))];
            metric.encode_family(&labels)?.encode_gauge(&count)?;
        }

        let (name, help) = ("qlease_proxy_messages", "Messages of vehicles, by outcome.");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (label, count) in OUTCOME_LABELS.into_iter().zip(&self.0.message_counts) {
            let (labels, count) = ([("outcome", label)], count.load(Ordering::Relaxed));
            metric
                .encode_family(&labels)?
                .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
        Ok(())
    }
}
