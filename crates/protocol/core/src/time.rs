//! Instants on the two clocks, in microseconds. Arithmetic saturates, because peers choose values.

use core::ops::{Add, AddAssign, Sub};
use core::time::Duration;

macro_rules! define_instant {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            /// The clock's origin.
            pub const ZERO: Self = Self(0);
            /// Later than every other instant.
            pub const MAX: Self = Self(u64::MAX);

            /// Creates the instant `micros` microseconds after the origin.
            pub const fn from_micros(micros: u64) -> Self {
                Self(micros)
            }

            /// Creates the instant `millis` milliseconds after the origin.
            pub const fn from_millis(millis: u64) -> Self {
                Self(millis.saturating_mul(1000))
            }

            /// Returns the microseconds since the origin.
            pub const fn as_micros(self) -> u64 {
                self.0
            }

            /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
            #[inline]
            pub const fn saturating_duration_since(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }

        impl Add<Duration> for $name {
            type Output = Self;

            #[inline]
            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(convert_to_micros(duration)))
            }
        }

        impl AddAssign<Duration> for $name {
            fn add_assign(&mut self, duration: Duration) {
                *self = *self + duration;
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;

            #[inline]
            fn sub(self, duration: Duration) -> Self {
                Self(self.0.saturating_sub(convert_to_micros(duration)))
            }
        }
    };
}

define_instant! {
    /// Microseconds since the Unix epoch on a wall clock, which can be wrong and can step.
    WallTime
}
define_instant! {
    /// Microseconds on `CLOCK_BOOTTIME`, which never steps and keeps running during suspend.
    MonotonicTime
}

/// One reading of both clocks. R4: the caller reads `monotonic` first, so that a pause between the
/// two reads can only shorten a deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockReading {
    /// `CLOCK_BOOTTIME`.
    pub monotonic: MonotonicTime,
    /// `CLOCK_REALTIME`.
    pub wall: WallTime,
}

impl Add<Duration> for ClockReading {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self {
            monotonic: self.monotonic + duration,
            wall: self.wall + duration,
        }
    }
}

#[inline]
fn convert_to_micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}
