//! Decides how a restore removes trust from robots. No other step changes an enrolled robot.
//!
//! - Each removal of the backup applies at most once, so a later decision of the new cluster stands.
//! - A skipped removal never counts as applied, so each repetition reports it.
//! - A removal applies to a robot, and not to the successor to which the new cluster gave its ID.
//! - A robot loses its key if and only if the backup has retired that key. Any other removal from an
//!   enrolled robot is a revocation, which an operator can lift.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use qlease_core::{Digest, RobotId, SiteId, ZoneSet};
use qlease_registry::{Enrolment, RobotAction, RobotChange, RobotRecord, RobotStatus};

use super::history::{RestoreHistory, RobotHistory};
use super::{REMOVAL_REASON_MARKER, RequestId, compute_request_id};
use crate::archive::{Removal, VerifiedArchive};
use crate::inventory::create_changes;

/// What a restore does where a removal of the backup contradicts the new cluster's robot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// Revokes the robot.
    Revoked,
    /// Revokes the robot, and replaces its retired key with the backup's current one.
    KeyReplaced,
    /// Retires the robot, which has a retired key.
    Retired,
    /// Revokes the robot instead of retiring it, because the backup has not retired its key.
    RetirementSkipped,
    /// Leaves the ID unchanged, because the new cluster has released it.
    RemovalSkipped,
    /// Leaves the retired ID unchanged, so the key that the backup revoked can still be enrolled.
    KeyRevocationSkipped,
}

impl Conflict {
    /// Returns whether an operator must decide whether to apply the backup's removal.
    pub fn is_unresolved(self) -> bool {
        matches!(
            self,
            Self::RetirementSkipped | Self::RemovalSkipped | Self::KeyRevocationSkipped
        )
    }
}

impl fmt::Display for Conflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Revoked => "the restore revokes it, because the backup revokes it or does not grant its site or one of its zones",
            Self::KeyReplaced => "the restore revokes it and gives it the backup's key, because the backup retired its key",
            Self::Retired => "the restore retires it, because the backup retired its key",
            Self::RetirementSkipped => "the backup retired it with another key, so the restore only revokes it; retire or reinstate it",
            Self::RemovalSkipped => "the restore skips the backup's removal, because this cluster has released the ID; revoke it if it is the same robot",
            Self::KeyRevocationSkipped => "the restore skips the backup's revocation, because this cluster retired the ID and never had the revoked key; do not enrol that key, or restore again afterwards",
        })
    }
}

/// The removals of trust that the new cluster lacks.
#[derive(Debug, Default)]
pub struct RemovalPlan<'a> {
    /// The robots of the new cluster that an operator should review.
    pub conflicts: BTreeMap<RobotId, Conflict>,
    /// The changes that repeat each decision of the backup.
    pub(super) changes_by_removal: BTreeMap<&'a Removal, Vec<RobotChange>>,
    /// The changes of robots whose key or grant the backup removed. They follow the others.
    pub(super) enrolment_changes: Vec<RobotChange>,
}

