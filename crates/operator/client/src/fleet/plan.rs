//! Plans one change over all selected cells.
//!
//! A change that can add trust needs every cell. A removal applies to the cells that answer. If it
//! is a revocation by ID, each other cell gets all its IDs unverified, as a cluster without a quorum
//! does, and corrects them when it returns.

use std::collections::{BTreeSet, HashSet};
use std::future::pending;
use std::mem;

use futures::stream::{FuturesUnordered, StreamExt};
use qlease_core::{ClusterId, RobotId};
use qlease_registry::{RobotAction, RobotChange};

use super::reader::{FleetReader, Urgency};
use super::{CellFailure, DeferredRemoval, Fleet, MissingCell, add_cell_prefix};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::plan::CellPlans;
use crate::{
    Baseline, ChangePlan, Client, ClientError, InputError, PlanOptions, RobotOperation, Selector,
    UnappliedCause,
};

/// The preview of a change in all cells, and the entries for each.
#[derive(Clone, Debug, Default)]
pub struct FleetPlan {
    /// The robots and notes of all cells, without entries. It is verified if any cell answered.
    pub preview: ChangePlan,
    /// The IDs that no answering cell has, and that are revoked in `missing_cells`.
    pub unverified_ids: Vec<RobotId>,
    /// The selected cells that the preview does not cover.
    pub missing_cells: Vec<MissingCell>,
    /// Each has the notes that concern all cells, so that its resend reports them.
    pub(super) parts: Vec<(Client, ChangePlan)>,
    /// What to save for each missing cell that alone can resolve the selector.
    pub(super) deferred_removals: Vec<(Client, DeferredRemoval)>,
}

impl FleetPlan {
    /// Joins plans that the caller has made for single cells.
    pub fn from_parts(parts: Vec<(Client, ChangePlan)>) -> Self {
        Self::from_notes(ChangePlan::default(), parts)
    }

    /// Iterates over the entries for all cells.
    pub fn iter_changes(&self) -> impl Iterator<Item = &RobotChange> {
        self.parts.iter().flat_map(|(_, plan)| &plan.changes)
    }

    /// Returns whether the change saves its selector for a missing cell.
    pub fn has_deferred_removals(&self) -> bool {
        !self.deferred_removals.is_empty()
    }

    /// Iterates over the cells that have entries.
    pub fn iter_changed_cells(&self) -> impl Iterator<Item = &Client> {
        let parts = self.parts.iter();
        parts.filter_map(|(cell, plan)| (!plan.changes.is_empty()).then_some(cell))
    }

    /// `notes` has what concerns no single cell.
    fn from_notes(notes: ChangePlan, mut parts: Vec<(Client, ChangePlan)>) -> Self {
        let mut preview = notes.clone();
        preview.is_verified = parts.iter().any(|(_, plan)| plan.is_verified);
        for (cell, plan) in &mut parts {
            for unapplied in &mut plan.not_applied {
                unapplied.message = add_cell_prefix(cell.get_cell_name(), &unapplied.message);
            }
            preview.robots.append(&mut plan.robots);
            preview.not_applied.extend_from_slice(&plan.not_applied);
            preview.unchanged_ids.extend_from_slice(&plan.unchanged_ids);
            preview.revocations.extend_from_slice(&plan.revocations);
            preview.still_revoked.extend_from_slice(&plan.still_revoked);
        }
        preview.robots.sort_by(|left, right| left.id.cmp(&right.id));
        let is_empty = |plan: &ChangePlan| plan.changes.is_empty() && plan.not_applied.is_empty();
        match parts.iter().all(|(_, plan)| is_empty(plan)) {
            true => parts.truncate(1),
            false => parts.retain(|(_, plan)| !is_empty(plan)),
        }
        for (_, plan) in &mut parts {
            plan.not_applied.splice(..0, notes.not_applied.clone());
            if plan.is_verified {
                plan.corrected_ids.clone_from(&notes.corrected_ids);
            }
        }
        Self {
            preview,
            parts,
            ..Self::default()
        }
    }

