//! Plans a change of selected robots, for the command line, the console and the API.
//!
//! Every ID that the operator gives ends in [`ChangePlan::robots`], [`ChangePlan::still_revoked`] or
//! [`ChangePlan::not_applied`]. An ambiguous list of IDs is an error, and gives no plan.

mod reinstatement;

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use qlease_core::{Digest, RobotId};
use qlease_registry::{Labels, RobotAction, RobotChange, RobotRecord, RobotStatus, Role, Transfer};

use crate::fleet::{FleetReader, RecordScope, Urgency};
use crate::input::{resembles_id, scan_words};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::selection::Lookup;
use crate::{
    Baseline, ChangePlan, Client, ClientError, InputError, PlanOptions, RobotOperation, Selection,
    Selector, UnappliedCause, add_cell_prefix,
};

/// Most label keys that an error lists.
const LISTED_KEY_COUNT_MAX: usize = 20;

/// Most times that a plan is read because robots move between cells.
const PLAN_READ_COUNT_MAX: usize = 3;

/// The plans of the cells that answered.
#[derive(Default)]
pub(crate) struct CellPlans {
    /// What concerns no single cell.
    pub(crate) notes: ChangePlan,
    pub(crate) parts: Vec<(Client, ChangePlan)>,
    /// The given IDs that are robots.
    pub(crate) identified_ids: Vec<RobotId>,
    /// The given IDs that may be robots of a cell that did not answer. They are in no note.
    pub(crate) unresolved_ids: Vec<RobotId>,
}

/// What one cell has read for its plan.
struct CellDraft {
    selection: Selection,
    role: Role,
    plan: ChangePlan,
    /// The move of each incoming robot that is revoked.
    transfers: BTreeMap<RobotId, Transfer>,
}

impl FleetReader {
    /// Plans `operation` in each selected cell that answers.
    pub(crate) async fn plan_cells(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
        urgency: Urgency,
    ) -> Result<CellPlans, ClientError> {
        self.probe_cells(selector.list_words()?, urgency).await;
        let mut read_count = 0;
        loop {
            let result = self.read_plans(selector, operation, options).await;
            let moved_ids = self.list_concurrent_moves().await;
            read_count += 1;
            if moved_ids.is_empty() || read_count == PLAN_READ_COUNT_MAX {
                let mut plans = result?;
                for id in &moved_ids {
                    let message =
                        "robot moved between cells during the preview, which may have missed it";
                    (plans.notes).add_unapplied_id(id, UnappliedCause::Excluded, message.into());
                }
                return Ok(plans);
            }
        }
    }

