//! A replica's attestation key for the next epoch (R11).

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{
    ClusterId, Epoch, PublicKey, ReplicaId, Signature, SignatureSuite, SigningKey, Statement,
    VerifyError,
};

use crate::{Registry, RulesVersion};

/// An unverified request of a replica to use `attestation_key` in the next epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRegistration {
    /// The current epoch.
    pub epoch: Epoch,
    /// The replica.
    pub replica_id: ReplicaId,
    /// The number of earlier registrations of the replica in this epoch. It prevents the replay of
    /// a key that the replica lost with its disk.
    pub registration_index: u64,
    /// The key for the next epoch.
    pub attestation_key: PublicKey,
    /// The signature by the replica's identity key.
    pub identity_signature: Signature,
    /// The signature by the new key. It prevents a replica from claiming the key of another.
    pub possession_signature: Signature,
}

/// Why a key registration is not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum RegistrationError {
    #[error("registration {registration_index} of epoch {epoch} is not the replica's next one")]
    OutOfOrder {
        epoch: Epoch,
        registration_index: u64,
    },
    #[error("attestation key is already in use, or is not of the cluster's suite")]
    InvalidKey,
    #[error(transparent)]
    Verify(#[from] VerifyError),
}

impl KeyRegistration {
    /// Creates the next registration of `replica_id` for the current state of `registry`.
    pub fn sign(
        registry: &Registry,
        replica_id: ReplicaId,
        identity_key: &SigningKey,
        attestation_key: &SigningKey,
    ) -> Self {
        let statement =
            registry.create_registration_statement(replica_id, attestation_key.get_public_key());
        Self {
            epoch: statement.epoch,
            replica_id,
            registration_index: statement.registration_index,
            attestation_key: statement.attestation_key.clone(),
            identity_signature: identity_key.sign(&statement),
            possession_signature: attestation_key.sign(&statement),
        }
    }
}

impl Registry {
    /// Returns the key that `replica_id` has registered for the next epoch.
    pub fn get_next_attestation_key(&self, replica_id: ReplicaId) -> Option<&PublicKey> {
        self.configuration
            .next_attestation_keys
            .get(&replica_id)
            .map(|(_, key)| key)
    }

    /// Returns the suite of the keys that replicas register. A key with a delegated key serves both
    /// suites between which a cluster can switch, so one decision switches either way.
    pub fn get_registration_suite(&self) -> SignatureSuite {
        match self.get_trust_bundle().suite {
            SignatureSuite::MlDsa44 if self.rules_version >= RulesVersion::V5 => {
                SignatureSuite::Delegated
            }
            suite => suite,
        }
    }

    /// Checks that a block would apply `registration` in the current state.
    pub fn verify_key_registration(
        &self,
        registration: &KeyRegistration,
    ) -> Result<(), RegistrationError> {
        self.check_key_registration(registration)?;
        let (replica_id, key) = (registration.replica_id, &registration.attestation_key);
        let statement = self.create_registration_statement(replica_id, key);
        self.get_trust_bundle()
            .get_replica_keys(replica_id)?
            .identity_key
            .verify(&statement, &registration.identity_signature)
            .and_then(|()| key.verify(&statement, &registration.possession_signature))
            .map_err(|_| VerifyError::InvalidSignature(replica_id).into())
    }

    /// Makes every check of [`Self::verify_key_registration`] except those of the signatures.
    pub fn check_key_registration(
        &self,
        registration: &KeyRegistration,
    ) -> Result<(), RegistrationError> {
        let &KeyRegistration {
            epoch,
            replica_id,
            registration_index,
            ..
        } = registration;
        let key = &registration.attestation_key;
        self.get_trust_bundle().get_replica_keys(replica_id)?;
        let statement = self.create_registration_statement(replica_id, key);
        if (epoch, registration_index) != (statement.epoch, statement.registration_index) {
            return Err(RegistrationError::OutOfOrder {
                epoch,
                registration_index,
            });
        }
        let suites = [self.get_trust_bundle().suite, self.get_registration_suite()];
        if !suites.contains(&key.get_suite())
            || self.configuration.is_replica_key(key)
            || self.is_retired_replica_key(key)
        {
            return Err(RegistrationError::InvalidKey);
        }
        Ok(())
    }

    fn create_registration_statement<'a>(
        &self,
        replica_id: ReplicaId,
        attestation_key: &'a PublicKey,
    ) -> RegistrationStatement<'a> {
        let registered = self.configuration.next_attestation_keys.get(&replica_id);
        RegistrationStatement {
            cluster_id: self.get_trust_bundle().cluster,
            epoch: self.get_trust_bundle().epoch,
            replica_id,
            registration_index: registered.map_or(0, |(count, _)| *count),
            attestation_key,
        }
    }
}

#[derive(BorshSerialize)]
struct RegistrationStatement<'a> {
    cluster_id: ClusterId,
    epoch: Epoch,
    replica_id: ReplicaId,
    registration_index: u64,
    attestation_key: &'a PublicKey,
}

impl Statement for RegistrationStatement<'_> {
    const DOMAIN: &'static str = "qlease/key-registration";
}
