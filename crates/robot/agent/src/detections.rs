//! The planner's check of anonymous detections. The agent, its library clients and the fleet simulator
//! share it.
//!
//! Matching only selects whose verdict a detection gets, so the revocation bound (P3) carries over.
//!
//! A planner calls with cold caches, where each distant function costs about 0.4 µs. So the whole path is
//! inlined (`journal/cold-detection-call.md`).

use std::sync::Arc;

use qlease_core::pose::{MapTag, PeerPose};
use qlease_core::site_map::{SITE_MAP_SIZE_MAX, SiteMap, SiteMapError, ZoneLocator};
use qlease_core::{Digest, MonotonicTime, RobotId, ZoneSet, codec};
use qlease_detection::{Detection, DetectionSettings, Matcher, OwnPose, SCAN_AGE_MAX, Scan};
use serde::{Deserialize, Serialize};

use crate::protocol::{ErrorCode, LimitReason, NeighbourReason, PeerState, RequestError};
use crate::surroundings::{CheckContext, validate_arguments};

/// A pose this far from a zone counts as inside it, which closes the gaps between drawn polygons. It does
/// not depend on the declared error, so a larger error never lifts a limit.
const ZONE_TOLERANCE_M: f64 = 0.05;

/// How fast the robot may move beside the objects of one scan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DetectionResult {
    /// The limit to apply, if there is one. It is never zero.
    pub speed_limit_m_s: Option<f64>,
    /// The first deadline of the scan, the lease and the trusted robots. Zero in conservative mode.
    pub valid_until_us: MonotonicTime,
    /// One entry for each detection, in the order of the request.
    pub matches: Vec<Match>,
    /// Why the limit applies even without a detection, or would if the agent were not observe-only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<LimitReason>,
}

/// What one detection is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Match {
    /// The robot whose authenticated position it matches.
    pub robot_id: Option<RobotId>,
    /// Why it is not trusted, unless it is.
    pub reason: Option<NeighbourReason>,
    /// Whether it is a trusted vehicle for whose position a proxy vouches.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proxied: bool,
    /// Whether it is a cause of the limit. The socket does not transmit it.
    #[serde(skip)]
    pub is_limiting: bool,
    /// The end of the trust, or zero. The socket does not transmit it.
    #[serde(skip)]
    pub valid_until: MonotonicTime,
}

/// What a check of detections needs besides the state of `check_surroundings`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DetectionState {
    /// The robot's settings, in which `separation_m` follows the site's policy.
    pub settings: DetectionSettings,
    /// The map that the site's policy names, once the agent has it.
    pub map: Option<Arc<IndexedMap>>,
}

/// A site's map with its index. It serializes as the hexadecimal encoding of the map.
#[derive(Debug)]
pub struct IndexedMap {
    pub(crate) hash: Digest,
    map: SiteMap,
    locator: ZoneLocator,
}

impl IndexedMap {
    pub(crate) fn new(map: SiteMap) -> Result<Self, SiteMapError> {
        Ok(Self {
            hash: map.compute_hash(),
            locator: ZoneLocator::new(&map)?,
            map,
        })
    }
}

impl PartialEq for IndexedMap {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Serialize for IndexedMap {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(codec::encode(&self.map), serializer)
    }
}

impl<'de> Deserialize<'de> for IndexedMap {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        let map = codec::decode(&bytes, SITE_MAP_SIZE_MAX + 1).map_err(serde::de::Error::custom)?;
        Self::new(map).map_err(serde::de::Error::custom)
    }
}

/// The arguments of one check. They serialize as [`Request::CheckDetections`](crate::protocol::Request).
#[derive(Clone, Copy, Serialize)]
#[serde(tag = "method", rename = "check_detections")]
pub(crate) struct ScanRequest<'a> {
    pub(crate) time_us: MonotonicTime,
    pub(crate) zone: Option<&'a str>,
    pub(crate) pose: &'a OwnPose,
    pub(crate) detections: &'a [Detection],
    #[serde(skip)]
    pub(crate) hashes: KnownHashes,
}

/// The hashes of a request's names, if the caller has them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct KnownHashes {
    pub(crate) map: Option<MapTag>,
    pub(crate) zone: Option<Digest>,
}