    async fn read_plans(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<CellPlans, ClientError> {
        let mut plans = CellPlans::default();
        plans.notes.options = options;
        let targets = match selector.ids.is_empty() {
            true => Vec::from_iter(
                self.list_selected_cells()
                    .into_iter()
                    .map(|cell| (cell, None)),
            ),
            false => self.assign_robots(selector, operation, &mut plans).await?,
        };
        let options = plans.notes.options;
        let create_draft = |(cell, robots): (Client, _)| async move {
            let result = cell
                .create_draft(robots, selector, operation, options)
                .await;
            (cell, result)
        };
        let drafts = self.keep_successes(join_all(targets.into_iter().map(create_draft)).await);
        check_drafts(&drafts, plans.unresolved_ids.len(), selector, operation)?;
        for (
            cell,
            CellDraft {
                selection,
                role,
                mut plan,
                transfers,
            },
        ) in drafts
        {
            plan.add_changes(&selection, &transfers, operation, &role);
            for (id, _) in
                (transfers.iter()).filter(|(_, transfer)| !self.has_cluster(transfer.peer))
            {
                let message = "robot is moving here from a cell that is not selected, and may still be trusted there";
                plan.add_unapplied_id(id, UnappliedCause::Excluded, message.into());
            }
            let sequences = (selection.robots.iter()).map(|(_, record)| record.last_sequence);
            plan.baseline = Baseline::from_sequence(sequences.max().unwrap_or(0));
            plans.parts.push((cell, plan));
        }
        let is_empty = |plan: &ChangePlan| plan.changes.is_empty() && plan.not_applied.is_empty();
        if selector.ids.is_empty() && plans.parts.iter().all(|(_, plan)| is_empty(plan)) {
            return Err(InputError::NoMatch.into());
        }
        Ok(plans)
    }

    /// Finds each selected cell's robots among the IDs of `selector`, and adds all other IDs to `plans`.
    async fn assign_robots(
        &self,
        selector: &Selector,
        operation: &RobotOperation,
        plans: &mut CellPlans,
    ) -> Result<Vec<(Client, Option<Vec<(RobotId, RobotRecord)>>)>, InputError> {
        let (lookup, notes) = (
            Lookup::new(operation, plans.notes.options),
            &mut plans.notes,
        );
        let blocks_unknown_ids =
            *operation == RobotOperation::Revoke && notes.options.block_unknown_ids;
        let mut robots = self.identify_robots(selector, lookup, notes).await?;
        if blocks_unknown_ids {
            self.exclude_compound_ids(&mut robots, notes).await;
        }
        if !self.is_complete() {
            let unknown = robots.extract_if(.., |(_, record)| {
                !lookup.is_known(record) || record.status == RobotStatus::Departed
            });
            plans.unresolved_ids.extend(unknown.map(|(id, _)| id));
            let is_unknown = |note: &mut crate::UnappliedId| note.cause == UnappliedCause::Unknown;
            let unknown = notes.not_applied.extract_if(.., is_unknown);
            (plans.unresolved_ids).extend(unknown.filter_map(|note| note.id.parse().ok()));
        }
        plans.identified_ids = Vec::from_iter(robots.iter().map(|(id, _)| id.clone()));
        let scope = match operation {
            RobotOperation::Revoke => RecordScope::RobotsOrAllCells,
            RobotOperation::Release => RecordScope::All,
            _ => RecordScope::Robots,
        };
        let parts = self.split_robots(robots, scope).await;
        let (parts, other_parts): (Vec<_>, Vec<_>) = parts
            .into_iter()
            .partition(|(cell, _)| self.is_selected(cell));
        let has_id = |robots: &[(RobotId, RobotRecord)], id: &RobotId| {
            robots.binary_search_by(|(other, _)| other.cmp(id)).is_ok()
        };
        for (cell, robots) in &other_parts {
            for (id, record) in robots {
                if !parts.iter().any(|(_, robots)| has_id(robots, id)) {
                    let message = format!(
                        "another condition excludes this robot, which is {}",
                        record.status
                    );
                    let message = add_cell_prefix(cell.get_cell_name(), message);
                    notes.add_unapplied_id(id, UnappliedCause::Excluded, message);
                }
            }
        }
        // The operator means one robot. Only a removal that can be undone may apply to the other too.
        if !matches!(
            operation,
            RobotOperation::Revoke | RobotOperation::RemoveZones { .. }
        ) {
            let robots = parts.iter().flat_map(|(_, robots)| robots);
            let mut seen_ids = BTreeSet::new();
            let mut enrolled = robots.filter(|(_, record)| {
                record.enrolment.is_some() && record.status != RobotStatus::Incoming
            });
            if let Some((id, _)) = enrolled.find(|(id, _)| !seen_ids.insert(id)) {
                let cells = parts.iter().filter(|(_, robots)| has_id(robots, id));
                let cells = cells
                    .filter_map(|(cell, _)| cell.cell_name.clone())
                    .collect();
                return Err(InputError::DuplicateId {
                    id: id.clone(),
                    cells,
                });
            }
        }
        Ok(Vec::from_iter(
            parts.into_iter().map(|(cell, robots)| (cell, Some(robots))),
        ))
    }

    /// Reports the unknown `robots` whose ID contains that of an active robot, as a host name or the
    /// range `a-1..a-4` does. Blocking one would be a success that leaves the robot trusted.
    async fn exclude_compound_ids(
        &self,
        robots: &mut Vec<(RobotId, RobotRecord)>,
        plan: &mut ChangePlan,
    ) {
        let list_parts = |(id, record): &(RobotId, RobotRecord)| {
            let parts = id.as_str().split(['.', ':']);
            let parts = parts.filter(|part| record.enrolment.is_none() && *part != id.as_str());
            Vec::from_iter(parts.flat_map(scan_words).filter(resembles_id))
        };
        let parts = BTreeSet::from_iter(robots.iter().flat_map(list_parts));
        let mut records = self.read_robots(Vec::from_iter(parts)).await;
        records.retain(|(_, record)| {
            matches!(record.status, RobotStatus::Active | RobotStatus::Unreadable)
        });
        let active_ids = BTreeSet::from_iter(records.into_iter().map(|(id, _)| id));
        robots.retain(|robot| {
            let part = list_parts(robot)
                .into_iter()
                .find(|id| active_ids.contains(id));
            if let Some(id) = &part {
                let message =
                    format!("robot is not enrolled, and this may mean {id}, so it is not blocked");
                plan.add_unapplied_id(&robot.0, UnappliedCause::Unknown, message);
            }
            part.is_none()
        });
    }
}

impl Client {
    /// Creates the plan of `changes` that the caller has checked, such as those of an import.
    pub async fn plan_entries(&self, changes: Vec<RobotChange>) -> ChangePlan {
        let mut plan = ChangePlan {
            changes,
            is_verified: true,
            ..ChangePlan::default()
        };
        if plan
            .changes
            .iter()
            .any(|change| change.action.only_removes_trust())
        {
            plan.baseline = self.read_baseline().await;
        }
        plan
    }

