//! The messages that validators exchange.

use std::slice;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::Height;

use crate::{Block, SignedStatement};

/// A consensus message. The transport adds the format version and limits the size.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A block offered by the proposer of a round.
    Proposal {
        /// The proposer's [`Claim::Proposal`](crate::Claim::Proposal).
        proposal: SignedStatement,
        /// The block that `proposal` names.
        block: Arc<Block>,
    },
    /// A prevote or a precommit.
    Vote(SignedStatement),
    /// A quorum's prevotes for one block in one round.
    Polka(Vec<SignedStatement>),
    /// Votes of one round that let a lagging validator follow: those of any f + 1 validators to
    /// enter the round, or a quorum's precommits to leave it.
    RoundCertificate(Vec<SignedStatement>),
}

impl Message {
    /// The signed statements in this message.
    pub fn get_statements(&self) -> &[SignedStatement] {
        match self {
            Self::Proposal {
                proposal: signed, ..
            }
            | Self::Vote(signed) => slice::from_ref(signed),
            Self::Polka(votes) | Self::RoundCertificate(votes) => votes,
        }
    }

    /// The height that this message claims to belong to, or `None` for an empty certificate.
    pub fn get_height(&self) -> Option<Height> {
        self.get_statements()
            .first()
            .map(|signed| signed.statement.height)
    }
}
