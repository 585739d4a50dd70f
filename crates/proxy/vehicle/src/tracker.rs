//! Decides for which position of one vehicle the proxy vouches.

use std::time::Duration;

use qlease_core::pose::{POSE_AGE_MAX, Pose};
use qlease_core::{ClockReading, MonotonicTime};
use qlease_detection::{DetectionSettings, ERROR_BOUND_SIGMA_COUNT, OwnPose, Scan};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::action::create_action_id;
use crate::{
    InstantAction, Location, Report, SampleInterval, Timestamp, VehicleClock, VehicleSettings,
};

/// A position whose delay may be longer is discarded. It could hardly match a detection.
const DELAY_MAX: Duration = Duration::from_millis(500);
/// A longer silence may have been a restart, which can hide a step of the clock.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// How long a clock that should be synchronised is distrusted after a timestamp from the future.
const FAST_CLOCK_PENALTY: Duration = Duration::from_secs(60);

/// Why the proxy has no position for which it can vouch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum PositionFault {
    #[error("it has reported no position for 1.5 s")]
    Silent,
    #[error("it is disconnected")]
    Disconnected,
    #[error("it is not localised")]
    NotLocalised,
    #[error("it reports no velocity, or none of rotation despite a centre_offset_m")]
    NoVelocity,
    #[error("its position, velocity or map ID is out of range")]
    InvalidPosition,
    #[error("no state has answered the stateRequest that dates its positions")]
    ClockUnmeasured,
    #[error(
        "MassRobotics cannot show that a position is current; synchronise the vehicle's clock, and set clock_error_ms in --vehicle-file"
    )]
    ClockUndeclared,
    #[error("its clock is ahead of the proxy's by more than clock_error_ms")]
    ClockAhead,
    #[error("its positions may be over 500 ms old on arrival")]
    Delayed,
    #[error("it exceeds its message rate")]
    Flood,
}

/// The centre of a vehicle at a bounded time.
#[derive(Clone, Debug, PartialEq)]
pub struct DatedPose {
    /// In SI units.
    pub values: OwnPose,
    /// The same for key proofs.
    pub pose: Pose,
    /// When the vehicle was there.
    pub interval: SampleInterval,
}

impl DatedPose {
    /// Returns when the proxy stops vouching for the vehicle without a newer position.
    pub fn get_expiry(&self) -> MonotonicTime {
        self.interval.earliest_time + POSE_AGE_MAX
    }
}

/// Follows the messages of one vehicle. The caller passes no retained position.
#[derive(Debug)]
pub struct PositionTracker {
    settings: VehicleSettings,
    seed: u128,
    clock: VehicleClock,
    request_index: u64,
    /// The `actionId` of the request that no state has answered yet.
    request_id: Option<String>,
    unanswered_count: usize,
    is_connected: bool,
    pose: Option<DatedPose>,
    /// Why the last position was not accepted, and when it arrived.
    fault: Option<(PositionFault, MonotonicTime)>,
    /// No position from before this time is accepted.
    sample_time_min: MonotonicTime,
    /// The arrivals of the last two positions, newest first.
    arrival_times: [Option<MonotonicTime>; 2],
    fast_clock_deadline: MonotonicTime,
}

impl PositionTracker {
    /// Creates a tracker without a position. `seed` must be random.
    pub fn new(settings: VehicleSettings, seed: u128) -> Self {
        Self {
            settings,
            seed,
            clock: VehicleClock::default(),
            request_index: 0,
            request_id: None,
            unanswered_count: 0,
            is_connected: true,
            pose: None,
            fault: None,
            sample_time_min: MonotonicTime::ZERO,
            arrival_times: [None; 2],
            fast_clock_deadline: MonotonicTime::ZERO,
        }
    }

    /// Returns the position for which the proxy may vouch at `now`.
    pub fn get_pose(&self, now: MonotonicTime) -> Result<&DatedPose, PositionFault> {
        if !self.is_connected {
            return Err(PositionFault::Disconnected);
        }
        let fault = self.fault.filter(|&(_, time)| now < time + SILENCE_MAX);
        let pose = self.pose.as_ref().filter(|pose| now < pose.get_expiry());
        pose.ok_or(fault.map_or(PositionFault::Silent, |(fault, _)| fault))
    }

    /// Handles the vehicle's `connectionState`.
    pub fn set_connected(&mut self, now: MonotonicTime, is_connected: bool) {
        self.is_connected = is_connected;
        if !is_connected {
            self.withdraw_pose(now, PositionFault::Disconnected);
            self.clock.discard_bound();
        }
    }

    /// Ends the current position, and refuses any from before `now`.
    pub fn withdraw_pose(&mut self, now: MonotonicTime, fault: PositionFault) {
        (self.pose, self.fault, self.sample_time_min) = (None, Some((fault, now)), now);
    }

    /// Returns the `stateRequest` to send at `now`, if one is due. A vehicle gets none unless its
    /// positions are frequent enough to be of use.
    pub fn poll_request(&mut self, now: MonotonicTime) -> Option<InstantAction> {
        let is_reporting = self.arrival_times[1].is_some_and(|time| now < time + POSE_AGE_MAX);
        let is_useful = is_reporting && self.is_connected && self.settings.clock_error_ms.is_none();
        if !is_useful || !self.clock.poll_request(now) {
            return None;
        }
        self.request_index += 1;
        let action_id = create_action_id(self.seed, self.request_index);
        self.unanswered_count += usize::from(self.request_id.replace(action_id.clone()).is_some());
        Some(InstantAction {
            action_type: "stateRequest",
            action_id,
            retransmission_count: self.unanswered_count,
        })
    }

