//! The steps that move the log and all parts that depend on it: loading it, committing blocks,
//! changing epoch and rejoining.

use std::sync::Arc;

use qlease_consensus::CommittedBlock;
use qlease_core::{Epoch, MonotonicTime, ReplicaId};
use qlease_registry::DecisionRecord;

use super::gateways::publish_access;
use super::phase::{Log, Phase};
use super::reconfiguration::CertifiedChange;
use super::recovery::Stage;
use super::voter::Voter;
use super::{Ledger, clients, commit, startup};
use crate::ReplicaError;
use crate::event::LedgerEvent;
use crate::message::Nonce;
use crate::storage::VoteRecords;

impl Ledger {
    /// Applies those of `blocks` that extend the log. Blocks from a `sender` are verified first;
    /// without one the caller has verified their certificates.
    pub(super) fn commit_blocks(
        &mut self,
        now: MonotonicTime,
        blocks: Vec<CommittedBlock>,
        sender: Option<ReplicaId>,
    ) -> Result<(), ReplicaError> {
        let height = self.phase.get_height();
        let mut blocks = blocks
            .into_iter()
            .skip_while(|committed| committed.block.height <= height)
            .peekable();
        while blocks.peek().is_some() && self.commit_batch(now, &mut blocks, sender)? {}
        Ok(())
    }

    /// Stores one batch of `blocks` and publishes its effects. Returns whether it committed any.
    fn commit_batch(
        &mut self,
        now: MonotonicTime,
        blocks: &mut impl Iterator<Item = CommittedBlock>,
        sender: Option<ReplicaId>,
    ) -> Result<bool, ReplicaError> {
        let Some(log) = self.phase.get_log_mut() else {
            return Ok(false);
        };
        let stored = commit::store_batch(
            &mut self.context,
            &mut log.state,
            &mut self.mempool,
            &mut self.recovery,
            blocks,
            sender,
            |nonces| {
                self.peers.handle_block_nonces(now, nonces);
                self.snapshot_server.handle_block_nonces(nonces)
            },
        )?;
        let Some(batch) = stored else {
            return Ok(false);
        };
        if batch.epoch != batch.first_epoch {
            self.enter_log_epoch(batch.epoch)?;
            // A replica that is catching up must not send its peers their own history.
            for peer in self
                .context
                .list_peer_ids()
                .filter(|peer| self.peers.get_open_epoch(*peer) <= Some(batch.first_epoch))
            {
                self.reconfiguration
                    .send_epoch_proofs(&mut self.context, peer, batch.first_epoch);
            }
        }
        self.agreement
            .delay_next_block(now, batch.versions.len(), batch.decisions.len());
        self.context.events.push_back(LedgerEvent::Stored {
            height: batch.height,
            decision_count: batch.decisions.len(),
        });
        self.context.publish_commit(batch.height, batch.versions);
        self.start_next_height(now, batch.commit_round, batch.decisions)?;
        Ok(true)
    }

    fn enter_log_epoch(&mut self, log_epoch: Epoch) -> Result<(), ReplicaError> {
        self.suspend_signing();
        let certified = self
            .reconfiguration
            .enter_log_epoch(&mut self.context, log_epoch)?;
        self.adopt_change(certified)
    }

    pub(super) fn adopt_change(
        &mut self,
        certified: Option<CertifiedChange>,
    ) -> Result<(), ReplicaError> {
        let Some(change) = certified else {
            return Ok(());
        };
        self.suspend_signing();
        for replaced_id in self
            .reconfiguration
            .adopt_change(&mut self.context, change)?
        {
            // R6: nothing that a replaced key has sent counts towards recovery.
            self.peers.remove_peer(replaced_id);
            self.recovery.remove_reply(replaced_id);
            self.snapshot_installer.cancel_download();
        }
        let bundle = self.get_certified_bundle().clone();
        self.context.progress_record.set_members(&bundle);
        Ok(())
    }

    fn start_next_height(
        &mut self,
        now: MonotonicTime,
        commit_round: u32,
        applied: Vec<DecisionRecord>,
    ) -> Result<(), ReplicaError> {
        self.context.metrics.decisions.inc_by(applied.len() as u64);
        for record in applied.into_iter().map(Arc::new) {
            for requester in self.mempool.remove_decision(&record.digest, Some(now)) {
                clients::report_decision(&mut self.context, requester, record.clone());
            }
        }
        let Some(log) = self.phase.get_log_mut() else {
            return Ok(());
        };
        self.snapshot_server
            .open_due_snapshots(now, &log.state, &*self.context.storage)?;
        log.voter.start_height(&log.state, commit_round);
        (self.reconfiguration).announce_next_keys(&mut self.context, &log.state.registry);
        log.decided = None;
        let failures = self.mempool.revalidate_entries(now, &log.state.registry);
        for (requester, decision, rejection) in failures {
            self.refuse_request(now, requester, Some(decision), rejection);
        }
        self.publish_deadlines(now);
        self.broadcast_heartbeat(now);
        self.has_immediate_work = true;
        Ok(())
    }

    /// Loads the stored state, at start and after a snapshot.
    pub(super) fn load_log(&mut self) -> Result<(), ReplicaError> {
        let state = startup::load_state(&mut self.context)?;
        let mut votes = self.context.storage.read_vote_log()?;
        let height = state.tip.next_height();
        if let Some(cause) = startup::detect_vote_loss(&mut self.context, &votes, height)? {
            self.start_rejoining(cause)?;
        }
        if !self.context.disk.has_votes {
            votes = VoteRecords::default();
        }
        let epoch = state.registry.get_trust_bundle().epoch;
        let voter = Voter::new(&self.context.options, &state, &votes)?;
        publish_access(&mut self.context, &state.registry);
        self.context
            .publish_commit(state.tip.height, state.list_current_versions());
        (self.reconfiguration).announce_next_keys(&mut self.context, &state.registry);
        self.phase = Phase::Replicating(Box::new(Log {
            state,
            voter,
            decided: None,
        }));
        self.enter_log_epoch(epoch)
    }

    /// R6: durably records that earlier votes are unknown, and asks for a block with a new nonce.
    pub(super) fn start_rejoining(&mut self, cause: &str) -> Result<(), ReplicaError> {
        tracing::warn!(
            cause,
            "rejoining: the replica signs nothing until a block contains its recovery nonce"
        );
        self.suspend_signing();
        self.recovery
            .restart_session(Nonce::generate(&mut self.context.rng), Stage::Rejoining);
        self.context.disk.has_votes = false;
        self.heartbeat_timer.request_heartbeat();
        self.context.store_disk_status()
    }
}