impl<'a> ScanRequest<'a> {
    #[inline(always)]
    pub(crate) fn validate(&self, settings: &DetectionSettings) -> Result<Scan<'a>, RequestError> {
        self.zone
            .map(|zone| validate_arguments(zone, 0))
            .transpose()?;
        Scan::with_map_tag(
            self.time_us,
            self.pose,
            self.hashes.map,
            self.detections,
            settings,
        )
        .map_err(|error| RequestError::new(ErrorCode::InvalidRequest, error))
    }
}

/// Gives each detection of `scan` the verdict of the peer that it provably shows. `check_peer` returns
/// the end of the trust in a peer.
pub fn match_detections<'a, Peer>(
    matcher: &mut Matcher,
    now: MonotonicTime,
    scan: &Scan,
    settings: &DetectionSettings,
    peers: impl Iterator<Item = ((&'a RobotId, Peer), PeerPose)>,
    check_peer: impl Fn(&RobotId, Peer, &Detection) -> Result<MonotonicTime, NeighbourReason>,
) -> Vec<Match> {
    let mut matches = Vec::new();
    append_matches(
        &mut matches,
        matcher,
        now,
        scan,
        settings,
        peers,
        check_peer,
    );
    matches
}

/// Does [`match_detections`] into the empty `matches`.
#[inline(always)]
fn append_matches<'a, Peer>(
    matches: &mut Vec<Match>,
    matcher: &mut Matcher,
    now: MonotonicTime,
    scan: &Scan,
    settings: &DetectionSettings,
    peers: impl Iterator<Item = ((&'a RobotId, Peer), PeerPose)>,
    check_peer: impl Fn(&RobotId, Peer, &Detection) -> Result<MonotonicTime, NeighbourReason>,
) {
    let is_current = scan.is_current(now);
    matches.extend(scan.get_detections().iter().map(|detection| {
        let (is_robot, is_near) = (detection.class.is_robot(), scan.is_near(detection));
        let reason = match (is_robot, is_current, is_near) {
            (false, ..) => NeighbourReason::NotARobot,
            (true, false, _) => NeighbourReason::StaleScan,
            (true, true, false) => NeighbourReason::Distant,
            (true, true, true) => NeighbourReason::Unmatched,
        };
        Match {
            robot_id: None,
            reason: Some(reason),
            proxied: false,
            is_limiting: is_near
                && (is_robot || settings.limiting_classes.contains(&detection.class)),
            valid_until: MonotonicTime::ZERO,
        }
    }));
    if is_current {
        matcher.match_scan(
            scan,
            settings.separation_m,
            peers,
            |(robot_id, peer), index| {
                let entry = &mut matches[index];
                // An untrusted peer's claim to the same position must not slow the robot.
                if entry.reason.is_some() {
                    let result = check_peer(robot_id, peer, &scan.get_detections()[index]);
                    *entry = Match {
                        robot_id: Some(robot_id.clone()),
                        reason: result.err(),
                        proxied: false,
                        is_limiting: entry.is_limiting && result.is_err(),
                        valid_until: result.unwrap_or_default(),
                    };
                }
            },
        );
    }
}

impl CheckContext<'_> {
    /// Finds the zones that `request` names or touches, or else why it has none.
    #[inline(always)]
    pub(crate) fn find_scan_zones(
        &self,
        state: &DetectionState,
        request: &ScanRequest,
        scan: &Scan,
    ) -> Result<Result<ZoneSet, LimitReason>, RequestError> {
        let Some(name) = request.zone else {
            let map = state.map.as_ref().ok_or(LimitReason::MapUnavailable);
            return Ok(map.and_then(|map| {
                locate_zones(&map.locator, request.pose, scan.get_position_bound_m())
            }));
        };
        let zone = self.zones.find_hashed_zone(name, request.hashes.zone)?;
        Ok(zone
            .map(|zone| ZoneSet::from_iter([zone]))
            .ok_or(LimitReason::ZoneNamesUnavailable))
    }

    /// Returns the end of the trust in `peer` in all of `zones`.
    #[inline(always)]
    fn check_peer_in_zones(
        &self,
        peer: &PeerState,
        zones: &ZoneSet,
    ) -> Result<MonotonicTime, NeighbourReason> {
        zones.iter().try_fold(MonotonicTime::MAX, |deadline, zone| {
            Ok(deadline.min(self.check_peer(Some(peer), Some(zone))?))
        })
    }

    /// Evaluates `request`, from which `scan` was validated. The result reuses the memory of `matches`.
    #[inline(always)]
    pub(crate) fn check_detections<'a>(
        &self,
        matcher: &mut Matcher,
        state: &DetectionState,
        (request, scan): (&ScanRequest, &Scan),
        peers: impl Iterator<Item = (&'a RobotId, &'a PeerState)>,
        mut matches: Vec<Match>,
    ) -> Result<DetectionResult, RequestError> {
        let zones = self.find_scan_zones(state, request, scan)?;
        let own_deadline = zones.as_ref().ok().and_then(|zones| {
            zones.iter().try_fold(MonotonicTime::MAX, |deadline, zone| {
                Some(deadline.min(self.zones.find_deadline(self.now, zone)?))
            })
        });
        // A caller that names a zone asks about that one, and so does equipment, which has no admission.
        let map = (state.map.as_ref()).filter(|_| request.zone.is_none() && own_deadline.is_some());
        let check_peer = |_: &RobotId, peer: &PeerState, detection: &Detection| {
            let zones = zones.as_ref().or(Err(NeighbourReason::ZoneUnknown))?;
            self.check_peer_in_zones(peer, zones).or_else(|reason| {
                let peer_zones = map.and_then(|map| {
                    let position = scan.locate_detection(detection);
                    let bound_m = scan.compute_detection_bound_m(detection);
                    locate_position(&map.locator, &request.pose.map, position, bound_m).ok()
                });
                self.check_peer_in_zones(peer, &peer_zones.ok_or(reason)?)
            })
        };
        let mut proxied_ids = Vec::new();
        let peers = peers.filter_map(|(robot_id, peer)| {
            proxied_ids.extend(peer.proxied.then_some(robot_id));
            Some(((robot_id, peer), peer.pose?))
        });
        matches.clear();
        append_matches(
            &mut matches,
            matcher,
            self.now,
            scan,
            &state.settings,
            peers,
            check_peer,
        );
        for entry in matches.iter_mut().filter(|entry| entry.reason.is_none()) {
            entry.proxied = (entry.robot_id.as_ref()).is_some_and(|id| proxied_ids.contains(&id));
        }

        let reason = match (self.motion.reason, &zones) {
            (Some(reason), _) => Some(LimitReason::Motion(reason)),
            _ if !scan.is_current(self.now) => Some(LimitReason::StaleScan),
            (None, Err(reason)) => Some(*reason),
            (None, Ok(_)) => own_deadline
                .is_none()
                .then_some(LimitReason::ZoneNotAdmitted),
        };
        let has_cause = reason.is_some() || matches.iter().any(|entry| entry.is_limiting);
        let limit = (has_cause && !self.zones.observe_only).then_some(self.conservative_speed_m_s);
        let scan_time = if scan.is_current(self.now) {
            scan.get_time()
        } else {
            self.now
        };
        let trusted = matches.iter().filter(|entry| entry.reason.is_none());
        Ok(DetectionResult {
            speed_limit_m_s: self.motion.speed_limit_m_s.or(limit),
            valid_until_us: trusted
                .map(|entry| entry.valid_until)
                .chain(own_deadline)
                .fold(
                    self.motion.valid_until_us.min(scan_time + SCAN_AGE_MAX),
                    Ord::min,
                ),
            matches,
            reason,
        })
    }
}

/// Returns the zones within the error bound `bound_m` of `pose`, if `pose` itself is in one.
pub fn locate_zones(
    locator: &ZoneLocator,
    pose: &OwnPose,
    bound_m: f64,
) -> Result<ZoneSet, LimitReason> {
    locate_position(locator, &pose.map, [pose.x, pose.y], bound_m)
}

fn locate_position(
    locator: &ZoneLocator,
    map_id: &str,
    position: [f64; 2],
    bound_m: f64,
) -> Result<ZoneSet, LimitReason> {
    let find_zones = |radius_m| {
        let zones = locator.find_touched_zones(map_id, position, radius_m);
        zones
            .filter(|zones| !zones.is_empty())
            .ok_or(LimitReason::OutsideZones)
    };
    find_zones(ZONE_TOLERANCE_M)?;
    find_zones(bound_m.max(ZONE_TOLERANCE_M))
}

#[cfg(test)]
mod tests;
