//! Keeps the site's grant table, so that meeting a robot costs no Merkle path on the radio.
//!
//! A table need not be current. Once its root is that of a certified header, each of its grants holds
//! until a later header removes it (R10), and the robot gets those headers anyway. Only a peer whose
//! grant has changed since needs a path.
//!
//! Each path earns *credit*, and the robot downloads the changes, or the whole table, once that covers
//! them. So a download never costs much more than the paths before it, however large the site is and
//! however often it changes. `journal/grant-table.md` has the measurements.

use alloc::vec::Vec;

use qlease_core::grant_table::TABLE_INDEX_LIMIT;
use qlease_core::radio::{HeaderEntry, Membership};
use qlease_core::session::{TableCursor, TablePart, TableReply, TableRequest};
use qlease_core::{Digest, GrantIndex, GrantTable, RobotId, SiteVersion};

use crate::view::{CertifiedChange, SiteView};

/// The grants of a pass that one path pays for. A path has the bytes of nine, and often costs frames.
const CREDIT_PER_PATH: u32 = 16;
/// The credit of a stored table: about the bytes of the 15 paths that a start without it needs.
const START_CREDIT: u32 = 128;
/// The most replies for a stored table before the first lease. They hold that many grants.
const START_REPLY_COUNT_MAX: u32 = 8;

#[derive(Default)]
pub(super) struct TableFollower {
    certified: Option<CertifiedTable>,
    /// A later table than `certified`, whose root no certified header has had yet.
    draft: Option<Draft>,
    credit: u32,
    /// The credit that the last declined pass needed.
    required_credit: u32,
    reply_count: u32,
}

struct CertifiedTable {
    table: GrantTable,
    /// The root in the header of the table's version.
    root: Digest,
    /// A bitmap of the indexes that the headers after that version remove.
    removed_indexes: Vec<u8>,
}

#[derive(Default)]
struct Draft {
    table: GrantTable,
    /// Whether the table may also have changes from after its version.
    is_mixed: bool,
    pass: Option<Pass>,
}

#[derive(Clone, Copy)]
struct Pass {
    next_index: GrantIndex,
    /// The oldest and the newest version of its parts.
    versions: [SiteVersion; 2],
}

/// A table differs from the certified header of its version, or a part is malformed.
pub(crate) struct InvalidTable;

impl TableFollower {
    pub(super) fn new(stored: GrantTable, is_starting: bool) -> Self {
        let is_stored = stored.get_root() != Digest::ZERO;
        Self {
            credit: START_CREDIT * u32::from(is_stored && is_starting),
            draft: is_stored.then(|| Draft {
                table: stored,
                ..Draft::default()
            }),
            ..Self::default()
        }
    }

    /// Returns the table to store.
    pub(super) fn get_table(&self) -> Option<&GrantTable> {
        let certified = self.certified.as_ref().map(|certified| &certified.table);
        let draft = self
            .draft
            .as_ref()
            .filter(|draft| !draft.is_mixed && draft.pass.is_none());
        certified
            .or(draft.map(|draft| &draft.table))
            .filter(|table| table.version.0 > 0)
    }

    /// Returns the version of the table that is in use.
    pub(super) fn get_version(&self) -> Option<SiteVersion> {
        Some(self.certified.as_ref()?.table.version)
    }

    pub(super) fn find_index(&self, robot: &RobotId) -> Option<GrantIndex> {
        Some(self.certified.as_ref()?.table.find_robot(robot)?.index)
    }

    /// Returns the table's grant at `index` if it holds under the robot's certificate (R10).
    pub(super) fn verify_grant(&self, index: GrantIndex) -> Option<Membership> {
        let certified = self
            .certified
            .as_ref()
            .filter(|certified| !certified.is_removed(index))?;
        let membership = certified.table.create_membership(index)?;
        let root = membership
            .proof
            .compute_root(index.0, membership.grant.compute_leaf_hash());
        (root == Some(certified.root)).then_some(membership)
    }

    /// Notes that a grant has arrived with its path.
    pub(super) fn record_path(&mut self) {
        self.credit = (self.credit + CREDIT_PER_PATH).min(TABLE_INDEX_LIMIT);
    }

    pub(super) fn handle_site_change(&mut self, change: &CertifiedChange) {
        if let Some(CertifiedTable { table, .. }) = self.certified.take_if(|_| change.has_gap) {
            self.draft.get_or_insert(Draft {
                table,
                ..Draft::default()
            });
        }
        if let Some(certified) = &mut self.certified {
            change
                .headers
                .iter()
                .for_each(|header| certified.record_removals(header));
        }
    }

    /// Returns the request for the next scheduled sync, if a pass has started or may be worth its cost.
    pub(super) fn create_request(&self) -> Option<TableRequest> {
        let has_pass = self
            .draft
            .as_ref()
            .is_some_and(|draft| draft.pass.is_some());
        (has_pass || self.credit >= self.required_credit.max(1)).then(|| TableRequest {
            cursor: self.get_cursor(),
            grant_count_max: self.credit,
        })
    }

