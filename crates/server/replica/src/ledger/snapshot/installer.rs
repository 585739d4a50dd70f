//! Decides when the replica needs a snapshot, and installs it.
//!
//! Chunks go straight into the tables while [`DiskStatus`](crate::ledger::records::DiskStatus) marks them
//! incomplete. Memory use is thus one chunk for each source, and a crash loses only those.

use qlease_core::{MonotonicTime, ReplicaId};
use qlease_registry::RulesVersion;

use super::checkpoint;
use super::download::Download;
use crate::ReplicaError;
use crate::ledger::audit_repair::RepairMethod;
use crate::ledger::context::Context;
use crate::ledger::peers::Peers;
use crate::ledger::phase::Phase;
use crate::ledger::records::{DISK_STATUS, SNAPSHOT_NONCE, read_intact_record};
use crate::ledger::results::create_snapshot_writes;
use crate::ledger::transfer::Subject;
use crate::message::{Nonce, SnapshotChunk, SnapshotManifest, SnapshotRequest, SnapshotScope};
use crate::storage::{StorageError, Table, View, Write};

pub(in crate::ledger) struct SnapshotInstaller {
    download: Option<Download>,
}

impl SnapshotInstaller {
    /// Continues a state download that the disk records. The first heartbeat must repeat its request.
    pub(in crate::ledger) fn load(context: &Context) -> Result<Self, ReplicaError> {
        let nonce = SNAPSHOT_NONCE.read_value(&*context.storage.open_view()?)?;
        Ok(Self {
            download: nonce.map(Download::resume_state),
        })
    }

    pub(in crate::ledger) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.download.as_ref().map(Download::poll_timeout)
    }

    /// Returns the request for a heartbeat to `peer`.
    pub(in crate::ledger) fn create_request(&self, peer: ReplicaId) -> Option<SnapshotRequest> {
        self.download
            .as_ref()
            .map(|download| download.create_request(peer))
    }

    /// Returns whether the chunks of an accepted manifest are being fetched.
    pub(in crate::ledger) fn is_installing(&self) -> bool {
        self.download.as_ref().is_some_and(Download::has_manifest)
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
            (context.disk.has_votes
                && context.audit_verifier.has_gap()
                && context.audit_repair.method != RepairMethod::Entries)
                .then_some(SnapshotScope::Audit)
        };
        let has_changed = scope != self.download.as_ref().map(Download::get_scope);
        if has_changed {
            let decision_count = phase
                .get_log()
                .map_or(0, |log| log.state.registry.log_head().sequence);
            self.download = scope.map(|scope| {
                Download::new(now, Nonce::generate(&mut context.rng), scope)
                    .with_history(decision_count, phase.get_height())
            });
        }
        has_changed
    }

    /// Keeps the chunk requests going, and repeats a download that has failed.
    pub(in crate::ledger) fn advance_download(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        now: MonotonicTime,
        is_epoch_confirmed: bool,
    ) {
        context.close_transfers(
            |_, subject| matches!(subject, Subject::Chunk(index) if !self.is_chunk_missing(*index)),
        );
        let Some(download) = &mut self.download else {
            return;
        };
        if !is_epoch_confirmed {
            // Without enough peers no attempt can succeed, so the timeout must not grow.
            download.restart_timeout(now);
        }
        if download.has_failed(now, context.options.trust_bundle.get_fault_count_max()) {
            tracing::warn!(scope = ?download.get_scope(), "snapshot transfer makes no progress; requesting a new manifest");
            if download.get_scope() == SnapshotScope::Audit && !download.has_manifest() {
                // Fewer than f + 1 peers may have the whole log.
                context.audit_repair.method = RepairMethod::Both;
            }
            download.start_next_attempt(now, Nonce::generate(&mut context.rng));
        }
        download.request_chunks(context, peers, now);
    }

    /// Returns whether `manifest` starts the download of a new state. Call [`clear_state`] then.
    pub(in crate::ledger) fn handle_manifest(
        &mut self,
        context: &Context,
        now: MonotonicTime,
        peer: ReplicaId,
        manifest: &SnapshotManifest,
    ) -> Result<bool, ReplicaError> {
        let fault_count = context.options.trust_bundle.get_fault_count_max();
        let Some(download) = &mut self.download else {
            return Ok(false);
        };
        if !download.handle_manifest(now, peer, manifest, fault_count) {
            return Ok(false);
        }
        let scope = download.get_scope();
        let reusable =
            checkpoint::list_reusable_chunks(&*context.storage.open_view()?, scope, manifest)?;
        download.skip_chunks(&reusable);
        let (height, chunk_count) = (manifest.height, manifest.chunk_hashes.len());
        tracing::info!(?scope, %height, chunk_count, installed_count = reusable.len(), "downloading a snapshot");
        Ok(scope == SnapshotScope::State && reusable.is_empty())
    }

    /// Stores `chunk` if it is valid, and returns the scope of the snapshot if that completes it.
    pub(in crate::ledger) fn handle_chunk(
        &mut self,
        context: &mut Context,
        now: MonotonicTime,
        peer: ReplicaId,
        chunk: SnapshotChunk,
    ) -> Result<Option<SnapshotScope>, ReplicaError> {
        let Some(download) = &mut self.download else {
            return Ok(None);
        };
        let (scope, hash) = (download.get_scope(), chunk.compute_hash());
        if !download.handle_chunk(now, peer, chunk.index, hash) {
            return Ok(None);
        }
        let size: u64 = chunk
            .records
            .iter()
            .map(|(key, value)| (key.len() + value.len()) as u64)
            .sum();
        let mut writes =
            create_record_writes(&*context.storage.open_view()?, chunk.table, chunk.records)?;
        if !download.is_complete() {
            writes.push(checkpoint::create_chunk_write(
                scope,
                (chunk.index, hash, size),
            ));
            context.storage.commit(writes)?;
            return Ok(None);
        }
        self.download = None;
        context.disk.has_state |= scope == SnapshotScope::State;
        let view = context.storage.open_view()?;
        let byte_count = size + checkpoint::sum_installed_bytes(&*view, scope)?;
        writes.extend(checkpoint::create_removal(&*view, scope)?);
        writes.push(DISK_STATUS.create_write(&context.disk));
        drop(view);
        context.storage.commit(writes)?;
        tracing::info!(?scope, byte_count, "installed a snapshot");
        Ok(Some(scope))
    }

    fn is_chunk_missing(&self, index: u32) -> bool {
        self.download
            .as_ref()
            .is_some_and(|download| download.is_chunk_missing(index))
    }
}

