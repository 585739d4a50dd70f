//! The half of a replica that signs attestations (R1), receipts (R2) and time (R7).
//!
//! The attester touches no storage, so nothing in it waits for a disk. It learns durable state from
//! [`LedgerEvent`]s. One state machine both switches to a new header and starts that header's
//! receipt delay, which gives the order that the revocation bound needs: every clock reading under
//! an attestation of the old header precedes the reading at which the delay starts.
//!
//! The caller must pass each method a reading taken after the previous call returned. R11: it must
//! push the ledger's events after it takes that reading, so that no reading outlasts a suspension.

mod announcements;
mod clock_monitor;
mod deadlines;
mod deltas;
mod epoch_feed;
mod gateways;
mod overlap;
mod receipts;
mod site;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;

use qlease_core::feed::{FeedFilter, FeedMessage, UPDATE_SIZE_MAX};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{
    ClockReading, Height, MonotonicTime, ReplicaId, SigningKey, SiteId, TrustBundle,
};
use qlease_registry::{GatewayKeys, ReplicaStatus, Response};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use self::clock_monitor::ClockMonitor;
use self::deadlines::SiteDeadlines;
use self::deltas::DeltaQueue;
use self::epoch_feed::EpochFeed;
use self::gateways::Subscription;
use self::overlap::{Overlaps, StoredBlock};
use self::receipts::ReceiptQueue;
pub use self::site::AttestationSchedule;
use self::site::{SigningJob, SiteAttester};
use crate::attested_time::AttestedTime;
use crate::cluster_clock::ClusterClock;
use crate::event::{CommittedVersion, LedgerEvent};
use crate::input::AttesterInput;
use crate::link::{LinkId, Outbox, Transmit, encode_frame};
use crate::message::PeerMessage;
use crate::metrics::Metrics;
use crate::options::ReplicaOptions;
use crate::site_table::SiteTable;

/// The most sites whose new versions are signed between two checks for a due tick: 10 ms on one core.
const VERSION_BATCH_SIZE: usize = 32;

/// The fewest signatures that are worth waking another thread.
const SIGNATURES_PER_THREAD_MIN: usize = 4;

/// What signing an attestation in one epoch needs.
#[derive(Debug)]
struct EpochSigner {
    replica: ReplicaId,
    bundle: Arc<TrustBundle>,
    attestation_key: SigningKey,
}

pub(crate) struct Attester {
    replica: ReplicaId,
    identity_key: SigningKey,
    bundle: Arc<TrustBundle>,
    configured_schedule: AttestationSchedule,
    /// `configured_schedule`, adapted to the number of gateways.
    schedule: AttestationSchedule,
    is_active: bool,
    /// `None` while the replica is suspended or lacks the attestation key of its epoch.
    signer: Option<EpochSigner>,
    clock: ClockMonitor,
    events: VecDeque<LedgerEvent>,
    /// The number of [`LedgerEvent::Suspended`] in `events`. Nothing is attested while there is one.
    suspension_count: usize,
    /// The last [`LedgerEvent::Stored`]. No header that follows it has a lower height.
    stored_block: StoredBlock,
    overlaps: Overlaps,
    deadlines: SiteDeadlines,
    sites: BTreeMap<SiteId, SiteAttester>,
    subscriptions: BTreeMap<LinkId, Subscription>,
    /// A filter can precede its subscription.
    filters: BTreeMap<LinkId, FeedFilter>,
    /// `None` while the replica has no state, and thus serves no feed.
    gateway_keys: Option<Arc<GatewayKeys>>,
    /// The sequence of the last [`LedgerEvent::ReadersChanged`].
    reader_change_sequence: Option<u64>,
    epoch_feed: EpochFeed,
    receipts: ReceiptQueue,
    deltas: DeltaQueue,
    time_requests: VecDeque<LinkId>,
    next_tick_at: MonotonicTime,
    time_signature_budget: TokenBucket,
    /// R7: when the attestations from before a backward step have expired.
    time_signing_start: MonotonicTime,
    rng: ChaCha20Rng,
    outbox: Outbox,
    metrics: Arc<Metrics>,
}

impl Attester {
    pub(crate) fn new(now: ClockReading, options: &ReplicaOptions, metrics: Arc<Metrics>) -> Self {
        Self {
            replica: options.id,
            identity_key: options.identity_key.clone(),
            bundle: Arc::new(options.trust_bundle.clone()),
            configured_schedule: options.schedule,
            schedule: options.schedule,
            is_active: false,
            signer: None,
            clock: ClockMonitor::new(now, options.trust_bundle.get_fault_count_max()),
            events: VecDeque::new(),
            suspension_count: 0,
            stored_block: StoredBlock::default(),
            overlaps: Overlaps::new(options.trust_bundle.get_fault_count_max()),
            deadlines: SiteDeadlines::default(),
            sites: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            filters: BTreeMap::new(),
            gateway_keys: None,
            reader_change_sequence: None,
            epoch_feed: EpochFeed::default(),
            receipts: ReceiptQueue::default(),
            deltas: DeltaQueue::default(),
            time_requests: VecDeque::new(),
            next_tick_at: now.monotonic,
            time_signature_budget: TokenBucket::default(),
            time_signing_start: MonotonicTime::ZERO,
            rng: options.create_rng("attester"),
            outbox: Outbox::default(),
            metrics,
        }
    }

