//! Takes a planned change from its signatures to its final result, in any number of attempts.
//!
//! Any time can pass before a repeated attempt. So it sends a removal only if no trust was added since
//! the signature, and reports an entry as applied only if that entry is still in force.

mod identity;
mod later_changes;
mod state;

use std::collections::BTreeSet;
use std::mem;

use qlease_config::ConfigError;
use qlease_core::Digest;
use qlease_registry::{Decision, DecisionDigest, RobotAction, RobotChange, SignedDecision};

use self::identity::get_change_identity;
pub(crate) use self::later_changes::AppliedEntry;
pub use self::state::SignedChange;
use self::state::{AttemptResult, DecisionAttempts, is_unknown_id, only_removes_trust};
use crate::plan::REVOCATION_READ_TIMEOUT;
use crate::{
    ChangePlan, ChangeReport, ChangeState, Client, ClientError, DecisionFailure, Progress,
    RobotOperation, Selector, format_time, read_decision_file,
};

/// Why an attempt ended before it had sent every decision and checked every result.
enum AttemptError {
    NeedsConfirmation(String),
    NoQuorum(ClientError),
}

impl Client {
    /// Signs `plan`, and writes each decision that only removes trust to the pending directory. A
    /// storage error appears in the report and does not hold the decision back.
    pub fn sign_change(&self, mut plan: ChangePlan, reason: &str) -> SignedChange {
        let changes = mem::take(&mut plan.changes);
        let decisions = self.sign_batches(&changes, plan.join_token, reason);
        plan.robots = Vec::new();
        let states = Vec::from_iter(decisions.iter().map(|signed| self.save_decision(signed)));
        SignedChange {
            decisions,
            states,
            plan,
            ..SignedChange::default()
        }
    }

    /// Reads the changes in the pending directory, oldest first.
    pub fn load_pending_changes(&self) -> Vec<Result<SignedChange, ConfigError>> {
        let paths = match self
            .pending_store
            .as_ref()
            .map(|store| store.list_decision_files())
        {
            Some(Ok(paths)) => paths,
            Some(Err(error)) => return vec![Err(error)],
            None => return Vec::new(),
        };
        let (mut files, mut errors) = (Vec::new(), Vec::new());
        let cluster_id = self.get_trust_bundle().cluster;
        for path in paths {
            match read_decision_file(&path) {
                Ok(signed) if !only_removes_trust(&signed) => errors.push(
                    ConfigError::from_message(&path, "decision does not only remove trust"),
                ),
                // One key can serve several clusters.
                Ok(signed) if signed.decision.cluster_id != cluster_id => {}
                Ok(signed) => files.push((signed, path)),
                Err(error) => errors.push(error),
            }
        }
        let compare_changes = |left: &(SignedDecision, _), right: &(SignedDecision, _)| {
            get_change_identity(&left.0.decision).cmp(&get_change_identity(&right.0.decision))
        };
        files.sort_by(compare_changes);
        files
            .chunk_by(|left, right| compare_changes(left, right).is_eq())
            .map(|files| Ok(SignedChange::from_pending_files(files)))
            .chain(errors.into_iter().map(Err))
            .collect()
    }

    /// Deletes the pending files of `change`. A replica that holds a decision can still commit it.
    pub fn discard_change(&self, change: &mut SignedChange) {
        for state in &mut change.states {
            if let (Some(store), Some(path)) = (&self.pending_store, state.pending_file.take()) {
                store.remove_file(&path);
            }
        }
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
        if let Some(store) = &self.pending_store {
            match result {
                Ok(()) => store.remove_superseded_decisions(
                    self.get_trust_bundle().cluster,
                    change.create_superseded_predicate(),
                ),
                Err(AttemptError::NeedsConfirmation(_)) => {
                    store.release_files(change.states.iter().flat_map(|state| &state.pending_file))
                }
                Err(AttemptError::NoQuorum(_)) => {}
            }
        }
        if result.is_ok() && !change.has_pending_decision() {
            self.discard_change(change);
        }
        let effective_at =
            qlease_clock::read_wall_time() + self.get_trust_bundle().timing.get_revocation_bound();
        let mut report = change.create_report(&format_time(effective_at));
        let (state, message) = match result {
            Ok(()) => return report,
            Err(AttemptError::NeedsConfirmation(cause)) => (ChangeState::NeedsConfirmation, cause),
            Err(AttemptError::NoQuorum(error)) if report.state.is_pending() => {
                (report.state, error.to_string())
            }
            Err(AttemptError::NoQuorum(error)) => (
                ChangeState::OutcomeUnknown,
                format!("the decision is committed, but its robots' state is unknown: {error}"),
            ),
        };
        (report.state, report.effective_at) = (state, None);
        report.decisions[0].error = Some(message);
        report
    }

