//! Measures one connection's UDP path, and derives the route that its [`FeedState`] requires.

use std::time::Duration;

use qlease_core::feed::datagram::{
    ChainTag, DatagramBody, DatagramRoute, FeedDatagram, FeedToken, FrameAssembler,
    PROBE_PADDING_SIZE,
};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{ChainExtension, MonotonicTime};

use super::state::FeedState;

/// The time between probes doubles from this value.
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(500);

/// NAT and firewall entries for UDP commonly last 30 s.
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(8);

/// The longest interval grows by a random number of these steps, up to 4 s, because a replica's
/// stall puts the probes of all gateways in phase.
const PROBE_JITTER_STEP: Duration = Duration::from_millis(16);

/// A ticket does not name its probe, so it gives no round trip if two probes are closer than this.
const TIMED_PROBE_SPACING_MIN: Duration = Duration::from_secs(4);

/// How long after a lost datagram attestations come with parity. At 0.1%, a loss occurs every 25 s.
pub(super) const PARITY_DURATION: Duration = Duration::from_secs(300);

/// From this round trip on, one retransmission exceeds the renewal budget, so parity does not wait
/// for a first loss.
const PARITY_ROUND_TRIP_MIN: Duration = Duration::from_millis(80);

/// The first timeout of a repair, below and from [`PARITY_ROUND_TRIP_MIN`]. A full queue drops
/// several fragments of one attestation, which parity cannot restore (`journal/feed-repair.md`).
const SHORT_PATH_REPAIR_TIMEOUT: Duration = Duration::from_millis(100);
const LONG_PATH_REPAIR_TIMEOUT: Duration = Duration::from_millis(300);
const REPAIR_TIMEOUT_MAX: Duration = Duration::from_secs(1);

/// How long attestations stay on TCP after a repeated repair has brought no fragment. The cause is a
/// full queue, which drains, or a path that drops all large datagrams, on which the delay doubles.
const FRAGMENT_RETRY_DELAY_MIN: Duration = Duration::from_secs(2);
const FRAGMENT_RETRY_DELAY_MAX: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct DatagramPath {
    pub(super) token: FeedToken,
    pub(super) assembler: FrameAssembler,
    pub(super) requested_route: Option<DatagramRoute>,
    /// The last chain value in a datagram, if it belongs to no known attestation.
    pub(super) unknown_value: Option<(ChainTag, ChainExtension)>,
    /// Whether a fragment has arrived since the last repair started.
    has_fragment: bool,
    probes: Backoff,
    early_probes: TokenBucket,
    unanswered_probe_time: Option<MonotonicTime>,
    pub(super) first_unanswered_time: Option<MonotonicTime>,
    /// The times of the last two probes, oldest first.
    probe_times: [Option<MonotonicTime>; 2],
    /// Whether some probe was answered within [`PARITY_ROUND_TRIP_MIN`].
    has_short_round_trip: bool,
    last_sequence: u16,
    last_loss_time: Option<MonotonicTime>,
    repairs: Backoff,
    fragment_retries: Backoff,
}

/// Permits an action at intervals that double.
#[derive(Debug, Default)]
struct Backoff {
    next_time: MonotonicTime,
    interval: Duration,
}

impl Backoff {
    fn try_start_interval(&mut self, now: MonotonicTime, min: Duration, max: Duration) -> bool {
        let is_due = now >= self.next_time;
        if is_due {
            self.interval = (2 * self.interval).clamp(min, max);
            self.next_time = now + self.interval;
        }
        is_due
    }
}

impl DatagramPath {
    pub(super) fn new(token: FeedToken) -> Self {
        Self {
            token,
            ..Self::default()
        }
    }

    pub(super) fn poll_probe(&mut self, now: MonotonicTime) -> Option<FeedDatagram> {
        let interval_max = PROBE_INTERVAL_MAX + PROBE_JITTER_STEP * self.token[0].into();
        if !self
            .probes
            .try_start_interval(now, PROBE_INTERVAL_MIN, interval_max)
        {
            return None;
        }
        self.unanswered_probe_time = Some(now);
        self.first_unanswered_time.get_or_insert(now);
        self.probe_times = [self.probe_times[1], Some(now)];
        Some(FeedDatagram {
            body: DatagramBody::Probe([0; PROBE_PADDING_SIZE]),
            token: self.token,
        })
    }

