//! The ledger's part in a change of epoch: key registration and closing (R11).
//!
//! Every frame that contains a closing leaves through the attester, behind the event that suspends
//! it. So nobody sees this replica's closing while it can still attest in the closed epoch.

use std::collections::BTreeMap;

use qlease_core::feed::FeedMessage;
use qlease_core::{
    Closing, ClosingStatement, Epoch, EpochChange, Height, MonotonicTime, PublicKey, ReplicaId,
};
use qlease_registry::{ConfigurationChange, KeyRegistration, Registry};

use super::context::Context;
use super::epochs::Epochs;
use super::evidence::Violation;
use super::key_maintenance::KeyMaintenance;
use super::mempool::{Mempool, PendingRegistration};
use super::records::EPOCH_CHANGES;
use super::repetition::PeerSchedules;
use crate::ReplicaError;
use crate::event::LedgerEvent;
use crate::keys::KeyStore;
use crate::link::{LinkId, Transmit, encode_frame};
use crate::message::PeerMessage;

/// A verified change that is not yet stored.
pub(super) struct CertifiedChange {
    closed_epoch: Epoch,
    change: EpochChange,
}

pub(super) struct Reconfiguration {
    epochs: Epochs,
    keys: KeyMaintenance,
    own_closing: Option<(Epoch, Closing)>,
    /// The registrations of the last [`LedgerEvent::KeysRegistered`].
    announced_keys: BTreeMap<ReplicaId, (u64, PublicKey)>,
    /// By epoch and registration index.
    registration_backoffs: PeerSchedules<(Epoch, u64)>,
    /// By the open epoch and height of both replicas, which decide what is sent and what is usable.
    proof_backoffs: PeerSchedules<[(Epoch, Height); 2]>,
}

impl Reconfiguration {
    /// Loads the known epochs, and announces the stored changes to the attester.
    pub(super) fn load(
        context: &mut Context,
        key_store: Box<dyn KeyStore>,
    ) -> Result<Self, ReplicaError> {
        let view = context.storage.open_view()?;
        let epochs = Epochs::load(
            &key_store.select_newest_bundle(&context.options.trust_bundle),
            &*view,
        )?;
        for (closed_epoch, change) in EPOCH_CHANGES.read_series(&*view)? {
            announce_change(context, closed_epoch, change);
        }
        Ok(Self {
            epochs,
            keys: KeyMaintenance::new(key_store),
            own_closing: None,
            announced_keys: BTreeMap::new(),
            registration_backoffs: PeerSchedules::new(),
            proof_backoffs: PeerSchedules::new(),
        })
    }

    pub(super) fn get_epochs(&self) -> &Epochs {
        &self.epochs
    }

    pub(super) fn get_keys(&self) -> &KeyMaintenance {
        &self.keys
    }

    pub(super) fn update_key_store(&mut self, context: &Context) {
        self.keys.update_key_store(&context.options, &self.epochs);
    }

    pub(super) fn reset_backoff(&mut self, peer: ReplicaId) {
        self.registration_backoffs.remove(&peer);
        self.proof_backoffs.remove(&peer);
    }

    /// Acts on the durable log having reached `log_epoch`, by a block, a snapshot or a restart.
    /// Signing must be suspended.
    ///
    /// A replica that is still recovering closes the previous epoch too. It can never attest that
    /// epoch again, and with f faulty peers no quorum of closings exists without it.
    pub(super) fn enter_log_epoch(
        &mut self,
        context: &mut Context,
        log_epoch: Epoch,
    ) -> Result<Option<CertifiedChange>, ReplicaError> {
        self.epochs
            .load_log_bundles(&*context.storage.open_view()?)?;
        self.update_key_store(context);
        let Some((epoch, closing)) = self.publish_closing(context, log_epoch) else {
            return Ok(None);
        };
        Ok(self.handle_closing(context, context.options.id, epoch, closing))
    }

    /// Signs the closing of the epoch before `next_epoch` and sends it to the gateways, unless that
    /// epoch's key is erased. Signing must be suspended.
    fn publish_closing(
        &mut self,
        context: &mut Context,
        next_epoch: Epoch,
    ) -> Option<(Epoch, Closing)> {
        let (bundle, next_bundle) = self.epochs.find_transition(next_epoch)?;
        let id = context.options.id;
        let key = self.keys.find_key(bundle, id)?;
        let closing = ClosingStatement::new(bundle, id, next_bundle.compute_hash()).sign(&key);
        (context.events).push_back(LedgerEvent::EpochClosed(
            next_bundle.clone(),
            closing.clone(),
        ));
        self.own_closing = Some((bundle.epoch, closing));
        self.own_closing.clone()
    }

    pub(super) fn handle_closing(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        epoch: Epoch,
        closing: Closing,
    ) -> Option<CertifiedChange> {
        let change =
            record_invalid_message(context, sender, self.epochs.add_closing(epoch, closing))?;
        Some(CertifiedChange {
            closed_epoch: epoch,
            change,
        })
    }

    pub(super) fn handle_epoch_change(
        &self,
        context: &mut Context,
        sender: ReplicaId,
        change: EpochChange,
    ) -> Option<CertifiedChange> {
        let closed_epoch =
            record_invalid_message(context, sender, self.epochs.verify_change(&change))?;
        Some(CertifiedChange {
            closed_epoch,
            change,
        })
    }

