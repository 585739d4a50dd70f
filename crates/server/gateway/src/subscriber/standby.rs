//! Defers the attestations of the feeds beyond a quorum on a thin uplink
//! (`journal/standby-feeds.md`).
//!
//! A faulty replica can join the active quorum and then stop. All feeds then resume, and that
//! replica is the first choice for the next standby.

use std::cmp::Reverse;
use std::time::Duration;

use qlease_core::{Digest, MonotonicTime, WallTime};

use super::state::FeedEvent;
use super::{Feed, Subscriber, select_largest};

/// A chain value that is this much later than the fastest has met a queue. One version causes that
/// on an uplink below about 5 Mbit/s.
const QUEUE_DELAY_MIN: Duration = Duration::from_millis(60);

/// A short queue drops datagrams before it delays any that long. So this delay suffices while f + 1 feeds
/// have had a loss within [`OVERFLOW_DURATION`], which random loss rarely causes.
const OVERFLOW_QUEUE_DELAY_MIN: Duration = Duration::from_millis(15);
const OVERFLOW_DURATION: Duration = Duration::from_millis(200);

/// How long a feed counts as queued after such a value.
const QUEUED_DURATION: Duration = Duration::from_secs(60);

/// How far the monotonic clock may drift from a replica's clock between two chain values.
const OFFSET_DRIFT_PER_VALUE_US: i128 = 100;

/// A feed lags if it is further than this behind f + 1 others. The lag compares signed expiries,
/// so a queue that delays all feeds does not add to it.
const ACTIVE_LAG_MAX: Duration = Duration::from_millis(100);

/// All feeds resume when the active quorum lags for this long. A retransmission between replicas
/// ends sooner, and resuming for it would only lengthen the queue.
const LAG_TIMEOUT: Duration = Duration::from_millis(100);

/// How long all feeds stay active after one has lagged.
const STANDBY_RETRY_DELAY: Duration = Duration::from_millis(250);

/// One replica's signed time for two gateways fills 2 Mbit/s for 20 ms, so this spacing builds no queue.
const TIME_REQUEST_SPACING: Duration = Duration::from_millis(25);

/// The further wait for the active quorum's signed time, before the standby feeds are asked.
const STANDBY_TIME_REQUEST_DELAY: Duration = Duration::from_millis(100);

/// What one feed's delays say about the uplink and the replica.
#[derive(Debug, Default)]
pub(super) struct FeedDelays {
    /// The recent minimum of monotonic arrival time minus expiry.
    offset_min_us: Option<i128>,
    pub(super) round_trip_min: Option<Duration>,
    /// How much later than the fastest the last chain value arrived.
    pub(super) queue_delay: Duration,
    queued_until: MonotonicTime,
    /// When the feed last ended a standby by lagging.
    lagged_at: Option<MonotonicTime>,
    /// The last time at which the feed was on standby.
    pub(super) standby_time: Option<MonotonicTime>,
}

impl FeedDelays {
    pub(super) fn record_value(&mut self, now: MonotonicTime, expiry: WallTime) {
        let offset_us = i128::from(now.0) - i128::from(expiry.0);
        let offset_min_us = self.offset_min_us.map_or(offset_us, |minimum| {
            offset_us.min(minimum + OFFSET_DRIFT_PER_VALUE_US)
        });
        self.offset_min_us = Some(offset_min_us);
        self.queue_delay = Duration::from_micros(
            offset_us
                .abs_diff(offset_min_us)
                .try_into()
                .unwrap_or(u64::MAX),
        );
    }

    /// Takes the time to any answer, which is at least a round trip.
    pub(super) fn record_answer_time(&mut self, duration: Duration) -> Duration {
        *(self.round_trip_min).insert(duration.min(self.round_trip_min.unwrap_or(duration)))
    }

    /// Takes the `round_trip` of a request whose answer followed the last chain value on its transport.
    /// No queue exceeds it, so a larger `queue_delay` is a clock step, and moves `offset_min_us`.
    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        let round_trip_min = self.record_answer_time(round_trip);
        if self.queue_delay > round_trip + QUEUE_DELAY_MIN
            && let Some(offset_min_us) = &mut self.offset_min_us
        {
            let queue_delay = round_trip - round_trip_min;
            *offset_min_us += (self.queue_delay - queue_delay).as_micros() as i128;
            self.queue_delay = queue_delay;
        }
    }

    /// Only a datagram shows a thin uplink, because TCP also delays values after a loss.
    pub(super) fn record_datagram_value(
        &mut self,
        now: MonotonicTime,
        expiry: WallTime,
        delay_min: Duration,
    ) {
        self.record_value(now, expiry);
        if self.queue_delay >= delay_min {
            self.queued_until = now + QUEUED_DURATION;
        }
    }
}

