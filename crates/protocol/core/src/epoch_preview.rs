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
use crate::{
    Closing, Digest, EpochChange, PublicKey, ReplicaId, ReplicaKeys, Signature, SignatureSuite,
    TrustBundle,
};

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

/// The parts of an [`EpochChange`] that a robot needs in full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MissingParts {
    /// The bitmap of the replicas whose closings the preview lacks, or has for another bundle.
    pub closing_mask: u16,
    /// The bitmap of the next bundle's keys that the robot lacks. Each replica has two bits.
    pub key_mask: u32,
}

impl EpochPreview {
    /// Computes the tag of this preview.
    pub fn compute_tag(&self) -> PreviewTag {
        PreviewTag {
            next_bundle_hash: self.next_bundle.compute_hash().get_prefix(),
            closing_count: self.closings.len() as u8,
        }
    }

    /// Returns the unverified change of `bundle` that `outline` describes.
    pub fn complete_change(
        &self,
        bundle: &TrustBundle,
        outline: ChangeOutline,
    ) -> Result<EpochChange, MissingParts> {
        let (mut closings, mut missing) = (outline.closings, MissingParts::default());
        for (replica, key) in outline.closing_keys {
            let sealed = self
                .closings
                .iter()
                .find(|sealed| sealed.get_replica() == replica);
            match sealed.and_then(|sealed| sealed.unseal(key)) {
                Some(closing) => closings.push(closing),
                None => missing.closing_mask |= to_bit(replica),
            }
        }
        let held_keys = self.next_bundle.replicas.iter().chain(&bundle.replicas);
        let held_keys = held_keys.flat_map(|keys| [&keys.identity_key, &keys.attestation_key]);
        let held_keys = Vec::from_iter(held_keys.map(|key| (KeyEntry::from_hash(key), key)));
        let mut resolve_key = |index: u32, entry: KeyEntry| {
            let key = match entry {
                KeyEntry::Key(key) => Some(key),
                KeyEntry::Hash(_) => held_keys
                    .iter()
                    .find(|(hash, _)| *hash == entry)
                    .map(|(_, key)| (*key).clone()),
            };
            missing.key_mask |= u32::from(key.is_none()) << index;
            key
        };
        let replicas = (0..)
            .zip(outline.replicas)
            .filter_map(|(index, [first, second])| {
                let keys = (
                    resolve_key(2 * index, first),
                    resolve_key(2 * index + 1, second),
                );
                Some(ReplicaKeys {
                    identity_key: keys.0?,
                    attestation_key: keys.1?,
                })
            });
        let next_bundle = TrustBundle {
            cluster: bundle.cluster,
            epoch: bundle.epoch.next(),
            suite: outline.suite,
            timing: bundle.timing,
            replicas: replicas.collect(),
        };
        if missing != MissingParts::default() {
            return Err(missing);
        }
        Ok(EpochChange {
            next_bundle,
            closings,
        })
    }
}

/// What the holder of an [`EpochPreview`] lacks of an [`EpochChange`]. The preview has most keys of the
/// next bundle even if a replica is replaced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeOutline {
    suite: SignatureSuite,
    /// The identity key and the attestation key of each replica.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    replicas: Vec<[KeyEntry; 2]>,
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    closing_keys: Vec<(ReplicaId, Digest)>,
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    closings: Vec<Closing>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum KeyEntry {
    /// The start of the key's fingerprint. A collision makes the closings invalid, and costs the whole change.
    Hash([u8; 8]),
    Key(PublicKey),
}

impl KeyEntry {
    fn from_hash(key: &PublicKey) -> Self {
        Self::Hash(key.compute_fingerprint().get_prefix())
    }
}

/// Both forms of every part of an [`EpochChange`], so that a request costs no hash.
#[derive(Debug)]
pub struct OutlineSource {
    change: EpochChange,
    short_outline: ChangeOutline,
}

impl OutlineSource {
    /// Computes the hashes of `change`.
    pub fn new(change: EpochChange) -> Self {
        let (replicas, closings) = (change.next_bundle.replicas.iter(), change.closings.iter());
        let short_outline = ChangeOutline {
            suite: change.next_bundle.suite,
            replicas: replicas
                .map(|keys| [&keys.identity_key, &keys.attestation_key].map(KeyEntry::from_hash))
                .collect(),
            closing_keys: closings
                .map(|closing| (closing.replica, compute_key(closing)))
                .collect(),
            closings: Vec::new(),
        };
        Self {
            change,
            short_outline,
        }
    }

    /// Creates the outline that has the `missing` parts in full.
    pub fn create_outline(&self, missing: MissingParts) -> ChangeOutline {
        let mut outline = self.short_outline.clone();
        let is_missing = |replica| missing.closing_mask & to_bit(replica) != 0;
        outline
            .closing_keys
            .retain(|(replica, _)| !is_missing(*replica));
        let closings = self.change.closings.iter();
        outline.closings.extend(
            closings
                .filter(|closing| is_missing(closing.replica))
                .cloned(),
        );
        let replicas = self.change.next_bundle.replicas.iter();
        let keys = replicas.flat_map(|keys| [&keys.identity_key, &keys.attestation_key]);
        for ((index, entry), key) in (0..u32::BITS)
            .zip(outline.replicas.as_flattened_mut())
            .zip(keys)
        {
            if missing.key_mask >> index & 1 == 1 {
                *entry = KeyEntry::Key(key.clone());
            }
        }
        outline
    }
}

fn to_bit(replica: ReplicaId) -> u16 {
    1u16.unbounded_shl(replica.0.into())
}
