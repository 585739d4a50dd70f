//! Checks applied entries against the present state, so that no report says what the state contradicts.

use std::collections::BTreeMap;

use qlease_core::RobotId;
use qlease_registry::{
    DecisionDigest, Outcome, RobotAction, RobotChange, RobotDetails, RobotStatus, SignedDecision,
};

use crate::robot_details::DetailScope;
use crate::{Baseline, Client, ClientError, UnappliedCause, UnappliedId};

/// An entry that the decision with `digest` applied at the audit log `sequence`.
pub(crate) struct AppliedEntry<'a> {
    pub(crate) change: &'a RobotChange,
    digest: DecisionDigest,
    pub(crate) sequence: u64,
    /// The robot's version after the entry.
    version: u64,
    /// The audit log sequence of the robot's previous entry.
    previous_sequence: u64,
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
            .filter_map(|(change, outcome)| match *outcome {
                Outcome::Applied {
                    version,
                    previous_sequence,
                    ..
                } => Some(Self {
                    change,
                    digest,
                    sequence,
                    version,
                    previous_sequence,
                }),
                Outcome::Rejected(_) => None,
            })
            .collect()
    }

    /// Returns whether the plan saw the robot as this entry found it.
    pub(crate) fn follows_baseline(&self, baseline: &Baseline) -> bool {
        baseline.includes_change(
            &self.change.robot_id,
            self.version - 1,
            self.previous_sequence,
        )
    }
}

impl Client {
    /// Describes those of `entries` that another decision has reversed, or that missed their robot.
    pub(crate) async fn list_undone_entries(
        &self,
        entries: &[AppliedEntry<'_>],
    ) -> Result<Vec<UnappliedId>, ClientError> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let mut undone = self.list_missed_zone_removals(entries).await?;
        // A robot's last entry sets its state; an import can enrol a robot and then revoke it.
        let entries =
            BTreeMap::from_iter(entries.iter().map(|entry| (&entry.change.robot_id, entry)));
        let robot_ids = entries.keys().copied().cloned().collect();
        let mut robots = self.read_stored_details(robot_ids).await?;
        robots.retain(|(robot_id, details)| !is_in_force(entries[robot_id], details));
        self.add_omitted_changes(&mut robots, DetailScope::Revocations)
            .await?;
        for (robot_id, details) in robots {
            let entry = entries[&robot_id];
            if is_in_force(entry, &details) {
                continue;
            }
            let verb = match entry.change.action {
                _ if details.record.status.is_of_transfer()
                    || details.record.status == RobotStatus::Unreadable =>
                {
                    "moved"
                }
                RobotAction::Revoke | RobotAction::Block => "lifted",
                _ => "undone",
            };
            let message = format!(
                "applied at log sequence {}, since {verb}; the robot is now {}",
                entry.sequence, details.record.status
            );
            undone.push(create_undone_id(&robot_id, message));
        }
        Ok(undone)
    }

    /// Describes the zone removals among `entries` that were applied after their robot had left the
    /// site, if it now has a zone of a removed name in another.
    pub(crate) async fn list_missed_zone_removals(
        &self,
        entries: &[AppliedEntry<'_>],
    ) -> Result<Vec<UnappliedId>, ClientError> {
        let removals =
            BTreeMap::from_iter(
                entries
                    .iter()
                    .filter_map(|entry| match &entry.change.action {
                        RobotAction::RemoveZones { site_id, zones } => {
                            Some((&entry.change.robot_id, (entry.sequence, *site_id, zones)))
                        }
                        _ => None,
                    }),
            );
        if removals.is_empty() {
            return Ok(Vec::new());
        }
        let mut robots = self
            .read_stored_details(removals.keys().copied().cloned().collect())
            .await?;
        robots.retain(|(robot_id, details)| {
            details
                .record
                .get_site_id()
                .is_some_and(|site_id| site_id != removals[robot_id].1)
        });
        if robots.is_empty() {
            return Ok(Vec::new());
        }
        self.add_omitted_changes(&mut robots, DetailScope::Sites)
            .await?;
        let sites = self.get_site_directory().await?;
        let describe_miss = |(robot_id, details): &(RobotId, RobotDetails)| {
            let (sequence, site_id, zones) = removals[robot_id];
            let enrolment = details.record.enrolment.as_ref()?;
            let granted_names = sites.get_zone_names(Some(enrolment.site_id), &enrolment.zones);
            let mut names = sites.get_zone_names(Some(site_id), zones);
            names.retain(|name| granted_names.contains(name));
            let mut former_sites = details.facts.former_sites.iter();
            let has_left_later =
                former_sites.any(|site| site.site_id == site_id && site.sequence > sequence);
            let message = format!(
                "applied to site {} at log sequence {sequence}, but the robot had been moved and is admitted to {} in site {}",
                sites.get_site_name(site_id),
                names.join(", "),
                sites.get_site_name(enrolment.site_id)
            );
            (!has_left_later && !names.is_empty()).then(|| create_undone_id(robot_id, message))
        };
        Ok(robots.iter().filter_map(describe_miss).collect())
    }
}

fn create_undone_id(robot_id: &RobotId, message: String) -> UnappliedId {
    UnappliedId {
        id: robot_id.to_string(),
        cause: UnappliedCause::Undone,
        message,
        suggestions: Vec::new(),
    }
}

fn is_in_force(entry: &AppliedEntry<'_>, details: &RobotDetails) -> bool {
    let (record, revocations) = (&details.record, &details.revocations.recorded);
    let enrolment = record.enrolment.as_ref();
    let find_zones = |site_id| {
        let enrolment = enrolment.filter(|enrolment| enrolment.site_id == site_id);
        enrolment.map(|enrolment| &enrolment.zones)
    };
    let is_active = record.status == RobotStatus::Active;
    match &entry.change.action {
        action if action.is_revocation() => {
            record.status == RobotStatus::Retired
                || revocations
                    .iter()
                    .any(|revocation| revocation.digest == entry.digest)
        }
        RobotAction::Retire | RobotAction::RetireInactive { .. } => {
            record.status == RobotStatus::Retired
        }
        RobotAction::RemoveZones { site_id, zones } => find_zones(*site_id)
            .is_none_or(|current| !zones.iter().any(|zone_id| current.contains(zone_id))),
        RobotAction::Reinstate { .. } => is_active || record.status == RobotStatus::Unenrolled,
        RobotAction::Enrol { .. } => is_active,
        RobotAction::Admit {
            site_id, admission, ..
        } => {
            is_active
                && enrolment.is_some_and(|enrolment| {
                    enrolment.site_id == *site_id && enrolment.has_admission(admission)
                })
        }
        RobotAction::SetAdmission {
            site_id, admission, ..
        } => enrolment.is_some_and(|enrolment| {
            enrolment.site_id == *site_id && enrolment.terms == admission.terms
        }),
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
