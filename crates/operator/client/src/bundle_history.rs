//! The trust bundles of earlier epochs.

use qlease_core::{Epoch, TrustBundle};

use crate::transport::fetch_epoch_changes;
use crate::{Client, ClientError};

impl Client {
    /// Lists the verified trust bundles from the first epoch up to `last_epoch`.
    pub async fn list_trust_bundles(
        &self,
        last_epoch: Epoch,
    ) -> Result<Vec<TrustBundle>, ClientError> {
        let mut bundles = vec![self.get_genesis().await?.trust_bundle];
        while let Some(bundle) = bundles.last().filter(|bundle| bundle.epoch < last_epoch) {
            let changes = fetch_epoch_changes(&self.transport, bundle, self.timeout).await;
            let changes = changes.map_err(ClientError::NoQuorum)?;
            bundles.extend(changes.into_iter().map(|change| change.next_bundle));
        }
        bundles.retain(|bundle| bundle.epoch <= last_epoch);
        Ok(bundles)
    }
}
