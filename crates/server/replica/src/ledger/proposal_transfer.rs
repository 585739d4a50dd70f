//! Sends large proposals in compact form, and expands those of other replicas.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qlease_consensus::{Message, Statement};
use qlease_core::{Digest, MonotonicTime, ReplicaId};
use qlease_registry::{RulesVersion, SignedDecision};

use super::block_space::Demand;
use super::bulk::BulkDistribution;
use super::context::Context;
use super::evidence::Violation;
use super::mempool::Mempool;
use super::phase::Log;
use super::transfer::Subject;
use super::upload_wait::UploadWait;
use crate::compact_block::{CompactBlock, CompactProposal, ExpansionError, INLINE_SIZE_MAX};
use crate::link::{LinkId, encode_frame};
use crate::message::{Payload, PeerMessage};

/// The proposals of one peer that can wait for decisions: those of about a second.
const WAITING_PROPOSAL_COUNT_MAX: usize = 4;

#[derive(Default)]
pub(super) struct ProposalTransfer {
    /// The last proposal that this replica sent, for peers that cannot expand it.
    last_proposal: Option<Message>,
    /// Oldest first.
    waiting: BTreeMap<ReplicaId, VecDeque<(CompactProposal, UploadWait)>>,
}

impl ProposalTransfer {
    pub(super) fn send_consensus_message(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        recipients: Vec<ReplicaId>,
        message: Message,
    ) {
        if matches!(message, Message::Proposal { .. }) {
            self.last_proposal = Some(message.clone());
        }
        let mut inline_size = 0;
        let message = compact_message(message, |signed| {
            let pending = mempool.get_decision(&signed.compute_digest())?;
            let is_inline = pending.available_at.is_some()
                && !pending.is_held_by_quorum()
                && inline_size + pending.demand.size <= INLINE_SIZE_MAX;
            inline_size += usize::from(is_inline) * pending.demand.size;
            let held = &pending.decision;
            (!is_inline && held.get_signed() == signed).then(|| held.get_hash())
        });
        context.outbox.send_frame(
            recipients.into_iter().map(LinkId::Replica),
            &encode_frame(&message),
        );
    }

    /// Creates the last proposal again, if it has `block_digest`, with all but the `known` decisions.
    pub(super) fn create_response(
        &self,
        block_digest: Digest,
        known: Vec<Digest>,
    ) -> Option<PeerMessage> {
        let message @ Message::Proposal { proposal, .. } = self.last_proposal.as_ref()? else {
            return None;
        };
        let known = BTreeSet::from_iter(known);
        (proposal.statement.claim.get_block_digest() == Some(block_digest)).then(|| {
            compact_message(message.clone(), |signed| {
                Some(signed.compute_hash()).filter(|name| known.contains(name))
            })
        })
    }

    /// Queues `compact` for [`Self::expand_proposals`].
    pub(super) fn add_proposal(&mut self, peer: ReplicaId, compact: CompactProposal) {
        let proposals = self.waiting.entry(peer).or_default();
        if proposals.len() == WAITING_PROPOSAL_COUNT_MAX {
            proposals.pop_front();
        }
        proposals.push_back((compact, UploadWait::default()));
    }

    /// Passes each queued proposal to consensus, requests its missing decisions, or keeps it.
    pub(super) fn expand_proposals(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        mempool: &Mempool,
        bulk: &BulkDistribution,
        now: MonotonicTime,
    ) {
        let own_height = log.state.tip.height;
        context.close_transfers(|_, subject| matches!(subject, Subject::Proposal { height, .. } if *height <= own_height));
        let fault_count = context.options.trust_bundle.get_fault_count_max();
        for (&peer, proposals) in &mut self.waiting {
            proposals.retain_mut(|(compact, wait)| {
                let statement = compact.proposal.statement;
                if statement.height <= own_height {
                    return false;
                }
                if let Some(name) = wait.find_missing_name(&compact.block, mempool) {
                    // Later rounds must not depend on a transfer that an operator can defer (R8).
                    if statement.round as usize <= fault_count
                        && bulk.has_decision_in_transit(fault_count)
                        && mempool.list_early_holders(&[name]).len() > fault_count
                    {
                        wait.record_progress(now);
                    }
                    if now < wait.deadline {
                        return true;
                    }
                }
                match compact.expand(|name| mempool.find_signed(name)) {
                    Ok(message) => log.voter.consensus.handle_message(peer, message),
                    Err(ExpansionError::Incomplete { known }) => {
                        request_proposal(context, now, peer, &statement, known)
                    }
                    Err(error) => {
                        context
                            .evidence
                            .record_violation(peer, Violation::InvalidMessage, error)
                    }
                }
                false
            });
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let proposals = self.waiting.values().flatten();
        proposals.map(|(_, wait)| wait.deadline).min()
    }
}

/// Requests the proposal of `statement` from `peer`, unless the same request is in progress.
fn request_proposal(
    context: &mut Context,
    now: MonotonicTime,
    peer: ReplicaId,
    statement: &Statement,
    known: Vec<Digest>,
) {
    let Some(block_digest) = statement.claim.get_block_digest() else {
        return;
    };
    let subject = Subject::Proposal {
        height: statement.height,
        block_digest,
        known,
    };
    if context
        .incoming_transfers
        .iter_subjects(peer)
        .all(|requested| *requested != subject)
    {
        context.close_transfers(|source, requested| {
            source == peer && matches!(requested, Subject::Proposal { .. })
        });
        context.request_subject(now, peer, subject);
    }
}

/// Lists the large decisions in a proposal. If its round fails, the next one needs them again.
pub(super) fn list_large_decisions(response: &PeerMessage) -> Vec<SignedDecision> {
    let payload = match response {
        PeerMessage::Consensus(Message::Proposal { block, .. }) => Payload::decode(&block.payload),
        PeerMessage::CompactProposal(compact) => {
            Payload::decode(&compact.block.partial_block.payload)
        }
        _ => None,
    };
    let mut decisions = payload.unwrap_or_default().decisions;
    decisions.retain(|signed| Demand::from_decision(signed, RulesVersion::LATEST).is_large);
    decisions
}

fn compact_message(
    message: Message,
    find_name: impl FnMut(&SignedDecision) -> Option<Digest>,
) -> PeerMessage {
    if let Message::Proposal { proposal, block } = &message
        && block.payload.len() > INLINE_SIZE_MAX
        && let Some(block) = CompactBlock::new(block, find_name)
    {
        let proposal = proposal.clone();
        return PeerMessage::CompactProposal(CompactProposal { proposal, block });
    }
    PeerMessage::Consensus(message)
}
