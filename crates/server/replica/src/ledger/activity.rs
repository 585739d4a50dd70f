//! The one condition under which a replica votes, attests and signs receipts (R6, R11).

use std::sync::Arc;

use super::Ledger;
use super::records::DISK_STATUS;
use super::recovery::Stage;
use crate::ReplicaError;
use crate::event::LedgerEvent;
use crate::message::Nonce;

/// Why a replica signs nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Inactivity {
    #[error("the replica has no state and waits for a snapshot from its peers")]
    NoState,
    #[error(
        "the disk was empty or rolled back, and the replica waits for a block with its recovery nonce"
    )]
    Rejoining,
    #[error("the replica is catching up with its peers")]
    CatchingUp,
    #[error("the replica waits for a quorum to close the previous epoch")]
    ChangingEpoch,
    #[error("the replica's identity key is not in the trust bundle of the current epoch")]
    Replaced,
    #[error("the replica cannot update its key directory; its log has the cause")]
    KeyStoreFailure,
}

impl Ledger {
    pub(super) fn find_inactivity(&self) -> Option<Inactivity> {
        let certified = self.epochs.get_certified_bundle();
        if certified.find_replica(self.options.identity_key.get_public_key())
            != Some(self.options.id)
        {
            return Some(Inactivity::Replaced);
        }
        let Some(log) = &self.log else {
            return Some(Inactivity::NoState);
        };
        let log_epoch = log.state.registry.get_trust_bundle().epoch;
        let is_behind =
            log_epoch < certified.epoch || log.state.tip.height < self.disk.minimum_height;
        match self.recovery.get_stage() {
            Stage::Rejoining => Some(Inactivity::Rejoining),
            Stage::CatchingUp => Some(Inactivity::CatchingUp),
            Stage::Recovered if is_behind => Some(Inactivity::CatchingUp),
            // Voting pauses too, so that at most one epoch is uncertified at any time.
            Stage::Recovered if self.epochs.find_open_epoch() != log_epoch => {
                Some(Inactivity::ChangingEpoch)
            }
            Stage::Recovered if self.key_store_failures.has_update_failed => {
                Some(Inactivity::KeyStoreFailure)
            }
            Stage::Recovered => None,
        }
    }

    pub(super) fn update_activity(&mut self) {
        if self.log.is_some() {
            self.recovery.handle_durable_height(self.get_height());
        }
        if self.find_inactivity().is_some() {
            return self.suspend_signing();
        }
        let Some(log) = self.log.as_mut().filter(|_| !self.is_active) else {
            return;
        };
        log.voter.consensus.set_voting_enabled(true);
        let (height, bundle) = (
            log.state.tip.height,
            Arc::new(log.state.registry.get_trust_bundle().clone()),
        );
        tracing::info!(%height, epoch = %bundle.epoch, "replica is active");
        let attestation_key = self.key_store.find_key(&bundle, self.options.id);
        if attestation_key.is_none() {
            tracing::error!(epoch = %bundle.epoch, "the attestation key is missing; the replica votes but does not attest until the next key rotation");
        }
        self.is_active = true;
        self.events.push_back(LedgerEvent::Activated {
            height,
            bundle,
            attestation_key,
        });
    }

    pub(super) fn suspend_signing(&mut self) {
        if let Some(log) = &mut self.log {
            log.voter.consensus.set_voting_enabled(false);
        }
        if std::mem::take(&mut self.is_active) {
            self.events.push_back(LedgerEvent::Suspended);
        }
    }

    /// R6: durably records that earlier votes are unknown, and asks for a block with a new nonce.
    pub(super) fn start_rejoining(&mut self, cause: &str) -> Result<(), ReplicaError> {
        tracing::warn!(
            cause,
            "rejoining: the replica signs nothing until a block contains its recovery nonce"
        );
        self.suspend_signing();
        self.recovery
            .restart_session(Nonce::generate(&mut self.rng), Stage::Rejoining);
        self.disk.has_votes = false;
        self.request_heartbeat();
        Ok(self
            .storage
            .commit(vec![DISK_STATUS.create_write(&self.disk)])?)
    }
}
