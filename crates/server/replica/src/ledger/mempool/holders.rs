//! Tracks which peers hold each pending decision. From that follow the decisions that a proposal can
//! contain, and those that a peer needs to fetch (R8). A false report affects only speed.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use qlease_core::{Digest, MonotonicTime, ReplicaId};
use qlease_registry::DecisionDigest;

use super::{Mempool, PendingDecision};
use crate::message::{ANNOUNCEMENT_COUNT_MAX, PAYLOAD_DECISION_COUNT_MAX};

/// A peer has missed a decision if it holds one of the same queue that arrived here this much later.
const REORDERING_DURATION_MAX: Duration = Duration::from_millis(100);

/// A peer is no longer receiving a queue from its client after this long without a report of a new
/// decision. It exceeds one TCP retransmission timeout.
const UPLOAD_TIMEOUT: Duration = Duration::from_millis(400);

/// How long a large decision at the front of its queue waits for a quorum of holders.
const REMOVAL_QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
const BULK_QUORUM_TIMEOUT: Duration = Duration::from_secs(5);

/// The least number of names that are remembered for a peer. It exceeds a client's window.
const EARLY_NAME_COUNT: usize = 1 << 14;

/// The most recent names that a peer reported while this replica did not hold their decisions.
#[derive(Debug, Default)]
pub(super) struct EarlyNames([HashSet<Digest>; 2]);

/// How far a peer has received one queue.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PeerProgress {
    /// When the newest decision that the peer holds arrived at this replica.
    newest_received_at: MonotonicTime,
    reported_at: MonotonicTime,
}

impl PendingDecision {
    pub(in crate::ledger) fn is_held_by_quorum(&self) -> bool {
        self.holder_bits.count_ones() as usize + 1 >= self.quorum_size
    }

    fn is_held_by(&self, peer: ReplicaId) -> bool {
        self.holder_bits & (1 << peer.0) != 0
    }
}

impl Mempool {
    /// Records that `peer` holds the decisions with `names`. Returns whether it has fetched one.
    pub(in crate::ledger) fn add_holder(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        names: &[Digest],
    ) -> bool {
        let mut has_fetched = false;
        for name in names {
            let index = self.arrival_indexes.get(name);
            let Some(pending) = index.and_then(|index| self.decisions.get_mut(index)) else {
                let [newer, older] = &mut self.early_names.entry(peer).or_default().0;
                if newer.len() == EARLY_NAME_COUNT {
                    *older = std::mem::take(newer);
                }
                newer.insert(*name);
                continue;
            };
            if pending.is_held_by(peer) {
                continue;
            }
            pending.holder_bits |= 1 << peer.0;
            let queue = self.queues.entry(pending.demand.queue).or_default();
            if *name == pending.decision.get_digest() {
                has_fetched = true;
            } else {
                let progress = queue.peer_progress.entry(peer).or_default();
                progress.newest_received_at = progress.newest_received_at.max(pending.received_at);
                progress.reported_at = now;
            }
            if pending.is_held_by_quorum() {
                let backlog = self.backlogs.entry(pending.demand.queue).or_default();
                backlog.record_replication(&mut pending.backlog_entry);
                if pending.available_at.is_none() {
                    (pending.available_at, queue.released_at) = (Some(now), now);
                }
            }
        }
        has_fetched
    }

    /// Forgets what a restarted `peer` held.
    pub(in crate::ledger) fn remove_holder(&mut self, peer: ReplicaId) {
        self.early_names.remove(&peer);
        for pending in self.decisions.values_mut() {
            pending.holder_bits &= !(1 << peer.0);
        }
    }

    /// Makes the oldest decision of each queue available without a quorum. A single decision thus
    /// waits for no report, and every queue advances even if the mempools hold different decisions.
    pub(in crate::ledger) fn release_oldest_decisions(&mut self, now: MonotonicTime) {
        for queue in self.queues.values_mut() {
            let oldest = queue.arrival_indexes.first();
            let Some(pending) = oldest.and_then(|index| self.decisions.get_mut(index)) else {
                continue;
            };
            let timeout = match pending.demand {
                demand if demand.is_bulk() => BULK_QUORUM_TIMEOUT,
                demand if demand.is_large => REMOVAL_QUORUM_TIMEOUT,
                _ => Duration::ZERO,
            };
            if pending.available_at.is_none()
                && now >= pending.received_at.max(queue.released_at) + timeout
            {
                (pending.available_at, queue.released_at) = (Some(now), now);
            }
        }
    }

    /// Lists the decisions that each of `peers` lacks and is probably not receiving from a client.
    pub(in crate::ledger) fn list_missed_decisions(
        &self,
        now: MonotonicTime,
        peers: impl IntoIterator<Item = ReplicaId>,
    ) -> BTreeMap<ReplicaId, Vec<DecisionDigest>> {
        let mut missed = BTreeMap::from_iter(peers.into_iter().map(|peer| (peer, Vec::new())));
        let decisions = self.interleave_queues().take(PAYLOAD_DECISION_COUNT_MAX);
        for (index, pending) in decisions.enumerate() {
            // Beyond the front, a peer that lacks what a quorum holds has probably paused reading.
            if pending.demand.is_bulk()
                || (index >= ANNOUNCEMENT_COUNT_MAX && pending.is_held_by_quorum())
            {
                continue;
            }
            for (peer, digests) in &mut missed {
                if !pending.is_held_by(*peer)
                    && digests.len() < ANNOUNCEMENT_COUNT_MAX
                    && self.is_upload_overdue(now, *peer, pending)
                {
                    digests.push(pending.decision.get_digest());
                }
            }
        }
        missed
    }

    /// Lists the peers that reported one of `names` while this replica lacked its decision.
    pub(in crate::ledger) fn list_early_holders(&self, names: &[Digest]) -> Vec<ReplicaId> {
        let holders = self.early_names.iter().filter(|(_, early)| {
            let mut sets = early.0.iter();
            sets.any(|set| names.iter().any(|name| set.contains(name)))
        });
        holders.map(|(peer, _)| *peer).collect()
    }

    /// Applies the reports that preceded the arrival of the decision with `names`.
    pub(super) fn add_early_holders(&mut self, now: MonotonicTime, names: [Digest; 2]) {
        // Removing the names keeps the sets within the CPU's cache.
        let holders = self.early_names.iter_mut().filter_map(|(peer, early)| {
            let mut sets = early.0.iter_mut().filter(|set| !set.is_empty());
            sets.any(|set| names.iter().any(|name| set.remove(name)))
                .then_some(*peer)
        });
        for peer in Vec::from_iter(holders) {
            self.add_holder(now, peer, &names[..1]);
        }
    }

    fn is_upload_overdue(
        &self,
        now: MonotonicTime,
        peer: ReplicaId,
        pending: &PendingDecision,
    ) -> bool {
        let progress = self.queues[&pending.demand.queue].peer_progress.get(&peer);
        let received_until = progress
            .filter(|progress| now < progress.reported_at + UPLOAD_TIMEOUT)
            .map_or(now, |progress| progress.newest_received_at);
        pending.received_at + REORDERING_DURATION_MAX <= received_until
    }
}
