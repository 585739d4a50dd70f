//! Takes a planned change from its signatures to its final result, in any number of attempts.
//!
//! A first attempt sends its decisions as they are (R5). Any time can pass before a later one, which:
//!
//! 1. compares the sequence at which each robot last gained trust with the plan's [`Baseline`];
//! 2. commits a guard, by which the replicas leave out the robots that have gained trust, and those
//!    that do so before the decision commits;
//! 3. sends the same decision again, which applies at most once;
//! 4. puts the robots that were left out into a follow-up decision, which waits for a confirmation;
//! 5. reports an entry as applied only if it is in force in the present state.
//!
//! So no resend reverses a later decision unasked, and none reports a success that the state
//! contradicts. Follow-ups depend only on the saved decisions and their outcomes, so all processes
//! derive the same ones, and the saved file never changes.
//!
//! [`Baseline`]: crate::Baseline

mod added_trust;
mod file;
mod identity;
mod saved;
mod state;

use std::collections::BTreeSet;
use std::mem;

use qlease_core::{Digest, WallTime};
use qlease_registry::{
    Decision, EntryError, Outcome, RobotAction, RobotChange, RobotRecord, RobotStatus,
    SignedDecision,
};

pub use self::state::SignedChange;
use self::state::{AttemptResult, DecisionAttempts};
use crate::input::has_digit;
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::pending::PendingStore;
use crate::submit::allocate_creation_time;
use crate::{
    ChangePlan, ChangeReport, ChangeState, Client, ClientError, DecisionFailure, EntryResult,
    Progress, Selector, UnappliedCause, format_time,
};

impl Client {
    /// Signs `plan`, and saves its decisions that only remove trust in the pending directory. A
    /// storage error appears in the report and does not hold them back.
    pub fn sign_change(&self, plan: ChangePlan, reason: &str) -> SignedChange {
        self.sign_change_at(plan, reason, allocate_creation_time())
    }

    pub(crate) fn sign_change_at(
        &self,
        mut plan: ChangePlan,
        reason: &str,
        created_at: WallTime,
    ) -> SignedChange {
        let changes = mem::take(&mut plan.changes);
        let decisions = self.sign_batches(&changes, plan.join_token, reason, created_at);
        plan.robots = Vec::new();
        let mut change = SignedChange {
            states: vec![DecisionAttempts::default(); decisions.len()],
            decisions,
            plan,
            ..SignedChange::default()
        };
        if let Some(store) = &self.pending_store {
            let baseline = &mut change.plan.baseline;
            if !baseline.is_current && !baseline.is_deferred {
                baseline.known_sequence =
                    store.read_known_sequence(self.get_trust_bundle().cluster);
            }
            self.save_change(store, &mut change);
        }
        change
    }

    /// Submits the decisions of `change` that have no final result, and calls `on_progress` for each
    /// step of each. Call it again while the report's state is pending.
    pub async fn submit_change(
        &self,
        change: &mut SignedChange,
        on_progress: impl Fn(&SignedDecision, Progress) + Sync,
    ) -> ChangeReport {
        let first = change.decisions.first();
        if let Some(message) = first.and_then(|signed| self.describe_cluster_mismatch(signed)) {
            let mut report = change.create_report("");
            (report.state, report.decisions[0].error) = (ChangeState::OtherCluster, Some(message));
            return report;
        }
        let client = self.check_for_duplicates(change).await;
        let discard = self.wait_for_discard(change.file.clone(), change.compute_digests());
        let result = tokio::select! {
            biased;
            result = client.run_attempt(change, &on_progress) => Some(result),
            () = discard => None,
        };
        change.is_repeated = true;
        // The cell may have returned after the first check. Its refusal matters only if it has a robot.
        if (change.states.iter()).any(|state| matches!(state.result, AttemptResult::Refused)) {
            self.check_for_duplicates(change).await;
        }
        if result.is_none() {
            for state in change.states.iter_mut().filter(|state| state.is_pending()) {
                (state.result, state.is_discarded) = (AttemptResult::Unknown, true);
            }
        }
        let effective_at =
            qlease_clock::read_wall_time() + self.get_trust_bundle().timing.get_revocation_bound();
        let mut report = change.create_report(&format_time(effective_at));
        let mut pending_states = change.states.iter().filter(|state| state.is_pending());
        match &result {
            None => (report.state, report.effective_at) = (ChangeState::Discarded, None),
            Some(Err(error)) => report.set_attempt_error(error),
            Some(Ok(()))
                if report.state.is_pending() && pending_states.all(|state| state.is_held) =>
            {
                report.state = ChangeState::NeedsConfirmation;
                report.decisions[0].error = Some(self.describe_held_change(change).await);
            }
            Some(Ok(())) => {}
        }
        self.name_unlimited_operators(change.find_limit_refusal(), &mut report)
            .await;
        if let Some(store) = &self.pending_store {
            if matches!(result, Some(Ok(()))) {
                self.remove_superseded_changes(store, change);
            }
            self.update_pending_files(store, change, &mut report);
        }
        report
    }

