//! A robot's long-term ML-KEM-512 key, and the symmetric key that two robots share.

use core::fmt;

use hkdf::Hkdf;
use hmac::{Hmac, KeyInit, Mac};
use ml_kem::ml_kem_512::DecapsulationKey;
use ml_kem::{Decapsulate, KeyExport};
use qlease_core::grant::compute_robot_key_hash;
use qlease_core::{Digest, RobotId};
use sha2::Sha256;
use zeroize::Zeroizing;

/// Length of an ML-KEM-512 public key (FIPS 203).
pub const PUBLIC_KEY_BYTES: usize = 800;

pub(super) type PublicKey = [u8; PUBLIC_KEY_BYTES];

/// A robot's private key. Its grant holds the hash of the public key.
///
/// Only the seed is stored: the expanded key takes about 5 KiB, and a robot whose pair keys are
/// all cached never needs it.
#[derive(Clone)]
pub struct RobotKey {
    seed: Zeroizing<[u8; 32]>,
    key_hash: Digest,
}

impl RobotKey {
    /// Derives the key from `seed`, which must be uniformly random and secret.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self {
            seed: Zeroizing::new(*seed),
            key_hash: compute_robot_key_hash(&encode_public_key(&expand_seed(seed))),
        }
    }

    /// Returns the hash that an operator enrols.
    pub fn get_key_hash(&self) -> Digest {
        self.key_hash
    }

    /// Computes the encoded public key.
    pub fn derive_public_key(&self) -> [u8; PUBLIC_KEY_BYTES] {
        encode_public_key(&self.expand_private_key())
    }

    /// Decapsulates the secret of a session with a gateway.
    pub fn decapsulate_secret(&self, ciphertext: &[u8; 768]) -> [u8; 32] {
        self.expand_private_key()
            .decapsulate(ciphertext.into())
            .into()
    }

    pub(super) fn expand_private_key(&self) -> DecapsulationKey {
        expand_seed(&self.seed)
    }
}

impl fmt::Debug for RobotKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RobotKey({:?})", self.key_hash)
    }
}

/// A pair key in the form in which it is persisted across restarts. `secret` is as sensitive as
/// the robot's private key.
#[derive(Clone, PartialEq, Eq)]
pub struct PairKeyRecord {
    /// The key hash of the robot that exported the record. Persist it with the other fields.
    pub owner_key_hash: Digest,
    /// The peer's ID. It only selects the key to try first; trust still needs a verified grant.
    pub robot_id: RobotId,
    /// The hash of the peer's public key.
    pub key_hash: Digest,
    /// The shared secret, identical on both robots.
    pub secret: [u8; 32],
}

impl PairKeyRecord {
    pub(super) fn to_pair_key(&self) -> PairKey {
        PairKey::new(self.key_hash, Zeroizing::new(self.secret))
    }
}

impl fmt::Debug for PairKeyRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PairKeyRecord({})", self.robot_id)
    }
}

/// Whether the local robot sends or receives a message. Tags differ by direction, so a reflected
/// message never verifies.
#[derive(Clone, Copy)]
enum Direction {
    Outbound,
    Inbound,
}

/// The key shared with one peer. Every tag covers both robots' key hashes (R9).
#[derive(Clone)]
pub(super) struct PairKey {
    pub(super) peer_key_hash: Digest,
    pub(super) secret: Zeroizing<[u8; 32]>,
}

impl PairKey {
    pub(super) fn new(peer_key_hash: Digest, secret: Zeroizing<[u8; 32]>) -> Self {
        Self {
            peer_key_hash,
            secret,
        }
    }

    /// Computes the tag of an outbound message, which is the concatenation of `parts`.
    pub(super) fn compute_tag<const LENGTH: usize>(
        &self,
        own_key_hash: &Digest,
        parts: &[&[u8]],
    ) -> [u8; LENGTH] {
        let digest = self
            .absorb_message(own_key_hash, Direction::Outbound, parts)
            .finalize()
            .into_bytes();
        core::array::from_fn(|index| digest[index])
    }

    /// Verifies the tag of an inbound message in constant time.
    pub(super) fn verify_tag<const LENGTH: usize>(
        &self,
        own_key_hash: &Digest,
        parts: &[&[u8]],
        tag: &[u8; LENGTH],
    ) -> bool {
        self.absorb_message(own_key_hash, Direction::Inbound, parts)
            .verify_truncated_left(tag)
            .is_ok()
    }

    fn absorb_message(
        &self,
        own_key_hash: &Digest,
        direction: Direction,
        parts: &[&[u8]],
    ) -> Hmac<Sha256> {
        let (sender, receiver) = match direction {
            Direction::Outbound => (own_key_hash, &self.peer_key_hash),
            Direction::Inbound => (&self.peer_key_hash, own_key_hash),
        };
        let mut mac = create_mac(&self.secret);
        mac.update(&sender.0);
        mac.update(&receiver.0);
        for part in parts {
            mac.update(part);
        }
        mac
    }
}

/// HKDF-SHA-256 with the concatenation of `context` as its info parameter.
pub(super) fn derive_secret<const LENGTH: usize>(
    input: &[u8],
    context: &[&[u8]],
) -> Zeroizing<[u8; LENGTH]> {
    let mut output = Zeroizing::new([0; LENGTH]);
    Hkdf::<Sha256>::new(None, input)
        .expand_multi_info(context, output.as_mut_slice())
        .expect("LENGTH is at most 64, below the HKDF limit of 8,160 bytes");
    output
}

pub(super) fn encode_public_key(private_key: &DecapsulationKey) -> PublicKey {
    private_key.encapsulation_key().to_bytes().into()
}

fn expand_seed(seed: &[u8; 32]) -> DecapsulationKey {
    let kem_seed = derive_secret::<64>(seed, &[b"qlease robot key v1"]);
    DecapsulationKey::from_seed((*kem_seed).into())
}

fn create_mac(secret: &[u8; 32]) -> Hmac<Sha256> {
    Hmac::new_from_slice(secret).expect("HMAC accepts a key of any length")
}
