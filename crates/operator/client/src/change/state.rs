//! What is known about the decisions of one change, and the report that follows from it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;

use qlease_core::RobotId;
use qlease_registry::{
    Acknowledgement, DecisionDigest, EntryError, Outcome, RobotAction, RobotChange, SignedDecision,
};

use super::file::{Intent, SavedChange};
use crate::in_force::AppliedEntry;
use crate::pending::is_deleted;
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
    /// The file of the saved decisions. It may have been deleted since.
    pub(super) file: Option<PathBuf>,
    /// Why there is no `file`.
    pub(super) storage_error: Option<String>,
    /// The saved changes that existed at the signature.
    pub(super) earlier_files: Vec<PathBuf>,
    /// Whether this process or another may have made an attempt.
    pub(super) is_repeated: bool,
    /// The sequence of the trust that each robot has gained since the signature, unless the operator
    /// has confirmed its removal. A later, stale read must not overrule it.
    pub(super) added_trust: BTreeMap<RobotId, u64>,
    /// Describes `added_trust`. A console asks for it repeatedly, and it takes reads of the log.
    pub(super) held_description: Option<String>,
    /// The operator wants the change despite the trust that was added up to this sequence.
    pub(super) confirmed_sequence: u64,
    /// See [`ChangeReport::reversed_entries`].
    pub(super) reversed_entries: Vec<String>,
    /// Whether the files stay after a final result other than success.
    pub(super) keeps_failure: bool,
    /// Whether the IDs that this cell lacks may be robots of one that has not answered.
    pub(crate) awaits_other_cell: bool,
    /// The robots that had moved, and that other decisions revoke in their new cell.
    pub(super) handed_over_ids: HashSet<RobotId>,
    /// The applied entries that are no longer in force.
    pub(super) undone_ids: Vec<UnappliedId>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct DecisionAttempts {
    pub(super) result: AttemptResult,
    /// The error of the last attempt.
    pub(super) error: Option<String>,
    /// Whether it only removes trust, so that it is sent only while the change's file exists.
    pub(super) is_saved: bool,
    /// Whether it waits for a confirmation.
    pub(super) is_held: bool,
    /// Whether it was signed after an attempt, and repeats or corrects entries of an earlier decision.
    pub(super) is_follow_up: bool,
    /// Whether a follow-up has the entries that its guard rejected.
    pub(super) has_follow_up: bool,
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
    /// It is committed, and only archives have its outcomes.
    Pruned,
    Acknowledged {
        sequence: u64,
        outcomes: Vec<Outcome>,
    },
}

impl SignedChange {
    /// Makes the first attempt behave as a resend. Fails if the change has no file.
    pub(crate) fn into_saved(self) -> Result<Self, String> {
        match self.storage_error {
            Some(error) => Err(error),
            None => Ok(Self {
                is_repeated: true,
                ..self
            }),
        }
    }

    /// Computes the digest of each decision.
    pub fn compute_digests(&self) -> Vec<DecisionDigest> {
        Vec::from_iter(self.decisions.iter().map(SignedDecision::compute_digest))
    }

    /// Lets [`crate::Client::submit_change`] send the change despite the added trust that its last report named.
    pub fn confirm_resend(&mut self) {
        let sequences = std::mem::take(&mut self.added_trust).into_values();
        self.confirmed_sequence = sequences.fold(self.confirmed_sequence, u64::max);
    }

    /// Makes [`crate::Client::submit_change`] leave the files of a change that is not applied in full, because
    /// no operator may see its report. Call [`crate::Client::discard_change`] once one has.
    pub fn keep_failure(&mut self) {
        self.keeps_failure = true;
    }

    pub(super) fn create_intent(&self) -> Intent {
        Intent {
            block_unknown_ids: self.plan.options.block_unknown_ids,
            not_applied: self.plan.not_applied.clone(),
            baseline: self.plan.baseline.clone(),
            is_verified: self.plan.is_verified,
            other_cell_ids: self.plan.other_cell_ids.clone(),
            unverified_clusters: self.plan.unverified_clusters.clone(),
        }
    }

