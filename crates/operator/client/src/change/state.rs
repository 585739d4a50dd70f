//! What is known about the decisions of one change, and the report that follows from it.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use qlease_registry::{
    Acknowledgement, DecisionDigest, EntryError, Outcome, RobotAction, RobotChange, SignedDecision,
};

use super::{AppliedEntry, Baseline};
use crate::pending::{ChangeContext, is_deleted};
use crate::{
    ChangePlan, ChangeReport, ChangeState, ClientError, DecisionReport, EntryResult,
    UnappliedCause, UnappliedId,
};

/// The signed decisions of one change, with what is known about each.
#[derive(Clone, Debug, Default)]
pub struct SignedChange {
    /// The decisions.
    pub decisions: Vec<SignedDecision>,
    /// The state of each decision.
    pub(super) states: Vec<DecisionAttempts>,
    /// The plan without its robots and entries.
    pub(super) plan: ChangePlan,
    /// What the operator had seen of the cluster's state.
    pub(super) baseline: Baseline,
    /// Whether this process or another may have made an attempt.
    pub(super) is_repeated: bool,
    /// Whether the operator wants the change although trust was added since it was signed.
    pub(super) is_confirmed: bool,
    /// The trust that an attempt has found to be added. A later, stale read must not overrule it.
    pub(super) added_trust: Option<String>,
    /// See [`ChangeReport::reversed_entries`].
    pub(super) reversed_entries: Vec<String>,
    /// Whether the files stay after a final result other than success.
    pub(super) keeps_failure: bool,
    /// The applied entries that are no longer in force.
    pub(super) undone_ids: Vec<UnappliedId>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct DecisionAttempts {
    pub(super) result: AttemptResult,
    /// The error of the last attempt.
    pub(super) error: Option<String>,
    pub(super) pending_file: Option<PathBuf>,
    /// The former `pending_file`, once its deletion is known.
    pub(super) deleted_file: Option<PathBuf>,
    pub(super) storage_error: Option<String>,
    /// Whether its file was deleted before it was committed.
    pub(super) is_discarded: bool,
}

/// The combined result of all attempts.
#[derive(Clone, Debug, Default)]
pub(super) enum AttemptResult {
    #[default]
    NotSent,
    Unknown,
    Refused,
    Acknowledged {
        sequence: u64,
        outcomes: Vec<Outcome>,
    },
}

impl SignedChange {
    /// Computes the digest of each decision.
    pub fn compute_digests(&self) -> Vec<DecisionDigest> {
        Vec::from_iter(self.decisions.iter().map(SignedDecision::compute_digest))
    }

    /// Lets [`Client::submit_change`] send the change although trust was added since it was signed.
    pub fn confirm_resend(&mut self) {
        self.is_confirmed = true;
    }

    /// Makes [`Client::submit_change`] leave the files of a change that is not applied in full, because
    /// no operator may see its report. Call [`Client::discard_change`] once one has.
    pub fn keep_failure(&mut self) {
        self.keeps_failure = true;
    }

    pub(super) fn create_context(&self) -> ChangeContext {
        ChangeContext {
            block_unknown_ids: self.plan.options.block_unknown_ids,
            not_applied: self.plan.not_applied.clone(),
            baseline: self.baseline.clone(),
        }
    }

    pub(super) fn from_pending_files(
        files: &[(SignedDecision, PathBuf)],
        context: ChangeContext,
    ) -> Self {
        let mut change = Self {
            is_repeated: true,
            baseline: context.baseline,
            ..Self::default()
        };
        change.plan.options.block_unknown_ids = context.block_unknown_ids;
        change.plan.not_applied = context.not_applied;
        for (signed, path) in files {
            change.decisions.push(signed.clone());
            // The process that wrote the file may have sent the decision.
            change.states.push(DecisionAttempts {
                result: AttemptResult::Unknown,
                pending_file: Some(path.clone()),
                ..DecisionAttempts::default()
            });
        }
        let is_verified = change
            .list_entries()
            .any(|(entry, _)| entry.action != RobotAction::Revoke);
        change.plan.is_verified = is_verified;
        change
    }

    pub(super) fn has_pending_decision(&self) -> bool {
        self.states.iter().any(DecisionAttempts::is_pending)
    }

    /// Returns the file whose deletion stops the corrections. It is deleted only if all files are.
    pub(super) fn find_correction_file(&self) -> Option<PathBuf> {
        (self.states.iter())
            .filter_map(|state| state.pending_file.as_ref().or(state.deleted_file.as_ref()))
            .min_by_key(|path| is_deleted(path))
            .cloned()
    }

    pub(super) fn list_applied_entries(&self) -> Vec<AppliedEntry<'_>> {
        let mut entries = Vec::new();
        for (signed, state) in self.decisions.iter().zip(&self.states) {
            if let AttemptResult::Acknowledged { sequence, outcomes } = &state.result {
                entries.extend(AppliedEntry::list_from_decision(
                    signed, *sequence, outcomes,
                ));
            }
        }
        entries
    }

