//! Asks peers for missing blocks, and answers their requests.
//!
//! A peer's height is only a claim. While the log does not advance, one more peer is asked after
//! each short delay, up to f + 1, so a Byzantine or slow peer costs no request timeout.
//!
//! A replica that falls behind in a burst holds most decisions of the blocks that it lacks. It asks
//! for their hashes first, and then only for the decisions that do not arrive from their client.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_consensus::{CommitCertificate, CommittedBlock};
use qlease_core::{Digest, Height, MonotonicTime, ReplicaId};

use super::block_store::{SYNC_RESPONSE_BYTES, read_blocks_up_to};
use super::context::Context;
use super::mempool::Mempool;
use super::peers::Peers;
use super::state::State;
use super::transfer::{HEDGE_DELAY, IncomingTransfers, Subject};
use super::upload_wait::UploadWait;
use crate::compact_block::{CompactBlock, ExpansionError, INLINE_SIZE_MAX};
use crate::message::PeerMessage;
use crate::storage::StorageError;

/// How long a replica that is one block behind waits for its own consensus instance to commit.
const COMMIT_WAIT: Duration = Duration::from_millis(15);

/// The most blocks that are fetched one by one in compact form: those of about 4 s in a burst.
const COMPACT_BLOCK_COUNT_MAX: u64 = 16;

/// The longest wait for a client to deliver the decisions of a committed block.
const UPLOAD_WAIT_MAX: Duration = Duration::from_secs(1);

/// How long a peer that has not answered is left out.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

/// Below [`REQUEST_TIMEOUT`], so that a correct peer's repetition is answered.
const REPETITION_INTERVAL: Duration = Duration::from_millis(250);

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
    stage: Stage,
    /// The last request of each peer that was answered, and from when it may repeat an earlier one.
    answered_requests: BTreeMap<ReplicaId, ((Height, u8), MonotonicTime)>,
}

/// What is needed for the next block.
#[derive(Debug, Default)]
enum Stage {
    #[default]
    Undecided,
    Hashes,
    Upload(CommitCertificate, CompactBlock, UploadWait),
    /// All decisions except those with these hashes.
    MissingDecisions(Vec<Digest>),
    WholeBlocks,
}

impl BlockSync {
    /// Requests the blocks after the tip of `state` if that is due, or returns the next block once its
    /// decisions have arrived.
    pub(super) fn advance_sync(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        mempool: &Mempool,
        state: &State,
        now: MonotonicTime,
    ) -> Option<CommittedBlock> {
        let height = state.tip.height;
        let heights = peers
            .iter_connected(now)
            .map(|(_, heartbeat)| heartbeat.height.0);
        let mut leads = Vec::from_iter(heights.map(|other| other.saturating_sub(height.0)));
        leads.sort_unstable_by_key(|lead| std::cmp::Reverse(*lead));
        let get_lead = |rank| leads.get(rank).copied().unwrap_or(0);
        if std::mem::replace(&mut self.height, height) != height || get_lead(0) == 0 {
            (self.behind_since, self.stage) = (None, Stage::Undecided);
        }
        if self.behind_since.is_none() && get_lead(0) > 0 {
            self.behind_since = Some(now);
            self.next_request_at = now + COMMIT_WAIT * u32::from(get_lead(0) == 1);
            // A Byzantine peer's height must not decide the form.
            let lead = get_lead(context.options.trust_bundle.get_fault_count_max());
            let is_compact =
                lead < COMPACT_BLOCK_COUNT_MAX.min(mempool.iter_decisions().len() as u64);
            self.stage = if is_compact {
                Stage::Hashes
            } else {
                Stage::WholeBlocks
            };
        }
        if let Some(committed) = self.advance_upload(mempool, now) {
            return Some(committed);
        }
        let subject = match &self.stage {
            Stage::Undecided | Stage::Upload(..) => None,
            Stage::Hashes => Some(Subject::CompactBlock(height.next(), Vec::new())),
            Stage::MissingDecisions(known) => {
                Some(Subject::CompactBlock(height.next(), known.clone()))
            }
            Stage::WholeBlocks => Some(Subject::Blocks(height.next())),
        };
        context.close_transfers(|_, requested| {
            matches!(requested, Subject::Blocks(_) | Subject::CompactBlock(..))
                && Some(requested) != subject.as_ref()
        });
        if let Some(subject) = subject
            && let Some(peer) = self.poll_request(now, &subject, peers, &context.incoming_transfers)
        {
            context.request_subject(now, peer, subject);
        }
        None
    }

