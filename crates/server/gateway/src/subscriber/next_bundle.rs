//! Assembles an epoch change from prefetched keys and each replica's own closing (`journal/prefetched-keys.md`).
//!
//! Replicas register their next keys long before a rotation, so the gateway downloads them while the
//! uplink is idle. The rotation then costs one signature for each feed, and no replica can withhold it.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::feed::FeedRequest;
use qlease_core::feed::outline::{BundleOutline, KeyTag, iter_tagged_keys};
use qlease_core::{Closing, Epoch, EpochChange, MonotonicTime, PublicKey, ReplicaId, TrustBundle};

use super::state::FeedEvent;
use super::{Feed, FeedError, Subscriber, check_signer};

/// The time between two prefetched keys, and for a key that leases wait for beyond its round trip.
const KEY_INTERVAL: Duration = Duration::from_millis(150);

/// The credit for a key or a closing. It exceeds their sizes in every suite.
pub(super) const KEY_CREDIT_BYTES: usize = 4 << 10;

/// What one replica says of the next epoch.
#[derive(Debug, Default)]
pub(super) struct FeedOutlines {
    forecast: Option<BundleOutline>,
    closed: Option<(BundleOutline, Closing)>,
    last_progress_epoch: Option<Epoch>,
    key_request_time: MonotonicTime,
}

impl FeedOutlines {
    fn has_outline(&self, outline: &BundleOutline) -> bool {
        self.forecast.as_ref() == Some(outline) || self.find_closing(outline).is_some()
    }

    fn has_closing(&self, next_epoch: Epoch) -> bool {
        (self.closed.as_ref()).is_some_and(|(outline, _)| outline.epoch == next_epoch)
    }

    fn find_closing(&self, outline: &BundleOutline) -> Option<&Closing> {
        let (closed_outline, closing) = self.closed.as_ref()?;
        (closed_outline == outline).then_some(closing)
    }
}

#[derive(Debug)]
pub(super) struct NextBundle {
    /// The outline that f + 1 replicas have sent, and whether they have closed the epoch for it.
    outline: Option<(BundleOutline, bool)>,
    /// The keys of the current bundle, and those of `outline` that have arrived.
    keys: BTreeMap<KeyTag, PublicKey>,
    /// The other keys of `outline`, in the order in which they are requested.
    missing_tags: Vec<KeyTag>,
    next_request_time: MonotonicTime,
}

impl NextBundle {
    pub(super) fn new(bundle: &TrustBundle) -> Self {
        Self {
            outline: None,
            keys: iter_tagged_keys(bundle).collect(),
            missing_tags: Vec::new(),
            next_request_time: MonotonicTime::ZERO,
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        (self.missing_tags.first()).map(|_| self.next_request_time)
    }
}

impl Subscriber {
    pub(super) fn handle_outline(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        outline: BundleOutline,
        closing: Option<Closing>,
    ) -> Result<(), FeedError> {
        let Feed {
            outlines, state, ..
        } = &mut self.feeds[usize::from(replica.0)];
        match closing {
            Some(closing) => {
                check_signer(replica, closing.replica)?;
                // A feed is silent from its closing to its next epoch, which must not end its route.
                state.apply_event(FeedEvent::ValueReceived(now + 2 * self.idle_timeout));
                let epoch = self.bundle.epoch.next();
                // Only a replica's first closing is progress, so a faulty one postpones the fallback once.
                if outline.epoch == epoch
                    && outlines.last_progress_epoch.replace(epoch) != Some(epoch)
                {
                    self.catch_up.record_progress(now);
                }
                outlines.closed = Some((outline, closing));
            }
            None => outlines.forecast = Some(outline),
        }
        self.choose_outline(now);
        self.assemble_change(now)
    }

    pub(super) fn handle_key(
        &mut self,
        now: MonotonicTime,
        key: PublicKey,
    ) -> Result<(), FeedError> {
        let (next, tag) = (&mut self.next_bundle, KeyTag::compute(&key));
        if next.missing_tags.contains(&tag) {
            next.missing_tags.retain(|missing| *missing != tag);
            next.keys.insert(tag, key);
            self.catch_up.record_progress(now);
        }
        self.assemble_change(now)
    }

    /// Asks for its closing each replica that is in the next epoch, and has neither sent nor been asked for it.
    pub(super) fn request_missed_closings(&mut self) {
        let epoch = self.bundle.epoch.next();
        for (replica, feed) in (0..).map(ReplicaId).zip(&mut self.feeds) {
            let state = &mut feed.connection.epoch;
            if state.announced == Some(epoch)
                && !feed.outlines.has_closing(epoch)
                && state.requested_closing.replace(epoch) != Some(epoch)
            {
                feed.budget.add_credit(KEY_CREDIT_BYTES);
                self.requests.push_back((replica, FeedRequest::GetClosing));
            }
        }
    }

