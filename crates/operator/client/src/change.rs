//! Takes a planned change from its signatures to its final result, in any number of attempts.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::mem;
use std::path::PathBuf;

use qlease_config::ConfigError;
use qlease_core::Digest;
use qlease_registry::{
    Acknowledgement, Decision, DecisionDigest, EntryError, Outcome, RobotAction, RobotChange,
    SignedDecision,
};

use crate::{
    ChangePlan, ChangeReport, Client, ClientError, DecisionFailure, DecisionReport, EntryResult,
    Progress, RobotOperation, Selector, UnappliedCause, format_time, read_decision_file,
};

/// The signed decisions of one change, with what is known about each.
#[derive(Clone, Debug)]
pub struct SignedChange {
    /// The decisions.
    pub decisions: Vec<SignedDecision>,
    /// The state of each decision.
    states: Vec<DecisionAttempts>,
    /// The plan without its robots and entries.
    plan: ChangePlan,
}

#[derive(Clone, Debug, Default)]
struct DecisionAttempts {
    result: AttemptResult,
    /// The error of the last attempt.
    error: Option<String>,
    pending_file: Option<PathBuf>,
    storage_error: Option<String>,
}

/// The combined result of all attempts.
#[derive(Clone, Debug, Default)]
enum AttemptResult {
    #[default]
    NotSent,
    Unknown,
    Refused,
    Acknowledged {
        sequence: u64,
        outcomes: Vec<Outcome>,
    },
}

impl Client {
    /// Signs and submits `changes` once. See [`Self::submit_change`].
    pub async fn apply_changes(
        &self,
        changes: Vec<RobotChange>,
        reason: &str,
        on_progress: impl Fn(&SignedDecision, Progress) + Sync,
    ) -> ChangeReport {
        let mut change = self.sign_change(self.plan_entries(changes).await, reason);
        self.submit_change(&mut change, on_progress).await
    }

    /// Signs `plan`, and writes each decision that only removes trust to the pending directory. A
    /// storage error appears in the report and does not hold the decision back.
    pub fn sign_change(&self, mut plan: ChangePlan, reason: &str) -> SignedChange {
        let changes = mem::take(&mut plan.changes);
        let decisions = self.sign_batches(&changes, plan.join_token, reason);
        plan.robots = Vec::new();
        let mut change = SignedChange {
            decisions: Vec::new(),
            states: Vec::new(),
            plan,
        };
        self.add_decisions(&mut change, decisions);
        change
    }

