//! Files one thread's observations under their site, windows and timeline interval.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::{CHECK_LAG_MAX, Counter, Counters, Latency, Measurements, ModeCounts, Periods};
use crate::time::RunTime;
use crate::world::RobotIndex;

/// Counters are buffered for this long, so that counting is one addition.
const FLUSH_INTERVAL_US: i64 = 10_000;

pub(crate) struct Recorder {
    periods: Periods,
    buffer_start: RunTime,
    first_site: usize,
    /// By site, from `first_site`.
    buffered_counters: Vec<Counters>,
    /// By site and access point.
    buffered_airtime_us: BTreeMap<(usize, RobotIndex), u64>,
    pub(crate) measurements: Measurements,
}

impl Recorder {
    pub(crate) fn new(periods: Periods, sites: Range<usize>) -> Self {
        Self {
            periods,
            buffer_start: RunTime::MIN,
            first_site: sites.start,
            buffered_counters: vec![Counters::default(); sites.len()],
            buffered_airtime_us: BTreeMap::new(),
            measurements: Measurements::default(),
        }
    }

    /// Sets the time under which later counts are filed.
    pub(crate) fn set_time(&mut self, now: RunTime) {
        let buffer_start = RunTime(now.0.div_euclid(FLUSH_INTERVAL_US) * FLUSH_INTERVAL_US);
        if buffer_start != self.buffer_start {
            self.flush_counters();
            self.buffer_start = buffer_start;
        }
    }

    /// Returns whether the time last set is within the measured time.
    pub(crate) fn is_measuring(&self) -> bool {
        self.periods.windows[Periods::WHOLE_RUN].contains(&self.buffer_start)
    }

    pub(crate) fn add_count(&mut self, site: usize, counter: Counter, amount: u64) {
        self.buffered_counters[site - self.first_site][counter as usize] += amount;
    }

    pub(crate) fn add_airtime(&mut self, site: usize, access_point: RobotIndex, airtime_us: u64) {
        self.add_count(site, Counter::AirtimeUs, airtime_us);
        *self
            .buffered_airtime_us
            .entry((site, access_point))
            .or_default() += airtime_us;
    }

    /// Records the duration of something that began at `start`. `None` is infinite.
    pub(crate) fn record_latency(
        &mut self,
        site: usize,
        latency: Latency,
        start: RunTime,
        sample: Option<Duration>,
    ) {
        let Some(interval) = self.periods.find_interval(start) else {
            return;
        };
        if matches!(latency, Latency::Renewal) {
            self.measurements
                .timeline
                .entry(interval)
                .or_default()
                .latencies[latency as usize]
                .record(sample);
        }
        let site = self.measurements.sites.entry(site).or_default();
        for window in self.periods.find_windows(start) {
            site.windows.entry(window).or_default().latencies[latency as usize].record(sample);
        }
    }

    pub(crate) fn record_check_lag(&mut self, site: usize, lag: Duration) {
        if self.is_measuring() {
            self.measurements.generator.lag.record(Some(lag));
        }
        if lag > CHECK_LAG_MAX {
            self.add_count(site, Counter::LateUs, lag.as_micros() as u64);
        }
    }

    pub(crate) fn record_mode_change(
        &mut self,
        site: usize,
        time: RunTime,
        before: ModeCounts,
        after: ModeCounts,
    ) {
        self.add_count(
            site,
            Counter::Slowdowns,
            u64::from(after.conservative > before.conservative),
        );
        self.measurements
            .sites
            .entry(site)
            .or_default()
            .mode_series
            .record_change(time, before, after);
    }

    /// Returns what was recorded since the last call.
    pub(crate) fn take_measurements(&mut self) -> Measurements {
        self.flush_counters();
        std::mem::take(&mut self.measurements)
    }

    fn flush_counters(&mut self) {
        for ((site, access_point), airtime_us) in std::mem::take(&mut self.buffered_airtime_us) {
            for window in self.periods.find_windows(self.buffer_start) {
                let site = self.measurements.sites.entry(site).or_default();
                *site.airtime_us.entry((window, access_point)).or_default() += airtime_us;
            }
        }
        let interval = self.periods.find_interval(self.buffer_start);
        let buffered = self.buffered_counters.iter_mut().map(std::mem::take);
        for (site, counters) in (self.first_site..).zip(buffered) {
            let Some(interval) = interval.filter(|_| counters != Counters::default()) else {
                continue;
            };
            self.measurements
                .timeline
                .entry(interval)
                .or_default()
                .add_counters(&counters);
            let site = self.measurements.sites.entry(site).or_default();
            for window in self.periods.find_windows(self.buffer_start) {
                site.windows
                    .entry(window)
                    .or_default()
                    .add_counters(&counters);
            }
        }
    }
}