    /// Returns this operator's record of why the decision with `digest` can never commit.
    pub fn find_decision_failure(&self, digest: DecisionDigest) -> Option<DecisionFailure> {
        self.pending_store.as_ref()?.find_failure(digest)
    }

    /// Says what this operator's records show about a decision that is not in the log.
    pub fn describe_uncommitted_decision(&self, digest: DecisionDigest) -> String {
        let store = self.pending_store.as_ref();
        if let Some(path) = store.and_then(|store| store.find_decision_file(digest)) {
            format!(
                "The decision is not in the log. It is kept in {}; send it with `qlease decision resend`.",
                path.display()
            )
        } else if let Some(DecisionFailure::Refused(failure) | DecisionFailure::NotSent(failure)) =
            self.find_decision_failure(digest)
        {
            format!("The decision is not in the log, and no replica can commit it: {failure}")
        } else {
            "The decision is not in the log. It can still commit only if a replica has accepted it and has not restarted.".into()
        }
    }

    fn save_decision(&self, signed: &SignedDecision) -> DecisionAttempts {
        let mut state = DecisionAttempts::default();
        if let Some(store) = &self.pending_store
            && only_removes_trust(signed)
        {
            match store.save_decision(signed) {
                Ok(path) => state.pending_file = Some(path),
                Err(error) => state.storage_error = Some(error.to_string()),
            }
        }
        state
    }

    async fn run_attempt(
        &self,
        change: &mut SignedChange,
        on_progress: &(impl Fn(&SignedDecision, Progress) + Sync),
    ) -> Result<(), AttemptError> {
        self.check_added_trust(change).await?;
        self.submit_pending_decisions(change, on_progress).await;
        let is_acknowledged =
            |state: &DecisionAttempts| matches!(state.result, AttemptResult::Acknowledged { .. });
        if !change.plan.is_verified
            && !change.states.is_empty()
            && change.states.iter().all(is_acknowledged)
        {
            if let Err(error @ ClientError::NoQuorum(_)) = self.verify_revoked_ids(change).await
                && change
                    .list_entries()
                    .any(|(_, result)| is_unknown_id(&result))
            {
                return Err(AttemptError::NoQuorum(error));
            }
            self.check_added_trust(change).await?;
            self.submit_pending_decisions(change, on_progress).await;
        }
        if change.is_repeated {
            match self
                .list_undone_entries(&change.list_applied_entries())
                .await
            {
                Err(error @ ClientError::NoQuorum(_)) => return Err(AttemptError::NoQuorum(error)),
                // A removed operator can read nothing, so the receipts are all that it will know.
                result => change.undone_ids = result.unwrap_or_default(),
            }
        }
        Ok(())
    }

    /// Fails if sending the uncommitted decisions of `change` would reverse a later decision.
    ///
    /// Without a quorum it uses the state of f + 1 replicas, which are enough to send a revocation.
    async fn check_added_trust(&self, change: &SignedChange) -> Result<(), AttemptError> {
        if !change.is_repeated || change.is_confirmed || !change.has_pending_decision() {
            return Ok(());
        }
        let client = self.with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT));
        match client.compare_with_log(change).await {
            Err(AttemptError::NoQuorum(_)) => {
                self.with_stale_reads().compare_with_log(change).await
            }
            result => result,
        }
    }

    async fn compare_with_log(&self, change: &SignedChange) -> Result<(), AttemptError> {
        let entries = change.list_entries().map(|(entry, _)| entry);
        let removals = entries
            .filter(|entry| entry.action.only_removes_trust())
            .map(|entry| (&entry.robot_id, &entry.action))
            .collect();
        let created_at = change.decisions[0].decision.created_at;
        let cause = match self.find_added_trust(removals, created_at).await {
            // The submission reports a refused key.
            Ok(None) | Err(ClientError::Rejected(_)) => return Ok(()),
            Err(error @ ClientError::NoQuorum(_)) => return Err(AttemptError::NoQuorum(error)),
            Ok(Some(added)) => format!("since then {added}"),
            Err(error) => format!("the changes since then are unknown: {error}"),
        };
        for (signed, state) in change.decisions.iter().zip(&change.states) {
            let digest = signed.compute_digest();
            if state.is_pending()
                && self
                    .find_decision(digest)
                    .await
                    .map_err(AttemptError::NoQuorum)?
                    .is_none()
            {
                return Err(AttemptError::NeedsConfirmation(format!(
                    "the change was signed at {}, and {cause}",
                    format_time(created_at)
                )));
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
            .submit_decisions(&decisions, |index, progress| {
                on_progress(&decisions[index], progress)
            })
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
        plan.changes.retain(|entry| {
            entry.action != RobotAction::Revoke || !sent_ids.contains(&entry.robot_id)
        });
        // The corrections need no file: whoever resends the original decisions derives them again.
        let state = DecisionAttempts {
            result: if change.is_repeated {
                AttemptResult::Unknown
            } else {
                AttemptResult::NotSent
            },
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
