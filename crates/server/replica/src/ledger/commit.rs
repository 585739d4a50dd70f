//! Takes blocks from consensus and from peers to durable storage, then tells the attester.

use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use qlease_consensus::CommittedBlock;
use qlease_core::{Height, MonotonicTime, ReplicaId};
use qlease_registry::{DecisionRecord, Response};

use super::Ledger;
use super::evidence::Violation;
use super::proposal::PayloadSource;
use super::records::DISK_STATUS;
use super::state::Batch;
use crate::ReplicaError;
use crate::event::{CommittedHeader, LedgerEvent};
use crate::message::Payload;

/// The shortest time from one commit to the next proposal. On a fast network a burst would
/// otherwise get a block, and a site header for every robot to download, for each decision or two.
/// A single decision is not delayed. See `journal/replica-threads.md`.
const BLOCK_INTERVAL_MIN: Duration = Duration::from_millis(25);

/// The interval for each site that a block changed. Each costs a signature and 2.7 kB per gateway,
/// so a burst across hundreds of sites gets fewer and larger blocks. See `journal/scale.md`.
const BLOCK_INTERVAL_PER_SITE: Duration = Duration::from_millis(1);

/// The longest interval. At 200 ms, a burst of 1,200 decisions a second nearly filled every block.
const BLOCK_INTERVAL_MAX: Duration = Duration::from_millis(100);

impl Ledger {
    /// Runs consensus once. A decided block is committed by the next step, so that this replica's
    /// own votes leave before that `fsync`.
    pub(super) fn advance_consensus(&mut self, now: MonotonicTime) -> Result<(), ReplicaError> {
        let Some(log) = &mut self.log else {
            return Ok(());
        };
        self.next_block_at.take_if(|time| *time <= now);
        let mut source = PayloadSource {
            now,
            height: log.state.tip.next_height(),
            is_paced: self.next_block_at.is_some(),
            mempool: &self.mempool,
            nonces: self.peers.list_pending_nonces(),
            objection_times: &mut self.objection_times,
            registry: &log.state.registry,
            storage: &*self.storage,
            failure: None,
        };
        let mut output = log.voter.consensus.advance(now, &mut source)?;
        source.failure.map_or(Ok(()), Err)?;
        log.voter.persist_entries(&mut output, &mut *self.storage)?;
        log.decided = output.committed;
        if !output.messages.is_empty() {
            // R6: a peer that has a vote also has the progress mark that covers it.
            self.broadcast_heartbeat(now);
        }
        for message in output.messages {
            self.broadcast_consensus_message(now, message);
        }
        for evidence in output.evidence {
            let statement = evidence.first.statement;
            let detail = format!(
                "two {:?} messages at height {}, round {}",
                statement.claim.step(),
                statement.height,
                statement.round
            );
            self.evidence
                .record_violation(evidence.get_signer(), Violation::Equivocation, detail);
        }
        for (sender, error) in output.rejections {
            self.evidence
                .record_violation(sender, Violation::InvalidMessage, error);
        }
        Ok(())
    }

    /// Applies those of `blocks` that extend the log. Blocks from a `sender` are verified first;
    /// without one they come from this replica's consensus instance.
    pub(super) fn commit_blocks(
        &mut self,
        now: MonotonicTime,
        blocks: Vec<CommittedBlock>,
        sender: Option<ReplicaId>,
    ) -> Result<(), ReplicaError> {
        let height = self.get_height();
        let mut blocks = blocks
            .into_iter()
            .skip_while(|committed| committed.block.height <= height)
            .peekable();
        while self.commit_batch(now, &mut blocks, sender)? {}
        Ok(())
    }