    pub(crate) fn get_cluster_clock(&self) -> ClusterClock {
        self.clock.get_cluster_clock().clone()
    }

    pub(crate) fn push_event(&mut self, event: LedgerEvent) {
        self.suspension_count += usize::from(matches!(event, LedgerEvent::Suspended));
        self.events.push_back(event);
    }

    /// Applies the oldest event, and returns whether there was one. A due tick comes first, so that
    /// signing the headers of a large block delays no chain value.
    pub(crate) fn apply_next_event(&mut self, now: ClockReading) -> bool {
        if self.events.is_empty() {
            return false;
        }
        self.attest_due_sites(now);
        if let Some(event) = self.events.pop_front() {
            self.apply_event(now, event);
        }
        true
    }

    fn apply_event(&mut self, now: ClockReading, event: LedgerEvent) {
        match event {
            LedgerEvent::Activated {
                height,
                bundle,
                attestation_key,
            } => {
                self.signer = attestation_key.map(|attestation_key| EpochSigner {
                    replica: self.replica,
                    bundle: bundle.clone(),
                    attestation_key,
                });
                if std::mem::replace(&mut self.bundle, bundle).epoch != self.bundle.epoch {
                    self.announce_epoch();
                }
                self.is_active = true;
                // R2, R11: the delay of every decision starts again after a restart or a new epoch.
                self.overlaps.cancel_overlaps();
                self.end_overlap(height, now.monotonic);
                self.next_tick_at = now.monotonic;
            }
            LedgerEvent::Suspended => {
                self.suspension_count -= 1;
                self.is_active = false;
                self.signer = None;
                self.receipts.cancel_delays();
                self.attest_all_sites(now);
            }
            LedgerEvent::Stored {
                height,
                decision_count,
            } => {
                self.stored_block = StoredBlock {
                    height,
                    decision_count,
                    stored_at: now.monotonic,
                };
            }
            LedgerEvent::GatewayKeys(keys) => self.set_gateway_keys(now, keys),
            LedgerEvent::ReadersChanged(sequence) => self.announce_reader_change(sequence),
            LedgerEvent::SiteChanged(version) => self.publish_versions(now, version),
            LedgerEvent::Committed { height } => {
                // A log that is loaded from storage has no `Stored` event.
                self.stored_block.height = height;
                self.overlaps
                    .start_overlap(now.monotonic, self.stored_block);
            }
            LedgerEvent::Deadlines(deadlines) => {
                if self.deadlines.set_deadlines(now.monotonic, deadlines) {
                    self.next_tick_at = now.monotonic;
                }
            }
            LedgerEvent::RevocationsPending(revocations) => {
                for &(id, version, index) in &revocations {
                    if let Some(site) = self.sites.get_mut(&id) {
                        site.announcements.push_index(version, index);
                    }
                }
                for (id, ..) in revocations {
                    if let Some(site) = self.sites.get_mut(&id) {
                        site.announce_revocations(now.wall, &mut self.outbox);
                    }
                }
            }
            LedgerEvent::EpochChanged {
                closed_epoch,
                frame,
            } => {
                self.epoch_feed.changes.insert(closed_epoch, frame);
            }
            LedgerEvent::KeysRegistered(bundle) => self.epoch_feed.unsent_forecast = Some(bundle),
            LedgerEvent::EpochClosed(bundle, closing) => self.announce_closing(&bundle, closing),
            LedgerEvent::ReceiptRequested(requester, record) => {
                if !self.receipts.push_request(requester, record) {
                    let response = Response::Unavailable("the receipt queue is full".into());
                    self.outbox
                        .push_transmit(requester.create_response(response));
                }
            }
            LedgerEvent::StatusRequested(requester, mut status) => {
                self.complete_status(now, &mut status);
                self.outbox
                    .push_transmit(requester.create_response(Response::Status(*status)));
            }
            LedgerEvent::Forward(transmit) => self.outbox.push_transmit(transmit),
        }
    }

    fn attest_due_sites(&mut self, now: ClockReading) {
        self.clock.check_reading(now);
        while let Some((height, delay_start)) = self.overlaps.pop_ended_overlap(now.monotonic) {
            self.end_overlap(height, delay_start);
        }
        if now.monotonic >= self.next_tick_at {
            self.attest_all_sites(now);
        }
    }

