//! The preview of a change.

use std::collections::BTreeSet;

use qlease_core::{ClusterId, RobotId};
use qlease_registry::{JoinTokenKey, RobotChange};
use serde::Serialize;

use crate::{
    Baseline, CorrectedId, RevocationSummary, RobotView, StillRevokedRobot, UnappliedCause,
    UnappliedId,
};

/// The exceptions that an operator must ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlanOptions {
    /// A revocation blocks the enrolment of IDs that no robot has.
    pub block_unknown_ids: bool,
    /// A reinstatement lifts all revocations of the selected robots, even if there are several.
    pub lift_all_revocations: bool,
}

/// The preview of a change. It fixes the robots and their versions (R5).
#[derive(Clone, Debug, Default, Serialize)]
pub struct ChangePlan {
    /// The robots that change as asked, in ID order. Empty unless `is_verified`.
    pub robots: Vec<RobotView>,
    /// The IDs that do not.
    pub not_applied: Vec<UnappliedId>,
    /// The titles above the table whose column the selector names.
    pub skipped_titles: Vec<String>,
    /// The `robots` that already have the requested zones, site or labels. Their entries are still signed.
    pub unchanged_ids: Vec<RobotId>,
    /// The IDs that select a robot with another spelling.
    pub corrected_ids: Vec<CorrectedId>,
    /// The revocations that a reinstatement lifts.
    pub revocations: Vec<RevocationSummary>,
    /// The number of further ones, which `revocations` does not describe.
    #[serde(skip)]
    pub undescribed_revocation_count: usize,
    /// The robots from which it lifts them, and which other revocations keep revoked.
    pub still_revoked: Vec<StillRevokedRobot>,
    /// Whether a quorum confirmed the IDs. Otherwise they are checked after the acknowledgement.
    pub is_verified: bool,
    /// The entries to sign. There may be none.
    #[serde(skip)]
    pub changes: Vec<RobotChange>,
    /// What the plan has seen of the audit log.
    #[serde(skip)]
    pub baseline: Baseline,
    /// The options with which the plan was made.
    #[serde(skip)]
    pub options: PlanOptions,
    /// The token against which the entries count, if they approve waiting robots.
    #[serde(skip)]
    pub join_token: Option<JoinTokenKey>,
    /// The IDs of an unverified plan that another cell has, so that this one need not.
    #[serde(skip)]
    pub other_cell_ids: BTreeSet<RobotId>,
    /// The cells that got the other IDs unverified. An ID is unknown only if none of them has it.
    #[serde(skip)]
    pub unverified_clusters: Vec<ClusterId>,
}

impl ChangePlan {
    pub(crate) fn add_unapplied_id(
        &mut self,
        robot_id: &RobotId,
        cause: UnappliedCause,
        message: String,
    ) {
        self.not_applied.push(UnappliedId {
            id: robot_id.to_string(),
            cause,
            message,
            suggestions: Vec::new(),
        });
    }
}