    /// Dates the vehicle's clock by `state` if that holds the ID of the last request. A vehicle that does
    /// not support the action names the ID in an error, which serves as well.
    pub fn find_answer(&mut self, state: &Map<String, Value>, timestamp: Timestamp) {
        let is_answered = |id: &mut String| state.values().any(|value| contains_text(value, id));
        if self.request_id.take_if(is_answered).is_some() {
            self.clock.handle_answer(timestamp);
        }
    }

    /// Handles a report that arrived at `now`.
    pub fn handle_report(&mut self, now: ClockReading, report: Report) {
        let Some(location) = report.location else {
            return;
        };
        let location = location.and_then(|location| {
            if location.yaw_rate_rad_s.is_none() && self.settings.centre_offset_m != [0.0; 2] {
                Err(PositionFault::NoVelocity)
            } else if !report.has_clock_requests && self.settings.clock_error_ms.is_none() {
                Err(PositionFault::ClockUndeclared)
            } else {
                Ok(location)
            }
        });
        let location = match location {
            // Another of the vehicle's topics may have what this one lacks.
            Err(fault @ (PositionFault::NoVelocity | PositionFault::ClockUndeclared)) => {
                return self.fault = Some((fault, now.monotonic));
            }
            Err(fault) => return self.withdraw_pose(now.monotonic, fault),
            Ok(location) => location,
        };
        let previous_arrival = self.arrival_times[0];
        self.arrival_times = [Some(now.monotonic), previous_arrival];
        if previous_arrival.is_some_and(|time| time + SILENCE_MAX < now.monotonic) {
            self.clock.discard_bound();
        }
        let interval = match self.settings.clock_error_ms {
            Some(error_ms) => self.compare_wall_clocks(now, report.timestamp, error_ms),
            None => {
                let is_moving = location.velocity_m_s != [0.0; 2];
                (self
                    .clock
                    .date_message(now.monotonic, report.timestamp, is_moving))
                .ok_or(PositionFault::ClockUnmeasured)
            }
        };
        match interval.and_then(|interval| self.create_pose(&location, interval)) {
            Ok(pose) if pose.interval.earliest_time < self.sample_time_min => {}
            Ok(pose) => {
                self.sample_time_min = pose.interval.earliest_time;
                (self.pose, self.fault) = (Some(pose), None);
            }
            Err(fault @ PositionFault::Delayed) => self.fault = Some((fault, now.monotonic)),
            Err(fault) => (self.pose, self.fault) = (None, Some((fault, now.monotonic))),
        }
    }

    fn compare_wall_clocks(
        &mut self,
        now: ClockReading,
        timestamp: Timestamp,
        error_ms: u16,
    ) -> Result<SampleInterval, PositionFault> {
        let age_us = now.wall.as_micros().cast_signed() - timestamp.micros;
        let earliest_us =
            now.monotonic.as_micros().cast_signed() - age_us - i64::from(error_ms) * 1000;
        let interval = SampleInterval::new(earliest_us, now.monotonic);
        if interval.is_none() {
            self.fast_clock_deadline = now.monotonic + FAST_CLOCK_PENALTY;
        }
        (interval.filter(|_| self.fast_clock_deadline <= now.monotonic))
            .ok_or(PositionFault::ClockAhead)
    }

    fn create_pose(
        &self,
        location: &Location,
        mut interval: SampleInterval,
    ) -> Result<DatedPose, PositionFault> {
        let settings = &self.settings;
        interval.earliest_time =
            interval.earliest_time - Duration::from_millis(settings.position_age_ms.into());
        if interval.get_width() > DELAY_MAX {
            return Err(PositionFault::Delayed);
        }
        let (sine, cosine) = location.yaw_rad.sin_cos();
        let rotate_vector = |x: f64, y: f64| [cosine * x - sine * y, sine * x + cosine * y];
        let ([offset_x, offset_y], [vx, vy]) = (settings.centre_offset_m, location.velocity_m_s);
        let offset = rotate_vector(offset_x, offset_y);
        let yaw_rate = location.yaw_rate_rad_s.unwrap_or_default();
        let [vx, vy] = rotate_vector(vx - yaw_rate * offset_y, vy + yaw_rate * offset_x);
        let map_id = settings.map_ids.get(&location.map_id);
        let values = OwnPose {
            map: map_id.unwrap_or(&location.map_id).clone(),
            x: location.position_m[0] + offset[0],
            y: location.position_m[1] + offset[1],
            yaw: location.yaw_rad,
            vx,
            vy,
            sigma_m: (settings.position_sigma_m)
                .max(location.deviation_m / ERROR_BOUND_SIGMA_COUNT),
            ..OwnPose::default()
        };
        // The vehicle checks no neighbour, so gateways do not introduce two such vehicles.
        let detection_settings = DetectionSettings {
            neighbour_radius_m: 0.0,
            ..settings.create_detection_settings()
        };
        let scan = Scan::new(interval.latest_time, &values, &[], &detection_settings);
        Ok(DatedPose {
            pose: scan.or(Err(PositionFault::InvalidPosition))?.get_pose(),
            values,
            interval,
        })
    }
}

fn contains_text(value: &Value, text: &str) -> bool {
    match value {
        Value::String(string) => string.contains(text),
        Value::Array(items) => items.iter().any(|item| contains_text(item, text)),
        Value::Object(fields) => fields.values().any(|field| contains_text(field, text)),
        _ => false,
    }
}