    /// Returns the plan of a fleet of one cell.
    fn into_only_plan(mut self) -> ChangePlan {
        let (_, plan) = self.parts.swap_remove(0);
        ChangePlan {
            robots: self.preview.robots,
            skipped_titles: self.preview.skipped_titles,
            ..plan
        }
    }
}

impl Client {
    /// Does [`Fleet::plan_change`] for this cluster alone.
    pub async fn plan_change(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<ChangePlan, ClientError> {
        let fleet = Fleet::from(self.clone());
        let plan = fleet.plan_change(selector, operation, options).await?;
        Ok(plan.into_only_plan())
    }

    /// Does [`Fleet::plan_verified_change`] for this cluster alone.
    pub async fn plan_verified_change(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<ChangePlan, ClientError> {
        let fleet = Fleet::from(self.clone());
        let plan = fleet
            .plan_verified_change(selector, operation, options)
            .await?;
        Ok(plan.into_only_plan())
    }

    /// Plans a revocation again in this cell and in the other `clusters` that got it unverified. Returns
    /// the plan of this cell, with the robots of all, and the failures of the others.
    pub(crate) async fn plan_correction(
        &self,
        selector: &Selector,
        options: PlanOptions,
        clusters: &[ClusterId],
    ) -> Result<(ChangePlan, Vec<CellFailure>), ClientError> {
        let others = (self.iter_other_cells())
            .map(|cell| cell.with_timeout(cell.timeout.min(REVOCATION_READ_TIMEOUT)));
        let (mut cells, other_cells): (Vec<_>, _) =
            others.partition(|cell| clusters.contains(&cell.get_cluster_id()));
        cells.push(self.clone());
        let reader = FleetReader::new(Fleet {
            other_cells,
            ..Fleet::from_cells(cells)
        });
        let result =
            (reader.plan_cells(selector, &RobotOperation::Revoke, options, Urgency::Normal)).await;
        let mut failures = reader.into_failures();
        let own_index = (failures.iter()).position(|failure| failure.cell == self.cell_name);
        if let Some(index) = own_index {
            return Err(failures.swap_remove(index).error);
        }
        let (mut plan, parts) = result?.into_parts();
        for (cell, mut part) in parts {
            plan.robots.append(&mut part.robots);
            if cell.cell_name == self.cell_name {
                plan.not_applied.append(&mut part.not_applied);
                plan.changes = part.changes;
            }
        }
        Ok((plan, failures))
    }
}

impl Fleet {
    /// Plans `operation` on the robots that `selector` matches. A removal needs only one cell to answer,
    /// and a revocation whose selector has nothing but IDs needs none.
    pub async fn plan_change(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<FleetPlan, ClientError> {
        if selector.is_unconditional() {
            return Err(InputError::EmptySelector.into());
        }
        if operation.is_empty() {
            return Err(InputError::EmptyChange.into());
        }
        match operation {
            RobotOperation::Revoke if selector.has_only_ids() => {
                self.plan_revocation_by_id(selector, options).await
            }
            _ if operation.only_removes_trust() => {
                let plan =
                    self.plan_in_answering_cells(selector, operation, options, Urgency::Removal);
                self.defer_removal(plan.await, selector, operation)
            }
            _ => (self.plan_verified_change(selector, operation, options)).await,
        }
    }

    /// Does [`Self::plan_change`], but waits for each cell's quorum, and gives no cell an unverified ID.
    pub async fn plan_verified_change(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<FleetPlan, ClientError> {
        if let RobotOperation::Move { site, zones } = operation
            && let Some(target) = self.find_transfer_target(site).await?
        {
            return self.plan_transfer(selector, target, site, zones).await;
        }
        let mut plan =
            (self.plan_in_answering_cells(selector, operation, options, Urgency::Normal)).await?;
        if let RobotOperation::RotateKey { .. } = operation {
            self.exclude_duplicates(&mut plan).await?;
        }
        Ok(plan)
    }

    /// Returns the IDs to revoke if f + 1 replicas of each cell answer, but no quorum.
    pub async fn list_ids_without_quorum(
        &self,
        selector: &Selector,
        plan: &mut ChangePlan,
    ) -> Result<Vec<RobotId>, InputError> {
        let cells = self.cells.iter().map(Client::with_stale_reads);
        let reader = FleetReader::new(Self::from_cells(cells.collect()));
        reader.list_ids_without_quorum(selector, plan).await
    }

    pub(super) async fn plan_in_answering_cells(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
        urgency: Urgency,
    ) -> Result<FleetPlan, ClientError> {
        let reader = FleetReader::new(self.select_for_robots(selector).await?);
        let result = (reader.plan_cells(selector, operation, options, urgency)).await;
        let is_empty = matches!(result, Err(ClientError::Input(InputError::NoMatch)));
        if !operation.only_removes_trust() || !reader.has_answers() || is_empty {
            let (notes, parts) = reader.require_complete(result)?.into_parts();
            return Ok(FleetPlan::from_notes(notes, parts));
        }
        let failures = check_input(reader.into_failures())?;
        let (notes, parts) = result?.into_parts();
        Ok(FleetPlan {
            missing_cells: list_missing_cells(&failures, false),
            ..FleetPlan::from_notes(notes, parts)
        })
    }

    async fn plan_revocation_by_id(
        &self,
        selector: &Selector,
        options: PlanOptions,
    ) -> Result<FleetPlan, ClientError> {
        let fleet =
            self.map_cells(|cell| cell.with_timeout(cell.timeout.min(REVOCATION_READ_TIMEOUT)));
        let (reader, operation) = (FleetReader::new(fleet.clone()), &RobotOperation::Revoke);
        let mut baselines = vec![Baseline::default(); self.cells.len()];
        let read_baselines = async {
            let mut reads = FuturesUnordered::new();
            for (cell, baseline) in self.cells.iter().zip(&mut baselines) {
                reads.push(async move { *baseline = cell.read_baseline().await });
            }
            while reads.next().await.is_some() {}
            pending().await
        };
        let result = tokio::select! {
            biased;
            never = read_baselines => never,
            result = reader.plan_cells(selector, operation, options, Urgency::RevocationById) => result,
        };
        let has_answers = reader.has_answers();
        let failures = check_input(reader.into_failures())?;
        let is_silent = |cell: &Client| {
            let mut failures = failures.iter();
            failures.any(|failure| failure.cell == cell.cell_name && failure.error.lacks_quorum())
        };
        let mut silent_cells = Vec::from_iter(self.cells.iter().cloned().zip(baselines));
        silent_cells.retain(|(cell, _)| is_silent(cell));
        let mut plans = match silent_cells.is_empty() {
            _ if has_answers => result?,
            true => return Err(ClientError::from_failures(failures)),
            false => read_unverified_ids(&fleet, &silent_cells, selector, options).await?,
        };
        let mut unverified_ids = Vec::new();
        if !silent_cells.is_empty() {
            unverified_ids = add_unverified_parts(&mut plans, silent_cells);
        }
        let (notes, mut parts) = plans.into_parts();
        // Only the preview has the short timeout.
        for (cell, _) in &mut parts {
            if let Some(original) = self.find_cluster(cell.get_cluster_id()) {
                cell.clone_from(original);
            }
        }
        Ok(FleetPlan {
            unverified_ids,
            missing_cells: list_missing_cells(&failures, true),
            ..FleetPlan::from_notes(notes, parts)
        })
    }
}

/// Reads the IDs of `selector` when no cell has a quorum.
async fn read_unverified_ids(
    fleet: &Fleet,
    cells: &[(Client, Baseline)],
    selector: &Selector,
    options: PlanOptions,
) -> Result<CellPlans, InputError> {
    let mut plans = CellPlans::default();
    plans.notes.options = options;
    let has_stale_state =
        cells.len() == fleet.cells.len() && cells.iter().all(|(_, baseline)| baseline.is_current);
    plans.unresolved_ids = if has_stale_state {
        (fleet.list_ids_without_quorum(selector, &mut plans.notes)).await?
    } else {
        selector.list_unverified_ids(&mut plans.notes)?
    };
    Ok(plans)
}

/// Gives each of `silent_cells` every ID of the selection, and returns the IDs that no other cell has.
fn add_unverified_parts(
    plans: &mut CellPlans,
    silent_cells: Vec<(Client, Baseline)>,
) -> Vec<RobotId> {
    let unverified_ids = mem::take(&mut plans.unresolved_ids);
    let corrections = plans.notes.corrected_ids.iter();
    let words = corrections.filter_map(|corrected| corrected.given.parse().ok());
    let mut ids = BTreeSet::from_iter(words.chain(mem::take(&mut plans.identified_ids)));
    let mut other_cell_ids = BTreeSet::new();
    for (_, plan) in &plans.parts {
        let revocations =
            (plan.changes.iter()).filter(|change| change.action == RobotAction::Revoke);
        other_cell_ids.extend(revocations.map(|change| change.robot_id.clone()));
        other_cell_ids.extend((plan.not_applied.iter()).filter_map(|entry| entry.id.parse().ok()));
    }
    for corrected in &plans.notes.corrected_ids {
        if other_cell_ids.contains(&corrected.id) {
            other_cell_ids.extend(corrected.given.parse());
        }
    }
    ids.extend(unverified_ids.iter().cloned());
    let mut targets = Vec::from_iter(silent_cells.into_iter().map(|cell| (cell, ids.clone())));
    // Only the last cell to return can show that an ID is unknown, and then every cell must block it.
    if plans.notes.options.block_unknown_ids && !unverified_ids.is_empty() {
        let ids = BTreeSet::from_iter(unverified_ids.iter().cloned());
        let cells = (plans.parts.iter()).map(|(cell, _)| (cell.clone(), Baseline::default()));
        targets.extend(cells.map(|cell| (cell, ids.clone())));
    }
    let clusters = Vec::from_iter(targets.iter().map(|((cell, _), _)| cell.get_cluster_id()));
    for ((cell, baseline), ids) in targets {
        let changes = ids.into_iter().map(|robot_id| RobotChange {
            robot_id,
            action: RobotAction::Revoke,
        });
        let plan = ChangePlan {
            changes: changes.collect(),
            baseline,
            options: plans.notes.options,
            other_cell_ids: other_cell_ids.clone(),
            unverified_clusters: clusters.clone(),
            ..ChangePlan::default()
        };
        plans.parts.push((cell, plan));
    }
    unverified_ids
}

/// Fails if a cell found the input invalid.
fn check_input(failures: Vec<CellFailure>) -> Result<Vec<CellFailure>, ClientError> {
    match (failures.iter()).any(|failure| matches!(failure.error, ClientError::Input(_))) {
        true => Err(ClientError::from_failures(failures)),
        false => Ok(failures),
    }
}

/// A cluster without a name is the only cell, so its failure needs no such entry.
pub(super) fn list_missing_cells(failures: &[CellFailure], saves_change: bool) -> Vec<MissingCell> {
    let describe_failure = |failure: &CellFailure| {
        Some(MissingCell {
            cell: failure.cell.clone()?,
            error: failure.error.to_string(),
            is_saved: saves_change && failure.error.lacks_quorum(),
            is_refused: matches!(failure.error, ClientError::Rejected(_)),
        })
    };
    failures.iter().filter_map(describe_failure).collect()
}

impl CellPlans {
    /// Returns the notes, in which each unresolved ID is unknown, and the plan of each cell.
    fn into_parts(mut self) -> (ChangePlan, Vec<(Client, ChangePlan)>) {
        for id in &self.unresolved_ids {
            let message = "robot is not enrolled in a cell that answered".into();
            (self.notes).add_unapplied_id(id, UnappliedCause::Unknown, message);
        }
        (self.notes, self.parts)
    }
}

/// Removes the repeats from `items`, and keeps the order.
pub(super) fn remove_repeats<T, K: Eq + std::hash::Hash>(
    items: &mut Vec<T>,
    get_key: impl Fn(&T) -> K,
) {
    let mut keys = HashSet::new();
    items.retain(|item| keys.insert(get_key(item)));
}
