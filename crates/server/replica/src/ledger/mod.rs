//! The half of a replica that orders, applies and stores decisions.
//!
//! [`Ledger`] routes inputs to one part per mechanism, and orders the steps that span several parts.
//! Each part owns its state and borrows the [`Context`] for storage and output. Storage calls block,
//! so the runtime gives the ledger a thread to itself.
//!
//! Call [`Ledger::advance`] after a batch of inputs and at [`Ledger::poll_timeout`]. After each call,
//! drain [`Ledger::poll_event`] and [`Ledger::poll_transmit`]. After an error, drain nothing.

mod activation;
mod activity;
mod agreement;
mod backoff;
mod block_space;
mod block_sync;
mod clients;
mod commit;
mod context;
mod deadlines;
mod decision_transfer;
mod epochs;
mod evidence;
mod gateways;
mod heartbeat;
mod key_maintenance;
mod mempool;
mod pacing;
mod peers;
mod phase;
mod proposal;
mod proposal_transfer;
mod reconfiguration;
mod records;
mod recovery;
mod sessions;
mod snapshot;
mod startup;
mod state;
mod status;
mod voter;

use std::collections::BTreeSet;
use std::sync::Arc;

use qlease_consensus::CommittedBlock;
use qlease_core::{Digest, Epoch, MonotonicTime, ReplicaId, TrustBundle};
use qlease_registry::{DecisionRecord, ReplicaStatus, Request, Response};

use self::activation::Activation;
use self::activity::{Activity, Inactivity};
use self::agreement::Agreement;
use self::block_sync::BlockSync;
use self::clients::{Clients, RequestOutcome, RequestScope};
use self::context::Context;
use self::decision_transfer::DecisionFetcher;
use self::evidence::Violation;
use self::gateways::Gateways;
use self::heartbeat::HeartbeatTimer;
use self::mempool::Mempool;
use self::peers::Peers;
use self::phase::{Log, Phase};
use self::proposal_transfer::ProposalTransfer;
use self::reconfiguration::{CertifiedChange, Reconfiguration};
use self::recovery::{Recovery, Stage};
use self::sessions::SessionChange;
use self::snapshot::{SnapshotInstaller, SnapshotServer};
pub use self::state::initialize_storage;
use self::voter::Voter;
use crate::event::{Deadlines, LedgerEvent, REVOCATION_DEADLINE, Requester};
use crate::input::LedgerInput;
use crate::keys::KeyStore;
use crate::link::Transmit;
use crate::message::{
    Heartbeat, Nonce, PeerMessage, SnapshotChunk, SnapshotManifest, SnapshotScope,
};
use crate::metrics::Metrics;
use crate::storage::{Storage, VoteRecords};
use crate::{ReplicaError, ReplicaOptions};

pub(crate) struct Ledger {
    context: Context,
    phase: Phase,
    recovery: Recovery,
    reconfiguration: Reconfiguration,
    activity: Activity,
    peers: Peers,
    mempool: Mempool,
    agreement: Agreement,
    activation: Activation,
    proposal_transfer: ProposalTransfer,
    decision_fetcher: DecisionFetcher,
    block_sync: BlockSync,
    snapshot_server: SnapshotServer,
    snapshot_installer: SnapshotInstaller,
    clients: Clients,
    gateways: Gateways,
    heartbeat_timer: HeartbeatTimer,
    has_immediate_work: bool,
}

