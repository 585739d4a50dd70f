//! The health of the replicas, from their own reports. It is advisory: f of them may be Byzantine.

mod connectivity;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::pin::pin;
use std::time::Duration;

use futures::future::{maybe_done, pending};
use futures::stream::{FuturesUnordered, StreamExt};
use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_core::{ClusterId, Epoch, Height, ReplicaId, SiteId, TrustBundle};
use qlease_net::{Endpoint, NetError, Protocol, ServerKey, connect};
use qlease_registry::{ReplicaStatus, Request, Response, RulesVersion};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::connectivity::{compute_fault_margin, has_connected_quorum};
use crate::Client;
use crate::rules::ReplicaRules;
use crate::transport::{CallEvent, Lane, sanitize_text};

/// The least time for which a server is awaited, unless the client's timeout is shorter.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

const AUDIT_GAP_PROBLEM: &str = "the replica attests, but no replica that answers has verified a complete audit log; if this lasts with all replicas running, an entry is lost: run `qlease backup create --without-log`, and restore that backup";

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
    /// The duration of the status request, if the replica sent any response.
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
    /// It votes and attests, reaches a quorum of peers, and holds their blocks and the whole audit log.
    Ready,
    /// It is catching up (R6), or fetching the audit log.
    Recovering,
    /// It attests, but reaches too few peers to commit a block.
    Disconnected,
    /// It has stopped attesting (R7, R11), or does not support the active rules version.
    Stopped,
    /// It answers, but refuses the client's key, so its state is unknown.
    Unknown,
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
    /// Whether enough replicas attest and reach each other to renew leases and commit decisions.
    /// That includes those that are not ready only because they still fetch data.
    pub has_quorum: bool,
    /// Why the cluster cannot regain a quorum by itself, if more than f replicas report a lost disk.
    pub data_loss: Option<String>,
    /// How many more replicas may fail, whichever they are, with a quorum of ready ones left that
    /// reach each other. One that more than f others accuse counts as failed.
    pub tolerable_failure_count: usize,
    /// Each replica, in ID order.
    pub replicas: Vec<ReplicaReport>,
}

impl Client {
    /// Asks every replica for its status. Works without a quorum.
    ///
    /// Like a read, it waits up to the client's timeout for a quorum. Once a quorum is ready, the
    /// other replicas get as long again, and at least 1.5 s.
    pub async fn get_cluster_health(&self) -> ClusterHealth {
        self.collect_health(self.get_trust_bundle().get_quorum_size())
            .await
    }

    /// Like [`Self::get_cluster_health`], but waits up to the client's timeout for every replica.
    pub async fn probe_all_replicas(&self) -> ClusterHealth {
        self.collect_health(self.get_trust_bundle().replicas.len())
            .await
    }

    async fn collect_health(&self, sufficient_ready_count: usize) -> ClusterHealth {
        let start_time = Instant::now();
        let cancellation = watch::Sender::new(());
        let mut probes: FuturesUnordered<_> = self
            .get_trust_bundle()
            .iter_replica_ids()
            .map(|replica_id| self.probe_replica(replica_id, cancellation.subscribe()))
            .collect();
        let (mut replicas, mut ready_count) = (Vec::new(), 0);
        while ready_count < sufficient_ready_count
            && let Some((report, rules)) = probes.next().await
        {
            ready_count += usize::from(report.state == ReplicaState::Ready);
            replicas.push((report, rules));
        }
        let mut remaining = probes.collect::<Vec<_>>();
        let grace_period = start_time.elapsed().max(STATUS_TIMEOUT);
        replicas.extend(match timeout(grace_period, &mut remaining).await {
            Ok(reports) => reports,
            Err(_) => {
                cancellation.send_replace(());
                remaining.await
            }
        });
        replicas.sort_by_key(|(report, _)| report.id);
        let bundle = self.get_trust_bundle();
        let mut versions = Vec::from_iter(
            replicas
                .iter()
                .filter_map(|(_, rules)| Some(rules.as_ref()?.active)),
        );
        versions.sort_unstable();
        // Among f + 1 replicas, a correct one has applied the activation.
        let active = versions.into_iter().nth_back(bundle.get_fault_count_max());
        let replicas = replicas
            .into_iter()
            .map(|(report, rules)| report.with_rules(rules, active));
        ClusterHealth::new(&bundle, replicas.collect())
    }

