//! The result of the planner's check.

use pyo3::prelude::*;
use qlease_agent::protocol;

use crate::results::{convert_to_seconds, format_reason};

/// How fast the robot may move in one zone, beside one set of neighbours.
#[pyclass(frozen, module = "qlease")]
pub struct Surroundings(pub protocol::Surroundings);

#[pymethods]
impl Surroundings {
    /// Infinity or the conservative speed. It is never zero.
    #[getter]
    fn get_speed_limit_m_s(&self) -> f64 {
        self.0.speed_limit_m_s.unwrap_or(f64::INFINITY)
    }

    /// The untrusted neighbours in the order of the call, with each ID once.
    #[getter]
    fn get_untrusted(&self) -> Vec<UntrustedNeighbour> {
        Vec::from_iter(self.0.untrusted.iter().cloned().map(UntrustedNeighbour))
    }

    /// The first deadline of the lease and the trusted neighbours. Zero in conservative mode.
    #[getter]
    fn get_valid_until(&self) -> f64 {
        convert_to_seconds(self.0.valid_until_us)
    }

    /// Why the limit applies even without a neighbour, or None.
    #[getter]
    fn get_reason(&self) -> Option<String> {
        format_reason(self.0.reason)
    }

    fn __repr__(&self) -> String {
        format!(
            "<Surroundings {} m/s: {}, {} untrusted>",
            self.get_speed_limit_m_s(),
            self.get_reason().as_deref().unwrap_or("admitted"),
            self.0.untrusted.len()
        )
    }
}

/// A neighbour beside which the robot keeps to the conservative speed.
#[pyclass(frozen, module = "qlease")]
pub struct UntrustedNeighbour(protocol::UntrustedNeighbour);

#[pymethods]
impl UntrustedNeighbour {
    /// The neighbour, or None if it is unidentified.
    #[getter]
    fn get_robot_id(&self) -> Option<&str> {
        self.0.robot_id.as_ref().map(|robot_id| robot_id.as_str())
    }

    /// Why it is untrusted.
    #[getter]
    fn get_reason(&self) -> String {
        format_reason(self.0.reason).expect("every reason serializes as a string")
    }

    fn __repr__(&self) -> String {
        let robot_id = self.get_robot_id().unwrap_or("None");
        format!("<UntrustedNeighbour {robot_id}: {}>", self.get_reason())
    }
}
