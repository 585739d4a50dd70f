//! What all parts of the ledger share: its options, its storage and its outputs.

use std::collections::VecDeque;
use std::sync::Arc;

use qlease_core::{Height, MonotonicTime, ReplicaId};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use super::audit_repair::AuditRepair;
use super::audit_verifier::AuditVerifier;
use super::evidence::EvidenceLog;
use super::phase::Phase;
use super::progress_record::ProgressRecord;
use super::records::{DISK_STATUS, DiskStatus};
use super::search_index::SearchIndex;
use super::transfer::{IncomingTransfers, Subject};
use crate::cluster_clock::ClusterClock;
use crate::event::{CommittedVersion, LedgerEvent};
use crate::link::{LinkId, Outbox, encode_frame};
use crate::message::{PeerMessage, Progress, TransferId};
use crate::metrics::Metrics;
use crate::storage::{Storage, StorageError, Write};
use crate::{ReplicaError, ReplicaOptions};

pub(super) struct Context {
    pub(super) options: ReplicaOptions,
    pub(super) storage: Box<dyn Storage>,
    pub(super) search_index: SearchIndex,
    pub(super) audit_verifier: AuditVerifier,
    pub(super) audit_repair: AuditRepair,
    pub(super) disk: DiskStatus,
    pub(super) progress_record: ProgressRecord,
    pub(super) rng: ChaCha20Rng,
    pub(super) outbox: Outbox,
    pub(super) incoming_transfers: IncomingTransfers,
    pub(super) events: VecDeque<LedgerEvent>,
    /// The state that the last [`LedgerEvent::ReadersChanged`] announced.
    pub(super) reader_restriction_hash: Option<qlease_core::Digest>,
    pub(super) evidence: EvidenceLog,
    pub(super) metrics: Arc<Metrics>,
    pub(super) cluster_clock: ClusterClock,
}

impl Context {
    pub(super) fn load(
        options: ReplicaOptions,
        storage: Box<dyn Storage>,
        metrics: Arc<Metrics>,
        cluster_clock: ClusterClock,
    ) -> Result<Self, ReplicaError> {
        let disk = DISK_STATUS
            .read_value(&*storage.open_view()?)?
            .unwrap_or_default();
        let progress_record = ProgressRecord::load(&*storage)?;
        cluster_clock
            .attested_time
            .load_time(progress_record.get_attested_time());
        let first_id = TransferId(options.create_rng("transfers").random());
        Ok(Self {
            rng: options.create_rng("ledger"),
            incoming_transfers: IncomingTransfers::new(
                options.trust_bundle.get_fault_count_max(),
                first_id,
            ),
            options,
            search_index: SearchIndex::load(&*storage.open_view()?)?,
            audit_verifier: AuditVerifier::default(),
            audit_repair: AuditRepair::default(),
            progress_record,
            storage,
            disk,
            outbox: Outbox::default(),
            events: VecDeque::new(),
            reader_restriction_hash: None,
            evidence: EvidenceLog::new(metrics.clone()),
            metrics,
            cluster_clock,
        })
    }

    pub(super) fn store_disk_status(&mut self) -> Result<(), ReplicaError> {
        Ok(self
            .storage
            .commit(vec![DISK_STATUS.create_write(&self.disk)])?)
    }

    /// Returns the position up to which the replica answers for its votes. While it rejoins it has
    /// signed nothing, so its progress must not count against a directory that is put back.
    pub(super) fn get_signed_progress(&self, phase: &Phase) -> Progress {
        let log = phase.get_log().filter(|_| self.disk.has_votes);
        log.map_or(Progress::default(), |log| log.voter.get_progress())
    }

    /// Updates the progress record on the disk, and with `must_sync` starts to make it durable.
    pub(super) fn store_progress(
        &mut self,
        phase: &Phase,
        must_sync: bool,
    ) -> Result<(), StorageError> {
        let progress = self.get_signed_progress(phase);
        self.progress_record.raise_own_progress(progress);
        self.progress_record
            .raise_attested_time(self.cluster_clock.attested_time.get_highest());
        let replica_count = self.options.trust_bundle.replicas.len();
        self.progress_record
            .write_changes(&mut *self.storage, replica_count)?;
        if must_sync {
            self.storage.sync_progress_records(false)?;
        }
        Ok(())
    }

    /// Durably applies the `writes` of the blocks up to `height`, and names that in the progress record
    /// meanwhile. The two syncs overlap, so a slow disk delays the blocks no further (R8).
    pub(super) fn commit_blocks(
        &mut self,
        height: Height,
        writes: Vec<Write>,
    ) -> Result<(), StorageError> {
        if self.disk.has_votes {
            self.progress_record.raise_own_progress(Progress {
                height: height.next(),
                vote_record_count: 0,
            });
        }
        let replica_count = self.options.trust_bundle.replicas.len();
        self.progress_record
            .write_changes(&mut *self.storage, replica_count)?;
        self.storage.sync_progress_records(false)?;
        self.storage.commit(writes)?;
        self.storage.sync_progress_records(true)
    }

    pub(super) fn advance_search_index(
        &mut self,
        phase: &Phase,
        now: MonotonicTime,
    ) -> Result<(), ReplicaError> {
        let registry = phase.get_registry().filter(|_| self.disk.has_audit_log);
        let head_sequence = registry.map_or(0, |registry| registry.log_head().sequence);
        (self.search_index).skip_entries(
            phase
                .get_registry()
                .map_or(0, |registry| registry.get_start_sequence()),
        );
        let result = self
            .search_index
            .advance_index(&mut *self.storage, head_sequence, now);
        self.handle_audit_damage(result)
    }

    /// Returns the cluster's time in seconds since 1970.
    pub(super) fn read_second(&self, now: MonotonicTime) -> u64 {
        self.cluster_clock.get_time(now).as_micros() / 1_000_000
    }

    pub(super) fn list_peer_ids(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let own_id = self.options.id;
        self.options
            .trust_bundle
            .iter_replica_ids()
            .filter(move |id| *id != own_id)
    }

    pub(super) fn broadcast_message(&mut self, message: &PeerMessage) {
        self.outbox.send_frame(
            self.list_peer_ids().map(LinkId::Replica),
            &encode_frame(message),
        );
    }

    pub(super) fn request_subject(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        subject: Subject,
    ) {
        self.incoming_transfers
            .request_subject(now, peer, subject, &mut self.outbox);
    }

    /// Ends the transfers whose peer and subject `is_obsolete` accepts.
    pub(super) fn close_transfers(&mut self, is_obsolete: impl Fn(ReplicaId, &Subject) -> bool) {
        self.incoming_transfers
            .close_transfers(&mut self.outbox, is_obsolete);
    }

    /// Passes the site `versions` up to the durable `height` to the attester.
    pub(super) fn publish_commit(&mut self, height: Height, versions: Vec<CommittedVersion>) {
        self.events
            .extend(versions.into_iter().map(LedgerEvent::SiteChanged));
        self.events.push_back(LedgerEvent::Committed { height });
    }
}
