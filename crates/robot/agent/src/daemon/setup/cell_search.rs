//! Follows the robot into another cell (R14).
//!
//! A gateway's claim only prompts a download. The agent switches after it has verified an itinerary from
//! its own cell to that one, and a fresh lease of that one for its key.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use qlease_clock::read_monotonic_time;
use qlease_config::{ConfigError, HostAddress};
use qlease_core::directory::GatewayDirectory;
use qlease_core::discovery::ItineraryResult;
use qlease_core::{ClusterId, Digest, Epoch};

use super::reload::load_files;
use super::search::{DOWNLOAD_TIMEOUT, FoundLease, LookupResults, resolve_sites};
use super::{SetupTask, run_blocking};
use crate::cell_state::CellRecord;
use crate::discovery::FETCH_RETRY_INTERVAL;
use crate::itinerary::{ItinerarySource, verify_itinerary};
use crate::store::generate_integer;

/// How often a gateway is asked for an itinerary that it first fetches from its replicas.
const LOOKUP_COUNT_MAX: usize = 6;
/// The first lease needs every epoch change since the cell was registered: about 30 in this time.
const LEASE_TIMEOUT: Duration = Duration::from_secs(20);

/// The verified result of a move.
pub(super) struct Arrival {
    lease: FoundLease,
    /// The new site's gateways that have answered.
    gateways: Vec<HostAddress>,
}

/// The cluster, the epoch and the grant version of a [`CellRecord`].
pub(super) type RecordKey = (ClusterId, Epoch, u64);

struct GatewaySource<'a, 'b> {
    task: &'a mut SetupTask<'b>,
    gateway: SocketAddr,
    /// The newest grant that this process has seen in each cell, which may not be stored yet.
    grant_versions: &'a HashMap<ClusterId, u64>,
}

impl ItinerarySource for GatewaySource<'_, '_> {
    async fn fetch_document(&mut self, hash: Digest) -> Option<Vec<u8>> {
        let download = self.task.client.download_move_document(self.gateway, hash);
        tokio::time::timeout(DOWNLOAD_TIMEOUT, download)
            .await
            .ok()?
    }

    async fn find_record(&mut self, cluster: ClusterId) -> Result<Option<CellRecord>, String> {
        let record = (self.task).access_state(move |path| CellRecord::find(path, cluster));
        let record = record.await.map_err(|error| error.to_string())?;
        let bundle = self.task.get_trust_bundle();
        let mut record = record
            .or_else(|| (bundle.cluster == cluster).then(|| CellRecord::new((*bundle).clone(), 0)));
        if let (Some(record), Some(&version)) = (&mut record, self.grant_versions.get(&cluster)) {
            record.grant_version = record.grant_version.max(version);
        }
        Ok(record)
    }
}

