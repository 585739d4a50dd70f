//! The immutable results of checks.

use pyo3::PyClass;
use pyo3::prelude::*;
use qlease_agent::protocol::{LimitReason, Mode};
use qlease_core::{MonotonicTime, VerifiedLease};

/// What every answer about the robot's speed has.
#[pyclass(frozen, subclass, module = "qlease")]
pub struct SpeedLimit {
    speed_limit_m_s: Option<f64>,
    valid_until: MonotonicTime,
    reason: Option<LimitReason>,
}

impl SpeedLimit {
    pub fn new(
        speed_limit_m_s: Option<f64>,
        valid_until: MonotonicTime,
        reason: Option<LimitReason>,
    ) -> Self {
        Self {
            speed_limit_m_s,
            valid_until,
            reason,
        }
    }

    /// Creates the Python object of `result`, whose class extends this one.
    pub fn create_object<T: PyClass<BaseType = Self>>(
        self,
        python: Python<'_>,
        result: T,
    ) -> PyResult<Py<T>> {
        Py::new(python, PyClassInitializer::from(self).add_subclass(result))
    }

    /// Formats the limit and its reason, or `default_reason` without one.
    pub fn format_limit(&self, default_reason: &str) -> String {
        let reason = self.get_reason().unwrap_or_else(|| default_reason.into());
        format!("{} m/s: {reason}", self.get_speed_limit_m_s())
    }
}

#[pymethods]
impl SpeedLimit {
    /// Infinity or the conservative speed. It is never zero.
    #[getter]
    fn get_speed_limit_m_s(&self) -> f64 {
        self.speed_limit_m_s.unwrap_or(f64::INFINITY)
    }

    /// The first deadline of the lease, the scan and the trusted robots. Zero in conservative mode.
    #[getter]
    fn get_valid_until(&self) -> f64 {
        convert_to_seconds(self.valid_until)
    }

    /// Why the limit applies even without a neighbour, or None.
    #[getter]
    fn get_reason(&self) -> Option<String> {
        format_reason(self.reason)
    }
}

/// How fast the robot may move by its own lease.
#[pyclass(frozen, extends = SpeedLimit, module = "qlease")]
pub struct Motion(pub Mode);

#[pymethods]
impl Motion {
    /// Whether the robot is in normal mode.
    #[getter]
    fn is_normal(&self) -> bool {
        self.0 == Mode::Normal
    }

    fn __repr__(this: PyRef<'_, Self>) -> String {
        format!("<Motion {}>", this.as_super().format_limit("leased"))
    }
}

/// The result of a peer check. Its truth value is `is_trusted`.
#[pyclass(frozen, module = "qlease")]
pub struct Verdict(pub qlease_robot::Verdict, pub bool);

#[pymethods]
impl Verdict {
    /// Whether the peer was trusted in the zone at the time of the check.
    #[getter]
    fn is_trusted(&self) -> bool {
        self.0.is_trusted()
    }

    /// Whether the peer is a trusted vehicle without an agent, for which a proxy speaks.
    #[getter]
    fn is_proxied(&self) -> bool {
        self.1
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

fn convert_to_seconds(time: MonotonicTime) -> f64 {
    time.as_micros() as f64 / 1e6
}

/// Spells `reason` as on the agent's socket.
pub fn format_reason(reason: impl serde::Serialize) -> Option<String> {
    Some(serde_json::to_value(reason).ok()?.as_str()?.to_owned())
}
