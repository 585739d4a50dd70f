//! Asks the replicas for the lists from which [`ReaderKeys`] decides who may read reports.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qlease_clock::read_monotonic_time;
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::{Backoff, Digest, ReplicaId, TrustBundle};
use qlease_registry::{Request, Response};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::fetches::ReplicaClient;
use crate::reader_keys::{Access, KeyList, ReaderKeys};

/// The shortest interval between two requests to a replica, which any client can cause.
const REQUEST_INTERVAL_MIN: Duration = Duration::from_secs(1);

/// The interval between requests without a reader. A reader may first come during an outage.
const POLL_INTERVAL: Duration = Duration::from_secs(20);

/// Limits the lists that a replica's announcements cause to 4 kB/s, because it may be faulty.
const REQUEST_INTERVAL_PER_KEY: Duration = Duration::from_millis(10);

/// The replicas, as a poll sees them.
pub(super) trait KeySource: Send + Sync + 'static {
    fn get_bundle(&self) -> Arc<TrustBundle>;

    /// Returns `None` if the connection fails.
    fn send_request(
        &self,
        replica: ReplicaId,
        request: Request,
    ) -> impl Future<Output = Option<Response>> + Send;
}

impl KeySource for ReplicaClient {
    fn get_bundle(&self) -> Arc<TrustBundle> {
        self.shared.catalog.read().epochs.get_current_bundle()
    }

    async fn send_request(&self, replica: ReplicaId, request: Request) -> Option<Response> {
        ReplicaClient::send_request(self, replica, request).await
    }
}

/// The poll of one kind of reader's keys.
pub(super) struct KeyPoll<S = ReplicaClient> {
    client: S,
    request: Request,
    /// Changes whenever a request ends.
    keys: watch::Sender<ReaderKeys>,
    last_requests: Mutex<[Option<LastRequest>; REPLICA_COUNT_MAX]>,
}

#[derive(Clone, Copy)]
struct LastRequest {
    started_at: Instant,
    is_pending: bool,
}

impl KeyPoll {
    /// Polls from the site's first certificate on, until the future is dropped.
    pub(super) async fn poll_periodically(self: Arc<Self>) -> io::Result<()> {
        while self.client.shared.check_readiness().is_err() {
            sleep(REQUEST_INTERVAL_MIN).await;
        }
        let mut tasks = JoinSet::new();
        for (replica, changes) in (0..).map(ReplicaId).zip(&self.client.shared.reader_changes) {
            tasks.spawn(self.clone().follow_changes(replica, changes.subscribe()));
        }
        let mut backoff = Backoff::new(REQUEST_INTERVAL_MIN, POLL_INTERVAL);
        loop {
            self.start_due_requests();
            sleep(REQUEST_INTERVAL_MIN).await;
            let delay = if self.has_confirmed_any_key() {
                POLL_INTERVAL
            } else {
                backoff.record_failure()
            };
            sleep(delay.saturating_sub(REQUEST_INTERVAL_MIN)).await;
        }
    }
}

impl<S: KeySource> KeyPoll<S> {
    /// `request` is `GetOperatorKeys` or `GetSiteGatewayKeys`.
    pub(super) fn new(client: S, request: Request) -> Arc<Self> {
        Arc::new(Self {
            client,
            request,
            keys: watch::Sender::default(),
            last_requests: Mutex::default(),
        })
    }

    /// Returns the access of `key`. Unless it is confirmed, this asks the replicas, and waits for the
    /// requests that are less than `timeout` old.
    pub(super) async fn fetch_access(self: &Arc<Self>, key: &Digest, timeout: Duration) -> Access {
        let (called_at, mut changes) = (Instant::now(), self.keys.subscribe());
        loop {
            let access = self.get_access(key);
            if access == Access::Confirmed {
                return access;
            }
            let Some(started_at) = self.start_due_requests() else {
                return self.get_access(key);
            };
            let deadline = started_at.min(called_at) + timeout;
            if timeout_at(deadline, changes.changed()).await.is_err() {
                return self.get_access(key);
            }
        }
    }

    /// Does [`Self::fetch_access`], and repeats it once new requests are due. The latest answers can
    /// precede the key's addition or a change of epoch.
    pub(super) async fn confirm_key(self: &Arc<Self>, key: &Digest, timeout: Duration) -> Access {
        let deadline = Instant::now() + timeout;
        let access = self.fetch_access(key, timeout).await;
        let retry_time = Instant::now() + REQUEST_INTERVAL_MIN;
        if access == Access::Confirmed || retry_time >= deadline {
            return access;
        }
        sleep_until(retry_time).await;
        self.fetch_access(key, deadline - retry_time).await
    }

