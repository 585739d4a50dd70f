//! What one gateway has sent for one transfer.

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::radio::{
    Cookie, FragmentSize, GatewayMessage, ObjectId, RefusalReason, Request, Selection,
};
use qlease_core::session::SYNC_PERIOD_MAX;
use qlease_core::{Backoff, MonotonicTime};
use smallvec::SmallVec;

use super::PathProbe;
use super::assembly::{Assembly, Object};
use crate::channel::Channel;
use crate::policy::{
    OUTAGE_MARGIN_MAX, POLL_DELAY_INITIAL, REORDER_TIMEOUT, REPLY_TIMEOUT_MAX,
    SESSION_SILENCE_COUNT, STALL_POLL_DELAY_MAX, STALL_REFUSAL_COUNT,
};

/// Requests whose replies are still accepted. They span more than a round trip through full queues.
const REQUEST_COUNT_MAX: usize = 8;

/// The meaning of a reply.
pub(super) enum Progress {
    Complete(Object),
    /// A part of a download, whose other datagrams may follow.
    Partial,
    /// The gateway has the object, and is sending none of it.
    Available,
    Refused(RefusalReason),
    CookieRejected(Cookie),
}

#[derive(Clone, Copy, Debug)]
struct SentRequest {
    id: u32,
    sent_at: MonotonicTime,
    selects_fragments: bool,
    /// The object whose fragments were selected, if the request named one.
    object_id: Option<ObjectId>,
    fragment_size: FragmentSize,
    is_answered: bool,
}

#[derive(Debug, Default)]
pub(super) struct Source {
    /// When to ask for the missing fragments. Only a reply sets it.
    pub(super) download_at: Option<MonotonicTime>,
    /// The end of the delay after a refusal, an invalid object or many timeouts.
    pub(super) not_before: MonotonicTime,
    /// When fragments were first requested, unless the gateway has refused since.
    pub(super) download_started_at: Option<MonotonicTime>,
    pub(super) latest_round_trip: Duration,
    /// Whether requests omit the attestation tags, because a collision may have spoiled an update.
    pub(super) omits_tags: bool,
    pub(super) has_replied: bool,
    latest_refusal: Option<RefusalReason>,
    failure_count: u32,
    unanswered_count: u32,
    unanswered_since: MonotonicTime,
    has_rejected_cookie: bool,
    requests: SmallVec<[SentRequest; 2]>,
    assembly: Option<Assembly>,
    /// That of new downloads, once one has been requested.
    fragment_size: Option<FragmentSize>,
}

impl Source {
    pub(super) fn has_request(&self, request_id: u32) -> bool {
        self.requests.iter().any(|request| request.id == request_id)
    }

    pub(super) fn has_download(&self) -> bool {
        self.download_started_at.is_some()
    }

    pub(super) fn has_fragments(&self) -> bool {
        self.assembly.is_some()
    }

    /// Returns how long after a part of a download its missing fragments are requested.
    pub(super) fn compute_repair_delay(&self) -> Duration {
        (self.assembly.as_ref()).map_or(REORDER_TIMEOUT, Assembly::compute_repair_delay)
    }

    /// Returns whether the gateway has refused a request or sent an invalid object.
    pub(super) fn has_failed(&self) -> bool {
        self.failure_count > 0
    }

    /// Returns the latest refusal, if the gateway still answers.
    pub(super) fn get_refusal(&self) -> Option<RefusalReason> {
        self.latest_refusal
            .filter(|_| self.unanswered_count <= SESSION_SILENCE_COUNT)
    }

    /// Returns whether polls are useless: only an operator's action or the robot's next epoch can end the
    /// gateway's refusals, or it will push.
    pub(super) fn gets_only_syncs(&self) -> bool {
        use RefusalReason::{NewerEpoch, NoGrant, Stalled, UnknownSite};
        matches!(
            self.latest_refusal,
            Some(NoGrant | UnknownSite | NewerEpoch | Stalled)
        )
    }

    /// Returns whether the gateway has had no newer certificate for some time.
    pub(super) fn is_in_stall(&self) -> bool {
        match self.latest_refusal {
            Some(RefusalReason::Stalled) => true,
            Some(RefusalReason::Unchanged | RefusalReason::NotReady) => {
                self.failure_count >= STALL_REFUSAL_COUNT
            }
            _ => false,
        }
    }

    /// Selects the fragments that are missing.
    pub(super) fn select_fragments(
        &mut self,
        now: MonotonicTime,
        path: &mut PathProbe,
    ) -> (Selection, FragmentSize) {
        self.download_at = None;
        self.download_started_at.get_or_insert(now);
        // The gateway may have replaced the object that it deferred, and would then send nothing again.
        self.assembly.take_if(|assembly| assembly.is_deferred());
        if self
            .assembly
            .as_ref()
            .is_some_and(Assembly::lacks_large_fragments)
        {
            self.abandon_large_fragments(path);
        }
        let size = *self.fragment_size.get_or_insert_with(|| path.select_size());
        // An abandoned assembly stays, because its fragments may only be late.
        let assembly = self
            .assembly
            .as_mut()
            .filter(|assembly| assembly.fragment_size == size);
        (
            assembly.map_or(Selection::All, Assembly::request_missing_fragments),
            size,
        )
    }

    /// Continues with small fragments.
    pub(super) fn abandon_large_fragments(&mut self, path: &mut PathProbe) {
        if self.fragment_size.replace(FragmentSize::Small) == Some(FragmentSize::Large) {
            path.record_failure();
        }
    }

