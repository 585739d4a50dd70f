//! Recreates the sites and robots of a backup in a new cluster, through ordinary decisions.
//!
//! A backup cannot show the revocations made after it. So by default a robot that it lists as
//! active is restored as revoked, and a person decides which of them to reinstate.

use qlease_core::RobotId;
use qlease_registry::{
    Command, DECISION_ENTRY_COUNT_MAX, Registry, RobotChange, RobotRecord, RobotStatus, Site,
};

use super::{NamedEnrolment, create_changes, get_removal_action, plan_creation};
use crate::{InputError, SiteDirectory};

/// The status with which the backup's active robots are restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActiveRobots {
    /// Revoked until an operator reinstates them.
    Revoked,
    /// Active. The operator states that nothing lost trust after the backup.
    Active,
}

/// What a restore would do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestorePlan {
    /// The number of robots that become active.
    pub active_count: usize,
    /// The number of robots that are revoked or retired in the backup.
    pub removed_count: usize,
    /// The number of active robots of the backup that the new cluster already knows.
    pub existing_count: usize,
    /// The active robots of the backup that are restored as revoked.
    pub unconfirmed_ids: Vec<RobotId>,
    /// The changes.
    pub changes: Vec<RobotChange>,
}

/// Plans the commands that create the sites and zones of `backup` that `sites` lacks, and that
/// retire its retired robot keys (R5).
pub fn plan_restore_commands(backup: &Registry, sites: &SiteDirectory) -> Vec<Command> {
    let retired_keys = Vec::from_iter(backup.list_retired_robot_keys());
    let retirements = retired_keys
        .chunks(DECISION_ENTRY_COUNT_MAX)
        .map(|chunk| Command::RetireRobotKeys(chunk.into()));
    backup
        .iter_sites()
        .filter_map(|site| sites.plan_site(site.get_definition()))
        .chain(retirements)
        .collect()
}

/// Plans the robot changes. `records` holds the new cluster's record of each robot of `backup`, in
/// ID order, and `sites` includes the result of [`plan_restore_commands`].
pub fn plan_robot_restore(
    backup: &Registry,
    records: Vec<Option<RobotRecord>>,
    sites: &SiteDirectory,
    active_robots: ActiveRobots,
) -> Result<RestorePlan, InputError> {
    let backup_sites: SiteDirectory = backup.iter_sites().map(Site::create_summary).collect();
    let retired_keys = backup.list_retired_robot_keys();
    let mut plan = RestorePlan::default();
    for ((robot_id, backup_record), current) in backup.iter_robots().zip(records) {
        let current = current.unwrap_or_default();
        let is_new = current.status == RobotStatus::Unenrolled;
        let mut status = backup_record.status;
        let has_retired_key = current
            .enrolment
            .as_ref()
            .is_some_and(|enrolment| retired_keys.contains(&enrolment.key_hash));
        if has_retired_key && status == RobotStatus::Active {
            status = RobotStatus::Revoked;
        }
        match (status, active_robots) {
            (RobotStatus::Unenrolled, _) => {}
            (RobotStatus::Revoked | RobotStatus::Retired, _) => plan.removed_count += 1,
            (RobotStatus::Active, _) if !is_new => plan.existing_count += 1,
            (RobotStatus::Active, ActiveRobots::Active) => plan.active_count += 1,
            (RobotStatus::Active, ActiveRobots::Revoked) => {
                plan.unconfirmed_ids.push(robot_id.clone());
                status = RobotStatus::Revoked;
            }
        }
        if is_new {
            let view = backup_sites.describe_robot(robot_id, backup_record);
            let enrolment = view
                .key_hash
                .zip(view.site)
                .map(|(key_hash, site)| NamedEnrolment {
                    key_hash,
                    site,
                    zones: view.zones,
                    labels: Some(view.labels),
                });
            plan.changes.extend(plan_creation(
                sites,
                robot_id,
                current.version,
                status,
                enrolment.as_ref(),
            )?);
        } else if current.status != status && current.status != RobotStatus::Retired {
            plan.changes
                .extend(create_changes(robot_id, get_removal_action(status)));
        }
    }
    Ok(plan)
}
