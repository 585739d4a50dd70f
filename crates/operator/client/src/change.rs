//! Takes a planned change from its signatures to its final result, in any number of attempts.
//!
//! Any time can pass before a repeated attempt. So it sends a removal only if no trust was added since
//! the signature, and reports an entry as applied only if that entry is still in force.

mod identity;
mod later_changes;
mod saved;
mod state;

use std::collections::BTreeSet;
use std::mem;

use qlease_core::Digest;
use qlease_registry::{
    Decision, EntryError, Outcome, Query, RobotAction, RobotChange, SignedDecision,
};

pub(crate) use self::identity::get_change_identity;
pub(crate) use self::later_changes::{AppliedEntry, Baseline};
pub use self::state::SignedChange;
use self::state::{AttemptResult, DecisionAttempts, is_unknown_id};
use crate::pending::{LogPosition, PendingStore};
use crate::plan::REVOCATION_READ_TIMEOUT;
use crate::{
    ChangePlan, ChangeReport, ChangeState, Client, ClientError, DecisionFailure, EntryResult,
    Progress, RobotOperation, Selector, format_time,
};

/// Why an attempt ended before it had sent every decision and checked every result.
enum AttemptError {
    NeedsConfirmation(String),
    NoQuorum(ClientError),
    OtherCluster(String),
    /// The robots' present state cannot be read, and another attempt would not help.
    Unverifiable(ClientError),
}

impl Client {
    /// Signs `plan`, and writes each decision that only removes trust to the pending directory. A
    /// storage error appears in the report and does not hold the decision back.
    pub fn sign_change(&self, mut plan: ChangePlan, reason: &str) -> SignedChange {
        let changes = mem::take(&mut plan.changes);
        let decisions = self.sign_batches(&changes, plan.join_token, reason);
        let mut change = SignedChange {
            states: vec![DecisionAttempts::default(); decisions.len()],
            decisions,
            baseline: Baseline::from_robots(mem::take(&mut plan.robots)),
            plan,
            ..SignedChange::default()
        };
        self.save_change(&mut change);
        change
    }

    /// Submits the decisions of `change` that have no final result, and calls `on_progress` for each
    /// step of each. Call it again while the report's state is pending.
    pub async fn submit_change(
        &self,
        change: &mut SignedChange,
        on_progress: impl Fn(&SignedDecision, Progress) + Sync,
    ) -> ChangeReport {
        let result = self.run_attempt(change, &on_progress).await;
        change.is_repeated = true;
        let effective_at =
            qlease_clock::read_wall_time() + self.get_trust_bundle().timing.get_revocation_bound();
        let mut report = change.create_report(&format_time(effective_at));
        let is_complete = result.is_ok();
        if let Err(error) = result {
            let (state, message) = error.into_outcome(report.state);
            (report.state, report.effective_at) = (state, None);
            report.decisions[0].error = Some(message);
        }
        if let Some(store) = &self.pending_store {
            if is_complete {
                self.remove_superseded_changes(store, change);
            }
            self.update_pending_files(store, change, &mut report);
        }
        report
    }

    fn update_pending_files(
        &self,
        store: &PendingStore,
        change: &mut SignedChange,
        report: &mut ChangeReport,
    ) {
        let entries = change.list_applied_entries();
        if let Some(sequence) = entries
            .iter()
            .filter_map(AppliedEntry::get_baseline_sequence)
            .max()
        {
            let position = LogPosition {
                sequence,
                observed_at: change.decisions[0].decision.created_at,
            };
            store.observe_position(self.get_trust_bundle().cluster, position);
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
        } else if !report.state.is_pending() {
            store.release_files(change.states.iter().flat_map(|state| &state.pending_file));
        }
    }

    async fn run_attempt(
        &self,
        change: &mut SignedChange,
        on_progress: &(impl Fn(&SignedDecision, Progress) + Sync),
    ) -> Result<(), AttemptError> {
        let first = change.decisions.first();
        if let Some(message) = first.and_then(|signed| self.describe_cluster_mismatch(signed)) {
            return Err(AttemptError::OtherCluster(message));
        }
        self.check_and_submit(change, on_progress).await?;
        let is_acknowledged =
            |state: &DecisionAttempts| matches!(state.result, AttemptResult::Acknowledged { .. });
        if !change.plan.is_verified
            && !change.states.is_empty()
            && change.states.iter().all(is_acknowledged)
        {
            let original_count = change.decisions.len();
            if let Err(error @ ClientError::NoQuorum(_)) = self.verify_revoked_ids(change).await
                && change
                    .list_entries()
                    .any(|(_, result)| is_unknown_id(&result))
            {
                return Err(AttemptError::NoQuorum(error));
            }
            for correction in &change.decisions[original_count..] {
                on_progress(correction, Progress::Signed);
            }
            self.check_and_submit(change, on_progress).await?;
        }
        let mut entries = change.list_applied_entries();
        let result = if change.is_repeated {
            self.list_undone_entries(&entries).await
        } else {
            entries.retain(|entry| entry.may_have_missed_site(&change.baseline));
            self.list_missed_zone_removals(&entries).await
        };
        change.undone_ids = match result {
            Ok(undone_ids) => undone_ids,
            Err(error @ ClientError::NoQuorum(_)) => return Err(AttemptError::NoQuorum(error)),
            Err(error) => return Err(AttemptError::Unverifiable(error)),
        };
        self.update_reversed_entries(change).await
    }

