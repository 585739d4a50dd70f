//! The queue at one access point, as the samples of its robots show it.
//!
//! A queue delays all robots, and jitter only some, so a low quantile of the latest samples measures it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::{Mutex, RwLock};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::session::{AccessPointId, SYNC_PERIOD_MAX};
use qlease_core::{MonotonicTime, SiteVersion};

const SAMPLE_COUNT: usize = 9;
/// The rank of the queueing delay among the samples, from 0 for the lowest.
const DELAY_RANK: usize = 3;
/// The least time between two samples, which bounds the rate at which the lock is taken.
const SAMPLE_SPACING: Duration = Duration::from_millis(10);
/// An older sample counts as no delay.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(4);

/// A queue of this delay is a *burst*, which usually drains by itself.
pub(super) const OVERLOAD_DELAY: Duration = Duration::from_millis(120);
/// Large certificates cause such a burst on a slow channel with room, where shedding only delays new contacts.
const USUAL_BURST_DELAY_MAX: Duration = Duration::from_millis(240);
/// The most that a burst adds to the peak, before and after the first of [`BURST_DURATIONS`].
const BURST_PEAKS: [Duration; 2] = [Duration::from_millis(110), Duration::from_millis(125)];
/// After the second of these it is an overload.
const BURST_DURATIONS: [Duration; 2] = [Duration::from_millis(1000), Duration::from_millis(1600)];
/// A queue of this delay is about to drop frames, and counts as a lasting burst at once. Retries can fill it
/// on a channel with room, so it is an overload only after a recent one.
const FULL_QUEUE_DELAY: Duration = Duration::from_millis(360);
/// For this long after an overload, a burst counts as a lasting one.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(20);
/// After a silence, a stall or a gateway's failure, all robots need a certificate or a session at once. A
/// tenth of the channel has served that *backlog* within this time, and shedding proofs would slow them for longer.
const BACKLOG_DURATION: Duration = Duration::from_secs(6);
/// A higher peak would shed no more, and only take longer to decay.
const PEAK_MAX: Duration = Duration::from_millis(400);
/// The time constant of a peak above [`OVERLOAD_DELAY`]. Extra syncs return more slowly.
const PEAK_TIME_CONSTANT: Duration = Duration::from_secs(3);
/// Certificates double the demand after a change of the site. If it has had two within this time, the time
/// constant is three times as long, so that the peak spans the pauses between them.
const CHANGE_WINDOW: Duration = Duration::from_secs(15);

/// The channel is idle while the median sample is below twice its usual value plus this.
const IDLE_DELAY_MARGIN: Duration = Duration::from_millis(10);
/// The margin in the first [`NEW_OVERLOAD_DURATION`] of an overload. The backlog after a fault causes one on a
/// channel that is busy but sufficient, and which would never count as idle (`journal/stall-traffic.md`).
const NEW_OVERLOAD_DELAY_MARGIN: Duration = Duration::from_millis(80);
const NEW_OVERLOAD_DURATION: Duration = Duration::from_secs(6);
/// After this idle time, the paused robots resume within [`PROBE_DURATION`].
const PROBE_DELAY: Duration = Duration::from_millis(500);
/// Two gateways together then offer the load of all scheduled syncs twice over.
const PROBE_DURATION: Duration = Duration::from_secs(1);
/// If the channel stays idle for this long, the overload has ended and the peak drops to [`IDLE_PEAK_MAX`].
const RECOVERY_DELAY: Duration = Duration::from_millis(1200);
/// The additional time if only the downlink queues: a period for the queue to grow, and one for its reports.
const REPORT_DELAY: Duration = Duration::from_secs(2);
pub(super) const IDLE_PEAK_MAX: Duration = Duration::from_millis(40);

/// The access points that sessions have named. A session locks this only when its robot roams.
#[derive(Debug, Default)]
pub(in crate::sessions) struct AccessPointTable(RwLock<HashMap<AccessPointId, Arc<AccessPoint>>>);

impl AccessPointTable {
    pub(super) fn find_or_insert(&self, id: AccessPointId) -> Arc<AccessPoint> {
        if let Some(access_point) = self.0.read().get(&id) {
            return Arc::clone(access_point);
        }
        let mut table = self.0.write();
        if table.len() == table.capacity() {
            table.retain(|_, access_point| Arc::strong_count(access_point) > 1);
        }
        Arc::clone(table.entry(id).or_default())
    }
}

