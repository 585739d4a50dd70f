//! Congestion control for all of a robot's traffic.
//!
//! The signal is queueing delay: the excess of a round trip over the shortest one, measured from
//! local send times. Loss and roaming gaps yield no sample, so they do not look like congestion.
//! As the delay grows, traffic yields in the reverse order of [`TrafficClass`]:
//!
//! 1. Early work stops at the first sign of a queue, and returns slowly.
//! 2. Requests to peers are paced. The pace depends only on recent samples, so it ends with the
//!    overload.
//! 3. Scheduled renewals never yield.
//!
//! `journal/airtime-budget.md` has the measurements behind the constants.

mod early_work;
mod gap;
mod pacing;
mod phase;
mod queue;
mod sources;
mod timeout;

use core::time::Duration;

use qlease_core::MonotonicTime;

use self::early_work::EarlyWork;
use self::gap::GapDetector;
use self::pacing::{PACING_QUEUE_DELAY, Pacer};
use self::queue::QueueEstimate;
pub(crate) use self::sources::SampleSource;
use self::timeout::{INITIAL_QUEUE_ALLOWANCE, QUEUE_ALLOWANCE_MAX, TimeoutPolicy};

/// Batching removes the queue that caused it, so it continues for this long without one.
const BATCHING_DURATION_MIN: Duration = Duration::from_secs(30);
/// With small certificates, a longer queue per hop consists mostly of key proofs.
const SATURATION_QUEUE_DELAY: Duration = Duration::from_millis(35);

/// Why a robot sends a datagram, from the highest priority to the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TrafficClass {
    /// A scheduled renewal, or the quorum time or epoch change that it needs.
    Renewal,
    /// Gateway sessions, status reports and address lookups, which are rare.
    Control,
    /// The key exchange, grant or key proof of a neighbour that is not trusted yet.
    NewContact,
    /// A key proof that is about to expire.
    ExpiringProof,
    /// Work that is not due yet, and uses only spare airtime.
    Early,
}

/// The other end of a round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Path {
    Gateway,
    Peer,
}

impl Path {
    fn get_hop_count(self) -> u32 {
        match self {
            Self::Gateway => 2,
            Self::Peer => 4,
        }
    }
}

/// What the robot may send, given the queue at its access point. Each component's state is private
/// to its module, and this type passes events to the components.
#[derive(Debug)]
pub(crate) struct AirtimeBudget {
    queue: QueueEstimate,
    gaps: GapDetector,
    early_work: EarlyWork,
    pacer: Pacer,
    timeouts: TimeoutPolicy,
    batching_until: MonotonicTime,
    saturated_until: MonotonicTime,
    /// Whether fragments have arrived since the latest lease.
    has_downloaded: bool,
}

impl AirtimeBudget {
    pub(crate) fn new(is_early_work_enabled: bool) -> Self {
        Self {
            queue: QueueEstimate::new(),
            gaps: GapDetector::default(),
            early_work: EarlyWork::new(is_early_work_enabled),
            pacer: Pacer::default(),
            timeouts: TimeoutPolicy::default(),
            batching_until: MonotonicTime::ZERO,
            saturated_until: MonotonicTime::ZERO,
            has_downloaded: false,
        }
    }

    /// Records the time from a local transmission to its first reply.
    pub(crate) fn record_round_trip(
        &mut self,
        now: MonotonicTime,
        source: SampleSource,
        sample: Duration,
    ) {
        let period = now.saturating_duration_since(self.queue.get_sample_time());
        self.queue.record_round_trip(now, source, sample);
        self.apply_sample(now, source.get_path(), sample, period);
    }

    /// Records a round trip that a relaying gateway has echoed.
    pub(crate) fn record_relay_round_trip(
        &mut self,
        now: MonotonicTime,
        gateway_index: usize,
        sample: Duration,
    ) {
        let period = now.saturating_duration_since(self.queue.get_sample_time());
        let sample = self
            .queue
            .record_relay_round_trip(now, gateway_index, sample);
        self.apply_sample(now, Path::Gateway, sample, period);
    }

