//! Repeats the join request, follows the gateway directory and finds the robot after a move.
//!
//! A gateway's claim only prompts a download. The gateways change with a newer directory that a
//! quorum has signed, and the site with a fresh lease for a newer grant of the robot's own key.
//! [`cell_search`](super::cell_search) follows a claim by a gateway of another cell.

use std::collections::HashMap;
use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use qlease_clock::read_monotonic_time;
use qlease_config::HostAddress;
use qlease_core::directory::GatewayDirectory;
use qlease_core::discovery::{DiscoveryQuery, LookupResult};
use qlease_core::join::JoinRequest;
use qlease_core::{AttemptTimer, Backoff, ClusterId, MonotonicTime, TrustBundle};
use qlease_robot::{ConservativeReason, MotionMode};

use super::SetupTask;
use crate::gateways::REMAINING_LOOKUP_TIMEOUT;
use crate::probe::fetch_own_lease;
use crate::request_socket::SocketRelay;
use crate::store::generate_integer;
use crate::{AgentConfig, GatewayResolver, JoinState, join};

/// The least mean interval between lookups with a lease. Each costs two small frames for each gateway.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(20);
/// How long replaced gateways stay in use. Key proofs need a common gateway, and a neighbour learns
/// the new directory up to 30 s later, or 60 s after a failed download.
const GATEWAY_OVERLAP: Duration = Duration::from_secs(65);
/// The first and the longest mean interval between lookups without a lease.
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(500);
const RETRY_INTERVAL_MAX: Duration = Duration::from_secs(4);
/// The longest while one of the site's gateways serves another cell, to which the site is then moving.
const SPLIT_RETRY_INTERVAL_MAX: Duration = Duration::from_millis(700);
/// The longest mean interval between searches of other sites, which every revoked robot repeats.
const SEARCH_INTERVAL_MAX: Duration = Duration::from_secs(16);
/// An outage shorter than this adds no traffic, unless a gateway denies the grant.
const OUTAGE_DELAY: Duration = Duration::from_secs(4);
const SEARCHED_SITE_COUNT_MAX: usize = 16;
/// Bounds the time that a faulty gateway gains by a false claim.
pub(super) const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

/// The answer of each gateway that has sent one.
pub(super) type LookupResults = Vec<(SocketAddr, LookupResult)>;

#[derive(Default)]
pub(super) struct SiteSearch {
    lookup_time: MonotonicTime,
    last_lease_time: MonotonicTime,
    /// The end of [`GATEWAY_OVERLAP`] after the last new directory, or after the agent's start.
    overlap_deadline: MonotonicTime,
    retry: AttemptTimer,
    search: AttemptTimer,
    request: Option<JoinRequest>,
    /// The result of the latest attempt to send `request`.
    pub(super) join_state: JoinState,
    /// Why the last switch to another cell could not be stored.
    pub(super) switch_error: Option<String>,
    /// Whether one of the robot's own gateways last answered for another cell.
    has_foreign_gateway: bool,
    next_site_index: usize,
    /// The newest version of the robot's grant. It increases with each move (R5).
    grant_versions: HashMap<ClusterId, u64>,
}

/// Returns whether an attempt is due, and if so schedules the next with jitter.
fn start_attempt(timer: &mut AttemptTimer, now: MonotonicTime, interval_max: Duration) -> bool {
    let is_due = timer.try_start_attempt(now, Backoff::new(RETRY_INTERVAL_MIN, interval_max));
    if is_due {
        timer.due_time = now + add_jitter(timer.delay);
    }
    is_due
}

impl SiteSearch {
    pub(super) fn new() -> Self {
        let now = read_monotonic_time();
        Self {
            lookup_time: now + add_jitter(LOOKUP_INTERVAL / 2),
            last_lease_time: now,
            overlap_deadline: now + GATEWAY_OVERLAP,
            ..Self::default()
        }
    }

