//! Timeouts of requests, and the rate limit of retransmissions.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;

use super::gap::GAP_DURATION_MIN;
use super::{AirtimeBudget, Path};

/// How long a spurious retransmission limits further ones. It shows a queue at the peer's access point.
const SPURIOUS_RETRANSMISSION_MEMORY: Duration = Duration::from_secs(1);
/// Above this delay per hop, a robot retransmits to peers once in [`RETRANSMISSION_INTERVAL`].
pub(super) const RETRANSMISSION_QUEUE_DELAY: Duration = Duration::from_millis(25);
const RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// Above the 99th percentile of a round trip to a peer on an idle radio.
const PEER_TIMEOUT_MIN: Duration = Duration::from_millis(45);
/// Above the 99th percentile of one hop on an idle radio.
const JITTER_MIN: Duration = Duration::from_millis(20);
/// The queue per hop that timeouts allow for until then. A new site version builds a queue faster
/// than round trips reveal it, and spurious retransmissions would then sustain it.
pub(super) const INITIAL_QUEUE_ALLOWANCE: Duration = Duration::from_millis(25);
/// The longest queue per hop that timeouts allow for unless it is present. It leaves three
/// transmissions in a contact's first 500 ms.
pub(super) const QUEUE_ALLOWANCE_MAX: Duration = Duration::from_millis(45);
/// The same while a queue is present. It leaves two transmissions.
const PRESENT_QUEUE_ALLOWANCE_MAX: Duration = Duration::from_millis(75);
/// The weight of the newest request in the loss rate.
const LOSS_RATE_GAIN: f32 = 1.0 / 64.0;
/// If more requests than this need a retransmission, silence is more likely loss than a queue.
const LOSS_RATE_MAX: f32 = 0.1;

#[derive(Debug, Default)]
pub(super) struct TimeoutPolicy {
    /// The queue per hop that the next site version may cause.
    expected_queue_delay: Duration,
    /// The share of requests whose first transmission was lost.
    loss_rate: f32,
    /// A retransmission proved spurious shortly before this time.
    retransmissions_limited_until: MonotonicTime,
    retransmissions: TokenBucket,
}

impl TimeoutPolicy {
    /// Makes timeouts allow for at least `queue_delay` per hop.
    pub(super) fn expect_queue(&mut self, queue_delay: Duration) {
        self.expected_queue_delay = self.expected_queue_delay.max(queue_delay);
    }

    pub(super) fn clear_expected_queue(&mut self) {
        self.expected_queue_delay = Duration::ZERO;
    }
}

impl AirtimeBudget {
    /// Records a peer's answer after `attempt_count` transmissions, to the one `silence` after the first.
    pub(crate) fn record_answer(
        &mut self,
        now: MonotonicTime,
        attempt_count: u8,
        silence: Duration,
    ) {
        // Timestamps have a resolution of 1 ms. A long silence is a gap or a booting peer, and no loss.
        let is_spurious = attempt_count > 1 && silence <= Duration::from_millis(1);
        let is_lost = attempt_count > 1 && !is_spurious && silence < 2 * GAP_DURATION_MIN;
        if is_spurious && self.queue.get_latest_delay() > QUEUE_ALLOWANCE_MAX {
            self.timeouts.retransmissions_limited_until = now + SPURIOUS_RETRANSMISSION_MEMORY;
        }

        self.timeouts.loss_rate += LOSS_RATE_GAIN
            * (f32::from(is_lost && !self.queue.is_latest_sample_delayed())
                - self.timeouts.loss_rate);
    }

    /// Returns the longest pause between the datagrams of one reply. A queue delays them all alike.
    pub(crate) fn compute_jitter_max(&self) -> Duration {
        JITTER_MIN + 4 * self.queue.get_base_delay()
    }

    /// Returns how much longer than on an idle channel a reply over `path` may take.
    pub(crate) fn compute_queue_allowance(&self, path: Path) -> Duration {
        let expects_loss = self.is_lossy()
            || self.gaps.has_observed_gap() && !self.is_congested(self.queue.get_sample_time());
        // Early work for gaps that the robot only assumes can fill the channel without any queue.
        let is_speculating = self.gaps.expects_gaps(self.queue.get_sample_time());
        let expected = self.timeouts.expected_queue_delay.max(
            INITIAL_QUEUE_ALLOWANCE * u32::from(is_speculating && self.early_work.has_started()),
        ) * u32::from(!expects_loss);
        let latest =
            2 * self.queue.get_latest_delay() * u32::from(self.queue.is_latest_sample_delayed());
        let present = self.get_queue_delay();
        // On a slow radio a small retransmission costs little, and round trips are already long.
        let present_max = if self.is_limited_by_bytes() {
            QUEUE_ALLOWANCE_MAX
        } else {
            PRESENT_QUEUE_ALLOWANCE_MAX
        };
        let allowance = expected
            .min(QUEUE_ALLOWANCE_MAX)
            .max(latest.max(2 * present).min(present_max));
        path.get_hop_count() * allowance.max(present * 3 / 2)
    }

    /// Returns the round trip to a peer if the queue does not grow.
    pub(crate) fn compute_peer_timeout_min(&self) -> Duration {
        PEER_TIMEOUT_MIN + Path::Peer.get_hop_count() * self.get_queue_delay() * 3 / 2
    }

    /// Returns how long the first transmission of a request waits for a peer's reply.
    pub(crate) fn compute_peer_timeout(&self) -> Duration {
        let has_sample = self.queue.get_sample_time() != MonotonicTime::ZERO;
        let idle_round_trip =
            Path::Peer.get_hop_count() * self.queue.get_base_delay() * u32::from(has_sample);
        (2 * idle_round_trip + self.compute_queue_allowance(Path::Peer)).max(PEER_TIMEOUT_MIN)
    }

    /// Returns when the robot may repeat a request to a peer, and charges it if that is `now`. Behind a
    /// queue most timeouts are spurious, so their rate is limited.
    pub(crate) fn acquire_retransmission(&mut self, now: MonotonicTime) -> MonotonicTime {
        let is_queued = self.queue.get_latest_delay() > RETRANSMISSION_QUEUE_DELAY
            || now < self.timeouts.retransmissions_limited_until;
        if !is_queued
            || self.is_lossy()
            || self.timeouts.retransmissions.try_charge_cost(
                now,
                RETRANSMISSION_INTERVAL,
                2 * RETRANSMISSION_INTERVAL,
            )
        {
            return now;
        }
        now + self.compute_peer_timeout() / 2
    }

    /// Returns whether silence more likely means loss than a queue.
    pub(crate) fn is_lossy(&self) -> bool {
        self.timeouts.loss_rate >= LOSS_RATE_MAX
    }
}
