//! Bounds on the age of a peer's pose that trust neither a wall clock nor a gateway.
//!
//! A message arrives after it was sent. So the receiver's clock at arrival, less the authenticated
//! send time, is an upper bound on how far its clock is ahead of the sender's. Each robot keeps the
//! least such bound, raises it by the largest drift as it ages, and echoes it under the pair's MAC. Its
//! own bound and the peer's echo enclose the true offset. A gateway can only delay a message, which
//! raises a bound, and so widens the interval.
//!
//! A clock counts from a random origin, without a time daemon's slew. It takes a new origin at each start,
//! after a suspend, and when the slew is so fast that it falsifies ages. A bound from another origin is then off by a random time of up to 49
//! days, and is refused unless it falls inside the measured interval: once in 4 million for an interval
//! of 1 s.

use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::Pose;
use crate::{Digest, MonotonicTime};

/// No older pose is sent or identifies a detection, directly or through a track.
pub const POSE_AGE_MAX: Duration = Duration::from_millis(1500);

/// Two clocks drift apart by at most one part in this many: twice what two oscillators of 500 ppm allow.
const DRIFT_DIVISOR: u64 = 500;
/// The tolerated slew, over at least [`SLEW_WINDOW`]. ntpd, and chrony as the playbook configures it,
/// correct the frequency by up to 500 ppm, and the offset by as much again.
const SLEW_MAX_PPM: u64 = 1500;
/// An age is wrong by at most one part in this many, from both oscillators and both slews.
const AGE_ERROR_DIVISOR: u64 = 1_000_000 / (2 * (500 + SLEW_MAX_PPM));
const SLEW_WINDOW: Duration = Duration::from_secs(1);
/// A longer time between two readings may have been a suspend, which the kernel measures only to 1 s.
const READING_GAP_MAX: Duration = Duration::from_millis(1500);
/// A sample that exceeds the retained bound by more is from another origin, because key proofs expire.
const DELAY_MAX_MS: u32 = 3500;
const SEND_DELAY_UNIT_MS: u32 = 2;

/// A pose with its times on the sender's [`PoseClock`], in 23 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StampedPose {
    /// The pose.
    pub pose: Pose,
    sample_time_ms: u32,
    /// From the sample to the sync, rounded down.
    send_delay: u8,
}

impl StampedPose {
    /// Returns a lower bound on the pose's age when it was sent. It saturates at 510 ms.
    pub fn get_send_delay(&self) -> Duration {
        Duration::from_millis((u32::from(self.send_delay) * SEND_DELAY_UNIT_MS).into())
    }
}

/// An upper bound on the sender's clock less the recipient's, plus the most by which the sample precedes
/// its stamp, in wrapping milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockEcho(u32);

/// A peer's authenticated pose, with bounds on the time of its sample on this robot's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerPose {
    /// The pose.
    pub pose: Pose,
    /// The sample was not taken before this time.
    pub earliest_time: MonotonicTime,
    /// The sample was not taken after this time.
    pub latest_time: MonotonicTime,
}

/// A robot's own pose, and the clock that dates it.
#[derive(Debug)]
pub struct PoseClock {
    /// Determines the origins.
    seed: Digest,
    started_at: MonotonicTime,
    read_at: MonotonicTime,
    slew_offset_us: Option<i64>,
    /// The change of `slew_offset_us` since its first value.
    slew_sum_us: i64,
    /// The start of the current slew window, and the slew offset at that time.
    slew_reference: Option<(MonotonicTime, i64)>,
    sample: Option<(MonotonicTime, Pose)>,
    /// The most by which the sample precedes the time in `sample`.
    sample_width_ms: u32,
}

impl PoseClock {
    /// Creates a clock without a pose. `seed` must be new at every start.
    pub fn new(seed: &[u8; 32], now: MonotonicTime) -> Self {
        Self {
            seed: Digest::compute("qlease/pose-clock", seed),
            started_at: now,
            read_at: now,
            slew_offset_us: None,
            slew_sum_us: 0,
            slew_reference: None,
            sample: None,
            sample_width_ms: 0,
        }
    }

    /// Records how far a time daemon has slewed the monotonic clock, from any fixed origin.
    pub fn handle_slew(&mut self, offset_us: i64) {
        let previous_us = self.slew_offset_us.replace(offset_us);
        self.slew_sum_us += offset_us - previous_us.unwrap_or(offset_us);
    }

    /// Sets the pose that the robot had at `sample_time`. A sample from the future is ignored, as is
    /// one that is older than the current one.
    pub fn set_pose(&mut self, now: MonotonicTime, sample_time: MonotonicTime, pose: Pose) {
        self.set_pose_interval(now, [sample_time; 2], pose);
    }