    /// Reads the end of the log from f + 1 replicas, if they answer soon.
    pub(crate) async fn read_baseline(&self) -> Baseline {
        let client = self
            .with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT))
            .with_stale_reads();
        let head = client.get_log_head().await;
        head.map_or_else(
            |_| Baseline::default(),
            |head| Baseline::from_sequence(head.sequence),
        )
    }

    /// Reads what the plan for this cell needs. `given_robots` are its robots among the selector's IDs.
    async fn create_draft(
        &self,
        given_robots: Option<Vec<(RobotId, RobotRecord)>>,
        selector: &Selector,
        operation: &RobotOperation,
        options: PlanOptions,
    ) -> Result<CellDraft, ClientError> {
        let mut plan = ChangePlan {
            is_verified: true,
            options,
            ..ChangePlan::default()
        };
        if given_robots.as_ref().is_some_and(Vec::is_empty) && selector.has_only_ids() {
            let (selection, role) = (Selection::default(), Role::Viewer);
            return Ok(CellDraft {
                selection,
                role,
                plan,
                transfers: BTreeMap::new(),
            });
        }
        let (
            Selection {
                mut sites,
                mut robots,
            },
            role,
        ) = tokio::try_join!(
            self.select_targets(given_robots, selector, &mut plan),
            self.get_preview_role(operation)
        )?;
        plan.exclude_label_case_variants(&mut robots, &selector.labels);
        if operation.has_end() && sites.time.is_none() {
            sites.time = Some(self.read_corrected_time().await);
        }
        match operation {
            RobotOperation::Reinstate => {
                if selector.ids.is_empty() {
                    robots.retain(|(_, record)| record.status == RobotStatus::Revoked);
                }
                robots = self.plan_reinstatement(robots, selector, &mut plan).await?;
            }
            RobotOperation::Revoke if options.block_unknown_ids => {
                self.exclude_unblockable_ids(&mut robots, &mut plan).await?
            }
            _ => {}
        }
        let is_incoming = |(_, record): &&(_, RobotRecord)| {
            record.status == RobotStatus::Incoming && *operation == RobotOperation::Revoke
        };
        let incoming = Vec::from_iter(robots.iter().filter(is_incoming));
        let mut transfers = BTreeMap::new();
        if !incoming.is_empty() {
            let ids = incoming.iter().map(|(id, _)| id.clone()).collect();
            for ((id, details), (_, record)) in (self.read_stored_details(ids).await?)
                .into_iter()
                .zip(incoming)
            {
                // The record may be of a later move, of which the other cells were not asked.
                let transfer =
                    (details.facts.transfer).filter(|_| details.record.version == record.version);
                transfers.extend(transfer.map(|transfer| (id, *transfer)));
            }
        }
        let selection = Selection { sites, robots };
        Ok(CellDraft {
            transfers,
            selection,
            role,
            plan,
        })
    }

    /// Selects the robots, and adds each of `given_robots` that a condition excludes to `plan`.
    async fn select_targets(
        &self,
        given_robots: Option<Vec<(RobotId, RobotRecord)>>,
        selector: &Selector,
        plan: &mut ChangePlan,
    ) -> Result<Selection, ClientError> {
        let Some(given_robots) = given_robots else {
            return self.select_robots(selector).await;
        };
        let Selection { sites, robots } =
            self.filter_robots(given_robots.clone(), selector).await?;
        for (robot_id, record) in given_robots {
            if robots
                .binary_search_by(|(id, _)| id.cmp(&robot_id))
                .is_err()
            {
                let location = record
                    .get_site_id()
                    .map(|site_id| format!(" in site {}", sites.get_site_name(site_id)));
                let message = format!(
                    "another condition excludes this robot, which is {}{}",
                    record.get_status_at(sites.get_time()),
                    location.unwrap_or_default()
                );
                plan.add_unapplied_id(&robot_id, UnappliedCause::Excluded, message);
            }
        }
        Ok(Selection { sites, robots })
    }

    /// Reports the `robots` without an enrolment if the role cannot block them. The cluster would
    /// refuse the whole decision for one such entry.
    async fn exclude_unblockable_ids(
        &self,
        robots: &mut Vec<(RobotId, RobotRecord)>,
        plan: &mut ChangePlan,
    ) -> Result<(), ClientError> {
        let is_unknown = |record: &RobotRecord| {
            record.enrolment.is_none() && record.status != RobotStatus::Unreadable
        };
        if robots.iter().any(|(_, record)| is_unknown(record))
            && !self.get_role().await?.can_add_trust()
        {
            for (robot_id, _) in robots.extract_if(.., |(_, record)| is_unknown(record)) {
                let message = "robot is not enrolled, and the role of this key cannot block an ID";
                plan.add_unapplied_id(&robot_id, UnappliedCause::Unknown, message.into());
            }
        }
        Ok(())
    }

    /// Returns the role against which entries are previewed. A revocation does not wait for this read
    /// of up to 2 MB, and leaves the check to the cluster unless the role is already known.
    async fn get_preview_role(&self, operation: &RobotOperation) -> Result<Role, ClientError> {
        if *operation == RobotOperation::Revoke && self.role.get().is_none() {
            return Ok(Role::Administrator);
        }
        self.get_role().await
    }
}

