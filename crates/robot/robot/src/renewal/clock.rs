//! The robot's bounds on true time: the upper one ends leases (R7), and the lower one dates key proofs (R9).

use core::time::Duration;

use qlease_core::session::Shedding;
use qlease_core::timing::REPLICA_CLOCK_ERROR;
use qlease_core::{Backoff, ClockReading, MonotonicTime, Timing, WallTime};

use crate::channel::Channel;

/// Apart from reported slew, the monotonic clock is assumed to lose at most one part in this many:
/// 500 ppm.
const RATE_ERROR_DIVISOR: u32 = 2000;
/// It is assumed to gain at most one part in this many: 1,000 ppm.
const RATE_GAIN_DIVISOR: u32 = 1000;
/// Bounds that are further apart leave a key proof too little of its lifetime.
const BOUND_DISTANCE_MAX: Duration = Duration::from_millis(800);
/// A lease that is no further behind the lower bound shows no step that could postdate a key proof.
const LAG_MIN: Duration = Duration::from_millis(100);
/// It spans three syncs, or two renewals.
const LAG_DURATION: Duration = Duration::from_secs(2);
/// The pause after a measurement that has timed out, if the robot has a bound.
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
/// Slew is counted in steps of at least this, so that reading errors do not accumulate.
const SLEW_STEP_US_MIN: i64 = 1000;
/// The longest delay before an imprecise measurement is first repeated. It doubles each time.
const REPEAT_DELAY_INITIAL: Duration = Duration::from_secs(8);
/// The robots of a site refresh at one instant in each such period, so that their nonces share batches
/// and the replicas' signing rate does not grow with the fleet. Each site has its own instant.
/// A short delay uses a quarter of its length as the period.
const REFRESH_ALIGNMENT: Duration = Duration::from_secs(30);

/// True time is between these two.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeBounds {
    pub(crate) earliest: WallTime,
    pub(crate) latest: WallTime,
}

/// True time was at least `earliest_time` when the monotonic clock read `received_at`.
#[derive(Clone, Copy, Debug)]
struct LowerBound {
    received_at: MonotonicTime,
    earliest_time: WallTime,
}

impl LowerBound {
    fn extrapolate_to(&self, now: MonotonicTime) -> WallTime {
        let elapsed = now.saturating_duration_since(self.received_at);
        self.earliest_time + elapsed - elapsed / RATE_GAIN_DIVISOR
    }
}

/// True time was at most `latest_time` when the monotonic clock read `nonce_created_at`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UpperBound {
    pub(crate) nonce_created_at: MonotonicTime,
    pub(crate) latest_time: WallTime,
}

impl UpperBound {
    fn extrapolate_to(&self, now: MonotonicTime) -> WallTime {
        let elapsed = now.saturating_duration_since(self.nonce_created_at);
        self.latest_time + elapsed + elapsed / RATE_ERROR_DIVISOR
    }
}

#[derive(Debug)]
pub(crate) struct QuorumClock {
    bound: Option<UpperBound>,
    lower_bound: LowerBound,
    drift_allowance: Duration,
    /// Since when every lease has been behind the lower bound.
    lagging_since: Option<MonotonicTime>,
    failure_backoff: Backoff,
    refresh_interval: Duration,
    refresh_at: MonotonicTime,
    /// When the measurement is repeated if it proves imprecise.
    repeat_at: MonotonicTime,
    /// Consecutive measurements that were repetitions.
    repeat_count: u32,
    /// The highest slew offset since a loss was last counted.
    slew_offset_us: i64,
    /// The time lost to slew since the latest measurement began.
    measurement_slew_loss: Duration,
}

impl super::RenewalClient {
    pub(crate) fn set_quorum_time_interval(&mut self, now: MonotonicTime, interval_s: u32) {
        let clock = &mut self.clock;
        clock.refresh_interval = Duration::from_secs(interval_s.into());
        clock.refresh_at = clock.refresh_at.min(now + clock.refresh_interval);
    }

    /// Starts the first measurement again at `time`, because an old nonce would loosen its bound.
    pub(crate) fn postpone_quorum_time(&mut self, time: MonotonicTime) {
        if !self.clock.has_bound() {
            self.transfers.clear();
            self.clock.refresh_at = time;
            self.timeout = self.compute_timeout();
        }
    }
}

