//! Finds the decisions of a backup that a restored cluster lacks.
//!
//! A cluster has one log, and each decision names its cluster. So a decision is common to two logs
//! exactly if the restored one has that cluster's log up to its sequence. Nothing is merged: the two logs
//! cannot show whether a decision that adds trust is still right, and a revocation can be lifted.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::{Digest, RobotId, TrustBundle};
use qlease_registry::{
    Command, ConfigurationChange, LogEntry, OperatorLimits, RobotAction, RobotStatus,
};

use super::replay::replay_archive;
use super::{ArchiveError, PartError, PartSource, list_log_ends};
use crate::{Client, DecisionSummary, SiteDirectory, format_time};

/// The decisions of a backup after the last one that the cluster has too.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct BackupDifference {
    /// The sequence of the last common decision.
    pub common_sequence: u64,
    /// The later decisions, oldest first.
    pub decisions: Vec<DecisionSummary>,
    /// The cluster's robots from which they removed trust, except by a revocation that they also
    /// lifted. It omits retired ones.
    pub removed_robot_ids: BTreeSet<RobotId>,
    /// The other IDs from which they removed trust, unless they are another spelling of a robot's ID.
    pub unknown_robot_ids: BTreeSet<RobotId>,
    /// The cluster's operators that they removed.
    pub removed_operators: Vec<String>,
    /// The cluster's other operators whose limits they made stricter than the cluster's, by name.
    pub limited_operators: BTreeMap<String, StricterLimits>,
    /// The cluster's gateway keys that they withdrew.
    pub withdrawn_gateway_keys: Vec<Digest>,
}

/// The limits of a key that are stricter in a backup than in the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct StricterLimits {
    /// The earlier end, in RFC 3339 form.
    pub until: Option<String>,
    /// Whether `until` has passed.
    pub has_ended: bool,
    /// The lower hourly limit.
    pub robots_per_hour: Option<u32>,
    /// Whether only the backup restricts the sites that the key reads.
    pub reads_own_sites: bool,
}

impl StricterLimits {
    /// Returns `None` if no limit of `backup` is stricter than that of `current`.
    fn compare_limits(backup: &OperatorLimits, current: &OperatorLimits) -> Option<Self> {
        let now = qlease_clock::read_wall_time();
        let is_earlier = |end: &_| !current.has_ended(now) && !current.has_ended(*end);
        let is_lower = |count: &u32| current.robots_per_hour.is_none_or(|other| *count < other);
        let end = backup.end.filter(is_earlier);
        let limits = Self {
            until: end.map(format_time),
            has_ended: end.is_some_and(|end| end <= now),
            robots_per_hour: backup.robots_per_hour.filter(is_lower),
            reads_own_sites: backup.read_sites.is_some() && current.read_sites.is_none(),
        };
        (limits != Self::default()).then_some(limits)
    }
}

#[derive(Default)]
struct Removals {
    /// Whether a reinstatement undoes all of the robot's removals.
    robots: BTreeMap<RobotId, bool>,
    /// The fingerprints of the keys whose limits were changed.
    limited_keys: BTreeSet<Digest>,
}

