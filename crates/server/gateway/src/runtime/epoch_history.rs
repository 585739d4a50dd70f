//! Fetches the epoch changes that precede the initial bundle, when a robot asks for one (R11).
//!
//! The gateway has no bundle that could verify the first of them, so it takes that from f + 1
//! replicas that agree on its result. Each later one is verified, and crosses the uplink once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use qlease_config::HostAddress;
use qlease_core::radio::OBJECT_SIZE_MAX;
use qlease_core::{Epoch, EpochChange, ReplicaId, TrustBundle, codec};
use qlease_net::{Endpoint, Identity, ProgressMonitor};
use qlease_registry::{Request, Response};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use super::replica_connection::{ReplicaConnection, TRANSFER_DURATION_MAX, create_client_endpoint};
use crate::catalog::Catalog;

/// How often the task looks for a request that the catalog could not answer.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The pause after a fetch. Any robot can start one, and each costs the uplink about 1 MB more
/// than the changes that it adds.
const FETCH_INTERVAL: Duration = Duration::from_secs(10);

/// After a fetch that adds an earlier epoch, the pause is at most this multiple of its duration.
const PAUSE_FACTOR: u32 = 3;

/// The delay before one more replica is asked for the first batch, beyond the fastest response's time.
const HEDGE_DELAY: Duration = Duration::from_secs(1);

/// How long a response counts as advancing after its last progress. It allows for a retransmission.
const PROGRESS_AGE_MAX: Duration = Duration::from_secs(3);

/// The largest response in bytes: eight changes of the largest cluster.
const RESPONSE_SIZE_MAX: usize = 1 << 20;

struct Source {
    replica: ReplicaId,
    connection: ReplicaConnection,
    /// The last response, which is not empty.
    changes: Vec<EpochChange>,
    response_time: Duration,
}

/// Runs until it is dropped.
pub(super) async fn fetch_requested_changes(
    shared: Arc<Shared>,
    addresses: Vec<HostAddress>,
    identity: Identity,
    configured_epoch: Epoch,
) -> io::Result<()> {
    // The catalog has verified changes from here on.
    let mut verified_epoch = configured_epoch;
    let mut earliest_epoch = configured_epoch;
    loop {
        sleep(POLL_INTERVAL).await;
        let Some(first_epoch) = shared.catalog.read().epochs.take_missing_epoch() else {
            continue;
        };
        let bundle = shared.catalog.read().epochs.get_current_bundle();
        let endpoints = addresses
            .iter()
            .zip(&bundle.replicas)
            .map(|(address, keys)| create_client_endpoint(address, keys, &identity));
        let endpoints = Vec::from_iter(bundle.iter_replica_ids().zip(endpoints));
        let (start_time, mut pause) = (Instant::now(), FETCH_INTERVAL);
        let sources =
            find_agreeing_sources(endpoints, bundle.get_fault_count_max(), first_epoch).await;
        if copy_changes(&shared.catalog, sources, first_epoch, verified_epoch)
            .await
            .is_some()
        {
            verified_epoch = verified_epoch.min(first_epoch.next());
            if first_epoch < earliest_epoch {
                earliest_epoch = first_epoch;
                pause = pause.min(PAUSE_FACTOR * start_time.elapsed());
            }
        } else {
            tracing::warn!(%first_epoch, "cannot fetch the epoch changes that a robot requested");
        }
        sleep(pause).await;
    }
}

/// Returns more than `fault_count` sources that agree on the bundle after `epoch`, or none.
async fn find_agreeing_sources(
    mut endpoints: Vec<(ReplicaId, Endpoint)>,
    fault_count: usize,
    epoch: Epoch,
) -> Vec<Source> {
    let (mut tasks, mut sources) = (JoinSet::new(), Vec::<Source>::new());
    let (mut task_count, mut monitors) = (fault_count + 1, Vec::new());
    loop {
        while tasks.len() < task_count
            && let Some((replica, endpoint)) = endpoints.pop()
        {
            let progress = ProgressMonitor::default();
            tasks.spawn(Source::open(replica, endpoint, epoch, progress.clone()));
            monitors.push(progress);
        }
        let response_times = sources.iter().map(|source| source.response_time);
        let hedge_delay = HEDGE_DELAY + response_times.min().unwrap_or_default();
        match timeout(hedge_delay, tasks.join_next()).await {
            // One of them is correct, so the uplink is slow and a further copy would only share it.
            Err(_) if count_advancing_responses(&monitors) > fault_count => {}
            Err(_) => task_count += 1,
            Ok(None) => return Vec::new(),
            Ok(Some(Ok(Some(source)))) => {
                let bundle = source.changes[0].next_bundle.clone();
                let is_agreeing = |other: &Source| other.changes[0].next_bundle == bundle;
                sources.push(source);
                if sources.iter().filter(|other| is_agreeing(other)).count() > fault_count {
                    sources.retain(is_agreeing);
                    return sources;
                }
                task_count = (task_count - 1).max(1);
            }
            Ok(Some(_)) => {}
        }
    }
}

fn count_advancing_responses(monitors: &[ProgressMonitor]) -> usize {
    let times = monitors
        .iter()
        .filter_map(ProgressMonitor::poll_progress_time);
    times
        .filter(|time| time.elapsed() < PROGRESS_AGE_MAX)
        .count()
}

