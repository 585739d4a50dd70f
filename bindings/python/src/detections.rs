//! The arguments and the result of the planner's check of anonymous detections.

use pyo3::prelude::*;
use qlease_agent::{OwnPose, protocol};

use crate::errors::reject_argument;
use crate::results::{SpeedLimit, format_reason};

/// Where the centre of the robot's footprint was at a scan, in SI units. The velocity is in the frame of
/// `map` too. `sigma_m` is the standard deviation of `x` and `y`. The other two apply if they exceed the
/// agent's settings.
#[pyclass(frozen, module = "qlease")]
pub struct Pose(pub OwnPose);

#[pymethods]
impl Pose {
    #[new]
    #[pyo3(signature = (map, x, y, yaw, vx, vy, sigma_m, *, yaw_sigma_rad=0.0, velocity_sigma_m_s=0.0))]
    #[allow(clippy::too_many_arguments, reason = "Python callers name them")]
    fn new(
        map: String,
        x: f64,
        y: f64,
        yaw: f64,
        vx: f64,
        vy: f64,
        sigma_m: f64,
        yaw_sigma_rad: f64,
        velocity_sigma_m_s: f64,
    ) -> Self {
        Self(OwnPose {
            map,
            x,
            y,
            yaw,
            vx,
            vy,
            sigma_m,
            yaw_sigma_rad,
            velocity_sigma_m_s,
        })
    }

    fn __repr__(&self) -> String {
        format!("<Pose ({}, {}) on {:?}>", self.0.x, self.0.y, self.0.map)
    }
}

/// The centre of one detected object in the robot's frame, in metres: x points forward and y left.
/// `object_class` is "robot", "person", "vehicle" or "other".
#[pyclass(frozen, module = "qlease")]
pub struct Detection(pub qlease_agent::Detection);

#[pymethods]
impl Detection {
    #[new]
    #[pyo3(signature = (x, y, sigma_m, object_class="robot"))]
    fn new(x: f64, y: f64, sigma_m: f64, object_class: &str) -> PyResult<Self> {
        let class = serde_json::from_value(object_class.into())
            .map_err(|error| reject_argument("object_class", error))?;
        Ok(Self(qlease_agent::Detection {
            x,
            y,
            sigma_m,
            class,
        }))
    }

    fn __repr__(&self) -> String {
        format!(
            "<Detection {:?} at ({}, {})>",
            self.0.class, self.0.x, self.0.y
        )
    }
}

/// How fast the robot may move beside the objects of one scan.
#[pyclass(frozen, extends = SpeedLimit, module = "qlease")]
pub struct DetectionResult(pub Vec<protocol::Match>);

#[pymethods]
impl DetectionResult {
    /// What each detection is, in the order of the call.
    #[getter]
    fn get_matches(&self) -> Vec<Match> {
        Vec::from_iter(self.0.iter().cloned().map(Match))
    }

    fn __repr__(this: PyRef<'_, Self>) -> String {
        let limit = this.as_super().format_limit("admitted");
        let limiting_count = this.0.iter().filter(|entry| entry.is_limiting).count();
        format!("<DetectionResult {limit}, {limiting_count} limiting>")
    }
}

/// What one detection is. Its truth value is `is_trusted`.
#[pyclass(frozen, module = "qlease")]
pub struct Match(protocol::Match);

#[pymethods]
impl Match {
    /// The robot whose authenticated position it matches, or None. That robot may be untrusted.
    #[getter]
    fn get_robot_id(&self) -> Option<&str> {
        self.0.robot_id.as_ref().map(|robot_id| robot_id.as_str())
    }

    /// Why it is not trusted, or None if it is.
    #[getter]
    fn get_reason(&self) -> Option<String> {
        format_reason(self.0.reason)
    }

    /// Whether it is a trusted robot.
    #[getter]
    fn is_trusted(&self) -> bool {
        self.0.reason.is_none()
    }

    /// Whether it is a trusted vehicle for whose position a proxy vouches.
    #[getter]
    fn is_proxied(&self) -> bool {
        self.0.proxied
    }

    /// Whether it is a cause of the limit.
    #[getter]
    fn is_limiting(&self) -> bool {
        self.0.is_limiting
    }

    fn __bool__(&self) -> bool {
        self.is_trusted()
    }

    fn __repr__(&self) -> String {
        let robot_id = self.get_robot_id().unwrap_or("None");
        format!(
            "<Match {robot_id}: {}>",
            self.get_reason().as_deref().unwrap_or("trusted")
        )
    }
}
