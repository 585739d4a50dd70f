//! How far this replica's logs, and those of its peers, are known to have come (R6).
//!
//! A log cannot show by itself whether an invalid end is a torn write or damage, or that it was cut
//! short. This record is written after a log is synced, so it never claims too much: a log that falls
//! short of it is damaged. It is synced before anything depends on that log. On a slow disk, or if
//! only the peers' marks have changed, it is synced in the background.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, Height, ReplicaId, TrustBundle, codec};

use super::records::{PROGRESS_RECORD_MARKER, decode_record};
use crate::message::{Progress, ProgressMark};
use crate::storage::{Storage, StorageError, VoteRecords};

/// The replica's own progress is record 0 and this record, which starts the second 4 KiB block, so
/// that one damaged block does not make it rejoin. The other records are the marks, in ID order.
const SECOND_COPY_INDEX: usize = 8;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
struct OwnProgress {
    /// The height after the last durable block.
    next_height: Height,
    /// The last durable vote record.
    last_vote: Progress,
}

/// The highest mark of one identity key.
#[derive(BorshSerialize, BorshDeserialize)]
struct PeerMark {
    key_fingerprint: Digest,
    mark: ProgressMark,
}

pub(super) struct ProgressRecord {
    own: OwnProgress,
    marks: BTreeMap<ReplicaId, PeerMark>,
    /// Whether `own` was read from the disk.
    has_stored_copy: bool,
    /// Whether the database says that the record was once durable. Earlier releases had none.
    must_exist: bool,
    has_changed: bool,
    /// The last `own` that this process has synced. A loaded one may be only in the page cache.
    synced_own: OwnProgress,
}

