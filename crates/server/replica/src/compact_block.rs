//! A block that refers to decisions by name.
//!
//! A name is the hash of a signed decision.
//!
//! Clients send each decision to every replica, so a full block mostly repeats what its receivers
//! hold: 19 MB/s from the proposer at 1,200 decisions a second (`journal/scale.md`). This is only
//! an encoding. The expanded block is checked against the signed digest like any other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_consensus::{Block, Message, SignedStatement};
use qlease_core::codec::read_bounded_vec;
use qlease_core::{Digest, codec};
use qlease_registry::SignedDecision;

use crate::message::{PAYLOAD_DECISION_COUNT_MAX, PAYLOAD_SIZE_MAX, Payload};

/// A payload of up to this many bytes is sent whole. It fits TCP's initial window, so omitting
/// decisions would save no time and could cost a round trip.
pub(crate) const INLINE_SIZE_MAX: usize = 12 << 10;

/// A [`Message::Proposal`] without some of its decisions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactProposal {
    /// The proposer's statement, which names the digest of the full block.
    pub proposal: SignedStatement,
    /// The block.
    pub block: CompactBlock,
}

/// A [`Block`] without some of its decisions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    /// The block, whose payload lacks the omitted decisions.
    pub partial_block: Block,
    /// Each omitted decision's index in the full payload, in ascending order, and its name.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, PAYLOAD_DECISION_COUNT_MAX>")]
    pub omitted: Vec<(u16, Digest)>,
}

/// Why a [`CompactBlock`] could not be expanded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExpansionError {
    /// No correct replica sends such a message.
    #[error("compact block has an invalid payload or index, or exceeds the payload limits")]
    Malformed,
    /// The receiver lacks some of the omitted decisions, or holds one with other approvals.
    #[error("only {} of the omitted decisions are usable", known.len())]
    Incomplete {
        /// The decisions that the sender can omit again. Always fewer than it omitted.
        known: Vec<Digest>,
    },
}

impl CompactProposal {
    /// Restores the full proposal from the decisions that `find_decision` returns.
    pub fn expand<'a>(
        &self,
        find_decision: impl Fn(&Digest) -> Option<&'a SignedDecision>,
    ) -> Result<Message, ExpansionError> {
        let digest = self.proposal.statement.claim.get_block_digest();
        let block = self
            .block
            .expand(digest.ok_or(ExpansionError::Malformed)?, find_decision)?;
        Ok(Message::Proposal {
            proposal: self.proposal.clone(),
            block: Arc::new(block),
        })
    }
}

impl CompactBlock {
    /// Omits the decisions of `block` that `find_name` names, or returns `None` if there are none.
    pub fn new(
        block: &Block,
        mut find_name: impl FnMut(&SignedDecision) -> Option<Digest>,
    ) -> Option<Self> {
        let mut payload = Payload::decode(&block.payload)?;
        let mut omitted = Vec::new();
        for (index, signed) in (0..).zip(std::mem::take(&mut payload.decisions)) {
            if let Some(name) = find_name(&signed) {
                omitted.push((index, name));
            } else {
                payload.decisions.push(signed);
            }
        }
        (!omitted.is_empty()).then(|| Self {
            partial_block: Block {
                payload: codec::encode(&payload),
                ..*block
            },
            omitted,
        })
    }

    /// Restores the block with `block_digest` from the decisions that `find_decision` returns.
    pub fn expand<'a>(
        &self,
        block_digest: Digest,
        find_decision: impl Fn(&Digest) -> Option<&'a SignedDecision>,
    ) -> Result<Block, ExpansionError> {
        let mut payload = Payload::decode(&self.partial_block.payload)
            .filter(|payload| {
                let free_count = PAYLOAD_DECISION_COUNT_MAX - payload.decisions.len();
                (1..=free_count).contains(&self.omitted.len())
            })
            .ok_or(ExpansionError::Malformed)?;
        let (known, decisions): (Vec<_>, Vec<_>) = self
            .omitted
            .iter()
            .filter_map(|(_, name)| Some((*name, find_decision(name)?)))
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
        (block.compute_digest() == block_digest)
            .then_some(block)
            .ok_or(mismatch)
    }
}
