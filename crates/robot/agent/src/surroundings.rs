//! The planner's check. The agent and its library clients evaluate it on the same state.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use qlease_core::zone_names::compute_zone_name_hash;
use qlease_core::{Digest, MonotonicTime, RobotId, ZoneId};
use qlease_robot::{DistrustReason, Verdict};
use serde::{Deserialize, Serialize};

use crate::protocol::{
    ErrorCode, Motion, MotionReason, PeerState, RequestError, find_zone_deadline,
};

/// The most entries in `neighbours` and `approaching` together. That many IDs fit one request.
pub const SENSED_ROBOT_COUNT_MAX: usize = 1024;

/// The longest zone name in bytes, as in the registry.
const ZONE_NAME_SIZE_MAX: usize = 64;

/// How fast the robot may move in one zone, beside one set of neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surroundings {
    /// The limit to apply, if there is one. It is never zero.
    pub speed_limit_m_s: Option<f64>,
    /// The untrusted neighbours in the order of the request, with each ID once.
    pub untrusted: Vec<UntrustedNeighbour>,
    /// The first deadline of the lease and the trusted neighbours. Zero in conservative mode.
    pub valid_until_us: MonotonicTime,
    /// Why the limit applies even without a neighbour, or would if the agent were not observe-only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<LimitReason>,
}

/// A neighbour beside which the robot keeps to the conservative speed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntrustedNeighbour {
    /// The neighbour, if the sensors identified it.
    pub robot_id: Option<RobotId>,
    /// Why it is untrusted.
    pub reason: NeighbourReason,
    /// Its first index in `neighbours`. The socket does not transmit it.
    #[serde(skip)]
    pub index: usize,
}

/// Why the robot itself may not move at full speed in a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitReason {
    /// The robot's grant does not include the zone.
    ZoneNotAdmitted,
    /// The agent has not yet verified the site's zone names.
    ZoneNamesUnavailable,
    /// The scan is more than 300 ms old, or from the future.
    StaleScan,
    /// The check names no zone, and the site has no map or the agent has yet to verify it.
    MapUnavailable,
    /// The check names no zone, and the site's map has none at the pose.
    OutsideZones,
    /// The robot has no lease.
    #[serde(untagged)]
    Motion(MotionReason),
}

/// Why a neighbour is untrusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NeighbourReason {
    /// The sensors gave no ID.
    Unidentified,
    /// The neighbour shows the ID of the checking robot.
    OwnId,
    /// The neighbour is authenticated, but the zone's ID is not known yet.
    ZoneNamesUnavailable,
    /// The detection is near, and is not provably any peer.
    Unmatched,
    /// The detection is not provably any peer, but is outside the neighbour radius.
    Distant,
    /// The detection is of a class other than robots.
    NotARobot,
    /// The detection's scan is more than 300 ms old, or from the future.
    StaleScan,
    /// The detection is a peer, but the zone for which to check it is unknown.
    ZoneUnknown,
    /// The reason of the neighbour's verdict.
    #[serde(untagged)]
    Verdict(DistrustReason),
}

/// What a check needs besides the motion mode and the contacts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneState {
    /// The zones of the robot's newest grant, in ascending order.
    pub admitted: Vec<ZoneId>,
    /// Those that end before the lease are here instead, each with its deadline (R15).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ending: Vec<(ZoneId, MonotonicTime)>,
    /// The verified hash of each zone's name in ID order, once the agent has them.
    pub name_hashes: Option<Arc<[Digest]>>,
    /// The hashes of names that zones had before a rename. They stay valid.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_name_hashes: Vec<(Digest, ZoneId)>,
    /// Whether the agent only reports what would have slowed the robot down.
    pub observe_only: bool,
}

impl ZoneState {
    /// Returns the end of the robot's own admission to `zone`, unless it has none at `now`.
    #[inline]
    pub fn find_deadline(&self, now: MonotonicTime, zone: ZoneId) -> Option<MonotonicTime> {
        find_zone_deadline(&self.admitted, &self.ending, now, zone)
    }

    /// Returns `None` if `name` may be among zones whose names the agent is still fetching.
    pub(crate) fn find_zone(&self, name: &str) -> Result<Option<ZoneId>, RequestError> {
        self.find_hashed_zone(name, None)
    }

    /// Does [`Self::find_zone`], but does not hash `name` if the caller has its `name_hash`.
    #[inline(always)]
    pub(crate) fn find_hashed_zone(
        &self,
        name: &str,
        name_hash: Option<Digest>,
    ) -> Result<Option<ZoneId>, RequestError> {
        let Some(name_hashes) = &self.name_hashes else {
            return Ok(None);
        };
        let name_hash = name_hash.unwrap_or_else(|| compute_zone_name_hash(name));
        let is_unnamed = |zone: &ZoneId| usize::from(zone.0) >= name_hashes.len();
        let mut entries = (name_hashes.iter().zip((0..).map(ZoneId))).chain(
            self.former_name_hashes
                .iter()
                .map(|(hash, zone)| (hash, *zone)),
        );
        match entries.find(|(hash, _)| **hash == name_hash) {
            Some((_, zone)) => Ok(Some(zone)),
            None if self.admitted.last().is_some_and(is_unnamed) => Ok(None),
            None => Err(reject_request(format!(
                "zone {name:?} is unknown, expected a name from `qlease zone list` for the robot's site"
            ))),
        }
    }
}

