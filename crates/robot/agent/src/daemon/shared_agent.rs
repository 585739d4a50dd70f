//! Shares the agent between tasks, and dispatches clients' requests.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};

use qlease_core::radio::DATAGRAM_SIZE_MAX;
use qlease_core::{MonotonicTime, RobotId};
use qlease_robot::peer::{ContactError, MessageAuthenticator, MessageError};
use qlease_robot::{Robot, Verdict};
use tokio::sync::{Notify, watch};

use super::agent::Agent;
use super::contacts::ConnectionId;
use super::holder::Holder;
use super::latest_check::Check;
use crate::AgentConfig;
use crate::detections::ScanRequest;
use crate::protocol::{
    ErrorCode, Greeting, PROTOCOL_VERSION, Request, RequestError, Response, check_payload_size,
};
use crate::request_socket::SocketRelay;

/// The agent as the UDP task and the connection tasks share it.
pub(super) struct SharedAgent {
    pub(super) greeting: Greeting,
    /// Wakes the UDP task, which sends the first datagrams and publishes the new state.
    pub(super) contacts_changed: Notify,
    /// Wakes the storage task.
    pub(super) storage_due: Notify,
    /// False from a change of epoch until the storage task has made it durable.
    pub(super) is_epoch_stored: watch::Sender<bool>,
    pub(super) relay: SocketRelay,
    holder: Holder,
    agent: Mutex<Agent>,
}

