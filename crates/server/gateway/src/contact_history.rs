//! The contacts that robots have reported (`docs/exposure.md`).
//!
//! Each robot with a session has its own quota, so none can evict the reports of another.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use parking_lot::Mutex;
use qlease_core::exposure::{
    AgeRange, Completeness, ContactAcknowledgement, ContactList, ContactReport, RobotIdHash,
    WitnessRecord, merge_ranges,
};
use qlease_core::{MonotonicTime, RobotId};

/// The bytes of one robot's reports: 73 minutes at 2.5 new contacts a second and ten neighbours.
pub(crate) const HISTORY_SIZE_MAX: usize = 104 << 10;
pub(crate) const RETENTION_DURATION: Duration = Duration::from_hours(8);
const SWEEP_INTERVAL: Duration = Duration::from_mins(10);

#[derive(Debug, Default)]
pub(crate) struct ContactHistory(Mutex<Table>);

#[derive(Debug, Default)]
struct Table {
    robots: HashMap<RobotId, RobotHistory>,
    /// The number of reports that were ever added.
    last_serial: u64,
    /// The reports up to this serial are durable.
    synced_serial: u64,
    next_sweep_time: MonotonicTime,
    is_closed: bool,
}

#[derive(Debug, Default)]
struct RobotHistory {
    /// Each report with its serial, in the order of `end_us`.
    reports: VecDeque<(u64, StoredReport)>,
    size: usize,
    last_serial: u64,
}

/// A [`ContactReport`] with a time in place of its age. The state directory holds this encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredReport {
    pub(crate) report_id: u32,
    /// The end of the interval on the monotonic clock. It is negative if that was before the boot.
    pub(crate) end_us: i64,
    pub(crate) duration_ms: u32,
    pub(crate) completeness: Completeness,
    pub(crate) contacts: Box<[RobotIdHash]>,
}

impl ContactHistory {
    /// Adds `report` unless it is a repetition. Returns `None` after [`Self::close`].
    pub(crate) fn store_report(
        &self,
        now: MonotonicTime,
        robot: &RobotId,
        report: ContactReport,
    ) -> Option<ContactAcknowledgement> {
        let mut table = self.0.lock();
        if table.is_closed {
            return None;
        }
        if now >= table.next_sweep_time {
            table.next_sweep_time = now + SWEEP_INTERVAL;
            table.robots.retain(|_, history| !history.is_expired(now));
        }
        let mut acknowledgement = ContactAcknowledgement {
            report_id: report.report_id,
            synced_bits: 0,
        };
        let stored = StoredReport {
            report_id: report.report_id,
            end_us: now.as_micros() as i64 - i64::from(report.age_ms) * 1000,
            duration_ms: report.duration_ms,
            completeness: report.completeness,
            contacts: report.contacts,
        };
        table.add_report(robot, stored);
        for (serial, report) in &table.robots[robot].reports {
            if *serial <= table.synced_serial {
                acknowledgement.synced_bits |= acknowledgement.get_report_bit(report.report_id);
            }
        }
        Some(acknowledgement)
    }

    /// Adds those of `reports`, which an earlier process received, that are no repetitions.
    pub(crate) fn restore_reports(&self, robot: &RobotId, reports: Vec<StoredReport>) {
        let mut table = self.0.lock();
        for report in reports {
            table.add_report(robot, report);
        }
    }

    /// Refuses further reports, which robots then send to the next process.
    pub(crate) fn close(&self) {
        self.0.lock().is_closed = true;
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.lock().is_closed
    }

    pub(crate) fn get_last_serial(&self) -> u64 {
        self.0.lock().last_serial
    }

    /// Records that the reports up to `serial` are durable.
    pub(crate) fn set_synced_serial(&self, serial: u64) {
        self.0.lock().synced_serial = serial;
    }

    /// Returns an upper bound of the bytes of one stored record for each robot.
    pub(crate) fn compute_size(&self) -> u64 {
        const RECORD_OVERHEAD_SIZE: usize = 160;
        let table = self.0.lock();
        let sizes = table
            .robots
            .values()
            .map(|history| history.size + RECORD_OVERHEAD_SIZE);
        sizes.sum::<usize>() as u64
    }

