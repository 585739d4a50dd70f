//! Conversions between the wire types and Malachite's types.

use std::sync::Arc;

use malachite_consensus::{Input, LocallyProposedValue, ProposedValue};
use malachite_types::{
    NilOrVal, PolkaCertificate, Round, RoundCertificate, RoundCertificateType, SignedMessage,
    SignedVote, Timeout, TimeoutKind, Validity, ValueOrigin, VoteType,
};

use super::{Address, BlockValue, Context, CoreHeight, Proposal, Vote};
use crate::vote_log::VerifiedInput;
use crate::{Block, Claim, Message, MessageError, SignedStatement, Statement, Step};

/// Returns the number of `round`. A height that has not started is in round 0.
pub(crate) fn to_round_number(round: Round) -> u32 {
    round.as_u32().unwrap_or(0)
}

/// Returns the core inputs that stand for `input`.
pub(crate) fn convert_input(
    input: &VerifiedInput,
    quorum_size: usize,
) -> Result<Vec<Input<Context>>, MessageError> {
    let core_input = match input {
        VerifiedInput::Message {
            message,
            is_payload_valid,
        } => match message {
            Message::Proposal { proposal, block } => {
                return convert_proposal(&proposal.statement, block, *is_payload_valid);
            }
            Message::Vote(vote) => Input::Vote(convert_vote(vote)?),
            Message::Polka(votes) => Input::PolkaCertificate(convert_polka(votes)?),
            Message::RoundCertificate(votes) => {
                Input::RoundCertificate(convert_round_certificate(votes, quorum_size)?)
            }
        },
        VerifiedInput::Timeout { round, step } => {
            let kind = match step {
                Step::Propose => TimeoutKind::Propose,
                Step::Prevote => TimeoutKind::Prevote,
                Step::Precommit => TimeoutKind::Precommit,
            };
            Input::TimeoutElapsed(Timeout::new(Round::new(*round), kind))
        }
        VerifiedInput::OwnBlock { round, block } => {
            let value = BlockValue {
                digest: block.compute_digest(),
                block: Arc::clone(block),
            };
            Input::Propose(LocallyProposedValue::new(
                CoreHeight(block.height),
                Round::new(*round),
                value,
            ))
        }
    };
    Ok(vec![core_input])
}

/// The core trusts `ProposedValue` completely, so it is only ever made from a verified proposal.
fn convert_proposal(
    statement: &Statement,
    block: &Arc<Block>,
    is_payload_valid: bool,
) -> Result<Vec<Input<Context>>, MessageError> {
    let Claim::Proposal {
        block_digest,
        polka_round,
    } = statement.claim
    else {
        return Err(MessageError::from_unexpected(statement));
    };
    let proposal = Proposal {
        height: CoreHeight(statement.height),
        round: Round::new(statement.round),
        value: BlockValue {
            digest: block_digest,
            block: Arc::clone(block),
        },
        polka_round: Round::from(polka_round),
        address: Address(statement.signer),
    };
    let value = ProposedValue {
        height: proposal.height,
        round: proposal.round,
        valid_round: proposal.polka_round,
        proposer: proposal.address,
        value: proposal.value.clone(),
        validity: Validity::from_bool(is_payload_valid),
    };
    Ok(vec![
        Input::Proposal(SignedMessage::new(proposal, ())),
        Input::ProposedValue(value, ValueOrigin::Consensus),
    ])
}

pub(crate) fn convert_vote(signed: &SignedStatement) -> Result<SignedVote<Context>, MessageError> {
    let statement = &signed.statement;
    let vote_type = match statement.claim.step() {
        Step::Propose => return Err(MessageError::from_unexpected(statement)),
        Step::Prevote => VoteType::Prevote,
        Step::Precommit => VoteType::Precommit,
    };
    let vote = Vote {
        vote_type,
        height: CoreHeight(statement.height),
        round: Round::new(statement.round),
        value: statement
            .claim
            .get_block_digest()
            .map_or(NilOrVal::Nil, NilOrVal::Val),
        address: Address(statement.signer),
    };
    Ok(SignedMessage::new(vote, ()))
}

fn convert_polka(votes: &[SignedStatement]) -> Result<PolkaCertificate<Context>, MessageError> {
    let votes: Vec<_> = votes.iter().map(convert_vote).collect::<Result<_, _>>()?;
    let first = votes.first().ok_or(MessageError::EmptyCertificate)?;
    let NilOrVal::Val(block_digest) = first.value else {
        return Err(MessageError::from_unexpected(&first.to_statement()));
    };
    Ok(PolkaCertificate::new(
        first.height,
        first.round,
        block_digest,
        votes,
    ))
}

fn convert_round_certificate(
    votes: &[SignedStatement],
    quorum_size: usize,
) -> Result<RoundCertificate<Context>, MessageError> {
    let votes: Vec<_> = votes.iter().map(convert_vote).collect::<Result<_, _>>()?;
    let precommits = votes
        .iter()
        .filter(|vote| vote.vote_type == VoteType::Precommit);
    let certificate_type = if precommits.count() >= quorum_size {
        RoundCertificateType::Precommit
    } else {
        RoundCertificateType::Skip
    };
    let first = votes.first().ok_or(MessageError::EmptyCertificate)?;
    Ok(RoundCertificate::new_from_votes(
        first.height,
        first.round,
        certificate_type,
        votes,
    ))
}

impl Vote {
    pub(crate) fn to_statement(&self) -> Statement {
        let block_digest = self.value.map(Some).value_or_default();
        let claim = match self.vote_type {
            VoteType::Prevote => Claim::Prevote(block_digest),
            VoteType::Precommit => Claim::Precommit(block_digest),
        };
        Statement {
            height: self.height.0,
            round: to_round_number(self.round),
            signer: self.address.0,
            claim,
        }
    }
}

impl Proposal {
    pub(crate) fn to_statement(&self) -> Statement {
        let claim = Claim::Proposal {
            block_digest: self.value.digest,
            polka_round: self.polka_round.as_u32(),
        };
        Statement {
            height: self.height.0,
            round: to_round_number(self.round),
            signer: self.address.0,
            claim,
        }
    }
}
