//! The keys with which a Byzantine replica signs what its core never would.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qlease_consensus::{SignedStatement, Statement, ValidatorSet};
use qlease_core::chain::{CHAIN_LENGTH_MAX, HashChain};
use qlease_core::{
    Attestation, AttestationStatement, Digest, ReplicaId, Signature, SignedTime, SigningKey,
    TimeStatement, TrustBundle, WallTime,
};
use qlease_registry::{DecisionRecord, Receipt, ReceiptBatch};

use crate::Behaviours;

pub(crate) const LARGE_TIME_ERROR: Duration = Duration::from_secs(3600);

/// A Byzantine replica's real keys.
pub struct Signer {
    pub(crate) bundle: TrustBundle,
    pub(crate) identity_key: SigningKey,
    replica: ReplicaId,
    validators: ValidatorSet,
    attestation_key: SigningKey,
    is_fork_next: AtomicBool,
}

impl Signer {
    /// Creates the signer of `replica` in the epoch of `bundle`.
    pub fn new(
        replica: ReplicaId,
        bundle: TrustBundle,
        identity_key: SigningKey,
        attestation_key: SigningKey,
    ) -> Self {
        Self {
            replica,
            validators: ValidatorSet::new(&bundle),
            identity_key,
            attestation_key,
            bundle,
            is_fork_next: AtomicBool::new(false),
        }
    }

    /// Alternates between false and true, over all feeds of the replica.
    pub(crate) fn take_fork_turn(&self) -> bool {
        self.is_fork_next.fetch_not(Ordering::Relaxed)
    }

    pub(crate) fn sign_attestation(&self, header_hash: Digest, expiry: WallTime) -> Attestation {
        AttestationStatement::new(&self.bundle, self.replica, header_hash, expiry)
            .sign(&self.attestation_key)
    }

    /// Signs an attestation with a chain of the greatest length.
    pub(crate) fn sign_chain(
        &self,
        header_hash: Digest,
        expiry: WallTime,
        step_ms: u16,
        behaviours: &Behaviours<'_>,
    ) -> (Attestation, HashChain) {
        let mut statement =
            AttestationStatement::new(&self.bundle, self.replica, header_hash, expiry);
        let chain = statement.attach_chain(behaviours.sample_value(), step_ms, CHAIN_LENGTH_MAX);
        (statement.sign(&self.attestation_key), chain)
    }

    pub(crate) fn sign_time(&self, nonce_root: Digest, time: WallTime) -> SignedTime {
        TimeStatement::new(&self.bundle, self.replica, nonce_root, time).sign(&self.attestation_key)
    }

    pub(crate) fn sign_receipt(&self, record: DecisionRecord) -> Receipt {
        Receipt::sign(
            record,
            self.bundle.cluster,
            self.replica,
            &self.identity_key,
        )
    }

    pub(crate) fn sign_receipt_batch(&self, records: Vec<(u64, DecisionRecord)>) -> ReceiptBatch {
        ReceiptBatch::sign(
            records,
            self.bundle.cluster,
            self.replica,
            &self.identity_key,
        )
    }

    pub(crate) fn sign_statement(&self, statement: Statement) -> SignedStatement {
        SignedStatement::sign(statement, &self.validators, &self.identity_key)
    }
}

/// Changes the challenge hash of an ML-DSA signature, or the nonce after the header byte of an FN-DSA
/// one. The result is well formed and never repeats, so only a full verification rejects it.
pub(crate) fn corrupt_signature(signature: &mut Signature, random_bytes: [u8; 16]) {
    let mut bytes = signature.as_bytes().to_vec();
    bytes[1..=random_bytes.len()].copy_from_slice(&random_bytes);
    *signature = Signature::from_bytes(&bytes);
}

/// Returns a false `time`. The error depends only on the second, so colluding replicas agree.
pub(crate) fn falsify_time(time: WallTime) -> WallTime {
    let small_error = Duration::from_millis(300);
    match time.0 / 1_000_000 % 4 {
        0 => time - LARGE_TIME_ERROR,
        1 => time + LARGE_TIME_ERROR,
        2 => time - small_error,
        _ => time + small_error,
    }
}
