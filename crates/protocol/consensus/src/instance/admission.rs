//! Decides which messages reach the core.
//!
//! An admitted message is authentic, well formed and new. Only a bounded number of messages per
//! round is new, so faulty replicas cannot grow the vote log or the memory without limit. Cheap
//! checks come before signatures, and signatures before hashing a payload.

use malachite_consensus::MAX_FUTURE_ROUND_LOOKAHEAD;
use malachite_consensus::full_proposal::MAX_PROPOSALS_PER_ROUND;
use malachite_types::Round;
use qlease_core::Digest;

use super::Instance;
use crate::{Block, Claim, Equivocation, Message, MessageError, SignedStatement, Statement, Step};

impl Instance {
    /// Returns `Ok(true)` to admit `message`, and `Ok(false)` if it is stale or redundant.
    pub(super) fn admit_message(&mut self, message: &Message) -> Result<bool, MessageError> {
        let first = &message
            .get_statements()
            .first()
            .ok_or(MessageError::EmptyCertificate)?
            .statement;
        if first.height != self.core.height().0 || self.core.driver.step_is_commit() {
            return Ok(false);
        }
        // One faulty replica can sign for any round, but a certificate includes a correct signer.
        let is_round_in_range =
            first.round <= self.get_round().saturating_add(MAX_FUTURE_ROUND_LOOKAHEAD);
        match message {
            Message::Proposal { .. } | Message::Vote(_) if !is_round_in_range => Ok(false),
            Message::Proposal { proposal, block } => self.admit_proposal(proposal, block),
            Message::Vote(vote) => self.admit_vote(vote),
            Message::Polka(votes) => self.admit_polka(first, votes),
            Message::RoundCertificate(votes) => self.admit_round_certificate(first, votes),
        }
    }

    /// Returns whether this replica may vote against a valid proposal that omits overdue work.
    ///
    /// One of the first f + 1 proposers is correct, and a block with a polka may be locked, so
    /// prevoting nil on others could keep the height from ever being decided.
    pub(super) fn can_prevote_nil(&self, proposal: &Statement) -> bool {
        (proposal.round as usize) < self.host.parameters.validators.get_fault_count_max()
            && self.is_new_block(proposal)
    }

    /// Returns whether `proposal` names no polka, and this replica knows none for its block.
    pub(super) fn is_new_block(&self, proposal: &Statement) -> bool {
        matches!(proposal.claim, Claim::Proposal { block_digest, polka_round: None } if !self.has_any_polka(block_digest))
    }

    fn admit_vote(&mut self, vote: &SignedStatement) -> Result<bool, MessageError> {
        if vote.statement.claim.step() == Step::Propose {
            return Err(MessageError::from_unexpected(&vote.statement));
        }
        let is_first_vote = self.host.signatures.get_slot(&vote.statement).is_empty();
        if is_first_vote || !self.host.equivocators.contains(&vote.statement.signer) {
            self.verify_statement(vote)?;
        }
        Ok(is_first_vote)
    }

    fn admit_proposal(
        &mut self,
        proposal: &SignedStatement,
        block: &Block,
    ) -> Result<bool, MessageError> {
        let statement = &proposal.statement;
        let Statement { round, signer, .. } = *statement;
        let Claim::Proposal {
            block_digest,
            polka_round,
        } = statement.claim
        else {
            return Err(MessageError::from_unexpected(statement));
        };
        let expected = self.host.parameters.select_proposer(round);
        if signer != expected {
            return Err(MessageError::WrongProposer {
                signer,
                round,
                expected,
            });
        }
        if let Some(polka_round) = polka_round.filter(|polka_round| *polka_round >= round) {
            return Err(MessageError::InvalidPolkaRound { polka_round, round });
        }
        let known_proposals = self.host.signatures.get_slot(statement);
        let is_block_known = known_proposals
            .iter()
            .any(|known| known.statement.claim.get_block_digest() == Some(block_digest));
        let is_round_full = known_proposals.len() >= MAX_PROPOSALS_PER_ROUND;
        if is_block_known || (is_round_full && !self.has_polka(round, block_digest)) {
            return Ok(false);
        }
        // The author proposes the next height, so a faulty proposer must not name an accomplice.
        // The author of a block with a polka was checked by the correct replicas in that polka, and
        // the core prevotes for a proposal with a `polka_round` only once it holds the polka.
        if block.author != signer && polka_round.is_none() && !self.has_any_polka(block_digest) {
            return Err(MessageError::WrongAuthor {
                signer,
                author: block.author,
            });
        }
        self.verify_statement(proposal)?;
        block.check(&self.host.parameters.tip, block_digest)?;
        Ok(true)
    }