    /// R2: no chain of a header from before `height` remains, or has a value after `delay_start`.
    fn end_overlap(&mut self, height: Height, delay_start: MonotonicTime) {
        for site in self.sites.values_mut() {
            site.end_overlap(height);
        }
        if self.is_active {
            let release_at = delay_start + self.bundle.timing.get_receipt_delay();
            self.receipts.start_delay(height, release_at);
        }
    }

    pub(crate) fn handle_input(&mut self, now: ClockReading, input: AttesterInput) {
        self.clock.check_reading(now);
        match input {
            AttesterInput::ClockProbe { peer, sent_at } => {
                self.outbox.send_message(
                    LinkId::Replica(peer),
                    &PeerMessage::ClockReply {
                        sent_at,
                        time: now.wall,
                    },
                );
            }
            AttesterInput::ClockReply {
                peer,
                sent_at,
                time,
            } => {
                let was_trusted = self.clock.is_trusted();
                self.clock.handle_reply(now, peer, sent_at, time);
                let round_trips = self
                    .clock
                    .get_samples()
                    .values()
                    .filter(|sample| sample.is_precise())
                    .map(|sample| sample.round_trip);
                self.overlaps.set_round_trips(round_trips);
                if self.clock.is_trusted() != was_trusted {
                    self.attest_all_sites(now);
                }
            }
            AttesterInput::PeerHeight(peer, height) => {
                self.overlaps.set_peer_height(now.monotonic, peer, height)
            }
            AttesterInput::UnreadRemoval(removal) => self.deadlines.add_removal(removal),
            AttesterInput::Subscribe { link, site } => self.add_subscription(now, link, site),
            AttesterInput::GetTime { link, nonce_root } => {
                self.queue_time_request(link, nonce_root)
            }
            AttesterInput::GetDelta(link, request) => self.queue_delta_request(link, request),
            AttesterInput::GetEpochChange(link, epoch) => self.send_epoch_change(link, epoch),
            AttesterInput::GetSealedClosing(link) => self.send_sealed_closing(link),
            AttesterInput::GetClosing(link) => self.send_closing(link),
            AttesterInput::GetKey(link, tag) => self.send_key(link, tag),
            AttesterInput::SetFilter(link, filter) => self.set_filter(link, filter),
            AttesterInput::Unsubscribe(link) => {
                self.filters.remove(&link);
                self.remove_subscription(link);
            }
        }
    }

