//! Consensus together with its durable vote log.

use qlease_consensus::{Consensus, Output, VoteLogEntry};
use qlease_core::{MonotonicTime, codec};

use super::records::decode_record;
use super::state::State;
use crate::ReplicaOptions;
use crate::message::Progress;
use crate::storage::{Storage, StorageError, VoteRecords};

/// At 125 MB/s this many bytes take 2 ms, which is more than the additional sync costs.
const DEFERRED_BLOCK_SIZE_MIN: usize = 256 << 10;

pub(super) struct Voter {
    pub(super) consensus: Consensus,
    /// Entries on which no sent message depends yet. A crash may lose them.
    unsynced_entries: Vec<VoteLogEntry>,
    /// Whether only the summary of `unsynced_entries` is synced.
    has_deferred_block: bool,
    /// The records that are known to be durable. Peers hold a replica to this count (R6).
    record_count: u64,
    /// Whether a further record is being written.
    has_staged_record: bool,
}

impl Voter {
    /// Resumes the height after the tip of `state`, with voting disabled.
    pub(super) fn new(
        options: &ReplicaOptions,
        state: &State,
        log: &VoteRecords,
    ) -> Result<Self, StorageError> {
        let records = if log.height == state.tip.next_height().0 {
            &log.records[..]
        } else {
            &[]
        };
        let entries: Vec<Vec<VoteLogEntry>> = records
            .iter()
            .map(|record| decode_record(record))
            .collect::<Result<_, _>>()?;
        let key = options.identity_key.clone();
        Ok(Self {
            consensus: Consensus::new(
                options.id,
                key,
                options.timeouts,
                state.tip,
                state.validators.clone(),
                entries.concat(),
            ),
            unsynced_entries: Vec::new(),
            has_deferred_block: false,
            has_staged_record: false,
            record_count: records.len() as u64,
        })
    }

    /// Makes the entries durable on which the messages of `output` depend, with one sync.
    ///
    /// The first messages for a large block need only a summary. The next call starts to write
    /// the block in the background, while they travel.
    pub(super) fn persist_entries(
        &mut self,
        output: &mut Output,
        storage: &mut dyn Storage,
    ) -> Result<(), StorageError> {
        self.unsynced_entries.append(&mut output.log_entries);
        let entries = &self.unsynced_entries;
        let is_synced = entries.is_empty() && !self.has_staged_record;
        if is_synced || !output.has_messages() && !self.has_deferred_block {
            return Ok(());
        }
        let may_defer = self.record_count == 0
            && borsh::object_length(entries).is_ok_and(|size| size >= DEFERRED_BLOCK_SIZE_MIN);
        let summary = may_defer
            .then(|| VoteLogEntry::create_summary(entries))
            .flatten();
        let record = codec::encode(summary.as_ref().unwrap_or(entries));
        let height = self.consensus.get_height().0;
        if output.has_messages() {
            storage.append_vote_record(height, &record)?;
            self.record_count += 1 + u64::from(self.has_staged_record);
        } else {
            storage.stage_vote_record(height, record)?;
        }
        self.has_staged_record = !output.has_messages();
        self.has_deferred_block = summary.is_some();
        if summary.is_none() {
            self.unsynced_entries.clear();
        }
        Ok(())
    }

    /// Returns when consensus and [`Self::persist_entries`] must next run.
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.has_deferred_block
            .then_some(MonotonicTime::ZERO)
            .or(self.consensus.poll_timeout())
    }

    /// Moves to the height after the tip of `state`, which must be durable and new.
    pub(super) fn start_height(&mut self, state: &State, commit_round: u32) {
        self.consensus
            .start_height(state.tip, commit_round, state.validators.clone());
        self.unsynced_entries.clear();
        self.has_deferred_block = false;
        self.record_count = 0;
        self.has_staged_record = false;
    }

    pub(super) fn get_progress(&self) -> Progress {
        Progress {
            height: self.consensus.get_height(),
            vote_record_count: self.record_count,
        }
    }
}
