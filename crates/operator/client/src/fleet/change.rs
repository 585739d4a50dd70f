//! Signs and submits a change in all its cells at once, and joins their reports.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{mem, thread};

use futures::future::join_all;
use qlease_config::ConfigError;
use qlease_core::WallTime;
use qlease_registry::{DecisionDigest, RobotAction, SignedDecision, split_reason};

use super::plan::remove_repeats;
use super::transfer::Transfers;
use super::{Fleet, FleetPlan, MissingCell, add_cell_prefix};
use crate::pending::remove_record;
use crate::submit::allocate_creation_time;
use crate::{
    ChangeReport, ChangeState, Client, EntryReport, EntryResult, PlanOptions, Progress,
    RobotOperation, Selector, SignedChange,
};

/// Most moves through which one attempt follows a robot. Each takes over 3 s.
const FOLLOW_COUNT_MAX: usize = 3;

/// The signed decisions of one change. Each cell's are saved in a file of their own.
#[derive(Clone, Debug, Default)]
pub struct FleetChange {
    parts: Vec<(Client, SignedChange)>,
    /// The cells for which no decision could be signed.
    omitted_cells: Vec<MissingCell>,
    keeps_failure: bool,
    /// All cells, if there are several. A revocation follows a moved robot to any of them.
    fleet: Option<Fleet>,
    /// Whether it may do so. That could undo a reinstatement in the other cell, so only the first
    /// attempt and a confirmed one do.
    follows_moves: bool,
}

impl Fleet {
    /// Does [`Client::sign_change`] for each cell of `plan`. All decisions share their time and
    /// reason, by which `--revoked-by` finds them in every cell.
    pub fn sign_change(&self, plan: FleetPlan, reason: &str) -> FleetChange {
        self.sign_change_at(plan, reason, allocate_creation_time())
    }

    fn sign_change_at(&self, plan: FleetPlan, reason: &str, created_at: WallTime) -> FleetChange {
        let sign_part = |(cell, plan): (Client, _)| {
            let cell = cell.with_person(self.cells[0].person.clone());
            let change = cell.sign_change_at(plan, reason, created_at);
            mark_transfers(&cell, &change);
            (cell, change)
        };
        // Each file is synced before anything is sent.
        let parts = thread::scope(|scope| {
            let threads = (plan.parts.into_iter()).map(|part| scope.spawn(|| sign_part(part)));
            let results = Vec::from_iter(threads)
                .into_iter()
                .map(|thread| thread.join());
            Vec::from_iter(results.map(|result| result.expect("signing does not panic")))
        });
        let mut omitted_cells = Vec::new();
        for mut missing in plan.missing_cells {
            let removals = &plan.deferred_removals;
            match removals
                .iter()
                .find(|(cell, _)| cell.has_name(&missing.cell))
            {
                Some((cell, removal)) => {
                    let cell = cell.with_person(self.cells[0].person.clone());
                    if let Err(error) = removal.clone().save(&cell, reason, created_at) {
                        (missing.is_saved, missing.error) = (false, error);
                    }
                }
                None if missing.is_saved => continue,
                None => {}
            }
            omitted_cells.push(missing);
        }
        FleetChange {
            parts,
            omitted_cells,
            keeps_failure: false,
            fleet: (!self.has_one_cell()).then(|| self.select_all_cells()),
            follows_moves: true,
        }
    }

    /// Does [`Client::load_pending_changes`], and gives each change to its cell, selected or not.
    pub fn load_pending_changes(&self) -> Vec<Result<FleetChange, ConfigError>> {
        let results = self.cells[0].load_pending_changes().into_iter();
        Vec::from_iter(results.map(|result| result.map(|change| self.assign_cell(change))))
    }