    /// Finds the trust that the removals of a repeated `change` reversed, if they are still in force.
    async fn update_reversed_entries(&self, change: &mut SignedChange) -> Result<(), AttemptError> {
        let Some(first) = change.decisions.first().filter(|_| change.is_repeated) else {
            return Ok(());
        };
        let undone_ids =
            BTreeSet::from_iter(change.undone_ids.iter().map(|undone| undone.id.as_str()));
        let mut entries = change.list_applied_entries();
        entries.retain(|entry| !undone_ids.contains(entry.get_robot_id().as_str()));
        let result =
            self.list_reversed_entries(&entries, first.decision.created_at, &change.baseline);
        change.reversed_entries = match result.await {
            Ok(descriptions) => descriptions,
            Err(error @ ClientError::NoQuorum(_)) => return Err(AttemptError::NoQuorum(error)),
            Err(error) => vec![format!("possibly one that cannot be read ({error})")],
        };
        Ok(())
    }

    /// Submits the pending decisions that are neither discarded nor outdated.
    async fn check_and_submit(
        &self,
        change: &mut SignedChange,
        on_progress: &(impl Fn(&SignedDecision, Progress) + Sync),
    ) -> Result<(), AttemptError> {
        self.resolve_deleted_files(change).await;
        self.check_added_trust(change).await?;
        self.submit_pending_decisions(change, on_progress).await;
        self.resolve_deleted_files(change).await;
        Ok(())
    }

