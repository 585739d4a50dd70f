//! The half of a replica that orders, applies and stores decisions.
//!
//! [`Ledger`] owns one small state machine per mechanism, and its own methods, grouped by module,
//! connect them. Storage calls block, so the runtime gives the ledger a thread to itself.
//!
//! Call [`Ledger::advance`] after a batch of inputs and at [`Ledger::poll_timeout`]. After each call,
//! drain [`Ledger::poll_event`] and [`Ledger::poll_transmit`]. After an error, drain nothing.

mod activation;
mod activity;
mod backoff;
mod block_space;
mod block_sync;
mod clients;
mod commit;
mod deadlines;
mod epochs;
mod evidence;
mod gateways;
mod key_maintenance;
mod mempool;
mod peer_messages;
mod peers;
mod proposal;
mod proposal_transfer;
mod reconfiguration;
mod records;
mod recovery;
mod sessions;
mod snapshot;
mod state;
mod transfer;
mod voter;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qlease_consensus::{CommittedBlock, Message};
use qlease_core::{Closing, Epoch, Height, MonotonicTime, ReplicaId, SiteId, TrustBundle};
use rand_chacha::ChaCha20Rng;

use self::activation::Activation;
use self::backoff::PeerBackoff;
use self::block_sync::BlockSync;
use self::epochs::Epochs;
use self::evidence::{EvidenceLog, Violation};
use self::key_maintenance::KeyStoreFailures;
use self::mempool::Mempool;
use self::peers::Peers;
use self::records::{DISK_STATUS, DiskStatus, EPOCH_CHANGES};
use self::recovery::{Recovery, Stage};
use self::snapshot::{Download, SnapshotServer};
use self::state::State;
pub use self::state::initialize_storage;
use self::voter::Voter;
use crate::event::{Deadlines, LedgerEvent, REVOCATION_DEADLINE, Requester};
use crate::input::LedgerInput;
use crate::keys::KeyStore;
use crate::link::{LinkId, Outbox, Transmit};
use crate::message::{Nonce, PeerMessage};
use crate::metrics::Metrics;
use crate::storage::{Storage, VoteRecords};
use crate::{ReplicaError, ReplicaOptions};

/// The time between heartbeats of an idle replica, and thus between repetitions of a lost message.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Ledger {
    options: ReplicaOptions,
    storage: Box<dyn Storage>,
    key_store: Box<dyn KeyStore>,
    key_store_failures: KeyStoreFailures,
    disk: DiskStatus,
    /// `None` until an empty disk has received a snapshot.
    log: Option<Log>,
    /// Whether consensus and the attester have been told that they may sign.
    is_active: bool,
    recovery: Recovery,
    epochs: Epochs,
    own_closing: Option<(Epoch, Closing)>,
    peers: Peers,
    backoffs: BTreeMap<ReplicaId, PeerBackoff>,
    mempool: Mempool,
    activation: Activation,
    /// When this replica last began to vote against proposals that omit each replica's entries.
    objection_times: BTreeMap<ReplicaId, MonotonicTime>,
    /// The last proposal that this replica sent, for peers that cannot expand it.
    last_proposal: Option<Message>,
    block_sync: BlockSync,
    snapshot_server: SnapshotServer,
    download: Option<Download>,
    gateway_sites: BTreeMap<LinkId, SiteId>,
    evidence: EvidenceLog,
    next_heartbeat_at: MonotonicTime,
    next_block_at: Option<MonotonicTime>,
    next_removed_author_at: MonotonicTime,
    has_immediate_work: bool,
    rng: ChaCha20Rng,
    outbox: Outbox,
    events: VecDeque<LedgerEvent>,
    metrics: Arc<Metrics>,
}

/// The committed state, and the agreement on its next block.
struct Log {
    state: State,
    voter: Voter,
    /// A block that consensus has decided and that is not yet stored.
    decided: Option<CommittedBlock>,
}