    /// Does [`Self::create_request`] for requests that follow each other without a pause.
    pub(super) fn create_start_request(&self) -> Option<TableRequest> {
        self.create_request()
            .filter(|_| self.reply_count < START_REPLY_COUNT_MAX)
    }

    pub(super) fn handle_reply(&mut self, reply: TableReply) -> Result<(), InvalidTable> {
        self.reply_count = self.reply_count.saturating_add(1);
        let Some(request) = self.create_request() else {
            return Ok(());
        };
        match reply {
            TableReply::Declined(grant_count) => {
                // A false count then delays the next request only for a bounded number of paths.
                if self.credit == TABLE_INDEX_LIMIT {
                    self.credit = 0;
                }
                self.required_credit = grant_count.min(TABLE_INDEX_LIMIT);
                // This gateway cannot continue the pass. The table has all changes up to its version.
                if let Some(draft) = &mut self.draft {
                    draft.is_mixed |= draft.pass.take().is_some();
                }
                Ok(())
            }
            TableReply::Part(part) => {
                let is_restart =
                    part.cursor == TableCursor::default() && request.cursor.base_version.0 > 0;
                if part.cursor != request.cursor && !is_restart {
                    return Ok(());
                }
                self.apply_part(part).inspect_err(|_| self.draft = None)
            }
        }
    }

    /// Starts to use the draft if a header of `view` has its root, and returns whether it did.
    pub(super) fn certify_draft(&mut self, view: &SiteView) -> Result<bool, InvalidTable> {
        let Some(draft) = self.draft.as_ref().filter(|draft| draft.pass.is_none()) else {
            return Ok(false);
        };
        let root = draft.table.get_root();
        let Some((version, _)) = view
            .iter_headers()
            .rfind(|(_, header)| header.grant_root == root)
        else {
            let mut versions = view.iter_headers().map(|(version, _)| version);
            if !draft.is_mixed && versions.any(|version| version == draft.table.version) {
                self.draft = None;
                return Err(InvalidTable);
            }
            return Ok(false);
        };
        let mut certified = CertifiedTable {
            table: draft.table.clone(),
            root,
            removed_indexes: Vec::new(),
        };
        certified.table.version = version;
        for (_, header) in view.iter_headers().filter(|(later, _)| *later > version) {
            certified.record_removals(header);
        }
        (self.certified, self.draft) = (Some(certified), None);
        Ok(true)
    }

    fn get_cursor(&self) -> TableCursor {
        match &self.draft {
            Some(draft) => TableCursor {
                base_version: draft.table.version,
                index: draft.pass.map_or(GrantIndex(0), |pass| pass.next_index),
            },
            None => TableCursor {
                base_version: self.get_version().unwrap_or_default(),
                index: GrantIndex(0),
            },
        }
    }

    fn apply_part(&mut self, part: TablePart) -> Result<(), InvalidTable> {
        if part.cursor.index.0 == 0 {
            (self.credit, self.required_credit) = (0, 0);
        }
        if part.cursor == TableCursor::default() {
            self.draft = Some(Draft::default());
        }
        let draft = self.draft.get_or_insert_with(|| Draft {
            table: self
                .certified
                .as_ref()
                .map(|certified| certified.table.clone())
                .unwrap_or_default(),
            ..Draft::default()
        });
        // Each part advances the pass, so the limit on indexes bounds it.
        let first_index = part.changes.first().map(|change| change.get_index());
        if !first_index.map_or(part.is_last, |index| index >= part.cursor.index) {
            return Err(InvalidTable);
        }
        draft
            .table
            .apply_changes(&part.changes)
            .map_err(|_| InvalidTable)?;
        let [oldest, newest] = draft
            .pass
            .take()
            .map_or([part.site_version; 2], |pass| pass.versions);
        let versions = [oldest.min(part.site_version), newest.max(part.site_version)];
        match part.changes.last().filter(|_| !part.is_last) {
            Some(last) => {
                draft.pass = Some(Pass {
                    next_index: last.get_index().next(),
                    versions,
                })
            }
            None => {
                (draft.table.version, draft.is_mixed) = (versions[0], versions[0] != versions[1])
            }
        }
        Ok(())
    }
}

impl CertifiedTable {
    fn record_removals(&mut self, header: &HeaderEntry) {
        for index in header
            .removals
            .iter()
            .take_while(|index| index.0 < TABLE_INDEX_LIMIT)
        {
            let (bitmap, byte_index) = (&mut self.removed_indexes, index.0 as usize / 8);
            bitmap.resize(bitmap.len().max(byte_index + 1), 0);
            bitmap[byte_index] |= 1 << (index.0 % 8);
        }
    }

    fn is_removed(&self, index: GrantIndex) -> bool {
        let byte = self.removed_indexes.get(index.0 as usize / 8);
        byte.is_some_and(|byte| byte >> (index.0 % 8) & 1 == 1)
    }
}
