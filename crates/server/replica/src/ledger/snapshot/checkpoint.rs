//! The durable record of an unfinished download, from which a later attempt or process resumes.

use qlease_core::Digest;

use crate::ledger::records::{AUDIT_CHUNKS, RecordKey, SNAPSHOT_NONCE, STATE_CHUNKS};
use crate::message::{SnapshotManifest, SnapshotScope};
use crate::storage::{StorageError, View, Write};

/// The index, the hash and the size in bytes of the keys and values.
pub(super) type InstalledChunk = (u32, Digest, u64);

/// Lists the indexes of the installed chunks that `manifest` can reuse.
///
/// The audit log only grows, so each of its chunks stands alone. A state chunk that is not in
/// `manifest` may have left records that no other chunk replaces, so then none is reusable.
pub(super) fn list_reusable_chunks(
    view: &dyn View,
    scope: SnapshotScope,
    manifest: &SnapshotManifest,
) -> Result<Vec<u32>, StorageError> {
    let installed: Vec<InstalledChunk> = get_series(scope).read_series(view)?;
    let reusable = installed
        .iter()
        .filter(|(index, hash, _)| manifest.chunk_hashes.get(*index as usize) == Some(hash));
    let mut indexes = Vec::from_iter(reusable.map(|(index, ..)| *index));
    if scope == SnapshotScope::State && indexes.len() < installed.len() {
        indexes.clear();
    }
    Ok(indexes)
}

/// Creates the write that commits together with the records of a chunk.
pub(super) fn create_chunk_write(scope: SnapshotScope, chunk: InstalledChunk) -> Write {
    get_series(scope).create_indexed_write(chunk.0, &chunk)
}

/// Creates the writes that commit together with the last chunk.
pub(super) fn create_removal(
    view: &dyn View,
    scope: SnapshotScope,
) -> Result<Vec<Write>, StorageError> {
    Ok([
        get_series(scope).create_deletions(view)?,
        SNAPSHOT_NONCE.create_deletions(view)?,
    ]
    .concat())
}

pub(super) fn sum_installed_bytes(
    view: &dyn View,
    scope: SnapshotScope,
) -> Result<u64, StorageError> {
    let installed: Vec<InstalledChunk> = get_series(scope).read_series(view)?;
    Ok(installed.iter().map(|(.., size)| size).sum())
}

fn get_series(scope: SnapshotScope) -> RecordKey {
    match scope {
        SnapshotScope::State => STATE_CHUNKS,
        SnapshotScope::Audit => AUDIT_CHUNKS,
    }
}
