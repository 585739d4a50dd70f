//! Announces pending decisions to the peers, and fetches those that they announce (R8).

use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};
use qlease_registry::{DecisionDigest, SignedDecision, find_decision_record};

use super::activation::check_activation;
use super::backoff::PeerBackoffs;
use super::block_space::BLOCK_WEIGHT_MAX;
use super::context::Context;
use super::mempool::Mempool;
use super::peers::Peers;
use super::phase::Phase;
use super::records::RegistryRecords;
use crate::ReplicaError;
use crate::link::LinkId;
use crate::message::PeerMessage;

/// R8: a decision is announced to the peers once it has been pending for this long. Clients send
/// to all replicas, so most decisions commit earlier and are never forwarded.
const ANNOUNCEMENT_AGE: Duration = Duration::from_millis(100);

/// The age for a decision behind a full block of its author's. The next block cannot contain it, and
/// a peer that lacks it is probably still receiving it from the client.
const BACKLOG_ANNOUNCEMENT_AGE: Duration = Duration::from_secs(1);

/// The most digests in one heartbeat, 4 kB. Later decisions follow as earlier ones commit.
const ANNOUNCEMENT_COUNT_MAX: usize = 128;

#[derive(Default)]
pub(super) struct DecisionFetcher {
    backoffs: PeerBackoffs<DecisionDigest>,
}

impl DecisionFetcher {
    pub(super) fn reset_backoff(&mut self, peer: ReplicaId) {
        self.backoffs.remove(&peer);
    }

    pub(super) fn request_unknown_decisions(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
        peer: ReplicaId,
        announced: Vec<DecisionDigest>,
    ) -> Result<(), ReplicaError> {
        let mut unknown = Vec::new();
        for digest in announced.into_iter().take(ANNOUNCEMENT_COUNT_MAX) {
            if !is_decision_known(context, mempool, &digest)? {
                unknown.push(digest);
            }
        }
        let backoff = self.backoffs.entry(peer).or_default();
        let unknown = backoff.poll_keys(now, &context.options.timeouts, unknown);
        if !unknown.is_empty() {
            context
                .outbox
                .send_message(LinkId::Replica(peer), &PeerMessage::GetDecisions(unknown));
        }
        Ok(())
    }
}

/// Lists the decisions to announce in a heartbeat at `now`.
pub(super) fn list_announcements(mempool: &Mempool, now: MonotonicTime) -> Vec<DecisionDigest> {
    mempool
        .interleave_queues()
        .take(ANNOUNCEMENT_COUNT_MAX)
        .filter_map(|(pending, preceding_weight)| {
            let age_min = if preceding_weight < BLOCK_WEIGHT_MAX {
                ANNOUNCEMENT_AGE
            } else {
                BACKLOG_ANNOUNCEMENT_AGE
            };
            (pending.received_at + age_min <= now).then_some(pending)
        })
        .map(|pending| pending.decision.get_digest())
        .collect()
}

/// Sends `peer` those pending decisions of `digests` that fit the block at `height`.
pub(super) fn send_decisions(
    context: &mut Context,
    mempool: &Mempool,
    height: Height,
    peer: ReplicaId,
    digests: &[DecisionDigest],
) {
    let pending = digests
        .iter()
        .take(ANNOUNCEMENT_COUNT_MAX)
        .filter_map(|digest| mempool.get_decision(digest));
    let decisions = mempool.select_decisions(height, pending);
    context
        .outbox
        .send_message(LinkId::Replica(peer), &PeerMessage::Decisions(decisions));
}

pub(super) fn add_forwarded_decisions(
    context: &Context,
    phase: &Phase,
    mempool: &mut Mempool,
    peers: &Peers,
    now: MonotonicTime,
    decisions: Vec<SignedDecision>,
) -> Result<(), ReplicaError> {
    for signed in decisions.into_iter().take(ANNOUNCEMENT_COUNT_MAX) {
        // A rejection is no evidence: the sender may have verified at another height.
        if !is_decision_known(context, mempool, &signed.compute_digest())?
            && check_activation(context, peers, now, &signed).is_ok()
            && let Some(log) = phase.get_log()
        {
            mempool.add_decision(now, &log.state.registry, signed).ok();
        }
    }
    Ok(())
}

fn is_decision_known(
    context: &Context,
    mempool: &Mempool,
    digest: &DecisionDigest,
) -> Result<bool, ReplicaError> {
    Ok(mempool.get_decision(digest).is_some()
        || find_decision_record(&RegistryRecords::new(context.storage.open_view()?), digest)?
            .is_some())
}
