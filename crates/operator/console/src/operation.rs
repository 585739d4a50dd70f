//! Bulk changes, from preview to effect.
//!
//! The preview fixes the robots and their versions (R5). Submitting it changes exactly those
//! robots, at most once, however often the request is repeated.

mod submission;
mod table;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Instant;

use qlease_client::{
    ChangeReport, ChangeState, CorrectedId, FleetChange, FleetPlan, MissingCell, Progress,
    RevocationSummary, RobotOperation, RobotView, Selector, StillRevokedRobot, UnappliedCause,
    UnappliedId,
};
use qlease_config::CellName;
use qlease_core::RobotId;
use qlease_core::signing_key::generate_random_bytes;
use qlease_registry::{DecisionDigest, RobotChange, RobotStatus};
use serde::Serialize;

pub(crate) use self::submission::{dismiss_operation, resend_kept_changes, start_submission};
pub(crate) use self::table::OperationTable;

/// The most robots that the polled state of an operation lists.
const PREVIEW_ROBOT_COUNT_MAX: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum OperationState {
    Previewed,
    /// Edited before it was signed. It can never be signed.
    Replaced,
    /// Signed, but no correct replica has confirmed it yet.
    Sending,
    Submitted,
    Committed,
    /// Acknowledged, and the revocation bound has passed if the operation removes trust.
    Effective,
    /// The result of the last attempt.
    #[serde(untagged)]
    Reported(ChangeState),
}

impl OperationState {
    pub(crate) fn is_in_progress(self) -> bool {
        matches!(self, Self::Sending | Self::Submitted | Self::Committed)
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Operation {
    pub(crate) id: String,
    pub(crate) state: OperationState,
    /// Whether an attempt has timed out and the console keeps sending the decisions.
    pub(crate) is_resending: bool,
    /// Whether the trust that the applied entries removed has ended, even if other IDs were rejected.
    is_effective: bool,
    #[serde(flatten)]
    pub(crate) preview: Arc<Preview>,
    pub(crate) digests: Vec<DecisionDigest>,
    /// The step that all decisions of each named cell have reached, or `None` before the first.
    cell_progress: BTreeMap<CellName, Option<Progress>>,
    /// Also has the decisions that a cell has dropped, because it lacks their robots.
    #[serde(skip)]
    signed_digests: BTreeSet<DecisionDigest>,
    pub(crate) report: Option<Arc<ChangeReport>>,
    /// The last attempt in each cell. There is a `report` once all have ended one.
    #[serde(skip)]
    parts: Vec<Option<PartResult>>,
    /// Whether it has waited for a named cell. A long outage adds any number of such operations.
    #[serde(skip)]
    is_delayed_by_cell: bool,
    replaced_by: Option<String>,
    #[serde(skip)]
    unsigned_plan: Option<Arc<FleetPlan>>,
    /// Whether `submit` has answered with success. It then repeats that answer.
    #[serde(skip)]
    pub(crate) is_success_reported: bool,
    #[serde(skip)]
    update_time: Instant,
}

#[derive(Clone, Debug)]
struct PartResult {
    report: Arc<ChangeReport>,
    is_resending: bool,
}

/// The part of an operation that never changes.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Preview {
    selector: Option<Selector>,
    /// The only cell that the change concerns, if the request named one.
    pub(crate) cell: Option<CellName>,
    /// The cells that did not answer the preview.
    missing_cells: Vec<MissingCell>,
    change: Option<RobotOperation>,
    pub(crate) robot_count: usize,
    /// Includes the lifts from robots that another revocation keeps revoked.
    entry_count: usize,
    unenrolled_count: usize,
    is_verified: bool,
    unverified_ids: Vec<RobotId>,
    #[serde(serialize_with = "serialize_first_robots")]
    pub(crate) robots: Vec<RobotView>,
    unchanged_ids: Vec<RobotId>,
    skipped_titles: Vec<String>,
    not_applied: Vec<UnappliedId>,
    pub(crate) still_revoked: Vec<StillRevokedRobot>,
    corrected_ids: Vec<CorrectedId>,
    revocations: Vec<RevocationSummary>,
}

impl Preview {
    fn from_changes<'a>(changes: impl Iterator<Item = &'a RobotChange>) -> Self {
        let mut ids = Vec::from_iter(changes.map(|change| &change.robot_id));
        let entry_count = ids.len();
        // Each cell that did not answer has an entry for the same ID.
        let mut seen_ids = HashSet::new();
        ids.retain(|id| seen_ids.insert(*id));
        Self {
            robot_count: ids.len(),
            entry_count,
            unverified_ids: ids.into_iter().cloned().collect(),
            ..Self::default()
        }
    }
}

