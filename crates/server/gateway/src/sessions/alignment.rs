//! Makes neighbours send their poses at about the same instant, so that a reply has fresh ones.
//!
//! The instants repeat on the replicas' clock, so a site's gateways agree on them without a message.
//! They are later by 1 ms for each metre along one direction of the map. That keeps neighbours within a
//! few milliseconds, and spreads a large site over the whole period. A robot only ever advances its
//! syncs, so the instants are slightly less than a period apart, and each sync catches up with them.

use std::time::Duration;

use qlease_core::session::{POSE_PERIOD_DEFAULT, RelayTimestamp, divide_renewal_interval};
use qlease_core::{MonotonicTime, WallTime};

use crate::catalog::Catalog;

/// The delay of the instants for each metre of x and y, in microseconds.
const SLOPE_US_M: [f32; 2] = [800.0, 600.0];
/// How much less than a period the instants are apart, as a divisor. It follows a robot at 8 m/s.
const CATCH_UP_DIVISOR: i64 = 125;
/// A robot that is early by less than this waits for the instants to reach it.
const EARLINESS_MAX_US: i64 = 20_000;

/// How much the least delay may grow from one sync to the next, which covers the clocks' drift.
const DELAY_GROWTH_MAX: Duration = Duration::from_micros(300);
/// A longer additional delay means that the robot's clock has restarted.
const DELAY_MAX: Duration = Duration::from_millis(300);

/// Removes the radio's jitter from the arrival times of a robot's syncs.
#[derive(Debug, Default)]
pub(super) struct SendTimeFilter(Option<(RelayTimestamp, MonotonicTime)>);

impl SendTimeFilter {
    /// Estimates when the sync with `timestamp` would have arrived with the least recent delay.
    pub(super) fn estimate_send_time(
        &mut self,
        now: MonotonicTime,
        timestamp: RelayTimestamp,
    ) -> MonotonicTime {
        let prediction = self.0.map(|(earlier, time)| {
            time + timestamp.compute_duration_since(earlier) + DELAY_GROWTH_MAX
        });
        let time = prediction
            .filter(|&time| time < now && now < time + DELAY_MAX)
            .unwrap_or(now);
        self.0 = Some((timestamp, time));
        time
    }
}

/// Computes the period of the site's robots that send their poses.
pub(super) fn compute_pose_period(catalog: &Catalog) -> Duration {
    let period_ms = catalog.site.get_policy().pose_period_ms;
    let period_max = period_ms.map_or(POSE_PERIOD_DEFAULT, |ms| Duration::from_millis(ms.into()));
    divide_renewal_interval(catalog.timing.get_renewal_interval(), period_max)
}

/// Computes the shift, at most 0, that moves the sync after the one at `send_time` to an instant.
pub(super) fn compute_shift_ms(send_time: WallTime, period: Duration, position_m: [f32; 2]) -> i16 {
    let period_us = period.as_micros() as i64;
    let spacing_us = period_us - period_us / CATCH_UP_DIVISOR;
    let phase_us = (position_m[0] * SLOPE_US_M[0] + position_m[1] * SLOPE_US_M[1]) as i64;
    let next_us = (send_time.0 as i64).wrapping_add(period_us - phase_us + EARLINESS_MAX_US);
    let lateness_us = next_us.rem_euclid(spacing_us) - EARLINESS_MAX_US;
    -(lateness_us.max(0) / 1000) as i16
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn passing_robots_stay_aligned_despite_jitter() {
        let (period, mut rng) = (Duration::from_millis(500), ChaCha8Rng::seed_from_u64(1));
        for speed_m_s in [-8.0, 0.0, 2.0, 8.0] {
            let mut time = MonotonicTime::from_millis(rng.random_range(10_000..20_000));
            let mut filter = SendTimeFilter::default();
            for round in 0..200 {
                let position_m = [speed_m_s * time.0 as f32 / 1e6, 0.0];
                let delay_ms = if round % 3 == 0 {
                    0
                } else {
                    rng.random_range(0..25)
                };
                let arrival = time + Duration::from_millis(delay_ms);
                let send_time = filter.estimate_send_time(arrival, RelayTimestamp::new(time));
                let shift_ms = compute_shift_ms(WallTime(send_time.0), period, position_m);
                let phase_us = (time.0 as i64 - (position_m[0] * 800.0) as i64 + 248_000) % 496_000;
                assert!(
                    round < 30 || (phase_us - 248_000).abs() < 6000,
                    "{speed_m_s}: {phase_us}"
                );
                time = time + period - Duration::from_millis(shift_ms.unsigned_abs().into());
            }
        }
    }
}
