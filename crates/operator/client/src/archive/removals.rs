//! Follows an audit log to find the decisions behind each removal of trust that is in force.
//!
//! The registry holds no reasons, and at most eight revocations of a robot. The log has them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qlease_core::{Digest, RobotId, SiteId, WallTime, ZoneId, ZoneSet};
use qlease_registry::{
    Command, ConfigurationChange, DecisionDigest, Genesis, Labels, LogEntry, RobotAction,
};

use crate::inventory::{parse_source_cluster, parse_source_position};

/// A decision that revoked, blocked or retired robots.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Removal {
    /// The audit log sequence.
    pub sequence: u64,
    /// Whether it retired the robots. A decision that does both gives two values.
    pub is_retirement: bool,
    /// The decision's digest.
    pub digest: DecisionDigest,
    /// The decision's request ID.
    pub request_id: [u8; 16],
    /// The author's clock reading.
    pub created_at: WallTime,
    /// The author's name.
    pub author: String,
    /// The author's reason.
    pub reason: String,
}

/// The last key, site and labels of a robot. The registry drops them at its retirement.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(
    missing_docs,
    reason = "the undocumented fields are those of `Enrolment`"
)]
pub struct LastEnrolment {
    pub key_hash: Digest,
    pub site_id: SiteId,
    pub labels: Labels,
    pub zones: ZoneSet,
    /// The keys that rotations have replaced since the enrolment.
    pub replaced_key_hashes: Vec<Digest>,
    /// The log sequence of the last move out of each site.
    pub site_removal_sequences: BTreeMap<SiteId, u64>,
    /// The log sequence of the last removal or move out of each zone.
    pub zone_removal_sequences: BTreeMap<(SiteId, ZoneId), u64>,
    /// The log sequence of the ID's last retirement that a release has followed, or 0.
    pub released_retirement_sequence: u64,
    /// Whether a restore made the enrolment.
    pub is_restored: bool,
}

impl LastEnrolment {
    fn remove_zones(&mut self, zone_ids: impl Iterator<Item = ZoneId>, sequence: u64) {
        for zone_id in zone_ids {
            self.zones.remove(zone_id);
            self.zone_removal_sequences
                .insert((self.site_id, zone_id), sequence);
        }
    }
}

/// The removals that are in force after the entries added so far.
#[derive(Clone, Debug)]
pub struct RemovalHistory {
    robots: BTreeMap<RobotId, Vec<Arc<Removal>>>,
    enrolments: BTreeMap<RobotId, LastEnrolment>,
    /// The fingerprints of the current identity keys, by replica ID.
    replica_keys: Vec<Digest>,
    replaced_replica_keys: BTreeSet<Digest>,
    /// The IDs of the clusters whose backups the log restores.
    pub(crate) source_cluster_ids: BTreeSet<String>,
    /// The last log sequence of the longest backup that the log restores directly, by cluster ID.
    pub(crate) source_sequences: BTreeMap<String, u64>,
}

impl RemovalHistory {
    /// Starts at `genesis`.
    pub fn new(genesis: &Genesis) -> Self {
        let replicas = genesis.trust_bundle.replicas.iter();
        Self {
            robots: BTreeMap::new(),
            enrolments: BTreeMap::new(),
            replica_keys: replicas
                .map(|keys| keys.identity_key.compute_fingerprint())
                .collect(),
            replaced_replica_keys: BTreeSet::new(),
            source_cluster_ids: BTreeSet::new(),
            source_sequences: BTreeMap::new(),
        }
    }

    /// Adds the next verified entry of the log.
    pub fn add_entry(&mut self, entry: &LogEntry) {
        let (command, outcomes) = (&entry.signed.decision.command, &entry.record.outcomes);
        if let Command::Configure {
            change: ConfigurationChange::ReplaceReplica { replica_id, keys },
            ..
        } = command
            && outcomes.iter().all(|outcome| outcome.is_applied())
            && let Some(current) = self.replica_keys.get_mut(usize::from(replica_id.0))
        {
            self.replaced_replica_keys.insert(*current);
            *current = keys.identity_key.compute_fingerprint();
        }
        self.source_cluster_ids
            .extend(parse_source_cluster(&entry.signed.decision.reason));
        let source = parse_source_position(&entry.signed.decision.reason);
        let is_restore = source.is_some();
        if let Some((cluster_id, sequence)) = source {
            let known = self.source_sequences.entry(cluster_id).or_default();
            *known = (*known).max(sequence);
        }
        let [revocation, retirement] = [false, true].map(|is_retirement| {
            Arc::new(Removal {
                sequence: entry.record.sequence,
                is_retirement,
                digest: entry.record.digest,
                request_id: entry.signed.decision.request_id,

                created_at: entry.signed.decision.created_at,
                author: entry.get_author_name().into(),
                reason: entry.signed.decision.reason.clone(),
            })
        });
        let changes = command.get_robot_changes().iter().zip(outcomes);
        for (change, _) in changes.filter(|(_, outcome)| outcome.is_applied()) {
            self.update_enrolment(
                &change.robot_id,
                &change.action,
                entry.record.sequence,
                is_restore,
            );
            let mut removals = self.robots.remove(&change.robot_id).unwrap_or_default();
            let is_retired = removals.first().is_some_and(|first| first.is_retirement);
            match change.action {
                RobotAction::Reinstate { .. } | RobotAction::Release { .. } => removals.clear(),
                _ if is_retired => {}
                RobotAction::Retire | RobotAction::RetireInactive { .. } => {
                    removals = vec![retirement.clone()]
                }
                RobotAction::Revoke | RobotAction::Block
                    if removals.last() != Some(&revocation) =>
                {
                    removals.push(revocation.clone());
                }
                RobotAction::LiftRevocation { digest, .. } => {
                    removals.retain(|removal| removal.digest != digest)
                }
                _ => {}
            }
            if !removals.is_empty() {
                self.robots.insert(change.robot_id.clone(), removals);
            }
        }
    }

