//! The contact reports that are not yet durable (`docs/exposure.md`).
//!
//! Each robot has its own quotas of memory and of disk space, so none can evict the reports of another.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use parking_lot::Mutex;
use qlease_core::exposure::{
    AgeRange, Completeness, ContactAcknowledgement, ContactReport, RobotIdHash,
};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{MonotonicTime, RobotId};

/// The bytes of one robot's reports while the disk fails: 73 minutes at 2.5 new contacts a second.
pub(crate) const HISTORY_SIZE_MAX: usize = 104 << 10;
pub(crate) const RETENTION_DURATION: Duration = Duration::from_hours(8);
/// A robot may report 250 bytes a second, or 30 new contacts, with bursts of [`HISTORY_SIZE_MAX`].
const BYTE_COST: Duration = Duration::from_millis(4);
/// The reports that an acknowledgement can name.
const SYNCED_ID_COUNT_MAX: usize = u16::BITS as usize;
const SWEEP_INTERVAL: Duration = Duration::from_mins(10);

#[derive(Debug, Default)]
pub(crate) struct ContactHistory(Mutex<Table>);

#[derive(Debug, Default)]
struct Table {
    robots: HashMap<RobotId, RobotHistory>,
    /// The robot of each report in memory, by serial, so that a write scans no other robot.
    authors: BTreeMap<u64, RobotId>,
    /// The number of reports that were ever added.
    last_serial: u64,
    /// Whether there is no disk to wait for, so that reports stay in memory and count as synced.
    is_volatile: bool,
    next_sweep_time: MonotonicTime,
    is_closed: bool,
}

#[derive(Debug, Default)]
struct RobotHistory {
    /// Each report with its serial, in that order.
    reports: VecDeque<(u64, StoredReport)>,
    size: usize,
    synced_ids: VecDeque<u32>,
    quota: TokenBucket,
    last_report_time: MonotonicTime,
}

/// A [`ContactReport`] with a time in place of its age. The state directory holds this encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredReport {
    pub(crate) interval: ReportInterval,
    pub(crate) contacts: Box<[RobotIdHash]>,
}

/// A [`StoredReport`] without its contacts.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReportInterval {
    pub(crate) report_id: u32,
    /// The end on the monotonic clock. It is negative if that was before the boot.
    pub(crate) end_us: i64,
    pub(crate) duration_ms: u32,
    pub(crate) completeness: Completeness,
}

impl ContactHistory {
    /// Adds `report` unless it is a repetition. Returns `None` over the quota and after [`Self::close`].
    pub(crate) fn store_report(
        &self,
        now: MonotonicTime,
        robot: &RobotId,
        report: ContactReport,
    ) -> Option<ContactAcknowledgement> {
        let table = &mut *self.0.lock();
        if table.is_closed {
            return None;
        }
        if now >= table.next_sweep_time {
            table.next_sweep_time = now + SWEEP_INTERVAL;
            let is_expired = |_: &_, history: &mut RobotHistory| {
                now >= history.last_report_time + RETENTION_DURATION
            };
            for (_, history) in table.robots.extract_if(is_expired) {
                for (serial, _) in &history.reports {
                    table.authors.remove(serial);
                }
            }
        }
        let history = table.robots.entry(robot.clone()).or_default();
        let report_id = report.report_id;
        if !history.iter_report_ids(true).any(|id| id == report_id) {
            let interval = ReportInterval {
                report_id,
                end_us: now.as_micros() as i64 - i64::from(report.age_ms) * 1000,
                duration_ms: report.duration_ms,
                completeness: report.completeness,
            };
            let contacts = report.contacts;
            let serial = table.last_serial + 1;
            history.add_report(now, serial, StoredReport { interval, contacts })?;
            table.last_serial = serial;
            table.authors.insert(serial, robot.clone());
            while history.size > HISTORY_SIZE_MAX
                && let Some((serial, _)) = history.pop_report()
            {
                table.authors.remove(&serial);
            }
        }
        let mut acknowledgement = ContactAcknowledgement {
            report_id,
            synced_bits: 0,
        };
        for synced_id in history.iter_report_ids(table.is_volatile) {
            acknowledgement.synced_bits |= acknowledgement.get_report_bit(synced_id);
        }
        Some(acknowledgement)
    }