impl ChangePlan {
    /// Reports the `robots` that have `labels` only in another letter case, which may be significant.
    fn exclude_label_case_variants(
        &mut self,
        robots: &mut Vec<(RobotId, RobotRecord)>,
        labels: &Labels,
    ) {
        robots.retain(|(robot_id, record)| match &record.enrolment {
            Some(enrolment) if !labels.is_subset(&enrolment.labels) => {
                let message = format!(
                    "its labels {} differ from {labels} in letter case",
                    enrolment.labels
                );
                self.add_unapplied_id(robot_id, UnappliedCause::Excluded, message);
                false
            }
            _ => true,
        });
    }

    fn add_changes(
        &mut self,
        Selection { sites, robots }: &Selection,
        transfers: &BTreeMap<RobotId, Transfer>,
        operation: &RobotOperation,
        role: &Role,
    ) {
        for (robot_id, record) in robots {
            if record.status == RobotStatus::Unreadable {
                let message = qlease_registry::EntryError::UnreadableRobot.to_string();
                self.add_unapplied_id(robot_id, UnappliedCause::Ineligible, message);
                continue;
            }
            let action = (operation.plan_action(sites, robot_id, record))
                .map_err(|error| error.to_string())
                .and_then(|action| {
                    if record.status == RobotStatus::Incoming && action == RobotAction::Revoke {
                        // Without the move's ID it is rejected, and then follows the robot.
                        let transfer_id = transfers
                            .get(robot_id)
                            .map_or(Digest::ZERO, |transfer| transfer.id);
                        return Ok(RobotAction::RevokeIncoming { transfer_id });
                    }
                    action
                        .check_entry(role, record)
                        .map_err(|error| error.to_string())?;
                    Ok(action)
                });
            match action {
                Ok(mut action) => {
                    if self.options.block_unknown_ids
                        && action == RobotAction::Revoke
                        && record.enrolment.is_none()
                    {
                        action = RobotAction::Block;
                    }
                    if is_already_in_effect(&action, record) {
                        self.unchanged_ids.push(robot_id.clone());
                    }
                    self.changes.push(RobotChange {
                        robot_id: robot_id.clone(),
                        action,
                    });
                    self.robots.push(sites.describe_robot(robot_id, record));
                }
                Err(message) => {
                    self.add_unapplied_id(robot_id, UnappliedCause::Ineligible, message)
                }
            }
        }
    }
}

