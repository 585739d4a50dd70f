//! How far this replica's logs, and those of its peers, are known to have come (R6).
//!
//! The commit log cannot show by itself whether an invalid end is a torn write or damage, or that it was
//! cut short. So this record names each decided height while its block is written, and both syncs
//! precede every output. A log that falls short of it lacks a decided block, for whichever cause, and
//! the replica attests again once it has that block. It always can: a quorum's vote logs hold the block.
//!
//! Everything else in the record is synced in the background. The vote log has its own copy.

use std::collections::BTreeMap;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, Height, ReplicaId, TrustBundle, codec};

use super::records::{PROGRESS_RECORD_MARKER, decode_record};
use crate::attested_time::{AttestedTime, STORE_INTERVAL};
use crate::message::{Progress, ProgressMark};
use crate::storage::{Storage, StorageError, VoteRecords};

/// The replica's own progress is record 0 and this record, which starts the second 4 KiB block, so
/// that one damaged block does not make it rejoin. The other records are the marks, in ID order.
const SECOND_COPY_INDEX: usize = 8;

/// Starts the last record, an [`AttestedTime`]. A mark starts with 0 or 1.
const ATTESTED_TIME_TAG: u8 = 2;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
struct OwnProgress {
    /// The height after the last block that the replica has stored, or begun to store.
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
    attested_time: Option<AttestedTime>,
    has_new_time: bool,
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
            attested_time: None,
            has_new_time: false,
        };
        for (index, mark) in (0..=u8::MAX).zip(marks) {
            // A mark that cannot be decoded is lost like a damaged one, until the peer's next heartbeat.
            if let Some(Ok(Some(mark))) = mark.as_deref().map(decode_record) {
                record.marks.insert(ReplicaId(index), mark);
            } else if let Some(Ok((ATTESTED_TIME_TAG, time))) = mark.as_deref().map(decode_record) {
                record.attested_time = time;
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

    /// Returns the height of the last block that may once have been durable.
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

    pub(super) fn get_attested_time(&self) -> Option<AttestedTime> {
        self.attested_time
    }

    /// Records `time` if it is [`STORE_INTERVAL`] or an epoch past the recorded one.
    pub(super) fn raise_attested_time(&mut self, time: Option<AttestedTime>) {
        let due = self.attested_time.map(|held| AttestedTime {
            time: held.time + STORE_INTERVAL,
            ..held
        });
        if time > due {
            (self.attested_time, self.has_new_time) = (time, true);
        }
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

    /// Writes the record without a sync. Renewals need no free space, so a full disk may refuse a write
    /// that only advances the attested time.
    pub(super) fn write_changes(
        &mut self,
        storage: &mut dyn Storage,
        replica_count: usize,
    ) -> Result<(), StorageError> {
        let has_changed = std::mem::take(&mut self.has_changed);
        if !std::mem::take(&mut self.has_new_time) && !has_changed {
            return Ok(());
        }
        let mut records = vec![codec::encode(&self.own)];
        let mark_count = replica_count.max(SECOND_COPY_INDEX - 1);
        let ids = (0..=u8::MAX).take(mark_count).map(ReplicaId);
        records.extend(ids.map(|id| codec::encode(&self.marks.get(&id))));
        records.insert(SECOND_COPY_INDEX, records[0].clone());
        records.push(codec::encode(&(ATTESTED_TIME_TAG, self.attested_time)));
        match storage.write_progress_records(&records) {
            Err(StorageError::Io { cause, .. })
                if !has_changed && matches!(cause.kind(), StorageFull | QuotaExceeded) =>
            {
                tracing::warn!(%cause, "cannot store the attested time");
                Ok(())
            }
            result => result,
        }
    }
}
