//! Batches robots' nonces under one Merkle root for the replicas to sign (R7).
//!
//! Only one batch is open at a time. A replica signs a gateway's latest root, so busy replicas would
//! otherwise each sign a different batch, and none would reach a quorum.

use std::time::Duration;

use indexmap::IndexSet;
use qlease_core::{
    Digest, MerkleTree, MonotonicTime, SignedTime, TimeNonce, TrustBundle, VerifyError,
};

use crate::catalog::SignedBatch;

/// The shortest interval between batches. It bounds a replica's signing work for one gateway at any
/// fleet size. A nonce's wait loosens that robot's time bound, so a longer interval shortens leases.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);

/// The most nonces in a batch: more than the largest site. A robot whose nonce is dropped retries.
const BATCH_NONCE_COUNT_MAX: usize = 1 << 16;

/// How long a batch waits for a quorum before the next may replace it. Its robots then retry.
const SIGNING_TIMEOUT: Duration = Duration::from_secs(1);

/// The next batch waits for twice the uplink's queue, up to this limit, because ten batches a second can
/// exceed a 2 Mbit/s uplink.
const BACKOFF_MAX: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct TimeBatcher {
    queued_nonces: IndexSet<TimeNonce>,
    last_batch_time: Option<MonotonicTime>,
    open_batch: Option<SignedBatch>,
    backoff_end_time: MonotonicTime,
}

impl TimeBatcher {
    pub(super) fn queue_nonce(&mut self, nonce: TimeNonce) {
        if self.queued_nonces.len() < BATCH_NONCE_COUNT_MAX {
            self.queued_nonces.insert(nonce);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let delay = if self.open_batch.is_some() {
            SIGNING_TIMEOUT
        } else {
            BATCH_INTERVAL
        };
        let due_time = self
            .last_batch_time
            .map_or(MonotonicTime::ZERO, |time| time + delay);
        (!self.queued_nonces.is_empty()).then_some(due_time.max(self.backoff_end_time))
    }

    pub(super) fn get_open_root(&self) -> Option<Digest> {
        self.open_batch.as_ref().map(|batch| batch.tree.get_root())
    }

    /// Turns the queued nonces into a batch if one is due, and returns its root.
    pub(super) fn close_batch(&mut self, now: MonotonicTime) -> Option<Digest> {
        self.poll_timeout().filter(|&timeout| timeout <= now)?;
        self.last_batch_time = Some(now);
        let nonces = std::mem::take(&mut self.queued_nonces);
        let tree = MerkleTree::from_leaves(nonces.iter().map(TimeNonce::compute_leaf_hash));
        self.open_batch = Some(SignedBatch {
            nonces,
            tree,
            times: Vec::new(),
        });
        self.get_open_root()
    }

    /// Adds one replica's reading, and returns the batch once it has a quorum.
    pub(super) fn insert_time(
        &mut self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        nonce_root: Digest,
        time: SignedTime,
        queue_delay: Duration,
    ) -> Result<Option<SignedBatch>, VerifyError> {
        let Some(SignedBatch { times, .. }) = self
            .open_batch
            .as_mut()
            .filter(|batch| batch.tree.get_root() == nonce_root)
        else {
            return Ok(None);
        };
        if times.iter().all(|other| other.replica != time.replica) {
            time.verify(bundle, nonce_root)?;
            times.push(time);
        }
        if times.len() < bundle.get_quorum_size() {
            return Ok(None);
        }
        self.backoff_end_time = now + queue_delay.min(BACKOFF_MAX / 2) * 2;
        Ok(self.open_batch.take())
    }

    /// Discards the signatures of the open batch, and queues its nonces again.
    pub(super) fn requeue_open_batch(&mut self) {
        if let Some(batch) = self.open_batch.take() {
            batch
                .nonces
                .into_iter()
                .for_each(|nonce| self.queue_nonce(nonce));
        }
    }
}
