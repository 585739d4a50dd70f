//! Saves a removal by a selector for a cell that does not answer.
//!
//! Only that cell can resolve the selector, so the request is saved instead of a decision. Once the cell
//! answers, it becomes an ordinary saved change, whose guard covers all trust that was added since the request.

use std::collections::{BTreeMap, BTreeSet};

use qlease_config::{ConfigError, read_file};
use qlease_core::{SiteId, WallTime};
use qlease_registry::{RobotAction, RobotFilter, RobotStatus, split_reason};

use super::deferred_removal::{FILE_EXTENSION, FILE_SIZE_MAX};
use super::plan::list_missing_cells;
use super::{DeferredRemoval, Fleet, FleetChange, FleetPlan};
use crate::pending::is_deleted;
use crate::{
    Baseline, ChangePlan, Client, ClientError, InputError, PlanOptions, RobotOperation, Selector,
    SignedChange, UnappliedCause,
};

/// Why a [`DeferredRemoval`] has not become a decision.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum DeferralError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("it applies to no robot: {0}")]
    NotApplied(String),
    #[error("it is for a cluster ID that no cell has; make the change again, and discard this one")]
    OtherCluster,
    #[error("{0}")]
    Storage(String),
}

impl DeferralError {
    /// Returns whether the cell has not answered.
    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Client(error) if error.lacks_quorum())
    }
}

impl Fleet {
    /// Adds to the `result` of a preview a deferred removal for each cell that did not answer it.
    pub(super) fn defer_removal(
        &self,
        result: Result<FleetPlan, ClientError>,
        selector: &Selector,
        operation: &RobotOperation,
    ) -> Result<FleetPlan, ClientError> {
        if self.has_one_cell() {
            return result;
        }
        let (mut plan, ids) = match result {
            Err(ClientError::Cells(failures))
                if failures.iter().all(|failure| failure.error.lacks_quorum()) =>
            {
                let mut plan = FleetPlan {
                    missing_cells: list_missing_cells(&failures, false),
                    ..FleetPlan::default()
                };
                self.exclude_cells_without_site(&mut plan, selector);
                let ids = match selector.ids.is_empty() {
                    true => Vec::new(),
                    false => selector.list_unverified_ids(&mut plan.preview)?,
                };
                (plan, Vec::from_iter(ids.iter().map(ToString::to_string)))
            }
            result => {
                let plan = result?;
                let unknown = (plan.preview.not_applied.iter())
                    .filter(|id| id.cause == UnappliedCause::Unknown);
                let robots = plan.preview.robots.iter().map(|robot| robot.id.to_string());
                let ids = robots.chain(unknown.map(|unknown| unknown.id.clone()));
                let ids = Vec::from_iter(ids.filter(|_| !selector.ids.is_empty()));
                (plan, ids)
            }
        };
        if ids.is_empty() && !selector.ids.is_empty() {
            return Ok(plan);
        }
        let robots = plan.preview.robots.iter().filter(|_| !ids.is_empty());
        let other_cell_ids = BTreeSet::from_iter(robots.map(|robot| robot.id.clone()));
        let selector = Selector {
            has_literal_ids: !ids.is_empty(),
            ids,
            column: None,
            has_arguments: false,
            ..selector.clone()
        };
        for missing in plan
            .missing_cells
            .iter_mut()
            .filter(|cell| !cell.is_refused)
        {
            let Some(cell) = self.cells.iter().find(|cell| cell.has_name(&missing.cell)) else {
                continue;
            };
            missing.is_saved = true;
            let removal = DeferredRemoval {
                cluster_id: cell.get_cluster_id(),
                created_at: WallTime::ZERO,
                reason: String::new(),
                operation: operation.clone(),
                selector: selector.clone(),
                known_sequence: 0,
                other_cell_ids: other_cell_ids.clone(),
                has_other_matches: !plan.preview.robots.is_empty(),
                file: None,
            };
            plan.deferred_removals.push((cell.clone(), removal));
        }
        Ok(plan)
    }

    /// Reads the deferred removals for all cells, oldest first.
    pub fn load_deferred_removals(&self) -> Vec<Result<DeferredRemoval, ConfigError>> {
        let mut results =
            self.cells[0].read_pending_files(FILE_EXTENSION, FILE_SIZE_MAX, |bytes, path| {
                let file = Some(path.into());
                DeferredRemoval::decode(bytes).map(|removal| DeferredRemoval { file, ..removal })
            });
        results.sort_by_key(|result| result.as_ref().ok().map(|removal| removal.created_at));
        results
    }

