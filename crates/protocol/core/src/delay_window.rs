//! A window for bulk data that fills a link and keeps its queue short (`journal/slow-links.md`).

use core::time::Duration;

use crate::MonotonicTime;

/// The queueing delay that bulk data adds to other traffic in a steady transfer.
pub const QUEUE_DELAY_TARGET: Duration = Duration::from_millis(25);

/// The initial and smallest window in bytes. It takes the target delay at 5 Mbit/s.
pub const WINDOW_SIZE_MIN: usize = 16 << 10;

/// The window at most doubles in a round trip.
const GAIN_MAX: f64 = 2.0;

/// The number of bytes that may be in flight.
#[derive(Clone, Copy, Debug)]
pub struct DelayWindow {
    size: usize,
    /// Until this time, a sample can only increase `size`.
    valid_until: MonotonicTime,
    /// Until this time, the window does not double. An idle moment soon after a queue is a gap
    /// between two responses, and not spare capacity.
    saturated_until: MonotonicTime,
    last_round_trip: Duration,
    /// Whether the last sample showed no queue.
    is_growing: bool,
}

impl Default for DelayWindow {
    fn default() -> Self {
        Self {
            size: WINDOW_SIZE_MIN,
            valid_until: MonotonicTime::ZERO,
            saturated_until: MonotonicTime::ZERO,
            last_round_trip: Duration::ZERO,
            is_growing: true,
        }
    }
}

impl DelayWindow {
    /// Returns the size in bytes.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Records a `round_trip` with `flight_size` bytes in flight, on a path that takes
    /// `base_round_trip` when it is idle.
    pub fn record_sample(
        &mut self,
        now: MonotonicTime,
        flight_size: usize,
        round_trip: Duration,
        base_round_trip: Duration,
    ) {
        let target_round_trip = base_round_trip + QUEUE_DELAY_TARGET;
        self.last_round_trip = round_trip;
        self.is_growing = round_trip < base_round_trip + QUEUE_DELAY_TARGET / 2;
        if !self.is_growing {
            self.saturated_until = now + 3 * base_round_trip;
        }
        let gain = if self.is_growing && now >= self.saturated_until {
            GAIN_MAX
        } else {
            // With a queue, the link's rate is `flight_size / round_trip` (Little's law).
            target_round_trip.div_duration_f64(round_trip).min(GAIN_MAX)
        };
        let size = (flight_size as f64 * gain) as usize;
        // The end of a burst is late even on a link that is idle for most of the round trip.
        if size >= self.size || (!self.is_growing && now >= self.valid_until) {
            self.size = size.max(WINDOW_SIZE_MIN);
            self.valid_until = now + base_round_trip;
        }
    }

    /// Estimates the time for `byte_count` bytes. It is optimistic until a sample shows a queue.
    pub fn estimate_duration(&self, byte_count: usize) -> Duration {
        let window_count = byte_count.div_ceil(self.size) as u32;
        let round_count = if self.is_growing {
            (window_count + 1).ilog2() + 1
        } else {
            window_count
        };
        self.last_round_trip.saturating_mul(round_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_converges_to_the_target_after_each_change_of_rate() {
        for base_round_trip in [1, 70, 300].map(Duration::from_millis) {
            let (mut window, mut now) = (DelayWindow::default(), MonotonicTime::ZERO);
            for bytes_per_second in [2.5e6, 125e6, 1e6] {
                let mut round_trip = base_round_trip;
                for _ in 0..16 {
                    let transmission =
                        Duration::from_secs_f64(window.get_size() as f64 / bytes_per_second);
                    round_trip = base_round_trip.max(transmission);
                    now += round_trip;
                    window.record_sample(now, window.get_size(), round_trip, base_round_trip);
                }
                let error = (round_trip - base_round_trip).abs_diff(QUEUE_DELAY_TARGET);
                assert!(
                    error < Duration::from_millis(1),
                    "{round_trip:?} at {bytes_per_second} B/s"
                );
            }
        }
    }
}
