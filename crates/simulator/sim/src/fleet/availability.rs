//! Accounts for one robot's time by eligibility and motion mode.

use std::ops::Range;

use crate::metrics::{Counter, ModeCounts, Recorder};
use crate::time::RunTime;

/// One running robot's state since the time that it was last accounted for. Call
/// [`Self::account_time`] before changing a field.
pub(super) struct Availability {
    site: usize,
    accounted_until: RunTime,
    mode_counts: ModeCounts,
    /// The true time at which the robot's lease ends, so a lapse between two checks counts exactly.
    pub(super) normal_until: RunTime,
    pub(super) is_eligible: bool,
    /// A proxied vehicle has no limit and no airtime of its own, so its time would dilute the figures.
    pub(super) is_proxied: bool,
    /// Whether an eligible neighbour is untrusted.
    pub(super) is_limited: bool,
    /// Whether one is untrusted after the grace period of its contact.
    pub(super) distrusts_neighbour: bool,
    /// Whether the robot reports that any neighbour slows it, also a revoked one.
    pub(super) is_slowed_by_neighbour: bool,
}

impl Availability {
    pub(super) fn new(site: usize, now: RunTime) -> Self {
        Self {
            site,
            accounted_until: now,
            mode_counts: ModeCounts::default(),
            normal_until: RunTime::MIN,
            is_eligible: false,
            is_proxied: false,
            is_limited: false,
            distrusts_neighbour: false,
            is_slowed_by_neighbour: false,
        }
    }

    /// Counts the time up to `now` under the current state. Returns its part in normal mode.
    pub(super) fn account_time(&mut self, recorder: &mut Recorder, now: RunTime) -> Range<RunTime> {
        let (start, end) = (self.accounted_until, now.max(self.accounted_until));
        let lapse = self.normal_until.clamp(start, end);
        let (elapsed_us, conservative_us) = ((end.0 - start.0) as u64, (end.0 - lapse.0) as u64);
        if !self.is_proxied {
            recorder.add_count(self.site, Counter::RunningUs, elapsed_us);
            recorder.add_count(self.site, Counter::NormalUs, elapsed_us - conservative_us);
        }
        if self.is_slowed_by_neighbour {
            let normal_us = elapsed_us - conservative_us;
            recorder.add_count(self.site, Counter::SlowedByNeighbourUs, normal_us);
        }
        if self.is_eligible {
            recorder.add_count(self.site, Counter::EligibleUs, elapsed_us);
            recorder.add_count(self.site, Counter::ConservativeUs, conservative_us);
            for (counter, has_distrust) in [
                (Counter::DegradedUs, self.distrusts_neighbour),
                (Counter::LimitedUs, self.is_limited),
            ] {
                recorder.add_count(
                    self.site,
                    counter,
                    if has_distrust {
                        elapsed_us
                    } else {
                        conservative_us
                    },
                );
            }
        }
        for (period, is_conservative) in [(start..lapse, false), (lapse..end, true)] {
            if !period.is_empty() {
                let (eligible, conservative) = (
                    self.is_eligible.into(),
                    (self.is_eligible && is_conservative).into(),
                );
                self.update_mode_series(
                    recorder,
                    period.start,
                    ModeCounts {
                        eligible,
                        conservative,
                        degraded: (self.is_eligible
                            && (is_conservative || self.distrusts_neighbour))
                            .into(),
                    },
                );
            }
        }
        self.accounted_until = end;
        start..lapse
    }

    /// Removes the robot from the mode series, because it stops running at `now`.
    pub(super) fn stop_accounting(&mut self, recorder: &mut Recorder, now: RunTime) {
        self.account_time(recorder, now);
        self.update_mode_series(recorder, now, ModeCounts::default());
    }

    fn update_mode_series(&mut self, recorder: &mut Recorder, time: RunTime, entry: ModeCounts) {
        if entry != self.mode_counts {
            recorder.record_mode_change(self.site, time, self.mode_counts, entry);
            self.mode_counts = entry;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;
    use crate::metrics::Periods;

    #[test]
    fn distrust_of_a_neighbour_delays_recovery() {
        let mut recorder = Recorder::new(Periods::new(&Scenario::default()), 0..1);
        let mut availability = Availability::new(0, RunTime::ZERO);
        (availability.is_eligible, availability.normal_until) = (true, RunTime::MAX);
        for (until_s, distrusts_neighbour) in [(3.0, true), (9.0, false)] {
            availability.distrusts_neighbour = distrusts_neighbour;
            availability.account_time(&mut recorder, RunTime::from_seconds(until_s));
        }
        let (fault_ends, window) = ([RunTime::from_seconds(1.0)], RunTime::ZERO..RunTime::MAX);
        let series = &recorder.measurements.sites[&0].mode_series;
        assert_eq!(
            series.find_recovery_ms(&fault_ends, &window, Default::default()),
            2_000.0
        );
    }

    #[test]
    fn degraded_time_is_the_union_of_lapse_and_distrust_while_eligible() {
        let mut recorder = Recorder::new(Periods::new(&Scenario::default()), 0..1);
        recorder.set_time(RunTime::ZERO);
        let mut availability = Availability::new(0, RunTime::ZERO);
        availability.account_time(&mut recorder, RunTime(100));
        (availability.is_eligible, availability.normal_until) = (true, RunTime(170));
        availability.account_time(&mut recorder, RunTime(200));
        (availability.distrusts_neighbour, availability.normal_until) = (true, RunTime(290));
        availability.account_time(&mut recorder, RunTime(300));

        let aggregate = recorder
            .take_measurements()
            .sum_sites(None, Periods::WHOLE_RUN);
        let counters = [
            Counter::RunningUs,
            Counter::EligibleUs,
            Counter::ConservativeUs,
            Counter::DegradedUs,
            Counter::Slowdowns,
        ];
        assert_eq!(
            counters.map(|counter| aggregate.get_count(counter)),
            [300, 200, 40, 130, 2]
        );
    }
}
