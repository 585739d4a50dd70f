//! The agent client. Calls that wait for the agent release the global interpreter lock.

use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use qlease_agent::AgentClient;
use qlease_agent::protocol::LimitReason;
use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_robot::peer::MessageAuthenticator;

use crate::detections::{Detection, DetectionResult, Pose};
use crate::entry::{Challenge, convert_to_array};
use crate::errors::{convert_client_error, reject_argument};
use crate::results::{Motion, SpeedLimit, Verdict};
use crate::surroundings::Surroundings;

/// A thread-safe client of the running agent at `socket_path`.
///
/// It reconnects after a restart of the agent. Its contacts end when it is garbage-collected.
#[pyclass(frozen, module = "qlease")]
pub struct Client(AgentClient);

#[pymethods]
impl Client {
    #[new]
    fn new(python: Python<'_>, socket_path: PathBuf) -> PyResult<Self> {
        python
            .detach(|| AgentClient::connect(socket_path))
            .map(Self)
            .map_err(convert_client_error)
    }

    /// Return how fast the robot may move beside the `detections` of the scan that was taken from
    /// `pose` at `time_us` on CLOCK_BOOTTIME. Without `zone`, the site's map gives the zones. It never
    /// waits for the agent, which sends `pose` to nearby robots.
    ///
    /// An unknown zone, a value that is not finite or over 256 detections raise ValueError; apply
    /// `conservative_speed_m_s` then.
    #[pyo3(signature = (pose, detections, time_us, zone=None))]
    fn check_detections(
        &self,
        python: Python<'_>,
        pose: &Pose,
        detections: Vec<PyRef<'_, Detection>>,
        time_us: u64,
        zone: Option<&str>,
    ) -> PyResult<Py<DetectionResult>> {
        let detections = Vec::from_iter(detections.iter().map(|detection| detection.0));
        let result = self
            .0
            .check_detections(&pose.0, &detections, MonotonicTime(time_us), zone);
        let result = result.map_err(convert_client_error)?;
        SpeedLimit::new(result.speed_limit_m_s, result.valid_until_us, result.reason)
            .create_object(python, DetectionResult(result.matches))
    }

    /// Return how fast the robot may move in the zone called `zone` beside `neighbours`, where None
    /// is an unidentified robot. It never waits for the agent, and begins and ends contacts by itself.
    /// The robots in `approaching` are authenticated early and limit nothing.
    ///
    /// An unknown zone or a malformed ID raises ValueError; apply `conservative_speed_m_s` then.
    #[pyo3(signature = (zone, neighbours, approaching=Vec::new()))]
    fn check_surroundings(
        &self,
        python: Python<'_>,
        zone: &str,
        neighbours: Vec<Option<PyBackedStr>>,
        approaching: Vec<PyBackedStr>,
    ) -> PyResult<Py<Surroundings>> {
        let neighbours = Vec::from_iter(neighbours.iter().map(Option::as_deref));
        let approaching = Vec::from_iter(approaching.iter().map(|robot_id| &**robot_id));
        let result = self.0.check_surroundings(zone, &neighbours, &approaching);
        let result = result.map_err(convert_client_error)?;
        SpeedLimit::new(result.speed_limit_m_s, result.valid_until_us, result.reason)
            .create_object(python, Surroundings(result.untrusted))
    }

    /// The agent's conservative speed. It is never zero.
    #[getter]
    fn get_conservative_speed_m_s(&self) -> f64 {
        self.0.get_conservative_speed_m_s()
    }

    /// Whether the agent last said that it only observes.
    #[getter]
    fn is_observe_only(&self) -> bool {
        self.0.is_observe_only()
    }

    /// Return the motion mode now. A dead or frozen agent gives conservative mode, not an exception.
    fn get_motion(&self, python: Python<'_>) -> PyResult<Py<Motion>> {
        let motion = self.0.get_motion();
        let reason = motion.reason.map(LimitReason::Motion);
        SpeedLimit::new(motion.speed_limit_m_s, motion.valid_until_us, reason)
            .create_object(python, Motion(motion.mode))
    }

    /// Return the ID of the zone called `name`. Wait up to 3 s while the agent lacks the names.
    fn find_zone(&self, python: Python<'_>, name: &str) -> PyResult<u16> {
        let zone = python.detach(|| self.0.find_zone(name));
        Ok(zone.map_err(convert_client_error)?.0)
    }

    /// Return whether `robot_id` is trusted in `zone` now, without waiting for the agent.
    fn check_peer(&self, robot_id: &str, zone: u16) -> Verdict {
        let (verdict, is_proxied) = self.0.check_marked_peer(robot_id, ZoneId(zone));
        Verdict(verdict, is_proxied)
    }

