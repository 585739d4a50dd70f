//! One attempt to fetch a snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_core::{Digest, Height, MonotonicTime, ReplicaId};

use super::server::CHUNK_BYTES;
use crate::ledger::context::Context;
use crate::ledger::peers::Peers;
use crate::ledger::transfer::Subject;
use crate::message::{Nonce, SnapshotManifest, SnapshotRequest, SnapshotScope};

/// The first attempt fails after this long without a manifest or chunk. Peers hash about 1.2 GB in
/// this time. Each further attempt waits twice as long, so that a snapshot of any size completes.
const FIRST_TIMEOUT: Duration = Duration::from_secs(10);

/// Added to the timeout for each decision in the audit log: about three times what hashing takes.
const TIMEOUT_PER_DECISION: Duration = Duration::from_micros(100);

/// The timeout for the manifest of an earlier process's snapshot. Peers send it at once or never.
const RESUMPTION_TIMEOUT: Duration = Duration::from_millis(1500);

/// A source is given up after this many chunks in a row that it was the first to be asked for, and
/// did not deliver.
const FAILURE_COUNT_MAX: u32 = 4;

/// A transfer that this many later chunks have overtaken no longer counts as using the link.
const OVERTAKING_COUNT: u32 = 4;

pub(in crate::ledger) struct Download {
    nonce: Nonce,
    scope: SnapshotScope,
    /// A manifest of a lower height could lack what the replica needs.
    height_min: Height,
    /// The first manifest of each peer.
    offers: BTreeMap<ReplicaId, SnapshotManifest>,
    /// The manifest that f + 1 peers offered.
    manifest: Option<SnapshotManifest>,
    missing_chunks: BTreeSet<u32>,
    /// How many chunks each source has been assigned since it last delivered one.
    assignment_counts: BTreeMap<ReplicaId, u32>,
    /// The sources that sent a wrong chunk, or reached [`FAILURE_COUNT_MAX`].
    failed_sources: BTreeSet<ReplicaId>,
    timeout: Duration,
    last_progress_at: MonotonicTime,
}

impl Download {
    pub(in crate::ledger) fn new(now: MonotonicTime, nonce: Nonce, scope: SnapshotScope) -> Self {
        Self {
            nonce,
            scope,
            height_min: Height(0),
            offers: BTreeMap::new(),
            manifest: None,
            missing_chunks: BTreeSet::new(),
            assignment_counts: BTreeMap::new(),
            failed_sources: BTreeSet::new(),
            timeout: FIRST_TIMEOUT,
            last_progress_at: now,
        }
    }

    /// Continues the state download with `nonce` that an earlier process began.
    pub(in crate::ledger) fn resume_state(nonce: Nonce) -> Self {
        Self {
            timeout: RESUMPTION_TIMEOUT,
            ..Self::new(MonotonicTime::ZERO, nonce, SnapshotScope::State)
        }
    }