impl Feed {
    /// Returns zero if the feed is disconnected or has not attested `header_hash`.
    pub(super) fn get_expiry(&self, header_hash: Digest) -> WallTime {
        let candidate = self.attestations.find_candidate(header_hash);
        candidate
            .filter(|_| self.state.is_connected())
            .map_or(WallTime::ZERO, |candidate| candidate.expiry)
    }

    fn is_lagging(&self, header_hash: Digest, reference: WallTime) -> bool {
        self.get_expiry(header_hash) + ACTIVE_LAG_MAX < reference
    }
}

impl Subscriber {
    /// Starts or ends the standby. The routes carry the result to the replicas.
    pub(super) fn update_standby(&mut self, now: MonotonicTime) {
        for feed in self.feeds.iter_mut().filter(|feed| feed.state.is_standby()) {
            feed.delays.standby_time = Some(now);
        }
        if !self.is_uplink_thin(now) || now < self.next_standby_time {
            return self.end_standby(now);
        }
        let Some((reference, leading_hash)) = self.find_leading_header() else {
            return self.end_standby(now);
        };
        let has_standby = self.feeds.iter().any(|feed| feed.state.is_standby());
        let is_lagging = |feed: &Feed| feed.is_lagging(self.site_sync.get_header_hash(), reference);
        let mut active = Vec::from_iter(&mut self.feeds);
        active.retain(|feed| !feed.state.is_standby());
        active.sort_by_key(|feed| {
            (
                is_lagging(feed),
                feed.delays.lagged_at,
                feed.delays.offset_min_us,
            )
        });
        let quorum_size = self.bundle.get_quorum_size();
        if !is_lagging(active[quorum_size - 1]) {
            self.lag_start_time = None;
            for feed in &mut active[quorum_size..] {
                feed.state.apply_event(FeedEvent::StandbyStarted);
            }
        } else if has_standby && now >= *self.lag_start_time.get_or_insert(now) + LAG_TIMEOUT {
            for feed in active {
                if feed.is_lagging(leading_hash, reference) {
                    feed.delays.lagged_at = Some(now);
                }
            }
            self.next_standby_time = now + STANDBY_RETRY_DELAY;
            self.end_standby(now);
        }
    }

    /// Sets when each replica is asked to sign a new time batch: at once, except on a thin uplink.
    pub(super) fn schedule_time_requests(&mut self, now: MonotonicTime) {
        let spacing = TIME_REQUEST_SPACING * u32::from(self.is_uplink_thin(now));
        let mut feeds = Vec::from_iter(
            self.feeds
                .iter_mut()
                .filter(|feed| feed.state.is_connected()),
        );
        feeds.sort_by_key(|feed| (feed.state.is_standby(), Reverse(feed.delays.offset_min_us)));
        for (index, feed) in (0..).zip(feeds) {
            feed.connection.time_request_at = Some(
                now + spacing * index
                    + STANDBY_TIME_REQUEST_DELAY * u32::from(feed.state.is_standby()),
            );
        }
    }

    /// Returns the delay from which a chain value shows a thin uplink.
    pub(super) fn select_queue_delay_min(&self, now: MonotonicTime) -> Duration {
        if self.is_uplink_lossy(now, OVERFLOW_DURATION) {
            OVERFLOW_QUEUE_DELAY_MIN
        } else {
            QUEUE_DELAY_MIN
        }
    }

    pub(super) fn is_uplink_thin(&self, now: MonotonicTime) -> bool {
        let queued_feeds = self
            .feeds
            .iter()
            .filter(|feed| now < feed.delays.queued_until);
        queued_feeds.count() >= self.bundle.get_quorum_size()
    }

    fn end_standby(&mut self, now: MonotonicTime) {
        self.lag_start_time = None;
        for feed in &mut self.feeds {
            feed.state
                .apply_event(FeedEvent::StandbyEnded(now + self.idle_timeout));
        }
    }

    /// Finds the latest expiry that f + 1 replicas attest for one header, and that header's hash.
    fn find_leading_header(&self) -> Option<(WallTime, Digest)> {
        let latest_hashes = self
            .feeds
            .iter()
            .filter_map(|feed| feed.attestations.get_latest_hash());
        latest_hashes
            .chain([self.site_sync.get_header_hash()])
            .map(|hash| {
                let expiries = self.feeds.each_ref().map(|feed| feed.get_expiry(hash));
                let rank = self.bundle.get_fault_count_max() + 1;
                (select_largest(expiries, rank), hash)
            })
            .filter(|(expiry, _)| *expiry > WallTime::ZERO)
            .max()
    }
}