    /// Reads the decisions in the pending directory, oldest first.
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
        let mut changes: Vec<_> = paths
            .into_iter()
            .map(SignedChange::read_pending_file)
            .collect();
        // One key can serve several clusters.
        let cluster_id = self.get_trust_bundle().cluster;
        changes.retain(|change| {
            !change
                .as_ref()
                .is_ok_and(|change| change.decisions[0].decision.cluster_id != cluster_id)
        });
        changes.sort_by_key(|change| {
            change
                .as_ref()
                .ok()
                .map(|change| change.decisions[0].decision.created_at)
        });
        changes
    }

    /// Submits the decisions of `change` that have no final result, and calls `on_progress` for each
    /// step of each. Call it again while the report's state is pending.
    pub async fn submit_change(
        &self,
        change: &mut SignedChange,
        on_progress: impl Fn(&SignedDecision, Progress) + Sync,
    ) -> ChangeReport {
        self.submit_pending_decisions(change, &on_progress).await;
        let is_acknowledged =
            |state: &DecisionAttempts| matches!(state.result, AttemptResult::Acknowledged { .. });
        if !change.plan.is_verified
            && !change.states.is_empty()
            && change.states.iter().all(is_acknowledged)
        {
            self.verify_revoked_ids(change).await;
            self.submit_pending_decisions(change, &on_progress).await;
        }
        if let Some(store) = &self.pending_store {
            store.remove_superseded_decisions(change.create_superseded_predicate());
        }
        let effective_at =
            qlease_clock::read_wall_time() + self.get_trust_bundle().timing.get_revocation_bound();
        change.create_report(&format_time(effective_at))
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

    fn add_decisions(&self, change: &mut SignedChange, decisions: Vec<SignedDecision>) {
        for signed in decisions {
            let mut state = DecisionAttempts::default();
            if let Some(store) = &self.pending_store
                && only_removes_trust(&signed)
            {
                match store.save_decision(&signed) {
                    Ok(path) => state.pending_file = Some(path),
                    Err(error) => state.storage_error = Some(error.to_string()),
                }
            }
            change.decisions.push(signed);
            change.states.push(state);
        }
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
            if !state.is_pending()
                && let Some(path) = state.pending_file.take()
            {
                store.remove_file(&path);
            }
        }
    }

    /// Makes the plan that a revocation lacked the quorum for, and signs the entries that it adds.
    async fn verify_revoked_ids(&self, change: &mut SignedChange) {
        let sent_ids: BTreeSet<_> = change
            .list_entries()
            .map(|(entry, _)| entry.robot_id.clone())
            .collect();
        let selector = Selector {
            ids: sent_ids.iter().map(ToString::to_string).collect(),
            ..Selector::default()
        };
        let Ok(mut plan) = self
            .plan_verified_change(&selector, &RobotOperation::Revoke, change.plan.options)
            .await
        else {
            return;
        };
        plan.changes.retain(|entry| {
            entry.action != RobotAction::Revoke || !sent_ids.contains(&entry.robot_id)
        });
        let corrections = self.sign_corrections(&change.decisions[0].decision, &plan.changes);
        self.add_decisions(change, corrections);
        change.plan.not_applied.extend(plan.not_applied);
        change.plan.corrected_ids = plan.corrected_ids;
        change.plan.is_verified = true;
    }

    /// Signs `changes` with digests that depend only on the arguments. A console and a command
    /// that both send `original` then revoke each corrected ID once.
    fn sign_corrections(
        &self,
        original: &Decision,
        changes: &[RobotChange],
    ) -> Vec<SignedDecision> {
        let batches = self.sign_batches(changes, None, &original.reason);
        Vec::from_iter(batches.into_iter().map(|signed| {
            let mut decision = signed.decision;
            let input = (original.request_id, &decision.command);
            let digest = Digest::compute("qlease/correction", &input);
            decision.request_id = std::array::from_fn(|index| digest.0[index]);
            decision.created_at = original.created_at;
            decision.sign(&self.signing_key)
        }))
    }
}

impl SignedChange {
    fn read_pending_file(path: PathBuf) -> Result<Self, ConfigError> {
        let signed = read_decision_file(&path)?;
        if !only_removes_trust(&signed) {
            return Err(ConfigError::from_message(
                &path,
                "decision does not only remove trust",
            ));
        }
        let entries = signed.decision.command.get_robot_changes();
        let is_verified = entries
            .iter()
            .any(|entry| entry.action != RobotAction::Revoke);
        // The process that wrote the file may have sent the decision.
        let state = DecisionAttempts {
            result: AttemptResult::Unknown,
            pending_file: Some(path),
            ..DecisionAttempts::default()
        };
        Ok(Self {
            decisions: vec![signed],
            states: vec![state],
            plan: ChangePlan {
                is_verified,
                ..ChangePlan::default()
            },
        })
    }

    fn list_entries(&self) -> impl Iterator<Item = (&RobotChange, EntryResult)> {
        self.decisions
            .iter()
            .zip(&self.states)
            .flat_map(|(signed, state)| {
                let entries = signed
                    .decision
                    .command
                    .get_robot_changes()
                    .iter()
                    .enumerate();
                entries.map(|(index, entry)| (entry, state.get_entry_result(index)))
            })
    }

    /// Creates the test of whether an earlier decision would add nothing to this change.
    ///
    /// A revocation with another reason does add something: it outlasts the lifting of this one.
    fn create_superseded_predicate(&self) -> impl Fn(&SignedDecision) -> bool {
        let applied_entries = self
            .list_entries()
            .filter(|(_, result)| matches!(result, EntryResult::Applied { .. }));
        let mut actions: HashMap<_, _> = applied_entries
            .map(|(entry, _)| (entry.robot_id.as_str(), &entry.action))
            .collect();
        for corrected in &self.plan.corrected_ids {
            if let Some(&action) = actions.get(corrected.id.as_str()) {
                actions.insert(&corrected.given, action);
            }
        }
        // The revocation of an unknown ID has no effect.
        for unapplied in &self.plan.not_applied {
            if unapplied.cause == UnappliedCause::Unknown {
                actions.insert(&unapplied.id, &RobotAction::Revoke);
            }
        }
        move |earlier| {
            let has_same_reason = self
                .decisions
                .first()
                .is_none_or(|signed| signed.decision.reason == earlier.decision.reason);
            let mut entries = earlier.decision.command.get_robot_changes().iter();
            entries.all(|entry| match actions.get(entry.robot_id.as_str()) {
                Some(RobotAction::Retire) => true,
                Some(RobotAction::Revoke | RobotAction::Block) if !has_same_reason => false,
                action => action == Some(&&entry.action),
            })
        }
    }

