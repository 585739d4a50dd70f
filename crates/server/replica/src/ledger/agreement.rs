//! Runs consensus on the mempool's entries, and paces the blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_consensus::Message;
use qlease_core::{MonotonicTime, ReplicaId};

use super::context::Context;
use super::evidence::Violation;
use super::mempool::Mempool;
use super::peers::Peers;
use super::phase::Log;
use super::proposal::PayloadSource;
use crate::ReplicaError;

/// The shortest time from one commit to the next proposal. On a fast network a burst would
/// otherwise get a block, and a site header for every robot to download, for each decision or two.
/// A single decision is not delayed. See `journal/replica-threads.md`.
const BLOCK_INTERVAL_MIN: Duration = Duration::from_millis(25);

/// The interval for each site that a block changed. Each costs a signature and 2.7 kB per gateway,
/// so a burst across hundreds of sites gets fewer and larger blocks. See `journal/scale.md`.
const BLOCK_INTERVAL_PER_SITE: Duration = Duration::from_millis(1);

/// The longest interval. At 200 ms, a burst of 1,200 decisions a second nearly filled every block.
const BLOCK_INTERVAL_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Agreement {
    /// When this replica last began to vote against proposals that omit each replica's entries.
    objection_times: BTreeMap<ReplicaId, MonotonicTime>,
    next_block_at: Option<MonotonicTime>,
}

impl Agreement {
    /// Runs consensus once, and returns the messages to broadcast. A decided block is committed by
    /// the next step, so that this replica's own votes leave before that `fsync`.
    pub(super) fn advance_consensus(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        mempool: &Mempool,
        peers: &Peers,
        now: MonotonicTime,
    ) -> Result<Vec<Message>, ReplicaError> {
        self.next_block_at.take_if(|time| *time <= now);
        let mut source = PayloadSource {
            now,
            height: log.state.tip.next_height(),
            is_paced: self.next_block_at.is_some(),
            mempool,
            nonces: peers.list_pending_nonces(),
            objection_times: &mut self.objection_times,
            registry: &log.state.registry,
            storage: &*context.storage,
            failure: None,
        };
        let mut output = log.voter.consensus.advance(now, &mut source)?;
        source.failure.map_or(Ok(()), Err)?;
        log.voter
            .persist_entries(&mut output, &mut *context.storage)?;
        log.decided = output.committed;
        for evidence in output.evidence {
            let statement = evidence.first.statement;
            let detail = format!(
                "two {:?} messages at height {}, round {}",
                statement.claim.step(),
                statement.height,
                statement.round
            );
            context.evidence.record_violation(
                evidence.get_signer(),
                Violation::Equivocation,
                detail,
            );
        }
        for (sender, error) in output.rejections {
            context
                .evidence
                .record_violation(sender, Violation::InvalidMessage, error);
        }
        Ok(output.messages)
    }

    /// Delays the next proposal after a commit that changed `changed_site_count` sites.
    pub(super) fn delay_next_block(&mut self, now: MonotonicTime, changed_site_count: usize) {
        self.next_block_at = Some(now + compute_block_interval(changed_site_count));
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.next_block_at
    }
}

fn compute_block_interval(changed_site_count: usize) -> Duration {
    (BLOCK_INTERVAL_PER_SITE * changed_site_count as u32)
        .clamp(BLOCK_INTERVAL_MIN, BLOCK_INTERVAL_MAX)
}
