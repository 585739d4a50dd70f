//! Bulk changes, from preview to effect.
//!
//! The preview fixes the robots and their versions (R5). Submitting it changes exactly those
//! robots, at most once, however often the request is repeated.

mod submission;
mod table;

use std::sync::Arc;
use std::time::Instant;

use qlease_client::{
    ChangePlan, ChangeReport, ChangeState, CorrectedId, RevocationSummary, RobotOperation,
    RobotView, Selector, StillRevokedRobot, UnappliedCause, UnappliedId,
};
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
    report: Option<Arc<ChangeReport>>,
    replaced_by: Option<String>,
    #[serde(skip)]
    unsigned_plan: Option<Arc<ChangePlan>>,
    /// Whether `submit` has answered with success. It then repeats that answer.
    #[serde(skip)]
    pub(crate) is_success_reported: bool,
    #[serde(skip)]
    update_time: Instant,
}

/// The part of an operation that never changes.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Preview {
    selector: Option<Selector>,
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
    fn from_changes<'a>(changes: impl Iterator<Item = &'a RobotChange> + Clone) -> Self {
        Self {
            robot_count: changes.clone().count(),
            entry_count: changes.clone().count(),
            unverified_ids: changes.map(|change| change.robot_id.clone()).collect(),
            ..Self::default()
        }
    }
}

impl Operation {
    pub(crate) fn from_plan(plan: ChangePlan, selector: Selector, change: RobotOperation) -> Self {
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
            ..Preview::from_changes(plan.changes.iter())
        };
        if plan.is_verified {
            (preview.robot_count, preview.unverified_ids) = (plan.robots.len(), Vec::new());
        }
        Self {
            unsigned_plan: Some(Arc::new(plan)),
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

    fn new(preview: Preview, state: OperationState) -> Self {
        Self {
            id: hex::encode(generate_random_bytes::<16>()),
            state,
            is_resending: false,
            is_effective: false,
            is_success_reported: false,
            preview: Arc::new(preview),
            digests: Vec::new(),
            report: None,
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