    /// Asks a cell that missed the preview whether it also has the robots of other cells, and drops the
    /// decisions of `change` if it has none. Returns the client for the attempt. The first waits only
    /// briefly for a cell that is still silent.
    async fn check_for_duplicates(&self, change: &mut SignedChange) -> Self {
        if !change.has_only_other_cell_ids() {
            return self.clone();
        }
        let client = self.with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT));
        let ids = Vec::from_iter(change.plan.other_cell_ids.iter().cloned());
        let Ok(records) = client.get_robots(&ids).await else {
            return if change.is_repeated {
                self.clone()
            } else {
                client
            };
        };
        // A robot that has left since the preview may be a duplicate of the one that was revoked.
        let is_relevant = |record: &RobotRecord| {
            record.enrolment.is_some()
                || record.status == RobotStatus::Unreadable
                || record.status == RobotStatus::Departed
                    && record.last_sequence > change.plan.baseline.known_sequence
        };
        if !records.iter().flatten().any(is_relevant) {
            change.decisions.clear();
            change.states.clear();
        }
        self.clone()
    }

    fn update_pending_files(
        &self,
        store: &PendingStore,
        change: &mut SignedChange,
        report: &mut ChangeReport,
    ) {
        if let Some(sequence) = report
            .decisions
            .iter()
            .filter_map(|decision| decision.sequence)
            .max()
        {
            store.record_sequence(self.get_trust_bundle().cluster, sequence);
        }
        if report.state == ChangeState::Acknowledged
            || report.state.is_final() && !change.keeps_failure
        {
            match self.discard_change(change) {
                Ok(()) => {
                    (report.decisions.iter_mut()).for_each(|decision| decision.pending_file = None)
                }
                Err(error) => tracing::warn!(%error, "cannot delete a finished decision"),
            }
        } else if let Some(path) = &change.file {
            store.set_own_file(path, report.state.is_pending());
        }
    }

    async fn run_attempt(
        &self,
        change: &mut SignedChange,
        on_progress: &(impl Fn(&SignedDecision, Progress) + Sync),
    ) -> Result<(), ClientError> {
        let mut first_index = 0;
        while first_index < change.decisions.len() {
            self.resolve_deleted_file(change).await;
            match self.check_added_trust(change, first_index).await {
                // Replicas that refuse the key for a read or a guard apply no new decision of it either.
                Ok(()) | Err(ClientError::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
            self.submit_pending_decisions(change, first_index, on_progress)
                .await;
            self.resolve_deleted_file(change).await;
            first_index = change.decisions.len();
            self.repeat_withheld_entries(change);
            self.correct_revoked_ids(change).await?;
            for follow_up in &change.decisions[first_index..] {
                on_progress(follow_up, Progress::Signed);
            }
        }
        let mut entries = change.list_applied_entries();
        if change.is_repeated {
            change.undone_ids = self.list_undone_entries(&entries).await?;
            change.reversed_entries = self.list_reversed_entries(change).await?;
        } else {
            entries.retain(|entry| !entry.follows_baseline(&change.plan.baseline));
            change.undone_ids = self.list_missed_zone_removals(&entries).await?;
        }
        Ok(())
    }

    async fn submit_pending_decisions(
        &self,
        change: &mut SignedChange,
        first_index: usize,
        on_progress: &(impl Fn(&SignedDecision, Progress) + Sync),
    ) {
        let (decisions, states): (Vec<_>, Vec<_>) =
            (change.decisions.iter().zip(&mut change.states))
                .skip(first_index)
                .filter(|(_, state)| state.is_pending() && !state.is_held)
                .map(|(signed, state)| (signed.clone(), state))
                .unzip();
        let file = change.file.as_deref();
        let results = self
            .submit_saved_decisions(
                &decisions,
                |index| file.filter(|_| states[index].is_saved),
                |index, progress| on_progress(&decisions[index], progress),
            )
            .await;
        for ((signed, state), result) in decisions.iter().zip(states).zip(results) {
            let digest = signed.compute_digest();
            state.add_result(digest, result);
            if let (Some(store), AttemptResult::NotSent) = (&self.pending_store, &state.result)
                && !(state.is_saved && file.is_some())
            {
                let failure = state.error.clone().map(DecisionFailure::NotSent);
                store.set_failure(digest, failure);
            }
        }
    }

    /// Signs a follow-up for the entries that a guard has rejected.
    fn repeat_withheld_entries(&self, change: &mut SignedChange) {
        let mut follow_ups = Vec::new();
        for (signed, state) in change.decisions.iter().zip(&mut change.states) {
            if let AttemptResult::Acknowledged { outcomes, .. } = &state.result
                && !mem::replace(&mut state.has_follow_up, true)
            {
                let entries = signed
                    .decision
                    .command
                    .get_robot_changes()
                    .iter()
                    .zip(outcomes);
                let withheld = entries
                    .filter(|(_, outcome)| **outcome == Outcome::Rejected(EntryError::TrustAdded));
                let entries = Vec::from_iter(withheld.map(|(entry, _)| entry.clone()));
                follow_ups.extend(self.sign_follow_ups(&signed.decision, &entries));
            }
        }
        change.add_follow_ups(follow_ups);
    }

    /// Makes the plan that a revocation lacked the quorum for, once its decisions are acknowledged, and
    /// signs the entries that the plan adds.
    async fn correct_revoked_ids(&self, change: &mut SignedChange) -> Result<(), ClientError> {
        let is_settled = |state: &DecisionAttempts| {
            state.is_follow_up || matches!(state.result, AttemptResult::Acknowledged { .. })
        };
        if change.plan.is_verified || !change.states.iter().all(is_settled) {
            return Ok(());
        }
        let not_enrolled = EntryResult::from(&Outcome::Rejected(EntryError::NotEnrolled));
        let mut sent_ids: BTreeSet<_> = change
            .list_entries()
            .map(|(entry, _)| entry.robot_id.clone())
            .collect();
        let moved_ids = BTreeSet::from_iter(
            change
                .list_moved_ids()
                .into_iter()
                .chain(&change.handed_over_ids),
        );
        sent_ids.retain(|id| !change.plan.other_cell_ids.contains(id) && !moved_ids.contains(id));
        if sent_ids.is_empty() {
            return Ok(());
        }
        let selector = Selector {
            ids: sent_ids.iter().map(ToString::to_string).collect(),
            has_literal_ids: true,
            ..Selector::default()
        };
        let (options, clusters) = (change.plan.options, &change.plan.unverified_clusters);
        let (mut plan, failures) = match self.plan_correction(&selector, options, clusters).await {
            Ok(result) => result,
            Err(error @ ClientError::NoQuorum(_))
                if change.list_entries().any(|(entry, result)| {
                    result == not_enrolled && sent_ids.contains(&entry.robot_id)
                }) =>
            {
                return Err(error);
            }
            // The report then names each rejected ID as unknown.
            Err(_) => return Ok(()),
        };
        // An ID that was rejected as unknown may have been enrolled since, and then needs a new entry.
        let final_ids: BTreeSet<_> = change
            .list_entries()
            .filter(|(_, result)| *result != not_enrolled)
            .map(|(entry, _)| &entry.robot_id)
            .collect();
        plan.changes.retain(|entry| {
            entry.action != RobotAction::Revoke || !final_ids.contains(&entry.robot_id)
        });
        // `a-1 not a-2` must not end as a success by blocking "not".
        if plan.robots.iter().any(|robot| robot.site.is_some())
            || !change.plan.other_cell_ids.is_empty()
        {
            let words = Vec::from_iter(plan.changes.extract_if(.., |entry| {
                entry.action == RobotAction::Block && !has_digit(entry.robot_id.as_str())
            }));
            for entry in words {
                let message = "robot is not enrolled, and a word without a digit is not blocked beside robots";
                plan.add_unapplied_id(&entry.robot_id, UnappliedCause::Unknown, message.into());
            }
        }
        change.add_follow_ups(self.sign_follow_ups(&change.decisions[0].decision, &plan.changes));
        // A silent cell may have the IDs that the others lack.
        let is_unknown = |id: &crate::UnappliedId| id.cause == UnappliedCause::Unknown;
        change.awaits_other_cell = (failures.iter()).any(|failure| failure.error.lacks_quorum())
            && plan.not_applied.iter().any(is_unknown);
        if change.awaits_other_cell {
            return match plan.changes.is_empty() {
                true => Err(ClientError::from_failures(failures)),
                false => Ok(()),
            };
        }
        // The cell of such a robot has a saved change of its own, and reports it.
        let other_robots = (plan.robots.into_iter())
            .filter(|robot| robot.site.is_some() && robot.cell != self.cell_name);
        (change.plan.other_cell_ids).extend(other_robots.map(|robot| robot.id));
        change.plan.not_applied.extend(plan.not_applied);
        change.plan.corrected_ids = plan.corrected_ids;
        change.plan.is_verified = true;
        Ok(())
    }

    /// Signs `changes` with digests that depend only on the arguments. A console and a command
    /// that both send `original` then apply each of `changes` once.
    fn sign_follow_ups(&self, original: &Decision, changes: &[RobotChange]) -> Vec<SignedDecision> {
        let batches = self.sign_batches(changes, None, "", original.created_at);
        Vec::from_iter(batches.into_iter().map(|signed| {
            let mut decision = signed.decision;
            let input = (original.request_id, &decision.command);
            let digest = Digest::compute("qlease/correction", &input);
            decision.request_id = std::array::from_fn(|index| digest.0[index]);
            decision.reason.clone_from(&original.reason);
            decision.sign(&self.signing_key)
        }))
    }
}
