//! Decides whether the replica may rely on its wall clock (R7).
//!
//! The clock starts untrusted. It becomes trusted when 2f peers agree with it, and untrusted when
//! it steps or when f + 1 peers find it off in the same direction. Among 3f peers, f + 1 includes a
//! correct one, so f Byzantine replicas can neither stop a correct replica nor confirm a wrong clock.

use std::collections::BTreeMap;
use std::time::Duration;

use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_core::{ClockReading, MonotonicTime, ReplicaId, WallTime};

use crate::cluster_clock::ClusterClock;

/// The largest difference between two correct clocks.
const AGREEMENT_TOLERANCE: Duration = REPLICA_CLOCK_ERROR.saturating_mul(2);

/// The cumulative change of wall time against monotonic time that counts as a step. Slewing moves
/// both clocks equally, so this only has to exceed the time between the two reads.
const STEP_THRESHOLD: Duration = Duration::from_millis(10);

/// The longest round trip of a precise sample; an intercontinental path fits.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(400);

/// The largest true offset at which a precise sample can agree. f + 1 samples must prove this bound,
/// because a slow one, or one that spans a pause, is so uncertain that it agrees with a wrong clock.
const AGREEING_OFFSET_MAX: Duration = AGREEMENT_TOLERANCE.saturating_add(ROUND_TRIP_MAX);

/// How long a sample counts. It spans several probe intervals, so one lost probe changes nothing.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);

/// Interval between probes while the clock is trusted.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Interval between probes while the clock is untrusted. It adds to the recovery time.
const URGENT_PROBE_INTERVAL: Duration = Duration::from_millis(25);

/// One measurement of a peer's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ClockSample {
    /// The peer's clock minus this replica's clock, within half of `round_trip`.
    pub(super) offset_us: i64,
    /// The time from the probe to its reply.
    pub(super) round_trip: Duration,
    received_at: MonotonicTime,
}

impl ClockSample {
    pub(super) fn is_precise(&self) -> bool {
        self.round_trip <= ROUND_TRIP_MAX
    }

    /// Returns whether the sample proves a disagreement, or an offset within [`AGREEING_OFFSET_MAX`].
    fn is_conclusive(&self) -> bool {
        let offset = Duration::from_micros(self.offset_us.unsigned_abs());
        self.get_direction() != 0 || offset + self.round_trip / 2 <= AGREEING_OFFSET_MAX
    }

    /// Returns 0 if the clocks agree, otherwise the sign of the offset.
    fn get_direction(&self) -> i64 {
        let offset = Duration::from_micros(self.offset_us.unsigned_abs());
        if offset <= AGREEMENT_TOLERANCE + self.round_trip / 2 {
            0
        } else {
            self.offset_us.signum()
        }
    }
}

#[derive(Debug)]
pub(super) struct ClockMonitor {
    fault_count: usize,
    /// The reading at start or at the last step.
    reference: ClockReading,
    samples: BTreeMap<ReplicaId, ClockSample>,
    is_trusted: bool,
    next_probe_at: MonotonicTime,
    cluster_clock: ClusterClock,
}

impl ClockMonitor {
    pub(super) fn new(now: ClockReading, fault_count: usize) -> Self {
        let cluster_clock = ClusterClock::default();
        cluster_clock.set_time(now);
        Self {
            cluster_clock,
            fault_count,
            reference: now,
            samples: BTreeMap::new(),
            is_trusted: false,
            next_probe_at: now.monotonic,
        }
    }

    /// Checks `now` for a step. Call it with every reading before signing anything based on it.
    pub(super) fn check_reading(&mut self, now: ClockReading) {
        let expected = self.reference.wall
            + now
                .monotonic
                .saturating_duration_since(self.reference.monotonic);
        let step_us = subtract_times(now.wall, expected);
        if Duration::from_micros(step_us.unsigned_abs()) > STEP_THRESHOLD {
            tracing::warn!(
                step_us,
                "wall clock stepped; attesting stops until peers confirm the clock"
            );
            *self = Self {
                cluster_clock: self.cluster_clock.clone(),
                ..Self::new(now, self.fault_count)
            };
        }
        self.samples
            .retain(|_, sample| now.monotonic < sample.received_at + SAMPLE_LIFETIME);
        let wall = WallTime(
            now.wall
                .0
                .saturating_add_signed(self.estimate_correction_us()),
        );
        self.cluster_clock.set_time(ClockReading { wall, ..now });
    }

