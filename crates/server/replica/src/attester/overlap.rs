//! Decides how long the chains of replaced headers continue (R1), and when a receipt delay starts (R2).
//!
//! With two faulty replicas, a lease needs all five correct ones on one header, and they store a block
//! at different times. So the old chains continue until every peer has the block, or until a bound
//! that faulty peers cannot raise. See `journal/header-changes.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};

/// The longest overlap. It covers one retransmission between continents.
const OVERLAP_MAX: Duration = Duration::from_millis(500);

/// The bound as a multiple of the measured spread, which omits the f slowest peers.
const SPREAD_FACTOR: u32 = 4;

/// What each decision adds to the bound, because a slow replica takes longer for a larger block.
const OVERLAP_PER_DECISION: Duration = Duration::from_millis(2);

/// The spacing of overlap values is this duration less the round trip. Each value restarts
/// the receipt delay, and between near replicas most overlaps end before the first.
const VALUE_SPACING_MAX: Duration = Duration::from_millis(125);

/// A peer is not awaited after this long without a heartbeat.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Overlaps {
    fault_count: usize,
    /// In ascending order of height.
    pending: VecDeque<Overlap>,
    peers: BTreeMap<ReplicaId, PeerProgress>,
    /// A decaying maximum of the time from storing a block until all but f peers report it.
    spread: Duration,
    /// The longest round trip to all but f peers. It is the least estimate of the spread.
    round_trip: Duration,
}

/// A block whose headers the attester has started to sign.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StoredBlock {
    pub(super) height: Height,
    pub(super) decision_count: usize,
    pub(super) stored_at: MonotonicTime,
}

#[derive(Debug)]
struct Overlap {
    block: StoredBlock,
    /// How long this replica took to sign the block's headers. A peer needs as long after its report.
    signing_duration: Duration,
    deadline: MonotonicTime,
    delay_start: DelayStart,
}

/// R2: a receipt delay starts at a later clock reading than every attestation of an older header.
#[derive(Clone, Copy, Debug)]
enum DelayStart {
    After(MonotonicTime),
    At(MonotonicTime),
}

#[derive(Debug, Default)]
struct PeerProgress {
    height: Height,
    changed_at: MonotonicTime,
    heard_at: MonotonicTime,
}

impl Overlaps {
    pub(super) fn new(fault_count: usize) -> Self {
        Self {
            fault_count,
            ..Self::default()
        }
    }

    pub(super) fn set_round_trips(&mut self, round_trips: impl Iterator<Item = Duration>) {
        let mut round_trips = Vec::from_iter(round_trips);
        round_trips.sort_unstable();
        let round_trip = round_trips.into_iter().nth_back(self.fault_count);
        self.round_trip = round_trip.unwrap_or(self.round_trip);
    }

    pub(super) fn set_peer_height(&mut self, now: MonotonicTime, peer: ReplicaId, height: Height) {
        self.measure_spread(now);
        let progress = self.peers.entry(peer).or_default();
        progress.heard_at = now;
        if std::mem::replace(&mut progress.height, height) != height {
            progress.changed_at = now;
        }
    }

    /// Starts the overlap of `block`, whose last header was signed at `now` or earlier.
    pub(super) fn start_overlap(&mut self, now: MonotonicTime, block: StoredBlock) {
        let bound = self.spread.max(self.round_trip) * SPREAD_FACTOR
            + OVERLAP_PER_DECISION * block.decision_count as u32;
        self.spread -= self.spread / 8;
        self.pending.push_back(Overlap {
            block,
            signing_duration: now.saturating_duration_since(block.stored_at),
            deadline: (now + bound).min(block.stored_at + OVERLAP_MAX),
            delay_start: DelayStart::After(now),
        });
    }

    /// Returns the time after a chain's last value within which an overlap releases no other.
    pub(super) fn get_value_spacing(&self) -> Duration {
        VALUE_SPACING_MAX.saturating_sub(self.round_trip)
    }

    /// Records that a chain whose header was replaced at `height` has released a value.
    pub(super) fn record_value(&mut self, now: MonotonicTime, height: Height) {
        for overlap in &mut self.pending {
            if overlap.block.height >= height {
                overlap.delay_start = DelayStart::After(now);
            }
        }
    }

    pub(super) fn cancel_overlaps(&mut self) {
        self.pending.clear();
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let reading_times = self
            .pending
            .iter()
            .filter_map(|overlap| match overlap.delay_start {
                DelayStart::After(time) => Some(time + Duration::from_micros(1)),
                DelayStart::At(_) => None,
            });
        reading_times.min().or_else(|| self.compute_end_time())
    }