    /// Returns whether a probe was unanswered.
    pub(super) fn record_ticket(&mut self, now: MonotonicTime) -> bool {
        let probe_time = self.unanswered_probe_time.take();
        self.has_short_round_trip |=
            probe_time.is_some_and(|time| now < time + PARITY_ROUND_TRIP_MIN);
        probe_time.is_some()
    }

    /// Returns the round trip of a ticket that arrives at `now`, unless its probe is ambiguous.
    pub(super) fn measure_round_trip(&self, now: MonotonicTime) -> Option<Duration> {
        let (previous_time, probe_time) = (self.probe_times[0]?, self.probe_times[1]?);
        (probe_time >= previous_time + TIMED_PROBE_SPACING_MIN)
            .then(|| now.saturating_duration_since(probe_time))
    }

    pub(super) fn record_sequence(&mut self, now: MonotonicTime, sequence: u16) {
        if sequence != std::mem::replace(&mut self.last_sequence, sequence).wrapping_add(1) {
            self.last_loss_time = Some(now);
        }
    }

    pub(super) fn record_fragment(&mut self) {
        self.has_fragment = true;
        self.fragment_retries.interval = Duration::ZERO;
    }

    pub(super) fn has_recent_loss(&self, now: MonotonicTime, duration: Duration) -> bool {
        self.last_loss_time
            .is_some_and(|time| now < time + duration)
    }

    /// Returns whether the last repair has timed out, so that another may start. One that `is_urgent`
    /// ends the gap of an epoch change, in which all leases age, so its timeout stays short.
    /// No answer can arrive within `queue_delay`, so no timeout is shorter.
    pub(super) fn try_start_repair(
        &mut self,
        now: MonotonicTime,
        is_urgent: bool,
        queue_delay: Duration,
    ) -> bool {
        let timeout_min = if self.has_short_round_trip {
            SHORT_PATH_REPAIR_TIMEOUT
        } else {
            LONG_PATH_REPAIR_TIMEOUT
        };
        let timeout_max = if is_urgent {
            LONG_PATH_REPAIR_TIMEOUT
        } else {
            REPAIR_TIMEOUT_MAX
        };
        let is_due = self
            .repairs
            .try_start_interval(now, timeout_min, timeout_max);
        if is_due {
            self.repairs.next_time = self
                .repairs
                .next_time
                .max(now + queue_delay.min(REPAIR_TIMEOUT_MAX));
        }
        if is_due
            && !std::mem::take(&mut self.has_fragment)
            && self.repairs.interval > 2 * timeout_min
            && !is_urgent
        {
            self.fragment_retries.try_start_interval(
                now,
                FRAGMENT_RETRY_DELAY_MIN,
                FRAGMENT_RETRY_DELAY_MAX,
            );
        }
        is_due
    }

    pub(super) fn finish_repair(&mut self) {
        self.repairs.interval = Duration::ZERO;
    }

    /// Sets `requested_route`, and returns whether it has changed.
    pub(super) fn update_route(
        &mut self,
        now: MonotonicTime,
        state: FeedState,
        is_uplink_lossy: bool,
    ) -> bool {
        let needs_parity = !self.has_short_round_trip
            || is_uplink_lossy
            || self.has_recent_loss(now, PARITY_DURATION);
        let route = state.get_ticket().map(|ticket| DatagramRoute {
            token: self.token,
            ticket,
            includes_attestations: needs_parity && now >= self.fragment_retries.next_time,
            is_standby: state.is_standby(),
        });
        let has_changed = std::mem::replace(&mut self.requested_route, route) != route;
        // If the replica has only stalled, its first message on TCP causes the probe that restores the route.
        if has_changed
            && route.is_none()
            && self
                .early_probes
                .try_charge_cost(now, PROBE_INTERVAL_MAX, PROBE_INTERVAL_MAX)
        {
            self.probes.next_time = now;
        }
        has_changed
    }
}
