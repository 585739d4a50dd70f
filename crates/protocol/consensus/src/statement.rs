//! Everything that a validator signs: proposals, prevotes and precommits.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, Height, ReplicaId, Signature, SigningKey};

use crate::{MessageError, ValidatorSet};

/// A step of a round. A correct validator signs at most one statement in each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// The round's proposer offers a block.
    Propose,
    /// The first vote. A quorum of prevotes for one block is a *polka*.
    Prevote,
    /// The second vote. A quorum of precommits for one block commits it.
    Precommit,
}

/// The content of a [`Statement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    /// Offers a block.
    Proposal {
        /// The block's digest.
        block_digest: Digest,
        /// An earlier round with a polka for the block, if the block is proposed again.
        polka_round: Option<u32>,
    },
    /// A prevote for the block with this digest, or for no block.
    Prevote(Option<Digest>),
    /// A precommit for the block with this digest, or for no block.
    Precommit(Option<Digest>),
}

impl Claim {
    /// The step in which this claim is signed.
    pub fn step(&self) -> Step {
        match self {
            Self::Proposal { .. } => Step::Propose,
            Self::Prevote(_) => Step::Prevote,
            Self::Precommit(_) => Step::Precommit,
        }
    }

    /// The block that this claim supports, or `None` for a nil vote.
    pub fn get_block_digest(&self) -> Option<Digest> {
        match *self {
            Self::Proposal { block_digest, .. } => Some(block_digest),
            Self::Prevote(block_digest) | Self::Precommit(block_digest) => block_digest,
        }
    }
}

/// One validator's claim in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    /// The height being decided.
    pub height: Height,
    /// The round within `height`, from 0.
    pub round: u32,
    /// The validator that makes the claim.
    pub signer: ReplicaId,
    /// The claim.
    pub claim: Claim,
}

impl Statement {
    /// Returns whether signing both statements is double signing.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        (self.height, self.round, self.signer) == (other.height, other.round, other.signer)
            && self.claim.step() == other.claim.step()
            && self.claim != other.claim
    }
}

/// A statement with a signature that has not necessarily been verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    /// The statement.
    pub statement: Statement,
    /// The signer's signature over the cluster ID, the epoch and `statement`.
    pub signature: Signature,
}

impl SignedStatement {
    /// Signs `statement` for the cluster and epoch of `validators`, without a double-sign guard.
    pub fn sign(statement: Statement, validators: &ValidatorSet, key: &SigningKey) -> Self {
        Self {
            statement,
            signature: validators.create_signature(&statement, key),
        }
    }

    /// Checks the signature against the signer's key in `validators`.
    pub fn verify(&self, validators: &ValidatorSet) -> Result<(), MessageError> {
        validators.verify_signature(&self.statement, &self.signature)
    }
}

/// Two verified statements that prove that their signer is faulty.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    /// The statement that arrived first.
    pub first: SignedStatement,
    /// A statement that conflicts with `first`.
    pub second: SignedStatement,
}

impl Equivocation {
    /// The replica that signed both statements.
    pub fn get_signer(&self) -> ReplicaId {
        self.first.statement.signer
    }
}
