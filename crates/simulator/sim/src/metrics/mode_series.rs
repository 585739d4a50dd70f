//! How many of a site's robots are eligible, and how many of those are degraded.
//!
//! Only changes are stored, so a healthy run takes a few entries and shards merge by addition.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::time::RunTime;

/// Resolution of `recovery_ms`. Times are rounded up.
const TICK_US: i64 = 10_000;

/// A site has recovered when this percentage of its eligible robots is not degraded.
const RECOVERED_PERCENT: i64 = 99;

/// Robot counts, or a change in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ModeCounts {
    pub(crate) eligible: i32,
    /// Eligible robots in conservative mode.
    pub(crate) conservative: i32,
    /// Eligible robots in conservative mode or failing to trust an eligible neighbour.
    pub(crate) degraded: i32,
}

impl ModeCounts {
    fn add_change(&mut self, change: Self) {
        self.eligible += change.eligible;
        self.conservative += change.conservative;
        self.degraded += change.degraded;
    }

    fn is_recovered(self) -> bool {
        i64::from(self.eligible - self.degraded) * 100
            >= i64::from(self.eligible) * RECOVERED_PERCENT
    }
}

/// The changes of one site's [`ModeCounts`] by tick.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ModeSeries(BTreeMap<i32, ModeCounts>);

impl ModeSeries {
    /// Records that one robot's contribution changed from `before` to `after` at `time`.
    pub(crate) fn record_change(&mut self, time: RunTime, before: ModeCounts, after: ModeCounts) {
        let tick = (time.0.max(0) + TICK_US - 1) / TICK_US;
        self.0
            .entry(tick as i32)
            .or_default()
            .add_change(ModeCounts {
                eligible: after.eligible - before.eligible,
                conservative: after.conservative - before.conservative,
                degraded: after.degraded - before.degraded,
            });
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (&tick, &change) in &other.0 {
            self.0.entry(tick).or_default().add_change(change);
        }
    }

    /// Returns the site's worst recovery time in milliseconds after the given `fault_ends`.
    ///
    /// A site has recovered once it stays so for `lease_duration`, in which every lease and key proof
    /// is replaced. An outage is measured from the last fault that ended before it did. One that lasts
    /// to the end of the run is infinite.
    pub(crate) fn find_recovery_ms(
        &self,
        fault_ends: &[RunTime],
        window: &Range<RunTime>,
        lease_duration: Duration,
    ) -> f64 {
        let mut recovered_at = RunTime::MIN;
        let measure_outage = |outage: Range<RunTime>| {
            let fault_end = *fault_ends.iter().filter(|&&end| end <= outage.end).max()?;
            if !window.contains(&fault_end)
                || outage.start > fault_end.max(recovered_at) + lease_duration
            {
                return None;
            }
            recovered_at = outage.end;
            Some(match outage.end {
                RunTime::MAX => f64::INFINITY,
                end => (end.0 - fault_end.0) as f64 / 1e3,
            })
        };
        self.list_outages()
            .into_iter()
            .filter_map(measure_outage)
            .fold(0.0, f64::max)
    }

    fn list_outages(&self) -> Vec<Range<RunTime>> {
        let mut counts = ModeCounts::default();
        let mut outages: Vec<Range<RunTime>> = Vec::new();
        for (&tick, &change) in &self.0 {
            let (time, was_recovered) = (RunTime(i64::from(tick) * TICK_US), counts.is_recovered());
            counts.add_change(change);
            match (was_recovered, counts.is_recovered(), outages.last_mut()) {
                (true, false, _) => outages.push(time..RunTime::MAX),
                (false, true, Some(outage)) => outage.end = time,
                _ => {}
            }
        }
        outages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NORMAL: ModeCounts = ModeCounts {
        eligible: 1,
        conservative: 0,
        degraded: 0,
    };
    const DISTRUSTING: ModeCounts = ModeCounts {
        eligible: 1,
        conservative: 0,
        degraded: 1,
    };

    /// Measures a site of 100 robots in which one robot lapses for each of `lapses_s`.
    fn measure_recovery_ms(lapses_s: &[(f64, Option<f64>)], fault_ends_s: &[f64]) -> f64 {
        let mut mode_series = ModeSeries::default();
        for _ in 0..100 {
            mode_series.record_change(RunTime(-1), ModeCounts::default(), NORMAL);
        }
        for &(start_s, end_s) in lapses_s {
            mode_series.record_change(RunTime::from_seconds(start_s), NORMAL, DISTRUSTING);
            if let Some(end_s) = end_s {
                mode_series.record_change(RunTime::from_seconds(end_s), DISTRUSTING, NORMAL);
            }
        }
        let fault_ends: Vec<_> = fault_ends_s
            .iter()
            .copied()
            .map(RunTime::from_seconds)
            .collect();
        mode_series.find_recovery_ms(
            &fault_ends,
            &(RunTime::ZERO..RunTime::MAX),
            Duration::from_secs(3),
        )
    }

    #[test]
    fn recovery_ignores_the_slowest_one_percent() {
        assert_eq!(
            measure_recovery_ms(&[(4.0, Some(5.4)), (4.0, Some(9.0))], &[5.0]),
            400.0
        );
    }

    #[test]
    fn lapse_that_begins_after_the_fault_ends_counts() {
        assert_eq!(measure_recovery_ms(&[(5.5, Some(6.0)); 2], &[5.0]), 1_000.0);
    }

    #[test]
    fn relapses_count_until_the_site_stays_recovered() {
        let lapses_s = [(4.0, Some(7.0)), (9.0, Some(10.0)), (14.0, Some(15.0))];
        assert_eq!(measure_recovery_ms(&lapses_s.repeat(2), &[5.0]), 5_000.0);
    }

    #[test]
    fn overlapping_faults_are_measured_from_the_last_end() {
        assert_eq!(
            measure_recovery_ms(&[(4.0, Some(8.2)); 2], &[5.0, 8.0, 20.0]),
            200.0
        );
    }

    #[test]
    fn site_that_never_recovers_is_infinite() {
        assert_eq!(
            measure_recovery_ms(&[(4.0, None); 2], &[5.0]),
            f64::INFINITY
        );
    }
}
