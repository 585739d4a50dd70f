//! Lets robots download a key rotation before it happens (`journal/epoch-preview.md`).
//!
//! A closing is deterministic, so a replica can compute it as soon as the next keys are registered. It
//! publishes it *sealed*: encrypted under the closing's own hash. That reveals nothing to whoever cannot
//! sign. Once the replica has closed the epoch, the hash is all that a holder of the sealed closing lacks.
//! The result is an ordinary [`EpochChange`], so nothing here is trusted (R11).

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::{Closing, Digest, EpochChange, ReplicaId, Signature, TrustBundle};

/// A closing whose signature is encrypted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedClosing(Closing);

impl SealedClosing {
    /// Seals `closing`, which must stay secret until its replica has closed the epoch.
    pub fn new(closing: &Closing) -> Self {
        Self(apply_keystream(closing, compute_key(closing)))
    }

    /// Returns the claimed signer.
    pub fn get_replica(&self) -> ReplicaId {
        self.0.replica
    }

    /// Returns whether it has the size of some suite's closing at most.
    pub fn has_valid_size(&self) -> bool {
        self.0.signature.as_bytes().len() <= Signature::SIZE_MAX
    }

    fn unseal(&self, key: Digest) -> Option<Closing> {
        Some(apply_keystream(&self.0, key)).filter(|closing| compute_key(closing) == key)
    }
}

fn compute_key(closing: &Closing) -> Digest {
    Digest::compute("qlease/closing-key", closing)
}

/// Each key encrypts only one message, so ChaCha20 needs no nonce.
fn apply_keystream(closing: &Closing, key: Digest) -> Closing {
    let input = closing.signature.as_bytes();
    let mut output = alloc::vec![0; input.len()];
    ChaCha20Rng::from_seed(key.0).fill_bytes(&mut output);
    output
        .iter_mut()
        .zip(input)
        .for_each(|(output, input)| *output ^= input);
    Closing {
        replica: closing.replica,
        signature: Signature::from_bytes(&output),
    }
}

/// The unverified change that a key rotation would now produce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochPreview {
    /// The bundle of the next epoch.
    pub next_bundle: TrustBundle,
    /// The closings of the replicas that have sent one.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    pub closings: Vec<SealedClosing>,
}

/// Says which [`EpochPreview`] a robot holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreviewTag {
    next_bundle_hash: [u8; 8],
    closing_count: u8,
}

impl PreviewTag {
    /// Returns whether this preview has another bundle than `held`, or more closings.
    pub fn supersedes(self, held: Option<Self>) -> bool {
        held.is_none_or(|held| {
            self.next_bundle_hash != held.next_bundle_hash
                || self.closing_count > held.closing_count
        })
    }
}

/// Why [`ClosingKeys`] do not complete a preview.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PreviewError {
    /// The epoch has changed in another way, such as the replacement of a replica.
    OtherBundle,
    /// The preview lacks the closings of the replicas in this bitmap, or has others for them.
    MissingClosings(u16),
}

impl EpochPreview {
    /// Computes the tag of this preview.
    pub fn compute_tag(&self) -> PreviewTag {
        PreviewTag {
            next_bundle_hash: self.next_bundle.compute_hash().get_prefix(),
            closing_count: self.closings.len() as u8,
        }
    }

    /// Returns the unverified change that `keys` describe.
    pub fn complete_change(&self, keys: ClosingKeys) -> Result<EpochChange, PreviewError> {
        if keys.next_bundle_hash != self.next_bundle.compute_hash() {
            return Err(PreviewError::OtherBundle);
        }
        let (mut closings, mut missing_mask) = (keys.closings, 0);
        for (replica, key) in keys.keys {
            let sealed = self
                .closings
                .iter()
                .find(|sealed| sealed.get_replica() == replica);
            match sealed.and_then(|sealed| sealed.unseal(key)) {
                Some(closing) => closings.push(closing),
                None => missing_mask |= to_bit(replica),
            }
        }
        if missing_mask != 0 {
            return Err(PreviewError::MissingClosings(missing_mask));
        }
        Ok(EpochChange {
            next_bundle: self.next_bundle.clone(),
            closings,
        })
    }
}

/// What the holder of an [`EpochPreview`] lacks of an [`EpochChange`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClosingKeys {
    next_bundle_hash: Digest,
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    keys: Vec<(ReplicaId, Digest)>,
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    closings: Vec<Closing>,
}

impl ClosingKeys {
    /// Creates both the key and a copy of each closing of `change`, for [`Self::select_closings`].
    pub fn new(change: EpochChange) -> Self {
        let closings = change.closings.iter();
        Self {
            next_bundle_hash: change.next_bundle.compute_hash(),
            keys: closings
                .map(|closing| (closing.replica, compute_key(closing)))
                .collect(),
            closings: change.closings,
        }
    }

    /// Returns the closings of the replicas in the bitmap `missing_mask`, and the keys of the others.
    #[must_use]
    pub fn select_closings(&self, missing_mask: u16) -> Self {
        let is_missing = |replica| missing_mask & to_bit(replica) != 0;
        let (keys, closings) = (self.keys.iter(), self.closings.iter());
        Self {
            next_bundle_hash: self.next_bundle_hash,
            keys: keys
                .filter(|(replica, _)| !is_missing(*replica))
                .copied()
                .collect(),
            closings: closings
                .filter(|closing| is_missing(closing.replica))
                .cloned()
                .collect(),
        }
    }
}

fn to_bit(replica: ReplicaId) -> u16 {
    1u16.unbounded_shl(replica.0.into())
}
