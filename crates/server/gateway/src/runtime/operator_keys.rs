//! Learns from the replicas which keys may read robots' status reports.
//!
//! The gateway asks periodically and on status requests. A key counts if f + 1 replicas list it, so
//! faulty replicas can add no reader, and a quorum of answers always includes that many correct ones.
//! The initial bundle may name replaced replicas, so until a quorum has certified the site, a key
//! needs a quorum too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qlease_config::HostAddress;
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::{Digest, MonotonicTime, ReplicaId, TrustBundle};
use qlease_net::Identity;
use qlease_registry::{Request, Response};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::replica_connection::{ConnectionPool, FetchResult, create_client_endpoint};

/// How long after the start of a fetch a listed key is accepted without another, and so how long a
/// removed one can read.
pub(super) const CACHE_LIFETIME: Duration = Duration::from_millis(2500);

/// The shortest interval between two fetches, which any client with an unlisted key can cause.
const FETCH_INTERVAL_MIN: Duration = Duration::from_secs(1);

/// Allows for the four round trips of a fetch, and is below the clients' status timeouts.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct OperatorKeys {
    replica_addresses: Vec<HostAddress>,
    identity: Identity,
    connections: Arc<ConnectionPool>,
    /// Each is locked during a request to its replica, which can outlast the fetch.
    request_locks: [Arc<Mutex<()>>; REPLICA_COUNT_MAX],
    /// Locked during a fetch, so that concurrent requests share its result.
    cache: Mutex<KeyCache>,
}

impl OperatorKeys {
    pub(super) fn new(
        replica_addresses: Vec<HostAddress>,
        identity: Identity,
        connections: Arc<ConnectionPool>,
    ) -> Self {
        Self {
            replica_addresses,
            identity,
            connections,
            request_locks: Default::default(),
            cache: Mutex::default(),
        }
    }

    /// Returns whether the replicas of `bundle` list `fingerprint` as an operator's.
    pub(super) async fn contains_key(&self, bundle: &TrustBundle, fingerprint: &Digest) -> bool {
        let mut cache = self.cache.lock().await;
        if cache.is_fetch_due(qlease_clock::read_monotonic_time(), fingerprint) {
            self.update_cache(&mut cache, bundle).await;
        }
        cache.keys.contains(fingerprint)
    }

    /// Fetches the keys, and returns how many are known afterwards.
    /// Requires that a quorum of `bundle` has certified the site since the gateway started.
    pub(super) async fn refresh_cache(&self, bundle: &TrustBundle) -> usize {
        let mut cache = self.cache.lock().await;
        cache.is_epoch_confirmed = true;
        self.update_cache(&mut cache, bundle).await;
        cache.keys.len()
    }

    async fn update_cache(&self, cache: &mut KeyCache, bundle: &TrustBundle) {
        let start_time = qlease_clock::read_monotonic_time();
        let answers = self.fetch_answers(bundle, Request::GetOperatorKeys).await;
        let answers = Vec::from_iter(answers.into_values());
        let now = qlease_clock::read_monotonic_time();
        cache.fetch_duration = now.saturating_duration_since(start_time);
        cache.record_answers(now, bundle, &answers);
    }

    /// Returns the first quorum of answers to the key list `request`, or those that arrive in time.
    pub(super) async fn fetch_answers(
        &self,
        bundle: &TrustBundle,
        request: Request,
    ) -> BTreeMap<ReplicaId, BTreeSet<Digest>> {
        let (mut tasks, deadline) = (JoinSet::new(), Instant::now() + FETCH_TIMEOUT);
        for ((address, keys), replica) in self
            .replica_addresses
            .iter()
            .zip(&bundle.replicas)
            .zip(bundle.iter_replica_ids())
        {
            let endpoint = create_client_endpoint(address, keys, &self.identity);
            let connections = self.connections.clone();
            let lock = self.request_locks[usize::from(replica.0)].clone();
            let request = request.clone();
            tasks.spawn(async move {
                let _guard = timeout_at(deadline, lock.lock()).await?;
                connections
                    .send_request(replica, &endpoint, request)
                    .await
                    .map(|response| (replica, response))
            });
        }
        collect_answers(tasks, bundle, &request, deadline).await
    }
}

