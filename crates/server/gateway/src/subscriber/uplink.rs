//! Estimates the uplink's queue and loss, and each replica's distance (`journal/feed-policy.md`).
//!
//! The only signal of congestion is how much later than the fastest a chain value arrives. It counts
//! once a quorum of feeds shows it, so neither one replica's path nor faulty replicas can cause it.

use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::{MonotonicTime, ReplicaId, TrustBundle, WallTime};

use super::select_largest;

/// The delay that shows each level, and how long the level lasts. One version causes the first below about
/// 5 Mbit/s. At the second, renewals already miss P5.
const THIN: (Duration, Duration) = (Duration::from_millis(60), Duration::from_secs(60));
const CONGESTED: (Duration, Duration) = (Duration::from_millis(300), Duration::from_secs(5));

/// A short queue drops datagrams before it delays any for long. So a quarter of the delay shows a thin
/// uplink while f + 1 feeds have had a loss within this time, which random loss rarely causes.
const OVERFLOW_DURATION: Duration = Duration::from_millis(200);

/// How long a path counts as lossy after a lost datagram. At 0.1%, a loss occurs every 25 s.
const LOSS_DURATION: Duration = Duration::from_secs(300);

/// How far the monotonic clock may drift from a replica's clock between two chain values.
const OFFSET_DRIFT_PER_VALUE_US: i128 = 100;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum UplinkLevel {
    #[default]
    Wide,
    /// A burst has recently built a queue.
    Thin,
    /// The queue does not drain.
    Congested,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct UplinkEstimate {
    pub(super) level: UplinkLevel,
    /// What the latest chain values of a quorum have met.
    pub(super) queue_delay: Duration,
}

/// What is known of the path from one replica.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PathEstimate {
    /// The recent minimum of monotonic arrival time minus expiry. It orders the replicas by distance.
    pub(super) offset_min_us: Option<i128>,
    pub(super) round_trip_min: Option<Duration>,
    /// Whether it or f + 1 others have lost a datagram. At a low rate, some have not yet seen one.
    pub(super) is_lossy: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Path {
    offset_min_us: Option<i128>,
    round_trip_min: Option<Duration>,
    queue_delay: Duration,
    thin_end_time: MonotonicTime,
    loss_time: Option<MonotonicTime>,
}

#[derive(Debug)]
pub(super) struct UplinkEstimator {
    fault_count: usize,
    quorum_size: usize,
    paths: [Path; REPLICA_COUNT_MAX],
    congested_end_time: MonotonicTime,
}

impl UplinkEstimator {
    pub(super) fn new(bundle: &TrustBundle) -> Self {
        Self {
            fault_count: bundle.get_fault_count_max(),
            quorum_size: bundle.get_quorum_size(),
            paths: Default::default(),
            congested_end_time: MonotonicTime::ZERO,
        }
    }

    /// Records a chain value that extends an attestation to `expiry`.
    pub(super) fn record_value(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        expiry: WallTime,
        is_datagram: bool,
    ) {
        let has_overflowed = self.count_losses(now, OVERFLOW_DURATION) > self.fault_count;
        let path = &mut self.paths[usize::from(replica.0)];
        let offset_us = i128::from(now.0) - i128::from(expiry.0);
        let offset_min_us = (path.offset_min_us).map_or(offset_us, |minimum| {
            offset_us.min(minimum + OFFSET_DRIFT_PER_VALUE_US)
        });
        path.offset_min_us = Some(offset_min_us);
        path.queue_delay =
            Duration::from_micros((offset_us - offset_min_us).try_into().unwrap_or(u64::MAX));
        // TCP also delays values after a loss.
        if is_datagram && path.queue_delay >= THIN.0 / if has_overflowed { 4 } else { 1 } {
            path.thin_end_time = now + THIN.1;
        }
        if self.compute_queue_delay() >= CONGESTED.0 {
            self.record_congestion(now);
        }
    }

    /// Records congestion that chain values cannot show, because a starting gateway has not seen the idle uplink.
    pub(super) fn record_congestion(&mut self, now: MonotonicTime) {
        self.congested_end_time = now + CONGESTED.1;
    }

    pub(super) fn record_loss(&mut self, now: MonotonicTime, replica: ReplicaId) {
        self.paths[usize::from(replica.0)].loss_time = Some(now);
    }

    /// Records the time from any request to its answer. If the answer `follows_values` on their transport,
    /// no queue of theirs exceeds it, so a larger delay is a step of a clock.
    pub(super) fn record_round_trip(
        &mut self,
        replica: ReplicaId,
        round_trip: Duration,
        follows_values: bool,
    ) {
        let path = &mut self.paths[usize::from(replica.0)];
        let round_trip_min = round_trip.min(path.round_trip_min.unwrap_or(round_trip));
        path.round_trip_min = Some(round_trip_min);
        if follows_values
            && path.queue_delay > round_trip + THIN.0
            && let Some(offset_min_us) = &mut path.offset_min_us
        {
            let queue_delay = round_trip - round_trip_min;
            *offset_min_us += (path.queue_delay - queue_delay).as_micros() as i128;
            path.queue_delay = queue_delay;
        }
    }

    /// Forgets what ends with a connection. The next can lead to another host.
    pub(super) fn reset_path(&mut self, replica: ReplicaId) {
        let path = &mut self.paths[usize::from(replica.0)];
        (path.queue_delay, path.loss_time, path.round_trip_min) = (Duration::ZERO, None, None);
    }

    pub(super) fn estimate_uplink(&self, now: MonotonicTime) -> UplinkEstimate {
        let thin_paths = self.paths.iter().filter(|path| now < path.thin_end_time);
        let level = if now < self.congested_end_time {
            UplinkLevel::Congested
        } else if thin_paths.count() >= self.quorum_size {
            UplinkLevel::Thin
        } else {
            UplinkLevel::Wide
        };
        UplinkEstimate {
            level,
            queue_delay: self.compute_queue_delay(),
        }
    }

    pub(super) fn estimate_path(&self, now: MonotonicTime, replica: ReplicaId) -> PathEstimate {
        let path = &self.paths[usize::from(replica.0)];
        PathEstimate {
            offset_min_us: path.offset_min_us,
            round_trip_min: path.round_trip_min,
            is_lossy: path.has_loss(now, LOSS_DURATION)
                || self.count_losses(now, LOSS_DURATION) > self.fault_count,
        }
    }

    fn compute_queue_delay(&self) -> Duration {
        select_largest(
            self.paths.each_ref().map(|path| path.queue_delay),
            self.quorum_size,
        )
    }

    fn count_losses(&self, now: MonotonicTime, duration: Duration) -> usize {
        self.paths
            .iter()
            .filter(|path| path.has_loss(now, duration))
            .count()
    }
}

impl Path {
    fn has_loss(&self, now: MonotonicTime, duration: Duration) -> bool {
        self.loss_time.is_some_and(|time| now < time + duration)
    }
}

impl PathEstimate {
    /// Returns whether one retransmission fits the renewal budget.
    pub(super) fn is_short(&self) -> bool {
        (self.round_trip_min).is_some_and(|round_trip| round_trip < Duration::from_millis(80))
    }
}