/// Makes the checks that concern the robots of all cells together.
fn check_drafts(
    drafts: &[(Client, CellDraft)],
    unresolved_count: usize,
    selector: &Selector,
    operation: &RobotOperation,
) -> Result<(), InputError> {
    let selections = drafts.iter().map(|(_, draft)| &draft.selection);
    let records = (selections.clone()).flat_map(|selection| &selection.robots);
    let records = Vec::from_iter(records.map(|(_, record)| record));
    match operation {
        RobotOperation::Retire => check_retirement(&records, unresolved_count, selector)?,
        RobotOperation::UpdateLabels { remove, .. } if !records.is_empty() => {
            check_label_keys(&records, remove)?
        }
        RobotOperation::Reinstate => reinstatement::check_single_cause(
            drafts.iter().map(|(_, draft)| &draft.plan),
            selector,
        )?,
        _ => {}
    }
    let mut actions = selections.flat_map(|Selection { sites, robots }| {
        (robots.iter()).map(|(robot_id, record)| operation.plan_action(sites, robot_id, record))
    });
    // An error that all robots share, such as an unknown zone, is an error of the operation.
    match actions.next() {
        Some(Err(error))
            if !matches!(error, InputError::NotEnrolled(_))
                && actions.all(|action| action.as_ref() == Err(&error)) =>
        {
            Err(error)
        }
        _ => Ok(()),
    }
}

fn is_already_in_effect(action: &RobotAction, record: &RobotRecord) -> bool {
    record
        .enrolment
        .as_ref()
        .is_some_and(|enrolment| match action {
            RobotAction::Admit { admission, .. } => enrolment.has_admission(admission),
            RobotAction::SetAdmission { admission, .. } => *admission == enrolment.to_admission(),
            RobotAction::RemoveZones { zones, .. } => {
                !zones.iter().any(|zone| enrolment.zones.contains(zone))
            }
            RobotAction::Move { site_id, zones, .. } => {
                (site_id, zones) == (&enrolment.site_id, &enrolment.zones)
            }
            RobotAction::SetLabels { labels, .. } => *labels == enrolment.labels,
            _ => false,
        })
}

/// A retired key can never be used again, so an active robot is retired only alone and by its ID.
fn check_retirement(
    robots: &[&RobotRecord],
    unresolved_count: usize,
    selector: &Selector,
) -> Result<(), InputError> {
    let active_count = robots
        .iter()
        .filter(|record| record.status == RobotStatus::Active)
        .count();
    if active_count > 0 && (robots.len() + unresolved_count > 1 || selector.ids.is_empty()) {
        return Err(InputError::BulkRetirement { active_count });
    }
    Ok(())
}

/// A key that no selected robot has is probably a typing error, so its removal must not succeed.
fn check_label_keys(robots: &[&RobotRecord], removed_keys: &[String]) -> Result<(), InputError> {
    let known_keys: BTreeSet<_> = robots
        .iter()
        .filter_map(|record| record.enrolment.as_ref())
        .flat_map(|enrolment| enrolment.labels.iter().map(|(key, _)| key))
        .collect();
    match removed_keys
        .iter()
        .find(|key| !known_keys.contains(key.as_str()))
    {
        Some(key) => Err(InputError::UnknownLabelKey {
            key: key.clone(),
            known_keys: known_keys
                .into_iter()
                .take(LISTED_KEY_COUNT_MAX)
                .map(String::from)
                .collect(),
        }),
        None => Ok(()),
    }
}
