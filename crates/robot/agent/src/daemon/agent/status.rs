//! Builds the state that clients read.

use qlease_core::MonotonicTime;

use super::Agent;
use crate::protocol::{LimitedTime, Motion, Status, Update};
use crate::surroundings::ZoneState;

impl Agent {
    pub(super) fn build_zone_state(&self, now: MonotonicTime) -> ZoneState {
        let (cluster, site) = (
            self.robot.get_trust_bundle().cluster,
            self.robot.get_site_id(),
        );
        let zones = || self.robot.iter_admitted_zones(now);
        let (name_hashes, former_name_hashes) =
            self.zone_names.get_name_hashes(cluster, site).unzip();
        ZoneState {
            admitted: Vec::from_iter(
                zones().filter_map(|(zone, deadline)| deadline.is_none().then_some(zone)),
            ),
            ending: Vec::from_iter(zones().filter_map(|(zone, deadline)| Some((zone, deadline?)))),
            name_hashes,
            former_name_hashes: former_name_hashes.unwrap_or_default(),
            observe_only: self.reporter.is_observe_only,
        }
    }

    pub(in crate::daemon) fn get_motion(&self, now: MonotonicTime) -> Motion {
        let mut motion = self
            .reporter
            .convert_mode(now, self.robot.get_motion_mode(now));
        motion.speed_limit_m_s = motion
            .speed_limit_m_s
            .and(Some(self.conservative_speed_m_s));
        motion
    }

    pub(in crate::daemon) fn build_state(&self, now: MonotonicTime) -> Update {
        Update {
            motion: self.get_motion(now),
            peers: self.tracker.build_states(&self.robot, now),
            zones: Some(self.build_zone_state(now)),
            detections: Some(self.scans.state.clone().into()),
            conservative_speed_m_s: self.conservative_speed_m_s,
            slew_offset_us: self.slew_offset_us,
        }
    }

    pub(in crate::daemon) fn build_status(&self, now: MonotonicTime) -> Status {
        let Update { motion, peers, .. } = self.build_state(now);
        // The grant can arrive while the setup task waits for a gateway.
        let mut setup = self.setup.clone();
        setup
            .join_state
            .take_if(|_| self.robot.get_grant().is_some());
        setup.is_waiting_for_approval = setup.join_state == Some(crate::JoinState::Waiting);
        let names = (self.zone_names).get_names(
            self.robot.get_trust_bundle().cluster,
            self.robot.get_site_id(),
        );
        Status {
            motion,
            observe_only: self.reporter.is_observe_only,
            limit_reason: self.tracker.limit_causes.get_reason(now),
            epoch: self.robot.get_trust_bundle().epoch,
            site_version: self.robot.get_site_version(),
            zones: Vec::from_iter(self.robot.iter_admitted_zones(now).map(|(zone, _)| zone)),
            zone_names: names.map(|names| names.current.clone()).unwrap_or_default(),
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