    /// Start to authenticate `robot_id`. `address` ("IP:PORT") has no effect.
    #[pyo3(signature = (robot_id, address=None))]
    fn begin_contact(
        &self,
        python: Python<'_>,
        robot_id: &str,
        address: Option<&str>,
    ) -> PyResult<()> {
        let robot_id = parse_robot_id(robot_id)?;
        let address = address
            .map(str::parse)
            .transpose()
            .map_err(|error| reject_argument("address", error))?;
        python
            .detach(|| self.0.begin_contact(&robot_id, address))
            .map_err(convert_client_error)
    }

    /// End the contact with `robot_id`, if there is one.
    fn end_contact(&self, python: Python<'_>, robot_id: &str) -> PyResult<()> {
        let robot_id = parse_robot_id(robot_id)?;
        python
            .detach(|| self.0.end_contact(&robot_id))
            .map_err(convert_client_error)
    }

    /// Return the 24 bytes to send to `robot_id` together with `payload`.
    fn authenticate_message(
        &self,
        python: Python<'_>,
        robot_id: &str,
        payload: &[u8],
    ) -> PyResult<[u8; MessageAuthenticator::SIZE]> {
        let robot_id = parse_robot_id(robot_id)?;
        Ok(python
            .detach(|| self.0.authenticate_message(&robot_id, payload))
            .map_err(convert_client_error)?
            .0)
    }

    /// Return a trusting verdict if `payload` is a new message from `robot_id` and that peer is
    /// trusted in `zone`, and otherwise raise RejectedError.
    fn verify_message(
        &self,
        python: Python<'_>,
        robot_id: &str,
        zone: u16,
        payload: &[u8],
        authenticator: &[u8],
    ) -> PyResult<Verdict> {
        let robot_id = parse_robot_id(robot_id)?;
        let authenticator = MessageAuthenticator(convert_to_array(authenticator, "authenticator")?);
        let valid_until = python
            .detach(|| {
                self.0
                    .verify_message(&robot_id, ZoneId(zone), payload, authenticator)
            })
            .map_err(convert_client_error)?;
        Ok(Verdict(
            qlease_robot::Verdict::Trusted { valid_until },
            false,
        ))
    }

    /// On a lift or charger: challenge whoever claims to be `robot_id`. Raise RejectedError unless
    /// that robot becomes trusted in the zone called `zone` within 3 s.
    fn challenge_robot(
        &self,
        python: Python<'_>,
        robot_id: &str,
        zone: &str,
    ) -> PyResult<Challenge> {
        let robot_id = parse_robot_id(robot_id)?;
        python
            .detach(|| self.0.challenge_robot(&robot_id, zone))
            .map(Challenge)
            .map_err(convert_client_error)
    }

    /// On the robot: return the response to `nonce`, which only `equipment_id` accepts.
    fn answer_challenge(
        &self,
        python: Python<'_>,
        equipment_id: &str,
        nonce: &[u8],
    ) -> PyResult<[u8; MessageAuthenticator::SIZE]> {
        let equipment_id =
            RobotId::new(equipment_id).map_err(|error| reject_argument("equipment_id", error))?;
        let nonce = convert_to_array(nonce, "nonce")?;
        let response = python.detach(|| self.0.answer_challenge(&equipment_id, &nonce));
        Ok(response.map_err(convert_client_error)?.0)
    }

    /// Return the robot's public key, to present to equipment without a network.
    fn export_public_key(&self, python: Python<'_>) -> PyResult<Vec<u8>> {
        let public_key = python.detach(|| self.0.export_public_key());
        Ok(public_key.map_err(convert_client_error)?.into())
    }

    /// Return the response to that equipment's `message`. It has the pose of a call of
    /// `check_detections` in the last 300 ms.
    fn answer_holder_challenge(&self, python: Python<'_>, message: &[u8]) -> PyResult<Vec<u8>> {
        let message = convert_to_array(message, "message")?;
        python
            .detach(|| self.0.answer_holder_challenge(&message))
            .map_err(convert_client_error)
    }

    /// Return the robot's self-contained lease, to present to a lift or charger.
    fn export_lease(&self, python: Python<'_>) -> PyResult<Vec<u8>> {
        python
            .detach(|| self.0.export_lease())
            .map_err(convert_client_error)
    }
}

fn parse_robot_id(text: &str) -> PyResult<RobotId> {
    RobotId::new(text).map_err(|error| reject_argument("robot_id", error))
}
