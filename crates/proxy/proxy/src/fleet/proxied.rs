//! Vouches for one vehicle: passes its positions to its robot core, and reports the result.

use std::sync::Arc;
use std::time::Duration;

use qlease_agent::protocol::LimitReason;
use qlease_core::{ClockReading, Digest, MonotonicTime, RobotId};
use qlease_robot::{ConservativeReason, RobotSettings};
use qlease_vehicle::{MessageError, PositionFault, PositionTracker, Report, VehicleName};
use serde_json::{Map, Value};

use super::Vouching;
use super::standing::Standing;
use crate::advisory::{AdvisoryState, LimitCause};
use crate::broker::Message;
use crate::generate_bytes;
use crate::robot_task::RobotTask;
use crate::site::SharedSite;
use crate::topics::{INTERFACE_COUNT_MAX, Subtopic, VehicleTopic};

/// A vehicle waits for approval for this long after its last message.
const JOIN_DURATION: Duration = Duration::from_secs(60);
/// A vehicle whose state alternates causes at most one log line in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// A new vehicle has no dated position for this long, which needs no warning.
const START_LOG_DELAY: Duration = Duration::from_secs(3);

pub struct ProxiedVehicle {
    name: VehicleName,
    site: Arc<SharedSite>,
    pub positions: PositionTracker,
    /// The ID under which it joins, and the hash of that ID's key.
    join_claim: (RobotId, Digest),
    robot_id: RobotId,
    /// The core, or why the vehicle has none.
    core: Result<RobotTask, LimitCause>,
    policy_speed_mm_s: Option<u16>,
    speed_max_m_s: f64,
    heard_at: Option<MonotonicTime>,
    /// The `connectionState` by interface. A vehicle that changes its version leaves one behind.
    is_offline: [bool; INTERFACE_COUNT_MAX],
    report_interface_index: Option<usize>,
    advisory: AdvisoryState,
    logged_verdict: Option<Result<(), LimitCause>>,
    /// The earliest time of the next log line.
    log_time: MonotonicTime,
}

impl ProxiedVehicle {
    pub fn new(name: &VehicleName, vouching: &Vouching) -> Self {
        let (robot_id, settings) = (
            name.derive_robot_id(),
            vouching.vehicle_types.find_settings(name),
        );
        Self {
            name: name.clone(),
            site: vouching.site.clone(),
            speed_max_m_s: settings.conservative_speed_max_m_s,
            positions: PositionTracker::new(settings, u128::from_le_bytes(generate_bytes())),
            join_claim: (
                robot_id.clone(),
                vouching.key.derive_robot_key(&robot_id).get_key_hash(),
            ),
            robot_id,
            core: Err(LimitCause::NotEnrolled),
            policy_speed_mm_s: None,
            heard_at: None,
            is_offline: Default::default(),
            report_interface_index: None,
            advisory: AdvisoryState::default(),
            logged_verdict: None,
            log_time: MonotonicTime::ZERO,
        }
    }

    pub fn has_core(&self) -> bool {
        self.core.is_ok()
    }

    /// Returns the ID and the key hash with which the vehicle joins, if it has published lately.
    pub fn get_join_claim(&self, now: MonotonicTime) -> Option<&(RobotId, Digest)> {
        (now < self.heard_at? + JOIN_DURATION).then_some(&self.join_claim)
    }

    pub fn set_standing(&mut self, standing: &Standing, vouching: &Vouching) {
        self.robot_id = match standing {
            Standing::Proxied(id, _)
            | Standing::Unproxied(id)
            | Standing::Ended(id)
            | Standing::Revoked(id) => id.clone(),
            _ => self.join_claim.0.clone(),
        };
        self.core = match standing {
            Standing::Proxied(robot_id, key_hash) => {
                let key = vouching.key.derive_robot_key(robot_id);
                if key.get_key_hash() == *key_hash {
                    self.log_time = qlease_clock::read_monotonic_time() + START_LOG_DELAY;
                    Ok(RobotTask::spawn(
                        &vouching.core_runtime,
                        self.site.clone(),
                        robot_id.clone(),
                        key,
                    ))
                } else {
                    tracing::error!(
                        "robot {robot_id} is enrolled with another proxy's key; copy that proxy's --state-dir, or run `qlease robot rotate-key {robot_id} --key-hash {}`",
                        key.get_key_hash()
                    );
                    Err(LimitCause::Lease(ConservativeReason::KeyMismatch))
                }
            }
            Standing::Unproxied(robot_id) => {
                tracing::info!(
                    "{} is robot {robot_id}, which is not marked as proxied and must run an agent",
                    self.name
                );
                Err(LimitCause::NotEnrolled)
            }
            Standing::Ended(_) => Err(LimitCause::Lease(ConservativeReason::GrantEnded)),
            Standing::Departed | Standing::Revoked(_) => Err(LimitCause::Revoked),
            Standing::Unknown | Standing::Moved => Err(LimitCause::NotEnrolled),
        };
    }