    /// Yields each robot's reports with `serials`. It locks the table for one robot at a time.
    pub(crate) fn iter_reports(
        &self,
        serials: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (RobotId, Vec<StoredReport>)> {
        let table = self.0.lock();
        let robots = table
            .robots
            .iter()
            .filter(|(_, history)| history.last_serial >= *serials.start());
        let robots = Vec::from_iter(robots.map(|(robot, _)| robot.clone()));
        robots.into_iter().filter_map(move |robot| {
            let table = self.0.lock();
            let reports = table.robots.get(&robot)?.reports.iter();
            let reports = reports.filter(|(serial, _)| serials.contains(serial));
            Some((robot, reports.map(|(_, report)| report.clone()).collect()))
        })
    }

    /// Yields each robot's reports, oldest first.
    pub(crate) fn into_reports(self) -> impl Iterator<Item = (RobotId, Vec<StoredReport>)> {
        self.0
            .into_inner()
            .robots
            .into_iter()
            .map(|(robot, history)| {
                (
                    robot,
                    history
                        .reports
                        .into_iter()
                        .map(|(_, report)| report)
                        .collect(),
                )
            })
    }

    /// Describes each of `members` and each robot that has reported. It locks the table for one robot
    /// at a time, so that it delays no responder.
    pub(crate) fn list_contacts(
        &self,
        now: MonotonicTime,
        mut members: Vec<RobotId>,
        subject: &RobotId,
        period: AgeRange,
    ) -> ContactList {
        members.extend(self.0.lock().robots.keys().cloned());
        members.sort_unstable();
        members.dedup();
        let subject_hashes = RobotIdHash::new(subject).list_stored_forms();
        let witnesses = members.into_iter().map(|robot| {
            let table = self.0.lock();
            let history = table.robots.get(&robot);
            let record =
                history.map(|history| history.describe_witness(now, subject_hashes, period));
            (robot, record.unwrap_or_default())
        });
        let witnesses = witnesses.collect();
        let mut subject_reports = BTreeMap::<_, Vec<_>>::new();
        let reports = self
            .0
            .lock()
            .robots
            .get(subject)
            .map(|history| history.reports.clone());
        for (_, report) in reports.iter().flatten() {
            let range = report.compute_range(now);
            for hash in report
                .contacts
                .iter()
                .filter(|_| range.overlaps_range(period))
            {
                subject_reports.entry(*hash).or_default().push(range);
            }
        }
        subject_reports.values_mut().for_each(merge_ranges);
        ContactList {
            witnesses,
            subject_reports: subject_reports.into_iter().collect(),
        }
    }
}

impl Table {
    fn add_report(&mut self, robot: &RobotId, report: StoredReport) {
        let history = self.robots.entry(robot.clone()).or_default();
        if history.contains_report(report.report_id) {
            return;
        }
        self.last_serial += 1;
        history.last_serial = self.last_serial;
        history.size += report.compute_size();
        let reports = &mut history.reports;
        let index = reports.partition_point(|(_, other)| other.end_us <= report.end_us);
        reports.insert(index, (self.last_serial, report));
        while history.size > HISTORY_SIZE_MAX
            && let Some((_, oldest)) = reports.pop_front()
        {
            history.size -= oldest.compute_size();
        }
    }
}

impl RobotHistory {
    fn contains_report(&self, report_id: u32) -> bool {
        self.reports
            .iter()
            .rev()
            .any(|(_, report)| report.report_id == report_id)
    }

    fn is_expired(&self, now: MonotonicTime) -> bool {
        self.reports
            .back()
            .is_none_or(|(_, newest)| newest.is_expired(now))
    }

    fn describe_witness(
        &self,
        now: MonotonicTime,
        subject_hashes: [RobotIdHash; 2],
        period: AgeRange,
    ) -> WitnessRecord {
        let mut record = WitnessRecord::default();
        for (_, report) in &self.reports {
            let range = report.compute_range(now);
            if !range.overlaps_range(period) {
                continue;
            }
            let is_complete = match report.completeness {
                Completeness::Complete => true,
                Completeness::Partial => false,
                Completeness::Remainder => self.contains_report(report.report_id.wrapping_sub(1)),
            };
            if is_complete {
                record.coverage.push(range);
            }
            if report
                .contacts
                .iter()
                .any(|hash| subject_hashes.contains(hash))
            {
                record.own_reports.push(range);
            }
        }
        for ranges in [&mut record.coverage, &mut record.own_reports] {
            merge_ranges(ranges);
            ranges.shrink_to_fit();
        }
        record
    }
}

impl StoredReport {
    pub(crate) fn is_expired(&self, now: MonotonicTime) -> bool {
        self.compute_age(now) >= RETENTION_DURATION
    }

