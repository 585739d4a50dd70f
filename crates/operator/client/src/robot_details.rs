//! Reads what the state records about robots beyond their records: revocations and facts.
//!
//! The state omits what happened under earlier rules, and says so. Only then is the log read, and its
//! changes go through the replicas' own [`RobotDetails::replay_change`].

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use qlease_core::RobotId;
use qlease_registry::limits::PAGE_ROBOT_COUNT_MAX;
use qlease_registry::{
    Query, QueryResult, Revocation, Revocations, RobotAction, RobotDetails, RobotFacts,
    RobotRecord, RobotStatus,
};

use crate::read::read_result;
use crate::{Client, ClientError};

/// The part of a robot's details that a reader needs in full.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DetailScope {
    Revocations,
    /// The sequences of added trust, if they exceed this one.
    TrustAfter(u64),
    /// The former sites and labels.
    Sites,
}

impl Client {
    /// Returns the details of `robot_ids` as the state has them.
    pub(crate) async fn read_stored_details(
        &self,
        robot_ids: Vec<RobotId>,
    ) -> Result<Vec<(RobotId, RobotDetails)>, ClientError> {
        if !self.has_latest_rules().await? {
            return self
                .add_stored_revocations(self.get_robots_with_ids(robot_ids).await?)
                .await;
        }
        let mut details = Vec::new();
        while let Some(chunk) = robot_ids[details.len()..]
            .chunks(PAGE_ROBOT_COUNT_MAX)
            .next()
        {
            let query = Query::RobotDetails(chunk.into());
            details.extend(read_result!(self, query, QueryResult::RobotDetails(page) => page)?);
        }
        Ok(robot_ids.into_iter().zip(details).collect())
    }

    /// Returns the details of `robot_ids`, which are complete within `scope`.
    pub(crate) async fn read_robot_details(
        &self,
        robot_ids: Vec<RobotId>,
        scope: DetailScope,
    ) -> Result<Vec<(RobotId, RobotDetails)>, ClientError> {
        let mut robots = self.read_stored_details(robot_ids).await?;
        self.add_omitted_changes(&mut robots, scope).await?;
        Ok(robots)
    }