    /// Does the work that is due. Calling it early is harmless.
    pub(crate) fn handle_timeout(&mut self, now: ClockReading) {
        self.attest_due_sites(now);
        if self.clock.poll_probe(now.monotonic) {
            let peers = self
                .bundle
                .iter_replica_ids()
                .filter(|peer| *peer != self.replica);
            let probe = encode_frame(&PeerMessage::ClockProbe {
                sent_at: now.monotonic,
            });
            self.outbox.send_frame(peers.map(LinkId::Replica), &probe);
        }
        self.record_attested_time(now);
        self.announce_due_forecast(now.monotonic);
        self.answer_time_request(now);
        self.answer_delta_request(now.monotonic);
        self.sign_receipts(now.monotonic);
    }

    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        let can_sign_time = !self.time_requests.is_empty() && self.can_sign();
        let timeouts = [
            self.events.front().map(|_| MonotonicTime::ZERO),
            self.overlaps.poll_timeout(),
            self.receipts.poll_timeout(),
            self.deltas.poll_timeout(),
            can_sign_time.then_some(self.get_next_signature_time()),
            Some(self.clock.poll_timeout()),
        ];
        timeouts
            .into_iter()
            .flatten()
            .fold(self.next_tick_at, Ord::min)
    }

    pub(crate) fn poll_transmit(&mut self) -> Option<Transmit> {
        self.outbox.pop_transmit()
    }

    fn record_attested_time(&mut self, now: ClockReading) {
        if self.can_sign() {
            let reading = AttestedTime {
                epoch: self.bundle.epoch,
                time: now.wall,
            };
            let tracker = &self.clock.get_cluster_clock().attested_time;
            self.time_signing_start = now.monotonic
                + tracker.record_reading(reading, self.bundle.timing.get_lease_duration());
        }
    }

    fn can_sign(&self) -> bool {
        self.signer.is_some() && self.suspension_count == 0 && self.clock.is_trusted()
    }

    fn attest_all_sites(&mut self, now: ClockReading) {
        (self.deadlines).search_unread_removals(now.monotonic, &self.sites);
        self.attest_sites(now, [..]);
        self.next_tick_at = now.monotonic + self.schedule.compute_next_tick_delay(now.wall);
        self.metrics.attesting.set(self.can_sign().into());
        // A ledger without state publishes no deadlines.
        let is_blocked = self.is_active && self.deadlines.is_ledger_blocked(now.monotonic);
        self.metrics.storage_blocked.set(is_blocked.into());
        self.metrics
            .clock_trusted
            .set(self.clock.is_trusted().into());
        self.metrics
            .overdue_sites
            .set(self.deadlines.iter_overdue_sites(now.monotonic).count() as u64);
        let is_ready = self.metrics.check_readiness().is_ok();
        self.metrics.ready.set(is_ready.into());
        let subscriber_counts = self
            .sites
            .values()
            .map(|site| site.subscribers.len() as u64);
        self.metrics.gateways.set(subscriber_counts.sum());
    }

    /// The only path to an attestation or a chain value: it enforces R6, R7, R8 and R11.
    fn attest_sites(
        &mut self,
        now: ClockReading,
        ranges: impl IntoIterator<Item: RangeBounds<SiteId>>,
    ) {
        let signer = self.signer.as_ref().filter(|_| self.can_sign());
        let mut jobs = Vec::new();
        for range in ranges {
            for (id, site) in self.sites.range_mut(range) {
                site.announce_revocations(now.wall, &mut self.outbox);
                let is_overdue = self.deadlines.is_overdue(now.monotonic, *id);
                let Some(signer) = signer.filter(|_| !is_overdue) else {
                    site.discard_chain();
                    continue;
                };
                let spacing = self.overlaps.get_value_spacing();
                if let Some(height) =
                    site.extend_replaced_chains(now.wall, spacing, &mut self.outbox)
                {
                    self.overlaps.record_value(now.monotonic, height);
                }
                jobs.extend(site.attest_header(now.wall, signer, &mut self.rng, &mut self.outbox));
            }
        }
        let Some(signer) = signer else {
            return;
        };
        // The attester waits for the other threads, so no signature outlasts the checks above.
        let run_job = |job: SigningJob| (job.site, job.sign_attestation(signer));
        let attestations: Vec<_> = if jobs.len() < 2 * SIGNATURES_PER_THREAD_MIN {
            jobs.into_iter().map(run_job).collect()
        } else {
            let jobs = jobs.into_par_iter().with_min_len(SIGNATURES_PER_THREAD_MIN);
            jobs.map(run_job).collect()
        };
        for (id, attestation) in attestations {
            if let Some(site) = self.sites.get_mut(&id) {
                site.publish_attestation(attestation, &mut self.outbox);
                self.metrics.attestation_signatures.inc();
            }
        }
    }

    /// Publishes `version`, and the next events while they are versions of other sites.
    fn publish_versions(&mut self, now: ClockReading, version: CommittedVersion) {
        let mut ids = vec![self.apply_version(now, version)];
        // R1: attesting every version leaves replicas at different heights one version in common.
        while ids.len() < VERSION_BATCH_SIZE
            && let Some(LedgerEvent::SiteChanged(version)) = self.events.pop_front_if(|event| {
                matches!(event, LedgerEvent::SiteChanged(version) if !ids.contains(&version.update.header.site))
            })
        {
            ids.push(self.apply_version(now, version));
        }
        self.attest_sites(now, ids.into_iter().map(|id| id..=id));
    }

    fn apply_version(&mut self, now: ClockReading, version: CommittedVersion) -> SiteId {
        let (header, update) = (&version.update.header, &version.update);
        let id = header.site;
        let site = self
            .sites
            .entry(id)
            .or_insert_with(|| SiteAttester::new(id, self.schedule));
        site.set_header(
            header.version,
            header.compute_hash(),
            self.stored_block.height,
        );
        if version.is_loaded {
            site.table = SiteTable::default();
        } else if borsh::object_length(update).is_ok_and(|size| size < UPDATE_SIZE_MAX) {
            let frame = encode_frame(&FeedMessage::Update(update.clone()));
            site.broadcast_update(&frame, &mut self.outbox);
        }
        (site.table).apply_update(now.monotonic, version.update, version.tree);
        id
    }

    pub(crate) fn complete_status(&self, now: ClockReading, status: &mut ReplicaStatus) {
        status.wall_time = now.wall;
        status.overdue_sites = self.deadlines.iter_overdue_sites(now.monotonic).collect();
        if !self.clock.is_trusted() {
            status
                .attestation_stop_reason
                .get_or_insert_with(|| "the peers have not confirmed the wall clock".into());
        }
        if self.signer.is_none() {
            status.attestation_stop_reason.get_or_insert_with(|| {
                format!(
                    "the attestation key of epoch {} is missing",
                    self.bundle.epoch
                )
            });
        }
        for peer in &mut status.peers {
            let sample = self.clock.get_samples().get(&peer.replica_id);
            peer.clock_offset_us = sample.map(|sample| sample.offset_us);
            peer.round_trip_us = sample.map(|sample| sample.round_trip.as_micros() as u64);
        }
    }
}
