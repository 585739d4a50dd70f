//! Decides which revocations a reinstatement lifts, so that ending one never ends another.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::{self, StreamExt, TryStreamExt};
use qlease_core::RobotId;
use qlease_registry::{
    EntryError, Revocation, Revocations, RobotAction, RobotChange, RobotRecord, RobotStatus,
    split_reason,
};

use crate::options::REVOCATION_READ_TIMEOUT;
use crate::{
    ChangePlan, Client, ClientError, InputError, RevocationSummary, Selector, StillRevokedRobot,
    UnappliedCause, format_time,
};

/// Most revocations that a plan or an error describes. A restore of 1,000,000 robots takes fewer.
const DESCRIBED_REVOCATION_COUNT_MAX: usize = 512;
const CONCURRENT_READ_COUNT_MAX: usize = 4;

impl Client {
    /// Returns the `robots` that no other revocation covers, and adds the others to `plan`.
    pub(super) async fn plan_reinstatement(
        &self,
        mut robots: Vec<(RobotId, RobotRecord)>,
        selector: &Selector,
        plan: &mut ChangePlan,
    ) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
        let is_revoked = |(_, record): &(RobotId, RobotRecord)| {
            record.status == RobotStatus::Revoked && record.enrolment.is_some()
        };
        if robots.iter().any(is_revoked) && !self.get_lineage().await?.is_reconciled() {
            for (robot_id, _) in robots.extract_if(.., |robot| is_revoked(robot)) {
                let message = EntryError::UnreconciledCell.to_string();
                plan.add_unapplied_id(&robot_id, UnappliedCause::Ineligible, message);
            }
        }
        let robot_revocations = if selector.revoked_by.is_empty() {
            self.get_revocations(&robots).await?
        } else {
            self.get_all_revocations(&robots).await?
        };
        let lifted_digests = self
            .expand_to_changes(&selector.revoked_by, &robot_revocations)
            .await?;
        let is_lifted = |revocation: &&Revocation| {
            lifted_digests.is_empty() || lifted_digests.contains(&revocation.digest)
        };
        let mut robot_counts = count_covered_robots(&robot_revocations);
        robot_counts.retain(|revocation, _| is_lifted(&revocation));
        plan.undescribed_revocation_count = robot_counts
            .len()
            .saturating_sub(DESCRIBED_REVOCATION_COUNT_MAX)
            + robot_revocations
                .iter()
                .filter(|revocations| revocations.has_unrecorded)
                .count();
        plan.revocations = self.describe_revocations(robot_counts).await?;

        if plan.options.lift_all_revocations || selector.revoked_by.is_empty() {
            return Ok(robots);
        }

        let mut reinstated_robots = Vec::new();
        for ((robot_id, record), revocations) in robots.into_iter().zip(robot_revocations) {
            let (lifted, others): (Vec<&Revocation>, Vec<_>) =
                revocations.recorded.iter().partition(is_lifted);
            let mut names: Vec<_> = others
                .iter()
                .map(|other| format!("decision {}", other.digest))
                .collect();
            if revocations.has_unrecorded {
                names.push("pruned decisions, which only --all-revocations lifts".into());
            }
            if names.is_empty() {
                reinstated_robots.push((robot_id, record));
                continue;
            }
            let message = format!("robot stays revoked by {}", names.join(" and "));
            if lifted.is_empty() {
                plan.add_unapplied_id(&robot_id, UnappliedCause::OtherRevocation, message);
                continue;
            }
            plan.changes.extend((record.version..).zip(lifted).map(
                |(expected_version, revocation)| RobotChange {
                    robot_id: robot_id.clone(),
                    action: RobotAction::LiftRevocation {
                        expected_version,
                        digest: revocation.digest,
                    },
                },
            ));
            plan.still_revoked.push(StillRevokedRobot {
                id: robot_id,
                message,
            });
        }
        Ok(reinstated_robots)
    }

    /// Describes the revocations that now cover any of `robot_ids`, newest first.
    pub async fn list_revocations(
        &self,
        robot_ids: Vec<RobotId>,
    ) -> Result<Vec<RevocationSummary>, ClientError> {
        let robots = self.get_robots_with_ids(robot_ids).await?;
        let revocations = self.get_revocations(&robots).await?;
        self.describe_revocations(count_covered_robots(&revocations))
            .await
    }

    /// Describes the newest revocations, newest first.
    pub(crate) async fn describe_revocations(
        &self,
        robot_counts: BTreeMap<Revocation, usize>,
    ) -> Result<Vec<RevocationSummary>, ClientError> {
        let newest = robot_counts
            .into_iter()
            .rev()
            .take(DESCRIBED_REVOCATION_COUNT_MAX);
        let reads = stream::iter(newest).map(
            |(Revocation { sequence, digest }, robot_count)| async move {
                let mut entry = self.find_log_entry(sequence).await?;
                let mut reason = format!("decision {digest:.16} precedes this cluster's log, which cannot show whether its change had further decisions");
                // The robot has brought the revocation from another cell.
                if entry
                    .as_ref()
                    .is_some_and(|entry| entry.record.digest != digest)
                {
                    let read = tokio::time::timeout(
                        REVOCATION_READ_TIMEOUT,
                        self.find_fleet_entry(digest),
                    );
                    entry = read.await.ok().and_then(Result::ok).flatten();
                    reason = format!("decision {digest} of another cell");
                }
                let Some(entry) = entry else {
                    return Ok(RevocationSummary {
                        digest,
                        sequence,
                        created_at: "an unknown time".into(),
                        signed_at: qlease_core::WallTime::ZERO,
                        author: "an unknown operator".into(),
                        person: None,
                        reason,
                        robot_count,
                    });
                };
                let (person, reason) = split_reason(&entry.signed.decision.reason);
                Ok(RevocationSummary {
                    digest,
                    sequence,
                    created_at: format_time(entry.get_time()),
                    signed_at: entry.signed.decision.created_at,
                    author: entry.get_author_name().into(),
                    person: person.map(String::from),
                    reason: reason.into(),
                    robot_count,
                })
            },
        );
        reads
            .buffered(CONCURRENT_READ_COUNT_MAX)
            .try_collect()
            .await
    }
}

/// Fails if `plans` would lift several revocations, unless the operator has named them or asked for all.
pub(super) fn check_single_cause<'a>(
    plans: impl Iterator<Item = &'a ChangePlan> + Clone,
    selector: &Selector,
) -> Result<(), InputError> {
    let plans =
        plans.filter(|plan| !plan.options.lift_all_revocations && selector.revoked_by.is_empty());
    let revocations = plans.clone().flat_map(|plan| &plan.revocations);
    // The decisions of one change share their time, author and reason, also across cells.
    let changes =
        (revocations.clone()).map(|summary| (summary.signed_at, &summary.author, &summary.reason));
    let undescribed_count: usize = plans.map(|plan| plan.undescribed_revocation_count).sum();
    if BTreeSet::from_iter(changes).len() + undescribed_count > 1 {
        return Err(InputError::MixedRevocations(revocations.cloned().collect()));
    }
    Ok(())
}

fn count_covered_robots(robot_revocations: &[Revocations]) -> BTreeMap<Revocation, usize> {
    let mut robot_counts = BTreeMap::new();
    for revocation in robot_revocations
        .iter()
        .flat_map(|revocations| &revocations.recorded)
    {
        *robot_counts.entry(*revocation).or_default() += 1;
    }
    robot_counts
}
