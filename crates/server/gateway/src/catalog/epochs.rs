//! The chain of epoch changes that robots follow (R11).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use qlease_core::epoch_preview::OutlineSource;
use qlease_core::radio::{ObjectId, Selection};
use qlease_core::{Epoch, ReplicaId, TrustBundle};

/// Encoded epoch changes by the epoch that they close.
///
/// The gateway cannot verify a change that precedes its own trust bundle. For those it keeps each
/// replica's copy and serves a random one, so a robot that rejects a copy soon gets a correct one.
#[derive(Debug)]
pub(crate) struct EpochHistory {
    current_bundle: Arc<TrustBundle>,
    /// Those of the change that led to `current_bundle`, if this process has seen it.
    outlines: Option<OutlineSource>,
    copies: BTreeMap<Epoch, BTreeMap<ObjectId, Vec<u8>>>,
    /// The oldest epoch whose change a robot has requested without result, or `u32::MAX`.
    missing_epoch: AtomicU32,
}

impl EpochHistory {
    pub(super) fn new(configured_bundle: TrustBundle) -> Self {
        Self {
            current_bundle: Arc::new(configured_bundle),
            outlines: None,
            copies: BTreeMap::new(),
            missing_epoch: AtomicU32::new(u32::MAX),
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
        let Some(copies) = self.copies.get(&closed_epoch) else {
            self.missing_epoch
                .fetch_min(closed_epoch.0, Ordering::Relaxed);
            return None;
        };
        let named = match selection {
            Selection::Missing { object_id, .. } => copies.get_key_value(&object_id),
            Selection::All | Selection::Nothing => None,
        };
        let (object_id, encoded) =
            named.or_else(|| copies.iter().nth(request_id as usize % copies.len()))?;
        Some((*object_id, encoded))
    }

    pub(crate) fn find_outlines(&self, closed_epoch: Epoch) -> Option<&OutlineSource> {
        let is_latest = closed_epoch.next() == self.get_current_epoch();
        self.outlines.as_ref().filter(|_| is_latest)
    }

    /// Returns the oldest closed epoch whose change has been requested since the last call, and is missing.
    pub(crate) fn take_missing_epoch(&self) -> Option<Epoch> {
        let epoch = Epoch(self.missing_epoch.swap(u32::MAX, Ordering::Relaxed));
        (epoch < self.get_current_epoch() && !self.copies.contains_key(&epoch)).then_some(epoch)
    }

    pub(super) fn insert_verified_change(&mut self, closed_epoch: Epoch, encoded: Vec<u8>) {
        self.copies
            .insert(closed_epoch, BTreeMap::from([(ObjectId::MAX, encoded)]));
    }

    pub(super) fn close_current_epoch(&mut self, next_bundle: TrustBundle, encoded: Vec<u8>) {
        let change = qlease_core::codec::decode(&encoded, encoded.len());
        self.outlines = change.ok().map(OutlineSource::new);
        self.insert_verified_change(self.get_current_epoch(), encoded);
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