impl SharedAgent {
    pub(super) fn new(
        robot: Robot,
        key: &qlease_robot::RobotKey,
        config: &AgentConfig,
        relay: SocketRelay,
    ) -> Self {
        let now = qlease_clock::read_monotonic_time();
        Self {
            greeting: Greeting {
                protocol_version: PROTOCOL_VERSION,
                robot_id: config.robot_id.clone(),
                conservative_speed_m_s: config.robot.conservative_speed_m_s,
                time: now,
            },
            contacts_changed: Notify::new(),
            storage_due: Notify::new(),
            is_epoch_stored: watch::Sender::new(true),
            relay,
            holder: Holder {
                key: key.clone(),
                listen_address: config.listen_address,
            },
            agent: Mutex::new(Agent::new(now, robot, config)),
        }
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Agent> {
        self.agent
            .lock()
            .expect("a panic in the robot core stops the agent")
    }

    pub(super) async fn handle_request(
        &self,
        connection: ConnectionId,
        request: Request,
    ) -> Result<Response, RequestError> {
        match request {
            Request::AnswerHolderChallenge { message } => {
                let response = self.holder.answer_challenge(self, &message).await?;
                Ok(Response::HolderResponse { response })
            }
            request => {
                self.handle_local_request(qlease_clock::read_monotonic_time(), connection, request)
            }
        }
    }

    /// Handles a request that needs no gateway.
    fn handle_local_request(
        &self,
        now: MonotonicTime,
        connection: ConnectionId,
        request: Request,
    ) -> Result<Response, RequestError> {
        let agent = &mut *self.lock();
        agent.update_slew_offset();
        let (robot, contacts) = (&mut agent.robot, &mut agent.tracker);
        let own_id = &self.greeting.robot_id;
        let is_response = matches!(request, Request::VerifyResponse { .. });
        match request {
            Request::GetMotion {} => Ok(Response::Motion(agent.get_motion(now))),
            Request::GetStatus {} => Ok(Response::Status(agent.build_status(now))),
            Request::Subscribe {} => Ok(Response::Update(agent.build_state(now))),
            Request::RelayDatagram { address, payload } => {
                self.relay_datagram(robot, address, payload)
            }
            Request::AnswerHolderChallenge { .. } => unreachable!("it needs a gateway"),
            Request::GetPublicKey {} => Ok(Response::PublicKey {
                public_key: self.holder.key.derive_public_key().into(),
            }),
            Request::GetLease {} => export_lease(robot, now).map(|lease| Response::Lease {
                lease: lease.encode(),
            }),
            Request::BeginContact { robot_id, .. } if robot_id == self.greeting.robot_id => {
                Err(ContactError::OwnRobotId(robot_id).into())
            }
            Request::BeginContact { robot_id, .. } => {
                contacts.begin_contact(robot, now, connection, &robot_id)?;
                self.contacts_changed.notify_one();
                Ok(Response::Ok)
            }
            Request::EndContact { robot_id } => {
                contacts.end_contacts(robot, connection, |candidate| *candidate == robot_id);
                self.contacts_changed.notify_one();
                Ok(Response::Ok)
            }
            Request::CheckPeer { robot_id, zone } => {
                let peer = contacts.build_state(robot, now, &robot_id);
                Ok(Response::from_verdict(
                    peer.check_zone(now, zone),
                    peer.proxied,
                ))
            }
            Request::CheckSurroundings {
                zone,
                neighbours,
                approaching,
            } => {
                self.contacts_changed.notify_one();
                let result =
                    agent.check_surroundings(now, own_id, &zone, &neighbours, &approaching);
                let check = Check::Surroundings { zone, neighbours };
                agent.record_check(now, result.as_ref().ok(), check);
                result.map(Response::Surroundings)
            }
            Request::CheckDetections {
                time_us,
                zone,
                pose,
                detections,
            } => {
                self.contacts_changed.notify_one();
                let request = ScanRequest {
                    time_us,
                    zone: zone.as_deref(),
                    pose: &pose,
                    detections: &detections,
                    hashes: Default::default(),
                };
                agent
                    .check_detections(now, own_id, &request)
                    .map(Response::Detections)
            }
            Request::AuthenticateMessage { robot_id, payload } => {
                agent.authenticate_message(now, &robot_id, &payload)
            }
            Request::VerifyMessage {
                robot_id,
                zone,
                payload,
                authenticator,
            }
            | Request::VerifyResponse {
                robot_id,
                zone,
                payload,
                authenticator,
            } => {
                check_payload_size(&payload)?;
                let handle = contacts.get_handle(&robot_id).map_err(MessageError::from);
                let result = handle.and_then(|handle| {
                    let authenticator = MessageAuthenticator(authenticator);
                    if is_response {
                        robot.verify_response(now, handle, zone, &payload, authenticator)
                    } else {
                        robot.verify_message(now, handle, zone, &payload, authenticator)
                    }
                });
                let valid_until =
                    result.map_err(|error| RequestError::new(ErrorCode::Rejected, error))?;
                let verdict = Verdict::Trusted { valid_until };
                Ok(Response::from_verdict(verdict, false))
            }
        }
    }

    fn relay_datagram(
        &self,
        robot: &Robot,
        address: SocketAddr,
        payload: Vec<u8>,
    ) -> Result<Response, RequestError> {
        if payload.len() > DATAGRAM_SIZE_MAX
            || !robot.iter_gateways().any(|gateway| gateway == address)
        {
            let message = format!(
                "cannot relay {} bytes to address {address}, expected at most {DATAGRAM_SIZE_MAX} and a gateway of the agent",
                payload.len()
            );
            return Err(RequestError::new(ErrorCode::InvalidRequest, message));
        }
        self.relay.send_datagram(payload, address);
        Ok(Response::Ok)
    }

    pub(super) fn handle_disconnect(&self, connection: ConnectionId) {
        let agent = &mut *self.lock();
        agent
            .tracker
            .end_contacts(&mut agent.robot, connection, |_| true);
        self.contacts_changed.notify_one();
    }
}

pub(super) fn export_lease(
    robot: &Robot,
    now: MonotonicTime,
) -> Result<qlease_core::Lease, RequestError> {
    let lease = robot
        .export_lease()
        .filter(|_| robot.get_motion_mode(now).is_normal());
    lease.ok_or_else(|| RequestError::new(ErrorCode::NotReady, "robot has no unexpired lease"))
}

impl From<ContactError> for RequestError {
    fn from(error: ContactError) -> Self {
        let code = match error {
            ContactError::TooManyContacts => ErrorCode::LimitReached,
            ContactError::OwnRobotId(_) => ErrorCode::InvalidRequest,
        };
        Self::new(code, error)
    }
}

impl Agent {
    fn authenticate_message(
        &mut self,
        now: MonotonicTime,
        robot_id: &RobotId,
        payload: &[u8],
    ) -> Result<Response, RequestError> {
        check_payload_size(payload)?;
        let handle = self
            .tracker
            .get_handle(robot_id)
            .map_err(MessageError::from);
        let result =
            handle.and_then(|handle| self.robot.authenticate_message(now, handle, payload));
        let MessageAuthenticator(authenticator) =
            result.map_err(|error| RequestError::new(ErrorCode::NotReady, error))?;
        Ok(Response::Authenticator { authenticator })
    }
}