    pub(super) fn list_entries(&self) -> impl Iterator<Item = (&RobotChange, EntryResult)> {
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

    /// Creates the test of whether an earlier decision would add nothing to this change. Its second
    /// argument says whether that decision's change blocks unknown IDs.
    ///
    /// A revocation with another reason does add something: it outlasts the lifting of this one.
    pub(super) fn create_superseded_predicate(&self) -> impl Fn(&SignedDecision, bool) -> bool {
        let applied_entries = self
            .list_entries()
            .filter(|(_, result)| matches!(result, EntryResult::Applied { .. }));
        let mut actions: HashMap<_, _> = applied_entries
            .map(|(entry, _)| (entry.robot_id.as_str(), &entry.action))
            .collect();
        for undone in &self.undone_ids {
            actions.remove(undone.id.as_str());
        }
        for corrected in &self.plan.corrected_ids {
            if let Some(&action) = actions.get(corrected.id.as_str()) {
                actions.insert(&corrected.given, action);
            }
        }
        let unknown_ids: HashSet<_> = self
            .plan
            .not_applied
            .iter()
            .filter(|unapplied| unapplied.cause == UnappliedCause::Unknown)
            .map(|unapplied| unapplied.id.as_str())
            .collect();
        let is_revocation = self
            .list_entries()
            .any(|(entry, _)| entry.action == RobotAction::Revoke);
        move |earlier, blocks_unknown_ids| {
            let own = self.decisions.first().map(|signed| &signed.decision);
            let Some(own) = own.filter(|own| own.created_at > earlier.decision.created_at) else {
                return false;
            };
            let has_same_reason = own.reason == earlier.decision.reason;
            let mut entries = earlier.decision.command.get_robot_changes().iter();
            entries.all(|entry| match actions.get(entry.robot_id.as_str()) {
                // The revocation of an unknown ID has no effect.
                _ if unknown_ids.contains(entry.robot_id.as_str()) => {
                    is_revocation
                        && has_same_reason
                        && !blocks_unknown_ids
                        && entry.action == RobotAction::Revoke
                }
                Some(RobotAction::Retire | RobotAction::RetireInactive { .. }) => true,
                Some(RobotAction::Revoke | RobotAction::Block) if !has_same_reason => false,
                action => action == Some(&&entry.action),
            })
        }
    }

    pub(super) fn create_report(&self, effective_at: &str) -> ChangeReport {
        let mut plan = self.plan.clone();
        let not_enrolled = EntryResult::from(&Outcome::Rejected(EntryError::NotEnrolled));
        if !plan.is_verified {
            for (entry, result) in self.list_entries() {
                if is_unknown_id(&result) {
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
        let undone_ids = self.undone_ids.iter().map(|undone| undone.id.as_str());
        let replaced_ids: HashSet<_> = given_ids
            .chain(unknown_ids.clone())
            .chain(undone_ids)
            .collect();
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
        let last_indexes: HashMap<_, _> = (self.list_entries().enumerate())
            .map(|(index, (entry, _))| (&entry.robot_id, index))
            .collect();
        let ineligible_ids: HashSet<_> = (plan.not_applied.iter())
            .filter(|unapplied| unapplied.cause == UnappliedCause::Ineligible)
            .map(|unapplied| unapplied.id.as_str())
            .collect();
        let mut undisturbed_ids = HashSet::new();
        for (index, (entry, result)) in self.list_entries().enumerate() {
            if let EntryResult::Applied { version } = result
                && self.baseline.is_next_version(&entry.robot_id, version)
            {
                undisturbed_ids.insert(&entry.robot_id);
            }
            let is_corrected_later = entry.action == RobotAction::Revoke
                && result == not_enrolled
                && index < last_indexes[&entry.robot_id];
            // Nothing replaces an entry that is pending, or was rejected for another cause.
            let is_replaced = replaced_ids.contains(entry.robot_id.as_str())
                && (result == not_enrolled || matches!(result, EntryResult::Applied { .. }));
            let is_named_by_plan = ineligible_ids.contains(entry.robot_id.as_str())
                && matches!(result, EntryResult::Rejected { .. });
            if !is_replaced && !is_corrected_later && !is_named_by_plan {
                report.add_entry(entry, result, effective_at);
            }
        }
        (report.not_applied, report.corrected_ids) = (plan.not_applied, plan.corrected_ids);
        report.not_applied.extend_from_slice(&self.undone_ids);
        // The preview describes a robot only if no other entry was applied to it in between.
        plan.unchanged_ids.retain(|id| undisturbed_ids.contains(id));
        report.unchanged_ids = plan.unchanged_ids;
        if report.applied_count > 0 {
            report.reversed_entries.clone_from(&self.reversed_entries);
        }
        report.set_still_revoked(plan.still_revoked);
        report.update_state(
            self.states
                .iter()
                .all(|state| matches!(state.result, AttemptResult::Refused)),
        );
        if !self.has_pending_decision() && self.states.iter().any(|state| state.is_discarded) {
            report.state = ChangeState::Discarded;
        }
        report
    }
}

impl DecisionAttempts {
    pub(super) fn is_pending(&self) -> bool {
        !self.is_discarded && matches!(self.result, AttemptResult::NotSent | AttemptResult::Unknown)
    }

    /// Records that `pending_file` is deleted, which discards the decision if `is_discarded`.
    pub(super) fn record_file_deletion(&mut self, is_discarded: bool) {
        if let Some(path) = self.pending_file.take() {
            self.deleted_file = Some(path);
            self.is_discarded |= is_discarded;
        }
    }

    pub(super) fn add_result(&mut self, mut result: Result<Acknowledgement, ClientError>) {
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
                .filter(|path| !is_deleted(path))
                .map(|path| path.display().to_string()),
            storage_error: self.storage_error.clone(),
        }
    }
}

/// Under rules version 1, the revocation of an unknown ID creates its first version.
pub(super) fn is_unknown_id(result: &EntryResult) -> bool {
    *result == EntryResult::from(&Outcome::Rejected(EntryError::NotEnrolled))
        || *result == (EntryResult::Applied { version: 1 })
}

pub(super) fn only_removes_trust(signed: &SignedDecision) -> bool {
    let entries = signed.decision.command.get_robot_changes();
    !entries.is_empty()
        && entries
            .iter()
            .all(|entry| entry.action.only_removes_trust())
}
