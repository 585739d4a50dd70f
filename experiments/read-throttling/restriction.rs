//! Suspends a feed for a [violation](super::violation), and throttles one beyond its [budget](super::budget).
//!
//! Either needs a quorum of other feeds, so neither leaves a site without leases.

use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId};

use super::state::FeedEvent;
use super::{Feed, FeedError, Subscriber, select_largest};

/// A replica's suspension doubles from this duration.
const SUSPENSION_MIN: Duration = Duration::from_secs(30);
const SUSPENSION_MAX: Duration = Duration::from_secs(240);

/// The doubling starts again after this long without a suspension.
const SUSPENSION_RESET_DELAY: Duration = Duration::from_secs(600);

/// All restrictions end after this long without a fresh quorum. A shorter gap, as in a key rotation or
/// at the start of a flood, must not let that flood back onto the uplink.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

/// A feed that is this far behind the others is no substitute for a restricted one. It exceeds the
/// spread of commits and delays between continents.
const SUBSTITUTE_LAG_MAX: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub(super) struct SuspensionBackoff {
    duration: Duration,
    reset_time: MonotonicTime,
}

impl Feed {
    fn is_read(&self) -> bool {
        self.state.is_connected() && !self.is_throttled
    }
}

impl Subscriber {
    /// Returns whether the driver must leave the frames and datagrams of `replica` unread.
    pub(crate) fn is_throttled(&self, replica: ReplicaId) -> bool {
        self.feeds[usize::from(replica.0)].is_throttled
    }

    /// Returns when the restricted feeds are needed, if there are any.
    pub(super) fn poll_quorum_timeout(&self) -> Option<MonotonicTime> {
        self.feeds
            .iter()
            .find(|feed| feed.state.is_suspended() || feed.is_throttled)?;
        if self.count_read_feeds() < self.bundle.get_quorum_size() {
            return Some(MonotonicTime::ZERO);
        }
        Some(self.last_quorum_time + QUORUM_TIMEOUT)
    }

    /// Suspends `replica` if its last message was a violation, unless the other feeds are no quorum.
    pub(super) fn enforce_violation(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
    ) -> Result<(), FeedError> {
        let index = usize::from(replica.0);
        let violation = self.feeds[index].connection.expected.violation.take();
        let Some(violation) =
            violation.filter(|_| self.count_read_feeds() > self.bundle.get_quorum_size())
        else {
            return Ok(());
        };
        let backoff = &mut self.feeds[index].suspensions;
        if now >= std::mem::replace(&mut backoff.reset_time, now + SUSPENSION_RESET_DELAY) {
            backoff.duration = Duration::ZERO;
        }
        let duration = (2 * backoff.duration).clamp(SUSPENSION_MIN, SUSPENSION_MAX);
        backoff.duration = duration;
        self.last_quorum_time = self.last_quorum_time.max(now);
        self.replace_connection(replica, FeedEvent::RuleViolated(now + duration));
        Err(FeedError::Suspended(violation, duration))
    }

    pub(super) fn update_restrictions(&mut self, now: MonotonicTime) {
        self.budgets
            .close_due_window(now, self.bundle.get_fault_count_max());
        if self.poll_quorum_timeout().is_some() {
            self.last_quorum_time = self
                .last_quorum_time
                .max(self.find_quorum_time().unwrap_or_default());
        }
        let has_lost_quorum = self.poll_quorum_timeout().is_some_and(|time| time <= now);
        for replica in self.bundle.iter_replica_ids() {
            let index = usize::from(replica.0);
            let is_overdrawn = self.budgets.is_overdrawn(replica);
            let was_throttled =
                std::mem::replace(&mut self.feeds[index].is_throttled, is_overdrawn);
            let mut is_needed = has_lost_quorum;
            if is_overdrawn && !was_throttled {
                let quorum_time = self
                    .find_quorum_time()
                    .filter(|time| now < *time + QUORUM_TIMEOUT);
                self.last_quorum_time = self.last_quorum_time.max(quorum_time.unwrap_or_default());
                is_needed |= quorum_time.is_none();
            }
            if is_needed {
                self.feeds[index].is_throttled = false;
                self.feeds[index].state.apply_event(FeedEvent::QuorumLost);
                self.budgets.cancel_debt(replica);
            }
        }
    }

    fn count_read_feeds(&self) -> usize {
        self.feeds.iter().filter(|feed| feed.is_read()).count()
    }

    /// Returns when the feeds that are being read last delivered a fresh quorum.
    fn find_quorum_time(&self) -> Option<MonotonicTime> {
        let feeds = self
            .feeds
            .each_ref()
            .map(|feed| feed.is_read().then_some(feed));
        let header_hash = self.site_sync.get_header_hash();
        let expiries = feeds.map(|feed| Some(feed?.get_expiry(header_hash)));
        let reference = select_largest(expiries, self.bundle.get_fault_count_max() + 1);
        let fresh_times = feeds.map(|feed| {
            let candidate = feed?.attestations.find_candidate(header_hash);
            let fresh = candidate
                .filter(|candidate| Some(candidate.expiry + SUBSTITUTE_LAG_MAX) >= reference);
            // A standby feed counts as fresh until it has had the time to resume.
            fresh
                .map(|candidate| candidate.arrival_time)
                .max(feed?.delays.standby_time)
        });
        select_largest(fresh_times, self.bundle.get_quorum_size())
    }
}
