//! The client that applications and the C and Python bindings use.
//!
//! A background thread copies the agent's stream of changes into the application's process. Motion
//! mode and verdicts are read from that copy and compared with the clock at each call, so they never
//! wait for the agent and never outlive a deadline.

mod connection;
mod entry;
mod mirror;
mod name_cache;
mod scan_buffer;
mod sensed_robots;
mod session;
mod stream;
mod subscription;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_detection::{Detection, OwnPose};
use qlease_robot::Verdict;
use qlease_robot::holder::{MESSAGE_SIZE, PUBLIC_KEY_SIZE};
use qlease_robot::peer::MessageAuthenticator;

use self::connection::create_deadline;
pub use self::connection::{ClientError, Connection};
pub use self::entry::EntryChallenge;
use self::sensed_robots::SensedRobots;
use self::session::{ApplicationSession, EndedContacts};
use self::subscription::Subscription;
use crate::detections::{DetectionResult, Match, ScanRequest};
use crate::protocol::{
    ErrorCode, Motion, Request, RequestError, Response, Status, Surroundings, check_payload_size,
};

/// A thread-safe client of one agent. It reconnects after a restart of the agent and begins its
/// contacts again. Dropping it ends them.
///
/// A forked child must connect its own client. It may drop the inherited one, whose requests fail.
#[derive(Debug)]
pub struct AgentClient {
    socket_path: PathBuf,
    subscription: Subscription,
    session: Arc<parking_lot::Mutex<ApplicationSession>>,
    ended_contacts: EndedContacts,
}

impl AgentClient {
    /// Connects to the running agent at `socket_path`.
    pub fn connect(socket_path: impl AsRef<Path>) -> Result<Self, ClientError> {
        let socket_path = std::path::absolute(socket_path)?;
        let ended_contacts = EndedContacts::default();
        let session = Arc::new(parking_lot::Mutex::new(ApplicationSession::new(
            socket_path.clone(),
            Arc::clone(&ended_contacts),
        )));
        Ok(Self {
            subscription: Subscription::start(socket_path.clone(), Arc::clone(&session))?,
            socket_path,
            session,
            ended_contacts,
        })
    }

    /// Returns how fast the robot may move beside the `detections` of the scan that was taken at
    /// `time` from `pose`, and which robot each one is. Without `zone`, the site's map gives the zones.
    /// It never waits for the agent, which sends `pose` to nearby robots.
    ///
    /// # Errors
    ///
    /// If `zone` is unknown, a value is not finite or out of range, or there are more than 256
    /// detections. The caller then applies [`Self::get_conservative_speed_m_s`].
    pub fn check_detections(
        &self,
        pose: &OwnPose,
        detections: &[Detection],
        time: MonotonicTime,
        zone: Option<&str>,
    ) -> Result<DetectionResult, ClientError> {
        self.check_detections_with_buffer(pose, detections, time, zone, Vec::new())
    }

    /// Does [`Self::check_detections`] without allocating, if `matches` are those of an earlier result.
    #[inline(always)]
    pub fn check_detections_with_buffer(
        &self,
        pose: &OwnPose,
        detections: &[Detection],
        time: MonotonicTime,
        zone: Option<&str>,
        matches: Vec<Match>,
    ) -> Result<DetectionResult, ClientError> {
        let request = ScanRequest {
            time_us: time,
            zone,
            pose,
            detections,
            hashes: Default::default(),
        };
        Ok(self.subscription.check_detections(&request, matches)?)
    }

    /// Returns how fast the robot may move in the zone called `zone` beside `neighbours`, where
    /// `None` is an unidentified robot. It never waits for the agent: a dead or frozen agent gives
    /// the conservative speed, not an error.
    ///
    /// The agent keeps a contact with each robot for as long as calls name it. Those in
    /// `approaching` are authenticated early, and do not affect the result.
    ///
    /// # Errors
    ///
    /// If `zone` is unknown, an ID is malformed, or there are more than
    /// [`SENSED_ROBOT_COUNT_MAX`](crate::protocol::SENSED_ROBOT_COUNT_MAX) robots. The caller then
    /// applies [`Self::get_conservative_speed_m_s`].
    pub fn check_surroundings(
        &self,
        zone: &str,
        neighbours: &[Option<&str>],
        approaching: &[&str],
    ) -> Result<Surroundings, ClientError> {
        let robots = SensedRobots {
            zone,
            neighbours,
            approaching,
        };
        Ok(self.subscription.check_surroundings(robots)?)
    }

    /// Returns the agent's conservative speed, without waiting for the agent. It is never zero.
    #[inline]
    pub fn get_conservative_speed_m_s(&self) -> f64 {
        self.subscription
            .read_mirror()
            .greeting
            .conservative_speed_m_s
    }

    /// Returns whether the agent last said that it only observes, without waiting for it.
    pub fn is_observe_only(&self) -> bool {
        self.subscription.read_mirror().zones.observe_only
    }

    /// Returns the motion mode now, without waiting for the agent.
    #[inline]
    pub fn get_motion(&self) -> Motion {
        self.subscription.read_mirror().get_motion()
    }

    /// Returns whether `robot_id` is trusted in `zone` now, without waiting for the agent.
    #[inline]
    pub fn check_peer(&self, robot_id: &str, zone: ZoneId) -> Verdict {
        self.check_marked_peer(robot_id, zone).0
    }

