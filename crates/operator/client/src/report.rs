//! The result of a bulk change and of each of its entries.

use std::collections::HashSet;
use std::fmt;

use qlease_config::CellName;
use qlease_core::RobotId;
use qlease_registry::{DecisionDigest, Outcome, RobotAction, RobotChange};
use serde::Serialize;

use crate::{CorrectedId, StillRevokedRobot, UnappliedId};

/// The result of a bulk change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ChangeReport {
    /// The result as a whole.
    pub state: ChangeState,
    /// The number of acknowledged entries (R3).
    pub applied_count: usize,
    /// The number of entries that changed nothing.
    pub rejected_count: usize,
    /// The number of entries whose outcome is unknown.
    pub unknown_count: usize,
    /// The number of entries that reached no replica.
    pub not_sent_count: usize,
    /// The number of revoked robots that acknowledged entries made active.
    pub reinstated_count: usize,
    /// The robots from which acknowledged entries lifted a revocation, and which others keep revoked.
    pub still_revoked: Vec<StillRevokedRobot>,
    /// The time after which no honest robot grants the trust that the acknowledged entries removed
    /// (P3), if their actions can remove any.
    pub effective_at: Option<String>,
    /// The selected IDs for which the change has no entry, or none that does what was asked.
    pub not_applied: Vec<UnappliedId>,
    /// The robots that had the requested zones, site or labels when their entry was applied.
    pub unchanged_ids: Vec<RobotId>,
    /// The IDs that selected a robot with another spelling.
    pub corrected_ids: Vec<CorrectedId>,
    /// The IDs of `not_applied` with which no robot is enrolled.
    pub unknown_ids: Vec<RobotId>,
    /// Describes the entries whose trust a resent removal reversed, and which may be newer than it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reversed_entries: Vec<String>,
    /// The selected cells that have not acknowledged the change.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub missing_cells: Vec<MissingCell>,
    /// The decisions that held the entries.
    pub decisions: Vec<DecisionReport>,
    /// The entries in order.
    pub entries: Vec<EntryReport>,
}

/// The result of a change as a whole. Only `Acknowledged` is success.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeState {
    /// A quorum signed that the change was applied to every selected ID (R3).
    Acknowledged,
    /// The change was not applied to at least one ID. It was applied to the others.
    Rejected,
    /// Every decision was refused, and none can commit.
    Refused,
    /// At least one decision reached no replica, and the results of the others are final.
    #[default]
    NotSent,
    /// At least one decision may have been applied, or may be applied later (R3).
    OutcomeUnknown,
    /// A removal is not applied to the robots that have gained trust since it was signed.
    NeedsConfirmation,
    /// A removal is no longer sent, because its saved decision was deleted. A replica that holds the
    /// decision can still commit it.
    Discarded,
    /// A saved removal was not sent, because it was signed for another cluster ID.
    OtherCluster,
    /// The change was applied earlier, but whether it is still in force cannot be read.
    Unverifiable,
    /// A cell did not answer the preview, so nothing is signed for it. The others' results are final.
    Incomplete,
}

impl ChangeState {
    /// Returns whether submitting the change again can change the state.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::NotSent | Self::OutcomeUnknown)
    }

    /// Returns whether nothing is left to send, even after an operator's confirmation.
    pub fn is_final(self) -> bool {
        match self {
            Self::Acknowledged
            | Self::Rejected
            | Self::Refused
            | Self::Discarded
            | Self::Unverifiable
            | Self::Incomplete => true,
            Self::NotSent | Self::OutcomeUnknown | Self::NeedsConfirmation | Self::OtherCluster => {
                false
            }
        }
    }
}

/// The result of one decision of a bulk change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionReport {
    /// The cell, if the configuration names cells.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell: Option<CellName>,
    /// The digest by which its status can be queried.
    pub digest: DecisionDigest,
    /// Its audit log sequence, if it was acknowledged.
    pub sequence: Option<u64>,
    /// Why it was not acknowledged.
    pub error: Option<String>,
    /// The file from which it can be sent again, until its result is final.
    pub pending_file: Option<String>,
    /// Why that file could not be written.
    pub storage_error: Option<String>,
}

/// The result of one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EntryReport {
    /// The cell, if the configuration names cells.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell: Option<CellName>,
    /// The robot.
    pub id: RobotId,
    /// The name of the action.
    pub action: &'static str,
    /// The outcome.
    #[serde(flatten)]
    pub result: EntryResult,
}

