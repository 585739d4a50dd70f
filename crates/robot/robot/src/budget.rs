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

mod sources;

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::rate_limit::TokenBucket;

use self::sources::RecentSources;
pub(crate) use self::sources::SampleSource;

/// A queueing delay per hop that the jitter of an idle Wi-Fi link rarely reaches twice in a row.
const BUSY_QUEUE_DELAY: Duration = Duration::from_millis(8);
/// Requests to peers are paced above this delay per hop. A contact then still takes under 500 ms.
const PACING_QUEUE_DELAY: Duration = Duration::from_millis(70);
/// A shorter queue of up to three times that delay is a burst of certificates, which drains by itself.
const STANDING_QUEUE_DURATION: Duration = Duration::from_millis(800);
/// For this long after pacing, any such queue counts as the same overload. It limits no traffic.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(6);
/// The interval between paced requests, as a multiple of the delay above half of [`PACING_QUEUE_DELAY`].
const PACING_GAIN: u32 = 16;
/// The longest interval between paced requests. Each one also measures the queue again.
const PACING_INTERVAL_MAX: Duration = Duration::from_millis(2500);
/// What remains of the interval after a sample with a queue, and after one without.
const BUSY_PACING_DECAY_PERCENT: u32 = 80;
const IDLE_PACING_DECAY_PERCENT: u32 = 20;
/// How long a spurious retransmission limits further ones. It shows a queue at the peer's access point.
const SPURIOUS_RETRANSMISSION_MEMORY: Duration = Duration::from_secs(1);
/// Fragments this far apart mean under 8 Mbit/s, where bytes cost more airtime than frames.
const SLOW_FRAGMENT_INTERVAL: Duration = Duration::from_micros(1450);
/// In a smaller object, jitter hides the interval of the fragments.
const MEASURABLE_FRAGMENT_COUNT_MIN: u8 = 8;
/// Above this delay per hop, a robot retransmits to peers once in [`RETRANSMISSION_INTERVAL`].
const RETRANSMISSION_QUEUE_DELAY: Duration = Duration::from_millis(25);
const RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);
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
/// The same where the robot has observed gaps, so that early work is worth some queueing.
const GAP_SUSPENSION_FACTOR: u32 = 8;
/// Suspension that has no effect after a long time without a queue, so that jitter stops nothing.
const SUSPENSION_CREDIT: Duration = Duration::from_secs(4);
/// Covers the downloads after an outage.
const RECOVERY_SUSPENSION: Duration = Duration::from_secs(2);
/// The time that one sample stands for, at most.
const SAMPLE_PERIOD_MAX: Duration = Duration::from_millis(250);
/// Early work resumes this long after the last queue at the latest.
const SUSPENSION_MAX: Duration = Duration::from_secs(60);

/// Batching removes the queue that caused it, so it continues for this long without one.
const BATCHING_DURATION_MIN: Duration = Duration::from_secs(30);

/// Requests that stay unanswered for this long show a gap that the usual margins barely cover.
const GAP_DURATION_MIN: Duration = Duration::from_millis(200);
/// How long after a gap the robot builds margin for the next one.
const GAP_MEMORY: Duration = Duration::from_secs(600);
/// A robot expects gaps for this long after its first contact, in which it would observe one.
const INITIAL_GAP_MEMORY: Duration = Duration::from_secs(40);

/// Above the 99th percentile of a round trip to a peer on an idle radio.
const PEER_TIMEOUT_MIN: Duration = Duration::from_millis(45);
/// Above the 99th percentile of one hop on an idle radio.
const JITTER_MIN: Duration = Duration::from_millis(20);
/// Without any reply for this long, the robot assumes that its own link is in a roaming gap.
const LINK_SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// A longer silence is an outage, whose end need not be noticed at once.
const GAP_DURATION_MAX: Duration = Duration::from_secs(4);

/// Site versions that a robot downloads without seeing a queue before it assumes headroom.
const HEADROOM_CERTIFICATE_COUNT: u8 = 4;
/// The queue per hop that timeouts allow for until then. A new site version builds a queue faster
/// than round trips reveal it, and spurious retransmissions would then sustain it.
const INITIAL_QUEUE_ALLOWANCE: Duration = Duration::from_millis(25);
/// The longest queue per hop that timeouts allow for unless it is present. It leaves three
/// transmissions in a contact's first 500 ms.
const QUEUE_ALLOWANCE_MAX: Duration = Duration::from_millis(45);
/// The same while a queue is present. It leaves two transmissions.
const PRESENT_QUEUE_ALLOWANCE_MAX: Duration = Duration::from_millis(75);
/// The weight of the newest request in the loss rate.
const LOSS_RATE_GAIN: f32 = 1.0 / 64.0;
/// If more requests than this need a retransmission, silence is more likely loss than a queue.
const LOSS_RATE_MAX: f32 = 0.1;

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