    /// Returns the access of `key` by the answers so far.
    pub(super) fn get_access(&self, key: &Digest) -> Access {
        let bundle = self.client.get_bundle();
        self.keys
            .borrow()
            .get_access(read_monotonic_time(), &bundle, key)
    }

    pub(super) fn has_confirmed_any_key(&self) -> bool {
        self.keys.borrow().has_confirmed_any_key()
    }

    /// Requests the list of `replica` whenever its latest one precedes the log sequence in `changes`.
    async fn follow_changes(
        self: Arc<Self>,
        replica: ReplicaId,
        mut changes: watch::Receiver<u64>,
    ) {
        let is_outdated = |sequence: &u64| self.keys.borrow().get_sequence(replica) < *sequence;
        while changes.wait_for(is_outdated).await.is_ok() {
            // A response that is no list can have any size.
            let delay = (self.fetch_list(replica).await).map_or(POLL_INTERVAL, |key_count| {
                REQUEST_INTERVAL_MIN.max(REQUEST_INTERVAL_PER_KEY * key_count as u32)
            });
            sleep(delay).await;
        }
    }

    /// Returns the start of the newest pending request.
    fn start_due_requests(self: &Arc<Self>) -> Option<Instant> {
        let (now, bundle) = (Instant::now(), self.client.get_bundle());
        let mut last_requests = self.last_requests.lock();
        for (replica, last) in bundle.iter_replica_ids().zip(last_requests.iter_mut()) {
            if last.is_none_or(|last| {
                !last.is_pending && now >= last.started_at + REQUEST_INTERVAL_MIN
            }) {
                *last = Some(LastRequest {
                    started_at: now,
                    is_pending: true,
                });
                // A cancelled request would close its connection, so it outlasts its caller.
                tokio::spawn(self.clone().request_list(replica));
            }
        }
        let pending = last_requests
            .iter()
            .flatten()
            .filter(|last| last.is_pending);
        pending.map(|last| last.started_at).max()
    }

    async fn request_list(self: Arc<Self>, replica: ReplicaId) {
        self.fetch_list(replica).await;
        self.keys.send_modify(|_| {
            if let Some(last) = &mut self.last_requests.lock()[usize::from(replica.0)] {
                last.is_pending = false;
            }
        });
    }

