//! The arguments of one check, and their validation.

use alloc::string::String;
use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::pose::{MapTag, Pose, PoseValues, RangeError, check_range};
use qlease_core::site_map::MAP_ID_SIZE_MAX;
use serde::{Deserialize, Serialize};

use crate::vector::Vector;
use crate::{DetectionSettings, GATE_SIGMA_COUNT};

/// The most detections in one scan.
pub const DETECTION_COUNT_MAX: usize = 256;
/// How long after its scan the result of a check holds.
pub const SCAN_AGE_MAX: Duration = Duration::from_millis(300);

/// The least standard deviation of a position. An unset covariance is zero, and no sensor is exact.
const SIGMA_MIN_M: f64 = 0.01;
/// The bound on the values that have no natural one, so that their squares stay finite.
const MAGNITUDE_MAX: f64 = 1e9;

/// Where the robot was at the time of a scan. Each standard deviation is that of one axis.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnPose {
    /// The name of the coordinate frame, which all robots on one floor share.
    pub map: String,
    /// The centre of the footprint, in metres.
    pub x: f64,
    /// The centre of the footprint, in metres.
    pub y: f64,
    /// The angle from the map's x axis to the robot's, in radians, counterclockwise.
    pub yaw: f64,
    /// The centre's velocity in the map's frame, in metres a second.
    pub vx: f64,
    /// The centre's velocity in the map's frame, in metres a second.
    pub vy: f64,
    /// The standard deviation of `x` and `y`.
    pub sigma_m: f64,
    /// The standard deviation of `yaw`, if it exceeds the agent's setting.
    #[serde(default)]
    pub yaw_sigma_rad: f64,
    /// The standard deviation of `vx` and `vy`, if it exceeds the agent's setting.
    #[serde(default)]
    pub velocity_sigma_m_s: f64,
}

/// The centre of one detected object in the robot's frame: x points forward and y left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Detection {
    /// In metres.
    pub x: f64,
    /// In metres.
    pub y: f64,
    /// The standard deviation of `x` and `y`.
    pub sigma_m: f64,
    /// What the object is.
    #[serde(default, skip_serializing_if = "ObjectClass::is_robot")]
    pub class: ObjectClass,
}

/// The kinds of detected objects. Only robots are matched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ObjectClass {
    /// A robot, or an object that may be one.
    #[default]
    Robot,
    /// A person.
    Person,
    /// A vehicle that is not expected to hold a lease, such as a manned forklift.
    Vehicle,
    /// Anything else, such as a pallet.
    Other,
}

impl ObjectClass {
    /// Returns whether the class is [`Self::Robot`].
    pub fn is_robot(&self) -> bool {
        *self == Self::Robot
    }
}

/// Why the arguments of a check are refused.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ScanError {
    #[error("pose.map has {0} bytes, expected 1 to {MAP_ID_SIZE_MAX}")]
    MapId(usize),
    #[error("pose.{0}")]
    Pose(#[from] RangeError),
    #[error("detections has {0} entries, expected at most {DETECTION_COUNT_MAX}")]
    DetectionCount(usize),
    #[error("detections[{index}].{cause}")]
    Detection { index: usize, cause: RangeError },
}

/// A pose and its detections, all of whose values are finite and in range.
#[derive(Clone, Copy, Debug)]
pub struct Scan<'a> {
    pub(crate) time: MonotonicTime,
    pub(crate) values: PoseValues,
    pub(crate) yaw: f64,
    pub(crate) yaw_sigma_rad: f64,
    pub(crate) detections: &'a [Detection],
    pose: Pose,
}

impl<'a> Scan<'a> {
    /// Validates the scan that was taken at `time` from `pose`.
    pub fn new(
        time: MonotonicTime,
        pose: &OwnPose,
        detections: &'a [Detection],
        settings: &DetectionSettings,
    ) -> Result<Self, ScanError> {
        Self::with_map_tag(time, pose, None, detections, settings)
    }

