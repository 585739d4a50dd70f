//! What a replica has measured about the path from one peer. A peer influences only its own.

use std::time::Duration;

use qlease_core::delay_window::DelayWindow;
use qlease_core::{Backoff, MonotonicTime};

/// The timeout for a response to begin after consecutive failures, in addition to two round trips.
const RESPONSE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(2));

/// A peer cannot extend its timeouts by delaying its replies beyond this.
const BASE_ROUND_TRIP_MAX: Duration = Duration::from_millis(500);

/// The base round trip is the shortest of two such periods, or about 20 clock probes.
const BASE_PERIOD: Duration = Duration::from_millis(2500);

/// The window and the failures are forgotten after this long without a transfer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Path {
    pub(super) window: DelayWindow,
    pub(super) failure_count: u32,
    used_at: MonotonicTime,
    /// The shortest round trips of the current period and the previous one.
    round_trips: [Option<Duration>; 2],
    period_started_at: MonotonicTime,
}

impl Path {
    /// Records a clock probe. While `is_loaded`, samples include a queue that this replica causes,
    /// so they can only lower the base round trip.
    pub(super) fn record_round_trip(
        &mut self,
        now: MonotonicTime,
        sample: Duration,
        is_loaded: bool,
    ) {
        if !is_loaded && now >= self.period_started_at + BASE_PERIOD {
            (self.round_trips, self.period_started_at) = ([None, self.round_trips[0]], now);
        }
        let shortest = self.round_trips[0].get_or_insert(BASE_ROUND_TRIP_MAX);
        *shortest = sample.min(*shortest);
    }

    pub(super) fn record_request(&mut self, now: MonotonicTime) {
        if now >= std::mem::replace(&mut self.used_at, now) + IDLE_TIMEOUT {
            (self.window, self.failure_count) = Default::default();
        }
    }

    /// Records a segment whose credit left at `granted_at`, with `flight_size` bytes outstanding.
    pub(super) fn record_segment(
        &mut self,
        now: MonotonicTime,
        granted_at: MonotonicTime,
        flight_size: usize,
    ) {
        let round_trip = now.saturating_duration_since(granted_at);
        self.record_round_trip(now, round_trip, true);
        self.window
            .record_sample(now, flight_size, round_trip, self.get_base_round_trip());
        (self.used_at, self.failure_count) = (now, 0);
    }

    pub(super) fn compute_response_timeout(&self) -> Duration {
        RESPONSE_BACKOFF.compute_delay(self.failure_count) + 2 * self.get_base_round_trip()
    }

    fn get_base_round_trip(&self) -> Duration {
        self.round_trips
            .into_iter()
            .flatten()
            .min()
            .unwrap_or_default()
    }
}