    /// Does [`Self::set_pose`] for a sample whose time is only known to be in an interval. The stamp has
    /// its end and each echo adds its width, so the recipient's bounds enclose all of it.
    pub fn set_pose_interval(
        &mut self,
        now: MonotonicTime,
        [earliest_time, latest_time]: [MonotonicTime; 2],
        pose: Pose,
    ) {
        self.advance_to(now);
        if latest_time <= now && self.sample.is_none_or(|(time, _)| time <= latest_time) {
            let width = latest_time.saturating_duration_since(earliest_time);
            self.sample_width_ms = width.min(POSE_AGE_MAX * 2).as_micros().div_ceil(1000) as u32;
            self.sample = Some((latest_time, pose));
        }
    }

    /// Returns the newest pose with the time of its sample.
    pub fn get_pose(&self) -> Option<(MonotonicTime, Pose)> {
        self.sample
    }

    /// Returns whether the robot has a pose that is at most [`POSE_AGE_MAX`] old.
    pub fn has_pose(&self, now: MonotonicTime) -> bool {
        self.sample
            .is_some_and(|(time, _)| now <= time + POSE_AGE_MAX)
    }

    /// Returns whether `pose` was dated since the clock last took a new origin.
    pub fn has_dated(&self, pose: &PeerPose) -> bool {
        pose.earliest_time >= self.started_at
    }

    /// Stamps the pose for a sync that leaves at `now` or later.
    pub fn stamp_pose(&mut self, now: MonotonicTime) -> Option<StampedPose> {
        self.advance_to(now);
        let (sample_time, pose) = self.sample?;
        (self.has_pose(now) && sample_time >= self.started_at).then(|| {
            let sample_time_ms = self.convert_to_ms(sample_time);
            let delay_ms = self.convert_to_ms(now).wrapping_sub(sample_time_ms);
            StampedPose {
                pose,
                sample_time_ms,
                send_delay: u8::try_from(delay_ms / SEND_DELAY_UNIT_MS).unwrap_or(u8::MAX),
            }
        })
    }

    /// Takes a new origin if the clock may have left its drift bound since the last reading.
    fn advance_to(&mut self, now: MonotonicTime) {
        let slew = self.slew_offset_us.zip(self.slew_reference);
        let has_slewed = slew.is_some_and(|(offset_us, (start, start_offset_us))| {
            let window = now.saturating_duration_since(start).max(SLEW_WINDOW);
            offset_us.abs_diff(start_offset_us) > window.as_millis() as u64 * SLEW_MAX_PPM / 1000
        });
        let must_restart = has_slewed || now > self.read_at + READING_GAP_MAX;
        if must_restart {
            self.seed = Digest::compute("qlease/pose-clock", &self.seed);
            self.started_at = now;
        }
        if must_restart
            || self
                .slew_reference
                .is_none_or(|(start, _)| now >= start + SLEW_WINDOW)
        {
            self.slew_reference = self.slew_offset_us.map(|offset_us| (now, offset_us));
        }
        self.read_at = self.read_at.max(now);
    }

    fn get_origin_ms(&self) -> u32 {
        let [a, b, c, d, ..] = self.seed.0;
        u32::from_le_bytes([a, b, c, d])
    }

    /// Rounds down.
    fn convert_to_ms(&self, time: MonotonicTime) -> u32 {
        self.get_origin_ms()
            .wrapping_add(self.remove_slew(time).div_euclid(1000) as u32)
    }

    /// Returns `time` in microseconds, without the slew so far.
    fn remove_slew(&self, time: MonotonicTime) -> i64 {
        time.as_micros().cast_signed() - self.slew_sum_us
    }
}

/// What a robot has measured of one peer's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct PairClock {
    bound: Option<OffsetBound>,
}

/// At `measured_at`, this robot's clock with the origin `origin_ms` was at most `lead_ms` ahead.
#[derive(Clone, Copy, Debug)]
struct OffsetBound {
    origin_ms: u32,
    lead_ms: u32,
    measured_at: MonotonicTime,
}

impl PairClock {
    /// Returns the echo for a proof that covers the result of `clock.stamp_pose(now)`.
    pub fn get_echo(&self, clock: &PoseClock, now: MonotonicTime) -> Option<ClockEcho> {
        let lead_ms = self.get_lead_ms(clock, now)?;
        Some(ClockEcho(lead_ms.wrapping_add(clock.sample_width_ms)))
    }

    fn get_lead_ms(&self, clock: &PoseClock, now: MonotonicTime) -> Option<u32> {
        let bound = self.bound?;
        let age = now.saturating_duration_since(bound.measured_at);
        let drift_ms = (age.as_micros() as u64).div_ceil(DRIFT_DIVISOR * 1000) as u32;
        (bound.origin_ms == clock.get_origin_ms()).then_some(bound.lead_ms.wrapping_add(drift_ms))
    }

