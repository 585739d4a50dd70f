//! Time signed by a quorum of replicas over a batch of robot nonces (R7).

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::timing::REPLICA_CLOCK_ERROR;
use crate::{
    ClusterId, Digest, Epoch, MerkleProof, ReplicaId, Signature, Statement, TrustBundle,
    VerifyError, WallTime,
};

/// A robot's random challenge.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct TimeNonce(pub [u8; 16]);

impl TimeNonce {
    /// Computes the nonce's leaf in a batch's [`MerkleTree`](crate::MerkleTree).
    pub fn compute_leaf_hash(&self) -> Digest {
        Digest::compute("qlease/time-nonce", self)
    }
}

/// What a replica signs: its clock read `time` after it received `nonce_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct TimeStatement {
    cluster: ClusterId,
    epoch: Epoch,
    replica: ReplicaId,
    nonce_root: Digest,
    time: WallTime,
}

impl Statement for TimeStatement {
    const DOMAIN: &'static str = "qlease/time";
    const IS_DELEGATED: bool = true;
}

impl TimeStatement {
    /// Creates a statement in the cluster and epoch of `bundle`.
    pub fn new(
        bundle: &TrustBundle,
        replica: ReplicaId,
        nonce_root: Digest,
        time: WallTime,
    ) -> Self {
        Self {
            cluster: bundle.cluster,
            epoch: bundle.epoch,
            replica,
            nonce_root,
            time,
        }
    }

    /// Signs the statement with the replica's attestation key.
    #[cfg(feature = "std")]
    pub fn sign(&self, attestation_key: &crate::SigningKey) -> SignedTime {
        SignedTime {
            replica: self.replica,
            time: self.time,
            signature: attestation_key.sign(self),
        }
    }
}

/// One replica's unverified clock reading. The nonce root comes from its context.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTime {
    /// The signer.
    pub replica: ReplicaId,
    /// The signer's wall clock.
    pub time: WallTime,
    /// The signature over the [`TimeStatement`].
    pub signature: Signature,
}

impl SignedTime {
    /// Verifies that this answers `nonce_root` in the cluster and epoch of `bundle`.
    pub fn verify(&self, bundle: &TrustBundle, nonce_root: Digest) -> Result<(), VerifyError> {
        let statement = TimeStatement::new(bundle, self.replica, nonce_root, self.time);
        bundle.verify_attestation_signature(self.replica, &statement, &self.signature)
    }
}

/// The answer to one robot's nonce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeCertificate {
    /// The nonce's leaf index in the batch.
    pub nonce_index: u32,
    /// The nonce's proof under the signed root.
    pub proof: MerkleProof,
    /// The readings of at least a quorum of replicas.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    pub times: Vec<SignedTime>,
}

impl TimeCertificate {
    /// Returns an upper bound on the true time at which `nonce` was generated.
    ///
    /// The median of at least 2f + 1 readings is no earlier than some correct replica's reading,
    /// which that replica took after the nonce existed.
    pub fn verify(&self, bundle: &TrustBundle, nonce: TimeNonce) -> Result<WallTime, VerifyError> {
        bundle.check_quorum(self.times.iter().map(|time| time.replica))?;
        let nonce_root = self
            .proof
            .compute_root(self.nonce_index, nonce.compute_leaf_hash());
        let nonce_root = nonce_root.ok_or(VerifyError::InvalidNonceProof)?;
        self.times
            .iter()
            .try_for_each(|time| time.verify(bundle, nonce_root))?;
        let mut times: Vec<_> = self.times.iter().map(|signed| signed.time).collect();
        times.sort_unstable();
        Ok(times[times.len() / 2] + REPLICA_CLOCK_ERROR)
    }
}