    /// Gives a saved `change` to its cell.
    pub(super) fn assign_cell(&self, change: SignedChange) -> FleetChange {
        let cell = self.find_cluster(change.decisions[0].decision.cluster_id);
        FleetChange {
            parts: vec![(cell.unwrap_or(&self.cells[0]).clone(), change)],
            fleet: (!self.has_one_cell()).then(|| self.select_all_cells()),
            ..FleetChange::default()
        }
    }
}

impl FleetChange {
    /// Iterates over the decisions, each with the client that sends it.
    pub fn iter_decisions(&self) -> impl Iterator<Item = (&Client, &SignedDecision)> {
        (self.parts.iter())
            .flat_map(|(cell, change)| change.decisions.iter().map(move |signed| (cell, signed)))
    }

    /// Computes the digest of each decision.
    pub fn compute_digests(&self) -> Vec<DecisionDigest> {
        (self
            .iter_decisions()
            .map(|(_, signed)| signed.compute_digest()))
        .collect()
    }

    /// See [`SignedChange::confirm_resend`].
    pub fn confirm_resend(&mut self) {
        self.follows_moves = true;
        (self.parts.iter_mut()).for_each(|(_, change)| change.confirm_resend());
    }

    /// See [`SignedChange::keep_failure`].
    pub fn keep_failure(&mut self) {
        self.keeps_failure = true;
    }

    /// Returns one change for each cell, so that each can be resent without waiting for an attempt in
    /// another. [`ChangeReport::join_cells`] joins their reports.
    pub fn split_by_cell(mut self) -> Vec<Self> {
        let other_parts = self.parts.split_off(self.parts.len().min(1));
        let others = Vec::from_iter(other_parts.into_iter().map(|part| Self {
            parts: vec![part],
            omitted_cells: Vec::new(),
            fleet: self.fleet.clone(),
            ..self
        }));
        [self].into_iter().chain(others).collect()
    }

    /// Does [`Client::discard_change`] for each cell.
    pub fn discard_change(&mut self) -> Result<(), ConfigError> {
        (self.parts.iter_mut()).try_for_each(|(cell, change)| cell.discard_change(change))
    }

    /// Does [`Client::submit_change`] in all cells at once, so that none waits for another.
    pub async fn submit_change(
        &mut self,
        on_progress: impl Fn(&Client, &SignedDecision, Progress) + Sync,
    ) -> ChangeReport {
        // While one cell is pending, the failures of the others must reach the report of a resend.
        let defers_deletion = self.fleet.is_some();
        let keeps_failure = self.keeps_failure || defers_deletion;
        let mut reports = submit_parts(&mut self.parts, keeps_failure, &on_progress).await;
        for _ in 0..FOLLOW_COUNT_MAX * usize::from(mem::take(&mut self.follows_moves)) {
            let Some(mut follower) = self.follow_moved_robots().await else {
                break;
            };
            for ((_, change), report) in self.parts.iter_mut().zip(&mut reports) {
                change.hand_over_moved_robots(report);
            }
            reports.extend(submit_parts(&mut follower.parts, true, &on_progress).await);
            self.parts.append(&mut follower.parts);
            self.omitted_cells.append(&mut follower.omitted_cells);
        }
        for ((_, change), report) in self.parts.iter().zip(&mut reports) {
            if let Some(id) = change.list_moved_ids().first()
                && defers_deletion
                && report.state.is_final()
            {
                report.state = ChangeState::NeedsConfirmation;
                report.decisions[0].error = Some(format!(
                    "{id} has moved between cells, and may have been reinstated there"
                ));
            }
        }
        let mut report = self.join_reports(reports);
        if defers_deletion && !self.keeps_failure && report.state.is_final() {
            match self.discard_change() {
                Ok(()) => {
                    (report.decisions.iter_mut()).for_each(|decision| decision.pending_file = None)
                }
                Err(error) => tracing::warn!(%error, "cannot delete a finished decision"),
            }
        }
        report
    }