impl QuorumClock {
    pub(super) fn new(now: MonotonicTime, timing: &Timing, refresh_interval: Duration) -> Self {
        Self {
            bound: None,
            lower_bound: LowerBound {
                received_at: now,
                earliest_time: WallTime::ZERO,
            },
            drift_allowance: timing.get_drift_allowance(),
            lagging_since: None,
            failure_backoff: FAILURE_BACKOFF,
            refresh_interval,
            refresh_at: now,
            repeat_at: MonotonicTime::MAX,
            repeat_count: 0,
            slew_offset_us: i64::MIN,
            measurement_slew_loss: Duration::ZERO,
        }
    }

    pub(crate) fn has_bound(&self) -> bool {
        self.bound.is_some()
    }

    /// Returns when the next measurement is due.
    pub(super) fn get_refresh_time(&self) -> MonotonicTime {
        self.refresh_at
    }

    /// Computes `latest_now` (R4, R7). Before the first quorum time, every lease counts as expired.
    pub(super) fn compute_latest_time(&self, now: ClockReading) -> WallTime {
        let quorum_time = self
            .bound
            .map_or(WallTime::MAX, |bound| bound.extrapolate_to(now.monotonic));
        quorum_time.max(now.wall + self.drift_allowance)
    }

    /// Computes both bounds, which do not depend on the wall clock. `None` before the first quorum time.
    pub(crate) fn compute_bounds(&self, now: MonotonicTime) -> Option<TimeBounds> {
        Some(TimeBounds {
            earliest: self.lower_bound.extrapolate_to(now),
            latest: self.bound?.extrapolate_to(now),
        })
    }

    /// Adds each fall of `offset_us` to the upper bound, and subtracts each rise from the lower one.
    /// Returns the fall.
    pub(super) fn record_slew_offset(&mut self, offset_us: i64) -> Duration {
        let loss_us = self.slew_offset_us.saturating_sub(offset_us);
        if (0..SLEW_STEP_US_MIN).contains(&loss_us) {
            return Duration::ZERO;
        }
        self.slew_offset_us = offset_us;
        let gain = Duration::from_micros(loss_us.min(0).unsigned_abs());
        self.lower_bound.earliest_time = self.lower_bound.earliest_time - gain;
        let loss = Duration::from_micros(loss_us.try_into().unwrap_or(0));
        self.measurement_slew_loss = self.measurement_slew_loss.saturating_add(loss);
        if let Some(bound) = &mut self.bound {
            bound.latest_time += loss;
        }
        loss
    }

    /// Notes that the nonce of a new measurement is created now.
    pub(super) fn begin_measurement(&mut self) {
        self.measurement_slew_loss = Duration::ZERO;
    }

    /// Notes that a measurement has timed out. In an overload the leases need its airtime, and the held
    /// bound costs them only 30 ms for each minute.
    pub(super) fn record_failure(&mut self, now: MonotonicTime, channel: &mut Channel) {
        if self.has_bound() {
            let delay = match channel.traffic.get_shedding() >= Shedding::ExtraSyncs {
                true => REFRESH_ALIGNMENT + channel.sample_delay(REFRESH_ALIGNMENT),
                false => self.failure_backoff.record_failure(),
            };
            self.refresh_at = now + delay;
            self.repeat_at = self.repeat_at.max(self.refresh_at);
        }
    }

    /// Notes that a correct replica's clock has read `signed_time` or later. That can raise the lower
    /// bound. It discards an upper bound that it contradicts, as after a pause of a virtual machine.
    pub(crate) fn record_signed_time(&mut self, now: MonotonicTime, signed_time: WallTime) {
        let earliest_time = signed_time - REPLICA_CLOCK_ERROR;
        if self.lower_bound.extrapolate_to(now) < earliest_time {
            self.lower_bound = LowerBound {
                received_at: now,
                earliest_time,
            };
        }
        match self.compute_bounds(now) {
            Some(bounds) if bounds.latest < earliest_time => {
                (self.bound, self.refresh_at) = (None, now)
            }
            Some(bounds) if bounds.earliest + BOUND_DISTANCE_MAX < bounds.latest => {
                self.refresh_at = self.refresh_at.min(self.repeat_at);
            }
            _ => {}
        }
    }

