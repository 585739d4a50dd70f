//! Finds the decisions that make up one change.
//!
//! A large change is split into batches, and a revocation without a quorum gets a further decision
//! for the IDs that were misspelled. All of them share their creation time, author and reason.

use std::collections::BTreeSet;

use futures::stream::{FuturesUnordered, StreamExt};
use qlease_core::{Digest, WallTime};
use qlease_registry::{
    Decision, DecisionDigest, LogEntry, LogFilter, LogSearch, Query, QueryResult, Revocations,
    StoredDecision, split_reason,
};

use crate::read::read_result;
use crate::{Client, ClientError};

/// Returns what the decisions of one change have in common. Older changes sort first.
pub(crate) fn get_change_identity(decision: &Decision) -> (WallTime, Digest, &str) {
    (decision.created_at, decision.author, &decision.reason)
}

impl Client {
    /// Returns `digests` and those of `robot_revocations` that belong to the same changes.
    pub(crate) async fn expand_to_changes(
        &self,
        digests: &[DecisionDigest],
        robot_revocations: &[Revocations],
    ) -> Result<BTreeSet<DecisionDigest>, ClientError> {
        let mut expanded = BTreeSet::from_iter(digests.iter().copied());
        let other_sequences: BTreeSet<_> = robot_revocations
            .iter()
            .flat_map(|revocations| &revocations.recorded)
            .filter(|revocation| !expanded.contains(&revocation.digest))
            .map(|revocation| revocation.sequence)
            .collect();
        if other_sequences.is_empty() {
            return Ok(expanded);
        }
        for digest in digests {
            let Some(given) = self.find_fleet_entry(*digest).await?.filter(is_revocation) else {
                continue;
            };
            let identity = get_change_identity(&given.signed.decision);
            for sequence in self
                .narrow_by_author_and_reason(&other_sequences, &given)
                .await?
            {
                let other = self.read_log_entry(sequence).await?;
                if is_revocation(&other) && get_change_identity(&other.signed.decision) == identity
                {
                    expanded.insert(other.record.digest);
                }
            }
        }
        Ok(expanded)
    }

    /// Finds the entry with `digest` in this cell's log, or else in that of another cell that answers.
    pub(crate) async fn find_fleet_entry(
        &self,
        digest: DecisionDigest,
    ) -> Result<Option<LogEntry>, ClientError> {
        match self.find_stored_decision(digest).await? {
            Some(StoredDecision::Record(record)) => {
                return self.find_log_entry(record.sequence).await;
            }
            Some(StoredDecision::Pruned(_)) => return Ok(None),
            None => {}
        }
        let mut reads = FuturesUnordered::new();
        for cell in self.iter_other_cells() {
            reads.push(async move { (cell, cell.find_decision(digest).await) });
        }
        while let Some((cell, result)) = reads.next().await {
            if let Ok(Some(record)) = result {
                return cell.find_log_entry(record.sequence).await;
            }
        }
        Ok(None)
    }

    /// Returns a subset of `sequences` with all the decisions that have the author and reason of `given`.
    async fn narrow_by_author_and_reason(
        &self,
        sequences: &BTreeSet<u64>,
        given: &LogEntry,
    ) -> Result<BTreeSet<u64>, ClientError> {
        let (mut matches, mut next_sequence) = (BTreeSet::new(), u64::MAX);
        while let Some(&first_sequence) = sequences.first()
            && let Some(&last_sequence) = sequences.range(..=next_sequence).next_back()
        {
            let query = Query::LogMatches(LogSearch {
                filter: LogFilter {
                    // One key can have another name in each cell.
                    operator: (given.signed.decision.cluster_id == self.get_cluster_id())
                        .then(|| given.get_author_name().into()),
                    reason: Some(split_reason(&given.signed.decision.reason).1.into()),
                    ..LogFilter::default()
                },
                first_sequence,
                last_sequence,
                limit: u32::MAX,
            });
            let page = read_result!(self, query, QueryResult::LogMatches(page) => page)?;
            matches.extend(page.sequences);
            next_sequence = page.next_sequence;
        }
        Ok(&matches & sequences)
    }
}

/// An import also revokes robots, but for unrelated causes that must not be lifted together.
fn is_revocation(entry: &LogEntry) -> bool {
    let mut changes = entry.signed.decision.command.get_robot_changes().iter();
    changes.all(|change| change.action.is_revocation())
}
