//! The agent's state, and its answers to requests.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use qlease_core::radio::{DATAGRAM_SIZE_MAX, GatewayMessage};
use qlease_core::{ClockReading, MonotonicTime, RobotId};
use qlease_robot::peer::{ContactError, MessageAuthenticator, MessageError};
use qlease_robot::{DatagramError, Event, Robot, Transmit, Verdict};
use tokio::sync::{Notify, watch};

use super::contacts::{ConnectionId, ContactTracker};
use super::epoch_preview::PreviewCache;
use super::holder::Holder;
use super::latest_check::{Check, LatestCheck};
use super::limit_causes::find_first_reason;
use super::motion::MotionReporter;
use super::scans::ScanState;
use super::site_map::SiteMapCache;
use super::zone_names::{RobotState, ZoneNames};
use crate::AgentConfig;
use crate::detections::{DetectionResult, ScanRequest};
use crate::protocol::{
    ErrorCode, Greeting, LimitedTime, Motion, PROTOCOL_VERSION, Request, RequestError, Response,
    SetupStatus, Status, Update, check_payload_size,
};
use crate::request_socket::SocketRelay;
use crate::store::generate_integer;
use crate::surroundings::{CheckContext, Surroundings, ZoneState, validate_arguments};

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
        mut robot: Robot,
        key: &qlease_robot::RobotKey,
        config: &AgentConfig,
        relay: SocketRelay,
    ) -> Self {
        robot.enable_challenges();
        let now = qlease_clock::read_monotonic_time();
        let reporter = MotionReporter::new(config.observe_only);
        let motion = reporter.convert_mode(now, robot.get_motion_mode(now));
        let state = watch::Sender::new(Arc::new(Update {
            motion,
            peers: BTreeMap::new(),
            zones: None,
            detections: None,
            conservative_speed_m_s: config.robot.conservative_speed_m_s,
            slew_offset_us: qlease_clock::read_slew_offset_us(),
        }));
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
            agent: Mutex::new(Agent {
                storage_error: None,
                site_storage_error: None,
                setup: SetupStatus::default(),
                conservative_speed_m_s: config.robot.conservative_speed_m_s,
                robot,
                state,
                tracker: ContactTracker::default(),
                zone_names: ZoneNames::new(generate_integer()),
                epoch_preview: PreviewCache::new(&config.robot_id, generate_integer()),
                site_map: SiteMapCache::new(generate_integer()),
                reporter,
                scans: ScanState::default(),
                policy_speed_mm_s: None,
                is_enforced: false,
                allows_observe_only: config.observe_only,
                robot_id: config.robot_id.clone(),
                latest_check: LatestCheck::default(),
                configured_speeds_m_s: [config.robot.conservative_speed_m_s; 2],
                slew_offset_us: qlease_clock::read_slew_offset_us(),
            }),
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

pub(super) struct Agent {
    pub(super) robot: Robot,
    /// The whole state, from which each subscriber derives its own updates.
    pub(super) state: watch::Sender<Arc<Update>>,
    pub(super) storage_error: Option<String>,
    /// Why the last write of the site and its gateways failed.
    pub(super) site_storage_error: Option<String>,
    pub(super) setup: SetupStatus,
    /// The speed in force under the site's policy.
    pub(super) conservative_speed_m_s: f64,
    /// The conservative speed in the robot's file, and the most to which a policy may raise it.
    configured_speeds_m_s: [f64; 2],
    /// The conservative speed in the last policy. It outlasts a restart and the robot core.
    pub(super) policy_speed_mm_s: Option<u16>,
    /// Whether a policy has ended observe-only mode. It outlasts a restart, and no policy undoes it.
    pub(super) is_enforced: bool,
    /// As in the robot's file.
    allows_observe_only: bool,
    robot_id: RobotId,
    latest_check: LatestCheck,
    pub(super) scans: ScanState,
    pub(super) tracker: ContactTracker,
    pub(super) zone_names: ZoneNames,
    pub(super) site_map: SiteMapCache,
    pub(super) epoch_preview: PreviewCache,
    reporter: MotionReporter,
    /// The last offset that the robot core was given.
    slew_offset_us: i64,
}

/// The I/O that one call of [`Agent::advance_time`] asks for.
pub(super) struct Outputs {
    pub(super) transmits: Vec<Transmit>,
    pub(super) has_new_epoch: bool,
    pub(super) has_new_policy: bool,
    pub(super) timeout: MonotonicTime,
}

impl Agent {
    /// Continues the pair keys, the contacts and their reports with `robot`, which has the same key.
    pub(super) fn replace_robot(&mut self, mut robot: Robot) {
        robot.enable_challenges();
        robot.enable_grant_table(self.robot.get_grant_table().cloned().unwrap_or_default());
        robot.import_gateway_pins(self.robot.export_gateway_pins());
        for record in self.robot.export_pair_keys() {
            robot.import_pair_key(&record);
        }
        self.tracker
            .restart_contacts(&mut robot, qlease_clock::read_monotonic_time());
        let previous = std::mem::replace(&mut self.robot, robot);
        self.robot.inherit_contact_log(previous);
    }

    /// Reports the clock's slew to the robot core, which shortens its deadlines by any loss.
    pub(super) fn update_slew_offset(&mut self) {
        self.slew_offset_us = qlease_clock::read_slew_offset_us();
        self.robot.handle_clock_slew(self.slew_offset_us);
    }

    /// Applies the settings that need no new robot core.
    pub(super) fn apply_config(&mut self, config: &AgentConfig) {
        self.allows_observe_only = config.observe_only;
        self.configured_speeds_m_s = [
            config.robot.conservative_speed_m_s,
            config.get_conservative_speed_max_m_s(),
        ];
        self.scans.settings.clone_from(&config.detections);
        self.apply_policy();
        self.setup.site.clone_from(&config.site);
        self.setup.gateways.clone_from(&config.gateways);
    }

    /// Applies the policy of the newest lease within the bounds of the robot's file. Before the first
    /// lease, the last policy may be outdated or another site's, so it can only lower the speed.
    fn apply_policy(&mut self) {
        let policy = self.robot.get_site_policy().copied();
        if self.allows_observe_only
            && !self.is_enforced
            && policy.is_some_and(|policy| policy.is_enforced)
        {
            tracing::warn!("the site's policy has ended observe-only mode");
            self.is_enforced = true;
        }
        self.reporter.is_observe_only = self.allows_observe_only && !self.is_enforced;
        self.robot.set_observe_only(self.reporter.is_observe_only);
        let [speed_m_s, mut speed_max_m_s] = self.configured_speeds_m_s;
        match policy {
            Some(policy) => self.policy_speed_mm_s = policy.conservative_speed_mm_s,
            None => speed_max_m_s = speed_m_s,
        }
        let policy_speed_m_s = self
            .policy_speed_mm_s
            .map(|speed| f64::from(speed) / 1000.0);
        self.conservative_speed_m_s =
            policy_speed_m_s.map_or(speed_m_s, |speed| speed.min(speed_max_m_s));
        self.scans
            .apply_policy(&policy.unwrap_or_default(), self.site_map.get_map());
    }

    pub(super) fn handle_datagram(
        &mut self,
        now: ClockReading,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        match GatewayMessage::decode(datagram) {
            Ok(message)
                if self
                    .zone_names
                    .downloader
                    .has_request(message.get_request_id()) =>
            {
                let robot = RobotState::new(&self.robot, now.monotonic);
                self.zone_names.handle_reply(now.monotonic, &robot, message);
            }
            Ok(message)
                if self
                    .site_map
                    .downloader
                    .has_request(message.get_request_id()) =>
            {
                self.site_map.handle_reply(now.monotonic, message)
            }
            Ok(message) if self.epoch_preview.has_request(message.get_request_id()) => self
                .epoch_preview
                .handle_reply(now.monotonic, &mut self.robot, message),
            _ => return self.robot.handle_datagram(now, source, datagram),
        }
        Ok(())
    }

    pub(super) fn load_epoch_preview(&mut self, directory: &crate::StateDirectory) {
        match directory.read_epoch_preview() {
            Ok(Some(preview)) => self
                .epoch_preview
                .insert_preview(&mut self.robot, preview.into()),
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot read the epoch preview, so it will be downloaded")
            }
        }
    }

    /// Does the work that is due, and publishes the resulting state.
    pub(super) fn advance_time(&mut self, clocks: ClockReading) -> Outputs {
        let now = clocks.monotonic;
        self.tracker.advance_time(&mut self.robot, now);
        self.tracker.exclude_idle_contacts(&mut self.robot, now);
        self.robot.handle_timeout(clocks);
        let mut has_new_epoch = false;
        while let Some(event) = self.robot.poll_event() {
            has_new_epoch |= matches!(event, Event::EpochChanged(_));
        }
        let zone_request = self
            .zone_names
            .poll_request(now, &RobotState::new(&self.robot, now));
        let map_request = self.site_map.poll_request(now, &self.robot);
        for request in zone_request.into_iter().chain(map_request) {
            request.send(&mut self.robot);
        }
        self.epoch_preview.send_due_request(now, &mut self.robot);
        let previous_policy = (self.policy_speed_mm_s, self.is_enforced);
        self.apply_policy();
        self.reporter
            .record_mode(now, self.robot.get_motion_mode(now));
        let mut state = self.build_state(now);
        self.count_limited_time(now, &state);
        // An expiry is a change too, and has a more precise reason than a client can infer.
        let deadlines = state.peers.values().map(|peer| peer.valid_until_us).chain([
            state.motion.valid_until_us,
            self.zone_names.poll_timeout(),
            self.site_map.downloader.poll_timeout(),
            self.epoch_preview.poll_timeout(),
        ]);
        let timeout = deadlines
            .filter(|&deadline| deadline > now)
            .fold(self.robot.poll_timeout(), Ord::min);
        // The offset differs in most readings, which alone is no reason for an update.
        state.slew_offset_us = self.state.borrow().slew_offset_us;
        if **self.state.borrow() != state {
            state.slew_offset_us = self.slew_offset_us;
            self.state.send_replace(Arc::new(state));
        }
        Outputs {
            transmits: std::iter::from_fn(|| self.robot.poll_transmit()).collect(),
            has_new_epoch,
            has_new_policy: (self.policy_speed_mm_s, self.is_enforced) != previous_policy,
            timeout,
        }
    }

    /// Gives the robot core the result that the latest check has in `state`.
    fn count_limited_time(&mut self, now: MonotonicTime, state: &Update) {
        let context = CheckContext {
            now,
            own_id: &self.robot_id,
            conservative_speed_m_s: self.conservative_speed_m_s,
            motion: state.motion,
            zones: state.zones.as_ref().expect("the whole state has the zones"),
        };
        let (zone, reason) = self.latest_check.compute_result(&context, &state.peers);
        self.robot.set_check_result(now, zone, reason);
    }

    /// Adds the well-formed `neighbours` of a rejected check to the contact report, and marks that
    /// as incomplete, because the client may have discarded others.
    pub(super) fn record_rejected_neighbours<'a>(
        &mut self,
        neighbours: impl Iterator<Item = &'a RobotId>,
    ) {
        self.robot.record_contact_gap();
        neighbours.for_each(|robot_id| self.robot.record_unlocated_contact(robot_id));
    }

    /// Notes the `result` of `check`, which is `None` if the request was invalid.
    fn record_check(&mut self, now: MonotonicTime, result: Option<&Surroundings>, check: Check) {
        self.tracker.limit_causes.record_check(now, result);
        let check = result.map_or(Check::INVALID, |_| check);
        self.latest_check.record_check(now, check);
    }

    fn check_surroundings(
        &mut self,
        now: MonotonicTime,
        own_id: &RobotId,
        zone: &str,
        neighbours: &[Option<RobotId>],
        approaching: &[RobotId],
    ) -> Result<Surroundings, RequestError> {
        validate_arguments(zone, neighbours.len() + approaching.len())
            .inspect_err(|_| self.record_rejected_neighbours(neighbours.iter().flatten()))?;
        let is_peer = |robot_id: &&RobotId| *robot_id != own_id;
        self.tracker.update_contacts(
            &mut self.robot,
            now,
            neighbours.iter().flatten().filter(is_peer),
            approaching.iter().filter(is_peer),
        );
        let peers = self.tracker.build_states(&self.robot, now);
        let neighbours =
            Vec::from_iter(neighbours.iter().map(|id| id.as_ref().map(RobotId::as_str)));
        let context = CheckContext {
            now,
            own_id,
            conservative_speed_m_s: self.conservative_speed_m_s,
            motion: self.get_motion(now),
            zones: &self.build_zone_state(now),
        };
        context
            .check_surroundings(zone, &neighbours, |robot_id| peers.get(robot_id))
            .inspect_err(|_| self.zone_names.request_refresh(now))
    }

    fn check_detections(
        &mut self,
        now: MonotonicTime,
        own_id: &RobotId,
        request: &ScanRequest,
    ) -> Result<DetectionResult, RequestError> {
        let scan = request
            .validate(&self.scans.state.settings)
            .inspect_err(|_| self.record_invalid_scan(now))?;
        let peers = self.tracker.build_states(&self.robot, now);
        let context = CheckContext {
            now,
            own_id,
            conservative_speed_m_s: self.conservative_speed_m_s,
            motion: self.get_motion(now),
            zones: &self.build_zone_state(now),
        };
        let result = context.check_detections(
            &mut self.scans.matcher,
            &self.scans.state,
            (request, &scan),
            peers.iter(),
        );
        let zones = context.find_scan_zones(&self.scans.state, request, &scan);
        let zone = zones.ok().and_then(|zones| zones.ok()?.iter().next());
        // The pose is sent even if the zone is unknown, so that only this robot is slowed.
        let result = result.inspect_err(|_| {
            self.record_invalid_scan(now);
            self.robot.set_pose(now, scan.get_time(), scan.get_pose());
            self.zone_names.request_refresh(now);
        })?;
        self.tracker
            .record_scan(&mut self.robot, now, &scan, &result.matches, result.reason);
        self.scans.record_result(now, &scan, &result);
        let untrusted = result.matches.iter().filter(|entry| entry.is_limiting);
        let reason = find_first_reason(
            result.reason,
            untrusted.map(|entry| entry.robot_id.as_ref()),
        );
        // Equipment has no zones, and no speed to limit.
        let has_zones = self
            .robot
            .get_grant()
            .is_some_and(|grant| !grant.zones.is_empty());
        self.latest_check
            .record_check(now, Check::Finished((zone, reason.filter(|_| has_zones))));
        if self.reporter.is_observe_only {
            self.scans.log_observations(now);
        }
        Ok(result)
    }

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

    fn record_invalid_scan(&mut self, now: MonotonicTime) {
        self.robot.record_contact_gap();
        self.tracker.limit_causes.record_check(now, None);
        self.latest_check.record_check(now, Check::INVALID);
    }

    fn build_zone_state(&self, now: MonotonicTime) -> ZoneState {
        let (cluster, site) = (
            self.robot.get_trust_bundle().cluster,
            self.robot.get_site_id(),
        );
        let zones = || self.robot.iter_admitted_zones(now);
        ZoneState {
            admitted: Vec::from_iter(
                zones().filter_map(|(zone, deadline)| deadline.is_none().then_some(zone)),
            ),
            ending: Vec::from_iter(zones().filter_map(|(zone, deadline)| Some((zone, deadline?)))),
            name_hashes: self.zone_names.get_name_hashes(cluster, site).cloned(),
            observe_only: self.reporter.is_observe_only,
        }
    }

    fn get_motion(&self, now: MonotonicTime) -> Motion {
        let mut motion = self
            .reporter
            .convert_mode(now, self.robot.get_motion_mode(now));
        motion.speed_limit_m_s = motion
            .speed_limit_m_s
            .and(Some(self.conservative_speed_m_s));
        motion
    }

    fn build_state(&self, now: MonotonicTime) -> Update {
        Update {
            motion: self.get_motion(now),
            peers: self.tracker.build_states(&self.robot, now),
            zones: Some(self.build_zone_state(now)),
            detections: Some(self.scans.state.clone().into()),
            conservative_speed_m_s: self.conservative_speed_m_s,
            slew_offset_us: self.slew_offset_us,
        }
    }

    fn build_status(&self, now: MonotonicTime) -> Status {
        let Update { motion, peers, .. } = self.build_state(now);
        // The grant can arrive while the setup task waits for a gateway.
        let mut setup = self.setup.clone();
        setup
            .join_state
            .take_if(|_| self.robot.get_grant().is_some());
        setup.is_waiting_for_approval = setup.join_state == Some(crate::JoinState::Waiting);
        Status {
            motion,
            observe_only: self.reporter.is_observe_only,
            limit_reason: self.tracker.limit_causes.get_reason(now),
            epoch: self.robot.get_trust_bundle().epoch,
            site_version: self.robot.get_site_version(),
            zones: Vec::from_iter(self.robot.iter_admitted_zones(now).map(|(zone, _)| zone)),
            slowdown_count: self.reporter.slowdown_count,
            slowdown_duration_ms: self.reporter.slowdown_duration.as_millis() as u64,
            limited_time: LimitedTime::from_totals(self.robot.list_limited_time(now)).into(),
            is_pilot_ended: self.allows_observe_only && self.is_enforced,
            grant_table_version: self.robot.get_grant_table_version(),
            key_exchange_count: self.robot.get_peer_statistics().key_exchange_count,
            storage_error: self
                .storage_error
                .as_ref()
                .or(self.site_storage_error.as_ref())
                .cloned(),
            setup: setup.into(),
            detections: self.scans.build_status().map(Box::new),
            peers,
        }
    }
}