impl Ledger {
    pub(crate) fn open(
        options: ReplicaOptions,
        storage: Box<dyn Storage>,
        key_store: Box<dyn KeyStore>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, ReplicaError> {
        options.check_identity()?;
        let mut context = Context::load(options, storage, metrics)?;
        let session = Nonce::generate(&mut context.rng);
        let mut ledger = Self {
            recovery: Recovery::new(
                &context.options,
                session,
                Stage::from_disk_status(&context.disk),
            ),
            reconfiguration: Reconfiguration::load(&mut context, key_store)?,
            context,
            phase: Phase::AwaitingSnapshot,
            activity: Activity::default(),
            peers: Peers::default(),
            mempool: Mempool::default(),
            agreement: Agreement::default(),
            activation: Activation::default(),
            proposal_transfer: ProposalTransfer::default(),
            decision_fetcher: DecisionFetcher::default(),
            block_sync: BlockSync::default(),
            snapshot_server: SnapshotServer::default(),
            snapshot_installer: SnapshotInstaller::default(),
            clients: Clients::default(),
            gateways: Gateways::default(),
            heartbeat_timer: HeartbeatTimer::default(),
            has_immediate_work: false,
        };
        if ledger.context.disk.has_state {
            ledger.load_log()?;
        } else {
            ledger.reconfiguration.update_key_store(&ledger.context);
            tracing::warn!(
                "the data directory holds no state; waiting for a snapshot from the other replicas"
            );
        }
        Ok(ledger)
    }

    pub(crate) fn handle_input(
        &mut self,
        now: MonotonicTime,
        input: LedgerInput,
    ) -> Result<(), ReplicaError> {
        match input {
            LedgerInput::PeerConnected(peer) => {
                self.reset_backoff(peer);
                self.send_heartbeat(now, [peer]);
            }
            LedgerInput::Peer(peer, message) => self.handle_peer_message(now, peer, message)?,
            LedgerInput::MalformedFrame(peer, error) => {
                self.context
                    .evidence
                    .record_violation(peer, Violation::InvalidMessage, error)
            }
            LedgerInput::Client(client, request) => {
                self.handle_client_request(
                    now,
                    Requester {
                        client,
                        request_id: request.id,
                    },
                    request.request,
                )?;
            }
            LedgerInput::Subscribe(link, site) => self.gateways.add_subscription(link, site),
            LedgerInput::Unsubscribe(link) => self.gateways.remove_subscription(link),
            LedgerInput::GetSiteSnapshot(link) => {
                self.gateways
                    .send_site_snapshot(&mut self.context, &self.phase, link)
            }
        }
        Ok(())
    }

    /// Does one step of the work that is due. A step has at most one consensus or block `fsync`.
    pub(crate) fn advance(&mut self, now: MonotonicTime) -> Result<(), ReplicaError> {
        self.has_immediate_work = false;
        if self.phase.has_log() {
            self.recovery.handle_durable_height(self.phase.get_height());
        }
        self.activity.update_activity(
            &mut self.context,
            &mut self.phase,
            &self.recovery,
            &self.reconfiguration,
        );
        match self.phase.get_log_mut().and_then(|log| log.decided.take()) {
            Some(block) => self.commit_blocks(now, vec![block], None)?,
            None => self.advance_consensus(now)?,
        }
        if let Some(Log { state, .. }) = self.phase.get_log() {
            self.block_sync
                .request_blocks(&mut self.context, &self.peers, now, state.tip.height);
            self.snapshot_server
                .open_due_snapshots(now, state, &*self.context.storage)?;
            self.snapshot_server.hash_next_chunks(
                now,
                &*self.context.storage,
                &mut self.context.outbox,
            )?;
        }
        self.update_download(now);
        if self.activity.is_active()
            && let Some(registry) = self.phase.get_registry()
        {
            self.activation.advance_activation(
                &mut self.context,
                registry,
                &mut self.mempool,
                &self.peers,
                now,
            );
        }
        if self.heartbeat_timer.poll_heartbeat(now) {
            if self.reconfiguration.get_keys().has_update_failed() {
                self.reconfiguration.update_key_store(&self.context);
            }
            self.broadcast_heartbeat(now);
            self.publish_deadlines(now);
            if self.activity.is_active()
                && let Some(registry) = self.phase.get_registry()
            {
                self.reconfiguration.register_next_key(
                    &mut self.context,
                    registry,
                    &mut self.mempool,
                    now,
                );
            }
        }
        status::update_metrics(
            &self.context,
            &self.phase,
            &self.peers,
            &self.mempool,
            self.activity.is_active(),
            now,
        );
        Ok(())
    }

    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        let Some(log) = self.phase.get_log() else {
            return self.heartbeat_timer.poll_timeout();
        };
        if self.has_immediate_work || log.decided.is_some() {
            return MonotonicTime::ZERO;
        }
        let timeouts = [
            self.agreement.poll_timeout(log),
            self.block_sync.poll_timeout(),
            self.snapshot_server.poll_timeout(),
        ];
        timeouts
            .into_iter()
            .flatten()
            .fold(self.heartbeat_timer.poll_timeout(), Ord::min)
    }

    pub(crate) fn poll_event(&mut self) -> Option<LedgerEvent> {
        self.context.events.pop_front()
    }

    pub(crate) fn poll_transmit(&mut self) -> Option<Transmit> {
        self.context.outbox.pop_transmit()
    }

    /// Returns the bundle by which the transport authenticates peers.
    pub(crate) fn get_certified_bundle(&self) -> &Arc<TrustBundle> {
        self.reconfiguration.get_epochs().get_certified_bundle()
    }

    /// Returns a value that increases when the operators change, or `None` without state.
    pub(crate) fn get_configuration_version(&self) -> Option<u64> {
        Some(self.phase.get_registry()?.get_configuration().version)
    }

