//! Probes one connection's UDP path, and times the repairs of its lost attestations.

use std::time::Duration;

use qlease_core::feed::datagram::{
    ChainTag, DatagramBody, FeedDatagram, FeedToken, FrameAssembler, PROBE_PADDING_SIZE,
};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{AttemptTimer, Backoff, ChainExtension, MonotonicTime};

/// The time between probes doubles from this value.
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(500);

/// NAT and firewall entries for UDP commonly last 30 s.
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(8);

/// The longest interval grows by a random number of these steps, up to 4 s, because a replica's
/// stall puts the probes of all gateways in phase.
const PROBE_JITTER_STEP: Duration = Duration::from_millis(16);

/// The first timeout of a repair, on a short path and on a long one. A full queue drops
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
    /// The last chain value in a datagram, if it belongs to no known attestation.
    pub(super) unknown_value: Option<(ChainTag, ChainExtension)>,
    /// Whether a fragment has arrived since the last repair started.
    has_fragment: bool,
    probes: AttemptTimer,
    early_probes: TokenBucket,
    probe_number: u8,
    /// When the probe with `probe_number` was sent, unless it is answered.
    open_probe_time: Option<MonotonicTime>,
    last_sequence: u16,
    repairs: AttemptTimer,
    fragment_retries: AttemptTimer,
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
            .try_start_attempt(now, Backoff::new(PROBE_INTERVAL_MIN, interval_max))
        {
            return None;
        }
        self.open_probe_time = Some(now);
        self.probe_number = self.probe_number.wrapping_add(1);
        Some(FeedDatagram {
            body: DatagramBody::Probe([self.probe_number; PROBE_PADDING_SIZE]),
            token: self.token,
        })
    }

    /// If the replica has only stalled, its first message on TCP then causes the probe that restores the route.
    pub(super) fn schedule_early_probe(&mut self, now: MonotonicTime) {
        if (self.early_probes).try_charge_cost(now, PROBE_INTERVAL_MAX, PROBE_INTERVAL_MAX) {
            self.probes.due_time = now;
        }
    }

    pub(super) fn is_probe_open(&self) -> bool {
        self.open_probe_time.is_some()
    }

    /// Returns the round trip, if `number` is that of the last probe.
    pub(super) fn record_ticket(&mut self, now: MonotonicTime, number: u8) -> Option<Duration> {
        let probe_time = self
            .open_probe_time
            .take_if(|_| number == self.probe_number)?;
        Some(now.saturating_duration_since(probe_time))
    }

    /// Records the `sequence` of a datagram, and returns whether the one before it is missing.
    pub(super) fn detect_loss(&mut self, sequence: u16) -> bool {
        sequence != std::mem::replace(&mut self.last_sequence, sequence).wrapping_add(1)
    }

    pub(super) fn record_fragment(&mut self) {
        self.has_fragment = true;
        self.fragment_retries.delay = Duration::ZERO;
    }

    pub(super) fn drops_fragments(&self, now: MonotonicTime) -> bool {
        now < self.fragment_retries.due_time
    }

    /// Returns whether the last repair has timed out, so that another may start.
    /// No answer can arrive within `queue_delay`, so no timeout is shorter.
    pub(super) fn try_start_repair(
        &mut self,
        now: MonotonicTime,
        is_short_path: bool,
        queue_delay: Duration,
    ) -> bool {
        let timeout_min = if is_short_path {
            SHORT_PATH_REPAIR_TIMEOUT
        } else {
            LONG_PATH_REPAIR_TIMEOUT
        };
        let is_due = self
            .repairs
            .try_start_attempt(now, Backoff::new(timeout_min, REPAIR_TIMEOUT_MAX));
        if is_due {
            self.repairs.due_time = self
                .repairs
                .due_time
                .max(now + queue_delay.min(REPAIR_TIMEOUT_MAX));
        }
        if is_due && !std::mem::take(&mut self.has_fragment) && self.repairs.delay > 2 * timeout_min
        {
            self.fragment_retries.try_start_attempt(
                now,
                Backoff::new(FRAGMENT_RETRY_DELAY_MIN, FRAGMENT_RETRY_DELAY_MAX),
            );
        }
        is_due
    }

    pub(super) fn finish_repair(&mut self) {
        self.repairs.delay = Duration::ZERO;
    }
}
