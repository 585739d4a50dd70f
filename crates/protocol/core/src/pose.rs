//! The position that a key proof covers (P6), and the measurement of its age.
//!
//! A robot passes each [`Pose`] to its [`PoseClock`], which stamps it for a sync. The proof for each
//! recipient covers that [`StampedPose`] and the [`ClockEcho`] of the recipient's [`PairClock`]. The
//! recipient verifies the proof, and its own `PairClock` then yields a [`PeerPose`].

mod clock;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::clock::{ClockEcho, POSE_AGE_MAX, PairClock, PeerPose, PoseClock, StampedPose};
use crate::Digest;

/// The number of standard deviations that bound the error of a position.
pub const GATE_SIGMA_COUNT: f64 = 5.0;
/// The largest distance of a coordinate from the origin of its map.
pub const COORDINATE_MAX_M: f64 = 33_000.0;
/// The largest component of a velocity.
pub const SPEED_MAX_M_S: f64 = 32.0;
/// The largest acceleration bound.
pub const ACCELERATION_MAX_M_S2: f64 = 25.0;
/// The largest neighbour radius.
pub const NEIGHBOUR_RADIUS_MAX_M: f64 = 60.0;
/// The largest distance by which encoding moves a position.
pub const POSITION_ROUNDING_M: f64 = 0.003;
/// The largest difference that encoding makes to a velocity.
pub const VELOCITY_ROUNDING_M_S: f64 = 0.001;

const POSITION_UNIT_M: f64 = 0.004;
const VELOCITY_UNIT_M_S: f64 = 0.001;
/// In metres for a position, and in metres a second for a velocity.
const SIGMA_UNIT: f64 = 0.002;
const ACCELERATION_UNIT_M_S2: f64 = 0.1;
const RADIUS_UNIT_M: f64 = 0.25;

/// Identifies a coordinate frame by 32 bits of the hash of its name.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct MapTag(pub u32);

impl MapTag {
    /// Computes the tag of the map `map_id`.
    pub fn compute(map_id: &str) -> Self {
        let [a, b, c, d, ..] = Digest::compute("qlease/map-tag", map_id).0;
        Self(u32::from_le_bytes([a, b, c, d]))
    }
}

/// The values of a [`Pose`] in SI units. Vectors are in the map's frame, and each standard deviation
/// is that of one axis.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PoseValues {
    /// The coordinate frame.
    pub map: MapTag,
    /// The centre of the robot's footprint.
    pub position_m: [f64; 2],
    /// The velocity of that centre.
    pub velocity_m_s: [f64; 2],
    /// The standard deviation of `position_m`. Above 0.508 it decodes as infinite.
    pub position_sigma_m: f64,
    /// The standard deviation of `velocity_m_s`. Above 0.508 it decodes as infinite.
    pub velocity_sigma_m_s: f64,
    /// The bound on the centre's acceleration in any direction, emergency stops included.
    pub acceleration_max_m_s2: f64,
    /// The distance within which the robot must trust every other. Gateways introduce peers by it.
    pub neighbour_radius_m: f64,
}

/// A value that is not finite or outside its range.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("{parameter} is {value}, expected a finite number from {minimum} to {maximum}")]
pub struct RangeError {
    /// The name of the value.
    pub parameter: &'static str,
    value: f64,
    minimum: f64,
    maximum: f64,
}

/// Returns `value` if it is finite and from `minimum` to `maximum`.
#[inline]
pub fn check_range(
    parameter: &'static str,
    value: f64,
    minimum: f64,
    maximum: f64,
) -> Result<f64, RangeError> {
    if value.is_finite() && (minimum..=maximum).contains(&value) {
        return Ok(value);
    }
    Err(RangeError {
        parameter,
        value,
        minimum,
        maximum,
    })
}

/// A robot's position, velocity and error bounds in 18 bytes. Every byte sequence is a valid pose.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Pose {
    map: MapTag,
    /// Little-endian signed integers of 24 bits.
    position: [[u8; 3]; 2],
    velocity: [i16; 2],
    position_sigma: u8,
    velocity_sigma: u8,
    acceleration_max: u8,
    neighbour_radius: u8,
}

impl Pose {
    /// Encodes `values`. Vectors are rounded to the nearest unit, and bounds are rounded up.
    #[inline(always)]
    pub fn encode(values: &PoseValues) -> Result<Self, RangeError> {
        let encode_coordinate = |parameter, value| {
            let value = check_range(parameter, value, -COORDINATE_MAX_M, COORDINATE_MAX_M)?;
            let [low, middle, high, _] = round_to_nearest(value / POSITION_UNIT_M).to_le_bytes();
            Ok([low, middle, high])
        };
        let encode_speed = |parameter, value| {
            let value = check_range(parameter, value, -SPEED_MAX_M_S, SPEED_MAX_M_S)?;
            Ok(round_to_nearest(value / VELOCITY_UNIT_M_S) as i16)
        };
        let encode_bound = |parameter, value, unit: f64, maximum| {
            let value = check_range(parameter, value, 0.0, maximum)?;
            let unit_count = (value / unit) as u8;
            Ok(unit_count.saturating_add((f64::from(unit_count) * unit < value).into()))
        };
        let ([x, y], [vx, vy]) = (values.position_m, values.velocity_m_s);
        Ok(Self {
            map: values.map,
            position: [encode_coordinate("x", x)?, encode_coordinate("y", y)?],
            velocity: [encode_speed("vx", vx)?, encode_speed("vy", vy)?],
            position_sigma: encode_bound(
                "sigma_m",
                values.position_sigma_m,
                SIGMA_UNIT,
                f64::INFINITY,
            )?,
            velocity_sigma: encode_bound(
                "velocity_sigma_m_s",
                values.velocity_sigma_m_s,
                SIGMA_UNIT,
                f64::INFINITY,
            )?,
            acceleration_max: encode_bound(
                "acceleration_max_m_s2",
                values.acceleration_max_m_s2,
                ACCELERATION_UNIT_M_S2,
                ACCELERATION_MAX_M_S2,
            )?,
            neighbour_radius: encode_bound(
                "neighbour_radius_m",
                values.neighbour_radius_m,
                RADIUS_UNIT_M,
                NEIGHBOUR_RADIUS_MAX_M,
            )?,
        })
    }