/// What the samples show. It fills one word, so that reading it needs no lock.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(8))]
pub(super) struct QueueEstimate {
    delay_ms: u16,
    peak_delay_ms: u16,
    /// Whether the channel has had an overload within [`OVERLOAD_MEMORY`].
    pub(super) has_recent_overload: bool,
    /// Whether it has been idle for [`PROBE_DELAY`].
    pub(super) is_idle: bool,
    /// Whether the robots are catching up after a fault, so that a queue is no overload.
    pub(super) has_backlog: bool,
    /// Whether it has enough robots to fill a channel.
    pub(super) is_shared: bool,
}

impl QueueEstimate {
    pub(super) fn get_delay(self) -> Duration {
        Duration::from_millis(self.delay_ms.into())
    }

    /// Returns `delay` after a fault or an overload, and otherwise [`USUAL_BURST_DELAY_MAX`].
    pub(super) fn select_burst_delay(self, delay: Duration) -> Duration {
        match self.has_backlog || self.has_recent_overload {
            true => delay,
            false => USUAL_BURST_DELAY_MAX,
        }
    }

    pub(super) fn get_peak_delay(self) -> Duration {
        Duration::from_millis(self.peak_delay_ms.into())
    }
}

#[derive(Debug, Default)]
struct QueueFilter {
    /// Newest first.
    samples: [(MonotonicTime, Duration); SAMPLE_COUNT],
    peak_delay: Duration,
    /// Follows the lower medians, which are the jitter of an idle channel.
    usual_median: Duration,
    idle_since: MonotonicTime,
    burst_since: MonotonicTime,
    backlog_until: MonotonicTime,
    overloaded_since: MonotonicTime,
    overloaded_until: MonotonicTime,
    /// Until when the uplink is known to show the queue, so that samples need not wait for reports.
    shared_queue_until: MonotonicTime,
    /// The two latest versions, newest first, and until when each counts as a recent change.
    site_changes: [(SiteVersion, MonotonicTime); 2],
}

impl QueueFilter {
    /// Notes that a fault has left a backlog at `time`. An overload has the same symptoms, and prevails.
    fn expect_backlog(&mut self, time: MonotonicTime) {
        if time >= self.overloaded_until.max(self.backlog_until) && self.peak_delay < OVERLOAD_DELAY
        {
            self.backlog_until = time + BACKLOG_DURATION;
        }
    }