    async fn probe_replica(
        &self,
        id: ReplicaId,
        mut cancellation: watch::Receiver<()>,
    ) -> (ReplicaReport, Option<ReplicaRules>) {
        let address = &self.transport.get_connection(id, Lane::General).address;
        let mut report = ReplicaReport {
            id,
            address: address.clone(),
            ..ReplicaReport::default()
        };
        let mut call =
            self.transport
                .call_on_lane(self.status_lane, [id], Request::GetStatus, self.timeout);
        let receive_reply = async {
            loop {
                if let CallEvent::Reply(reply) = call.receive_event().await.ok()? {
                    // A recovering replica answers an unknown key with `Unavailable` (R6).
                    report.round_trip_ms = Some(reply.round_trip.as_micros() as f64 / 1000.0);
                    if matches!(reply.response, Response::Status(_) | Response::Rejected(_)) {
                        return Some(reply);
                    }
                }
            }
        };
        // The requests leave together, so that the versions add no round trip.
        let mut rules = pin!(maybe_done(self.probe_replica_rules(id)));
        let poll_rules = async {
            rules.as_mut().await;
            pending().await
        };
        let reply = tokio::select! {
            biased;
            reply = receive_reply => reply,
            reply = poll_rules => reply,
            () = wait_for_refusal(address) => None,
            _ = cancellation.changed() => None,
        };
        if let Some(reply) = reply {
            if let Response::Status(status) = reply.response {
                let fault_count_max = self.get_trust_bundle().get_fault_count_max();
                let report = report.with_status(status, reply.round_trip, fault_count_max);
                if report.is_attesting() {
                    tokio::select! {
                        () = rules.as_mut() => {}
                        () = wait_for_refusal(address) => {}
                        _ = cancellation.changed() => {}
                    }
                }
                return (report, rules.take_output().flatten());
            }
            report.state = ReplicaState::Unknown;
        }
        report.problem = Some(call.describe_replica(id));
        (report, None)
    }
}

/// Completes once the host at `address` refuses a connection. That shows that no replica runs there,
/// whereas any other failure may be caused by a slow link or name server.
async fn wait_for_refusal(address: &str) {
    let endpoint = Endpoint {
        address: address.into(),
        protocol: Protocol::Client,
        server_key: ServerKey::Unverified,
        identity: None,
    };
    loop {
        sleep(STATUS_TIMEOUT).await;
        if let Err(NetError::Connect { cause, .. }) = connect(&endpoint).await
            && cause.kind() == ErrorKind::ConnectionRefused
        {
            return;
        }
    }
}

impl ReplicaReport {
    fn with_status(
        self,
        status: ReplicaStatus,
        round_trip: Duration,
        fault_count_max: usize,
    ) -> Self {
        let midpoint = qlease_clock::read_wall_time() - round_trip / 2;
        let disconnected_count = status
            .peers
            .iter()
            .filter(|peer| !peer.is_connected)
            .count();
        let (state, problem) = match (status.is_recovering, &status.attestation_stop_reason) {
            (true, Some(reason)) => (ReplicaState::Recovering, Some(sanitize_text(reason))),
            (false, Some(reason)) => (ReplicaState::Stopped, Some(sanitize_text(reason))),
            (_, None) if disconnected_count > fault_count_max => (
                ReplicaState::Disconnected,
                Some(format!(
                    "{disconnected_count} peers are not connected, and a quorum allows {fault_count_max}"
                )),
            ),
            (true, None) => (
                ReplicaState::Recovering,
                Some(
                    "the replica attests, but still fetches the audit log or recent blocks".into(),
                ),
            ),
            (false, None) => (ReplicaState::Ready, None),
        };
        Self {
            state,
            problem,
            clock_offset_ms: Some((status.wall_time.0 as f64 - midpoint.0 as f64) / 1000.0),
            status: Some(status),
            ..self
        }
    }

    /// Corrects the state of a replica that lacks the `active` rules, which its status does not say.
    fn with_rules(mut self, rules: Option<ReplicaRules>, active: Option<RulesVersion>) -> Self {
        if let (Some(ReplicaRules { supported, .. }), Some(active)) = (rules, active)
            && supported < active
            && self.is_attesting()
        {
            self.state = ReplicaState::Stopped;
            self.problem = Some(format!(
                "the replica supports rules version {supported}, but version {active} is active, so it cannot follow the log; upgrade it"
            ));
        } else if rules.is_none() && self.state == ReplicaState::Ready {
            self.state = ReplicaState::Recovering;
            self.problem = Some("the replica attests, but did not report its rules version".into());
        }
        self
    }