    /// Does [`Self::new`], but does not hash `pose.map` if the caller has its `map_tag`.
    #[inline(always)]
    pub fn with_map_tag(
        time: MonotonicTime,
        pose: &OwnPose,
        map_tag: Option<MapTag>,
        detections: &'a [Detection],
        settings: &DetectionSettings,
    ) -> Result<Self, ScanError> {
        if !(1..=MAP_ID_SIZE_MAX).contains(&pose.map.len()) {
            return Err(ScanError::MapId(pose.map.len()));
        }
        if detections.len() > DETECTION_COUNT_MAX {
            return Err(ScanError::DetectionCount(detections.len()));
        }
        let check_signed = |name, value| check_range(name, value, -MAGNITUDE_MAX, MAGNITUDE_MAX);
        let check_sigma = |name, value| check_range(name, value, 0.0, MAGNITUDE_MAX);
        for (index, detection) in detections.iter().enumerate() {
            check_signed("x", detection.x)
                .and(check_signed("y", detection.y))
                .and(check_sigma("sigma_m", detection.sigma_m))
                .map_err(|cause| ScanError::Detection { index, cause })?;
        }
        let values = PoseValues {
            map: map_tag.unwrap_or_else(|| MapTag::compute(&pose.map)),
            position_m: [pose.x, pose.y],
            velocity_m_s: [pose.vx, pose.vy],
            position_sigma_m: check_sigma("sigma_m", pose.sigma_m)?.max(SIGMA_MIN_M),
            velocity_sigma_m_s: check_sigma("velocity_sigma_m_s", pose.velocity_sigma_m_s)?
                .max(settings.velocity_sigma_m_s),
            acceleration_max_m_s2: settings.acceleration_max_m_s2,
            neighbour_radius_m: settings.neighbour_radius_m,
        };
        Ok(Self {
            time,
            pose: Pose::encode(&values)?,
            values,
            yaw: check_signed("yaw", pose.yaw)?,
            yaw_sigma_rad: check_sigma("yaw_sigma_rad", pose.yaw_sigma_rad)?
                .max(settings.yaw_sigma_rad),
            detections,
        })
    }

    /// Returns the time of the scan.
    pub fn get_time(&self) -> MonotonicTime {
        self.time
    }

    /// Returns the pose to send to peers.
    pub fn get_pose(&self) -> Pose {
        self.pose
    }

    /// Returns the detections.
    pub fn get_detections(&self) -> &'a [Detection] {
        self.detections
    }

    /// Returns whether the scan is from the last [`SCAN_AGE_MAX`], and not from the future.
    pub fn is_current(&self, now: MonotonicTime) -> bool {
        (self.time..self.time + SCAN_AGE_MAX).contains(&now)
    }

    /// Returns the distance from the pose within which the robot's centre is.
    pub fn get_position_bound_m(&self) -> f64 {
        GATE_SIGMA_COUNT * self.values.position_sigma_m
    }

    /// Returns the position of `detection` in the map's frame.
    pub fn locate_detection(&self, detection: &Detection) -> [f64; 2] {
        let ([x, y], (sine, cosine)) = (self.values.position_m, libm::sincos(self.yaw));
        [
            x + cosine * detection.x - sine * detection.y,
            y + sine * detection.x + cosine * detection.y,
        ]
    }

    /// Returns the distance from [`Self::locate_detection`] within which the object's centre is.
    pub fn compute_detection_bound_m(&self, detection: &Detection) -> f64 {
        let sigma_m = self.values.position_sigma_m;
        GATE_SIGMA_COUNT * libm::sqrt(sigma_m * sigma_m + self.compute_variance(detection))
    }

    /// Returns whether the object of `detection` can be within the neighbour radius.
    pub fn is_near(&self, detection: &Detection) -> bool {
        let radius_m = self.values.neighbour_radius_m + GATE_SIGMA_COUNT * detection.sigma_m;
        Vector(detection.x, detection.y).compute_squared_length() <= radius_m * radius_m
    }

    /// Returns the variance that the sensor and the yaw add to one axis of `detection`.
    pub(crate) fn compute_variance(&self, detection: &Detection) -> f64 {
        let sigma_m = detection.sigma_m.max(SIGMA_MIN_M);
        let squared_range = Vector(detection.x, detection.y).compute_squared_length();
        sigma_m * sigma_m + self.yaw_sigma_rad * self.yaw_sigma_rad * squared_range
    }
}
