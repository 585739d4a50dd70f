//! Records which robots were near, and reports them (`docs/exposure.md`).
//!
//! Every gateway gets every report, in order. A report leaves the queue only when all gateways have
//! synced it, or when the queue is full. One that a gateway has acknowledged but not synced is sent
//! again, so a crash of that gateway loses nothing. The log has no timer, because every renewal calls it.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::exposure::{
    CONTACT_REPORT_INTERVAL, Completeness, ContactAcknowledgement, ContactReport,
    REPORT_CONTACT_COUNT_MAX, RobotIdHash,
};
use qlease_core::session::{SessionRequest, Shedding};
use qlease_core::{Backoff, Digest, MonotonicTime, RobotId};

use crate::channel::Channel;
use crate::event::Outbox;
use crate::{Robot, TrafficClass};

/// The most contacts of an interval, which then takes two reports.
const INTERVAL_CONTACT_COUNT_MAX: usize = 2 * REPORT_CONTACT_COUNT_MAX;
/// An interval ends early at this many ended contacts, which leaves room for the ongoing ones.
const ENDED_CONTACT_COUNT_MAX: usize = INTERVAL_CONTACT_COUNT_MAX / 2;
/// No interval is shorter, so that a missing one is never taken for transmission delay.
const INTERVAL_DURATION_MIN: Duration = Duration::from_secs(3);
/// Exceeds any renewal interval, so a longer gap between calls means that the robot was not running.
const CALL_GAP_MAX: Duration = Duration::from_secs(10);
/// The most bytes of queued reports: four minutes at 2.5 new contacts a second.
const QUEUE_SIZE_MAX: usize = 6 << 10;
/// The timeouts of a report that gets no acknowledgement.
const RETRANSMISSION_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(1), CONTACT_REPORT_INTERVAL);
/// By this age of a report, the acknowledgement of the next has usually said that it is synced.
const UNSYNCED_AGE_MAX: Duration = CONTACT_REPORT_INTERVAL.saturating_add(Duration::from_secs(10));
/// The intervals between the repetitions of an unsynced report. A gateway syncs every 5 s.
const REPETITION_BACKOFF: Backoff = Backoff::new(Duration::from_secs(6), CONTACT_REPORT_INTERVAL);

/// How long reports yield to leases on an overloaded radio.
const DEFERRAL_MAX: Duration = CONTACT_REPORT_INTERVAL;
/// They wait in these steps, so that the site's reports do not all leave when the overload ends.
const DEFERRAL_STEP: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct ContactLog {
    interval_start: MonotonicTime,
    interval_end: MonotonicTime,
    last_call_time: MonotonicTime,
    /// Those of the current interval, in ascending order.
    contacts: Vec<RobotIdHash>,
    is_truncated: bool,
    next_report_id: u32,
    /// Reports with the end of their interval, oldest first.
    queue: VecDeque<(MonotonicTime, ContactReport)>,
    /// One for each link, in order.
    uploads: Vec<Upload>,
}

/// How much of the queue one gateway has.
#[derive(Debug)]
struct Upload {
    address: SocketAddr,
    acknowledged_count: usize,
    /// At most `acknowledged_count`.
    synced_count: usize,
    retransmissions: Backoff,
    next_send_time: MonotonicTime,
    repetitions: Backoff,
    next_repetition_time: MonotonicTime,
}

impl Robot {
    /// Records that the current contact report may lack a neighbour, so that it covers no period.
    pub fn record_contact_gap(&mut self) {
        self.contact_log.is_truncated = true;
    }

    /// Continues the contact reports of `previous`, which this robot replaces, with those that are
    /// still queued.
    pub fn inherit_contact_log(&mut self, previous: Self) {
        self.contact_log = ContactLog {
            uploads: Vec::new(),
            ..previous.contact_log
        };
        for robot_id in previous.peers.iter_reported_robots() {
            self.contact_log.record_contact(robot_id);
        }
    }
}

impl ContactLog {
    pub(crate) fn new(now: MonotonicTime, robot_id: &RobotId, seed: &[u8; 32]) -> Self {
        let id_bytes = Digest::compute("qlease/contact-report-id", seed).get_prefix();
        let [phase, ..] = RobotIdHash::new(robot_id).0.to_le_bytes();
        Self {
            // The previous process lost its last interval, however short. The gap must show.
            interval_start: now + INTERVAL_DURATION_MIN,
            last_call_time: now,
            interval_end: now + CONTACT_REPORT_INTERVAL * phase.into() / u8::MAX.into(),
            next_report_id: u32::from_le_bytes(id_bytes),
            ..Self::default()
        }
    }

