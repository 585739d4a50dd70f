//! Faults that a running replica applies to itself, and queries of the replicas' status.

use std::time::Duration;

use anyhow::{Context, Result};
use qlease_byzantine::ByzantineSettings;
use qlease_core::{ReplicaId, SiteId};
use qlease_registry::ReplicaStatus;
use qlease_sim::RunTime;

use super::FaultRun;
use crate::control::{ActiveFault, Effect};
use crate::scenario::Byzantine;

/// How long the search for the proposer, and with it the fault, waits for a replica that is down.
const PROPOSER_QUERY_TIMEOUT: Duration = Duration::from_millis(400);

impl FaultRun<'_> {
    pub(super) async fn run_byzantine(&self, fault: &Byzantine) {
        self.controller
            .faulty_replicas
            .lock()
            .extend(&self.replicas);
        self.hold_effect(Effect::Byzantine(fault.create_settings(&self.replicas)))
            .await;
    }

    pub(super) async fn run_clock_error(&self, step_ms: i32, rate_ppm: i32) {
        let since = qlease_clock::read_wall_time();
        self.hold_effect(Effect::ClockError {
            step_us: i64::from(step_ms) * 1000,
            rate_ppm,
            since,
        })
        .await;
    }

    /// Applies `effect` until the fault ends. Without a scheduled end, Byzantine replicas and wrong clocks also
    /// take part in reading the final state.
    pub(super) async fn hold_effect(&self, effect: Effect) {
        self.activate_effect(|_| effect.clone());
        if self.scheduled_end < RunTime::MAX
            || !matches!(effect, Effect::Byzantine(_) | Effect::ClockError { .. })
        {
            self.wait_for_end().await;
            self.controller
                .deactivate_fault(&self.replicas, self.fault_index);
        }
    }

    pub(super) fn activate_effect(&self, create_effect: impl Fn(u8) -> Effect) {
        for &replica in &self.replicas {
            self.controller.activate_fault(
                replica,
                ActiveFault {
                    index: self.fault_index,
                    effect: create_effect(replica),
                },
            );
        }
    }

    /// Returns the proposer that most replicas name, and the replicas that would replace it.
    pub(super) async fn find_proposers(&self, proposer_count: u8) -> Result<Vec<u8>> {
        let mut claims = Vec::new();
        while claims.is_empty() && self.context.clock.now() < self.context.world.get_drain_end() {
            claims.extend(
                self.query_statuses(PROPOSER_QUERY_TIMEOUT)
                    .await
                    .into_iter()
                    .filter_map(|status| status?.proposer),
            );
        }
        let count_claims =
            |proposer: &&ReplicaId| claims.iter().filter(|claim| claim == proposer).count();
        let proposer = claims
            .iter()
            .max_by_key(count_claims)
            .context("no replica reported a proposer")?;
        let replicas = (0..self.context.world.get_scenario().cluster.replica_count).cycle();
        self.evidence.add_count("proposer", proposer.0.into());
        Ok(replicas
            .skip(proposer.0.into())
            .take(proposer_count.into())
            .collect())
    }

    /// Returns the status of each replica that answers within `timeout`, by index.
    pub(super) async fn query_statuses(&self, timeout: Duration) -> Vec<Option<ReplicaStatus>> {
        let client = self.context.operator.get_client().with_timeout(timeout);
        client
            .get_cluster_health()
            .await
            .replicas
            .into_iter()
            .map(|report| report.status)
            .collect()
    }
}

impl Byzantine {
    pub(super) fn create_settings(&self, replicas: &[u8]) -> ByzantineSettings {
        ByzantineSettings {
            behaviours: self.behaviours.clone(),
            colluding_replicas: replicas.iter().copied().map(ReplicaId).collect(),
            sites: self
                .sites
                .iter()
                .map(|name| SiteId::from_name(name))
                .collect(),
            delay_ms: self.delay_ms,
            flood_rate_per_s: self.flood_rate_per_s,
        }
    }
}
