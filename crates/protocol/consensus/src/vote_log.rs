//! The vote log: every input that reached the Tendermint core, and every signature made.
//!
//! The core is a deterministic function of its inputs. A restart feeds it the logged inputs through
//! the code that handled them live, which restores the round, the lock and the votes cast.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::Height;

use crate::{Block, Message, SignedStatement, Step};

/// One entry of the vote log. The store adds the format version and a checksum, keeps the order,
/// and may delete an entry once the block of its height is durable.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteLogEntry {
    pub(crate) height: Height,
    pub(crate) record: Record,
}

impl VoteLogEntry {
    /// The height to which this entry belongs.
    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Returns entries without a block that may be synced in place of `entries` before their
    /// messages leave. `entries` must then follow them in the log before any later message leaves.
    ///
    /// This is possible only for the proposal and the prevote of round 0: no lock precedes or
    /// results from them, so a replica that lost their inputs only has to repeat them.
    pub fn create_summary(entries: &[Self]) -> Option<Vec<Self>> {
        let statements = entries.iter().filter_map(|entry| match &entry.record {
            Record::Signed(signed) => Some((entry.height, signed)),
            _ => None,
        });
        let summary = statements.map(|(height, signed)| {
            (signed.statement.round == 0 && signed.statement.claim.step() != Step::Precommit).then(
                || Self {
                    height,
                    record: Record::SignedEarly(signed.clone()),
                },
            )
        });
        summary
            .collect::<Option<Vec<_>>>()
            .filter(|summary| !summary.is_empty())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    Input(VerifiedInput),
    Signed(SignedStatement),
    /// A statement whose inputs follow it in the log, unless a crash lost them.
    SignedEarly(SignedStatement),
}

/// An input that is local or has passed admission. Nothing else reaches the core.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum VerifiedInput {
    Message {
        message: Message,
        /// False only for a proposal whose payload the application refused.
        is_payload_valid: bool,
    },
    Timeout {
        round: u32,
        step: Step,
    },
    OwnBlock {
        round: u32,
        block: Arc<Block>,
    },
}
