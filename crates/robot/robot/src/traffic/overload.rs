//! Detects a radio whose queue stays full, on which key proofs must yield to renewals.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::policy::{OVERLOAD_DETECTION_DELAY, OVERLOAD_END_ROUND_TRIP, OVERLOAD_START_ROUND_TRIP};

/// Follows the round-trip samples of all gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OverloadState {
    Absent,
    /// Every sample from `since` on has exceeded [`OVERLOAD_START_ROUND_TRIP`].
    Suspected {
        since: MonotonicTime,
    },
    Confirmed,
}

impl OverloadState {
    pub(super) fn record_round_trip(&mut self, now: MonotonicTime, sample: Duration) {
        *self = match *self {
            Self::Confirmed if sample > OVERLOAD_END_ROUND_TRIP => Self::Confirmed,
            _ if sample <= OVERLOAD_START_ROUND_TRIP => Self::Absent,
            // The replies that one pause has held up all belong to requests from before `since`.
            Self::Suspected { since } if since + OVERLOAD_DETECTION_DELAY + sample <= now => {
                Self::Confirmed
            }
            Self::Absent => Self::Suspected { since: now },
            unchanged => unchanged,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::TrafficControl;

    /// Records `samples` of arrival time in ms, gateway index and round trip in ms.
    fn create_traffic_control(samples: &[(u64, usize, u64)]) -> TrafficControl {
        let mut traffic = TrafficControl::new(2);
        traffic.set_open_gateways([0, 1].into());
        for &(now_ms, gateway, sample_ms) in samples {
            let now = MonotonicTime::from_millis(now_ms);
            traffic.record_round_trip(now, gateway, Duration::from_millis(sample_ms));
        }
        traffic
    }

    const FULL_QUEUE_SAMPLES: [(u64, usize, u64); 2] = [(0, 0, 500), (2500, 1, 500)];

    #[test]
    fn overload_spaces_batches_and_defers_them_during_a_renewal() {
        let mut traffic = create_traffic_control(&FULL_QUEUE_SAMPLES);
        traffic.record_batch(MonotonicTime::from_millis(2500));
        assert_eq!(
            [false, true].map(|is_renewing| traffic.compute_earliest_batch_time(is_renewing)),
            [MonotonicTime::from_millis(4000), MonotonicTime::MAX]
        );
    }

    #[test]
    fn one_fast_sample_of_any_gateway_ends_an_overload() {
        for (gateway, sample_ms, expected) in [(0, 101, true), (0, 100, false), (1, 100, false)] {
            let samples = [&FULL_QUEUE_SAMPLES[..], &[(2600, gateway, sample_ms)]].concat();
            assert_eq!(create_traffic_control(&samples).is_overloaded(), expected);
        }
    }

    #[test]
    fn one_slow_gateway_is_no_overload() {
        let samples = [(0, 1, 500), (10, 1, 10), (20, 0, 500), (5000, 0, 500)];
        assert!(!create_traffic_control(&samples).is_overloaded());
    }

    #[test]
    fn one_pause_is_no_overload() {
        let samples = [(3000, 0, 3000), (3001, 1, 2900), (5500, 0, 1000)];
        assert!(!create_traffic_control(&samples).is_overloaded());
    }
}
