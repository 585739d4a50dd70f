//! One attempt to fetch a snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId};

use crate::link::{LinkId, Outbox};
use crate::message::{
    Nonce, PeerMessage, SnapshotChunk, SnapshotManifest, SnapshotRequest, SnapshotScope,
};

/// The first attempt fails after this long without a manifest or chunk. Peers hash about 1.2 GB in
/// this time. Each further attempt waits twice as long, so that a snapshot of any size completes.
const FIRST_TIMEOUT: Duration = Duration::from_secs(10);

/// Added to the timeout for each decision in the audit log: about three times what hashing takes.
const TIMEOUT_PER_DECISION: Duration = Duration::from_micros(100);

/// How long a chunk request stays assigned to one peer.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);

pub(in crate::ledger) struct Download {
    nonce: Nonce,
    scope: SnapshotScope,
    /// The first manifest of each peer.
    offers: BTreeMap<ReplicaId, SnapshotManifest>,
    /// The manifest that f + 1 peers offered.
    manifest: Option<SnapshotManifest>,
    missing_chunks: BTreeSet<u32>,
    /// Each peer's unanswered request: the chunk index and the time of the request.
    requests: BTreeMap<ReplicaId, (u32, MonotonicTime)>,
    timeout: Duration,
    last_progress_at: MonotonicTime,
}

impl Download {
    pub(in crate::ledger) fn new(now: MonotonicTime, nonce: Nonce, scope: SnapshotScope) -> Self {
        Self {
            nonce,
            scope,
            offers: BTreeMap::new(),
            manifest: None,
            missing_chunks: BTreeSet::new(),
            requests: BTreeMap::new(),
            timeout: FIRST_TIMEOUT,
            last_progress_at: now,
        }
    }

    /// Allows the peers time to hash a history of `decision_count` decisions.
    pub(in crate::ledger) fn with_history_length(self, decision_count: u64) -> Self {
        Self {
            timeout: FIRST_TIMEOUT + TIMEOUT_PER_DECISION.mul_f64(decision_count as f64),
            ..self
        }
    }

    pub(in crate::ledger) fn get_scope(&self) -> SnapshotScope {
        self.scope
    }

    pub(in crate::ledger) fn create_request(&self, peer: ReplicaId) -> SnapshotRequest {
        SnapshotRequest {
            nonce: self.nonce,
            scope: self.scope,
            needs_manifest: !self.offers.contains_key(&peer),
        }
    }

    /// Returns true once, when more than `fault_count` peers have offered the same manifest.
    pub(in crate::ledger) fn handle_manifest(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        manifest: SnapshotManifest,
        fault_count: usize,
    ) -> bool {
        if manifest.nonce != self.nonce || self.offers.contains_key(&peer) {
            return false;
        }
        let is_accepted = self.manifest.is_none()
            && self
                .offers
                .values()
                .filter(|offer| **offer == manifest)
                .count()
                >= fault_count;
        if is_accepted {
            self.missing_chunks = (0..manifest.chunk_hashes.len() as u32).collect();
            self.manifest = Some(manifest.clone());
            self.restart_timeout(now);
        }
        self.offers.insert(peer, manifest);
        is_accepted
    }

    /// Returns whether `chunk` is a missing chunk of the accepted manifest. A peer that sends a
    /// wrong chunk keeps its request until that times out, so it slows down one chunk at a time.
    pub(in crate::ledger) fn handle_chunk(
        &mut self,
        now: MonotonicTime,
        chunk: &SnapshotChunk,
    ) -> bool {
        let is_expected = self.missing_chunks.contains(&chunk.index)
            && self.manifest.as_ref().is_some_and(|manifest| {
                manifest.chunk_hashes[chunk.index as usize] == chunk.compute_hash()
            });
        if is_expected {
            self.missing_chunks.remove(&chunk.index);
            self.requests.retain(|_, (index, _)| *index != chunk.index);
            self.restart_timeout(now);
        }
        is_expected
    }

    pub(in crate::ledger) fn is_complete(&self) -> bool {
        self.manifest.is_some() && self.missing_chunks.is_empty()
    }

    /// Asks every idle source for one chunk. The last chunks are requested from several sources,
    /// so that no single peer can hold up the end of the transfer.
    pub(in crate::ledger) fn request_chunks(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        self.requests
            .retain(|_, (_, requested_at)| now < *requested_at + CHUNK_TIMEOUT);
        let Some(first_missing) = self.missing_chunks.first() else {
            return;
        };
        for (peer, offer) in &self.offers {
            if self.requests.contains_key(peer) || Some(offer) != self.manifest.as_ref() {
                continue;
            }
            let is_unassigned = |index: &&u32| {
                self.requests
                    .values()
                    .all(|(requested, _)| requested != *index)
            };
            let index = *self
                .missing_chunks
                .iter()
                .find(is_unassigned)
                .unwrap_or(first_missing);
            self.requests.insert(*peer, (index, now));
            outbox.send_message(LinkId::Replica(*peer), &PeerMessage::GetChunk { index });
        }
    }

    pub(in crate::ledger) fn restart_timeout(&mut self, now: MonotonicTime) {
        self.last_progress_at = now;
    }

    pub(in crate::ledger) fn has_timed_out(&self, now: MonotonicTime) -> bool {
        now >= self.last_progress_at + self.timeout
    }

    pub(in crate::ledger) fn start_next_attempt(&mut self, now: MonotonicTime, nonce: Nonce) {
        *self = Self {
            timeout: self.timeout.saturating_mul(2),
            ..Self::new(now, nonce, self.scope)
        };
    }
}
