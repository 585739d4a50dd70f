//! Reads several cells as one registry, so that a list of IDs means the same as in one cluster.
//!
//! A cell that fails a read is left out of all later ones. So no read fails, and whoever uses the
//! results must check [`FleetReader::is_complete`].

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard, PoisonError};

use qlease_config::CellName;
use qlease_core::{ClusterId, RobotId};
use qlease_registry::{RobotFilter, RobotRecord, RobotStatus};

use super::{CellFailure, Fleet, STRAGGLER_TIMEOUT, collect_results};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::{Client, ClientError, SiteDirectory};

type Robots = Vec<(RobotId, RobotRecord)>;

/// The state of one plan's or one search's reads.
pub(crate) struct FleetReader {
    fleet: Fleet,
    state: Mutex<ReaderState>,
}

#[derive(Default)]
struct ReaderState {
    /// The cells that are read and have not failed.
    cells: Vec<Client>,
    /// The failures of selected cells.
    failures: Vec<CellFailure>,
    /// The end of each cell's log before a selection without IDs.
    sequences: HashMap<Option<CellName>, u64>,
    /// The cells that have a record for each ID that was read. Unused for a fleet of one cell.
    records: HashMap<RobotId, Vec<(Option<CellName>, RobotRecord)>>,
}

/// For how long a cell is awaited after another has answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// Until its timeout.
    Normal,
    /// For [`REVOCATION_READ_TIMEOUT`].
    Removal,
    /// As for a removal, but only briefly once every word is a robot. It gets the revocation unread.
    RevocationById,
}

/// Which records of one ID an operation concerns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RecordScope {
    /// Those with an enrolment, or the others if there is none.
    Robots,
    /// The same and incoming ones. An ID that is blocked somewhere counts as unknown, to be blocked everywhere.
    RobotsOrAllCells,
    /// All.
    All,
}

impl FleetReader {
    pub(crate) fn new(fleet: Fleet) -> Self {
        let state = Mutex::new(ReaderState {
            cells: fleet.cells.clone(),
            failures: fleet.list_unusable_cells(),
            ..ReaderState::default()
        });
        Self { fleet, state }
    }

    /// Reads `words` to find out which cells answer. If a word is no robot of a selected cell, the
    /// other cells take part in all later reads, so that their robots do not count as unknown.
    pub(crate) async fn probe_cells(&self, words: BTreeSet<RobotId>, urgency: Urgency) {
        if self.fleet.has_one_cell() {
            return;
        }
        let mut missing_words = words.clone();
        let words = &Vec::from_iter(words);
        let read_words = |cell| async move {
            match words.is_empty() {
                true => Client::get_log_head(cell).await.map(|head| {
                    (self.lock_state().sequences).insert(cell.cell_name.clone(), head.sequence);
                    Vec::new()
                }),
                false => cell.get_robots(words).await,
            }
        };
        let get_timeout = |_: &_, records: &Vec<Option<RobotRecord>>| {
            for (word, record) in words.iter().zip(records) {
                if (record.as_ref()).is_some_and(|record| {
                    record.enrolment.is_some() && record.status != RobotStatus::Incoming
                }) {
                    missing_words.remove(word);
                }
            }
            match urgency {
                Urgency::Normal => None,
                Urgency::RevocationById if missing_words.is_empty() => Some(STRAGGLER_TIMEOUT),
                _ => Some(REVOCATION_READ_TIMEOUT),
            }
        };
        let mut results = collect_results(&self.fleet.cells, read_words, get_timeout).await;
        let other_cells = self.fleet.with_timeout(REVOCATION_READ_TIMEOUT).other_cells;
        if !missing_words.is_empty() && !results.values.is_empty() {
            let read_words = |cell| Client::get_robots(cell, words);
            let others = collect_results(&other_cells, read_words, |_, _| None);
            results.values.extend(others.await.values);
        }
        let mut state = self.lock_state();
        state.cells = Vec::from_iter(results.values.iter().map(|(cell, _)| cell.clone()));
        state.failures.extend(results.failures);
        state.add_records(words, results.values);
    }

