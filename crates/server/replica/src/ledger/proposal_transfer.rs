//! Sends large proposals in compact form, and expands those of other replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_consensus::{Message, Statement};
use qlease_core::{Digest, MonotonicTime, ReplicaId};
use qlease_registry::{DecisionDigest, SignedDecision};

use super::block_space::Demand;
use super::bulk::BulkDistribution;
use super::context::Context;
use super::evidence::Violation;
use super::mempool::Mempool;
use super::phase::Log;
use super::transfer::Subject;
use crate::compact_proposal::{CompactProposal, ExpansionError};
use crate::message::{Payload, PeerMessage};

/// A smaller payload is sent whole. It fits TCP's initial window, so omitting decisions would save
/// no time and could cost a round trip.
const COMPACT_PAYLOAD_SIZE_MIN: usize = 12 << 10;

/// A decision that arrived more recently is sent whole, because the peers may still be verifying it.
const OMISSION_AGE: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct ProposalTransfer {
    /// The last proposal that this replica sent, for peers that cannot expand it.
    last_proposal: Option<Message>,
    /// Each with the mempool's count of bulk arrivals at the last attempt to expand it.
    unexpanded: BTreeMap<ReplicaId, (CompactProposal, Option<u64>)>,
}

impl ProposalTransfer {
    pub(super) fn broadcast_consensus_message(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
        message: Message,
    ) {
        if matches!(message, Message::Proposal { .. }) {
            self.last_proposal = Some(message.clone());
        }
        context.broadcast_message(&compact_message(message, |digest| {
            mempool.get_decision(digest).is_some_and(|pending| {
                pending.demand.is_bulk() || pending.received_at + OMISSION_AGE <= now
            })
        }));
    }

    /// Creates the last proposal again, if it has `block_digest`, with all but the `known` decisions.
    pub(super) fn create_response(
        &self,
        block_digest: Digest,
        known: Vec<DecisionDigest>,
    ) -> Option<PeerMessage> {
        let message @ Message::Proposal { proposal, .. } = self.last_proposal.as_ref()? else {
            return None;
        };
        let known = BTreeSet::from_iter(known);
        (proposal.statement.claim.get_block_digest() == Some(block_digest))
            .then(|| compact_message(message.clone(), |digest| known.contains(digest)))
    }

    /// Queues `compact` for [`Self::expand_proposals`], in place of the last one of `peer`.
    pub(super) fn add_proposal(&mut self, peer: ReplicaId, compact: CompactProposal) {
        self.unexpanded.insert(peer, (compact, None));
    }

    /// Passes the queued proposals to consensus, requests their missing decisions, or keeps them
    /// until another bulk decision arrives.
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
        let arrival_count = mempool.get_bulk_arrival_count();
        self.unexpanded.retain(|&peer, (compact, previous_count)| {
            let statement = compact.proposal.statement;
            if statement.height <= own_height {
                return false;
            }
            if previous_count.replace(arrival_count) == Some(arrival_count) {
                return true;
            }
            match compact.expand(|digest| Some(mempool.get_decision(digest)?.decision.get_signed()))
            {
                Ok(message) => log.voter.consensus.handle_message(peer, message),
                Err(ExpansionError::Incomplete { known }) => {
                    let is_in_transit = compact.omitted.iter().any(|(_, digest)| {
                        mempool.get_decision(digest).is_none()
                            && bulk.count_holders(digest) > fault_count
                    });
                    // Later rounds must not depend on the mempool, which may have no room.
                    if is_in_transit && statement.round as usize <= 2 * fault_count {
                        return true;
                    }
                    request_proposal(context, now, peer, &statement, known);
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

/// Requests the proposal of `statement` from `peer`, unless the same request is in progress.
fn request_proposal(
    context: &mut Context,
    now: MonotonicTime,
    peer: ReplicaId,
    statement: &Statement,
    known: Vec<DecisionDigest>,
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

/// Lists the bulk decisions in a proposal. If its round fails, the next one needs them again.
pub(super) fn list_bulk_decisions(response: &PeerMessage) -> Vec<SignedDecision> {
    let payload = match response {
        PeerMessage::Consensus(Message::Proposal { block, .. }) => Payload::decode(&block.payload),
        PeerMessage::CompactProposal(compact) => Payload::decode(&compact.partial_block.payload),
        _ => None,
    };
    let mut decisions = payload.unwrap_or_default().decisions;
    decisions.retain(|signed| Demand::from_decision(signed).is_bulk());
    decisions
}

fn compact_message(message: Message, can_omit: impl Fn(&DecisionDigest) -> bool) -> PeerMessage {
    if let Message::Proposal { proposal, block } = &message
        && block.payload.len() >= COMPACT_PAYLOAD_SIZE_MIN
        && let Some(compact) = CompactProposal::new(proposal, block, can_omit)
    {
        return PeerMessage::CompactProposal(compact);
    }
    PeerMessage::Consensus(message)
}
