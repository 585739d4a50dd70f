//! The result of the planner's check.

use pyo3::prelude::*;
use qlease_agent::protocol;

use crate::results::{SpeedLimit, format_reason};

/// How fast the robot may move in one zone, beside one set of neighbours.
#[pyclass(frozen, extends = SpeedLimit, module = "qlease")]
pub struct Surroundings(pub Vec<protocol::UntrustedNeighbour>);

#[pymethods]
impl Surroundings {
    /// The untrusted neighbours in the order of the call, with each ID once.
    #[getter]
    fn get_untrusted(&self) -> Vec<UntrustedNeighbour> {
        Vec::from_iter(self.0.iter().cloned().map(UntrustedNeighbour))
    }

    fn __repr__(this: PyRef<'_, Self>) -> String {
        let limit = this.as_super().format_limit("admitted");
        format!("<Surroundings {limit}, {} untrusted>", this.0.len())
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
