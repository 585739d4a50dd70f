//! Compares the robots of a backup with those of the new cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use qlease_core::RobotId;
use qlease_registry::{Enrolment, Registry, RobotAction, RobotChange, RobotRecord, RobotStatus};

use super::{ActiveRobots, RestoreHistory};
use crate::SiteDirectory;
use crate::inventory::create_changes;

/// A part of a backup that a restore does not apply to the new cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Omission {
    /// The robot has another status, key, zones or labels. A restore cannot know which are newer.
    Robot(RobotId),
    /// The site with this name is retired in only one of the backup and the new cluster.
    Site(String),
    /// The operator with this name is missing. Adding one needs the approval threshold.
    Operator(String),
    /// The gateway key with this name is missing.
    GatewayKey(String),
    /// The cluster's rules version cannot retire replica keys.
    RetiredReplicaKeys,
}

impl fmt::Display for Omission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Robot(robot_id) => write!(
                formatter,
                "robot {robot_id} has another status, key, site, zones or labels in this cluster than in the backup"
            ),
            Self::Site(name) => write!(
                formatter,
                "site {name:?} is retired in only one of this cluster and the backup, and keeps its status"
            ),
            Self::Operator(name) => write!(
                formatter,
                "this cluster lacks the backup's operator {name:?}; add it with `qlease operator add`"
            ),
            Self::GatewayKey(name) => write!(
                formatter,
                "this cluster lacks the backup's gateway key {name:?}; unless you withdrew it, add it with `qlease gateway-key add`"
            ),
            Self::RetiredReplicaKeys => formatter.write_str(
                "the backup's replaced replica keys stay usable before rules version 4; upgrade every replica, and restore again",
            ),
        }
    }
}

/// The enrolments that complete a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestorePlan {
    /// The number of robots that become active.
    pub active_count: usize,
    /// The number of robots that are revoked or retired in the backup.
    pub removed_count: usize,
    /// The number of active robots of the backup that the new cluster already knows.
    pub existing_count: usize,
    /// The robots that are revoked until an operator confirms them, by this or an earlier restore.
    pub unconfirmed_ids: Vec<RobotId>,
    /// What the backup holds and the new cluster still lacks after the plan's changes.
    pub omissions: Vec<Omission>,
    /// The changes of all robots but those of `unconfirmed_ids`. Their reason must be that of
    /// [`super::format_restore_reason`].
    pub changes: Vec<RobotChange>,
    /// The changes of `unconfirmed_ids`, for [`crate::Client::restore_unconfirmed_robots`].
    pub unconfirmed_changes: Vec<RobotChange>,
}

impl RestorePlan {
    /// Plans to enrol the robots of `backup` that have no key in `robots`, all those of the new cluster.
    /// It skips an ID that an operator has released or unblocked, a used key and a retired site.
    pub(super) fn create(
        backup: &Registry,
        robots: &BTreeMap<RobotId, RobotRecord>,
        history: &RestoreHistory,
        sites: &SiteDirectory,
        active_robots: ActiveRobots,
    ) -> Self {
        let mut plan = Self::default();
        let open_site_ids = BTreeSet::from_iter(
            (backup.iter_sites())
                .filter_map(|site| Some(sites.find_site(&site.get_definition().name).ok()?.id)),
        );
        let unknown = RobotRecord::default();
        for (robot_id, record) in backup.iter_robots() {
            let current = robots.get(robot_id).unwrap_or(&unknown);
            let was_active = record.status == RobotStatus::Active;
            plan.existing_count += usize::from(was_active && current.version > 0);
            plan.removed_count +=
                usize::from(!was_active && record.status != RobotStatus::Unenrolled);
            let is_blocked = current.status == RobotStatus::Revoked && current.enrolment.is_none();
            let is_released = history
                .robots
                .get(robot_id)
                .is_some_and(|robot| robot.is_released);
            if let Some(enrolment) = &record.enrolment
                && (current.version == 0 || is_blocked && !is_released)
                && !history.used_robot_keys.contains(&enrolment.key_hash)
                && open_site_ids.contains(&enrolment.site_id)
            {
                plan.add_robot(robot_id, enrolment, was_active, current, active_robots);
            }
        }
        plan
    }

    /// Names each robot that the plan leaves different from that of `backup`.
    /// `unconfirmed_ids` must be complete and sorted.
    pub(super) fn add_robot_omissions(
        &mut self,
        backup: &Registry,
        robots: &BTreeMap<RobotId, RobotRecord>,
    ) {
        let changes = self.changes.iter().chain(&self.unconfirmed_changes);
        let enrolled_ids = BTreeSet::from_iter(changes.map(|change| &change.robot_id));
        let unknown = RobotRecord::default();
        for (robot_id, record) in backup.iter_robots() {
            let current = robots.get(robot_id).unwrap_or(&unknown);
            let has_equal_status = current.status == record.status
                || self.unconfirmed_ids.binary_search(robot_id).is_ok();
            let is_equal = if enrolled_ids.contains(robot_id) {
                has_equal_status || current.version == 0
            } else {
                has_equal_status && has_equal_enrolment(current, record)
            };
            if !is_equal {
                self.omissions.push(Omission::Robot(robot_id.clone()));
            }
        }
    }

    /// `enrolment` and `was_active` are the backup's. `current` is unknown or blocked in the new cluster.
    fn add_robot(
        &mut self,
        robot_id: &RobotId,
        enrolment: &Enrolment,
        was_active: bool,
        current: &RobotRecord,
        active_robots: ActiveRobots,
    ) {
        let Enrolment {
            key_hash,
            site_id,
            zones,
            labels,
            ..
        } = enrolment.clone();
        let expected_version = current.version;
        if current.status == RobotStatus::Revoked {
            let action = RobotAction::EnrolRevoked {
                expected_version,
                key_hash,
                site_id,
                zones,
                labels,
            };
            self.changes.extend(create_changes(robot_id, [action]));
        } else {
            let action = RobotAction::Enrol {
                expected_version,
                key_hash,
                site_id,
                zones,
                labels,
            };
            // Both entries share a decision, so the robot appears in no site header.
            let revoked_enrolment = create_changes(robot_id, [action.clone(), RobotAction::Revoke]);
            match active_robots {
                // Its revocations have not been restored.
                _ if !was_active => self.changes.extend(revoked_enrolment),
                ActiveRobots::Revoked => {
                    self.unconfirmed_ids.push(robot_id.clone());
                    self.unconfirmed_changes.extend(revoked_enrolment);
                }
                ActiveRobots::Active => {
                    self.active_count += 1;
                    self.changes.extend(create_changes(robot_id, [action]));
                }
            }
        }
    }
}

/// Ignores the grant's index and version, which each cluster assigns itself.
fn has_equal_enrolment(left: &RobotRecord, right: &RobotRecord) -> bool {
    let [left, right] = [left, right].map(|record| {
        let enrolment = record.enrolment.as_ref()?;
        Some((
            enrolment.key_hash,
            enrolment.site_id,
            &enrolment.zones,
            &enrolment.labels,
        ))
    });
    left == right
}
