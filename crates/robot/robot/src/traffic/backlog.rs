//! Spreads a site's demand after an outage or a stall, at the speed of its channel.
//!
//! Every robot then needs a certificate and all its proofs at once, and no gateway has measured a queue
//! yet. But the first deliveries are a burst of small frames, so the delay of a robot's own shows both
//! its position in that burst and the channel's speed. The robot waits for a multiple of that delay.

use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::session::SYNC_PERIOD_MAX;
use qlease_core::timing::RENEWAL_BUDGET;

use crate::policy::{BACKLOG_DELAY_FACTOR, BACKLOG_END_FACTOR, IDLE_ROUND_TRIP_MAX};

#[derive(Debug, Default)]
pub(crate) struct Backlog {
    queue_delay: Duration,
    download_time: MonotonicTime,
    end_time: MonotonicTime,
}

impl Backlog {
    /// Records the `queue_delay` of a first delivery. The earliest download applies, so a faulty gateway
    /// cannot postpone the one that another has announced.
    pub(super) fn record_delay(&mut self, now: MonotonicTime, queue_delay: Duration) {
        let excess = queue_delay.saturating_sub(IDLE_ROUND_TRIP_MAX / 2);
        let delay = (excess * BACKLOG_DELAY_FACTOR).min(SYNC_PERIOD_MAX);
        if now >= self.end_time || now + delay < self.download_time {
            *self = Self {
                queue_delay: queue_delay.min(RENEWAL_BUDGET),
                download_time: now + delay,
                end_time: now + delay * BACKLOG_END_FACTOR,
            };
        }
    }

    /// Returns the earliest time of a download.
    pub(crate) fn get_download_time(&self) -> MonotonicTime {
        self.download_time
    }

    /// Returns the earliest time of an extra sync.
    pub(crate) fn get_end_time(&self) -> MonotonicTime {
        self.end_time
    }

    /// Returns the least queueing delay that timeouts assume at `now`.
    pub(super) fn get_queue_delay(&self, now: MonotonicTime) -> Duration {
        self.queue_delay * u32::from(now < self.end_time)
    }
}