/// Three samples, newest first. Their median follows a change within two samples, and one outlier,
/// such as a slow peer, does not move it.
#[derive(Clone, Copy, Debug, Default)]
struct Samples([Duration; 3]);

impl Samples {
    fn push_sample(&mut self, sample: Duration) {
        self.0 = [sample, self.0[0], self.0[1]];
    }

    fn get_latest(self) -> Duration {
        self.0[0]
    }

    fn get_median(mut self) -> Duration {
        self.0.sort_unstable();
        self.0[1]
    }
}

/// What the robot may send, given the queue at its access point.
#[derive(Debug)]
pub(crate) struct AirtimeBudget {
    is_early_work_enabled: bool,
    /// The shortest recent delay per hop, by [`Path`].
    base_delays: [Duration; 2],
    /// The latest queueing delays per hop.
    queue_delays: Samples,
    sources: RecentSources,
    /// `queue_delays` before `sources` limits them. A false one only saves a probe.
    unfiltered_queue_delays: Samples,
    sampled_at: MonotonicTime,
    /// The latest queueing delay that no relaying gateway reported.
    independent_queue_delay: Duration,
    /// When early work starts to grow. `None` before the first reply of a gateway.
    early_work_start: Option<MonotonicTime>,
    /// `None` before the first gap and the first trusted neighbour.
    gaps_expected_until: Option<MonotonicTime>,
    peer_request_sent_at: MonotonicTime,
    /// The queue per hop that the next site version may cause.
    expected_queue_delay: Duration,
    /// Site versions downloaded since the last queue.
    idle_certificate_count: u8,
    /// The share of requests whose first transmission was lost.
    loss_rate: f32,
    /// The first request to a peer since the latest reply.
    silent_since: Option<MonotonicTime>,
    has_link_returned: bool,
    has_observed_gap: bool,
    /// The least time between requests to peers.
    pacing_interval: Duration,
    batching_until: MonotonicTime,
    /// The first of the consecutive samples above [`PACING_QUEUE_DELAY`].
    long_queue_since: Option<MonotonicTime>,
    /// The robot has had to pace its requests shortly before this time.
    overloaded_until: MonotonicTime,
    /// A retransmission proved spurious shortly before this time.
    retransmissions_limited_until: MonotonicTime,
    /// The time between the fragments of the latest certificates.
    fragment_intervals: Option<Samples>,
    retransmissions: TokenBucket,
}

impl AirtimeBudget {
    pub(crate) fn new(is_early_work_enabled: bool) -> Self {
        Self {
            is_early_work_enabled,
            base_delays: [BASE_DELAY_MAX; 2],
            queue_delays: Samples::default(),
            sources: RecentSources::default(),
            unfiltered_queue_delays: Samples::default(),
            sampled_at: MonotonicTime::ZERO,
            independent_queue_delay: Duration::ZERO,
            early_work_start: None,
            gaps_expected_until: None,
            peer_request_sent_at: MonotonicTime::ZERO,
            expected_queue_delay: Duration::ZERO,
            loss_rate: 0.0,
            idle_certificate_count: 0,
            silent_since: None,
            has_link_returned: false,
            has_observed_gap: false,
            pacing_interval: Duration::ZERO,
            batching_until: MonotonicTime::ZERO,
            long_queue_since: None,
            overloaded_until: MonotonicTime::ZERO,
            retransmissions_limited_until: MonotonicTime::ZERO,
            fragment_intervals: None,
            retransmissions: TokenBucket::default(),
        }
    }