/// The outcome of one entry as the client knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum EntryResult {
    /// The entry took effect.
    Applied {
        /// The new version.
        version: u64,
    },
    /// The entry changed nothing.
    Rejected {
        /// The cause.
        error: String,
    },
    /// The entry may have taken effect, or may do so later (R3).
    Unknown,
    /// The entry reached no replica.
    NotSent,
}

impl From<&Outcome> for EntryResult {
    fn from(outcome: &Outcome) -> Self {
        match *outcome {
            Outcome::Applied { version, .. } => Self::Applied { version },
            Outcome::Rejected(error) => Self::Rejected {
                error: error.to_string(),
            },
        }
    }
}

impl fmt::Display for EntryResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Applied { .. } => formatter.write_str("applied"),
            Self::Rejected { error } => write!(formatter, "rejected: {error}"),
            Self::Unknown => formatter.write_str("unknown"),
            Self::NotSent => formatter.write_str("not sent"),
        }
    }
}

/// A selected cell that has not acknowledged a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MissingCell {
    /// The cell.
    pub cell: CellName,
    /// The cause.
    pub error: String,
    /// Whether the change is saved for the cell. Otherwise it must be made again.
    pub is_saved: bool,
    /// Whether the cell answered, and refused the key.
    pub is_refused: bool,
}

impl ChangeReport {
    /// Updates the report of an acknowledged change with the entries that are no longer in force.
    pub fn add_undone_ids(&mut self, undone_ids: Vec<UnappliedId>) {
        let ids: HashSet<_> = undone_ids.iter().map(|undone| undone.id.as_str()).collect();
        self.entries
            .retain(|entry| !ids.contains(entry.id.as_str()));
        self.applied_count = self.entries.len();
        self.effective_at.take_if(|_| self.entries.is_empty());
        self.not_applied.extend(undone_ids);
        self.update_state(false);
    }

    /// Records the `error` that ended an attempt before it had sent every decision and checked every result.
    pub(crate) fn set_attempt_error(&mut self, error: &crate::ClientError) {
        let mut message = error.to_string();
        if !self.state.is_pending() {
            message =
                format!("the decision is committed, but its robots' state is unknown: {error}");
            self.state = match error.lacks_quorum() {
                true => ChangeState::OutcomeUnknown,
                false => ChangeState::Unverifiable,
            };
        }
        (self.effective_at, self.decisions[0].error) = (None, Some(message));
    }

    pub(crate) fn add_entry(
        &mut self,
        change: &RobotChange,
        result: EntryResult,
        effective_at: &str,
    ) {
        match result {
            EntryResult::Applied { .. } => self.applied_count += 1,
            EntryResult::Rejected { .. } => self.rejected_count += 1,
            EntryResult::Unknown => self.unknown_count += 1,
            EntryResult::NotSent => self.not_sent_count += 1,
        }
        let is_applied = matches!(result, EntryResult::Applied { .. });
        if is_applied && matches!(change.action, RobotAction::Reinstate { .. }) {
            self.reinstated_count += 1;
        }
        if is_applied && change.action.can_remove_trust() {
            self.effective_at.get_or_insert_with(|| effective_at.into());
        }
        self.entries.push(EntryReport {
            cell: None,
            id: change.robot_id.clone(),
            action: change.action.get_name(),
            result,
        });
    }

    /// Keeps those of `planned_robots` whose entries were all applied. Call it after `add_entry`.
    pub(crate) fn set_still_revoked(&mut self, mut planned_robots: Vec<StillRevokedRobot>) {
        let unapplied_ids: HashSet<_> = self
            .entries
            .iter()
            .filter(|entry| !matches!(entry.result, EntryResult::Applied { .. }))
            .map(|entry| &entry.id)
            .collect();
        planned_robots.retain(|robot| !unapplied_ids.contains(&robot.id));
        self.still_revoked = planned_robots;
    }

    /// `is_refused` says that no decision has another result than a refusal.
    pub(crate) fn update_state(&mut self, is_refused: bool) {
        self.state = if self.unknown_count > 0 {
            ChangeState::OutcomeUnknown
        } else if self.not_sent_count > 0 {
            ChangeState::NotSent
        } else if self.rejected_count > 0 && is_refused {
            ChangeState::Refused
        } else if self.rejected_count > 0 || !self.not_applied.is_empty() {
            ChangeState::Rejected
        } else {
            ChangeState::Acknowledged
        };
    }
}