    /// Returns the revocations that cover each of `robots` at the version in its record. Only if the
    /// audit log is unavailable or pruned can one have [`Revocations::has_unrecorded`].
    pub async fn get_revocations(
        &self,
        robots: &[(RobotId, RobotRecord)],
    ) -> Result<Vec<Revocations>, ClientError> {
        let mut robots = self.add_stored_revocations(robots.into()).await?;
        match self
            .add_omitted_changes(&mut robots, DetailScope::Revocations)
            .await
        {
            Ok(()) | Err(ClientError::LogUnavailable(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(Vec::from_iter(
            robots.into_iter().map(|(_, details)| details.revocations),
        ))
    }

    /// Does [`Self::get_revocations`], but fails if the audit log is needed and unavailable.
    pub(crate) async fn get_all_revocations(
        &self,
        robots: &[(RobotId, RobotRecord)],
    ) -> Result<Vec<Revocations>, ClientError> {
        let mut robots = self.add_stored_revocations(robots.into()).await?;
        self.add_omitted_changes(&mut robots, DetailScope::Revocations)
            .await?;
        Ok(Vec::from_iter(
            robots.into_iter().map(|(_, details)| details.revocations),
        ))
    }

    async fn add_stored_revocations(
        &self,
        robots: Vec<(RobotId, RobotRecord)>,
    ) -> Result<Vec<(RobotId, RobotDetails)>, ClientError> {
        let mut stored = Vec::new();
        while let Some(chunk) = robots[stored.len()..].chunks(PAGE_ROBOT_COUNT_MAX).next() {
            let query = Query::Revocations(chunk.iter().map(|(id, _)| id.clone()).collect());
            stored.extend(read_result!(self, query, QueryResult::Revocations(page) => page)?);
        }
        let details = robots.into_iter().zip(stored).map(
            |((robot_id, record), (version, mut revocations))| {
                if version != record.version {
                    revocations.recorded.clear();
                    revocations.has_unrecorded = record.status == RobotStatus::Revoked;
                }
                let facts = RobotFacts::from_record(&record);
                (
                    robot_id,
                    RobotDetails {
                        record,
                        revocations,
                        facts,
                    },
                )
            },
        );
        Ok(details.collect())
    }

    /// Completes `robots` within `scope`, unless their changes precede the log's start. After an error they are unchanged.
    pub(crate) async fn add_omitted_changes(
        &self,
        robots: &mut [(RobotId, RobotDetails)],
        scope: DetailScope,
    ) -> Result<(), ClientError> {
        let cursors = (robots.iter())
            .filter_map(|(robot_id, details)| Some((robot_id, scope.find_last_sequence(details)?)));
        let (mut histories, mut complete_ids) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        self.walk_histories::<()>(cursors.collect(), usize::MAX, |entry, change, is_first| {
            let (sequence, digest) = (entry.record.sequence, entry.record.digest);
            let history = histories.entry(change.robot_id.clone()).or_default();
            history.push((change.action.clone(), Revocation { sequence, digest }));
            let is_start = scope.starts_at(&change.action, sequence);
            complete_ids.extend((is_start || is_first).then(|| change.robot_id.clone()));
            ControlFlow::Continue(!is_start)
        })
        .await?;
        for (robot_id, details) in robots {
            if let Some(history) = histories.get(robot_id) {
                let mut replayed = RobotDetails::default();
                for (action, decision) in history.iter().rev() {
                    replayed.replay_change(action, *decision);
                }
                match complete_ids.contains(robot_id) {
                    true => scope.merge_details(details, replayed),
                    false => scope.merge_partial_details(details, replayed),
                }
            }
        }
        Ok(())
    }
}

impl DetailScope {
    /// Returns the last change to replay, or `None` if `details` are complete.
    fn find_last_sequence(self, details: &RobotDetails) -> Option<u64> {
        let (last, omitted) = (details.record.last_sequence, details.facts.omitted_sequence);
        match self {
            Self::Revocations => details.revocations.has_unrecorded.then_some(last),
            Self::TrustAfter(sequence) => (omitted > sequence).then_some(omitted),
            Self::Sites => (omitted > 0).then_some(last),
        }
    }

    /// Returns whether the changes before `action` are irrelevant.
    fn starts_at(self, action: &RobotAction, sequence: u64) -> bool {
        match (self, action) {
            (_, RobotAction::Enrol { .. }) => true,
            (Self::Sites, _) => false,
            (_, RobotAction::Reinstate { .. } | RobotAction::Release { .. }) => true,
            (Self::Revocations, _) => false,
            (Self::TrustAfter(known_sequence), _) => sequence <= known_sequence,
        }
    }

    /// Adds what a replay shows that lacks the robot's earlier changes. `details` still say that they omit some.
    fn merge_partial_details(self, details: &mut RobotDetails, replayed: RobotDetails) {
        if let Self::Revocations = self {
            let recorded = &mut details.revocations.recorded;
            recorded.extend(replayed.revocations.recorded);
            recorded.sort();
            recorded.dedup();
        }
    }

    fn merge_details(self, details: &mut RobotDetails, replayed: RobotDetails) {
        let (facts, earlier) = (&mut details.facts, replayed.facts);
        match self {
            Self::Revocations => details.revocations = replayed.revocations,
            Self::Sites => *facts = earlier,
            Self::TrustAfter(_) => {
                facts.trust_added_sequence =
                    facts.trust_added_sequence.max(earlier.trust_added_sequence);
                facts.trust_restored_sequence = facts
                    .trust_restored_sequence
                    .max(earlier.trust_restored_sequence);
                facts.enrolment_sequence = facts.enrolment_sequence.max(earlier.enrolment_sequence);
                facts.omitted_sequence = 0;
            }
        }
    }
}
