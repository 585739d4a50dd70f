//! Recreates the sites and robots of a backup in a new cluster, through ordinary decisions.
//!
//! Removals come first: each revocation in force becomes one decision that blocks its robots' IDs.
//! A robot gets its key only afterwards, so an interrupted restore leaves no key that fewer
//! revocations cover than in the backup.
//!
//! A backup cannot show the revocations made after it. So by default a robot that it lists as
//! active is restored as revoked, and a person decides which of them to reinstate.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::{self, StreamExt, TryStreamExt};
use qlease_core::{Digest, ReplicaId, RobotId};
use qlease_registry::limits::REASON_SIZE_MAX;
use qlease_registry::{
    Command, DECISION_ENTRY_COUNT_MAX, Decision, Enrolment, EntryError, Outcome, Registry,
    RobotAction, RobotChange, RobotRecord, RobotStatus, Site,
};

use super::create_changes;
use crate::archive::{Removal, RemovalHistory, VerifiedArchive};
use crate::{Client, ClientError, InputError, SiteDirectory};

/// Most decisions in flight. Each waits out the receipt delay, so this restores about 300 separate
/// revocations a second.
const CONCURRENT_DECISION_COUNT_MAX: usize = 256;

/// The status with which the backup's active robots are restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActiveRobots {
    /// Revoked until an operator reinstates them.
    Revoked,
    /// Active. The operator states that nothing lost trust after the backup.
    Active,
}

/// Why a backup was not restored.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum RestoreError {
    #[error(
        "backup is from this cluster; a replica that lost its disk catches up by itself, and a restore needs a new cluster"
    )]
    SameCluster,
    #[error(
        "the backup removed the keys of these operators, or gives them another role; remove each, and add it with a new key if needed:{}",
        .0.iter().map(|name| format!("\n  qlease operator remove {name}")).collect::<String>()
    )]
    RemovedOperators(Vec<String>),
    #[error(
        "replica {0} has an identity key that the backup replaced; create the cluster with new keys"
    )]
    ReplacedReplica(ReplicaId),
    #[error("a decision of the restore was rejected: {0}")]
    Rejected(EntryError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// The enrolments that complete a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RestorePlan {
    /// The number of robots that become active.
    pub active_count: usize,
    /// The number of robots that are revoked or retired in the backup.
    pub removed_count: usize,
    /// The number of active robots of the backup that the new cluster already knows.
    pub existing_count: usize,
    /// The robots that are revoked until an operator confirms them.
    pub unconfirmed_ids: Vec<RobotId>,
    /// The robots that are revoked because the new cluster trusts them further than the backup.
    pub conflicting_ids: Vec<RobotId>,
    /// The changes of all robots but those of `unconfirmed_ids`.
    pub changes: Vec<RobotChange>,
    /// The changes of `unconfirmed_ids`, for decisions of their own.
    pub unconfirmed_changes: Vec<RobotChange>,
}

impl Client {
    /// Checks that this is another cluster, and that it trusts no operator or replica key whose
    /// removal `archive` records.
    pub async fn check_restore(&self, archive: &VerifiedArchive) -> Result<(), RestoreError> {
        let (backup, current) = (
            archive.registry.get_configuration(),
            self.get_configuration().await?,
        );
        let bundle = &current.trust_bundle;
        if backup.trust_bundle.cluster == bundle.cluster {
            return Err(RestoreError::SameCluster);
        }
        for (replica_id, keys) in bundle.iter_replica_ids().zip(&bundle.replicas) {
            if archive
                .removals
                .is_replaced_replica_key(&keys.identity_key.compute_fingerprint())
            {
                return Err(RestoreError::ReplacedReplica(replica_id));
            }
        }
        let removed = current
            .operators
            .into_iter()
            .filter(|(fingerprint, operator)| {
                backup.removed_operator_keys.contains(fingerprint)
                    || backup
                        .operators
                        .get(fingerprint)
                        .is_some_and(|former| former.role != operator.role)
            });
        let names = Vec::from_iter(removed.map(|(_, operator)| operator.name));
        if !names.is_empty() {
            return Err(RestoreError::RemovedOperators(names));
        }
        Ok(())
    }