    /// Returns the values in SI units.
    #[inline]
    pub fn decode(&self) -> PoseValues {
        let decode_sigma = |unit_count| match unit_count {
            u8::MAX => f64::INFINITY,
            _ => f64::from(unit_count) * SIGMA_UNIT,
        };
        PoseValues {
            map: self.map,
            position_m: self.position.map(|[low, middle, high]| {
                f64::from(i32::from_le_bytes([0, low, middle, high]) >> 8) * POSITION_UNIT_M
            }),
            velocity_m_s: self
                .velocity
                .map(|speed| f64::from(speed) * VELOCITY_UNIT_M_S),
            position_sigma_m: decode_sigma(self.position_sigma),
            velocity_sigma_m_s: decode_sigma(self.velocity_sigma),
            acceleration_max_m_s2: f64::from(self.acceleration_max) * ACCELERATION_UNIT_M_S2,
            neighbour_radius_m: f64::from(self.neighbour_radius) * RADIUS_UNIT_M,
        }
    }
}

fn round_to_nearest(value: f64) -> i32 {
    (value + 0.5_f64.copysign(value)) as i32
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    pub(super) const VALUES: PoseValues = PoseValues {
        map: MapTag(7),
        position_m: [12.1, -3.4],
        velocity_m_s: [1.5, 0.0],
        position_sigma_m: 0.03,
        velocity_sigma_m_s: 0.02,
        acceleration_max_m_s2: 2.0,
        neighbour_radius_m: 5.0,
    };

    proptest! {
        #[test]
        fn encoding_stays_within_the_rounding_bounds_and_never_lowers_a_bound(
            position_m in prop::array::uniform2(-COORDINATE_MAX_M..=COORDINATE_MAX_M),
            velocity_m_s in prop::array::uniform2(-SPEED_MAX_M_S..=SPEED_MAX_M_S),
            [position_sigma_m, velocity_sigma_m_s] in prop::array::uniform2(0.0..1.0),
            acceleration_max_m_s2 in 0.0..=ACCELERATION_MAX_M_S2,
            neighbour_radius_m in 0.0..=NEIGHBOUR_RADIUS_MAX_M,
        ) {
            let values = PoseValues {
                map: MapTag(7), position_m, velocity_m_s, position_sigma_m, velocity_sigma_m_s,
                acceleration_max_m_s2, neighbour_radius_m,
            };
            let pose = Pose::encode(&values).unwrap();
            prop_assert_eq!(borsh::object_length(&pose).unwrap(), 18);
            let decoded = pose.decode();
            let compute_distance = |a: [f64; 2], b: [f64; 2]| (a[0] - b[0]).hypot(a[1] - b[1]);
            prop_assert!(compute_distance(decoded.position_m, position_m) <= POSITION_ROUNDING_M);
            prop_assert!(compute_distance(decoded.velocity_m_s, velocity_m_s) <= VELOCITY_ROUNDING_M_S);
            prop_assert!(decoded.position_sigma_m >= position_sigma_m);
            prop_assert!(decoded.velocity_sigma_m_s >= velocity_sigma_m_s);
            prop_assert!(decoded.acceleration_max_m_s2 >= acceleration_max_m_s2);
            prop_assert!(decoded.neighbour_radius_m >= neighbour_radius_m);
        }
    }

    #[test]
    fn invalid_value_is_refused_by_name() {
        let cases = [
            (
                "x",
                PoseValues {
                    position_m: [f64::NAN, 0.0],
                    ..VALUES
                },
            ),
            (
                "y",
                PoseValues {
                    position_m: [0.0, 33_001.0],
                    ..VALUES
                },
            ),
            (
                "vy",
                PoseValues {
                    velocity_m_s: [0.0, -33.0],
                    ..VALUES
                },
            ),
            (
                "sigma_m",
                PoseValues {
                    position_sigma_m: -0.01,
                    ..VALUES
                },
            ),
            (
                "sigma_m",
                PoseValues {
                    position_sigma_m: f64::INFINITY,
                    ..VALUES
                },
            ),
            (
                "acceleration_max_m_s2",
                PoseValues {
                    acceleration_max_m_s2: 26.0,
                    ..VALUES
                },
            ),
        ];
        for (parameter, values) in cases {
            assert_eq!(Pose::encode(&values).unwrap_err().parameter, parameter);
        }
    }
}
