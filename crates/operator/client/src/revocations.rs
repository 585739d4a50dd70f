//! Finds the revocations that cover robots: in the state, or for rules version 1 in the audit log.

use std::collections::BTreeMap;

use qlease_core::RobotId;
use qlease_registry::limits::PAGE_ROBOT_COUNT_MAX;
use qlease_registry::{
    DecisionDigest, Outcome, Query, QueryResult, Revocation, Revocations, RobotAction, RobotRecord,
    RobotStatus, RulesVersion,
};

use crate::log::LogReader;
use crate::{Client, ClientError};

/// Most log entries that one call reads. Each takes two round trips.
const LOG_READ_COUNT_MAX: usize = 200;

/// The robots whose next older change is in one log entry: each one's index in the result, and the
/// revocations that newer changes lifted from it.
type PendingRobots<'a> = BTreeMap<&'a RobotId, (usize, Vec<DecisionDigest>)>;

impl Client {
    /// Returns the revocations that cover each of `robots` at the version in its record.
    pub async fn get_revocations(
        &self,
        robots: &[(RobotId, RobotRecord)],
    ) -> Result<Vec<Revocations>, ClientError> {
        let mut revocations = Vec::from_iter(robots.iter().map(|(_, record)| Revocations {
            recorded: Vec::new(),
            has_unrecorded: record.status == RobotStatus::Revoked,
        }));
        if self.get_rules_version().await? >= RulesVersion::V2 {
            let result_chunks = revocations.chunks_mut(PAGE_ROBOT_COUNT_MAX);
            for (chunk, results) in robots.chunks(PAGE_ROBOT_COUNT_MAX).zip(result_chunks) {
                let robot_ids = chunk.iter().map(|(id, _)| id.clone()).collect();
                let QueryResult::Revocations(page) =
                    self.run_query(Query::Revocations(robot_ids)).await?
                else {
                    return Err(ClientError::UnexpectedResult);
                };
                for (((_, record), result), (version, stored)) in
                    chunk.iter().zip(results).zip(page)
                {
                    // This read can lack an unacknowledged revocation that the record includes.
                    if version == record.version {
                        *result = stored;
                    }
                }
            }
        }
        match self.add_logged_revocations(robots, &mut revocations).await {
            Ok(()) | Err(ClientError::LogUnavailable(_)) => Ok(revocations),
            Err(error) => Err(error),
        }
    }

    /// Follows each robot with unrecorded revocations back to its last enrolment or reinstatement.
    /// `has_unrecorded` is cleared only if that finds a single revocation, because replicas cannot
    /// lift one of several that they did not record.
    async fn add_logged_revocations(
        &self,
        robots: &[(RobotId, RobotRecord)],
        revocations: &mut [Revocations],
    ) -> Result<(), ClientError> {
        let mut pending: BTreeMap<u64, PendingRobots<'_>> = BTreeMap::new();
        for (index, (robot_id, record)) in robots.iter().enumerate() {
            if revocations[index].has_unrecorded {
                pending
                    .entry(record.last_sequence)
                    .or_default()
                    .insert(robot_id, (index, Vec::new()));
            }
        }
        for _ in 0..LOG_READ_COUNT_MAX {
            let Some((sequence, mut entry_robots)) = pending.pop_last() else {
                break;
            };
            let page = LogReader::new(self, sequence, sequence).read_page().await?;
            let Some(entry) = page.and_then(|mut entries| entries.pop()) else {
                break;
            };
            let revocation = Revocation {
                sequence,
                digest: entry.record.digest,
            };
            let changes = entry.signed.decision.command.get_robot_changes();
            for (change, outcome) in changes.iter().zip(&entry.record.outcomes).rev() {
                let &Outcome::Applied {
                    mut previous_sequence,
                    ..
                } = outcome
                else {
                    continue;
                };
                let Some((robot_id, (index, mut lifted))) =
                    entry_robots.remove_entry(&change.robot_id)
                else {
                    continue;
                };
                let Revocations {
                    recorded,
                    has_unrecorded,
                } = &mut revocations[index];
                match change.action {
                    RobotAction::Revoke | RobotAction::Block
                        if !lifted.contains(&revocation.digest) =>
                    {
                        if let Err(insert_index) = recorded.binary_search(&revocation) {
                            recorded.insert(insert_index, revocation);
                        }
                    }
                    RobotAction::LiftRevocation { digest, .. } => lifted.push(digest),
                    RobotAction::Enrol { .. }
                    | RobotAction::Reinstate { .. }
                    | RobotAction::Release { .. } => previous_sequence = 0,
                    _ => {}
                }
                if previous_sequence == 0 {
                    *has_unrecorded = recorded.len() != 1;
                } else if previous_sequence == sequence {
                    entry_robots.insert(robot_id, (index, lifted));
                } else {
                    pending
                        .entry(previous_sequence)
                        .or_default()
                        .insert(robot_id, (index, lifted));
                }
            }
        }
        Ok(())
    }
}