fn create_record_writes(
    view: &dyn View,
    table: Table,
    records: Vec<(Vec<u8>, Vec<u8>)>,
) -> Result<Vec<Write>, StorageError> {
    if table == Table::Results {
        return create_snapshot_writes(records);
    }
    let mut writes = Vec::new();
    for (key, value) in records {
        match table {
            // The audit segments never free the space of a replaced entry.
            Table::Audit if read_intact_record(view, table, &key)?.as_ref() == Some(&value) => {}
            _ => writes.push(Write::Put(table, key, value)),
        }
    }
    Ok(writes)
}

/// Clears the state, in memory and on disk, before the snapshot with `nonce` replaces it.
pub(in crate::ledger) fn clear_state(
    context: &mut Context,
    phase: &mut Phase,
    nonce: Nonce,
) -> Result<(), ReplicaError> {
    context.disk.minimum_height = context.disk.minimum_height.max(phase.get_height());
    context.disk.has_state = false;
    context.disk.has_audit_log = false;
    (context.audit_verifier, context.audit_repair) = Default::default();
    *phase = Phase::AwaitingSnapshot;
    let tables = SnapshotScope::State
        .get_tables(RulesVersion::LATEST)
        .iter()
        .chain(&[Table::Blocks, Table::DigestIndex, Table::PrunedDigests]);
    let writes = tables.map(|table| Write::Clear(*table)).chain([
        DISK_STATUS.create_write(&context.disk),
        SNAPSHOT_NONCE.create_write(&nonce),
    ]);
    Ok(context.storage.commit(writes.collect())?)
}
