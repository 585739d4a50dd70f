//! Batches robots' nonces under one Merkle root for the replicas to sign (R7).

use std::collections::VecDeque;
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
const BATCH_NONCE_COUNT_MAX: usize = 16_384;

/// The most batches that wait for signatures, which allows a round trip of 1 s.
const OPEN_BATCH_COUNT_MAX: usize = 10;

#[derive(Debug, Default)]
pub(super) struct TimeBatcher {
    queued_nonces: IndexSet<TimeNonce>,
    next_batch_time: MonotonicTime,
    open_batches: VecDeque<SignedBatch>,
}

impl TimeBatcher {
    pub(super) fn queue_nonce(&mut self, nonce: TimeNonce) {
        if self.queued_nonces.len() < BATCH_NONCE_COUNT_MAX {
            self.queued_nonces.insert(nonce);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.queued_nonces.is_empty()).then_some(self.next_batch_time)
    }

    /// Turns the queued nonces into a batch if one is due, and returns its root.
    pub(super) fn close_batch(&mut self, now: MonotonicTime) -> Option<Digest> {
        self.poll_timeout().filter(|&timeout| timeout <= now)?;
        self.next_batch_time = now + BATCH_INTERVAL;
        let nonces = std::mem::take(&mut self.queued_nonces);
        let tree = MerkleTree::from_leaves(nonces.iter().map(TimeNonce::compute_leaf_hash));
        let nonce_root = tree.get_root();
        if self.open_batches.len() == OPEN_BATCH_COUNT_MAX {
            self.open_batches.pop_front();
        }
        self.open_batches.push_back(SignedBatch {
            nonces,
            tree,
            times: Vec::new(),
        });
        Some(nonce_root)
    }

    /// Adds one replica's reading, and returns the batch once it has a quorum.
    pub(super) fn insert_time(
        &mut self,
        bundle: &TrustBundle,
        nonce_root: Digest,
        time: SignedTime,
    ) -> Result<Option<SignedBatch>, VerifyError> {
        let Some(index) = self
            .open_batches
            .iter()
            .position(|batch| batch.tree.get_root() == nonce_root)
        else {
            return Ok(None);
        };
        let times = &mut self.open_batches[index].times;
        if times.iter().all(|other| other.replica != time.replica) {
            time.verify(bundle, nonce_root)?;
            times.push(time);
        }
        if times.len() < bundle.quorum_size() {
            return Ok(None);
        }
        Ok(self.open_batches.remove(index))
    }

    /// Discards the signatures of the open batches, and queues their nonces again.
    pub(super) fn requeue_open_batches(&mut self) {
        for batch in std::mem::take(&mut self.open_batches) {
            batch
                .nonces
                .into_iter()
                .for_each(|nonce| self.queue_nonce(nonce));
        }
    }
}