    pub(crate) fn record_contact(&mut self, robot_id: &RobotId) {
        let hash = RobotIdHash::new(robot_id);
        match self.contacts.binary_search(&hash) {
            Ok(_) => {}
            Err(_) if self.contacts.len() == INTERVAL_CONTACT_COUNT_MAX => self.is_truncated = true,
            Err(index) => self.contacts.insert(index, hash),
        }
    }

    /// Queues the report of the current interval if that has ended. No report covers a pause.
    pub(crate) fn close_due_interval<'a>(
        &mut self,
        now: MonotonicTime,
        ongoing_contacts: impl Iterator<Item = &'a RobotId>,
    ) {
        let is_due = now >= self.interval_end || self.contacts.len() >= ENDED_CONTACT_COUNT_MAX;
        let last_call_time = core::mem::replace(&mut self.last_call_time, now);
        let end_time = if now > last_call_time + CALL_GAP_MAX {
            last_call_time
        } else if is_due && now >= self.interval_start + INTERVAL_DURATION_MIN {
            now
        } else {
            return;
        };
        ongoing_contacts.for_each(|robot_id| self.record_contact(robot_id));
        let contacts = core::mem::take(&mut self.contacts);
        let (first_part, last_part) =
            contacts.split_at(contacts.len().saturating_sub(REPORT_CONTACT_COUNT_MAX));
        if !first_part.is_empty() {
            self.queue_report(end_time, Completeness::Partial, first_part);
        }
        let completeness = match (core::mem::take(&mut self.is_truncated), first_part) {
            (true, _) => Completeness::Partial,
            (false, []) => Completeness::Complete,
            (false, _) => Completeness::Remainder,
        };
        self.queue_report(end_time, completeness, last_part);
        (self.interval_start, self.interval_end) = (now, now + CONTACT_REPORT_INTERVAL);
        while self.compute_queue_size() > QUEUE_SIZE_MAX {
            self.remove_oldest_report();
        }
        self.queue.shrink_to_fit();
    }

    /// Sends each gateway its next report, if one is due.
    pub(crate) fn send_due_report(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        outbox: &mut Outbox,
    ) {
        let is_deferred = channel.traffic.get_shedding() >= Shedding::Proofs
            && self
                .queue
                .front()
                .is_some_and(|(end_time, _)| now < *end_time + DEFERRAL_MAX);
        for (index, link) in channel.links.iter_mut().enumerate() {
            if self
                .uploads
                .get(index)
                .is_none_or(|upload| upload.address != link.address)
            {
                self.uploads.truncate(index);
                self.uploads.push(Upload::new(link.address));
            }
            if is_deferred && self.uploads[index].next_send_time <= now {
                self.uploads[index].next_send_time = now + DEFERRAL_STEP;
            }
            if link.session.is_open()
                && let Some(report) = self.uploads[index].poll_report(now, &self.queue)
            {
                link.send_in_session(
                    outbox,
                    &SessionRequest::Contacts(report),
                    TrafficClass::Early,
                );
            }
        }
        self.uploads.truncate(channel.links.len());
        while self.uploads.iter().map(|upload| upload.synced_count).min() > Some(0) {
            self.remove_oldest_report();
        }
    }

    pub(crate) fn handle_acknowledgement(
        &mut self,
        address: SocketAddr,
        acknowledgement: ContactAcknowledgement,
    ) {
        let Some(upload) = self
            .uploads
            .iter_mut()
            .find(|upload| upload.address == address)
        else {
            return;
        };
        let get_id = |index| self.queue.get(index).map(|(_, report)| report.report_id);
        if get_id(upload.acknowledged_count) == Some(acknowledgement.report_id) {
            upload.acknowledged_count += 1;
            upload.retransmissions.reset();
        }
        let is_synced = |id| acknowledgement.synced_bits & acknowledgement.get_report_bit(id) != 0;
        while upload.synced_count < upload.acknowledged_count
            && get_id(upload.synced_count).is_some_and(is_synced)
        {
            upload.synced_count += 1;
            upload.repetitions.reset();
            upload.next_repetition_time = MonotonicTime::ZERO;
        }
    }

    fn queue_report(
        &mut self,
        end_time: MonotonicTime,
        completeness: Completeness,
        contacts: &[RobotIdHash],
    ) {
        let report = ContactReport {
            report_id: self.next_report_id,
            age_ms: 0,
            duration_ms: compute_age_ms(end_time, self.interval_start),
            completeness,
            contacts: contacts.into(),
        };
        self.next_report_id = self.next_report_id.wrapping_add(1);
        self.queue.push_back((end_time, report));
    }

    fn remove_oldest_report(&mut self) {
        self.queue.pop_front();
        for upload in &mut self.uploads {
            upload.acknowledged_count = upload.acknowledged_count.saturating_sub(1);
            upload.synced_count = upload.synced_count.saturating_sub(1);
        }
    }

    fn compute_queue_size(&self) -> usize {
        self.queue
            .iter()
            .map(|entry| size_of_val(entry) + size_of_val(&*entry.1.contacts))
            .sum()
    }
}