    pub(super) fn record_request(&mut self, now: MonotonicTime, request: &Request) {
        if self.requests.len() == REQUEST_COUNT_MAX {
            // The latest download may be behind a queue.
            let download_index = self
                .requests
                .iter()
                .rposition(|sent| sent.selects_fragments);
            self.requests.remove(usize::from(download_index == Some(0)));
        }
        if self.unanswered_count == 0 {
            self.unanswered_since = now;
        }
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        // The other gateways' refusals keep the robot from counting this as a silence.
        if self.unanswered_count > SESSION_SILENCE_COUNT
            && now >= self.unanswered_since + OUTAGE_MARGIN_MAX
        {
            self.not_before = now + SYNC_PERIOD_MAX;
        }
        self.requests.push(SentRequest {
            id: request.request_id,
            sent_at: now,
            selects_fragments: request.selection != Selection::Nothing,
            object_id: match request.selection {
                Selection::Missing { object_id, .. } => Some(object_id),
                Selection::Nothing | Selection::All => None,
            },
            fragment_size: request.fragment_size,
            is_answered: false,
        });
    }

    /// Handles a reply to one of the requests, and returns the round trip if it is the first. Returns
    /// `None` for one that a later request has made obsolete.
    pub(super) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        message: GatewayMessage,
    ) -> Option<(Progress, Option<Duration>)> {
        let mut requests = self.requests.iter_mut();
        let request = requests.find(|request| request.id == message.get_request_id())?;
        let round_trip = (!core::mem::replace(&mut request.is_answered, true)).then(|| {
            now.saturating_duration_since(request.sent_at)
                .min(2 * REPLY_TIMEOUT_MAX)
        });
        let request = *request;
        self.latest_round_trip = round_trip.unwrap_or(self.latest_round_trip);
        (self.has_replied, self.unanswered_count) = (true, 0);
        Some((self.apply_reply(&request, message)?, round_trip))
    }

    /// Discards all progress, and delays the next request by a jittered, growing time.
    pub(super) fn delay_request(
        &mut self,
        now: MonotonicTime,
        channel: &mut Channel,
        delay_max: Duration,
    ) {
        let delay = Backoff::new(POLL_DELAY_INITIAL, delay_max).compute_delay(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
        // Hundreds of robots are refused in an incident, and all in a stall.
        self.not_before = if self.gets_only_syncs() {
            MonotonicTime::MAX
        } else {
            now + delay / 2 + channel.sample_delay(delay / 2)
        };
        self.discard_progress();
    }

    /// Permits requests again. A refusal that the push has overtaken would cancel the download.
    pub(super) fn record_stall_end(&mut self, now: MonotonicTime) {
        self.not_before = now;
        self.requests.retain(|request| request.selects_fragments);
    }

    /// Permits a request at once the first time. A gateway that rejects again is polled.
    pub(super) fn handle_cookie_rejection(&mut self, now: MonotonicTime, channel: &mut Channel) {
        if core::mem::replace(&mut self.has_rejected_cookie, true) {
            self.delay_request(now, channel, STALL_POLL_DELAY_MAX);
        }
        self.discard_progress();
    }

    fn discard_progress(&mut self) {
        (self.download_at, self.download_started_at) = (None, None);
        self.assembly = None;
        self.requests.clear();
    }

    fn apply_reply(&mut self, request: &SentRequest, message: GatewayMessage) -> Option<Progress> {
        let complete = |assembly: &mut Assembly| {
            assembly
                .take_object()
                .map_or(Progress::Partial, Progress::Complete)
        };
        match message {
            GatewayMessage::Fragment(fragment) => {
                let assembly = self.select_assembly(request, fragment.object_id, fragment.count)?;
                assembly.insert_fragment(fragment.index, fragment.payload);
                Some(complete(assembly))
            }
            GatewayMessage::Summary(summary) if summary.fragment_count == 0 => {
                Some(Progress::Complete(Object {
                    bytes: Vec::new(),
                    links: summary.links,
                }))
            }
            GatewayMessage::Summary(summary)
                if request.selects_fragments
                    && request.object_id.is_none_or(|id| id == summary.object_id) =>
            {
                let assembly =
                    self.select_assembly(request, summary.object_id, summary.fragment_count)?;
                if !summary.last_fragment.is_empty() {
                    assembly.insert_fragment(summary.fragment_count - 1, summary.last_fragment);
                }
                assembly.is_sent = summary.is_selected;
                assembly.insert_links(summary.links);
                Some(complete(assembly))
            }
            _ if self.is_superseded(request) => None,
            GatewayMessage::Summary(_) => {
                // The gateway has discarded the object that the request named.
                self.assembly.take_if(|_| request.selects_fragments);
                self.download_at.is_none().then_some(Progress::Available)
            }
            GatewayMessage::Refusal(refusal) => {
                self.latest_refusal = Some(refusal.reason);
                Some(Progress::Refused(refusal.reason))
            }
            GatewayMessage::Cookie(reply) => {
                (!reply.is_request_served).then_some(Progress::CookieRejected(reply.cookie))
            }
        }
    }

    /// Returns the assembly of an object. Only the latest request for fragments replaces another
    /// object's assembly, so that a late reply does not discard progress.
    fn select_assembly(
        &mut self,
        request: &SentRequest,
        object_id: ObjectId,
        fragment_count: u8,
    ) -> Option<&mut Assembly> {
        let layout = (object_id, fragment_count, request.fragment_size);
        match &self.assembly {
            Some(assembly) if assembly.is_for_object(layout) => self.assembly.as_mut(),
            Some(_) if self.is_superseded(request) => None,
            _ => Some(self.assembly.insert(Assembly::new(layout))),
        }
    }

    /// Returns whether fragments were requested after `request`.
    fn is_superseded(&self, request: &SentRequest) -> bool {
        let requests = self.requests.iter().rev();
        let mut later_requests = requests.take_while(|later| later.id != request.id);
        later_requests.any(|later| later.selects_fragments)
    }
}
