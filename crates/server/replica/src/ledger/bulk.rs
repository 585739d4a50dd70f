//! Distributes bulk decisions before they are proposed (`journal/slow-links.md`).
//!
//! A bulk decision, such as one batch of an import, enters a block only when a quorum holds it. The
//! block then names it by digest, so a revocation in the same or a later block waits for no transfer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId};
use qlease_registry::DecisionDigest;

use super::context::Context;
use super::decision_transfer::is_decision_known;
use super::heartbeat::HEARTBEAT_INTERVAL;
use super::mempool::Mempool;
use super::peers::{HEARTBEAT_TIMEOUT, Peers};
use super::transfer::{HEDGE_DELAY, Subject};
use crate::ReplicaError;
use crate::link::{LinkId, encode_frame};
use crate::message::{ANNOUNCEMENT_COUNT_MAX, PeerMessage};

/// A missing decision is fetched this long after its announcement, and after the last progress of
/// any client's upload. Until then the client is probably still sending it.
const FETCH_DELAY: Duration = Duration::from_millis(500);

/// The shortest time between two requests to one peer for one decision.
const REFETCH_DELAY: Duration = Duration::from_secs(2);

/// After this long without any decision reaching a quorum, the oldest is proposed regardless. The
/// replicas' mempools may be full of different decisions.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct BulkDistribution {
    announcements: BTreeMap<ReplicaId, Announcement>,
    upload_progressed_at: MonotonicTime,
    /// When a decision last became available for proposals.
    released_at: MonotonicTime,
    next_announcement_at: MonotonicTime,
    /// The mempool's count at the last announcement.
    arrival_count: u64,
    due_at: Option<MonotonicTime>,
}

struct Announcement {
    received_at: MonotonicTime,
    digests: BTreeSet<DecisionDigest>,
    /// Those that this replica lacks, in the peer's order, each with its earliest request time.
    missing: Vec<(DecisionDigest, MonotonicTime)>,
}

impl BulkDistribution {
    pub(super) fn handle_announcement(
        &mut self,
        context: &Context,
        mempool: &Mempool,
        now: MonotonicTime,
        peer: ReplicaId,
        digests: Vec<DecisionDigest>,
    ) -> Result<(), ReplicaError> {
        let previous = self.announcements.remove(&peer);
        let request_times =
            BTreeMap::from_iter(previous.into_iter().flat_map(|previous| previous.missing));
        let mut missing = Vec::new();
        for digest in &digests {
            if !is_decision_known(context, mempool, digest)? {
                missing.push((
                    *digest,
                    request_times
                        .get(digest)
                        .copied()
                        .unwrap_or(now + FETCH_DELAY),
                ));
            }
        }
        self.announcements.insert(
            peer,
            Announcement {
                received_at: now,
                digests: BTreeSet::from_iter(digests),
                missing,
            },
        );
        self.due_at = Some(now);
        Ok(())
    }

    /// Records that part of an operator's large request has arrived.
    pub(super) fn record_upload_progress(&mut self, now: MonotonicTime) {
        self.upload_progressed_at = now;
    }

    pub(super) fn advance_distribution(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        peers: &Peers,
        now: MonotonicTime,
        is_active: bool,
    ) -> Result<(), ReplicaError> {
        let has_arrival = self.arrival_count != mempool.get_bulk_arrival_count();
        if !has_arrival && self.due_at.is_none_or(|due_at| now < due_at) {
            return Ok(());
        }
        self.arrival_count = mempool.get_bulk_arrival_count();
        self.announcements.retain(|_, announcement| {
            is_active && now < announcement.received_at + HEARTBEAT_TIMEOUT
        });
        let held = Vec::from_iter(
            mempool
                .iter_bulk_decisions()
                .take(ANNOUNCEMENT_COUNT_MAX)
                .map(|pending| pending.decision.get_digest()),
        );
        self.due_at = (held.len() + self.announcements.len() > 0).then(|| now + HEDGE_DELAY);
        if is_active && !held.is_empty() {
            self.release_decisions(context, mempool, peers, now);
            if has_arrival || now >= self.next_announcement_at {
                self.next_announcement_at = now + HEARTBEAT_INTERVAL;
                let recipients = context
                    .list_peer_ids()
                    .filter(|peer| peers.supports_transfers(*peer));
                context.outbox.send_frame(
                    recipients.map(LinkId::Replica),
                    &encode_frame(&PeerMessage::BulkDecisions(held)),
                );
            }
        }
        self.request_missing_decisions(context, mempool, now)
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.due_at
    }

    /// Makes the decisions that a quorum holds available for proposals.
    fn release_decisions(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        peers: &Peers,
        now: MonotonicTime,
    ) {
        // A peer of rules version 1 does not announce bulk decisions, and counts as holding all.
        let assumed_count = 1 + peers
            .iter_connected(now)
            .filter(|(peer, _)| !peers.supports_transfers(*peer))
            .count();
        let quorum_size = context.options.trust_bundle.get_quorum_size();
        let waiting = mempool
            .iter_bulk_decisions()
            .filter(|pending| pending.available_at.is_none());
        for (digest, received_at) in Vec::from_iter(
            waiting.map(|pending| (pending.decision.get_digest(), pending.received_at)),
        ) {
            if assumed_count + self.count_holders(&digest) >= quorum_size
                || now >= received_at.max(self.released_at) + QUORUM_TIMEOUT
            {
                self.released_at = now;
                mempool.set_available(now, &digest);
            }
        }
    }

    fn request_missing_decisions(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
    ) -> Result<(), ReplicaError> {
        for announcement in self.announcements.values_mut() {
            announcement
                .missing
                .retain(|(digest, _)| mempool.get_decision(digest).is_none());
        }
        context.close_transfers(|peer, subject| {
            let mut missing = self.announcements.get(&peer).into_iter().flat_map(|announcement| &announcement.missing);
            matches!(subject, Subject::BulkDecision(requested) if missing.all(|(digest, _)| digest != requested))
        });
        if now < self.upload_progressed_at + FETCH_DELAY {
            return Ok(());
        }
        for (peer, Announcement { missing, .. }) in &mut self.announcements {
            let transfers = &context.incoming_transfers;
            if !transfers
                .iter_subjects(*peer)
                .any(|subject| matches!(subject, Subject::BulkDecision(_)))
                && let Some((digest, request_time)) = missing.iter_mut().find(|(digest, time)| {
                    *time <= now
                        && transfers
                            .count_sources(&Subject::BulkDecision(*digest))
                            .is_some()
                })
            {
                *request_time = now + REFETCH_DELAY;
                if !is_decision_known(context, mempool, digest)? {
                    context.request_subject(now, *peer, Subject::BulkDecision(*digest));
                }
            }
        }
        Ok(())
    }

    /// Returns how many peers announce `digest`.
    pub(super) fn count_holders(&self, digest: &DecisionDigest) -> usize {
        self.announcements
            .values()
            .filter(|announcement| announcement.digests.contains(digest))
            .count()
    }
}