struct RemovalPlanner<'a, 'b> {
    archive: &'a VerifiedArchive,
    history: &'b RestoreHistory,
    open_site_ids: &'b BTreeSet<SiteId>,
    retired_keys: BTreeSet<Digest>,
    /// The ID and the sequence of the last revocation of each key that is revoked in the backup.
    revocations_by_key: BTreeMap<Digest, (&'a RobotId, u64)>,
    plan: RemovalPlan<'a>,
}

impl<'a> RemovalPlan<'a> {
    /// `robots` are all those of the new cluster. `open_site_ids` are open while the plan is applied.
    pub(super) fn create(
        archive: &'a VerifiedArchive,
        robots: &BTreeMap<RobotId, RobotRecord>,
        history: &RestoreHistory,
        open_site_ids: &BTreeSet<SiteId>,
    ) -> Self {
        let removed_robots = archive.removals.iter_robots();
        let revocations = removed_robots.filter_map(|(robot_id, removals)| {
            let enrolment = archive.registry.get_robot(robot_id)?.enrolment.as_ref()?;
            Some((enrolment.key_hash, (robot_id, removals.last()?.sequence)))
        });
        let mut planner = RemovalPlanner {
            archive,
            history,
            open_site_ids,
            retired_keys: archive.registry.list_retired_robot_keys(),
            revocations_by_key: revocations.collect(),
            plan: Self::default(),
        };
        let (unknown_record, empty_history) = Default::default();
        let removed_ids = archive.removals.iter_robots().map(|(robot_id, _)| robot_id);
        for robot_id in BTreeSet::from_iter(removed_ids.chain(robots.keys())) {
            planner.add_robot(
                robot_id,
                robots.get(robot_id).unwrap_or(&unknown_record),
                history.robots.get(robot_id).unwrap_or(&empty_history),
            );
        }
        planner.plan
    }
}

impl RemovalPlanner<'_, '_> {
    /// `current` and `robot` describe `robot_id` in the new cluster.
    fn add_robot(&mut self, robot_id: &RobotId, current: &RobotRecord, robot: &RobotHistory) {
        let (mut conflict, mut version) = (None, current.version);
        let restored_sequence =
            (robot.unskipped_sequence_max).unwrap_or(self.history.restored_sequence);
        for removal in self.archive.removals.get_removals(robot_id) {
            let is_restored = current.version > 0 && removal.sequence <= restored_sequence
                || contains_removal(&robot.block_request_ids, removal);
            if is_restored {
                continue;
            }
            if self.is_successor(robot_id, robot) {
                conflict = Some(Conflict::RemovalSkipped);
                continue;
            }
            if current.status == RobotStatus::Retired
                && let Some(revoked) = self.get_backup_enrolment(robot_id)
                && !self.history.used_robot_keys.contains(&revoked.key_hash)
            {
                conflict = Some(Conflict::KeyRevocationSkipped);
                continue;
            }
            // No removal but `Block` applies to an ID that was never enrolled.
            let mut actions = vec![RobotAction::Block];
            match &current.enrolment {
                _ if current.status == RobotStatus::Retired => {}
                _ if !removal.is_retirement => {
                    conflict = robot.is_changed_by_operator.then_some(Conflict::Revoked);
                }
                Some(enrolment) if self.retired_keys.contains(&enrolment.key_hash) => {
                    actions.push(RobotAction::Retire);
                    conflict = Some(Conflict::Retired);
                }
                Some(_) => conflict = Some(Conflict::RetirementSkipped),
                None => {
                    actions.extend(self.plan_last_enrolment(robot_id, version + 1));
                    actions.push(RobotAction::Retire);
                    conflict = robot.is_changed_by_operator.then_some(Conflict::Retired);
                }
            }
            version += actions.len() as u64;
            let changes = self.plan.changes_by_removal.entry(removal).or_default();
            changes.extend(create_changes(robot_id, actions));
        }
        if let Some(enrolment) = &current.enrolment
            && conflict != Some(Conflict::Retired)
        {
            let mut actions = Vec::new();
            if self.retired_keys.contains(&enrolment.key_hash) {
                let (key_conflict, action) = self.plan_key_removal(robot_id, version + 1);
                (conflict, actions) = (Some(key_conflict), vec![RobotAction::Revoke, action]);
            } else if let Some(cause) = self.find_enrolment_conflict(robot_id, enrolment, robot) {
                let unresolved_conflict = conflict.filter(|conflict| conflict.is_unresolved());
                (conflict, actions) = (
                    unresolved_conflict.or(Some(cause)),
                    vec![RobotAction::Revoke],
                );
            }
            (self.plan.enrolment_changes).extend(create_changes(robot_id, actions));
        }
        let reviewed_ids = &robot.block_request_ids[..robot.reviewed_block_count];
        // An earlier restore only revoked the robot, and no operator has decided since.
        if conflict.is_none()
            && robot.is_unreviewed
            && current.status == RobotStatus::Revoked
            && current.enrolment.is_some()
            && (self.has_released_retirement(robot_id, robot, robot.reviewed_sequence)
                || (self.archive.removals.get_removals(robot_id).iter()).any(|removal| {
                    removal.is_retirement && !contains_removal(reviewed_ids, removal)
                }))
        {
            conflict = Some(Conflict::RetirementSkipped);
        }
        (self.plan.conflicts).extend(conflict.map(|conflict| (robot_id.clone(), conflict)));
    }

    /// Returns whether the backup retired `robot` after `start_sequence`, and then released its ID.
    fn has_released_retirement(
        &self,
        robot_id: &RobotId,
        robot: &RobotHistory,
        start_sequence: u64,
    ) -> bool {
        let Some(last) = self.archive.removals.get_last_enrolment(robot_id) else {
            return false;
        };
        let has_successor_key = self.get_backup_enrolment(robot_id).is_some()
            && (robot.key_hashes.iter()).any(|key_hash| {
                *key_hash == last.key_hash || last.replaced_key_hashes.contains(key_hash)
            });
        last.released_retirement_sequence > start_sequence
            && (robot.key_hashes.iter()).any(|key_hash| self.retired_keys.contains(key_hash))
            && !has_successor_key
    }

