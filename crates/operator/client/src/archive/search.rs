//! Reads decisions from an archive, without a connection.

use std::collections::VecDeque;
use std::path::PathBuf;

use qlease_config::CellName;
use qlease_core::TrustBundle;
use qlease_registry::{LogEntry, LogOrigin, SearchRow};

use super::reader::PartReader;
use super::replay::{EntryVisitor, replay_archive};
use super::{ArchiveError, PartError, VerifiedArchive};
use crate::{AuditFilter, ClientError, DecisionSummary, SiteDirectory};

/// The unverified parts of one cell's archive.
#[derive(Clone, Debug)]
pub struct Archive {
    /// The cell that descriptions name.
    pub cell: Option<CellName>,
    /// The parts, oldest first.
    pub files: Vec<PathBuf>,
    /// A bundle of any epoch that they cover.
    pub trust_bundle: TrustBundle,
}

impl Archive {
    /// Returns the newest `limit` matches from `first_sequence` on, newest first, and the sequence
    /// before the archive's first entry. Names match in any letter case.
    pub fn search_decisions(
        &self,
        filter: &AuditFilter,
        first_sequence: u64,
        limit: usize,
    ) -> Result<(Vec<DecisionSummary>, u64), PartError> {
        let filter = filter.parse_filter(qlease_clock::read_wall_time());
        let filter =
            filter.map_err(|error| self.name_last_part(ClientError::from(error).into()))?;
        let (is_match, mut entries) = (filter.create_predicate(), VecDeque::new());
        let (archive, sites) = self.replay_entries(&mut |entry: &LogEntry| {
            if entry.record.sequence >= first_sequence && is_match(&SearchRow::from(entry)) {
                entries.push_front(entry.clone());
                entries.truncate(limit);
            }
            Ok(())
        })?;
        let decisions = entries.iter().map(|entry| sites.describe_log_entry(entry));
        Ok((decisions.collect(), archive.registry.get_origin_sequence()))
    }

    /// Returns the state from which the archive replays. It is authentic only if [`Self::replay_entries`] succeeds.
    pub(crate) fn read_origin(&self) -> Result<Option<LogOrigin>, PartError> {
        let part = PartReader::open(&self.files[0]).map_err(|cause| PartError { index: 0, cause });
        Ok(part?.origin)
    }

    /// Verifies the archive, and returns it with the names of its sites. What `visit_entry` has got is
    /// authentic only if this succeeds.
    pub(crate) fn replay_entries(
        &self,
        visit_entry: &mut EntryVisitor<'_>,
    ) -> Result<(VerifiedArchive, SiteDirectory), PartError> {
        let replay = replay_archive(&self.files, &self.trust_bundle, false, visit_entry)?;
        let archive = (replay.into_archive()).map_err(|cause| self.name_last_part(cause))?;
        let sites = archive
            .registry
            .iter_sites()
            .map(|site| site.create_summary());
        let mut sites = SiteDirectory::from_iter(sites);
        sites.cell.clone_from(&self.cell);
        Ok((archive, sites))
    }

    pub(crate) fn name_last_part(&self, cause: ArchiveError) -> PartError {
        let index = self.files.len() - 1;
        PartError { index, cause }
    }
}
