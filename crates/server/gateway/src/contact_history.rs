//! The contacts that robots have reported (`docs/exposure.md`).
//!
//! Each robot with a session has its own ring buffer, so none can evict the reports of another.

use std::collections::{BTreeMap, VecDeque, vec_deque};
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::Mutex;
use qlease_core::exposure::{AgeRange, ContactReport, RobotIdHash, WitnessRecord, merge_ranges};
use qlease_core::{MonotonicTime, RobotId};

/// 52 KiB for one robot: 73 minutes at 2.5 new contacts a second and ten neighbours.
const HISTORY_WORD_COUNT: usize = 13 << 10;
/// The contact count, the two halves of the arrival time, the age and the duration.
const HEADER_WORD_COUNT: usize = 5;
/// Marks the contact count of a truncated report.
const TRUNCATION_BIT: u32 = 1 << 31;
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
    /// The header and the contacts of each report, newest first. The oldest may be incomplete.
    words: VecDeque<u32>,
    last_report_id: Option<u32>,
    last_arrival_time: MonotonicTime,
}

struct StoredReport<'a> {
    range: AgeRange,
    is_truncated: bool,
    contacts: vec_deque::Iter<'a, u32>,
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
        if history.last_report_id.replace(report.report_id) != Some(report.report_id) {
            history.add_report(now, &report);
        }
    }

    /// Describes each of `members` and each robot that has reported. It locks the table for one robot
    /// at a time, so that it delays no responder.
    pub(crate) fn list_witnesses(
        &self,
        now: MonotonicTime,
        mut members: Vec<RobotId>,
        subject: &RobotId,
        period: AgeRange,
    ) -> Vec<(RobotId, WitnessRecord)> {
        members.extend(self.0.lock().robots.keys().cloned());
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
                for mut report in history.iter_reports(now, period) {
                    if !report.is_truncated {
                        record.coverage.push(report.range);
                    }
                    if report.contacts.any(|hash| *hash == subject_hash.0) {
                        record.own_reports.push(report.range);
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
    pub(crate) fn index_reports(
        &self,
        now: MonotonicTime,
        robot: &RobotId,
        period: AgeRange,
    ) -> BTreeMap<RobotIdHash, Vec<AgeRange>> {
        let history = self.0.lock().robots.get(robot).cloned().unwrap_or_default();
        let mut ranges = BTreeMap::<_, Vec<_>>::new();
        for report in history.iter_reports(now, period) {
            for &hash in report.contacts {
                ranges
                    .entry(RobotIdHash(hash))
                    .or_default()
                    .push(report.range);
            }
        }
        ranges.values_mut().for_each(merge_ranges);
        ranges
    }
}

impl RobotHistory {
    fn add_report(&mut self, now: MonotonicTime, report: &ContactReport) {
        self.last_arrival_time = now;
        let header: [u32; HEADER_WORD_COUNT] = [
            report.contacts.len() as u32 | (u32::from(report.is_truncated) * TRUNCATION_BIT),
            (now.as_micros() >> u32::BITS) as u32,
            now.as_micros() as u32,
            report.age_ms,
            report.duration_ms,
        ];
        let word_count = header.len() + report.contacts.len();
        self.words
            .truncate(HISTORY_WORD_COUNT.saturating_sub(word_count));
        let capacity = (self.words.len() + word_count).next_power_of_two();
        self.words
            .reserve_exact(capacity.min(HISTORY_WORD_COUNT) - self.words.len());
        let words = header
            .into_iter()
            .chain(report.contacts.iter().map(|hash| hash.0));
        words.rev().for_each(|word| self.words.push_front(word));
    }

    fn iter_reports(
        &self,
        now: MonotonicTime,
        period: AgeRange,
    ) -> impl Iterator<Item = StoredReport<'_>> {
        let mut end = 0;
        let reports = std::iter::from_fn(move || {
            let mut header = self.words.range(end..).copied();
            let (count, start) = (header.next()?, end + HEADER_WORD_COUNT);
            let mut read_word = || header.next().map(u64::from);
            // Times are ages at the arrival, because they may precede the origin of the gateway's clock.
            let arrival_time =
                MonotonicTime::from_micros((read_word()? << u32::BITS) | read_word()?);
            let end_age =
                now.saturating_duration_since(arrival_time) + Duration::from_millis(read_word()?);
            let start_age = end_age + Duration::from_millis(read_word()?);
            end = start + (count & !TRUNCATION_BIT) as usize;
            (end <= self.words.len()).then(|| StoredReport {
                range: AgeRange {
                    end_age_s: end_age.as_secs() as u32,
                    start_age_s: start_age.as_secs() as u32,
                },
                is_truncated: count & TRUNCATION_BIT != 0,
                contacts: self.words.range(start..end),
            })
        });
        reports.filter(move |report| report.range.overlaps_range(period))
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
            assert_eq!(history.words.capacity(), HISTORY_WORD_COUNT);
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
            assert_eq!(witnesses.len(), 10_000);
            println!("query: {:?}", start.elapsed());
        }
    }
}
