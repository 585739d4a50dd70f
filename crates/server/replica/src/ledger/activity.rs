//! The one condition under which a replica votes, attests and signs receipts (R6, R11).

use std::sync::Arc;

use qlease_registry::{Registry, ReplicaStatus};

use super::context::Context;
use super::phase::Phase;
use super::reconfiguration::Reconfiguration;
use super::recovery::{Recovery, Stage};
use crate::event::LedgerEvent;

/// Why a replica attests nothing. With one exception, it does not vote either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Inactivity {
    #[error("the replica has no state and waits for a snapshot from its peers")]
    NoState,
    #[error("{}, and {}", ReplicaStatus::LOST_DISK_PREFIX, Self::NoState)]
    RejoiningWithoutState,
    #[error(
        "{}, and the replica waits for a block with its recovery nonce",
        ReplicaStatus::LOST_DISK_PREFIX
    )]
    Rejoining,
    #[error("the replica is catching up with its peers")]
    CatchingUp,
    /// The replica still votes: it has all its votes, and a quorum that lost the block together
    /// must be able to commit it again.
    #[error("the replica has lost its last blocks, and waits until they are committed again")]
    LostBlock,
    #[error("the replica waits for a quorum to close the previous epoch")]
    ChangingEpoch,
    #[error("the replica's identity key is not in the trust bundle of the current epoch")]
    Replaced,
    #[error("the replica cannot update its key directory; its log has the cause")]
    KeyStoreFailure,
}

/// Whether consensus and the attester have been told that they may sign.
#[derive(Default)]
pub(super) struct Activity {
    is_active: bool,
}

impl Activity {
    pub(super) fn is_active(&self) -> bool {
        self.is_active
    }

    pub(super) fn update_activity(
        &mut self,
        context: &mut Context,
        phase: &mut Phase,
        recovery: &Recovery,
        reconfiguration: &Reconfiguration,
    ) {
        if let Some(reason) = find_inactivity(context, phase, recovery, reconfiguration) {
            self.suspend_signing(context, phase);
            if let (Inactivity::LostBlock, Some(log)) = (reason, phase.get_log_mut()) {
                log.voter.consensus.set_voting_enabled(true);
            }
            return;
        }
        let Some(log) = phase.get_log_mut().filter(|_| !self.is_active) else {
            return;
        };
        log.voter.consensus.set_voting_enabled(true);
        let (height, bundle) = (
            log.state.tip.height,
            Arc::new(log.state.registry.get_trust_bundle().clone()),
        );
        tracing::info!(%height, epoch = %bundle.epoch, "replica is active");
        let attestation_key = reconfiguration
            .get_keys()
            .find_key(&bundle, context.options.id);
        if attestation_key.is_none() {
            tracing::error!(epoch = %bundle.epoch, "the attestation key is missing; the replica votes but does not attest until the next key rotation");
        }
        self.is_active = true;
        context.events.push_back(LedgerEvent::Activated {
            height,
            bundle,
            attestation_key,
        });
    }

    pub(super) fn suspend_signing(&mut self, context: &mut Context, phase: &mut Phase) {
        if let Some(log) = phase.get_log_mut() {
            log.voter.consensus.set_voting_enabled(false);
        }
        if std::mem::take(&mut self.is_active) {
            context.events.push_back(LedgerEvent::Suspended);
        }
    }
}

pub(super) fn find_inactivity(
    context: &Context,
    phase: &Phase,
    recovery: &Recovery,
    reconfiguration: &Reconfiguration,
) -> Option<Inactivity> {
    let certified = reconfiguration.get_epochs().get_certified_bundle();
    // Peers that have a quorum of closings refuse a replaced key, so its holder may never get one.
    let logged = phase.get_registry().map(Registry::get_trust_bundle);
    let newest = logged
        .filter(|bundle| bundle.epoch > certified.epoch)
        .unwrap_or(certified);
    if newest.find_replica(context.options.identity_key.get_public_key())
        != Some(context.options.id)
    {
        return Some(Inactivity::Replaced);
    }
    let Some(log) = phase.get_log() else {
        return Some(match recovery.get_stage() {
            Stage::Rejoining => Inactivity::RejoiningWithoutState,
            _ => Inactivity::NoState,
        });
    };
    let log_epoch = log.state.registry.get_trust_bundle().epoch;
    let is_behind =
        log_epoch < certified.epoch || log.state.tip.height < context.disk.minimum_height;
    match recovery.get_stage() {
        Stage::Rejoining => Some(Inactivity::Rejoining),
        Stage::CatchingUp => Some(Inactivity::CatchingUp),
        Stage::Recovered if is_behind => Some(Inactivity::CatchingUp),
        // Voting pauses too, so that at most one epoch is uncertified at any time.
        Stage::Recovered if reconfiguration.get_epochs().find_open_epoch() != log_epoch => {
            Some(Inactivity::ChangingEpoch)
        }
        Stage::Recovered if reconfiguration.get_keys().has_update_failed() => {
            Some(Inactivity::KeyStoreFailure)
        }
        Stage::Recovered if log.state.tip.height < context.progress_record.get_durable_height() => {
            Some(Inactivity::LostBlock)
        }
        Stage::Recovered => None,
    }
}
