//! Takes blocks from consensus and from peers to durable storage.

use qlease_consensus::CommittedBlock;
use qlease_core::{Epoch, Height, ReplicaId};
use qlease_registry::DecisionRecord;

use super::context::Context;
use super::evidence::Violation;
use super::gateways::publish_access;
use super::mempool::Mempool;
use super::records::DISK_STATUS;
use super::recovery::Recovery;
use super::state::{Batch, State};
use crate::ReplicaError;
use crate::event::CommittedVersion;
use crate::message::{Nonce, Payload};

/// The effects of blocks that are durable.
pub(super) struct StoredBatch {
    pub(super) height: Height,
    /// The round of the last block's certificate.
    pub(super) commit_round: u32,
    /// The log's epoch before the blocks.
    pub(super) first_epoch: Epoch,
    pub(super) epoch: Epoch,
    pub(super) versions: Vec<CommittedVersion>,
    pub(super) decisions: Vec<DecisionRecord>,
}

/// Commits blocks in one transaction, up to one that changes the epoch or for whose nonces
/// `handle_nonces` returns true. Returns `None` if it committed none.
pub(super) fn store_batch(
    context: &mut Context,
    state: &mut State,
    mempool: &mut Mempool,
    recovery: &mut Recovery,

    blocks: &mut impl Iterator<Item = CommittedBlock>,
    sender: Option<ReplicaId>,
    mut handle_nonces: impl FnMut(&[Nonce]) -> bool,
) -> Result<Option<StoredBatch>, ReplicaError> {
    let (first_tip, first_epoch) = (state.tip, state.registry.get_trust_bundle().epoch);
    let mut batch = Batch::new(context.storage.open_view()?);
    let mut commit_round = 0;
    for committed in blocks {
        if let Some(sender) = sender
            && let Err(error) = committed.verify(&state.tip, &state.validators)
        {
            context
                .evidence
                .record_violation(sender, Violation::InvalidBlock, error);
            break;
        }
        let (first_record_index, first_header_index) =
            (batch.decisions.len(), batch.versions.len());
        let Payload {
            decisions, nonces, ..
        } = state.execute_block(&committed, mempool, &mut batch, context)?;
        commit_round = committed.certificate.round;
        mempool.record_block(
            &state.registry,
            decisions,
            &batch.decisions[first_record_index..],
            &batch.versions[first_header_index..],
        );
        if recovery.handle_block_nonces(&nonces) {
            context.disk.has_votes = true;
            batch.writes.push(DISK_STATUS.create_write(&context.disk));
        }
        if handle_nonces(&nonces) || state.registry.get_trust_bundle().epoch != first_epoch {
            break;
        }
    }
    if state.tip == first_tip {
        return Ok(None);
    }
    state.prune_blocks(context.options.retained_block_count, &mut batch);
    let (height, epoch) = (state.tip.height, state.registry.get_trust_bundle().epoch);
    // An open view would make the commit copy the write buffer.
    drop(batch.registry_records);
    context.commit_blocks(height, batch.writes)?;

    // R1, R2: only now that the blocks are durable does anybody learn of their effects.
    publish_access(context, &state.registry);
    Ok(Some(StoredBatch {
        height,
        commit_round,
        first_epoch,
        epoch,
        versions: batch.versions,
        decisions: batch.decisions,
    }))
}
