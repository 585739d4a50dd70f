//! The certified grants and recent headers of the site.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use qlease_core::radio::HEADER_COUNT_MAX;
use qlease_core::{
    Grant, GrantIndex, GrantTree, MonotonicTime, RobotId, SiteHeader, SiteId, SiteVersion,
};

/// The most retained headers: a full window before the oldest superseded offer.
const RETAINED_HEADER_COUNT_MAX: usize = 2 * HEADER_COUNT_MAX;

/// A robot without headers gets those of this period, in which its peers made their proofs (R10).
const RECENT_DURATION: Duration = Duration::from_secs(3);

/// The final content of each changed index. `None` deletes the grant.
pub(crate) type GrantChanges = BTreeMap<GrantIndex, Option<Grant>>;

/// A verified step from one certified version to a later one.
#[derive(Debug)]
pub(crate) struct SiteTransition {
    /// Whether `changes` replaces every grant.
    pub(crate) is_snapshot: bool,
    pub(crate) changes: GrantChanges,
    /// Consecutive, hash-linked headers that end with the certified one.
    pub(crate) headers: Vec<SiteHeader>,
    /// The tree of the certified version.
    pub(crate) tree: Arc<GrantTree>,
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
    pub(super) tree: Arc<GrantTree>,
    grants: HashMap<RobotId, Grant>,
    robots: HashMap<GrantIndex, RobotId>,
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
            tree: Arc::default(),
            grants: HashMap::new(),
            robots: HashMap::new(),
            headers: VecDeque::from([initial]),
        }
    }

    pub(crate) fn get_grant(&self, robot: &RobotId) -> Option<&Grant> {
        self.grants.get(robot)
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

    pub(crate) fn apply_transition(&mut self, now: MonotonicTime, transition: SiteTransition) {
        let mut recent_until = now + RECENT_DURATION;
        if transition.is_snapshot {
            recent_until = MonotonicTime::ZERO;
            self.grants.clear();
            self.robots.clear();
        }
        // All deletions come first, because a robot may have moved to a lower index.
        for index in transition.changes.keys() {
            if let Some(robot) = self.robots.remove(index) {
                self.grants.remove(&robot);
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
