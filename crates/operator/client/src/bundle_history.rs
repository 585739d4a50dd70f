//! The trust bundles of earlier epochs, and the clusters before this one.

use qlease_core::{Epoch, TrustBundle};
use qlease_registry::{Lineage, Query, QueryResult};

use crate::read::read_result;
use crate::transport::fetch_epoch_changes;
use crate::{Client, ClientError};

impl Client {
    /// Returns where the cluster's log comes from.
    pub async fn get_lineage(&self) -> Result<Lineage, ClientError> {
        // Under earlier rules, no cluster is restored or pruned.
        if !self.has_latest_rules().await? {
            return Ok(Lineage::default());
        }
        read_result!(self, Query::Lineage, QueryResult::Lineage(lineage) => lineage)
    }

    /// Returns the sequence before the first entry that the cluster stores.
    pub async fn get_start_sequence(&self) -> Result<u64, ClientError> {
        Ok(self.get_lineage().await?.get_start_sequence())
    }

    /// Returns the bundle of the cluster's first epoch.
    pub(crate) async fn get_first_bundle(&self) -> Result<TrustBundle, ClientError> {
        Ok(match self.get_lineage().await?.restores.pop() {
            Some(restore) => restore.trust_bundle,
            None => self.get_genesis().await?.trust_bundle,
        })
    }

    /// Lists the verified trust bundles from the first epoch up to `last_epoch`.
    pub async fn list_trust_bundles(
        &self,
        last_epoch: Epoch,
    ) -> Result<Vec<TrustBundle>, ClientError> {
        let mut bundles = vec![self.get_first_bundle().await?];
        while let Some(bundle) = bundles.last().filter(|bundle| bundle.epoch < last_epoch) {
            let changes = fetch_epoch_changes(&self.transport, bundle, self.timeout).await;
            let changes = changes.map_err(ClientError::NoQuorum)?;
            bundles.extend(changes.into_iter().map(|change| change.next_bundle));
        }
        bundles.retain(|bundle| bundle.epoch <= last_epoch);
        Ok(bundles)
    }
}
