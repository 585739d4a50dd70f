//! The challenge with which equipment, such as a lift or a charger, admits a robot.

use pyo3::prelude::*;
use qlease_agent::EntryChallenge;
use qlease_robot::peer::MessageAuthenticator;

use crate::errors::{convert_client_error, reject_argument};
use crate::results::Verdict;

/// A request for entry in progress. It holds a connection to the agent until it is answered or
/// garbage-collected.
#[pyclass(module = "qlease")]
pub struct Challenge(pub(crate) EntryChallenge);

#[pymethods]
impl Challenge {
    /// The 32 bytes to send to the requester.
    #[getter]
    fn get_nonce(&self) -> [u8; EntryChallenge::NONCE_SIZE] {
        *self.0.get_nonce()
    }

    /// Return a trusting verdict if `response` comes from the holder of the admitted robot's key, and
    /// otherwise raise RejectedError. A challenge accepts one attempt.
    fn verify_response(&mut self, python: Python<'_>, response: &[u8]) -> PyResult<Verdict> {
        let response = MessageAuthenticator(convert_to_array(response, "response")?);
        let valid_until = python
            .detach(|| self.0.verify_response(response))
            .map_err(convert_client_error)?;
        Ok(Verdict(
            qlease_robot::Verdict::Trusted { valid_until },
            false,
        ))
    }
}

/// Checks the size of the argument called `name`.
pub(crate) fn convert_to_array<const SIZE: usize>(
    bytes: &[u8],
    name: &str,
) -> PyResult<[u8; SIZE]> {
    bytes.try_into().map_err(|_| {
        reject_argument(
            name,
            format_args!("size is {} bytes, expected {SIZE}", bytes.len()),
        )
    })
}