    /// Signs the revocation of the robots that a cell has rejected because of a move, wherever they are.
    async fn follow_moved_robots(&self) -> Option<Self> {
        let ids = (self.parts.iter()).flat_map(|(_, change)| change.list_moved_ids());
        let selector = Selector {
            ids: ids.map(ToString::to_string).collect(),
            has_literal_ids: true,
            ..Selector::default()
        };
        let fleet = self.fleet.as_ref().filter(|_| !selector.ids.is_empty())?;
        let plan = fleet.plan_change(&selector, &RobotOperation::Revoke, PlanOptions::default());
        let (plan, (_, first)) = (plan.await.ok()?, self.iter_decisions().next()?);
        let (_, reason) = split_reason(&first.decision.reason);
        Some(fleet.sign_change_at(plan, reason, first.decision.created_at))
    }

    fn join_reports(&self, mut reports: Vec<ChangeReport>) -> ChangeReport {
        for ((cell, change), report) in self.parts.iter().zip(&mut reports) {
            let name = cell
                .get_cell_name()
                .filter(|_| report.state != ChangeState::OtherCluster);
            // A change can also be pending because of another cell.
            let is_open = (report.decisions.iter())
                .any(|decision| decision.sequence.is_none() || decision.pending_file.is_some());
            if let (Some(name), true) = (
                name,
                report.state.is_pending() && is_open && !change.awaits_other_cell,
            ) {
                let error = (report.decisions.iter()).find_map(|decision| decision.error.clone());
                report.missing_cells.push(MissingCell {
                    cell: name.clone(),
                    error: error.unwrap_or_default(),
                    is_saved: (report.decisions.iter())
                        .all(|decision| decision.pending_file.is_some()),
                    is_refused: false,
                });
            }
            for entry in &mut report.entries {
                entry.cell = name.cloned();
            }
            for decision in &mut report.decisions {
                decision.cell = name.cloned();
            }
            for unapplied in &mut report.not_applied {
                if unapplied.cause == crate::UnappliedCause::Undone {
                    unapplied.message = add_cell_prefix(name, &unapplied.message);
                }
            }
        }
        let omission = (!self.omitted_cells.is_empty()).then(|| ChangeReport {
            state: ChangeState::Incomplete,
            missing_cells: self.omitted_cells.clone(),
            ..ChangeReport::default()
        });
        ChangeReport::join_cells(omission.into_iter().chain(reports).collect())
    }
}

/// Submits each of `parts`, and then takes the remaining steps of its moves between cells.
async fn submit_parts(
    parts: &mut [(Client, SignedChange)],
    keeps_failure: bool,
    on_progress: &(impl Fn(&Client, &SignedDecision, Progress) + Sync),
) -> Vec<ChangeReport> {
    let mut submissions = Vec::new();
    for (cell, change) in parts {
        if keeps_failure {
            change.keep_failure();
        }
        let cell = &*cell;
        submissions.push(async move {
            let mut report =
                (cell.submit_change(change, |signed, step| on_progress(cell, signed, step))).await;
            // A resend deletes the first marker if this submission comes a day later.
            if let Some(marker) = mark_transfers(cell, change) {
                finish_transfers(cell, change, &mut report).await;
                marker
                    .filter(|_| !report.state.is_pending())
                    .inspect(|path| remove_record(path));
            }
            report
        });
    }
    join_all(submissions).await
}

/// If `change` starts moves between cells, writes and returns the file by which a resend finds them.
fn mark_transfers(cell: &Client, change: &SignedChange) -> Option<Option<PathBuf>> {
    let first = change.decisions.first()?;
    let entry = first.decision.command.get_robot_changes().first()?;
    matches!(entry.action, RobotAction::Receive(_)).then(|| {
        let digests = Vec::from_iter(change.decisions.iter().map(SignedDecision::compute_digest));
        let result = cell.write_transfer_marker(&digests, &list_transfers(change));
        let result = result.inspect_err(|error| tracing::warn!(%error, "only `qlease decision resend --moves` can finish an interrupted move"));
        result.ok().flatten()
    })
}

