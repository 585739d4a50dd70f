//! Relates the monotonic clocks of different boots.

use std::fs;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_clock::read_clocks;
use qlease_core::{ClockReading, Digest, MonotonicTime, WallTime};

/// The wall clock is used if it is this close to the issue time of a new certificate.
const CLOCK_ERROR_MAX: Duration = Duration::from_millis(500);
/// Otherwise the least delayed of at least this many certificates gives the time.
const CERTIFICATE_COUNT_MIN: u32 = 20;
/// Exceeds the drift of the monotonic clock between two certificates.
const CLOCK_DRIFT_MAX: Duration = Duration::from_micros(100);

/// The origin of a monotonic clock.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Boot {
    /// Equal IDs mean one clock, whose times no step of a wall clock changes.
    pub(super) id: Option<Digest>,
    /// Relates the times of different boots.
    pub(super) time: WallTime,
}

impl Boot {
    /// Reads the kernel's ID of this boot, with the offsets of the time namespace.
    pub(super) fn read_id() -> Option<Digest> {
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        let offsets = fs::read("/proc/self/timens_offsets").ok();
        Some(Digest::compute("qlease/boot", &(boot_id, offsets)))
    }

    pub(super) fn is_same_boot(self, other: Self) -> bool {
        self.id.is_some() && self.id == other.id
    }

    /// Converts `time_us` from the clock of `origin` to that of this boot.
    pub(super) fn convert_time(self, origin: Self, time_us: i64) -> i64 {
        match self.is_same_boot(origin) {
            true => time_us,
            false => time_us.saturating_add(origin.time.0.wrapping_sub(self.time.0) as i64),
        }
    }
}

/// Estimates the origin of the monotonic clock on the replicas' clocks, which relates the stored
/// times of different boots. A wrong wall clock would shift the coverage, so certificates check it.
#[derive(Debug, Default)]
pub(super) struct BootTimeEstimator {
    boot_time: WallTime,
    last_refresh_time: MonotonicTime,
    certificate_count: u32,
}

impl BootTimeEstimator {
    pub(super) fn get_boot_time(&self) -> Option<WallTime> {
        (self.certificate_count >= CERTIFICATE_COUNT_MIN).then_some(self.boot_time)
    }

    /// `refresh` has the issue time and the arrival of the newest certificate.
    pub(super) fn sample_clocks(&mut self, refresh: ClockReading) {
        if std::mem::replace(&mut self.last_refresh_time, refresh.monotonic) != refresh.monotonic {
            let [certified, local] = [refresh, read_clocks()]
                .map(|time| time.wall - Duration::from_micros(time.monotonic.as_micros()));
            self.add_sample(certified, local);
        }
    }

    fn add_sample(&mut self, certified: WallTime, local: WallTime) {
        if (certified - CLOCK_ERROR_MAX..=certified + CLOCK_ERROR_MAX).contains(&local) {
            (self.boot_time, self.certificate_count) = (local, CERTIFICATE_COUNT_MIN);
        } else {
            // A delay in transit only lowers `certified`.
            self.boot_time = certified.max(self.boot_time - CLOCK_DRIFT_MAX);
            self.certificate_count = self.certificate_count.saturating_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOOT_TIME: WallTime = WallTime::from_millis(1_800_000_000_000);

    #[test]
    fn boot_time_ignores_a_wrong_wall_clock_and_delayed_certificates() {
        let hour = Duration::from_hours(1);
        for local in [BOOT_TIME - hour, BOOT_TIME, BOOT_TIME + hour] {
            let mut estimator = BootTimeEstimator::default();
            let delayed = BOOT_TIME - Duration::from_secs(40);
            estimator.add_sample(delayed, local);
            assert_eq!(estimator.get_boot_time(), None);
            estimator.add_sample(BOOT_TIME, local);
            (0..CERTIFICATE_COUNT_MIN).for_each(|_| estimator.add_sample(delayed, local));
            let expected = BOOT_TIME - Duration::from_millis(10)..=BOOT_TIME;
            assert!(expected.contains(&estimator.get_boot_time().unwrap()));
        }
    }
}
