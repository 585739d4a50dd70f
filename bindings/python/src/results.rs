//! The immutable results of checks.

use pyo3::prelude::*;
use qlease_agent::protocol::{self, Mode};
use qlease_core::{MonotonicTime, VerifiedLease};

/// How fast the robot may move.
#[pyclass(frozen, module = "qlease")]
pub struct Motion(pub protocol::Motion);

#[pymethods]
impl Motion {
    /// Whether the robot is in normal mode.
    #[getter]
    fn is_normal(&self) -> bool {
        self.0.mode == Mode::Normal
    }

    /// Infinity in normal mode, and otherwise the conservative speed. It is never zero.
    #[getter]
    fn get_speed_limit_m_s(&self) -> f64 {
        self.0.speed_limit_m_s.unwrap_or(f64::INFINITY)
    }

    /// The end of normal mode unless the lease is renewed. Zero in conservative mode.
    #[getter]
    fn get_valid_until(&self) -> f64 {
        convert_to_seconds(self.0.valid_until_us)
    }

    /// Why the robot has no lease, or None if it has one.
    #[getter]
    fn get_reason(&self) -> Option<String> {
        format_reason(self.0.reason)
    }

    fn __repr__(&self) -> String {
        format!(
            "<Motion {} m/s: {}>",
            self.get_speed_limit_m_s(),
            self.get_reason().as_deref().unwrap_or("leased")
        )
    }
}

/// The result of a peer check. Its truth value is `is_trusted`.
#[pyclass(frozen, module = "qlease")]
pub struct Verdict(pub qlease_robot::Verdict);

#[pymethods]
impl Verdict {
    /// Whether the peer was trusted in the zone at the time of the check.
    #[getter]
    fn is_trusted(&self) -> bool {
        self.0.is_trusted()
    }

    /// The time from which this verdict is void. Zero for an untrusted peer.
    #[getter]
    fn get_valid_until(&self) -> f64 {
        match self.0 {
            qlease_robot::Verdict::Trusted { valid_until } => convert_to_seconds(valid_until),
            qlease_robot::Verdict::Untrusted(_) => 0.0,
        }
    }

    /// Why the peer is untrusted, or None if it is trusted.
    #[getter]
    fn get_reason(&self) -> Option<String> {
        match self.0 {
            qlease_robot::Verdict::Trusted { .. } => None,
            qlease_robot::Verdict::Untrusted(reason) => format_reason(reason),
        }
    }

    fn __bool__(&self) -> bool {
        self.is_trusted()
    }

    fn __repr__(&self) -> String {
        format!(
            "<Verdict {}>",
            self.get_reason().as_deref().unwrap_or("trusted")
        )
    }
}

/// A verified lease.
#[pyclass(frozen, module = "qlease")]
pub struct Admission(pub VerifiedLease);

#[pymethods]
impl Admission {
    /// The admitted robot.
    #[getter]
    fn get_robot_id(&self) -> &str {
        self.0.grant.robot.as_str()
    }

    /// The time from which the lease is void.
    #[getter]
    fn get_valid_until(&self) -> f64 {
        convert_to_seconds(self.0.valid_until)
    }

    fn __repr__(&self) -> String {
        format!("<Admission {}>", self.get_robot_id())
    }
}

pub fn convert_to_seconds(time: MonotonicTime) -> f64 {
    time.as_micros() as f64 / 1e6
}

/// Spells `reason` as on the agent's socket.
pub fn format_reason(reason: impl serde::Serialize) -> Option<String> {
    Some(serde_json::to_value(reason).ok()?.as_str()?.to_owned())
}
