//! The certified grants and recent headers of the site.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use qlease_core::feed::SiteUpdate;
use qlease_core::radio::HEADER_COUNT_MAX;
use qlease_core::{
    Grant, GrantIndex, MonotonicTime, RobotId, SiteHeader, SiteId, SitePolicy, SiteVersion,
};

use super::PartialTree;
use super::changes::ChangeVersions;
use super::deletions::DeletionLog;

/// The most retained headers: a full window before the oldest superseded offer.
const RETAINED_HEADER_COUNT_MAX: usize = 2 * HEADER_COUNT_MAX;

/// A robot without headers gets those of this period, in which its peers made their proofs (R10).
const RECENT_DURATION: Duration = Duration::from_secs(3);

/// The final content of each changed index. `None` deletes the grant.
pub(crate) type GrantChanges = BTreeMap<GrantIndex, Option<Grant>>;

/// A verified step from one certified version to a later one, or to more of its grants.
#[derive(Debug)]
pub(crate) struct SiteTransition {
    /// Whether `changes` replaces every grant.
    pub(crate) is_snapshot: bool,
    pub(crate) changes: GrantChanges,
    /// The new headers, which end with the certified one. They can have gaps.
    pub(crate) headers: Vec<SiteHeader>,
    /// The tree of the certified version.
    pub(crate) tree: Arc<PartialTree>,
}

#[derive(Debug)]
struct HeaderRecord {
    header: SiteHeader,
    /// Zero for the history in a snapshot, whose age is unknown.
    recent_until: MonotonicTime,
}

#[derive(Debug)]
pub(crate) struct Site {
    pub(crate) id: SiteId,
    /// The newest version whose removal set is not empty.
    pub(crate) last_removal_version: SiteVersion,
    pub(crate) deletions: DeletionLog,
    pub(crate) change_versions: ChangeVersions,
    pub(super) tree: Arc<PartialTree>,
    /// The newest version that `deletions` covers.
    committed_version: SiteVersion,
    committed_at: MonotonicTime,
    grants: HashMap<RobotId, Grant>,
    robots: HashMap<GrantIndex, RobotId>,
    /// The grant that each robot had before its zones last changed.
    replaced_grants: HashMap<RobotId, Grant>,
    /// The robots that have lost their grants since the site was last complete.
    partial_deletions: HashMap<RobotId, SiteVersion>,
    /// Consecutive and never empty, oldest first.
    headers: VecDeque<HeaderRecord>,
}

impl Site {
    pub(crate) fn new(id: SiteId) -> Self {
        let initial = HeaderRecord {
            header: SiteHeader::create_initial(id),
            recent_until: MonotonicTime::ZERO,
        };
        Self {
            id,
            last_removal_version: SiteVersion(0),
            deletions: DeletionLog::default(),
            change_versions: ChangeVersions::default(),
            committed_version: SiteVersion(0),
            committed_at: MonotonicTime::ZERO,
            tree: Arc::default(),
            grants: HashMap::new(),
            robots: HashMap::new(),
            replaced_grants: HashMap::new(),
            partial_deletions: HashMap::new(),
            headers: VecDeque::from([initial]),
        }
    }

    pub(crate) fn get_grant(&self, robot: &RobotId) -> Option<&Grant> {
        self.grants.get(robot)
    }

    /// Finds the predecessor of `grant`, unless that had another key.
    pub(crate) fn find_replaced_grant(&self, grant: &Grant) -> Option<&Grant> {
        let replaced = self.replaced_grants.get(&grant.robot);
        replaced.filter(|replaced| replaced.key_hash == grant.key_hash)
    }

    /// Returns whether all grants have arrived. Otherwise an unknown robot or index can have one.
    pub(crate) fn is_complete(&self) -> bool {
        self.tree.get_boundary().is_none()
    }

    /// Finds the certified or a later version in which `robot` has no grant.
    pub(crate) fn find_removal_version(&self, robot: &RobotId) -> Option<SiteVersion> {
        match self.get_grant(robot) {
            Some(_) => self.deletions.find_uncertified(robot),
            None if self.is_complete() => Some(self.get_version()),
            None => self.partial_deletions.get(robot).copied(),
        }
    }

    pub(crate) fn find_grant(&self, index: GrantIndex) -> Option<&Grant> {
        self.grants.get(self.robots.get(&index)?)
    }

    /// Returns the robots that have a grant, in any order.
    pub(crate) fn list_robots(&self) -> Vec<RobotId> {
        self.grants.keys().cloned().collect()
    }

    pub(crate) fn get_grant_count(&self) -> usize {
        self.grants.len()
    }

    pub(crate) fn get_version(&self) -> SiteVersion {
        self.headers[self.headers.len() - 1].header.version
    }

    pub(crate) fn get_policy(&self) -> &SitePolicy {
        &self.headers[self.headers.len() - 1].header.policy
    }

    pub(crate) fn get_oldest_version(&self) -> SiteVersion {
        self.headers[0].header.version
    }

