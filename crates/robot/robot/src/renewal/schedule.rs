//! When a robot renews: on its phase, before a short lease ends, and when a gateway gives it cause.
//!
//! The phase never moves, so neither an outage nor a site change synchronizes the fleet.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::timing::RENEWAL_BUDGET;

use crate::event::Outbox;
use crate::traffic::compute_backoff;
use crate::traffic::policy::{
    CHAIN_VALUE_INTERVAL, GAP_MARGIN, POLL_DELAY_INITIAL, RECOVERY_SPREAD,
};
use crate::transfer::Channel;
use crate::{ConservativeReason, Event};

/// The most missed renewals that are reported after a suspend.
const MISSED_EVENT_COUNT_MAX: u64 = 32;

#[derive(Debug)]
pub(super) struct Schedule {
    interval: Duration,
    next_scheduled_at: MonotonicTime,
    /// When an additional renewal keeps [`GAP_MARGIN`].
    margin_renewal_at: Option<MonotonicTime>,
    /// The scheduled renewal that is due and not finished.
    pending_scheduled_at: Option<MonotonicTime>,
    /// At the latest when the lease has only the renewal budget left.
    renewal_due_at: MonotonicTime,
    short_lease_count: u32,
    renewed_at: MonotonicTime,
    valid_until: MonotonicTime,
    requested_renewals: TokenBucket,
}

impl Schedule {
    /// Creates a schedule with a random phase and an additional renewal at `now`.
    pub(super) fn new(now: MonotonicTime, channel: &mut Channel, interval: Duration) -> Self {
        Self {
            interval,
            next_scheduled_at: now + channel.sample_delay(interval),
            margin_renewal_at: None,
            pending_scheduled_at: None,
            renewal_due_at: now,
            short_lease_count: 0,
            renewed_at: MonotonicTime::MAX,
            valid_until: MonotonicTime::ZERO,
            requested_renewals: TokenBucket::default(),
        }
    }

    pub(super) fn get_next_scheduled_time(&self) -> MonotonicTime {
        self.next_scheduled_at
    }

    /// Returns when the next renewal of any kind is due.
    pub(super) fn get_due_time(&self) -> MonotonicTime {
        self.get_regular_due_time()
            .min(self.margin_renewal_at.unwrap_or(MonotonicTime::MAX))
    }

    fn get_regular_due_time(&self) -> MonotonicTime {
        self.next_scheduled_at.min(self.renewal_due_at)
    }

    /// Returns whether chain values are useful. Just before a renewal they would leave it nothing to fetch.
    pub(super) fn needs_chain_values(&self, now: MonotonicTime) -> bool {
        self.renewed_at + CHAIN_VALUE_INTERVAL <= now
            && now + RENEWAL_BUDGET < self.get_regular_due_time()
    }

    /// Plans an additional renewal for when the lease has [`GAP_MARGIN`] left, within the last quarter of
    /// the interval. Chain values cancel it, unless a site change has ended the chains. So does a call
    /// without `has_spare_airtime`, because these renewals concentrate the site's downloads.
    pub(super) fn keep_gap_margin(&mut self, now: MonotonicTime, has_spare_airtime: bool) {
        let earliest = self.next_scheduled_at - self.interval * 6 / 25;
        let target = earliest.max(self.valid_until - GAP_MARGIN);
        // An unanswered renewal is still being retried, so another one would gain nothing.
        let is_needed = self.pending_scheduled_at.is_none()
            && target < self.next_scheduled_at
            && (earliest - 2 * RENEWAL_BUDGET..target).contains(&now);
        self.margin_renewal_at = (is_needed && has_spare_airtime).then_some(target);
    }

    /// Makes the latest scheduled time up to `now` pending, and reports unfinished earlier ones.
    pub(super) fn advance_phase(
        &mut self,
        now: MonotonicTime,
        outbox: &mut Outbox,
        reason: ConservativeReason,
    ) {
        if now < self.next_scheduled_at {
            return;
        }
        let interval_us = self.interval.as_micros() as u64;
        let overdue_count = (now.0 - self.next_scheduled_at.0) / interval_us;
        self.next_scheduled_at.0 +=
            overdue_count.saturating_sub(MISSED_EVENT_COUNT_MAX) * interval_us;
        for _ in 0..=overdue_count.min(MISSED_EVENT_COUNT_MAX) {
            if let Some(scheduled_at) = self.pending_scheduled_at.replace(self.next_scheduled_at) {
                outbox.push_event(Event::RenewalMissed {
                    scheduled_at,
                    reason,
                });
            }
            self.next_scheduled_at += self.interval;
        }
        self.renewal_due_at = now;
    }

    /// Notes a verified certificate, with `valid_until` of `None` if it had already expired. Returns
    /// the scheduled time that it answers.
    pub(super) fn record_lease(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        valid_until: Option<MonotonicTime>,
    ) -> Option<MonotonicTime> {
        (self.renewed_at, self.valid_until) = (now, valid_until.unwrap_or(now));
        self.margin_renewal_at = None;
        let ending_at = self.valid_until - RENEWAL_BUDGET;
        let earliest =
            now + compute_backoff(POLL_DELAY_INITIAL, self.short_lease_count, self.interval);
        self.renewal_due_at = ending_at.max(earliest);
        if self.renewal_due_at < self.next_scheduled_at {
            // In a stall the whole site holds the same last lease, and must not renew all at once.
            self.renewal_due_at =
                earliest + channel.sample_delay(ending_at.saturating_duration_since(earliest));
        }
        self.short_lease_count = if ending_at < now + self.interval / 4 {
            self.short_lease_count.saturating_add(1)
        } else {
            0
        };
        valid_until.and_then(|_| self.pending_scheduled_at.take())
    }

    /// Notes that the lease ends `loss` earlier on the monotonic clock.
    pub(super) fn shorten_lease(&mut self, loss: Duration) {
        self.valid_until = self.valid_until - loss;
        self.renewal_due_at = self.renewal_due_at - loss;
    }

    /// Makes a renewal due soon, at most once in each interval with bursts of two. The delay is random,
    /// because a faulty gateway can cause this in a whole site at once.
    pub(super) fn request_renewal(&mut self, now: MonotonicTime, channel: &mut Channel) {
        if self
            .requested_renewals
            .try_charge_cost(now, self.interval, 2 * self.interval)
        {
            self.renewal_due_at = self
                .renewal_due_at
                .min(now + channel.sample_delay(RECOVERY_SPREAD));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn margin_renewal_keeps_the_phase_and_congestion_cancels_it() {
        let from_millis = MonotonicTime::from_millis;
        let mut schedule = Schedule {
            interval: Duration::from_secs(2),
            next_scheduled_at: from_millis(2000),
            margin_renewal_at: None,
            pending_scheduled_at: None,
            renewal_due_at: from_millis(2500),
            short_lease_count: 0,
            renewed_at: MonotonicTime::ZERO,
            valid_until: from_millis(2800),
            requested_renewals: TokenBucket::default(),
        };
        for (now_ms, has_spare_airtime, expected_ms) in [(1000, true, 1750), (1600, false, 2000)] {
            schedule.keep_gap_margin(from_millis(now_ms), has_spare_airtime);
            assert_eq!(schedule.get_due_time(), from_millis(expected_ms));
            assert_eq!(schedule.get_next_scheduled_time(), from_millis(2000));
        }
    }
}
