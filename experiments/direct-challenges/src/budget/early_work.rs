//! When spare airtime may be used for work that is not due yet.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::AirtimeBudget;

/// Early work grows from none to all of it in this time.
const EARLY_WORK_RAMP: Duration = Duration::from_secs(4);
/// Each second with a queue suspends early work for this many seconds, so that it stays off where
/// every new certificate fills the channel.
const SUSPENSION_FACTOR: u32 = 30;
/// The same where the robot has observed gaps, so that early work is worth some queueing.
const GAP_SUSPENSION_FACTOR: u32 = 8;
/// Suspension that has no effect after a long time without a queue, so that jitter stops nothing.
const SUSPENSION_CREDIT: Duration = Duration::from_secs(4);
/// Covers the downloads after an outage.
const RECOVERY_SUSPENSION: Duration = Duration::from_secs(2);
/// The time that one sample stands for, at most.
const SAMPLE_PERIOD_MAX: Duration = Duration::from_millis(250);
/// Early work resumes this long after the last queue at the latest.
const SUSPENSION_MAX: Duration = Duration::from_secs(60);
/// Site versions that a robot downloads without seeing a queue before it assumes headroom.
const HEADROOM_CERTIFICATE_COUNT: u8 = 4;

#[derive(Debug, Default)]
pub(super) struct EarlyWork {
    is_enabled: bool,
    /// When early work starts to grow. `None` before the first reply of a gateway.
    ramp_start: Option<MonotonicTime>,
    /// Site versions downloaded since the last queue.
    idle_certificate_count: u8,
}

impl EarlyWork {
    pub(super) fn new(is_enabled: bool) -> Self {
        Self {
            is_enabled,
            ..Self::default()
        }
    }

    pub(super) fn has_started(&self) -> bool {
        self.ramp_start.is_some()
    }

    pub(super) fn start_ramp(&mut self, now: MonotonicTime) {
        self.ramp_start = Some(now);
    }

    /// Records a sample with a queue, `period` after the previous sample.
    pub(super) fn record_queue(
        &mut self,
        now: MonotonicTime,
        period: Duration,
        has_observed_gap: bool,
    ) {
        let credit = (EARLY_WORK_RAMP + SUSPENSION_CREDIT)
            * u32::from(self.has_headroom() || has_observed_gap);
        let factor = if has_observed_gap {
            GAP_SUSPENSION_FACTOR
        } else {
            SUSPENSION_FACTOR
        };
        let suspension = factor * period.min(SAMPLE_PERIOD_MAX);
        self.ramp_start = self
            .ramp_start
            .map(|start| (start.max(now - credit) + suspension).min(now + SUSPENSION_MAX));
        self.idle_certificate_count = 0;
    }

    pub(super) fn record_certificate(&mut self) {
        self.idle_certificate_count = self.idle_certificate_count.saturating_add(1);
    }

    pub(super) fn record_outage_end(&mut self, now: MonotonicTime) {
        self.ramp_start = self.ramp_start.max(Some(now + RECOVERY_SUSPENSION));
        self.idle_certificate_count = 0;
    }

    pub(super) fn is_suspended(&self, now: MonotonicTime) -> bool {
        Some(now) < self.ramp_start
    }

    /// Returns whether a site version or the whole ramp of early work has passed without a queue.
    fn has_carried_load(&self, now: MonotonicTime) -> bool {
        self.idle_certificate_count > 1
            || self.idle_certificate_count > 0 && !self.is_suspended(now - EARLY_WORK_RAMP)
    }

    pub(super) fn has_headroom(&self) -> bool {
        self.idle_certificate_count >= HEADROOM_CERTIFICATE_COUNT
    }
}

impl AirtimeBudget {
    /// Returns whether [`TrafficClass::Early`] may be sent.
    pub(crate) fn permits_early_work(&self, now: MonotonicTime) -> bool {
        self.early_work.is_enabled && self.has_spare_airtime(now)
    }

    /// Returns whether the access point has recently had no queue.
    pub(crate) fn has_spare_airtime(&self, now: MonotonicTime) -> bool {
        self.early_work.has_started() && !self.is_congested(now)
    }

    /// Returns whether early work is suspended: by a recent queue, or because the radio is so slow that
    /// the next site version probably fills it.
    pub(crate) fn is_congested(&self, now: MonotonicTime) -> bool {
        self.early_work.is_suspended(now)
            || self.is_limited_by_bytes() && !self.early_work.has_headroom()
    }

    /// Returns whether a probe that has just found a new certificate may download it early. That
    /// doubles the rate of downloads, so it needs an observed gap, or else no sign of a queue.
    pub(crate) fn permits_early_download(&self, now: MonotonicTime) -> bool {
        let is_idle =
            self.early_work.has_carried_load(now) && !self.queue.is_latest_sample_delayed();
        self.permits_early_work(now) && (is_idle || self.gaps.has_observed_gap())
    }

    /// Returns how much of `margin_max` a credential is renewed early, to outlast the next gap.
    pub(crate) fn compute_early_margin(
        &self,
        now: MonotonicTime,
        margin_max: Duration,
    ) -> Duration {
        let Some(start) = self
            .early_work
            .ramp_start
            .filter(|_| self.permits_early_work(now) && self.gaps.expects_gaps(now))
        else {
            return Duration::ZERO;
        };
        let elapsed = now.saturating_duration_since(start).min(EARLY_WORK_RAMP);
        margin_max * elapsed.as_millis() as u32 / EARLY_WORK_RAMP.as_millis() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::SampleSource;

    fn record_sample(budget: &mut AirtimeBudget, time_s: u64, round_trip_ms: u64) -> MonotonicTime {
        let now = MonotonicTime::from_millis(time_s * 1000);
        budget.record_round_trip(
            now,
            SampleSource::Gateway(0),
            Duration::from_millis(round_trip_ms),
        );
        now
    }

    /// Creates the budget of a robot that has downloaded its first certificate at 100 s.
    fn create_budget() -> AirtimeBudget {
        let mut budget = AirtimeBudget::new(true);
        record_sample(&mut budget, 100, 5);
        budget.record_certificate();
        budget
    }

    #[test]
    fn first_site_change_is_downloaded_early_after_the_ramp() {
        let mut budget = create_budget();
        for (time_s, round_trip_ms, expected) in [(102, 5, false), (105, 5, true), (106, 40, false)]
        {
            let now = record_sample(&mut budget, time_s, round_trip_ms);
            assert_eq!(
                budget.permits_early_download(now),
                expected,
                "at {time_s} s"
            );
        }
    }

    #[test]
    fn only_a_standing_queue_stops_early_downloads_after_a_gap() {
        let mut budget = create_budget();
        let now = record_sample(&mut budget, 110, 5);
        budget.record_silence(now, Duration::from_millis(500));
        let now = record_sample(&mut budget, 111, 40);
        assert!(budget.permits_early_download(now));
        (112..130).for_each(|time_s| _ = record_sample(&mut budget, time_s, 40));
        let now = record_sample(&mut budget, 130, 40);
        assert!(!budget.permits_early_download(now));
    }
}
