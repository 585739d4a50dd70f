//! The chain of epoch changes that robots follow (R11).

use std::collections::BTreeMap;
use std::sync::Arc;

use qlease_core::radio::{ObjectId, Selection};
use qlease_core::{Epoch, ReplicaId, TrustBundle};

/// Encoded epoch changes by the epoch that they close.
///
/// The gateway cannot verify a change that precedes its own trust bundle. For those it keeps each
/// replica's copy and serves a random one, so a robot that rejects a copy soon gets a correct one.
#[derive(Debug)]
pub(crate) struct EpochHistory {
    current_bundle: Arc<TrustBundle>,
    copies: BTreeMap<Epoch, BTreeMap<ObjectId, Vec<u8>>>,
}

impl EpochHistory {
    pub(super) fn new(configured_bundle: TrustBundle) -> Self {
        Self {
            current_bundle: Arc::new(configured_bundle),
            copies: BTreeMap::new(),
        }
    }

    pub(crate) fn get_current_epoch(&self) -> Epoch {
        self.current_bundle.epoch
    }

    /// Returns the configured bundle, or that of the last epoch change that the subscriber verified.
    pub(crate) fn get_current_bundle(&self) -> Arc<TrustBundle> {
        self.current_bundle.clone()
    }

    /// Returns the copy that `selection` names, or else one chosen by the random `request_id`.
    pub(crate) fn find_change(
        &self,
        closed_epoch: Epoch,
        selection: Selection,
        request_id: u32,
    ) -> Option<(ObjectId, &[u8])> {
        let copies = self.copies.get(&closed_epoch)?;
        let named = match selection {
            Selection::Missing { object_id, .. } => copies.get_key_value(&object_id),
            Selection::All | Selection::Probe => None,
        };
        let (object_id, encoded) =
            named.or_else(|| copies.iter().nth(request_id as usize % copies.len()))?;
        Some((*object_id, encoded))
    }

    pub(super) fn close_current_epoch(&mut self, next_bundle: TrustBundle, encoded: Vec<u8>) {
        self.copies.insert(
            self.get_current_epoch(),
            BTreeMap::from([(ObjectId::MAX, encoded)]),
        );
        self.current_bundle = Arc::new(next_bundle);
    }

    pub(super) fn insert_copy(
        &mut self,
        closed_epoch: Epoch,
        replica: ReplicaId,
        encoded: Vec<u8>,
    ) {
        self.copies
            .entry(closed_epoch)
            .or_default()
            .insert(replica.0.into(), encoded);
    }
}
