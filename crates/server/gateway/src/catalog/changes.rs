//! The version in which each grant last changed, from which robots update their grant tables.

use qlease_core::session::TableCursor;
use qlease_core::{GrantIndex, SiteVersion};

#[derive(Debug, Default)]
pub(crate) struct ChangeVersions {
    /// Earlier changes are unknown.
    pub(super) snapshot_version: SiteVersion,
    /// No entry of `versions` is later.
    last_version: SiteVersion,
    /// By grant index. It is 0 for an index that has not changed since the snapshot.
    pub(super) versions: Vec<SiteVersion>,
}

impl ChangeVersions {
    /// Records that `indexes` have changed by `version`, or are all that a snapshot has.
    pub(super) fn record_changes(
        &mut self,
        version: SiteVersion,
        is_snapshot: bool,
        indexes: impl Iterator<Item = GrantIndex>,
    ) {
        self.last_version = self.last_version.max(version);
        if is_snapshot {
            self.snapshot_version = version;
            self.versions.clear();
        }
        for GrantIndex(index) in indexes {
            let count = self.versions.len().max(index as usize + 1);
            self.versions.resize(count, SiteVersion(0));
            if version > self.snapshot_version {
                self.versions[index as usize] = version;
            }
        }
    }

    /// Returns whether a table of `table_version` has the grant at `index`, unless that changed before
    /// the snapshot. Most grants did not, and after a wrong guess the robot asks.
    pub(crate) fn is_probably_in_table(
        &self,
        index: GrantIndex,
        table_version: SiteVersion,
    ) -> bool {
        table_version.0 > 0
            && self.versions.get(index.0 as usize).is_some_and(|version| {
                self.last_version <= table_version || *version <= table_version
            })
    }

    /// Returns whether a table of `table_version` has the grant at `index`.
    pub(crate) fn is_in_table(&self, index: GrantIndex, table_version: SiteVersion) -> bool {
        self.snapshot_version <= table_version && self.is_probably_in_table(index, table_version)
    }

    pub(super) fn iter_indexes(&self, cursor: TableCursor) -> impl Iterator<Item = GrantIndex> {
        let entries = self
            .versions
            .iter()
            .enumerate()
            .skip(cursor.index.0 as usize);
        entries
            .filter(move |(_, version)| {
                cursor.base_version.0 == 0 || **version > cursor.base_version
            })
            .map(|(index, _)| GrantIndex(index as u32))
    }
}
