//! The ledger's part in a change of epoch: key registration and closing (R11).
//!
//! Every frame that contains a closing leaves through the attester, behind the event that suspends
//! it. So nobody sees this replica's closing while it can still attest in the closed epoch.

use qlease_core::feed::FeedMessage;
use qlease_core::{Closing, ClosingStatement, Epoch, EpochChange, MonotonicTime, ReplicaId};
use qlease_registry::KeyRegistration;

use super::Ledger;
use super::evidence::Violation;
use super::mempool::PendingRegistration;
use super::records::EPOCH_CHANGES;
use crate::ReplicaError;
use crate::event::LedgerEvent;
use crate::link::{LinkId, Transmit, encode_frame};
use crate::message::PeerMessage;

impl Ledger {
    /// Acts on the durable log having reached `log_epoch`, by a block, a snapshot or a restart.
    ///
    /// A replica that is still recovering closes the previous epoch too. It can never attest that
    /// epoch again, and with f faulty peers no quorum of closings exists without it.
    pub(super) fn enter_log_epoch(&mut self, log_epoch: Epoch) -> Result<(), ReplicaError> {
        self.suspend_signing();
        self.epochs.load_log_bundles(&*self.storage.open_view()?)?;
        self.update_key_store();
        let Some((bundle, next_bundle)) = self.epochs.find_transition(log_epoch) else {
            return Ok(());
        };
        let Some(key) = self.key_store.find_key(bundle, self.options.id) else {
            return Ok(());
        };
        let (id, epoch) = (self.options.id, bundle.epoch);
        let closing = ClosingStatement::new(bundle, id, next_bundle.compute_hash()).sign(&key);
        self.own_closing = Some((epoch, closing.clone()));
        self.handle_closing(id, epoch, closing)
    }

    pub(super) fn handle_closing(
        &mut self,
        sender: ReplicaId,
        epoch: Epoch,
        closing: Closing,
    ) -> Result<(), ReplicaError> {
        match self.epochs.add_closing(epoch, closing) {
            Ok(Some(change)) => self.adopt_change(epoch, change)?,
            Ok(None) => {}
            Err(error) => self
                .evidence
                .record_violation(sender, Violation::InvalidMessage, error),
        }
        Ok(())
    }

    pub(super) fn handle_epoch_change(
        &mut self,
        sender: ReplicaId,
        change: EpochChange,
    ) -> Result<(), ReplicaError> {
        match self.epochs.verify_change(&change) {
            Ok(Some(epoch)) => self.adopt_change(epoch, change)?,
            Ok(None) => {}
            Err(error) => self
                .evidence
                .record_violation(sender, Violation::InvalidMessage, error),
        }
        Ok(())
    }

    /// Sends `peer` what it needs to get past `open_epoch`: certified changes, or else our closing.
    pub(super) fn send_epoch_proofs(&mut self, peer: ReplicaId, open_epoch: Epoch) {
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
        self.events.extend(
            messages
                .iter()
                .map(|message| LedgerEvent::Forward(Transmit::new(LinkId::Replica(peer), message))),
        );
    }

    /// Offers this replica's key for the next epoch to all replicas until the log contains it.
    pub(super) fn register_next_key(&mut self, now: MonotonicTime) -> Result<(), ReplicaError> {
        let Some(log) = self.log.as_ref().filter(|_| self.is_active) else {
            return Ok(());
        };
        let (id, registry) = (self.options.id, &log.state.registry);
        let mut unused_keys = self.key_store.list_keys();
        unused_keys.retain(|key| {
            self.epochs
                .find_last_use(id, key.get_public_key())
                .is_none()
        });
        if unused_keys
            .iter()
            .any(|key| registry.get_next_attestation_key(id) == Some(key.get_public_key()))
        {
            return Ok(());
        }
        let Some(key) = unused_keys.pop().or_else(|| {
            let result = self
                .key_store
                .generate_key(registry.get_trust_bundle().suite);
            self.key_store_failures.record_generation(result)
        }) else {
            return Ok(());
        };
        let entry = self.mempool.key_registrations.entry(id);
        let PendingRegistration { registration, .. } =
            entry.or_insert_with(|| PendingRegistration {
                registration: KeyRegistration::sign(registry, id, &self.options.identity_key, &key),
                received_at: now,
            });
        let backoff_key = (registration.epoch, registration.registration_index);
        let frame = encode_frame(&PeerMessage::KeyRegistration(registration.clone()));
        let peers = self.list_peer_ids().filter(|peer| {
            let backoff = &mut self.backoffs.entry(*peer).or_default().key_registrations;
            backoff.poll_key(now, &self.options.timeouts, backoff_key)
        });
        self.outbox.send_frame(peers.map(LinkId::Replica), &frame);
        Ok(())
    }

    pub(super) fn announce_change(&mut self, closed_epoch: Epoch, change: EpochChange) {
        let frame = encode_frame(&FeedMessage::EpochChange(change));
        self.events.push_back(LedgerEvent::EpochChanged {
            closed_epoch,
            frame,
        });
    }

    fn adopt_change(
        &mut self,
        closed_epoch: Epoch,
        change: EpochChange,
    ) -> Result<(), ReplicaError> {
        self.suspend_signing();
        self.storage.commit(vec![
            EPOCH_CHANGES.create_epoch_write(closed_epoch, &(closed_epoch, &change)),
        ])?;
        tracing::info!(epoch = %change.next_bundle.epoch, "a quorum has certified the epoch");
        let previous = self.epochs.get_certified_bundle().clone();
        self.epochs.add_change(closed_epoch, change.clone());
        let members = previous
            .replicas
            .iter()
            .zip(&self.epochs.get_certified_bundle().replicas);
        for (id, (previous_keys, keys)) in previous.iter_replica_ids().zip(members) {
            if previous_keys.identity_key != keys.identity_key {
                // R6: nothing that a replaced key has sent counts towards recovery.
                self.peers.remove_peer(id);
                self.recovery.remove_reply(id);
                self.download = None;
            }
        }
        self.announce_change(closed_epoch, change);
        self.update_key_store();
        Ok(())
    }
}