    /// Requests one missing key, or all of them once the epoch is closed.
    pub(super) fn request_due_keys(&mut self, now: MonotonicTime) {
        let next = &mut self.next_bundle;
        let Some((outline, is_closed)) = &next.outline else {
            return;
        };
        if next.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        let is_downloading = self.site_sync.find_missing_delta().is_some();
        let key_count = if *is_closed {
            next.missing_tags.len()
        } else {
            usize::from(!is_downloading)
        };
        let mut round_trip_max = Duration::ZERO;
        for &tag in &next.missing_tags[..key_count] {
            let sources = (0..).map(ReplicaId).zip(&mut self.feeds);
            let source = sources
                .filter(|(_, feed)| feed.state.is_connected() && feed.outlines.has_outline(outline))
                .min_by_key(|(_, feed)| feed.outlines.key_request_time);
            if let Some((replica, feed)) = source {
                feed.outlines.key_request_time = now;
                feed.budget.add_credit(KEY_CREDIT_BYTES);
                let round_trip = self.uplink.estimate_path(now, replica).round_trip_min;
                round_trip_max = round_trip_max.max(round_trip.unwrap_or_default());
                self.requests.push_back((replica, FeedRequest::GetKey(tag)));
            }
        }
        // A faulty source cannot delay the retry by its round trip for long.
        let delay =
            round_trip_max.min(2 * KEY_INTERVAL) + self.uplink.estimate_uplink(now).queue_delay;
        next.next_request_time = now + KEY_INTERVAL + delay.min(10 * KEY_INTERVAL);
    }

    /// Chooses the outline whose keys are fetched. One of its f + 1 senders is correct.
    pub(super) fn choose_outline(&mut self, now: MonotonicTime) {
        let outlines = self.feeds.iter().map(|feed| &feed.outlines);
        let closed = outlines.clone().flat_map(|feed| &feed.closed);
        let candidates = (closed.map(|(outline, _)| (outline, true))).chain(
            outlines
                .flat_map(|feed| &feed.forecast)
                .map(|outline| (outline, false)),
        );
        let chosen = (candidates.clone())
            .filter(|(outline, _)| outline.epoch == self.bundle.epoch.next())
            .map(|candidate| {
                (
                    candidate,
                    candidates
                        .clone()
                        .filter(|other| *other == candidate)
                        .count(),
                )
            })
            .filter(|(_, count)| *count > self.bundle.get_fault_count_max())
            .max_by_key(|((_, is_closed), count)| (*is_closed, *count));
        let next = &mut self.next_bundle;
        let Some(((outline, is_closed), _)) = chosen else {
            return;
        };
        let chosen = Some((outline.clone(), is_closed));
        if next.outline == chosen {
            return;
        }
        let tags = outline.key_tags.as_flattened();
        next.keys.retain(|tag, _| tags.contains(tag));
        next.keys.extend(iter_tagged_keys(&self.bundle));
        next.missing_tags = Vec::from_iter(
            tags.iter()
                .copied()
                .filter(|tag| !next.keys.contains_key(tag)),
        );
        next.outline = chosen;
        if is_closed {
            next.next_request_time = now;
        }
    }

    fn assemble_change(&mut self, now: MonotonicTime) -> Result<(), FeedError> {
        let (next, quorum_size) = (&self.next_bundle, self.bundle.get_quorum_size());
        let Some((outline, is_closed)) = &next.outline else {
            return Ok(());
        };
        let find_key = |tag: &KeyTag| next.keys.get(tag).cloned();
        let Some(next_bundle) = outline.restore_bundle(&self.bundle, find_key) else {
            return Ok(());
        };
        if !is_closed {
            self.start_preview(now, next_bundle);
            return Ok(());
        }
        let closings = self
            .feeds
            .iter()
            .filter_map(|feed| feed.outlines.find_closing(outline));
        if closings.clone().count() < quorum_size {
            return Ok(());
        }
        let bundle_hash = next_bundle.compute_hash();
        let closings = closings.filter(|closing| closing.verify(&self.bundle, bundle_hash).is_ok());
        let closings = Vec::from_iter(closings.take(quorum_size).cloned());
        if closings.len() < quorum_size {
            return Ok(());
        }
        self.handle_epoch_change(
            now,
            &EpochChange {
                next_bundle,
                closings,
            },
        )
    }
}
