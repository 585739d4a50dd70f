//! Chooses the source, the size and the time of each request for a delta (`journal/grant-downloads.md`).
//!
//! One chunk is in flight at a time, and its size follows the delay of the last. So a download adds a
//! bounded queue to any uplink, and a slow or lying source costs one chunk.

use std::cmp::Reverse;
use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::feed::FEED_MESSAGE_SIZE_MAX;
use qlease_core::feed::delta::{DELTA_TARGET_SIZE_MAX, DeltaRequest, KnownVersions};
use qlease_core::{Backoff, MonotonicTime, ReplicaId, SiteVersion};

use super::select_largest;

/// The first chunks of two gateways fill 2 Mbit/s for 65 ms. A quarter of it is the smallest chunk.
const FIRST_CHUNK_SIZE: u32 = 8 << 10;

/// What the headers and deletions of a chunk may add, until f + 1 replicas ask for more.
const CHUNK_EXCESS_SIZE_MAX: u32 = 16 << 10;

/// The time that a chunk should take beyond its round trip, while leases wait for it and otherwise.
const URGENT_TRANSFER_DURATION: Duration = Duration::from_millis(150);
const BACKGROUND_TRANSFER_DURATION: Duration = Duration::from_millis(20);

/// What a source has beyond the expected time. It also stands for a round trip that is not measured yet.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
const TIMEOUT_MAX: Duration = Duration::from_secs(2);

/// Every request of this rank goes to another source than the fastest, which may have been faster.
const EXPLORATION_PERIOD: u32 = 8;

/// Why a chunk is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// The gateway cannot serve a certified version without it.
    Urgent,
    /// Only robots that the gateway does not know yet need it.
    Background,
}