    pub(super) fn from_file(path: PathBuf, SavedChange { decisions, intent }: SavedChange) -> Self {
        let mut plan = ChangePlan {
            not_applied: intent.not_applied,
            baseline: intent.baseline,
            is_verified: intent.is_verified,
            other_cell_ids: intent.other_cell_ids,
            unverified_clusters: intent.unverified_clusters,
            ..ChangePlan::default()
        };
        plan.options.block_unknown_ids = intent.block_unknown_ids;
        // The process that wrote the file may have sent the decisions.
        let state = DecisionAttempts {
            result: AttemptResult::Unknown,
            is_saved: true,
            ..DecisionAttempts::default()
        };
        Self {
            states: vec![state; decisions.len()],
            decisions,
            plan,
            file: Some(path),
            is_repeated: true,
            ..Self::default()
        }
    }

    /// Adds decisions that need no file, because whoever resends the saved ones derives them again.
    pub(super) fn add_follow_ups(&mut self, decisions: Vec<SignedDecision>) {
        let state = DecisionAttempts {
            result: if self.is_repeated {
                AttemptResult::Unknown
            } else {
                AttemptResult::NotSent
            },
            is_saved: true,
            is_follow_up: true,
            ..DecisionAttempts::default()
        };
        self.decisions.extend(decisions);
        self.states.resize(self.decisions.len(), state);
    }

    /// Lists the robots whose revocation this cell has rejected because of a move between cells.
    pub(crate) fn list_moved_ids(&self) -> Vec<&RobotId> {
        let entries = self.list_entries().filter(|(entry, result)| {
            entry.action.is_revocation()
                && is_moved(result)
                && !self.handed_over_ids.contains(&entry.robot_id)
        });
        entries.map(|(entry, _)| &entry.robot_id).collect()
    }

    /// Leaves the robots of [`Self::list_moved_ids`] out of `report` and of all later ones.
    pub(crate) fn hand_over_moved_robots(&mut self, report: &mut ChangeReport) {
        let ids = Vec::from_iter(self.list_moved_ids().into_iter().cloned());
        let is_handed_over =
            |entry: &mut crate::EntryReport| is_moved(&entry.result) && ids.contains(&entry.id);
        report.rejected_count -= report.entries.extract_if(.., is_handed_over).count();
        if report.state == ChangeState::Rejected {
            report.update_state(false);
        }
        self.handed_over_ids.extend(ids);
    }

    /// Returns whether other cells have all its robots, so that it only covers a duplicate.
    pub(super) fn has_only_other_cell_ids(&self) -> bool {
        let ids = &self.plan.other_cell_ids;
        !ids.is_empty() && (self.list_entries()).all(|(entry, _)| ids.contains(&entry.robot_id))
    }

    pub(super) fn is_file_deleted(&self) -> bool {
        self.file.as_deref().is_some_and(is_deleted)
    }

