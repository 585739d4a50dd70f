//! Downloads one of the site's documents from the gateways in turn, without I/O.
//!
//! It has one request in flight. An attempt at a gateway ends after a bounded time, and that gateway's
//! fragments are kept for its next attempt. So a faulty gateway can neither hold nor corrupt the
//! download from another.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::radio::{DocumentQuery, Download, DownloadProgress, GatewayMessage, Selection};
use qlease_core::{Backoff, MonotonicTime};

/// The pause after a failed attempt, which costs two small datagrams if the gateway lacks the document.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_secs(5));

/// Bounds an attempt at a gateway that answers each request just in time. It grows with each expiry,
/// so that a slow radio mostly carries one gateway's copy.
const ATTEMPT_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(32));

/// The wait for a reply before its request is repeated: a full queue of an access point.
const REPLY_TIMEOUT: Duration = Duration::from_millis(300);
/// The wait for the fragments that a summary may have overtaken.
const REORDERING_TIMEOUT: Duration = Duration::from_millis(20);

/// The consecutive unanswered requests that end an attempt, before and after its first reply. With 1,
/// a single loss would skip the only correct gateway.
const FIRST_TRANSMISSION_COUNT_MAX: u32 = 2;
const TRANSMISSION_COUNT_MAX: u32 = 4;

/// The fragments that are requested without pauses: a zone table of 140 zones.
const UNPACED_FRAGMENT_COUNT: usize = 12;
/// After a round trip of this duration, the pause is as long. It grows with the square of the round
/// trip, so that the robots of an access point reduce their rate as they fill its queue.
const PACING_ROUND_TRIP: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// The arguments of [`qlease_robot::Robot::request_document`].
pub(super) struct DocumentRequest {
    pub(super) gateway: SocketAddr,
    pub(super) request_id: u32,
    pub(super) query: DocumentQuery,
    pub(super) selection: Selection,
}

impl DocumentRequest {
    pub(super) fn send(self, robot: &mut qlease_robot::Robot) {
        robot.request_document(self.gateway, self.request_id, self.query, self.selection);
    }
}

pub(super) struct Downloader {
    downloads: BTreeMap<SocketAddr, Download>,
    attempt: Option<Attempt>,
    /// Starts at a random value, and increases with each new request.
    request_id: u32,
    /// Selects the gateway. It starts at a random value, and increases with each failed attempt.
    attempt_count: usize,
    attempt_timeout: Backoff,
    retry_backoff: Backoff,
    due_at: MonotonicTime,
}

struct Attempt {
    gateway: SocketAddr,
    deadline: MonotonicTime,
    has_reply: bool,
    /// The transmissions since the last datagram of a reply.
    transmission_count: u32,
    /// When the current request was last sent, or `None` if the next has a new ID.
    sent_at: Option<MonotonicTime>,
}

impl Downloader {
    pub(super) fn new(random_value: u32) -> Self {
        Self {
            downloads: BTreeMap::new(),
            attempt: None,
            request_id: random_value,
            attempt_count: random_value as usize,
            attempt_timeout: ATTEMPT_TIMEOUT,
            retry_backoff: RETRY_BACKOFF,
            due_at: MonotonicTime::ZERO,
        }
    }

    pub(super) fn has_attempt(&self) -> bool {
        self.attempt.is_some()
    }

    /// Forgets the failures and the fragments, because no document is needed.
    pub(super) fn reset(&mut self) {
        self.attempt = None;
        self.downloads.clear();
        self.attempt_timeout.reset();
        self.retry_backoff.reset();
    }

    /// Returns when [`Self::poll_request`] is next due. A past time means that nothing is pending.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.due_at
    }

    /// Returns the request that is due, and starts an attempt if none is running.
    pub(super) fn poll_request(
        &mut self,
        now: MonotonicTime,
        gateways: &[SocketAddr],
        query: DocumentQuery,
    ) -> Option<DocumentRequest> {
        if now < self.due_at {
            return None;
        }
        self.downloads
            .retain(|gateway, _| gateways.contains(gateway));
        let attempt = self.attempt.get_or_insert(Attempt {
            gateway: gateways[self.attempt_count.checked_rem(gateways.len())?],
            deadline: now + self.attempt_timeout.get_delay(),
            has_reply: false,
            transmission_count: 0,
            sent_at: None,
        });
        let transmission_count_max = if attempt.has_reply {
            TRANSMISSION_COUNT_MAX
        } else {
            FIRST_TRANSMISSION_COUNT_MAX
        };
        if now >= attempt.deadline {
            self.attempt_timeout.record_failure();
        }
        if now >= attempt.deadline || attempt.transmission_count == transmission_count_max {
            self.end_attempt(now);
            return None;
        }
        if attempt.sent_at.replace(now).is_none() {
            self.request_id = self.request_id.wrapping_add(1);
        }
        attempt.transmission_count += 1;
        self.due_at = now + REPLY_TIMEOUT;
        let download = self.downloads.entry(attempt.gateway).or_default();
        Some(DocumentRequest {
            gateway: attempt.gateway,
            request_id: self.request_id,
            query,
            selection: download.select_fragments(),
        })
    }

    /// Returns whether `request_id` is that of the last request.
    pub(super) fn has_request(&self, request_id: u32) -> bool {
        request_id == self.request_id
    }

    /// Handles a reply to the last request, and returns the unverified document once it is complete.
    /// The caller then calls [`Self::reset`] or [`Self::end_attempt`].
    pub(super) fn handle_reply(
        &mut self,
        now: MonotonicTime,
        message: GatewayMessage,
    ) -> Option<Vec<u8>> {
        let attempt = self.attempt.as_mut()?;
        let round_trip = now.saturating_duration_since(attempt.sent_at?);
        let download = self.downloads.get_mut(&attempt.gateway)?;
        (attempt.has_reply, attempt.transmission_count) = (true, 0);
        let progress = download.handle_reply(message);
        let pause = if download.count_fragments() < UNPACED_FRAGMENT_COUNT {
            Duration::ZERO
        } else {
            let factor = round_trip.div_duration_f64(PACING_ROUND_TRIP);
            round_trip.mul_f64(factor).min(PAUSE_MAX)
        };
        match progress {
            DownloadProgress::Waiting => {}
            DownloadProgress::Interrupted => {
                self.due_at = (now + pause.max(REORDERING_TIMEOUT)).min(attempt.deadline)
            }
            DownloadProgress::Advanced => {
                (attempt.sent_at, self.due_at) = (None, (now + pause).min(attempt.deadline))
            }
            DownloadProgress::Refused => self.end_attempt(now),
            DownloadProgress::Complete(bytes) => {
                self.due_at = now;
                return Some(bytes);
            }
        }
        None
    }

    /// Turns to the next gateway after a pause.
    pub(super) fn end_attempt(&mut self, now: MonotonicTime) {
        self.attempt = None;
        self.attempt_count += 1;
        self.due_at = now + self.retry_backoff.record_failure();
    }
}