    /// Lists the robots that have left a cell since the last call or the probe. Cells are read at different
    /// times, so the reads in between may have missed them in both.
    pub(crate) async fn list_concurrent_moves(&self) -> BTreeSet<RobotId> {
        let (earlier_records, sequences) = {
            let state = &mut *self.lock_state();
            let has_transfer = |_: &_, records: &mut Vec<(_, RobotRecord)>| {
                (records.iter()).any(|(_, record)| record.status.is_of_transfer())
            };
            (
                Vec::from_iter(state.records.extract_if(has_transfer)),
                state.sequences.clone(),
            )
        };
        self.read_robots(earlier_records.iter().map(|(id, _)| id.clone()).collect())
            .await;
        let (mut cells, filter) = (
            self.list_selected_cells(),
            &RobotFilter {
                status: Some(RobotStatus::Departed),
                ..RobotFilter::default()
            },
        );
        cells.retain(|cell| sequences.len() > 1 && sequences.contains_key(&cell.cell_name));
        let sequences = &sequences;
        let list_departures = |cell| async move {
            let (head, sequence) = (
                Client::get_log_head(cell).await?,
                sequences[&cell.cell_name],
            );
            let mut robots = Vec::new();
            if head.sequence > sequence && cell.has_latest_rules().await? {
                robots = cell.list_robots(filter).await?;
                robots.retain(|(_, record)| record.last_sequence > sequence);
            }
            Ok((head.sequence, robots))
        };
        let departures = self.read_cells(&cells, list_departures).await;
        let (mut state, mut ids) = (self.lock_state(), BTreeSet::new());
        for (cell, (sequence, robots)) in departures {
            state.sequences.insert(cell.cell_name, sequence);
            ids.extend(robots.into_iter().map(|(id, _)| id));
        }
        let changed = earlier_records
            .into_iter()
            .filter(|(id, records)| state.records[id] != *records);
        ids.extend(changed.map(|(id, _)| id));
        ids
    }

    /// Returns whether the cell with `cluster_id` is selected.
    pub(crate) fn has_cluster(&self, cluster_id: ClusterId) -> bool {
        (self.fleet.cells.iter()).any(|cell| cell.get_cluster_id() == cluster_id)
    }

    /// Returns whether every selected cell has answered every read.
    pub(crate) fn is_complete(&self) -> bool {
        self.lock_state().failures.is_empty()
    }

    /// Returns whether a selected cell has answered every read.
    pub(crate) fn has_answers(&self) -> bool {
        !self.list_selected_cells().is_empty()
    }

    pub(crate) fn into_failures(self) -> Vec<CellFailure> {
        let mut failures = std::mem::take(&mut self.lock_state().failures);
        failures.sort_by(|left, right| left.cell.cmp(&right.cell));
        failures
    }

    /// Fails with the cells' errors unless the reads are complete, and otherwise returns `result`.
    pub(crate) fn require_complete<T>(
        self,
        result: Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        match self.is_complete() {
            true => result,
            false => Err(ClientError::from_failures(self.into_failures())),
        }
    }

    pub(crate) fn is_selected(&self, cell: &Client) -> bool {
        (self.fleet.cells.iter()).any(|selected| selected.cell_name == cell.cell_name)
    }

    /// Lists the selected cells that have not failed.
    pub(crate) fn list_selected_cells(&self) -> Vec<Client> {
        let mut cells = self.lock_state().cells.clone();
        cells.retain(|cell| self.is_selected(cell));
        cells
    }

    /// Runs `read` on `cells`, and leaves out those that fail from now on.
    pub(crate) async fn read_cells<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        cells: &'a [Client],
        read: impl Fn(&'a Client) -> F,
    ) -> Vec<(Client, T)> {
        let results = collect_results(cells, read, |_, _| None).await;
        for failure in results.failures {
            self.add_failure(failure);
        }
        results.values
    }

    /// Returns the values of `results`, and leaves out the cells that failed from now on.
    pub(crate) fn keep_successes<T>(
        &self,
        results: Vec<(Client, Result<T, ClientError>)>,
    ) -> Vec<(Client, T)> {
        let mut values = Vec::new();
        for (cell, result) in results {
            match result {
                Ok(value) => values.push((cell, value)),
                Err(error) => self.add_failure(CellFailure::new(&cell, error)),
            }
        }
        values
    }

    pub(crate) fn add_failure(&self, failure: CellFailure) {
        let mut state = self.lock_state();
        let index = (state.cells.iter()).position(|cell| cell.cell_name == failure.cell);
        if index.is_some_and(|index| self.is_selected(&state.cells.remove(index))) {
            state.failures.push(failure);
        }
    }

    /// Pairs each of `robot_ids` with its record in the cell where it has the most trust.
    pub(crate) async fn read_robots(&self, robot_ids: Vec<RobotId>) -> Robots {
        let cells = self.lock_state().cells.clone();
        if self.fleet.has_one_cell() {
            let read = self.read_cells(&cells, |cell| cell.get_robots(&robot_ids));
            let records = read.await.pop().map(|(_, records)| records);
            let records = records.into_iter().flatten().map(Option::unwrap_or_default);
            return robot_ids.into_iter().zip(records).collect();
        }
        let mut new_ids = robot_ids.clone();
        {
            let state = self.lock_state();
            new_ids.retain(|id| !state.records.contains_key(id));
        }
        let values = (self.read_cells(&cells, |cell| cell.get_robots(&new_ids))).await;
        let mut state = self.lock_state();
        state.add_records(&new_ids, values);
        Vec::from_iter(robot_ids.into_iter().map(|id| {
            let records = state.records[&id].iter().map(|(_, record)| record);
            let record = records.max_by_key(|record| rank_record(record)).cloned();
            (id, record.unwrap_or_default())
        }))
    }

