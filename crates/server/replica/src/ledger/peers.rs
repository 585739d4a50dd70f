//! What the other replicas last said about themselves. None of it is trusted by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{Epoch, MonotonicTime, ReplicaId};

use super::sessions::{SessionChange, SessionHistory};
use crate::message::{Heartbeat, Nonce};

/// A peer counts as disconnected after this long without a heartbeat, which is six intervals.
pub(super) const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1500);

/// The shortest time between two blocks that one peer's nonces cause.
const NONCE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Peer {
    pub(super) heartbeat: Heartbeat,
    received_at: MonotonicTime,
    sessions: SessionHistory,
    /// Since when the peer has requested nonces without a block containing one.
    nonce_requested_at: Option<MonotonicTime>,
    committed_nonce: Option<(Nonce, MonotonicTime)>,
}

/// A nonce that a peer needs in a block.
pub(super) struct PendingNonce {
    pub(super) replica_id: ReplicaId,
    pub(super) nonce: Nonce,
    pub(super) requested_at: MonotonicTime,
}

#[derive(Debug, Default)]
pub(super) struct Peers(BTreeMap<ReplicaId, Peer>);

impl Peers {
    pub(super) fn handle_heartbeat(
        &mut self,
        now: MonotonicTime,
        id: ReplicaId,
        heartbeat: Heartbeat,
    ) -> SessionChange {
        let peer = self.0.entry(id).or_insert_with(|| Peer {
            heartbeat: heartbeat.clone(),
            received_at: now,
            sessions: SessionHistory::default(),
            nonce_requested_at: None,
            committed_nonce: None,
        });
        let is_nonce_pending = heartbeat.get_requested_nonce().is_some_and(|nonce| {
            peer.committed_nonce
                .is_none_or(|(committed, committed_at)| {
                    committed != nonce && now >= committed_at + NONCE_INTERVAL
                })
        });
        peer.nonce_requested_at = is_nonce_pending.then(|| peer.nonce_requested_at.unwrap_or(now));
        peer.received_at = now;
        peer.heartbeat = heartbeat;
        peer.sessions.record_session(now, peer.heartbeat.session)
    }

    pub(super) fn handle_block_nonces(&mut self, now: MonotonicTime, nonces: &[Nonce]) {
        for peer in self.0.values_mut() {
            if let Some(nonce) = peer
                .heartbeat
                .get_requested_nonce()
                .filter(|nonce| nonces.contains(nonce))
            {
                peer.nonce_requested_at = None;
                peer.committed_nonce = Some((nonce, now));
            }
        }
    }

    /// Forgets a peer whose identity key was replaced.
    pub(super) fn remove_peer(&mut self, id: ReplicaId) {
        self.0.remove(&id);
    }

    pub(super) fn get_open_epoch(&self, id: ReplicaId) -> Option<Epoch> {
        Some(self.0.get(&id)?.heartbeat.open_epoch)
    }

    pub(super) fn get_session(&self, id: ReplicaId) -> Option<Nonce> {
        Some(self.0.get(&id)?.heartbeat.session)
    }

    pub(super) fn list_pending_nonces(&self) -> Vec<PendingNonce> {
        let nonces = self.0.iter().filter_map(|(id, peer)| {
            Some(PendingNonce {
                replica_id: *id,
                nonce: peer.heartbeat.get_requested_nonce()?,
                requested_at: peer.nonce_requested_at?,
            })
        });
        nonces.collect()
    }

    /// Returns whether `id` was connected, and has since been silent for [`HEARTBEAT_TIMEOUT`].
    /// Time before `start_time` does not count.
    pub(super) fn has_timed_out(
        &self,
        id: ReplicaId,
        start_time: MonotonicTime,
        now: MonotonicTime,
    ) -> bool {
        let peer = self.0.get(&id);
        peer.is_some_and(|peer| now >= peer.received_at.max(start_time) + HEARTBEAT_TIMEOUT)
    }

    /// Iterates over the last heartbeats of the peers that are connected at `now`.
    pub(super) fn iter_connected(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (ReplicaId, &Heartbeat)> + Clone {
        self.0
            .iter()
            .filter(move |(_, peer)| now < peer.received_at + HEARTBEAT_TIMEOUT)
            .map(|(id, peer)| (*id, &peer.heartbeat))
    }
}
