//! Recreates the sites and robots of a backup in a new cluster, through ordinary decisions.
//!
//! Removals come first: each revocation in force becomes one decision that blocks its robots' IDs.
//! A robot gets its key only afterwards, so an interrupted restore leaves no key that fewer
//! revocations cover than in the backup.
//!
//! A backup cannot show the revocations made after it. So by default a robot that it lists as
//! active is restored as revoked, and a person decides which of them to reinstate.

mod configuration;
mod detection;
mod plan;

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt, TryStreamExt};
use qlease_core::{ReplicaId, RobotId, ZoneSet};
use qlease_registry::limits::REASON_SIZE_MAX;
use qlease_registry::{
    Command, DECISION_ENTRY_COUNT_MAX, Decision, EntryError, Outcome, RobotAction, RobotChange,
    RobotFilter, RobotRecord, RobotStatus,
};

pub use self::configuration::copy_configuration;
pub use self::detection::{RestoreDetector, format_restore_reason, is_restore_reason};
pub use self::plan::{Omission, RestorePlan};
use super::create_changes;
use crate::archive::{Removal, RemovalHistory, VerifiedArchive};
use crate::{Client, ClientError};

/// Ends the reason of a revocation that lasts until an operator confirms the robot.
pub(crate) const UNCONFIRMED_REASON_SUFFIX: &str = "; revoked until confirmed";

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
    #[error(
        "approval threshold is {actual}, but the backup's is {expected}; add the administrators, and run `qlease operator set-threshold {expected}`"
    )]
    LowerThreshold { expected: u8, actual: u8 },
    #[error(
        "site {site:?} has the zones {actual:?}, but the backup numbers them in the order {expected:?}; \
         create another cluster with that order, or with `qlease init cluster --backup`"
    )]
    ReorderedZones {
        site: String,
        expected: Vec<String>,
        actual: Vec<String>,
    },
    #[error("the restore of robot {0} was rejected: {1}")]
    RejectedRobot(RobotId, EntryError),
    #[error("a decision of the restore was rejected: {0}")]
    Rejected(EntryError),
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl Client {
    /// Restores the sites, the unusable keys, and each revocation and retirement of `archive`. With
    /// the same operator key, a second call repeats no revocation.
    pub async fn restore_removals(
        &self,
        archive: &VerifiedArchive,
        reason: &str,
    ) -> Result<(), RestoreError> {
        self.check_restore(archive).await?;
        self.restore_sites_and_access_keys(&archive.registry, reason)
            .await?;
        self.restore_last_enrolments(archive).await?;
        for stage in group_into_stages(&archive.removals) {
            let decisions = stage.iter().flat_map(|(removal, robot_ids)| {
                robot_ids.chunks(DECISION_ENTRY_COUNT_MAX / 2).map(|chunk| {
                    self.create_removal_decision(removal, plan_removal(removal, chunk))
                })
            });
            self.apply_decisions(decisions.collect()).await?;
        }
        self.retire_replica_keys(archive, reason).await?;
        self.retire_robot_keys_and_sites(&archive.registry, reason)
            .await
    }

    /// Enrols and retires each retired robot in one decision. That puts its last site and labels in
    /// the audit log, where integrations find the vehicle that they must keep paused.
    async fn restore_last_enrolments(&self, archive: &VerifiedArchive) -> Result<(), RestoreError> {
        let history = &archive.removals;
        let retired_robots =
            Vec::from_iter(history.iter_robots().filter_map(|(robot_id, removals)| {
                let retirement = removals.first().filter(|removal| removal.is_retirement)?;
                Some((robot_id, retirement, history.get_last_enrolment(robot_id)?))
            }));
        let robot_ids = Vec::from_iter(retired_robots.iter().map(|(id, ..)| (*id).clone()));
        let records = self.get_robots(&robot_ids).await?;
        let mut changes_by_removal: BTreeMap<&Removal, Vec<RobotChange>> = BTreeMap::new();
        for ((robot_id, retirement, last), current) in retired_robots.into_iter().zip(records) {
            let current = current.unwrap_or_default();
            let is_blocked = current.status == RobotStatus::Revoked && current.enrolment.is_none();
            if current.version == 0 || is_blocked {
                let enrolment = RobotAction::EnrolRevoked {
                    expected_version: current.version + 1,
                    key_hash: last.key_hash,
                    site_id: last.site_id,
                    zones: ZoneSet::default(),
                    labels: last.labels.clone(),
                };
                let actions = [RobotAction::Block, enrolment, RobotAction::Retire];
                let changes = changes_by_removal.entry(retirement).or_default();
                changes.extend(create_changes(robot_id, actions));
            }
        }
        let decisions = changes_by_removal
            .into_iter()
            .flat_map(|(removal, changes)| {
                let batches = self.sign_robot_changes(changes, "").into_iter();
                batches.map(|batch| self.create_removal_decision(removal, batch.decision.command))
            });
        self.apply_decisions(decisions.collect()).await
    }

    /// Plans the enrolments of `archive`. Call it after [`Self::restore_removals`] has succeeded.
    pub async fn plan_enrolment_restore(
        &self,
        archive: &VerifiedArchive,
        active_robots: ActiveRobots,
    ) -> Result<RestorePlan, ClientError> {
        let backup = &archive.registry;
        let robots = BTreeMap::from_iter(self.list_robots(&RobotFilter::default()).await?);
        let mut plan = RestorePlan::create(backup, &robots, active_robots);
        let revoked_robots = robots.iter().filter(|(robot_id, current)| {
            current.status == RobotStatus::Revoked
                && backup
                    .get_robot(robot_id)
                    .is_some_and(|record| record.status == RobotStatus::Active)
                && plan.conflicting_ids.binary_search(robot_id).is_err()
        });
        let revoked_robots = revoked_robots.map(|(id, record)| (id.clone(), record.clone()));
        let unconfirmed_ids = self
            .select_unconfirmed_ids(revoked_robots.collect())
            .await?;
        plan.unconfirmed_ids.extend(unconfirmed_ids);
        plan.unconfirmed_ids.sort();
        plan.omissions = self.list_configuration_omissions(archive).await?;
        plan.add_robot_omissions(backup, &robots);
        Ok(plan)
    }

    /// Applies the `unconfirmed_changes` of a plan. The decisions have the time of the backup's end,
    /// so those of an interrupted restore and of its repetition form one change that is lifted together.
    pub async fn restore_unconfirmed_robots(
        &self,
        archive: &VerifiedArchive,
        changes: &[RobotChange],
        reason: &str,
    ) -> Result<(), RestoreError> {
        let reason = format!("{reason}{UNCONFIRMED_REASON_SUFFIX}");
        let batches = self.sign_robot_changes(changes.into(), &reason);
        let decisions = Vec::from_iter(batches.into_iter().map(|batch| {
            let decision = Decision {
                created_at: archive.last_entry.signed.decision.created_at,
                ..batch.decision
            };
            decision.sign(&self.signing_key)
        }));
        let results = self.submit_decisions(&decisions, |_, _| ()).await;
        for (signed, result) in decisions.iter().zip(results) {
            check_outcomes(&signed.decision, &result?.record.outcomes)?;
        }
        Ok(())
    }

    /// Returns the IDs of the revoked `robots` whose only revocation awaits a confirmation.
    async fn select_unconfirmed_ids(
        &self,
        robots: Vec<(RobotId, RobotRecord)>,
    ) -> Result<Vec<RobotId>, ClientError> {
        let revocations = self.get_revocations(&robots).await?;
        let mut ids_by_sequence: BTreeMap<u64, Vec<RobotId>> = BTreeMap::new();
        for ((robot_id, _), revocations) in robots.into_iter().zip(revocations) {
            if let ([revocation], false) = (&revocations.recorded[..], revocations.has_unrecorded) {
                ids_by_sequence
                    .entry(revocation.sequence)
                    .or_default()
                    .push(robot_id);
            }
        }
        let mut unconfirmed_ids = Vec::new();
        for (sequence, robot_ids) in ids_by_sequence {
            let entry = self.read_log_entry(sequence).await?;
            if entry
                .signed
                .decision
                .reason
                .ends_with(UNCONFIRMED_REASON_SUFFIX)
            {
                unconfirmed_ids.extend(robot_ids);
            }
        }
        Ok(unconfirmed_ids)
    }

    /// The decision depends only on the arguments, the cluster and this operator's key, so it
    /// applies at most once (R5).
    fn create_removal_decision(&self, removal: &Removal, command: Command) -> Decision {
        let suffix = format!(" [restored; decided by {}]", removal.author);
        let kept_size = removal
            .reason
            .floor_char_boundary(REASON_SIZE_MAX.saturating_sub(suffix.len()));
        let mut reason = format!("{}{suffix}", &removal.reason[..kept_size]);
        reason.truncate(reason.floor_char_boundary(REASON_SIZE_MAX));
        Decision {
            cluster_id: self.get_trust_bundle().cluster,
            request_id: std::array::from_fn(|index| removal.digest.0[index]),
            created_at: removal.created_at,
            author: self.compute_key_fingerprint(),
            reason,
            command,
        }
    }

    /// Applies `decisions` in any order, and fails if an entry is rejected.
    async fn apply_decisions(&self, decisions: Vec<Decision>) -> Result<(), RestoreError> {
        let apply_decision = |decision: Decision| async move {
            let signed = decision.sign(&self.signing_key);
            let acknowledgement = self.submit_decision(&signed).await?;
            check_outcomes(&signed.decision, &acknowledgement.record.outcomes)
        };
        stream::iter(decisions)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_DECISION_COUNT_MAX, apply_decision)
            .await
    }
}

