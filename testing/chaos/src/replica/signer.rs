//! The keys with which a Byzantine replica signs what its core never would.

use std::time::Duration;

use qlease_config::{ConfigError, ReplicaConfig, read_signing_key};
use qlease_consensus::{SignedStatement, Statement, ValidatorSet};
use qlease_core::chain::{CHAIN_LENGTH_MAX, HashChain};
use qlease_core::{
    Attestation, AttestationStatement, Digest, ReplicaId, Signature, SignedTime, SigningKey,
    TimeStatement, TrustBundle, WallTime,
};
use qlease_registry::{DecisionRecord, Receipt};

pub(super) struct Signer {
    pub(super) bundle: TrustBundle,
    pub(super) identity_key: SigningKey,
    replica: ReplicaId,
    validators: ValidatorSet,
    attestation_key: SigningKey,
}

impl Signer {
    pub(super) fn load(config: &ReplicaConfig) -> Result<Self, ConfigError> {
        let bundle = config.read_trust_bundle()?;
        let identity_key = read_signing_key(&config.identity_key_file)?;
        // R11 erases the file at the first epoch change. From then on, forged attestations are invalid.
        let attestation_key =
            read_signing_key(&config.attestation_key_file).unwrap_or_else(|_| identity_key.clone());
        Ok(Self {
            replica: config.id,
            validators: ValidatorSet::new(&bundle),
            identity_key,
            attestation_key,
            bundle,
        })
    }

    pub(super) fn sign_attestation(&self, header_hash: Digest, expiry: WallTime) -> Attestation {
        AttestationStatement::new(&self.bundle, self.replica, header_hash, expiry)
            .sign(&self.attestation_key)
    }

    /// Signs an attestation with a chain of the greatest length.
    pub(super) fn sign_chain(
        &self,
        header_hash: Digest,
        expiry: WallTime,
        step_ms: u16,
    ) -> (Attestation, HashChain) {
        let mut statement =
            AttestationStatement::new(&self.bundle, self.replica, header_hash, expiry);
        let chain = statement.attach_chain(rand::random(), step_ms, CHAIN_LENGTH_MAX);
        (statement.sign(&self.attestation_key), chain)
    }

    pub(super) fn sign_time(&self, nonce_root: Digest, time: WallTime) -> SignedTime {
        TimeStatement::new(&self.bundle, self.replica, nonce_root, time).sign(&self.attestation_key)
    }

    pub(super) fn sign_receipt(&self, record: DecisionRecord) -> Receipt {
        Receipt::sign(
            record,
            self.bundle.cluster,
            self.replica,
            &self.identity_key,
        )
    }

    pub(super) fn sign_statement(&self, statement: Statement) -> SignedStatement {
        SignedStatement::sign(statement, &self.validators, &self.identity_key)
    }
}

/// Changes the challenge hash at the start of an ML-DSA signature. The result is well formed and
/// never repeats, so only a full verification rejects it.
pub(super) fn corrupt_signature(signature: &mut Signature) {
    let mut bytes = signature.as_bytes().to_vec();
    rand::fill(&mut bytes[..16]);
    *signature = Signature::from_bytes(&bytes);
}

/// Returns a false `time`. The error depends only on the second, so colluding replicas agree.
pub(super) fn falsify_time(time: WallTime) -> WallTime {
    let (small_error, large_error) = (Duration::from_millis(300), Duration::from_secs(3600));
    match time.0 / 1_000_000 % 4 {
        0 => time - large_error,
        1 => time + large_error,
        2 => time - small_error,
        _ => time + small_error,
    }
}