impl Client {
    /// Verifies `parts` against `source_bundle`, and compares them with this cluster. It changes nothing.
    pub async fn compare_backup(
        &self,
        parts: &[impl PartSource],
        source_bundle: &TrustBundle,
    ) -> Result<BackupDifference, PartError> {
        let create_error = |cause: ArchiveError| PartError {
            index: parts.len().saturating_sub(1),
            cause,
        };
        let (lineage, configuration, (_, gateway_keys)) = futures::try_join!(
            self.get_lineage(),
            self.get_configuration(),
            self.get_gateway_keys()
        )
        .map_err(|error| create_error(error.into()))?;
        let ends = list_log_ends(&lineage, configuration.trust_bundle.cluster, u64::MAX);
        let (mut entries, mut removals) = (Vec::new(), Removals::default());
        let mut add_entry = |entry: &LogEntry| {
            if ends.get(&entry.signed.decision.cluster_id) < Some(&entry.record.sequence) {
                removals.add_entry(entry);
                entries.push(entry.clone());
            }
            Ok(())
        };
        let backup = replay_archive(parts, source_bundle, false, &mut add_entry)?
            .into_archive()
            .map_err(create_error)?
            .registry;
        let backup_ends = list_log_ends(
            backup.get_lineage(),
            backup.get_trust_bundle().cluster,
            backup.log_head().sequence,
        );
        let common_sequence = (backup_ends.into_iter())
            .filter_map(|(cluster_id, sequence)| Some(sequence.min(*ends.get(&cluster_id)?)))
            .max()
            .ok_or(create_error(ArchiveError::UnrelatedBackup))?;
        if common_sequence < backup.get_origin_sequence() {
            let error = ArchiveError::DifferenceWithoutLog(
                common_sequence + 1,
                backup.get_origin_sequence(),
            );
            return Err(create_error(error));
        }
        let sites = SiteDirectory::from_iter(backup.iter_sites().map(|site| site.create_summary()));
        let removed_keys = &backup.get_configuration().removed_operator_keys;
        let withdrawn_keys = backup.gateway_keys().get_withdrawn_keys();
        let records = self.read_revocable_ids(removals.robots.into_keys().collect());
        let (mut removed_robot_ids, mut unknown_robot_ids) = (BTreeSet::new(), BTreeSet::new());
        for (robot_id, record) in records.await.map_err(|error| create_error(error.into()))? {
            match (record.status, record.enrolment) {
                (RobotStatus::Retired | RobotStatus::Departed, _) => {}
                (RobotStatus::Unenrolled, _) | (_, None) => _ = unknown_robot_ids.insert(robot_id),
                _ => _ = removed_robot_ids.insert(robot_id),
            }
        }
        let limited_operators = removals.limited_keys.iter().filter_map(|key| {
            let current = configuration.operators.get(key)?;
            let limits = &backup.get_configuration().operators.get(key)?.limits;
            let limits = StricterLimits::compare_limits(limits, &current.limits)?;
            Some((current.name.clone(), limits))
        });
        Ok(BackupDifference {
            limited_operators: limited_operators.collect(),
            common_sequence,
            decisions: Vec::from_iter(entries.iter().map(|entry| sites.describe_log_entry(entry))),
            removed_robot_ids,
            unknown_robot_ids,
            removed_operators: (configuration.operators.into_iter())
                .filter(|(fingerprint, _)| removed_keys.contains(fingerprint))
                .map(|(_, operator)| operator.name)
                .collect(),
            withdrawn_gateway_keys: (gateway_keys.iter())
                .map(|record| record.key.fingerprint)
                .filter(|fingerprint| withdrawn_keys.contains(fingerprint))
                .collect(),
        })
    }
}

impl Removals {
    fn add_entry(&mut self, entry: &LogEntry) {
        if let Command::Configure {
            change: ConfigurationChange::SetOperatorLimits(key, _),
            ..
        } = &entry.signed.decision.command
        {
            self.limited_keys.insert(*key);
        }
        let changes = entry.signed.decision.command.get_robot_changes().iter();
        for (change, outcome) in changes.zip(&entry.record.outcomes) {
            let robot_id = &change.robot_id;
            match &change.action {
                _ if !outcome.is_applied() => {}
                action if action.is_revocation() => {
                    self.robots.entry(robot_id.clone()).or_insert(true);
                }
                RobotAction::Reinstate { .. } if self.robots.get(robot_id) == Some(&true) => {
                    self.robots.remove(robot_id);
                }
                action if action.can_remove_trust() => {
                    self.robots.insert(robot_id.clone(), false);
                }
                _ => {}
            }
        }
    }
}
