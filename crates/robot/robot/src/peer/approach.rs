//! How long the application announces robots before they are near.

use core::time::Duration;

use crate::policy::APPROACH_MARGIN;

const SAMPLE_COUNT: usize = 8;

/// The latest times from the announcement of a robot to its being near.
#[derive(Default)]
pub(super) struct ApproachTimes {
    samples_ms: [Option<u16>; SAMPLE_COUNT],
}

impl ApproachTimes {
    pub(super) fn record_approach(&mut self, duration: Duration) {
        self.samples_ms.rotate_right(1);
        self.samples_ms[0] = Some(duration.as_millis().try_into().unwrap_or(u16::MAX));
    }

    /// Computes how long an approaching robot's first proof is left to the scheduled syncs, which carry
    /// it without another frame. A request must still have `outage_margin` before the robot is near.
    pub(super) fn compute_wait(&self, outage_margin: Duration) -> Duration {
        let shortest_ms = self.samples_ms.iter().flatten().min();
        Duration::from_millis(shortest_ms.copied().unwrap_or(0).into())
            .saturating_sub(APPROACH_MARGIN + outage_margin)
    }
}
