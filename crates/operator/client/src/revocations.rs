//! Finds the revocations that cover robots: in the state, or for rules version 1 in the audit log.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use qlease_core::RobotId;
use qlease_registry::limits::PAGE_ROBOT_COUNT_MAX;
use qlease_registry::{
    DecisionDigest, Query, QueryResult, Revocation, Revocations, RobotAction, RobotRecord,
    RobotStatus,
};

use crate::read::read_result;
use crate::{Client, ClientError};

/// Most log entries that a call without digests reads. Each takes two round trips.
const LOG_READ_COUNT_MAX: usize = 200;

impl Client {
    /// Returns the revocations that cover each of `robots` at the version in its record.
    pub async fn get_revocations(
        &self,
        robots: &[(RobotId, RobotRecord)],
    ) -> Result<Vec<Revocations>, ClientError> {
        self.get_revocations_including(robots, &[]).await
    }

    /// Does [`Self::get_revocations`], and fails unless it can tell for each robot whether the changes of `digests` cover it.
    pub(crate) async fn get_revocations_including(
        &self,
        robots: &[(RobotId, RobotRecord)],
        digests: &[DecisionDigest],
    ) -> Result<Vec<Revocations>, ClientError> {
        let mut revocations = Vec::from_iter(robots.iter().map(|(_, record)| Revocations {
            recorded: Vec::new(),
            has_unrecorded: record.status == RobotStatus::Revoked,
        }));
        let result_chunks = revocations.chunks_mut(PAGE_ROBOT_COUNT_MAX);
        for (chunk, results) in robots.chunks(PAGE_ROBOT_COUNT_MAX).zip(result_chunks) {
            let query = Query::Revocations(chunk.iter().map(|(id, _)| id.clone()).collect());
            let page = read_result!(self, query, QueryResult::Revocations(page) => page)?;
            for (((_, record), result), (version, stored)) in chunk.iter().zip(results).zip(page) {
                // This read can lack an unacknowledged revocation that the record includes.
                if version == record.version {
                    *result = stored;
                }
            }
        }
        let read_count_max = if digests.is_empty() {
            LOG_READ_COUNT_MAX
        } else {
            usize::MAX
        };
        match self
            .add_logged_revocations(robots, digests, &mut revocations, read_count_max)
            .await
        {
            Ok(()) => Ok(revocations),
            Err(ClientError::LogUnavailable(_)) if digests.is_empty() => Ok(revocations),
            Err(error) => Err(error),
        }
    }

    /// Follows each robot with unrecorded revocations back to its last enrolment or reinstatement.
    /// `has_unrecorded` is cleared only if that finds a single revocation, or only `digests`, because
    /// replicas cannot lift one of several that they did not record.
    async fn add_logged_revocations(
        &self,
        robots: &[(RobotId, RobotRecord)],
        digests: &[DecisionDigest],
        revocations: &mut [Revocations],
        read_count_max: usize,
    ) -> Result<(), ClientError> {
        let (mut cursors, mut results) = (Vec::new(), BTreeMap::new());
        for ((robot_id, record), revocations) in robots.iter().zip(revocations) {
            if revocations.has_unrecorded {
                cursors.push((robot_id, record.last_sequence));
                results.insert(robot_id, (revocations, Vec::new()));
            }
        }
        self.walk_histories::<()>(cursors, read_count_max, |entry, change, mut is_complete| {
            let (revocations, lifted) = results
                .get_mut(&change.robot_id)
                .expect("each cursor has a result");
            let (sequence, digest) = (entry.record.sequence, entry.record.digest);
            match change.action {
                RobotAction::Revoke | RobotAction::Block if !lifted.contains(&digest) => {
                    let revocation = Revocation { sequence, digest };
                    if let Err(index) = revocations.recorded.binary_search(&revocation) {
                        revocations.recorded.insert(index, revocation);
                    }
                }
                RobotAction::LiftRevocation { digest, .. } => lifted.push(digest),
                RobotAction::Enrol { .. }
                | RobotAction::Reinstate { .. }
                | RobotAction::Release { .. } => is_complete = true,
                _ => {}
            }
            let is_named = |revocation: &Revocation| digests.contains(&revocation.digest);
            let can_lift_all = is_complete
                && match &revocations.recorded[..] {
                    [] => false,
                    [_] => true,
                    recorded => recorded.iter().all(is_named),
                };
            revocations.has_unrecorded = !can_lift_all;
            ControlFlow::Continue(!is_complete)
        })
        .await?;
        Ok(())
    }
}
