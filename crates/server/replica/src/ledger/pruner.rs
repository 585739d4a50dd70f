//! Deletes what the state says is pruned, in steps that leave the thread to consensus.
//!
//! No answer and no snapshot depends on how far it has come, and the tables themselves show what
//! remains. So it stores no progress, and a crash or a snapshot at any step loses nothing.

use std::time::Duration;

use qlease_core::{Height, MonotonicTime};
use qlease_registry::{ArchiveEnd, encode_log_key};

use super::block_store::{create_block_deletion, read_empty_block};
use super::context::Context;
use super::peers::Peers;
use super::records::{LAST_PRUNED_BLOCK, decode_log_key};
use super::results::create_pruning_writes;
use super::search_index::create_segment_deletions;
use super::state::State;
use crate::storage::{StorageError, Table, View, Write};

/// The blocks or audit entries that one step deletes. That makes 50,000 a second, several times the
/// highest decision rate, and about what the checkpoint thread can follow.
const STEP_RECORD_COUNT: u64 = 1024;
const STEP_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pruner {
    /// The last pruned sequence that it has seen.
    sequence: u64,
    /// When the deletion starts even if a peer lacks the blocks. `None` once it has started.
    start_deadline: Option<MonotonicTime>,
    /// `None` if nothing remains to delete.
    next_step_at: Option<MonotonicTime>,
}

impl Pruner {
    /// Does the next step, if it is due.
    pub(super) fn advance_pruning(
        &mut self,
        context: &mut Context,
        state: &mut State,
        peers: &Peers,
        now: MonotonicTime,
    ) -> Result<(), StorageError> {
        let Some(end) = state.registry.get_lineage().pruned else {
            self.next_step_at = None;
            return Ok(());
        };
        if self.sequence != end.head.sequence {
            self.sequence = end.head.sequence;
            self.next_step_at = Some(now);
            (self.start_deadline).get_or_insert(now + context.options.pruning_delay);
        }
        if self.next_step_at.is_none_or(|time| now < time) {
            return Ok(());
        }
        self.next_step_at = Some(now + STEP_INTERVAL);
        // A peer that is only a few blocks behind would otherwise need a snapshot, and stop attesting for it.
        let current_peers = (peers.iter_connected(now))
            .filter(|(_, heartbeat)| heartbeat.height >= end.block.height);
        let is_every_peer_current = current_peers.count() == context.list_peer_ids().count();
        (self.start_deadline).take_if(|deadline| is_every_peer_current || now >= *deadline);
        if self.start_deadline.is_some() {
            return Ok(());
        }
        let writes = create_step_writes(&*context.storage.open_view()?, state, &end)?;
        if !writes.is_empty() {
            return context.storage.commit(writes);
        }
        if context.storage.free_audit_space()? {
            tracing::info!(self.sequence, "deleted the pruned part of the audit log");
            self.next_step_at = None;
        }
        Ok(())
    }

    /// Looks for pruned records again, because a download may have stored some.
    pub(super) fn handle_download_end(&mut self) {
        self.sequence = 0;
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.next_step_at
    }
}

fn create_step_writes(
    view: &dyn View,
    state: &mut State,
    end: &ArchiveEnd,
) -> Result<Vec<Write>, StorageError> {
    // A stored block refers to its audit entries, so it goes first.
    let first_height = state.first_block_height.0;
    if first_height <= end.block.height.0 {
        let last_height = Height(end.block.height.0.min(first_height + STEP_RECORD_COUNT - 1));
        state.first_block_height = last_height.next();
        let deletions = (first_height..=last_height.0).map(Height);
        let last_block = read_empty_block(view, last_height)?;
        let last_write = last_block.map(|block| LAST_PRUNED_BLOCK.create_write(&block));
        let writes = deletions.map(create_block_deletion).chain(last_write);
        return Ok(writes.collect());
    }
    let mut writes = create_pruning_writes(view, end.head.sequence)?;
    writes.extend(create_segment_deletions(view, end.head.sequence)?);
    if let Some(first_key) = view.find_first_key(Table::Audit)? {
        let sequences = decode_log_key(&first_key)..=end.head.sequence;
        let keys = sequences
            .map(encode_log_key)
            .take(STEP_RECORD_COUNT as usize);
        writes.extend(keys.map(|key| Write::Delete(Table::Audit, key.into())));
    }
    Ok(writes)
}