    /// Returns whether the replica attests the current log, as it also may while it is not ready.
    pub fn is_attesting(&self) -> bool {
        self.state != ReplicaState::Stopped
            && self
                .status
                .as_ref()
                .is_some_and(|status| status.attestation_stop_reason.is_none())
    }

    /// Returns whether the replica reports that it has no connection to `peer_id`.
    pub(crate) fn is_disconnected_from(&self, peer_id: ReplicaId) -> bool {
        let mut peers = self.status.iter().flat_map(|status| &status.peers);
        peers.any(|peer| peer.replica_id == peer_id && !peer.is_connected)
    }
}

impl ClusterHealth {
    /// Returns whether more than f replicas, and so a correct one, refuse the client's key. The
    /// counts and [`Self::has_quorum`] then say nothing about the cluster.
    pub fn is_key_refused(&self) -> bool {
        let states = self.replicas.iter().map(|replica| replica.state);
        states
            .filter(|state| *state == ReplicaState::Unknown)
            .count()
            > self.replicas.len() - self.quorum_size
    }

    /// Returns whether the ready replicas other than `excluded_id` form a quorum.
    pub fn has_ready_quorum_without(&self, excluded_id: ReplicaId) -> bool {
        let peers =
            Vec::from_iter(self.replicas.iter().filter(|replica| {
                replica.id != excluded_id && replica.state == ReplicaState::Ready
            }));
        has_connected_quorum(&peers, self.quorum_size)
    }

    /// Returns whether a quorum attests although every replica that answers is still fetching data.
    /// They cannot all trail each other, so each lacks an audit log entry or has not verified its log.
    pub fn lacks_complete_audit_log(&self) -> bool {
        let mut statuses = self.replicas.iter().flat_map(|replica| &replica.status);
        self.has_quorum && statuses.all(|status| status.is_recovering)
    }

    /// Returns whether the other replicas form a quorum that can admit a replacement of `replaced_id`.
    /// They must be ready, unless no replica has a complete audit log to wait for.
    pub fn can_replace_replica(&self, replaced_id: ReplicaId) -> bool {
        if !self.lacks_complete_audit_log() {
            return self.has_ready_quorum_without(replaced_id);
        }
        let peers = Vec::from_iter(
            self.replicas
                .iter()
                .filter(|replica| replica.id != replaced_id && replica.is_attesting()),
        );
        has_connected_quorum(&peers, self.quorum_size)
    }

    /// Returns whether enough replicas attest for leases, which need no connections between them.
    pub fn has_attesting_quorum(&self) -> bool {
        self.list_attesting_statuses().count() >= self.quorum_size
    }

    /// Counts the sites that too few replicas attest because a revocation is overdue (R8).
    pub fn count_stalled_sites(&self) -> usize {
        let mut overdue_counts = BTreeMap::<_, usize>::new();
        for status in self.list_attesting_statuses() {
            for site_id in BTreeSet::from_iter(&status.overdue_sites) {
                *overdue_counts.entry(site_id).or_default() += 1;
            }
        }
        let attesting_count = self.list_attesting_statuses().count();
        overdue_counts
            .into_values()
            .filter(|overdue_count| attesting_count - overdue_count < self.quorum_size)
            .count()
    }

    /// Finds the replicas that answer the client, but to which `replica` has no connection.
    pub fn find_disconnected_peers(&self, replica: &ReplicaReport) -> Vec<ReplicaId> {
        let is_disconnected = |other: &&ReplicaReport| {
            other.status.is_some() && replica.is_disconnected_from(other.id)
        };
        let peers = self.replicas.iter().filter(is_disconnected);
        peers.map(|peer| peer.id).collect()
    }

    /// Counts the replicas that attest and have no overdue revocation in a site (R8).
    pub(crate) fn count_attesting_replicas(&self, site_id: SiteId) -> usize {
        self.list_attesting_statuses()
            .filter(|status| !status.overdue_sites.contains(&site_id))
            .count()
    }

    fn list_attesting_statuses(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas
            .iter()
            .filter(|replica| replica.is_attesting())
            .filter_map(|replica| replica.status.as_ref())
    }