/// Waits for a quorum of answers until `deadline`. Each of the first f answers allows [`FETCH_TIMEOUT`] for
/// the next, because f + 1 are needed to remove a key, and two hung replicas serialize the other handshakes.
async fn collect_answers(
    mut tasks: JoinSet<FetchResult<(ReplicaId, Response)>>,
    bundle: &TrustBundle,
    request: &Request,
    deadline: Instant,
) -> BTreeMap<ReplicaId, BTreeSet<Digest>> {
    let (mut answers, mut answer_deadline) = (BTreeMap::new(), deadline);
    while answers.len() < bundle.get_quorum_size()
        && let Ok(Some(result)) = timeout_at(answer_deadline, tasks.join_next()).await
    {
        if let Ok(Ok((replica, response))) = result
            && let (Request::GetOperatorKeys, Response::OperatorKeys(keys))
            | (Request::GetSiteGatewayKeys, Response::SiteGatewayKeys(keys)) =
                (request, response)
        {
            answers.insert(replica, keys);
            answer_deadline = if answers.len() <= bundle.get_fault_count_max() {
                Instant::now() + FETCH_TIMEOUT
            } else {
                deadline
            };
        }
    }
    // Cancelling the other requests would close their connections, and load the uplink with handshakes.
    tasks.detach_all();
    answers
}

#[derive(Debug, Default)]
struct KeyCache {
    keys: BTreeSet<Digest>,
    fetched_at: Option<MonotonicTime>,
    fetch_duration: Duration,
    is_epoch_confirmed: bool,
}

impl KeyCache {
    fn is_fetch_due(&self, now: MonotonicTime, fingerprint: &Digest) -> bool {
        let interval = if self.keys.contains(fingerprint) {
            CACHE_LIFETIME.saturating_sub(self.fetch_duration)
        } else {
            FETCH_INTERVAL_MIN
        };
        self.fetched_at.is_none_or(|time| time + interval <= now)
    }

