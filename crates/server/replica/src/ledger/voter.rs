//! Consensus together with its durable vote log.

use qlease_consensus::{Consensus, Output, VoteLogEntry};
use qlease_core::codec;

use super::records::decode_record;
use super::state::State;
use crate::ReplicaOptions;
use crate::message::Progress;
use crate::storage::{Storage, StorageError, VoteRecords};

pub(super) struct Voter {
    pub(super) consensus: Consensus,
    /// Entries on which no sent message depends yet. A crash may lose them.
    unsynced_entries: Vec<VoteLogEntry>,
    record_count: u64,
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
            record_count: records.len() as u64,
        })
    }

    /// Makes every entry durable on which the messages of `output` depend, with one sync.
    pub(super) fn persist_entries(
        &mut self,
        output: &mut Output,
        storage: &mut dyn Storage,
    ) -> Result<(), StorageError> {
        self.unsynced_entries.append(&mut output.log_entries);
        if !output.messages.is_empty() && !self.unsynced_entries.is_empty() {
            storage.append_vote_record(
                self.consensus.get_height().0,
                &codec::encode(&self.unsynced_entries),
            )?;
            self.unsynced_entries.clear();
            self.record_count += 1;
        }
        Ok(())
    }

    /// Moves to the height after the tip of `state`, which must be durable and new.
    pub(super) fn start_height(&mut self, state: &State) {
        self.consensus
            .start_height(state.tip, state.validators.clone());
        self.unsynced_entries.clear();
        self.record_count = 0;
    }

    pub(super) fn get_progress(&self) -> Progress {
        Progress {
            height: self.consensus.get_height(),
            vote_record_count: self.record_count,
        }
    }
}
