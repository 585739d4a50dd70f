//! Tells each replica which messages to omit (`journal/feed-filters.md`).
//!
//! Without a filter, a replica that catches up sends every version that the gateway already has, and
//! chain values take the capacity that a congested uplink needs to drain its queue.

use std::time::Duration;

use qlease_core::feed::{FeedFilter, FeedRequest};
use qlease_core::{MonotonicTime, ReplicaId};

use super::{Subscriber, select_largest};

/// With this queueing delay renewals already miss P5, so throttling delays none that would meet it.
const CONGESTION_DELAY_MIN: Duration = Duration::from_millis(300);

/// How long the feeds stay throttled after such a delay.
const THROTTLE_DURATION: Duration = Duration::from_secs(5);

/// A feed that lags by more versions than this gets a new filter.
const VERSION_LAG_MAX: u64 = 4;

/// On a thin uplink, the first attestations of an epoch wait this long, and a further spacing for each
/// earlier replica. Together with the epoch change they would overflow the queue, and TCP then needs up
/// to 1.3 s for the change (`journal/bugs/rotation-delays-renewals.md`).
const EPOCH_DELAY_MIN_MS: u16 = 250;
const EPOCH_DELAY_SPACING_MS: u16 = 30;

impl Subscriber {
    /// Returns the queueing delay that the latest chain values of a quorum have met.
    pub(super) fn compute_queue_delay(&self) -> Duration {
        let delays = self
            .feeds
            .each_ref()
            .map(|feed| feed.delays.queue_delay * u32::from(feed.state.is_connected()));
        select_largest(delays, self.bundle.get_quorum_size())
    }

    pub(super) fn update_throttling(&mut self, now: MonotonicTime) {
        self.throttle_deadline.take_if(|deadline| *deadline <= now);
        self.has_epoch_delays = self.is_uplink_thin(now);
        // A starting gateway underestimates a queue, because it has not seen the idle uplink.
        if self.compute_queue_delay() >= CONGESTION_DELAY_MIN || self.is_download_slow() {
            self.throttle_deadline = Some(now + THROTTLE_DURATION);
        }
    }

    pub(super) fn update_filter(&mut self, replica: ReplicaId) {
        let epoch_delay_ms = EPOCH_DELAY_MIN_MS + EPOCH_DELAY_SPACING_MS * u16::from(replica.0);
        let filter = FeedFilter {
            version_min: self.site_sync.get_version(),
            is_throttled: self.throttle_deadline.is_some(),
            epoch_delay_ms: epoch_delay_ms * u16::from(self.has_epoch_delays),
        };
        let feed = &mut self.feeds[usize::from(replica.0)];
        let connection = &mut feed.connection;
        let sent_version = connection.expected.version.unwrap_or_default();
        let feed_version = sent_version.max(connection.filter.version_min);
        let is_lagging = filter.version_min.0.saturating_sub(feed_version.0) > VERSION_LAG_MAX;
        if feed.state.is_connected()
            && (is_lagging
                || filter.is_throttled != connection.filter.is_throttled
                || filter.epoch_delay_ms != connection.filter.epoch_delay_ms)
        {
            connection.filter = filter;
            self.requests
                .push_back((replica, FeedRequest::SetFilter(filter)));
        }
    }
}
