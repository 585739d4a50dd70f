//! Bounds the time at which a vehicle created a message, without trust in the offset of its clock.
//!
//! One-way messages cannot tell a constant delay from a clock that is behind. So the proxy sends a
//! request with a random ID. A message that holds this ID was created after the request left, which
//! bounds the offset: no later timestamp can denote an earlier time than that bound gives. The arrival
//! is the other end of the interval. A queue anywhere on the path only widens it.

use std::time::Duration;

use qlease_core::pose::POSE_AGE_MAX;
use qlease_core::{Backoff, MonotonicTime};

/// The vehicle's clock gains at most one part in this many on the proxy's: 200 ppm.
const DRIFT_DIVISOR: i64 = 5000;
/// A wider interval for [`WIDE_DURATION_MAX`] causes a request. Drift adds 12 ms a minute.
const MOVING_WIDTH_MAX: Duration = Duration::from_millis(40);
/// The time of a standing vehicle's position matters less, and no order clears its list of actions.
const STANDING_WIDTH_MAX: Duration = Duration::from_millis(100);
const WIDE_DURATION_MAX: Duration = Duration::from_secs(1);
/// A clock that exceeds the drift bound hides a delay that grows as fast, so an older bound is renewed.
/// Ordinary drift takes this long to reach [`STANDING_WIDTH_MAX`].
const ANCHOR_AGE_MAX: Duration = Duration::from_secs(500);
/// A vehicle lists each request in its state until the fleet manager clears it, so they become rare.
const REQUEST_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(128));
/// A narrow interval this long after a request resets the backoff.
const STABLE_DURATION: Duration = Duration::from_secs(30);
/// Two timestamps that are this much further apart than usual may have a forward step between them.
const GAP_EXCESS_MAX_US: i64 = 300_000;
/// The usual gap between timestamps shrinks by one part in this many with each shorter one.
const GAP_DECAY_DIVISOR: i64 = 16;

/// A reading of a vehicle's clock, which was from `micros` to `micros + resolution_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    /// Since the Unix epoch.
    pub micros: i64,
    /// The value of its last digit.
    pub resolution_us: i64,
}

impl Timestamp {
    /// Parses RFC 3339. A time without an offset counts as UTC.
    pub fn parse(text: &str) -> Option<Self> {
        let timestamp: jiff::Timestamp =
            (text.parse().ok()).or_else(|| format!("{text}Z").parse().ok())?;
        let fraction = text.split_once(['.', ',']).unwrap_or_default().1;
        let digit_count = fraction.bytes().take_while(u8::is_ascii_digit).count();
        Some(Self {
            micros: timestamp.as_microsecond(),
            resolution_us: 10_i64.pow(6 - digit_count.min(6) as u32),
        })
    }
}

/// When a message was created, on the proxy's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SampleInterval {
    /// It was not created before this time.
    pub earliest_time: MonotonicTime,
    /// Its arrival.
    pub latest_time: MonotonicTime,
}

impl SampleInterval {
    /// Creates the interval from `earliest_us` to `now`, unless that start is in the future.
    pub(crate) fn new(earliest_us: i64, now: MonotonicTime) -> Option<Self> {
        let earliest_time = MonotonicTime::from_micros(earliest_us.max(0).cast_unsigned());
        (earliest_time <= now).then_some(Self {
            earliest_time,
            latest_time: now,
        })
    }

    /// Returns the bound on the message's delay.
    pub fn get_width(self) -> Duration {
        self.latest_time
            .saturating_duration_since(self.earliest_time)
    }
}

/// What round trips have shown of one vehicle's clock.
#[derive(Clone, Debug, Default)]
pub struct VehicleClock {
    /// When an answered request left, and the most that the vehicle's clock read at that time.
    anchor: Option<(MonotonicTime, i64)>,
    requested_at: Option<MonotonicTime>,
    request_count: u32,
    has_ignored_answer: bool,
    /// The last arrival with an interval that needs no request.
    narrow_at: Option<MonotonicTime>,
    /// The timestamp of the last position.
    last_reading_us: Option<i64>,
    /// A decaying maximum of the gaps between such timestamps.
    usual_gap_us: i64,
}