    fn admit_polka(
        &mut self,
        first: &Statement,
        votes: &[SignedStatement],
    ) -> Result<bool, MessageError> {
        let Claim::Prevote(Some(block_digest)) = first.claim else {
            return Err(MessageError::from_unexpected(first));
        };
        if self.has_polka(first.round, block_digest) {
            return Ok(false);
        }
        let required_count = self.host.parameters.validators.get_quorum_size();
        self.verify_certificate(first, votes, required_count, |claim| *claim == first.claim)?;
        Ok(true)
    }

    fn admit_round_certificate(
        &mut self,
        first: &Statement,
        votes: &[SignedStatement],
    ) -> Result<bool, MessageError> {
        let validators = &self.host.parameters.validators;
        let precommits = votes
            .iter()
            .filter(|vote| vote.statement.claim.step() == Step::Precommit);
        let entered_round = first.round.saturating_add(u32::from(
            precommits.count() >= validators.get_quorum_size(),
        ));
        let has_new_vote = votes
            .iter()
            .any(|vote| self.host.signatures.get_slot(&vote.statement).is_empty());
        // The core discards such a certificate. Admitting it would mark its votes as seen, and
        // their own messages would then be dropped as duplicates.
        let is_superseded = entered_round <= self.get_round()
            || self
                .core
                .round_certificate()
                .is_some_and(|entry| entry.enter_round >= Round::new(entered_round));
        if is_superseded || !has_new_vote {
            return Ok(false);
        }
        let required_count = validators.get_weak_quorum_size();
        self.verify_certificate(first, votes, required_count, |claim| {
            claim.step() != Step::Propose
        })?;
        Ok(true)
    }

    fn verify_certificate(
        &mut self,
        first: &Statement,
        votes: &[SignedStatement],
        required_count: usize,
        is_claim_allowed: impl Fn(&Claim) -> bool,
    ) -> Result<(), MessageError> {
        let signers = votes.iter().map(|vote| vote.statement.signer);
        self.host
            .parameters
            .validators
            .check_signers(signers, required_count)?;
        for SignedStatement { statement, .. } in votes {
            if (statement.height, statement.round) != (first.height, first.round)
                || !is_claim_allowed(&statement.claim)
            {
                return Err(MessageError::from_unexpected(statement));
            }
        }
        votes
            .iter()
            .try_for_each(|vote| self.verify_statement(vote))
    }

    /// Verifies a statement unless it is already known, and reports it if it proves double signing.
    fn verify_statement(&mut self, signed: &SignedStatement) -> Result<(), MessageError> {
        let host = &mut self.host;
        if host.signatures.find(&signed.statement).is_some() {
            return Ok(());
        }
        signed.verify(&host.parameters.validators)?;
        if let Some(first) = host.signatures.get_slot(&signed.statement).first()
            && host.equivocators.insert(signed.statement.signer)
        {
            host.output.evidence.push(Equivocation {
                first: first.clone(),
                second: signed.clone(),
            });
        }
        Ok(())
    }

    fn has_polka(&self, round: u32, block_digest: Digest) -> bool {
        self.core
            .polka_certificate(Round::new(round), &block_digest)
            .is_some()
    }

    fn has_any_polka(&self, block_digest: Digest) -> bool {
        self.core
            .driver
            .polka_certificates()
            .iter()
            .any(|polka| polka.value_id == block_digest)
    }
}