    /// Only f + 1 answers that lack a key remove it, so operators keep seeing the fleet during an outage.
    fn record_answers(
        &mut self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        answers: &[BTreeSet<Digest>],
    ) {
        self.fetched_at = Some(now);
        if answers.len() >= bundle.get_quorum_size() {
            self.keys.clear();
        }
        self.keys.retain(|key| {
            // A replica without state lists no key.
            let omissions = answers
                .iter()
                .filter(|keys| !keys.is_empty() && !keys.contains(key));
            omissions.count() <= bundle.get_fault_count_max()
        });
        let mut counts = BTreeMap::<Digest, usize>::new();
        for fingerprint in answers.iter().flatten() {
            *counts.entry(*fingerprint).or_default() += 1;
        }
        let required_count = if self.is_epoch_confirmed {
            bundle.get_fault_count_max() + 1
        } else {
            bundle.get_quorum_size()
        };
        counts.retain(|_, count| *count >= required_count);
        self.keys.extend(counts.into_keys());
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::TestCluster;

    use super::*;

    const OPERATOR: Digest = Digest([1; 32]);
    const OTHER: Digest = Digest([2; 32]);

    #[test]
    fn r11_key_needs_a_quorum_while_the_bundle_may_name_replaced_replicas() {
        let (bundle, mut cache) = (TestCluster::new(1).bundle, KeyCache::default());
        for (answer_count, expected) in [(3, false), (4, false), (5, true)] {
            let answers = vec![BTreeSet::from([OTHER]); answer_count];
            cache.record_answers(MonotonicTime::ZERO, &bundle, &answers);
            assert_eq!(cache.keys.contains(&OTHER), expected);
        }
    }

    #[test]
    fn two_faulty_replicas_change_no_key_and_a_quorum_replaces_one() {
        let (bundle, mut cache) = (TestCluster::new(1).bundle, KeyCache::default());
        cache.is_epoch_confirmed = true;
        for (listed_keys, expected) in [
            (&[OTHER, OTHER, OPERATOR, OPERATOR, OPERATOR][..], OPERATOR),
            (&[OTHER, OTHER, OPERATOR, OPERATOR], OPERATOR),
            (&[], OPERATOR),
            (&[OPERATOR, OPERATOR, OTHER, OTHER, OTHER], OTHER),
        ] {
            let answers = Vec::from_iter(listed_keys.iter().map(|key| BTreeSet::from([*key])));
            cache.record_answers(MonotonicTime::ZERO, &bundle, &answers);
            assert_eq!(cache.keys, [expected].into());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fetch_outlasts_its_timeout_only_while_the_first_three_answers_arrive() {
        let bundle = TestCluster::new(1).bundle;
        for (arrival_times_ms, expected_count, expected_duration_ms) in [
            // One handshake at a time, with a round trip of 250 ms.
            (&[750, 1250, 1750, 2250, 2750][..], 3, 1750),
            (&[750, 750, 750, 1250, 1250], 3, 1000),
            (&[50, 60, 70, 80, 90], 5, 90),
            (&[50, 60], 2, 1060),
            (&[], 0, 1000),
        ] {
            let (mut tasks, start) = (JoinSet::new(), Instant::now());
            tasks.spawn(std::future::pending());
            for (index, &time_ms) in (0..).zip(arrival_times_ms) {
                tasks.spawn(async move {
                    tokio::time::sleep(Duration::from_millis(time_ms)).await;
                    Ok((ReplicaId(index), Response::OperatorKeys([OTHER].into())))
                });
            }
            let deadline = start + FETCH_TIMEOUT;
            let answers =
                collect_answers(tasks, &bundle, &Request::GetOperatorKeys, deadline).await;
            assert_eq!(
                (answers.len(), start.elapsed().as_millis()),
                (expected_count, expected_duration_ms)
            );
        }
    }

    #[test]
    fn listed_key_expires_and_unlisted_key_causes_one_fetch_in_each_interval() {
        let start = MonotonicTime::ZERO;
        let cache = KeyCache {
            keys: [OPERATOR].into(),
            fetched_at: Some(start),
            fetch_duration: Duration::ZERO,
            is_epoch_confirmed: true,
        };
        assert!(!cache.is_fetch_due(start, &OTHER));
        assert!(cache.is_fetch_due(start + FETCH_INTERVAL_MIN, &OTHER));
        assert!(!cache.is_fetch_due(start + FETCH_INTERVAL_MIN, &OPERATOR));
        assert!(cache.is_fetch_due(start + CACHE_LIFETIME, &OPERATOR));
    }

    #[test]
    fn three_replicas_with_state_remove_a_key_without_a_quorum() {
        let (bundle, mut cache) = (TestCluster::new(1).bundle, KeyCache::default());
        cache.keys = [OPERATOR, OTHER].into();
        cache.record_answers(MonotonicTime::ZERO, &bundle, &vec![BTreeSet::new(); 3]);
        assert_eq!(cache.keys, [OPERATOR, OTHER].into());
        cache.record_answers(MonotonicTime::ZERO, &bundle, &vec![[OTHER].into(); 3]);
        assert_eq!(cache.keys, [OTHER].into());
    }

    #[test]
    #[should_panic(expected = "known bug isolated-gateway-keeps-removed-operator")]
    fn removed_key_is_not_accepted_after_an_hour_with_two_replicas() {
        let (bundle, mut cache) = (TestCluster::new(1).bundle, KeyCache::default());
        cache.keys = [OPERATOR, OTHER].into();
        let now = MonotonicTime::from_millis(3_600_000);
        cache.record_answers(now, &bundle, &vec![[OTHER].into(); 2]);
        assert!(
            !cache.keys.contains(&OPERATOR),
            "known bug isolated-gateway-keeps-removed-operator: the removed key is still accepted"
        );
    }

    #[test]
    #[should_panic(expected = "known bug isolated-gateway-keeps-removed-operator")]
    fn removed_key_is_not_accepted_without_a_fetch_after_2000_ms() {
        let (bundle, mut cache) = (TestCluster::new(1).bundle, KeyCache::default());
        let answers = vec![BTreeSet::from([OPERATOR]); bundle.get_quorum_size()];
        cache.record_answers(MonotonicTime::ZERO, &bundle, &answers);
        assert!(cache.keys.contains(&OPERATOR));
        // The removal commits in between, and only a fetch reveals it.
        assert!(
            cache.is_fetch_due(MonotonicTime::from_millis(2000), &OPERATOR),
            "known bug isolated-gateway-keeps-removed-operator: the cached key is still accepted"
        );
    }

    #[test]
    fn removed_key_is_not_accepted_without_a_fetch_after_2500_ms() {
        let (bundle, mut cache) = (TestCluster::new(1).bundle, KeyCache::default());
        let answers = vec![BTreeSet::from([OPERATOR]); bundle.get_quorum_size()];
        cache.record_answers(MonotonicTime::ZERO, &bundle, &answers);
        assert!(cache.keys.contains(&OPERATOR));
        assert!(
            cache.is_fetch_due(MonotonicTime::from_millis(2500), &OPERATOR),
            "the cached key is still accepted"
        );
    }
}
