//! What the robot cores of one proxy share.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::RwLock;
use qlease_agent::download_document;
use qlease_clock::read_monotonic_time;
use qlease_core::radio::DocumentQuery;
use qlease_core::site_map::{SITE_MAP_SIZE_MAX, SiteMap, ZoneLocator};
use qlease_core::{Digest, MonotonicTime, SiteId, TrustBundle, codec};
use tokio::sync::{Notify, watch};

const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);
const DOWNLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// After this long without an answer of any gateway, every lease has expired.
const GATEWAY_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct SharedSite {
    pub id: SiteId,
    /// The newest bundle of the current cluster, with which each new core starts (R11).
    pub bundle: watch::Sender<Option<Arc<TrustBundle>>>,
    pub gateways: watch::Sender<Vec<SocketAddr>>,
    /// Notified when gateways say that a vehicle has lost its grant. Only the replicas can confirm that.
    pub revocation_hints: Notify,
    /// The end of this proxy's claim, after which a standby may run the cores.
    active_deadline_us: AtomicU64,
    /// [`GATEWAY_CONTACT_TIMEOUT`] after the last answer of a gateway.
    contact_deadline_us: AtomicU64,
    /// Increases whenever another proxy may have run the cores.
    generation: AtomicU64,
    /// The map that a verified lease has named, and that `map` lacks.
    requested_map: watch::Sender<Option<Digest>>,
    map: RwLock<Option<(Digest, Arc<ZoneLocator>)>>,
}

impl SharedSite {
    pub fn new(name: &str) -> Self {
        Self {
            id: SiteId::from_name(name),
            bundle: Default::default(),
            gateways: Default::default(),
            revocation_hints: Notify::new(),
            active_deadline_us: AtomicU64::new(0),
            contact_deadline_us: AtomicU64::new(0),
            generation: AtomicU64::new(0),
            requested_map: Default::default(),
            map: RwLock::new(None),
        }
    }

    pub fn is_active(&self, now: MonotonicTime) -> bool {
        now.as_micros() < self.active_deadline_us.load(Ordering::SeqCst)
    }

    pub fn set_active_deadline(&self, deadline: MonotonicTime) {
        (self.active_deadline_us).store(deadline.as_micros(), Ordering::SeqCst);
    }

    pub fn has_gateway_contact(&self, now: MonotonicTime) -> bool {
        now.as_micros() < self.contact_deadline_us.load(Ordering::Relaxed)
    }

    pub fn record_gateway_contact(&self, now: MonotonicTime) {
        let deadline = now + GATEWAY_CONTACT_TIMEOUT;
        (self.contact_deadline_us).fetch_max(deadline.as_micros(), Ordering::Relaxed);
    }

    /// Checks that a gateway answers. A standby has no core whose renewals would show that.
    pub async fn probe_gateways(&self) -> Infallible {
        let probe_gateway = async |gateway| {
            // No map has this hash, so the answer is one small refusal.
            let probe = download_document(gateway, self.id, DocumentQuery::SiteMap(Digest::ZERO));
            // A download also returns `None` when its attempts end, which is after this timeout.
            if let Ok(Ok(_)) = tokio::time::timeout(PROBE_TIMEOUT, probe).await {
                self.record_gateway_contact(read_monotonic_time());
            }
        };
        loop {
            let gateways = self.gateways.borrow().clone();
            join_all(gateways.into_iter().map(probe_gateway)).await;
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    pub fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst)
    }

    /// Replaces each core before it next runs. Gateways would report an older one that resumes as a clone.
    pub fn advance_generation(&self) {
        self.generation.fetch_add(1, Ordering::SeqCst);
    }

    /// Adopts a verified `bundle` if it is a later epoch of the current cluster.
    pub fn advance_epoch(&self, bundle: &Arc<TrustBundle>) {
        self.bundle.send_if_modified(|held| {
            let is_older = |held: &&mut Arc<TrustBundle>| {
                held.cluster == bundle.cluster && held.epoch < bundle.epoch
            };
            let older = held.as_mut().filter(is_older);
            older.map(|held| *held = bundle.clone()).is_some()
        });
    }

    /// Returns the map with `hash`, or starts its download.
    pub fn find_map(&self, hash: Digest) -> Option<Arc<ZoneLocator>> {
        if let Some((_, locator)) = self.map.read().as_ref().filter(|(held, _)| *held == hash) {
            return Some(locator.clone());
        }
        (self.requested_map).send_if_modified(|requested| requested.replace(hash) != Some(hash));
        None
    }

    /// Downloads each requested map from the gateways in turn. The lease authenticates its hash.
    pub async fn follow_map(&self) -> Infallible {
        let mut requests = self.requested_map.subscribe();
        for attempt_index in (0..usize::MAX).cycle() {
            let request = requests.wait_for(Option::is_some).await.map(|hash| *hash);
            let gateways = self.gateways.borrow().clone();
            if let Ok(Some(hash)) = request
                && let Some(gateway_index) = attempt_index.checked_rem(gateways.len())
                && let Some(locator) = self.download_map(gateways[gateway_index], hash).await
            {
                tracing::info!("verified the site's map");
                *self.map.write() = Some((hash, locator.into()));
                self.requested_map.send_replace(None);
            }
            tokio::time::sleep(DOWNLOAD_RETRY_INTERVAL).await;
        }
        unreachable!("the cycle does not end")
    }

    async fn download_map(&self, gateway: SocketAddr, hash: Digest) -> Option<ZoneLocator> {
        let download = download_document(gateway, self.id, DocumentQuery::SiteMap(hash));
        let bytes = tokio::time::timeout(DOWNLOAD_TIMEOUT, download)
            .await
            .ok()?
            .ok()??;
        let map: SiteMap = codec::decode(&bytes, SITE_MAP_SIZE_MAX + 1).ok()?;
        ZoneLocator::new(&map)
            .ok()
            .filter(|_| map.compute_hash() == hash)
    }
}