impl Operation {
    pub(crate) fn from_plan(
        fleet_plan: FleetPlan,
        selector: Selector,
        cell: Option<CellName>,
        change: RobotOperation,
    ) -> Self {
        let plan = &fleet_plan.preview;
        let blocked = plan
            .robots
            .iter()
            .filter(|robot| robot.status == RobotStatus::Unenrolled);
        let unknown = plan
            .not_applied
            .iter()
            .filter(|id| id.cause == UnappliedCause::Unknown);
        let mut preview = Preview {
            selector: Some(Selector {
                ids: Vec::new(),
                ..selector
            }),
            cell,
            missing_cells: fleet_plan.missing_cells.clone(),
            change: Some(change),
            unenrolled_count: blocked.count() + unknown.count(),
            is_verified: plan.is_verified,
            robots: plan.robots.clone(),
            unchanged_ids: plan.unchanged_ids.clone(),
            skipped_titles: plan.skipped_titles.clone(),
            not_applied: plan.not_applied.clone(),
            still_revoked: plan.still_revoked.clone(),
            corrected_ids: plan.corrected_ids.clone(),
            revocations: plan.revocations.clone(),
            ..Preview::from_changes(fleet_plan.iter_changes())
        };
        if plan.is_verified {
            preview
                .unverified_ids
                .clone_from(&fleet_plan.unverified_ids);
            preview.robot_count = plan.robots.len() + preview.unverified_ids.len();
        }
        Self {
            unsigned_plan: Some(Arc::new(fleet_plan)),
            ..Self::new(preview, OperationState::Previewed)
        }
    }

    /// Returns whether this operation signed the decision `digest`, and no replica has accepted it.
    pub(crate) fn has_unaccepted_decision(&self, digest: DecisionDigest) -> bool {
        let mut decisions = self.report.iter().flat_map(|report| &report.decisions);
        matches!(
            self.state,
            OperationState::Reported(ChangeState::NotSent | ChangeState::Refused)
        ) && decisions.any(|decision| decision.digest == digest && decision.sequence.is_none())
    }

    /// Lists the named cells that have not acknowledged their decisions.
    pub(crate) fn list_pending_cells(&self) -> Vec<CellName> {
        match &self.report {
            Some(report) => {
                Vec::from_iter(report.missing_cells.iter().map(|cell| cell.cell.clone()))
            }
            None => self.cell_progress.keys().cloned().collect(),
        }
    }

    /// Describes the result, if the saved change only waits for an operator to see that.
    pub(crate) fn describe_unread_result(&self) -> Option<String> {
        let report = self.report.as_ref().filter(|report| {
            let mut files = report
                .decisions
                .iter()
                .flat_map(|decision| &decision.pending_file);
            report.state.is_final() && files.any(|path| std::path::Path::new(path).exists())
        })?;
        Some(format!(
            "applied to {} of its IDs; {}",
            report.applied_count,
            submission::describe_failure(report)
        ))
    }

    /// Returns whether the operation has removed trust, and `submit` has not reported that yet.
    pub(crate) fn is_unreported_removal(&self) -> bool {
        !self.is_success_reported
            && self.report.as_ref().is_some_and(|report| {
                report.state == ChangeState::Acknowledged && report.effective_at.is_some()
            })
    }

    /// Reports the entries in `undone_ids` as no longer in force.
    pub(crate) fn add_undone_ids(&mut self, undone_ids: Vec<UnappliedId>) {
        if let Some(report) = self.report.as_mut().filter(|_| !undone_ids.is_empty()) {
            Arc::make_mut(report).add_undone_ids(undone_ids);
            self.state = OperationState::Reported(report.state);
        }
    }

    fn set_decisions(&mut self, change: &FleetChange) {
        self.digests = change.compute_digests();
        self.signed_digests.extend(&self.digests);
        let cells = (change.iter_decisions()).filter_map(|(client, _)| client.get_cell_name());
        self.cell_progress = cells.map(|cell| (cell.clone(), None)).collect();
        self.is_delayed_by_cell = self.is_resending && !self.cell_progress.is_empty();
    }

    fn set_part_result(&mut self, index: usize, result: PartResult) {
        let digests = result
            .report
            .decisions
            .iter()
            .map(|decision| decision.digest);
        self.signed_digests.extend(digests);
        self.parts[index] = Some(result);
        let parts: Option<Vec<_>> = self.parts.iter().map(Option::as_ref).collect();
        let Some(parts) = parts else { return };
        let report = match parts[..] {
            [part] => part.report.clone(),
            _ => {
                let reports = parts.iter().map(|part| ChangeReport::clone(&part.report));
                ChangeReport::join_cells(reports.collect()).into()
            }
        };
        self.is_resending = parts.iter().any(|part| part.is_resending);
        self.is_delayed_by_cell |= self.is_resending && !self.cell_progress.is_empty();
        // Verifying the IDs of a revocation can add decisions, and a cell can drop its own.
        self.digests = report
            .decisions
            .iter()
            .map(|decision| decision.digest)
            .collect();
        self.cell_progress.retain(|name, _| {
            (report.decisions.iter()).any(|decision| decision.cell.as_ref() == Some(name))
        });
        self.state = OperationState::Reported(report.state);
        (self.report, self.update_time) = (Some(report), Instant::now());
    }

    fn new(preview: Preview, state: OperationState) -> Self {
        Self {
            id: hex::encode(generate_random_bytes::<16>()),
            state,
            is_resending: false,
            is_effective: false,
            is_success_reported: false,
            preview: Arc::new(preview),
            digests: Vec::new(),
            cell_progress: BTreeMap::new(),
            signed_digests: BTreeSet::new(),
            report: None,
            parts: Vec::new(),
            is_delayed_by_cell: false,
            replaced_by: None,
            unsigned_plan: None,
            update_time: Instant::now(),
        }
    }
}

fn serialize_first_robots<S: serde::Serializer>(
    robots: &[RobotView],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(robots.iter().take(PREVIEW_ROBOT_COUNT_MAX))
}
