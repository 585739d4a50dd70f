//! The task that fetches the itineraries (R14) for which robots have asked.
//!
//! The gateway cannot verify another cell's signatures. It takes an itinerary's hash from f + 1 replicas
//! that agree, and each document from any one, by its hash.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::MappedMutexGuard;
use qlease_clock::read_monotonic_time;
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::itinerary::{Itinerary, MOVE_DOCUMENT_SIZE_MAX, compute_document_hash};
use qlease_core::{Digest, ReplicaId, RobotId, codec};
use qlease_registry::{Request, Response};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::fetches::ReplicaClient;
use crate::itinerary_cache::ItineraryCache;

/// The pause between requests for hashes, which any robot can cause. The largest site needs 40.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long one replica may take to send a document before another is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How long the replicas may take to agree on a hash.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct ItineraryFetch {
    client: ReplicaClient,
    /// The replica that sent the last valid document, and is asked first.
    preferred_source: ReplicaId,
    /// Held while a replica owes a response.
    request_locks: [Arc<Mutex<()>>; REPLICA_COUNT_MAX],
}

impl ItineraryFetch {
    pub(super) fn new(client: ReplicaClient) -> Self {
        Self {
            client,
            preferred_source: ReplicaId(0),
            request_locks: Default::default(),
        }
    }

    /// Runs until the future is dropped.
    pub(super) async fn fetch_itineraries(mut self) -> io::Result<()> {
        loop {
            sleep(POLL_INTERVAL).await;
            let robots = self.lock_cache().take_requests(read_monotonic_time());
            if robots.is_empty() {
                continue;
            }
            let hashes = self.fetch_hashes(robots).await;
            for (robot, hash) in &hashes {
                (self.lock_cache()).insert_hash(read_monotonic_time(), robot.clone(), *hash);
            }
            for hash in BTreeSet::from_iter(hashes.into_iter().filter_map(|(_, hash)| hash)) {
                if self.fetch_itinerary(hash).await.is_none() {
                    tracing::warn!(%hash, "cannot fetch the itinerary of a robot from another cell");
                }
            }
        }
    }

    /// Returns those of `robots` for which f + 1 replicas give one answer.
    async fn fetch_hashes(&self, robots: Vec<RobotId>) -> Vec<(RobotId, Option<Digest>)> {
        let bundle = self
            .client
            .shared
            .catalog
            .read()
            .epochs
            .get_current_bundle();
        let send_request =
            |replica| self.spawn_request(replica, Request::GetItineraryHashes(robots.clone()));
        let mut responses =
            FuturesUnordered::from_iter(self.list_sources().into_iter().map(send_request));
        let (mut answers, mut agreed) = (Vec::new(), vec![None; robots.len()]);
        let collect_answers = async {
            while agreed.contains(&None)
                && let Some(response) = responses.next().await
            {
                let Some(Response::ItineraryHashes(hashes)) = response else {
                    continue;
                };
                for (index, (hash, result)) in hashes.iter().zip(&mut agreed).enumerate() {
                    let is_equal = |other: &&Vec<_>| other.get(index) == Some(hash);
                    if answers.iter().filter(is_equal).count() >= bundle.get_fault_count_max() {
                        result.get_or_insert(*hash);
                    }
                }
                answers.push(hashes);
            }
        };
        timeout(AGREEMENT_TIMEOUT, collect_answers).await.ok();
        let results = robots.into_iter().zip(agreed);
        Vec::from_iter(results.filter_map(|(robot, hash)| Some((robot, hash?))))
    }

    async fn fetch_itinerary(&mut self, hash: Digest) -> Option<()> {
        let bytes = self.fetch_document(hash).await?;
        let itinerary: Itinerary = codec::decode(&bytes, MOVE_DOCUMENT_SIZE_MAX).ok()?;
        for hash in Vec::from_iter(itinerary.iter_documents()) {
            self.fetch_document(hash).await?;
        }
        Some(())
    }

    /// Returns the document with `hash`, and adds it to the cache.
    async fn fetch_document(&mut self, hash: Digest) -> Option<Arc<[u8]>> {
        if let Some(bytes) = self.lock_cache().find_document(&hash) {
            return Some(bytes);
        }
        let (mut sources, mut responses) =
            (self.list_sources().into_iter(), FuturesUnordered::new());
        loop {
            responses.extend(sources.next().map(|replica| {
                let response = self.spawn_request(replica, Request::GetMoveDocument(hash));
                async move { (replica, response.await) }
            }));
            if let Ok(response) = timeout(HEDGE_DELAY, responses.next()).await
                && let (replica, Some(Response::MoveDocument(Some(bytes)))) = response?
                && compute_document_hash(&bytes) == hash
            {
                let bytes = Arc::<[u8]>::from(bytes);
                self.lock_cache().insert_document(hash, bytes.clone());
                self.preferred_source = replica;
                return Some(bytes);
            }
        }
    }

    /// Lists the replicas whose feed is connected, the preferred one first.
    fn list_sources(&self) -> Vec<ReplicaId> {
        let connections = (0..)
            .map(ReplicaId)
            .zip(&self.client.shared.feed_connections);
        let connected = connections.filter(|(_, connection)| *connection.borrow());
        let mut sources = Vec::from_iter(connected.map(|(replica, _)| replica));
        sources.sort_by_key(|replica| *replica != self.preferred_source);
        sources
    }

    /// Sends `request`, unless `replica` owes a response. The exchange outlasts the returned future,
    /// because a cancelled one closes the connection.
    fn spawn_request(
        &self,
        replica: ReplicaId,
        request: Request,
    ) -> impl Future<Output = Option<Response>> + use<> {
        let guard = self.request_locks[usize::from(replica.0)]
            .clone()
            .try_lock_owned();
        let client = self.client.clone();
        let task = tokio::spawn(async move {
            let _guard = guard.ok()?;
            client.send_request(replica, request).await
        });
        async { task.await.ok()? }
    }

    fn lock_cache(&self) -> MappedMutexGuard<'_, ItineraryCache> {
        let state = self.client.shared.status_table.discovery.lock();
        parking_lot::MutexGuard::map(state, |state| &mut state.itineraries)
    }
}
