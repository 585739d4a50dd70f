//! Fetches single audit log entries from any one peer, and serves them.
//!
//! The state has the result of each decision, whose hash authenticates its entry. So unlike a
//! snapshot, a repair needs no f + 1 complete logs: one intact copy of each entry is enough.

use qlease_core::{ClusterId, MonotonicTime, ReplicaId, codec};
use qlease_registry::{LogEntry, encode_log_key};

use super::context::Context;
use super::peers::Peers;
use super::records::{decode_record, read_intact_record};
use super::results::find_result;
use super::transfer::Subject;
use crate::ReplicaError;
use crate::message::{AUDIT_ENTRIES_FLAG, PeerMessage, SnapshotChunk};
use crate::storage::{StorageError, Table, View, Write};

/// A response ends with the entry that reaches this size in bytes.
const RESPONSE_SIZE: usize = 256 << 10;

/// After this many requests in a row without a new entry, a snapshot is requested too.
const FAILURE_COUNT_MAX: u32 = 12;

/// How an incomplete audit log is fetched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum RepairMethod {
    /// Most of the log is probably missing.
    #[default]
    Snapshot,
    /// The log was complete before.
    Entries,
    /// One of the other methods has failed.
    Both,
}

#[derive(Default)]
pub(super) struct AuditRepair {
    pub(super) method: RepairMethod,
    last_peer: ReplicaId,
    failure_count: u32,
}

/// Asks the next peer for the entries from `sequence` on.
pub(super) fn request_entries(
    context: &mut Context,
    peers: &Peers,
    now: MonotonicTime,
    sequence: u64,
) {
    let repair = &mut context.audit_repair;
    if repair.method == RepairMethod::Snapshot {
        return;
    }
    repair.failure_count = repair.failure_count.saturating_add(1);
    if repair.failure_count > FAILURE_COUNT_MAX {
        repair.method = RepairMethod::Both;
    }
    let Some(sequence) = u32::try_from(sequence)
        .ok()
        .filter(|value| *value < AUDIT_ENTRIES_FLAG)
    else {
        return;
    };
    let (subject, transfers) = (Subject::AuditEntries(sequence), &context.incoming_transfers);
    let peer = peers
        .iter_connected(now)
        .map(|(peer, _)| peer)
        .filter(|peer| {
            transfers
                .iter_subjects(*peer)
                .all(|requested| *requested != subject)
        })
        .min_by_key(|peer| (*peer <= repair.last_peer, *peer));
    if let Some(peer) = peer.filter(|_| transfers.count_sources(&subject).is_some()) {
        repair.last_peer = peer;
        context.request_subject(now, peer, subject);
    }
}

/// Creates the response to the request with `index`, unless its first entry is unreadable here too.
pub(super) fn create_response(
    view: &dyn View,
    index: u32,
) -> Result<Option<PeerMessage>, StorageError> {
    let (mut records, mut size) = (Vec::new(), 0);
    for key in (u64::from(index - AUDIT_ENTRIES_FLAG)..).map(encode_log_key) {
        let Some(value) = read_intact_record(view, Table::Audit, &key)? else {
            break;
        };
        size += value.len();
        records.push((key.to_vec(), value));
        if size >= RESPONSE_SIZE {
            break;
        }
    }
    let table = Table::Audit;
    Ok((size > 0).then_some(PeerMessage::Chunk(SnapshotChunk {
        index,
        table,
        records,
    })))
}

/// Stores the authentic entries of a requested `chunk` that the log lacks.
pub(super) fn store_entries(
    context: &mut Context,
    peer: ReplicaId,
    chunk: SnapshotChunk,
) -> Result<(), ReplicaError> {
    let subject = Subject::AuditEntries(chunk.index - AUDIT_ENTRIES_FLAG);
    if context
        .incoming_transfers
        .iter_subjects(peer)
        .all(|requested| *requested != subject)
    {
        return Ok(());
    }
    let (view, mut writes) = (context.storage.open_view()?, Vec::new());
    let (cluster_id, mut last_written_key) = (context.options.trust_bundle.cluster, None);
    let keys = (u64::from(chunk.index - AUDIT_ENTRIES_FLAG)..).map(encode_log_key);
    for (key, (_, value)) in keys.zip(chunk.records) {
        if !is_authentic(&*view, cluster_id, key, &value)? {
            break;
        }
        // An inherited entry is authentic with or without its signatures, so an intact one is never replaced.
        let stored = read_intact_record(&*view, Table::Audit, &key)?.unwrap_or_default();
        if !is_authentic(&*view, cluster_id, key, &stored)? {
            writes.push(Write::Put(Table::Audit, key.into(), value));
            last_written_key = Some(key);
        }
    }
    drop(view);
    let has_entries = !writes.is_empty();
    context.close_transfers(|source, requested| {
        *requested == subject && (has_entries || source == peer)
    });
    if let Some(key) = last_written_key {
        context.storage.commit(writes)?;
        // If a new copy is unreadable too, further repairs would only fill the disk.
        if let Err(error) = context.storage.open_view()?.get(Table::Audit, &key) {
            let description = format!("a repaired audit entry cannot be read back: {error}");
            return Err(StorageError::Corrupt(description).into());
        }
        context.audit_repair.failure_count = 0;
        context.audit_verifier.resume_pass();
    }
    Ok(())
}

fn is_authentic(
    view: &dyn View,
    cluster_id: ClusterId,
    key: [u8; 8],
    value: &[u8],
) -> Result<bool, StorageError> {
    let Ok(entry) = decode_record::<LogEntry>(value) else {
        return Ok(false);
    };
    Ok(encode_log_key(entry.record.sequence) == key
        && entry.is_storable_in(cluster_id)
        && entry.verify_hashes().is_ok()
        && find_result(view, &entry.record.digest.0)? == Some(codec::encode(&entry.record)))
}
