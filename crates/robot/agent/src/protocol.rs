//! The messages of the agent's Unix socket: one JSON object per line, as `docs/agent.md` describes.
//!
//! Deadlines are microseconds of `CLOCK_BOOTTIME`. Byte strings are hexadecimal.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::pose::PeerPose;
use qlease_core::status::{LimitCause, SlowdownReason};
use qlease_core::{Epoch, MonotonicTime, RobotId, SiteVersion, ZoneId};
use qlease_detection::{Detection, OwnPose};
use qlease_robot::peer::MessageAuthenticator;
use qlease_robot::{ConservativeReason, DistrustReason, SurroundingsReason, Verdict};
use serde::{Deserialize, Serialize};

pub use crate::detections::{DetectionResult, DetectionState, IndexedMap, Match};
pub use crate::surroundings::{
    LimitReason, NeighbourReason, SENSED_ROBOT_COUNT_MAX, Surroundings, UntrustedNeighbour,
    ZoneState,
};

/// The version in [`Greeting`]. Adding a method, or a field to a response, does not change it.
pub const PROTOCOL_VERSION: u32 = 1;

/// The largest application message in bytes: that of a UDP datagram.
pub const PAYLOAD_SIZE_MAX: usize = 64 * 1024;

/// The longest request in bytes: the largest payload in hexadecimal, and the other fields.
pub const REQUEST_SIZE_MAX: usize = 2 * PAYLOAD_SIZE_MAX + 1024;

/// A line from a client. The agent answers requests in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "method", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Request {
    /// Asks for [`Response::Motion`].
    GetMotion {},
    /// Asks for [`Response::Status`].
    GetStatus {},
    /// Asks for [`Response::Lease`].
    GetLease {},
    /// Asks for [`Response::PublicKey`].
    GetPublicKey {},
    /// Asks for the [`Response::HolderResponse`] to the `message` of equipment without a network.
    AnswerHolderChallenge {
        #[serde(with = "hex")]
        message: Vec<u8>,
    },
    /// Authenticates `robot_id` until this connection ends the contact or closes. `address` is ignored.
    BeginContact {
        robot_id: RobotId,
        address: Option<SocketAddr>,
    },
    /// Ends this connection's contact with `robot_id`.
    EndContact { robot_id: RobotId },
    /// Asks for the [`Response::Verdict`] of `robot_id` in `zone`.
    CheckPeer { robot_id: RobotId, zone: ZoneId },
    /// Asks for [`Response::Surroundings`] in the zone called `zone`, beside `neighbours`, where null
    /// is an unidentified robot. The agent keeps contacts with them and with `approaching`, whichever
    /// connection asks.
    CheckSurroundings {
        zone: String,
        neighbours: Vec<Option<RobotId>>,
        #[serde(default)]
        approaching: Vec<RobotId>,
    },
    /// Asks for [`Response::Detections`] beside the `detections` of the scan that was taken at
    /// `time_us` from `pose`, which the agent sends to peers. Without `zone`, the site's map gives it.
    CheckDetections {
        time_us: MonotonicTime,
        zone: Option<String>,
        pose: OwnPose,
        detections: Vec<Detection>,
    },
    /// Asks for the [`Response::Authenticator`] of `payload` for the receiver `robot_id`.
    AuthenticateMessage {
        robot_id: RobotId,
        #[serde(with = "hex")]
        payload: Vec<u8>,
    },
    /// Verifies that `payload` is a new message from `robot_id`, and that this peer is trusted in
    /// `zone`. The answer is a trusting verdict or an error.
    VerifyMessage {
        robot_id: RobotId,
        zone: ZoneId,
        #[serde(with = "hex")]
        payload: Vec<u8>,
        #[serde(with = "hex")]
        authenticator: [u8; MessageAuthenticator::SIZE],
    },
    /// Does [`Self::VerifyMessage`] for the response to a challenge, which may be 60 s old and out of
    /// order. `payload` must contain a random nonce that the client accepts once.
    VerifyResponse {
        robot_id: RobotId,
        zone: ZoneId,
        #[serde(with = "hex")]
        payload: Vec<u8>,
        #[serde(with = "hex")]
        authenticator: [u8; MessageAuthenticator::SIZE],
    },
    /// Asks for one [`Response::Update`] with the whole state, and then one after each change.
    Subscribe {},
    /// Sends `payload` from the agent's UDP port to `address`, which must be one of its gateways. From
    /// then on the connection also gets a [`Response::Datagram`] for each datagram that the agent receives.
    RelayDatagram {
        address: SocketAddr,
        #[serde(with = "hex")]
        payload: Vec<u8>,
    },
}

