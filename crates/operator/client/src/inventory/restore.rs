//! Recreates the sites and robots of a backup in a new cluster, through ordinary decisions.
//!
//! Removals come first: each revocation in force becomes one decision that blocks its robots' IDs.
//! A robot gets its key only afterwards, so an interrupted restore leaves no key that fewer
//! revocations cover than in the backup.
//!
//! A backup cannot show the revocations made after it. So by default a robot that it lists as
//! active is restored as revoked, and a person decides which of them to reinstate.
//!
//! A restore can be repeated, also with a longer backup, after operators have changed the new cluster.
//! [`RemovalPlan`] then decides which removals are new, and [`RestorePlan`] only adds missing robots.

mod configuration;
mod detection;
mod history;
mod plan;
mod removal_plan;

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::{self, StreamExt, TryStreamExt};
use qlease_core::{Digest, ReplicaId, RobotId, SiteId};
use qlease_registry::limits::REASON_SIZE_MAX;
use qlease_registry::limits::RECORDED_REVOCATION_COUNT_MAX;
use qlease_registry::{
    Command, Decision, EntryError, Outcome, RobotAction, RobotChange, RobotFilter, RobotRecord,
    RobotStatus,
};

pub use self::configuration::copy_configuration;
pub use self::detection::{RestoreDetector, format_restore_reason, is_restore_reason};
pub(crate) use self::detection::{parse_source_cluster, parse_source_position};
pub use self::history::RestoreHistory;
pub use self::plan::{Omission, RestorePlan};
pub use self::removal_plan::{Conflict, RemovalPlan};
use crate::archive::{Removal, VerifiedArchive};
use crate::submit::split_into_batches;
use crate::{Client, ClientError};

/// Ends the reason of a revocation that lasts until an operator confirms the robot.
pub(crate) const UNCONFIRMED_REASON_SUFFIX: &str = "; revoked until confirmed";

/// Ends the reason of a decision that only records that a backup's removals are restored.
const COMPLETION_REASON_SUFFIX: &str = "; removals restored";

/// Precedes the original author's name in the reason of a restored removal.
const REMOVAL_REASON_MARKER: &str = " [restored; decided by ";