    /// Restores the sites, the unusable keys, and each revocation and retirement of `archive`. With
    /// the same operator key, a second call repeats no revocation.
    pub async fn restore_removals(
        &self,
        archive: &VerifiedArchive,
        reason: &str,
    ) -> Result<(), RestoreError> {
        self.check_restore(archive).await?;
        let commands = plan_sites_and_keys(&archive.registry, &self.get_site_directory().await?);
        let decisions = commands
            .into_iter()
            .map(|command| self.sign_decision(command, reason).decision);
        self.apply_decisions(decisions.collect()).await?;
        for stage in group_into_stages(&archive.removals) {
            let decisions = stage.iter().flat_map(|(removal, robot_ids)| {
                robot_ids
                    .chunks(DECISION_ENTRY_COUNT_MAX / 2)
                    .map(|chunk| self.create_removal_decision(removal, chunk))
            });
            self.apply_decisions(decisions.collect()).await?;
        }
        Ok(())
    }

    /// Plans the enrolments of `archive`. Call it after [`Self::restore_removals`] has succeeded.
    pub async fn plan_enrolment_restore(
        &self,
        archive: &VerifiedArchive,
        active_robots: ActiveRobots,
    ) -> Result<RestorePlan, ClientError> {
        let backup = &archive.registry;
        let robot_ids = Vec::from_iter(backup.iter_robots().map(|(robot_id, _)| robot_id.clone()));
        let records = self.get_robots(&robot_ids).await?;
        let sites = self.get_site_directory().await?;
        let backup_sites = backup.iter_sites().map(Site::create_summary).collect();
        let retired_keys = backup.list_retired_robot_keys();
        let mut plan = RestorePlan::default();
        for ((robot_id, record), current) in backup.iter_robots().zip(records) {
            let record = translate_zones(record, &backup_sites, &sites)?;
            plan.add_robot(
                robot_id,
                &record,
                &current.unwrap_or_default(),
                &retired_keys,
                active_robots,
            );
        }
        Ok(plan)
    }

    /// The decision depends only on the arguments, the cluster and this operator's key, so it
    /// applies at most once (R5).
    fn create_removal_decision(&self, removal: &Removal, robot_ids: &[&RobotId]) -> Decision {
        // No removal but `Block` applies to an ID that was never enrolled.
        let actions = [
            Some(RobotAction::Block),
            removal.is_retirement.then_some(RobotAction::Retire),
        ];
        let changes = robot_ids
            .iter()
            .flat_map(|robot_id| create_changes(robot_id, actions.iter().flatten().cloned()));
        let mut reason = format!(
            "{} [restored; decided by {}]",
            removal.reason, removal.author
        );
        reason.truncate(reason.floor_char_boundary(REASON_SIZE_MAX));
        Decision {
            cluster_id: self.get_trust_bundle().cluster,
            request_id: std::array::from_fn(|index| removal.digest.0[index]),
            created_at: removal.created_at,
            author: self.compute_key_fingerprint(),
            reason,
            command: Command::ChangeRobots(changes.collect()),
        }
    }

    /// Applies `decisions` in any order, and fails if an entry is rejected.
    async fn apply_decisions(&self, decisions: Vec<Decision>) -> Result<(), RestoreError> {
        let apply_decision = |decision: Decision| async move {
            let acknowledgement = self
                .submit_decision(&decision.sign(&self.signing_key))
                .await?;
            let mut outcomes = acknowledgement.record.outcomes.iter();
            outcomes.try_for_each(|outcome| match outcome {
                Outcome::Applied { .. } => Ok(()),
                Outcome::Rejected(error) => Err(RestoreError::Rejected(*error)),
            })
        };
        stream::iter(decisions)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_DECISION_COUNT_MAX, apply_decision)
            .await
    }
}