    pub fn handle_message(
        &mut self,
        now: ClockReading,
        topic: &VehicleTopic,
        message: &Message,
        fields: &Map<String, Value>,
    ) -> Result<(), MessageError> {
        if !message.is_retained {
            self.heard_at = Some(now.monotonic);
        }
        let (subtopic, index) = (topic.subtopic, topic.interface_index);
        if subtopic != Subtopic::Connection
            && self.report_interface_index.replace(index) != Some(index)
        {
            (self.positions).set_connected(now.monotonic, !self.is_offline[index]);
        }
        match subtopic {
            Subtopic::Connection => {
                let state = fields.get("connectionState").and_then(Value::as_str);
                let state = state.ok_or(MessageError::InvalidField("connectionState"))?;
                self.is_offline[index] = state != "ONLINE";
                if self
                    .report_interface_index
                    .is_none_or(|other| other == index)
                {
                    (self.positions).set_connected(now.monotonic, !self.is_offline[index]);
                }
            }
            Subtopic::State | Subtopic::Visualization => {
                let report = Report::from_vda5050(fields)?;
                if subtopic == Subtopic::State {
                    self.positions.find_answer(fields, report.timestamp);
                }
                self.positions.handle_report(now, report);
            }
            Subtopic::StatusReport => {
                let report = Report::from_massrobotics(fields)?;
                // One connection of a fleet manager may relay many vehicles.
                if fields.get("uuid").and_then(Value::as_str) != Some(self.name.split_levels().1) {
                    return Err(MessageError::InvalidField("uuid"));
                }
                self.positions.handle_report(now, report);
            }
        }
        self.update_core(now.monotonic);
        Ok(())
    }

    pub fn handle_flood(&mut self, now: MonotonicTime) {
        self.positions.withdraw_pose(now, PositionFault::Flood);
        self.update_core(now);
    }

    /// Gives the core the current position, and resumes it if the proxy has become active.
    pub fn update_core(&self, now: MonotonicTime) {
        if let Ok(core) = &self.core {
            core.set_pose(self.positions.get_pose(now).ok(), self.site.is_active(now));
        }
    }

    /// Logs a changed verdict, and returns the advisory limit that is due. Only the active proxy calls it.
    pub fn poll_advisory(&mut self, now: ClockReading) -> Option<String> {
        let verdict = self.get_verdict(now.monotonic)?;
        self.log_verdict(now.monotonic, verdict.map(drop));
        let default_speed_m_s = RobotSettings::default().conservative_speed_m_s;
        let speed_m_s =
            (self.policy_speed_mm_s).map_or(default_speed_m_s, |speed| f64::from(speed) / 1000.0);
        (self.advisory).poll_message(
            now,
            &self.robot_id,
            verdict,
            speed_m_s.min(self.speed_max_m_s),
        )
    }

    /// Returns no verdict after only a retained message, which may be from a vehicle that was scrapped.
    pub fn get_verdict(&mut self, now: MonotonicTime) -> Option<Result<MonotonicTime, LimitCause>> {
        (self.has_core() || self.get_join_claim(now).is_some()).then(|| self.check_vehicle(now))
    }

    /// Returns the end of the vehicle's lease, unless it should be slow.
    fn check_vehicle(&mut self, now: MonotonicTime) -> Result<MonotonicTime, LimitCause> {
        let status = self.core.as_ref().map_err(|&cause| cause)?.get_status();
        self.policy_speed_mm_s = status.policy_speed_mm_s;
        self.positions.get_pose(now).map_err(LimitCause::Position)?;
        let valid_until = status.valid_until?;
        let late = LimitCause::Lease(ConservativeReason::RenewalLate);
        (now < valid_until).then_some(valid_until).ok_or(late)
    }

    fn log_verdict(&mut self, now: MonotonicTime, verdict: Result<(), LimitCause>) {
        let is_starting = verdict == Err(LimitCause::Lease(ConservativeReason::Starting));
        if is_starting || self.logged_verdict == Some(verdict) || now < self.log_time {
            return;
        }
        (self.logged_verdict, self.log_time) = (Some(verdict), now + LOG_INTERVAL);
        let (name, robot_id) = (&self.name, &self.robot_id);
        match verdict {
            Ok(()) => tracing::info!("vouching for {name} as robot {robot_id}"),
            Err(LimitCause::NotEnrolled) => {
                tracing::info!("{name} waits for approval as robot {robot_id}")
            }
            Err(LimitCause::Revoked) => {
                tracing::warn!("not vouching for {name}: robot {robot_id} is revoked or retired")
            }
            Err(LimitCause::Position(fault)) => tracing::warn!("not vouching for {name}: {fault}"),
            Err(LimitCause::Lease(reason)) => {
                tracing::warn!("not vouching for {name}: {reason}")
            }
            Err(LimitCause::Zone(LimitReason::ZoneNotAdmitted)) => {
                tracing::warn!("{name} is in a zone that robot {robot_id} lacks")
            }
            Err(LimitCause::Zone(LimitReason::OutsideZones)) => {
                tracing::warn!("{name} is outside every zone of the site's map")
            }
            Err(LimitCause::Zone(_)) => {
                tracing::info!("the zone of {name} is unknown until the site's map has arrived")
            }
        }
    }
}
