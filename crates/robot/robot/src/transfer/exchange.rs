//! The requests to one gateway for one object.
//!
//! Invariant: after its first request, an exchange asks for fragments only if a reply has arrived
//! since its previous request. Silence yields only probes, so retries cannot sustain an overload of
//! the radio.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::radio::{GatewayMessage, ObjectId, Query, RefusalReason, Selection};
use smallvec::SmallVec;

use super::assembly::Assembly;
use super::channel::Channel;
use super::{Object, Outcome};
use crate::event::Outbox;
use crate::traffic::compute_backoff;
use crate::traffic::policy::{
    IDLE_POLL_DELAY_MAX, OUTAGE_FAILURE_COUNT, OUTAGE_POLL_DELAY_MAX, PENDING_TIMEOUT,
    POLL_DELAY_INITIAL, RENEWAL_TIMEOUT, REORDER_TIMEOUT,
};

/// Requests whose replies are still accepted. They span more than a round trip through full queues.
const REQUEST_COUNT_MAX: usize = 8;

#[derive(Clone, Copy, Debug)]
struct SentRequest {
    id: u32,
    sent_at: MonotonicTime,
    /// The object whose fragments were selected, if the request named one.
    object_id: Option<ObjectId>,
    is_probe: bool,
    is_answered: bool,
    summary_received_at: Option<MonotonicTime>,
}

/// What has happened since the latest request, which decides the request at the deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// A backup gateway that was not asked yet.
    Standby,
    /// The primary gateway before the first request, or any gateway after a refusal.
    Ready,
    /// No reply has arrived.
    AwaitingReply,
    /// The gateway has the object, and some of it is missing.
    Incomplete,
}

#[derive(Debug)]
pub(super) struct Exchange {
    pub(super) gateway_index: usize,
    pub(super) state: State,
    /// When the next request is due.
    pub(super) deadline: MonotonicTime,
    /// When fragments were first requested, unless the gateway has refused since.
    pub(super) download_started_at: Option<MonotonicTime>,
    pub(super) latest_round_trip: Duration,
    /// Consecutive requests without any reply.
    pub(super) timeout_count: u32,
    /// Whether requests omit the attestation tags, because a collision may have spoiled an update.
    pub(super) omits_tags: bool,
    pub(super) latest_refusal: Option<RefusalReason>,
    failure_count: u32,
    cookie_reply_count: u32,
    requests: SmallVec<[SentRequest; 2]>,
    assembly: Option<Assembly>,
}

impl Exchange {
    pub(super) fn new(gateway_index: usize, state: State, deadline: MonotonicTime) -> Self {
        Self {
            gateway_index,
            state,
            deadline,
            download_started_at: None,
            latest_round_trip: Duration::ZERO,
            timeout_count: 0,
            omits_tags: false,
            latest_refusal: None,
            failure_count: 0,
            cookie_reply_count: 0,
            requests: SmallVec::new(),
            assembly: None,
        }
    }

    pub(super) fn has_request(&self, request_id: u32) -> bool {
        self.requests.iter().any(|request| request.id == request_id)
    }

    /// Returns whether the gateway has had no newer certificate for some time. Polls are then probes.
    pub(super) fn is_in_outage(&self) -> bool {
        self.failure_count >= OUTAGE_FAILURE_COUNT
            && matches!(
                self.latest_refusal,
                Some(RefusalReason::Unchanged | RefusalReason::NotReady)
            )
    }

    pub(super) fn is_unreachable(&self) -> bool {
        self.timeout_count >= RENEWAL_TIMEOUT.backoff_threshold
    }

    /// Sends a probe, or else a request for the fragments that are missing.
    pub(super) fn send_request(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        outbox: &mut Outbox,
        query: &Query,
        is_probe: bool,
    ) {
        if self.state == State::AwaitingReply {
            self.timeout_count = self.timeout_count.saturating_add(1);
        }
        let selection = if is_probe {
            Selection::Probe
        } else {
            self.download_started_at.get_or_insert(now);
            self.assembly
                .as_mut()
                .map_or(Selection::All, Assembly::request_missing_fragments)
        };
        let mut query = query.clone();
        if let (true, Query::Lease(query)) = (self.omits_tags, &mut query) {
            query.attestations.clear();
        }
        if self.requests.len() == REQUEST_COUNT_MAX {
            self.requests.remove(0);
        }
        self.requests.push(SentRequest {
            id: channel.send_request(outbox, self.gateway_index, query, selection),
            sent_at: now,
            object_id: match selection {
                Selection::Missing { object_id, .. } => Some(object_id),
                Selection::Probe | Selection::All => None,
            },
            is_probe,
            is_answered: false,
            summary_received_at: None,
        });
        let timeout = channel
            .traffic
            .compute_renewal_timeout(self.gateway_index, self.timeout_count);
        self.schedule_request(State::AwaitingReply, now + timeout);
    }

