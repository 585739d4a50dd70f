//! Sends advisory status reports to the primary gateway, for operators to read.
//!
//! Reports are not acknowledged. A change of motion mode is reported twice, and any state is repeated
//! at the report interval.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::status::{
    ObserveOnlyReport, REPORT_INTERVAL, Report, ReportKey, RobotStatus, StatusQuery, StatusReply,
    StatusRequest,
};
use qlease_core::{MonotonicTime, RobotId, codec};
use rand::RngExt;

use crate::budget::TrafficClass;
use crate::event::Outbox;
use crate::renewal::RenewalClient;
use crate::transfer::{Channel, GatewayMapping};
use crate::view::SiteView;
use crate::{ConservativeReason, RobotKey};

/// The window in which a change of mode is reported starts after this delay and has this length. A
/// fleet that recovers from an outage renews first, and does not report all at once.
const CHANGE_DELAY: Duration = Duration::from_millis(500);

/// How far the sequence number of an [`ObserveOnlyReport`] is ahead of the [`Report`] that follows
/// it. A gateway that has accepted one ignores this many further plain reports as replays, so a
/// lost datagram cannot make the robot appear to enforce its limit.
const OBSERVE_ONLY_SEQUENCE_OFFSET: u64 = 1000;

#[derive(Clone, Debug)]
struct GatewaySession {
    key: ReportKey,
    last_sequence: u64,
}

#[derive(Debug)]
pub(crate) struct StatusReporter {
    robot_id: RobotId,
    robot_key: RobotKey,
    pub(crate) is_observe_only: bool,
    /// By gateway index.
    sessions: Vec<Option<GatewaySession>>,
    /// The request ID and gateway index of the latest datagram, until it is answered.
    pending_request: Option<(u32, usize)>,
    next_report_time: MonotonicTime,
    is_repeat_due: bool,
    is_normal: bool,
    mode_start_time: MonotonicTime,
}

impl StatusReporter {
    /// Creates a reporter that starts in the second half of the first interval, so that its key
    /// exchange does not compete with those of a fleet that boots at once.
    pub(crate) fn new(
        now: MonotonicTime,
        robot_id: RobotId,
        robot_key: RobotKey,
        channel: &mut Channel,
    ) -> Self {
        Self {
            robot_id,
            robot_key,
            is_observe_only: false,
            sessions: vec![None; channel.links.len()],
            pending_request: None,
            next_report_time: now + REPORT_INTERVAL - channel.sample_delay(REPORT_INTERVAL / 2),
            is_repeat_due: false,
            is_normal: false,
            mode_start_time: now,
        }
    }

    pub(crate) fn remap_gateways(&mut self, mapping: &GatewayMapping) {
        mapping.remap_items(&mut self.sessions, |_| None);
        self.pending_request = None;
    }

    #[inline]
    pub(crate) fn poll_timeout(&self, view: &SiteView) -> MonotonicTime {
        if self.is_normal {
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
        let reason = (now >= view.get_valid_until()).then(|| renewal.get_failure_reason());
        let channel = &mut renewal.channel;
        if self.is_normal != reason.is_none() {
            (self.is_normal, self.mode_start_time) = (reason.is_none(), now);
            if self.sessions.iter().any(Option::is_some) {
                self.next_report_time = self
                    .next_report_time
                    .min(now + CHANGE_DELAY + channel.sample_delay(CHANGE_DELAY));
                self.is_repeat_due = true;
            }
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
        let Some(gateway_index) = self.select_gateway(channel.primary_index, reason) else {
            return;
        };
        let (request_id, link) = (channel.random.random(), &channel.links[gateway_index]);
        self.pending_request = Some((request_id, gateway_index));
        for query in self
            .create_queries(gateway_index, status)
            .into_iter()
            .flatten()
        {
            outbox.push_transmit(
                link.address,
                codec::encode(&StatusRequest {
                    query,
                    request_id,
                    cookie: link.cookie,
                }),
                TrafficClass::Control,
            );
        }
    }

    /// Handles the answer to the latest datagram, and ignores any other reply.
    pub(crate) fn handle_reply(&mut self, now: MonotonicTime, reply: &StatusReply) {
        let Some((expected_id, gateway_index)) = self.pending_request else {
            return;
        };
        let (session, delay) = match reply {
            StatusReply::Welcome {
                welcome,
                ciphertext,
                tag,
            } if welcome.request_id == expected_id && self.sessions[gateway_index].is_none() => {
                let key = ReportKey::new(self.robot_key.decapsulate_secret(ciphertext));
                if key.verify_tag(welcome, tag) {
                    (
                        Some(GatewaySession {
                            key,
                            last_sequence: welcome.last_sequence,
                        }),
                        Duration::ZERO,
                    )
                } else {
                    (None, REPORT_INTERVAL)
                }
            }
            StatusReply::UnknownKey { request_id } if *request_id == expected_id => {
                (None, REPORT_INTERVAL / 2)
            }
            _ => return,
        };
        self.pending_request = None;
        self.sessions[gateway_index] = session;
        self.next_report_time = self.next_report_time.min(now + delay);
    }

    /// Returns the index of the gateway to address.
    fn select_gateway(
        &self,
        primary_index: usize,
        reason: Option<ConservativeReason>,
    ) -> Option<usize> {
        use ConservativeReason::{GatewayUnreachable, KeyMismatch, NoGrant, UnknownSite};

        match (reason, self.sessions.get(primary_index)?) {
            // No gateway would answer a hello, but an existing session may still work.
            (Some(GatewayUnreachable | KeyMismatch | NoGrant | UnknownSite), None) => {
                self.sessions.iter().position(Option::is_some)
            }
            _ => Some(primary_index),
        }
    }

    /// Returns the reports of `status`, or the hello that precedes them.
    fn create_queries(
        &mut self,
        gateway_index: usize,
        status: RobotStatus,
    ) -> [Option<StatusQuery>; 2] {
        let robot = self.robot_id.clone();
        let Some(session) = &mut self.sessions[gateway_index] else {
            let public_key = Box::new(self.robot_key.derive_public_key());
            return [Some(StatusQuery::Hello { robot, public_key }), None];
        };
        session.last_sequence = session.last_sequence.saturating_add(1);
        let mut report = Report {
            robot,
            sequence: session.last_sequence,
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
