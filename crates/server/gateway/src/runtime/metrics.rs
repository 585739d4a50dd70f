//! The gateway's Prometheus metrics. None has a label for each robot.

use std::sync::Arc;
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId};
use qlease_monitoring::prometheus_client::metrics::counter::Counter;
use qlease_monitoring::prometheus_client::metrics::family::Family;
use qlease_monitoring::prometheus_client::metrics::gauge::Gauge;
use qlease_monitoring::prometheus_client::metrics::histogram::Histogram;
use qlease_monitoring::prometheus_client::registry::{Metric, Registry};

use super::Shared;
use crate::Outcome;
use crate::catalog::Catalog;
use crate::subscriber::FeedState;

const AGE_BUCKETS_S: [f64; 9] = [0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.5, 1.0, 3.0];

/// It is no multiple of an attestation interval, so the samples cover every phase.
const AGE_SAMPLE_INTERVAL: Duration = Duration::from_millis(97);

const OUTCOME_LABELS: [(Outcome, &str); 11] = [
    (Outcome::Lease, "lease"),
    (Outcome::Object, "object"),
    (Outcome::Status, "status"),
    (Outcome::Refusal, "refusal"),
    (Outcome::Cookie, "cookie"),
    (Outcome::RateLimited, "rate_limited"),
    (Outcome::Malformed, "malformed"),
    (Outcome::Relay, "relay"),
    (Outcome::Unauthenticated, "unauthenticated"),
    (Outcome::Forwarded, "forwarded"),
    (Outcome::Shed, "shed"),
];

/// Datagram counts, indexed by [`Outcome`].
pub(super) type OutcomeCounts = [u64; OUTCOME_LABELS.len()];

type ReplicaFamily<M> = Family<[(&'static str, u8); 1], M>;

#[derive(Debug)]
pub(super) struct Metrics {
    requests: [(Outcome, Counter); OUTCOME_LABELS.len()],
    sent_bytes: Counter,
    send_errors: Counter,
    replica_connected: ReplicaFamily<Gauge>,
    feed_state: Family<[(&'static str, String); 2], Gauge>,
    feed_errors: ReplicaFamily<Counter>,
    time_batches: Counter,
    epoch: Gauge,
    site_version: Gauge,
    grants: Gauge,
    pub(super) cloned_keys: Gauge,
    pub(super) storage_failed: Gauge,
    certificate_expiry: Gauge,
    certificate_age: Histogram,
}

impl Metrics {
    pub(super) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("qlease_gateway");
        let requests: Family<[(&str, &str); 1], Counter> =
            register_metric(registry, "requests", "Received datagrams by outcome");
        let certificate_age = Histogram::new(AGE_BUCKETS_S);
        registry.register(
            "certificate_age_seconds",
            "Age of the freshest certificate, sampled evenly in time",
            certificate_age.clone(),
        );
        Self {
            certificate_age,
            requests: OUTCOME_LABELS.map(|(outcome, label)| {
                (outcome, requests.get_or_create_owned(&[("outcome", label)]))
            }),
            sent_bytes: register_metric(registry, "sent_bytes", "UDP payload bytes sent"),
            send_errors: register_metric(
                registry,
                "send_errors",
                "UDP messages that the kernel refused",
            ),
            replica_connected: register_metric(
                registry,
                "replica_connected",
                "Whether the replica's feed is connected",
            ),
            feed_state: register_metric(
                registry,
                "feed_state",
                "1 for the current state of the replica's feed",
            ),
            feed_errors: register_metric(registry, "feed_errors", "Rejected feed messages"),
            time_batches: register_metric(
                registry,
                "time_batches",
                "Nonce batches that a quorum signed",
            ),
            epoch: register_metric(registry, "epoch", "Newest verified epoch"),
            site_version: register_metric(
                registry,
                "site_version",
                "Newest certified site version",
            ),
            cloned_keys: register_metric(
                registry,
                "cloned_keys",
                "Robots whose key several processes used at once in the last five minutes",
            ),
            storage_failed: register_metric(
                registry,
                "storage_failed",
                "Whether the state directory is full, read-only or damaged",
            ),
            grants: register_metric(registry, "grants", "Grants in the newest certified version"),
            certificate_expiry: register_metric(
                registry,
                "certificate_expiry_timestamp_seconds",
                "Expiry of the freshest certificate",
            ),
        }
    }

    pub(super) fn record_batch(
        &self,
        counts: &OutcomeCounts,
        sent_byte_count: usize,
        send_error_count: usize,
    ) {
        let requests = self
            .requests
            .iter()
            .map(|(outcome, counter)| (counter, counts[*outcome as usize]));
        let totals = [
            (&self.sent_bytes, sent_byte_count as u64),
            (&self.send_errors, send_error_count as u64),
        ];
        for (counter, count) in requests.chain(totals).filter(|(_, count)| *count > 0) {
            counter.inc_by(count);
        }
    }

    pub(super) fn record_feed_state(
        &self,
        replica: ReplicaId,
        previous_label: Option<&str>,
        state: FeedState,
    ) {
        let create_labels =
            |state: &str| [("replica", replica.0.to_string()), ("state", state.into())];
        self.feed_state
            .remove(&create_labels(previous_label.unwrap_or_default()));
        self.feed_state
            .get_or_create(&create_labels(state.get_label()))
            .set(1);
        self.replica_connected
            .get_or_create(&[("replica", replica.0)])
            .set(state.is_connected().into());
    }

    pub(super) fn record_feed_error(&self, replica: ReplicaId) {
        self.feed_errors
            .get_or_create(&[("replica", replica.0)])
            .inc();
    }

    pub(super) fn record_catalog(&self, now: MonotonicTime, catalog: &Catalog) {
        self.time_batches
            .inc_by(catalog.time_batch_count - self.time_batches.get());
        self.epoch.set(catalog.epochs.get_current_epoch().0.into());
        self.site_version.set(catalog.site.get_version().0 as i64);
        self.grants.set(catalog.site.get_grant_count() as i64);
        if let Ok(offer) = catalog.get_current_offer(now) {
            self.certificate_expiry
                .set((offer.expiry.as_micros() / 1_000_000) as i64);
        }
    }
}

/// Records how old a lease would be if it left now, which is a renewal's latency without the radio (P5).
pub(super) async fn sample_certificate_ages(shared: Arc<Shared>) -> std::io::Result<()> {
    // The initial epoch must show before any replica has answered.
    shared
        .metrics
        .record_catalog(qlease_clock::read_monotonic_time(), &shared.catalog.read());
    let mut issue_time = None;
    loop {
        tokio::time::sleep(AGE_SAMPLE_INTERVAL).await;
        let (now, catalog) = (qlease_clock::read_clocks(), shared.catalog.read());
        if let Ok(offer) = catalog.get_current_offer(now.monotonic) {
            let timing = catalog.epochs.get_current_bundle().timing;
            issue_time = Some(offer.expiry - timing.get_lease_duration());
        }
        if let Some(issue_time) = issue_time {
            let age = now.wall.saturating_duration_since(issue_time);
            shared.metrics.certificate_age.observe(age.as_secs_f64());
        }
    }
}

fn register_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}
