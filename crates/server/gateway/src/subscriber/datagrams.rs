//! Chooses between TCP and UDP for one connection's chain values and attestations.
//!
//! A feed starts on TCP, and requests datagrams only after an answer to its probe. So a replica
//! without datagrams, or a firewall that blocks them, leaves it on TCP.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::feed::FeedRequest;
use qlease_core::feed::datagram::{
    AddressTicket, DatagramBody, DatagramRoute, FeedDatagram, FeedToken, FrameAssembler,
    PROBE_PADDING_SIZE,
};

/// The time between probes doubles from this value.
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(500);

/// NAT and firewall entries for UDP commonly last 30 s.
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(8);

/// A feed returns to TCP after this long without a message. It exceeds every attestation interval.
const IDLE_TIMEOUT: Duration = Duration::from_millis(300);

/// How long after a lost datagram attestations come with parity. At 0.1%, a loss occurs every 25 s.
const PARITY_DURATION: Duration = Duration::from_secs(300);

/// From this round trip on, one retransmission exceeds the renewal budget, so parity does not wait
/// for a first loss.
const PARITY_ROUND_TRIP_MIN: Duration = Duration::from_millis(80);

/// The first timeout of a repair, below and from [`PARITY_ROUND_TRIP_MIN`]. A full queue drops
/// several fragments of one attestation, which parity cannot restore (`journal/feed-repair.md`).
const SHORT_PATH_REPAIR_TIMEOUT: Duration = Duration::from_millis(100);
const LONG_PATH_REPAIR_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub(super) struct DatagramPath {
    pub(super) token: FeedToken,
    pub(super) assembler: FrameAssembler,
    /// Whether the next route requests a standby.
    pub(super) is_standby: bool,
    next_probe_time: MonotonicTime,
    probe_interval: Duration,
    unanswered_probe_time: Option<MonotonicTime>,
    /// Whether some probe was answered within [`PARITY_ROUND_TRIP_MIN`].
    has_short_round_trip: bool,
    ticket: Option<AddressTicket>,
    requested_route: Option<DatagramRoute>,
    last_message_time: MonotonicTime,
    last_sequence: u16,
    parity_end_time: MonotonicTime,
}

impl DatagramPath {
    pub(super) fn new(token: FeedToken) -> Self {
        Self {
            token,
            ..Self::default()
        }
    }

    /// Records a message on either transport, and returns a probe if one is due.
    pub(super) fn record_message(&mut self, now: MonotonicTime) -> Option<FeedDatagram> {
        self.last_message_time = now;
        if now < self.next_probe_time {
            return None;
        }
        self.probe_interval =
            (2 * self.probe_interval).clamp(PROBE_INTERVAL_MIN, PROBE_INTERVAL_MAX);
        self.next_probe_time = now + self.probe_interval;
        self.unanswered_probe_time = Some(now);
        Some(FeedDatagram {
            body: DatagramBody::Probe([0; PROBE_PADDING_SIZE]),
            token: self.token,
        })
    }

    pub(super) fn set_ticket(&mut self, now: MonotonicTime, ticket: AddressTicket) {
        if let Some(probe_time) = self.unanswered_probe_time.take() {
            self.has_short_round_trip |= now < probe_time + PARITY_ROUND_TRIP_MIN;
            self.ticket = Some(ticket);
        }
    }

    pub(super) fn record_sequence(&mut self, now: MonotonicTime, sequence: u16) {
        if sequence != std::mem::replace(&mut self.last_sequence, sequence).wrapping_add(1) {
            self.parity_end_time = now + PARITY_DURATION;
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.ticket.map(|_| self.last_message_time + IDLE_TIMEOUT)
    }

    pub(super) fn get_repair_timeout_min(&self) -> Duration {
        if self.has_short_round_trip {
            SHORT_PATH_REPAIR_TIMEOUT
        } else {
            LONG_PATH_REPAIR_TIMEOUT
        }
    }

    pub(super) fn has_recent_loss(&self, now: MonotonicTime) -> bool {
        now < self.parity_end_time
    }

    /// Returns whether the last requested route is a standby.
    pub(super) fn has_standby_route(&self) -> bool {
        self.requested_route.is_some_and(|route| route.is_standby)
    }

    /// Returns a request if the replica must change the route.
    pub(super) fn poll_request(
        &mut self,
        now: MonotonicTime,
        is_uplink_lossy: bool,
    ) -> Option<FeedRequest> {
        if self.poll_timeout().is_some_and(|timeout| timeout <= now) {
            self.ticket = None;
        }
        let route = self.ticket.map(|ticket| DatagramRoute {
            token: self.token,
            ticket,
            includes_attestations: !self.has_short_round_trip
                || is_uplink_lossy
                || self.has_recent_loss(now),
            is_standby: self.is_standby,
        });
        (std::mem::replace(&mut self.requested_route, route) != route)
            .then_some(FeedRequest::SetDatagramRoute(route))
    }
}
