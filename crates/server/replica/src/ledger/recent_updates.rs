//! A site's latest updates, with which a gateway catches up without a snapshot.

use std::collections::VecDeque;

use qlease_core::SiteVersion;
use qlease_core::feed::SiteUpdate;

/// Covers an outage of 12 minutes at 20 decisions a minute, and half of a gateway's queue of updates.
const UPDATE_COUNT_MAX: usize = 256;

/// Limits the memory for one site to about 500 kB.
const CHANGE_COUNT_MAX: usize = 4096;

/// Consecutive updates, of which the last is that of the current version.
#[derive(Debug, Default)]
pub(super) struct RecentUpdates {
    updates: VecDeque<SiteUpdate>,
    change_count: usize,
}

impl RecentUpdates {
    /// Retains no more changes than the site's `grant_count`, beyond which a snapshot is smaller.
    pub(super) fn push_update(&mut self, update: SiteUpdate, grant_count: usize) {
        self.change_count += update.changes.len();
        self.updates.push_back(update);
        while (self.updates.len() > UPDATE_COUNT_MAX
            || self.change_count > grant_count.min(CHANGE_COUNT_MAX))
            && let Some(oldest) = self.updates.pop_front()
        {
            self.change_count -= oldest.changes.len();
        }
    }

    /// Returns `None` unless the update that follows `version` is retained.
    pub(super) fn list_updates_after(&self, version: SiteVersion) -> Option<Vec<SiteUpdate>> {
        let next_version = SiteVersion(version.0.checked_add(1)?);
        let is_next = |update: &SiteUpdate| update.header.version == next_version;
        let start_index = self.updates.iter().position(is_next)?;
        Some(self.updates.range(start_index..).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::{GrantIndex, SiteHeader, SiteId};

    use super::*;

    #[test]
    fn updates_are_listed_only_without_a_gap_and_within_the_limits() {
        for (change_count, grant_count, expected_count) in [
            (1, 10_000, 256),
            (1, 10, 10),
            (1000, 10_000, 4),
            (5000, 10_000, 0),
        ] {
            let mut recent = RecentUpdates::default();
            for version in (1..=300).map(SiteVersion) {
                let header = SiteHeader {
                    version,
                    ..SiteHeader::create_initial(SiteId(0))
                };
                let changes = vec![(GrantIndex(0), None); change_count];
                recent.push_update(SiteUpdate { header, changes }, grant_count);
            }
            let answers = (0..=301)
                .chain([u64::MAX])
                .filter_map(|version| recent.list_updates_after(SiteVersion(version)));
            assert!(
                answers
                    .map(|updates| updates.len())
                    .eq((1..=expected_count).rev())
            );
        }
    }
}
