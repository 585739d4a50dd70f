//! The health of the replicas, from their own reports. It is advisory: f of them may lie.

use std::time::Duration;

use futures::future::join_all;
use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_core::{ClusterId, Epoch, Height, ReplicaId, SiteId, TrustBundle};
use qlease_registry::{ReplicaStatus, Request, Response};
use serde::Serialize;

use crate::Client;
use crate::transport::{CallEvent, sanitize_text};

/// How long a server may take to connect and answer before it counts as unreachable.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

/// What the client observed of one replica.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ReplicaReport {
    /// The replica.
    pub id: ReplicaId,
    /// The address at which the client reaches it.
    pub address: String,
    /// Whether it can contribute to a quorum.
    pub state: ReplicaState,
    /// Why it is not ready.
    pub problem: Option<String>,
    /// The number of blocks by which it trails [`ClusterHealth::height`].
    pub lag: Option<u64>,
    /// The duration of the status request.
    pub round_trip_ms: Option<f64>,
    /// Its clock minus the client's, with an uncertainty of half the round trip.
    pub clock_offset_ms: Option<f64>,
    /// The replicas that report evidence against it. More than f of them include a correct one.
    pub accused_by: Vec<ReplicaId>,
    /// Its own report.
    pub status: Option<ReplicaStatus>,
}

/// Whether a replica can contribute to a quorum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It votes and attests.
    Ready,
    /// It is catching up (R6).
    Recovering,
    /// It has stopped attesting (R7, R11).
    Stopped,
    /// It sent no status.
    #[default]
    Unreachable,
}

/// The state of all replicas.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClusterHealth {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The newest epoch that the client has verified.
    pub epoch: Epoch,
    /// The greatest height that f + 1 replicas report, so that a correct one has reached it.
    pub height: Option<Height>,
    /// The number of ready replicas.
    pub ready_count: usize,
    /// The number of replicas that a lease or an acknowledgement needs.
    pub quorum_size: usize,
    /// Whether enough replicas are ready to renew leases and commit decisions.
    pub has_quorum: bool,
    /// How many more replicas may fail. One that more than f others accuse counts as failed.
    pub tolerable_failure_count: usize,
    /// Each replica, in ID order.
    pub replicas: Vec<ReplicaReport>,
}

impl Client {
    /// Asks every replica for its status. Works without a quorum.
    pub async fn get_cluster_health(&self) -> ClusterHealth {
        let replica_ids = self.get_trust_bundle().replica_ids();
        let replicas = join_all(replica_ids.map(|replica_id| self.probe_replica(replica_id))).await;
        ClusterHealth::new(&self.get_trust_bundle(), replicas)
    }

    async fn probe_replica(&self, id: ReplicaId) -> ReplicaReport {
        let address = self.transport.connections[usize::from(id.0)]
            .address
            .clone();
        let report = ReplicaReport {
            id,
            address,
            ..ReplicaReport::default()
        };
        let mut call = self.transport.call_replicas(
            [id],
            Request::GetStatus,
            self.timeout.min(STATUS_TIMEOUT),
        );
        while let Ok(event) = call.receive_event().await {
            if let CallEvent::Reply(reply) = event {
                match reply.response {
                    Response::Status(status) => {
                        return report.with_status(status, reply.round_trip);
                    }
                    _ => break,
                }
            }
        }
        ReplicaReport {
            problem: Some(call.describe_replica(id)),
            ..report
        }
    }
}

impl ReplicaReport {
    fn with_status(self, status: ReplicaStatus, round_trip: Duration) -> Self {
        let midpoint = qlease_clock::read_wall_time() - round_trip / 2;
        let state = match (status.is_recovering, &status.attestation_stop_reason) {
            (true, _) => ReplicaState::Recovering,
            (false, Some(_)) => ReplicaState::Stopped,
            (false, None) => ReplicaState::Ready,
        };
        Self {
            state,
            problem: status.attestation_stop_reason.as_deref().map(sanitize_text),
            round_trip_ms: Some(round_trip.as_micros() as f64 / 1000.0),
            clock_offset_ms: Some((status.wall_time.0 as f64 - midpoint.0 as f64) / 1000.0),
            status: Some(status),
            ..self
        }
    }
}

impl ClusterHealth {
    /// Counts the replicas that are ready and have no overdue revocation in a site (R8).
    pub(crate) fn count_attesting_replicas(&self, site_id: SiteId) -> usize {
        let ready = self
            .replicas
            .iter()
            .filter(|replica| replica.state == ReplicaState::Ready);
        let statuses = ready.filter_map(|replica| replica.status.as_ref());
        statuses
            .filter(|status| !status.overdue_sites.contains(&site_id))
            .count()
    }

