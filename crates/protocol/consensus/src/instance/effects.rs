//! Serves the requests of the Tendermint core: signing, sending and timers.
//!
//! The core is not reentrant, so effects only add to the output and never feed it an input.

use std::collections::BTreeSet;
use std::sync::Arc;

use malachite_consensus::{ConsensusMsg, Effect, LivenessMsg, Resume, SignedConsensusMsg};
use malachite_types::{
    PolkaCertificate, Round, RoundCertificate, SignedMessage, SignedVote, Timeout, TimeoutKind,
};
use qlease_core::ReplicaId;

use super::Parameters;
use super::signatures::{DoubleSignGuard, SignatureStore};
use crate::malachite::{Context, Proposal, Vote, to_round_number};
use crate::timers::{Timer, TimerTable};
use crate::vote_log::Record;
use crate::{
    Claim, CommitCertificate, ConsensusError, Message, Output, SignedStatement, Statement, Step,
    VoteLogEntry,
};

pub(super) struct Host {
    pub(super) parameters: Parameters,
    pub(super) signatures: SignatureStore,
    pub(super) guard: DoubleSignGuard,
    /// The prevote of round 0 from before a restart, whose proposal may be lost.
    pub(super) early_prevote: Option<Vote>,
    pub(super) timers: TimerTable,
    pub(super) output: Output,
    /// Set when the core decides, until the block has been returned to the caller.
    pub(super) commit_certificate: Option<CommitCertificate>,
    /// Replicas whose double signing at this height has been reported.
    pub(super) equivocators: BTreeSet<ReplicaId>,
    context: Context,
    round: Round,
}

impl Host {
    pub(super) fn new(parameters: Parameters, context: Context) -> Self {
        Self {
            parameters,
            signatures: SignatureStore::default(),
            guard: DoubleSignGuard::default(),
            early_prevote: None,
            timers: TimerTable::default(),
            output: Output::default(),
            commit_certificate: None,
            equivocators: BTreeSet::new(),
            context,
            round: Round::ZERO,
        }
    }

    pub(super) fn handle_effect(
        &mut self,
        effect: Effect<Context>,
    ) -> Result<Resume<Context>, ConsensusError> {
        // Admission has verified every statement and threshold, so a request to verify only looks
        // the statements up. A missing one means that something bypassed admission, which is fatal.
        match effect {
            Effect::SignVote(vote, _) => {
                // The core counts and publishes the vote that it gets back.
                let early = self.early_prevote.clone();
                let vote = early
                    .filter(|early| (early.round, early.vote_type) == (vote.round, vote.vote_type))
                    .unwrap_or(vote);
                self.sign_statement(vote.to_statement())?;
                Ok(Resume::SignedVote(SignedMessage::new(vote, ())))
            }
            Effect::SignProposal(proposal, _) => {
                self.sign_statement(proposal.to_statement())?;
                Ok(Resume::SignedProposal(SignedMessage::new(proposal, ())))
            }
            Effect::VerifySignature(signed, ..) => {
                self.get_signed(&match signed.message {
                    ConsensusMsg::Vote(vote) => vote.to_statement(),
                    ConsensusMsg::Proposal(proposal) => proposal.to_statement(),
                })?;
                Ok(Resume::SignatureValidity(true))
            }
            Effect::VerifyPolkaCertificate(polka, ..) => {
                self.attach_signatures(polka.votes(&self.context))?;
                Ok(Resume::CertificateValidity(Ok(())))
            }
            Effect::VerifyRoundCertificate(certificate, ..) => {
                self.attach_signatures(certificate.votes(&self.context))?;
                Ok(Resume::CertificateValidity(Ok(())))
            }
            Effect::VerifyCommitCertificate(certificate, ..) => {
                self.commit_certificate = Some(self.assemble_commit_certificate(&certificate)?);
                Ok(Resume::CertificateValidity(Ok(())))
            }
            notification => self
                .handle_notification(notification)
                .map(|()| Resume::Continue),
        }
    }

    pub(super) fn append_record(&mut self, record: Record) {
        let height = self.parameters.tip.next_height();
        self.output
            .log_entries
            .push(VoteLogEntry { height, record });
    }

    pub(super) fn list_own_statements(&self, round: u32) -> impl Iterator<Item = &SignedStatement> {
        self.signatures
            .list_round(round)
            .filter(|signed| signed.statement.signer == self.parameters.replica_id)
    }

    /// Lists the peers that have made no claim in `round` that `is_match` accepts.
    pub(super) fn list_peers_without(
        &self,
        round: u32,
        is_match: impl Fn(Claim) -> bool,
    ) -> Vec<ReplicaId> {
        let is_excluded = |id| {
            let mut statements = self.signatures.list_round(round);
            id == self.parameters.replica_id
                || statements
                    .any(|signed| signed.statement.signer == id && is_match(signed.statement.claim))
        };
        let replica_ids = self.parameters.validators.iter_replica_ids();
        replica_ids.filter(|id| !is_excluded(*id)).collect()
    }

    pub(super) fn send_message(&mut self, recipients: &[ReplicaId], message: &Message) {
        let copies = recipients.iter().map(|peer| (*peer, message.clone()));
        self.output.directed_messages.extend(copies);
    }

    pub(super) fn publish_polka(
        &mut self,
        polka: &PolkaCertificate<Context>,
    ) -> Result<(), ConsensusError> {
        let message = self.create_polka(polka)?;
        self.output.messages.push(message);
        Ok(())
    }

