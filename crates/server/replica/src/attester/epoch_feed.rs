//! Tells gateways of epoch changes (R11), which hold only public keys and so need no access.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qlease_core::epoch_preview::SealedClosing;
use qlease_core::feed::FeedMessage;
use qlease_core::feed::outline::{BundleOutline, KeyTag, iter_tagged_keys};
use qlease_core::{
    Closing, ClosingStatement, Digest, Epoch, MonotonicTime, PublicKey, TrustBundle,
};

use super::Attester;
use crate::link::{LinkId, encode_frame};

/// The least time between two forecasts. A faulty replica can register a key in every block.
const FORECAST_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct EpochFeed {
    /// Feed frames by the epoch that they close.
    pub(super) changes: BTreeMap<Epoch, Bytes>,
    /// The keys of the last forecast that was sent, and of the last closing's bundle.
    forecast_keys: BTreeMap<KeyTag, PublicKey>,
    closing_keys: BTreeMap<KeyTag, PublicKey>,
    forecast_frame: Option<Bytes>,
    closing_frame: Option<Bytes>,
    /// The epoch and the hash of that forecast, and its sealed closing once a gateway has asked for it.
    forecast: Option<(Epoch, Digest, Option<Bytes>)>,
    pub(super) unsent_forecast: Option<TrustBundle>,
    next_forecast_time: MonotonicTime,
}

impl Attester {
    /// Sends a new subscriber the epoch, and the forecast of the next.
    pub(super) fn send_epoch(&mut self, link: LinkId) {
        (self.outbox).send_message(link, &FeedMessage::CurrentEpoch(self.bundle.epoch));
        if let Some(frame) = &self.epoch_feed.forecast_frame {
            self.outbox.send_frame([link], frame);
        }
    }

    pub(super) fn announce_epoch(&mut self) {
        self.broadcast_message(&FeedMessage::CurrentEpoch(self.bundle.epoch));
    }

    /// R11: the attester has already stopped signing in the closed epoch.
    pub(super) fn announce_closing(&mut self, next_bundle: &TrustBundle, closing: Closing) {
        self.epoch_feed.closing_keys = iter_tagged_keys(next_bundle).collect();
        let frame = self.broadcast_message(&FeedMessage::NextBundle {
            outline: BundleOutline::new(next_bundle),
            closing: Some(closing),
        });
        self.epoch_feed.closing_frame = Some(frame);
    }

    pub(super) fn send_closing(&mut self, link: LinkId) {
        if let Some(frame) = &self.epoch_feed.closing_frame {
            self.outbox.send_frame([link], frame);
        }
    }

    pub(super) fn announce_due_forecast(&mut self, now: MonotonicTime) {
        let feed = &mut self.epoch_feed;
        if let Some(bundle) = feed
            .unsent_forecast
            .take_if(|_| now >= feed.next_forecast_time)
        {
            feed.next_forecast_time = now + FORECAST_INTERVAL;
            feed.forecast = Some((bundle.epoch, bundle.compute_hash(), None));
            feed.forecast_keys = iter_tagged_keys(&bundle).collect();
            let frame = self.broadcast_message(&FeedMessage::NextBundle {
                outline: BundleOutline::new(&bundle),
                closing: None,
            });
            self.epoch_feed.forecast_frame = Some(frame);
        }
    }

    pub(super) fn send_key(&mut self, link: LinkId, tag: KeyTag) {
        let feed = &self.epoch_feed;
        if let Some(key) = feed.forecast_keys.get(&tag).or(feed.closing_keys.get(&tag)) {
            self.outbox
                .send_message(link, &FeedMessage::Key(key.clone()));
        }
    }

    /// R11: the closing itself does not leave this function, so the epoch stays open.
    pub(super) fn send_sealed_closing(&mut self, link: LinkId) {
        if let Some((epoch, hash, frame)) = &mut self.epoch_feed.forecast
            && let Some(signer) = &self.signer
            && signer.bundle.epoch.next() == *epoch
        {
            let frame = frame.get_or_insert_with(|| {
                let statement = ClosingStatement::new(&signer.bundle, signer.replica, *hash);
                let closing = SealedClosing::new(&statement.sign(&signer.attestation_key));
                encode_frame(&FeedMessage::SealedClosing(*hash, closing))
            });
            self.outbox.send_frame([link], frame);
        }
    }

    pub(super) fn send_epoch_change(&mut self, link: LinkId, closed_epoch: Epoch) {
        if let Some(frame) = self.epoch_feed.changes.get(&closed_epoch) {
            self.outbox.send_frame([link], frame);
        }
    }

    fn broadcast_message(&mut self, message: &FeedMessage) -> Bytes {
        let frame = encode_frame(message);
        (self.outbox).send_frame(self.subscriptions.keys().copied(), &frame);
        frame
    }
}
