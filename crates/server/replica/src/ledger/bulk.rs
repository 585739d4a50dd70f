//! Fetches the bulk decisions, such as the batches of an import, that no client sends to this replica
//! (`journal/slow-links.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId};
use qlease_registry::DecisionDigest;

use super::context::Context;
use super::decision_transfer::is_decision_known;
use super::heartbeat::HEARTBEAT_INTERVAL;
use super::mempool::Mempool;
use super::peers::HEARTBEAT_TIMEOUT;
use super::transfer::{HEDGE_DELAY, Subject};
use crate::ReplicaError;
use crate::message::{ANNOUNCEMENT_COUNT_MAX, PeerMessage};

/// A missing decision is fetched this long after its announcement, and after the last progress of
/// any client's upload. Until then the client is probably still sending it.
const FETCH_DELAY: Duration = Duration::from_millis(500);

/// The shortest time between two requests to one peer for one decision.
const REFETCH_DELAY: Duration = Duration::from_secs(2);

/// Uploads defer a fetch for at most this long after the arrival of the last missing decision, so
/// those of other decisions cannot suppress it. It allows for the largest decision at 5 Mbit/s.
const DEFERRAL_DURATION_MAX: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct BulkDistribution {
    announcements: BTreeMap<ReplicaId, Announcement>,
    upload_progressed_at: MonotonicTime,
    /// Since when decisions have been missing without any of them arriving.
    missing_since: Option<MonotonicTime>,
    next_announcement_at: MonotonicTime,
    /// The mempool's count at the last announcement.
    arrival_count: u64,
    due_at: Option<MonotonicTime>,
}

struct Announcement {
    received_at: MonotonicTime,
    /// The decisions that this replica lacks, in the peer's order, each with its earliest request time.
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
        mempool: &Mempool,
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
        if is_active && !held.is_empty() && (has_arrival || now >= self.next_announcement_at) {
            self.next_announcement_at = now + HEARTBEAT_INTERVAL;
            context.broadcast_message(&PeerMessage::BulkDecisions(held));
        }
        self.request_missing_decisions(context, mempool, now)
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.due_at
    }

    /// Returns whether a correct peer announces a bulk decision that this replica lacks.
    pub(super) fn has_decision_in_transit(&self, fault_count: usize) -> bool {
        let announcements = self.announcements.values();
        announcements
            .filter(|announcement| !announcement.missing.is_empty())
            .count()
            > fault_count
    }

    fn request_missing_decisions(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
    ) -> Result<(), ReplicaError> {
        let (mut has_arrival, mut is_missing) = (false, false);
        for Announcement { missing, .. } in self.announcements.values_mut() {
            let previous_count = missing.len();
            missing.retain(|(digest, _)| mempool.get_decision(digest).is_none());
            has_arrival |= missing.len() < previous_count;
            is_missing |= !missing.is_empty();
        }
        let missing_since = self.missing_since.filter(|_| !has_arrival).unwrap_or(now);
        self.missing_since = is_missing.then_some(missing_since);
        context.close_transfers(|peer, subject| {
            let mut missing = self.announcements.get(&peer).into_iter().flat_map(|announcement| &announcement.missing);
            matches!(subject, Subject::BulkDecision(requested) if missing.all(|(digest, _)| digest != requested))
        });
        if now
            < (self.upload_progressed_at + FETCH_DELAY).min(missing_since + DEFERRAL_DURATION_MAX)
        {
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
}