    fn create_report(&self, effective_at: &str) -> ChangeReport {
        let mut plan = self.plan.clone();
        let not_enrolled = EntryResult::from(&Outcome::Rejected(EntryError::NotEnrolled));
        if !plan.is_verified {
            for (entry, result) in self.list_entries() {
                // Under rules version 1, the revocation of an unknown ID creates its first version.
                if result == not_enrolled || result == (EntryResult::Applied { version: 1 }) {
                    plan.add_unapplied_id(
                        &entry.robot_id,
                        UnappliedCause::Unknown,
                        EntryError::NotEnrolled.to_string(),
                    );
                }
            }
        }
        // An entry that was sent before its ID was verified is reported once, by the plan.
        let given_ids = plan
            .corrected_ids
            .iter()
            .map(|corrected| corrected.given.as_str());
        let unknown_ids = plan
            .not_applied
            .iter()
            .filter(|unapplied| unapplied.cause == UnappliedCause::Unknown)
            .map(|unapplied| unapplied.id.as_str());
        let replaced_ids: HashSet<_> = given_ids.chain(unknown_ids.clone()).collect();
        let mut report = ChangeReport {
            unknown_ids: unknown_ids.filter_map(|id| id.parse().ok()).collect(),
            decisions: self
                .decisions
                .iter()
                .zip(&self.states)
                .map(|(signed, state)| state.create_report(signed))
                .collect(),
            ..ChangeReport::default()
        };
        for (entry, result) in self.list_entries() {
            let is_blocked_later = plan.options.block_unknown_ids
                && entry.action == RobotAction::Revoke
                && result == not_enrolled;
            if !replaced_ids.contains(entry.robot_id.as_str()) && !is_blocked_later {
                report.add_entry(entry, result, effective_at);
            }
        }
        (report.not_applied, report.corrected_ids) = (plan.not_applied, plan.corrected_ids);
        report.update_state(
            self.states
                .iter()
                .all(|state| matches!(state.result, AttemptResult::Refused)),
        );
        report
    }
}

impl DecisionAttempts {
    fn is_pending(&self) -> bool {
        matches!(self.result, AttemptResult::NotSent | AttemptResult::Unknown)
    }

    fn add_result(&mut self, mut result: Result<Acknowledgement, ClientError>) {
        if matches!(self.result, AttemptResult::Unknown) {
            result = result.map_err(ClientError::assume_earlier_send);
        }
        self.error = result.as_ref().err().map(ClientError::to_string);
        self.result = match result {
            Ok(Acknowledgement { record, .. }) => AttemptResult::Acknowledged {
                sequence: record.sequence,
                outcomes: record.outcomes,
            },
            Err(ClientError::OutcomeUnknown { .. }) => AttemptResult::Unknown,
            Err(ClientError::NotSent { .. } | ClientError::NotSubmitted) => return,
            Err(_) => AttemptResult::Refused,
        };
    }

    fn get_entry_result(&self, index: usize) -> EntryResult {
        match &self.result {
            AttemptResult::NotSent => EntryResult::NotSent,
            AttemptResult::Unknown => EntryResult::Unknown,
            AttemptResult::Refused => EntryResult::Rejected {
                error: self.error.clone().unwrap_or_default(),
            },
            AttemptResult::Acknowledged { outcomes, .. } => outcomes
                .get(index)
                .map_or(EntryResult::Unknown, EntryResult::from),
        }
    }

    fn create_report(&self, signed: &SignedDecision) -> DecisionReport {
        DecisionReport {
            digest: signed.compute_digest(),
            sequence: match self.result {
                AttemptResult::Acknowledged { sequence, .. } => Some(sequence),
                _ => None,
            },
            error: self.error.clone(),
            pending_file: self
                .pending_file
                .as_ref()
                .map(|path| path.display().to_string()),
            storage_error: self.storage_error.clone(),
        }
    }
}

fn only_removes_trust(signed: &SignedDecision) -> bool {
    let entries = signed.decision.command.get_robot_changes();
    !entries.is_empty()
        && entries
            .iter()
            .all(|entry| entry.action.only_removes_trust())
}