/// A line from the agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Response {
    /// The first line of every connection.
    Greeting(Greeting),
    /// The request succeeded and has no result.
    Ok,
    /// The motion mode.
    Motion(Motion),
    /// The speed limit and the untrusted neighbours.
    Surroundings(Surroundings),
    /// The speed limit, and what each detection is.
    Detections(DetectionResult),
    /// Diagnostic values.
    Status(Status),
    /// The robot's newest self-contained lease.
    Lease {
        #[serde(with = "hex")]
        lease: Vec<u8>,
    },
    /// The key whose hash the robot's grant has.
    PublicKey {
        #[serde(with = "hex")]
        public_key: Vec<u8>,
    },
    /// The robot's lease, quorum time and pose, under a MAC that only its key can produce.
    HolderResponse {
        #[serde(with = "hex")]
        response: Vec<u8>,
    },
    /// The peer is `trusted` before `valid_until_us`, or else untrusted for `reason`.
    Verdict {
        trusted: bool,
        valid_until_us: MonotonicTime,
        reason: Option<DistrustReason>,
        /// Whether a proxy speaks for the trusted peer.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        proxied: bool,
    },
    /// The value to send with an application message.
    Authenticator {
        #[serde(with = "hex")]
        authenticator: [u8; MessageAuthenticator::SIZE],
    },
    /// The changes since the previous update of this connection.
    Update(Update),
    /// A datagram that arrived at the agent's UDP port.
    Datagram {
        #[serde(with = "hex")]
        payload: Vec<u8>,
    },
    /// The request failed and changed nothing.
    Error(RequestError),
}

impl Response {
    pub(crate) fn from_verdict(verdict: Verdict, is_proxied: bool) -> Self {
        let (valid_until_us, reason) = match verdict {
            Verdict::Trusted { valid_until } => (valid_until, None),
            Verdict::Untrusted(reason) => (MonotonicTime::ZERO, Some(reason)),
        };
        Self::Verdict {
            trusted: verdict.is_trusted(),
            valid_until_us,
            reason,
            proxied: is_proxied && verdict.is_trusted(),
        }
    }
}

/// What a client needs to know before its first request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Greeting {
    /// The agent's [`PROTOCOL_VERSION`].
    pub protocol_version: u32,
    /// The agent's robot.
    pub robot_id: RobotId,
    /// The limit that the client applies by itself once a deadline has passed.
    pub conservative_speed_m_s: f64,
    /// The agent's `CLOCK_BOOTTIME` after it accepted the connection.
    #[serde(rename = "time_us")]
    pub time: MonotonicTime,
}

/// How fast the robot may move.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Motion {
    /// The mode to apply.
    pub mode: Mode,
    /// The end of normal mode unless a later answer extends it. Zero in conservative mode.
    pub valid_until_us: MonotonicTime,
    /// The limit in conservative mode. It is never zero.
    pub speed_limit_m_s: Option<f64>,
    /// Why the robot has no lease. In normal mode it is present only if the agent is observe-only.
    pub reason: Option<MotionReason>,
}

impl Motion {
    pub(crate) fn create_conservative(speed_limit_m_s: f64, reason: MotionReason) -> Self {
        Self {
            mode: Mode::Conservative,
            valid_until_us: MonotonicTime::ZERO,
            speed_limit_m_s: Some(speed_limit_m_s),
            reason: Some(reason),
        }
    }

    pub(crate) fn create_normal(
        valid_until_us: MonotonicTime,
        reason: Option<MotionReason>,
    ) -> Self {
        Self {
            mode: Mode::Normal,
            valid_until_us,
            speed_limit_m_s: None,
            reason,
        }
    }
}

/// The two motion modes. Neither stops the robot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// qlease sets no limit.
    Normal,
    /// The robot keeps to the conservative speed.
    Conservative,
}

/// Why a robot is, or would be, in conservative mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MotionReason {
    /// The client lost its connection, or the agent's last deadline has passed.
    AgentUnavailable,
    /// The agent could not renew the lease.
    #[serde(untagged)]
    Renewal(ConservativeReason),
}