    /// Records the time from a local transmission to its first reply.
    pub(crate) fn record_round_trip(
        &mut self,
        now: MonotonicTime,
        source: SampleSource,
        sample: Duration,
    ) {
        let path = source.get_path();
        let hop_delay = (sample / path.get_hop_count()).min(HOP_DELAY_MAX);
        let base_delay = &mut self.base_delays[path as usize];
        *base_delay = (*base_delay + BASE_DELAY_DRIFT_PER_SAMPLE)
            .min(BASE_DELAY_MAX)
            .min(hop_delay);
        self.queue_delays
            .push_sample(self.sources.admit_sample(source, hop_delay - *base_delay));
        self.unfiltered_queue_delays
            .push_sample(hop_delay - *base_delay);
        self.update_pacing(now);
        let period = now.saturating_duration_since(self.sampled_at);
        self.sampled_at = now;
        self.independent_queue_delay = self.queue_delays.get_latest();
        self.record_reply(now - sample);
        if path == Path::Peer {
            self.gaps_expected_until
                .get_or_insert(now + INITIAL_GAP_MEMORY);
        } else if self.early_work_start.is_none() {
            self.early_work_start = Some(now);
            self.expected_queue_delay = INITIAL_QUEUE_ALLOWANCE;
        }
        let queue_delay = self.get_queue_delay();
        let credit = (EARLY_WORK_RAMP + SUSPENSION_CREDIT)
            * u32::from(self.has_headroom() || self.has_observed_gap);
        if self.is_busy(queue_delay)
            && let Some(start) = &mut self.early_work_start
        {
            self.expected_queue_delay = self.expected_queue_delay.max(2 * queue_delay);
            self.idle_certificate_count = 0;
            let factor = if self.has_observed_gap {
                GAP_SUSPENSION_FACTOR
            } else {
                SUSPENSION_FACTOR
            };
            let suspension = factor * period.min(SAMPLE_PERIOD_MAX);
            *start = ((*start).max(now - credit) + suspension).min(now + SUSPENSION_MAX);
            if now < *start && !self.has_observed_gap {
                self.batching_until = now + BATCHING_DURATION_MIN;
            }
        }
    }

    /// Records a round trip that a relaying gateway has echoed. One gateway supplies most such samples,
    /// so they throttle requests only as far as other samples support them.
    pub(crate) fn record_relay_round_trip(
        &mut self,
        now: MonotonicTime,
        gateway_index: usize,
        sample: Duration,
    ) {
        let (path, independent) = (Path::Gateway, self.independent_queue_delay);
        let base_delay = self.base_delays[path as usize];
        let delay_max = base_delay + (2 * independent).max(RETRANSMISSION_QUEUE_DELAY);
        let hop_delay = (sample / path.get_hop_count()).clamp(base_delay, delay_max);
        self.record_round_trip(
            now,
            SampleSource::Gateway(gateway_index),
            hop_delay * path.get_hop_count(),
        );
        self.independent_queue_delay = independent;
    }

    /// Records that a gateway or a proven peer answered after `silence` without an answer.
    pub(crate) fn record_silence(&mut self, now: MonotonicTime, silence: Duration) {
        // A full queue drops datagrams too, which is no gap.
        if silence >= GAP_DURATION_MIN
            && !self.is_congested(now)
            && !self.is_latest_sample_delayed()
        {
            self.gaps_expected_until = Some(now + GAP_MEMORY);
            self.has_observed_gap = true;
        }
    }

    /// Records a reply to the transmission of `sent_at`, over any path.
    pub(crate) fn record_reply(&mut self, sent_at: MonotonicTime) {
        // A reply that was only delayed answers a transmission from before the silence.
        if let Some(since) = self.silent_since
            && self.is_link_silent(sent_at - LINK_SILENCE_TIMEOUT / 8)
        {
            self.has_link_returned = true;
            self.record_silence(
                sent_at,
                sent_at.saturating_duration_since(since + LINK_SILENCE_TIMEOUT),
            );
        }
        self.silent_since = None;
    }

    /// Records the time from the first to the last of `fragment_count` fragments of one reply.
    pub(crate) fn record_download(&mut self, fragment_count: u8, duration: Duration) {
        if fragment_count >= MEASURABLE_FRAGMENT_COUNT_MIN {
            let interval = duration / (fragment_count - 1).into();
            self.fragment_intervals
                .get_or_insert(Samples([interval; 3]))
                .push_sample(interval);
        }
    }

    /// Returns whether the radio is so slow that saving frames saves little airtime.
    pub(crate) fn is_limited_by_bytes(&self) -> bool {
        self.fragment_intervals
            .is_some_and(|intervals| intervals.get_median() > SLOW_FRAGMENT_INTERVAL)
    }

    /// Returns whether a download waits for the reply to a probe. On a busy radio a few certificates
    /// at once make a long queue. The extra round trip moves most of that backlog to the robots, where
    /// it delays no key proof.
    pub(crate) fn requires_probe(&self, now: MonotonicTime) -> bool {
        (self.is_congested(now) || now < self.batching_until)
            && !self.is_overloaded(now)
            && self.unfiltered_queue_delays.get_median() < PACING_QUEUE_DELAY * 3 / 2
    }