    /// Does the lookups that are due. `request` is the stored join request.
    pub(super) async fn advance_search(
        &mut self,
        task: &mut SetupTask<'_>,
        request: Option<JoinRequest>,
    ) {
        let now = read_monotonic_time();
        if std::mem::replace(&mut self.request, request) != self.request {
            self.retry = AttemptTimer::default();
        }
        let MotionMode::Conservative { reason, .. } = self.observe_robot(task, now) else {
            (self.last_lease_time, self.retry, self.search) =
                (now, AttemptTimer::default(), AttemptTimer::default());
            self.switch_error = None;
            if now >= self.lookup_time && self.needs_lookup(task, now) {
                self.lookup_time = now + add_jitter(LOOKUP_INTERVAL);
                // The join request of an enrolled robot removes itself from the gateways.
                let current = task.site_state.list_current_gateways(&task.config);
                let results = self.query_own_gateways(task).await;
                let claimants = list_claimants(&results, task);
                if current != task.site_state.list_current_gateways(&task.config) {
                    self.lookup_time = now;
                } else if task.site_state.uses_fallback && now < self.overlap_deadline {
                    self.lookup_time = self.lookup_time.min(self.overlap_deadline);
                } else if task.site_state.uses_fallback {
                    let addresses = resolve_gateways(task, &current).await;
                    let is_working = addresses.iter().any(|address| claimants.contains(address));
                    task.set_fallback(!is_working).await;
                }
                if self.request.is_some() {
                    task.access_state(|path| fs::remove_file(join::get_request_path(path)))
                        .await
                        .ok();
                }
            }
            return;
        };
        if self.request.is_some() {
            self.lookup_time = now;
        }
        let is_search_needed = matches!(
            reason,
            ConservativeReason::NoGrant | ConservativeReason::UnknownSite
        ) || now >= self.last_lease_time + OUTAGE_DELAY;
        // Lookups would prolong the overload. They continue at the usual interval, because its report may be false.
        if is_search_needed && task.agent.lock().robot.has_radio_overload(now) {
            if now < self.lookup_time {
                return;
            }
            self.lookup_time = now + add_jitter(LOOKUP_INTERVAL);
        }
        if is_search_needed {
            task.set_fallback(true).await;
        }
        let is_search_needed = is_search_needed || self.has_foreign_gateway;
        let interval_max = match self.has_foreign_gateway {
            true => SPLIT_RETRY_INTERVAL_MAX,
            false => RETRY_INTERVAL_MAX,
        };
        if (is_search_needed || self.request.is_some())
            && start_attempt(&mut self.retry, now, interval_max)
        {
            let results = self.query_own_gateways(task).await;
            let cluster = task.get_trust_bundle().cluster;
            self.has_foreign_gateway = results.iter().any(|(_, result)| result.cluster != cluster);
            let hosts = task.active_config.gateways.clone();
            if self.search_other_cells(task, &results, &hosts).await {
                return;
            }
        }
        if is_search_needed && start_attempt(&mut self.search, now, SEARCH_INTERVAL_MAX) {
            self.search_other_sites(task).await;
        }
    }

    /// Returns whether a robot with a lease may learn anything from a lookup.
    fn needs_lookup(&self, task: &SetupTask<'_>, now: MonotonicTime) -> bool {
        let claimed_version = task.agent.lock().robot.get_directory_version(now);
        self.request.is_some()
            || task.site_state.uses_fallback
            || claimed_version
                .is_none_or(|version| version > task.site_state.get_directory().version)
    }

    /// Follows the claims of other cells among the `results` of `hosts`. Returns whether the robot has switched.
    async fn search_other_cells(
        &mut self,
        task: &mut SetupTask<'_>,
        results: &LookupResults,
        hosts: &[HostAddress],
    ) -> bool {
        let Some(arrival) = task
            .find_arrival(results, hosts, &self.grant_versions)
            .await
        else {
            return false;
        };
        // A faulty gateway can stall the search until the robot's own cell has refuted its certificate.
        if self.observe_robot(task, read_monotonic_time()).is_normal() {
            return false;
        }
        self.switch_error = task.switch_cell(arrival).await.err();
        if self.switch_error.is_none() {
            // The new cell's directory has the site's other gateways.
            self.lookup_time = MonotonicTime::ZERO;
            self.last_lease_time = read_monotonic_time();
            self.has_foreign_gateway = false;
        }
        self.switch_error.is_none()
    }

