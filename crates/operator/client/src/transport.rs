//! Connections to the replicas, request repetition and epoch tracking.

mod call;
mod channel;
mod connection;
mod epoch;
mod progress;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId, TrustBundle};
use qlease_net::{Identity, NetError};
use qlease_registry::ClientRequest;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

pub(crate) use self::call::CallEvent;
pub(crate) use self::channel::{ChannelEvent, sanitize_text};
use self::connection::ReplicaConnection;
pub(crate) use self::epoch::fetch_epoch_changes;
use self::progress::CallProgress;
use self::window::SendWindow;
use crate::ClientOptions;

/// One connection to each replica. A lane that carries decisions has one window.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Lane {
    /// Reads and all decisions that are not urgent.
    General,
    /// Removals. They wait behind no import, and a replica that pauses them delays no read.
    Urgent,
    /// Status requests that must wait behind no large response. It connects at its first request.
    Status,
}

/// The connections and the newest trust bundle.
#[derive(Debug)]
pub(crate) struct Transport {
    /// By replica and then by [`Lane`].
    connections: Vec<[Arc<ReplicaConnection>; 3]>,
    pub(crate) window: SendWindow,
    pub(crate) identity: Identity,
    pub(crate) trust_bundle: watch::Sender<Arc<TrustBundle>>,
    /// Notified when a key or a response suggests that there is a newer epoch.
    epoch_hint: Arc<Notify>,
    next_request_id: AtomicU64,
    /// The ID of the replica that last supplied a valid page of the audit log.
    log_source: AtomicU8,
    /// The origin of [`Self::read_time`].
    start_time: Instant,
}

impl Transport {
    /// Starts the background work in `tasks`.
    pub(crate) fn spawn(
        options: &ClientOptions,
        tasks: &mut JoinSet<()>,
    ) -> Result<Arc<Self>, NetError> {
        let identity = Identity::new(&options.signing_key)?;
        let addresses = options.replica_addresses.iter();
        let transport = Arc::new(Self {
            connections: (0..)
                .zip(addresses)
                .map(|(index, address)| {
                    [Lane::General, Lane::Urgent, Lane::Status].map(|lane| {
                        ReplicaConnection::spawn(
                            ReplicaId(index),
                            options.connects_on_demand || matches!(lane, Lane::Status),
                            address.to_string(),
                            identity.clone(),
                            tasks,
                        )
                    })
                })
                .collect(),
            window: SendWindow::new(),
            identity,
            trust_bundle: watch::Sender::new(Arc::new(options.trust_bundle.clone())),
            epoch_hint: Arc::default(),
            next_request_id: AtomicU64::new(ClientRequest::BATCHED_ID_MIN),
            log_source: AtomicU8::new(0),
            start_time: Instant::now(),
        });
        tasks.spawn(epoch::follow_epochs(
            Arc::clone(&transport),
            options.files.clone(),
            options.newest_bundle_file.clone(),
        ));
        Ok(transport)
    }

    pub(crate) fn read_time(&self) -> MonotonicTime {
        MonotonicTime::ZERO + self.start_time.elapsed()
    }

    pub(crate) fn get_connection(
        &self,
        replica_id: ReplicaId,
        lane: Lane,
    ) -> &Arc<ReplicaConnection> {
        &self.connections[usize::from(replica_id.0)][lane as usize]
    }

    /// Returns the replicas in the order in which they are asked for the audit log: the connected
    /// ones first, starting at the last one that supplied a page.
    pub(crate) fn list_log_sources(&self) -> Vec<ReplicaId> {
        let mut replica_ids = Vec::from_iter(self.trust_bundle.borrow().iter_replica_ids());
        replica_ids.rotate_left(self.log_source.load(Ordering::Relaxed).into());
        replica_ids.sort_by_cached_key(|&replica_id| {
            let connection = self.get_connection(replica_id, Lane::General);
            connection.get_peer_key().is_err()
        });
        replica_ids
    }

    /// Returns when a partial frame to or from `replica_id` last advanced on [`Lane::General`].
    pub(crate) fn poll_progress_time(&self, replica_id: ReplicaId) -> Option<MonotonicTime> {
        let connection = self.get_connection(replica_id, Lane::General);
        Some(self.to_monotonic_time(connection.poll_progress_time()?))
    }

    /// Returns the last time since which partial frames to or from more than f replicas advanced. Both
    /// lanes count, because they share the link and TCP can starve either.
    pub(crate) fn poll_slow_link_time(&self, bundle: &TrustBundle) -> Option<MonotonicTime> {
        let mut progress = CallProgress::default();
        for (replica_id, lanes) in bundle.iter_replica_ids().zip(&self.connections) {
            let times = lanes
                .iter()
                .filter_map(|connection| connection.poll_progress_time());
            if let Some(time) = times.max() {
                progress.record_progress(replica_id, self.to_monotonic_time(time));
            }
        }
        progress.find_slow_link_time(bundle)
    }

    pub(crate) fn set_log_source(&self, replica_id: ReplicaId) {
        self.log_source.store(replica_id.0, Ordering::Relaxed);
    }

    fn to_monotonic_time(&self, instant: Instant) -> MonotonicTime {
        MonotonicTime::ZERO + instant.duration_since(self.start_time)
    }

    fn to_instant(&self, time: MonotonicTime) -> Instant {
        self.start_time + Duration::from_micros(time.as_micros())
    }
}
