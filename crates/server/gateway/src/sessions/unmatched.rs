//! The detections of one robot that match no other, for the operators' floor plan.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::floor_plan::{PositionMm, UNMATCHED_COUNT_MAX};
use smallvec::SmallVec;

/// A robot repeats its unmatched detections in each scheduled sync, so this allows for a lost one.
const UNMATCHED_AGE_MAX: Duration = Duration::from_millis(2200);

/// The unmatched detections of the latest sync that had any.
#[derive(Debug, Default)]
pub(super) struct UnmatchedDetections {
    arrival_time: MonotonicTime,
    positions_mm: SmallVec<[PositionMm; 2]>,
}

impl UnmatchedDetections {
    pub(super) fn record_position(&mut self, now: MonotonicTime, position_mm: PositionMm) {
        if std::mem::replace(&mut self.arrival_time, now) != now {
            self.positions_mm.clear();
        }
        if self.positions_mm.len() < UNMATCHED_COUNT_MAX {
            self.positions_mm.push(position_mm);
        }
    }

    pub(super) fn list_positions(&self, now: MonotonicTime) -> Vec<PositionMm> {
        match now < self.arrival_time + UNMATCHED_AGE_MAX {
            true => self.positions_mm.to_vec(),
            false => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unmatched_detections_are_bounded_replaced_and_expire() {
        let (mut detections, now) = (UnmatchedDetections::default(), MonotonicTime(10_000_000));
        for x in 0..100 {
            detections.record_position(now, [x, 0]);
        }
        assert_eq!(detections.list_positions(now).len(), UNMATCHED_COUNT_MAX);
        let now = now + Duration::from_millis(500);
        detections.record_position(now, [7, 8]);
        assert_eq!(detections.list_positions(now), [[7, 8]]);
        let expiry = now + UNMATCHED_AGE_MAX;
        assert!(detections.list_positions(expiry).is_empty());
    }
}