impl SetupTask<'_> {
    /// Verifies the claims of other cells' gateways among the `results` of `hosts`.
    pub(super) async fn find_arrival(
        &mut self,
        results: &LookupResults,
        hosts: &[HostAddress],
        grant_versions: &HashMap<ClusterId, u64>,
    ) -> Option<Arrival> {
        let (bundle, key_hash) = (self.get_trust_bundle(), self.key.get_key_hash());
        let claims = (results.iter()).filter(|(_, result)| {
            result.key_hash == Some(key_hash) && result.cluster != bundle.cluster
        });
        let clusters =
            HashMap::<_, _>::from_iter(claims.map(|(gateway, result)| (*gateway, result.cluster)));
        let mut answers = self
            .look_up_itineraries(clusters.keys().copied().collect())
            .await;
        // A random order keeps a faulty gateway from being the first source every time.
        answers.sort_by_cached_key(|_| generate_integer());
        for &(gateway, ItineraryResult { hash, .. }) in &answers {
            let Some(hash) = hash else { continue };
            let (target, robot_id) = (clusters[&gateway], self.config.robot_id.clone());
            let mut source = GatewaySource {
                task: self,
                gateway,
                grant_versions,
            };
            let known = match verify_itinerary(
                &mut source,
                hash,
                &robot_id,
                (*bundle).clone(),
                target,
            )
            .await
            {
                Ok(known) => known,
                Err(error) => {
                    tracing::warn!(%gateway, cluster = %target, %error, "cannot follow the robot into another cell");
                    continue;
                }
            };
            let candidates = (answers.iter())
                .filter(|(gateway, _)| clusters[gateway] == target)
                .map(|(gateway, answer)| (answer.site.clone(), *gateway));
            let candidates = Vec::from_iter(candidates);
            let leases =
                self.fetch_leases(candidates.clone(), &Arc::new(known.bundle), LEASE_TIMEOUT);
            let is_current =
                |lease: &FoundLease| std::future::ready(lease.grant_version >= known.grant_version);
            let Some(lease) = leases.filter(is_current).next().await else {
                continue;
            };
            let hosts = Vec::from_iter(hosts.iter().map(|host| (host.clone(), vec![host.clone()])));
            let mut gateways = resolve_sites(self, &hosts).await;
            gateways.retain(|(_, gateway)| candidates.contains(&(lease.site.clone(), *gateway)));
            let mut gateways = Vec::from_iter(gateways.into_iter().map(|(host, _)| host));
            gateways.dedup();
            return Some(Arrival { lease, gateways });
        }
        None
    }

    /// Asks `gateways` until all have the robot's itinerary.
    async fn look_up_itineraries(
        &mut self,
        gateways: Vec<SocketAddr>,
    ) -> Vec<(SocketAddr, ItineraryResult)> {
        let mut answers = Vec::new();
        for attempt in 0..LOOKUP_COUNT_MAX * usize::from(!gateways.is_empty()) {
            if attempt > 0 {
                tokio::time::sleep(FETCH_RETRY_INTERVAL).await;
            }
            answers = (self
                .client
                .look_up_itinerary(&gateways, &self.config.robot_id))
            .await;
            if answers.iter().all(|(_, answer)| answer.hash.is_some()) {
                break;
            }
        }
        answers
    }

    /// Stores `arrival`, and continues as a restart would. Without storage the agent stays in its cell,
    /// because a restart would return there and accept the certificates of earlier moves.
    pub(super) async fn switch_cell(&mut self, arrival: Arrival) -> Result<(), String> {
        let Arrival { lease, gateways } = arrival;
        let (cell, config) = (self.cell.clone(), self.file_config.clone());
        let (cluster, site) = (lease.bundle.cluster, lease.site.clone());
        let record = CellRecord::new(Arc::unwrap_or_clone(lease.bundle), lease.grant_version);
        let files = run_blocking(move || {
            let result = cell.store_move(&config, &record, lease.site, gateways);
            result.map_err(|error| error.to_string())?;
            load_files(None, config)
        });
        let files = (files.await).inspect_err(
            |error| tracing::error!(%cluster, error, "cannot store the move to another cell"),
        )?;
        tracing::info!(%cluster, site, "robot was moved to another cell");
        let config = files.1.cell.apply_to_config(&files.0);
        self.site_state.set_site(&config, &site);
        self.config = config;
        self.apply_files(files).await;
        Ok(())
    }

    /// Stores the robot's lease, unless it equals `recorded` or the robot can have no other cell.
    pub(super) async fn record_lease(
        &self,
        recorded: &mut Option<RecordKey>,
    ) -> Result<(), ConfigError> {
        let mut keys = self.site_state.get_directory().sites.keys();
        if !self.cell.has_moved()
            && !keys.any(|key| GatewayDirectory::parse_peer_key(key).is_some())
        {
            return Ok(());
        }
        let (bundle, grant_version) = {
            let robot = &self.agent.lock().robot;
            let is_leased = robot.get_motion_mode(read_monotonic_time()).is_normal();
            let Some(grant) = robot.get_grant().filter(|_| is_leased) else {
                return Ok(());
            };
            (Arc::clone(robot.get_trust_bundle()), grant.version)
        };
        let key = Some((bundle.cluster, bundle.epoch, grant_version));
        if *recorded != key {
            self.access_state(move |path| {
                let record = CellRecord::new(Arc::unwrap_or_clone(bundle), grant_version);
                let stored = CellRecord::find(path, record.bundle.cluster).ok().flatten();
                let is_stored = stored.is_some_and(|stored| {
                    stored.grant_version >= grant_version
                        && stored.bundle.epoch >= record.bundle.epoch
                });
                if is_stored {
                    Ok(())
                } else {
                    record.store(path)
                }
            })
            .await?;
            *recorded = key;
        }
        Ok(())
    }
}
