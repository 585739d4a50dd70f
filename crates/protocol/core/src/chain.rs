//! Hash chains, with which a replica extends an attestation without signing again.
//!
//! Value `length` is a secret seed, value `i - 1` is the hash of value `i`, and the attestation
//! signs value 0. Releasing value `i` moves the expiry `i` steps later, and counts as attesting
//! under every rule.

use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;

/// The most steps in a chain, which bounds the hashes that one attestation can cost a verifier.
pub const CHAIN_LENGTH_MAX: u16 = 4096;

const STEP_DOMAIN: &str = "qlease/chain";

/// The signed description of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainCommitment {
    /// The extension that each value adds to the expiry.
    pub step_ms: u16,
    /// The highest index.
    pub length: u16,
    /// Value 0.
    pub anchor: Digest,
}

impl ChainCommitment {
    /// Computes how far value `index` extends the attestation's expiry.
    pub fn compute_extension_duration(&self, index: u16) -> Duration {
        Duration::from_millis(u64::from(self.step_ms) * u64::from(index))
    }
}

/// A released chain value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainExtension {
    /// The value's index, from 1 to the chain's length.
    pub index: u16,
    /// The value.
    pub preimage: Digest,
}

/// Salts every step of one chain, so that a preimage search cannot target many chains at once.
/// See [`AttestationStatement::compute_chain_id`](crate::AttestationStatement::compute_chain_id).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ChainId(pub [u8; 8]);

impl ChainId {
    /// Computes the value at `target_index` from the later value `start`.
    pub(crate) fn hash_to_index(self, start: ChainExtension, target_index: u16) -> Digest {
        (target_index..start.index).rfold(start.preimage, |value, index| {
            self.hash_step(index + 1, value)
        })
    }

    /// Computes value `index - 1` from value `index`. The 55-byte input is one SHA-256 block.
    #[inline]
    fn hash_step(self, index: u16, value: Digest) -> Digest {
        Digest::compute(STEP_DOMAIN, &(self, index, value))
    }
}

/// A signer's chain. Its unreleased values are secret, stay in memory and are never reused.
#[derive(Clone)]
pub struct HashChain {
    commitment: ChainCommitment,
    values: Vec<Digest>,
}

impl HashChain {
    pub(crate) fn generate(id: ChainId, seed: [u8; 32], step_ms: u16, length: u16) -> Self {
        let mut values = vec![Digest(seed); usize::from(length) + 1];
        for index in (1..=length).rev() {
            values[usize::from(index) - 1] = id.hash_step(index, values[usize::from(index)]);
        }
        Self {
            commitment: ChainCommitment {
                step_ms,
                length,
                anchor: values[0],
            },
            values,
        }
    }

    /// Returns the public description of the chain.
    pub(crate) fn get_commitment(&self) -> ChainCommitment {
        self.commitment
    }

    /// Returns value `index`, or `None` if `index` is 0 or beyond the chain. R1: the caller
    /// releases it only if the extended expiry is at most its clock reading plus the lease duration.
    pub fn get_extension(&self, index: u16) -> Option<ChainExtension> {
        let preimage = *self.values.get(usize::from(index)).filter(|_| index > 0)?;
        Some(ChainExtension { index, preimage })
    }
}

impl core::fmt::Debug for HashChain {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter
            .debug_tuple("HashChain")
            .field(&self.commitment)
            .finish()
    }
}