impl VehicleClock {
    /// Returns whether to send a request at `now`. It replaces any earlier one.
    pub fn poll_request(&mut self, now: MonotonicTime) -> bool {
        let delay = REQUEST_BACKOFF.compute_delay(self.request_count.saturating_sub(1));
        let is_wide = (self.narrow_at).is_none_or(|time| time + WIDE_DURATION_MAX <= now);
        let is_old = (self.anchor).is_some_and(|(time, _)| time + ANCHOR_AGE_MAX <= now);
        let is_due =
            (is_wide || is_old) && self.requested_at.is_none_or(|time| time + delay <= now);
        if is_due {
            self.requested_at = Some(now);
            self.request_count = self.request_count.saturating_add(1);
        }
        is_due
    }

    /// Handles the `timestamp` of a message that holds the ID of the last request.
    pub fn handle_answer(&mut self, timestamp: Timestamp) {
        let Some(requested_at) = self.requested_at else {
            return;
        };
        let reading_us = timestamp.micros + timestamp.resolution_us;
        let is_looser =
            self.compute_earliest_us(reading_us) > Some(requested_at.as_micros().cast_signed());
        // One looser bound is probably a slow request. A second may show a forward step of the clock.
        self.has_ignored_answer = is_looser && !self.has_ignored_answer;
        if !self.has_ignored_answer {
            self.anchor = Some((requested_at, reading_us));
        }
    }

    /// Dates a message with `timestamp` that arrived at `now`.
    pub fn date_message(
        &mut self,
        now: MonotonicTime,
        timestamp: Timestamp,
        is_moving: bool,
    ) -> Option<SampleInterval> {
        self.record_reading(timestamp.micros);
        let earliest_us = self.compute_earliest_us(timestamp.micros)?;
        let Some(interval) = SampleInterval::new(earliest_us, now) else {
            // The clock has stepped forward, or exceeds the drift bound.
            (self.anchor, self.narrow_at) = (None, None);
            return None;
        };
        let width_max = match is_moving {
            true => MOVING_WIDTH_MAX,
            false => STANDING_WIDTH_MAX,
        };
        if interval.get_width() <= width_max {
            self.narrow_at = Some(now);
            if (self.requested_at).is_some_and(|time| time + STABLE_DURATION <= now) {
                self.request_count = 0;
            }
        }
        Some(interval)
    }

    /// Discards the bound, because the vehicle may have restarted. The next request is due soon.
    pub fn discard_bound(&mut self) {
        if self.anchor.take().is_some() {
            self.request_count = 0;
        }
        self.narrow_at = None;
    }

    /// Discards the bound after a possible forward step, which would hide a delay that begins with it.
    fn record_reading(&mut self, reading_us: i64) {
        let last_us = self.last_reading_us.replace(reading_us);
        let gap_us = reading_us - last_us.unwrap_or(reading_us);
        if gap_us > self.usual_gap_us + GAP_EXCESS_MAX_US {
            self.discard_bound();
        }
        let decayed_us = self.usual_gap_us - self.usual_gap_us / GAP_DECAY_DIVISOR;
        self.usual_gap_us = decayed_us.max(gap_us.min(POSE_AGE_MAX.as_micros() as i64));
    }

    /// Returns the earliest time at which the vehicle's clock can have read `reading_us`.
    fn compute_earliest_us(&self, reading_us: i64) -> Option<i64> {
        let (anchor_time, anchor_reading_us) = self.anchor?;
        let elapsed_us = reading_us - anchor_reading_us;
        Some(anchor_time.as_micros().cast_signed() + elapsed_us - elapsed_us.abs() / DRIFT_DIVISOR)
    }
}