    /// Returns the fingerprints of the operators' keys.
    pub(crate) fn list_operator_keys(&self) -> BTreeSet<Digest> {
        self.phase.list_operator_keys()
    }

    pub(crate) fn create_status(&self, now: MonotonicTime) -> ReplicaStatus {
        status::create_status(
            &self.context,
            &self.phase,
            &self.peers,
            &self.mempool,
            self.recovery.get_stage(),
            self.find_inactivity(),
            now,
        )
    }

    fn handle_client_request(
        &mut self,
        now: MonotonicTime,
        requester: Requester,
        request: Request,
    ) -> Result<(), ReplicaError> {
        let mut scope = RequestScope {
            context: &mut self.context,
            mempool: &mut self.mempool,
            phase: &self.phase,
            peers: &self.peers,
            epochs: self.reconfiguration.get_epochs(),
            gateways: &self.gateways,
        };
        match self
            .clients
            .handle_request(&mut scope, now, requester, request)?
        {
            RequestOutcome::Handled => {}
            RequestOutcome::Respond(response) => self.send_response_if_active(requester, *response),
            RequestOutcome::ReportStatus => {
                let event =
                    LedgerEvent::StatusRequested(requester, Box::new(self.create_status(now)));
                self.context.events.push_back(event);
            }
        }
        Ok(())
    }

    /// Sends a response that depends on the current state, unless that state may be stale (R6).
    fn send_response_if_active(&mut self, requester: Requester, response: Response) {
        let response = self
            .find_inactivity()
            .map_or(response, |reason| Response::Unavailable(reason.to_string()));
        self.context
            .outbox
            .push_transmit(requester.create_response(response));
    }

    fn handle_peer_message(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        message: PeerMessage,
    ) -> Result<(), ReplicaError> {
        match message {
            PeerMessage::Consensus(message) => {
                if let Some(log) = self.phase.get_log_mut() {
                    log.voter.consensus.handle_message(peer, message);
                }
            }
            PeerMessage::CompactProposal(compact) => proposal_transfer::handle_compact_proposal(
                &mut self.context,
                &mut self.phase,
                &self.mempool,
                peer,
                &compact,
            ),
            PeerMessage::GetProposal {
                block_digest,
                known,
            } => self
                .proposal_transfer
                .send_proposal(&mut self.context, peer, block_digest, known),
            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(now, peer, heartbeat)?,
            PeerMessage::GetDecisions(digests) => decision_transfer::send_decisions(
                &mut self.context,
                &self.mempool,
                self.phase.get_height().next(),
                peer,
                &digests,
            ),
            PeerMessage::Decisions(decisions) => decision_transfer::add_forwarded_decisions(
                &self.context,
                &self.phase,
                &mut self.mempool,
                &self.peers,
                now,
                decisions,
            )?,
            PeerMessage::GetBlocks { first_height } => {
                block_sync::send_blocks(&mut self.context, peer, first_height)?
            }
            PeerMessage::Blocks(blocks) => {
                let previous_height = self.phase.get_height();
                self.commit_blocks(now, blocks, Some(peer))?;
                if self.phase.get_height() > previous_height {
                    self.block_sync.handle_new_blocks(peer);
                }
            }
            PeerMessage::Manifest(manifest) => self.handle_manifest(now, peer, manifest)?,
            PeerMessage::GetChunk { index } => self.snapshot_server.send_chunk(
                peer,
                index,
                &*self.context.storage,
                &mut self.context.outbox,
            )?,
            PeerMessage::Chunk(chunk) => self.handle_chunk(now, chunk)?,
            PeerMessage::KeyRegistration(registration) => {
                if let Some(log) = self.phase.get_log() {
                    self.mempool
                        .add_key_registration(now, &log.state.registry, registration);
                }
            }
            PeerMessage::Closing(epoch, closing) => {
                let certified =
                    self.reconfiguration
                        .handle_closing(&mut self.context, peer, epoch, closing);
                self.adopt_change(certified)?;
            }
            PeerMessage::EpochChange(change) => {
                let certified =
                    self.reconfiguration
                        .handle_epoch_change(&mut self.context, peer, change);
                self.adopt_change(certified)?;
            }
            PeerMessage::ActivationApproval(approval) => {
                self.activation.add_approval(peer, approval)
            }
            // Routed to the attester.
            PeerMessage::ClockProbe { .. } | PeerMessage::ClockReply { .. } => {}
        }
        Ok(())
    }