    /// Answers a heartbeat with the open epoch and height `peer_position`, if the backoff permits.
    pub(super) fn repeat_epoch_proofs(
        &mut self,
        context: &mut Context,
        now: MonotonicTime,
        own_height: Height,
        peer: ReplicaId,
        peer_position: (Epoch, Height),
    ) {
        let own_position = (self.epochs.find_open_epoch(), own_height);
        let backoff = self.proof_backoffs.entry(peer).or_default();
        if backoff.poll_key(
            now,
            &context.options.timeouts,
            [own_position, peer_position],
        ) {
            self.send_epoch_proofs(context, peer, peer_position.0);
        }
    }

    /// Sends `peer` what it needs to get past `open_epoch`: certified changes, or else our closing.
    pub(super) fn send_epoch_proofs(
        &self,
        context: &mut Context,
        peer: ReplicaId,
        open_epoch: Epoch,
    ) {
        let mut messages: Vec<_> = self
            .epochs
            .list_changes(open_epoch)
            .into_iter()
            .map(PeerMessage::EpochChange)
            .collect();
        if messages.is_empty() {
            let closing = self
                .own_closing
                .clone()
                .filter(|(epoch, _)| *epoch == open_epoch);
            messages.extend(closing.map(|(epoch, closing)| PeerMessage::Closing(epoch, closing)));
        }
        context.events.extend(
            messages
                .iter()
                .map(|message| LedgerEvent::Forward(Transmit::new(LinkId::Replica(peer), message))),
        );
    }

    /// Lets gateways prefetch the keys of the next rotation, if the registered keys have changed.
    pub(super) fn announce_next_keys(&mut self, context: &mut Context, registry: &Registry) {
        let configuration = registry.get_configuration();
        if self.announced_keys != configuration.next_attestation_keys {
            self.announced_keys
                .clone_from(&configuration.next_attestation_keys);
            let mut next = configuration.clone();
            if next
                .apply_change(&ConfigurationChange::RotateAttestationKeys)
                .is_ok()
            {
                (context.events).push_back(LedgerEvent::KeysRegistered(next.trust_bundle));
            }
        }
    }

    /// Offers this replica's key for the next epoch to all replicas until the log contains it.
    pub(super) fn register_next_key(
        &mut self,
        context: &mut Context,
        registry: &Registry,
        mempool: &mut Mempool,
        now: MonotonicTime,
    ) {
        let id = context.options.id;
        let suite = registry.get_registration_suite();
        let mut unused_keys = self.keys.list_unused_keys(&self.epochs, id);
        unused_keys.retain(|key| key.get_public_key().get_suite() == suite);
        if unused_keys
            .iter()
            .any(|key| registry.get_next_attestation_key(id) == Some(key.get_public_key()))
        {
            return;
        }
        // Any other key in the directory may be that of a replaced replica, and known to an attacker.
        let Some(key) = unused_keys
            .into_iter()
            .find(|key| self.keys.is_last_generated(key))
            .or_else(|| self.keys.generate_key(suite))
        else {
            return;
        };
        let entry = mempool.key_registrations.entry(id);
        let PendingRegistration { registration, .. } =
            entry.or_insert_with(|| PendingRegistration {
                registration: KeyRegistration::sign(
                    registry,
                    id,
                    &context.options.identity_key,
                    &key,
                ),
                received_at: now,
            });
        let backoff_key = (registration.epoch, registration.registration_index);
        let frame = encode_frame(&PeerMessage::KeyRegistration(registration.clone()));
        let peers = context.list_peer_ids().filter(|peer| {
            let backoff = self.registration_backoffs.entry(*peer).or_default();
            backoff.poll_key(now, &context.options.timeouts, backoff_key)
        });
        context
            .outbox
            .send_frame(peers.map(LinkId::Replica), &frame);
    }

    /// Stores a change, and returns the replicas whose identity keys it replaces. Signing must be
    /// suspended.
    pub(super) fn adopt_change(
        &mut self,
        context: &mut Context,
        CertifiedChange {
            closed_epoch,
            change,
        }: CertifiedChange,
    ) -> Result<Vec<ReplicaId>, ReplicaError> {
        context.storage.commit(vec![
            EPOCH_CHANGES.create_epoch_write(closed_epoch, &(closed_epoch, &change)),
        ])?;
        tracing::info!(epoch = %change.next_bundle.epoch, "a quorum has certified the epoch");
        let previous = self.epochs.get_certified_bundle().clone();
        self.epochs.add_change(closed_epoch, change.clone());
        let members = previous
            .replicas
            .iter()
            .zip(&self.epochs.get_certified_bundle().replicas);
        let replaced_ids = previous
            .iter_replica_ids()
            .zip(members)
            .filter(|(_, (previous_keys, keys))| previous_keys.identity_key != keys.identity_key)
            .map(|(id, _)| id)
            .collect();
        announce_change(context, closed_epoch, change);
        // A peer's change can overtake the block. Gateways need the closing of every correct
        // replica, and `update_key_store` erases its key.
        if self.own_closing.as_ref().map(|(epoch, _)| *epoch) < Some(closed_epoch) {
            self.publish_closing(context, closed_epoch.next());
        }
        self.update_key_store(context);
        Ok(replaced_ids)
    }
}

fn announce_change(context: &mut Context, closed_epoch: Epoch, change: EpochChange) {
    let frame = encode_frame(&FeedMessage::EpochChange(change));
    context.events.push_back(LedgerEvent::EpochChanged {
        closed_epoch,
        frame,
    });
}

/// Records an error in `result` as evidence against `sender`.
fn record_invalid_message<T>(
    context: &mut Context,
    sender: ReplicaId,
    result: Result<Option<T>, impl std::fmt::Display>,
) -> Option<T> {
    result.unwrap_or_else(|error| {
        context
            .evidence
            .record_violation(sender, Violation::InvalidMessage, error);
        None
    })
}
