//! Decides when the replica needs a snapshot, and installs it.
//!
//! Chunks go straight into the tables while [`DiskStatus`](super::records::DiskStatus) marks them
//! incomplete. Memory use is thus one chunk, and a crash only restarts the transfer.

use qlease_core::{MonotonicTime, ReplicaId};

use super::Ledger;
use super::mempool::Mempool;
use super::records::DISK_STATUS;
use super::recovery::Stage;
use super::snapshot::Download;
use crate::ReplicaError;
use crate::message::{Nonce, SnapshotChunk, SnapshotManifest, SnapshotScope};
use crate::storage::{Table, Write};

impl Ledger {
    /// Starts, repeats or cancels the download, and keeps its chunk requests going.
    pub(super) fn update_download(&mut self, now: MonotonicTime) {
        let fault_count = self.options.trust_bundle.get_fault_count_max();
        let scope = if self.log.is_none()
            || self
                .block_sync
                .needs_snapshot(now, &self.peers, fault_count)
        {
            Some(SnapshotScope::State)
        } else {
            (self.disk.has_votes && !self.disk.has_audit_log).then_some(SnapshotScope::Audit)
        };
        if scope != self.download.as_ref().map(Download::get_scope) {
            let decision_count = self
                .log
                .as_ref()
                .map_or(0, |log| log.state.registry.log_head().sequence);
            self.download = scope.map(|scope| {
                Download::new(now, Nonce::generate(&mut self.rng), scope)
                    .with_history_length(decision_count)
            });
            self.request_heartbeat();
        }
        let is_epoch_confirmed = self.is_epoch_confirmed(now);
        let Some(download) = &mut self.download else {
            return;
        };
        if !is_epoch_confirmed {
            // Without enough peers no attempt can succeed, so the timeout must not grow.
            download.restart_timeout(now);
        }
        if download.has_timed_out(now) {
            tracing::warn!(?scope, "snapshot transfer timed out and starts again");
            download.start_next_attempt(now, Nonce::generate(&mut self.rng));
        }
        download.request_chunks(now, &mut self.outbox);
    }

    pub(super) fn handle_manifest(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        manifest: SnapshotManifest,
    ) -> Result<(), ReplicaError> {
        // The peer repeats its manifest at each heartbeat until it is recorded.
        let is_epoch_confirmed = self.is_epoch_confirmed(now);
        let Some(download) = self.download.as_mut().filter(|_| is_epoch_confirmed) else {
            return Ok(());
        };
        let (scope, height, chunk_count) = (
            download.get_scope(),
            manifest.height,
            manifest.chunk_hashes.len(),
        );
        if !download.handle_manifest(
            now,
            peer,
            manifest,
            self.options.trust_bundle.get_fault_count_max(),
        ) {
            return Ok(());
        }
        tracing::info!(?scope, %height, chunk_count, "downloading a snapshot");
        if scope == SnapshotScope::State {
            self.discard_state()?;
        }
        Ok(())
    }

    pub(super) fn handle_chunk(
        &mut self,
        now: MonotonicTime,
        chunk: SnapshotChunk,
    ) -> Result<(), ReplicaError> {
        let Some(download) = &mut self.download else {
            return Ok(());
        };
        if !download.handle_chunk(now, &chunk) {
            return Ok(());
        }
        let completed_scope = self
            .download
            .take_if(|download| download.is_complete())
            .map(|download| download.get_scope());
        self.disk.has_state |= completed_scope == Some(SnapshotScope::State);
        self.disk.has_audit_log |= completed_scope == Some(SnapshotScope::Audit);
        let writes = chunk
            .records
            .into_iter()
            .map(|(key, value)| Write::Put(chunk.table, key, value));
        self.storage.commit(
            writes
                .chain([DISK_STATUS.create_write(&self.disk)])
                .collect(),
        )?;
        let Some(scope) = completed_scope else {
            return Ok(());
        };
        tracing::info!(?scope, "installed a snapshot");
        if scope == SnapshotScope::State {
            // The snapshot may have skipped the block with the session's nonce.
            let stage = if self.disk.has_votes {
                Stage::CatchingUp
            } else {
                Stage::Rejoining
            };
            self.recovery
                .restart_session(Nonce::generate(&mut self.rng), stage);
            self.load_log()?;
        }
        self.request_heartbeat();
        Ok(())
    }

    /// R6: returns whether 2f peers report in this session that they know no later epoch. Among f + 1
    /// peers one is correct only if none has been replaced while this replica was down.
    fn is_epoch_confirmed(&self, now: MonotonicTime) -> bool {
        let bundle = self.epochs.get_certified_bundle();
        let confirmations = self.peers.iter_connected(now).filter(|(_, heartbeat)| {
            self.recovery.is_reply(heartbeat) && heartbeat.open_epoch <= bundle.epoch
        });
        confirmations.count() + 1 >= bundle.get_quorum_size()
    }

    fn discard_state(&mut self) -> Result<(), ReplicaError> {
        self.suspend_signing();
        self.disk.minimum_height = self.disk.minimum_height.max(self.get_height());
        self.disk.has_state = false;
        self.disk.has_audit_log = false;
        self.log = None;
        self.snapshot_server = Default::default();
        // The snapshot may already contain pending decisions. Clients and peers repeat the others.
        self.mempool = Mempool::default();
        let tables = SnapshotScope::State
            .get_tables()
            .iter()
            .chain(&[Table::Blocks]);
        let writes = tables
            .map(|table| Write::Clear(*table))
            .chain([DISK_STATUS.create_write(&self.disk)]);
        Ok(self.storage.commit(writes.collect())?)
    }
}
