//! Key proofs (R9): a MAC under the pair key over a time at which its sender was running.
//!
//! The sender states its lower bound on true time, and the verifier compares that with its own upper
//! bound. So neither a delay nor a replay extends a proof, and no challenge is needed.

use core::time::Duration;

use qlease_core::session::{KeyProof, ProofKind, ProofStamp};
use qlease_core::{ClusterId, Digest, WallTime};

use super::key::{PairKey, PairKeyRecord};
use super::set::Identity;

/// R9: how long after its time a key proof shows possession of the key.
pub const KEY_PROOF_LIFETIME: Duration = Duration::from_secs(3);

const PROOF_DOMAIN: &[u8] = b"qlease/key-proof\0";

/// A [`ProofStamp`] with all 64 bits of its time, which the tag covers.
#[derive(Clone, Copy)]
pub(super) struct FullStamp {
    time_ms: u64,
    pub(super) stamp: ProofStamp,
}

impl FullStamp {
    pub(super) fn new(earliest_now: WallTime, nonce: [u8; 8], grant_version_byte: u8) -> Self {
        let time_ms = earliest_now.as_micros() / 1000;
        let stamp = ProofStamp {
            time_ms: time_ms as u32,
            nonce,
            grant_version_byte,
        };
        Self { time_ms, stamp }
    }

    /// Selects the last time up to `latest_now` with the 32 bits of `stamp`. The tag of a proof for a
    /// later time therefore does not verify.
    pub(super) fn expand_time(stamp: ProofStamp, latest_now: WallTime) -> Self {
        let now_ms = latest_now.as_micros() / 1000;
        let age_ms = (now_ms as u32).wrapping_sub(stamp.time_ms);
        let time_ms = now_ms.saturating_sub(age_ms.into());
        Self { time_ms, stamp }
    }

    pub(super) fn get_time(self) -> WallTime {
        WallTime::from_millis(self.time_ms)
    }

    pub(super) fn create_proof(
        self,
        key: &PairKey,
        identity: &Identity,
        kind: ProofKind,
        has_contact: bool,
    ) -> KeyProof {
        self.compute_proof(
            key,
            &identity.key.get_key_hash(),
            identity.cluster,
            kind,
            has_contact,
        )
    }

    fn compute_proof(
        self,
        key: &PairKey,
        own_key_hash: &Digest,
        cluster: ClusterId,
        kind: ProofKind,
        has_contact: bool,
    ) -> KeyProof {
        let fields = self.encode_fields(kind, has_contact);
        KeyProof {
            kind,
            has_contact,
            tag: key.compute_tag(own_key_hash, &[PROOF_DOMAIN, &cluster.0, &fields]),
        }
    }

    pub(super) fn verify_proof(self, key: &PairKey, identity: &Identity, proof: KeyProof) -> bool {
        let fields = self.encode_fields(proof.kind, proof.has_contact);
        key.verify_tag(
            &identity.key.get_key_hash(),
            &[PROOF_DOMAIN, &identity.cluster.0, &fields],
            &proof.tag,
        )
    }

    fn encode_fields(self, kind: ProofKind, has_contact: bool) -> [u8; 19] {
        let mut fields = [0; _];
        fields[..8].copy_from_slice(&self.time_ms.to_le_bytes());
        fields[8..16].copy_from_slice(&self.stamp.nonce);
        fields[16..].copy_from_slice(&[
            kind as u8,
            has_contact.into(),
            self.stamp.grant_version_byte,
        ]);
        fields
    }
}

impl PairKeyRecord {
    /// Creates the answer that the record's owner would send with `stamp`, for fault injection. Its
    /// time is the last one up to `latest_time` with the 32 bits of `stamp`.
    #[doc(hidden)]
    pub fn create_answer(
        &self,
        cluster: ClusterId,
        stamp: ProofStamp,
        latest_time: WallTime,
    ) -> KeyProof {
        FullStamp::expand_time(stamp, latest_time).compute_proof(
            &self.to_pair_key(),
            &self.owner_key_hash,
            cluster,
            ProofKind::Answer,
            false,
        )
    }
}