    /// Returns whether the new cluster has released `robot_id`, and given it no key of the backup since.
    fn is_successor(&self, robot_id: &RobotId, robot: &RobotHistory) -> bool {
        let last = self.archive.removals.get_last_enrolment(robot_id);
        robot.is_released
            && !robot.key_hashes.iter().any(|key_hash| {
                self.retired_keys.contains(key_hash)
                    || self.revocations_by_key.contains_key(key_hash)
                    || last.is_some_and(|last| last.key_hash == *key_hash)
            })
    }

    /// Puts the last site and labels of a retired robot in the audit log, where integrations find the
    /// vehicle that they must keep paused.
    fn plan_last_enrolment(
        &self,
        robot_id: &RobotId,
        expected_version: u64,
    ) -> Option<RobotAction> {
        let last = self.archive.removals.get_last_enrolment(robot_id)?;
        (self.open_site_ids.contains(&last.site_id)).then(|| RobotAction::EnrolRevoked {
            expected_version,
            key_hash: last.key_hash,
            site_id: last.site_id,
            zones: ZoneSet::default(),
            labels: last.labels.clone(),
        })
    }

    /// A revoked robot keeps its key, which a reinstatement would trust again.
    fn plan_key_removal(
        &self,
        robot_id: &RobotId,
        expected_version: u64,
    ) -> (Conflict, RobotAction) {
        match self.get_backup_enrolment(robot_id) {
            Some(&Enrolment { key_hash, .. })
                if !self.history.used_robot_keys.contains(&key_hash) =>
            {
                let action = RobotAction::RotateKey {
                    expected_version,
                    key_hash,
                };
                (Conflict::KeyReplaced, action)
            }
            _ => (Conflict::Retired, RobotAction::Retire),
        }
    }

    /// Finds an unrestored removal that is not a revocation or retirement in force for `robot_id`.
    fn find_enrolment_conflict(
        &self,
        robot_id: &RobotId,
        current: &Enrolment,
        robot: &RobotHistory,
    ) -> Option<Conflict> {
        let has_revoked_key = (robot.key_hashes.iter())
            .filter_map(|key_hash| self.revocations_by_key.get(key_hash))
            .any(|&(other_id, sequence)| {
                other_id != robot_id && sequence > robot.restored_sequence
            });
        if has_revoked_key {
            return Some(Conflict::Revoked);
        }
        if self.is_successor(robot_id, robot) {
            return None;
        }
        let last = self.archive.removals.get_last_enrolment(robot_id)?;
        let restored_sequence = self.history.restored_sequence.max(robot.restored_sequence);
        if self.has_released_retirement(robot_id, robot, restored_sequence) {
            return Some(Conflict::RetirementSkipped);
        }
        let granted = self.get_backup_enrolment(robot_id)?;
        // This cluster has then restored every removal that precedes the backup's enrolment.
        let has_common_source = last.is_restored
            && robot.has_restored_enrolment
            && self.history.includes_sources_of(self.archive);
        // Any other grant from before the first restore can come from an outdated inventory or backup.
        let is_whole_grant_new = restored_sequence == 0 && !has_common_source;
        let exceeds_grant = if current.site_id == granted.site_id {
            current.zones.iter().any(|zone_id| {
                let removal_sequence = last.zone_removal_sequences.get(&(current.site_id, zone_id));
                !granted.zones.contains(zone_id)
                    && (is_whole_grant_new || removal_sequence > Some(&restored_sequence))
            })
        } else {
            is_whole_grant_new
                || last.site_removal_sequences.get(&current.site_id) > Some(&restored_sequence)
        };
        exceeds_grant.then_some(Conflict::Revoked)
    }

    fn get_backup_enrolment(&self, robot_id: &RobotId) -> Option<&Enrolment> {
        self.archive
            .registry
            .get_robot(robot_id)?
            .enrolment
            .as_ref()
    }
}

/// Returns whether one of the decisions with `request_ids` is a restored copy of `removal`.
fn contains_removal(request_ids: &[RequestId], removal: &Removal) -> bool {
    request_ids.contains(&compute_request_id(removal))
        // The backup's cluster restored this removal from the same source.
        || removal.reason.contains(REMOVAL_REASON_MARKER) && request_ids.contains(&removal.request_id)
}