/// The motion mode, and the contacts that changed. A subscriber that reads slowly gets fewer
/// updates, each with the newest state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    /// The motion mode.
    pub motion: Motion,
    /// The new state of each changed contact. An ended contact has the reason `no_contact`.
    pub peers: BTreeMap<RobotId, PeerState>,
    /// The robot's zones and their names, if they changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zones: Option<ZoneState>,
    /// The settings and the map for detections, if they changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detections: Option<Box<DetectionState>>,
    /// Replaces the value in [`Greeting`].
    pub conservative_speed_m_s: f64,
    /// `CLOCK_MONOTONIC` minus `CLOCK_MONOTONIC_RAW` when the agent computed the deadlines. A later
    /// decrease makes each of them that much earlier (R4).
    pub slew_offset_us: i64,
}

/// The verdicts of one contact for all zones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerState {
    /// The zones in which the peer is trusted until `valid_until_us`, in ascending order.
    pub zones: Vec<ZoneId>,
    /// Further zones, each with the earlier time at which the peer's admission ends (R15).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ending_zones: Vec<(ZoneId, MonotonicTime)>,
    /// The end of that trust unless a later update extends it.
    pub valid_until_us: MonotonicTime,
    /// Why the peer is untrusted from `valid_until_us` on.
    pub reason: DistrustReason,
    /// The peer's newest authenticated pose.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pose: Option<PeerPose>,
    /// Whether the peer has no agent, and a proxy speaks for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proxied: bool,
}

impl PeerState {
    /// Returns the verdict for `zone` at `now`.
    #[inline]
    pub fn check_zone(&self, now: MonotonicTime, zone: ZoneId) -> Verdict {
        if now >= self.valid_until_us {
            return Verdict::Untrusted(self.reason);
        }
        match find_zone_deadline(&self.zones, &self.ending_zones, now, zone) {
            Some(deadline) => Verdict::Trusted {
                valid_until: self.valid_until_us.min(deadline),
            },
            None => Verdict::Untrusted(DistrustReason::ZoneNotAdmitted),
        }
    }
}

/// Returns the end of the admission to `zone`, unless there is none at `now`.
#[inline]
pub(crate) fn find_zone_deadline(
    zones: &[ZoneId],
    ending_zones: &[(ZoneId, MonotonicTime)],
    now: MonotonicTime,
    zone: ZoneId,
) -> Option<MonotonicTime> {
    if zones.binary_search(&zone).is_ok() {
        return Some(MonotonicTime::MAX);
    }
    let index = ending_zones
        .binary_search_by_key(&zone, |(zone, _)| *zone)
        .ok()?;
    Some(ending_zones[index].1).filter(|deadline| now < *deadline)
}

impl From<DistrustReason> for PeerState {
    fn from(reason: DistrustReason) -> Self {
        Self {
            zones: Vec::new(),
            ending_zones: Vec::new(),
            valid_until_us: MonotonicTime::ZERO,
            reason,
            pose: None,
            proxied: false,
        }
    }
}

/// The state of an agent, for diagnosis. Counts and durations run from the start of the process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The motion mode.
    pub motion: Motion,
    /// Whether the agent only reports what would have slowed the robot down.
    pub observe_only: bool,
    /// Why `check_surroundings` has limited the speed for over a second, or would have.
    pub limit_reason: Option<SurroundingsReason>,
    /// The newest epoch.
    pub epoch: Epoch,
    /// The newest certified version of the site.
    pub site_version: Option<SiteVersion>,
    /// The zones of the robot's newest grant.
    pub zones: Vec<ZoneId>,
    /// The name of each zone of the site in ID order, once the agent has verified them.
    #[serde(default)]
    pub zone_names: Vec<String>,
    /// How often a lease expired.
    pub slowdown_count: u64,
    /// The time without a lease since the first one.
    pub slowdown_duration_ms: u64,
    /// The time with a cause for the conservative speed, in either mode, since the robot joined its site.
    #[serde(default)]
    pub limited_time: Box<LimitedTime>,
    /// Whether the site's policy has ended the observe-only mode that the configuration asks for.
    #[serde(default)]
    pub is_pilot_ended: bool,
    /// Completed key exchanges.
    pub key_exchange_count: u64,
    /// The site version of the grant table in use. Without one, each new peer costs a Merkle path.
    #[serde(default)]
    pub grant_table_version: Option<SiteVersion>,
    /// Why the state directory cannot be written, if it cannot.
    pub storage_error: Option<String>,
    /// The site and gateways in use.
    pub setup: Box<SetupStatus>,
    /// The measurements of `check_detections`, once it has been called.
    pub detections: Option<Box<DetectionStatus>>,
    /// All contacts.
    pub peers: BTreeMap<RobotId, PeerState>,
}

