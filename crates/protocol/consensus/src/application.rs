//! The interface between consensus and the replica that drives it.

use qlease_core::ReplicaId;

use crate::{CommittedBlock, Equivocation, Message, MessageError, VoteLogEntry};

/// Supplies and judges payloads for the height that follows the caller's committed tip.
pub trait Application {
    /// Returns whether anything waits to be committed. An idle cluster signs and sends nothing.
    fn has_pending_work(&self) -> bool;

    /// Returns how long a slow replica may still need for the previous block. Step timeouts that start
    /// now are that much longer.
    fn estimate_commit_spread(&self) -> std::time::Duration {
        Default::default()
    }

    /// Returns whether `replica_id` has sent nothing for so long that no proposal is expected from it.
    /// This affects only speed, so replicas may disagree.
    fn is_replica_unreachable(&self, _replica_id: ReplicaId) -> bool {
        false
    }

    /// Builds a valid payload of at most [`PAYLOAD_SIZE_MAX`](crate::PAYLOAD_SIZE_MAX).
    ///
    /// This is also called without pending work, to finish a height that other replicas started.
    fn build_payload(&mut self) -> Vec<u8>;

    /// Judges the payload of an authenticated proposal for `round`.
    fn check_payload(&mut self, payload: &[u8], round: u32) -> PayloadVerdict;
}

/// The application's verdict on a proposed payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadVerdict {
    /// The payload may be committed.
    Valid,
    /// The payload must not be committed. This may depend only on committed state.
    Invalid,
    /// The payload is valid, but leaves out old pending work for which it has room. The replica
    /// votes against it in the first f rounds, which replaces a censoring proposer.
    OmitsOverdueWork,
    /// The payload is valid, but its time is too far from this replica's. The replica votes against it
    /// in every round, unless it has a polka. So later rounds must tolerate more.
    Untimely,
}

/// The result of one [`Consensus::advance`](crate::Consensus::advance) call.
///
/// Handle the fields in their order of declaration.
#[derive(Debug, Default)]
#[must_use]
pub struct Output {
    /// Entries to append to the vote log.
    pub log_entries: Vec<VoteLogEntry>,
    /// Messages for every other replica. All entries appended so far must be durable before one of
    /// these leaves, or a restart can make this replica sign twice.
    pub messages: Vec<Message>,
    /// Messages for one replica each, under the same condition.
    pub directed_messages: Vec<(ReplicaId, Message)>,
    /// The block of the current height. Store it durably, then start the next height.
    pub committed: Option<CommittedBlock>,
    /// Proofs of double signing, at most one per replica and height.
    pub evidence: Vec<Equivocation>,
    /// Messages that were refused, with their senders.
    pub rejections: Vec<(ReplicaId, MessageError)>,
}

impl Output {
    /// Returns whether any message is to be sent.
    pub fn has_messages(&self) -> bool {
        self.messages.len() + self.directed_messages.len() > 0
    }
}
