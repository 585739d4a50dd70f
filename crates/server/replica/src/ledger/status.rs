//! Reports the ledger's state to operators, in status responses and metrics.

use qlease_core::MonotonicTime;
use qlease_registry::{Alerts, OperatorUsage, PeerStatus, ReplicaStatus, RulesVersion, SiteEnds};

use super::activity::Inactivity;
use super::context::Context;
use super::mempool::Mempool;
use super::peers::Peers;
use super::phase::Phase;

const ALERT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(5);

pub(super) fn create_status(
    context: &Context,
    phase: &Phase,
    peers: &Peers,
    mempool: &Mempool,
    is_recovering: bool,
    inactivity: Option<Inactivity>,
    now: MonotonicTime,
) -> ReplicaStatus {
    let peers = context.list_peer_ids().map(|replica_id| {
        let heartbeat = peers.iter_connected(now).find(|(id, _)| *id == replica_id);
        let height = heartbeat.map(|(_, heartbeat)| heartbeat.height);
        PeerStatus {
            replica_id,
            is_connected: height.is_some(),
            height,
            ..PeerStatus::default()
        }
    });
    let log = phase.get_log();
    ReplicaStatus {
        epoch: log.map_or(context.options.trust_bundle.epoch, |log| {
            log.state.registry.get_trust_bundle().epoch
        }),
        height: phase.get_height(),
        is_recovering,
        attestation_stop_reason: inactivity.map(|reason| reason.to_string()),
        proposer: log.map(|log| log.voter.consensus.get_proposer()),
        pending_decision_count: mempool.iter_decisions().len() as u32,
        peers: peers.collect(),
        evidence: context.evidence.list_entries(),
        ..ReplicaStatus::default()
    }
}

pub(super) fn update_metrics(
    context: &Context,
    phase: &Phase,
    peers: &Peers,
    mempool: &Mempool,
    is_active: bool,
    is_recovering: bool,
    now: MonotonicTime,
) {
    context
        .metrics
        .audit_log_complete
        .set(context.disk.has_audit_log.into());
    context.metrics.active.set(is_active.into());
    context.metrics.recovering.set(is_recovering.into());
    context
        .metrics
        .required_peers
        .set(context.options.trust_bundle.get_quorum_size() as u64 - 1);
    context
        .metrics
        .supported_rules_version
        .set(u8::from(RulesVersion::LATEST).into());
    context.metrics.height.set(phase.get_height().0);
    context
        .metrics
        .pending_decisions
        .set(mempool.iter_decisions().len() as u64);
    context
        .metrics
        .connected_peers
        .set(peers.iter_connected(now).count() as u64);
    if let Some(log) = phase.get_log() {
        context
            .metrics
            .epoch
            .set(log.state.registry.get_trust_bundle().epoch.0.into());
        context
            .metrics
            .rules_version
            .set(u8::from(log.state.registry.get_rules_version()).into());
        context
            .metrics
            .round
            .set(log.voter.consensus.get_round().into());
    }
}

/// Publishes the registry's alerts. It reads every near end, so it runs only once in [`ALERT_INTERVAL`].
#[derive(Default)]
pub(super) struct AlertMetrics {
    due_at: MonotonicTime,
    published: Alerts,
}

impl AlertMetrics {
    pub(super) fn update_metrics(&mut self, context: &Context, phase: &Phase, now: MonotonicTime) {
        let Some(registry) = phase.get_registry().filter(|_| self.due_at <= now) else {
            return;
        };
        self.due_at = now + ALERT_INTERVAL;
        let alerts = registry.list_alerts(context.cluster_clock.get_time(now), &Default::default());
        if alerts == self.published {
            return;
        }
        let (metrics, Alerts { sites, operators }) = (&context.metrics, &alerts);
        let list_sites = |get_value: fn(&SiteEnds) -> u32| {
            Vec::from_iter(
                sites
                    .iter()
                    .map(|site| (("site", site.name.clone()), get_value(site).into())),
            )
        };
        let list_operators = |get_value: fn(&OperatorUsage) -> u64| {
            Vec::from_iter(
                operators
                    .iter()
                    .map(|usage| (("operator", usage.name.clone()), get_value(usage))),
            )
        };
        for (family, values) in [
            (&metrics.ending_grants, list_sites(|site| site.grant_count)),
            (
                &metrics.ending_admissions,
                list_sites(|site| site.admission_count),
            ),
            (
                &metrics.ending_operators,
                list_operators(|usage| usage.near_end.is_some().into()),
            ),
            (
                &metrics.limit_refusals,
                list_operators(|usage| usage.refused_count),
            ),
        ] {
            family.clear();
            for (label, value) in values {
                family.get_or_create(&vec![label]).set(value);
            }
        }
        self.published = alerts;
    }
}
