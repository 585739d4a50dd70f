//! Serves snapshots to peers.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};
use qlease_registry::encode_log_key;

use crate::ledger::results::SnapshotView;
use crate::ledger::state::State;
use crate::link::{LinkId, Outbox};
use crate::message::{
    Nonce, PeerMessage, SnapshotChunk, SnapshotManifest, SnapshotRequest, SnapshotScope,
};
use crate::storage::{Storage, StorageError, Table};

/// A chunk ends with the record that reaches this size. Hashing one takes about 2 ms.
pub(super) const CHUNK_BYTES: usize = 1 << 20;

/// The length prefixes of an encoded record.
const RECORD_OVERHEAD_BYTES: usize = 8;

/// The time between hashing two chunks, which leaves most of the ledger's thread to consensus.
const HASH_INTERVAL: Duration = Duration::from_millis(8);

/// If no block contains the nonce after this long, the cluster lacks a quorum, perhaps for want of
/// the requester. All replicas are then at one height, and take the snapshot there.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// A view keeps the database from reusing pages, so it is closed after this long without its
/// requester's heartbeats. That allows the requester a restart or a short outage.
const VIEW_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Only later blocks make a view cost space, so it never expires before this many: about those of
/// [`VIEW_IDLE_TIMEOUT`] in a burst. A quiet cluster thus keeps it for a reboot or a long outage.
const VIEW_BLOCK_COUNT_MIN: u64 = 256;

/// A requester cannot extend the life of a view beyond this much for each chunk: about 2 Mbit/s.
const VIEW_LIFETIME_PER_CHUNK: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(in crate::ledger) struct SnapshotServer {
    uploads: BTreeMap<ReplicaId, Upload>,
    next_hash_at: MonotonicTime,
}

struct Upload {
    request: SnapshotRequest,
    stage: Stage,
}

enum Stage {
    Waiting { open_at: MonotonicTime },
    Open(Snapshot),
    Expired,
}

/// What keeps a snapshot's chunks the same while further blocks commit.
enum Source {
    View(SnapshotView),
    /// Entries never change, so a range of keys defines the audit log. A view held for the minutes of
    /// that transfer would add gigabytes to the database. A further pruning makes the requester start again.
    AuditLog {
        last_key: [u8; 8],
    },
}

struct Snapshot {
    source: Source,
    tables: &'static [Table],
    manifest: SnapshotManifest,
    /// The start of every hashed chunk, followed by that of the next chunk if there is one.
    cursors: Vec<Cursor>,
    expires_at: MonotonicTime,
    /// The time of the last heartbeat that asked for the snapshot.
    requested_at: MonotonicTime,
}

#[derive(Default)]
struct Cursor {
    table_index: usize,
    key: Vec<u8>,
}

impl SnapshotServer {
    /// Starts, continues or ends the upload of `peer` according to its heartbeat.
    pub(in crate::ledger) fn handle_request(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        request: Option<SnapshotRequest>,
        outbox: &mut Outbox,
    ) {
        let Some(request) = request else {
            self.uploads.remove(&peer);
            return;
        };
        if self
            .uploads
            .get(&peer)
            .is_none_or(|upload| upload.request.nonce != request.nonce)
        {
            self.uploads.insert(
                peer,
                Upload {
                    request,
                    stage: Stage::Waiting {
                        open_at: now + COMMIT_TIMEOUT,
                    },
                },
            );
        }
        if let Some(Upload {
            stage: Stage::Open(snapshot),
            ..
        }) = self.uploads.get_mut(&peer)
        {
            snapshot.requested_at = now;
            if request.needs_manifest {
                snapshot.send_complete_manifest(peer, outbox);
            }
        }
    }

    /// Returns whether a block with `nonces` must be followed by [`Self::open_due_snapshots`]
    /// before any other block is stored.
    pub(in crate::ledger) fn handle_block_nonces(&mut self, nonces: &[Nonce]) -> bool {
        let mut is_due = false;
        for upload in self
            .uploads
            .values_mut()
            .filter(|upload| nonces.contains(&upload.request.nonce))
        {
            if let Stage::Waiting { open_at } = &mut upload.stage {
                *open_at = MonotonicTime::ZERO;
                is_due = true;
            }
        }
        is_due
    }