    fn record_sample(
        &mut self,
        now: MonotonicTime,
        site_version: SiteVersion,
        sample: Duration,
        uplink_delay: Duration,
    ) -> QueueEstimate {
        if 2 * uplink_delay >= OVERLOAD_DELAY {
            self.shared_queue_until = now + OVERLOAD_MEMORY;
        }
        let elapsed = now.saturating_duration_since(self.samples[0].0);
        self.samples.rotate_right(1);
        self.samples[0] = (now, sample);
        let mut delays =
            (self.samples).map(|(time, delay)| delay * u32::from(now < time + SAMPLE_LIFETIME));
        delays.sort_unstable();
        let (delay, median) = (delays[DELAY_RANK], delays[SAMPLE_COUNT / 2]);
        let is_new =
            now < self.overloaded_until && now < self.overloaded_since + NEW_OVERLOAD_DURATION;
        let margin = if is_new {
            NEW_OVERLOAD_DELAY_MARGIN
        } else {
            IDLE_DELAY_MARGIN
        };
        if median >= 2 * self.usual_median + margin {
            self.idle_since = now;
        }
        if median < self.usual_median {
            self.usual_median -= (self.usual_median - median) / 16;
        } else if self.peak_delay <= IDLE_PEAK_MAX {
            self.usual_median += (median - self.usual_median).min(IDLE_PEAK_MAX) / 256;
        }

        if self.site_changes[0].0 != site_version {
            self.site_changes = [(site_version, now + CHANGE_WINDOW), self.site_changes[0]];
        }
        let has_frequent_changes = now < self.site_changes[1].1;
        let time_constant = match (self.peak_delay < OVERLOAD_DELAY, has_frequent_changes) {
            (true, _) => CHANGE_WINDOW,
            (false, true) => 3 * CHANGE_WINDOW,
            (false, false) => PEAK_TIME_CONSTANT,
        };
        let decay = (-elapsed.div_duration_f32(time_constant)).exp();
        self.peak_delay = self.peak_delay.mul_f32(decay);
        let is_downlink = now < self.overloaded_until && now >= self.shared_queue_until;
        if now >= self.idle_since + RECOVERY_DELAY + REPORT_DELAY * is_downlink.into() {
            self.peak_delay = self.peak_delay.min(IDLE_PEAK_MAX);
        }
        if delay < OVERLOAD_DELAY {
            self.burst_since = now;
        }
        let duration = now.saturating_duration_since(self.burst_since);
        let has_recent_overload = now < self.overloaded_until;
        let has_backlog = now < self.backlog_until;
        let is_overload = duration >= BURST_DURATIONS[1] && !has_backlog
            || has_recent_overload && (has_frequent_changes || delay >= FULL_QUEUE_DELAY);
        let delay_max = match is_overload {
            true => PEAK_MAX,
            false => {
                BURST_PEAKS[usize::from(
                    duration >= BURST_DURATIONS[0]
                        || has_recent_overload
                        || delay >= FULL_QUEUE_DELAY,
                )]
            }
        };
        self.peak_delay = self.peak_delay.max(delay.min(delay_max));
        if self.peak_delay > BURST_PEAKS[1] {
            if !has_recent_overload {
                self.overloaded_since = now;
            }
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
        QueueEstimate {
            delay_ms: delay.as_millis() as u16,
            peak_delay_ms: self.peak_delay.as_millis() as u16,
            has_recent_overload: now < self.overloaded_until,
            is_idle: now >= self.idle_since + PROBE_DELAY,
            has_backlog,
            is_shared: true,
        }
    }
}

/// The slots of the sessions at an access point. Some may have been reused, which wastes a push.
#[derive(Debug, Default)]
struct Members {
    all: BTreeSet<u32>,
    /// Those that wait for a push, because they shed their syncs or have had no replies.
    paused: BTreeSet<u32>,
    /// Those that have had a push in a probe, and no sync since. The end of the overload repeats it.
    probed: BTreeSet<u32>,
    resumptions: TokenBucket,
}

#[derive(Debug, Default)]
pub(super) struct AccessPoint {
    last_sample_time_us: AtomicU64,
    estimate: AtomicCell<QueueEstimate>,
    filter: Mutex<QueueFilter>,
    has_paused_members: AtomicBool,
    members: Mutex<Members>,
}

impl AccessPoint {
    pub(super) fn get_estimate(&self) -> QueueEstimate {
        self.estimate.load()
    }

    pub(super) fn compute_sample_age(&self, now: MonotonicTime) -> Duration {
        let time = MonotonicTime(self.last_sample_time_us.load(Ordering::Relaxed));
        now.saturating_duration_since(time)
    }

    /// Returns false if it is too soon for another sample. At `fault_time` a stall has ended or another gateway has failed.
    pub(super) fn try_record_sample(
        &self,
        now: MonotonicTime,
        (site_version, fault_time): (SiteVersion, Option<MonotonicTime>),
        sample: Duration,
        uplink_delay: Duration,
    ) -> bool {
        let sample_age = self.compute_sample_age(now);
        if sample_age < SAMPLE_SPACING {
            return false;
        }
        self.last_sample_time_us.store(now.0, Ordering::Relaxed);
        // A few robots fill no channel, and only repeat what their own samples show.
        let is_shared = self.members.lock().all.len() >= SAMPLE_COUNT;
        let mut filter = self.filter.lock();
        let silence_end_time = (sample_age >= SYNC_PERIOD_MAX).then_some(now);
        if let Some(time) = silence_end_time.or(fault_time).filter(|_| is_shared) {
            filter.expect_backlog(time);
        }
        let sample = sample * is_shared.into();
        let estimate = filter.record_sample(now, site_version, sample, uplink_delay);
        self.estimate.store(QueueEstimate {
            is_shared,
            ..estimate
        });
        true
    }

    pub(super) fn count_members(&self) -> u32 {
        self.members.lock().all.len() as u32
    }

    pub(super) fn insert_member(&self, slot: u32) {
        self.update_members(|members| members.all.insert(slot));
    }

