//! Compares an inventory with the cluster's state.
//!
//! A file can be older than the state. An import therefore never reinstates a robot or replaces a
//! key, and changes an enrolled robot only on request, because that can undo a zone removal (R5).

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::Digest;
use qlease_registry::{Enrolment, RobotAction, RobotChange, RobotRecord, RobotStatus};
use serde::Serialize;

use super::{
    Inventory, InventoryRow, NamedEnrolment, RowError, create_changes, get_removal_action,
    iter_composed_pairs, plan_creation,
};
use crate::{InputError, RobotView, SiteDirectory};

/// What to do with an enrolled robot whose row differs from its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExistingRobots {
    /// Report the row as an error, or skip it if the robot is revoked.
    Reject,
    /// Apply the row's site, zones, labels, terms, and a revoked status.
    Update,
}

/// What an import would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ImportPlan {
    /// The number of new robots.
    pub new_count: usize,
    /// The number of robots to change.
    pub updated_count: usize,
    /// The number of robots that already match their row.
    pub unchanged_count: usize,
    /// Rows that are skipped because the robot is revoked or retired.
    pub skipped: Vec<RowError>,
    /// The rows that cannot be imported, in line order.
    pub errors: Vec<RowError>,
    /// The header names that are not known columns.
    pub ignored_columns: Vec<String>,
    /// The changes for all other rows, in ID order.
    #[serde(skip)]
    pub changes: Vec<RobotChange>,
    /// The keys to retire, with their lines.
    #[serde(skip)]
    pub retired_keys: BTreeMap<Digest, u64>,
}

#[derive(Debug, thiserror::Error)]
enum Conflict {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error("robot is enrolled with another key; use `qlease robot rotate-key` to replace it")]
    KeyDiffers,
    #[error(
        "robot is enrolled with another site, zones, labels, end time or status; pass --update to change it"
    )]
    StateDiffers,
    #[error("robot is active and cannot become unenrolled; use `qlease robot revoke` or `retire`")]
    UnenrolledRow,
    #[error("robot is active, and an import retires no active robot; use `qlease robot retire`")]
    RetiredRow,
    #[error("robot is {0} in the cell of this site; only `qlease robot move` crosses cells")]
    Transfer(RobotStatus),
    #[error("ID belongs to a site that this key cannot read")]
    Unreadable,
}

/// Plans the import of `inventory`. `records` holds the current record of each row's robot.
pub fn plan_import(
    inventory: Inventory,
    records: Vec<Option<RobotRecord>>,
    sites: &SiteDirectory,
    existing_robots: ExistingRobots,
) -> ImportPlan {
    let Inventory {
        rows,
        errors,
        ignored_columns,
        retired_keys,
    } = inventory;
    let mut plan = ImportPlan {
        errors,
        ignored_columns,
        retired_keys,
        ..ImportPlan::default()
    };
    for (row, record) in rows.iter().zip(records) {
        if let Err(conflict) =
            plan.add_row(row, &record.unwrap_or_default(), sites, existing_robots)
        {
            plan.errors.push(RowError {
                line: row.line,
                message: format!("{}: {conflict}", row.id),
            });
        }
    }
    plan.errors.sort();
    // Replicas store robots in a B-tree by ID. A batch of scattered IDs rewrites one page for each
    // robot; see journal/bulk-enrolment.md. The sort is stable, so each robot's changes keep their order.
    plan.changes
        .sort_by(|left, right| left.robot_id.cmp(&right.robot_id));
    plan
}

impl ImportPlan {
    /// Leaves out the keys that are among the cluster's `retired_keys`, and reports those that one
    /// of its `robots` holds.
    pub fn compare_retired_keys(&mut self, robots: &[RobotView], retired_keys: &BTreeSet<Digest>) {
        self.retired_keys
            .retain(|key, _| !retired_keys.contains(key));
        for robot in robots {
            if let Some(line) = robot
                .key_hash
                .and_then(|key| self.retired_keys.remove(&key))
            {
                let message = format!(
                    "key_hash is retired, but robot {} has it; use `qlease robot rotate-key` or `retire`",
                    robot.id
                );
                self.errors.push(RowError { line, message });
            }
        }
        self.errors.sort();
    }

