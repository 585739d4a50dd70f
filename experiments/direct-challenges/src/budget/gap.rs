//! Detection of roaming gaps, in which the link drops every datagram.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::AirtimeBudget;

/// Requests that stay unanswered for this long show a gap that the usual margins barely cover.
pub(super) const GAP_DURATION_MIN: Duration = Duration::from_millis(200);
/// How long after a gap the robot builds margin for the next one.
const GAP_MEMORY: Duration = Duration::from_secs(600);
/// A robot expects gaps for this long after its first contact, in which it would observe one.
const INITIAL_GAP_MEMORY: Duration = Duration::from_secs(40);
/// Without any reply for this long, the robot assumes that its own link is in a roaming gap.
const LINK_SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// A longer silence is an outage, whose end need not be noticed at once.
const GAP_DURATION_MAX: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct GapDetector {
    /// `None` before the first gap and the first trusted neighbour.
    gaps_expected_until: Option<MonotonicTime>,
    /// The first request to a peer since the latest reply.
    silent_since: Option<MonotonicTime>,
    has_link_returned: bool,
    has_observed_gap: bool,
}

impl GapDetector {
    pub(super) fn record_peer_request(&mut self, now: MonotonicTime) {
        self.silent_since.get_or_insert(now);
    }

    pub(super) fn record_peer_round_trip(&mut self, now: MonotonicTime) {
        self.gaps_expected_until
            .get_or_insert(now + INITIAL_GAP_MEMORY);
    }

    /// A full queue drops datagrams too, so earlier silences may have been no gaps.
    pub(super) fn record_overload(&mut self) {
        self.has_observed_gap = false;
    }

    pub(super) fn has_observed_gap(&self) -> bool {
        self.has_observed_gap
    }

    pub(super) fn expects_gaps(&self, now: MonotonicTime) -> bool {
        Some(now) < self.gaps_expected_until
    }
}

impl AirtimeBudget {
    /// Records that a gateway or a proven peer answered after `silence` without an answer.
    pub(crate) fn record_silence(&mut self, now: MonotonicTime, silence: Duration) {
        // A full queue drops datagrams too, which is no gap.
        if silence >= GAP_DURATION_MIN
            && !self.is_congested(now)
            && !self.queue.is_latest_sample_delayed()
        {
            self.gaps.gaps_expected_until = Some(now + GAP_MEMORY);
            self.gaps.has_observed_gap = true;
        }
    }

    /// Records a reply to the transmission of `sent_at`, over any path.
    pub(crate) fn record_reply(&mut self, sent_at: MonotonicTime) {
        // A reply that was only delayed answers a transmission from before the silence.
        if let Some(since) = self.gaps.silent_since
            && self.is_link_silent(sent_at - LINK_SILENCE_TIMEOUT / 8)
        {
            self.gaps.has_link_returned = true;
            self.record_silence(
                sent_at,
                sent_at.saturating_duration_since(since + LINK_SILENCE_TIMEOUT),
            );
        }
        self.gaps.silent_since = None;
    }

    /// Returns when the robot assumes a roaming gap, unless a reply arrives.
    pub(crate) fn get_link_silence_time(&self) -> MonotonicTime {
        match self.gaps.silent_since {
            Some(since) if self.has_spare_airtime(since) => {
                since + LINK_SILENCE_TIMEOUT * (2 - u32::from(self.gaps.has_observed_gap))
            }
            _ => MonotonicTime::MAX,
        }
    }

    /// Returns whether the robot is probably in a roaming gap, and so probes its gateways without backoff.
    pub(crate) fn is_link_silent(&self, now: MonotonicTime) -> bool {
        let start = self.get_link_silence_time();
        start <= now && now < start + GAP_DURATION_MAX
    }

    /// Returns, once, whether a roaming gap has ended.
    pub(crate) fn take_link_return(&mut self) -> bool {
        core::mem::take(&mut self.gaps.has_link_returned)
    }
}