impl RestorePlan {
    /// `record` is the backup's, and `current` the new cluster's.
    fn add_robot(
        &mut self,
        robot_id: &RobotId,
        record: &RobotRecord,
        current: &RobotRecord,
        retired_keys: &BTreeSet<Digest>,
        active_robots: ActiveRobots,
    ) {
        let (is_new, was_active) = (
            current.status == RobotStatus::Unenrolled,
            record.status == RobotStatus::Active,
        );
        self.existing_count += usize::from(was_active && !is_new);
        self.removed_count += usize::from(!was_active && record.status != RobotStatus::Unenrolled);
        let Some(Enrolment {
            key_hash,
            site_id,
            zones,
            labels,
            ..
        }) = record.enrolment.clone()
        else {
            return;
        };
        let expected_version = current.version;
        if let Some(existing) = &current.enrolment {
            if retired_keys.contains(&existing.key_hash)
                || existing.site_id != site_id
                || existing
                    .zones
                    .iter()
                    .any(|zone_id| !zones.contains(zone_id))
            {
                self.conflicting_ids.push(robot_id.clone());
                self.changes
                    .extend(create_changes(robot_id, [RobotAction::Revoke]));
            }
        } else if current.status == RobotStatus::Revoked {
            let action = RobotAction::EnrolRevoked {
                expected_version,
                key_hash,
                site_id,
                zones,
                labels,
            };
            self.changes.extend(create_changes(robot_id, [action]));
        } else if is_new {
            let action = RobotAction::Enrol {
                expected_version,
                key_hash,
                site_id,
                zones,
                labels,
            };
            // Both entries share a decision, so the robot appears in no site header.
            let revoked_enrolment = create_changes(robot_id, [action.clone(), RobotAction::Revoke]);
            match active_robots {
                // Its restored revocations were lifted while it had no key.
                _ if !was_active => self.changes.extend(revoked_enrolment),
                ActiveRobots::Revoked => {
                    self.unconfirmed_ids.push(robot_id.clone());
                    self.unconfirmed_changes.extend(revoked_enrolment);
                }
                ActiveRobots::Active => {
                    self.active_count += 1;
                    self.changes.extend(create_changes(robot_id, [action]));
                }
            }
        }
    }
}

/// Plans the commands that create the sites and zones of `backup` that `sites` lacks, and that
/// retire its retired robot keys (R5), removed operator keys and withdrawn gateway keys.
fn plan_sites_and_keys(backup: &Registry, sites: &SiteDirectory) -> Vec<Command> {
    let mut commands = Vec::from_iter(
        backup
            .iter_sites()
            .filter(|site| !site.is_retired())
            .filter_map(|site| sites.plan_site(site.get_definition())),
    );
    let mut add_commands = |keys: &BTreeSet<Digest>, create_command: fn(Vec<Digest>) -> Command| {
        let keys = Vec::from_iter(keys.iter().copied());
        commands.extend(
            keys.chunks(DECISION_ENTRY_COUNT_MAX)
                .map(|chunk| create_command(chunk.into())),
        );
    };
    add_commands(&backup.list_retired_robot_keys(), Command::RetireRobotKeys);
    add_commands(
        &backup.get_configuration().removed_operator_keys,
        |operator_keys| Command::RetireAccessKeys {
            operator_keys,
            gateway_keys: Vec::new(),
        },
    );
    add_commands(backup.gateway_keys().get_withdrawn_keys(), |gateway_keys| {
        Command::RetireAccessKeys {
            operator_keys: Vec::new(),
            gateway_keys,
        }
    });
    commands
}

/// Groups the removals, each with its robots, so that those of one stage share no robot and each
/// robot's removals keep their order.
fn group_into_stages(history: &RemovalHistory) -> Vec<Vec<(&Removal, Vec<&RobotId>)>> {
    let mut robots_by_removal: BTreeMap<&Removal, Vec<&RobotId>> = BTreeMap::new();
    for (robot_id, removals) in history.iter_robots() {
        for removal in removals {
            robots_by_removal.entry(removal).or_default().push(robot_id);
        }
    }
    let mut next_stage_indexes: BTreeMap<&RobotId, usize> = BTreeMap::new();
    let mut stages = Vec::new();
    for (removal, robot_ids) in robots_by_removal {
        let indexes = robot_ids.iter().filter_map(|id| next_stage_indexes.get(id));
        let index = indexes.max().copied().unwrap_or(0);
        next_stage_indexes.extend(robot_ids.iter().map(|id| (*id, index + 1)));
        stages.resize_with(stages.len().max(index + 1), Vec::new);
        stages[index].push((removal, robot_ids));
    }
    stages
}

/// Returns `record` with the zone IDs that its zone names have in `sites`.
fn translate_zones(
    record: &RobotRecord,
    backup_sites: &SiteDirectory,
    sites: &SiteDirectory,
) -> Result<RobotRecord, InputError> {
    let mut record = record.clone();
    if let Some(Enrolment { site_id, zones, .. }) = &mut record.enrolment {
        *zones = sites.find_zones(
            *site_id,
            &backup_sites.get_zone_names(Some(*site_id), zones),
        )?;
    }
    Ok(record)
}
