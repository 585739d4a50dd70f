//! Compares a change that is sent again with the decisions that were made since it was signed.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use qlease_core::{RobotId, WallTime};
use qlease_registry::{
    DecisionDigest, Outcome, Revocations, RobotAction, RobotChange, RobotRecord, RobotStatus,
    SignedDecision,
};

use crate::{Client, ClientError, UnappliedCause, UnappliedId, format_time};

/// An entry that the decision with `digest` applied at the audit log `sequence`.
pub(crate) struct AppliedEntry<'a> {
    change: &'a RobotChange,
    digest: DecisionDigest,
    sequence: u64,
}

impl<'a> AppliedEntry<'a> {
    pub(crate) fn list_from_decision(
        signed: &'a SignedDecision,
        sequence: u64,
        outcomes: &[Outcome],
    ) -> Vec<Self> {
        let digest = signed.compute_digest();
        let changes = signed.decision.command.get_robot_changes().iter();
        changes
            .zip(outcomes)
            .filter(|(_, outcome)| outcome.is_applied())
            .map(|(change, _)| Self {
                change,
                digest,
                sequence,
            })
            .collect()
    }
}

impl Client {
    /// Describes those of `entries` whose effect a later decision has reversed.
    pub(crate) async fn list_undone_entries(
        &self,
        entries: &[AppliedEntry<'_>],
    ) -> Result<Vec<UnappliedId>, ClientError> {
        // A robot's last entry sets its state; an import can enrol a robot and then revoke it.
        let entries =
            BTreeMap::from_iter(entries.iter().map(|entry| (&entry.change.robot_id, entry)));
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let robot_ids = entries.keys().copied().cloned().collect();
        let robots = self.get_robots_with_ids(robot_ids).await?;
        let robot_revocations = self.get_revocations(&robots).await?;
        let mut undone = Vec::new();
        for ((robot_id, record), revocations) in robots.iter().zip(&robot_revocations) {
            let entry = entries[robot_id];
            if is_in_force(entry, record, revocations) {
                continue;
            }
            let verb = match entry.change.action {
                RobotAction::Revoke | RobotAction::Block => "lifted",
                _ => "undone",
            };
            undone.push(UnappliedId {
                id: robot_id.to_string(),
                cause: UnappliedCause::Undone,
                message: format!(
                    "applied at log sequence {}, since {verb}; the robot is now {}",
                    entry.sequence, record.status
                ),
                suggestions: Vec::new(),
            });
        }
        Ok(undone)
    }

    /// Describes an entry that was signed after `created_at` and that one of `removals` would reverse.
    pub(super) async fn find_added_trust(
        &self,
        removals: BTreeMap<&RobotId, &RobotAction>,
        created_at: WallTime,
    ) -> Result<Option<String>, ClientError> {
        let robots = self
            .get_robots_with_ids(removals.keys().copied().cloned().collect())
            .await?;
        let cursors = robots
            .iter()
            .map(|(id, record)| (id, record.last_sequence))
            .collect();
        self.walk_histories(cursors, usize::MAX, |entry, change, _| {
            if !is_reversed_by(&change.action, removals[&change.robot_id]) {
                return ControlFlow::Continue(true);
            }
            // An older entry that adds trust names a version (R5), so all before it are older too.
            if entry.signed.decision.created_at <= created_at {
                return ControlFlow::Continue(false);
            }
            ControlFlow::Break(format!(
                "{} applied `{}` to {} at {} (log sequence {})",
                entry.get_author_name(),
                change.action.get_name(),
                change.robot_id,
                format_time(entry.signed.decision.created_at),
                entry.record.sequence
            ))
        })
        .await
    }
}

/// Returns whether `action` adds trust that `removal` takes away.
fn is_reversed_by(action: &RobotAction, removal: &RobotAction) -> bool {
    match (action, removal) {
        (RobotAction::SetLabels { .. }, _) => false,
        (RobotAction::Admit { zones: added, .. }, RobotAction::RemoveZones { zones, .. }) => {
            added.iter().any(|zone_id| zones.contains(zone_id))
        }
        _ => !action.only_removes_trust(),
    }
}

fn is_in_force(entry: &AppliedEntry<'_>, record: &RobotRecord, revocations: &Revocations) -> bool {
    let enrolment = record.enrolment.as_ref();
    let find_zones = |site_id| {
        let enrolment = enrolment.filter(|enrolment| enrolment.site_id == site_id);
        enrolment.map(|enrolment| &enrolment.zones)
    };
    let is_active = record.status == RobotStatus::Active;
    match &entry.change.action {
        RobotAction::Revoke | RobotAction::Block => {
            let mut recorded = revocations.recorded.iter();
            record.status == RobotStatus::Retired
                || revocations.has_unrecorded
                || recorded.any(|revocation| revocation.digest == entry.digest)
        }
        RobotAction::Retire => record.status == RobotStatus::Retired,
        RobotAction::RemoveZones { site_id, zones } => find_zones(*site_id)
            .is_none_or(|current| !zones.iter().any(|zone_id| current.contains(zone_id))),
        RobotAction::Reinstate { .. } => is_active || record.status == RobotStatus::Unenrolled,
        RobotAction::Enrol { .. } => is_active,
        RobotAction::Admit { site_id, zones, .. } => {
            is_active && find_zones(*site_id).is_some_and(|current| zones.is_subset(current))
        }
        RobotAction::Move { site_id, .. } => find_zones(*site_id).is_some(),
        RobotAction::RotateKey { key_hash, .. } => {
            enrolment.is_some_and(|enrolment| enrolment.key_hash == *key_hash)
        }
        RobotAction::SetLabels { labels, .. } => {
            enrolment.is_some_and(|enrolment| enrolment.labels == *labels)
        }
        _ => true,
    }
}
