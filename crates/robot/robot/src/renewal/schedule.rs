//! When a robot syncs and renews.
//!
//! Renewals are scheduled one interval apart, and the syncs divide that interval evenly. The phase is
//! random, so neither an outage nor a site change synchronizes the fleet. A gateway can advance it at
//! a bounded rate, but never postpone it (P5).

use core::time::Duration;

use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::{SYNC_PERIOD_MAX, divide_renewal_interval};
use qlease_core::timing::RENEWAL_BUDGET;
use qlease_core::{Backoff, MonotonicTime};

use crate::channel::Channel;
use crate::event::Outbox;
use crate::policy::{POLL_DELAY_INITIAL, SYNC_ADVANCE_DIVISOR, SYNC_DELAY_MAX};
use crate::{ConservativeReason, Event};

/// The most missed renewals that are reported after a suspend.
const MISSED_EVENT_COUNT_MAX: u64 = 32;

#[derive(Debug)]
pub(super) struct Schedule {
    interval: Duration,
    next_renewal_at: MonotonicTime,
    /// Not after `next_renewal_at`.
    next_sync_at: MonotonicTime,
    /// How long after `next_sync_at` the sync leaves.
    sync_delay: Duration,
    /// The scheduled renewal that is due and not finished.
    pending_renewal_at: Option<MonotonicTime>,
    /// When the robot needs another lease, whatever it costs.
    lease_due_at: MonotonicTime,
    short_lease_backoff: Backoff,
    valid_until: MonotonicTime,
    requested_renewals: TokenBucket,
    urgent_renewals: TokenBucket,
    advances: TokenBucket,
}

impl Schedule {
    /// Creates a schedule with an additional renewal at `now`.
    pub(super) fn new(
        now: MonotonicTime,
        first_renewal_at: MonotonicTime,
        interval: Duration,
    ) -> Self {
        let mut schedule = Self {
            interval,
            next_renewal_at: first_renewal_at,
            next_sync_at: now,
            sync_delay: Duration::ZERO,
            pending_renewal_at: None,
            lease_due_at: now,
            short_lease_backoff: Backoff::new(POLL_DELAY_INITIAL, interval),
            valid_until: MonotonicTime::ZERO,
            requested_renewals: TokenBucket::default(),
            urgent_renewals: TokenBucket::default(),
            advances: TokenBucket::default(),
        };
        schedule.plan_sync(now, SYNC_PERIOD_MAX);
        schedule
    }

    pub(super) fn get_next_renewal_time(&self) -> MonotonicTime {
        self.next_renewal_at
    }

    pub(super) fn has_lease(&self, now: MonotonicTime) -> bool {
        now < self.valid_until
    }

    pub(super) fn get_next_sync_time(&self) -> MonotonicTime {
        self.next_sync_at + self.sync_delay
    }

    /// Returns when the robot must have asked for a lease, with any fragments.
    pub(super) fn get_lease_due_time(&self) -> MonotonicTime {
        self.lease_due_at
    }

    /// Starts the sync that is due at `now`, and plans the next within `period_max`. A lease is due with
    /// it if a renewal is scheduled, or if the held one would not outlast the next sync by `margin`.
    /// Without a margin, in an overload, only the end of the lease makes one due. That saves certificates,
    /// and lets the queue spread the robots that renew together.
    pub(super) fn begin_sync(
        &mut self,
        now: MonotonicTime,
        period_max: Duration,
        margin: Option<Duration>,
        outbox: &mut Outbox,
        reason: ConservativeReason,
    ) {
        if now >= self.next_renewal_at {
            self.advance_renewal(now, outbox, reason);
            if margin.is_some() {
                self.lease_due_at = now;
            }
        }
        self.plan_sync(now, period_max);
        let is_short = margin.is_some_and(|margin| {
            self.valid_until < self.next_sync_at + margin.max(RENEWAL_BUDGET)
        });
        if is_short && self.short_lease_backoff.get_failure_count() == 0 {
            self.lease_due_at = now;
        }
    }

    /// Delays the next sync, or advances all later syncs and renewals.
    pub(super) fn shift_syncs(&mut self, now: MonotonicTime, shift_ms: i16) {
        let shift = Duration::from_millis(shift_ms.unsigned_abs().into());
        if shift_ms >= 0 {
            self.sync_delay = shift.min(SYNC_DELAY_MAX);
            return;
        }
        let advance = shift.min(self.next_sync_at.saturating_duration_since(now));
        let [cost, capacity] = [advance, SYNC_PERIOD_MAX].map(|time| time * SYNC_ADVANCE_DIVISOR);
        if !self.advances.try_charge_cost(now, cost, capacity) {
            return;
        }
        self.next_sync_at = self.next_sync_at - advance;
        self.next_renewal_at = self.next_renewal_at - advance;
    }