    pub(super) fn create_proposal(&self, proposal: &Proposal) -> Result<Message, ConsensusError> {
        let block = Arc::clone(&proposal.value.block);
        let proposal = self.get_signed(&proposal.to_statement())?.clone();
        Ok(Message::Proposal { proposal, block })
    }

    pub(super) fn create_polka(
        &self,
        polka: &PolkaCertificate<Context>,
    ) -> Result<Message, ConsensusError> {
        self.attach_signatures(polka.votes(&self.context))
            .map(Message::Polka)
    }

    pub(super) fn create_round_certificate(
        &self,
        certificate: &RoundCertificate<Context>,
    ) -> Result<Message, ConsensusError> {
        self.attach_signatures(certificate.votes(&self.context))
            .map(Message::RoundCertificate)
    }

    pub(super) fn create_core_error(&self, reason: String) -> ConsensusError {
        ConsensusError::Core {
            height: self.parameters.tip.next_height(),
            reason,
        }
    }

    /// Handles the effects that return no value to the core.
    fn handle_notification(&mut self, effect: Effect<Context>) -> Result<(), ConsensusError> {
        match effect {
            Effect::StartRound(_, round, ..) => {
                self.round = round;
                self.timers.clear();
                self.timers.schedule(Timer::Rebroadcast);
            }
            Effect::ScheduleTimeout(timeout, _) => {
                if let Some(timer) = self.convert_timeout(timeout) {
                    self.timers.schedule(timer);
                }
            }
            Effect::CancelTimeout(timeout, _) => {
                if let Some(timer) = self.convert_timeout(timeout) {
                    self.timers.cancel(timer);
                }
            }
            Effect::PublishConsensusMsg(SignedConsensusMsg::Vote(vote), _) => {
                let vote = self.get_signed(&vote.to_statement())?.clone();
                self.output.messages.push(Message::Vote(vote));
            }
            Effect::PublishConsensusMsg(SignedConsensusMsg::Proposal(proposal), _) => {
                let message = self.create_proposal(&proposal)?;
                self.output.messages.push(message);
            }
            Effect::PublishLivenessMsg(LivenessMsg::PolkaCertificate(polka), _) => {
                self.publish_polka(&polka)?
            }
            // The peers have received the same votes. The rebroadcast helps any that has not.
            Effect::PublishLivenessMsg(LivenessMsg::SkipRoundCertificate(_), _) => {}
            // The host has its own vote log and evidence, reads the decision and the need for a
            // block from the core's state, and sends each block inside its proposal.
            Effect::CancelAllTimeouts(_)
            | Effect::WalAppend(..)
            | Effect::GetValue(..)
            | Effect::Decide(..)
            | Effect::Finalize(..)
            | Effect::RestreamProposal(..) => {}
            unexpected => {
                return Err(self.create_core_error(format!("unexpected effect {unexpected:?}")));
            }
        }
        Ok(())
    }

    fn convert_timeout(&self, timeout: Timeout) -> Option<Timer> {
        let step = match timeout.kind {
            TimeoutKind::Propose => Step::Propose,
            TimeoutKind::Prevote => Step::Prevote,
            TimeoutKind::Precommit => Step::Precommit,
            TimeoutKind::Rebroadcast | TimeoutKind::FinalizeHeight(_) => return None,
        };
        (timeout.round == self.round).then_some(Timer::Step(step))
    }

    fn sign_statement(&mut self, statement: Statement) -> Result<(), ConsensusError> {
        if let Some(recorded) = self.guard.check(&statement)? {
            self.signatures.insert(recorded);
            return Ok(());
        }
        let signed = SignedStatement::sign(
            statement,
            &self.parameters.validators,
            &self.parameters.signing_key,
        );
        self.guard.record(&signed);
        self.signatures.insert(&signed);
        self.append_record(Record::Signed(signed));
        Ok(())
    }

    fn get_signed(&self, statement: &Statement) -> Result<&SignedStatement, ConsensusError> {
        self.signatures.find(statement).ok_or_else(|| {
            self.create_core_error(format!("no verified signature for {statement:?}"))
        })
    }

    fn attach_signatures(
        &self,
        votes: impl Iterator<Item = SignedVote<Context>>,
    ) -> Result<Vec<SignedStatement>, ConsensusError> {
        votes
            .map(|vote| self.get_signed(&vote.to_statement()).cloned())
            .collect()
    }

    fn assemble_commit_certificate(
        &self,
        certificate: &malachite_types::CommitCertificate<Context>,
    ) -> Result<CommitCertificate, ConsensusError> {
        let validators = &self.parameters.validators;
        let (height, round, block_digest) = (
            certificate.height.0,
            to_round_number(certificate.round),
            certificate.value_id,
        );
        let claim = Claim::Precommit(Some(block_digest));
        let signers = certificate
            .commit_signatures
            .iter()
            .map(|commit| commit.address.0)
            .take(validators.get_quorum_size());
        validators
            .check_signers(signers.clone(), validators.get_quorum_size())
            .map_err(|error| self.create_core_error(error.to_string()))?;
        let signatures = signers
            .map(|signer| {
                let signed = self.get_signed(&Statement {
                    height,
                    round,
                    signer,
                    claim,
                })?;
                Ok((signer, signed.signature.clone()))
            })
            .collect::<Result<_, ConsensusError>>()?;
        Ok(CommitCertificate {
            height,
            round,
            block_digest,
            signatures,
        })
    }
}
