//! Answers a robot's request for the grant table, or for its changes.

use qlease_core::grant_table::{GrantChange, TABLE_INDEX_LIMIT};
use qlease_core::session::{DeliveryItem, TableCursor, TablePart, TableReply, TableRequest};

use super::Site;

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