fn plan_removal(removal: &Removal, robot_ids: &[&RobotId]) -> Command {
    // No removal but `Block` applies to an ID that was never enrolled.
    let actions = [
        Some(RobotAction::Block),
        removal.is_retirement.then_some(RobotAction::Retire),
    ];
    let changes = robot_ids
        .iter()
        .flat_map(|robot_id| create_changes(robot_id, actions.iter().flatten().cloned()));
    Command::ChangeRobots(changes.collect())
}

fn check_outcomes(decision: &Decision, outcomes: &[Outcome]) -> Result<(), RestoreError> {
    let changes = decision.command.get_robot_changes();
    for (index, outcome) in outcomes.iter().enumerate() {
        match (outcome, changes.get(index)) {
            (Outcome::Applied { .. }, _) => {}
            // Only `restore_last_enrolments` passes this action. The ID is retired without its last
            // enrolment, and the plan revokes a robot that holds the key.
            (
                Outcome::Rejected(EntryError::RobotKeyInUse),
                Some(RobotChange {
                    action: RobotAction::EnrolRevoked { .. },
                    ..
                }),
            ) => {}
            (Outcome::Rejected(error), Some(change)) => {
                return Err(RestoreError::RejectedRobot(change.robot_id.clone(), *error));
            }
            (Outcome::Rejected(error), None) => return Err(RestoreError::Rejected(*error)),
        }
    }
    Ok(())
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
