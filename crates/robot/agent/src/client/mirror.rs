//! The local copy of the agent's state.

use std::time::Duration;

use hashbrown::HashMap;
use qlease_clock::{read_monotonic_time, read_slew_offset_min_us, read_slew_offset_us};
use qlease_core::{MonotonicTime, RobotId, ZoneId};
use qlease_detection::{Matcher, Scan};
use qlease_robot::{DistrustReason, Verdict};

use super::sensed_robots::SensedRobots;
use crate::detections::{DetectionResult, DetectionState, Match, ScanRequest};
use crate::protocol::{
    Greeting, Mode, Motion, MotionReason, PeerState, RequestError, Surroundings, Update, ZoneState,
};
use crate::surroundings::CheckContext;

/// A smaller loss to slew is a reading error or the correction of the hardware clock's rate.
const SLEW_LOSS_US_MIN: i64 = 5000;

/// The agent's last answers. Each is used only before its deadline.
#[derive(Debug)]
pub(super) struct Mirror {
    pub(super) greeting: Greeting,
    motion: Motion,
    pub(super) zones: ZoneState,
    pub(super) detections: DetectionState,
    peers: HashMap<RobotId, PeerState>,
    /// The slew offset at the last update, whose deadlines allow for all earlier slew.
    slew_offset_us: i64,
}

impl Mirror {
    pub(super) fn new(greeting: Greeting, update: Update) -> Self {
        let mut mirror = Self {
            motion: update.motion,
            greeting,
            zones: ZoneState::default(),
            detections: DetectionState::default(),
            peers: HashMap::new(),
            slew_offset_us: 0,
        };
        mirror.apply_update(update);
        mirror
    }

    /// Returns how much earlier every deadline is than the agent last stated (R4).
    #[inline(always)]
    fn read_slew_loss(&self) -> Duration {
        if self.slew_offset_us - read_slew_offset_min_us() < SLEW_LOSS_US_MIN {
            return Duration::ZERO;
        }
        match self.slew_offset_us - read_slew_offset_us() {
            loss_us @ SLEW_LOSS_US_MIN.. => Duration::from_micros(loss_us.unsigned_abs()),
            _ => Duration::ZERO,
        }
    }

    #[inline]
    pub(super) fn get_motion(&self) -> Motion {
        let loss = self.read_slew_loss();
        let mut motion = self.get_motion_at(read_monotonic_time() + loss);
        motion.valid_until_us = motion.valid_until_us - loss;
        motion
    }

    #[inline]
    fn get_motion_at(&self, now: MonotonicTime) -> Motion {
        if self.motion.mode == Mode::Normal && now >= self.motion.valid_until_us {
            self.create_fallback_motion()
        } else {
            self.motion
        }
    }

    #[inline]
    pub(super) fn check_peer(&self, robot_id: &str, zone: ZoneId) -> (Verdict, bool) {
        let Some(peer) = self.peers.get(robot_id) else {
            return (Verdict::Untrusted(DistrustReason::NoContact), false);
        };
        let loss = self.read_slew_loss();
        match peer.check_zone(read_monotonic_time() + loss, zone) {
            Verdict::Trusted { valid_until } => {
                let valid_until = valid_until - loss;
                (Verdict::Trusted { valid_until }, peer.proxied)
            }
            verdict => (verdict, false),
        }
    }

    pub(super) fn check_surroundings(
        &self,
        robots: &SensedRobots,
    ) -> Result<Surroundings, RequestError> {
        robots.validate()?;
        let loss = self.read_slew_loss();
        let context = self.create_context(read_monotonic_time() + loss);
        let mut result =
            context.check_surroundings(robots.zone, robots.neighbours, |id| self.peers.get(id))?;
        result.valid_until_us = result.valid_until_us - loss;
        Ok(result)
    }

    #[inline(always)]
    pub(super) fn check_detections(
        &self,
        matcher: &mut Matcher,
        arguments: (&ScanRequest, &Scan),
        matches: Vec<Match>,
    ) -> Result<DetectionResult, RequestError> {
        // These cache misses overlap, and those during the matching would not.
        for peer in self.peers.values() {
            std::hint::black_box((
                peer.zones.first().copied(),
                peer.pose.map(|pose| pose.latest_time),
                peer.proxied,
            ));
        }
        let loss = self.read_slew_loss();
        let context = self.create_context(read_monotonic_time() + loss);
        // Slew also falsifies the ages of poses.
        let peers = self.peers.iter().filter(|_| loss.is_zero());
        let mut result =
            context.check_detections(matcher, &self.detections, arguments, peers, matches)?;
        result.valid_until_us = result.valid_until_us - loss;
        Ok(result)
    }

    #[inline]
    fn create_context(&self, now: MonotonicTime) -> CheckContext<'_> {
        CheckContext {
            now,
            own_id: &self.greeting.robot_id,
            conservative_speed_m_s: self.greeting.conservative_speed_m_s,
            motion: self.get_motion_at(now),
            zones: &self.zones,
        }
    }

    fn create_fallback_motion(&self) -> Motion {
        Motion::create_conservative(
            self.greeting.conservative_speed_m_s,
            MotionReason::AgentUnavailable,
        )
    }

    pub(super) fn apply_update(&mut self, update: Update) {
        self.slew_offset_us = update.slew_offset_us;
        self.motion = update.motion;
        self.greeting.conservative_speed_m_s = update.conservative_speed_m_s;
        if let Some(zones) = update.zones {
            self.zones = zones;
        }
        if let Some(detections) = update.detections {
            self.detections = *detections;
        }
        self.peers.extend(update.peers);
        self.peers
            .retain(|_, peer| peer.reason != DistrustReason::NoContact);
    }

    pub(super) fn discard_answers(&mut self) {
        self.motion = self.create_fallback_motion();
        self.peers.clear();
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn r4_slew_after_the_last_update_ends_every_answer_earlier() {
        let deadline = read_monotonic_time() + Duration::from_secs(3000);
        let greeting = json!({"protocol_version": 1, "robot_id": "own", "conservative_speed_m_s": 0.3, "time_us": 0});
        let peer = PeerState {
            proxied: false,
            ending_zones: Vec::new(),
            zones: vec![ZoneId(0)],
            valid_until_us: deadline,
            reason: DistrustReason::NoKeyProof,
            pose: None,
        };
        let update = Update {
            motion: Motion::create_normal(deadline, None),
            peers: [("peer".parse().unwrap(), peer)].into(),
            zones: Some(ZoneState {
                ending: Vec::new(),
                admitted: vec![ZoneId(0)],
                name_hashes: Some([qlease_core::zone_names::compute_zone_name_hash("dock")].into()),
                former_name_hashes: Vec::new(),
                observe_only: false,
            }),
            detections: None,
            conservative_speed_m_s: 0.3,
            slew_offset_us: read_slew_offset_us(),
        };
        let mut mirror = Mirror::new(from_value(greeting).unwrap(), update);
        let robots = SensedRobots {
            zone: "dock",
            neighbours: &[Some("peer")],
            approaching: &[],
        };
        for is_valid in [true, false] {
            mirror.slew_offset_us += 2_000_000_000;
            let result = mirror.check_surroundings(&robots).unwrap();
            assert_eq!(result.speed_limit_m_s.is_none(), is_valid);
            assert!(result.valid_until_us < deadline - Duration::from_secs(1999));
            assert_eq!(mirror.get_motion().mode == Mode::Normal, is_valid);
            assert_eq!(
                mirror.check_peer("peer", ZoneId(0)).0.is_trusted(),
                is_valid
            );
        }
    }
}
