//! Suspends a feed for a [`Violation`], but never leaves a site without leases.

use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::{MonotonicTime, ReplicaId};

use super::state::FeedEvent;
use super::{FeedError, Subscriber, Violation, select_largest};

const SUSPENSION_MIN: Duration = Duration::from_secs(30);
const SUSPENSION_MAX: Duration = Duration::from_secs(240);

/// Volume proves no fault, and a new connection discards a backlog. Only a lasting flood reaches the
/// longer durations.
const VOLUME_SUSPENSION_MIN: Duration = Duration::from_millis(500);

/// Each further suspension is this many times as long, until [`SUSPENSION_RESET_DELAY`] passes without one.
const SUSPENSION_FACTOR: u32 = 4;
const SUSPENSION_RESET_DELAY: Duration = Duration::from_secs(600);

/// All suspensions end after this long without a fresh quorum. A shorter gap, as in a key rotation,
/// must not let a faulty replica back onto the uplink.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

/// The same while a suspended replica may be correct. It is less than a lease lasts beyond its renewal.
const UNPROVEN_QUORUM_TIMEOUT: Duration = Duration::from_millis(400);

/// A feed that is this far behind the others is not fresh. It exceeds the spread of commits and delays
/// between continents.
const FRESH_LAG_MAX: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub(super) struct SuspensionHistory {
    duration: Duration,
    reset_time: MonotonicTime,
    /// One of the suspensions since the last reset was for a proven fault.
    is_proven: bool,
    /// The last suspension ended for lack of a quorum.
    was_needed: bool,
}

impl Subscriber {
    /// Returns when the suspended feeds are needed, if there are any.
    pub(super) fn poll_quorum_timeout(&self) -> Option<MonotonicTime> {
        let suspended = self.feeds.iter().filter(|feed| feed.state.is_suspended());
        let is_proven = suspended.map(|feed| feed.suspensions.is_proven).min()?;
        if self.count_connected_feeds() < self.bundle.get_quorum_size() {
            return Some(MonotonicTime::ZERO);
        }
        Some(
            self.last_quorum_time
                + if is_proven {
                    QUORUM_TIMEOUT
                } else {
                    UNPROVEN_QUORUM_TIMEOUT
                },
        )
    }

    /// Suspends `replica`, unless the other connections are no quorum. They must also be fresh if the
    /// violation is only volume, or if the quorum needed `replica` during its last suspension.
    pub(super) fn suspend_feed(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        violation: Violation,
    ) -> Result<(), FeedError> {
        if self.count_connected_feeds() <= self.bundle.get_quorum_size() {
            return Ok(());
        }
        let quorum_time = self.find_quorum_time_without(replica);
        let history = &mut self.feeds[usize::from(replica.0)].suspensions;
        if now >= std::mem::replace(&mut history.reset_time, now + SUSPENSION_RESET_DELAY) {
            (history.duration, history.is_proven) = (Duration::ZERO, false);
        }
        let is_proven = history.is_proven || violation != Violation::ExcessVolume;
        let duration_min = if is_proven {
            SUSPENSION_MIN
        } else {
            VOLUME_SUSPENSION_MIN
        };
        let duration = (SUSPENSION_FACTOR * history.duration).clamp(duration_min, SUSPENSION_MAX);
        self.last_quorum_time = match quorum_time {
            _ if is_proven && !history.was_needed => now,
            Some(time) if now < time + UNPROVEN_QUORUM_TIMEOUT => time,
            _ => return Ok(()),
        };
        (history.duration, history.is_proven, history.was_needed) = (duration, is_proven, false);
        self.replace_connection(replica, FeedEvent::RuleViolated(now + duration));
        Err(FeedError::Suspended(violation, duration))
    }

    /// Closes the connection of `replica` if the other feeds are a fresh quorum. The next connection opens
    /// at once, and its filter omits the versions of the backlog.
    pub(super) fn discard_backlog(&mut self, now: MonotonicTime, replica: ReplicaId) {
        let quorum_time = self.find_quorum_time_without(replica);
        if quorum_time.is_some_and(|time| now < time + UNPROVEN_QUORUM_TIMEOUT) {
            tracing::info!(%replica, "feed delivers an obsolete backlog; reconnecting");
            self.feeds[usize::from(replica.0)].budget.discard_savings();
            self.replace_connection(replica, FeedEvent::BacklogExceeded);
        }
    }

    /// Returns when the feeds other than that of `replica` were last a fresh quorum.
    fn find_quorum_time_without(&self, replica: ReplicaId) -> Option<MonotonicTime> {
        let mut fresh_times = self.list_fresh_times();
        fresh_times[usize::from(replica.0)] = None;
        select_largest(fresh_times, self.bundle.get_quorum_size())
    }

    pub(super) fn resume_needed_feeds(&mut self, now: MonotonicTime) {
        if self.poll_quorum_timeout().is_some() {
            let quorum_time =
                select_largest(self.list_fresh_times(), self.bundle.get_quorum_size());
            self.last_quorum_time = self.last_quorum_time.max(quorum_time.unwrap_or_default());
        }
        if self.poll_quorum_timeout().is_some_and(|time| time <= now) {
            for feed in &mut self.feeds {
                feed.suspensions.was_needed |= feed.state.is_suspended();
                feed.state.apply_event(FeedEvent::QuorumLost);
            }
        }
    }

    pub(super) fn count_connected_feeds(&self) -> usize {
        self.feeds
            .iter()
            .filter(|feed| feed.state.is_connected())
            .count()
    }

    /// Lists when each connected feed last delivered a fresh attestation of the current header.
    pub(super) fn list_fresh_times(&self) -> [Option<MonotonicTime>; REPLICA_COUNT_MAX] {
        let feeds = self
            .feeds
            .each_ref()
            .map(|feed| feed.state.is_connected().then_some(feed));
        let header_hash = self.site_sync.get_header_hash();
        let expiries = feeds.map(|feed| Some(feed?.get_expiry(header_hash)));
        let reference = select_largest(expiries, self.bundle.get_fault_count_max() + 1);
        feeds.map(|feed| {
            let candidate = feed?.attestations.find_candidate(header_hash);
            let fresh =
                candidate.filter(|candidate| Some(candidate.expiry + FRESH_LAG_MAX) >= reference);
            // A standby feed counts as fresh until it has had the time to resume.
            fresh
                .map(|candidate| candidate.arrival_time)
                .max(feed?.standby_time)
        })
    }
}