    /// Keeps all reports in memory, and acknowledges them as synced.
    pub(crate) fn set_volatile(&self) {
        self.0.lock().is_volatile = true;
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

    pub(crate) fn count_robots(&self) -> usize {
        self.0.lock().robots.len()
    }

    /// Drops the reports up to `serial`, which are durable.
    pub(crate) fn release_reports(&self, serial: u64) {
        loop {
            let table = &mut *self.0.lock();
            let Some(entry) = (table.authors.first_entry()).filter(|entry| *entry.key() <= serial)
            else {
                return;
            };
            if let Some(history) = table.robots.get_mut(&entry.remove()) {
                history.release_oldest_report();
            }
        }
    }

    /// Yields each robot's reports with `serials`. It locks the table for one robot at a time, so that
    /// it delays no responder.
    pub(crate) fn iter_reports(
        &self,
        serials: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (RobotId, Vec<StoredReport>)> {
        let table = self.0.lock();
        let authors = table.authors.range(serials.clone());
        let mut robots = Vec::from_iter(authors.map(|(_, robot)| robot.clone()));
        drop(table);
        robots.sort_unstable();
        robots.dedup();
        robots.into_iter().filter_map(move |robot| {
            let table = self.0.lock();
            let reports = table.robots.get(&robot)?.reports.iter();
            let reports = reports.filter(|(serial, _)| serials.contains(serial));
            Some((robot, reports.map(|(_, report)| report.clone()).collect()))
        })
    }
}

impl RobotHistory {
    fn iter_report_ids(&self, includes_unsynced: bool) -> impl Iterator<Item = u32> {
        let unsynced = self.reports.iter().filter(move |_| includes_unsynced);
        let unsynced_ids = unsynced.map(|(_, report)| report.interval.report_id);
        self.synced_ids.iter().copied().chain(unsynced_ids)
    }

    fn add_report(&mut self, now: MonotonicTime, serial: u64, report: StoredReport) -> Option<()> {
        let [cost, capacity] =
            [report.compute_size(), HISTORY_SIZE_MAX].map(|size| BYTE_COST * size as u32);
        if !self.quota.try_charge_cost(now, cost, capacity) {
            return None;
        }
        self.last_report_time = now;
        self.size += report.compute_size();
        self.reports.push_back((serial, report));
        Some(())
    }

    fn pop_report(&mut self) -> Option<(u64, StoredReport)> {
        let (serial, report) = self.reports.pop_front()?;
        self.size -= report.compute_size();
        Some((serial, report))
    }

    fn release_oldest_report(&mut self) {
        if let Some((_, report)) = self.pop_report() {
            self.synced_ids.truncate(SYNCED_ID_COUNT_MAX - 1);
            self.synced_ids.push_front(report.interval.report_id);
            self.reports.shrink_to(2 * self.reports.len());
        }
    }
}

impl StoredReport {
    /// Returns the bytes in memory, which exceed those of the encoding.
    pub(crate) fn compute_size(&self) -> usize {
        size_of::<(u64, Self)>() + size_of_val(&*self.contacts)
    }
}

impl ReportInterval {
    pub(crate) fn compute_range(&self, now: MonotonicTime) -> AgeRange {
        AgeRange {
            end_age_s: Self::compute_age_s(now, self.end_us),
            start_age_s: Self::compute_age_s(now, self.compute_start_us()),
        }
    }

    pub(crate) fn compute_start_us(&self) -> i64 {
        (self.end_us).saturating_sub(i64::from(self.duration_ms) * 1000)
    }

    pub(crate) fn compute_age_s(now: MonotonicTime, time_us: i64) -> u32 {
        let age_us = (now.as_micros()).saturating_add_signed(time_us.saturating_neg());
        u32::try_from(age_us / 1_000_000).unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::exposure::WitnessRecord;

    use super::*;
    use crate::contact_query::ContactQuery;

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
        let mut query = ContactQuery::new(NOW, subject.parse().unwrap(), HOUR);
        query.add_history(history);
        query.finish_list(Vec::new()).witnesses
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
    fn flood_is_refused_at_the_quota_and_a_sync_frees_the_memory() {
        let (history, robot) = (ContactHistory::default(), "a".parse().unwrap());
        let store_report = |now, id| {
            history.store_report(now, &robot, create_report(id, Completeness::Complete, 128))
        };
        let count = (0..1000).map_while(|id| store_report(NOW, id)).count();
        assert_eq!(count, HISTORY_SIZE_MAX / (40 + 8 * 128 + 8));
        history.release_reports(history.get_last_serial());
        assert_eq!(history.iter_reports(0..=u64::MAX).count(), 0);
        let later = NOW + Duration::from_secs(5);
        assert_eq!(store_report(later, count as u32).unwrap().synced_bits, !1);
    }
}
