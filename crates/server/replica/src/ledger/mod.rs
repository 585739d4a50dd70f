//! The half of a replica that orders, applies and stores decisions.
//!
//! [`Ledger`] routes inputs to one part per mechanism, and orders the steps that span several parts.
//! Each part owns its state and borrows the [`Context`] for storage and output. Storage calls block,
//! so the runtime gives the ledger a thread to itself.
//!
//! Call [`Ledger::advance`] after a batch of inputs and at [`Ledger::poll_timeout`]. Only after it,
//! drain [`Ledger::poll_event`] and [`Ledger::poll_transmit`]. After an error, drain nothing.

mod activation;
mod activity;
mod agreement;
mod audit_repair;
mod audit_status;
mod audit_verifier;
mod availability;
mod block_space;
mod block_store;
mod block_sync;
mod bulk;
mod catch_up;
mod clients;
mod commit;
mod context;
mod deadlines;
mod decision_transfer;
mod dispatch;
mod epoch_sync;
mod epochs;
mod evidence;
mod gateways;
mod heartbeat;
mod key_maintenance;
mod lag;
mod log_transitions;
mod mempool;
mod pacing;
mod peers;
mod phase;
mod progress_record;
mod proposal;
mod proposal_transfer;
mod pruner;
mod reconfiguration;
mod records;
mod recovery;
mod refusals;
mod repetition;
mod restored_storage;
mod results;
mod search_index;
mod sessions;
mod snapshot;
mod startup;
mod state;
mod state_export;
mod status;
mod stored_log;
mod transfer;
mod upload_wait;
mod voter;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qlease_core::{Digest, MonotonicTime, ReplicaId, TrustBundle};
use qlease_registry::{ReplicaStatus, Response, Role};

use self::activation::Activation;
use self::activity::{Activity, Inactivity};
use self::agreement::Agreement;
use self::availability::HoldingReporter;
pub use self::block_store::read_blocks;
use self::block_sync::BlockSync;
use self::bulk::BulkDistribution;
use self::clients::Clients;
use self::context::Context;
use self::decision_transfer::DecisionFetcher;
use self::epoch_sync::EpochSync;
use self::gateways::Gateways;
use self::heartbeat::HeartbeatTimer;
use self::lag::LagMonitor;
use self::mempool::Mempool;
use self::peers::Peers;
use self::phase::Phase;
use self::proposal_transfer::ProposalTransfer;
use self::pruner::Pruner;
use self::reconfiguration::Reconfiguration;
use self::recovery::{Recovery, Stage};
pub use self::restored_storage::RestoredStorage;
use self::snapshot::{SnapshotInstaller, SnapshotServer};
pub use self::state::initialize_storage;
pub(crate) use self::state::is_initialized;
pub use self::stored_log::StoredLog;
use self::transfer::OutgoingTransfers;
use crate::cluster_clock::ClusterClock;
use crate::event::{Deadlines, LedgerEvent, Requester};
use crate::keys::KeyStore;
use crate::link::Transmit;
use crate::message::Nonce;
use crate::metrics::Metrics;
use crate::storage::Storage;
use crate::{ReplicaError, ReplicaOptions};

