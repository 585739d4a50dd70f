//! Counts the protocol violations of peers, for operators. Nothing in the protocol depends on it.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use qlease_core::ReplicaId;
use qlease_registry::Evidence;

use crate::metrics::Metrics;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Violation {
    Equivocation,
    InvalidMessage,
    InvalidBlock,
    DuplicateProcess,
}

impl Violation {
    fn get_name(self) -> &'static str {
        match self {
            Self::Equivocation => "equivocation",
            Self::InvalidMessage => "invalid_message",
            Self::InvalidBlock => "invalid_block",
            Self::DuplicateProcess => "duplicate_process",
        }
    }
}

pub(super) struct EvidenceLog {
    entries: BTreeMap<(ReplicaId, Violation), Evidence>,
    metrics: Arc<Metrics>,
}

impl EvidenceLog {
    pub(super) fn new(metrics: Arc<Metrics>) -> Self {
        Self {
            entries: BTreeMap::new(),
            metrics,
        }
    }

    pub(super) fn record_violation(
        &mut self,
        replica_id: ReplicaId,
        violation: Violation,
        detail: impl Display,
    ) {
        let kind = violation.get_name().to_owned();
        let count = 1 + self
            .entries
            .get(&(replica_id, violation))
            .map_or(0, |entry| entry.count);
        // A faulty peer can repeat a violation at line rate.
        if count.is_power_of_two() {
            tracing::warn!(%replica_id, kind, count, %detail, "replica violated the protocol");
        }
        self.metrics
            .misbehaviour
            .get_or_create(&vec![
                ("replica", replica_id.to_string()),
                ("kind", kind.clone()),
            ])
            .inc();
        self.entries.insert(
            (replica_id, violation),
            Evidence {
                replica_id,
                kind,
                count,
                detail: detail.to_string(),
            },
        );
    }

    pub(super) fn list_entries(&self) -> Vec<Evidence> {
        self.entries.values().cloned().collect()
    }
}
