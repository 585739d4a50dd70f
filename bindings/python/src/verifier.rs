//! Offline lease verification.

use std::path::PathBuf;

use pyo3::prelude::*;
use qlease_core::ZoneId;
use qlease_core::pose::MapTag;

use crate::entry::convert_to_array;
use crate::errors::{RejectedError, reject_argument};
use crate::results::Admission;

/// Verifies the leases of the site called `site` without an agent or a network.
#[pyclass(frozen, module = "qlease")]
pub struct LeaseVerifier(qlease_agent::LeaseVerifier);

#[pymethods]
impl LeaseVerifier {
    #[new]
    fn new(trust_bundle_path: PathBuf, site: &str) -> PyResult<Self> {
        let bundle = qlease_config::read_trust_bundle(&trust_bundle_path)
            .map_err(|error| reject_argument("trust_bundle_path", error))?;
        Ok(Self(qlease_agent::LeaseVerifier::new(bundle, site)))
    }

    /// Return the robot that `lease` admits to `zone` now, or raise RejectedError.
    ///
    /// A lease is public, so the caller must compare `robot_id` with the identity of the presenter.
    fn verify_lease(&self, python: Python<'_>, lease: &[u8], zone: u16) -> PyResult<Admission> {
        python
            .detach(|| self.0.verify_lease(lease, ZoneId(zone)))
            .map(Admission)
            .map_err(|error| RejectedError::new_err(error.to_string()))
    }

    /// Challenge whoever presents `public_key`. The result depends on no wall clock.
    fn challenge_holder(&self, public_key: &[u8]) -> PyResult<HolderChallenge> {
        self.0
            .challenge_holder(&convert_to_array(public_key, "public_key")?)
            .map(HolderChallenge)
            .map_err(|error| RejectedError::new_err(error.to_string()))
    }
}

/// The circle in which the centre of an admitted robot must be, with its error bound.
#[pyclass(frozen, module = "qlease")]
pub struct Door(qlease_agent::Door);

#[pymethods]
impl Door {
    #[new]
    fn new(map: &str, x: f64, y: f64, radius_m: f64) -> Self {
        Self(qlease_agent::Door {
            map: MapTag::compute(map),
            position_m: [x, y],
            radius_m,
        })
    }
}

/// A request for entry in progress, on equipment without a network.
#[pyclass(module = "qlease")]
pub struct HolderChallenge(qlease_agent::HolderChallenge);

#[pymethods]
impl HolderChallenge {
    /// The 768 bytes to send to the requester.
    #[getter]
    fn get_message(&self) -> &[u8] {
        self.0.get_message()
    }

    /// Return the robot that sent `response`, if it is admitted to `zone` now and is at `door`, and
    /// otherwise raise RejectedError. If `door` is None, a relayed challenge passes. A challenge accepts
    /// one attempt.
    #[pyo3(signature = (response, zone, door))]
    fn verify_response(
        &mut self,
        python: Python<'_>,
        response: &[u8],
        zone: u16,
        door: Option<&Door>,
    ) -> PyResult<Admission> {
        python
            .detach(|| {
                self.0
                    .verify_response(response, ZoneId(zone), door.map(|door| &door.0))
            })
            .map(Admission)
            .map_err(|error| RejectedError::new_err(error.to_string()))
    }
}