    /// Notes a verified certificate, with `valid_until` of `None` if it had already expired. Returns
    /// the scheduled time that it answers.
    pub(super) fn record_lease(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        valid_until: Option<MonotonicTime>,
    ) -> Option<MonotonicTime> {
        self.valid_until = valid_until.unwrap_or(now);
        let ending_at = self.valid_until
            - RENEWAL_BUDGET.max(channel.traffic.get_queue_delay() + RENEWAL_BUDGET / 2);
        let earliest = now + self.short_lease_backoff.get_delay();
        self.lease_due_at = ending_at.max(earliest);
        if self.lease_due_at < self.next_sync_at {
            // In a stall the whole site holds the same last lease, and must not renew all at once.
            self.lease_due_at =
                earliest + channel.sample_delay(ending_at.saturating_duration_since(earliest));
        }
        if ending_at < now + self.interval / 4 {
            self.short_lease_backoff.record_failure();
        } else {
            self.short_lease_backoff.reset();
        }
        valid_until.and_then(|_| self.pending_renewal_at.take())
    }

    /// Notes that the lease ends `loss` earlier on the monotonic clock.
    pub(super) fn shorten_lease(&mut self, loss: Duration) {
        self.valid_until = self.valid_until - loss;
        self.lease_due_at = self.lease_due_at - loss;
    }

    /// Makes a renewal due soon, at most once in each interval with bursts of two. The delay is random,
    /// because a faulty gateway can cause this in a whole site at once.
    pub(super) fn request_renewal(&mut self, now: MonotonicTime, channel: &mut Channel) {
        if self
            .requested_renewals
            .try_charge_cost(now, self.interval, 2 * self.interval)
        {
            let time = now + channel.sample_delay(channel.traffic.compute_recovery_spread());
            self.lease_due_at = self.lease_due_at.min(time);
        }
    }

    /// Makes a renewal due at once, at most three times a second after a burst of four.
    pub(super) fn request_urgent_renewal(&mut self, now: MonotonicTime) {
        const COST: Duration = Duration::from_millis(333);
        if now < self.lease_due_at && self.urgent_renewals.try_charge_cost(now, COST, 4 * COST) {
            self.lease_due_at = now;
        }
    }

    /// Selects the first time after `now` that is a whole number of periods before the next renewal.
    pub(super) fn plan_sync(&mut self, now: MonotonicTime, period_max: Duration) {
        let period = divide_renewal_interval(self.interval, period_max);
        // Rounding and lateness must not cause two syncs in a row.
        let remaining = self
            .next_renewal_at
            .saturating_duration_since(now + period / 8);
        let period_count = (remaining.as_micros() / period.as_micros()) as u32;
        self.next_sync_at = self.next_renewal_at - period * period_count;
        self.sync_delay = Duration::ZERO;
    }

    /// Makes the latest scheduled time up to `now` pending, and reports unfinished earlier ones.
    fn advance_renewal(
        &mut self,
        now: MonotonicTime,
        outbox: &mut Outbox,
        reason: ConservativeReason,
    ) {
        let interval_us = self.interval.as_micros() as u64;
        let overdue_count = (now.0 - self.next_renewal_at.0) / interval_us;
        self.next_renewal_at.0 +=
            overdue_count.saturating_sub(MISSED_EVENT_COUNT_MAX) * interval_us;
        for _ in 0..=overdue_count.min(MISSED_EVENT_COUNT_MAX) {
            if let Some(scheduled_at) = self.pending_renewal_at.replace(self.next_renewal_at) {
                outbox.push_event(Event::RenewalMissed {
                    scheduled_at,
                    reason,
                });
            }
            self.next_renewal_at += self.interval;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 60 s of syncs, each answered with `shift_ms`. Returns their count, and each renewal's delay.
    fn run_syncs(shift_ms: i16) -> (usize, Vec<Duration>) {
        let interval = Duration::from_secs(2);
        let start = MonotonicTime::from_millis(100_000);
        let mut schedule = Schedule::new(start, start + interval, interval);
        let (mut sync_count, mut delays, mut latest_renewal) = (0, Vec::new(), start);
        while let now = schedule.get_next_sync_time()
            && now < start + 30 * interval
        {
            let (period, reason) = (Duration::from_millis(500), ConservativeReason::Starting);
            schedule.begin_sync(now, period, None, &mut Outbox::default(), reason);
            schedule.shift_syncs(now, shift_ms);
            sync_count += 1;
            if let Some(scheduled_at) = schedule.pending_renewal_at.take() {
                assert!(scheduled_at <= latest_renewal + interval);
                latest_renewal = scheduled_at;
                delays.push(now.saturating_duration_since(scheduled_at));
            }
        }
        (sync_count, delays)
    }

    #[test]
    fn p5_gateway_can_neither_postpone_renewals_nor_multiply_syncs() {
        let (sync_count, delays) = run_syncs(i16::MAX);
        assert_eq!((sync_count, delays), (118, vec![SYNC_DELAY_MAX; 29]));
        for shift_ms in [-100, i16::MIN] {
            let (sync_count, delays) = run_syncs(shift_ms);
            assert!(
                (125..=136).contains(&sync_count),
                "sync_count is {sync_count}"
            );
            assert!(delays.iter().all(Duration::is_zero));
        }
    }
}
