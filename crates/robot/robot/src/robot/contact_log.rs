//! Records which robots were near, and reports them (`docs/exposure.md`).
//!
//! It has no timer of its own, because every renewal calls it.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::exposure::{CONTACT_REPORT_INTERVAL, ContactReport, RobotIdHash};
use qlease_core::session::SessionRequest;
use qlease_core::{MonotonicTime, RobotId};

use crate::event::Outbox;
use crate::traffic::compute_backoff;
use crate::traffic::policy::CONTACT_REPORT_TIMEOUT;
use crate::transfer::Channel;
use crate::{Robot, TrafficClass};

/// The most contacts in a report, with which it fits a datagram.
const REPORT_CONTACT_COUNT_MAX: usize = 256;
/// An interval ends early at this many ended contacts, which leaves room for the ongoing ones.
const ENDED_CONTACT_COUNT_MAX: usize = REPORT_CONTACT_COUNT_MAX / 2;
/// No interval is shorter, so that a missing one is never taken for transmission delay.
const INTERVAL_DURATION_MIN: Duration = Duration::from_secs(3);
/// Exceeds any renewal interval, so a longer gap between calls means that the robot was not running.
const CALL_GAP_MAX: Duration = Duration::from_secs(10);
/// The most bytes of unacknowledged reports: four minutes at 2.5 new contacts a second.
const QUEUE_SIZE_MAX: usize = 3 << 10;

#[derive(Debug, Default)]
pub(crate) struct ContactLog {
    interval_start: MonotonicTime,
    interval_end: MonotonicTime,
    last_call_time: MonotonicTime,
    /// Those of the current interval, in ascending order.
    contacts: Vec<RobotIdHash>,
    is_truncated: bool,
    /// Unacknowledged reports with the end of their interval, oldest first.
    queue: VecDeque<(MonotonicTime, ContactReport)>,
    next_send_time: MonotonicTime,
    unacknowledged_send_count: u32,
    /// Selects the gateway. Robots start at different ones, which divides the memory between them.
    gateway_offset: u8,
}

impl Robot {
    /// Records that the current contact report may lack a neighbour, so that it covers no period.
    pub fn record_contact_gap(&mut self) {
        self.contact_log.is_truncated = true;
    }

    /// Continues the contact reports of `previous`, which this robot replaces, with those that no
    /// gateway has acknowledged.
    pub fn inherit_contact_log(&mut self, previous: Self) {
        self.contact_log = ContactLog {
            next_send_time: MonotonicTime::ZERO,
            unacknowledged_send_count: 0,
            ..previous.contact_log
        };
        for robot_id in previous.peers.iter_reported_robots() {
            self.contact_log.record_contact(robot_id);
        }
    }
}

impl ContactLog {
    pub(crate) fn new(now: MonotonicTime, robot_id: &RobotId) -> Self {
        let [phase, gateway_offset, ..] = RobotIdHash::new(robot_id).0.to_le_bytes();
        Self {
            interval_start: now,
            last_call_time: now,
            interval_end: now + CONTACT_REPORT_INTERVAL * phase.into() / u8::MAX.into(),
            gateway_offset,
            ..Self::default()
        }
    }

    pub(crate) fn record_contact(&mut self, robot_id: &RobotId) {
        let hash = RobotIdHash::new(robot_id);
        match self.contacts.binary_search(&hash) {
            Ok(_) => {}
            Err(_) if self.contacts.len() == REPORT_CONTACT_COUNT_MAX => self.is_truncated = true,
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
        let report = ContactReport {
            report_id: now.as_micros() as u32,
            age_ms: 0,
            duration_ms: compute_age_ms(end_time, self.interval_start),
            is_truncated: core::mem::take(&mut self.is_truncated),
            contacts: core::mem::take(&mut self.contacts).into(),
        };
        (self.interval_start, self.interval_end) = (now, now + CONTACT_REPORT_INTERVAL);
        self.queue.push_back((end_time, report));
        while self.compute_queue_size() > QUEUE_SIZE_MAX {
            self.queue.pop_front();
        }
        self.queue.shrink_to_fit();
    }

    /// Sends the oldest report, if it is due.
    pub(crate) fn send_due_report(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        outbox: &mut Outbox,
    ) {
        let Some((end_time, report)) = self.queue.front_mut() else {
            return;
        };
        if now < self.next_send_time {
            return;
        }
        let links = channel.links.iter_mut();
        let mut open_links = Vec::from_iter(links.filter(|link| link.session.is_open()));
        let is_retransmission = self.unacknowledged_send_count > 0;
        self.gateway_offset = self.gateway_offset.wrapping_add(is_retransmission.into());
        let Some(index) = usize::from(self.gateway_offset).checked_rem(open_links.len()) else {
            return;
        };
        report.age_ms = compute_age_ms(now, *end_time);
        let request = SessionRequest::Contacts(report.clone());
        open_links[index].send_in_session(outbox, &request, TrafficClass::Early);
        self.next_send_time = now
            + compute_backoff(
                CONTACT_REPORT_TIMEOUT,
                self.unacknowledged_send_count,
                CONTACT_REPORT_INTERVAL,
            );
        self.unacknowledged_send_count = self.unacknowledged_send_count.saturating_add(1);
    }

    pub(crate) fn handle_acknowledgement(&mut self, report_id: u32) {
        let oldest = self.queue.front();
        if oldest.is_some_and(|(_, report)| report.report_id == report_id) {
            self.queue.pop_front();
            self.unacknowledged_send_count = 0;
        }
    }

    fn compute_queue_size(&self) -> usize {
        self.queue
            .iter()
            .map(|entry| size_of_val(entry) + size_of_val(&*entry.1.contacts))
            .sum()
    }
}

fn compute_age_ms(now: MonotonicTime, time: MonotonicTime) -> u32 {
    u32::try_from(now.saturating_duration_since(time).as_millis()).unwrap_or(u32::MAX)
}