    /// Requests and records the list of `replica`, and returns its key count.
    async fn fetch_list(&self, replica: ReplicaId) -> Option<usize> {
        let (requested_at, epoch) = (read_monotonic_time(), self.client.get_bundle().epoch);
        let response = self.client.send_request(replica, self.request.clone());
        let (Response::OperatorKeys(readers) | Response::SiteGatewayKeys(readers)) =
            response.await?
        else {
            return None;
        };
        let (bundle, listed_count) = (self.client.get_bundle(), readers.keys.len());
        self.keys.send_modify(|keys| {
            let previous_count = keys.count_known_keys();
            let list = KeyList {
                epoch,
                requested_at,
                readers,
            };
            keys.record_list(read_monotonic_time(), &bundle, replica, list);
            let key_count = keys.count_known_keys();
            if key_count != previous_count {
                tracing::info!(request = ?self.request, key_count, "the readers' keys changed");
            }
        });
        Some(listed_count)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use qlease_fixtures::TestCluster;

    use super::*;

    const LISTED_KEY: Digest = Digest([1; 32]);
    const UNLISTED_KEY: Digest = Digest([2; 32]);
    const TIMEOUT: Duration = Duration::from_millis(2500);

    struct ScriptedReplicas {
        bundle: Arc<TrustBundle>,
        /// When each of the first replicas answers. The others never do.
        delays_ms: Vec<u64>,
        request_count: AtomicUsize,
        /// The number of keys in a list besides [`LISTED_KEY`].
        other_key_count: AtomicUsize,
    }

    impl KeySource for ScriptedReplicas {
        fn get_bundle(&self) -> Arc<TrustBundle> {
            self.bundle.clone()
        }

        async fn send_request(&self, replica: ReplicaId, _: Request) -> Option<Response> {
            self.request_count.fetch_add(1, Ordering::Relaxed);
            match self.delays_ms.get(usize::from(replica.0)) {
                Some(&delay_ms) => sleep(Duration::from_millis(delay_ms)).await,
                None => std::future::pending().await,
            }
            let other_keys = (0..self.other_key_count.load(Ordering::Relaxed))
                .map(|index| Digest::compute("test key", &index));
            Some(Response::OperatorKeys(qlease_registry::ReaderList {
                sequence: 1,
                keys: (other_keys.chain([LISTED_KEY]).map(|key| (key, None))).collect(),
            }))
        }
    }

    fn create_poll(delays_ms: &[u64]) -> Arc<KeyPoll<ScriptedReplicas>> {
        let replicas = ScriptedReplicas {
            bundle: Arc::new(TestCluster::new(1).bundle),
            delays_ms: delays_ms.to_vec(),
            request_count: AtomicUsize::new(0),
            other_key_count: AtomicUsize::new(0),
        };
        KeyPoll::new(replicas, Request::GetOperatorKeys)
    }

    #[tokio::test(start_paused = true)]
    async fn unlisted_key_causes_one_request_a_second_and_a_confirmed_key_none() {
        // A replica that has not answered is not asked again.
        for (key, delays_ms, expected_count) in [
            (UNLISTED_KEY, &[10; 7][..], 7 * 5),
            (UNLISTED_KEY, &[10; 5], 5 * 5 + 2),
            (LISTED_KEY, &[10; 7], 7),
        ] {
            let poll = create_poll(delays_ms);
            let duration_ms = if key == LISTED_KEY { 1900 } else { 4900 };
            for _ in 0..duration_ms / 20 {
                let poll = poll.clone();
                tokio::spawn(
                    async move { poll.fetch_access(&key, Duration::from_millis(50)).await },
                );
                sleep(Duration::from_millis(20)).await;
            }
            let request_count = poll.client.request_count.load(Ordering::Relaxed);
            assert_eq!(request_count, expected_count, "{delays_ms:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn announcement_causes_requests_to_its_replica_at_a_bounded_rate() {
        // The lists have the sequence 1, so an announcement of 2 is false.
        for (sequence, other_key_count, expected_count) in
            [(0, 0, 0), (1, 0, 1), (2, 0, 15), (2, 999, 2)]
        {
            let (poll, changes) = (create_poll(&[10; 7]), watch::Sender::new(0));
            (poll.client.other_key_count).store(other_key_count, Ordering::Relaxed);
            tokio::spawn(
                poll.clone()
                    .follow_changes(ReplicaId(0), changes.subscribe()),
            );
            sleep(Duration::from_secs(1)).await;
            changes.send_replace(sequence);
            sleep(Duration::from_secs(15)).await;
            let request_count = poll.client.request_count.load(Ordering::Relaxed);
            assert_eq!(
                request_count, expected_count,
                "{sequence} {other_key_count}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fetch_ends_with_the_fifth_confirmation_the_last_answer_or_its_timeout() {
        for (key, delays_ms, expected_access, expected_ms) in [
            (LISTED_KEY, &[50, 60, 70, 80, 90][..], Access::Confirmed, 90),
            (LISTED_KEY, &[50, 60, 70, 80], Access::Refused, 2500),
            (LISTED_KEY, &[], Access::Refused, 2500),
            (
                UNLISTED_KEY,
                &[50, 60, 70, 80, 90, 100, 110],
                Access::Refused,
                110,
            ),
            (UNLISTED_KEY, &[50, 60, 70, 80, 90], Access::Refused, 2500),
        ] {
            let (poll, start_time) = (create_poll(delays_ms), Instant::now());
            let access = poll.fetch_access(&key, TIMEOUT).await;
            assert_eq!(
                (access, start_time.elapsed().as_millis()),
                (expected_access, expected_ms),
                "{delays_ms:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_have_timed_out_delay_no_later_reader() {
        let poll = create_poll(&[]);
        poll.fetch_access(&LISTED_KEY, TIMEOUT).await;
        let start_time = Instant::now();
        poll.fetch_access(&LISTED_KEY, TIMEOUT).await;
        assert_eq!(start_time.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn confirmation_asks_again_only_if_its_timeout_allows() {
        for (timeout_ms, expected_count, expected_ms) in [(1000, 7, 10), (2500, 14, 1020)] {
            let (poll, start_time) = (create_poll(&[10; 7]), Instant::now());
            let timeout = Duration::from_millis(timeout_ms);
            assert_eq!(
                poll.confirm_key(&UNLISTED_KEY, timeout).await,
                Access::Refused
            );
            let request_count = poll.client.request_count.load(Ordering::Relaxed);
            assert_eq!(
                (request_count, start_time.elapsed().as_millis()),
                (expected_count, expected_ms)
            );
        }
    }
}