    /// Opens the snapshots that are due at the stored `height`, and closes expired ones.
    pub(in crate::ledger) fn open_due_snapshots(
        &mut self,
        now: MonotonicTime,
        state: &State,
        storage: &dyn Storage,
    ) -> Result<(), StorageError> {
        for Upload { request, stage } in self.uploads.values_mut() {
            match stage {
                Stage::Waiting { open_at } if *open_at <= now => {
                    let mut cursor = Cursor::default();
                    let pruned_sequence = state.registry.get_pruned_sequence();
                    if request.scope == SnapshotScope::Audit && pruned_sequence > 0 {
                        cursor.key = encode_log_key(pruned_sequence + 1).into();
                    }
                    *stage = Stage::Open(Snapshot {
                        source: match request.scope {
                            SnapshotScope::State => Source::View(SnapshotView {
                                view: storage.open_view()?,
                                pruned_sequence,
                            }),
                            SnapshotScope::Audit => Source::AuditLog {
                                last_key: encode_log_key(state.registry.log_head().sequence),
                            },
                        },
                        tables: request.scope.get_tables(state.registry.get_rules_version()),
                        manifest: SnapshotManifest {
                            nonce: request.nonce,
                            height: state.tip.height,
                            chunk_hashes: Vec::new(),
                        },
                        cursors: vec![cursor],
                        expires_at: now + VIEW_IDLE_TIMEOUT,
                        requested_at: now,
                    });
                }
                Stage::Open(snapshot) if snapshot.has_expired(now, state.tip.height) => {
                    *stage = Stage::Expired
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Hashes one chunk of every incomplete snapshot, if that is due.
    pub(in crate::ledger) fn hash_next_chunks(
        &mut self,
        now: MonotonicTime,
        storage: &dyn Storage,
        outbox: &mut Outbox,
    ) -> Result<(), StorageError> {
        if now < self.next_hash_at {
            return Ok(());
        }
        self.next_hash_at = now;
        for (peer, upload) in &mut self.uploads {
            if let Stage::Open(snapshot) = &mut upload.stage
                && !snapshot.is_complete()
            {
                if let Err(error) = snapshot.hash_next_chunk(storage) {
                    upload.stage = Stage::Expired;
                    return Err(error);
                }
                snapshot.send_complete_manifest(*peer, outbox);
                self.next_hash_at += HASH_INTERVAL;
            }
        }
        Ok(())
    }

    /// Creates the response with the chunk at `index` of the snapshot of `peer`, if that exists.
    pub(in crate::ledger) fn create_response(
        &self,
        peer: ReplicaId,
        index: u32,
        storage: &dyn Storage,
    ) -> Result<Option<PeerMessage>, StorageError> {
        self.get_snapshot(peer)
            .filter(|snapshot| (index as usize) < snapshot.cursors.len())
            .map(|snapshot| Ok(PeerMessage::Chunk(snapshot.read_chunk(index, storage)?.0)))
            .transpose()
    }

    pub(in crate::ledger) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let mut snapshots = self
            .uploads
            .keys()
            .filter_map(|peer| self.get_snapshot(*peer));
        snapshots
            .any(|snapshot| !snapshot.is_complete())
            .then_some(self.next_hash_at)
    }

    fn get_snapshot(&self, peer: ReplicaId) -> Option<&Snapshot> {
        match &self.uploads.get(&peer)?.stage {
            Stage::Open(snapshot) => Some(snapshot),
            Stage::Waiting { .. } | Stage::Expired => None,
        }
    }
}

impl Snapshot {
    fn has_expired(&self, now: MonotonicTime, height: Height) -> bool {
        matches!(self.source, Source::View(_))
            && height.0 >= self.manifest.height.0 + VIEW_BLOCK_COUNT_MIN
            && now >= self.expires_at.min(self.requested_at + VIEW_IDLE_TIMEOUT)
    }

    fn is_complete(&self) -> bool {
        self.cursors.len() == self.manifest.chunk_hashes.len()
    }

    fn send_complete_manifest(&self, peer: ReplicaId, outbox: &mut Outbox) {
        if self.is_complete() {
            outbox.send_message(
                LinkId::Replica(peer),
                &PeerMessage::Manifest(self.manifest.clone()),
            );
        }
    }

    fn hash_next_chunk(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        let (chunk, next_cursor) =
            self.read_chunk(self.manifest.chunk_hashes.len() as u32, storage)?;
        self.manifest.chunk_hashes.push(chunk.compute_hash());
        self.cursors.extend(next_cursor);
        self.expires_at += VIEW_LIFETIME_PER_CHUNK;
        Ok(())
    }

    /// Returns the chunk at `index` and the start of the following chunk.
    fn read_chunk(
        &self,
        index: u32,
        storage: &dyn Storage,
    ) -> Result<(SnapshotChunk, Option<Cursor>), StorageError> {
        let Cursor { table_index, key } = &self.cursors[index as usize];
        let table = self.tables[*table_index];
        let mut chunk = SnapshotChunk {
            index,
            table,
            records: Vec::new(),
        };
        let mut next_cursor = Cursor {
            table_index: table_index + 1,
            key: Vec::new(),
        };
        let mut byte_count = 0;
        let mut add_record = |key: &[u8], value: &[u8]| {
            if byte_count >= CHUNK_BYTES {
                next_cursor = Cursor {
                    table_index: *table_index,
                    key: key.to_vec(),
                };
                return ControlFlow::Break(());
            }
            byte_count += key.len() + value.len() + RECORD_OVERHEAD_BYTES;
            chunk.records.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        match &self.source {
            Source::View(view) => view.scan_table(table, key, &mut add_record)?,
            Source::AuditLog { last_key } => {
                storage.open_view()?.scan(table, key, &mut |key, value| {
                    if key > &last_key[..] {
                        ControlFlow::Break(())
                    } else {
                        add_record(key, value)
                    }
                })?
            }
        }
        Ok((
            chunk,
            (next_cursor.table_index < self.tables.len()).then_some(next_cursor),
        ))
    }
}