    fn broadcast_heartbeat(&mut self, now: MonotonicTime) {
        self.send_heartbeat(now, self.context.list_peer_ids());
    }

    fn send_heartbeat(
        &mut self,
        now: MonotonicTime,
        recipients: impl IntoIterator<Item = ReplicaId>,
    ) {
        let heartbeat = heartbeat::create_heartbeat(
            &self.context,
            &self.phase,
            &self.recovery,
            self.reconfiguration.get_epochs(),
            &self.mempool,
            now,
        );
        heartbeat::send_heartbeat(
            &mut self.context,
            &self.peers,
            &self.snapshot_installer,
            heartbeat,
            recipients,
        );
    }

    fn handle_heartbeat(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        mut heartbeat: Heartbeat,
    ) -> Result<(), ReplicaError> {
        if let (Some((_, mark)), Some(log)) = (&heartbeat.echo, self.phase.get_log())
            && self
                .recovery
                .detect_rollback(mark, log.voter.get_progress())
        {
            self.start_rejoining(&format!(
                "replica {peer} proves that this replica was at height {} before",
                mark.progress.height
            ))?;
        }
        self.recovery.handle_heartbeat(peer, &heartbeat);
        let peer_position = (heartbeat.open_epoch, heartbeat.height);
        let request = heartbeat
            .snapshot_request
            .filter(|request| match request.scope {
                SnapshotScope::State => self.context.disk.has_state,
                SnapshotScope::Audit => self.context.disk.has_audit_log,
            });
        self.snapshot_server
            .handle_request(now, peer, request, &mut self.context.outbox);
        let mut announced = std::mem::take(&mut heartbeat.pending);
        self.update_peer(now, peer, heartbeat);
        self.reconfiguration.repeat_epoch_proofs(
            &mut self.context,
            now,
            self.phase.get_height(),
            peer,
            peer_position,
        );
        if !self.activity.is_active() {
            announced.clear();
        }
        self.decision_fetcher.request_unknown_decisions(
            &mut self.context,
            &self.mempool,
            now,
            peer,
            announced,
        )
    }

    fn update_peer(&mut self, now: MonotonicTime, peer: ReplicaId, heartbeat: Heartbeat) {
        let was_connected = self.peers.iter_connected(now).any(|(id, _)| id == peer);
        let change = self.peers.handle_heartbeat(now, peer, heartbeat);
        if !was_connected || change == SessionChange::Started {
            self.reset_backoff(peer);
        }
        if change == SessionChange::Duplicated {
            self.context.evidence.record_violation(
                peer,
                Violation::DuplicateProcess,
                "heartbeats alternate between two sessions",
            );
        }
        if change != SessionChange::Unchanged {
            self.send_heartbeat(now, [peer]);
        }
    }

    /// Repeats messages at the shortest interval again, because `peer` may have lost them.
    fn reset_backoff(&mut self, peer: ReplicaId) {
        self.decision_fetcher.reset_backoff(peer);
        self.reconfiguration.reset_backoff(peer);
        if let Some(log) = self.phase.get_log_mut() {
            log.voter.consensus.handle_reconnection();
        }
    }

