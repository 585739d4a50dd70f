//! The challenge with which equipment, such as a lift or a charger, admits a robot.
//!
//! The equipment runs an agent of its own, so its verdict follows epochs and quorum time. The
//! response is a message authenticator over the challenge, which only the robot's key can produce.

use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_robot::peer::{CHALLENGE_TIMEOUT, MessageAuthenticator};

use super::{AgentClient, ClientError, Connection, expect_authenticator, expect_trust};
use crate::protocol::{ErrorCode, Request, RequestError, Response};
use crate::store::generate_seed;

/// How long either side waits for its contact with the other. It covers a failover of the gateway.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A request for entry in progress. It holds a contact and one connection to the agent.
#[derive(Debug)]
pub struct EntryChallenge {
    /// Absent after the first response.
    connection: Option<Connection>,
    robot_id: RobotId,
    zone: ZoneId,
    nonce: [u8; Self::NONCE_SIZE],
    deadline: MonotonicTime,
}

impl AgentClient {
    /// On the equipment: challenges whoever claims to be `robot_id`. Fails unless that robot becomes
    /// trusted in the zone called `zone` within 3 s.
    pub fn challenge_robot(
        &self,
        robot_id: &RobotId,
        zone: &str,
    ) -> Result<EntryChallenge, ClientError> {
        let deadline = read_monotonic_time() + CONTACT_TIMEOUT;
        let zone = self.wait_for_zone(zone, deadline)?;
        let request = Request::CheckPeer {
            robot_id: robot_id.clone(),
            zone,
        };
        let (connection, _) = self.wait_for_contact(robot_id, &request, expect_trust, deadline)?;
        Ok(EntryChallenge {
            connection: Some(connection),
            robot_id: robot_id.clone(),
            zone,
            nonce: generate_seed(),
            deadline: read_monotonic_time() + CHALLENGE_TIMEOUT,
        })
    }

    /// On the robot: computes the response to `nonce`, which only `equipment_id` accepts.
    pub fn answer_challenge(
        &self,
        equipment_id: &RobotId,
        nonce: &[u8; EntryChallenge::NONCE_SIZE],
    ) -> Result<MessageAuthenticator, ClientError> {
        let request = Request::AuthenticateMessage {
            robot_id: equipment_id.clone(),
            payload: create_payload(nonce),
        };
        let deadline = read_monotonic_time() + CONTACT_TIMEOUT;
        Ok(self
            .wait_for_contact(equipment_id, &request, expect_authenticator, deadline)?
            .1)
    }

    /// Returns the ID of the zone called `name`. It waits up to 3 s while the agent lacks the names.
    pub fn find_zone(&self, name: &str) -> Result<ZoneId, ClientError> {
        self.wait_for_zone(name, read_monotonic_time() + CONTACT_TIMEOUT)
    }

    fn wait_for_zone(&self, name: &str, deadline: MonotonicTime) -> Result<ZoneId, ClientError> {
        retry_while_refused(deadline, || {
            if let Ok(Some(zone)) = self.subscription.read_mirror().zones.find_zone(name) {
                return Ok(zone);
            }
            // This makes the agent fetch a name that it lacks. For a known zone, the agent would
            // report equipment without zones as slowed.
            self.check_surroundings(name, &[], &[])?;
            Err(RequestError::new(ErrorCode::NotReady, "agent has no zone names yet").into())
        })
    }

    /// Repeats `request` until `extract` accepts its response. The contact belongs to a new
    /// connection, so it is independent of the application's contacts.
    fn wait_for_contact<T>(
        &self,
        robot_id: &RobotId,
        request: &Request,
        extract: fn(Response) -> Result<T, ClientError>,
        deadline: MonotonicTime,
    ) -> Result<(Connection, T), ClientError> {
        let (mut connection, _) = Connection::open(&self.socket_path)?;
        connection.send_request(&Request::BeginContact {
            robot_id: robot_id.clone(),
            address: None,
        })?;
        let value = retry_while_refused(deadline, || {
            connection.send_request(request).and_then(extract)
        })?;
        Ok((connection, value))
    }
}

impl EntryChallenge {
    /// The size of a nonce in bytes.
    pub const NONCE_SIZE: usize = 32;

    /// Returns the bytes to send to the requester.
    pub fn get_nonce(&self) -> &[u8; Self::NONCE_SIZE] {
        &self.nonce
    }

    /// Returns until when the robot is admitted, if `response` comes from the holder of its key. A
    /// challenge accepts one attempt, within 60 s.
    pub fn verify_response(
        &mut self,
        response: MessageAuthenticator,
    ) -> Result<MonotonicTime, ClientError> {
        let mut connection = self.connection.take().ok_or_else(|| {
            RequestError::new(ErrorCode::Rejected, "challenge was already answered")
        })?;
        if read_monotonic_time() >= self.deadline {
            let message = format!(
                "challenge exceeded its timeout of {CHALLENGE_TIMEOUT:?}; create a new one"
            );
            return Err(RequestError::new(ErrorCode::Rejected, message).into());
        }
        let result = connection.send_request(&Request::VerifyResponse {
            robot_id: self.robot_id.clone(),
            zone: self.zone,
            payload: create_payload(&self.nonce),
            authenticator: response.0,
        });
        expect_trust(result?)
    }
}

fn retry_while_refused<T>(
    deadline: MonotonicTime,
    mut attempt: impl FnMut() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    loop {
        match attempt() {
            Err(ClientError::Refused(_)) if read_monotonic_time() < deadline => {
                std::thread::sleep(POLL_INTERVAL)
            }
            result => return result,
        }
    }
}

fn create_payload(nonce: &[u8]) -> Vec<u8> {
    [b"qlease/entry\0", nonce].concat()
}