    /// Lowers the lower bound if leases have stayed behind it, as after a backward step of the replicas'
    /// clocks. That is always safe, and so is a measurement: replicas sign no time that revives a lease (R7).
    ///
    /// Stale leases are behind too, so the bound stays within the allowance of a wall clock that supports it.
    pub(super) fn follow_backward_step(&mut self, now: ClockReading, issue_time: WallTime) {
        let held_time = self.lower_bound.extrapolate_to(now.monotonic);
        let earliest_time = (issue_time - REPLICA_CLOCK_ERROR).max(now.wall - self.drift_allowance);
        if held_time <= earliest_time + LAG_MIN {
            self.lagging_since = None;
        } else if now.monotonic >= *self.lagging_since.get_or_insert(now.monotonic) + LAG_DURATION {
            self.lower_bound = LowerBound {
                received_at: now.monotonic,
                earliest_time,
            };
            if issue_time.max(now.wall) + self.drift_allowance < held_time {
                self.refresh_at = self.refresh_at.min(self.repeat_at);
            }
        }
    }

    /// Keeps the smaller of `measured` and the current bound, and schedules the next measurement.
    pub(crate) fn record_bound(
        &mut self,
        now: ClockReading,
        channel: &mut Channel,
        mut measured: UpperBound,
    ) {
        let median_time = measured.latest_time - REPLICA_CLOCK_ERROR;
        let is_repeat = self.refresh_at == self.repeat_at;
        self.repeat_count = if is_repeat {
            self.repeat_count.saturating_add(1)
        } else {
            0
        };
        self.failure_backoff.reset();
        measured.latest_time += self.measurement_slew_loss;
        // The replicas' clocks have stepped back, so the lower bound would postdate every key proof.
        if self.lower_bound.extrapolate_to(now.monotonic) > measured.extrapolate_to(now.monotonic) {
            self.lower_bound.earliest_time = WallTime::ZERO;
        }
        self.record_signed_time(now.monotonic, median_time);
        let is_first = self.bound.is_none();
        let bounds = self.bound.into_iter().chain([measured]);
        self.bound = bounds.min_by_key(|bound| bound.extrapolate_to(now.monotonic));

        // The bound exceeds true time by up to the measurement's duration. That is harmless while it
        // shortens leases no more than a wall clock at the edge of its allowance does.
        let duration = now
            .monotonic
            .saturating_duration_since(measured.nonce_created_at);
        let is_imprecise = duration > 2 * self.drift_allowance
            && self.compute_latest_time(now) > now.wall + self.drift_allowance;
        let (now, interval) = (now.monotonic, self.refresh_interval);
        let repeat_delay =
            Backoff::new(REPEAT_DELAY_INITIAL, interval).compute_delay(self.repeat_count);
        self.repeat_at = self.sample_refresh_time(now, channel, repeat_delay, repeat_delay / 4);
        // The first delay has a wider range, which spreads out a fleet that booted together.
        let mut jitter_max = interval / 4;
        if is_first {
            jitter_max = jitter_max.max(interval.saturating_sub(2 * REFRESH_ALIGNMENT));
        }
        self.refresh_at = if is_imprecise {
            self.repeat_at
        } else {
            self.sample_refresh_time(now, channel, interval, jitter_max)
        };
    }