    /// Deletes the file of `removal`.
    pub fn discard_deferred_removal(&self, removal: &DeferredRemoval) -> Result<(), ConfigError> {
        let store = self.cells[0].pending_store.as_ref();
        store.map_or(Ok(()), |store| store.remove_decisions(&removal.file))
    }

    /// Replaces `removal` with a saved change, which it returns unless the cell has none of its robots.
    pub async fn resolve_deferred_removal(
        &self,
        removal: &DeferredRemoval,
    ) -> Result<Option<FleetChange>, DeferralError> {
        let cell = (self.find_cluster(removal.cluster_id)).ok_or(DeferralError::OtherCluster)?;
        let (person, reason) = split_reason(&removal.reason);
        let cell = cell.with_person(person.and_then(|name| name.parse().ok()));
        let has_zone_names = !removal.selector.zones.is_empty()
            || matches!(removal.operation, RobotOperation::RemoveZones { .. });
        let planner = match has_zone_names {
            true => cell.with_former_zone_names(),
            false => cell.clone(),
        };
        let mut plan = match removal.operation {
            RobotOperation::Retire => planner.plan_deferred_retirement(removal).await?,
            _ => (planner.plan_deferred_removal(removal, &removal.selector)).await?,
        };
        planner.add_departed_robots(removal, &mut plan).await?;
        // Another process may have resolved it, or an operator discarded it.
        if removal.file.as_deref().is_some_and(is_deleted) {
            return Ok(None);
        }
        if plan.changes.is_empty() && !plan.not_applied.is_empty() {
            let notes = Vec::from_iter(plan.not_applied.iter().map(ToString::to_string));
            return Err(DeferralError::NotApplied(notes.join(". ")));
        }
        plan.baseline = Baseline::from_deferral(removal.known_sequence);
        let change = (!plan.changes.is_empty())
            .then(|| cell.sign_change_at(plan, reason, removal.created_at));
        let change = change
            .map(SignedChange::into_saved)
            .transpose()
            .map_err(DeferralError::Storage)?;
        (self.discard_deferred_removal(removal))
            .map_err(|error| DeferralError::Storage(error.to_string()))?;
        Ok(change.map(|change| self.assign_cell(change)))
    }

    /// Keeps only the missing cells whose configuration has the site of `selector`, if there is one.
    fn exclude_cells_without_site(&self, plan: &mut FleetPlan, selector: &Selector) {
        let has_site = |missing: &super::MissingCell| {
            let mut cells = self
                .cells
                .iter()
                .filter(|cell| cell.has_name(&missing.cell));
            cells.any(|cell| {
                (selector.site.as_ref()).is_some_and(|site| cell.gateways.contains_key(site))
            })
        };
        if plan.missing_cells.iter().any(has_site) {
            plan.missing_cells.retain(has_site);
        }
    }
}

impl Client {
    /// Plans the operation of `removal` for `selector`, without notes about the robots of other cells.
    async fn plan_deferred_removal(
        &self,
        removal: &DeferredRemoval,
        selector: &Selector,
    ) -> Result<ChangePlan, ClientError> {
        let plan = self.plan_verified_change(selector, &removal.operation, PlanOptions::default());
        let mut plan = match plan.await {
            Err(ClientError::Input(InputError::NoMatch | InputError::UnknownSite(_)))
                if removal.has_other_matches =>
            {
                ChangePlan::default()
            }
            result => result?,
        };
        (plan.not_applied).retain(|note| !removal.other_cell_ids.contains(note.id.as_str()));
        Ok(plan)
    }

