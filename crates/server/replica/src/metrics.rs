//! The replica's counters and gauges.

use std::sync::atomic::AtomicU64;

use qlease_monitoring::prometheus_client::metrics::counter::Counter;
use qlease_monitoring::prometheus_client::metrics::family::Family;
use qlease_monitoring::prometheus_client::metrics::gauge;
use qlease_monitoring::prometheus_client::registry::Registry;
use qlease_registry::DiskUsage;

type Gauge = gauge::Gauge<u64, AtomicU64>;
type Labels = Vec<(&'static str, String)>;

/// Declares each metric once: its field name is its Prometheus name.
macro_rules! define_metrics {
    ($($name:ident: $type:ty = $help:literal,)*) => {
        #[derive(Debug, Default)]
        pub(crate) struct Metrics {
            $(pub(crate) $name: $type,)*
        }

        impl Metrics {
            pub(crate) fn create_registry(&self) -> Registry {
                let mut registry = Registry::with_prefix("qlease_replica");
                $(registry.register(stringify!($name), $help, self.$name.clone());)*
                registry
            }
        }
    };
}

define_metrics! {
    height: Gauge = "Height of the last durable block",
    epoch: Gauge = "Newest epoch in the log",
    rules_version: Gauge = "Active rules version in the log",
    supported_rules_version: Gauge = "Newest rules version that the replica supports",
    round: Gauge = "Consensus round of the next block",
    active: Gauge = "1 if the replica has recovered and its epoch is certified",
    ready: Gauge = "1 if /readyz succeeds, so that another replica may fail",
    recovering: Gauge = "1 while the replica lacks blocks or audit log entries that its peers have",
    attesting: Gauge = "1 if the replica attests",
    storage_blocked: Gauge = "1 while a storage call has blocked the ledger for 3 s",
    clock_trusted: Gauge = "1 if the peers have confirmed the wall clock",
    audit_log_complete: Gauge = "0 while the replica fetches or verifies the audit log after a snapshot or damage",
    overdue_sites: Gauge = "Sites that are not attested because a revocation is overdue",
    pending_decisions: Gauge = "Decisions that wait for a block",
    connected_peers: Gauge = "Other replicas with a recent heartbeat",
    required_peers: Gauge = "Other replicas that a quorum with this one needs",
    gateways: Gauge = "Subscribed gateways",
    disk_capacity_bytes: Gauge = "Used and available bytes of the data directory's file system",
    disk_available_bytes: Gauge = "Bytes that the replica can still write",
    disk_growth_bytes_per_day: Gauge = "Mean daily growth of the used bytes in the last week",
    ending_grants: Family<Labels, Gauge> = "Grants that end within 7 days, by site",
    ending_admissions: Family<Labels, Gauge> = "Admissions that end within 7 days, by site",
    ending_operators: Family<Labels, Gauge> = "1 for an operator whose key ends within 7 days",
    limit_refusals: Family<Labels, Gauge> = "Entries that an operator's hourly limit has refused, until an hour after the last",
    decisions: Counter = "Decisions applied",
    refused_requests: Counter = "Requests of unknown or removed keys, and those that are invalid or exceed a role",
    backups: Counter = "Backups that `qlease backup report` has announced",
    receipts: Counter = "Receipts signed",
    attestation_signatures: Counter = "Attestations signed, without chain extensions",
    time_signatures: Counter = "Time requests answered",
    misbehaviour: Family<Labels, Counter> = "Protocol violations by replica and kind",
    busy_seconds: Family<Labels, Counter<f64, AtomicU64>> = "Time spent working or in fsync, by thread",
}

impl Metrics {
    pub(crate) fn get_disk_usage(&self) -> Option<DiskUsage> {
        let capacity_bytes = self.disk_capacity_bytes.get();
        (capacity_bytes > 0).then(|| DiskUsage {
            capacity_bytes,
            available_bytes: self.disk_available_bytes.get(),
            growth_bytes_per_day: self.disk_growth_bytes_per_day.get(),
        })
    }

    /// Returns why the replica is not in full service, for `/readyz`.
    pub(crate) fn check_readiness(&self) -> Result<(), String> {
        let conditions = [
            (
                self.active.get() == 1,
                "recovering, changing epoch or replaced",
            ),
            (
                self.clock_trusted.get() == 1,
                "the peers have not confirmed the wall clock",
            ),
            (
                self.attesting.get() == 1,
                "not attesting: the attestation key is missing",
            ),
            (self.storage_blocked.get() == 0, "storage is blocked"),
            (
                self.connected_peers.get() >= self.required_peers.get(),
                "too few peers are connected for a quorum",
            ),
            (
                self.audit_log_complete.get() == 1,
                "the audit log is incomplete",
            ),
            (self.recovering.get() == 0, "catching up with the peers"),
            (self.overdue_sites.get() == 0, "a revocation is overdue"),
        ];
        conditions
            .into_iter()
            .try_for_each(|(is_met, reason)| if is_met { Ok(()) } else { Err(reason.into()) })
    }
}
