//! Keeps an ID or a key from being used in two cells, and finds those that are.
//!
//! No cell can enforce this. So an enrolment asks the other cells first, and a duplicate arises only
//! from two concurrent enrolments, or from one that names its cell while another is unreachable.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use qlease_config::CellName;
use qlease_core::{Digest, RobotId};
use qlease_registry::limits::PAGE_ROBOT_COUNT_MAX;
use qlease_registry::{Query, QueryResult, RobotAction, RobotChange, RobotStatus};
use serde::Serialize;

use super::{CellFailure, Fleet, FleetPlan, collect_results};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::read::read_result;
use crate::{Client, ClientError, RobotView, UnappliedCause, UnappliedId};

/// An ID or a key that is active in one cell, and also has a record in another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Duplicate {
    /// `id` or `key`.
    pub kind: &'static str,
    /// The ID, or the hash of the key.
    pub value: String,
    /// The robots that have it, each with its cell.
    pub robots: Vec<RobotView>,
    /// The cells that have retired the key.
    pub retiring_cells: Vec<CellName>,
}

impl Duplicate {
    /// Finds the duplicates among the `robots` and the `retired_keys` of all cells.
    pub fn find_all<'a>(
        robots: impl IntoIterator<Item = &'a RobotView>,
        retired_keys: impl IntoIterator<Item = (&'a CellName, &'a Digest)>,
    ) -> Vec<Self> {
        let mut moves = BTreeSet::new();
        let mut by_id = HashMap::<_, Vec<_>>::new();
        let mut by_key = HashMap::<_, (Vec<_>, Vec<_>)>::new();
        for robot in robots {
            if robot.status.is_of_transfer() {
                moves.insert((robot.cell.as_ref(), &robot.id));
                continue;
            }
            if robot.status != RobotStatus::Unenrolled {
                by_id.entry(&robot.id).or_default().push(robot);
            }
            if let Some(key_hash) = &robot.key_hash {
                by_key.entry(key_hash).or_default().0.push(robot);
            }
        }
        for (cell, key_hash) in retired_keys {
            (by_key.entry(key_hash)).and_modify(|(robots, cells)| {
                // A cell keeps the key of a robot that has left it.
                if !(robots.iter()).all(|robot| moves.contains(&(Some(cell), &robot.id))) {
                    cells.push(cell.clone());
                }
            });
        }
        let create_duplicate =
            |kind, value: &dyn ToString, robots: Vec<&RobotView>, cells: Vec<_>| {
                let is_active = (robots.iter()).any(|robot| {
                    matches!(robot.status, RobotStatus::Active | RobotStatus::Expired)
                });
                (is_active && robots.len() + cells.len() > 1).then(|| Self {
                    kind,
                    value: value.to_string(),
                    robots: robots.into_iter().cloned().collect(),
                    retiring_cells: cells,
                })
            };
        let ids = (by_id.into_iter())
            .filter_map(|(id, robots)| create_duplicate("id", id, robots, Vec::new()));
        let keys = (by_key.into_iter())
            .filter_map(|(key, (robots, cells))| create_duplicate("key", key, robots, cells));
        let mut duplicates = Vec::from_iter(ids.chain(keys));
        duplicates.sort_by(|left, right| (left.kind, &left.value).cmp(&(right.kind, &right.value)));
        duplicates
    }
}

impl fmt::Display for Duplicate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let robots = self.robots.iter().map(|robot| {
            let cell = robot.cell.clone().unwrap_or_default();
            match self.kind {
                "id" => format!("{} in cell {cell}", robot.status),
                _ => format!("{} as {} in cell {cell}", robot.status, robot.id),
            }
        });
        let retirements =
            (self.retiring_cells.iter()).map(|cell| format!("retired in cell {cell}"));
        let states = Vec::from_iter(robots.chain(retirements)).join(", and ");
        let subject = if self.kind == "id" { "robot" } else { "key" };
        write!(formatter, "{subject} {} is {states}", self.value)
    }
}

impl Fleet {
    /// Finds the duplicates among the selected cells that answer, and returns the failures of the others.
    pub async fn find_duplicates(&self) -> (Vec<Duplicate>, Vec<CellFailure>) {
        let results = self.ask_cells(Client::read_full_inventory).await;
        let names =
            Vec::from_iter((results.values.iter()).map(|(cell, _)| cell.get_name_or_default()));
        let inventories = results.values.iter().map(|(_, inventory)| inventory);
        let robots = inventories.clone().flat_map(|(robots, _)| robots);
        let keys = (names.iter().zip(inventories))
            .flat_map(|(name, (_, keys))| keys.iter().map(move |key| (name, key)));
        (Duplicate::find_all(robots, keys), results.failures)
    }

