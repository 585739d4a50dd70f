//! Polls replicas and gateways, so that their load does not depend on the number of open pages.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use qlease_client::{Client, ClusterHealth, ModeCounts, SiteStatus};
use qlease_config::HostAddress;
use qlease_core::RobotId;
use qlease_registry::SiteSummary;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;

/// The time between polls, and the timeout of each.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Ten minutes of history.
const SAMPLE_COUNT_MAX: usize = 300;

/// The result of the latest poll.
#[derive(Debug)]
pub(crate) struct Snapshot {
    pub(crate) time_ms: u64,
    pub(crate) health: ClusterHealth,
    /// The result of the latest successful read.
    pub(crate) sites: Vec<SiteSummary>,
    /// Why the latest read of `sites` failed.
    pub(crate) read_error: Option<String>,
    /// The advisory reports by site name.
    pub(crate) reports: BTreeMap<String, SiteStatus>,
    pub(crate) samples: VecDeque<Arc<ModeSample>>,
}

/// The robots of each site by motion mode at one time.
#[derive(Debug)]
pub(crate) struct ModeSample {
    pub(crate) time_ms: u64,
    pub(crate) sites: BTreeMap<String, ModeCounts>,
}

/// A robot's reported motion mode, or `Silent` without a recent report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ReportedMode {
    Normal,
    Conservative,
    Silent,
}

impl Snapshot {
    pub(crate) fn get_mode(&self, site: &str, robot: &RobotId) -> ReportedMode {
        let report = self
            .reports
            .get(site)
            .and_then(|status| status.robots.get(robot));
        match report.filter(|report| !report.is_stale()) {
            None => ReportedMode::Silent,
            Some(report) if report.status.conservative_reason.is_some() => {
                ReportedMode::Conservative
            }
            Some(_) => ReportedMode::Normal,
        }
    }

    /// Counts the robots of `site`. Active robots that have never reported count as silent.
    pub(crate) fn count_modes(&self, site: &SiteSummary) -> ModeCounts {
        let counts = self
            .reports
            .get(&site.name)
            .map(SiteStatus::count_modes)
            .unwrap_or_default();
        let unreported_count =
            (site.active_count as usize).saturating_sub(counts.normal + counts.conservative);
        ModeCounts {
            silent: counts.silent.max(unreported_count),
            ..counts
        }
    }
}

pub(crate) struct Monitor {
    client: Client,
    gateways: BTreeMap<String, Vec<HostAddress>>,
    sender: watch::Sender<Arc<Snapshot>>,
}

impl Monitor {
    /// Takes the first snapshot.
    pub(crate) async fn start(
        client: &Client,
        gateways: BTreeMap<String, Vec<HostAddress>>,
    ) -> Self {
        let client = client.with_timeout(POLL_INTERVAL);
        let sender = watch::Sender::new(take_snapshot(&client, &gateways, None).await);
        Self {
            client,
            gateways,
            sender,
        }
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Arc<Snapshot>> {
        self.sender.subscribe()
    }

    pub(crate) async fn poll_cluster(self) {
        let mut interval = tokio::time::interval(POLL_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            let previous = self.sender.borrow().clone();
            self.sender
                .send_replace(take_snapshot(&self.client, &self.gateways, Some(&previous)).await);
        }
    }
}

async fn take_snapshot(
    client: &Client,
    gateways: &BTreeMap<String, Vec<HostAddress>>,
    previous: Option<&Snapshot>,
) -> Arc<Snapshot> {
    let reports = join_all(
        gateways
            .values()
            .map(|addresses| client.fetch_site_status(addresses, None, POLL_INTERVAL)),
    );
    let (health, sites, reports) =
        tokio::join!(client.get_cluster_health(), client.list_sites(), reports);
    let mut snapshot = Snapshot {
        time_ms: qlease_clock::read_wall_time().as_micros() / 1000,
        health,
        read_error: sites.as_ref().err().map(ToString::to_string),
        sites: sites
            .ok()
            .or_else(|| previous.map(|previous| previous.sites.clone()))
            .unwrap_or_default(),
        reports: gateways.keys().cloned().zip(reports).collect(),
        samples: previous
            .map(|previous| previous.samples.clone())
            .unwrap_or_default(),
    };
    let sites = snapshot
        .sites
        .iter()
        .map(|site| (site.name.clone(), snapshot.count_modes(site)))
        .collect();
    if snapshot.samples.len() == SAMPLE_COUNT_MAX {
        snapshot.samples.pop_front();
    }
    snapshot.samples.push_back(Arc::new(ModeSample {
        time_ms: snapshot.time_ms,
        sites,
    }));
    Arc::new(snapshot)
}