fn list_transfers(change: &SignedChange) -> Transfers {
    let entries =
        (change.decisions.iter()).flat_map(|signed| signed.decision.command.get_robot_changes());
    Transfers::from_iter(entries.filter_map(|entry| match &entry.action {
        RobotAction::Receive(arrival) => Some((entry.robot_id.clone(), arrival.transfer.id)),
        _ => None,
    }))
}

async fn finish_transfers(cell: &Client, change: &SignedChange, report: &mut ChangeReport) {
    let is_applied = |entry: &&EntryReport| matches!(entry.result, EntryResult::Applied { .. });
    let received_ids = BTreeSet::from_iter(
        report
            .entries
            .iter()
            .filter(is_applied)
            .map(|entry| &entry.id),
    );
    let mut transfers = list_transfers(change);
    transfers.retain(|id, _| received_ids.contains(id));
    let (_, reason) = split_reason(&change.decisions[0].decision.reason);
    let results = cell.finish_transfers(&transfers, reason).await;
    let results = results.unwrap_or_else(|error| {
        report.decisions[0].error = Some(format!(
            "the move is not finished; run `qlease decision resend`: {error}"
        ));
        BTreeMap::new()
    });
    report.set_transfer_results(&results);
}

impl ChangeReport {
    /// Joins the `reports` of one change in different cells.
    pub fn join_cells(reports: Vec<Self>) -> Self {
        let states = Vec::from_iter(reports.iter().map(|report| report.state));
        let mut joined = Self {
            state: join_states(&states),
            ..Self::default()
        };
        (reports.into_iter()).for_each(|report| joined.add_report(report));
        if states.len() > 1 {
            remove_repeats(&mut joined.not_applied, |id| {
                (id.id.clone(), id.message.clone())
            });
            remove_repeats(&mut joined.corrected_ids, |id| id.given.clone());
            remove_repeats(&mut joined.unknown_ids, Clone::clone);
        }
        joined
    }

    /// Adds everything but the state of `other`.
    fn add_report(&mut self, other: Self) {
        let Self {
            state: _,
            applied_count,
            rejected_count,
            unknown_count,
            not_sent_count,
            reinstated_count,
            still_revoked,
            effective_at,
            not_applied,
            unchanged_ids,
            corrected_ids,
            unknown_ids,
            reversed_entries,
            missing_cells,
            decisions,
            entries,
        } = other;
        self.applied_count += applied_count;
        self.rejected_count += rejected_count;
        self.unknown_count += unknown_count;
        self.not_sent_count += not_sent_count;
        self.reinstated_count += reinstated_count;
        self.still_revoked.extend(still_revoked);
        self.effective_at = mem::take(&mut self.effective_at).max(effective_at);
        self.not_applied.extend(not_applied);
        self.unchanged_ids.extend(unchanged_ids);
        self.corrected_ids.extend(corrected_ids);
        self.unknown_ids.extend(unknown_ids);
        self.reversed_entries.extend(reversed_entries);
        self.missing_cells.extend(missing_cells);
        self.decisions.extend(decisions);
        self.entries.extend(entries);
    }
}

/// Returns the state that asks the most of the operator.
fn join_states(states: &[ChangeState]) -> ChangeState {
    use ChangeState::*;
    let rank_state = |state: &&ChangeState| match state {
        Acknowledged => 0,
        Rejected | Refused => 1,
        Unverifiable => 2,
        Discarded => 3,
        Incomplete => 4,
        OtherCluster => 5,
        NeedsConfirmation => 6,
        NotSent => 7,
        OutcomeUnknown => 8,
    };
    match states.iter().max_by_key(rank_state) {
        Some(Refused) if states.iter().any(|state| *state != Refused) => Rejected,
        state => state.copied().unwrap_or(Acknowledged),
    }
}