    /// Returns the median of the replicas' clocks minus the client's, in milliseconds.
    pub fn compute_median_clock_offset_ms(&self) -> Option<f64> {
        self.compute_median(|replica| replica.clock_offset_ms)
    }

    /// Returns the least and the greatest median clock offset that the round trips allow.
    pub fn compute_median_clock_bounds_ms(&self) -> Option<(f64, f64)> {
        let compute_bound = |fraction: f64| {
            self.compute_median(|replica| {
                Some(replica.clock_offset_ms? + fraction * replica.round_trip_ms?)
            })
        };
        compute_bound(-0.5).zip(compute_bound(0.5))
    }

    /// Finds the replicas whose clock differs from the median by more than the assumed error plus
    /// the uncertainty of both measurements, each with that difference in milliseconds.
    pub fn find_clock_outliers(&self) -> Vec<(ReplicaId, f64)> {
        let median_ms = self.compute_median_clock_offset_ms();
        let bounds_ms = self.compute_median_clock_bounds_ms();
        let find_outlier = |replica: &ReplicaReport| {
            let (offset_ms, (lower_ms, upper_ms)) = (replica.clock_offset_ms?, bounds_ms?);
            let limit_ms = REPLICA_CLOCK_ERROR.as_millis() as f64 + replica.round_trip_ms? / 2.0;
            (offset_ms < lower_ms - limit_ms || offset_ms > upper_ms + limit_ms)
                .then_some((replica.id, offset_ms - median_ms?))
        };
        self.replicas.iter().filter_map(find_outlier).collect()
    }

    fn compute_median(&self, get_value: impl Fn(&ReplicaReport) -> Option<f64>) -> Option<f64> {
        let mut values: Vec<_> = self.replicas.iter().filter_map(get_value).collect();
        values.sort_by(f64::total_cmp);
        values.get(values.len() / 2).copied()
    }