    /// Commits blocks in one transaction, up to one that changes the epoch or starts a snapshot.
    /// Returns whether it committed any.
    fn commit_batch(
        &mut self,
        now: MonotonicTime,
        blocks: &mut Peekable<impl Iterator<Item = CommittedBlock>>,
        sender: Option<ReplicaId>,
    ) -> Result<bool, ReplicaError> {
        let Some(log) = self.log.as_mut().filter(|_| blocks.peek().is_some()) else {
            return Ok(false);
        };
        let state = &mut log.state;
        let (first_tip, first_epoch) = (state.tip, state.registry.get_trust_bundle().epoch);
        let mut batch = Batch::new(self.storage.open_view()?);
        for committed in blocks {
            if let Some(sender) = sender
                && let Err(error) = committed.verify(&state.tip, &state.validators)
            {
                self.evidence
                    .record_violation(sender, Violation::InvalidBlock, error);
                break;
            }
            let (first_record_index, first_header_index) =
                (batch.decisions.len(), batch.versions.len());
            let Payload {
                decisions, nonces, ..
            } = state.execute_block(&committed, &mut batch)?;
            self.mempool.record_block(
                state.tip.height,
                decisions,
                &batch.decisions[first_record_index..],
                &batch.versions[first_header_index..],
            );
            self.peers.handle_block_nonces(now, &nonces);
            if self.recovery.handle_block_nonces(&nonces) {
                self.disk.has_votes = true;
                batch.writes.push(DISK_STATUS.create_write(&self.disk));
            }
            if self.snapshot_server.handle_block_nonces(&nonces)
                || state.registry.get_trust_bundle().epoch != first_epoch
            {
                break;
            }
        }
        if state.tip == first_tip {
            return Ok(false);
        }
        state.prune_blocks(self.options.retained_block_count, &mut batch);
        let (height, epoch) = (state.tip.height, state.registry.get_trust_bundle().epoch);
        batch.writes.extend(batch.registry_records.into_writes());
        self.storage.commit(batch.writes)?;

        // R1, R2: only now that the blocks are durable does anybody learn of their effects.
        self.events.push_back(LedgerEvent::GatewayKeys(
            state.registry.gateway_keys().clone(),
        ));
        if epoch != first_epoch {
            self.enter_log_epoch(epoch)?;
            self.list_peer_ids()
                .for_each(|peer| self.send_epoch_proofs(peer, first_epoch));
        }
        self.next_block_at = Some(now + compute_block_interval(batch.versions.len()));
        self.events.push_back(LedgerEvent::Stored {
            height,
            decision_count: batch.decisions.len(),
        });
        self.publish_commit(height, batch.versions);

        self.start_next_height(now, batch.decisions)?;
        Ok(true)
    }

    /// Passes the site `versions` up to the durable `height` to the attester.
    pub(super) fn publish_commit(&mut self, height: Height, versions: Vec<CommittedHeader>) {
        self.events
            .extend(versions.into_iter().map(LedgerEvent::SiteChanged));
        self.events.push_back(LedgerEvent::Committed { height });
    }

    fn start_next_height(
        &mut self,
        now: MonotonicTime,
        applied: Vec<DecisionRecord>,
    ) -> Result<(), ReplicaError> {
        self.metrics.decisions.inc_by(applied.len() as u64);
        for record in applied.into_iter().map(Arc::new) {
            for requester in self.mempool.remove_decision(&record.digest) {
                self.report_decision(requester, record.clone());
            }
        }
        let Some(log) = &mut self.log else {
            return Ok(());
        };
        self.snapshot_server
            .open_due_snapshots(now, &log.state, &*self.storage)?;
        log.voter.start_height(&log.state);
        log.decided = None;
        for (requester, rejection) in self.mempool.revalidate_entries(&log.state.registry) {
            self.send_response_if_active(requester, Response::Rejected(rejection));
        }
        self.publish_deadlines(now);
        self.broadcast_heartbeat(now);
        self.has_immediate_work = true;
        Ok(())
    }
}

fn compute_block_interval(changed_site_count: usize) -> Duration {
    (BLOCK_INTERVAL_PER_SITE * changed_site_count as u32)
        .clamp(BLOCK_INTERVAL_MIN, BLOCK_INTERVAL_MAX)
}
