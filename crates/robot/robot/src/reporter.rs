//! Sends advisory status reports to a gateway, for operators to read.
//!
//! Reports are not acknowledged. A change of motion mode is reported twice, and any state is repeated
//! at the report interval.

use core::mem::{Discriminant, discriminant};

use qlease_core::MonotonicTime;
use qlease_core::session::SessionRequest;
use qlease_core::status::{
    ConservativeReason, REPORT_INTERVAL, Report, RobotStatus, SlowdownReason, SurroundingsReason,
};

use crate::TrafficClass;
use crate::event::Outbox;
use crate::renewal::RenewalClient;
use crate::traffic::policy::{MODE_REPORT_DELAY, REFRESH_AGE};
use crate::transfer::Channel;
use crate::view::SiteView;

#[derive(Debug)]
pub(crate) struct StatusReporter {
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
    pub(crate) fn new(now: MonotonicTime, channel: &mut Channel) -> Self {
        Self {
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
        let mode = self
            .get_reason(now, view, renewal)
            .as_ref()
            .map(discriminant);
        let channel = &mut renewal.channel;
        self.has_lease = now < view.get_valid_until();
        if self.mode != mode {
            (self.mode, self.mode_start_time) = (mode, now);
            self.next_report_time = self
                .next_report_time
                .min(now + MODE_REPORT_DELAY + channel.sample_delay(MODE_REPORT_DELAY));
            self.is_repeat_due = true;
        }
        if now < self.next_report_time {
            return;
        }
        let request = SessionRequest::Report(self.take_report(now, view, renewal));
        // A revoked robot can open no session, but an existing one with another gateway still works.
        let channel = &mut renewal.channel;
        let (before, from_primary) = channel.links.split_at_mut(channel.primary_index);
        let mut links = from_primary.iter_mut().chain(before);
        if let Some(link) = links.find(|link| link.session.is_open()) {
            link.send_in_session(outbox, &request, TrafficClass::Control);
        }
    }

    /// Returns the periodic report for a departing batch, if it would be due before the next one.
    pub(crate) fn take_early_report(
        &mut self,
        now: MonotonicTime,
        view: &SiteView,
        renewal: &mut RenewalClient,
    ) -> Option<Report> {
        (!self.is_repeat_due && self.next_report_time <= now + REFRESH_AGE.maximum)
            .then(|| self.take_report(now, view, renewal))
    }

    fn take_report(
        &mut self,
        now: MonotonicTime,
        view: &SiteView,
        renewal: &mut RenewalClient,
    ) -> Report {
        // The random interval after a repeat spreads the phases that an outage has aligned.
        self.next_report_time = now
            + if core::mem::take(&mut self.is_repeat_due) {
                MODE_REPORT_DELAY + renewal.channel.sample_delay(REPORT_INTERVAL / 2)
            } else {
                REPORT_INTERVAL
            };
        let mode_duration = now.saturating_duration_since(self.mode_start_time);
        Report {
            status: RobotStatus {
                conservative_reason: self.get_reason(now, view, renewal),
                mode_duration_ms: mode_duration.as_millis() as u64,
                site_version: view.get_version(),
            },
            is_observe_only: self.is_observe_only,
        }
    }

    fn get_reason(
        &self,
        now: MonotonicTime,
        view: &SiteView,
        renewal: &RenewalClient,
    ) -> Option<SlowdownReason> {
        if now >= view.get_valid_until() {
            return Some(SlowdownReason::Renewal(renewal.get_failure_reason()));
        }
        self.surroundings_reason.map(SlowdownReason::Surroundings)
    }
}
