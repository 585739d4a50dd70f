//! Separates a longer path, as after a change of route, from a queue.
//!
//! A queue fluctuates unless it is full, and then it drops frames. So a steady delay without loss belongs to
//! the path. So does the lowest of fluctuating delays in both directions, if the robots are too few to cause them or have
//! shed their proofs without effect.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::session::{QueueDelay, Shedding, SyncKind};

use super::{QUEUE_DELAY_MIN, find_range};

/// The samples of a path exceed the lowest by at most one part in this many.
const STEADY_DIVISOR: u32 = 16;
/// The same where a queue is improbable.
const JITTER_DIVISOR: u32 = 2;
/// Shedding all proofs drains a queue within this time, unless certificates must be deferred too.
const DRAIN_DURATION: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) struct PathDelay {
    delay: Duration,
    /// Newest first. A loss sets the newest to 0.
    samples: [QueueDelay; 5],
    /// The last sync at another level than [`Shedding::Proofs`].
    shedding_since: MonotonicTime,
}

impl PathDelay {
    pub(super) fn record_sample(&mut self, delay: Duration) {
        self.samples.rotate_right(1);
        self.samples[0] = QueueDelay::new(delay);
        self.delay = self.delay.min(delay);
    }

    /// Returns the part of the `delay` of a sync of `kind` that is a queue. The robot's channel
    /// `is_shared` if it has enough robots to fill it.
    pub(super) fn subtract_path_delay(
        &mut self,
        now: MonotonicTime,
        (kind, delay, uplink_delay): (SyncKind, Duration, Duration),
        shedding: Shedding,
        is_shared: bool,
    ) -> Duration {
        // No reply can have been on its way for this long.
        if matches!(kind, SyncKind::Retry { delay_ms } if Duration::from_millis(delay_ms.into()) > delay)
        {
            self.samples[0] = QueueDelay::default();
        }
        if shedding != Shedding::Proofs {
            self.shedding_since = now;
        }
        // A few robots can fill a narrow downlink, but a path delays both directions.
        let is_symmetric = 4 * uplink_delay >= delay;
        // Shedding steadies a queue, so it takes more samples then.
        let sample_count = match shedding {
            _ if is_symmetric && !is_shared => 2,
            Shedding::Nothing | Shedding::Precautions => 3,
            _ => self.samples.len(),
        };
        let has_drained = now >= self.shedding_since + DRAIN_DURATION;
        let divisor = match is_symmetric && (!is_shared || has_drained) {
            true => JITTER_DIVISOR,
            false => STEADY_DIVISOR,
        };
        let [lowest, highest] = find_range(&self.samples[..sample_count]);
        if lowest >= QUEUE_DELAY_MIN && highest <= lowest + lowest / divisor + QueueDelay::UNIT {
            self.delay = lowest;
        }
        delay.saturating_sub(self.delay)
    }
}
