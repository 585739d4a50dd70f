//! True time within a run.

use std::ops::{Add, Sub};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use qlease_core::WallTime;

/// The start of measurement in virtual time: 2027-01-15.
const VIRTUAL_START_UNIX_US: i64 = 1_800_000_000_000_000;

/// True time in microseconds since measurement began. It is negative during the warm-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RunTime(pub i64);

impl RunTime {
    /// The start of measurement.
    pub const ZERO: Self = Self(0);
    /// Earlier than every event.
    pub const MIN: Self = Self(i64::MIN / 4);
    /// Later than every event.
    pub const MAX: Self = Self(i64::MAX / 4);

    /// Converts a scenario time.
    pub fn from_seconds(seconds: f64) -> Self {
        Self((seconds * 1e6).round() as i64).clamp(Self::MIN, Self::MAX)
    }

    /// Converts to a scenario time.
    pub fn as_seconds(self) -> f64 {
        self.0 as f64 / 1e6
    }

    /// Returns the time since `earlier`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros((self.0 - earlier.0).max(0) as u64)
    }
}

impl Add<Duration> for RunTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration.as_micros() as i64)
    }
}

impl Sub<Duration> for RunTime {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration.as_micros() as i64)
    }
}

/// The host's clock, which a run takes as true time. It reads the wall clock once and then follows
/// the monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    /// `None` in virtual time, where the clock stays at `anchor_time`.
    anchor: Option<Instant>,
    anchor_time: RunTime,
    start_unix_us: i64,
}

impl RunClock {
    /// Creates a clock on which measurement begins at `start`.
    pub fn new(start: SystemTime) -> Self {
        let to_unix_us = |time: SystemTime| {
            time.duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_micros() as i64
        };
        let start_unix_us = to_unix_us(start);
        Self {
            anchor: Some(Instant::now()),
            anchor_time: RunTime(to_unix_us(SystemTime::now()) - start_unix_us),
            start_unix_us,
        }
    }

    /// Creates the clock of a run in virtual time, stopped at `now`.
    pub(crate) fn new_virtual(now: RunTime) -> Self {
        Self {
            anchor: None,
            anchor_time: now,
            start_unix_us: VIRTUAL_START_UNIX_US,
        }
    }

    /// Returns the current true time.
    pub fn now(&self) -> RunTime {
        self.anchor_time
            + self
                .anchor
                .map_or(Duration::ZERO, |anchor| anchor.elapsed())
    }

    /// Converts `time` to true wall time.
    pub fn to_wall_time(&self, time: RunTime) -> WallTime {
        WallTime::from_micros((self.start_unix_us + time.0).max(0) as u64)
    }

    /// Converts a true wall time to the time within the run.
    pub fn to_run_time(&self, time: WallTime) -> RunTime {
        let unix_us = i64::try_from(time.as_micros()).unwrap_or(i64::MAX);
        RunTime(unix_us - self.start_unix_us).min(RunTime::MAX)
    }

    /// Waits until true time reaches `time`.
    pub async fn sleep_until(&self, time: RunTime) {
        // Even a sleep of zero waits for the timer's next millisecond.
        let remaining = time.duration_since(self.now());
        if !remaining.is_zero() {
            tokio::time::sleep(remaining).await;
        }
    }
}
