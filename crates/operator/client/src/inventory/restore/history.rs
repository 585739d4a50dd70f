//! Reads from the new cluster's audit log what earlier restores applied, and what operators decided.
//!
//! A restore's decisions are recognized by their reason and request ID. Those are independent of the
//! administrator who signed them, and release 0.3 wrote the same ones.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::{Digest, RobotId, SiteId};
use qlease_registry::{
    Command, ConfigurationChange, LogEntry, Operator, RobotAction, RobotChange, Role,
};

use super::detection::{format_reason_prefix, parse_source_cluster, parse_source_position};
use super::{COMPLETION_REASON_SUFFIX, REMOVAL_REASON_MARKER, RequestId, compute_request_id};
use crate::archive::VerifiedArchive;
use crate::log::LogReader;
use crate::{Client, ClientError};

/// A summary of the new cluster's audit log. Pass one value, initially the default, to each step of
/// the restore of one archive, so that the log is read once.
#[derive(Debug, Default)]
pub struct RestoreHistory {
    read_sequence: u64,
    /// The fingerprints of the current and former administrators.
    administrator_keys: BTreeSet<Digest>,
    has_restore: bool,
    /// The IDs of the clusters whose backups were restored, except the archive's cluster and those
    /// that had no conflict with it when its restore started.
    source_cluster_ids: BTreeSet<String>,
    /// The last log sequence of the longest backup whose restore has started.
    pub(super) started_sequence: u64,
    /// That of the longest backup whose removals are all restored or skipped. A restore's enrolment implies that.
    pub(super) restored_sequence: u64,
    /// The equivalent of `restored_sequence` for each restored cluster, by its ID.
    source_sequences: BTreeMap<String, u64>,
    pub(super) robots: BTreeMap<RobotId, RobotHistory>,
    /// The keys that no robot can be given.
    pub(super) used_robot_keys: BTreeSet<Digest>,
    /// The sites that an operator has retired, or whose settings or set of robots one has changed after
    /// a restore.
    pub(super) operator_site_ids: BTreeSet<SiteId>,
}

/// The changes of one robot ID in the new cluster.
#[derive(Debug, Default)]
pub(super) struct RobotHistory {
    pub(super) is_changed_by_operator: bool,
    /// Whether a restore changed the ID, and no operator has reinstated or released it since.
    pub(super) is_unreviewed: bool,
    /// The restored log sequence at the ID's last reinstatement or release.
    pub(super) reviewed_sequence: u64,
    /// The length of `block_request_ids` at that time.
    pub(super) reviewed_block_count: usize,
    /// Whether a restore from any cluster made the ID's last enrolment.
    pub(super) has_restored_enrolment: bool,
    pub(super) is_released: bool,
    /// The restored log sequence at the ID's first retirement or release. A restore can have skipped
    /// the removals after it.
    pub(super) unskipped_sequence_max: Option<u64>,
    site_id: Option<SiteId>,
    /// The ID's keys since its last release.
    pub(super) key_hashes: Vec<Digest>,
    /// The request IDs of the decisions that blocked the ID, which include each restored removal.
    pub(super) block_request_ids: Vec<RequestId>,
    /// The last log sequence of the longest backup whose restore has enrolled or revoked the robot.
    pub(super) restored_sequence: u64,
}

impl Client {
    /// Adds the log entries that `history` lacks.
    pub(super) async fn update_restore_history(
        &self,
        archive: &VerifiedArchive,
        history: &mut RestoreHistory,
    ) -> Result<(), ClientError> {
        if history.administrator_keys.is_empty() {
            for operator in &self.get_genesis().await?.operators {
                history.add_operator(operator);
            }
        }
        let (head, reason_prefix) = (self.get_log_head().await?, format_reason_prefix(archive));
        let mut log = LogReader::new(self, history.read_sequence + 1, head.sequence);
        while let Some(entries) = log.read_page().await? {
            for entry in &entries {
                history.add_entry(entry, archive, &reason_prefix);
            }
        }
        Ok(())
    }
}

impl RestoreHistory {
    /// Finds a restored cluster that can be a successor of the one that wrote `archive`. A restore copies
    /// no release or reinstatement, so `archive` could undo those of that cluster.
    pub(super) fn find_conflicting_source(&self, archive: &VerifiedArchive) -> Option<&String> {
        let predecessor_ids = &archive.removals.source_cluster_ids;
        let cluster_id =
            (self.source_cluster_ids.iter()).find(|id| !predecessor_ids.contains(*id))?;
        let backup = &archive.registry;
        let has_common_robot = !self
            .used_robot_keys
            .is_disjoint(&backup.list_retired_robot_keys())
            || backup.iter_robots().any(|(robot_id, record)| {
                self.robots.contains_key(robot_id)
                    || (record.enrolment.as_ref())
                        .is_some_and(|enrolment| self.used_robot_keys.contains(&enrolment.key_hash))
            });
        has_common_robot.then_some(cluster_id)
    }

    /// Returns whether this cluster has restored each backup that the cluster of `archive` restored,
    /// or a longer one.
    pub(super) fn includes_sources_of(&self, archive: &VerifiedArchive) -> bool {
        (archive.removals.source_sequences.iter())
            .all(|(cluster_id, sequence)| self.source_sequences.get(cluster_id) >= Some(sequence))
    }

    fn add_operator(&mut self, operator: &Operator) {
        if operator.role == Role::Administrator {
            self.administrator_keys
                .insert(operator.public_key.compute_fingerprint());
        }
    }

