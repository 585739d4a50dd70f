//! Keeps the key store in step with the certified epoch (R11).
//!
//! Unlike the database, the key store opens files while the replica runs, which can fail for a time,
//! for example for lack of file descriptors. A failed operation is repeated at each heartbeat.

use qlease_config::ConfigError;
use qlease_core::{PublicKey, ReplicaId, SignatureSuite, SigningKey, TrustBundle};

use super::epochs::Epochs;
use crate::ReplicaOptions;
use crate::keys::KeyStore;

pub(super) struct KeyMaintenance {
    key_store: Box<dyn KeyStore>,
    has_update_failed: bool,
    has_generation_failed: bool,
    last_generated_key: Option<PublicKey>,
}

impl KeyMaintenance {
    pub(super) fn new(key_store: Box<dyn KeyStore>) -> Self {
        Self {
            key_store,
            has_update_failed: false,
            has_generation_failed: false,
            last_generated_key: None,
        }
    }

    /// R11: the replica signs nothing until the bundle is stored and the retired keys are erased.
    pub(super) fn has_update_failed(&self) -> bool {
        self.has_update_failed
    }

    pub(super) fn find_key(&self, bundle: &TrustBundle, id: ReplicaId) -> Option<SigningKey> {
        self.key_store.find_key(bundle, id)
    }

    /// Lists the keys that replica `id` has in no known epoch.
    pub(super) fn list_unused_keys(&self, epochs: &Epochs, id: ReplicaId) -> Vec<SigningKey> {
        let mut keys = self.key_store.list_keys();
        keys.retain(|key| epochs.find_last_use(id, key.get_public_key()).is_none());
        keys
    }

    pub(super) fn generate_key(&mut self, suite: SignatureSuite) -> Option<SigningKey> {
        let key = record_result(
            self.key_store.generate_key(suite),
            &mut self.has_generation_failed,
        )?;
        self.last_generated_key = Some(key.get_public_key().clone());
        Some(key)
    }

    /// Returns whether `key` is the newest that this process has generated.
    pub(super) fn is_last_generated(&self, key: &SigningKey) -> bool {
        self.last_generated_key.as_ref() == Some(key.get_public_key())
    }

    /// Stores the certified bundle and erases the retired keys. The change that certifies the bundle
    /// must be durable first, because its closings cannot be signed again afterwards.
    pub(super) fn update_key_store(&mut self, options: &ReplicaOptions, epochs: &Epochs) {
        let result = self
            .store_certified_bundle(options, epochs)
            .and(self.erase_retired_keys(options, epochs));
        record_result(result, &mut self.has_update_failed);
    }

    fn store_certified_bundle(
        &mut self,
        options: &ReplicaOptions,
        epochs: &Epochs,
    ) -> Result<(), ConfigError> {
        let certified = epochs.get_certified_bundle();
        let stored = self.key_store.select_newest_bundle(&options.trust_bundle);
        if certified.cluster == stored.cluster && certified.epoch > stored.epoch {
            self.key_store.store_bundle(certified)?;
        }
        Ok(())
    }

    /// A key stays until the change that ends its epoch is certified. Until then the closing may
    /// have to be signed again, after a restart or the loss of the data directory.
    fn erase_retired_keys(
        &mut self,
        options: &ReplicaOptions,
        epochs: &Epochs,
    ) -> Result<(), ConfigError> {
        let certified_epoch = epochs.get_certified_bundle().epoch;
        for key in self.key_store.list_keys() {
            let last_epoch = epochs.find_last_use(options.id, key.get_public_key());
            if last_epoch.is_some_and(|epoch| epoch < certified_epoch) {
                self.key_store.erase_key(key.get_public_key())?;
            }
        }
        Ok(())
    }
}

/// Updates `has_failed`, and logs the first of consecutive failures.
fn record_result<T>(result: Result<T, ConfigError>, has_failed: &mut bool) -> Option<T> {
    let had_failed = std::mem::replace(has_failed, result.is_err());
    if !had_failed && let Err(error) = &result {
        tracing::error!(%error, "cannot update the key directory; retrying");
    }
    result.ok()
}
