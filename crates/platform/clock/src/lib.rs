//! The Linux clocks. Runtimes read them here and pass the readings to the sans-IO cores.

use qlease_core::{ClockReading, MonotonicTime, WallTime};
use rustix::time::{ClockId, clock_gettime};

/// [`read_slew_offset_us`] repeats reads that take longer than this, which bounds their error.
const SLEW_READ_DURATION_US_MAX: u64 = 100;
/// The most attempts of [`read_slew_offset_us`]. Under an emulator or a tracer, all may be slow.
const SLEW_READ_COUNT_MAX: usize = 8;

/// Reads both clocks. R4: the monotonic clock is read first, so that a pause between the two reads
/// can only shorten a deadline.
#[inline]
pub fn read_clocks() -> ClockReading {
    read_clocks_with(read_micros)
}

#[inline]
fn read_clocks_with(mut read_clock: impl FnMut(ClockId) -> u64) -> ClockReading {
    let monotonic = MonotonicTime(read_clock(ClockId::Boottime));
    let wall = WallTime(read_clock(ClockId::Realtime));
    ClockReading { monotonic, wall }
}

/// Reads `CLOCK_BOOTTIME`. Unlike `std::time::Instant`, it keeps running during suspend.
#[inline]
pub fn read_monotonic_time() -> MonotonicTime {
    MonotonicTime(read_micros(ClockId::Boottime))
}

/// Reads `CLOCK_REALTIME`.
#[inline]
pub fn read_wall_time() -> WallTime {
    WallTime(read_micros(ClockId::Realtime))
}

/// Returns how far time daemons have slewed `CLOCK_BOOTTIME` since boot; negative if it lost time.
///
/// `CLOCK_MONOTONIC` is slewed equally and `CLOCK_MONOTONIC_RAW` is not, and both stop in suspend.
#[inline(always)]
pub fn read_slew_offset_us() -> i64 {
    read_slew_offset_us_with(read_micros)
}

/// Returns a lower bound on [`read_slew_offset_us`] at less than half of its cost. It is usually at most
/// one timer tick too low.
#[inline]
pub fn read_slew_offset_min_us() -> i64 {
    // The coarse clock is `CLOCK_MONOTONIC` at the last tick, and a delay between the reads lowers the result too.
    let slewed_us = read_micros(ClockId::MonotonicCoarse);
    slewed_us as i64 - read_micros(ClockId::MonotonicRaw) as i64
}

#[inline(always)]
fn read_slew_offset_us_with(mut read_clock: impl FnMut(ClockId) -> u64) -> i64 {
    let mut offset_us = i64::MIN;
    for _ in 0..SLEW_READ_COUNT_MAX {
        let slewed_us = read_clock(ClockId::Monotonic);
        let raw_us = read_clock(ClockId::MonotonicRaw);
        // A delay between the reads lowers the offset, which only raises the bound on true time (R7).
        offset_us = offset_us.max(slewed_us as i64 - raw_us as i64);
        if read_clock(ClockId::Monotonic) - slewed_us <= SLEW_READ_DURATION_US_MAX {
            break;
        }
    }
    offset_us
}

#[inline]
fn read_micros(clock: ClockId) -> u64 {
    // Linux refuses to set a clock to a negative time.
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

#[cfg(test)]
mod tests {
    use qlease_core::lease::compute_deadline;

    use super::*;

    #[test]
    fn pause_between_the_reads_does_not_count_as_slew() {
        // The slewed clock is 7 µs behind, and the first attempt is paused for 1 s.
        let mut readings_us =
            [0, 1_000_007, 1_000_000, 1_000_000, 1_000_007, 1_000_000].into_iter();
        assert_eq!(
            read_slew_offset_us_with(|_| readings_us.next().unwrap()),
            -7
        );
    }

    #[test]
    fn coarse_slew_offset_never_exceeds_the_precise_one() {
        for _ in 0..10_000 {
            let offset_min_us = read_slew_offset_min_us();
            // The precise offset can be too low by the duration of its reads, and both are rounded.
            assert!(offset_min_us <= read_slew_offset_us() + SLEW_READ_DURATION_US_MAX as i64 + 2);
        }
    }

    #[test]
    fn slew_read_terminates_when_every_clock_read_is_slow() {
        let mut readings_us = (0..60_000).step_by(60);
        assert_eq!(
            read_slew_offset_us_with(|_| readings_us.next().unwrap()),
            -60
        );
    }

    #[test]
    fn r4_pause_between_the_two_reads_does_not_extend_a_lease() {
        // Both clocks show true time, and the process is paused for 1 s between the reads.
        let mut true_times_us = [0, 1_000_000].into_iter();
        let now = read_clocks_with(|_| true_times_us.next().unwrap());
        let expiry = WallTime::from_millis(3000);
        let deadline = compute_deadline(expiry, now.wall, now.monotonic).unwrap();
        assert!(deadline.as_micros() <= expiry.as_micros());
    }
}
