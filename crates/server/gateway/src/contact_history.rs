//! The contacts that robots have reported (`docs/exposure.md`).
//!
//! Each robot with a session has its own quota, so none can evict the reports of another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::Mutex;
use qlease_core::exposure::{AgeRange, ContactReport, RobotIdHash, WitnessRecord, merge_ranges};
use qlease_core::{MonotonicTime, RobotId};

/// The most bytes for one robot: 75 minutes at 2.5 new contacts a second and ten neighbours.
const HISTORY_SIZE_MAX: usize = 64 << 10;
/// Covers an [`Interval`], the spare capacity of its queue and the allocator's overhead.
const INTERVAL_OVERHEAD_SIZE: usize = 2 * size_of::<Interval>() + 16;
const RETENTION_DURATION: Duration = Duration::from_hours(8);
const SWEEP_INTERVAL: Duration = Duration::from_mins(10);

#[derive(Debug, Default)]
pub(crate) struct ContactHistory(Mutex<Table>);

#[derive(Debug, Default)]
struct Table {
    robots: HashMap<RobotId, RobotHistory>,
    next_sweep_time: MonotonicTime,
}

#[derive(Clone, Debug, Default)]
struct RobotHistory {
    /// In order of arrival.
    intervals: VecDeque<Interval>,
    size: usize,
    last_report_id: Option<u32>,
    last_arrival_time: MonotonicTime,
}

/// Its times are ages at `arrival_time`, because they may precede the origin of the gateway's clock.
#[derive(Clone, Debug)]
struct Interval {
    arrival_time: MonotonicTime,
    report: ContactReport,
}

impl ContactHistory {
    pub(crate) fn store_report(&self, now: MonotonicTime, robot: &RobotId, report: ContactReport) {
        let mut table = self.0.lock();
        if now >= table.next_sweep_time {
            table.next_sweep_time = now + SWEEP_INTERVAL;
            table
                .robots
                .retain(|_, history| now < history.last_arrival_time + RETENTION_DURATION);
        }
        let history = table.robots.entry(robot.clone()).or_default();
        if history.last_report_id.replace(report.report_id) == Some(report.report_id) {
            return;
        }
        let interval = Interval {
            arrival_time: now,
            report,
        };
        history.last_arrival_time = now;
        history.size += interval.get_size();
        history.intervals.push_back(interval);
        while history.size > HISTORY_SIZE_MAX
            && let Some(oldest) = history.intervals.pop_front()
        {
            history.size -= oldest.get_size();
        }
        history.intervals.shrink_to(2 * history.intervals.len());
    }

    /// Describes each of `members` and each robot that has reported, except `subject`. It locks the
    /// table for one robot at a time, so that it delays no responder.
    pub(crate) fn list_witnesses(
        &self,
        now: MonotonicTime,
        mut members: Vec<RobotId>,
        subject: &RobotId,
        period: AgeRange,
    ) -> Vec<(RobotId, WitnessRecord)> {
        members.extend(self.0.lock().robots.keys().cloned());
        members.retain(|robot| robot != subject);
        members.sort_unstable();
        members.dedup();
        let mut subject_reports = self.index_reports(now, subject, period);
        let subject_hash = RobotIdHash::new(subject);
        let describe_witness = |robot| {
            let mut record = WitnessRecord {
                subject_reports: subject_reports
                    .remove(&RobotIdHash::new(&robot))
                    .unwrap_or_default(),
                ..WitnessRecord::default()
            };
            if let Some(history) = self.0.lock().robots.get(&robot) {
                for (range, report) in history.iter_reports(now, period) {
                    if !report.is_truncated {
                        record.coverage.push(range);
                    }
                    if report.contacts.binary_search(&subject_hash).is_ok() {
                        record.own_reports.push(range);
                    }
                }
            }
            for ranges in [
                &mut record.coverage,
                &mut record.own_reports,
                &mut record.subject_reports,
            ] {
                merge_ranges(ranges);
                ranges.shrink_to_fit();
            }
            (robot, record)
        };
        members.into_iter().map(describe_witness).collect()
    }

