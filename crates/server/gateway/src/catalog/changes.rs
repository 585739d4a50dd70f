//! The version in which each grant last changed, from which robots update their grant tables.

use qlease_core::grant_table::{GrantChange, TABLE_INDEX_LIMIT};
use qlease_core::session::{DeliveryItem, TableCursor, TablePart, TableReply, TableRequest};
use qlease_core::{GrantIndex, SiteVersion};

use super::Site;

#[derive(Debug, Default)]
pub(crate) struct ChangeVersions {
    /// Earlier changes are unknown.
    snapshot_version: SiteVersion,
    /// No entry of `versions` is later.
    last_version: SiteVersion,
    /// By grant index. It is 0 for an index that has not changed since the snapshot.
    versions: Vec<SiteVersion>,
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

    fn iter_indexes(&self, cursor: TableCursor) -> impl Iterator<Item = GrantIndex> {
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

impl Site {
    /// Answers `request` in at most `size_max` bytes, unless not even one change fits or grants are missing.
    pub(crate) fn create_table_item(
        &self,
        request: TableRequest,
        size_max: usize,
    ) -> Option<DeliveryItem> {
        if !self.is_complete() {
            return None;
        }
        let (changes, site_version) = (&self.change_versions, self.get_version());
        let is_known =
            (changes.snapshot_version..=site_version).contains(&request.cursor.base_version);
        let cursor = if is_known || request.cursor.base_version.0 == 0 {
            request.cursor
        } else {
            TableCursor::default()
        };
        let grant_count = match (cursor.base_version.0, cursor.index.0) {
            _ if changes.versions.len() > TABLE_INDEX_LIMIT as usize => u32::MAX,
            (_, 1..) => 0,
            (0, 0) => self.get_grant_count() as u32,
            (1.., 0) => changes
                .iter_indexes(cursor)
                .filter_map(|index| self.find_grant(index))
                .count() as u32,
        };
        let mut part = TablePart {
            cursor,
            site_version,
            is_last: true,
            changes: Vec::new(),
        };
        let create_item = |part| DeliveryItem::Table(TableReply::Part(part));
        let mut free_size =
            size_max.checked_sub(borsh::object_length(&create_item(part.clone())).ok()?)?;
        if grant_count > request.grant_count_max {
            return Some(DeliveryItem::Table(TableReply::Declined(grant_count)));
        }
        for index in changes.iter_indexes(cursor) {
            let grant = self.find_grant(index).cloned();
            let change = grant.map_or(GrantChange::Delete(index), GrantChange::Set);
            let size = borsh::object_length(&change).ok()?;
            if size > free_size || part.changes.len() == usize::from(u8::MAX) {
                part.is_last = false;
                break;
            }
            free_size -= size;
            part.changes.push(change);
        }
        (part.is_last || !part.changes.is_empty()).then(|| create_item(part))
    }
}
