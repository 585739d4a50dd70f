//! Finds one page of matches, and counts all of them, in the console's copies of the registries.

use std::sync::Arc;

use qlease_client::{InputError, ReportedMode, RobotViewPage, Selector};
use qlease_core::RobotId;
use qlease_registry::RobotRecord;
use rayon::prelude::*;
use serde::Serialize;

use crate::error::ApiError;
use crate::monitor::Snapshot;
use crate::registry_cache::RegistryCache;

/// One cell's copy of the registry, and its reports.
pub(super) struct CellCopy {
    pub(super) registry: RegistryCache,
    /// `None` for a past state.
    pub(super) snapshot: Option<Arc<Snapshot>>,
}

pub(super) struct Search {
    pub(super) selector: Selector,
    pub(super) mode: Option<ReportedMode>,
    pub(super) cursor: Option<RobotId>,
    pub(super) limit: usize,
}

pub(super) struct SearchResult {
    pub(super) page: RobotViewPage,
    pub(super) position: Option<PagePosition>,
    pub(super) unknown_mode_count: usize,
}

/// Where a page is among all matches.
#[derive(Serialize)]
pub(super) struct PagePosition {
    offset: usize,
    total_count: usize,
    /// `None` if the previous page is the first.
    previous_cursor: Option<RobotId>,
}

#[derive(Clone, Copy)]
struct Match<'a> {
    copy: &'a CellCopy,
    id: &'a RobotId,
    record: &'a RobotRecord,
}

/// The matches of some chunks.
#[derive(Default)]
struct Matches<'a> {
    /// Those up to the cursor and those after it. Only the nearest to the cursor are complete.
    candidates: [Vec<Match<'a>>; 2],
    counts: [usize; 2],
    unknown_mode_count: usize,
}

impl CellCopy {
    /// Returns whether the cell has the site of `selector`, or its sites are unknown.
    pub(super) fn may_have_site(&self, selector: &Selector) -> bool {
        let has_site = |name: &String| self.registry.site_directory.find_site(name).is_ok();
        self.registry.time_ms.is_none() || selector.site.as_ref().is_none_or(has_site)
    }
}

impl Search {
    /// Fails if no known copy has the selector's site.
    pub(super) fn scan_copies(&self, copies: &[CellCopy]) -> Result<SearchResult, ApiError> {
        let (known_copies, unknown_copies): (Vec<_>, Vec<_>) = (copies.iter())
            .filter(|copy| copy.may_have_site(&self.selector))
            .partition(|copy| copy.registry.time_ms.is_some());
        if known_copies.is_empty() {
            return Err(match (&self.selector.site, unknown_copies.is_empty()) {
                (Some(site), true) => InputError::UnknownSite(site.clone()).into(),
                _ => ApiError::UnknownSites,
            });
        }
        // A cursor is an ID, so a page also has the other cells' robots with its last ID.
        let candidate_count = self.limit + copies.len();
        let Matches {
            candidates: [mut earlier, mut later],
            counts,
            unknown_mode_count,
        } = (known_copies.into_par_iter())
            .map(|copy| self.scan_copy(copy, copies, candidate_count))
            .try_reduce(Matches::default, |left, right| {
                Ok(left.merge(right, candidate_count))
            })?;
        earlier.sort_by_key(|robot| std::cmp::Reverse(robot.id));
        later.sort_by_key(|robot| robot.id);
        let last_id = later.get(self.limit - 1).map(|robot| robot.id);
        later.retain(|robot| last_id.is_none_or(|last_id| robot.id <= last_id));
        let robots = (later.iter()).map(|robot| {
            (robot.copy.registry.site_directory).describe_robot(robot.id, robot.record)
        });
        let mut robots = Vec::from_iter(robots);
        robots.sort_by(|left, right| (&left.id, &left.cell).cmp(&(&right.id, &right.cell)));
        Ok(SearchResult {
            page: RobotViewPage {
                next_cursor: last_id.filter(|_| robots.len() < counts[1]).cloned(),
                robots,
            },
            position: Some(PagePosition {
                offset: counts[0],
                total_count: counts[0] + counts[1],
                previous_cursor: earlier.get(self.limit).map(|robot| robot.id.clone()),
            }),
            unknown_mode_count,
        })
    }

    fn scan_copy<'a>(
        &self,
        copy: &'a CellCopy,
        copies: &[CellCopy],
        candidate_count: usize,
    ) -> Result<Matches<'a>, InputError> {
        let sites = &copy.registry.site_directory;
        let filter = self.selector.create_filter(sites)?;
        let (is_match, has_status) = (
            filter.create_predicate(),
            self.selector.create_end_predicate(sites.get_time()),
        );
        // As in `qlease robot list`, the record of a move is omitted if a cell owns the robot.
        let is_superseded = |id, record: &RobotRecord| {
            copies.len() > 1
                && record.status.is_of_transfer()
                && copies.iter().any(|copy| copy.registry.owns_id(id))
        };
        let tables = copy
            .registry
            .iter_tables()
            .filter(|(site_id, _)| match site_id {
                Some(site_id) => filter.site_id.is_none_or(|expected| expected == *site_id),
                None => self.mode.is_none(),
            });
        let chunks = tables.flat_map(|(site_id, members)| {
            let reports = (copy.snapshot.as_ref().zip(site_id)).and_then(|(snapshot, site_id)| {
                snapshot.reports.get(&sites.get_site_name(site_id))
            });
            members
                .get_chunks()
                .iter()
                .map(move |chunk| (reports, chunk))
        });
        let matches =
            Vec::from_iter(chunks)
                .into_par_iter()
                .map(|(reports, chunk)| {
                    let mut matches = Matches::default();
                    for (id, record) in chunk.iter() {
                        if !is_match(id, record) || !has_status(record) || is_superseded(id, record)
                        {
                            continue;
                        }
                        if let Some(expected) = self.mode {
                            let mode = reports.map_or(ReportedMode::Unknown, |reports| {
                                reports.get_mode(id, record.status)
                            });
                            if mode != expected {
                                matches.unknown_mode_count +=
                                    usize::from(mode == ReportedMode::Unknown);
                                continue;
                            }
                        }
                        matches.candidates[usize::from(Some(id) > self.cursor.as_ref())]
                            .push(Match { copy, id, record });
                    }
                    matches.counts = matches.candidates.each_ref().map(Vec::len);
                    // A chunk is in ID order.
                    let [earlier, later] = &mut matches.candidates;
                    earlier.drain(..earlier.len().saturating_sub(candidate_count));
                    later.truncate(candidate_count);
                    matches
                });
        Ok(matches.reduce(Matches::default, |left, right| {
            left.merge(right, candidate_count)
        }))
    }
}

impl Matches<'_> {
    /// Keeps at least the `candidate_count` nearest matches on each side of the cursor.
    fn merge(mut self, other: Self, candidate_count: usize) -> Self {
        self.unknown_mode_count += other.unknown_mode_count;
        for (side, mut candidates) in other.candidates.into_iter().enumerate() {
            self.counts[side] += other.counts[side];
            let all = &mut self.candidates[side];
            all.append(&mut candidates);
            if all.len() > 2 * candidate_count {
                all.select_nth_unstable_by(candidate_count, |left, right| match side {
                    0 => right.id.cmp(left.id),
                    _ => left.id.cmp(right.id),
                });
                all.truncate(candidate_count);
            }
        }
        self
    }
}