    fn observe_robot(&mut self, task: &SetupTask<'_>, now: MonotonicTime) -> MotionMode {
        let robot = &task.agent.lock().robot;
        if let Some(grant) = robot.get_grant() {
            self.advance_grant_version(robot.get_trust_bundle().cluster, grant.version);
        }
        robot.get_motion_mode(now)
    }

    /// Returns whether `version` is the newest so far.
    fn advance_grant_version(&mut self, cluster: ClusterId, version: u64) -> bool {
        let newest = self.grant_versions.entry(cluster).or_default();
        *newest = version.max(*newest);
        version == *newest
    }

    async fn query_own_gateways(&mut self, task: &mut SetupTask<'_>) -> LookupResults {
        let key_hash = task.key.get_key_hash();
        let mut join_state = None;
        if let Some(request) = self.request.clone() {
            let gateways = task.site_state.list_join_gateways(&task.config);
            let gateways = resolve_gateways(task, &gateways).await;
            let results = self
                .look_up_robot(task, &gateways, &DiscoveryQuery::Join(request))
                .await;
            let state = JoinState::from_results(&results, key_hash);
            if task.active_config.site == task.config.site {
                self.join_state = state;
                return results;
            }
            join_state = Some(state);
        }
        let gateways = resolve_gateways(task, &task.active_config.gateways).await;
        let query = DiscoveryQuery::LookUp(task.config.robot_id.clone());
        let results = self.look_up_robot(task, &gateways, &query).await;
        if let Some(state) = join_state {
            self.join_state = state.add_lookup_results(&results, key_hash);
        }
        results
    }

    /// Sends `query` to `gateways`, updates the directory, and returns their results.
    async fn look_up_robot(
        &mut self,
        task: &mut SetupTask<'_>,
        gateways: &[SocketAddr],
        query: &DiscoveryQuery,
    ) -> LookupResults {
        let results = task.client.look_up_robot(gateways, query).await;
        let (version, bundle) = (
            task.site_state.get_directory().version,
            task.get_trust_bundle(),
        );
        // A random choice keeps a faulty gateway from being the source every time.
        let source = results
            .iter()
            .filter(|(_, result)| {
                result.cluster == bundle.cluster && result.directory_version > version
            })
            .min_by_key(|_| generate_integer());
        if let Some(&(gateway, _)) = source {
            let download = task.client.download_directory(gateway, &bundle);
            if let Ok(Some(directory)) = tokio::time::timeout(DOWNLOAD_TIMEOUT, download).await
                && directory.version > version
            {
                self.overlap_deadline = read_monotonic_time() + GATEWAY_OVERLAP;
                task.site_state.set_directory(&task.config, directory);
                task.apply_changes(None).await;
                self.search = AttemptTimer::default();
            }
        }
        results
    }

    async fn search_other_sites(&mut self, task: &mut SetupTask<'_>) {
        let sites = self.list_next_sites(task);
        let mut candidates = resolve_sites(task, &sites).await;
        let gateways = Vec::from_iter(candidates.iter().map(|(_, gateway)| *gateway));
        let query = DiscoveryQuery::LookUp(task.config.robot_id.clone());
        let results = self.look_up_robot(task, &gateways, &query).await;
        let (bundle, claimants) = (task.get_trust_bundle(), list_claimants(&results, task));
        candidates.retain(|(_, gateway)| claimants.contains(gateway));
        let mut fetches = task.fetch_leases(candidates, &bundle, DOWNLOAD_TIMEOUT);
        while let Some(lease) = fetches.next().await {
            if self.advance_grant_version(bundle.cluster, lease.grant_version) {
                tracing::info!(site = lease.site, "robot was moved to another site");
                task.site_state.set_site(&task.config, &lease.site);
                return task.apply_changes(None).await;
            }
        }
        let hosts = Vec::from_iter(sites.into_iter().flat_map(|(_, hosts)| hosts));
        self.search_other_cells(task, &results, &hosts).await;
    }

