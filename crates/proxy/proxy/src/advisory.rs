//! The speed limit that a fleet manager can apply to one vehicle.
//!
//! Each message expires, so a fleet manager falls back to the conservative speed when the proxy is dead.

use std::time::Duration;

use qlease_agent::protocol::LimitReason;
use qlease_core::{ClockReading, MonotonicTime, RobotId};
use qlease_robot::ConservativeReason;
use qlease_vehicle::{PositionFault, format_timestamp};
use serde::Serialize;

const VALIDITY_MAX: Duration = Duration::from_secs(2);
/// A message is renewed when this much of it remains.
const RENEWAL_MARGIN: Duration = Duration::from_millis(800);

/// Why a vehicle should be slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitCause {
    NotEnrolled,
    Revoked,
    #[serde(untagged)]
    Position(PositionFault),
    #[serde(untagged)]
    Lease(ConservativeReason),
    #[serde(untagged)]
    Zone(LimitReason),
}

#[derive(Serialize)]
struct Advisory<'a> {
    robot_id: &'a RobotId,
    speed_limit_m_s: Option<f64>,
    reason: Option<LimitCause>,
    conservative_speed_m_s: f64,
    timestamp: String,
    valid_until: String,
}

/// The last message of one vehicle.
#[derive(Default)]
pub struct AdvisoryState {
    cause: Option<LimitCause>,
    speed_m_s: f64,
    valid_until: MonotonicTime,
}

impl AdvisoryState {
    /// Returns the message that is due. `verdict` has the end of the vehicle's lease, and `speed_m_s` is
    /// the conservative speed.
    pub fn poll_message(
        &mut self,
        now: ClockReading,
        robot_id: &RobotId,
        verdict: Result<MonotonicTime, LimitCause>,
        speed_m_s: f64,
    ) -> Option<String> {
        let valid_until = verdict
            .unwrap_or(MonotonicTime::MAX)
            .min(now.monotonic + VALIDITY_MAX);
        let is_renewal =
            self.valid_until < now.monotonic + RENEWAL_MARGIN && self.valid_until < valid_until;
        if !is_renewal && (self.cause, self.speed_m_s) == (verdict.err(), speed_m_s) {
            return None;
        }
        *self = Self {
            cause: verdict.err(),
            speed_m_s,
            valid_until,
        };
        let advisory = Advisory {
            robot_id,
            speed_limit_m_s: self.cause.map(|_| speed_m_s),
            reason: self.cause,
            conservative_speed_m_s: speed_m_s,
            timestamp: format_timestamp(now.wall),
            valid_until: format_timestamp(
                now.wall + valid_until.saturating_duration_since(now.monotonic),
            ),
        };
        Some(serde_json::to_string(&advisory).expect("JSON represents every field"))
    }
}