    /// A retirement cannot be undone, and this one has no preview. So it applies only to the robots that
    /// the same request would certainly have retired without the outage, and names the others.
    async fn plan_deferred_retirement(
        &self,
        removal: &DeferredRemoval,
    ) -> Result<ChangePlan, ClientError> {
        let selector = &removal.selector;
        let robots = match selector.ids.is_empty() {
            true => match self.select_robots(selector).await {
                Err(ClientError::Input(InputError::UnknownSite(_))) => Vec::new(),
                result => result?.robots,
            },
            false => {
                let ids = selector.ids.iter().filter_map(|id| id.parse().ok());
                self.get_robots_with_ids(ids.collect()).await?
            }
        };
        if robots.is_empty() && !removal.has_other_matches {
            return Err(InputError::NoMatch.into());
        }
        let (mut ids, mut notes) = (Vec::new(), ChangePlan::default());
        for (id, record) in robots {
            let is_in_other_cell = removal.other_cell_ids.contains(&id);
            let message = match record.status {
                RobotStatus::Unenrolled | RobotStatus::Departed if is_in_other_cell => continue,
                RobotStatus::Unenrolled => "robot is not enrolled",
                _ if is_in_other_cell && record.enrolment.is_some() => {
                    "the retirement has applied to a robot with this ID in another cell"
                }
                RobotStatus::Active if selector.ids.len() != 1 => {
                    "robot is active, so it is retired only alone and by its ID"
                }
                _ if selector.ids.is_empty() && record.last_sequence > removal.known_sequence => {
                    "robot may have changed since the request, which may not have matched it"
                }
                _ => {
                    ids.push((id, record.version));
                    continue;
                }
            };
            notes.add_unapplied_id(&id, UnappliedCause::Ineligible, message.into());
        }
        if ids.is_empty() {
            return Ok(notes);
        }
        let selector = Selector {
            has_literal_ids: true,
            ids: Vec::from_iter(ids.iter().map(|(id, _)| id.to_string())),
            ..selector.clone()
        };
        let mut plan = self.plan_deferred_removal(removal, &selector).await?;
        // The checks above must hold for the records that the entries change.
        let versions = BTreeMap::from_iter(ids);
        for change in &mut plan.changes {
            if removal.selector.ids.len() != 1 {
                let expected_version = versions[&change.robot_id];
                change.action = RobotAction::RetireInactive { expected_version };
            }
        }
        plan.not_applied.append(&mut notes.not_applied);
        Ok(plan)
    }

    /// Names in `plan` each robot that `removal` may have meant, and that has left this cell since.
    async fn add_departed_robots(
        &self,
        removal: &DeferredRemoval,
        plan: &mut ChangePlan,
    ) -> Result<(), ClientError> {
        let selector = &removal.selector;
        // The plan has named those of a list.
        if !selector.ids.is_empty() || !self.has_latest_rules().await? {
            return Ok(());
        }
        let filter = RobotFilter {
            status: Some(RobotStatus::Departed),
            id_substring: selector.search.clone(),
            ..RobotFilter::default()
        };
        let robots = self.list_robots(&filter).await?.into_iter();
        let robots = robots.filter(|(_, record)| record.last_sequence > removal.known_sequence);
        let site_id = selector.site.as_deref().map(SiteId::from_name);
        for (id, details) in self
            .read_stored_details(robots.map(|(id, _)| id).collect())
            .await?
        {
            let last_site = (details.facts.former_sites.last())
                .filter(|site| site.sequence == details.record.last_sequence);
            if last_site.is_some_and(|site| site_id.is_none_or(|id| id == site.site_id))
                && (details.get_last_labels())
                    .is_some_and(|labels| selector.labels.is_subset_ignoring_case(labels))
            {
                let message =
                    "robot may have moved to another cell since; repeat the change for its ID";
                plan.add_unapplied_id(&id, UnappliedCause::Ineligible, message.into());
            }
        }
        Ok(())
    }

    /// Decodes each file with `extension` in the pending directory, in order of name.
    pub(super) fn read_pending_files<T>(
        &self,
        extension: &str,
        size_max: u64,
        decode: impl Fn(&[u8], &std::path::Path) -> Result<T, String>,
    ) -> Vec<Result<T, ConfigError>> {
        let paths = self
            .pending_store
            .as_ref()
            .map(|store| store.list_files(extension));
        let mut paths = match paths.transpose() {
            Ok(paths) => paths.unwrap_or_default(),
            Err(error) => return vec![Err(error)],
        };
        paths.sort();
        Vec::from_iter(paths.iter().filter_map(|path| {
            let result = read_file(path, size_max).and_then(|bytes| {
                decode(&bytes, path).map_err(|cause| ConfigError::from_message(path, cause))
            });
            // Another process may have finished it since the listing.
            (result.is_ok() || !is_deleted(path)).then_some(result)
        }))
    }
}