    /// Returns the block that a response completes. The caller must verify it.
    pub(super) fn handle_compact_block(
        &mut self,
        mempool: &Mempool,
        state: &State,
        peer: ReplicaId,
        certificate: CommitCertificate,
        compact: CompactBlock,
    ) -> Option<CommittedBlock> {
        if certificate.height != state.tip.next_height() {
            self.requests.remove(&peer);
            return None;
        }
        match compact.expand(certificate.block_digest, |name| mempool.find_signed(name)) {
            Ok(block) => return Some(CommittedBlock { block, certificate }),
            Err(_)
                if matches!(self.stage, Stage::Hashes)
                    && certificate.verify(&state.validators).is_ok() =>
            {
                self.requests.remove(&peer);
                self.stage = Stage::Upload(certificate, compact, UploadWait::default());
            }
            Err(_) => {}
        }
        None
    }

    fn advance_upload(&mut self, mempool: &Mempool, now: MonotonicTime) -> Option<CommittedBlock> {
        let Stage::Upload(certificate, compact, wait) = &mut self.stage else {
            return None;
        };
        let is_incomplete = wait.find_missing_name(compact, mempool).is_some();
        self.next_request_at = wait.deadline.min(self.behind_since? + UPLOAD_WAIT_MAX);
        if is_incomplete && now < self.next_request_at {
            return None;
        }
        self.stage =
            match compact.expand(certificate.block_digest, |name| mempool.find_signed(name)) {
                Ok(block) => {
                    let certificate = certificate.clone();
                    return Some(CommittedBlock { block, certificate });
                }
                Err(ExpansionError::Incomplete { known }) if !known.is_empty() => {
                    Stage::MissingDecisions(known)
                }
                Err(_) => Stage::WholeBlocks,
            };
        None
    }

    /// Returns the peer to ask for `subject` now.
    fn poll_request(
        &mut self,
        now: MonotonicTime,
        subject: &Subject,
        peers: &Peers,
        transfers: &IncomingTransfers,
    ) -> Option<ReplicaId> {
        if now < self.next_request_at {
            return None;
        }
        self.next_request_at = now + HEDGE_DELAY;
        transfers.count_sources(subject)?;
        let (height, preferred_peer) = (self.height, self.preferred_peer.take());
        // Peers take turns, or one that answers promptly with a single block would set the pace.
        let peer = peers
            .iter_connected(now)
            .filter(|(_, heartbeat)| {
                heartbeat.height > height && heartbeat.first_block_height <= height.next()
            })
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
                    .all(|requested| requested != subject)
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

    /// Answers a request for the blocks from `height`. With `known`, the response has one block without
    /// those decisions, or without any if `known` is empty.
    ///
    /// A correct peer asks for ever later blocks, and for ever more of each. Other requests are
    /// repetitions, of which one is answered in each [`REPETITION_INTERVAL`].
    pub(super) fn create_response(
        &mut self,
        context: &Context,
        now: MonotonicTime,
        peer: ReplicaId,
        height: Height,
        known: Option<Vec<Digest>>,
    ) -> Result<Option<PeerMessage>, StorageError> {
        let request = (
            height,
            known
                .as_ref()
                .map_or(2, |known| u8::from(!known.is_empty())),
        );
        let (last_request, repetition_time) = self.answered_requests.entry(peer).or_default();
        if request <= *last_request {
            if now < *repetition_time {
                return Ok(None);
            }
            *repetition_time = now + REPETITION_INTERVAL;
        }
        *last_request = request;
        let size = if known.is_some() {
            0
        } else {
            SYNC_RESPONSE_BYTES
        };
        let blocks = read_blocks_up_to(&*context.storage.open_view()?, height, size)?;
        let Some(first) = blocks.first().filter(|first| first.block.height == height) else {
            return Ok(None);
        };
        if let Some(known) = known.map(BTreeSet::from_iter) {
            let is_known = |hash: &Digest| known.is_empty() || known.contains(hash);
            if let Some(compact) = CompactBlock::new(&first.block, |signed| {
                Some(signed.compute_hash()).filter(is_known)
            }) && first.block.payload.len() > INLINE_SIZE_MAX
            {
                return Ok(Some(PeerMessage::CompactBlock(
                    first.certificate.clone(),
                    compact,
                )));
            }
        }
        last_request.0.0 += blocks.len() as u64 - 1;
        Ok(Some(PeerMessage::Blocks(blocks)))
    }
}
