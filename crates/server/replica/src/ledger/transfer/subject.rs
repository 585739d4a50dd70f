//! What a transfer fetches.

use qlease_core::{Digest, Height};
use qlease_registry::DecisionDigest;

use crate::message::{AUDIT_ENTRIES_FLAG, PeerMessage};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::ledger) enum Subject {
    /// Blocks from this height on.
    Blocks(Height),
    /// The block at this height, without the decisions with these hashes or else without any.
    CompactBlock(Height, Vec<Digest>),
    Chunk(u32),
    /// The audit log entries from this sequence on.
    AuditEntries(u32),
    Decisions(Vec<DecisionDigest>),
    BulkDecision(DecisionDigest),
    Proposal {
        height: Height,
        block_digest: Digest,
        known: Vec<Digest>,
    },
}

impl Subject {
    pub(super) fn create_request(&self) -> PeerMessage {
        match self.clone() {
            Self::Blocks(first_height) => PeerMessage::GetBlocks { first_height },
            Self::CompactBlock(height, known) => PeerMessage::GetCompactBlock { height, known },
            Self::Chunk(index) => PeerMessage::GetChunk { index },
            Self::AuditEntries(sequence) => PeerMessage::GetChunk {
                index: AUDIT_ENTRIES_FLAG + sequence,
            },
            Self::Decisions(digests) => PeerMessage::GetDecisions(digests),
            Self::BulkDecision(digest) => PeerMessage::GetDecisions(vec![digest]),
            Self::Proposal {
                block_digest,
                known,
                ..
            } => PeerMessage::GetProposal {
                block_digest,
                known,
            },
        }
    }

    /// Returns whether both responses probably contain the same data.
    pub(super) fn overlaps_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Decisions(digests), Self::Decisions(others)) => {
                has_common_digest(digests, others)
            }
            // A peer must not be able to delay a proposal by announcing its digest first.
            (Self::Proposal { .. }, _) => false,
            _ => self == other,
        }
    }

    /// Returns whether a revocation may be waiting for the response.
    pub(super) fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::Decisions(_) | Self::Proposal { .. } | Self::CompactBlock(..)
        )
    }
}

pub(in crate::ledger) fn has_common_digest(
    left: &[DecisionDigest],
    right: &[DecisionDigest],
) -> bool {
    left.iter().any(|digest| right.contains(digest))
}