    fn update_enrolment(
        &mut self,
        robot_id: &RobotId,
        action: &RobotAction,
        sequence: u64,
        is_restore: bool,
    ) {
        match (action, self.enrolments.get_mut(robot_id)) {
            (
                RobotAction::Enrol {
                    key_hash,
                    site_id,
                    zones,
                    labels,
                    ..
                }
                | RobotAction::EnrolRevoked {
                    key_hash,
                    site_id,
                    zones,
                    labels,
                    ..
                },
                previous,
            ) => {
                let enrolment = LastEnrolment {
                    key_hash: *key_hash,
                    site_id: *site_id,
                    labels: labels.clone(),
                    zones: zones.clone(),
                    replaced_key_hashes: Vec::new(),
                    site_removal_sequences: BTreeMap::new(),
                    zone_removal_sequences: BTreeMap::new(),
                    released_retirement_sequence: previous
                        .map_or(0, |last| last.released_retirement_sequence),
                    is_restored: is_restore,
                };
                self.enrolments.insert(robot_id.clone(), enrolment);
            }
            (RobotAction::RotateKey { key_hash, .. }, Some(last)) => {
                last.replaced_key_hashes.reserve_exact(1);
                last.replaced_key_hashes.push(last.key_hash);
                last.key_hash = *key_hash;
            }
            (RobotAction::Move { site_id, zones, .. }, Some(last)) => {
                let is_other_site = last.site_id != *site_id;
                if is_other_site {
                    last.site_removal_sequences.insert(last.site_id, sequence);
                }
                let previous_zones = last.zones.clone();
                let removed_ids = previous_zones
                    .iter()
                    .filter(|&zone_id| is_other_site || !zones.contains(zone_id));
                last.remove_zones(removed_ids, sequence);
                (last.site_id, last.zones) = (*site_id, zones.clone());
            }
            (RobotAction::Admit { zones, .. }, Some(last)) => {
                zones.iter().for_each(|zone_id| last.zones.insert(zone_id));
            }
            (RobotAction::RemoveZones { site_id, zones }, Some(last))
                if last.site_id == *site_id =>
            {
                last.remove_zones(zones.iter(), sequence);
            }
            (RobotAction::Release { .. }, Some(last)) => {
                let mut removals = self.robots.get(robot_id).into_iter().flatten();
                if let Some(retirement) = removals.find(|removal| removal.is_retirement) {
                    last.released_retirement_sequence = retirement.sequence;
                }
            }
            (RobotAction::SetLabels { labels, .. }, Some(last)) => last.labels = labels.clone(),
            _ => {}
        }
    }

    /// Returns the last enrolment of `robot_id`, even if it is retired.
    pub fn get_last_enrolment(&self, robot_id: &RobotId) -> Option<&LastEnrolment> {
        self.enrolments.get(robot_id)
    }

    /// Returns the revocations of `robot_id`, oldest first, or its retirement.
    pub fn get_removals(&self, robot_id: &RobotId) -> &[Arc<Removal>] {
        self.robots.get(robot_id).map_or(&[], Vec::as_slice)
    }

    /// Iterates over each revoked robot with its revocations, oldest first, and each retired robot
    /// with its retirement.
    pub fn iter_robots(&self) -> impl Iterator<Item = (&RobotId, &Vec<Arc<Removal>>)> {
        self.robots.iter()
    }

    /// Returns the fingerprints of the current identity keys, by replica ID.
    pub fn get_replica_keys(&self) -> &[Digest] {
        &self.replica_keys
    }

    /// Returns the fingerprints of the identity keys that replaced replicas had.
    pub fn get_replaced_replica_keys(&self) -> &BTreeSet<Digest> {
        &self.replaced_replica_keys
    }
}
