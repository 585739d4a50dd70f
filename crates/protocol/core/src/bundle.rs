//! The trust bundle: everything that a verifier needs to know about a cluster.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::timing::TimingError;
use crate::{
    ClusterId, Digest, Epoch, PublicKey, ReplicaId, Signature, SignatureSuite, Statement, Timing,
    VerifyError,
};

/// The largest cluster (f = 5). A set of replicas fits a `u16` bitmap.
pub const REPLICA_COUNT_MAX: usize = 16;

/// The root of trust for one epoch of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustBundle {
    /// The cluster.
    pub cluster: ClusterId,
    /// The configuration epoch, 0 in a new cluster.
    pub epoch: Epoch,
    /// The suite of the attestation keys. Under delegation, a replica that has registered no key
    /// since the cluster switched to it has only a root key.
    pub suite: SignatureSuite,
    /// The timing parameters, equal in all epochs.
    pub timing: Timing,
    /// The keys of the 3f + 1 replicas, indexed by [`ReplicaId`].
    pub replicas: Vec<ReplicaKeys>,
}

/// The public keys of one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaKeys {
    /// Authenticates connections, votes and receipts.
    pub identity_key: PublicKey,
    /// Signs attestations, time and the closing of one epoch, and is then erased (R11).
    pub attestation_key: PublicKey,
}

impl ReplicaKeys {
    /// Returns whether either key has the root key of `key`.
    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.identity_key.has_same_root(key) || self.attestation_key.has_same_root(key)
    }

    /// Computes the fingerprints of both root keys, by which a cluster remembers retired keys.
    pub fn compute_root_fingerprints(&self) -> [Digest; 2] {
        [&self.identity_key, &self.attestation_key]
            .map(|key| key.get_root_key().compute_fingerprint())
    }
}

/// Why a trust bundle is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BundleError {
    /// The replica count is not 3f + 1.
    #[error("replica count is {0}, expected 3f + 1: 4, 7, 10, 13 or {REPLICA_COUNT_MAX}")]
    InvalidReplicaCount(usize),
    /// One key appears twice, which would give its holder two votes.
    #[error("replica {0} has a key that appears twice in the trust bundle")]
    DuplicateKey(ReplicaId),
    /// An attestation key is not of the bundle's suite.
    #[error("attestation key of replica {0} is {1}, expected {2}")]
    WrongSuite(ReplicaId, SignatureSuite, SignatureSuite),
    /// The timing parameters are refused.
    #[error(transparent)]
    Timing(#[from] TimingError),
}

impl TrustBundle {
    /// Checks the replica count, the keys and the timing parameters.
    pub fn validate(&self) -> Result<(), BundleError> {
        let replica_count = self.replicas.len();
        if replica_count % 3 != 1 || !(4..=REPLICA_COUNT_MAX).contains(&replica_count) {
            return Err(BundleError::InvalidReplicaCount(replica_count));
        }
        let mut seen_keys = BTreeSet::new();
        for (replica, keys) in self.iter_replica_ids().zip(&self.replicas) {
            let root_keys =
                [&keys.identity_key, &keys.attestation_key].map(PublicKey::get_root_key);
            if !root_keys.into_iter().all(|key| seen_keys.insert(key)) {
                return Err(BundleError::DuplicateKey(replica));
            }
            let suite = keys.attestation_key.get_suite();
            if suite != self.suite && suite != self.suite.get_root_suite() {
                return Err(BundleError::WrongSuite(replica, suite, self.suite));
            }
        }
        Ok(self.timing.validate()?)
    }

    /// Returns f, the number of replicas that may be faulty.
    pub fn get_fault_count_max(&self) -> usize {
        self.replicas.len().saturating_sub(1) / 3
    }

    /// Returns 2f + 1, the number of signatures in a certificate or an acknowledgement.
    pub fn get_quorum_size(&self) -> usize {
        2 * self.replicas.len() / 3 + 1
    }

    /// Returns whether only rotations of attestation keys separate both bundles. A party that forgets
    /// those in a restart trusts no other replica or suite, and the earlier keys' quorum has closed (R11).
    pub fn has_same_members(&self, other: &Self) -> bool {
        let [own_keys, other_keys] =
            [self, other].map(|bundle| bundle.replicas.iter().map(|keys| &keys.identity_key));
        self.suite == other.suite && own_keys.eq(other_keys)
    }

    /// Returns the size in bytes of the largest signature of an attestation.
    pub fn get_signature_size_max(&self) -> usize {
        let suites = self
            .replicas
            .iter()
            .map(|keys| keys.attestation_key.get_suite());
        suites
            .map(SignatureSuite::get_signature_size)
            .max()
            .unwrap_or(0)
    }

    /// Iterates over the replica IDs in ascending order.
    pub fn iter_replica_ids(&self) -> impl Iterator<Item = ReplicaId> + Clone + use<> {
        (0..=u8::MAX).map(ReplicaId).take(self.replicas.len())
    }

    /// Returns the keys of `replica`.
    pub fn get_replica_keys(&self, replica: ReplicaId) -> Result<&ReplicaKeys, VerifyError> {
        self.replicas
            .get(usize::from(replica.0))
            .ok_or(VerifyError::UnknownReplica(replica))
    }

    /// Verifies that `replica` signed `statement` with its identity key.
    pub fn verify_identity_signature(
        &self,
        replica: ReplicaId,
        statement: &impl Statement,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let key = &self.get_replica_keys(replica)?.identity_key;
        key.verify(statement, signature)
            .map_err(|_| VerifyError::InvalidSignature(replica))
    }

    /// Finds the replica whose identity key is `identity_key`.
    pub fn find_replica(&self, identity_key: &PublicKey) -> Option<ReplicaId> {
        let mut replicas = self.iter_replica_ids().zip(&self.replicas);
        replicas.find_map(|(replica, keys)| (keys.identity_key == *identity_key).then_some(replica))
    }

    /// Computes the digest that closings sign and that operators compare.
    pub fn compute_hash(&self) -> Digest {
        Digest::compute("qlease/bundle", self)
    }

    /// Checks that `signers` are distinct members and at least a quorum. Verifies no signature.
    pub fn check_quorum(
        &self,
        signers: impl IntoIterator<Item = ReplicaId>,
    ) -> Result<(), VerifyError> {
        let mut has_signed = [false; 1 << u8::BITS];
        let mut signer_count = 0;
        for replica in signers {
            self.get_replica_keys(replica)?;
            if core::mem::replace(&mut has_signed[usize::from(replica.0)], true) {
                return Err(VerifyError::DuplicateSigner(replica));
            }
            signer_count += 1;
        }
        let quorum_size = self.get_quorum_size();
        if signer_count < quorum_size {
            return Err(VerifyError::NoQuorum {
                signer_count,
                quorum_size,
            });
        }
        Ok(())
    }

    /// Verifies `signature` over `statement` with the attestation key of `replica`.
    pub(crate) fn verify_attestation_signature(
        &self,
        replica: ReplicaId,
        statement: &impl Statement,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let key = &self.get_replica_keys(replica)?.attestation_key;
        key.verify(statement, signature)
            .map_err(|_| VerifyError::InvalidSignature(replica))
    }

    pub(crate) fn check_cluster(&self, actual: ClusterId) -> Result<(), VerifyError> {
        if actual != self.cluster {
            return Err(VerifyError::WrongCluster {
                expected: self.cluster,
                actual,
            });
        }
        Ok(())
    }
}