    /// Does [`Self::check_peer`], and also returns whether a proxy speaks for the trusted peer.
    #[inline]
    pub fn check_marked_peer(&self, robot_id: &str, zone: ZoneId) -> (Verdict, bool) {
        self.subscription.read_mirror().check_peer(robot_id, zone)
    }

    /// Starts to authenticate `robot_id`. `address` has no effect.
    pub fn begin_contact(
        &self,
        robot_id: &RobotId,
        address: Option<SocketAddr>,
    ) -> Result<(), ClientError> {
        self.call_session(|session, deadline| session.begin_contact(robot_id, address, deadline))
    }

    /// Ends this client's contact with `robot_id`, if it has one.
    pub fn end_contact(&self, robot_id: &RobotId) -> Result<(), ClientError> {
        let mut has_session = false;
        let result = self.call_session(|session, deadline| {
            has_session = true;
            session.end_contact(robot_id, deadline)
        });
        if !has_session && !self.subscription.is_inherited() {
            lock_mutex(&self.ended_contacts).insert(robot_id.clone());
        }
        result
    }

    /// Computes the authenticator to send to `robot_id` together with `payload`.
    pub fn authenticate_message(
        &self,
        robot_id: &RobotId,
        payload: &[u8],
    ) -> Result<MessageAuthenticator, ClientError> {
        check_payload_size(payload)?;
        expect_authenticator(self.send_request(&Request::AuthenticateMessage {
            robot_id: robot_id.clone(),
            payload: payload.to_vec(),
        })?)
    }

    /// Verifies that `payload` is a new message from `robot_id`, and returns until when that peer
    /// is trusted in `zone`.
    pub fn verify_message(
        &self,
        robot_id: &RobotId,
        zone: ZoneId,
        payload: &[u8],
        authenticator: MessageAuthenticator,
    ) -> Result<MonotonicTime, ClientError> {
        check_payload_size(payload)?;
        let request = Request::VerifyMessage {
            robot_id: robot_id.clone(),
            zone,
            payload: payload.to_vec(),
            authenticator: authenticator.0,
        };
        expect_trust(self.send_request(&request)?)
    }

    /// Returns the robot's encoded lease, to present to a [`LeaseVerifier`](crate::LeaseVerifier).
    pub fn export_lease(&self) -> Result<Vec<u8>, ClientError> {
        match self.send_request(&Request::GetLease {})? {
            Response::Lease { lease } => Ok(lease),
            response => Err(ClientError::from_unexpected(&response)),
        }
    }

    /// Returns the robot's public key, for [`LeaseVerifier::challenge_holder`](crate::LeaseVerifier).
    pub fn export_public_key(&self) -> Result<[u8; PUBLIC_KEY_SIZE], ClientError> {
        let response = self.send_request(&Request::GetPublicKey {})?;
        if let Response::PublicKey { public_key } = &response
            && let Ok(public_key) = public_key.as_slice().try_into()
        {
            return Ok(public_key);
        }
        Err(ClientError::from_unexpected(&response))
    }

    /// Returns the response to the `message` of a [`HolderChallenge`](crate::HolderChallenge). The agent
    /// fetches quorum time for it, and adds the pose of a check of detections in the last 300 ms.
    pub fn answer_holder_challenge(
        &self,
        message: &[u8; MESSAGE_SIZE],
    ) -> Result<Vec<u8>, ClientError> {
        match self.send_request(&Request::AnswerHolderChallenge {
            message: message.into(),
        })? {
            Response::HolderResponse { response } => Ok(response),
            response => Err(ClientError::from_unexpected(&response)),
        }
    }

    /// Returns the agent's diagnostic values.
    pub fn fetch_status(&self) -> Result<Status, ClientError> {
        match self.send_request(&Request::GetStatus {})? {
            Response::Status(status) => Ok(status),
            response => Err(ClientError::from_unexpected(&response)),
        }
    }

    fn send_request(&self, request: &Request) -> Result<Response, ClientError> {
        self.call_session(|session, deadline| session.send_request(request, deadline))
    }

    /// Runs `call` with one deadline, which includes the wait for other threads' calls.
    fn call_session<T>(
        &self,
        call: impl FnOnce(&mut ApplicationSession, Instant) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        if self.subscription.is_inherited() {
            // The child would read the responses to its parent's requests.
            return Err(
                io::Error::other("the client was created before fork; create a new one").into(),
            );
        }
        let deadline = create_deadline();
        let session = self.session.try_lock_until(deadline);
        let mut session = session.ok_or(io::Error::from(io::ErrorKind::TimedOut))?;
        call(&mut session, deadline)
    }
}

fn expect_authenticator(response: Response) -> Result<MessageAuthenticator, ClientError> {
    match response {
        Response::Authenticator { authenticator } => Ok(MessageAuthenticator(authenticator)),
        response => Err(ClientError::from_unexpected(&response)),
    }
}

/// Returns the deadline of a trusting verdict.
fn expect_trust(response: Response) -> Result<MonotonicTime, ClientError> {
    match response {
        Response::Verdict {
            trusted: true,
            valid_until_us,
            ..
        } if qlease_clock::read_monotonic_time() < valid_until_us => Ok(valid_until_us),
        Response::Verdict {
            reason: Some(reason),
            ..
        } => Err(RequestError::new(ErrorCode::Rejected, reason).into()),
        Response::Verdict { .. } => Err(RequestError::new(
            ErrorCode::Rejected,
            "the verdict expired before it arrived",
        )
        .into()),
        response => Err(ClientError::from_unexpected(&response)),
    }
}

/// Ignores poisoning: every value under these locks is valid after any partial update.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
