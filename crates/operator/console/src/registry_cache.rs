//! A copy of the sites and of each robot's record, which follows the audit log.
//!
//! Gateways know only the robots that report. The copy names the others, also without a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qlease_client::{Client, ClientError, RetiredZones, Selection, SiteDirectory};
use qlease_core::directory::GatewayDirectory;
use qlease_core::{RobotId, SiteId};
use qlease_registry::{RobotFilter, RobotRecord, SiteSummary};
use tokio::sync::{Notify, watch};

use crate::error::ApiError;
use crate::monitor::{POLL_INTERVAL, read_time_ms};
use crate::robot_table::RobotTable;

const REFRESH_DELAY: Duration = Duration::from_millis(500);
/// A refresh that succeeds only slowly, as after an import over a slow link, leaves an older copy.
const CURRENT_AGE_MAX_MS: u64 = 5000;
/// A copy that is more decisions behind is read anew, unless those have fewer bytes than its robots.
const DECISION_COUNT_MAX: usize = 200;
/// About this many robots' records have the size of a decision with its signature.
const ROBOTS_PER_DECISION: usize = 25;

type Members = RobotTable<RobotRecord>;

#[derive(Clone, Debug, Default)]
struct MemberTable {
    /// Retired and blocked IDs have no site, and neither have the records of a move between cells.
    sites: BTreeMap<Option<SiteId>, Members>,
    /// The key in `sites` of each robot.
    site_ids: RobotTable<Option<SiteId>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RegistryCache {
    /// When a quorum last confirmed the content, or `None` if it is unknown.
    pub(crate) time_ms: Option<u64>,
    /// Why the latest refresh failed.
    pub(crate) read_error: Option<String>,
    pub(crate) sites: Arc<[SiteSummary]>,
    pub(crate) site_directory: Arc<SiteDirectory>,
    pub(crate) retired_zones: Arc<RetiredZones>,
    pub(crate) gateway_directory: Arc<GatewayDirectory>,
    members: Arc<MemberTable>,
    /// The content reflects at least the decisions up to this audit log sequence.
    pub(crate) sequence: Option<u64>,
    /// The sequence before the audit log's first entry.
    pub(crate) start_sequence: u64,
}

impl RegistryCache {
    /// Creates the copy of a past state.
    pub(crate) fn from_selection(Selection { sites, robots }: Selection) -> Self {
        let mut members = MemberTable::default();
        members.set_records(robots);
        Self {
            time_ms: Some(read_time_ms()),
            site_directory: sites.into(),
            members: members.into(),
            ..Self::default()
        }
    }

    /// Returns the active and revoked robots of a site.
    pub(crate) fn get_members(&self, site_id: SiteId) -> &Members {
        static NO_MEMBERS: Members = RobotTable::new();
        self.members
            .sites
            .get(&Some(site_id))
            .unwrap_or(&NO_MEMBERS)
    }

    /// Iterates over the members of each site, and over the robots without one.
    pub(crate) fn iter_tables(&self) -> impl Iterator<Item = (Option<SiteId>, &Members)> {
        self.members
            .sites
            .iter()
            .map(|(site_id, members)| (*site_id, members))
    }

    pub(crate) fn iter_robots(&self) -> impl Iterator<Item = (&RobotId, &RobotRecord)> {
        self.members.sites.values().flat_map(Members::iter)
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
        let MemberTable { sites, site_ids } = &*self.members;
        site_ids.get(id).is_some_and(|site_id| {
            site_id.is_some()
                || (sites[&None].get(id)).is_some_and(|record| !record.status.is_of_transfer())
        })
    }

    /// Changes nothing if it fails.
    async fn refresh_content(&mut self, client: &Client) -> Result<(), ClientError> {
        let time_ms = read_time_ms();
        let head = client
            .with_timeout(POLL_INTERVAL)
            .get_replicated_log_head()
            .await?;
        if self.sequence != Some(head.sequence) {
            let (sites, retired_zones, gateway_directory, start_sequence) = tokio::try_join!(
                client.list_sites(),
                client.get_retired_zones(),
                client.get_gateway_directory(),
                client.get_start_sequence()
            )?;
            let members = match self.update_members(client, head.sequence, &sites).await? {
                Some(members) => members,
                None => {
                    let mut members = MemberTable::default();
                    members.set_records(client.list_robots(&RobotFilter::default()).await?);
                    members
                }
            };
            self.site_directory = client.create_site_directory(sites.clone()).into();
            self.retired_zones = retired_zones.into();
            (self.sites, self.members) = (sites.into(), members.into());
            (self.gateway_directory, self.start_sequence) =
                (gateway_directory.into(), start_sequence);
        }
        (self.sequence, self.time_ms) = (Some(head.sequence), Some(time_ms));
        Ok(())
    }

