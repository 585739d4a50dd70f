//! Signs and submits a change in all its cells at once, and joins their reports.

use std::{mem, thread};

use futures::future::join_all;
use qlease_config::ConfigError;
use qlease_registry::{DecisionDigest, SignedDecision};

use super::plan::remove_repeats;
use super::{Fleet, FleetPlan, MissingCell, add_cell_prefix};
use crate::submit::allocate_creation_time;
use crate::{ChangeReport, ChangeState, Client, Progress, SignedChange};

/// The signed decisions of one change. Each cell's are saved in a file of their own.
#[derive(Clone, Debug, Default)]
pub struct FleetChange {
    parts: Vec<(Client, SignedChange)>,
    /// The cells for which no decision could be signed.
    omitted_cells: Vec<MissingCell>,
    keeps_failure: bool,
}

impl Fleet {
    /// Does [`Client::sign_change`] for each cell of `plan`. All decisions share their time and
    /// reason, by which `--revoked-by` finds them in every cell.
    pub fn sign_change(&self, mut plan: FleetPlan, reason: &str) -> FleetChange {
        let created_at = allocate_creation_time();
        let sign_part = |(cell, plan): (Client, _)| {
            let cell = cell.with_person(self.cells[0].person.clone());
            let change = cell.sign_change_at(plan, reason, created_at);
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
        plan.missing_cells.retain(|cell| !cell.is_saved);
        FleetChange {
            parts,
            omitted_cells: plan.missing_cells,
            keeps_failure: false,
        }
    }

    /// Does [`Client::load_pending_changes`], and gives each change to its cell, selected or not.
    pub fn load_pending_changes(&self) -> Vec<Result<FleetChange, ConfigError>> {
        let assign_cell = |change: SignedChange| {
            let cell = self.find_cluster(change.decisions[0].decision.cluster_id);
            FleetChange {
                parts: vec![(cell.unwrap_or(&self.cells[0]).clone(), change)],
                ..FleetChange::default()
            }
        };
        let results = self.cells[0].load_pending_changes().into_iter();
        results.map(|result| result.map(assign_cell)).collect()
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
        (self.parts.iter_mut()).for_each(|(_, change)| change.confirm_resend());
    }

    /// See [`SignedChange::keep_failure`].
    pub fn keep_failure(&mut self) {
        self.keeps_failure = true;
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
        let has_several_parts = self.parts.len() > 1;
        let (keeps_failure, on_progress) = (self.keeps_failure || has_several_parts, &on_progress);
        let mut submissions = Vec::new();
        for (cell, change) in &mut self.parts {
            if keeps_failure {
                change.keep_failure();
            }
            let cell = &*cell;
            submissions.push(
                cell.submit_change(change, move |signed, step| on_progress(cell, signed, step)),
            );
        }
        let reports = join_all(submissions).await;
        let mut report = self.join_reports(reports);
        if has_several_parts && !self.keeps_failure && report.state.is_final() {
            match self.discard_change() {
                Ok(()) => {
                    (report.decisions.iter_mut()).for_each(|decision| decision.pending_file = None)
                }
                Err(error) => tracing::warn!(%error, "cannot delete a finished decision"),
            }
        }
        report
    }

    fn join_reports(&self, reports: Vec<ChangeReport>) -> ChangeReport {
        let mut states = Vec::from_iter(reports.iter().map(|report| report.state));
        states.extend(self.omitted_cells.first().map(|_| ChangeState::Incomplete));
        let mut joined = ChangeReport {
            state: join_states(&states),
            missing_cells: self.omitted_cells.clone(),
            ..ChangeReport::default()
        };
        for ((cell, change), mut report) in self.parts.iter().zip(reports) {
            let name = cell
                .get_cell_name()
                .filter(|_| report.state != ChangeState::OtherCluster);
            if let (Some(name), true) =
                (name, report.state.is_pending() && !change.awaits_other_cell)
            {
                let error = (report.decisions.iter()).find_map(|decision| decision.error.clone());
                joined.missing_cells.push(MissingCell {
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
            joined.add_report(report);
        }
        if self.parts.len() > 1 {
            remove_repeats(&mut joined.not_applied, |id| {
                (id.id.clone(), id.message.clone())
            });
            remove_repeats(&mut joined.corrected_ids, |id| id.given.clone());
            remove_repeats(&mut joined.unknown_ids, Clone::clone);
        }
        joined
    }
}

impl ChangeReport {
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
