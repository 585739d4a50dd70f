//! What the console knows about one cell. Each cell has its own tasks, so none delays another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qlease_client::{Client, ClientError, DiskForecast, PastTime};
use qlease_config::CellName;
use qlease_core::WallTime;
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::JoinSet;

use crate::api::PositionCache;
use crate::monitor::{
    Monitor, POLL_INTERVAL, Snapshot, poll_alerts, poll_disks, poll_feed_warnings,
};
use crate::registry_cache::{RegistryCache, follow_registry};

pub(crate) const OUTAGE_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// A block's time can be a few seconds old when it commits, so a more recent state can still change.
const SETTLED_AGE_MIN: Duration = Duration::from_secs(10);

/// A single cluster is one cell without a name.
pub(crate) struct Cell {
    pub(crate) client: Client,
    pub(crate) registry: watch::Receiver<RegistryCache>,
    pub(crate) disks: watch::Receiver<Vec<DiskForecast>>,
    pub(crate) feed_warnings: watch::Receiver<Vec<String>>,
    pub(crate) alerts: watch::Receiver<Vec<String>>,
    /// The deferred removals that wait for this cell.
    pub(crate) removal_alerts: watch::Sender<Vec<String>>,
    /// The moves into this cell that have stalled.
    pub(crate) move_alert: watch::Sender<Option<String>>,
    pub(crate) positions: PositionCache,
    refresh_request: Arc<Notify>,
    /// The last past state that was read, for the further pages of its listing.
    past_registry: Mutex<Option<(WallTime, RegistryCache)>>,
    snapshots: watch::Receiver<Arc<Snapshot>>,
    _tasks: JoinSet<()>,
}

impl Cell {
    /// Returns after the first poll, which takes at most two [`POLL_INTERVAL`]s.
    pub(crate) async fn start_polling(client: Client) -> Arc<Self> {
        let mut tasks = JoinSet::new();
        tasks.spawn(prefetch_role(client.clone()));
        let (registry_sender, mut registry) = watch::channel(RegistryCache::default());
        let refresh_request = Arc::new(Notify::new());
        tasks.spawn(follow_registry(
            client.clone(),
            registry_sender,
            refresh_request.clone(),
        ));
        // After a timeout, the sites are unknown until the first read ends.
        let _ = tokio::time::timeout(POLL_INTERVAL, registry.changed()).await;
        let mut monitor = Monitor::new(&client, registry.clone());
        let (snapshot_sender, snapshots) =
            watch::channel(monitor.take_snapshot(VecDeque::new()).await);
        tasks.spawn(monitor.poll_cluster(snapshot_sender));
        let (warning_sender, feed_warnings) = watch::channel(Vec::new());
        tasks.spawn(poll_feed_warnings(client.clone(), warning_sender));
        let (alert_sender, alerts) = watch::channel(Vec::new());
        tasks.spawn(poll_alerts(client.clone(), alert_sender));
        let (disk_sender, disks) = watch::channel(Vec::new());
        tasks.spawn(poll_disks(client.clone(), disk_sender));
        Arc::new(Self {
            client,
            registry,
            disks,
            feed_warnings,
            alerts,
            removal_alerts: watch::Sender::default(),
            move_alert: watch::Sender::default(),
            positions: PositionCache::default(),
            refresh_request,
            past_registry: Mutex::default(),
            snapshots,
            _tasks: tasks,
        })
    }

    pub(crate) fn get_name(&self) -> Option<&CellName> {
        self.client.get_cell_name()
    }

    pub(crate) fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshots.borrow().clone()
    }

    pub(crate) fn has_outage(&self) -> bool {
        !self.get_snapshot().health.has_quorum && self.registry.borrow().read_error.is_some()
    }

    /// Returns the client for a page's periodic read, which fails quickly during a known outage.
    /// A browser has six connections for all its tabs, and waiting reads would use them up.
    pub(crate) fn get_read_client(&self) -> Client {
        match self.has_outage() {
            true => self.client.with_timeout(OUTAGE_READ_TIMEOUT),
            false => self.client.clone(),
        }
    }

    /// Returns a copy of the registry that reflects the decision with `sequence`.
    pub(crate) async fn wait_for_registry(&self, sequence: u64) -> RegistryCache {
        let mut registry = self.registry.clone();
        while registry.borrow_and_update().sequence < Some(sequence) {
            self.refresh_request.notify_one();
            registry
                .changed()
                .await
                .expect("the cell owns the sender's task");
        }
        registry.borrow().clone()
    }

    /// Replays the log up to `time`. That continues after its request has ended, so a repetition finds the result.
    pub(crate) async fn read_past_registry(
        self: Arc<Self>,
        time: PastTime,
    ) -> Result<RegistryCache, ClientError> {
        let task = tokio::spawn(async move {
            let now = qlease_clock::read_wall_time();
            let (key, mut last) = (time.resolve_time(now).ok(), self.past_registry.lock().await);
            if let Some((_, registry)) = last.as_ref().filter(|(other, _)| Some(*other) == key) {
                return Ok(registry.clone());
            }
            let registry = RegistryCache::from_selection(
                self.get_read_client().read_past_robots(&time).await?,
            );
            *last = key
                .filter(|key| *key + SETTLED_AGE_MIN < now)
                .map(|key| (key, registry.clone()));
            Ok(registry)
        });
        task.await.expect("the replay does not panic")
    }

    /// Resolves once the latest refresh of the registry has failed.
    pub(crate) async fn wait_for_read_error(&self) -> ClientError {
        let mut registry = self.registry.clone();
        let cache = registry.wait_for(|cache| cache.read_error.is_some()).await;
        let error = cache.ok().and_then(|cache| cache.read_error.clone());
        ClientError::UnusableCell(error.unwrap_or_default())
    }
}

/// Once the client knows its role, the preview of a revocation names the robots that it excludes.
async fn prefetch_role(client: Client) {
    while client.get_role().await.is_err() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
