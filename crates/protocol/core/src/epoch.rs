//! The signed transition from one trust bundle to the next (R11).

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bundle::REPLICA_COUNT_MAX;
use crate::codec::read_bounded_vec;
use crate::{ClusterId, Digest, Epoch, ReplicaId, Signature, Statement, TrustBundle, VerifyError};

/// What a replica signs once it has durably stopped attesting in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ClosingStatement {
    cluster: ClusterId,
    epoch: Epoch,
    replica: ReplicaId,
    next_bundle_hash: Digest,
}

impl Statement for ClosingStatement {
    const DOMAIN: &'static str = "qlease/closing";
}

impl ClosingStatement {
    /// Creates the statement that closes the epoch of `bundle`.
    pub fn new(bundle: &TrustBundle, replica: ReplicaId, next_bundle_hash: Digest) -> Self {
        Self {
            cluster: bundle.cluster,
            epoch: bundle.epoch,
            replica,
            next_bundle_hash,
        }
    }

    /// Signs the statement with the attestation key of the closed epoch. With an ML-DSA-44 root key the
    /// result is always the same, so it matches the replica's earlier sealed closing.
    #[cfg(feature = "std")]
    pub fn sign(&self, attestation_key: &crate::SigningKey) -> Closing {
        Closing {
            replica: self.replica,
            signature: attestation_key.sign_deterministically(self),
        }
    }
}

/// One replica's unverified closing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Closing {
    /// The signer's ID in the closed epoch.
    pub replica: ReplicaId,
    /// The signature over the [`ClosingStatement`].
    pub signature: Signature,
}

impl Closing {
    /// Verifies that this closes the epoch of `bundle` in favour of `next_bundle_hash`.
    pub fn verify(
        &self,
        bundle: &TrustBundle,
        next_bundle_hash: Digest,
    ) -> Result<(), VerifyError> {
        let statement = ClosingStatement::new(bundle, self.replica, next_bundle_hash);
        bundle.verify_attestation_signature(self.replica, &statement, &self.signature)
    }
}

/// An unverified trust bundle with a quorum of closings of the epoch before it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochChange {
    /// The bundle of the new epoch.
    pub next_bundle: TrustBundle,
    /// The closings of the previous epoch.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, REPLICA_COUNT_MAX>")]
    pub closings: Vec<Closing>,
}

impl EpochChange {
    /// Verifies that this directly follows `bundle`, and returns the new bundle.
    pub fn verify(&self, bundle: &TrustBundle) -> Result<&TrustBundle, VerifyError> {
        let next = &self.next_bundle;
        bundle.check_cluster(next.cluster)?;
        if next.epoch != bundle.epoch.next() {
            return Err(VerifyError::WrongEpoch {
                expected: bundle.epoch.next(),
                actual: next.epoch,
            });
        }
        if next.timing != bundle.timing {
            return Err(VerifyError::TimingChanged);
        }
        next.validate()
            .map_err(|error| VerifyError::InvalidBundle(Box::new(error)))?;
        bundle.check_quorum(self.closings.iter().map(|closing| closing.replica))?;
        let next_bundle_hash = next.compute_hash();
        self.closings
            .iter()
            .try_for_each(|closing| closing.verify(bundle, next_bundle_hash))?;
        Ok(next)
    }
}
