//! Runs consensus on the mempool's entries, and paces the blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_consensus::Message;
use qlease_core::{MonotonicTime, ReplicaId};

use super::context::Context;
use super::evidence::Violation;
use super::mempool::Mempool;
use super::pacing::BlockPacer;
use super::peers::{HEARTBEAT_TIMEOUT, Peers};
use super::phase::Log;
use super::proposal::PayloadSource;
use crate::ReplicaError;
use crate::message::PAYLOAD_DECISION_COUNT_MAX;

/// What a slow replica needs to commit a decision and to admit the next.
const DECISION_DURATION_MAX: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct Agreement {
    /// When this replica last began to vote against proposals that omit each replica's entries.
    objection_times: BTreeMap<ReplicaId, MonotonicTime>,
    pacer: BlockPacer,
    peers_ready_at: MonotonicTime,
    /// The time of the last call of [`Self::advance_consensus`].
    advanced_at: MonotonicTime,
    /// The end of the last pause of this process.
    resumed_at: MonotonicTime,
    /// The length of that pause, or zero if it was the start of the process.
    pause_duration: Duration,
}

impl Agreement {
    /// Runs consensus once, and returns the messages with their recipients. A decided block is committed by
    /// the next step, so that this replica's own votes leave before that `fsync`.
    pub(super) fn advance_consensus(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        mempool: &Mempool,
        peers: &Peers,
        now: MonotonicTime,
    ) -> Result<Vec<(Vec<ReplicaId>, Message)>, ReplicaError> {
        // The proposer may have been paused too, so a pause does not count against it.
        let previous_time = std::mem::replace(&mut self.advanced_at, now);
        if now >= previous_time + HEARTBEAT_TIMEOUT {
            if previous_time > MonotonicTime::ZERO {
                self.pause_duration = now.saturating_duration_since(previous_time);
            }
            self.resumed_at = now;
            log.voter.consensus.restart_timers();
        }
        self.pacer.record_time(now);
        if now < self.pacer.get_vote_time() {
            return Ok(Vec::new());
        }
        let mut source = PayloadSource {
            now,
            cluster_time: context.cluster_clock.get_time(now),
            resumed_at: self.resumed_at,
            pause_duration: self.pause_duration,
            height: log.state.tip.next_height(),
            is_paced: now < self.pacer.get_proposal_time(),
            is_delayed: now >= self.pacer.get_proposal_time() + context.options.timeouts.propose,
            peers_ready_at: self.peers_ready_at,
            mempool,
            peers,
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
        let broadcasts = output
            .messages
            .into_iter()
            .map(|message| (context.list_peer_ids().collect(), message));
        let directed = output
            .directed_messages
            .into_iter()
            .map(|(peer, message)| (vec![peer], message));
        Ok(directed.chain(broadcasts).collect())
    }

    /// Delays the next proposal after a commit that changed `changed_site_count` sites.
    pub(super) fn delay_next_block(
        &mut self,
        now: MonotonicTime,
        changed_site_count: usize,
        decision_count: usize,
    ) {
        self.peers_ready_at =
            now + DECISION_DURATION_MAX * decision_count.min(PAYLOAD_DECISION_COUNT_MAX) as u32;
        self.pacer.record_commit(now, changed_site_count > 0);
    }

    pub(super) fn poll_timeout(&self, log: &Log) -> Option<MonotonicTime> {
        let keep_pending = |time| (time > self.advanced_at).then_some(time);
        let timeouts = [
            keep_pending(self.pacer.get_proposal_time()),
            log.voter.poll_timeout(),
        ];
        keep_pending(self.pacer.get_vote_time()).or(timeouts.into_iter().flatten().min())
    }
}
