//! Collects the inputs of the [`policy`], and sends its decisions to the replicas.

use std::time::Duration;

use qlease_core::feed::FeedRequest;
use qlease_core::{Digest, MonotonicTime, ReplicaId, WallTime};

use super::policy::{self, FeedStatus, SiteStatus};
use super::state::FeedEvent;
use super::uplink::UplinkLevel;
use super::{Feed, Subscriber, select_largest};

/// A feed lags if it is further than this behind f + 1 others. The lag compares signed expiries, so a
/// queue that delays all feeds does not add to it. The standby pauses once the active quorum has lagged for
/// as long again. A retransmission between replicas ends sooner, and resuming would only lengthen the queue.
const ACTIVE_LAG_MAX: Duration = Duration::from_millis(100);
const STANDBY_PAUSE: Duration = Duration::from_millis(250);

/// Follows whether the active quorum keeps up.
#[derive(Debug, Default)]
pub(super) struct StandbyMonitor {
    lag_start_time: Option<MonotonicTime>,
    pause_end_time: MonotonicTime,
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
    pub(super) fn update_settings(&mut self, now: MonotonicTime) {
        if self.is_download_slow() {
            self.uplink.record_congestion(now);
        }
        let level = self.uplink.estimate_uplink(now).level;
        let leading_header = (level >= UplinkLevel::Thin).then(|| self.find_leading_header());
        let leading_header = leading_header.flatten();
        if let Some((reference, leading_hash)) = leading_header {
            self.monitor_standby(now, reference, leading_hash);
        }
        let site = SiteStatus {
            level,
            quorum_size: self.bundle.get_quorum_size(),
            version: self.site_sync.get_version(),
            downloading_version: (level == UplinkLevel::Congested
                && self.is_download_urgent()
                && self.download.is_long(now))
            .then(|| self.site_sync.get_known_versions().versions[0]),
            permits_standby: leading_header.is_some() && now >= self.standby.pause_end_time,
        };
        let reference = leading_header.map_or(WallTime::ZERO, |(reference, _)| reference);
        let statuses = self.list_statuses(now, reference);
        for (replica, settings) in (0..)
            .map(ReplicaId)
            .zip(policy::decide_settings(site, &statuses))
        {
            let feed = &mut self.feeds[usize::from(replica.0)];
            if !feed.state.is_connected() {
                continue;
            }
            if feed.state.is_standby() {
                feed.standby_time = Some(now);
            }
            feed.state.apply_event(match settings.is_standby() {
                true => FeedEvent::StandbyStarted,
                false => FeedEvent::StandbyEnded(now + self.idle_timeout),
            });
            let previous = std::mem::replace(&mut feed.connection.settings, settings);
            if previous.route.is_some() && settings.route.is_none() {
                feed.connection.path.schedule_early_probe(now);
            }
            if previous != settings {
                (self.requests).push_back((replica, FeedRequest::Configure(settings)));
            }
            // A standby feed can be silent, and its probes keep the NAT entry.
            if settings.is_standby() {
                self.send_due_probe(now, replica);
            }
        }
    }

    /// Returns the last settings of `replica` as a request, which is harmless to repeat.
    pub(crate) fn get_settings_request(&self, replica: ReplicaId) -> FeedRequest {
        FeedRequest::Configure(self.feeds[usize::from(replica.0)].connection.settings)
    }

    /// Sets when each replica is asked to sign a new time batch.
    pub(super) fn schedule_time_requests(&mut self, now: MonotonicTime) {
        let feeds = self
            .feeds
            .iter()
            .zip(self.list_statuses(now, WallTime::ZERO));
        let connected = feeds.filter(|(feed, _)| feed.state.is_connected());
        let statuses = Vec::from_iter(connected.map(|(_, status)| status));
        let delays = policy::decide_time_delays(self.uplink.estimate_uplink(now).level, &statuses);
        let connected = self
            .feeds
            .iter_mut()
            .filter(|feed| feed.state.is_connected());
        for (feed, delay) in connected.zip(delays) {
            feed.connection.time_request_at = Some(now + delay);
        }
    }

    fn list_statuses(&self, now: MonotonicTime, reference: WallTime) -> Vec<FeedStatus> {
        let feeds = self.bundle.iter_replica_ids().zip(&self.feeds);
        Vec::from_iter(feeds.map(|(replica, feed)| FeedStatus {
            settings: feed.connection.settings,
            path: self.uplink.estimate_path(now, replica),
            address: (feed.state.get_ticket()).map(|ticket| (feed.connection.path.token, ticket)),
            drops_fragments: feed.connection.path.drops_fragments(now),
            sent_version: feed.connection.expected.version.unwrap_or_default(),
            is_lagging: feed.is_lagging(self.site_sync.get_header_hash(), reference),
            lagged_at: feed.lagged_at,
        }))
    }

    fn monitor_standby(&mut self, now: MonotonicTime, reference: WallTime, leading_hash: Digest) {
        let header_hash = self.site_sync.get_header_hash();
        let is_fresh =
            |feed: &&Feed| !feed.state.is_standby() && !feed.is_lagging(header_hash, reference);
        if !self.feeds.iter().any(|feed| feed.state.is_standby())
            || self.feeds.iter().filter(is_fresh).count() >= self.bundle.get_quorum_size()
        {
            self.standby.lag_start_time = None;
        } else if now >= *self.standby.lag_start_time.get_or_insert(now) + ACTIVE_LAG_MAX {
            for feed in &mut self.feeds {
                if !feed.state.is_standby() && feed.is_lagging(leading_hash, reference) {
                    feed.lagged_at = Some(now);
                }
            }
            self.standby.pause_end_time = now + STANDBY_PAUSE;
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
