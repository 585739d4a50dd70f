//! Asks peers for missing blocks, and answers their requests.
//!
//! A peer's height is only a claim. While the log does not advance, one more peer is asked after
//! each short delay, up to f + 1, so a Byzantine or slow peer costs no request timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};

use super::block_store::{SYNC_RESPONSE_BYTES, read_blocks};
use super::context::Context;
use super::peers::Peers;
use super::transfer::{HEDGE_DELAY, IncomingTransfers, Subject};
use crate::ReplicaError;
use crate::message::PeerMessage;

/// How long a replica that is one block behind waits for its own consensus instance to commit.
const COMMIT_WAIT: Duration = Duration::from_millis(15);

/// How long a peer that has not answered is left out.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

/// How long the next block must be unobtainable before the replica asks for a snapshot.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct BlockSync {
    height: Height,
    /// Since when some peer has claimed a height above `height`.
    behind_since: Option<MonotonicTime>,
    next_request_at: MonotonicTime,
    last_asked: ReplicaId,
    /// The peer that sent the last response, if that had the full size. Its window is open.
    preferred_peer: Option<ReplicaId>,
    /// The time of each peer's unanswered request.
    requests: BTreeMap<ReplicaId, MonotonicTime>,
}

impl BlockSync {
    /// Requests the blocks after `height`, if a request is due.
    pub(super) fn request_blocks(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        now: MonotonicTime,
        height: Height,
    ) {
        let subject = Subject::Blocks(height.next());
        context.close_transfers(|_, requested| {
            matches!(requested, Subject::Blocks(_)) && *requested != subject
        });
        if let Some(peer) = self.poll_request(now, height, peers, &context.incoming_transfers) {
            context.request_subject(now, peer, subject);
        }
    }

    /// Returns the peer to ask now for the blocks after `height`.
    fn poll_request(
        &mut self,
        now: MonotonicTime,
        height: Height,
        peers: &Peers,
        transfers: &IncomingTransfers,
    ) -> Option<ReplicaId> {
        let peers_ahead = peers
            .iter_connected(now)
            .filter(|(_, heartbeat)| heartbeat.height > height);
        let highest_height = peers_ahead
            .clone()
            .map(|(_, heartbeat)| heartbeat.height)
            .max();
        if std::mem::replace(&mut self.height, height) != height || highest_height.is_none() {
            self.behind_since = None;
        }
        if self.behind_since.is_none() {
            self.next_request_at = if highest_height? == height.next() {
                now + COMMIT_WAIT
            } else {
                now
            };
            self.behind_since = Some(now);
        }
        if now < self.next_request_at {
            return None;
        }
        self.next_request_at = now + HEDGE_DELAY;
        let subject = Subject::Blocks(height.next());
        transfers.count_sources(&subject)?;
        let preferred_peer = self.preferred_peer.take();
        // Peers take turns, or one that answers promptly with a single block would set the pace.
        let peer = peers_ahead
            .filter(|(_, heartbeat)| heartbeat.first_block_height <= height.next())
            .map(|(peer, _)| peer)
            .filter(|peer| {
                self.requests
                    .get(peer)
                    .copied()
                    .is_none_or(|asked_at| now >= asked_at + REQUEST_TIMEOUT)
            })
            .filter(|peer| {
                transfers
                    .iter_subjects(*peer)
                    .all(|requested| *requested != subject)
            })
            .min_by_key(|peer| {
                (
                    Some(*peer) != preferred_peer,
                    *peer <= self.last_asked,
                    *peer,
                )
            })?;
        self.last_asked = peer;
        self.requests.insert(peer, now);
        Some(peer)
    }

    /// Records that `peer` delivered `byte_count` bytes of new blocks, so that it keeps its turn.
    pub(super) fn handle_new_blocks(&mut self, peer: ReplicaId, byte_count: usize) {
        self.requests.remove(&peer);
        self.preferred_peer = (byte_count >= SYNC_RESPONSE_BYTES).then_some(peer);
    }

    /// Returns whether the log is stuck because more than `fault_count` peers pruned the next block.
    /// A peer that is not ahead does not count: f Byzantine peers and an empty one would suffice.
    pub(super) fn needs_snapshot(
        &self,
        now: MonotonicTime,
        peers: &Peers,
        fault_count: usize,
    ) -> bool {
        let pruned_count = peers
            .iter_connected(now)
            .filter(|(_, heartbeat)| {
                heartbeat.height > self.height && heartbeat.first_block_height > self.height.next()
            })
            .count();
        pruned_count > fault_count
            && self
                .behind_since
                .is_some_and(|since| now >= since + SNAPSHOT_DELAY)
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.behind_since.map(|_| self.next_request_at)
    }
}

/// Creates the response with the blocks from `first_height`, unless that block is missing.
pub(super) fn create_response(
    context: &Context,
    first_height: Height,
) -> Result<Option<PeerMessage>, ReplicaError> {
    let blocks = read_blocks(&*context.storage.open_view()?, first_height)?;
    let has_first_block = blocks
        .first()
        .is_some_and(|first| first.block.height == first_height);
    Ok(has_first_block.then_some(PeerMessage::Blocks(blocks)))
}