    /// Returns the median offset of all clocks while this one is untrusted and 2f peers have replied.
    fn estimate_correction_us(&self) -> i64 {
        let samples = || {
            self.samples
                .values()
                .filter(|sample| sample.is_conclusive())
        };
        if self.is_trusted || samples().count() < 2 * self.fault_count {
            return 0;
        }
        let peer_offsets = samples().map(|sample| sample.offset_us);
        let mut offsets = Vec::from_iter(peer_offsets.chain([0]));
        offsets.sort_unstable();
        offsets[offsets.len() / 2]
    }

    pub(super) fn get_cluster_clock(&self) -> &ClusterClock {
        &self.cluster_clock
    }

    pub(super) fn handle_reply(
        &mut self,
        now: ClockReading,
        peer: ReplicaId,
        sent_at: MonotonicTime,
        peer_time: WallTime,
    ) {
        let round_trip = now.monotonic.saturating_duration_since(sent_at);
        if sent_at > now.monotonic || round_trip > SAMPLE_LIFETIME {
            return;
        }
        let offset_us = subtract_times(peer_time, now.wall - round_trip / 2);
        let sample = ClockSample {
            offset_us,
            round_trip,
            received_at: now.monotonic,
        };
        let compute_rank = |sample: &ClockSample| (sample.is_precise(), sample.is_conclusive());
        if self.samples.get(&peer).map(compute_rank) > Some(compute_rank(&sample)) {
            return;
        }
        self.samples.insert(peer, sample);
        let count_peers = |direction| {
            self.samples
                .values()
                .filter(|sample| sample.get_direction() == direction)
                .count()
        };
        let count_agreeing = |predicate: fn(&ClockSample) -> bool| {
            let samples = self.samples.values().filter(|sample| predicate(sample));
            samples.filter(|sample| sample.get_direction() == 0).count()
        };
        // One of f + 1 conclusive samples is from a correct peer. Of the 2f peers that must be within
        // `ROUND_TRIP_MAX`, f can be faulty.
        if count_peers(0) >= 2 * self.fault_count
            && count_agreeing(ClockSample::is_conclusive) > self.fault_count
            && count_agreeing(ClockSample::is_precise) >= self.fault_count
        {
            self.is_trusted = true;
        } else if self.is_trusted && count_peers(-1).max(count_peers(1)) > self.fault_count {
            tracing::warn!(
                offset_us,
                "wall clock left the median of the peers; attesting stops"
            );
            self.is_trusted = false;
        }
    }

    /// Returns whether a probe is due, and if so schedules the next.
    pub(super) fn poll_probe(&mut self, now: MonotonicTime) -> bool {
        if now < self.next_probe_at {
            return false;
        }
        self.next_probe_at = now
            + if self.is_trusted {
                PROBE_INTERVAL
            } else {
                URGENT_PROBE_INTERVAL
            };
        true
    }

    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.next_probe_at
    }

    pub(super) fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    pub(super) fn get_samples(&self) -> &BTreeMap<ReplicaId, ClockSample> {
        &self.samples
    }
}

