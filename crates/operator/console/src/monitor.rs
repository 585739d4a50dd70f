//! Polls replicas and gateways, so that their load does not depend on the number of open pages.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use qlease_client::{
    Client, ClusterHealth, DiskForecast, ModeCounts, ReportedMode, RobotView, SiteStatus,
};
use qlease_core::RobotId;
use qlease_registry::{RobotStatus, SiteSummary};
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;

use crate::registry_cache::RegistryCache;
use crate::report_poller::{FETCH_TIMEOUT, ReportPoller};
use crate::report_tracker::ReportTracker;

/// The time between polls, and the timeout of each.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(2);
const ALERT_POLL_INTERVAL: Duration = Duration::from_secs(5);
const HISTORY_DURATION_MS: u64 = 600_000;

/// The result of the latest poll.
#[derive(Debug)]
pub(crate) struct Snapshot {
    /// When the poll began.
    pub(crate) time_ms: u64,
    pub(crate) health: ClusterHealth,
    pub(crate) registry: RegistryCache,
    /// The advisory reports by site name.
    pub(crate) reports: BTreeMap<String, SiteStatus>,
    /// Oldest first. The last is that of this poll, unless the sites are still unknown.
    pub(crate) samples: VecDeque<Arc<ModeSample>>,
}

/// The robots of each site by motion mode at one time.
#[derive(Debug)]
pub(crate) struct ModeSample {
    pub(crate) time_ms: u64,
    pub(crate) sites: BTreeMap<String, ModeCounts>,
}

impl Snapshot {
    pub(crate) fn get_mode(
        &self,
        site: &str,
        robot: &RobotId,
        status: RobotStatus,
    ) -> ReportedMode {
        let reports = self.reports.get(site);
        reports.map_or(ReportedMode::Unknown, |reports| {
            reports.get_mode(robot, status)
        })
    }

    pub(crate) fn get_robot_mode(&self, robot: &RobotView) -> ReportedMode {
        robot.site.as_ref().map_or(ReportedMode::Unknown, |site| {
            self.get_mode(site, &robot.id, robot.status)
        })
    }

    /// Returns each active or revoked robot of `site` with its mode.
    fn list_modes<'a>(
        &'a self,
        site: &'a SiteSummary,
    ) -> impl Iterator<Item = (&'a RobotId, ReportedMode)> {
        let members = self.registry.get_members(site.id).iter();
        members.map(|(id, member)| (id, self.get_mode(&site.name, id, member.status)))
    }

    fn add_sample(&mut self) {
        let sites = self.registry.sites.iter().map(|site| {
            let modes = self.list_modes(site).map(|(_, mode)| mode);
            (site.name.clone(), modes.collect())
        });
        let sample = ModeSample {
            time_ms: self.time_ms,
            sites: sites.collect(),
        };
        let window_ms = self.time_ms.saturating_sub(HISTORY_DURATION_MS)..self.time_ms;
        self.samples
            .retain(|sample| window_ms.contains(&sample.time_ms));
        self.samples.push_back(Arc::new(sample));
    }
}

pub(crate) struct Monitor {
    client: Client,
    gateways: BTreeMap<String, (ReportPoller, ReportTracker)>,
    registry: watch::Receiver<RegistryCache>,
}

impl Monitor {
    pub(crate) fn new(client: &Client, registry: watch::Receiver<RegistryCache>) -> Self {
        Self {
            client: client.with_timeout(POLL_INTERVAL).with_status_lane(),
            gateways: BTreeMap::new(),
            registry,
        }
    }

    pub(crate) async fn poll_cluster(mut self, sender: watch::Sender<Arc<Snapshot>>) {
        let mut interval = tokio::time::interval(POLL_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            let samples = sender.borrow().samples.clone();
            sender.send_replace(self.take_snapshot(samples).await);
        }
    }

    pub(crate) async fn take_snapshot(
        &mut self,
        samples: VecDeque<Arc<ModeSample>>,
    ) -> Arc<Snapshot> {
        let (client, time_ms, start_time) = (&self.client, read_time_ms(), Instant::now());
        let directory = &Arc::clone(&self.registry.borrow().gateway_directory);
        let sites = client.list_gateway_sites(directory);
        self.gateways.retain(|site, _| sites.contains(site));
        for site in sites {
            self.gateways.entry(site.clone()).or_default();
        }
        let reports = self.gateways.iter_mut().map(|(site, state)| async move {
            let (poller, tracker) = state;
            let addresses = client.list_site_gateways(site, directory);
            let fetch_status = |address| {
                let client = client.clone();
                async move {
                    client
                        .fetch_site_status(&[address], None, FETCH_TIMEOUT)
                        .await
                }
            };
            let mut status = poller.poll_gateways(addresses, fetch_status).await;
            tracker.remove_superseded_reports(&mut status, start_time);
            (site.clone(), status)
        });
        let (health, reports) = tokio::join!(client.get_cluster_health(), join_all(reports));
        let mut snapshot = Snapshot {
            time_ms,
            health,
            registry: self.registry.borrow().clone(),
            reports: reports.into_iter().collect(),
            samples,
        };
        if snapshot.registry.time_ms.is_some() {
            snapshot.add_sample();
        }
        Arc::new(snapshot)
    }
}

/// Publishes the warnings about open feeds and gateway keys. Without a quorum, the last ones remain.
pub(crate) async fn poll_feed_warnings(client: Client, sender: watch::Sender<Vec<String>>) {
    loop {
        if let Ok(access) = client.get_feed_access().await {
            sender.send_replace(access.list_warnings());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Publishes the near ends and the refusals of hourly limits. Without a quorum, the last ones remain.
pub(crate) async fn poll_alerts(client: Client, sender: watch::Sender<Vec<String>>) {
    loop {
        if let Ok(alerts) = client.list_alert_messages().await {
            sender.send_replace(alerts);
        }
        tokio::time::sleep(ALERT_POLL_INTERVAL).await;
    }
}

/// Runs beside the monitor, so that a replica that does not answer delays no snapshot.
pub(crate) async fn poll_disks(client: Client, sender: watch::Sender<Vec<DiskForecast>>) {
    loop {
        let replica_ids = client.get_trust_bundle().iter_replica_ids().collect();
        sender.send_replace(client.list_disk_forecasts(replica_ids).await);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the Unix time in milliseconds.
pub(crate) fn read_time_ms() -> u64 {
    qlease_clock::read_wall_time().as_micros() / 1000
}