    /// Gives each cell its records of `robots`. An ID that no cell knows goes to every selected cell.
    pub(crate) async fn split_robots(
        &self,
        robots: Robots,
        scope: RecordScope,
    ) -> Vec<(Client, Robots)> {
        if self.fleet.has_one_cell() {
            return self
                .list_selected_cells()
                .into_iter()
                .zip([robots])
                .collect();
        }
        let robots = (self.read_robots(robots.into_iter().map(|(id, _)| id).collect())).await;
        let state = self.lock_state();
        let select_robots = |cell: &Client| {
            let is_selected = self.is_selected(cell);
            Vec::from_iter(robots.iter().filter_map(|(id, best)| {
                let mut records = state.records[id].iter();
                let own = records.find(|(name, _)| *name == cell.cell_name);
                let own = own.map(|(_, record)| record.clone());
                let own_status = own.as_ref().map(|record| record.status).unwrap_or_default();
                let own_rank = own.as_ref().map_or(0, rank_record);
                let is_included = match (rank_record(best), scope) {
                    (0, _) | (1, RecordScope::RobotsOrAllCells) => is_selected,
                    _ if scope != RecordScope::All && own_status.is_of_transfer() => {
                        own_status == best.status
                            || own_status == RobotStatus::Incoming
                                && scope == RecordScope::RobotsOrAllCells
                    }
                    _ if best.enrolment.is_none() || scope == RecordScope::All => own_rank > 0,
                    // It may be a duplicate that stays trusted.
                    _ if own_status == RobotStatus::Unreadable => true,
                    _ => (own.as_ref()).is_some_and(|record| record.enrolment.is_some()),
                };
                is_included.then(|| (id.clone(), own.unwrap_or_default()))
            }))
        };
        Vec::from_iter((state.cells.iter()).map(|cell| (cell.clone(), select_robots(cell))))
    }

    /// Reads a page of about `limit` robots of all cells. The next page can repeat some. The caller
    /// decides whether the failure of this large read counts, by [`Self::add_failure`].
    pub(crate) async fn read_robot_page(
        &self,
        filter: &RobotFilter,
        cursor: Option<RobotId>,
        limit: usize,
    ) -> Result<(Robots, Option<RobotId>), Vec<CellFailure>> {
        let cells = self.lock_state().cells.clone();
        let limit = limit.div_ceil(cells.len().max(1));
        let read_page = |cell| Client::get_robot_page(cell, filter, cursor.clone(), limit);
        let pages = collect_results(&cells, read_page, |_, _| None).await;
        if !pages.failures.is_empty() {
            return Err(pages.failures);
        }
        let (mut robots, mut cursors) = (BTreeMap::new(), Vec::new());
        for (_, page) in pages.values {
            cursors.extend(page.next_cursor);
            for (id, record) in page.robots {
                if (robots.get(&id)).is_none_or(|other| rank_record(other) < rank_record(&record)) {
                    robots.insert(id, record);
                }
            }
        }
        Ok((Vec::from_iter(robots), cursors.into_iter().min()))
    }

    /// Lists the names of all cells, and of the sites and zones that they have or had.
    pub(crate) async fn list_names(&self) -> Vec<String> {
        let cells = self.lock_state().cells.clone();
        let directories = self
            .read_cells(&cells, Client::get_full_site_directory)
            .await;
        let directories = directories.iter().map(|(_, sites)| sites);
        let cell_names = self
            .fleet
            .iter_all_cells()
            .filter_map(Client::get_cell_name);
        let names = (directories.flat_map(SiteDirectory::iter_names))
            .chain(cell_names.map(CellName::as_str));
        names.map(String::from).collect()
    }

    fn lock_state(&self) -> MutexGuard<'_, ReaderState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ReaderState {
    fn add_records(&mut self, ids: &[RobotId], values: Vec<(Client, Vec<Option<RobotRecord>>)>) {
        for id in ids {
            self.records.insert(id.clone(), Vec::new());
        }
        for (cell, records) in values {
            for (id, record) in ids.iter().zip(records) {
                if let (Some(record), Some(list)) = (record, self.records.get_mut(id)) {
                    list.push((cell.cell_name.clone(), record));
                }
            }
        }
    }
}

/// Orders records from an unknown ID to an active robot.
pub(super) fn rank_record(record: &RobotRecord) -> u8 {
    match record.status {
        RobotStatus::Unenrolled => 0,
        RobotStatus::Revoked if record.enrolment.is_none() => 1,
        RobotStatus::Departed => 2,
        RobotStatus::Incoming => 3,
        RobotStatus::Retired => 4,
        RobotStatus::Unreadable => 5,
        RobotStatus::Revoked => 6,
        RobotStatus::Active | RobotStatus::Expired => 7,
    }
}