    /// Returns the members with the changes up to `head_sequence`, or `None` if all must be read.
    async fn update_members(
        &self,
        client: &Client,
        head_sequence: u64,
        sites: &[SiteSummary],
    ) -> Result<Option<MemberTable>, ClientError> {
        let Some(ids) = self.list_changed_ids(client, head_sequence).await else {
            return Ok(None);
        };
        let records = client.get_robots(&ids).await?.into_iter();
        let records = ids.into_iter().zip(records.map(Option::unwrap_or_default));
        let mut members = MemberTable::clone(&self.members);
        members.set_records(records.collect());
        // The log of a key with limited sites omits a move to another site. A later decision can explain
        // a difference too, and then the next refresh compares again.
        let is_outdated = members.has_excess_members(sites)
            && client.get_log_head().await?.sequence == head_sequence;
        Ok((!is_outdated).then_some(members))
    }

    /// Returns a sorted superset of the robots that changed, or `None` if all must be read.
    async fn list_changed_ids(&self, client: &Client, head_sequence: u64) -> Option<Vec<RobotId>> {
        let sequence = self.sequence?;
        let robot_count = self.members.site_ids.count_robots();
        let count_max = DECISION_COUNT_MAX.max(robot_count / ROBOTS_PER_DECISION);
        if head_sequence.checked_sub(sequence)? > count_max as u64 {
            return None;
        }
        let decisions = client
            .list_decisions(sequence + 1, head_sequence)
            .await
            .ok()
            .filter(|decisions| decisions.len() as u64 == head_sequence - sequence)?;
        let entries = decisions.iter().flat_map(|decision| &decision.entries);
        // The console's own key may now read other sites.
        if (entries.clone()).any(|entry| entry.action == "set_operator_limits") {
            return None;
        }
        let ids: BTreeSet<_> = entries
            .filter_map(|entry| entry.target.parse().ok())
            .collect();
        Some(ids.into_iter().collect())
    }
}

/// Refreshes the cache in `sender` until the future is dropped. After `refresh_request`, it does so at once.
pub(crate) async fn follow_registry(
    client: Client,
    sender: watch::Sender<RegistryCache>,
    refresh_request: Arc<Notify>,
) {
    let mut cache = RegistryCache::default();
    loop {
        let result = cache.refresh_content(&client).await;
        cache.read_error = result.err().map(|error| error.to_string());
        sender.send_replace(cache.clone());
        _ = tokio::time::timeout(REFRESH_DELAY, refresh_request.notified()).await;
    }
}

impl MemberTable {
    /// Returns whether a site has more members than its summary in `sites` counts, if it has one.
    fn has_excess_members(&self, sites: &[SiteSummary]) -> bool {
        let counts = BTreeMap::from_iter(
            (sites.iter()).map(|site| (site.id, (site.active_count + site.revoked_count) as usize)),
        );
        self.sites.iter().any(|(site_id, members)| {
            site_id.is_some_and(|id| members.count_robots() > counts.get(&id).copied().unwrap_or(0))
        })
    }

    /// `records` are in ID order.
    fn set_records(&mut self, records: Vec<(RobotId, RobotRecord)>) {
        let (mut site_changes, mut site_ids) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (id, record) in records {
            // The target of a decision may be a site or an unknown ID, which has no record.
            let site_id = (record.version > 0).then(|| {
                record
                    .get_site_id()
                    .filter(|_| !record.status.is_of_transfer())
            });
            let previous_id = self.site_ids.get(&id).copied();
            if previous_id != site_id {
                site_ids.push((id.clone(), site_id));
                if let Some(previous_id) = previous_id {
                    site_changes
                        .entry(previous_id)
                        .or_default()
                        .push((id.clone(), None));
                }
            }
            if let Some(site_id) = site_id {
                site_changes
                    .entry(site_id)
                    .or_default()
                    .push((id, Some(record)));
            }
        }
        self.site_ids.apply_changes(site_ids);
        for (site_id, changes) in site_changes {
            self.sites
                .entry(site_id)
                .or_default()
                .apply_changes(changes);
        }
    }
}