    /// Iterates over the retained headers with the given versions, oldest first.
    pub(crate) fn headers(
        &self,
        versions: RangeInclusive<SiteVersion>,
    ) -> impl DoubleEndedIterator<Item = &SiteHeader> {
        let find_index = |version: SiteVersion| {
            version
                .0
                .saturating_sub(self.get_oldest_version().0)
                .min(self.headers.len() as u64) as usize
        };
        let end = find_index(versions.end().next());
        self.headers
            .range(find_index(*versions.start()).min(end)..end)
            .map(|record| &record.header)
    }

    /// Returns the version that was current [`RECENT_DURATION`] ago.
    pub(super) fn find_first_recent_version(&self, now: MonotonicTime) -> SiteVersion {
        let record = self
            .headers
            .iter()
            .rev()
            .find(|record| record.recent_until <= now);
        record.map_or(self.get_oldest_version(), |record| record.header.version)
    }

    /// Records the deletions of `update`. After a missing version or a grant that changes its index,
    /// the certified grants no longer say whom an index belongs to, so they wait for the certificate.
    pub(super) fn record_committed_update(&mut self, now: MonotonicTime, update: SiteUpdate) {
        let (version, changes) = (
            update.header.version,
            GrantChanges::from_iter(update.changes),
        );
        let has_new_index = |grant: &Grant| {
            self.get_grant(&grant.robot)
                .is_some_and(|certified| certified.index != grant.index)
        };
        if version != self.committed_version.next() || changes.values().flatten().any(has_new_index)
        {
            return;
        }
        let deleted_robots = changes.iter().filter_map(|(index, grant)| {
            let robot = self.robots.get(index)?;
            grant
                .as_ref()
                .is_none_or(|grant| grant.robot != *robot)
                .then(|| robot.clone())
        });
        self.deletions
            .record_uncertified(deleted_robots.collect(), version);
        (self.committed_version, self.committed_at) = (version, now);
    }

    /// Records the deletion of each of `grants` that is unchanged since its version. A lagging replica
    /// can announce a revocation that has been applied and lifted.
    pub(super) fn record_pending_revocations(
        &mut self,
        now: MonotonicTime,
        grants: Vec<(GrantIndex, SiteVersion)>,
    ) {
        for (index, version) in grants {
            if self.change_versions.is_in_table(index, version)
                && let Some(robot) = self.robots.get(&index)
            {
                (self.deletions).record_pending(now, robot, self.committed_version.next());
            }
        }
    }

    /// Discards the uncertified deletions if the last arrived before `time`. Updates carry no signature,
    /// so an attacker on the uplink can forge equal ones, and their effect must end with the attack.
    pub(super) fn discard_uncertified_updates(&mut self, time: MonotonicTime) {
        self.deletions.discard_pending(time);
        if self.committed_version > self.get_version() && self.committed_at < time {
            self.deletions
                .record_certified(Vec::new(), self.committed_version);
            self.committed_version = self.get_version();
        }
    }

    pub(crate) fn apply_transition(&mut self, now: MonotonicTime, transition: SiteTransition) {
        let version = transition
            .headers
            .last()
            .map_or(self.get_version(), |header| header.version);
        let indexes = transition.changes.keys().copied();
        self.change_versions
            .record_changes(version, transition.is_snapshot, indexes);
        let mut deleted_robots = Vec::new();
        let mut recent_until = now + RECENT_DURATION;
        if transition.is_snapshot {
            recent_until = MonotonicTime::ZERO;
            self.grants.clear();
            deleted_robots.extend(self.robots.drain().map(|(_, robot)| robot));
            // The order of notices must not depend on the hasher's random seed.
            deleted_robots.sort_unstable();
        }
        // All deletions come first, because a robot may have moved to a lower index.
        for index in transition.changes.keys() {
            if let Some(robot) = self.robots.remove(index) {
                self.replaced_grants
                    .extend(self.grants.remove_entry(&robot));
                deleted_robots.push(robot);
            }
        }
        for grant in transition.changes.into_values().flatten() {
            self.robots.insert(grant.index, grant.robot.clone());
            self.grants.insert(grant.robot.clone(), grant);
        }
        self.tree = transition.tree;
        for header in transition.headers {
            self.append_header(HeaderRecord {
                header,
                recent_until,
            });
        }
        deleted_robots.retain(|robot| !self.grants.contains_key(robot));
        for robot in &deleted_robots {
            self.replaced_grants.remove(robot);
        }
        if self.is_complete() {
            self.partial_deletions = HashMap::new();
        } else {
            let version = self.get_version();
            (self.partial_deletions)
                .extend(deleted_robots.iter().map(|robot| (robot.clone(), version)));
        }
        self.deletions
            .record_certified(deleted_robots, self.get_version());
        self.committed_version = self.committed_version.max(self.get_version());
    }

    fn append_header(&mut self, record: HeaderRecord) {
        let (version, expected) = (record.header.version, self.get_version().next());
        if version < expected {
            return;
        }
        if version > expected {
            self.headers.clear();
        }
        if self.headers.len() == RETAINED_HEADER_COUNT_MAX {
            self.headers.pop_front();
        }
        if !record.header.removals.is_empty() {
            self.last_removal_version = version;
        }
        self.headers.push_back(record);
    }
}
