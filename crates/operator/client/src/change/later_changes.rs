//! Compares a change that is sent again with the decisions that were made since it was signed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use qlease_core::{RobotId, WallTime};
use qlease_registry::{
    DecisionDigest, LogEntry, Outcome, Revocations, RobotAction, RobotChange, RobotRecord,
    RobotStatus, SignedDecision,
};
use serde::{Deserialize, Serialize};

use crate::pending::LogPosition;
use crate::{Client, ClientError, RobotView, UnappliedCause, UnappliedId, format_time};

/// How long before a revocation a reinstatement can be signed and still count as concurrent with it,
/// if no version tells their order. It covers a submission and the error of an operator's clock.
const UNKNOWN_ORDER_DURATION: Duration = Duration::from_secs(300);

/// How long an observed log sequence counts as the client's position in the log, by its own clock.
/// An older one would hold a revocation back for entries that long precede its signature.
const POSITION_AGE_MAX: Duration = Duration::from_secs(300);

/// The most entries of one robot, signed before a removal, that are searched for one that it reversed.
/// Each can be a change of the whole fleet, and further saved removals wait for the search.
const EARLIER_ENTRY_COUNT_MAX: usize = 3;

/// The fewest changes with which a decision's removal counts towards [`EARLIER_ENTRY_COUNT_MAX`].
const BULK_CHANGE_COUNT_MIN: usize = 100;

/// The part of the log that certainly precedes the signature of a change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Baseline {
    /// The robots' versions in the preview. A preview without a quorum has none.
    versions: BTreeMap<RobotId, u64>,
    /// The highest audit log sequence that the operator's client had seen.
    known_sequence: u64,
    /// Whether `known_sequence` was observed within [`POSITION_AGE_MAX`] before the signature.
    #[serde(default)]
    is_sequence_recent: bool,
}

/// An entry that the decision with `digest` applied at the audit log `sequence`.
pub(crate) struct AppliedEntry<'a> {
    change: &'a RobotChange,
    digest: DecisionDigest,
    sequence: u64,
    /// The robot's version after the entry.
    version: u64,
    /// The audit log sequence of the robot's previous entry.
    previous_sequence: u64,
}

impl Baseline {
    pub(super) fn from_robots(robots: Vec<RobotView>) -> Self {
        Self {
            versions: robots
                .into_iter()
                .map(|robot| (robot.id, robot.version))
                .collect(),
            ..Self::default()
        }
    }

    /// Records the `position` that the client knew when it signed the change at `created_at`.
    pub(super) fn set_position(&mut self, position: LogPosition, created_at: WallTime) {
        self.known_sequence = position.sequence;
        self.is_sequence_recent = created_at <= position.observed_at + POSITION_AGE_MAX;
    }

    /// Returns whether the baseline includes the entry at `sequence` that gave `robot_id` its `version`.
    fn includes_entry(&self, robot_id: &RobotId, version: u64, sequence: u64) -> bool {
        match self.versions.get(robot_id) {
            Some(&previewed) => version <= previewed,
            None => sequence <= self.known_sequence,
        }
    }

    /// Returns whether `version` directly follows the one that the preview showed for `robot_id`.
    pub(super) fn is_next_version(&self, robot_id: &RobotId, version: u64) -> bool {
        self.versions
            .get(robot_id)
            .is_some_and(|previewed| previewed + 1 == version)
    }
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

    pub(super) fn get_robot_id(&self) -> &RobotId {
        &self.change.robot_id
    }

    /// Returns whether this zone removal followed an unseen entry. After a move it removes nothing.
    pub(super) fn may_have_missed_site(&self, baseline: &Baseline) -> bool {
        matches!(self.change.action, RobotAction::RemoveZones { .. })
            && !baseline.is_next_version(&self.change.robot_id, self.version)
    }

    /// Returns the sequence, if a later removal would ask about this entry unless its baseline has it.
    pub(super) fn get_baseline_sequence(&self) -> Option<u64> {
        (is_reversed_by(&self.change.action, &RobotAction::Revoke) && self.version > 1)
            .then_some(self.sequence)
    }
}