    /// Handles the fields of a verified proof that arrived at `now` or earlier. Returns the pose if
    /// `echo` bounds its age to [`POSE_AGE_MAX`].
    pub fn handle_pose(
        &mut self,
        clock: &mut PoseClock,
        now: MonotonicTime,
        stamped: &StampedPose,
        echo: Option<ClockEcho>,
    ) -> Option<PeerPose> {
        clock.advance_to(now);
        let now_ms = clock.convert_to_ms(now);
        // The pose's age plus this clock's lead.
        let apparent_age_ms = now_ms.wrapping_sub(stamped.sample_time_ms);
        let send_delay_ms = stamped.get_send_delay().as_millis() as u32;
        let sampled_lead_ms = apparent_age_ms.wrapping_sub(send_delay_ms).wrapping_add(1);
        let lead_ms = match self.get_lead_ms(clock, now) {
            Some(lead_ms) if sampled_lead_ms.wrapping_sub(lead_ms) <= DELAY_MAX_MS => lead_ms,
            _ => {
                self.bound = Some(OffsetBound {
                    origin_ms: clock.get_origin_ms(),
                    lead_ms: sampled_lead_ms,
                    measured_at: now,
                });
                sampled_lead_ms
            }
        };

        let age_max_ms = apparent_age_ms.wrapping_add(echo?.0);
        let age_min_ms = apparent_age_ms.wrapping_sub(lead_ms).cast_signed() - 1;
        if u128::from(age_max_ms) > POSE_AGE_MAX.as_millis() {
            return None;
        }
        if age_min_ms > age_max_ms.cast_signed() {
            // Only a clock outside its drift bound can make the two bounds cross.
            self.bound = None;
            return None;
        }
        let drift = Duration::from_micros(u64::from(age_max_ms + 1) * 1000 / AGE_ERROR_DIVISOR);
        let reading_time =
            now - Duration::from_micros(clock.remove_slew(now).rem_euclid(1000) as u64);
        let earliest_time = reading_time - Duration::from_millis(age_max_ms.into()) - drift;
        let latest_time = match u64::try_from(age_min_ms) {
            Ok(age_min_ms) => now.min(reading_time + drift - Duration::from_millis(age_min_ms)),
            Err(_) => now,
        };
        (earliest_time >= clock.started_at).then_some(PeerPose {
            pose: stamped.pose,
            earliest_time,
            latest_time,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::tests::VALUES;
    use super::*;

    /// A robot whose monotonic clock has its own origin and rate. Arguments are in true microseconds.
    struct Node {
        offset_us: u64,
        rate_error_ppm: i64,
        /// Unlike the rate error, the node knows it.
        slew_ppm: Option<i64>,
        clock: PoseClock,
        pair: PairClock,
    }

    type Message = (StampedPose, Option<ClockEcho>);

    impl Node {
        fn new(seed: u8, offset_us: u64, rate_error_ppm: i64) -> Self {
            Self {
                offset_us,
                rate_error_ppm,
                slew_ppm: None,
                clock: PoseClock::new(&[seed; 32], MonotonicTime(offset_us)),
                pair: PairClock::default(),
            }
        }

        fn read_clock(&self, time_us: u64) -> MonotonicTime {
            let error_us =
                time_us as i64 * (self.rate_error_ppm + self.slew_ppm.unwrap_or(0)) / 1_000_000;
            MonotonicTime((self.offset_us + time_us).saturating_add_signed(error_us))
        }

        fn report_slew(&mut self, time_us: u64) {
            if let Some(slew_ppm) = self.slew_ppm {
                self.clock
                    .handle_slew(time_us as i64 * slew_ppm / 1_000_000 - 123_456);
            }
        }

        fn send_pose(&mut self, sample_us: u64, time_us: u64) -> Option<Message> {
            let (now, pose) = (self.read_clock(time_us), Pose::encode(&VALUES).unwrap());
            self.report_slew(time_us);
            self.clock.set_pose(now, self.read_clock(sample_us), pose);
            Some((
                self.clock.stamp_pose(now)?,
                self.pair.get_echo(&self.clock, now),
            ))
        }

        fn receive_pose(&mut self, time_us: u64, (pose, echo): Message) -> Option<PeerPose> {
            let now = self.read_clock(time_us);
            self.report_slew(time_us);
            self.pair.handle_pose(&mut self.clock, now, &pose, echo)
        }
    }

    /// Exchanges poses in both directions, and returns what `first` learns. Panics on a false bound.
    fn exchange_poses(
        first: &mut Node,
        second: &mut Node,
        time_us: u64,
        delay_us: u64,
    ) -> Option<PeerPose> {
        let sample_us = time_us - 37_300;
        let messages = [
            first.send_pose(sample_us, time_us),
            second.send_pose(sample_us, time_us),
        ];
        let [_, result] = [(second, messages[0]), (first, messages[1])].map(|(node, message)| {
            let pose = node.receive_pose(time_us + delay_us, message?)?;
            assert!((pose.earliest_time..=pose.latest_time).contains(&node.read_clock(sample_us)));
            Some(pose)
        });
        result
    }

    fn get_width_ms(pose: Option<PeerPose>) -> u128 {
        let pose = pose.expect("the exchange bounds the pose's age");
        pose.latest_time
            .saturating_duration_since(pose.earliest_time)
            .as_millis()
    }

    fn create_measured_pair() -> (Node, Node) {
        let (mut first, mut second) = (Node::new(1, 5_000_123, 0), Node::new(2, 900_000_777, 0));
        assert_eq!(exchange_poses(&mut first, &mut second, 500_000, 6000), None);
        assert!(get_width_ms(exchange_poses(&mut first, &mut second, 1_000_000, 6000)) <= 20);
        (first, second)
    }

    proptest! {
        #[test]
        fn interval_contains_the_sample_time_under_any_delay_and_drift(
            offsets_us in prop::array::uniform2(0..1_u64 << 44),
            rate_errors_ppm in prop::array::uniform2(prop_oneof![Just(-999_i64), Just(999), -999_i64..999]),
            slews_ppm in prop::array::uniform2(prop_oneof![Just(0_i64), Just(-1400), Just(1400), -1400_i64..1400]),
            rounds in prop::collection::vec((50_000..700_000_u64, prop_oneof![0..3000_u64, 0..700_000_u64]), 2..60),
        ) {
            let mut first = Node::new(1, offsets_us[0], rate_errors_ppm[0]);
            let mut second = Node::new(2, offsets_us[1], rate_errors_ppm[1]);
            [first.slew_ppm, second.slew_ppm] = slews_ppm.map(Some);
            let (mut time_us, mut is_first_round) = (1_400_000, true);
            for (gap_us, delay_us) in rounds {
                let pose = exchange_poses(&mut first, &mut second, time_us, delay_us);
                prop_assert_eq!(pose.is_none(), std::mem::take(&mut is_first_round));
                time_us += delay_us + gap_us;
            }
        }
    }

    #[test]
    fn one_fast_exchange_narrows_later_slow_ones() {
        let (mut first, mut second) = create_measured_pair();
        exchange_poses(&mut first, &mut second, 1_500_000, 300_000);
        assert!(get_width_ms(exchange_poses(&mut first, &mut second, 2_000_000, 300_000)) <= 26);
    }

    #[test]
    fn restart_suspend_and_fast_slew_discard_the_bounds() {
        let faults: [fn(&mut Node); 3] = [
            |node| *node = Node::new(3, node.offset_us - 200_000, 0),
            |node| node.offset_us += 1_300_000,
            |node| {
                node.offset_us -= 40_000;
                node.clock.handle_slew(-40_000);
            },
        ];
        for (fault, is_first_faulty) in faults
            .into_iter()
            .flat_map(|fault| [(fault, true), (fault, false)])
        {
            let (mut first, mut second) = create_measured_pair();
            first.clock.handle_slew(0);
            second.clock.handle_slew(0);
            exchange_poses(&mut first, &mut second, 1_200_000, 6000);
            fault(if is_first_faulty {
                &mut first
            } else {
                &mut second
            });
            assert_eq!(
                exchange_poses(&mut first, &mut second, 1_500_000, 6000),
                None
            );
            exchange_poses(&mut first, &mut second, 2_000_000, 6000);
            assert!(get_width_ms(exchange_poses(&mut first, &mut second, 2_500_000, 6000)) <= 20);
        }
    }

    #[test]
    fn bounds_enclose_the_whole_interval_of_a_sample() {
        let (mut first, mut second) = create_measured_pair();
        let interval = [1_320_500, 1_400_300].map(|time_us| second.read_clock(time_us));
        let (now, pose) = (second.read_clock(1_500_000), Pose::encode(&VALUES).unwrap());
        second.clock.set_pose_interval(now, interval, pose);
        let echo = second.pair.get_echo(&second.clock, now);
        let message = (second.clock.stamp_pose(now).unwrap(), echo);
        let received = first.receive_pose(1_506_000, message).unwrap();
        assert!(received.earliest_time <= first.read_clock(1_320_500));
        assert!(received.latest_time >= first.read_clock(1_400_300));
        assert!(get_width_ms(Some(received)) <= 102);
    }

    #[test]
    fn stale_and_future_samples_are_not_sent() {
        let mut node = Node::new(1, 0, 0);
        assert_eq!(node.send_pose(1_000_001, 1_000_000), None);
        assert!(node.send_pose(100_000, 1_600_000).is_some());
        assert_eq!(node.send_pose(100_000, 1_600_001), None);
    }
}