    pub(super) fn has_pending_decision(&self) -> bool {
        self.states.iter().any(DecisionAttempts::is_pending)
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

    /// Finds the error with which the key's hourly limit has refused an entry.
    pub(super) fn find_limit_refusal(&self) -> Option<EntryError> {
        let mut outcomes = self.states.iter().flat_map(|state| match &state.result {
            AttemptResult::Acknowledged { outcomes, .. } => &outcomes[..],
            _ => &[],
        });
        outcomes.find_map(|outcome| match *outcome {
            Outcome::Rejected(
                error @ (EntryError::HourlyLimit { .. } | EntryError::NeedsUnlimitedKey),
            ) => Some(error),
            _ => None,
        })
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
            let has_same_reason = self.decisions[0].decision.reason == earlier.decision.reason;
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
                Some(action) if action.is_revocation() && !has_same_reason => false,
                action => action == Some(&&entry.action),
            })
        }
    }

    pub(super) fn create_report(&self, effective_at: &str) -> ChangeReport {
        let mut plan = self.plan.clone();
        let not_enrolled = EntryResult::from(&Outcome::Rejected(EntryError::NotEnrolled));
        if !plan.is_verified && !self.awaits_other_cell {
            for (entry, result) in self.list_entries() {
                if result == not_enrolled && !plan.other_cell_ids.contains(&entry.robot_id) {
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
                .map(|(signed, state)| self.create_decision_report(signed, state))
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
        let trust_added = EntryResult::from(&Outcome::Rejected(EntryError::TrustAdded));
        for (index, (entry, result)) in self.list_entries().enumerate() {
            let is_corrected_later = (entry.action == RobotAction::Revoke
                && result == not_enrolled
                || result == trust_added)
                && index < last_indexes[&entry.robot_id];
            // Nothing replaces an entry that is pending, or was rejected for another cause.
            let is_replaced = replaced_ids.contains(entry.robot_id.as_str())
                && (result == not_enrolled || matches!(result, EntryResult::Applied { .. }));
            let is_named_by_plan = ineligible_ids.contains(entry.robot_id.as_str())
                && matches!(result, EntryResult::Rejected { .. });
            let is_of_other_cell = result == not_enrolled
                && plan.other_cell_ids.contains(&entry.robot_id)
                || self.handed_over_ids.contains(&entry.robot_id) && is_moved(&result);
            if !is_replaced && !is_corrected_later && !is_named_by_plan && !is_of_other_cell {
                let is_open = self.awaits_other_cell && result == not_enrolled;
                let result = if is_open {
                    EntryResult::Unknown
                } else {
                    result
                };
                report.add_entry(entry, result, effective_at);
            }
        }
        (report.not_applied, report.corrected_ids) = (plan.not_applied, plan.corrected_ids);
        report.not_applied.extend_from_slice(&self.undone_ids);
        // The preview describes a robot only if no other entry was applied to it in between.
        if !plan.unchanged_ids.is_empty() {
            let entries = self.list_applied_entries().into_iter();
            let undisturbed = entries.filter(|entry| entry.follows_baseline(&plan.baseline));
            let undisturbed_ids =
                HashSet::<_>::from_iter(undisturbed.map(|entry| &entry.change.robot_id));
            plan.unchanged_ids.retain(|id| undisturbed_ids.contains(id));
        }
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
        let is_pruned = |state: &DecisionAttempts| matches!(state.result, AttemptResult::Pruned);
        if !self.has_pending_decision() && self.states.iter().any(is_pruned) {
            report.state = ChangeState::Unverifiable;
        }
        if !self.has_pending_decision() && self.states.iter().any(|state| state.is_discarded) {
            report.state = ChangeState::Discarded;
        }
        report
    }

    fn create_decision_report(
        &self,
        signed: &SignedDecision,
        state: &DecisionAttempts,
    ) -> DecisionReport {
        let file = self
            .file
            .as_ref()
            .filter(|path| state.is_saved && !is_deleted(path));
        DecisionReport {
            cell: None,
            digest: signed.compute_digest(),
            sequence: match state.result {
                AttemptResult::Acknowledged { sequence, .. } => Some(sequence),
                _ => None,
            },
            error: state.error.clone(),
            pending_file: file.map(|path| path.display().to_string()),
            storage_error: self.storage_error.clone().filter(|_| state.is_saved),
        }
    }
}

fn is_moved(result: &EntryResult) -> bool {
    let has_error = |error| *result == EntryResult::from(&Outcome::Rejected(error));
    matches!(result, EntryResult::Rejected { .. })
        && [EntryError::Departed, EntryError::Incoming]
            .into_iter()
            .any(has_error)
}

impl DecisionAttempts {
    pub(super) fn is_pending(&self) -> bool {
        !self.is_discarded && matches!(self.result, AttemptResult::NotSent | AttemptResult::Unknown)
    }

    pub(super) fn add_result(
        &mut self,
        digest: DecisionDigest,
        mut result: Result<Acknowledgement, ClientError>,
    ) {
        if matches!(self.result, AttemptResult::Unknown) {
            result = result.map_err(|error| error.assume_earlier_send(digest));
        }
        self.error = result.as_ref().err().map(ClientError::to_string);
        self.result = match result {
            Ok(Acknowledgement { record, .. }) => AttemptResult::Acknowledged {
                sequence: record.sequence,
                outcomes: record.outcomes,
            },
            Err(ClientError::OutcomeUnknown { .. } | ClientError::OutcomeUnreadable { .. }) => {
                AttemptResult::Unknown
            }
            Err(ClientError::NotSent { .. } | ClientError::NotSubmitted) => return,
            Err(ClientError::DecisionPruned { .. }) => AttemptResult::Pruned,
            Err(_) => AttemptResult::Refused,
        };
    }

    fn get_entry_result(&self, index: usize) -> EntryResult {
        match &self.result {
            AttemptResult::NotSent => EntryResult::NotSent,
            AttemptResult::Unknown | AttemptResult::Pruned => EntryResult::Unknown,
            AttemptResult::Refused => EntryResult::Rejected {
                error: self.error.clone().unwrap_or_default(),
            },
            AttemptResult::Acknowledged { outcomes, .. } => outcomes
                .get(index)
                .map_or(EntryResult::Unknown, EntryResult::from),
        }
    }
}
