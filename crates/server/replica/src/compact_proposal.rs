//! A proposal that names decisions by digest.
//!
//! Clients send each decision to every replica, so a full block mostly repeats what its receivers
//! hold: 19 MB/s from the proposer at 1,200 decisions a second (`journal/scale.md`). This is only
//! an encoding. Consensus checks the expanded block against the signed digest as it checks any other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_consensus::{Block, Message, SignedStatement};
use qlease_core::codec;
use qlease_registry::{DecisionDigest, SignedDecision};

use crate::message::{PAYLOAD_DECISION_COUNT_MAX, PAYLOAD_SIZE_MAX, Payload};

/// A [`Message::Proposal`] without some of its decisions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactProposal {
    /// The proposer's statement, which names the digest of the full block.
    pub proposal: SignedStatement,
    /// The block, whose payload lacks the omitted decisions.
    pub partial_block: Block,
    /// Each omitted decision's index in the full payload, in ascending order, and its digest.
    pub omitted: Vec<(u16, DecisionDigest)>,
}

/// Why a [`CompactProposal`] could not be expanded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExpansionError {
    /// No correct replica sends such a message.
    #[error("compact proposal has an invalid payload or index, or exceeds the payload limits")]
    Malformed,
    /// The receiver lacks some of the omitted decisions, or holds one with other approvals.
    #[error("only {} of the omitted decisions are usable", known.len())]
    Incomplete {
        /// The decisions that the proposer can omit again. Always fewer than it omitted.
        known: Vec<DecisionDigest>,
    },
}

impl CompactProposal {
    /// Omits the decisions of `block` that `can_omit` accepts, or returns `None` if there are none.
    pub fn new(
        proposal: &SignedStatement,
        block: &Block,
        can_omit: impl Fn(&DecisionDigest) -> bool,
    ) -> Option<Self> {
        let mut payload = Payload::decode(&block.payload)?;
        let mut omitted = Vec::new();
        for (index, signed) in (0..).zip(std::mem::take(&mut payload.decisions)) {
            let digest = signed.compute_digest();
            if can_omit(&digest) {
                omitted.push((index, digest));
            } else {
                payload.decisions.push(signed);
            }
        }
        (!omitted.is_empty()).then(|| Self {
            proposal: proposal.clone(),
            partial_block: Block {
                payload: codec::encode(&payload),
                ..*block
            },
            omitted,
        })
    }

    /// Restores the full proposal from the decisions that `find_decision` returns.
    pub fn expand<'a>(
        &self,
        find_decision: impl Fn(&DecisionDigest) -> Option<&'a SignedDecision>,
    ) -> Result<Message, ExpansionError> {
        let mut payload = Payload::decode(&self.partial_block.payload)
            .filter(|payload| {
                let free_count = PAYLOAD_DECISION_COUNT_MAX - payload.decisions.len();
                (1..=free_count).contains(&self.omitted.len())
            })
            .ok_or(ExpansionError::Malformed)?;
        let (known, decisions): (Vec<_>, Vec<_>) = self
            .omitted
            .iter()
            .filter_map(|(_, digest)| Some((*digest, find_decision(digest)?)))
            .unzip();
        if known.len() < self.omitted.len() {
            return Err(ExpansionError::Incomplete { known });
        }
        // A digest excludes the approvals, so any of the copies may differ from the proposer's.
        let mismatch = ExpansionError::Incomplete { known: Vec::new() };
        let mut payload_size = self.partial_block.payload.len();
        for (&(index, _), signed) in self.omitted.iter().zip(decisions) {
            if usize::from(index) > payload.decisions.len() {
                return Err(ExpansionError::Malformed);
            }
            payload_size += borsh::object_length(signed).unwrap_or(PAYLOAD_SIZE_MAX);
            if payload_size > PAYLOAD_SIZE_MAX {
                return Err(mismatch);
            }
            payload.decisions.insert(index.into(), signed.clone());
        }
        let block = Block {
            payload: codec::encode(&payload),
            ..self.partial_block
        };
        if self.proposal.statement.claim.get_block_digest() != Some(block.compute_digest()) {
            return Err(mismatch);
        }
        Ok(Message::Proposal {
            proposal: self.proposal.clone(),
            block: Arc::new(block),
        })
    }
}