impl Client {
    /// Describes those of `entries` whose effect another decision has reversed.
    pub(crate) async fn list_undone_entries(
        &self,
        entries: &[AppliedEntry<'_>],
    ) -> Result<Vec<UnappliedId>, ClientError> {
        let mut undone = self.list_missed_zone_removals(entries).await?;
        // A robot's last entry sets its state; an import can enrol a robot and then revoke it.
        let entries =
            BTreeMap::from_iter(entries.iter().map(|entry| (&entry.change.robot_id, entry)));
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let robot_ids = entries.keys().copied().cloned().collect();
        let robots = self.get_robots_with_ids(robot_ids).await?;
        let robot_revocations = self.get_revocations(&robots).await?;
        let lifted_ids = self
            .find_lifted_ids(&entries, &robots, &robot_revocations)
            .await?;
        for ((robot_id, record), revocations) in robots.iter().zip(&robot_revocations) {
            let entry = entries[robot_id];
            if is_in_force(entry, record, revocations) && !lifted_ids.contains(robot_id) {
                continue;
            }
            let verb = match entry.change.action {
                RobotAction::Revoke | RobotAction::Block => "lifted",
                _ => "undone",
            };
            let message = format!(
                "applied at log sequence {}, since {verb}; the robot is now {}",
                entry.sequence, record.status
            );
            undone.push(create_undone_id(robot_id, message));
        }
        Ok(undone)
    }

    /// Finds in the log which of the revocations in `entries` that may be unrecorded were lifted.
    async fn find_lifted_ids(
        &self,
        entries: &BTreeMap<&RobotId, &AppliedEntry<'_>>,
        robots: &[(RobotId, RobotRecord)],
        robot_revocations: &[Revocations],
    ) -> Result<BTreeSet<RobotId>, ClientError> {
        let cursors = (robots.iter().zip(robot_revocations))
            .filter(|((robot_id, record), revocations)| {
                let entry = entries[robot_id];
                matches!(
                    entry.change.action,
                    RobotAction::Revoke | RobotAction::Block
                ) && record.last_sequence > entry.sequence
                    && revocations.has_unrecorded
                    && !is_recorded(entry, revocations)
            })
            .map(|((robot_id, record), _)| (robot_id, record.last_sequence))
            .collect();
        let mut lifted_ids = BTreeSet::new();
        self.walk_histories::<()>(cursors, usize::MAX, |later, change, _| {
            let entry = entries[&change.robot_id];
            let is_later = later.record.sequence > entry.sequence;
            let is_lift = match change.action {
                RobotAction::Reinstate { .. } | RobotAction::Release { .. } => true,
                RobotAction::LiftRevocation { digest, .. } => digest == entry.digest,
                _ => false,
            };
            lifted_ids.extend((is_later && is_lift).then(|| change.robot_id.clone()));
            ControlFlow::Continue(is_later && !is_lift)
        })
        .await?;
        Ok(lifted_ids)
    }

    /// Describes the zone removals among `entries` that were applied while their robot was in another
    /// site, if it now has a zone of a removed name there.
    pub(super) async fn list_missed_zone_removals(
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
        let robots = self
            .get_robots_with_ids(removals.keys().copied().cloned().collect())
            .await?;
        let cursors = robots
            .iter()
            .filter(|(robot_id, record)| {
                record
                    .get_site_id()
                    .is_some_and(|site_id| site_id != removals[robot_id].1)
            })
            .map(|(robot_id, record)| (robot_id, record.last_sequence))
            .collect();
        let mut moved_ids = BTreeSet::new();
        self.walk_histories::<()>(cursors, usize::MAX, |entry, change, _| {
            let (sequence, removal_site_id, _) = removals[&change.robot_id];
            match change.action {
                RobotAction::Move { site_id, .. }
                | RobotAction::Enrol { site_id, .. }
                | RobotAction::EnrolRevoked { site_id, .. }
                    if entry.record.sequence < sequence =>
                {
                    moved_ids.extend((site_id != removal_site_id).then(|| change.robot_id.clone()));
                    ControlFlow::Continue(false)
                }
                _ => ControlFlow::Continue(true),
            }
        })
        .await?;
        let moved_robots = Vec::from_iter(
            (robots
                .iter()
                .filter(|(robot_id, _)| moved_ids.contains(robot_id)))
            .filter_map(|(robot_id, record)| Some((robot_id, record.enrolment.as_ref()?))),
        );
        if moved_robots.is_empty() {
            return Ok(Vec::new());
        }
        let sites = self.get_site_directory().await?;
        let mut missed = Vec::new();
        for (robot_id, enrolment) in moved_robots {
            let (sequence, site_id, zones) = removals[robot_id];
            let granted_names = sites.get_zone_names(Some(enrolment.site_id), &enrolment.zones);
            let mut names = sites.get_zone_names(Some(site_id), zones);
            names.retain(|name| granted_names.contains(name));
            if !names.is_empty() {
                let message = format!(
                    "applied to site {} at log sequence {sequence}, but the robot had been moved and is admitted to {} in site {}",
                    sites.get_site_name(site_id),
                    names.join(", "),
                    sites.get_site_name(enrolment.site_id)
                );
                missed.push(create_undone_id(robot_id, message));
            }
        }
        Ok(missed)
    }

    /// Describes an entry that `removals` would reverse and that needs the operator's confirmation.
    ///
    /// An entry blocks if it follows a previewed version or a recent log position, whatever its
    /// author's clock says. Otherwise its order is unknown. It then blocks a retirement, and another
    /// removal only if it was signed after `created_at`, or if each of `removals` repeats a revocation
    /// of this key that was being lifted.
    pub(super) async fn find_added_trust(
        &self,
        removals: BTreeMap<&RobotId, &RobotAction>,
        created_at: WallTime,
        baseline: &Baseline,
    ) -> Result<Option<String>, ClientError> {
        let robots = self
            .get_robots_with_ids(removals.keys().copied().cloned().collect())
            .await?;
        let cursors = robots
            .iter()
            .filter(|(id, record)| {
                !baseline.includes_entry(id, record.version, record.last_sequence)
            })
            .map(|(id, record)| (id, record.last_sequence))
            .collect();
        let author = self.compute_key_fingerprint();
        // The reinstatements whose previous entry is still to be read, and those that count.
        let (mut candidates, mut reinstatements) = (BTreeMap::new(), BTreeMap::new());
        let later_entry = self.walk_histories(cursors, usize::MAX, |entry, change, is_first| {
            let (robot_id, decision) = (&change.robot_id, &entry.signed.decision);
            if let Some((robot_id, description)) = candidates.remove_entry(robot_id) {
                if change.action == RobotAction::Revoke && decision.author == author {
                    reinstatements.insert(robot_id, description);
                }
                return ControlFlow::Continue(false);
            }
            let Some(expected_version) = change.action.get_expected_version() else {
                return ControlFlow::Continue(true);
            };
            let previewed_version = baseline.versions.get(robot_id);
            // The entry names a version (R5), so if it is older, all before it are older too.
            let is_older =
                baseline.includes_entry(robot_id, expected_version + 1, entry.record.sequence);
            // An import can add trust and then remove it in one change.
            if is_older || decision.author == author && decision.created_at == created_at {
                return ControlFlow::Continue(false);
            }
            let removal = removals[robot_id];
            let ignores_clocks = previewed_version.is_some()
                || baseline.is_sequence_recent
                || *removal == RobotAction::Retire;
            let is_concurrent = decision.created_at + UNKNOWN_ORDER_DURATION > created_at;
            if !is_reversed_by(&change.action, removal) {
                return ControlFlow::Continue(ignores_clocks || is_concurrent);
            }
            let description = describe_entry(entry, change);
            if previewed_version.is_some() || decision.created_at > created_at {
                return ControlFlow::Break(format!("since then {description}"));
            }
            // The operator named the ID, so the removal is meant for its first enrolment.
            if is_first {
                return ControlFlow::Continue(false);
            }
            if ignores_clocks {
                return ControlFlow::Break(format!("possibly after that {description}"));
            }
            let is_candidate = is_concurrent
                && matches!(change.action, RobotAction::Reinstate { .. })
                && *removal == RobotAction::Revoke;
            if is_candidate {
                candidates.insert(robot_id.clone(), description);
            }
            ControlFlow::Continue(is_candidate)
        });
        let later_entry = later_entry.await?;
        let is_repetition = reinstatements.len() == removals.len();
        Ok(later_entry.or_else(|| {
            let (_, description) = reinstatements.pop_first().filter(|_| is_repetition)?;
            Some(format!("possibly after that {description}"))
        }))
    }

    /// Describes, for each applied removal in `entries`, the last entry that it reversed, unless
    /// `baseline` includes that entry or it is the robot's first.
    ///
    /// A removal names no version (R5), so an entry can commit between [`Self::find_added_trust`] and
    /// the removal. The history before an applied entry is final, and reading it delays no removal.
    pub(super) async fn list_reversed_entries(
        &self,
        entries: &[AppliedEntry<'_>],
        created_at: WallTime,
        baseline: &Baseline,
    ) -> Result<Vec<String>, ClientError> {
        let removals: BTreeMap<_, _> = (entries.iter())
            .filter(|entry| entry.change.action.only_removes_trust())
            .map(|entry| (&entry.change.robot_id, entry))
            .collect();
        let cursors = (removals.iter())
            // Version 1 is the first entry, whose decision can be a whole import.
            .filter(|(robot_id, removal)| {
                removal.version > 2
                    && !baseline.includes_entry(
                        robot_id,
                        removal.version - 1,
                        removal.previous_sequence,
                    )
            })
            .map(|(&robot_id, removal)| (robot_id, removal.previous_sequence))
            .collect();
        let author = self.compute_key_fingerprint();
        let (mut descriptions, mut read_counts) = (Vec::new(), BTreeMap::new());

        self.walk_histories::<()>(cursors, usize::MAX, |entry, change, is_first| {
            let (robot_id, decision) = (&change.robot_id, &entry.signed.decision);
            let expected_version = change.action.get_expected_version();
            let is_same_change = decision.author == author && decision.created_at == created_at;
            let is_bulk = decision.command.get_robot_changes().len() >= BULK_CHANGE_COUNT_MIN;
            if expected_version.is_none() && (is_same_change || !is_bulk) {
                return ControlFlow::Continue(true);
            }
            if is_first
                || expected_version.is_some_and(|version| {
                    baseline.includes_entry(robot_id, version + 1, entry.record.sequence)
                })
                || is_same_change
            {
                return ControlFlow::Continue(false);
            }
            let is_reversed = is_reversed_by(&change.action, &removals[robot_id].change.action);
            descriptions.extend(is_reversed.then(|| describe_entry(entry, change)));
            let needs_older_entry =
                !is_reversed && expected_version.is_none_or(|version| version > 1);
            let read_count = read_counts.entry(robot_id.clone()).or_insert(0);
            *read_count += usize::from(decision.created_at <= created_at);
            if needs_older_entry && *read_count == EARLIER_ENTRY_COUNT_MAX {
                descriptions.push(format!(
                    "possibly one of {robot_id} before log sequence {}, which was not read",
                    entry.record.sequence
                ));
                return ControlFlow::Continue(false);
            }
            ControlFlow::Continue(needs_older_entry)
        })
        .await?;
        Ok(descriptions)
    }
}

fn describe_entry(entry: &LogEntry, change: &RobotChange) -> String {
    format!(
        "{} applied `{}` to {} (signed at {}, log sequence {})",
        entry.get_author_name(),
        change.action.get_name(),
        change.robot_id,
        format_time(entry.signed.decision.created_at),
        entry.record.sequence
    )
}

fn create_undone_id(robot_id: &RobotId, message: String) -> UnappliedId {
    UnappliedId {
        id: robot_id.to_string(),
        cause: UnappliedCause::Undone,
        message,
        suggestions: Vec::new(),
    }
}

fn is_recorded(entry: &AppliedEntry<'_>, revocations: &Revocations) -> bool {
    let mut recorded = revocations.recorded.iter();
    recorded.any(|revocation| revocation.digest == entry.digest)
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
            record.status == RobotStatus::Retired
                || revocations.has_unrecorded
                || is_recorded(entry, revocations)
        }
        RobotAction::Retire | RobotAction::RetireInactive { .. } => {
            record.status == RobotStatus::Retired
        }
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