/// A connected replica that attests the wanted version.
#[derive(Clone, Copy, Debug)]
pub(super) struct SourceCandidate {
    pub(super) replica: ReplicaId,
    pub(super) round_trip: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Source {
    request_time: MonotonicTime,
    /// Whether the request of `request_time` is unanswered.
    is_pending: bool,
    /// The time from the last request to its answer.
    answer_duration: Duration,
    /// When it last timed out or answered without progress, unless it has made progress since.
    failure_time: Option<MonotonicTime>,
    required_size: u32,
    /// The size of its next chunk and the indexes that it has covered in a second, in this download.
    speed: Option<(u32, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Download {
    sources: [Source; REPLICA_COUNT_MAX],
    /// The source of the last request, until that makes progress or fails.
    awaited_source: Option<ReplicaId>,
    /// The last source while its chunks still double.
    growing_source: Option<ReplicaId>,
    next_request_time: MonotonicTime,
    request_count: u32,
    progress_time: MonotonicTime,
    /// The timeouts since the last progress.
    timeout_count: u32,
    /// What the next chunk should take, by the last one.
    expected_duration: Duration,
}

impl Download {
    /// Returns when [`Self::poll_request`] is due, if a chunk is needed.
    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.next_request_time
    }

    /// Returns the next request if it is due. `queue_delay` is that of the uplink.
    pub(super) fn poll_request(
        &mut self,
        now: MonotonicTime,
        (known, remembered_after): (KnownVersions, Option<SiteVersion>),
        mut candidates: Vec<SourceCandidate>,
        fault_count: usize,
        queue_delay: Duration,
    ) -> Option<(ReplicaId, DeltaRequest)> {
        if now < self.next_request_time {
            return None;
        }
        if let Some(replica) = self.awaited_source {
            self.record_failure(now, replica);
            self.timeout_count += 1;
        }
        self.next_request_time = now + TIMEOUT_MARGIN;
        candidates.retain(|candidate| {
            let source = self.get_source(candidate.replica);
            !source.is_pending
                && (source.failure_time).is_none_or(|time| now >= time + TIMEOUT_MARGIN)
        });
        let SourceCandidate {
            replica,
            round_trip,
        } = self.choose_source(candidates, fault_count)?;
        // One of f + 1 silent sources is correct, so the uplink is slower than it seemed.
        let late_count = self.timeout_count.saturating_sub(fault_count as u32);
        let expected_duration =
            (self.expected_duration).max(round_trip.unwrap_or(TIMEOUT_MARGIN) + queue_delay);
        let backoff = Backoff::new(expected_duration + TIMEOUT_MARGIN, TIMEOUT_MAX);
        self.next_request_time = now + backoff.compute_delay(late_count);
        (self.awaited_source, self.request_count) = (Some(replica), self.request_count + 1);
        let required_sizes = self.sources.map(|source| source.required_size);
        let required_size = select_largest(required_sizes, fault_count + 1);
        let source = &mut self.sources[usize::from(replica.0)];
        (source.request_time, source.is_pending) = (now, true);
        let target_size = source.speed.map_or(FIRST_CHUNK_SIZE, |(size, _)| size);
        let size_max = required_size.saturating_mul(2).max(CHUNK_EXCESS_SIZE_MAX);
        let request = DeltaRequest {
            known,
            remembered_after,
            target_size,
            size_max: (size_max.saturating_add(target_size)).min(FEED_MESSAGE_SIZE_MAX as u32),
        };
        Some((replica, request))
    }

    /// Records any answer of `replica`, and returns the time since its request if that was open.
    pub(super) fn record_answer(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
    ) -> Option<Duration> {
        let source = &mut self.sources[usize::from(replica.0)];
        source.answer_duration = now.saturating_duration_since(source.request_time);
        std::mem::take(&mut source.is_pending).then_some(source.answer_duration)
    }

    /// Records that `replica` needs a frame of `required_size` bytes, or has no delta if that is 0.
    pub(super) fn record_refusal(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        required_size: u32,
    ) {
        self.sources[usize::from(replica.0)].required_size = required_size;
        self.record_failure(now, replica);
    }

    /// Records a useless answer of `replica`, or the end of its connection.
    pub(super) fn record_failure(&mut self, now: MonotonicTime, replica: ReplicaId) {
        self.sources[usize::from(replica.0)].failure_time = Some(now);
        self.growing_source.take_if(|source| *source == replica);
        if (self.awaited_source.take_if(|source| *source == replica)).is_some() {
            self.next_request_time = now;
        }
    }

    /// Lets `replica` be asked again, because its request has ended with its connection.
    pub(super) fn cancel_request(&mut self, replica: ReplicaId) {
        self.sources[usize::from(replica.0)].is_pending = false;
    }

    /// Records that the last answer of `source` has advanced the prefix by `index_count`, and that a
    /// further chunk is needed with `priority`.
    pub(super) fn record_progress(
        &mut self,
        now: MonotonicTime,
        SourceCandidate {
            replica,
            round_trip,
        }: SourceCandidate,
        index_count: u32,
        priority: Priority,
    ) {
        let source = &mut self.sources[usize::from(replica.0)];
        let transfer_duration =
            (source.answer_duration).saturating_sub(round_trip.unwrap_or_default());
        let (target_duration, factor_max, pause) = match priority {
            Priority::Urgent => (URGENT_TRANSFER_DURATION, 4.0, Duration::ZERO),
            // The pause leaves half of the uplink to the attestations and the site's other gateways.
            Priority::Background => (BACKGROUND_TRANSFER_DURATION, 2.0, transfer_duration),
        };
        let factor = target_duration
            .div_duration_f64(transfer_duration)
            .min(factor_max);
        let size = source.speed.map_or(FIRST_CHUNK_SIZE, |(size, _)| size);
        let size =
            ((f64::from(size) * factor) as u32).clamp(FIRST_CHUNK_SIZE / 4, DELTA_TARGET_SIZE_MAX);
        let rate = f64::from(index_count) / source.answer_duration.as_secs_f64();
        (source.speed, source.failure_time) = (Some((size, rate as u64)), None);
        self.growing_source = (factor >= 2.0 && index_count > 0).then_some(replica);
        // This holds even if the round trip is unknown, and leaves room for another gateway's chunk.
        self.expected_duration = source.answer_duration.mul_f64(factor.max(2.0));
        (self.awaited_source, self.timeout_count, self.progress_time) = (None, 0, now);
        self.next_request_time = now + pause.min(TIMEOUT_MAX / 4);
    }

    /// Records that no chunk is needed. The next download starts small again, at the nearest source.
    pub(super) fn finish_download(&mut self) {
        let sources = self.sources.map(|source| Source {
            required_size: 0,
            speed: None,
            ..source
        });
        *self = Self {
            sources,
            ..Self::default()
        };
    }

    /// Returns whether the chunks have stopped growing at a size that fits 2 Mbit/s.
    pub(super) fn is_slow(&self) -> bool {
        let sizes = self.sources.iter().filter_map(|source| source.speed);
        self.growing_source.is_none()
            && (sizes.map(|(size, _)| size).max()).is_some_and(|size| size <= 4 * FIRST_CHUNK_SIZE)
    }

    /// Returns whether the download has outlasted the exploration of its sources, and still advances.
    pub(super) fn is_long(&self, now: MonotonicTime) -> bool {
        self.request_count > EXPLORATION_PERIOD && now < self.progress_time + TIMEOUT_MAX
    }

    /// Chooses among the f + 1 nearest replicas that have not failed, one of which is correct.
    fn choose_source(
        &self,
        mut candidates: Vec<SourceCandidate>,
        fault_count: usize,
    ) -> Option<SourceCandidate> {
        candidates.sort_by_key(|candidate| {
            (
                Some(candidate.replica) != self.growing_source,
                self.get_source(candidate.replica).failure_time,
                candidate.round_trip.unwrap_or(Duration::MAX),
            )
        });
        let first = *candidates.first()?;
        let nearest = (candidates.into_iter().take(fault_count + 1))
            .filter(|candidate| self.get_source(candidate.replica).failure_time.is_none());
        let is_exploring = (self.request_count + 1).is_multiple_of(EXPLORATION_PERIOD);
        let best = nearest.min_by_key(|candidate| {
            let source = self.get_source(candidate.replica);
            let rank = |(_, rate)| (is_exploring.then_some(source.request_time), Reverse(rate));
            let is_growing = Some(candidate.replica) == self.growing_source;
            (!is_growing, source.speed.map(rank))
        });
        Some(best.unwrap_or(first))
    }

    fn get_source(&self, replica: ReplicaId) -> &Source {
        &self.sources[usize::from(replica.0)]
    }
}
