//! Hash chains, with which a replica extends an attestation without signing again.
//!
//! Value `length` is a secret seed, value `i - 1` is the hash of value `i`, and the attestation
//! signs value 0. Releasing value `i` moves the expiry `i` steps later, and counts as attesting
//! under every rule.

use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::block_api::compress256;

use crate::Digest;

/// The most steps in a chain, which bounds the hashes that one attestation can cost a verifier.
pub const CHAIN_LENGTH_MAX: u16 = 4096;

const STEP_DOMAIN: &str = "qlease/chain";
/// The offsets of the chain ID, the index and the value in the input of a step, and its length.
const ID_OFFSET: usize = STEP_DOMAIN.len() + 1;
const INDEX_OFFSET: usize = ID_OFFSET + size_of::<ChainId>();
const VALUE_OFFSET: usize = INDEX_OFFSET + size_of::<u16>();
const STEP_INPUT_BYTES: usize = VALUE_OFFSET + size_of::<Digest>();
/// FIPS 180-4, section 5.3.3.
const SHA256_INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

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
    /// Computes value `index - 1` from value `index`. The 55-byte input is one SHA-256 block.
    #[inline]
    fn hash_step(self, index: u16, value: Digest) -> Digest {
        Digest::compute(STEP_DOMAIN, &(self, index, value))
    }
}

/// A chain value that a verifier hashes back to an earlier index. It uses the block interface of
/// `sha2`, which saves a robot about 7 µs/s over [`Digest::compute`] (`journal/robot-cost.md`).
pub(crate) struct ChainCursor {
    /// The input of [`ChainId::hash_step`] with SHA-256 padding.
    block: [u8; 64],
    state: [u32; 8],
    index: u16,
    target_index: u16,
}

impl ChainCursor {
    pub(crate) fn new(id: ChainId, start: ChainExtension, target_index: u16) -> Self {
        let mut block = [0; 64];
        block[..STEP_DOMAIN.len()].copy_from_slice(STEP_DOMAIN.as_bytes());
        block[ID_OFFSET..INDEX_OFFSET].copy_from_slice(&id.0);
        block[INDEX_OFFSET..VALUE_OFFSET].copy_from_slice(&start.index.to_le_bytes());
        block[VALUE_OFFSET..STEP_INPUT_BYTES].copy_from_slice(&start.preimage.0);
        block[STEP_INPUT_BYTES] = 0x80;
        block[STEP_INPUT_BYTES + 1..].copy_from_slice(&(8 * STEP_INPUT_BYTES as u64).to_be_bytes());
        Self {
            block,
            state: SHA256_INITIAL_STATE,
            index: start.index,
            target_index,
        }
    }

    /// Hashes every cursor to its target index. Steps of different chains alternate, because they
    /// are independent and the processor overlaps them (`journal/robot-cost.md`).
    pub(crate) fn hash_to_targets(cursors: &mut [Self]) {
        let is_active = |cursor: &Self| cursor.index > cursor.target_index;
        while cursors.iter().any(is_active) {
            for cursor in cursors.iter_mut().filter(|cursor| is_active(cursor)) {
                compress256(&mut cursor.state, core::slice::from_ref(&cursor.block));
            }
            for cursor in cursors.iter_mut().filter(|cursor| is_active(cursor)) {
                cursor.prepare_next_step();
            }
        }
    }

    pub(crate) fn get_value(&self) -> Digest {
        Digest(core::array::from_fn(|offset| {
            self.block[VALUE_OFFSET + offset]
        }))
    }

    fn prepare_next_step(&mut self) {
        let value = core::mem::replace(&mut self.state, SHA256_INITIAL_STATE).map(u32::to_be_bytes);
        self.index -= 1;
        self.block[INDEX_OFFSET..VALUE_OFFSET].copy_from_slice(&self.index.to_le_bytes());
        self.block[VALUE_OFFSET..STEP_INPUT_BYTES].copy_from_slice(value.as_flattened());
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
