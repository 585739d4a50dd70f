//! A commit certificate as the checkpoint of a part. Data directories hold no receipts.
//!
//! The block's parent digest covers the log before it. The remaining entries must be exactly those
//! that executing the block adds.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_consensus::{CommittedBlock, Tip, ValidatorSet};
use qlease_core::{Digest, Epoch, Height, TrustBundle, WallTime};
use qlease_registry::{
    Command, KeyRegistration, LogEntry, LogHead, SignedDecision, compute_parent_digest,
};

use super::ArchiveError;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct FinalBlock {
    pub(super) committed: CommittedBlock,
    /// The epoch whose replicas committed the block.
    pub(super) epoch: Epoch,
    /// `None` at height 1, whose parent digest is the genesis hash.
    pub(super) previous_block_digest: Option<Digest>,
}

/// Compares the end of a part with its block.
pub(super) struct BlockCheck {
    block: FinalBlock,
    remaining_decisions: VecDeque<SignedDecision>,
    is_parent_verified: bool,
    /// The block's time, from rules version 5 on.
    pub(super) clock_reading: Option<WallTime>,
}

/// Verifies that a quorum of the replicas in `bundle` committed the block.
pub(super) fn verify_certificate(
    committed: &CommittedBlock,
    bundle: &TrustBundle,
) -> Result<(), ArchiveError> {
    let block = &committed.block;
    let parent = Tip {
        height: Height(block.height.0.saturating_sub(1)),
        ..Tip::genesis(block.parent)
    };
    committed
        .verify(&parent, &ValidatorSet::new(bundle))
        .map_err(ArchiveError::Certificate)
}

/// Lists a block's decisions in the order in which replicas execute them.
pub(super) fn list_decisions(committed: &CommittedBlock) -> Vec<SignedDecision> {
    // The decisions follow the payload's format version. Correct replicas vote only for one that decodes.
    let mut fields = committed.block.payload.get(1..).unwrap_or_default();
    let mut decisions = Vec::<SignedDecision>::deserialize(&mut fields).unwrap_or_default();
    decisions.sort_by_key(|signed| !signed.decision.command.activates_rules());
    decisions
}

/// The time follows the payload's format version, decisions, key registrations and nonces.
fn read_clock_reading(committed: &CommittedBlock) -> Option<WallTime> {
    type Fields = (
        u8,
        Vec<SignedDecision>,
        Vec<KeyRegistration>,
        Vec<[u8; 16]>,
        WallTime,
    );
    Some(
        borsh::from_slice::<Fields>(&committed.block.payload)
            .ok()?
            .4,
    )
}

impl BlockCheck {
    pub(super) fn new(block: FinalBlock) -> Self {
        Self {
            remaining_decisions: list_decisions(&block.committed).into(),
            clock_reading: read_clock_reading(&block.committed),
            block,
            is_parent_verified: false,
        }
    }

    /// Checks the `entry` after `head`, or that the log ends there if it is `None`. `is_applicable`
    /// says whether a replica would apply a decision at `head`.
    pub(super) fn check_successor(
        &mut self,
        head: LogHead,
        entry: Option<&LogEntry>,
        is_applicable: impl Fn(&SignedDecision, Epoch) -> bool,
    ) -> Result<(), ArchiveError> {
        let block = &self.block.committed.block;
        if !self.is_parent_verified {
            if entry.is_some_and(|entry| entry.record.height < block.height) {
                return Ok(());
            }
            let expected_parent = self
                .block
                .previous_block_digest
                .map_or(head.log_hash, |digest| {
                    compute_parent_digest(digest, head.log_hash)
                });
            self.is_parent_verified = block.parent == expected_parent;
        }
        let expected = std::iter::from_fn(|| self.remaining_decisions.pop_front())
            .find(|signed| is_applicable(signed, self.block.epoch));
        if entry.is_some_and(starts_epoch) {
            self.block.epoch = self.block.epoch.next();
        }
        let actual = entry.map(|entry| (&entry.signed, entry.record.height, entry.record.epoch));
        let get_reading = |entry: &LogEntry| entry.record.time.map(|time| time.clock_reading);
        if !self.is_parent_verified
            || entry.is_some_and(|entry| get_reading(entry) != self.clock_reading)
            || actual
                != expected
                    .as_ref()
                    .map(|signed| (signed, block.height, self.block.epoch))
        {
            return Err(ArchiveError::CheckpointMismatch);
        }
        Ok(())
    }
}

fn starts_epoch(entry: &LogEntry) -> bool {
    matches!(&entry.signed.decision.command, Command::Configure { change, .. } if change.changes_epoch())
        && entry
            .record
            .outcomes
            .iter()
            .any(|outcome| outcome.is_applied())
}
