//! Decides when the replica needs a snapshot, and installs it.
//!
//! Chunks go straight into the tables while [`DiskStatus`](crate::ledger::records::DiskStatus) marks them
//! incomplete. Memory use is thus one chunk, and a crash only restarts the transfer.

use qlease_core::{MonotonicTime, ReplicaId};

use super::download::Download;
use crate::ReplicaError;
use crate::ledger::context::Context;
use crate::ledger::phase::Phase;
use crate::ledger::records::DISK_STATUS;
use crate::message::{Nonce, SnapshotChunk, SnapshotManifest, SnapshotRequest, SnapshotScope};
use crate::storage::{Table, Write};

#[derive(Default)]
pub(in crate::ledger) struct SnapshotInstaller {
    download: Option<Download>,
}

impl SnapshotInstaller {
    /// Returns the request for a heartbeat to `peer`.
    pub(in crate::ledger) fn create_request(&self, peer: ReplicaId) -> Option<SnapshotRequest> {
        self.download
            .as_ref()
            .map(|download| download.create_request(peer))
    }

    pub(in crate::ledger) fn cancel_download(&mut self) {
        self.download = None;
    }

    /// Starts or cancels the download as the disk requires, and returns whether it did.
    pub(in crate::ledger) fn update_scope(
        &mut self,
        context: &mut Context,
        phase: &Phase,
        is_next_block_pruned: bool,
        now: MonotonicTime,
    ) -> bool {
        let scope = if !phase.has_log() || is_next_block_pruned {
            Some(SnapshotScope::State)
        } else {
            (context.disk.has_votes && !context.disk.has_audit_log).then_some(SnapshotScope::Audit)
        };
        let has_changed = scope != self.download.as_ref().map(Download::get_scope);
        if has_changed {
            let decision_count = phase
                .get_log()
                .map_or(0, |log| log.state.registry.log_head().sequence);
            self.download = scope.map(|scope| {
                Download::new(now, Nonce::generate(&mut context.rng), scope)
                    .with_history_length(decision_count)
            });
        }
        has_changed
    }

    /// Keeps the chunk requests going, and repeats a download that has timed out.
    pub(in crate::ledger) fn advance_download(
        &mut self,
        context: &mut Context,
        now: MonotonicTime,
        is_epoch_confirmed: bool,
    ) {
        let Some(download) = &mut self.download else {
            return;
        };
        if !is_epoch_confirmed {
            // Without enough peers no attempt can succeed, so the timeout must not grow.
            download.restart_timeout(now);
        }
        if download.has_timed_out(now) {
            tracing::warn!(scope = ?download.get_scope(), "snapshot transfer timed out and starts again");
            download.start_next_attempt(now, Nonce::generate(&mut context.rng));
        }
        download.request_chunks(now, &mut context.outbox);
    }

    /// Returns the scope of the snapshot if `manifest` starts the transfer of its chunks.
    pub(in crate::ledger) fn handle_manifest(
        &mut self,
        context: &Context,
        now: MonotonicTime,
        peer: ReplicaId,
        manifest: SnapshotManifest,
    ) -> Option<SnapshotScope> {
        let download = self.download.as_mut()?;
        let (scope, height, chunk_count) = (
            download.get_scope(),
            manifest.height,
            manifest.chunk_hashes.len(),
        );
        if !download.handle_manifest(
            now,
            peer,
            manifest,
            context.options.trust_bundle.get_fault_count_max(),
        ) {
            return None;
        }
        tracing::info!(?scope, %height, chunk_count, "downloading a snapshot");
        Some(scope)
    }

    /// Stores `chunk` if it is valid, and returns the scope of the snapshot if that completes it.
    pub(in crate::ledger) fn handle_chunk(
        &mut self,
        context: &mut Context,
        now: MonotonicTime,
        chunk: SnapshotChunk,
    ) -> Result<Option<SnapshotScope>, ReplicaError> {
        let Some(download) = &mut self.download else {
            return Ok(None);
        };
        if !download.handle_chunk(now, &chunk) {
            return Ok(None);
        }
        let completed_scope = self
            .download
            .take_if(|download| download.is_complete())
            .map(|download| download.get_scope());
        context.disk.has_state |= completed_scope == Some(SnapshotScope::State);
        context.disk.has_audit_log |= completed_scope == Some(SnapshotScope::Audit);
        let writes = chunk
            .records
            .into_iter()
            .map(|(key, value)| Write::Put(chunk.table, key, value));
        context.storage.commit(
            writes
                .chain([DISK_STATUS.create_write(&context.disk)])
                .collect(),
        )?;
        let Some(scope) = completed_scope else {
            return Ok(None);
        };
        tracing::info!(?scope, "installed a snapshot");
        Ok(Some(scope))
    }
}

/// Clears the state, in memory and on disk, before a snapshot replaces it.
pub(in crate::ledger) fn clear_state(
    context: &mut Context,
    phase: &mut Phase,
) -> Result<(), ReplicaError> {
    context.disk.minimum_height = context.disk.minimum_height.max(phase.get_height());
    context.disk.has_state = false;
    context.disk.has_audit_log = false;
    *phase = Phase::AwaitingSnapshot;
    let tables = SnapshotScope::State
        .get_tables()
        .iter()
        .chain(&[Table::Blocks]);
    let writes = tables
        .map(|table| Write::Clear(*table))
        .chain([DISK_STATUS.create_write(&context.disk)]);
    Ok(context.storage.commit(writes.collect())?)
}