    /// Returns the median of the replicas' clocks minus the client's, in milliseconds.
    pub fn compute_median_clock_offset_ms(&self) -> Option<f64> {
        let mut offsets: Vec<_> = self
            .replicas
            .iter()
            .filter_map(|replica| replica.clock_offset_ms)
            .collect();
        offsets.sort_by(f64::total_cmp);
        offsets.get(offsets.len() / 2).copied()
    }

    /// Finds the replicas whose clock differs from the median by more than the assumed error plus
    /// the measurement uncertainty, each with that difference in milliseconds.
    pub fn find_clock_outliers(&self) -> Vec<(ReplicaId, f64)> {
        let median_ms = self.compute_median_clock_offset_ms();
        let find_outlier = |replica: &ReplicaReport| {
            let difference_ms = replica.clock_offset_ms? - median_ms?;
            let limit_ms = REPLICA_CLOCK_ERROR.as_millis() as f64 + replica.round_trip_ms? / 2.0;
            (difference_ms.abs() > limit_ms).then_some((replica.id, difference_ms))
        };
        self.replicas.iter().filter_map(find_outlier).collect()
    }

    fn new(bundle: &TrustBundle, mut replicas: Vec<ReplicaReport>) -> Self {
        let statuses = || {
            replicas
                .iter()
                .filter_map(|replica| Some((replica.id, replica.status.as_ref()?)))
        };
        let mut heights: Vec<_> = statuses().map(|(_, status)| status.height).collect();
        heights.sort_unstable();
        let height = heights.into_iter().nth_back(bundle.fault_count_max());
        let find_accusers = |accused_id| {
            let accusers = statuses().filter(|(_, status)| {
                status
                    .evidence
                    .iter()
                    .any(|evidence| evidence.replica_id == accused_id)
            });
            accusers.map(|(accuser_id, _)| accuser_id).collect()
        };
        let accusers: Vec<Vec<_>> = bundle.replica_ids().map(find_accusers).collect();
        for (replica, accused_by) in replicas.iter_mut().zip(accusers) {
            let own_height = replica.status.as_ref().map(|status| status.height);
            replica.lag = height
                .zip(own_height)
                .map(|(height, own)| height.0.saturating_sub(own.0));
            replica.accused_by = accused_by;
        }
        let ready = replicas
            .iter()
            .filter(|replica| replica.state == ReplicaState::Ready);
        let ready_count = ready.clone().count();
        let correct_count = ready
            .filter(|replica| replica.accused_by.len() <= bundle.fault_count_max())
            .count();
        Self {
            cluster_id: bundle.cluster,
            epoch: bundle.epoch,
            height,
            ready_count,
            quorum_size: bundle.quorum_size(),
            has_quorum: ready_count >= bundle.quorum_size(),
            tolerable_failure_count: correct_count.saturating_sub(bundle.quorum_size()),
            replicas,
        }
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::fixtures::TestCluster;
    use qlease_registry::Evidence;

    use super::*;

    fn create_health(statuses: impl Fn(u8) -> ReplicaStatus) -> ClusterHealth {
        let create_report = |index| {
            ReplicaReport {
                id: ReplicaId(index),
                ..ReplicaReport::default()
            }
            .with_status(statuses(index), Duration::ZERO)
        };
        ClusterHealth::new(
            &TestCluster::new(1).bundle,
            (0..7).map(create_report).collect(),
        )
    }

    #[test]
    fn two_false_heights_do_not_make_correct_replicas_lag() {
        let health = create_health(|index| ReplicaStatus {
            height: Height(if index < 2 { 1000 } else { 10 }),
            ..ReplicaStatus::default()
        });
        assert_eq!(health.height, Some(Height(10)));
        assert!(health.replicas.iter().all(|replica| replica.lag == Some(0)));
    }

    #[test]
    fn only_three_accusers_reduce_the_fault_margin() {
        for (accuser_count, expected_margin) in [(2, 2), (3, 1)] {
            let health = create_health(|index| {
                let evidence = Evidence {
                    replica_id: ReplicaId(6),
                    kind: "equivocation".into(),
                    count: 1,
                    detail: String::new(),
                };
                ReplicaStatus {
                    evidence: Vec::from_iter((index < accuser_count).then_some(evidence)),
                    ..ReplicaStatus::default()
                }
            });
            assert_eq!(health.tolerable_failure_count, expected_margin);
        }
    }
}