    pub(super) fn remove_member(&self, slot: u32) {
        self.set_paused(slot, false);
        self.update_members(|members| members.all.remove(&slot));
    }

    pub(super) fn set_paused(&self, slot: u32, is_paused: bool) {
        if is_paused {
            self.update_members(|members| members.paused.insert(slot));
        } else if self.has_paused_members.load(Ordering::Relaxed) {
            self.update_members(|members| {
                (members.paused.remove(&slot), members.probed.remove(&slot))
            });
        }
    }

    pub(super) fn pause_all_members(&self) {
        self.update_members(|members| members.paused.clone_from(&members.all));
    }

    /// Returns the slots of the paused members that are to resume now. Their syncs test the capacity,
    /// and a queue ends the test.
    pub(super) fn take_resumed_members(&self, now: MonotonicTime) -> Vec<u32> {
        let estimate = self.get_estimate();
        if !(estimate.is_idle && self.has_paused_members.load(Ordering::Relaxed)) {
            return Vec::new();
        }
        let burst = PROBE_DURATION / 10;
        let is_probe = estimate.get_peak_delay() > IDLE_PEAK_MAX;
        let duration = if is_probe { PROBE_DURATION } else { burst };
        self.update_members(|members| {
            if !is_probe {
                members.paused.append(&mut members.probed);
            }
            let spacing = duration / members.all.len().max(1) as u32;
            let take_member = || {
                let is_due =
                    (members.resumptions).try_charge_cost(now, spacing, spacing.max(burst));
                is_due.then(|| members.paused.pop_first())?
            };
            let slots = std::iter::from_fn(take_member);
            // One for each sync that has met no queue, so that the channel's speed sets the pace.
            let count_max = match estimate.has_backlog {
                true => 1,
                false => super::super::DELIVERY_COUNT_MAX,
            };
            let slots = Vec::from_iter(slots.take(count_max));
            members.probed.extend(slots.iter().filter(|_| is_probe));
            slots
        })
    }

    fn update_members<T>(&self, update: impl FnOnce(&mut Members) -> T) -> T {
        let mut members = self.members.lock();
        let result = update(&mut members);
        (self.has_paused_members).store(
            members.paused.len() + members.probed.len() > 0,
            Ordering::Relaxed,
        );
        result
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Records 40 samples a second, each uniform in `range_ms`. Returns the highest and the last peak.
    fn run_filter(
        filter: &mut QueueFilter,
        duration_ms: u64,
        range_ms: std::ops::Range<u64>,
    ) -> [u16; 2] {
        let mut rng = ChaCha8Rng::seed_from_u64(duration_ms);
        (0..duration_ms / 25).fold([0; 2], |[highest, _], _| {
            let now = filter.samples[0].0 + Duration::from_millis(25);
            let sample = Duration::from_millis(rng.random_range(range_ms.clone()));
            let peak = filter
                .record_sample(now, SiteVersion(now.0), sample, sample / 2)
                .peak_delay_ms;
            [highest.max(peak), peak]
        })
    }

    #[test]
    fn estimate_is_read_without_a_lock() {
        assert!(AtomicCell::<QueueEstimate>::is_lock_free());
    }

    #[test]
    fn only_a_lasting_queue_is_an_overload() {
        for (duration_ms, expected) in [(900, false), (1300, true)] {
            let mut filter = QueueFilter::default();
            run_filter(&mut filter, 10_000, 0..10);
            let [highest, _] = run_filter(&mut filter, duration_ms, 200..300);
            assert_eq!(u128::from(highest) >= OVERLOAD_DELAY.as_millis(), expected);
        }
    }

    #[test]
    fn overload_ends_at_once_only_if_the_delay_returns_to_the_usual_jitter() {
        for (usual_ms, later_ms, expected) in [
            (0..10, 0..10, true),
            (10..40, 10..40, true),
            (0..10, 10..40, false),
        ] {
            let mut filter = QueueFilter::default();
            run_filter(&mut filter, 20_000, usual_ms);
            run_filter(&mut filter, 20_000, 300..400);
            let [_, last] = run_filter(&mut filter, 1500, later_ms);
            assert_eq!(u128::from(last) <= IDLE_PEAK_MAX.as_millis(), expected);
        }
    }
}