impl Ledger {
    pub(crate) fn open(
        options: ReplicaOptions,
        storage: Box<dyn Storage>,
        key_store: Box<dyn KeyStore>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, ReplicaError> {
        options.check_identity()?;
        let view = storage.open_view()?;
        let disk: DiskStatus = DISK_STATUS.read_value(&*view)?.unwrap_or_default();
        let mut rng = options.create_rng("ledger");
        let stage = if disk.has_votes {
            Stage::CatchingUp
        } else {
            Stage::Rejoining
        };
        let mut ledger = Self {
            recovery: Recovery::new(&options, Nonce::generate(&mut rng), stage),
            epochs: Epochs::load(
                &key_store.select_newest_bundle(&options.trust_bundle),
                &*view,
            )?,
            evidence: EvidenceLog::new(metrics.clone()),
            options,
            storage,
            key_store,
            key_store_failures: KeyStoreFailures::default(),
            disk,
            log: None,
            is_active: false,
            own_closing: None,
            peers: Peers::default(),
            backoffs: BTreeMap::new(),
            mempool: Mempool::default(),
            activation: Activation::default(),
            objection_times: BTreeMap::new(),
            last_proposal: None,
            block_sync: BlockSync::default(),
            snapshot_server: SnapshotServer::default(),
            download: None,
            gateway_sites: BTreeMap::new(),
            next_heartbeat_at: MonotonicTime::ZERO,
            next_block_at: None,
            next_removed_author_at: MonotonicTime::ZERO,
            has_immediate_work: false,
            rng,
            outbox: Outbox::default(),
            events: VecDeque::new(),
            metrics,
        };
        for (closed_epoch, change) in EPOCH_CHANGES.read_series(&*view)? {
            ledger.announce_change(closed_epoch, change);
        }
        if disk.has_state {
            ledger.load_log()?;
        } else {
            ledger.update_key_store();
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
                self.evidence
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
            LedgerInput::Subscribe(link, site) => drop(self.gateway_sites.insert(link, site)),
            LedgerInput::Unsubscribe(link) => drop(self.gateway_sites.remove(&link)),
            LedgerInput::GetSiteSnapshot(link) => self.send_site_snapshot(link),
        }
        Ok(())
    }

    /// Does one step of the work that is due. A step has at most one consensus or block `fsync`.
    pub(crate) fn advance(&mut self, now: MonotonicTime) -> Result<(), ReplicaError> {
        self.has_immediate_work = false;
        self.update_activity();
        match self.log.as_mut().and_then(|log| log.decided.take()) {
            Some(block) => self.commit_blocks(now, vec![block], None)?,
            None => self.advance_consensus(now)?,
        }
        if let Some(Log { state, .. }) = &self.log {
            let height = state.tip.height;
            if let Some(peer) = self.block_sync.poll_request(now, height, &self.peers) {
                self.outbox.send_message(
                    LinkId::Replica(peer),
                    &PeerMessage::GetBlocks {
                        first_height: height.next(),
                    },
                );
            }
            self.snapshot_server
                .open_due_snapshots(now, state, &*self.storage)?;
            self.snapshot_server
                .hash_next_chunks(now, &*self.storage, &mut self.outbox)?;
        }
        self.update_download(now);
        self.advance_activation(now);
        if now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + HEARTBEAT_INTERVAL;
            if self.key_store_failures.has_update_failed {
                self.update_key_store();
            }
            self.broadcast_heartbeat(now);
            self.publish_deadlines(now);
            self.register_next_key(now)?;
        }
        self.update_metrics(now);
        Ok(())
    }

    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        let Some(log) = &self.log else {
            return self.next_heartbeat_at;
        };
        if self.has_immediate_work || log.decided.is_some() {
            return MonotonicTime::ZERO;
        }
        let timeouts = [
            log.voter.consensus.poll_timeout(),
            self.next_block_at,
            self.block_sync.poll_timeout(),
            self.snapshot_server.poll_timeout(),
        ];
        timeouts
            .into_iter()
            .flatten()
            .fold(self.next_heartbeat_at, Ord::min)
    }

    pub(crate) fn poll_event(&mut self) -> Option<LedgerEvent> {
        self.events.pop_front()
    }

    pub(crate) fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_transmit()
    }

    /// Returns the bundle by which the transport authenticates peers.
    pub(crate) fn get_certified_bundle(&self) -> &Arc<TrustBundle> {
        self.epochs.get_certified_bundle()
    }

    /// Loads the stored state, at start and after a snapshot.
    fn load_log(&mut self) -> Result<(), ReplicaError> {
        let mut state = State::load(&*self.storage.open_view()?)?;
        state.complete_activation(&mut *self.storage)?;
        let bundle = state.registry.get_trust_bundle();
        let (epoch, actual, expected) = (
            bundle.epoch,
            bundle.cluster,
            self.options.trust_bundle.cluster,
        );
        if actual != expected {
            return Err(ReplicaError::WrongCluster { expected, actual });
        }
        let votes = self.read_own_votes(state.tip.next_height())?;
        let voter = Voter::new(&self.options, &state, &votes)?;
        self.events.push_back(LedgerEvent::GatewayKeys(
            state.registry.gateway_keys().clone(),
        ));
        self.publish_commit(state.tip.height, state.list_current_versions());
        self.log = Some(Log {
            state,
            voter,
            decided: None,
        });
        self.enter_log_epoch(epoch)
    }

    /// R6: returns the vote log if it holds all of this replica's votes at `height`, and otherwise
    /// starts rejoining.
    fn read_own_votes(&mut self, height: Height) -> Result<VoteRecords, ReplicaError> {
        let votes = self.storage.read_vote_log()?;
        let owner = self
            .options
            .identity_key
            .get_public_key()
            .compute_fingerprint();
        let previous_owner = self.disk.owner.replace(owner);
        if previous_owner.is_some_and(|previous| previous != owner) {
            self.start_rejoining("the data directory was used with another identity key")?;
        } else if votes.height > height.0 || votes.damaged_height >= Some(height.0) {
            self.start_rejoining("the vote log is damaged or newer than the database")?;
        } else if previous_owner.is_none() {
            self.storage
                .commit(vec![DISK_STATUS.create_write(&self.disk)])?;
        }
        Ok(if self.disk.has_votes {
            votes
        } else {
            VoteRecords::default()
        })
    }

    fn get_height(&self) -> Height {
        self.log
            .as_ref()
            .map_or(Height(0), |log| log.state.tip.height)
    }

    fn request_heartbeat(&mut self) {
        self.next_heartbeat_at = MonotonicTime::ZERO;
    }

    /// R8: a new deadline is [`REVOCATION_DEADLINE`] away, so the heartbeat interval is often enough.
    fn publish_deadlines(&mut self, now: MonotonicTime) {
        let Some(log) = &self.log else { return };
        let by_site = self
            .mempool
            .deadlines
            .compute_site_deadlines(&log.state.registry);
        self.events.push_back(LedgerEvent::Deadlines(Deadlines {
            all_sites: now + REVOCATION_DEADLINE,
            by_site,
        }));
    }

    fn update_metrics(&self, now: MonotonicTime) {
        self.metrics
            .audit_log_complete
            .set(self.disk.has_audit_log.into());
        self.metrics.active.set(self.is_active.into());
        self.metrics.height.set(self.get_height().0);
        self.metrics
            .pending_decisions
            .set(self.mempool.iter_decisions().len() as u64);
        self.metrics
            .connected_peers
            .set(self.peers.iter_connected(now).count() as u64);
        if let Some(log) = &self.log {
            self.metrics
                .epoch
                .set(log.state.registry.get_trust_bundle().epoch.0.into());
            self.metrics
                .round
                .set(log.voter.consensus.get_round().into());
        }
    }
}
