//! Submits robot changes and reports the result of each.

use std::fmt;

use qlease_core::RobotId;
use qlease_registry::{Acknowledgement, DecisionDigest, Outcome, RobotChange, SignedDecision};
use serde::Serialize;

use crate::{Client, ClientError, Progress, format_time};

/// The result of a bulk change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ChangeReport {
    /// The number of acknowledged entries (R3).
    pub applied_count: usize,
    /// The number of entries that changed nothing.
    pub rejected_count: usize,
    /// The number of entries whose outcome is unknown.
    pub unknown_count: usize,
    /// The time after which no honest robot grants the trust that the acknowledged entries removed
    /// (P3), if their actions can remove any.
    pub effective_at: Option<String>,
    /// The IDs that were unknown until this change removed trust from them. They may be misspelt.
    pub unknown_ids: Vec<RobotId>,
    /// The decisions that held the entries.
    pub decisions: Vec<DecisionReport>,
    /// The entries in order.
    pub entries: Vec<EntryReport>,
}

/// The result of one decision of a bulk change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionReport {
    /// The digest by which its status can be queried.
    pub digest: DecisionDigest,
    /// Its audit log sequence, if it was acknowledged.
    pub sequence: Option<u64>,
    /// Why it was not acknowledged.
    pub error: Option<String>,
}

/// The result of one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EntryReport {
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
        }
    }
}

impl Client {
    /// Signs and submits `changes` in batches, and calls `on_progress` for each step of each batch.
    pub async fn apply_changes(
        &self,
        changes: Vec<RobotChange>,
        reason: &str,
        on_progress: impl Fn(&SignedDecision, Progress) + Sync,
    ) -> ChangeReport {
        let decisions = self.sign_robot_changes(changes, reason);
        let results = self
            .submit_decisions(&decisions, |index, progress| {
                on_progress(&decisions[index], progress)
            })
            .await;
        let effective_at =
            qlease_clock::read_wall_time() + self.get_trust_bundle().timing.revocation_bound();
        let mut report = ChangeReport::default();
        for (signed, result) in decisions.iter().zip(&results) {
            report.decisions.push(DecisionReport {
                digest: signed.compute_digest(),
                sequence: result
                    .as_ref()
                    .ok()
                    .map(|acknowledgement| acknowledgement.record.sequence),
                error: result.as_ref().err().map(ClientError::to_string),
            });
            for (index, change) in signed
                .decision
                .command
                .get_robot_changes()
                .iter()
                .enumerate()
            {
                let result = get_entry_result(result, index);
                if matches!(result, EntryResult::Applied { .. }) && change.action.can_remove_trust()
                {
                    report
                        .effective_at
                        .get_or_insert_with(|| format_time(effective_at));
                }
                report.add_entry(change, result);
            }
        }
        report
    }
}

impl ChangeReport {
    fn add_entry(&mut self, change: &RobotChange, result: EntryResult) {
        match result {
            EntryResult::Applied { .. } => self.applied_count += 1,
            EntryResult::Rejected { .. } => self.rejected_count += 1,
            EntryResult::Unknown => self.unknown_count += 1,
        }
        if result == (EntryResult::Applied { version: 1 }) && change.action.only_removes_trust() {
            self.unknown_ids.push(change.robot_id.clone());
        }
        self.entries.push(EntryReport {
            id: change.robot_id.clone(),
            action: change.action.get_name(),
            result,
        });
    }
}

fn get_entry_result(result: &Result<Acknowledgement, ClientError>, index: usize) -> EntryResult {
    match result {
        Ok(acknowledgement) => acknowledgement
            .record
            .outcomes
            .get(index)
            .map_or(EntryResult::Unknown, EntryResult::from),
        Err(ClientError::OutcomeUnknown { .. }) => EntryResult::Unknown,
        Err(error) => EntryResult::Rejected {
            error: error.to_string(),
        },
    }
}
