//! Recent scans in a frame that follows the robot's velocity instead of its localisation.
//!
//! Tracks compare scans in that frame, so the localisation error does not enter them. A larger jump than
//! that error allows ends the frame, because it may be a real displacement, such as to a second door's sensor.

use alloc::vec::Vec;

use qlease_core::MonotonicTime;

use crate::vector::Vector;
use crate::{GATE_SIGMA_COUNT, Scan};

/// A detected robot in the odometry frame.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Point {
    pub(crate) position: Vector,
    /// Of one axis, from the sensor and the yaw.
    pub(crate) variance: f64,
    /// Its index among the scan's detections.
    pub(crate) index: usize,
}

/// The robot's own motion at one scan.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Odometry {
    pub(crate) time: MonotonicTime,
    pub(crate) position: Vector,
    velocity: Vector,
    /// The sum, over all steps so far, of what acceleration can have added to the error of `position`.
    pub(crate) error_sum_m: f64,
    /// The sum, over all steps so far, of the standard deviation that the velocity has added.
    pub(crate) sigma_sum_m: f64,
    velocity_sigma_m_s: f64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PlacedScan {
    pub(crate) odometry: Odometry,
    /// Added to a position in the map's frame, it gives that in the odometry frame.
    pub(crate) map_offset: Vector,
    /// The variance of one axis of `map_offset`.
    pub(crate) map_variance: f64,
    pub(crate) points: Vec<Point>,
}

impl PlacedScan {
    /// Replaces the content by `scan`, which is not earlier than `previous`.
    #[inline(always)]
    pub(crate) fn assign_scan(&mut self, scan: &Scan, previous: Option<&Odometry>) {
        let values = &scan.values;
        let mut odometry = Odometry {
            time: scan.time,
            velocity: values.velocity_m_s.into(),
            velocity_sigma_m_s: values.velocity_sigma_m_s,
            ..Odometry::default()
        };
        if let Some(previous) = previous {
            // The trapezoid rule is off by at most a quarter of acceleration times step squared.
            let step_s = compute_seconds_between(previous.time, scan.time);
            odometry.position =
                previous.position + (previous.velocity + odometry.velocity) * (step_s / 2.0);
            odometry.error_sum_m =
                previous.error_sum_m + values.acceleration_max_m_s2 * step_s * step_s / 4.0;
            odometry.sigma_sum_m = previous.sigma_sum_m
                + (previous.velocity_sigma_m_s + values.velocity_sigma_m_s) * step_s / 2.0;
        }
        self.odometry = odometry;
        self.map_offset = odometry.position - values.position_m.into();
        self.map_variance = values.position_sigma_m * values.position_sigma_m;
        let (sine, cosine) = libm::sincos(scan.yaw);
        let detections = scan.detections.iter().enumerate();
        let robots = detections.filter(|(_, detection)| detection.class.is_robot());
        self.points.clear();
        self.points.extend(robots.map(|(index, detection)| Point {
            position: odometry.position
                + Vector(cosine, sine) * detection.x
                + Vector(-sine, cosine) * detection.y,
            variance: scan.compute_variance(detection),
            index,
        }));
    }

    /// Returns whether the velocities since `earlier` and the declared errors explain the change of position.
    #[inline(always)]
    pub(crate) fn is_continuous_with(&self, earlier: &Self) -> bool {
        let drift_sigma_m = self.odometry.sigma_sum_m - earlier.odometry.sigma_sum_m;
        let variance = self.map_variance + earlier.map_variance + drift_sigma_m * drift_sigma_m;
        (self.map_offset - earlier.map_offset).compute_length()
            <= self.odometry.error_sum_m - earlier.odometry.error_sum_m
                + GATE_SIGMA_COUNT * libm::sqrt(variance)
    }
}

/// Returns `end - start`, which may be negative.
pub(crate) fn compute_seconds_between(start: MonotonicTime, end: MonotonicTime) -> f64 {
    (end.as_micros() as f64 - start.as_micros() as f64) * 1e-6
}