    fn add_row(
        &mut self,
        row: &InventoryRow,
        record: &RobotRecord,
        sites: &SiteDirectory,
        existing_robots: ExistingRobots,
    ) -> Result<(), Conflict> {
        if record.status == RobotStatus::Unreadable {
            return Err(Conflict::Unreadable);
        }
        if row.status.is_of_transfer() || record.status.is_of_transfer() {
            if !row.status.is_of_transfer() {
                return Err(Conflict::Transfer(record.status));
            }
            self.skip_row(
                row,
                record,
                ", because the row belongs to a move between cells",
            );
            return Ok(());
        }
        let (changes, counter) = if let Some(enrolment) = record.get_active_enrolment() {
            if row.status == RobotStatus::Unenrolled {
                return Err(Conflict::UnenrolledRow);
            }
            if row.status == RobotStatus::Retired {
                return Err(Conflict::RetiredRow);
            }
            let mut actions = match &row.enrolment {
                Some(target) => plan_update(enrolment, record.version, target, sites)?,
                None => Vec::new(),
            };
            actions.extend(get_removal_action(row.status));
            if !actions.is_empty() && existing_robots == ExistingRobots::Reject {
                return Err(Conflict::StateDiffers);
            }
            (create_changes(&row.id, actions), &mut self.updated_count)
        } else if record.status == RobotStatus::Unenrolled {
            let mut changes = plan_creation(
                sites,
                &row.id,
                record.version,
                row.status,
                row.enrolment.as_ref(),
            )?;
            bind_retirement(&mut changes, record.version);
            (changes, &mut self.new_count)
        } else if record.status != row.status {
            self.skip_row(row, record, "");
            return Ok(());
        } else {
            let actions = match (&record.enrolment, &row.enrolment) {
                (Some(current), Some(target)) => {
                    plan_update(current, record.version, target, sites)
                }
                (None, Some(_)) if record.status == RobotStatus::Revoked => {
                    self.skip_row(row, record, ", and without the row's key, site and zones");
                    return Ok(());
                }
                _ => Ok(Vec::new()),
            };
            if existing_robots == ExistingRobots::Reject
                && !actions.as_ref().is_ok_and(Vec::is_empty)
            {
                let conflict = actions.err().unwrap_or(Conflict::StateDiffers);
                self.skip_row(row, record, &format!("; {conflict}"));
                return Ok(());
            }
            (create_changes(&row.id, actions?), &mut self.updated_count)
        };
        if changes.is_empty() {
            self.unchanged_count += 1;
        } else {
            *counter += 1;
            self.changes.extend(changes);
        }
        Ok(())
    }

    fn skip_row(&mut self, row: &InventoryRow, record: &RobotRecord, details: &str) {
        self.skipped.push(RowError {
            line: row.line,
            message: format!("robot {} stays {}{details}", row.id, record.status),
        });
    }
}

/// Makes the retirement that ends the `changes` of an unenrolled ID apply only to the robot that
/// they create. That robot is revoked first, because a decision retires at most one active robot.
fn bind_retirement(changes: &mut Vec<RobotChange>, version: u64) {
    let Some(RobotChange { robot_id, .. }) =
        changes.pop_if(|last| last.action == RobotAction::Retire)
    else {
        return;
    };
    if changes
        .iter()
        .all(|change| change.action != RobotAction::Block)
    {
        changes.extend(create_changes(&robot_id, [RobotAction::Revoke]));
    }
    let expected_version = version + changes.len() as u64;
    changes.extend(create_changes(
        &robot_id,
        [RobotAction::RetireInactive { expected_version }],
    ));
}

fn plan_update(
    current: &Enrolment,
    version: u64,
    target: &NamedEnrolment,
    sites: &SiteDirectory,
) -> Result<Vec<RobotAction>, Conflict> {
    if current.key_hash != target.key_hash {
        return Err(Conflict::KeyDiffers);
    }
    let (site_id, admission) = target.find_grant(sites, Some(current))?;
    let is_same_site = site_id == current.site_id;
    let moved_terms = (current.terms.clone())
        .retain_zone_ends(|zone| is_same_site && admission.zones.contains(zone));
    let has_other_terms = admission.terms != moved_terms;
    let mut actions = Vec::new();
    if !is_same_site || admission.zones != current.zones && !has_other_terms {
        actions.push(RobotAction::Move {
            expected_version: version,
            site_id,
            zones: admission.zones.clone(),
        });
    }
    if has_other_terms {
        actions.push(RobotAction::SetAdmission {
            expected_version: version + actions.len() as u64,
            site_id,
            admission,
        });
    }
    // A stored label can be in any normalization form.
    if let Some(labels) = target.labels.clone().filter(|labels| {
        *labels != current.labels
            && iter_composed_pairs(labels).ne(iter_composed_pairs(&current.labels))
    }) {
        actions.push(RobotAction::SetLabels {
            expected_version: version + actions.len() as u64,
            labels,
        });
    }
    Ok(actions)
}