/// Publishes the changes that lead from `first_epoch` to `last_epoch`, from the fastest source.
async fn copy_changes(
    catalog: &RwLock<Catalog>,
    mut sources: Vec<Source>,
    first_epoch: Epoch,
    last_epoch: Epoch,
) -> Option<()> {
    let mut bundle = sources.first()?.changes[0].next_bundle.clone();
    for source in &mut sources {
        let encoded = codec::encode(&source.changes.remove(0));
        catalog
            .write()
            .epochs
            .insert_copy(first_epoch, source.replica, encoded);
        publish_changes(catalog, &mut bundle, &source.changes);
    }
    while bundle.epoch < last_epoch {
        sources.sort_by_key(|source| {
            std::cmp::Reverse(source.response_time / source.changes.len().max(1) as u32)
        });
        let mut source = sources.pop()?;
        // Another source's last response shows how long a correct replica needs.
        let batch_timeout = sources.last().map_or(TRANSFER_DURATION_MAX, |other| {
            HEDGE_DELAY + 2 * other.response_time
        });
        if source
            .fetch_batch(bundle.epoch, batch_timeout)
            .await
            .is_some()
            && publish_changes(catalog, &mut bundle, &source.changes).is_some()
        {
            sources.push(source);
        }
    }
    Some(())
}

/// Publishes `changes` and advances `bundle`, up to the first change that is invalid.
fn publish_changes(
    catalog: &RwLock<Catalog>,
    bundle: &mut TrustBundle,
    changes: &[EpochChange],
) -> Option<()> {
    for change in changes {
        let next_bundle = change.verify(bundle).ok()?.clone();
        let (closed_epoch, encoded) = (
            std::mem::replace(bundle, next_bundle).epoch,
            codec::encode(change),
        );
        catalog
            .write()
            .epochs
            .insert_verified_change(closed_epoch, encoded);
    }
    Some(())
}

impl Source {
    async fn open(
        replica: ReplicaId,
        endpoint: Endpoint,
        after: Epoch,
        progress: ProgressMonitor,
    ) -> Option<Self> {
        let connection =
            ReplicaConnection::open_monitored(&endpoint, RESPONSE_SIZE_MAX, progress).await;
        let mut source = Self {
            replica,
            connection: connection.ok()?,
            changes: Vec::new(),
            response_time: Duration::ZERO,
        };
        source.fetch_batch(after, TRANSFER_DURATION_MAX).await?;
        Some(source)
    }

    async fn fetch_batch(&mut self, after: Epoch, batch_timeout: Duration) -> Option<()> {
        let (start_time, request) = (Instant::now(), Request::GetEpochChanges { after });
        let response = self
            .connection
            .send_request_with_timeout(request, batch_timeout);
        let Ok(Response::EpochChanges(changes)) = response.await else {
            return None;
        };
        (self.changes, self.response_time) = (changes, start_time.elapsed());
        (codec::encode(self.changes.first()?).len() <= OBJECT_SIZE_MAX).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::SiteId;
    use qlease_core::radio::Selection;
    use qlease_fixtures::TestCluster;
    use qlease_net::Listener;
    use qlease_registry::{ClientRequest, ClientResponse};

    use super::*;

    /// Starts a replica that answers with two of `changes` at a time.
    async fn start_replica(
        cluster: &TestCluster,
        index: usize,
        changes: Vec<EpochChange>,
    ) -> Endpoint {
        let identity = Identity::new(&cluster.identity_keys[index]).unwrap();
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity)
            .await
            .unwrap();
        let address = listener.get_local_address().to_string().parse().unwrap();
        tokio::spawn(async move {
            let (mut reader, mut writer) = listener.accept().await.split(1024);
            while let Ok(frame) = reader.read_frame().await {
                let Ok(ClientRequest {
                    id,
                    request: Request::GetEpochChanges { after },
                }) = codec::decode(&frame, frame.len())
                else {
                    panic!("expected a request for epoch changes");
                };
                let batch = changes.iter().skip(after.0 as usize).take(2);
                let response = Response::EpochChanges(batch.cloned().collect());
                writer
                    .write_frame(&codec::encode(&ClientResponse { id, response }))
                    .await
                    .unwrap();
            }
        });
        create_client_endpoint(&address, &cluster.bundle.replicas[index], &identity)
    }

    fn create_history(seed: u64) -> (TestCluster, Vec<EpochChange>) {
        let mut cluster = TestCluster::new(seed);
        let changes = (0..5).map(|_| cluster.advance_epoch()).collect();
        (cluster, changes)
    }

    #[tokio::test]
    async fn r11_false_copies_of_two_replicas_hide_no_earlier_change() {
        let (cluster, changes) = create_history(1);
        // Another cluster's history, and the true one without a closing of each change in turn.
        let incomplete_histories = (0..changes.len()).map(|index| {
            let mut history = changes.clone();
            history[index].closings.pop();
            history
        });
        for false_changes in incomplete_histories.chain([create_history(2).1]) {
            let mut endpoints = Vec::new();
            for index in 0..7 {
                // The last replicas are asked first.
                let served = if index < 5 { &changes } else { &false_changes };
                endpoints.push((
                    ReplicaId(index as u8),
                    start_replica(&cluster, index, served.clone()).await,
                ));
            }
            let catalog = RwLock::new(Catalog::new(SiteId(0), &cluster.bundle, [0; 32]));
            let sources = find_agreeing_sources(endpoints, 2, Epoch(0)).await;
            copy_changes(&catalog, sources, Epoch(0), cluster.bundle.epoch)
                .await
                .unwrap();
            let epochs = &catalog.read().epochs;
            for (epoch, expected) in (0..).zip(changes.iter().map(codec::encode)) {
                let true_copies = (0..3).filter(|&request_id| {
                    epochs
                        .find_change(Epoch(epoch), Selection::All, request_id)
                        .unwrap()
                        .1
                        == expected
                });
                // Only a robot can verify the first change, and it asks again after a false copy.
                assert!(
                    true_copies.count() >= if epoch == 0 { 1 } else { 3 },
                    "epoch {epoch}"
                );
            }
        }
    }
}
