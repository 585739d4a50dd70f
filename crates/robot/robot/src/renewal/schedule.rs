//! When a robot renews: on its phase, before a short lease ends, after a hint, and halfway
//! between two scheduled renewals if it expects gaps and has spare airtime.
//!
//! Only a prompt download on a slow radio moves the phase, so neither an outage nor a hint synchronizes the fleet.

use core::time::Duration;

use qlease_core::radio::Hint;
use qlease_core::rate_limit::TokenBucket;
use qlease_core::timing::RENEWAL_BUDGET;
use qlease_core::{MonotonicTime, SiteVersion};

use crate::budget::AirtimeBudget;
use crate::event::Outbox;
use crate::transfer::{Channel, compute_backoff};
use crate::{ConservativeReason, Event};

/// The least delay after one unusably short lease. It doubles with each further one, so that a robot
/// whose clock is far ahead falls back to its phase.
const SHORT_LEASE_DELAY_INITIAL: Duration = Duration::from_millis(20);
/// Spreads the renewals of the about ten neighbours of a revoked robot, 3 ms of airtime each.
const HINT_JITTER_MAX: Duration = Duration::from_millis(20);
/// Spreads the renewals of a whole access point, 200 ms of airtime, after a hint without indexes.
const BULK_HINT_JITTER_MAX: Duration = Duration::from_millis(500);
/// Long enough for further hints to show that such a hint starts an incident, which cancels it.
const BULK_HINT_DELAY: Duration = Duration::from_millis(500);
/// The sustained time between hinted renewals. A burst of two covers two revoked neighbours.
const HINT_RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// Hints are ignored while they arrive more often than this, as in an incident, when the radio
/// already carries a full certificate for every scheduled renewal.
const HINT_INTERVAL_MIN: Duration = Duration::from_millis(400);
/// The number of hints that may arrive at once despite [`HINT_INTERVAL_MIN`].
const HINT_BURST_COUNT: u32 = 4;
/// The most missed renewals that are reported after a suspend.
const MISSED_EVENT_COUNT_MAX: u64 = 32;

#[derive(Debug)]
pub(super) struct Schedule {
    interval: Duration,
    next_scheduled_at: MonotonicTime,
    /// The scheduled renewal that is due and not finished.
    pending_scheduled_at: Option<MonotonicTime>,
    /// At the latest when the lease has only the renewal budget left.
    renewal_due_at: MonotonicTime,
    short_lease_count: u32,
    /// When to probe for a fresher lease that outlasts a roaming gap.
    probe_at: MonotonicTime,
    /// When to renew for a hint, and the version that makes that unnecessary.
    hinted_renewal: Option<(MonotonicTime, SiteVersion)>,
    hinted_renewal_budget: TokenBucket,
    last_hint_version: Option<SiteVersion>,
    /// When the leaky bucket that measures the rate of hints is empty.
    hint_bucket_empty_at: MonotonicTime,
}

impl Schedule {
    /// Creates a schedule with a random phase and an additional renewal at `now`.
    pub(super) fn new(now: MonotonicTime, channel: &mut Channel, interval: Duration) -> Self {
        Self {
            interval,
            next_scheduled_at: now + channel.sample_delay(interval),
            pending_scheduled_at: None,
            renewal_due_at: now,
            short_lease_count: 0,
            probe_at: MonotonicTime::MAX,
            hinted_renewal: None,
            hinted_renewal_budget: TokenBucket::default(),
            last_hint_version: None,
            hint_bucket_empty_at: now,
        }
    }

    pub(super) fn get_next_scheduled_time(&self) -> MonotonicTime {
        self.next_scheduled_at
    }

    /// Returns when the next renewal of any kind is due.
    pub(super) fn get_due_time(&self) -> MonotonicTime {
        let hinted_at = self
            .hinted_renewal
            .map_or(MonotonicTime::MAX, |(time, _)| time);
        self.next_scheduled_at
            .min(self.renewal_due_at)
            .min(hinted_at)
    }

