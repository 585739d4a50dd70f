//! Collects the answer to one contact query from reports in any order, each of which may repeat.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use qlease_core::exposure::{
    AgeRange, Completeness, ContactList, RobotIdHash, WitnessRecord, merge_ranges,
};
use qlease_core::{MonotonicTime, RobotId};

use crate::contact_history::{ContactHistory, ReportInterval, StoredReport};

pub(crate) struct ContactQuery {
    pub(crate) now: MonotonicTime,
    pub(crate) subject: RobotId,
    pub(crate) subject_hashes: [RobotIdHash; 2],
    pub(crate) period: AgeRange,
    witnesses: IndexMap<RobotId, Witness>,
    /// Segments list mostly the same robots in the same order, so this index saves most lookups.
    next_index: usize,
    subject_reports: BTreeMap<RobotIdHash, Vec<AgeRange>>,
}

#[derive(Default)]
struct Witness {
    record: WitnessRecord,
    partial_ids: Vec<u32>,
    /// The intervals that are covered if the report with the given ID is among `partial_ids`.
    remainders: Vec<(u32, AgeRange)>,
}

impl ContactQuery {
    pub(crate) fn new(now: MonotonicTime, subject: RobotId, period: AgeRange) -> Self {
        Self {
            now,
            subject_hashes: RobotIdHash::new(&subject).list_stored_forms(),
            subject,
            period,
            witnesses: IndexMap::new(),
            next_index: 0,
            subject_reports: BTreeMap::new(),
        }
    }

    pub(crate) fn add_history(&mut self, history: &ContactHistory) {
        for (robot, reports) in history.iter_reports(0..=u64::MAX) {
            self.add_reports(&robot, &reports);
        }
    }

    pub(crate) fn add_reports(&mut self, robot: &RobotId, reports: &[StoredReport]) {
        let subject_hashes = self.subject_hashes;
        let intervals = reports.iter().map(|report| {
            let mut contacts = report.contacts.iter();
            let has_subject = contacts.any(|hash| subject_hashes.contains(hash));
            (report.interval, has_subject)
        });
        self.add_intervals(robot, intervals);
        for report in reports.iter().filter(|_| *robot == self.subject) {
            let range = report.interval.compute_range(self.now);
            for hash in (report.contacts.iter()).filter(|_| range.overlaps_range(self.period)) {
                add_range(self.subject_reports.entry(*hash).or_default(), range);
            }
        }
    }

    /// Adds reports of `robot`, each with whether it names the subject.
    pub(crate) fn add_intervals(
        &mut self,
        robot: &RobotId,
        intervals: impl Iterator<Item = (ReportInterval, bool)>,
    ) {
        let index = match self.witnesses.get_index(self.next_index) {
            Some((next_robot, _)) if next_robot == robot => self.next_index,
            _ => (self.witnesses.get_index_of(robot)).unwrap_or_else(|| {
                self.witnesses
                    .insert_full(robot.clone(), Witness::default())
                    .0
            }),
        };
        self.next_index = index + 1;
        let witness = &mut self.witnesses[index];
        for (interval, has_subject) in intervals {
            let range = interval.compute_range(self.now);
            match interval.completeness {
                Completeness::Partial => witness.partial_ids.push(interval.report_id),
                _ if !range.overlaps_range(self.period) => {}
                Completeness::Complete => add_range(&mut witness.record.coverage, range),
                Completeness::Remainder => {
                    (witness.remainders).push((interval.report_id.wrapping_sub(1), range))
                }
            }
            if has_subject && range.overlaps_range(self.period) {
                add_range(&mut witness.record.own_reports, range);
            }
        }
    }

    /// Returns whether a report so far names the subject, or is the subject's and names a robot.
    pub(crate) fn has_contact(&self) -> bool {
        !self.subject_reports.is_empty()
            || (self.witnesses.values()).any(|witness| !witness.record.own_reports.is_empty())
    }

    /// Describes each of `members` and each robot that has reported.
    pub(crate) fn finish_list(mut self, members: Vec<RobotId>) -> ContactList {
        for member in members {
            self.witnesses.entry(member).or_default();
        }
        let witnesses = self.witnesses.into_iter();
        let mut witnesses =
            Vec::from_iter(witnesses.map(|(robot, witness)| (robot, witness.finish_record())));
        witnesses.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        self.subject_reports.values_mut().for_each(merge_ranges);
        ContactList {
            witnesses,
            subject_reports: self.subject_reports.into_iter().collect(),
        }
    }
}

impl Witness {
    fn finish_record(mut self) -> WitnessRecord {
        self.partial_ids.sort_unstable();
        for (partial_id, range) in self.remainders {
            if self.partial_ids.binary_search(&partial_id).is_ok() {
                self.record.coverage.push(range);
            }
        }
        merge_ranges(&mut self.record.coverage);
        merge_ranges(&mut self.record.own_reports);
        self.record
    }
}

/// Merges before `ranges` would grow, so that memory follows the gaps and not the reports.
fn add_range(ranges: &mut Vec<AgeRange>, range: AgeRange) {
    if ranges.last_mut().is_some_and(|last| last.try_join(range)) {
        return;
    }
    if ranges.len() == ranges.capacity() {
        merge_ranges(ranges);
        ranges.reserve(ranges.len());
    }
    ranges.push(range);
}
