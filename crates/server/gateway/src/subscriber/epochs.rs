//! Follows epoch changes (R11).
//!
//! A connected gateway [assembles](super::next_bundle) each change. One that has missed the closings
//! asks each replica for its own. Otherwise it requests whole changes, from one replica at a time.

use std::time::Duration;

use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{Backoff, Epoch, EpochChange, MonotonicTime, ReplicaId, codec};

use super::next_bundle::{KEY_CREDIT_BYTES, NextBundle};
use super::{AttestationLog, FeedError, Subscriber, is_certified, select_largest};
use crate::catalog::Publication;

/// How long the next closing or key may take once f + 1 replicas have announced the next epoch. It covers
/// a retransmission, which a whole change would only delay.
const CLOSING_TIMEOUT: Duration = Duration::from_millis(400);

/// The time for a whole change. It doubles twice from the request to source f + 1 on, which is correct.
const CHANGE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(4));

/// How long the closed epoch's last certificate stays on offer while the new epoch has none. A robot
/// that is refused instead has only 750 ms of its lease left.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(super) struct FeedEpoch {
    pub(super) announced: Option<Epoch>,
    /// The last attestation, unless it is verified. Its datagrams can overtake the announcement of its epoch.
    pub(super) unverified_attestation: Option<FeedMessage>,
    /// The epoch that the closing names for which it was last asked.
    pub(super) requested_closing: Option<Epoch>,
    /// When it was asked for a change that it has not sent.
    pub(super) change_request_time: Option<MonotonicTime>,
}

impl FeedEpoch {
    pub(super) fn differs_from(&self, epoch: Epoch) -> bool {
        self.announced.is_some_and(|announced| announced != epoch)
    }
}

/// The state of a gateway that is behind the replicas' epoch.
#[derive(Debug, Default)]
pub(super) struct CatchUp {
    pub(super) next_request_time: Option<MonotonicTime>,
    is_waiting: bool,
    /// Whether a whole change has arrived.
    has_source: bool,
    timeout_count: usize,
}

impl CatchUp {
    /// Postpones the first request for a whole change, because a part of it has arrived.
    pub(super) fn record_progress(&mut self, now: MonotonicTime) {
        if let Some(time) = self.next_request_time.as_mut().filter(|_| !self.is_waiting) {
            *time = now + CLOSING_TIMEOUT;
        }
    }
}

impl Subscriber {
    pub(super) fn handle_whole_change(
        &mut self,
        now: MonotonicTime,
        sender: ReplicaId,
        change: &EpochChange,
    ) -> Result<(), FeedError> {
        self.handle_epoch_change(now, change)?;
        self.catch_up.has_source = true;
        self.feeds[usize::from(sender.0)]
            .connection
            .epoch
            .change_request_time = None;
        Ok(())
    }

    pub(super) fn handle_epoch_change(
        &mut self,
        now: MonotonicTime,
        change: &EpochChange,
    ) -> Result<(), FeedError> {
        let epoch = change.next_bundle.epoch;
        if epoch <= self.bundle.epoch {
            return Ok(());
        }
        let next_bundle = change.verify(&self.bundle)?.clone();
        if is_certified(&self.feeds, &self.bundle, self.site_sync.get_header_hash()) {
            self.publication_deadline = Some(now + CERTIFICATE_TIMEOUT);
        }
        self.bundle = next_bundle;
        tracing::info!(%epoch, "verified an epoch change");
        self.publications.push_back(Publication::EpochChange {
            next_bundle: self.bundle.clone(),
            encoded: codec::encode(change),
        });
        // R11: nothing that was signed in the closed epoch is extended again.
        self.time_batcher.requeue_open_batch();
        self.site_sync.retain_certified_hashes(|_| false);
        let credit = self.get_signature_credit() + KEY_CREDIT_BYTES;
        for feed in &mut self.feeds {
            feed.budget.add_credit(credit);
            feed.attestations = AttestationLog::default();
        }
        (self.catch_up.next_request_time, self.catch_up.is_waiting) = (None, false);
        self.next_bundle = NextBundle::new(&self.bundle);
        self.preview = None;
        self.choose_outline(now);
        for replica in self.bundle.iter_replica_ids() {
            let feed = &mut self.feeds[usize::from(replica.0)].connection.epoch;
            if let Some(attestation) = feed.unverified_attestation.take() {
                // After an invalid one, the next chain value causes a repair.
                self.handle_message(now, replica, attestation).ok();
            }
        }
        Ok(())
    }

    /// Requests the next change if a correct replica is in a later epoch. Without a quorum of connections
    /// any replica suffices, as for a diagnosis of one feed.
    pub(super) fn request_due_change(&mut self, now: MonotonicTime) {
        let (epoch, fault_count) = (self.bundle.epoch, self.bundle.get_fault_count_max());
        let has_quorum = self.count_connected_feeds() >= self.bundle.get_quorum_size();
        let epochs = self
            .feeds
            .each_ref()
            .map(|feed| feed.connection.epoch.announced);
        let announced = select_largest(epochs, 1 + fault_count * usize::from(has_quorum));
        if announced <= Some(epoch) {
            self.catch_up = CatchUp::default();
            return;
        }
        // A source that has just sent a whole change is faster for the last one.
        let can_assemble =
            has_quorum && announced == Some(epoch.next()) && !self.catch_up.has_source;
        if can_assemble {
            self.request_missed_closings();
        }
        let due_time = now + CLOSING_TIMEOUT * u32::from(can_assemble);
        if now < *self.catch_up.next_request_time.get_or_insert(due_time) {
            return;
        }
        let catch_up = &mut self.catch_up;
        catch_up.timeout_count += usize::from(std::mem::replace(&mut catch_up.is_waiting, true));
        let late_count = catch_up.timeout_count.saturating_sub(fault_count - 1);
        catch_up.next_request_time = Some(now + CHANGE_BACKOFF.compute_delay(late_count as u32));
        let sources = (0..).map(ReplicaId).zip(&mut self.feeds);
        let source = sources
            .filter(|(_, feed)| feed.connection.epoch.announced > Some(epoch))
            .min_by_key(|(replica, feed)| {
                let round_trip = self.uplink.estimate_path(now, *replica).round_trip_min;
                (
                    feed.connection.epoch.change_request_time,
                    round_trip.unwrap_or(Duration::MAX),
                )
            });
        if let Some((replica, feed)) = source {
            feed.connection.epoch.change_request_time = Some(now);
            feed.connection.expected.change_count += 1;
            (self.requests).push_back((replica, FeedRequest::GetEpochChange(epoch)));
        }
    }
}