    fn new(bundle: &TrustBundle, mut replicas: Vec<ReplicaReport>) -> Self {
        let statuses = || {
            replicas
                .iter()
                .filter_map(|replica| Some((replica.id, replica.status.as_ref()?)))
        };
        let mut heights: Vec<_> = statuses().map(|(_, status)| status.height).collect();
        heights.sort_unstable();
        let height = heights.into_iter().nth_back(bundle.get_fault_count_max());
        let find_accusers = |accused_id| {
            let accusers = statuses().filter(|(_, status)| {
                status
                    .evidence
                    .iter()
                    .any(|evidence| evidence.replica_id == accused_id)
            });
            accusers.map(|(accuser_id, _)| accuser_id).collect()
        };
        let accusers: Vec<Vec<_>> = bundle.iter_replica_ids().map(find_accusers).collect();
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
        let correct = Vec::from_iter(
            ready.filter(|replica| replica.accused_by.len() <= bundle.get_fault_count_max()),
        );
        let attesting = Vec::from_iter(replicas.iter().filter(|replica| replica.is_attesting()));
        let lost_count = replicas
            .iter()
            .filter_map(|replica| replica.problem.as_deref())
            .filter(|problem| problem.starts_with(ReplicaStatus::LOST_DISK_PREFIX))
            .count();
        let fault_count_max = bundle.get_fault_count_max();
        let data_loss = (lost_count > fault_count_max).then(|| {
            format!("{lost_count} replicas report an empty or rolled-back data directory, and at most {fault_count_max} can rejoin, so the cluster does not recover by itself; put the current directories back, or restore a backup into a new cluster")
        });
        let mut health = Self {
            data_loss,
            cluster_id: bundle.cluster,
            epoch: bundle.epoch,
            height,
            ready_count,
            quorum_size: bundle.get_quorum_size(),
            has_quorum: has_connected_quorum(&attesting, bundle.get_quorum_size()),
            tolerable_failure_count: compute_fault_margin(&correct, bundle.get_quorum_size()),
            replicas,
        };
        if health.lacks_complete_audit_log() {
            for replica in &mut health.replicas {
                if replica.state == ReplicaState::Recovering && replica.is_attesting() {
                    replica.problem = Some(AUDIT_GAP_PROBLEM.into());
                }
            }
        }
        health
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::TestCluster;
    use qlease_registry::{Evidence, PeerStatus};

    use super::*;

    fn create_health(statuses: impl Fn(u8) -> ReplicaStatus) -> ClusterHealth {
        let create_report = |index| {
            ReplicaReport {
                id: ReplicaId(index),
                ..ReplicaReport::default()
            }
            .with_status(statuses(index), Duration::ZERO, 2)
        };
        ClusterHealth::new(
            &TestCluster::new(1).bundle,
            (0..7).map(create_report).collect(),
        )
    }

    fn create_health_without_links(cut_links: &[(u8, u8)]) -> ClusterHealth {
        create_health(|index| {
            let peers = (0..7).filter(|peer| *peer != index).map(|peer| PeerStatus {
                replica_id: ReplicaId(peer),
                is_connected: !cut_links.contains(&(index.min(peer), index.max(peer))),
                ..PeerStatus::default()
            });
            ReplicaStatus {
                peers: peers.collect(),
                ..ReplicaStatus::default()
            }
        })
    }

    #[test]
    fn lost_links_reduce_the_ready_count_and_the_fault_margin() {
        let isolate_from = |first_id: u8| {
            Vec::from_iter((first_id..7).flat_map(|id| (0..id).map(move |peer| (peer, id))))
        };
        for (cut_links, expected) in [
            (vec![], (7, true, 2)),
            (vec![(0, 1)], (7, true, 1)),
            (isolate_from(6), (6, true, 1)),
            (isolate_from(5), (5, true, 0)),
            (isolate_from(4), (0, false, 0)),
        ] {
            let health = create_health_without_links(&cut_links);
            let actual = (
                health.ready_count,
                health.has_quorum,
                health.tolerable_failure_count,
            );
            assert_eq!(actual, expected, "{cut_links:?}");
        }
        let health = create_health_without_links(&isolate_from(5));
        assert_eq!(health.replicas[5].state, ReplicaState::Disconnected);
        assert!(health.has_ready_quorum_without(ReplicaId(5)));
        assert!(!health.has_ready_quorum_without(ReplicaId(4)));
    }

    #[test]
    fn replicas_without_the_audit_log_keep_the_quorum_but_give_no_margin() {
        let health = create_health(|index| ReplicaStatus {
            is_recovering: index < 3,
            ..ReplicaStatus::default()
        });
        assert_eq!((health.ready_count, health.tolerable_failure_count), (4, 0));
        assert!(health.has_quorum && !health.has_ready_quorum_without(ReplicaId(0)));
    }

    #[test]
    fn replacement_needs_ready_peers_unless_every_audit_log_has_a_gap() {
        for (complete_count, stopped_count, expected) in [
            (0, 0, [true, true]),
            (0, 1, [true, true]),
            (0, 2, [false, true]),
            (0, 3, [false, false]),
            (1, 0, [false, false]),
            (4, 0, [false, false]),
            (5, 0, [false, true]),
        ] {
            let health = create_health(|index| ReplicaStatus {
                is_recovering: index >= complete_count,
                attestation_stop_reason: (index >= 7 - stopped_count).then(|| "stopped".into()),
                ..ReplicaStatus::default()
            });
            assert_eq!(
                [0, 6].map(|id| health.can_replace_replica(ReplicaId(id))),
                expected,
                "{complete_count} complete, {stopped_count} stopped"
            );
            assert_eq!(
                health.replicas[1].problem.as_deref() == Some(AUDIT_GAP_PROBLEM),
                complete_count == 0 && stopped_count <= 2
            );
        }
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
    fn only_three_overdue_reports_stall_a_site() {
        for (reporter_count, expected_count) in [(2, 0), (3, 1)] {
            let health = create_health(|index| ReplicaStatus {
                overdue_sites: vec![
                    SiteId::from_name("north");
                    9 * usize::from(index < reporter_count)
                ],
                ..ReplicaStatus::default()
            });
            assert_eq!(health.count_stalled_sites(), expected_count);
        }
    }

    #[test]
    fn asymmetric_delay_to_the_majority_makes_no_correct_clock_an_outlier() {
        let mut health = create_health(|_| ReplicaStatus::default());
        for replica in &mut health.replicas {
            let (offset_ms, round_trip_ms) = match replica.id.0 {
                0 => (2000.0, 1.0),
                1 | 2 => (0.0, 1.0),
                _ => (300.0, 600.0),
            };
            replica.clock_offset_ms = Some(offset_ms);
            replica.round_trip_ms = Some(round_trip_ms);
        }
        assert_eq!(health.find_clock_outliers(), [(ReplicaId(0), 1700.0)]);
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
