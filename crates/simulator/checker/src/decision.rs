//! What the operator client sent and received.

use borsh::{BorshDeserialize, BorshSerialize};

/// One entry of a submitted decision. A batch yields one record per entry, and a retry may yield
/// a second record with the same `decision_id`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DecisionRecord {
    /// Identifies the decision, such as the first 8 bytes of its digest.
    pub decision_id: u64,
    /// The target robot.
    pub robot: u32,
    /// The target's site as the client knew it at submission.
    pub site: u32,
    /// What the entry does.
    pub action: Action,
    /// The robot version that the entry requires (R5). `None` if it only removes trust.
    pub expected_version: Option<u64>,
    /// When the client first sent the decision.
    pub submitted_at_us: u64,
    /// What the client learned.
    pub outcome: Outcome,
}

/// The effect of a decision entry on its robot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Adds zones in [`DecisionRecord::site`].
    Admit {
        /// The added zones.
        zones: Vec<u16>,
    },
    /// Removes zones in [`DecisionRecord::site`].
    RemoveZones {
        /// The removed zones.
        zones: Vec<u16>,
    },
    /// Removes the grant until a reinstatement.
    Revoke,
    /// Lifts a revocation.
    Reinstate,
    /// Replaces the grant with one in another site.
    Move {
        /// The destination site.
        site: u32,
        /// The zones in the destination site.
        zones: Vec<u16>,
    },
    /// Removes the grant permanently.
    Retire,
}

/// The result of a decision entry, as the client saw it (R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// A quorum of matching receipts says that the entry was applied.
    Acknowledged {
        /// When the client held the quorum.
        at_us: u64,
        /// The robot's version after the entry.
        version: u64,
    },
    /// The entry was refused and can never apply.
    Rejected,
    /// The client timed out. The entry may have applied, or may still apply.
    Unknown,
}

/// A robot's record, read from the cluster after the last acknowledgement and the last fault.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalState {
    /// The robot.
    pub robot: u32,
    /// The robot's version; 0 if the cluster does not know it.
    pub version: u64,
    /// Whether the robot has a grant. `site` and `zones` are ignored otherwise.
    pub has_grant: bool,
    /// The site of the grant.
    pub site: u32,
    /// The zones of the grant.
    pub zones: Vec<u16>,
}