    /// Applies those of `blocks` that extend the log. Blocks from a `sender` are verified first;
    /// without one they come from this replica's consensus instance.
    fn commit_blocks(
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
            for peer in self.context.list_peer_ids() {
                self.reconfiguration
                    .send_epoch_proofs(&mut self.context, peer, batch.first_epoch);
            }
        }
        self.agreement.delay_next_block(now, batch.versions.len());
        self.context.events.push_back(LedgerEvent::Stored {
            height: batch.height,
            decision_count: batch.decisions.len(),
        });
        self.context.publish_commit(batch.height, batch.versions);
        self.start_next_height(now, batch.decisions)?;
        Ok(true)
    }

    fn advance_consensus(&mut self, now: MonotonicTime) -> Result<(), ReplicaError> {
        let Some(log) = self.phase.get_log_mut() else {
            return Ok(());
        };
        let messages = self.agreement.advance_consensus(
            &mut self.context,
            log,
            &self.mempool,
            &self.peers,
            now,
        )?;
        if !messages.is_empty() {
            // R6: a peer that has a vote also has the progress mark that covers it.
            self.broadcast_heartbeat(now);
        }
        for message in messages {
            self.proposal_transfer.broadcast_consensus_message(
                &mut self.context,
                &self.mempool,
                now,
                message,
            );
        }
        Ok(())
    }

    fn update_download(&mut self, now: MonotonicTime) {
        let fault_count = self.context.options.trust_bundle.get_fault_count_max();
        let is_pruned = self
            .block_sync
            .needs_snapshot(now, &self.peers, fault_count);
        if self
            .snapshot_installer
            .update_scope(&mut self.context, &self.phase, is_pruned, now)
        {
            self.heartbeat_timer.request_heartbeat();
        }
        let is_epoch_confirmed = self.is_epoch_confirmed(now);
        self.snapshot_installer
            .advance_download(&mut self.context, now, is_epoch_confirmed);
    }

    fn handle_manifest(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        manifest: SnapshotManifest,
    ) -> Result<(), ReplicaError> {
        // The peer repeats its manifest at each heartbeat until it is recorded.
        if self.is_epoch_confirmed(now)
            && self
                .snapshot_installer
                .handle_manifest(&self.context, now, peer, manifest)
                == Some(SnapshotScope::State)
        {
            self.suspend_signing();
            self.snapshot_server = SnapshotServer::default();
            // The snapshot may already contain pending decisions. Clients and peers repeat the others.
            self.mempool = Mempool::default();
            snapshot::clear_state(&mut self.context, &mut self.phase)?;
        }
        Ok(())
    }

    fn handle_chunk(
        &mut self,
        now: MonotonicTime,
        chunk: SnapshotChunk,
    ) -> Result<(), ReplicaError> {
        let Some(scope) = self
            .snapshot_installer
            .handle_chunk(&mut self.context, now, chunk)?
        else {
            return Ok(());
        };
        if scope == SnapshotScope::State {
            // The snapshot may have skipped the block with the session's nonce.
            self.recovery.restart_session(
                Nonce::generate(&mut self.context.rng),
                Stage::from_disk_status(&self.context.disk),
            );
            self.load_log()?;
        }
        self.heartbeat_timer.request_heartbeat();
        Ok(())
    }

    fn is_epoch_confirmed(&self, now: MonotonicTime) -> bool {
        self.recovery
            .is_epoch_confirmed(&self.peers, self.get_certified_bundle(), now)
    }

    fn enter_log_epoch(&mut self, log_epoch: Epoch) -> Result<(), ReplicaError> {
        self.suspend_signing();
        let certified = self
            .reconfiguration
            .enter_log_epoch(&mut self.context, log_epoch)?;
        self.adopt_change(certified)
    }

    fn adopt_change(&mut self, certified: Option<CertifiedChange>) -> Result<(), ReplicaError> {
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
        Ok(())
    }

    fn find_inactivity(&self) -> Option<Inactivity> {
        activity::find_inactivity(
            &self.context,
            &self.phase,
            &self.recovery,
            &self.reconfiguration,
        )
    }

    fn suspend_signing(&mut self) {
        self.activity
            .suspend_signing(&mut self.context, &mut self.phase);
    }

    fn start_next_height(
        &mut self,
        now: MonotonicTime,
        applied: Vec<DecisionRecord>,
    ) -> Result<(), ReplicaError> {
        self.context.metrics.decisions.inc_by(applied.len() as u64);
        for record in applied.into_iter().map(Arc::new) {
            for requester in self.mempool.remove_decision(&record.digest) {
                clients::report_decision(&mut self.context, requester, record.clone());
            }
        }
        let Some(log) = self.phase.get_log_mut() else {
            return Ok(());
        };
        self.snapshot_server
            .open_due_snapshots(now, &log.state, &*self.context.storage)?;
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

    /// Loads the stored state, at start and after a snapshot.
    fn load_log(&mut self) -> Result<(), ReplicaError> {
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
        self.context.events.push_back(LedgerEvent::GatewayKeys(
            state.registry.gateway_keys().clone(),
        ));
        self.context
            .publish_commit(state.tip.height, state.list_current_versions());
        self.phase = Phase::Replicating(Box::new(Log {
            state,
            voter,
            decided: None,
        }));
        self.enter_log_epoch(epoch)
    }

    /// R6: durably records that earlier votes are unknown, and asks for a block with a new nonce.
    fn start_rejoining(&mut self, cause: &str) -> Result<(), ReplicaError> {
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

    /// R8: a new deadline is [`REVOCATION_DEADLINE`] away, so the heartbeat interval is often enough.
    fn publish_deadlines(&mut self, now: MonotonicTime) {
        let Some(log) = self.phase.get_log() else {
            return;
        };
        let by_site = self
            .mempool
            .deadlines
            .compute_site_deadlines(&log.state.registry);
        self.context
            .events
            .push_back(LedgerEvent::Deadlines(Deadlines {
                all_sites: now + REVOCATION_DEADLINE,
                by_site,
            }));
    }
}
