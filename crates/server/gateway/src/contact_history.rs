//! The contacts that robots have reported (`docs/exposure.md`).
//!
//! Each robot with a session has its own ring buffer, so none can evict the reports of another.

use std::collections::{BTreeMap, VecDeque, vec_deque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use parking_lot::Mutex;
use qlease_core::exposure::{AgeRange, ContactReport, RobotIdHash, WitnessRecord, merge_ranges};
use qlease_core::{MonotonicTime, RobotId, WallTime};

/// 52 KiB for one robot: 73 minutes at 2.5 new contacts a second and ten neighbours.
const HISTORY_WORD_COUNT: usize = 13 << 10;
/// The contact count, the two halves of the arrival time, the age and the duration.
const HEADER_WORD_COUNT: usize = 5;
/// Marks the contact count of a truncated report.
const TRUNCATION_BIT: u32 = 1 << 31;
const RETENTION_DURATION: Duration = Duration::from_hours(8);
const SWEEP_INTERVAL: Duration = Duration::from_mins(10);
/// Exceeds the difference between the errors of two processes' estimates of their boot times.
const BOOT_TIME_ERROR_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct ContactHistory(Mutex<Table>);

#[derive(Debug, Default)]
struct Table {
    robots: HashMap<RobotId, RobotHistory>,
    next_sweep_time: MonotonicTime,
    is_closed: bool,
}

#[derive(Clone, Debug, Default)]
struct RobotHistory {
    /// The header and the contacts of each report, newest first. The oldest may be incomplete.
    words: VecDeque<u32>,
    last_report_id: Option<u32>,
    expiry_time: MonotonicTime,
    /// The number of leading `words` that [`ContactHistory::take_unwritten_chunks`] has yet to return.
    unwritten_word_count: usize,
}

/// Consecutive reports of one robot, as the state directory holds them.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryChunk {
    robot: RobotId,
    /// The origin of the arrival times in `words`.
    boot_time: WallTime,
    /// As in [`RobotHistory`].
    words: Vec<u32>,
}

struct StoredReport<'a> {
    range: AgeRange,
    is_truncated: bool,
    contacts: vec_deque::Iter<'a, u32>,
}

impl ContactHistory {
    /// Returns false after [`Self::close`].
    pub(crate) fn store_report(
        &self,
        now: MonotonicTime,
        robot: &RobotId,
        report: ContactReport,
    ) -> bool {
        let mut table = self.0.lock();
        if table.is_closed {
            return false;
        }
        if now >= table.next_sweep_time {
            table.next_sweep_time = now + SWEEP_INTERVAL;
            table.robots.retain(|_, history| now < history.expiry_time);
        }
        let history = table.robots.entry(robot.clone()).or_default();
        if history.last_report_id.replace(report.report_id) != Some(report.report_id) {
            history.add_report(now, &report);
        }
        true
    }

    /// Refuses further reports, which robots then send to another gateway or to the next process.
    pub(crate) fn close(&self) {
        self.0.lock().is_closed = true;
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.lock().is_closed
    }

    /// Returns an upper bound of the bytes of one stored chunk for each robot.
    pub(crate) fn compute_size(&self) -> u64 {
        const CHUNK_OVERHEAD_SIZE: usize = 128;
        let table = self.0.lock();
        let word_count: usize = table
            .robots
            .values()
            .map(|history| history.words.len())
            .sum();
        (word_count * size_of::<u32>() + table.robots.len() * CHUNK_OVERHEAD_SIZE) as u64
    }

    /// Yields the reports that it has not yielded before. It locks the table for one robot at a time.
    pub(crate) fn take_unwritten_chunks(
        &self,
        boot_time: WallTime,
    ) -> impl Iterator<Item = HistoryChunk> {
        let robots = self.list_robots(|history| history.unwritten_word_count > 0);
        robots.into_iter().filter_map(move |robot| {
            let mut table = self.0.lock();
            let history = table.robots.get_mut(&robot)?;
            let word_count = std::mem::take(&mut history.unwritten_word_count);
            let words = history.words.range(..word_count).copied().collect();
            Some(HistoryChunk {
                robot,
                boot_time,
                words,
            })
        })
    }