pub(crate) struct Ledger {
    context: Context,
    phase: Phase,
    recovery: Recovery,
    reconfiguration: Reconfiguration,
    activity: Activity,
    peers: Peers,
    lag_monitor: LagMonitor,
    mempool: Mempool,
    alert_metrics: status::AlertMetrics,
    holding_reporter: HoldingReporter,
    agreement: Agreement,
    activation: Activation,
    proposal_transfer: ProposalTransfer,
    decision_fetcher: DecisionFetcher,
    bulk: BulkDistribution,
    outgoing_transfers: OutgoingTransfers,
    epoch_sync: EpochSync,
    block_sync: BlockSync,
    snapshot_server: SnapshotServer,
    snapshot_installer: SnapshotInstaller,
    pruner: Pruner,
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
        cluster_clock: ClusterClock,
    ) -> Result<Self, ReplicaError> {
        options.check_identity()?;
        let mut context = Context::load(options, storage, metrics, cluster_clock)?;
        let session = Nonce::generate(&mut context.rng);
        let mut ledger = Self {
            recovery: Recovery::new(
                &context.options,
                session,
                Stage::from_disk_status(&context.disk),
            ),
            reconfiguration: Reconfiguration::load(&mut context, key_store)?,
            snapshot_installer: SnapshotInstaller::load(&context)?,
            mempool: Mempool::new(context.cluster_clock.clone()),
            alert_metrics: Default::default(),
            context,
            phase: Phase::AwaitingSnapshot,
            activity: Activity::default(),
            peers: Peers::default(),
            lag_monitor: LagMonitor::default(),
            holding_reporter: HoldingReporter::default(),
            agreement: Agreement::default(),
            activation: Activation::default(),
            proposal_transfer: ProposalTransfer::default(),
            decision_fetcher: DecisionFetcher::default(),
            bulk: BulkDistribution::default(),
            outgoing_transfers: OutgoingTransfers::default(),
            epoch_sync: EpochSync::default(),
            block_sync: BlockSync::default(),
            snapshot_server: SnapshotServer::default(),
            pruner: Pruner::default(),
            clients: Clients::default(),
            gateways: Gateways::default(),
            heartbeat_timer: HeartbeatTimer::default(),
            has_immediate_work: false,
        };
        let bundle = ledger.get_certified_bundle().clone();
        ledger.context.progress_record.set_members(&bundle);
        if ledger.context.progress_record.is_lost() {
            ledger.start_rejoining("the progress record is damaged or missing")?;
        }
        if ledger.context.disk.has_state {
            ledger.load_log()?;
        } else {
            ledger.reconfiguration.update_key_store(&ledger.context);
            tracing::warn!(
                "the data directory holds no state; waiting for a snapshot from the other replicas"
            );
        }
        let context = &mut ledger.context;
        let replica_count = context.options.trust_bundle.replicas.len();
        context
            .progress_record
            .create_missing_record(&mut *context.storage, replica_count)?;
        Ok(ledger)
    }

    /// Does one step of the work that is due. A step syncs at most one vote record or one block.
    pub(crate) fn advance(&mut self, now: MonotonicTime) -> Result<(), ReplicaError> {
        self.has_immediate_work = false;
        self.context.advance_search_index(&self.phase, now)?;
        if self.phase.has_log() {
            self.recovery.handle_durable_height(self.phase.get_height());
        }
        self.activity.update_activity(
            &mut self.context,
            &mut self.phase,
            &self.recovery,
            &self.reconfiguration,
        );
        self.mempool.release_oldest_decisions(now);
        // A replica that cannot vote must not count towards a quorum of holders.
        let is_enabled = self.activity.is_active();
        let revocations = std::mem::take(&mut self.mempool.unannounced_revocations);
        if is_enabled && !revocations.is_empty() {
            (self.context.events).push_back(LedgerEvent::RevocationsPending(revocations));
        }
        self.holding_reporter
            .send_reports(&mut self.context, &self.mempool, now, is_enabled);
        self.bulk.advance_distribution(
            &mut self.context,
            &self.mempool,
            now,
            self.activity.is_active(),
        )?;
        self.expand_proposals(now);
        match self.phase.get_log_mut().and_then(|log| log.decided.take()) {
            Some(block) => self.commit_blocks(now, vec![block], None)?,
            None => self.advance_consensus(now)?,
        }
        self.advance_transfers(now)?;
        if let Some(log) = self.phase.get_log_mut() {
            (self.pruner).advance_pruning(&mut self.context, &mut log.state, &self.peers, now)?;
        }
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
        let is_heartbeat_due = self.heartbeat_timer.poll_heartbeat(now);
        self.context.store_progress(&self.phase, is_heartbeat_due)?;
        if is_heartbeat_due {
            self.clients.state_exports.close_idle_exports(now);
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
        self.lag_monitor.compare_heights(
            self.phase.get_height(),
            &self.peers,
            self.context.options.trust_bundle.get_fault_count_max(),
            now,
        );
        self.alert_metrics
            .update_metrics(&self.context, &self.phase, now);
        status::update_metrics(
            &self.context,
            &self.phase,
            &self.peers,
            &self.mempool,
            self.activity.is_active(),
            self.is_recovering(),
            now,
        );
        Ok(())
    }

    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        let log = self.phase.get_log();
        if log.is_some_and(|log| self.has_immediate_work || log.decided.is_some()) {
            return MonotonicTime::ZERO;
        }
        let timeouts = [
            log.and_then(|log| self.agreement.poll_timeout(log)),
            log.and(self.block_sync.poll_timeout()),
            log.and(self.snapshot_server.poll_timeout()),
            log.and(self.pruner.poll_timeout()),
            self.snapshot_installer.poll_timeout(),
            self.context.search_index.poll_timeout(),
            self.can_verify_audit_log()
                .then(|| self.context.audit_verifier.poll_timeout()),
            self.epoch_sync.poll_timeout(),
            self.decision_fetcher.poll_timeout(),
            self.bulk.poll_timeout(),
            self.holding_reporter.poll_timeout(),
            log.and(self.proposal_transfer.poll_timeout()),
            self.context.incoming_transfers.poll_timeout(),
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

    /// Returns the operators' roles by the fingerprints of their keys.
    pub(crate) fn list_operator_roles(&self) -> BTreeMap<Digest, Role> {
        let registry = self.phase.get_registry().into_iter();
        let operators = registry.flat_map(|registry| &registry.get_configuration().operators);
        BTreeMap::from_iter(operators.map(|(key, operator)| (*key, operator.role.clone())))
    }

    /// Lists the authors whose urgent submissions the transport should leave unread for now.
    pub(crate) fn list_paused_authors(&self, now: MonotonicTime) -> BTreeSet<Digest> {
        self.mempool.list_paused_authors(now)
    }

    pub(crate) fn create_status(&self, now: MonotonicTime) -> ReplicaStatus {
        status::create_status(
            &self.context,
            &self.phase,
            &self.peers,
            &self.mempool,
            self.is_recovering(),
            self.find_inactivity(),
            now,
        )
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
        );
        heartbeat::send_heartbeat(
            &mut self.context,
            &self.peers,
            &self.snapshot_installer,
            &self.mempool,
            now,
            &heartbeat,
            recipients,
        );
    }

    fn expand_proposals(&mut self, now: MonotonicTime) {
        if let Some(log) = self.phase.get_log_mut() {
            self.proposal_transfer.expand_proposals(
                &mut self.context,
                log,
                &self.mempool,
                &self.bulk,
                now,
            );
        }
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
        for (recipients, message) in messages {
            self.proposal_transfer.send_consensus_message(
                &mut self.context,
                &self.mempool,
                recipients,
                message,
            );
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

    /// Returns whether the replica lacks blocks or audit log entries that its peers have.
    fn is_recovering(&self) -> bool {
        !self.phase.has_log()
            || self.recovery.get_stage() != Stage::Recovered
            || self.phase.get_height() < self.context.progress_record.get_durable_height()
            || self.lag_monitor.is_lagging()
            || !self.context.disk.has_audit_log
    }

    fn suspend_signing(&mut self) {
        self.activity
            .suspend_signing(&mut self.context, &mut self.phase);
    }

    /// R8: a new deadline is 3 s away, so the heartbeat interval is often enough.
    /// One of a removal that waited behind a full window is nearer, and can be published that much late.
    fn publish_deadlines(&mut self, now: MonotonicTime) {
        let Some(log) = self.phase.get_log() else {
            return;
        };
        let by_site = self.mempool.compute_site_deadlines(&log.state.registry);
        self.context
            .events
            .push_back(LedgerEvent::Deadlines(Deadlines {
                computed_at: now,
                by_site,
            }));
    }
}
