//! Fetches the decisions that the peers' heartbeats announce, and answers their requests (R8).

use std::collections::BTreeMap;

use qlease_core::{Height, MonotonicTime, ReplicaId};
use qlease_registry::{DecisionDigest, SignedDecision, find_stored_decision};

use super::activation::check_activation;
use super::context::Context;
use super::mempool::{Mempool, Source};
use super::peers::Peers;
use super::phase::Phase;
use super::records::RegistryRecords;
use super::repetition::PeerSchedules;
use super::transfer::{HEDGE_DELAY, Subject, has_common_digest};
use crate::ReplicaError;
use crate::message::{ANNOUNCEMENT_COUNT_MAX, PeerMessage};

#[derive(Default)]
pub(super) struct DecisionFetcher {
    /// The decisions of each peer's last heartbeat that this replica lacks.
    missing: BTreeMap<ReplicaId, Vec<DecisionDigest>>,
    backoffs: PeerSchedules<DecisionDigest>,
    /// When each peer is asked for decisions that other peers have been asked for.
    hedge_times: BTreeMap<ReplicaId, MonotonicTime>,
    has_new_decisions: bool,
}

impl DecisionFetcher {
    pub(super) fn reset_backoff(&mut self, peer: ReplicaId) {
        self.backoffs.remove(&peer);
    }

    pub(super) fn handle_announcement(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
        peer: ReplicaId,
        announced: Vec<DecisionDigest>,
    ) -> Result<(), ReplicaError> {
        self.missing.insert(peer, announced);
        self.update_request(context, mempool, now, peer)
    }

    /// Ends the request that a response of `sender` with `digests` answers, and checks all others.
    pub(super) fn handle_response(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        digests: &[DecisionDigest],
    ) {
        context.close_transfers(|peer, subject| {
            matches!(subject, Subject::Decisions(requested) if peer == sender && has_common_digest(requested, digests))
        });
        self.has_new_decisions |= !digests.is_empty();
    }

    pub(super) fn handle_timeout(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
    ) -> Result<(), ReplicaError> {
        let has_new_decisions = std::mem::take(&mut self.has_new_decisions);
        for peer in context.list_peer_ids() {
            if has_new_decisions || self.hedge_times.get(&peer).is_some_and(|time| *time <= now) {
                self.update_request(context, mempool, now, peer)?;
            }
        }
        Ok(())
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.hedge_times.values().copied().min()
    }

    /// Ends the request to `peer` if it is obsolete, and makes the next one if that is due.
    fn update_request(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
        peer: ReplicaId,
    ) -> Result<(), ReplicaError> {
        let hedge_time = self.hedge_times.remove(&peer).unwrap_or(now + HEDGE_DELAY);
        let missing = self.missing.entry(peer).or_default();
        for digest in std::mem::take(missing) {
            if !is_decision_known(context, mempool, &digest)? {
                missing.push(digest);
            }
        }
        context.close_transfers(|source, subject| {
            matches!(subject, Subject::Decisions(requested) if source == peer && !has_common_digest(requested, missing))
        });
        let transfers = &context.incoming_transfers;
        if transfers
            .iter_subjects(peer)
            .any(|subject| matches!(subject, Subject::Decisions(_)))
        {
            return Ok(());
        }
        let backoff = self.backoffs.entry(peer).or_default();
        let digests =
            backoff.poll_keys(now, &context.options.timeouts, missing.clone(), |digest| {
                let source_count = transfers.count_sources(&Subject::Decisions(vec![*digest]));
                if source_count > Some(0) && now < hedge_time {
                    self.hedge_times.insert(peer, hedge_time);
                    return false;
                }
                source_count.is_some()
            });
        if !digests.is_empty() {
            context.request_subject(now, peer, Subject::Decisions(digests));
        }
        Ok(())
    }
}

/// Creates the response with those pending decisions of `digests` that fit the block at `height`.
pub(super) fn create_response(
    mempool: &Mempool,
    height: Height,
    digests: &[DecisionDigest],
) -> PeerMessage {
    let pending = digests
        .iter()
        .take(ANNOUNCEMENT_COUNT_MAX)
        .filter_map(|digest| mempool.get_decision(digest));
    PeerMessage::Decisions(mempool.select_decisions(height, pending))
}

/// Adds the valid ones of `decisions` to the mempool, and returns the digests of all.
pub(super) fn add_forwarded_decisions(
    context: &Context,
    phase: &Phase,
    mempool: &mut Mempool,
    peers: &Peers,
    now: MonotonicTime,
    decisions: Vec<SignedDecision>,
) -> Result<Vec<DecisionDigest>, ReplicaError> {
    let mut digests = Vec::new();
    for signed in decisions.into_iter().take(ANNOUNCEMENT_COUNT_MAX) {
        let digest = signed.compute_digest();
        digests.push(digest);
        // A rejection is no evidence: the sender may have verified at another height.
        if !is_decision_known(context, mempool, &digest)?
            && check_activation(context, peers, now, &signed).is_ok()
            && let Some(log) = phase.get_log()
        {
            mempool
                .add_decision(now, &log.state.registry, signed, Source::Replica)
                .ok();
        }
    }
    Ok(digests)
}

pub(super) fn is_decision_known(
    context: &Context,
    mempool: &Mempool,
    digest: &DecisionDigest,
) -> Result<bool, ReplicaError> {
    Ok(mempool.get_decision(digest).is_some()
        || find_stored_decision(&RegistryRecords::new(context.storage.open_view()?), digest)?
            .is_some())
}