/// The state on which a check is evaluated.
pub(crate) struct CheckContext<'a> {
    pub(crate) now: MonotonicTime,
    pub(crate) own_id: &'a RobotId,
    pub(crate) conservative_speed_m_s: f64,
    /// The motion mode at `now`.
    pub(crate) motion: Motion,
    pub(crate) zones: &'a ZoneState,
}

impl CheckContext<'_> {
    /// Evaluates arguments that passed [`validate_arguments`]. Only untrusted IDs are parsed, because the
    /// ID of a contact is valid.
    #[inline]
    pub(crate) fn check_surroundings<'a>(
        &self,
        zone_name: &str,
        neighbours: &[Option<&str>],
        find_peer: impl Fn(&str) -> Option<&'a PeerState>,
    ) -> Result<Surroundings, RequestError> {
        let zone = self.zones.find_zone(zone_name)?;
        let mut valid_until_us = self.motion.valid_until_us;
        let (mut untrusted, mut untrusted_ids) = (Vec::new(), HashSet::new());
        let mut counts_by_id = HashMap::<&str, usize>::with_capacity(neighbours.len());
        for robot_id in neighbours.iter().flatten() {
            *counts_by_id.entry(robot_id).or_default() += 1;
        }
        for (index, &robot_id) in neighbours.iter().enumerate() {
            let result = match robot_id {
                None => Err(NeighbourReason::Unidentified),
                Some(robot_id) if robot_id == self.own_id.as_str() => Err(NeighbourReason::OwnId),
                // At most one of the neighbours that show an ID has its key.
                Some(robot_id) => self
                    .check_peer(find_peer(robot_id), zone)
                    .and_then(|deadline| {
                        (counts_by_id[robot_id] == 1)
                            .then_some(deadline)
                            .ok_or(NeighbourReason::Verdict(DistrustReason::IdentityMismatch))
                    }),
            };
            match result {
                Ok(deadline) => valid_until_us = valid_until_us.min(deadline),
                Err(_) if robot_id.is_some() && !untrusted_ids.insert(robot_id) => {}
                Err(reason) => untrusted.push(UntrustedNeighbour {
                    robot_id: robot_id
                        .map(|id| parse_robot_id("neighbours", index, id))
                        .transpose()?,
                    reason,
                    index,
                }),
            }
        }
        let own_deadline = zone.and_then(|zone| self.zones.find_deadline(self.now, zone));
        let valid_until_us = valid_until_us.min(own_deadline.unwrap_or(MonotonicTime::MAX));
        let reason = match (self.motion.reason, zone) {
            (Some(reason), _) => Some(LimitReason::Motion(reason)),
            (None, None) => Some(LimitReason::ZoneNamesUnavailable),
            (None, Some(_)) if own_deadline.is_some() => None,
            (None, Some(_)) => Some(LimitReason::ZoneNotAdmitted),
        };
        let is_limited = !self.zones.observe_only && (reason.is_some() || !untrusted.is_empty());
        let limit = is_limited.then_some(self.conservative_speed_m_s);
        Ok(Surroundings {
            speed_limit_m_s: self.motion.speed_limit_m_s.or(limit),
            untrusted,
            valid_until_us,
            reason,
        })
    }

    #[inline(always)]
    pub(crate) fn check_peer(
        &self,
        peer: Option<&PeerState>,
        zone: Option<ZoneId>,
    ) -> Result<MonotonicTime, NeighbourReason> {
        let peer = peer.ok_or(NeighbourReason::Verdict(DistrustReason::NoContact))?;
        match zone.map(|zone| peer.check_zone(self.now, zone)) {
            Some(Verdict::Trusted { valid_until }) => Ok(valid_until),
            Some(Verdict::Untrusted(reason)) => Err(NeighbourReason::Verdict(reason)),
            None if self.now >= peer.valid_until_us => Err(NeighbourReason::Verdict(peer.reason)),
            None => Err(NeighbourReason::ZoneNamesUnavailable),
        }
    }
}

/// Checks the sizes of a request with `robot_count` neighbours and approaching robots.
#[inline(always)]
pub(crate) fn validate_arguments(zone: &str, robot_count: usize) -> Result<(), RequestError> {
    if !(1..=ZONE_NAME_SIZE_MAX).contains(&zone.len()) {
        return Err(reject_request(format!(
            "zone has {} bytes, expected a name of 1 to {ZONE_NAME_SIZE_MAX}",
            zone.len()
        )));
    }
    if robot_count > SENSED_ROBOT_COUNT_MAX {
        return Err(reject_request(format!(
            "neighbours and approaching have {robot_count} entries, expected at most {SENSED_ROBOT_COUNT_MAX}"
        )));
    }
    Ok(())
}

/// Parses the element at `index` of the argument called `name`.
pub(crate) fn parse_robot_id(
    name: &str,
    index: usize,
    text: &str,
) -> Result<RobotId, RequestError> {
    RobotId::new(text).map_err(|error| reject_request(format!("{name}[{index}]: {error}")))
}

#[cold]
fn reject_request(message: String) -> RequestError {
    RequestError::new(ErrorCode::InvalidRequest, message)
}

#[cfg(test)]
mod tests;