    fn add_entry(&mut self, entry: &LogEntry, archive: &VerifiedArchive, reason_prefix: &str) {
        self.read_sequence = entry.record.sequence;
        let (decision, outcomes) = (&entry.signed.decision, &entry.record.outcomes);
        if !outcomes.iter().any(|outcome| outcome.is_applied()) {
            return;
        }
        // Another role must not be able to suppress a removal by imitating a restore.
        let is_by_administrator = self.administrator_keys.contains(&decision.author);
        let backup_sequence: u64 = (decision.reason.strip_prefix(reason_prefix))
            .filter(|_| is_by_administrator)
            .and_then(|text| text.split(' ').next()?.parse().ok())
            .unwrap_or(0);
        let is_restore = backup_sequence > 0
            || is_by_administrator && decision.reason.contains(REMOVAL_REASON_MARKER);
        self.has_restore |= is_restore;
        self.started_sequence = self.started_sequence.max(backup_sequence);
        let is_removal_of_archive = || {
            let first_change = decision.command.get_robot_changes().first();
            first_change.is_some_and(|change| {
                (archive.removals.get_removals(&change.robot_id).iter())
                    .any(|removal| compute_request_id(removal) == decision.request_id)
            })
        };
        // The robots that a restore of `archive` adds are not shared with an earlier source.
        if is_restore
            && !self.source_cluster_ids.is_empty()
            && (backup_sequence > 0 || is_removal_of_archive())
            && self.find_conflicting_source(archive).is_none()
        {
            self.source_cluster_ids.clear();
        }
        if is_by_administrator && backup_sequence == 0 {
            self.source_cluster_ids
                .extend(parse_source_cluster(&decision.reason));
        }
        if decision.reason.ends_with(COMPLETION_REASON_SUFFIX) {
            self.restored_sequence = self.restored_sequence.max(backup_sequence);
        }
        let source = parse_source_position(&decision.reason).filter(|_| is_by_administrator);
        if let Some((cluster_id, sequence)) = &source
            && (decision.reason.ends_with(COMPLETION_REASON_SUFFIX)
                || (decision.command.get_robot_changes().iter()).any(is_enrolment))
        {
            let known = self.source_sequences.entry(cluster_id.clone()).or_default();
            *known = (*known).max(*sequence);
        }
        self.add_command(&decision.command, is_restore);
        let changes = decision.command.get_robot_changes().iter().zip(outcomes);
        for (change, _) in changes.filter(|(_, outcome)| outcome.is_applied()) {
            let robot = self.robots.entry(change.robot_id.clone()).or_default();
            robot.is_changed_by_operator |= !is_restore;
            robot.restored_sequence = robot.restored_sequence.max(backup_sequence);
            robot.is_unreviewed |= is_restore;
            if let RobotAction::Reinstate { .. } | RobotAction::Release { .. } = change.action {
                robot.is_unreviewed = false;
                robot.reviewed_sequence = self.restored_sequence.max(robot.restored_sequence);
                robot.reviewed_block_count = robot.block_request_ids.len();
            }
            if is_enrolment(change) {
                robot.has_restored_enrolment = source.is_some();
            }
            if let RobotAction::Retire
            | RobotAction::RetireInactive { .. }
            | RobotAction::Release { .. } = change.action
            {
                let sequence = self.restored_sequence.max(backup_sequence);
                robot.unskipped_sequence_max.get_or_insert(sequence);
            }
            let site_id = match change.action {
                RobotAction::Enrol { site_id, .. }
                | RobotAction::EnrolRevoked { site_id, .. }
                | RobotAction::Move { site_id, .. } => Some(site_id),
                RobotAction::Retire | RobotAction::RetireInactive { .. } => None,
                _ => robot.site_id,
            };
            if !is_restore && self.has_restore && site_id != robot.site_id {
                self.operator_site_ids
                    .extend(site_id.into_iter().chain(robot.site_id));
            }
            robot.site_id = site_id;
            match change.action {
                RobotAction::Enrol { key_hash, .. }
                | RobotAction::EnrolRevoked { key_hash, .. }
                | RobotAction::RotateKey { key_hash, .. } => {
                    robot.key_hashes.reserve_exact(1);
                    robot.key_hashes.push(key_hash);
                    self.used_robot_keys.insert(key_hash);
                    if !matches!(change.action, RobotAction::RotateKey { .. }) {
                        self.restored_sequence = self.restored_sequence.max(backup_sequence);
                    }
                }
                RobotAction::Release { .. } => {
                    robot.is_released = true;
                    robot.key_hashes.clear();
                }
                RobotAction::Block if is_by_administrator => {
                    robot.block_request_ids.push(decision.request_id);
                }
                _ => {}
            }
        }
    }

    fn add_command(&mut self, command: &Command, is_restore: bool) {
        let site_id = match command {
            Command::Configure {
                change: ConfigurationChange::AddOperator(operator),
                ..
            } => return self.add_operator(operator),
            Command::RetireRobotKeys(key_hashes) => return self.used_robot_keys.extend(key_hashes),
            Command::CreateSite(definition) => SiteId::from_name(&definition.name),
            Command::CreateJoinToken(token) => token.site_id,
            Command::RetireSite(site_id)
            | Command::AddZones { site_id, .. }
            | Command::SetGateways { site_id, .. }
            | Command::ReplaceGateways { site_id, .. } => *site_id,
            _ => return,
        };
        // Before the first restore, a deployment creates the sites of a file that can be outdated.
        if !is_restore && (self.has_restore || matches!(command, Command::RetireSite(_))) {
            self.operator_site_ids.insert(site_id);
        }
    }
}

fn is_enrolment(change: &RobotChange) -> bool {
    matches!(
        change.action,
        RobotAction::Enrol { .. } | RobotAction::EnrolRevoked { .. }
    )
}
