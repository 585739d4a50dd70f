//! The queue and the rate of the radio, estimated from round trips and downloads.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::Path;
use super::sources::{RecentSources, SampleSource};
use super::timeout::RETRANSMISSION_QUEUE_DELAY;

/// A queueing delay per hop that the jitter of an idle Wi-Fi link rarely reaches twice in a row.
pub(super) const BUSY_QUEUE_DELAY: Duration = Duration::from_millis(8);
/// Fragments this far apart mean under 8 Mbit/s, where bytes cost more airtime than frames.
const SLOW_FRAGMENT_INTERVAL: Duration = Duration::from_micros(1450);
/// In a smaller object, jitter hides the interval of the fragments.
const MEASURABLE_FRAGMENT_COUNT_MIN: u8 = 8;
/// A longer delay per hop counts as queueing even if the robot has never measured a shorter one.
const BASE_DELAY_MAX: Duration = Duration::from_millis(25);
/// Lets the base delay follow a move to a slower access point within minutes.
const BASE_DELAY_DRIFT_PER_SAMPLE: Duration = Duration::from_micros(10);
/// The length of a full access point queue.
const HOP_DELAY_MAX: Duration = Duration::from_millis(250);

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

#[derive(Debug, Default)]
pub(super) struct QueueEstimate {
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
    /// The time between the fragments of the latest certificates.
    fragment_intervals: Option<Samples>,
}

impl QueueEstimate {
    pub(super) fn new() -> Self {
        Self {
            base_delays: [BASE_DELAY_MAX; 2],
            ..Self::default()
        }
    }

    pub(super) fn record_round_trip(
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
        self.sampled_at = now;
        self.independent_queue_delay = self.queue_delays.get_latest();
    }

    /// Records a round trip that a relaying gateway has echoed. One gateway supplies most such samples,
    /// so they throttle requests only as far as other samples support them. Returns the clamped `sample`.
    pub(super) fn record_relay_round_trip(
        &mut self,
        now: MonotonicTime,
        gateway_index: usize,
        sample: Duration,
    ) -> Duration {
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
        hop_delay * path.get_hop_count()
    }

    /// Records the time from the first to the last of `fragment_count` fragments of one reply.
    pub(super) fn record_download(&mut self, fragment_count: u8, duration: Duration) {
        if fragment_count >= MEASURABLE_FRAGMENT_COUNT_MIN {
            let interval = duration / (fragment_count - 1).into();
            self.fragment_intervals
                .get_or_insert(Samples([interval; 3]))
                .push_sample(interval);
        }
    }

    /// Returns whether a download has had [`MEASURABLE_FRAGMENT_COUNT_MIN`] fragments.
    pub(super) fn has_large_certificates(&self) -> bool {
        self.fragment_intervals.is_some()
    }

    /// Returns whether the radio is so slow that saving frames saves little airtime.
    pub(super) fn is_limited_by_bytes(&self) -> bool {
        self.fragment_intervals
            .is_some_and(|intervals| intervals.get_median() > SLOW_FRAGMENT_INTERVAL)
    }

    /// Returns whether the latest sample is from after `time`, and shows no queue.
    pub(super) fn is_idle_since(&self, time: MonotonicTime) -> bool {
        self.sampled_at > time
            && !self.is_latest_sample_delayed()
            && !self.is_busy(self.get_queue_delay())
    }

    /// Returns the estimated queueing delay of one hop.
    pub(super) fn get_queue_delay(&self) -> Duration {
        self.queue_delays.get_median()
    }

    pub(super) fn is_latest_sample_delayed(&self) -> bool {
        self.is_busy(self.queue_delays.get_latest())
    }

    pub(super) fn get_base_delay(&self) -> Duration {
        self.base_delays[0].min(self.base_delays[1])
    }

    /// A slower link also has more jitter, so the threshold grows with the base delay.
    pub(super) fn is_busy(&self, queue_delay: Duration) -> bool {
        queue_delay > BUSY_QUEUE_DELAY + 2 * self.get_base_delay()
    }

    pub(super) fn get_latest_delay(&self) -> Duration {
        self.queue_delays.get_latest()
    }

    pub(super) fn get_unfiltered_delay(&self) -> Duration {
        self.unfiltered_queue_delays.get_median()
    }

    pub(super) fn get_sample_time(&self) -> MonotonicTime {
        self.sampled_at
    }
}