    /// Returns whether a renewal is due for the sake of the robot's own lease.
    pub(super) fn is_renewal_required(&self, now: MonotonicTime) -> bool {
        self.renewal_due_at <= now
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

    pub(super) fn get_probe_time(&self) -> MonotonicTime {
        self.probe_at
    }

    /// Returns, once, whether a probe is due and the budget still permits it.
    pub(super) fn take_probe(&mut self, now: MonotonicTime, budget: &AirtimeBudget) -> bool {
        if now < self.probe_at {
            return false;
        }
        self.probe_at = MonotonicTime::MAX;
        self.is_probe_permitted(now, budget)
    }

    fn is_probe_permitted(&self, now: MonotonicTime, budget: &AirtimeBudget) -> bool {
        !budget.compute_early_margin(now, self.interval).is_zero()
    }

    /// Notes that a renewal starts. It serves every hint that has arrived.
    pub(super) fn record_start(&mut self) {
        self.hinted_renewal = None;
    }

    /// Notes a verified certificate, with `valid_until` of `None` if it had already expired. Returns
    /// the scheduled time that it answers.
    pub(super) fn record_lease(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        version: SiteVersion,
        valid_until: Option<MonotonicTime>,
    ) -> Option<MonotonicTime> {
        self.hinted_renewal
            .take_if(|(_, hinted_version)| *hinted_version <= version);
        // If this lease predates the hinted version, the hint's second copy must count.
        self.last_hint_version.take_if(|hinted| *hinted > version);
        let latency = self
            .pending_scheduled_at
            .filter(|_| valid_until.is_some())
            .map(|scheduled_at| now.saturating_duration_since(scheduled_at));
        self.next_scheduled_at =
            self.next_scheduled_at - channel.budget.take_phase_advance(latency, self.interval);
        let halfway = self.next_scheduled_at - self.interval / 2;
        let is_probe_useful =
            now + RENEWAL_BUDGET < halfway && self.is_probe_permitted(halfway, &channel.budget);
        self.probe_at = if is_probe_useful {
            halfway
        } else {
            MonotonicTime::MAX
        };
        let ending_at = valid_until.unwrap_or(now) - RENEWAL_BUDGET;
        let earliest = now
            + compute_backoff(
                SHORT_LEASE_DELAY_INITIAL,
                self.short_lease_count,
                self.interval,
            );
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

    /// Notes a hint of `version`, and returns whether the rate limits allow a renewal for it.
    pub(super) fn admit_hint(&mut self, now: MonotonicTime, version: SiteVersion) -> bool {
        let burst_end = now + HINT_BURST_COUNT * HINT_INTERVAL_MIN;
        if self.last_hint_version.replace(version) == Some(version) {
            // A gateway sends each hint twice.
            return false;
        }
        let empty_at = self.hint_bucket_empty_at.max(now) + HINT_INTERVAL_MIN;
        self.hint_bucket_empty_at = empty_at.min(burst_end + HINT_INTERVAL_MIN);
        if empty_at > burst_end {
            self.hinted_renewal = None;
            return false;
        }
        self.hinted_renewal_budget
            .get_ready_time(HINT_RENEWAL_INTERVAL)
            <= now
    }

    pub(super) fn schedule_hinted_renewal(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        hint: &Hint,
    ) {
        let delay = if hint.removed.is_empty() {
            BULK_HINT_DELAY + channel.sample_delay(BULK_HINT_JITTER_MAX)
        } else {
            channel.sample_delay(HINT_JITTER_MAX)
        };
        self.hinted_renewal = Some((now + delay, hint.site_version));
        self.hinted_renewal_budget
            .charge_cost(now, HINT_RENEWAL_INTERVAL);
    }

    pub(super) fn schedule_immediate_renewal(&mut self, now: MonotonicTime) {
        self.renewal_due_at = now;
        self.hinted_renewal_budget
            .charge_cost(now, HINT_RENEWAL_INTERVAL);
    }
}
