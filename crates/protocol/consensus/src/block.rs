//! Blocks, and the certificates that prove that they were committed.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, Height, ReplicaId, Signature};

use crate::{Claim, MessageError, Statement, ValidatorSet};

/// The largest payload in bytes: about 4,000 post-quantum signatures beside 2 MiB of other data.
pub const PAYLOAD_SIZE_MAX: usize = 12 << 20;

const BLOCK_DOMAIN: &str = "qlease/block";

/// One entry of the replicated log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The position in the log, from 1.
    pub height: Height,
    /// The digest of the previous block, or of the genesis state.
    pub parent: Digest,
    /// The replica that first proposed the block. It proposes first at the next height.
    pub author: ReplicaId,
    /// The application's data.
    pub payload: Vec<u8>,
}

impl Block {
    /// Computes the digest that votes and the next block refer to. It covers no signature and no
    /// round, because correct replicas can hold different certificates for one block.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(BLOCK_DOMAIN, self)
    }

    /// Returns the tip of a log that ends with this block.
    pub fn to_tip(&self) -> Tip {
        Tip {
            height: self.height,
            digest: self.compute_digest(),
            author: self.author,
        }
    }

    /// Checks that the block is within the size limit, follows `tip` and has `expected_digest`.
    pub(crate) fn check(&self, tip: &Tip, expected_digest: Digest) -> Result<(), MessageError> {
        if self.payload.len() > PAYLOAD_SIZE_MAX {
            return Err(MessageError::PayloadTooLarge {
                byte_count: self.payload.len(),
            });
        }
        if self.height != tip.next_height() || self.parent != tip.digest {
            return Err(MessageError::WrongParent {
                height: self.height,
                tip_height: tip.height,
            });
        }
        if self.compute_digest() != expected_digest {
            return Err(MessageError::BlockMismatch {
                height: self.height,
            });
        }
        Ok(())
    }
}

/// What consensus needs to know about the last committed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    /// The block's height, or 0 for an empty log.
    pub height: Height,
    /// The block's digest.
    pub digest: Digest,
    /// The block's author.
    pub author: ReplicaId,
}

impl Tip {
    /// Returns the tip of an empty log whose initial state has `digest`.
    pub fn genesis(digest: Digest) -> Self {
        Self {
            height: Height(0),
            digest,
            author: ReplicaId(0),
        }
    }

    /// The height of the block that follows this tip.
    pub fn next_height(&self) -> Height {
        self.height.next()
    }
}

/// A quorum's precommits for one block in one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitCertificate {
    /// The block's height.
    pub height: Height,
    /// The round of the precommits.
    pub round: u32,
    /// The block's digest.
    pub block_digest: Digest,
    /// Each signer with its precommit signature.
    pub signatures: Vec<(ReplicaId, Signature)>,
}

impl CommitCertificate {
    /// Checks that a quorum of distinct `validators` precommitted `block_digest`.
    pub fn verify(&self, validators: &ValidatorSet) -> Result<(), MessageError> {
        let signers = self.signatures.iter().map(|(signer, _)| *signer);
        validators.check_signers(signers, validators.get_quorum_size())?;
        self.signatures.iter().try_for_each(|(signer, signature)| {
            let statement = Statement {
                height: self.height,
                round: self.round,
                signer: *signer,
                claim: Claim::Precommit(Some(self.block_digest)),
            };
            validators.verify_signature(&statement, signature)
        })
    }
}

/// A block with its commit certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedBlock {
    /// The block.
    pub block: Block,
    /// The proof that `block` was committed.
    pub certificate: CommitCertificate,
}

impl CommittedBlock {
    /// Checks that the block follows `tip` and that `validators` committed it.
    pub fn verify(&self, tip: &Tip, validators: &ValidatorSet) -> Result<(), MessageError> {
        self.block.check(tip, self.certificate.block_digest)?;
        if self.certificate.height != self.block.height {
            return Err(MessageError::BlockMismatch {
                height: self.block.height,
            });
        }
        self.certificate.verify(validators)
    }
}