impl ProgressRecord {
    pub(super) fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let mut marks = storage.read_progress_records()?;
        marks.resize(marks.len().max(SECOND_COPY_INDEX + 1), None);
        let copies = [SECOND_COPY_INDEX, 0].map(|index| marks.remove(index));
        let copies = copies.iter().flatten().map(|copy| decode_record(copy));
        let own = Result::<Vec<OwnProgress>, _>::from_iter(copies)?
            .into_iter()
            .max();
        let mut record = Self {
            own: own.unwrap_or_default(),
            marks: BTreeMap::new(),
            has_stored_copy: own.is_some(),
            must_exist: PROGRESS_RECORD_MARKER
                .read_value::<()>(&*storage.open_view()?)?
                .is_some(),
            has_changed: true,
            synced_own: OwnProgress::default(),
        };
        for (index, mark) in (0..=u8::MAX).zip(marks) {
            // A mark that cannot be decoded is lost like a damaged one, until the peer's next heartbeat.
            if let Some(Ok(Some(mark))) = mark.as_deref().map(decode_record) {
                record.marks.insert(ReplicaId(index), mark);
            }
        }
        Ok(record)
    }

    /// Returns whether the record is damaged or missing, so that any part of the logs may be too.
    pub(super) fn is_lost(&self) -> bool {
        self.must_exist && !self.has_stored_copy
    }

    /// Durably creates the record if the disk has none. A loss must be handled first.
    pub(super) fn create_missing_record(
        &mut self,
        storage: &mut dyn Storage,
        replica_count: usize,
    ) -> Result<(), StorageError> {
        if self.must_exist && self.has_stored_copy {
            return Ok(());
        }
        self.write_changes(storage, replica_count)?;
        storage.sync_progress_records(true)?;
        (self.must_exist, self.has_stored_copy) = (true, true);
        storage.commit(vec![PROGRESS_RECORD_MARKER.create_write(&())])
    }

    /// Returns the furthest position that the logs are known to have reached.
    pub(super) fn get_own_progress(&self) -> Progress {
        self.own.last_vote.max(Progress {
            height: self.own.next_height,
            vote_record_count: 0,
        })
    }

    /// Returns the height of the last block that was once durable.
    pub(super) fn get_durable_height(&self) -> Height {
        Height(self.own.next_height.0.saturating_sub(1))
    }

    /// Returns the height of a once durable vote record that `votes` lacks.
    pub(super) fn find_missing_vote(&self, votes: &VoteRecords) -> Option<u64> {
        let logged = Progress {
            height: Height(votes.height),
            vote_record_count: votes.records.len() as u64,
        };
        (logged < self.own.last_vote).then_some(self.own.last_vote.height.0)
    }

    /// Records the durable `progress` of this replica's logs.
    pub(super) fn raise_own_progress(&mut self, progress: Progress) {
        let previous = self.own;
        self.own.next_height = previous.next_height.max(progress.height);
        if progress.vote_record_count > 0 {
            self.own.last_vote = previous.last_vote.max(progress);
        }
        self.has_changed |= self.own != previous;
    }

    /// Returns the highest mark of `peer`, or one that proves nothing.
    pub(super) fn get_mark(&self, peer: ReplicaId) -> ProgressMark {
        self.marks
            .get(&peer)
            .map(|held| held.mark)
            .unwrap_or_default()
    }

    pub(super) fn raise_mark(&mut self, peer: ReplicaId, mark: ProgressMark) {
        if let Some(held) = self.marks.get_mut(&peer).filter(|held| mark > held.mark) {
            held.mark = mark;
            self.has_changed = true;
        }
    }

    /// Keeps marks only for the identity keys of `bundle`. A replaced key's mark proves nothing to its
    /// successor, and would displace the successor's lower marks.
    pub(super) fn set_members(&mut self, bundle: &TrustBundle) {
        for (id, keys) in bundle.iter_replica_ids().zip(&bundle.replicas) {
            let key_fingerprint = keys.identity_key.compute_fingerprint();
            if self.marks.get(&id).map(|held| held.key_fingerprint) != Some(key_fingerprint) {
                let mark = ProgressMark::default();
                self.marks.insert(
                    id,
                    PeerMark {
                        key_fingerprint,
                        mark,
                    },
                );
                self.has_changed = true;
            }
        }
    }

    /// Writes the record, and waits for its sync if this replica's own progress has changed and the
    /// disk is not slow. That must precede every output that depends on the logs.
    pub(super) fn write_changes(
        &mut self,
        storage: &mut dyn Storage,
        replica_count: usize,
    ) -> Result<(), StorageError> {
        if !std::mem::take(&mut self.has_changed) {
            return Ok(());
        }
        let mut records = vec![codec::encode(&self.own)];
        let mark_count = replica_count.max(SECOND_COPY_INDEX - 1);
        let ids = (0..=u8::MAX).take(mark_count).map(ReplicaId);
        records.extend(ids.map(|id| codec::encode(&self.marks.get(&id))));
        records.insert(SECOND_COPY_INDEX, records[0].clone());
        storage.write_progress_records(&records)?;
        // On a slow disk, a second sync for each vote would make revocations overdue (R8).
        if self.synced_own != self.own && !storage.has_slow_syncs() {
            storage.sync_progress_records(true)?;
            self.synced_own = self.own;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::path::Path;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};
    use std::time::Duration;

    use qlease_fixtures::wait_until;

    use super::*;
    use crate::storage::{DiskStorage, StorageFile, open_storage_file};

    #[derive(Debug, Default)]
    struct SyncState {
        delay_ms: AtomicU64,
        count: AtomicU64,
    }

    #[derive(Debug)]
    struct DelayedFile(Box<dyn StorageFile>, Arc<SyncState>);

    impl StorageFile for DelayedFile {
        fn get_length(&self) -> io::Result<u64> {
            self.0.get_length()
        }

        fn set_length(&self, length: u64) -> io::Result<()> {
            self.0.set_length(length)
        }

        fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            self.0.read_bytes(offset, buffer)
        }

        fn write_bytes(&self, offset: u64, data: &[u8]) -> io::Result<()> {
            self.0.write_bytes(offset, data)
        }

        fn sync(&self) -> io::Result<()> {
            self.1.count.fetch_add(1, Ordering::SeqCst);
            let delay_ms = self.1.delay_ms.load(Ordering::SeqCst);
            std::thread::sleep(Duration::from_millis(delay_ms));
            Ok(())
        }
    }

    #[test]
    fn own_progress_waits_for_its_sync_except_while_the_disk_is_slow() {
        let directory = tempfile::tempdir().unwrap();
        let syncs = Arc::new(SyncState::default());
        let file_syncs = syncs.clone();
        let mut storage = DiskStorage::open_with_files(directory.path(), move |path: &Path| {
            Ok(Box::new(DelayedFile(
                open_storage_file(path)?,
                file_syncs.clone(),
            )))
        })
        .unwrap();
        let mut record = ProgressRecord::load(&storage).unwrap();
        let mut count_syncs_of_next_vote = |storage: &mut DiskStorage| {
            let previous_count = syncs.count.load(Ordering::SeqCst);
            let mut progress = record.get_own_progress();
            progress.vote_record_count += 1;
            record.raise_own_progress(progress);
            record.write_changes(storage, 7).unwrap();
            syncs.count.load(Ordering::SeqCst) - previous_count
        };
        syncs.delay_ms.store(60, Ordering::SeqCst);
        assert_eq!(count_syncs_of_next_vote(&mut storage), 1);
        assert_eq!(count_syncs_of_next_vote(&mut storage), 0);

        syncs.delay_ms.store(0, Ordering::SeqCst);
        wait_until("has_slow_syncs is false after a background sync", || {
            storage.write_progress_records(&[]).unwrap();
            storage.sync_progress_records(false).unwrap();
            // Nothing is unsynced, so this only joins the background thread.
            storage.sync_progress_records(true).unwrap();
            !storage.has_slow_syncs()
        });
        assert_eq!(count_syncs_of_next_vote(&mut storage), 1);
    }
}
