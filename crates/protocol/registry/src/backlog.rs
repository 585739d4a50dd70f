//! The size of uncommitted decisions, which both clients and replicas limit.

use crate::SignedDecision;

/// The cost in bytes of one robot change, in memory and when applied. Its encoding can take 5.
pub const ROBOT_CHANGE_SIZE: usize = 96;

/// The most bytes that a client leaves uncommitted on one connection: about 9,500 single revocations.
pub const BACKLOG_SIZE_MAX: usize = 24 << 20;

impl SignedDecision {
    /// Computes the size in bytes that the decision takes in a client's or a replica's window.
    pub fn compute_backlog_size(&self) -> usize {
        let change_count = self.decision.command.get_robot_changes().len();
        crate::records::compute_encoded_size(self).max(change_count * ROBOT_CHANGE_SIZE)
    }
}