impl Upload {
    fn new(address: SocketAddr) -> Self {
        Self {
            address,
            acknowledged_count: 0,
            synced_count: 0,
            retransmissions: RETRANSMISSION_BACKOFF,
            next_send_time: MonotonicTime::ZERO,
            repetitions: REPETITION_BACKOFF,
            next_repetition_time: MonotonicTime::ZERO,
        }
    }

    /// Returns the first unacknowledged report, or else the first unsynced one, if it is due.
    fn poll_report(
        &mut self,
        now: MonotonicTime,
        queue: &VecDeque<(MonotonicTime, ContactReport)>,
    ) -> Option<ContactReport> {
        let (end_time, report) = match queue.get(self.acknowledged_count) {
            Some(_) if now < self.next_send_time => return None,
            Some(entry) => {
                self.next_send_time = now + self.retransmissions.record_failure();
                entry
            }
            None => {
                let entry = queue.get(self.synced_count).filter(|(end_time, _)| {
                    now >= self.next_repetition_time.max(*end_time + UNSYNCED_AGE_MAX)
                })?;
                self.next_repetition_time = now + self.repetitions.record_failure();
                entry
            }
        };
        Some(ContactReport {
            age_ms: compute_age_ms(now, *end_time),
            ..report.clone()
        })
    }
}

fn compute_age_ms(now: MonotonicTime, time: MonotonicTime) -> u32 {
    u32::try_from(now.saturating_duration_since(time).as_millis()).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for 200 s with one gateway, which has synced a report `sync_delay_s` after its first arrival.
    /// Returns how often each report was sent.
    fn count_transmissions(sync_delay_s: u64) -> Vec<u32> {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let mut log = ContactLog {
            next_report_id: u32::MAX - 1,
            uploads: [Upload::new(address)].into(),
            ..ContactLog::default()
        };
        let mut arrivals = Vec::<(u32, u64, u32)>::new();
        for time_s in 0..200 {
            let now = MonotonicTime::from_millis(time_s * 1000);
            log.close_due_interval(now, [].into_iter());
            let Some(ContactReport { report_id, .. }) = log.uploads[0].poll_report(now, &log.queue)
            else {
                continue;
            };
            match arrivals.iter_mut().find(|(id, ..)| *id == report_id) {
                Some((.., count)) => *count += 1,
                None => arrivals.push((report_id, time_s, 1)),
            }
            let mut acknowledgement = ContactAcknowledgement {
                report_id,
                synced_bits: 0,
            };
            for (id, ..) in arrivals
                .iter()
                .filter(|(_, arrival_s, _)| arrival_s + sync_delay_s <= time_s)
            {
                acknowledgement.synced_bits |= acknowledgement.get_report_bit(*id);
            }
            log.handle_acknowledgement(address, acknowledgement);
        }
        arrivals.into_iter().map(|(.., count)| count).collect()
    }

    #[test]
    fn only_an_unsynced_report_is_repeated_and_it_delays_no_other() {
        assert_eq!(count_transmissions(5), [1; 7]);
        assert_eq!(count_transmissions(1000), [8, 1, 1, 1, 1, 1, 1]);
    }
}
