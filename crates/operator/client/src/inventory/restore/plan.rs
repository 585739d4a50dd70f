//! Compares the robots of a backup with those of the new cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use qlease_core::{Digest, RobotId};
use qlease_registry::{Enrolment, Registry, RobotAction, RobotChange, RobotRecord, RobotStatus};

use super::ActiveRobots;
use crate::inventory::create_changes;

/// A part of a backup that a restore does not apply to the new cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Omission {
    /// The robot has another status, key, zones or labels. A restore cannot know which are newer.
    Robot(RobotId),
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
                "robot {robot_id} keeps its status, key, zones and labels in this cluster, which differ from the backup's"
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
    /// The robots that are revoked because the new cluster trusts them further than the backup.
    pub conflicting_ids: Vec<RobotId>,
    /// What the backup holds and the new cluster still lacks after the plan's changes.
    pub omissions: Vec<Omission>,
    /// The changes of all robots but those of `unconfirmed_ids`.
    pub changes: Vec<RobotChange>,
    /// The changes of `unconfirmed_ids`, for [`crate::Client::restore_unconfirmed_robots`].
    pub unconfirmed_changes: Vec<RobotChange>,
}

impl RestorePlan {
    /// Plans the changes that `robots`, all those of the new cluster, need to match `backup`.
    pub(super) fn create(
        backup: &Registry,
        robots: &BTreeMap<RobotId, RobotRecord>,
        active_robots: ActiveRobots,
    ) -> Self {
        let mut plan = Self::default();
        let retired_keys = backup.list_retired_robot_keys();
        let revoked_ids_by_key =
            BTreeMap::from_iter(backup.iter_robots().filter_map(|(robot_id, record)| {
                let key_hash = record.enrolment.as_ref()?.key_hash;
                (record.status == RobotStatus::Revoked).then_some((key_hash, robot_id))
            }));
        let mut conflicting_keys = BTreeSet::new();
        for (robot_id, current) in robots {
            let Some(existing) = &current.enrolment else {
                continue;
            };
            let granted = backup
                .get_robot(robot_id)
                .and_then(|record| record.enrolment.as_ref());
            if retired_keys.contains(&existing.key_hash)
                || revoked_ids_by_key
                    .get(&existing.key_hash)
                    .is_some_and(|id| *id != robot_id)
                || granted.is_some_and(|granted| exceeds_grant(existing, granted))
            {
                conflicting_keys.insert(existing.key_hash);
                plan.conflicting_ids.push(robot_id.clone());
                plan.changes
                    .extend(create_changes(robot_id, [RobotAction::Revoke]));
            }
        }
        let unknown = RobotRecord::default();
        for (robot_id, record) in backup.iter_robots() {
            let current = robots.get(robot_id).unwrap_or(&unknown);
            plan.add_robot(robot_id, record, current, &conflicting_keys, active_robots);
        }
        plan
    }

    /// Names each robot that the plan does not revoke, and leaves different from that of `backup`.
    /// `unconfirmed_ids` must be complete and sorted.
    pub(super) fn add_robot_omissions(
        &mut self,
        backup: &Registry,
        robots: &BTreeMap<RobotId, RobotRecord>,
    ) {
        let changed_ids = BTreeSet::from_iter(self.changes.iter().map(|change| &change.robot_id));
        for (robot_id, current) in robots {
            let Some(record) = backup.get_robot(robot_id) else {
                continue;
            };
            let is_enrolled_by_plan = current.enrolment.is_none() && changed_ids.contains(robot_id);
            let is_unconfirmed = self.unconfirmed_ids.binary_search(robot_id).is_ok();
            let is_equal = (current.status == record.status || is_unconfirmed)
                && (is_enrolled_by_plan || has_equal_enrolment(current, record));
            if !is_equal
                && current.status != RobotStatus::Unenrolled
                && self.conflicting_ids.binary_search(robot_id).is_err()
            {
                self.omissions.push(Omission::Robot(robot_id.clone()));
            }
        }
    }

    /// `record` is the backup's, and `current` the new cluster's.
    fn add_robot(
        &mut self,
        robot_id: &RobotId,
        record: &RobotRecord,
        current: &RobotRecord,
        conflicting_keys: &BTreeSet<Digest>,
        active_robots: ActiveRobots,
    ) {
        let (is_new, was_active) = (
            current.status == RobotStatus::Unenrolled,
            record.status == RobotStatus::Active,
        );
        self.existing_count += usize::from(was_active && !is_new);
        self.removed_count += usize::from(!was_active && record.status != RobotStatus::Unenrolled);
        let Some(Enrolment {
            key_hash,
            site_id,
            zones,
            labels,
            ..
        }) = record.enrolment.clone()
        else {
            return;
        };
        let expected_version = current.version;
        // A revoked robot whose key another ID holds stays blocked without a key.
        if current.enrolment.is_some() || !was_active && conflicting_keys.contains(&key_hash) {
            return;
        }
        if current.status == RobotStatus::Revoked {
            let action = RobotAction::EnrolRevoked {
                expected_version,
                key_hash,
                site_id,
                zones,
                labels,
            };
            self.changes.extend(create_changes(robot_id, [action]));
        } else if is_new {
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
                // Its restored revocations were lifted while it had no key.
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

fn exceeds_grant(existing: &Enrolment, granted: &Enrolment) -> bool {
    existing.site_id != granted.site_id
        || existing
            .zones
            .iter()
            .any(|zone_id| !granted.zones.contains(zone_id))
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
