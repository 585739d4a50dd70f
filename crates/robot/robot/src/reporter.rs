//! Advisory status reports, for operators to read.
//!
//! A report travels in the robot's syncs until one is answered. The next is due after a change of
//! motion mode, or within the report interval.

use core::mem::{Discriminant, discriminant};

use qlease_core::floor_plan::{PositionMm, UNMATCHED_COUNT_MAX};
use qlease_core::session::{SYNC_PERIOD_MAX, SyncItem};
use qlease_core::status::{
    ConservativeReason, LimitCause, REPORT_INTERVAL, Report, RobotStatus, SlowdownReason,
    SurroundingsReason,
};
use qlease_core::{MonotonicTime, ZoneId};

use crate::limit_meter::LimitMeter;
use crate::view::SiteView;

#[derive(Debug)]
pub(crate) struct StatusReporter {
    pub(crate) is_observe_only: bool,
    pub(crate) surroundings_reason: Option<SurroundingsReason>,
    /// The zone of the application's latest check, and its cause for a limit, however brief.
    pub(crate) latest_check: (Option<ZoneId>, Option<SurroundingsReason>),
    pub(crate) meter: LimitMeter,
    next_report_time: MonotonicTime,
    /// Whether a sync has had the report that is due.
    is_sent: bool,
    has_lease: bool,
    /// What limits the speed, if anything does.
    mode: Option<Discriminant<SlowdownReason>>,
    mode_start_time: MonotonicTime,
    /// The unmatched detections of the last scan that no sync has had yet.
    unmatched_mm: [Option<PositionMm>; UNMATCHED_COUNT_MAX],
}

impl StatusReporter {
    pub(crate) fn new(now: MonotonicTime) -> Self {
        let mode = discriminant(&SlowdownReason::Renewal(ConservativeReason::Starting));
        Self {
            is_observe_only: false,
            surroundings_reason: None,
            latest_check: (None, None),
            meter: LimitMeter::new(
                now,
                Some(LimitCause {
                    reason: SlowdownReason::Renewal(ConservativeReason::Starting),
                    zone: None,
                }),
            ),
            next_report_time: now + REPORT_INTERVAL / 2,
            is_sent: false,
            has_lease: false,
            mode: Some(mode),
            mode_start_time: now,
            unmatched_mm: Default::default(),
        }
    }

    /// Returns when [`Self::update_mode`] is next due.
    #[inline]
    pub(crate) fn poll_timeout(&self, view: &SiteView) -> MonotonicTime {
        if self.has_lease {
            view.get_lease_deadline()
        } else {
            MonotonicTime::MAX
        }
    }

    /// Notes a change of motion mode.
    pub(crate) fn update_mode(
        &mut self,
        now: MonotonicTime,
        view: &SiteView,
        failure_reason: ConservativeReason,
    ) {
        let reason = self.get_reason(now, view, failure_reason);
        let mode = reason.as_ref().map(discriminant);
        let (zone, check_reason) = self.latest_check;
        let (reason, start_time) = match reason {
            // A suspended robot notices the end of its lease late. A withdrawn lease has no deadline.
            Some(SlowdownReason::Renewal(_)) if self.has_lease => (
                reason,
                Some(view.get_lease_deadline())
                    .filter(|deadline| *deadline > MonotonicTime::ZERO)
                    .unwrap_or(now),
            ),
            Some(SlowdownReason::Renewal(_)) => (reason, now),
            _ => (check_reason.map(SlowdownReason::Surroundings), now),
        };
        self.meter
            .set_cause(start_time, reason.map(|reason| LimitCause { reason, zone }));
        self.has_lease = now < view.get_lease_deadline();
        if self.mode != mode {
            (self.mode, self.mode_start_time) = (mode, now);
            (self.next_report_time, self.is_sent) = (now, false);
        }
    }

    /// Returns the report for a scheduled sync or its retry, if one is due.
    pub(crate) fn create_report(
        &mut self,
        now: MonotonicTime,
        view: &SiteView,
        failure_reason: ConservativeReason,
    ) -> Option<Report> {
        self.update_mode(now, view, failure_reason);
        self.is_sent = now >= self.next_report_time;
        let mode_duration = now.saturating_duration_since(self.mode_start_time);
        self.is_sent.then(|| Report {
            status: RobotStatus {
                conservative_reason: self.get_reason(now, view, failure_reason),
                mode_duration_ms: mode_duration.as_millis() as u64,
                site_version: view.get_version(),
            },
            is_observe_only: self.is_observe_only,
        })
    }

    /// Creates the item that accompanies a report.
    pub(crate) fn create_time_item(&mut self, now: MonotonicTime) -> SyncItem {
        SyncItem::LimitedTime(self.meter.prepare_batch(now, self.is_observe_only))
    }

    pub(crate) fn set_unmatched(&mut self, mut positions_mm: impl Iterator<Item = PositionMm>) {
        self.unmatched_mm.fill_with(|| positions_mm.next());
    }

    /// Takes the unmatched detections for a scheduled sync. The next scan replaces lost ones.
    pub(crate) fn take_unmatched_items(&mut self) -> impl Iterator<Item = SyncItem> + use<> {
        let positions_mm = core::mem::take(&mut self.unmatched_mm);
        positions_mm.into_iter().flatten().map(SyncItem::Unmatched)
    }

    /// Handles the reply to a scheduled sync.
    pub(crate) fn handle_acknowledgement(&mut self, now: MonotonicTime) {
        if core::mem::take(&mut self.is_sent) {
            self.meter.acknowledge_batch();
            self.next_report_time = now + REPORT_INTERVAL - SYNC_PERIOD_MAX / 2;
        }
    }

    fn get_reason(
        &self,
        now: MonotonicTime,
        view: &SiteView,
        failure_reason: ConservativeReason,
    ) -> Option<SlowdownReason> {
        if view.has_grant_ended(now) {
            return Some(SlowdownReason::Renewal(ConservativeReason::GrantEnded));
        }
        if now >= view.get_valid_until() {
            return Some(SlowdownReason::Renewal(failure_reason));
        }
        self.surroundings_reason.map(SlowdownReason::Surroundings)
    }
}
