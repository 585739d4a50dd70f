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

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;

/// A queueing delay per hop that the jitter of an idle Wi-Fi link rarely reaches twice in a row.
const BUSY_QUEUE_DELAY: Duration = Duration::from_millis(8);
/// Requests to peers are paced above this delay per hop. A contact then still takes under 500 ms.
const PACING_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// The interval between paced requests, as a multiple of the delay above [`PACING_QUEUE_DELAY`].
const PACING_GAIN: u32 = 16;
/// The longest interval between paced requests. Each one also measures the queue again.
const PACING_INTERVAL_MAX: Duration = Duration::from_millis(1200);
/// A longer delay per hop counts as queueing even if the robot has never measured a shorter one.
const BASE_DELAY_MAX: Duration = Duration::from_millis(25);
/// Lets the base delay follow a move to a slower access point within minutes.
const BASE_DELAY_DRIFT_PER_SAMPLE: Duration = Duration::from_micros(10);
/// The length of a full access point queue.
const HOP_DELAY_MAX: Duration = Duration::from_millis(250);

/// Early work grows from none to all of it in this time.
const EARLY_WORK_RAMP: Duration = Duration::from_secs(4);
/// Each second with a queue suspends early work for this many seconds, so that it stays off where
/// every new certificate fills the channel.
const SUSPENSION_FACTOR: u32 = 30;
/// The time that one sample stands for, at most.
const SAMPLE_PERIOD_MAX: Duration = Duration::from_millis(250);
/// Early work resumes this long after the last queue at the latest.
const SUSPENSION_MAX: Duration = Duration::from_secs(60);

/// Requests that stay unanswered for this long show a gap that the usual margins barely cover.
const GAP_DURATION_MIN: Duration = Duration::from_millis(200);
/// How long after a gap the robot builds margin for the next one.
const GAP_MEMORY: Duration = Duration::from_secs(600);
/// A robot expects gaps for this long after its first contact, in which it would observe one.
const INITIAL_GAP_MEMORY: Duration = Duration::from_secs(20);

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

/// What the robot may send, given the queue at its access point.
#[derive(Debug)]
pub(crate) struct AirtimeBudget {
    is_early_work_enabled: bool,
    /// The shortest recent delay per hop, by [`Path`].
    base_delays: [Duration; 2],
    /// The latest queueing delays per hop, newest first. Their median follows a queue within two
    /// samples, and one slow peer does not move it.
    queue_delays: [Duration; 3],
    sampled_at: MonotonicTime,
    /// When early work starts to grow. `None` before the first reply of a gateway.
    early_work_start: Option<MonotonicTime>,
    /// `None` before the first gap and the first trusted neighbour.
    gaps_expected_until: Option<MonotonicTime>,
    peer_requests: TokenBucket,
}

impl AirtimeBudget {
    pub(crate) fn new(is_early_work_enabled: bool) -> Self {
        Self {
            is_early_work_enabled,
            base_delays: [BASE_DELAY_MAX; 2],
            queue_delays: [Duration::ZERO; 3],
            sampled_at: MonotonicTime::ZERO,
            early_work_start: None,
            gaps_expected_until: None,
            peer_requests: TokenBucket::default(),
        }
    }

    /// Records the time from a local transmission to its first reply.
    pub(crate) fn record_round_trip(&mut self, now: MonotonicTime, path: Path, sample: Duration) {
        let hop_delay = (sample / path.get_hop_count()).min(HOP_DELAY_MAX);
        let base_delay = &mut self.base_delays[path as usize];
        *base_delay = (*base_delay + BASE_DELAY_DRIFT_PER_SAMPLE)
            .min(BASE_DELAY_MAX)
            .min(hop_delay);
        let [first, second, _] = self.queue_delays;
        self.queue_delays = [hop_delay - *base_delay, first, second];
        let period = now.saturating_duration_since(self.sampled_at);
        self.sampled_at = now;
        match path {
            Path::Gateway => self.early_work_start.get_or_insert(now),
            Path::Peer => self
                .gaps_expected_until
                .get_or_insert(now + INITIAL_GAP_MEMORY),
        };
        if self.is_busy(self.get_queue_delay())
            && let Some(start) = &mut self.early_work_start
        {
            let suspension = SUSPENSION_FACTOR * period.min(SAMPLE_PERIOD_MAX);
            *start = ((*start).max(now) + suspension).min(now + SUSPENSION_MAX);
        }
    }