    /// Allows the peers time to hash `decision_count` decisions, and requires the blocks up to `height`.
    pub(in crate::ledger) fn with_history(self, decision_count: u64, height: Height) -> Self {
        Self {
            height_min: height,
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
        manifest: &SnapshotManifest,
        fault_count: usize,
    ) -> bool {
        if manifest.nonce != self.nonce || self.offers.contains_key(&peer) {
            return false;
        }
        let is_accepted = self.manifest.is_none()
            && manifest.height >= self.height_min
            && self
                .offers
                .values()
                .filter(|offer| *offer == manifest)
                .count()
                >= fault_count;
        if is_accepted {
            self.missing_chunks = (0..manifest.chunk_hashes.len() as u32).collect();
            self.manifest = Some(manifest.clone());
            self.timeout = self.timeout.max(FIRST_TIMEOUT);
            self.restart_timeout(now);
        }
        self.offers.insert(peer, manifest.clone());
        is_accepted
    }

    /// Records chunks that are already installed. One always stays missing, and ends the download.
    pub(in crate::ledger) fn skip_chunks(&mut self, indexes: &[u32]) {
        for index in indexes
            .iter()
            .take(self.missing_chunks.len().saturating_sub(1))
        {
            self.missing_chunks.remove(index);
        }
    }

    /// Returns whether `index` and `hash` are those of a missing chunk of the accepted manifest.
    pub(in crate::ledger) fn handle_chunk(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        index: u32,
        hash: Digest,
    ) -> bool {
        let Some(manifest) = &self.manifest else {
            return false;
        };
        if manifest.chunk_hashes.get(index as usize) != Some(&hash) {
            self.failed_sources
                .extend(self.is_source(peer).then_some(peer));
            return false;
        }
        let is_new = self.missing_chunks.remove(&index);
        self.assignment_counts.remove(&peer);
        if is_new {
            self.restart_timeout(now);
        }
        is_new
    }

    pub(in crate::ledger) fn is_chunk_missing(&self, index: u32) -> bool {
        self.missing_chunks.contains(&index)
    }

    pub(in crate::ledger) fn has_manifest(&self) -> bool {
        self.manifest.is_some()
    }

    pub(in crate::ledger) fn is_complete(&self) -> bool {
        self.manifest.is_some() && self.missing_chunks.is_empty()
    }

    /// Asks idle sources for one chunk each.
    ///
    /// On a slow link only f + 1 chunks are in progress, so an interruption loses little. The last
    /// chunks get backup sources, so that no single peer can hold up the end of the download.
    pub(in crate::ledger) fn request_chunks(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        now: MonotonicTime,
    ) {
        for peer in self.list_idle_sources(context, peers, now) {
            let transfers = &context.incoming_transfers;
            // One of these chunks is unassigned, unless there are no further ones.
            let candidates = self.missing_chunks.iter().take(self.offers.len());
            let source_counts = candidates.filter_map(|index| {
                Some((transfers.count_sources(&Subject::Chunk(*index))?, *index))
            });
            let Some((source_count, index)) = source_counts.min() else {
                break;
            };
            if source_count == 0 {
                let in_progress = transfers.iter_limited_subjects(CHUNK_BYTES).filter(|subject| {
                    matches!(subject, Subject::Chunk(other) if other + OVERTAKING_COUNT >= index)
                });
                if in_progress.count() > context.options.trust_bundle.get_fault_count_max() {
                    break;
                }
                *self.assignment_counts.entry(peer).or_default() += 1;
            }
            context.request_subject(now, peer, Subject::Chunk(index));
        }
    }

    pub(in crate::ledger) fn poll_timeout(&self) -> MonotonicTime {
        self.last_progress_at + self.timeout
    }

    /// Lists the usable sources without a request, those with the fewest failures first.
    fn list_idle_sources(
        &mut self,
        context: &Context,
        peers: &Peers,
        now: MonotonicTime,
    ) -> Vec<ReplicaId> {
        let mut sources = Vec::from_iter(peers.iter_connected(now).map(|(peer, _)| peer).filter(
            |peer| {
                let mut subjects = context.incoming_transfers.iter_subjects(*peer);
                self.is_source(*peer)
                    && !subjects.any(|subject| matches!(subject, Subject::Chunk(_)))
            },
        ));
        self.failed_sources.extend(
            sources
                .iter()
                .filter(|peer| self.assignment_counts.get(peer) >= Some(&FAILURE_COUNT_MAX)),
        );
        sources.retain(|peer| !self.failed_sources.contains(peer));
        sources.sort_by_key(|peer| self.assignment_counts.get(peer));
        sources
    }

    fn is_source(&self, peer: ReplicaId) -> bool {
        self.manifest.is_some() && self.offers.get(&peer) == self.manifest.as_ref()
    }

    pub(in crate::ledger) fn restart_timeout(&mut self, now: MonotonicTime) {
        self.last_progress_at = now;
    }

    /// Returns whether the attempt has timed out, or a correct source has lost the snapshot and
    /// the remaining ones may all be Byzantine. Those could deliver one chunk before each timeout.
    pub(in crate::ledger) fn has_failed(&self, now: MonotonicTime, fault_count: usize) -> bool {
        let remaining_sources = self
            .offers
            .keys()
            .filter(|peer| self.is_source(**peer) && !self.failed_sources.contains(peer));
        now >= self.poll_timeout()
            || (self.failed_sources.len() > fault_count && remaining_sources.count() <= fault_count)
    }

    pub(in crate::ledger) fn start_next_attempt(&mut self, now: MonotonicTime, nonce: Nonce) {
        *self = Self {
            timeout: self.timeout.saturating_mul(2).max(FIRST_TIMEOUT),
            height_min: self.height_min,
            ..Self::new(now, nonce, self.scope)
        };
    }
}
