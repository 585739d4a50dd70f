//! Sends large proposals in compact form, and expands those of other replicas.

use std::collections::BTreeSet;
use std::time::Duration;

use qlease_consensus::Message;
use qlease_core::{Digest, MonotonicTime, ReplicaId};
use qlease_registry::DecisionDigest;

use super::context::Context;
use super::evidence::Violation;
use super::mempool::Mempool;
use super::phase::Phase;
use crate::compact_proposal::{CompactProposal, ExpansionError};
use crate::link::LinkId;
use crate::message::PeerMessage;

/// A smaller payload is sent whole. It fits TCP's initial window, so omitting decisions would save
/// no time and could cost a round trip.
const COMPACT_PAYLOAD_SIZE_MIN: usize = 12 << 10;

/// A decision that arrived more recently is sent whole, because the peers may still be verifying it.
const OMISSION_AGE: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct ProposalTransfer {
    /// The last proposal that this replica sent, for peers that cannot expand it.
    last_proposal: Option<Message>,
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
            mempool
                .get_decision(digest)
                .is_some_and(|pending| pending.received_at + OMISSION_AGE <= now)
        }));
    }

    /// Repeats the last proposal, if it has `block_digest`, with all but the `known` decisions.
    pub(super) fn send_proposal(
        &self,
        context: &mut Context,
        peer: ReplicaId,
        block_digest: Digest,
        known: Vec<DecisionDigest>,
    ) {
        if let Some(message @ Message::Proposal { proposal, .. }) = &self.last_proposal
            && proposal.statement.claim.get_block_digest() == Some(block_digest)
        {
            let known = BTreeSet::from_iter(known);
            let response = compact_message(message.clone(), |digest| known.contains(digest));
            context
                .outbox
                .send_message(LinkId::Replica(peer), &response);
        }
    }
}

pub(super) fn handle_compact_proposal(
    context: &mut Context,
    phase: &mut Phase,
    mempool: &Mempool,
    peer: ReplicaId,
    compact: &CompactProposal,
) {
    let statement = compact.proposal.statement;
    let (Some(log), Some(block_digest)) = (phase.get_log_mut(), statement.claim.get_block_digest())
    else {
        return;
    };
    if statement.height <= log.state.tip.height {
        return;
    }
    match compact.expand(|digest| Some(mempool.get_decision(digest)?.decision.get_signed())) {
        Ok(message) => log.voter.consensus.handle_message(peer, message),
        Err(ExpansionError::Incomplete { known }) => context.outbox.send_message(
            LinkId::Replica(peer),
            &PeerMessage::GetProposal {
                block_digest,
                known,
            },
        ),
        Err(error) => context
            .evidence
            .record_violation(peer, Violation::InvalidMessage, error),
    }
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