    /// Records that a gateway or a proven peer answered after `silence` without an answer.
    pub(crate) fn record_silence(&mut self, now: MonotonicTime, silence: Duration) {
        if silence >= GAP_DURATION_MIN {
            self.gaps_expected_until = Some(now + GAP_MEMORY);
        }
    }

    /// Returns the estimated queueing delay of one hop.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        let [first, second, third] = self.queue_delays;
        first.clamp(second.min(third), second.max(third))
    }

    /// Estimates the round trip to a peer.
    pub(crate) fn estimate_peer_round_trip(&self) -> Duration {
        let base_delay = match self.sampled_at {
            MonotonicTime::ZERO => Duration::ZERO,
            _ => self.get_base_delay(),
        };
        Path::Peer.get_hop_count() * (base_delay + self.get_queue_delay())
    }

    /// Returns whether [`TrafficClass::Early`] may be sent.
    pub(crate) fn permits_early_work(&self, now: MonotonicTime) -> bool {
        self.is_early_work_enabled && self.has_spare_airtime(now)
    }

    /// Returns whether the access point has recently had no queue.
    pub(crate) fn has_spare_airtime(&self, now: MonotonicTime) -> bool {
        self.early_work_start.is_some_and(|start| start <= now)
    }

    /// Returns whether a recent queue suspends early work.
    pub(crate) fn is_congested(&self, now: MonotonicTime) -> bool {
        self.early_work_start.is_some_and(|start| now < start)
    }

    /// Returns whether the newest sample alone shows a queue. A probe uses it to decide on an early
    /// download.
    pub(crate) fn is_latest_sample_delayed(&self) -> bool {
        self.is_busy(self.queue_delays[0])
    }

    /// Returns how much of `margin_max` a credential is renewed early, to outlast the next gap.
    pub(crate) fn compute_early_margin(
        &self,
        now: MonotonicTime,
        margin_max: Duration,
    ) -> Duration {
        let Some(start) = self
            .early_work_start
            .filter(|_| self.is_early_work_enabled && Some(now) < self.gaps_expected_until)
        else {
            return Duration::ZERO;
        };
        let elapsed = now.saturating_duration_since(start).min(EARLY_WORK_RAMP);
        margin_max * elapsed.as_millis() as u32 / EARLY_WORK_RAMP.as_millis() as u32
    }

    /// Returns the earliest time of the next request to a peer.
    pub(crate) fn get_peer_request_time(&self) -> MonotonicTime {
        match self.compute_pacing_interval() {
            Duration::ZERO => MonotonicTime::ZERO,
            _ => self.peer_requests.get_ready_time(Duration::ZERO),
        }
    }

    /// Charges one request to a peer, with the replies that it causes.
    pub(crate) fn charge_peer_request(&mut self, now: MonotonicTime) {
        self.peer_requests
            .charge_cost(now, self.compute_pacing_interval());
    }

    fn compute_pacing_interval(&self) -> Duration {
        let excess = self.get_queue_delay().saturating_sub(PACING_QUEUE_DELAY);
        (PACING_GAIN * excess).min(PACING_INTERVAL_MAX)
    }

    fn get_base_delay(&self) -> Duration {
        self.base_delays[0].min(self.base_delays[1])
    }

    /// A slower link also has more jitter, so the threshold grows with the base delay.
    fn is_busy(&self, queue_delay: Duration) -> bool {
        queue_delay > BUSY_QUEUE_DELAY + 2 * self.get_base_delay()
    }
}
