//! Follows epoch changes (R11) with one copy of each on the uplink (`journal/feed-states.md`).
//!
//! Every replica announces its epoch, and only a source sends the changes. If a quorum is ahead of
//! the gateway for too long, f more replicas become sources.

use std::time::Duration;

use qlease_core::feed::{EPOCH_WINDOW, FeedMessage};
use qlease_core::{Epoch, EpochChange, MonotonicTime, ReplicaId, codec};

use super::{AttestationLog, FeedError, Subscriber, is_certified, select_largest};
use crate::catalog::Publication;

/// The time that a source has for the first change. Behind 2 Mbit/s, two gateways' copies and the new
/// attestations take 600 ms without a loss, and further copies would only lengthen that.
const FIRST_CHANGE_TIMEOUT: Duration = Duration::from_secs(1);

/// What each change adds to the source's time, and what TCP's slow start adds for several.
const CHANGE_TIMEOUT: Duration = Duration::from_millis(300);

/// How long the closed epoch's last certificate stays on offer while the new epoch has none. A robot
/// that is refused instead has only 750 ms of its lease left.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(super) struct FeedEpoch {
    pub(super) is_source: bool,
    pub(super) announced: Option<Epoch>,
    /// The last attestation, unless it is verified. Its datagrams can overtake the announcement of its epoch.
    pub(super) unverified_attestation: Option<FeedMessage>,
}

impl FeedEpoch {
    pub(super) fn differs_from(&self, epoch: Epoch) -> bool {
        self.announced.is_some_and(|announced| announced != epoch)
    }
}

impl Subscriber {
    pub(super) fn handle_epoch_change(
        &mut self,
        now: MonotonicTime,
        sender: ReplicaId,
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
        let credit = self.get_signature_credit();
        for feed in &mut self.feeds {
            feed.budget.add_credit(credit);
            feed.attestations = AttestationLog::default();
        }
        let is_behind = self.count_missing_changes() > 0;
        self.epoch_deadline = self
            .epoch_deadline
            .filter(|_| is_behind)
            .map(|deadline| deadline + CHANGE_TIMEOUT);
        for replica in self.bundle.iter_replica_ids() {
            let feed = &mut self.feeds[usize::from(replica.0)].connection.epoch;
            let attestation = feed.unverified_attestation.take();
            let is_spare = replica != sender && !is_behind;
            // A new subscription also moves a source's window.
            if feed.is_source && (is_spare || epoch.0.is_multiple_of(EPOCH_WINDOW / 2)) {
                feed.is_source = !is_spare;
                self.send_subscription(replica);
            }
            if let Some(attestation) = attestation {
                // After an invalid one, the next chain value causes a repair.
                self.handle_message(now, replica, attestation).ok();
            }
        }
        Ok(())
    }

    pub(super) fn update_epoch_sources(&mut self, now: MonotonicTime) {
        if self
            .epoch_deadline
            .take_if(|deadline| *deadline <= now)
            .is_some()
        {
            for _ in 0..self.bundle.get_fault_count_max() {
                self.add_epoch_source(Some(self.bundle.epoch.next()));
            }
        }
        self.ensure_epoch_source();
        let missing_count = self.count_missing_changes();
        let timeout = FIRST_CHANGE_TIMEOUT + CHANGE_TIMEOUT * u32::from(missing_count > 1);
        let deadline = self.epoch_deadline.unwrap_or(now + timeout);
        self.epoch_deadline = (missing_count > 0).then_some(deadline);
    }

    /// The first replica that connects becomes the source, and is usually the nearest.
    pub(super) fn ensure_epoch_source(&mut self) {
        if !self
            .feeds
            .iter()
            .any(|feed| feed.connection.epoch.is_source)
        {
            self.add_epoch_source(None);
        }
    }

    fn add_epoch_source(&mut self, announced_min: Option<Epoch>) {
        let candidate = (0..).zip(&mut self.feeds).find(|(_, feed)| {
            let epoch = &feed.connection.epoch;
            feed.state.is_connected() && !epoch.is_source && epoch.announced >= announced_min
        });
        if let Some((index, feed)) = candidate {
            feed.connection.epoch.is_source = true;
            match announced_min {
                Some(_) => self.send_subscription(ReplicaId(index)),
                None => self.queue_subscription(ReplicaId(index)),
            }
        }
    }

    /// Counts the changes up to the epoch that a quorum has announced.
    fn count_missing_changes(&self) -> u32 {
        let epochs = self
            .feeds
            .each_ref()
            .map(|feed| feed.connection.epoch.announced);
        let quorum_epoch = select_largest(epochs, self.bundle.get_quorum_size());
        quorum_epoch.map_or(0, |epoch| epoch.0.saturating_sub(self.bundle.epoch.0))
    }
}
