//! What a plan, a report or an error says about single IDs and revocations.

use std::fmt;

use qlease_core::RobotId;
use qlease_registry::DecisionDigest;
use serde::{Deserialize, Serialize};

/// An ID to which the change does not apply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnappliedId {
    /// The ID, or the text that was given as one.
    pub id: String,
    /// The kind of cause.
    pub cause: UnappliedCause,
    /// The cause in words.
    pub message: String,
    /// The enrolled IDs that are closest to an unknown or invalid one, closest first.
    pub suggestions: Vec<RobotId>,
}

/// Why a change does not apply to an ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnappliedCause {
    /// The text is not a robot ID.
    Invalid,
    /// No robot is enrolled with the ID.
    Unknown,
    /// Another condition of the selector excludes the robot.
    Excluded,
    /// Another revocation keeps the robot revoked.
    OtherRevocation,
    /// The cluster would reject the entry.
    Ineligible,
    /// The entry was applied, and a later decision has reversed it.
    Undone,
}

/// An ID that matches exactly one robot except for letter case or a final full stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CorrectedId {
    /// The operator's spelling.
    pub given: String,
    /// The selected robot.
    pub id: RobotId,
}

impl fmt::Display for UnappliedId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.id, self.message)?;
        if !self.suggestions.is_empty() {
            let suggestions: Vec<_> = self.suggestions.iter().map(RobotId::as_str).collect();
            write!(formatter, "; closest matches: {}", suggestions.join(", "))?;
        }
        Ok(())
    }
}

impl fmt::Display for CorrectedId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} selects {}", self.given, self.id)
    }
}

/// A decision that revoked selected robots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RevocationSummary {
    /// The decision's digest.
    pub digest: DecisionDigest,
    /// Its audit log sequence.
    pub sequence: u64,
    /// The log's time at the decision, in RFC 3339 form.
    pub created_at: String,
    /// The author's clock reading, which the decisions of one change share.
    #[serde(skip)]
    pub signed_at: qlease_core::WallTime,
    /// The author's name.
    pub author: String,
    /// Who was signed in, if the author is a shared console.
    pub person: Option<String>,
    /// The author's reason.
    pub reason: String,
    /// The number of selected robots that it covers.
    pub robot_count: usize,
}

impl RevocationSummary {
    pub(crate) fn format_author(&self) -> String {
        match &self.person {
            Some(person) => format!("{person} through {}", self.author),
            None => self.author.clone(),
        }
    }
}

impl fmt::Display for RevocationSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            digest,
            created_at,
            reason,
            robot_count,
            ..
        } = self;
        let author = self.format_author();
        write!(
            formatter,
            "{digest} by {author} at {created_at}, reason {reason:?}, robot count {robot_count}"
        )
    }
}

/// A robot from which a revocation is lifted, while others keep it revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StillRevokedRobot {
    /// The robot.
    pub id: RobotId,
    /// Names the revocations that remain.
    pub message: String,
}