    /// Returns the intervals in which `robot` reported each of its contacts.
    fn index_reports(
        &self,
        now: MonotonicTime,
        robot: &RobotId,
        period: AgeRange,
    ) -> BTreeMap<RobotIdHash, Vec<AgeRange>> {
        let history = self.0.lock().robots.get(robot).cloned().unwrap_or_default();
        let mut ranges = BTreeMap::<_, Vec<_>>::new();
        for (range, report) in history.iter_reports(now, period) {
            for &hash in &report.contacts {
                ranges.entry(hash).or_default().push(range);
            }
        }
        ranges
    }
}

impl RobotHistory {
    fn iter_reports(
        &self,
        now: MonotonicTime,
        period: AgeRange,
    ) -> impl Iterator<Item = (AgeRange, &ContactReport)> {
        self.intervals
            .iter()
            .map(move |interval| (interval.compute_range(now), &interval.report))
            .filter(move |(range, _)| range.overlaps_range(period))
    }
}

impl Interval {
    fn get_size(&self) -> usize {
        INTERVAL_OVERHEAD_SIZE + size_of_val(&*self.report.contacts)
    }

    fn compute_range(&self, now: MonotonicTime) -> AgeRange {
        let end_age = now.saturating_duration_since(self.arrival_time)
            + Duration::from_millis(self.report.age_ms.into());
        let start_age = end_age + Duration::from_millis(self.report.duration_ms.into());
        AgeRange {
            end_age_s: end_age.as_secs() as u32,
            start_age_s: start_age.as_secs() as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: AgeRange = AgeRange {
        end_age_s: 0,
        start_age_s: 3600,
    };
    const REPORT_COUNT: u32 = 240;
    const NOW: MonotonicTime = MonotonicTime::from_millis(REPORT_COUNT as u64 * 30_000);

    /// Stores two hours of reports with `contact_count` contacts, each of which arrives twice.
    fn fill_history(history: &ContactHistory, robot: &str, contact_count: u32) {
        for report_id in (1..=REPORT_COUNT).flat_map(|id| [id; 2]) {
            let report = ContactReport {
                report_id,
                age_ms: 0,
                duration_ms: 30_000,
                is_truncated: false,
                contacts: (0..contact_count).map(RobotIdHash).collect(),
            };
            let now = MonotonicTime::from_millis(u64::from(report_id) * 30_000);
            history.store_report(now, &robot.parse().unwrap(), report);
        }
    }

    #[test]
    fn quota_holds_an_hour_and_a_flood_evicts_only_its_own_reports() {
        let history = ContactHistory::default();
        fill_history(&history, "busy", 85);
        fill_history(&history, "flooding", 280);
        let witnesses = history.list_witnesses(NOW, Vec::new(), &"x".parse().unwrap(), HOUR);
        let is_covered = |index: usize| witnesses[index].1.coverage[0].contains_range(HOUR);
        assert!(is_covered(0) && !is_covered(1));
        for history in history.0.lock().robots.values() {
            let reports = history.intervals.iter().map(|interval| &interval.report);
            let size = history.intervals.capacity() * size_of::<Interval>()
                + reports
                    .map(|report| size_of_val(&*report.contacts))
                    .sum::<usize>();
            assert!(size <= HISTORY_SIZE_MAX);
        }
    }

    #[test]
    #[ignore = "a benchmark; see docs/exposure.md"]
    fn measure_exposure_query() {
        let history = ContactHistory::default();
        let start = std::time::Instant::now();
        (0..10_000).for_each(|index| fill_history(&history, &format!("r{index}"), 85));
        println!("store: {:?}", start.elapsed() / (10_000 * REPORT_COUNT));
        for _ in 0..3 {
            let start = std::time::Instant::now();
            let witnesses = history.list_witnesses(NOW, Vec::new(), &"r0".parse().unwrap(), HOUR);
            assert_eq!(witnesses.len(), 9_999);
            println!("query: {:?}", start.elapsed());
        }
    }
}
