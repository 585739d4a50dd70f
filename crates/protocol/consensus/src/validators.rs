//! The validators of a height: thresholds, signatures and proposer order.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::BorshSerialize;
use qlease_core::{ClusterId, Epoch, PublicKey, ReplicaId, Signature, SigningKey, TrustBundle};

use crate::{MessageError, Statement, Tip};

/// The proposer changes after every height that is a multiple of this, even if it performs. Each
/// change to a dead replica costs one propose timeout, so this keeps such heights under 1%.
pub const PROPOSER_ROTATION_HEIGHTS: u64 = 128;

/// The replicas that vote on a height, each with one vote. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct ValidatorSet {
    bundle: Arc<TrustBundle>,
}

/// The signed form of a statement, which is valid in one cluster and epoch only.
#[derive(BorshSerialize)]
struct ScopedStatement<'a>(ClusterId, Epoch, &'a Statement);

impl qlease_core::Statement for ScopedStatement<'_> {
    const DOMAIN: &'static str = "qlease/consensus";
}

impl ValidatorSet {
    /// Creates the set of the identity keys in `bundle`, which must be valid.
    pub fn new(bundle: &TrustBundle) -> Self {
        Self {
            bundle: Arc::new(bundle.clone()),
        }
    }

    pub(crate) fn iter_replica_ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.bundle.iter_replica_ids()
    }

    pub(crate) fn get_fault_count_max(&self) -> usize {
        self.bundle.get_fault_count_max()
    }

    pub(crate) fn get_quorum_size(&self) -> usize {
        self.bundle.get_quorum_size()
    }

    /// The size of a group that includes at least one correct validator, f + 1.
    pub(crate) fn get_weak_quorum_size(&self) -> usize {
        self.get_fault_count_max() + 1
    }

    /// Returns the proposer of `round` at the height after `tip`.
    ///
    /// The author of the tip goes first, so a dead proposer costs one timeout and not one in every
    /// n heights. The round in which the tip committed is not an input: replicas can disagree on it.
    pub fn select_proposer(&self, tip: &Tip, round: u32) -> ReplicaId {
        let is_rotation_due =
            tip.height.0 > 0 && tip.height.0.is_multiple_of(PROPOSER_ROTATION_HEIGHTS);
        let offset = u64::from(tip.author.0) + u64::from(is_rotation_due) + u64::from(round);
        ReplicaId((offset % self.bundle.replicas.len() as u64) as u8)
    }

    pub(crate) fn get_key(&self, signer: ReplicaId) -> Result<&PublicKey, MessageError> {
        self.bundle
            .get_replica_keys(signer)
            .map(|keys| &keys.identity_key)
            .map_err(|_| MessageError::UnknownSigner { signer })
    }

    /// Checks that `signers` are at least `required_count` distinct validators.
    pub(crate) fn check_signers(
        &self,
        signers: impl Iterator<Item = ReplicaId>,
        required_count: usize,
    ) -> Result<(), MessageError> {
        let mut distinct_signers = BTreeSet::new();
        for signer in signers {
            self.get_key(signer)?;
            if !distinct_signers.insert(signer) {
                return Err(MessageError::DuplicateSigner { signer });
            }
        }
        let signer_count = distinct_signers.len();
        if signer_count < required_count {
            return Err(MessageError::TooFewSigners {
                signer_count,
                required_count,
            });
        }
        Ok(())
    }

    pub(crate) fn create_signature(&self, statement: &Statement, key: &SigningKey) -> Signature {
        key.sign(&ScopedStatement(
            self.bundle.cluster,
            self.bundle.epoch,
            statement,
        ))
    }

    pub(crate) fn verify_signature(
        &self,
        statement: &Statement,
        signature: &Signature,
    ) -> Result<(), MessageError> {
        let signer = statement.signer;
        self.get_key(signer)?
            .verify(
                &ScopedStatement(self.bundle.cluster, self.bundle.epoch, statement),
                signature,
            )
            .map_err(|_| MessageError::InvalidSignature { signer })
    }
}
