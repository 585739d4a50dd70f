//! Measures how long the site's robots are out of reach, as in roaming gaps, for
//! [`Schedule::outage_ms`](qlease_core::session::Schedule::outage_ms).

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qlease_core::MonotonicTime;

const WINDOW_DURATION: Duration = Duration::from_secs(30);
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// A first retry shows only one lost frame, and a longer outage is no roaming gap.
pub(super) const OUTAGE_RANGE_MS: RangeInclusive<u16> = 1..=1500;
/// A robot's outages count this far apart, so that one that lies adds few samples.
pub(super) const OUTAGE_SPACING_MIN: Duration = Duration::from_secs(10);
/// Outages from this length end leases and proofs, so robots prepare for the third longest.
const ROAMING_GAP_MS_MIN: u16 = 300;
/// The share of the syncs that must have such an outage.
const ROAMING_GAPS_PER_THOUSAND: u64 = 3;
/// Otherwise the estimate is the longest outage after this share, which a healthy radio does not reach.
const LOSSES_PER_THOUSAND: u64 = 10;
/// After the other gateways' syncs have been missing for this long, a first retry goes to a dead one.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(1);
/// A single lost frame then causes up to three retries. The last follows within this time, and this multiple
/// of the advised queueing delay.
const FAILOVER_DELAY_MAX: Duration = Duration::from_millis(300);
const FAILOVER_QUEUE_DELAY_FACTOR: u32 = 16;
const IGNORED_COUNT_MIN: usize = 2;
/// An outage that ends for a quarter of the robots within this time was the gateway's or the network's.
/// Preparing for more of them would add load just when the site has a backlog.
const SHARED_OUTAGE_PERIOD: Duration = Duration::from_secs(1);
const SHARED_OUTAGE_COUNT_MIN: usize = 8;

#[derive(Debug, Default)]
pub(super) struct OutageEstimator {
    sync_count: AtomicU64,
    outage_ms: AtomicU16,
    next_update_us: AtomicU64,
    /// About when another gateway last forwarded a sync, or 0 if none has.
    forwarded_at_us: AtomicU64,
    window: Mutex<Window>,
}

/// Oldest first. Each robot adds at most three outages.
#[derive(Debug, Default)]
struct Window {
    sync_counts: VecDeque<(MonotonicTime, u64)>,
    outages_ms: VecDeque<(MonotonicTime, u16)>,
    /// The end of the latest shared outage's backlog.
    ignored_until: MonotonicTime,
}

impl OutageEstimator {
    pub(super) fn record_sync(&self) {
        self.sync_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn record_forwarded_sync(&self, now: MonotonicTime) {
        // Rare writes keep the cache line shared between threads.
        if now >= MonotonicTime(self.forwarded_at_us.load(Ordering::Relaxed)) + UPDATE_INTERVAL {
            self.forwarded_at_us.store(now.0, Ordering::Relaxed);
        }
    }

    /// Returns since when the other gateways count as failed, if they do.
    pub(super) fn find_gateway_failure_time(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let forwarded_at = MonotonicTime(self.forwarded_at_us.load(Ordering::Relaxed));
        Some(forwarded_at + FORWARDING_TIMEOUT)
            .filter(|&time| forwarded_at > MonotonicTime::ZERO && time <= now)
    }

    /// Records that a sync first arrived after `delay_ms`, from a robot that was advised `queue_delay`.
    pub(super) fn record_outage(&self, now: MonotonicTime, delay_ms: u16, queue_delay: Duration) {
        let has_failed_gateway = self.find_gateway_failure_time(now).is_some();
        let failover_delay = FAILOVER_DELAY_MAX + FAILOVER_QUEUE_DELAY_FACTOR * queue_delay;
        if has_failed_gateway && Duration::from_millis(delay_ms.into()) < failover_delay {
            return;
        }
        let mut window = self.window.lock();
        if now >= window.ignored_until {
            window.outages_ms.push_back((now, delay_ms));
        }
    }

    /// Returns the estimate, or 0 if outages are short or rare.
    pub(super) fn estimate_outage_ms(&self, now: MonotonicTime) -> u16 {
        if now.0 >= self.next_update_us.load(Ordering::Relaxed)
            && let Some(mut window) = self.window.try_lock()
        {
            self.next_update_us
                .store((now + UPDATE_INTERVAL).0, Ordering::Relaxed);
            let outage_ms = window.update_estimate(now, self.sync_count.load(Ordering::Relaxed));
            self.outage_ms.store(outage_ms, Ordering::Relaxed);
        }
        self.outage_ms.load(Ordering::Relaxed)
    }
}

impl Window {
    fn discard_shared_outage(&mut self, now: MonotonicTime, total_sync_count: u64) {
        let start = now - SHARED_OUTAGE_PERIOD;
        let earlier_count = self.outages_ms.partition_point(|(time, _)| *time < start);
        let outage_count = self.outages_ms.len() - earlier_count;
        let mut sync_counts = self.sync_counts.iter().rev();
        let earlier_sync_count = sync_counts.find(|(time, _)| *time <= start);
        let sync_count = total_sync_count - earlier_sync_count.map_or(0, |(_, count)| *count);
        if outage_count >= SHARED_OUTAGE_COUNT_MIN && 4 * outage_count as u64 >= sync_count {
            self.outages_ms.truncate(earlier_count);
            self.ignored_until = now + 2 * SHARED_OUTAGE_PERIOD;
        }
    }

    fn update_estimate(&mut self, now: MonotonicTime, total_sync_count: u64) -> u16 {
        self.discard_shared_outage(now, total_sync_count);
        let start = now - WINDOW_DURATION;
        while self
            .sync_counts
            .pop_front_if(|(time, _)| *time < start)
            .is_some()
        {}
        while self
            .outages_ms
            .pop_front_if(|(time, _)| *time < start)
            .is_some()
        {}
        self.sync_counts.push_back((now, total_sync_count));
        let sync_count = total_sync_count - self.sync_counts[0].1;
        let mut outages_ms = Vec::from_iter(self.outages_ms.iter().map(|(_, delay_ms)| *delay_ms));
        outages_ms.sort_unstable_by(|left, right| right.cmp(left));
        let find_outage_ms = |per_thousand: u64| {
            let rank = IGNORED_COUNT_MIN.max((sync_count * per_thousand / 1000) as usize);
            outages_ms.get(rank).copied().unwrap_or(0)
        };
        match find_outage_ms(ROAMING_GAPS_PER_THOUSAND) {
            ROAMING_GAP_MS_MIN.. => outages_ms[IGNORED_COUNT_MIN],
            _ => find_outage_ms(LOSSES_PER_THOUSAND),
        }
    }
}
