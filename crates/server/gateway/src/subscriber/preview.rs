//! Collects the replicas' sealed closings of the forecast rotation, for robots to download in advance.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::epoch_preview::{EpochPreview, SealedClosing};
use qlease_core::feed::FeedRequest;
use qlease_core::{Backoff, Digest, MonotonicTime, ReplicaId, SignatureSuite, TrustBundle};

use super::next_bundle::KEY_CREDIT_BYTES;
use super::{FeedError, Subscriber, check_signer};
use crate::catalog::{Document, Publication};

/// The wait before each round of requests. The first leaves the uplink to the preceding rotation.
const ROUND_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(600));
/// The time between two requests of a round.
const REQUEST_INTERVAL: Duration = Duration::from_millis(150);

/// The preview of one forecast.
#[derive(Debug)]
pub(super) struct PreviewAssembly {
    next_bundle: TrustBundle,
    next_bundle_hash: Digest,
    /// The first answer of each replica, so that a faulty one cannot make robots download repeatedly.
    closings: BTreeMap<ReplicaId, SealedClosing>,
    /// The replica with which the round continues.
    next_replica: ReplicaId,
    next_request_time: MonotonicTime,
    backoff: Backoff,
}

impl PreviewAssembly {
    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        (self.closings.len() < self.next_bundle.replicas.len()).then_some(self.next_request_time)
    }
}

impl Subscriber {
    /// Starts the preview of the forecast `next_bundle`. Only ML-DSA-44 closings are deterministic.
    pub(super) fn start_preview(&mut self, now: MonotonicTime, next_bundle: TrustBundle) {
        let (next_bundle_hash, mut backoff) = (next_bundle.compute_hash(), ROUND_BACKOFF);
        if self.bundle.suite.get_root_suite() == SignatureSuite::MlDsa44
            && self
                .preview
                .as_ref()
                .is_none_or(|preview| preview.next_bundle_hash != next_bundle_hash)
        {
            self.preview = Some(PreviewAssembly {
                next_bundle,
                next_bundle_hash,
                closings: BTreeMap::new(),
                next_replica: ReplicaId(0),
                next_request_time: now + backoff.record_failure(),
                backoff,
            });
        }
    }

    pub(super) fn request_due_sealed_closing(&mut self, now: MonotonicTime) {
        let is_due =
            |preview: &&mut PreviewAssembly| preview.poll_timeout().is_some_and(|time| time <= now);
        let Some(preview) = self.preview.as_mut().filter(is_due) else {
            return;
        };
        let mut sources = (0..).map(ReplicaId).zip(&mut self.feeds);
        let source = sources.find(|(replica, feed)| {
            *replica >= preview.next_replica
                && feed.state.is_connected()
                && !preview.closings.contains_key(replica)
        });
        let Some((replica, feed)) = source else {
            preview.next_replica = ReplicaId(0);
            preview.next_request_time = now + preview.backoff.record_failure();
            return;
        };
        feed.budget.add_credit(KEY_CREDIT_BYTES);
        self.requests
            .push_back((replica, FeedRequest::GetSealedClosing));
        (preview.next_replica, preview.next_request_time) =
            (ReplicaId(replica.0 + 1), now + REQUEST_INTERVAL);
    }

    pub(super) fn handle_sealed_closing(
        &mut self,
        replica: ReplicaId,
        next_bundle_hash: Digest,
        closing: SealedClosing,
    ) -> Result<(), FeedError> {
        check_signer(replica, closing.get_replica())?;
        if let Some(preview) = &mut self.preview
            && preview.next_bundle_hash == next_bundle_hash
            && !preview.closings.contains_key(&replica)
            && closing.has_valid_size()
        {
            preview.closings.insert(replica, closing);
            if preview.closings.len() >= self.bundle.get_quorum_size() {
                let document = Document::EpochPreview(Some(EpochPreview {
                    next_bundle: preview.next_bundle.clone(),
                    closings: preview.closings.values().cloned().collect(),
                }));
                self.publications.push_back(Publication::Document(document));
            }
        }
        Ok(())
    }
}