    /// Returns the next sites in turn, of this cell and of others, each with its gateways.
    fn list_next_sites(&mut self, task: &SetupTask<'_>) -> Vec<(String, Vec<HostAddress>)> {
        let mut sites = task.site_state.list_sites(&task.config);
        sites.retain(|(key, _)| *key != task.active_config.site);
        for (key, _) in &mut sites {
            *key = GatewayDirectory::parse_peer_key(key)
                .unwrap_or(key)
                .to_owned();
        }
        let first_index = self.next_site_index.checked_rem(sites.len()).unwrap_or(0);
        self.next_site_index = first_index + SEARCHED_SITE_COUNT_MAX;
        sites.rotate_left(first_index);
        sites.truncate(SEARCHED_SITE_COUNT_MAX);
        // A configured host name may resolve to the local gateways in every building.
        if task.cell.has_moved() {
            let AgentConfig { site, gateways, .. } = task.file_config.clone();
            sites.push((site, gateways));
        }
        sites
    }
}

/// A fresh lease for the robot's own key.
pub(super) struct FoundLease {
    pub(super) site: String,
    pub(super) grant_version: u64,
    /// The bundle of the lease's epoch.
    pub(super) bundle: Arc<TrustBundle>,
}

impl SetupTask<'_> {
    /// Asks all `candidates`, each a site name and a gateway, for a lease of the cluster of `bundle`.
    pub(super) fn fetch_leases(
        &self,
        candidates: Vec<(String, SocketAddr)>,
        bundle: &Arc<TrustBundle>,
        timeout: Duration,
    ) -> impl Stream<Item = FoundLease> + Unpin + use<> {
        let (address, key_hash) = (self.config.listen_address, self.key.get_key_hash());
        let fetches = FuturesUnordered::new();
        for (site, gateway) in candidates {
            let mut config = self.create_robot_config(&site, bundle);
            config.gateways.push(gateway);
            let fixed_socket = self.relay.as_ref().map(SocketRelay::open_socket);
            for socket in fixed_socket.map(Some).into_iter().chain([None]) {
                let site = site.clone();
                let fetch = fetch_own_lease(config.clone(), socket, address, key_hash, timeout);
                fetches.push(async move {
                    let (lease, bundle) = fetch.await.ok()?;
                    Some(FoundLease {
                        site,
                        grant_version: lease.grant.version,
                        bundle,
                    })
                });
            }
        }
        fetches.filter_map(std::future::ready)
    }
}

/// Returns each gateway of `sites`, with the name of its site.
pub(super) async fn resolve_sites<T: Clone>(
    task: &SetupTask<'_>,
    sites: &[(T, Vec<HostAddress>)],
) -> Vec<(T, SocketAddr)> {
    let lookups = sites.iter().map(|(site, gateways)| async move {
        let addresses = resolve_gateways(task, gateways).await.into_iter();
        Vec::from_iter(addresses.map(|address| (site.clone(), address)))
    });
    join_all(lookups).await.concat()
}

/// Returns the gateways of the robot's cell that claim a grant for its key.
fn list_claimants(results: &LookupResults, task: &SetupTask<'_>) -> Vec<SocketAddr> {
    let expected = (
        Some(task.key.get_key_hash()),
        task.get_trust_bundle().cluster,
    );
    let claims =
        (results.iter()).filter(|(_, result)| (result.key_hash, result.cluster) == expected);
    claims.map(|(gateway, _)| *gateway).collect()
}

async fn resolve_gateways(task: &SetupTask<'_>, gateways: &[HostAddress]) -> Vec<SocketAddr> {
    GatewayResolver::new(gateways, task.config.listen_address)
        .resolve_within(2 * REMAINING_LOOKUP_TIMEOUT)
        .await
}

/// Returns a uniformly random duration from 50% to 150% of `mean`.
fn add_jitter(mean: Duration) -> Duration {
    mean.mul_f64(0.5 + f64::from(generate_integer()) / f64::from(u32::MAX))
}