    /// Handles a reply to one of this exchange's requests.
    pub(super) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        message: GatewayMessage,
    ) -> Option<Outcome> {
        let request = self.record_reply(now, channel, &message)?;
        match message {
            GatewayMessage::Fragment(fragment) => {
                self.schedule_request(State::Incomplete, now + REORDER_TIMEOUT);
                let assembly =
                    self.select_assembly(&request, fragment.object_id, fragment.count)?;
                assembly.insert_fragment(fragment.index, fragment.payload);
                assembly.take_object().map(Outcome::Complete)
            }
            GatewayMessage::Summary(summary) if summary.fragment_count == 0 => {
                Some(Outcome::Complete(Object {
                    bytes: alloc::vec::Vec::new(),
                    links: summary.links,
                }))
            }
            GatewayMessage::Summary(summary) => {
                let (object_id, count) = (summary.object_id, summary.fragment_count);
                let has_fragments =
                    !request.is_probe && request.object_id.is_none_or(|id| id == object_id);
                let assembly = if has_fragments {
                    self.schedule_request(State::Incomplete, now + REORDER_TIMEOUT);
                    self.select_assembly(&request, object_id, count)?
                } else {
                    self.handle_bare_summary(now, &request);
                    self.assembly
                        .as_mut()
                        .filter(|assembly| assembly.is_for_object(object_id, count))?
                };
                assembly.insert_links(summary.links);
                assembly.take_object().map(Outcome::Complete)
            }
            GatewayMessage::Refusal(refusal) if !self.is_superseded(&request) => {
                self.handle_refusal(now, channel, refusal.reason);
                Some(Outcome::Refused(refusal.reason))
            }
            GatewayMessage::Cookie(reply) if !reply.is_request_served => {
                channel.links[self.gateway_index].cookie = reply.cookie;
                self.handle_cookie_rejection(now, channel);
                None
            }
            GatewayMessage::Refusal(_) | GatewayMessage::Cookie(_) => None,
        }
    }

    /// Shortens the wait for a reply to a repeated request to `timeout`.
    pub(super) fn limit_timeout(&mut self, timeout: Duration) {
        if let Some(request) = self.requests.last().filter(|_| self.timeout_count > 0) {
            self.deadline = self.deadline.min(request.sent_at + timeout);
        }
    }

    /// Discards all progress and schedules a new request after a jittered, growing delay.
    pub(super) fn schedule_poll(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        delay_max: Duration,
    ) {
        let delay = compute_backoff(POLL_DELAY_INITIAL, self.failure_count, delay_max);
        self.schedule_request(
            State::Ready,
            now + delay / 2 + channel.sample_delay(delay / 2),
        );
        self.failure_count = self.failure_count.saturating_add(1);
        self.download_started_at = None;
        self.assembly = None;
        self.requests.clear();
    }

    fn record_reply(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        message: &GatewayMessage,
    ) -> Option<SentRequest> {
        let request = self
            .requests
            .iter_mut()
            .find(|request| request.id == message.get_request_id())?;
        match (message, request.summary_received_at) {
            (GatewayMessage::Summary(_), None) => request.summary_received_at = Some(now),
            (GatewayMessage::Fragment(_), Some(received_at)) => channel
                .traffic
                .record_reordering(now.saturating_duration_since(received_at)),
            _ => {}
        }
        if !core::mem::replace(&mut request.is_answered, true) {
            self.latest_round_trip = now
                .saturating_duration_since(request.sent_at)
                .min(2 * RENEWAL_TIMEOUT.maximum);
            channel
                .traffic
                .record_round_trip(self.gateway_index, self.latest_round_trip);
        }
        channel.links[self.gateway_index].session.record_reply();
        self.timeout_count = 0;
        Some(*request)
    }

    /// Handles the reply to a probe, or to a request for an object that the gateway has discarded.
    fn handle_bare_summary(&mut self, now: MonotonicTime, request: &SentRequest) {
        if self.is_superseded(request) {
            return;
        }
        if !request.is_probe {
            self.assembly = None;
        }
        if self.state == State::AwaitingReply {
            self.schedule_request(State::Incomplete, now);
        }
    }

    fn handle_refusal(&mut self, now: MonotonicTime, channel: &mut Channel, reason: RefusalReason) {
        self.latest_refusal = Some(reason);
        match reason {
            RefusalReason::Pending => {
                self.schedule_request(State::AwaitingReply, now + PENDING_TIMEOUT)
            }
            RefusalReason::NoGrant | RefusalReason::UnknownSite => {
                // In an incident hundreds of revoked robots poll, so they skip the short delays.
                self.failure_count = self.failure_count.max(OUTAGE_FAILURE_COUNT + 1);
                self.schedule_poll(now, channel, IDLE_POLL_DELAY_MAX);
            }
            RefusalReason::Unchanged
            | RefusalReason::NotReady
            | RefusalReason::NewerEpoch
            | RefusalReason::OtherCluster => {
                self.schedule_poll(now, channel, OUTAGE_POLL_DELAY_MAX);
            }
        }
    }

    /// Repeats the request at once the first time. A gateway that rejects again is polled.
    fn handle_cookie_rejection(&mut self, now: MonotonicTime, channel: &mut Channel) {
        self.cookie_reply_count = self.cookie_reply_count.saturating_add(1);
        if self.cookie_reply_count > 1 {
            return self.schedule_poll(now, channel, OUTAGE_POLL_DELAY_MAX);
        }
        self.requests.clear();
        self.schedule_request(State::Incomplete, now);
    }

    /// Returns the assembly of an object. Only the latest request for fragments replaces another
    /// object's assembly, so that a late reply does not discard progress.
    fn select_assembly(
        &mut self,
        request: &SentRequest,
        object_id: ObjectId,
        fragment_count: u8,
    ) -> Option<&mut Assembly> {
        match &self.assembly {
            Some(assembly) if assembly.is_for_object(object_id, fragment_count) => {
                self.assembly.as_mut()
            }
            Some(_) if self.is_superseded(request) => None,
            _ => Some(
                self.assembly
                    .insert(Assembly::new(object_id, fragment_count)),
            ),
        }
    }

    /// Returns whether fragments were requested after `request`.
    fn is_superseded(&self, request: &SentRequest) -> bool {
        let mut later_requests = self
            .requests
            .iter()
            .rev()
            .take_while(|later| later.id != request.id);
        later_requests.any(|later| !later.is_probe)
    }

    pub(super) fn schedule_request(&mut self, state: State, deadline: MonotonicTime) {
        self.state = state;
        self.deadline = deadline;
    }
}