    /// Fails if sending the uncommitted decisions of `change` would reverse a later decision.
    ///
    /// Without a quorum it uses the state of f + 1 replicas, which are enough to send a revocation.
    async fn check_added_trust(&self, change: &mut SignedChange) -> Result<(), AttemptError> {
        if !change.is_repeated || change.is_confirmed || !change.has_pending_decision() {
            return Ok(());
        }
        // Only the probe has the short timeout: a log entry can be a whole import.
        let probe_client = self.with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT));
        let result = match probe_client.run_query(Query::LogHead).await {
            Err(error @ ClientError::NoQuorum(_)) => Err(AttemptError::NoQuorum(error)),
            _ => self.compare_with_log(change).await,
        };
        match result {
            Err(AttemptError::NoQuorum(_)) => {
                self.with_stale_reads().compare_with_log(change).await
            }
            result => result,
        }
    }

    async fn compare_with_log(&self, change: &mut SignedChange) -> Result<(), AttemptError> {
        let created_at = change.decisions[0].decision.created_at;
        let result = match &change.added_trust {
            Some(added_trust) => Ok(Some(added_trust.clone())),
            None => {
                let entries = change.list_entries().map(|(entry, _)| entry);
                let removals = entries
                    .filter(|entry| entry.action.only_removes_trust())
                    .map(|entry| (&entry.robot_id, &entry.action))
                    .collect();
                self.find_added_trust(removals, created_at, &change.baseline)
                    .await
            }
        };
        let cause = match result {
            Ok(None) => return Ok(()),
            // Replicas that refuse the key for a read apply no new decision of it either.
            Err(ClientError::Rejected(_)) => return Ok(()),
            Err(error @ ClientError::NoQuorum(_)) => return Err(AttemptError::NoQuorum(error)),
            Ok(Some(added_trust)) => change.added_trust.insert(added_trust).clone(),
            Err(error) => format!("the changes since then are unknown: {error}"),
        };
        for (signed, state) in change.decisions.iter().zip(&change.states) {
            if !state.is_pending() {
                continue;
            }
            match self.find_decision(signed.compute_digest()).await {
                Ok(Some(_)) => {}
                Err(error @ ClientError::NoQuorum(_)) => return Err(AttemptError::NoQuorum(error)),
                Ok(None) | Err(_) => {
                    return Err(AttemptError::NeedsConfirmation(format!(
                        "the change was signed at {}, and {cause}",
                        format_time(created_at)
                    )));
                }
            }
        }
        Ok(())
    }

    async fn submit_pending_decisions(
        &self,
        change: &mut SignedChange,
        on_progress: &(impl Fn(&SignedDecision, Progress) + Sync),
    ) {
        let (decisions, states): (Vec<_>, Vec<_>) = change
            .decisions
            .iter()
            .zip(&mut change.states)
            .filter(|(_, state)| state.is_pending())
            .map(|(signed, state)| (signed.clone(), state))
            .unzip();
        let results = self
            .submit_saved_decisions(
                &decisions,
                |index| states[index].pending_file.as_deref(),
                |index, progress| on_progress(&decisions[index], progress),
            )
            .await;
        for ((signed, state), result) in decisions.iter().zip(states).zip(results) {
            state.add_result(result);
            let Some(store) = &self.pending_store else {
                continue;
            };
            if matches!(state.result, AttemptResult::NotSent) && state.pending_file.is_none() {
                let failure = state.error.clone().map(DecisionFailure::NotSent);
                store.set_failure(signed.compute_digest(), failure);
            }
        }
    }

    /// Makes the plan that a revocation lacked the quorum for, and signs the entries that it adds.
    async fn verify_revoked_ids(&self, change: &mut SignedChange) -> Result<(), ClientError> {
        let sent_ids: BTreeSet<_> = change
            .list_entries()
            .map(|(entry, _)| entry.robot_id.clone())
            .collect();
        let selector = Selector {
            ids: sent_ids.iter().map(ToString::to_string).collect(),
            ..Selector::default()
        };
        let mut plan = self
            .plan_verified_change(&selector, &RobotOperation::Revoke, change.plan.options)
            .await?;
        // An ID that was rejected as unknown may have been enrolled since, and then needs a new entry.
        let not_enrolled = EntryResult::from(&Outcome::Rejected(EntryError::NotEnrolled));
        let final_ids: BTreeSet<_> = change
            .list_entries()
            .filter(|(_, result)| *result != not_enrolled)
            .map(|(entry, _)| &entry.robot_id)
            .collect();
        plan.changes.retain(|entry| {
            entry.action != RobotAction::Revoke || !final_ids.contains(&entry.robot_id)
        });
        // The corrections need no file: whoever resends the original decisions derives them again.
        let state = DecisionAttempts {
            result: if change.is_repeated {
                AttemptResult::Unknown
            } else {
                AttemptResult::NotSent
            },
            pending_file: change.find_correction_file(),
            ..change.states[0].clone()
        };
        let originals = change.decisions.iter().map(|signed| &signed.decision);
        if let Some(original) = originals.min_by_key(|decision| decision.request_id) {
            let corrections = self.sign_corrections(original, &plan.changes);
            change.decisions.extend(corrections);
            change.states.resize(change.decisions.len(), state);
        }
        change.plan.not_applied.extend(plan.not_applied);
        change.plan.corrected_ids = plan.corrected_ids;
        change.plan.is_verified = true;
        Ok(())
    }

    /// Signs `changes` with digests that depend only on the arguments. A console and a command
    /// that both send `original` then revoke each corrected ID once.
    fn sign_corrections(
        &self,
        original: &Decision,
        changes: &[RobotChange],
    ) -> Vec<SignedDecision> {
        let batches = self.sign_batches(changes, None, "");
        Vec::from_iter(batches.into_iter().map(|signed| {
            let mut decision = signed.decision;
            let input = (original.request_id, &decision.command);
            let digest = Digest::compute("qlease/correction", &input);
            decision.request_id = std::array::from_fn(|index| digest.0[index]);
            decision.created_at = original.created_at;
            decision.reason.clone_from(&original.reason);
            decision.sign(&self.signing_key)
        }))
    }
}

impl AttemptError {
    /// Returns the state and the message that replace `receipt_state`, which follows from the receipts.
    fn into_outcome(self, receipt_state: ChangeState) -> (ChangeState, String) {
        match self {
            Self::NeedsConfirmation(cause) => (ChangeState::NeedsConfirmation, cause),
            Self::OtherCluster(cause) => (ChangeState::OtherCluster, cause),
            Self::NoQuorum(error) | Self::Unverifiable(error) if receipt_state.is_pending() => {
                (receipt_state, error.to_string())
            }
            Self::NoQuorum(error) => (ChangeState::OutcomeUnknown, describe_unknown_state(&error)),
            Self::Unverifiable(error) => {
                (ChangeState::Unverifiable, describe_unknown_state(&error))
            }
        }
    }
}

fn describe_unknown_state(error: &ClientError) -> String {
    format!("the decision is committed, but its robots' state is unknown: {error}")
}