/// How long a robot has had a cause for the conservative speed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LimitedTime {
    /// All the time that was counted.
    pub measured_s: f64,
    /// The part of it with a cause.
    pub limited_s: f64,
    /// That part by reason and zone, the longest first.
    pub causes: Vec<CauseTime>,
}

/// The time with one cause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`LimitCause` describes the fields")]
pub struct CauseTime {
    pub reason: SlowdownReason,
    pub zone: Option<ZoneId>,
    pub limited_s: f64,
}

impl LimitedTime {
    pub(crate) fn from_totals(totals: BTreeMap<Option<LimitCause>, Duration>) -> Self {
        let causes = totals.iter().filter_map(|(cause, duration)| {
            cause.map(|LimitCause { reason, zone }| CauseTime {
                reason,
                zone,
                limited_s: duration.as_secs_f64(),
            })
        });
        let mut causes = Vec::from_iter(causes);
        causes.sort_by(|left, right| right.limited_s.total_cmp(&left.limited_s));
        Self {
            measured_s: totals.values().sum::<Duration>().as_secs_f64(),
            limited_s: causes.iter().map(|cause| cause.limited_s).sum(),
            causes,
        }
    }
}

/// Whether a robot's sensors suffice for `check_detections`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DetectionStatus {
    /// The checked scans.
    pub scan_count: u64,
    /// Those that were too old, or from the future.
    pub stale_scan_count: u64,
    /// The share of their time in which the speed was limited, or would have been.
    pub limited_percent: f64,
    /// The detections of near robots.
    pub neighbour_count: u64,
    /// Those that matched no peer.
    pub unmatched_count: u64,
    /// The peers' poses that had a detection within `separation_m`. The next three values cover those.
    pub pose_count: u64,
    /// The standard deviation, on one axis, of the distance from a pose to its detection.
    pub measured_sigma_m: f64,
    /// What `measured_sigma_m` should be by the declarations of both robots.
    pub declared_sigma_m: f64,
    /// The mean bound on the error of a pose's time.
    pub time_error_ms: f64,
    /// The separation in force.
    pub separation_m: f64,
}

impl DetectionStatus {
    /// Describes how much the scans limit the speed.
    pub fn describe_limits(&self) -> String {
        format!(
            "{:.1}% of the time has a cause for a limit; {} of {} near detections were unmatched, and {} of {} scans stale",
            self.limited_percent,
            self.unmatched_count,
            self.neighbour_count,
            self.stale_scan_count,
            self.scan_count
        )
    }

    /// Describes the errors of the positions.
    pub fn describe_errors(&self) -> String {
        format!(
            "sigma is {:.3} m as measured and {:.3} m as declared, over {} poses dated to {:.0} ms; separation_m is {}",
            self.measured_sigma_m,
            self.declared_sigma_m,
            self.pose_count,
            self.time_error_ms,
            self.separation_m
        )
    }
}

/// The site and gateways that an agent uses, which can differ from its configuration file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetupStatus {
    /// The site.
    pub site: String,
    /// The site's published and configured gateways.
    pub gateways: Vec<qlease_config::HostAddress>,
    /// The version of the gateway directory, or 0 before the first.
    pub directory_version: u64,
    /// The result of the latest join request, until the robot has its grant.
    pub join_state: Option<crate::JoinState>,
    /// Whether `join_state` is `Waiting`.
    pub is_waiting_for_approval: bool,
    /// Why the changed configuration or trust bundle is not in use.
    pub reload_error: Option<String>,
}

/// Why the agent refused a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct RequestError {
    /// The stable class of the error.
    pub code: ErrorCode,
    /// The cause, for people.
    pub message: String,
}

impl RequestError {
    pub(crate) fn new(code: ErrorCode, cause: impl ToString) -> Self {
        Self {
            code,
            message: cause.to_string(),
        }
    }
}

/// The classes of [`RequestError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed, too large, or names an unknown zone or the robot itself as a peer.
    InvalidRequest,
    /// The limit of contacts or connections is reached.
    LimitReached,
    /// The robot has no lease or no nonce of the peer yet. The same request can succeed later.
    NotReady,
    /// The message is not authentic, not new, or not from a trusted peer.
    Rejected,
}

pub(crate) fn check_payload_size(payload: &[u8]) -> Result<(), RequestError> {
    if payload.len() > PAYLOAD_SIZE_MAX {
        let message = format!(
            "payload has {} bytes, expected at most {PAYLOAD_SIZE_MAX}",
            payload.len()
        );
        return Err(RequestError::new(ErrorCode::InvalidRequest, message));
    }
    Ok(())
}