    /// Moves the robots that `plan` would give an ID or a key of another cell to its `not_applied`.
    ///
    /// Fails if another cell does not answer, unless the operator has chosen the cells. It then returns
    /// the cells that were not checked.
    pub async fn exclude_duplicates(
        &self,
        plan: &mut FleetPlan,
    ) -> Result<Vec<CellFailure>, ClientError> {
        let mut claims = Vec::new();
        for (cell, part) in &plan.parts {
            claims.extend(
                part.changes
                    .iter()
                    .filter_map(|change| Claim::new(cell, change)),
            );
        }
        if claims.is_empty() || self.has_one_cell() {
            return Ok(Vec::new());
        }
        let cells = Vec::from_iter(
            self.iter_all_cells()
                .map(|cell| match self.has_chosen_cells {
                    true => cell.with_timeout(cell.timeout.min(REVOCATION_READ_TIMEOUT)),
                    false => cell.clone(),
                }),
        );
        let mut results =
            collect_results(&cells, |cell| cell.find_conflicts(&claims), |_, _| None).await;
        results.failures.extend(self.list_unusable_cells());
        if !results.failures.is_empty() && !self.has_chosen_cells {
            let cause = ClientError::from_failures(results.failures);
            return Err(ClientError::UncheckedEnrolment(Box::new(cause)));
        }
        let conflicts = results
            .values
            .into_iter()
            .flat_map(|(_, conflicts)| conflicts);
        let conflicts = BTreeMap::from_iter(conflicts);
        let create_note = |id: &RobotId| UnappliedId {
            id: id.to_string(),
            cause: UnappliedCause::Ineligible,
            message: conflicts[id].clone(),
            suggestions: Vec::new(),
        };
        for (_, part) in &mut plan.parts {
            let changes =
                (part.changes).extract_if(.., |change| conflicts.contains_key(&change.robot_id));
            let ids = BTreeSet::from_iter(changes.map(|change| change.robot_id));
            part.not_applied.extend(ids.iter().map(create_note));
        }
        plan.preview
            .robots
            .retain(|robot| !conflicts.contains_key(&robot.id));
        plan.preview
            .not_applied
            .extend(conflicts.keys().map(create_note));
        Ok(results.failures)
    }
}

/// An entry that takes an ID or a key.
struct Claim<'a> {
    cell: &'a Option<CellName>,
    change: &'a RobotChange,
    /// Zero if it only blocks the ID.
    key_hash: Digest,
}

impl<'a> Claim<'a> {
    fn new(cell: &'a Client, change: &'a RobotChange) -> Option<Self> {
        let key_hash = match change.action {
            RobotAction::Enrol { key_hash, .. }
            | RobotAction::EnrolRevoked { key_hash, .. }
            | RobotAction::RotateKey { key_hash, .. } => key_hash,
            RobotAction::Block => Digest::ZERO,
            _ => return None,
        };
        let cell = &cell.cell_name;
        Some(Self {
            cell,
            change,
            key_hash,
        })
    }
}

impl Client {
    /// Describes the `claims` for other cells whose ID or key this cell has.
    async fn find_conflicts(
        &self,
        claims: &[Claim<'_>],
    ) -> Result<Vec<(RobotId, String)>, ClientError> {
        let claims = Vec::from_iter(claims.iter().filter(|claim| *claim.cell != self.cell_name));
        let ids = Vec::from_iter(claims.iter().map(|claim| claim.change.robot_id.clone()));
        let keys = Vec::from_iter(claims.iter().map(|claim| claim.key_hash));
        let (records, key_uses) =
            tokio::try_join!(self.get_robots(&ids), self.read_key_uses(&keys))?;
        let (mut conflicts, cell) = (Vec::new(), self.get_name_or_default());
        for ((claim, record), is_key_used) in claims.into_iter().zip(records).zip(key_uses) {
            let status = record.unwrap_or_default().status;
            let (is_id_taken, is_key_used) = match claim.change.action {
                RobotAction::RotateKey { .. } => (false, is_key_used),
                RobotAction::Block => (
                    matches!(status, RobotStatus::Active | RobotStatus::Unreadable),
                    false,
                ),
                _ => (
                    !matches!(status, RobotStatus::Unenrolled | RobotStatus::Departed),
                    is_key_used,
                ),
            };
            if is_id_taken {
                conflicts.push((
                    claim.change.robot_id.clone(),
                    format!("ID is {status} in cell {cell}"),
                ));
            } else if is_key_used {
                conflicts.push((
                    claim.change.robot_id.clone(),
                    format!("key is in use or retired in cell {cell}"),
                ));
            }
        }
        Ok(conflicts)
    }

    /// Returns for each of `keys` whether a robot of this cell has or had it.
    pub(crate) async fn read_key_uses(&self, keys: &[Digest]) -> Result<Vec<bool>, ClientError> {
        let mut uses = Vec::new();
        for chunk in keys.chunks(PAGE_ROBOT_COUNT_MAX) {
            self.require_latest_rules().await?;
            let query = Query::RobotKeyUses(chunk.into());
            uses.extend(read_result!(self, query, QueryResult::RobotKeyUses(uses) => uses)?);
        }
        Ok(uses)
    }
}