    fn compute_age(&self, now: MonotonicTime) -> Duration {
        Duration::from_micros(
            now.as_micros()
                .saturating_add_signed(self.end_us.saturating_neg()),
        )
    }

    fn compute_range(&self, now: MonotonicTime) -> AgeRange {
        let end_age = self.compute_age(now);
        let start_age = end_age + Duration::from_millis(self.duration_ms.into());
        AgeRange {
            end_age_s: end_age.as_secs() as u32,
            start_age_s: start_age.as_secs() as u32,
        }
    }

    /// Returns the bytes in memory, which exceed those of the encoding.
    fn compute_size(&self) -> usize {
        size_of::<(u64, Self)>() + size_of_val(&*self.contacts)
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

    fn create_report(
        report_id: u32,
        completeness: Completeness,
        contact_count: u64,
    ) -> ContactReport {
        ContactReport {
            report_id,
            age_ms: 0,
            duration_ms: 30_000,
            completeness,
            contacts: (0..contact_count).map(RobotIdHash).collect(),
        }
    }

    /// Stores two hours of reports with `contact_count` contacts, each of which arrives twice.
    fn fill_history(history: &ContactHistory, robot: &str, contact_count: u64) {
        for report_id in (1..=REPORT_COUNT).flat_map(|id| [id; 2]) {
            let report = create_report(report_id, Completeness::Complete, contact_count);
            let now = MonotonicTime::from_millis(u64::from(report_id) * 30_000);
            history.store_report(now, &robot.parse().unwrap(), report);
        }
    }

    fn list_witnesses(history: &ContactHistory, subject: &str) -> Vec<(RobotId, WitnessRecord)> {
        history
            .list_contacts(NOW, Vec::new(), &subject.parse().unwrap(), HOUR)
            .witnesses
    }

    #[test]
    fn quota_holds_an_hour_and_a_flood_evicts_only_its_own_reports() {
        let history = ContactHistory::default();
        fill_history(&history, "busy", 85);
        fill_history(&history, "flooding", 140);
        let witnesses = list_witnesses(&history, "x");
        let is_covered = |index: usize| witnesses[index].1.coverage[0].contains_range(HOUR);
        assert!(is_covered(0) && !is_covered(1));
        for history in history.0.lock().robots.values() {
            let sizes = history
                .reports
                .iter()
                .map(|(_, report)| report.compute_size());
            assert!(sizes.sum::<usize>() <= HISTORY_SIZE_MAX);
        }
    }

    #[test]
    fn interval_of_two_reports_is_covered_only_by_both() {
        for (report_ids, expected_count) in [(&[7][..], 0), (&[8], 0), (&[8, 7], 1)] {
            let history = ContactHistory::default();
            for &id in report_ids {
                let completeness =
                    [Completeness::Partial, Completeness::Remainder][id as usize - 7];
                history.store_report(
                    NOW,
                    &"a".parse().unwrap(),
                    create_report(id, completeness, 1),
                );
            }
            assert_eq!(
                list_witnesses(&history, "x")[0].1.coverage.len(),
                expected_count
            );
        }
    }

    #[test]
    fn robots_whose_hashes_share_4_bytes_are_told_apart() {
        let (history, hash) = (
            ContactHistory::default(),
            RobotIdHash::new(&"x".parse().unwrap()),
        );
        let report = ContactReport {
            contacts: [RobotIdHash(hash.0 ^ 1 << 40)].into(),
            ..create_report(0, Completeness::Complete, 0)
        };
        history.store_report(NOW, &"a".parse().unwrap(), report);
        assert!(list_witnesses(&history, "x")[0].1.own_reports.is_empty());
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
            assert_eq!(list_witnesses(&history, "r0").len(), 10_000);
            println!("query: {:?}", start.elapsed());
        }
    }
}
