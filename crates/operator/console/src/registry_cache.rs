//! A copy of the sites and of each robot's record, which follows the audit log.
//!
//! Gateways know only the robots that report. The copy names the others, also without a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qlease_client::{Client, ClientError, SiteDirectory};
use qlease_core::directory::GatewayDirectory;
use qlease_core::{RobotId, SiteId};
use qlease_registry::{RobotFilter, RobotRecord, SiteSummary};
use tokio::sync::watch;

use crate::error::ApiError;
use crate::monitor::{POLL_INTERVAL, read_time_ms};

const REFRESH_DELAY: Duration = Duration::from_millis(500);
/// A refresh that succeeds only slowly, as after an import over a slow link, leaves an older copy.
const CURRENT_AGE_MAX_MS: u64 = 5000;
/// A copy that is more decisions behind is read anew.
const DECISION_COUNT_MAX: u64 = 200;

type Members = BTreeMap<RobotId, Arc<RobotRecord>>;
/// Retired and blocked IDs have no site, and neither have the records of a move between cells.
type MemberTable = BTreeMap<Option<SiteId>, Members>;

#[derive(Clone, Debug, Default)]
pub(crate) struct RegistryCache {
    /// When a quorum last confirmed the content, or `None` if it is unknown.
    pub(crate) time_ms: Option<u64>,
    /// Why the latest refresh failed.
    pub(crate) read_error: Option<String>,
    pub(crate) sites: Arc<[SiteSummary]>,
    pub(crate) site_directory: Arc<SiteDirectory>,
    pub(crate) gateway_directory: Arc<GatewayDirectory>,
    members: Arc<MemberTable>,
    /// The content reflects at least the decisions up to this audit log sequence.
    pub(crate) sequence: Option<u64>,
}

impl RegistryCache {
    /// Returns the active and revoked robots of a site.
    pub(crate) fn get_members(&self, site_id: SiteId) -> &Members {
        static NO_MEMBERS: Members = BTreeMap::new();
        self.members.get(&Some(site_id)).unwrap_or(&NO_MEMBERS)
    }

    pub(crate) fn iter_robots(&self) -> impl Iterator<Item = (&RobotId, &Arc<RobotRecord>)> {
        self.members.values().flatten()
    }

    /// Says why the copy is missing or out of date, if it is.
    pub(crate) fn describe_staleness(&self) -> Option<String> {
        let age_ms = self
            .time_ms
            .map(|time_ms| read_time_ms().saturating_sub(time_ms));
        self.read_error.clone().or_else(|| match age_ms {
            None => Some(ApiError::UnknownSites.to_string()),
            Some(0..=CURRENT_AGE_MAX_MS) => None,
            Some(age_ms) => Some(format!(
                "the last complete read began {} s ago",
                age_ms / 1000
            )),
        })
    }

    /// Returns whether the cell has a record of `id` that is not only that of a move.
    pub(crate) fn owns_id(&self, id: &RobotId) -> bool {
        let mut records = self.members.values().filter_map(|members| members.get(id));
        records.any(|record| !record.status.is_of_transfer())
    }

    /// Changes nothing if it fails.
    async fn refresh_content(&mut self, client: &Client) -> Result<(), ClientError> {
        let time_ms = read_time_ms();
        let head = client
            .with_timeout(POLL_INTERVAL)
            .get_replicated_log_head()
            .await?;
        if self.sequence != Some(head.sequence) {
            let (sites, gateway_directory) =
                tokio::try_join!(client.list_sites(), client.get_gateway_directory())?;
            let (mut members, records) = match self.list_changed_ids(client, head.sequence).await {
                Some(ids) => {
                    let records = client.get_robots(&ids).await?;
                    let mut members = MemberTable::clone(&self.members);
                    for robots in members.values_mut() {
                        robots.retain(|id, _| ids.binary_search(id).is_err());
                    }
                    let records = records.into_iter().map(Option::unwrap_or_default);
                    (members, ids.into_iter().zip(records).collect())
                }
                None => (
                    MemberTable::new(),
                    client.list_robots(&RobotFilter::default()).await?,
                ),
            };
            add_members(&mut members, records);
            self.site_directory = client.create_site_directory(sites.clone()).into();
            (self.sites, self.members) = (sites.into(), members.into());
            self.gateway_directory = gateway_directory.into();
        }
        (self.sequence, self.time_ms) = (Some(head.sequence), Some(time_ms));
        Ok(())
    }

    /// Returns a sorted superset of the robots that changed, or `None` if all must be read.
    async fn list_changed_ids(&self, client: &Client, head_sequence: u64) -> Option<Vec<RobotId>> {
        let sequence = self.sequence?;
        if head_sequence.checked_sub(sequence)? > DECISION_COUNT_MAX {
            return None;
        }
        let decisions = client
            .list_decisions(sequence + 1, head_sequence)
            .await
            .ok()
            .filter(|decisions| decisions.len() as u64 == head_sequence - sequence)?;
        let entries = decisions.iter().flat_map(|decision| &decision.entries);
        let ids: BTreeSet<_> = entries
            .filter_map(|entry| entry.target.parse().ok())
            .collect();
        Some(ids.into_iter().collect())
    }
}

/// Refreshes the cache in `sender` until the future is dropped.
pub(crate) async fn follow_registry(client: Client, sender: watch::Sender<RegistryCache>) {
    let mut cache = RegistryCache::default();
    loop {
        let result = cache.refresh_content(&client).await;
        cache.read_error = result.err().map(|error| error.to_string());
        sender.send_replace(cache.clone());
        tokio::time::sleep(REFRESH_DELAY).await;
    }
}

fn add_members(members: &mut MemberTable, records: Vec<(RobotId, RobotRecord)>) {
    for (id, record) in records {
        // The target of a decision may be a site or an unknown ID, which has no record.
        if record.version > 0 {
            members
                .entry(
                    record
                        .get_site_id()
                        .filter(|_| !record.status.is_of_transfer()),
                )
                .or_default()
                .insert(id, record.into());
        }
    }
}