    /// Yields the restored reports, and those that [`Self::take_unwritten_chunks`] has yielded.
    pub(crate) fn iter_written_chunks(
        &self,
        boot_time: WallTime,
    ) -> impl Iterator<Item = HistoryChunk> {
        let robots = self.list_robots(|history| history.unwritten_word_count < history.words.len());
        robots.into_iter().filter_map(move |robot| {
            let table = self.0.lock();
            let history = table.robots.get(&robot)?;
            let words =
                Vec::from_iter(history.words.range(history.unwritten_word_count..).copied());
            Some(HistoryChunk {
                robot,
                boot_time,
                words,
            })
        })
    }

    fn list_robots(&self, is_match: impl Fn(&RobotHistory) -> bool) -> Vec<RobotId> {
        let table = self.0.lock();
        let matches = table.robots.iter().filter(|(_, history)| is_match(history));
        matches.map(|(robot, _)| robot.clone()).collect()
    }

    /// Adds `chunk` as its robot's newest reports. `boot_time` is the origin of `now`. Returns false,
    /// and adds nothing, if an arrival time is in the future.
    pub(crate) fn restore_chunk(
        &self,
        now: MonotonicTime,
        boot_time: WallTime,
        mut chunk: HistoryChunk,
    ) -> bool {
        let offset_us = chunk
            .boot_time
            .as_micros()
            .wrapping_sub(boot_time.as_micros()) as i64;
        chunk.words.truncate(HISTORY_WORD_COUNT);
        let (mut end, mut last_arrival_us) = (0, i64::MIN);
        while let Some(([count, high, low, _, _], contacts)) =
            chunk.words[end..].split_first_chunk_mut::<HEADER_WORD_COUNT>()
        {
            let contact_count = (*count & !TRUNCATION_BIT) as usize;
            if contact_count > contacts.len() {
                break;
            }
            let stored_us = (i64::from(*high) << u32::BITS) | i64::from(*low);
            let arrival_us = stored_us.saturating_add(offset_us);
            (*high, *low) = ((arrival_us >> u32::BITS) as u32, arrival_us as u32);
            last_arrival_us = last_arrival_us.max(arrival_us);
            end += HEADER_WORD_COUNT + contact_count;
        }
        if compute_age(now + BOOT_TIME_ERROR_MAX, last_arrival_us).is_zero() {
            return false;
        }
        let mut table = self.0.lock();
        let history = table.robots.entry(chunk.robot).or_default();
        history.prepend_words(end, chunk.words[..end].iter().copied());
        let lifetime = RETENTION_DURATION.saturating_sub(compute_age(now, last_arrival_us));
        history.expiry_time = history.expiry_time.max(now + lifetime);
        true
    }

    /// Adds the unexpired reports of `older`, which an earlier process received.
    pub(crate) fn add_older_history(&self, now: MonotonicTime, older: Self) {
        let robots = older.0.into_inner().robots.into_iter();
        for (robot, mut older) in robots.filter(|(_, older)| now < older.expiry_time) {
            let mut table = self.0.lock();
            let history = table.robots.entry(robot).or_default();
            older.prepend_words(history.words.len(), history.words.iter().copied());
            history.words = older.words;
            history.expiry_time = history.expiry_time.max(older.expiry_time);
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
        self.expiry_time = now + RETENTION_DURATION;
        let header: [u32; HEADER_WORD_COUNT] = [
            report.contacts.len() as u32 | (u32::from(report.is_truncated) * TRUNCATION_BIT),
            (now.as_micros() >> u32::BITS) as u32,
            now.as_micros() as u32,
            report.age_ms,
            report.duration_ms,
        ];
        let word_count = header.len() + report.contacts.len();
        let words = header
            .into_iter()
            .chain(report.contacts.iter().map(|hash| hash.0));
        self.prepend_words(word_count, words);
        self.unwritten_word_count = (self.unwritten_word_count + word_count).min(self.words.len());
    }

    fn prepend_words(&mut self, word_count: usize, words: impl DoubleEndedIterator<Item = u32>) {
        self.words
            .truncate(HISTORY_WORD_COUNT.saturating_sub(word_count));
        let capacity = (self.words.len() + word_count).next_power_of_two();
        self.words
            .reserve_exact(capacity.min(HISTORY_WORD_COUNT) - self.words.len());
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
            let arrival_us = ((read_word()? << u32::BITS) | read_word()?) as i64;
            let end_age = compute_age(now, arrival_us) + Duration::from_millis(read_word()?);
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

/// `arrival_us` is on the monotonic clock, and negative for a report from before the boot.
fn compute_age(now: MonotonicTime, arrival_us: i64) -> Duration {
    Duration::from_micros(
        now.as_micros()
            .saturating_add_signed(arrival_us.saturating_neg()),
    )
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
