//! Keeps the key store in step with the certified epoch (R11).
//!
//! Unlike the database, the key store opens files while the replica runs, which can fail for a time,
//! for example for lack of file descriptors. A failed operation is repeated at each heartbeat.

use qlease_config::ConfigError;
use qlease_core::SigningKey;

use super::Ledger;

/// The operations whose last attempt failed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct KeyStoreFailures {
    /// R11: the replica signs nothing until the bundle is stored and the retired keys are erased.
    pub(super) has_update_failed: bool,
    has_generation_failed: bool,
}

impl KeyStoreFailures {
    pub(super) fn record_generation(
        &mut self,
        result: Result<SigningKey, ConfigError>,
    ) -> Option<SigningKey> {
        record_result(result, &mut self.has_generation_failed)
    }
}

impl Ledger {
    /// Stores the certified bundle and erases the retired keys. The change that certifies the bundle
    /// must be durable first, because its closings cannot be signed again afterwards.
    pub(super) fn update_key_store(&mut self) {
        let result = self.store_certified_bundle().and(self.erase_retired_keys());
        record_result(result, &mut self.key_store_failures.has_update_failed);
    }

    fn store_certified_bundle(&mut self) -> Result<(), ConfigError> {
        let certified = self.epochs.get_certified_bundle();
        let stored = self
            .key_store
            .select_newest_bundle(&self.options.trust_bundle);
        if certified.cluster == stored.cluster && certified.epoch > stored.epoch {
            self.key_store.store_bundle(certified)?;
        }
        Ok(())
    }

    /// A key stays until the change that ends its epoch is certified. Until then the closing may
    /// have to be signed again, after a restart or the loss of the data directory.
    fn erase_retired_keys(&mut self) -> Result<(), ConfigError> {
        let certified_epoch = self.epochs.get_certified_bundle().epoch;
        for key in self.key_store.list_keys() {
            let last_epoch = self
                .epochs
                .find_last_use(self.options.id, key.get_public_key());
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