type RequestId = [u8; 16];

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
        "backup ends at log sequence {actual}, but this cluster was restored from one that ends at {expected_min}; use that backup"
    )]
    ShorterBackup { expected_min: u64, actual: u64 },
    #[error(
        "this cluster was restored from cluster {0}, and a backup of another cluster with the same robots could undo that one's decisions; \
         restore it into an empty cluster, list its removals there with `qlease audit list`, and repeat the missing ones here"
    )]
    OtherSourceCluster(String),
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
    /// Plans the removals of `archive` that no restore has applied to this cluster. It changes nothing.
    pub async fn plan_removal_restore<'a>(
        &self,
        archive: &'a VerifiedArchive,
        history: &mut RestoreHistory,
    ) -> Result<RemovalPlan<'a>, RestoreError> {
        self.check_restore(archive).await?;
        let robots = self.read_robots_and_history(archive, history).await?;
        if let Some(cluster_id) = history.find_conflicting_source(archive) {
            return Err(RestoreError::OtherSourceCluster(cluster_id.clone()));
        }
        let (expected_min, actual) = (
            history.started_sequence,
            archive.registry.log_head().sequence,
        );
        if actual < expected_min {
            return Err(RestoreError::ShorterBackup {
                expected_min,
                actual,
            });
        }
        let sites = self.get_site_directory().await?;
        let open_site_ids = BTreeSet::from_iter(
            configuration::iter_restorable_sites(&archive.registry, &sites, history)
                .map(|definition| SiteId::from_name(&definition.name)),
        );
        Ok(RemovalPlan::create(
            archive,
            &robots,
            history,
            &open_site_ids,
        ))
    }

    /// Restores the sites, the unusable keys, and the removals of [`Self::plan_removal_restore`], whose
    /// conflicts it returns.
    pub async fn restore_removals(
        &self,
        archive: &VerifiedArchive,
        history: &mut RestoreHistory,
    ) -> Result<BTreeMap<RobotId, Conflict>, RestoreError> {
        let plan = self.plan_removal_restore(archive, history).await?;
        let reason = &format_restore_reason(archive);
        self.restore_sites_and_access_keys(&archive.registry, history, reason)
            .await?;
        for stage in group_into_stages(plan.changes_by_removal) {
            let decisions = stage.into_iter().flat_map(|(removal, changes)| {
                let batches = split_into_batches(&changes).into_iter();
                batches.map(|batch| {
                    self.create_removal_decision(removal, Command::ChangeRobots(batch))
                })
            });
            self.apply_decisions(decisions.collect()).await?;
        }
        let batches = self.sign_robot_changes(plan.enrolment_changes, reason);
        self.apply_decisions(batches.into_iter().map(|batch| batch.decision).collect())
            .await?;
        self.retire_replica_keys(archive, reason).await?;
        self.retire_robot_keys_and_sites(&archive.registry, history, reason)
            .await?;
        // The enrolments record this too, but a cluster that already has robots may need none.
        if history.restored_sequence < archive.registry.log_head().sequence
            && !history.used_robot_keys.is_empty()
        {
            // No command is empty, so this one names a key that is retired or cannot exist.
            let key_hash = archive.registry.list_retired_robot_keys().pop_first();
            let command = Command::RetireRobotKeys(vec![key_hash.unwrap_or(Digest::ZERO)]);
            let signed =
                self.sign_decision(command, &format!("{reason}{COMPLETION_REASON_SUFFIX}"));
            self.apply_decisions(vec![signed.decision]).await?;
        }
        Ok(plan.conflicts)
    }

    /// Returns all robots, and updates `history` to a state that is at least as new.
    async fn read_robots_and_history(
        &self,
        archive: &VerifiedArchive,
        history: &mut RestoreHistory,
    ) -> Result<BTreeMap<RobotId, RobotRecord>, ClientError> {
        // The first update can take minutes, which would make the records stale.
        self.update_restore_history(archive, history).await?;
        let robots = self.list_robots(&RobotFilter::default()).await?;
        self.update_restore_history(archive, history).await?;
        Ok(robots.into_iter().collect())
    }

    /// Plans the enrolments of `archive`. Call it after [`Self::restore_removals`] has succeeded.
    pub async fn plan_enrolment_restore(
        &self,
        archive: &VerifiedArchive,
        history: &mut RestoreHistory,
        active_robots: ActiveRobots,
    ) -> Result<RestorePlan, ClientError> {
        let backup = &archive.registry;
        let robots = self.read_robots_and_history(archive, history).await?;
        let sites = self.get_site_directory().await?;
        let mut plan = RestorePlan::create(backup, &robots, history, &sites, active_robots);
        let revoked_robots = robots.iter().filter(|(robot_id, current)| {
            current.status == RobotStatus::Revoked
                && backup
                    .get_robot(robot_id)
                    .is_some_and(|record| record.status == RobotStatus::Active)
        });
        let revoked_robots = revoked_robots.map(|(id, record)| (id.clone(), record.clone()));
        let unconfirmed_ids = self
            .select_unconfirmed_ids(revoked_robots.collect())
            .await?;
        plan.unconfirmed_ids.extend(unconfirmed_ids);
        plan.unconfirmed_ids.sort();
        plan.omissions = self.list_configuration_omissions(archive, &sites).await?;
        plan.add_robot_omissions(backup, &robots);
        Ok(plan)
    }

    /// Applies the `unconfirmed_changes` of a plan. The decisions have the time of the backup's end,
    /// so those of an interrupted restore and of its repetition form one change that is lifted together.
    pub async fn restore_unconfirmed_robots(
        &self,
        archive: &VerifiedArchive,
        changes: &[RobotChange],
    ) -> Result<(), RestoreError> {
        let reason = format_restore_reason(archive) + UNCONFIRMED_REASON_SUFFIX;
        let batches = self.sign_robot_changes(changes.into(), &reason);
        let decisions = Vec::from_iter(batches.into_iter().map(|batch| {
            let decision = Decision {
                created_at: archive.get_end_time(),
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

    /// The request ID identifies `removal` to a later restore.
    fn create_removal_decision(&self, removal: &Removal, command: Command) -> Decision {
        let suffix = format!("{REMOVAL_REASON_MARKER}{}]", removal.author);
        let kept_size = removal
            .reason
            .floor_char_boundary(REASON_SIZE_MAX.saturating_sub(suffix.len()));
        let mut reason = format!("{}{suffix}", &removal.reason[..kept_size]);
        reason.truncate(reason.floor_char_boundary(REASON_SIZE_MAX));
        Decision {
            cluster_id: self.get_trust_bundle().cluster,
            request_id: compute_request_id(removal),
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

fn compute_request_id(removal: &Removal) -> RequestId {
    std::array::from_fn(|index| removal.digest.0[index])
}

fn check_outcomes(decision: &Decision, outcomes: &[Outcome]) -> Result<(), RestoreError> {
    let changes = decision.command.get_robot_changes();
    for (index, outcome) in outcomes.iter().enumerate() {
        match (outcome, changes.get(index)) {
            (Outcome::Applied { .. }, _) => {}
            // The ID is retired without its last enrolment, and a robot that holds the key loses it.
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

/// Groups the removals, each with its changes, so that each robot's removals keep their order. Only its
/// consecutive revocations beyond those that the state records share a stage.
fn group_into_stages(
    changes_by_removal: BTreeMap<&Removal, Vec<RobotChange>>,
) -> Vec<Vec<(&Removal, Vec<RobotChange>)>> {
    #[derive(Default)]
    struct Position {
        next_stage_index: usize,
        block_count: usize,
        has_shared_stage: bool,
    }
    let mut positions: BTreeMap<RobotId, Position> = BTreeMap::new();
    let mut stages = Vec::new();
    for (removal, changes) in changes_by_removal {
        let only_blocks = changes
            .iter()
            .all(|change| change.action == RobotAction::Block);
        let indexes = (changes
            .iter()
            .filter_map(|change| positions.get(&change.robot_id)))
        .map(|position| {
            position.next_stage_index - usize::from(only_blocks && position.has_shared_stage)
        });
        let index = indexes.max().unwrap_or(0);
        for robot_id in BTreeSet::from_iter(changes.iter().map(|change| &change.robot_id)) {
            let position = positions.entry(robot_id.clone()).or_default();
            position.next_stage_index = index + 1;
            position.block_count += usize::from(only_blocks);
            position.has_shared_stage =
                only_blocks && position.block_count > RECORDED_REVOCATION_COUNT_MAX;
        }
        stages.resize_with(stages.len().max(index + 1), Vec::new);
        stages[index].push((removal, changes));
    }
    stages
}
