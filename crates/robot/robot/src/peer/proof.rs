//! Key proofs (R9): a MAC under the pair key over a time at which its sender was running.
//!
//! The sender states its lower bound on true time, and the verifier compares that with its own upper
//! bound. So neither a delay nor a replay extends a proof, and no challenge is needed.

use core::time::Duration;

use qlease_core::pose::{ClockEcho, StampedPose};
use qlease_core::session::{KeyProof, ProofKind, ProofStamp};
use qlease_core::{ClusterId, Digest, WallTime};
use smallvec::SmallVec;

use super::key::{PairKey, PairKeyRecord};

/// R9: how long after its time a key proof shows possession of the key.
pub const KEY_PROOF_LIFETIME: Duration = Duration::from_secs(3);

const PROOF_DOMAIN: &[u8] = b"qlease/key-proof\0";

/// Syncs share a nonce for this long, which bounds the nonces that a verification tries.
const NONCE_INTERVAL_MS: u64 = 128;

/// The nonce of application messages: the number of an interval of true time, and 32 random bits. It
/// need only differ from the robot's other nonces, including those before a restart.
pub(super) type Nonce = (u64, [u8; 4]);

/// The robot that creates or verifies a proof.
#[derive(Clone, Copy)]
pub(super) struct ProofOwner {
    pub(super) cluster: ClusterId,
    pub(super) key_hash: Digest,
}

/// All that the proofs of one sync cover: a [`ProofStamp`] with all 64 bits of its time, and the pose.
#[derive(Clone, Copy)]
pub(super) struct FullStamp {
    time_ms: u64,
    pub(super) stamp: ProofStamp,
    pub(super) pose: Option<StampedPose>,
}

impl FullStamp {
    /// Creates a stamp whose random bits `get_nonce` supplies for the number of its interval.
    pub(super) fn new(
        earliest_now: WallTime,
        get_nonce: impl FnOnce(u64) -> [u8; 4],
        grant_version_byte: u8,
        pose: Option<StampedPose>,
    ) -> Self {
        let time_ms = earliest_now.as_micros() / 1000;
        let stamp = ProofStamp {
            time_ms: time_ms as u16,
            nonce: get_nonce(time_ms / NONCE_INTERVAL_MS),
            grant_version_byte,
        };
        Self {
            time_ms,
            stamp,
            pose,
        }
    }

    /// Selects the last time up to `latest_now` with the 16 bits of `stamp`. The tag of a proof for any
    /// other time therefore does not verify.
    pub(super) fn expand_time(
        stamp: ProofStamp,
        pose: Option<StampedPose>,
        latest_now: WallTime,
    ) -> Self {
        let now_ms = latest_now.as_micros() / 1000;
        let age_ms = (now_ms as u16).wrapping_sub(stamp.time_ms);
        let time_ms = now_ms.saturating_sub(age_ms.into());
        Self {
            time_ms,
            stamp,
            pose,
        }
    }

    pub(super) fn get_time(&self) -> WallTime {
        WallTime::from_millis(self.time_ms)
    }

    pub(super) fn get_nonce(&self) -> Nonce {
        (self.time_ms / NONCE_INTERVAL_MS, self.stamp.nonce)
    }

    pub(super) fn create_proof(
        &self,
        key: &PairKey,
        owner: &ProofOwner,
        kind: ProofKind,
        has_contact: bool,
        echo: Option<ClockEcho>,
    ) -> KeyProof {
        let mut proof = KeyProof {
            kind,
            has_contact,
            echo,
            tag: [0; _],
        };
        proof.tag = key.compute_tag(
            &owner.key_hash,
            &[PROOF_DOMAIN, &owner.cluster.0, &self.encode_fields(&proof)],
        );
        proof
    }

    pub(super) fn verify_proof(&self, key: &PairKey, owner: &ProofOwner, proof: &KeyProof) -> bool {
        key.verify_tag(
            &owner.key_hash,
            &[PROOF_DOMAIN, &owner.cluster.0, &self.encode_fields(proof)],
            &proof.tag,
        )
    }

    fn encode_fields(&self, proof: &KeyProof) -> SmallVec<[u8; 64]> {
        let ProofStamp {
            nonce,
            grant_version_byte,
            ..
        } = self.stamp;
        let fields = (
            self.time_ms,
            nonce,
            proof.kind,
            proof.has_contact,
            grant_version_byte,
            self.pose,
            proof.echo,
        );
        let mut buffer = [0; 64];
        let mut remainder = &mut buffer[..];
        borsh::to_writer(&mut remainder, &fields).expect("the fields take at most 44 bytes");
        let size = 64 - remainder.len();
        SmallVec::from_buf_and_len(buffer, size)
    }
}

impl PairKeyRecord {
    /// Creates the answer that the record's owner would send with `stamp`, for fault injection. Its
    /// time is the last one up to `latest_time` with the 16 bits of `stamp`.
    #[doc(hidden)]
    pub fn create_answer(
        &self,
        cluster: ClusterId,
        stamp: ProofStamp,
        latest_time: WallTime,
    ) -> KeyProof {
        let owner = ProofOwner {
            cluster,
            key_hash: self.owner_key_hash,
        };
        let stamp = FullStamp::expand_time(stamp, None, latest_time);
        stamp.create_proof(&self.to_pair_key(), &owner, ProofKind::Answer, false, None)
    }
}
