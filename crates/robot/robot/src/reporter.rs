//! Sends advisory status reports to the primary gateway, for operators to read.
//!
//! Reports are not acknowledged. A change of motion mode is reported twice, and any state is repeated
//! at the report interval.

use core::mem::{Discriminant, discriminant};
use core::time::Duration;

use qlease_core::status::{
    ConservativeReason, ObserveOnlyReport, REPORT_INTERVAL, Report, ReportKey, RobotStatus,
    SlowdownReason, StatusQuery, SurroundingsReason,
};
use qlease_core::{MonotonicTime, RobotId};

use crate::event::Outbox;
use crate::renewal::RenewalClient;
use crate::session::Sequenced;
use crate::transfer::Channel;
use crate::view::SiteView;

/// The window in which a change of mode is reported starts after this delay and has this length. A
/// fleet that recovers from an outage renews first, and does not report all at once.
const CHANGE_DELAY: Duration = Duration::from_millis(500);

/// How far the sequence number of an [`ObserveOnlyReport`] is ahead of the [`Report`] that follows
/// it. A gateway that has accepted one ignores this many further plain reports as replays, so a
/// lost datagram cannot make the robot appear to enforce its limit.
const OBSERVE_ONLY_SEQUENCE_OFFSET: u64 = 1000;

#[derive(Debug)]
pub(crate) struct StatusReporter {
    robot_id: RobotId,
    pub(crate) is_observe_only: bool,
    pub(crate) surroundings_reason: Option<SurroundingsReason>,
    next_report_time: MonotonicTime,
    is_repeat_due: bool,
    has_lease: bool,
    /// What limits the speed, if anything does.
    mode: Option<Discriminant<SlowdownReason>>,
    mode_start_time: MonotonicTime,
}

impl StatusReporter {
    /// Creates a reporter with a random phase.
    pub(crate) fn new(now: MonotonicTime, robot_id: RobotId, channel: &mut Channel) -> Self {
        Self {
            robot_id,
            is_observe_only: false,
            surroundings_reason: None,
            next_report_time: now + REPORT_INTERVAL - channel.sample_delay(REPORT_INTERVAL / 2),
            is_repeat_due: false,
            has_lease: false,
            mode: Some(discriminant(&SlowdownReason::Renewal(
                ConservativeReason::Starting,
            ))),
            mode_start_time: now,
        }
    }

    #[inline]
    pub(crate) fn poll_timeout(&self, view: &SiteView) -> MonotonicTime {
        if self.has_lease {
            self.next_report_time.min(view.get_valid_until())
        } else {
            self.next_report_time
        }
    }

    /// Notes a change of motion mode, and sends a report if one is due.
    pub(crate) fn report_status(
        &mut self,
        now: MonotonicTime,
        view: &SiteView,
        renewal: &mut RenewalClient,
        outbox: &mut Outbox,
    ) {
        let reason = if now >= view.get_valid_until() {
            Some(SlowdownReason::Renewal(renewal.get_failure_reason()))
        } else {
            self.surroundings_reason.map(SlowdownReason::Surroundings)
        };
        let mode = reason.as_ref().map(discriminant);
        let channel = &mut renewal.channel;
        self.has_lease = now < view.get_valid_until();
        if self.mode != mode {
            (self.mode, self.mode_start_time) = (mode, now);
            self.next_report_time = self
                .next_report_time
                .min(now + CHANGE_DELAY + channel.sample_delay(CHANGE_DELAY));
            self.is_repeat_due = true;
        }
        if now < self.next_report_time {
            return;
        }
        // The random interval after a repeat spreads the phases that an outage has aligned.
        let is_repeat_due = core::mem::take(&mut self.is_repeat_due);
        self.next_report_time = now
            + if is_repeat_due {
                CHANGE_DELAY + channel.sample_delay(REPORT_INTERVAL / 2)
            } else {
                REPORT_INTERVAL
            };
        let status = RobotStatus {
            conservative_reason: reason,
            mode_duration_ms: now
                .saturating_duration_since(self.mode_start_time)
                .as_millis() as u64,
            site_version: view.get_version(),
        };
        // A revoked robot can open no session, but an existing one with another gateway still works.
        let (before, from_primary) = channel.links.split_at_mut(channel.primary_index);
        for link in from_primary.iter_mut().chain(before) {
            if let Some(session) = &mut link.session.reports {
                for query in self.create_queries(session, status).into_iter().flatten() {
                    link.send_status_query(outbox, query);
                }
                return;
            }
        }
    }

    /// Returns the reports of `status`.
    fn create_queries(
        &self,
        session: &mut Sequenced<ReportKey>,
        status: RobotStatus,
    ) -> [Option<StatusQuery>; 2] {
        let mut report = Report {
            robot: self.robot_id.clone(),
            sequence: session.allocate_sequence(),
            status,
        };
        let mut observe_only_query = None;
        if self.is_observe_only {
            let observed = ObserveOnlyReport(Report {
                sequence: report.sequence.saturating_add(OBSERVE_ONLY_SEQUENCE_OFFSET),
                ..report.clone()
            });
            observe_only_query = Some(StatusQuery::ObserveOnlyReport {
                tag: session.key.compute_tag(&observed),
                report: observed,
            });
            // A gateway that knows only plain reports gets the mode in which the robot really moves.
            report.status.conservative_reason = None;
        }
        let tag = session.key.compute_tag(&report);
        [
            observe_only_query,
            Some(StatusQuery::Report { report, tag }),
        ]
    }
}