    fn sample_refresh_time(
        &self,
        now: MonotonicTime,
        channel: &mut Channel,
        delay_max: Duration,
        jitter_max: Duration,
    ) -> MonotonicTime {
        let delay = delay_max - channel.sample_delay(jitter_max);
        let period_us = REFRESH_ALIGNMENT.min(delay_max / 4).as_micros().max(1) as u64;
        // The lower bounds of a site's robots agree more closely than their upper bounds.
        let time = self.lower_bound.extrapolate_to(now) + delay;
        let shifted_time = time + Duration::from_millis(channel.site.0.into());
        now + delay - Duration::from_micros(shifted_time.0 % period_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bound minus true time after 300 s with `get_offset_us(true_time_us)` of slew.
    fn compute_bound_error_us(get_offset_us: impl Fn(i64) -> i64) -> i64 {
        const END_US: i64 = 300_000_000;
        let mut clock = QuorumClock::new(MonotonicTime::ZERO, &Timing::default(), Duration::MAX);
        clock.bound = Some(UpperBound {
            nonce_created_at: MonotonicTime::ZERO,
            latest_time: WallTime::ZERO,
        });
        for time_us in (0..=END_US).step_by(5000) {
            clock.record_slew_offset(get_offset_us(time_us));
        }
        let now = MonotonicTime((END_US + get_offset_us(END_US)) as u64);
        clock.bound.unwrap().extrapolate_to(now).0 as i64 - END_US
    }

    #[test]
    fn r7_bound_holds_at_the_default_slew_limit_of_chrony() {
        let error_us = compute_bound_error_us(|time_us| -time_us / 12);
        assert!((0..=150_000).contains(&error_us), "{error_us} µs");
    }

    fn create_channel() -> Channel {
        let config = crate::RobotConfig {
            robot_id: "amr".parse().unwrap(),
            site: qlease_core::SiteId(1),
            trust_bundle: qlease_fixtures::TestCluster::new(1).bundle.into(),
            gateways: Default::default(),
            settings: Default::default(),
        };
        Channel::new(&config, [0; 32])
    }

    /// From 20 s after a measurement, issue times and the wall clock lag by the given amounts.
    /// Returns the time from then until a measurement is due, if that is under 25 s.
    fn find_refresh_delay_ms(issue_lag_ms: u64, wall_lag_ms: u64) -> Option<u64> {
        let start = ClockReading {
            monotonic: MonotonicTime::ZERO,
            wall: WallTime::from_millis(1 << 40),
        };
        let mut clock = QuorumClock::new(
            start.monotonic,
            &Timing::default(),
            Duration::from_secs(300),
        );
        let measured = UpperBound {
            nonce_created_at: start.monotonic,
            latest_time: start.wall + REPLICA_CLOCK_ERROR,
        };
        clock.bound = Some(measured);
        clock.record_bound(start, &mut create_channel(), measured);
        (0..25_000).step_by(100).find(|delay_ms| {
            let mut now = start + Duration::from_millis(20_000 + delay_ms);
            let issue_time = now.wall - Duration::from_millis(issue_lag_ms);
            now.wall = now.wall - Duration::from_millis(wall_lag_ms);
            clock.record_signed_time(now.monotonic, issue_time);
            clock.follow_backward_step(now, issue_time);
            clock.get_refresh_time() <= now.monotonic
        })
    }

    #[test]
    fn backward_step_causes_a_measurement_after_2_s_also_with_a_slow_wall_clock() {
        for step_ms in [400, 1000, 5000, 20_000] {
            for wall_lag_ms in [step_ms, 60_000] {
                assert_eq!(find_refresh_delay_ms(step_ms, wall_lag_ms), Some(2000));
            }
        }
    }

    #[test]
    fn stale_leases_or_a_wrong_wall_clock_cause_no_measurement() {
        for (issue_lag_ms, wall_lag_ms) in [(2000, 0), (5000, 250), (100, 1000), (100, 60_000)] {
            assert_eq!(find_refresh_delay_ms(issue_lag_ms, wall_lag_ms), None);
        }
    }

    #[test]
    fn r7_measurement_corrects_both_bounds_after_a_forward_step_of_the_monotonic_clock() {
        let mut channel = create_channel();
        let mut clock =
            QuorumClock::new(MonotonicTime::ZERO, &Timing::default(), REFRESH_ALIGNMENT);
        for (monotonic_ms, true_ms) in [(1000, 101_000), (62_000, 102_000)] {
            let now = ClockReading {
                monotonic: MonotonicTime::from_millis(monotonic_ms),
                wall: WallTime::from_millis(true_ms),
            };
            let measured = UpperBound {
                nonce_created_at: now.monotonic,
                latest_time: now.wall + REPLICA_CLOCK_ERROR,
            };
            clock.record_bound(now, &mut channel, measured);
            let bounds = clock.compute_bounds(now.monotonic).unwrap();
            assert_eq!(
                (bounds.earliest, bounds.latest),
                (now.wall - REPLICA_CLOCK_ERROR, measured.latest_time)
            );
        }
    }

    #[test]
    fn reading_errors_of_the_slew_offset_do_not_accumulate() {
        assert_eq!(
            compute_bound_error_us(|time_us| -(time_us % 10_000) / 50),
            compute_bound_error_us(|_| 0)
        );
    }
}
