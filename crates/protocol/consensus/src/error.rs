//! Reasons to refuse a message, and reasons to stop.

use qlease_core::{Height, ReplicaId};

use crate::{PAYLOAD_SIZE_MAX, Statement, Step};

/// Why a message, block or certificate was refused. It has changed no state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the messages document the variants and their fields"
)]
pub enum MessageError {
    #[error("replica {signer} is not a validator")]
    UnknownSigner { signer: ReplicaId },
    #[error("invalid signature of replica {signer}")]
    InvalidSignature { signer: ReplicaId },
    #[error("replica {signer} signs the certificate twice")]
    DuplicateSigner { signer: ReplicaId },
    #[error("certificate has {signer_count} signers, expected at least {required_count}")]
    TooFewSigners {
        signer_count: usize,
        required_count: usize,
    },
    #[error("certificate has no votes")]
    EmptyCertificate,
    #[error("the {step:?} statement of replica {signer} does not belong in this message")]
    UnexpectedStatement { signer: ReplicaId, step: Step },
    #[error("replica {signer} proposed in round {round}, expected replica {expected}")]
    WrongProposer {
        signer: ReplicaId,
        round: u32,
        expected: ReplicaId,
    },
    #[error("replica {signer} proposed a new block that names replica {author} as its author")]
    WrongAuthor {
        signer: ReplicaId,
        author: ReplicaId,
    },
    #[error("polka_round {polka_round} is not before round {round}")]
    InvalidPolkaRound { polka_round: u32, round: u32 },
    #[error("payload has {byte_count} bytes, limit is {PAYLOAD_SIZE_MAX}")]
    PayloadTooLarge { byte_count: usize },
    #[error("block at height {height} does not extend the committed block at height {tip_height}")]
    WrongParent { height: Height, tip_height: Height },
    #[error("block at height {height} is not the block that was signed")]
    BlockMismatch { height: Height },
}

impl MessageError {
    pub(crate) fn from_unexpected(statement: &Statement) -> Self {
        Self::UnexpectedStatement {
            signer: statement.signer,
            step: statement.claim.step(),
        }
    }
}

/// A failure after which the replica must stop, because it could otherwise sign twice.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the messages document the variants and their fields"
)]
pub enum ConsensusError {
    #[error("refused to sign {requested:?}, which conflicts with the recorded {recorded:?}")]
    DoubleSign {
        recorded: Box<Statement>,
        requested: Box<Statement>,
    },
    #[error("replaying the vote log did not reproduce the recorded {recorded:?}")]
    ReplayDivergence { recorded: Box<Statement> },
    #[error("vote log of height {height} holds a malformed message: {source}")]
    CorruptVoteLog {
        height: Height,
        source: MessageError,
    },
    #[error("consensus core failed at height {height}: {reason}")]
    Core { height: Height, reason: String },
}