    /// Returns whether peer datagrams should share frames, at the cost of more bytes and delay.
    pub(crate) fn prefers_batching(&self, now: MonotonicTime) -> bool {
        (self.is_congested(now) || now < self.batching_until)
            && !self.is_limited_by_bytes()
            && !self.is_pacing_recent(now)
    }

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
        if is_spurious && self.queue_delays.get_latest() > QUEUE_ALLOWANCE_MAX {
            self.retransmissions_limited_until = now + SPURIOUS_RETRANSMISSION_MEMORY;
        }

        self.loss_rate += LOSS_RATE_GAIN
            * (f32::from(is_lost && !self.is_latest_sample_delayed()) - self.loss_rate);
    }

    /// Records the download of a new site version, which every robot of the access point repeats.
    pub(crate) fn record_certificate(&mut self) {
        self.idle_certificate_count = self.idle_certificate_count.saturating_add(1);
        if self.has_headroom() {
            self.expected_queue_delay = Duration::ZERO;
        }
    }

    /// Returns when the robot assumes a roaming gap, unless a reply arrives.
    pub(crate) fn get_link_silence_time(&self) -> MonotonicTime {
        match self.silent_since {
            Some(since) if self.has_spare_airtime(since) => {
                since + LINK_SILENCE_TIMEOUT * (2 - u32::from(self.has_observed_gap))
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
        core::mem::take(&mut self.has_link_returned)
    }

    /// Returns whether the latest sample is from after `time`, and shows no queue.
    pub(crate) fn is_idle_since(&self, time: MonotonicTime) -> bool {
        self.sampled_at > time
            && !self.is_latest_sample_delayed()
            && !self.is_busy(self.get_queue_delay())
    }

    /// Returns the longest pause between the datagrams of one reply. A queue delays them all alike.
    pub(crate) fn compute_jitter_max(&self) -> Duration {
        JITTER_MIN + 4 * self.get_base_delay()
    }

    /// Returns how much longer than on an idle channel a reply over `path` may take.
    pub(crate) fn compute_queue_allowance(&self, path: Path) -> Duration {
        let expects_loss =
            self.is_lossy() || self.has_observed_gap && !self.is_congested(self.sampled_at);
        // Early work for gaps that the robot only assumes can fill the channel without any queue.
        let is_speculating = Some(self.sampled_at) < self.gaps_expected_until;
        let expected = self.expected_queue_delay.max(
            INITIAL_QUEUE_ALLOWANCE * u32::from(is_speculating && self.early_work_start.is_some()),
        ) * u32::from(!expects_loss);
        let latest =
            2 * self.queue_delays.get_latest() * u32::from(self.is_latest_sample_delayed());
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

    /// Records the end of an outage. Every robot now needs a certificate, so early work stops and
    /// timeouts grow before any sample shows the queue.
    pub(crate) fn record_outage_end(&mut self, now: MonotonicTime) {
        self.early_work_start = self.early_work_start.max(Some(now + RECOVERY_SUSPENSION));
        self.expected_queue_delay = self.expected_queue_delay.max(QUEUE_ALLOWANCE_MAX);
        self.idle_certificate_count = 0;
    }

    /// Returns the estimated queueing delay of one hop.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        self.queue_delays.get_median()
    }

    /// Returns the round trip to a peer if the queue does not grow.
    pub(crate) fn compute_peer_timeout_min(&self) -> Duration {
        PEER_TIMEOUT_MIN + Path::Peer.get_hop_count() * self.get_queue_delay() * 3 / 2
    }

    /// Returns how long the first transmission of a request waits for a peer's reply.
    pub(crate) fn compute_peer_timeout(&self) -> Duration {
        let has_sample = self.sampled_at != MonotonicTime::ZERO;
        let idle_round_trip =
            Path::Peer.get_hop_count() * self.get_base_delay() * u32::from(has_sample);
        (2 * idle_round_trip + self.compute_queue_allowance(Path::Peer)).max(PEER_TIMEOUT_MIN)
    }

    /// Returns whether [`TrafficClass::Early`] may be sent.
    pub(crate) fn permits_early_work(&self, now: MonotonicTime) -> bool {
        self.is_early_work_enabled && self.has_spare_airtime(now)
    }

    /// Returns whether the access point has recently had no queue.
    pub(crate) fn has_spare_airtime(&self, now: MonotonicTime) -> bool {
        self.early_work_start.is_some() && !self.is_congested(now)
    }

    /// Returns whether early work is suspended: by a recent queue, or because the radio is so slow that
    /// the next site version probably fills it.
    pub(crate) fn is_congested(&self, now: MonotonicTime) -> bool {
        self.early_work_start.is_some_and(|start| now < start)
            || self.is_limited_by_bytes() && !self.has_headroom()
    }

    /// Returns whether a probe that has just found a new certificate may download it early. That
    /// doubles the rate of downloads, so it needs one site version without a queue, or a real gap.
    pub(crate) fn permits_early_download(&self, now: MonotonicTime) -> bool {
        self.permits_early_work(now)
            && !self.is_latest_sample_delayed()
            && (self.idle_certificate_count > 1 || self.has_observed_gap)
    }

    fn is_latest_sample_delayed(&self) -> bool {
        self.is_busy(self.queue_delays.get_latest())
    }

    /// Returns how much of `margin_max` a credential is renewed early, to outlast the next gap.
    pub(crate) fn compute_early_margin(
        &self,
        now: MonotonicTime,
        margin_max: Duration,
    ) -> Duration {
        let Some(start) = self
            .early_work_start
            .filter(|_| self.permits_early_work(now) && Some(now) < self.gaps_expected_until)
        else {
            return Duration::ZERO;
        };
        let elapsed = now.saturating_duration_since(start).min(EARLY_WORK_RAMP);
        margin_max * elapsed.as_millis() as u32 / EARLY_WORK_RAMP.as_millis() as u32
    }

    /// Returns whether requests to peers have recently needed pacing.
    pub(crate) fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.overloaded_until
    }

    /// Returns the earliest time of the next request to a peer.
    pub(crate) fn get_peer_request_time(&self) -> MonotonicTime {
        match self.pacing_interval {
            Duration::ZERO => MonotonicTime::ZERO,
            interval => self.peer_request_sent_at + interval,
        }
    }

    /// Returns when the robot may repeat a request to a peer, and charges it if that is `now`. Behind a
    /// queue most timeouts are spurious, so their rate is limited.
    pub(crate) fn acquire_retransmission(&mut self, now: MonotonicTime) -> MonotonicTime {
        let is_queued = self.queue_delays.get_latest() > RETRANSMISSION_QUEUE_DELAY
            || now < self.retransmissions_limited_until;
        if !is_queued
            || self.is_lossy()
            || self.retransmissions.try_charge_cost(
                now,
                RETRANSMISSION_INTERVAL,
                2 * RETRANSMISSION_INTERVAL,
            )
        {
            return now;
        }
        now + self.compute_peer_timeout() / 2
    }

    /// Charges one request to a peer, with the replies that it causes.
    pub(crate) fn charge_peer_request(&mut self, now: MonotonicTime) {
        self.silent_since.get_or_insert(now);
        self.peer_request_sent_at = now;
    }

    /// The interval shrinks in steps. Otherwise every robot would send its whole backlog at once.
    fn update_pacing(&mut self, now: MonotonicTime) {
        let queue_delay = self.get_queue_delay().min(self.queue_delays.get_latest());
        if queue_delay <= PACING_QUEUE_DELAY {
            self.long_queue_since = None;
        } else if self.is_overloaded(now)
            || queue_delay > 3 * PACING_QUEUE_DELAY
            || now > *self.long_queue_since.get_or_insert(now) + STANDING_QUEUE_DURATION
        {
            self.overloaded_until = now + OVERLOAD_MEMORY;
            self.has_observed_gap = false;
        }
        let target = PACING_GAIN
            * queue_delay.saturating_sub(PACING_QUEUE_DELAY / 2)
            * u32::from(self.is_overloaded(now));
        let percent = if self.is_latest_sample_delayed() {
            BUSY_PACING_DECAY_PERCENT
        } else {
            IDLE_PACING_DECAY_PERCENT
        };
        let decayed = (self.pacing_interval * percent / 100).saturating_sub(BUSY_QUEUE_DELAY);
        self.pacing_interval = target.max(decayed).min(PACING_INTERVAL_MAX);
    }

    /// Returns whether silence more likely means loss than a queue.
    pub(crate) fn is_lossy(&self) -> bool {
        self.loss_rate >= LOSS_RATE_MAX
    }

    /// Paced requests are too far apart to share a frame, so the relay would only add bytes and delay.
    fn is_pacing_recent(&self, now: MonotonicTime) -> bool {
        self.is_overloaded(now + OVERLOAD_MEMORY / 2)
    }

    fn has_headroom(&self) -> bool {
        self.idle_certificate_count >= HEADROOM_CERTIFICATE_COUNT
    }

    fn get_base_delay(&self) -> Duration {
        self.base_delays[0].min(self.base_delays[1])
    }

    /// A slower link also has more jitter, so the threshold grows with the base delay.
    fn is_busy(&self, queue_delay: Duration) -> bool {
        queue_delay > BUSY_QUEUE_DELAY + 2 * self.get_base_delay()
    }
}
