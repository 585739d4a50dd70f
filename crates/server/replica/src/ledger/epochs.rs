//! The chain of trust bundles, and the closings that certify each step (R11).

use std::collections::BTreeMap;
use std::sync::Arc;

use qlease_core::{Closing, Epoch, EpochChange, PublicKey, ReplicaId, TrustBundle, VerifyError};

use super::records::{BUNDLES, EPOCH_CHANGES};
use crate::storage::{StorageError, View};

/// Epoch changes in one response. Each is about 37 kB with seven replicas.
pub(super) const CHANGE_BATCH_SIZE: usize = 8;

pub(super) struct Epochs {
    /// Bundles from the configuration, the log and verified changes.
    bundles: BTreeMap<Epoch, Arc<TrustBundle>>,
    /// Verified changes by the epoch that they close.
    changes: BTreeMap<Epoch, EpochChange>,
    /// The newest bundle that is installed or certified.
    certified: Arc<TrustBundle>,
    /// Verified closings that do not yet form a quorum.
    closings: BTreeMap<Epoch, BTreeMap<ReplicaId, Closing>>,
}

impl Epochs {
    pub(super) fn load(installed: &TrustBundle, view: &dyn View) -> Result<Self, StorageError> {
        let certified = Arc::new(installed.clone());
        let bundles = [(installed.epoch, certified.clone())].into();
        let mut epochs = Self {
            bundles,
            changes: BTreeMap::new(),
            certified,
            closings: BTreeMap::new(),
        };
        for (epoch, change) in EPOCH_CHANGES.read_series(view)? {
            epochs.add_change(epoch, change);
        }
        Ok(epochs)
    }

    pub(super) fn load_log_bundles(&mut self, view: &dyn View) -> Result<(), StorageError> {
        let bundles = BUNDLES.read_series::<TrustBundle>(view)?;
        self.bundles.extend(
            bundles
                .into_iter()
                .map(|bundle| (bundle.epoch, Arc::new(bundle))),
        );
        Ok(())
    }

    /// Returns the bundle whose members are this replica's peers. It changes only with a quorum of
    /// closings, so a replica that is being replaced can still deliver its own.
    pub(super) fn get_certified_bundle(&self) -> &Arc<TrustBundle> {
        &self.certified
    }

    /// Iterates over the known bundles, oldest first.
    pub(super) fn iter_bundles(&self) -> impl DoubleEndedIterator<Item = &TrustBundle> {
        self.bundles.values().map(|bundle| &**bundle)
    }

    /// Returns the first known epoch without a certified change.
    pub(super) fn find_open_epoch(&self) -> Epoch {
        self.bundles
            .keys()
            .copied()
            .find(|epoch| !self.changes.contains_key(epoch))
            .unwrap_or(self.certified.epoch)
    }

    /// Returns the bundles before and after the change that starts `epoch`.
    pub(super) fn find_transition(&self, epoch: Epoch) -> Option<(&TrustBundle, &TrustBundle)> {
        Some((
            self.bundles.get(&Epoch(epoch.0.checked_sub(1)?))?,
            self.bundles.get(&epoch)?,
        ))
    }

    /// Returns the last epoch in which `key` is the attestation key of `replica`.
    pub(super) fn find_last_use(&self, replica: ReplicaId, key: &PublicKey) -> Option<Epoch> {
        let mut bundles = self.bundles.values().rev();
        let bundle = bundles.find(|bundle| {
            bundle
                .get_replica_keys(replica)
                .is_ok_and(|keys| keys.attestation_key.has_same_root(key))
        })?;
        Some(bundle.epoch)
    }

    /// Returns the first changes that a holder of the bundle of `epoch` lacks.
    pub(super) fn list_changes(&self, epoch: Epoch) -> Vec<EpochChange> {
        let epochs = std::iter::successors(Some(epoch), |epoch| Some(epoch.next()));
        epochs
            .map_while(|epoch| self.changes.get(&epoch).cloned())
            .take(CHANGE_BATCH_SIZE)
            .collect()
    }

    /// Returns the epoch that `change` closes, or `None` if it is known or cannot be checked yet.
    pub(super) fn verify_change(&self, change: &EpochChange) -> Result<Option<Epoch>, VerifyError> {
        let closed_epoch = change
            .next_bundle
            .epoch
            .0
            .checked_sub(1)
            .map(Epoch)
            .filter(|epoch| !self.changes.contains_key(epoch));
        let Some(bundle) = closed_epoch.and_then(|epoch| self.bundles.get(&epoch)) else {
            return Ok(None);
        };
        change.verify(bundle).map(|_| closed_epoch)
    }

    pub(super) fn add_change(&mut self, closed_epoch: Epoch, change: EpochChange) {
        let bundle = Arc::new(change.next_bundle.clone());
        if bundle.epoch > self.certified.epoch {
            self.certified = bundle.clone();
        }
        self.bundles.insert(bundle.epoch, bundle);
        self.changes.insert(closed_epoch, change);
        self.closings.remove(&closed_epoch);
    }

    /// Returns the change once a quorum has closed `epoch`. A closing that arrives before the log
    /// names the next bundle is dropped; its signer repeats it.
    pub(super) fn add_closing(
        &mut self,
        epoch: Epoch,
        closing: Closing,
    ) -> Result<Option<EpochChange>, VerifyError> {
        let Some(bundle) = self
            .bundles
            .get(&epoch)
            .filter(|_| !self.changes.contains_key(&epoch))
        else {
            return Ok(None);
        };
        let Some(next_bundle) = self.bundles.get(&epoch.next()) else {
            return Ok(None);
        };
        let closings = self.closings.entry(epoch).or_default();
        if closings.contains_key(&closing.replica) {
            return Ok(None);
        }
        closing.verify(bundle, next_bundle.compute_hash())?;
        closings.insert(closing.replica, closing);
        Ok(
            (closings.len() >= bundle.get_quorum_size()).then(|| EpochChange {
                next_bundle: TrustBundle::clone(next_bundle),
                closings: closings.values().cloned().collect(),
            }),
        )
    }
}