fn subtract_times(left: WallTime, right: WallTime) -> i64 {
    let difference = i128::from(left.as_micros()) - i128::from(right.as_micros());
    difference.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: ClockReading = ClockReading {
        monotonic: MonotonicTime::from_millis(10_000),
        wall: WallTime::from_millis(1 << 40),
    };
    const HOUR_MS: i64 = 3_600_000;

    fn report_offsets(monitor: &mut ClockMonitor, offsets_ms: &[i64]) -> bool {
        for (peer, offset_ms) in (1..).map(ReplicaId).zip(offsets_ms) {
            let peer_time = WallTime(START.wall.0.saturating_add_signed(offset_ms * 1000));
            monitor.handle_reply(START, peer, START.monotonic, peer_time);
        }
        monitor.is_trusted()
    }

    #[test]
    fn r7_trust_needs_four_agreeing_peers() {
        let mut monitor = ClockMonitor::new(START, 2);
        assert!(!report_offsets(&mut monitor, &[0, 100, -100, 101]));
        assert!(report_offsets(&mut monitor, &[0, 100, -100, 0]));
    }

    #[test]
    fn r7_two_byzantine_replicas_neither_stop_a_correct_clock_nor_support_a_wrong_one() {
        let mut monitor = ClockMonitor::new(START, 2);
        assert!(report_offsets(&mut monitor, &[0, 0, 0, 0]));
        assert!(report_offsets(&mut monitor, &[HOUR_MS, HOUR_MS]));
        assert!(!report_offsets(&mut monitor, &[0, 0, 250, 250, 250, 250]));
    }

    #[test]
    fn r13_untrusted_clock_dates_blocks_by_the_median_of_the_peers() {
        for (offsets_ms, expected_ms) in [
            (&[HOUR_MS, HOUR_MS, HOUR_MS][..], 0),
            (&[HOUR_MS, HOUR_MS, 0, 0, HOUR_MS, HOUR_MS], HOUR_MS),
            (&[-HOUR_MS, -HOUR_MS, 500, 500, 500, 500], 500),
            (&[HOUR_MS, HOUR_MS, 20, 20, 20, 20], 0),
        ] {
            let mut monitor = ClockMonitor::new(START, 2);
            report_offsets(&mut monitor, offsets_ms);
            monitor.check_reading(START);
            let time = monitor.get_cluster_clock().get_time(START.monotonic);
            assert_eq!(subtract_times(time, START.wall), expected_ms * 1000);
        }
    }

    #[test]
    fn r7_step_in_either_direction_ends_trust() {
        let step = Duration::from_millis(30);
        for wall in [START.wall + step, START.wall - step] {
            let mut monitor = ClockMonitor::new(START, 2);
            assert!(report_offsets(&mut monitor, &[0; 6]));
            monitor.check_reading(ClockReading { wall, ..START });
            assert!(!monitor.is_trusted());
        }
    }

    #[test]
    fn r7_two_distant_peers_confirm_a_clock_only_within_the_bound_of_precise_samples() {
        // A peer's time, counted from the probe, proves an offset between that minus the round trip and that.
        for (near_offsets_ms, round_trip_ms, peer_time_ms, expected) in [
            (&[0, 0][..], 440, 0, true),
            (&[0, 0], 440, 440, true),
            (&[0, 0], 440, 501, false),
            (&[0, 0], 800, 299, false),
            (&[0, 0], 800, 300, true),
            (&[0, 0], 800, 500, true),
            (&[0, 0], 800, 501, false),
            (&[0, 0], 1002, 501, false),
            (&[0], 440, 220, false),
            (&[0, 0, 200], 440, 220, false),
        ] {
            let mut monitor = ClockMonitor::new(START, 2);
            report_offsets(&mut monitor, near_offsets_ms);
            let now = START + Duration::from_millis(round_trip_ms);
            let peer_time = START.wall + Duration::from_millis(peer_time_ms);
            for peer in (1..5).map(ReplicaId) {
                monitor.handle_reply(now, peer, START.monotonic, peer_time);
            }
            assert_eq!(
                monitor.is_trusted(),
                expected,
                "{near_offsets_ms:?}, {round_trip_ms} ms, {peer_time_ms} ms"
            );
        }
    }

    #[test]
    fn r7_peer_at_any_distance_completes_three_that_prove_the_bound_unless_it_disagrees() {
        for (near_offsets_ms, round_trip_ms, peer_time_ms, expected) in [
            (&[0, 0, 0][..], 1100, 1100, true),
            (&[0, 0, 0], 1100, 1201, false),
            (&[0, 0, 0], 1100, -101, false),
            (&[0, 0], 1100, 550, false),
            (&[0, 0, 101], 1100, 550, false),
        ] {
            let mut monitor = ClockMonitor::new(START, 2);
            report_offsets(&mut monitor, near_offsets_ms);
            let now = START + Duration::from_millis(round_trip_ms);
            let peer_time = WallTime(START.wall.0.saturating_add_signed(peer_time_ms * 1000));
            for peer in (near_offsets_ms.len() as u8 + 1..5).map(ReplicaId) {
                monitor.handle_reply(now, peer, START.monotonic, peer_time);
            }
            assert_eq!(
                monitor.is_trusted(),
                expected,
                "{near_offsets_ms:?}, {peer_time_ms} ms"
            );
        }
    }

    #[test]
    fn r7_reply_that_spans_a_pause_confirms_nothing() {
        let mut monitor = ClockMonitor::new(START, 2);
        for peer in (1..7).map(ReplicaId) {
            monitor.handle_reply(
                START + Duration::from_secs(3),
                peer,
                START.monotonic,
                START.wall,
            );
        }
        assert!(!monitor.is_trusted());
    }
}
