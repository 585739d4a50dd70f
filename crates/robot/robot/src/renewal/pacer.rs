//! Spaces the requests for a lease in an overload.
//!
//! A gateway may defer the certificate, and a full queue may drop any part of it. The robot then asks
//! again only with a scheduled renewal, and skips more of those with each failure. Their phases are
//! uniform, whereas robots that ask whenever the queue has drained would keep renewing together.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;
use rand::RngExt;

use super::schedule::Schedule;
use crate::channel::Channel;
use crate::policy::{OVERLOAD_ATTEMPT_COUNT, OVERLOAD_SKIPPED_RENEWAL_COUNT_MAX};
use crate::transfer::Transfer;

#[derive(Debug)]
pub(super) struct OverloadPacer {
    not_before: MonotonicTime,
    /// The requests since the latest fragment or lease.
    failure_count: u32,
    resumptions: TokenBucket,
    renewal_interval: Duration,
}

impl OverloadPacer {
    pub(super) fn new(renewal_interval: Duration) -> Self {
        Self {
            not_before: MonotonicTime::ZERO,
            failure_count: 0,
            resumptions: TokenBucket::default(),
            renewal_interval,
        }
    }

    /// Returns the earliest time of the next request of `transfer`.
    pub(super) fn get_request_time(&self, transfer: &Transfer, channel: &Channel) -> MonotonicTime {
        match transfer.is_paced(channel) {
            true => self.not_before,
            false => MonotonicTime::ZERO,
        }
    }

    pub(super) fn record_request(
        &mut self,
        now: MonotonicTime,
        transfer: &Transfer,
        schedule: &Schedule,
        channel: &mut Channel,
    ) {
        if !transfer.is_paced(channel) {
            return;
        }
        self.failure_count += 1;
        // The first request of a renewal may only have been lost.
        if self.failure_count == 1 && schedule.has_lease(now) {
            self.not_before = now + channel.traffic.get_queue_delay();
            return;
        }
        let skipped_count_max = self
            .failure_count
            .saturating_sub(OVERLOAD_ATTEMPT_COUNT)
            .min(OVERLOAD_SKIPPED_RENEWAL_COUNT_MAX);
        let skipped_count = channel.random.random_range(0..=skipped_count_max);
        self.not_before = schedule.get_next_renewal_time() + self.renewal_interval * skipped_count;
    }

    /// Permits the request for the missing fragments once those behind this one have left the queue.
    pub(super) fn record_fragment(&mut self, now: MonotonicTime, channel: &Channel) {
        self.failure_count = 0;
        self.not_before = now + channel.traffic.get_queue_delay() / 4;
    }

    pub(super) fn reset_backoff(&mut self) {
        (self.not_before, self.failure_count) = (MonotonicTime::ZERO, 0);
    }

    /// Returns whether a gateway may start a sync: once in each renewal interval, with bursts of two.
    pub(super) fn try_resume(&mut self, now: MonotonicTime) -> bool {
        let cost = self.renewal_interval;
        self.resumptions.try_charge_cost(now, cost, 2 * cost)
    }
}