    /// Returns the next height whose overlap has ended, with the start of its receipt delay.
    pub(super) fn pop_ended_overlap(
        &mut self,
        now: MonotonicTime,
    ) -> Option<(Height, MonotonicTime)> {
        for overlap in &mut self.pending {
            if matches!(overlap.delay_start, DelayStart::After(time) if time < now) {
                overlap.delay_start = DelayStart::At(now);
            }
        }
        self.compute_end_time().filter(|time| *time <= now)?;
        let DelayStart::At(delay_start) = self.pending.front()?.delay_start else {
            return None;
        };
        self.measure_spread(now);
        Some((self.pending.pop_front()?.block.height, delay_start))
    }

    /// Returns when the oldest overlap ends unless a heartbeat arrives.
    fn compute_end_time(&self) -> Option<MonotonicTime> {
        let overlap = self.pending.front()?;
        let peer_times = self.peers.values().map(|peer| {
            if peer.height >= overlap.block.height {
                peer.changed_at + overlap.signing_duration
            } else {
                peer.heard_at + PEER_TIMEOUT
            }
        });
        Some(peer_times.max().unwrap_or_default().min(overlap.deadline))
    }

    /// More than f peers that lack a block include a correct one.
    fn measure_spread(&mut self, now: MonotonicTime) {
        let Some(Overlap { block, .. }) = self.pending.front() else {
            return;
        };
        let late_peers = self
            .peers
            .values()
            .filter(|peer| peer.height < block.height);
        if late_peers.count() > self.fault_count {
            let elapsed = now.saturating_duration_since(block.stored_at);
            self.spread = self.spread.max(elapsed).min(OVERLAP_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration in ms of the overlap at `height` if the peers report after `delays_ms`.
    fn run_overlap(overlaps: &mut Overlaps, height: u64, delays_ms: [u64; 6]) -> u64 {
        let get_time = |elapsed_ms| MonotonicTime::from_millis(1000 * height + elapsed_ms);
        let block = StoredBlock {
            height: Height(height),
            decision_count: 0,
            stored_at: get_time(0),
        };
        overlaps.start_overlap(block.stored_at, block);
        let has_ended = |&elapsed_ms: &u64| {
            for (peer, delay_ms) in (0..).map(ReplicaId).zip(delays_ms) {
                let height = Height(height - u64::from(elapsed_ms < delay_ms));
                overlaps.set_peer_height(get_time(elapsed_ms), peer, height);
            }
            overlaps.pop_ended_overlap(get_time(elapsed_ms)).is_some()
        };
        (0..1000).find(has_ended).unwrap()
    }

    #[test]
    fn bound_follows_the_spread_and_two_peers_cannot_raise_it() {
        for (delays_ms, expected_ms) in [
            ([5, 5, 5, 5, 5, 30], [30, 30, 30]),
            ([5, 5, 5, 5, 900, 900], [40, 40, 40]),
            ([5, 5, 5, 70, 900, 900], [40, 160, 280]),
            ([5, 5, 5, 900, 900, 900], [40, 160, 500]),
        ] {
            let mut overlaps = Overlaps::new(2);
            overlaps.set_round_trips(
                [10, 10, 10, 10, 400, 400]
                    .map(Duration::from_millis)
                    .into_iter(),
            );
            let durations_ms =
                [1, 2, 3].map(|height| run_overlap(&mut overlaps, height, delays_ms));
            assert_eq!(durations_ms, expected_ms);
        }
    }

    #[test]
    fn r2_delay_starts_at_a_later_reading_than_the_last_value_of_any_older_header() {
        let mut overlaps = Overlaps::new(2);
        for height in [1, 2].map(Height) {
            let block = StoredBlock {
                height,
                ..StoredBlock::default()
            };
            overlaps.start_overlap(MonotonicTime(1), block);
        }
        overlaps.record_value(MonotonicTime(5), Height(1));
        assert_eq!(overlaps.pop_ended_overlap(MonotonicTime(5)), None);
        assert_eq!(overlaps.poll_timeout(), Some(MonotonicTime(6)));
        for height in [1, 2].map(Height) {
            let now = MonotonicTime(9);
            assert_eq!(overlaps.pop_ended_overlap(now), Some((height, now)));
        }
    }
}
