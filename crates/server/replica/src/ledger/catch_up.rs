//! Drives the transfers from and to peers, and installs the blocks and snapshots that they deliver.

use qlease_consensus::{CommitCertificate, CommittedBlock};
use qlease_core::{MonotonicTime, ReplicaId};

use super::Ledger;
use super::phase::Log;
use super::recovery::Stage;
use super::snapshot::{self, SnapshotServer};
use crate::ReplicaError;
use crate::compact_block::CompactBlock;
use crate::message::{Nonce, SnapshotChunk, SnapshotManifest, SnapshotScope};

impl Ledger {
    pub(super) fn advance_transfers(&mut self, now: MonotonicTime) -> Result<(), ReplicaError> {
        let (context, peers) = (&mut self.context, &self.peers);
        context
            .incoming_transfers
            .close_expired_transfers(now, &mut context.outbox);
        self.outgoing_transfers.remove_expired_responses(now);
        self.decision_fetcher
            .handle_timeout(context, &self.mempool, now)?;
        let open_epoch = self.reconfiguration.get_epochs().find_open_epoch();
        self.epoch_sync
            .request_changes(now, peers, open_epoch, &mut context.outbox);
        let mut completed_block = None;
        if let Some(Log { state, .. }) = self.phase.get_log() {
            completed_block =
                self.block_sync
                    .advance_sync(context, peers, &self.mempool, state, now);
            self.snapshot_server
                .open_due_snapshots(now, state, &*context.storage)?;
            let result =
                self.snapshot_server
                    .hash_next_chunks(now, &*context.storage, &mut context.outbox);
            context.handle_audit_damage(result)?;
        }
        self.commit_blocks(now, Vec::from_iter(completed_block), None)?;
        if self.can_verify_audit_log()
            && let Some(registry) = self.phase.get_registry()
        {
            self.context.verify_audit_log(registry, &self.peers, now)?;
        }
        self.update_download(now);
        self.context
            .incoming_transfers
            .grant_due_credit(now, &mut self.context.outbox);
        Ok(())
    }

    pub(super) fn handle_blocks(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        blocks: Vec<CommittedBlock>,
    ) -> Result<(), ReplicaError> {
        let (previous_height, block_count) = (self.phase.get_height(), blocks.len() as u64);
        let size = borsh::object_length(&blocks).unwrap_or_default();
        self.commit_blocks(now, blocks, Some(peer))?;
        let new_count = self.phase.get_height().0 - previous_height.0;
        if new_count > 0 {
            self.block_sync
                .handle_new_blocks(peer, if new_count == block_count { size } else { 0 });
        }
        Ok(())
    }

    pub(super) fn handle_compact_block(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        certificate: CommitCertificate,
        compact: CompactBlock,
    ) -> Result<(), ReplicaError> {
        let committed = self.phase.get_log().and_then(|log| {
            self.block_sync.handle_compact_block(
                &self.mempool,
                &log.state,
                peer,
                certificate,
                compact,
            )
        });
        self.handle_blocks(now, peer, Vec::from_iter(committed))
    }

    /// The verification waits for the end of a download, which would otherwise be cut short.
    pub(super) fn can_verify_audit_log(&self) -> bool {
        self.phase.has_log() && !self.snapshot_installer.is_installing()
    }

    fn update_download(&mut self, now: MonotonicTime) {
        let fault_count = self.context.options.trust_bundle.get_fault_count_max();
        let is_pruned = self
            .block_sync
            .needs_snapshot(now, &self.peers, fault_count);
        if self
            .snapshot_installer
            .update_scope(&mut self.context, &self.phase, is_pruned, now)
        {
            self.heartbeat_timer.request_heartbeat();
        }
        let is_epoch_confirmed = self.is_epoch_confirmed(now);
        self.snapshot_installer.advance_download(
            &mut self.context,
            &self.peers,
            now,
            is_epoch_confirmed,
        );
    }

    pub(super) fn handle_manifest(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        manifest: &SnapshotManifest,
    ) -> Result<(), ReplicaError> {
        // The peer repeats its manifest at each heartbeat until it is recorded.
        if self.is_epoch_confirmed(now)
            && self
                .snapshot_installer
                .handle_manifest(&self.context, now, peer, manifest)?
        {
            self.suspend_signing();
            self.snapshot_server = SnapshotServer::default();
            // The snapshot may already contain pending decisions. Clients and peers repeat the others.
            (self.mempool, self.holding_reporter) = Default::default();
            snapshot::clear_state(&mut self.context, &mut self.phase, manifest.nonce)?;
        }
        Ok(())
    }

    pub(super) fn handle_chunk(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        chunk: SnapshotChunk,
    ) -> Result<(), ReplicaError> {
        let Some(scope) =
            self.snapshot_installer
                .handle_chunk(&mut self.context, now, peer, chunk)?
        else {
            return Ok(());
        };
        if scope == SnapshotScope::State {
            // The snapshot may have skipped the block with the session's nonce.
            self.recovery.restart_session(
                Nonce::generate(&mut self.context.rng),
                Stage::from_disk_status(&self.context.disk),
            );
            self.load_log()?;
        }
        self.context.audit_verifier.handle_download_end();
        self.pruner.handle_download_end();
        self.heartbeat_timer.request_heartbeat();
        Ok(())
    }

    fn is_epoch_confirmed(&self, now: MonotonicTime) -> bool {
        self.recovery
            .is_epoch_confirmed(&self.peers, self.get_certified_bundle(), now)
    }
}