    /// Updates the other components after `queue` has recorded `sample`, `period` after the previous one.
    fn apply_sample(&mut self, now: MonotonicTime, path: Path, sample: Duration, period: Duration) {
        if self.pacer.update_pacing(now, &self.queue) {
            self.gaps.record_overload();
        }
        self.record_reply(now - sample);
        if path == Path::Peer {
            self.gaps.record_peer_round_trip(now);
        } else if !self.early_work.has_started() {
            self.early_work.start_ramp(now);
            self.timeouts.expect_queue(INITIAL_QUEUE_ALLOWANCE);
        }
        let queue_delay = self.get_queue_delay();
        if self.queue.is_busy(queue_delay) && self.early_work.has_started() {
            let has_observed_gap = self.gaps.has_observed_gap();
            self.timeouts.expect_queue(2 * queue_delay);
            self.early_work.record_queue(now, period, has_observed_gap);
            if self.early_work.is_suspended(now) && !has_observed_gap {
                self.batching_until = now + BATCHING_DURATION_MIN;
                if queue_delay > SATURATION_QUEUE_DELAY || self.is_saturated(now) {
                    self.saturated_until = self.batching_until;
                }
            }
        }
    }

    /// Records the download of a new site version, which every robot of the access point repeats.
    pub(crate) fn record_certificate(&mut self) {
        self.early_work.record_certificate();
        if self.early_work.has_headroom() {
            self.timeouts.clear_expected_queue();
        }
    }

    /// Records the end of an outage. Every robot now needs a certificate, so early work stops and
    /// timeouts grow before any sample shows the queue.
    pub(crate) fn record_outage_end(&mut self, now: MonotonicTime) {
        self.early_work.record_outage_end(now);
        self.timeouts.expect_queue(QUEUE_ALLOWANCE_MAX);
    }

    /// Charges one request to a peer, with the replies that it causes.
    pub(crate) fn charge_peer_request(&mut self, now: MonotonicTime) {
        self.gaps.record_peer_request(now);
        self.pacer.record_peer_request(now);
    }

    /// Returns whether a download waits for the reply to a probe. On a busy radio a few certificates
    /// at once make a long queue. The extra round trip moves most of that backlog to the robots, where
    /// it delays no key proof.
    pub(crate) fn requires_probe(&self, now: MonotonicTime) -> bool {
        (self.is_congested(now) || now < self.batching_until)
            && !self.is_overloaded(now)
            && self.queue.get_unfiltered_delay() < PACING_QUEUE_DELAY * 3 / 2
    }

    /// Returns whether peer datagrams should share frames, at the cost of more bytes and delay.
    pub(crate) fn prefers_batching(&self, now: MonotonicTime) -> bool {
        (self.is_congested(now) || now < self.batching_until)
            && !self.is_limited_by_bytes()
            && (self.is_saturated(now) || !self.pacer.is_pacing_recent(now))
    }

    /// Returns whether the access point has recently been too full for direct key proofs.
    pub(crate) fn is_saturated(&self, now: MonotonicTime) -> bool {
        now < self.saturated_until && !self.queue.has_large_certificates()
    }

    pub(crate) fn record_download(&mut self, fragment_count: u8, duration: Duration) {
        self.queue.record_download(fragment_count, duration);
        self.has_downloaded = true;
    }

    pub(crate) fn is_limited_by_bytes(&self) -> bool {
        self.queue.is_limited_by_bytes()
    }

    pub(crate) fn is_idle_since(&self, time: MonotonicTime) -> bool {
        self.queue.is_idle_since(time)
    }

    pub(crate) fn get_queue_delay(&self) -> Duration {
        self.queue.get_queue_delay()
    }

    pub(crate) fn is_overloaded(&self, now: MonotonicTime) -> bool {
        self.pacer.is_overloaded(now)
    }

    pub(crate) fn get_peer_request_time(&self) -> MonotonicTime {
        self.pacer.get_peer_request_time()
    }
}
