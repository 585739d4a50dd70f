//! Keeps a late removal from reversing trust that was added since its signature.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use qlease_core::RobotId;
use qlease_registry::{Command, LogEntry, RemovalGuard, RobotDetails, SignedDecision};

use super::state::SignedChange;
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::robot_details::DetailScope;
use crate::{Client, ClientError, format_time};

/// Most log entries that are read for descriptions. Each can be a whole import.
const DESCRIBED_ENTRY_COUNT_MAX: usize = 8;
/// Most robots that the question before a resend names.
const NAMED_ROBOT_COUNT_MAX: usize = 10;

impl Client {
    /// Holds each pending decision from `first_index` on that must wait for a confirmation, and guards
    /// the others.
    ///
    /// A guard needs a quorum and rules version 5. Otherwise the check uses the state of f + 1
    /// replicas, which are enough to send a revocation, and holds a decision for any of its robots.
    pub(super) async fn check_added_trust(
        &self,
        change: &mut SignedChange,
        first_index: usize,
    ) -> Result<(), ClientError> {
        let indexes = Vec::from_iter((first_index..change.states.len()).filter(|&index| {
            change.states[index].is_pending()
                && super::file::only_removes_trust(&change.decisions[index])
        }));
        if indexes.is_empty() || !change.is_repeated {
            return Ok(());
        }
        let probe_client = self.with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT));
        let (client, checked_sequence) = match probe_client.get_replicated_log_head().await {
            Ok(head) => (
                self.clone(),
                self.has_latest_rules().await?.then_some(head.sequence),
            ),
            Err(ClientError::NoQuorum(_)) => (self.with_stale_reads(), None),
            Err(error) => return Err(error),
        };
        for index in indexes {
            let digest = change.decisions[index].compute_digest();
            change.states[index].is_held = false;
            if client.find_stored_decision(digest).await?.is_some() {
                continue;
            }
            let withheld_indexes = client.find_withheld_entries(change, index).await?;
            let entry_count = change.decisions[index]
                .decision
                .command
                .get_robot_changes()
                .len();
            match checked_sequence {
                Some(checked_sequence)
                    if withheld_indexes.len() < entry_count && !change.is_file_deleted() =>
                {
                    let guard = RemovalGuard {
                        digest,
                        checked_sequence,
                        withheld_indexes,
                    };
                    self.submit_command(Command::GuardRemoval(guard), "")
                        .await?;
                }
                _ => change.states[index].is_held = !withheld_indexes.is_empty(),
            }
        }
        Ok(())
    }

    async fn find_withheld_entries(
        &self,
        change: &mut SignedChange,
        index: usize,
    ) -> Result<BTreeSet<u16>, ClientError> {
        let entries = change.decisions[index].decision.command.get_robot_changes();
        let baseline = &change.plan.baseline;
        let robot_ids = entries.iter().map(|entry| entry.robot_id.clone()).collect();
        let robots = self.read_trust(robot_ids, baseline.known_sequence).await?;
        for (entry, (robot_id, details)) in entries.iter().zip(robots) {
            if let Some(sequence) = baseline.find_added_trust(entry, &details)
                && sequence > change.confirmed_sequence
            {
                let known = change.added_trust.entry(robot_id).or_default();
                if sequence > *known {
                    (*known, change.held_description) = (sequence, None);
                }
            }
        }
        let withheld = (0..)
            .zip(entries)
            .filter(|(_, entry)| change.added_trust.contains_key(&entry.robot_id));
        Ok(withheld.map(|(index, _)| index).collect())
    }

    /// Without the audit log, the changes that the facts omit stay unknown.
    async fn read_trust(
        &self,
        robot_ids: Vec<RobotId>,
        known_sequence: u64,
    ) -> Result<Vec<(RobotId, RobotDetails)>, ClientError> {
        let mut robots = self.read_stored_details(robot_ids).await?;
        match self
            .add_omitted_changes(&mut robots, DetailScope::TrustAfter(known_sequence))
            .await
        {
            Ok(()) | Err(ClientError::LogUnavailable(_)) => Ok(robots),
            Err(error) => Err(error),
        }
    }

    /// Says why the decisions of `change` are held.
    pub(super) async fn describe_held_change(&self, change: &mut SignedChange) -> String {
        if let Some(description) = &change.held_description {
            return description.clone();
        }
        let named = change.added_trust.iter().take(NAMED_ROBOT_COUNT_MAX);
        let client = self.with_stale_reads();
        let mut causes = client
            .describe_trust(named.map(|(id, sequence)| (id, *sequence)).collect())
            .await;
        if let other_count @ 1.. = change.added_trust.len() - causes.len() {
            causes.push(format!("{other_count} more robots gained trust"));
        }
        let description = format!(
            "the change was signed at {}, and {} {}",
            format_time(change.decisions[0].decision.created_at),
            if change.plan.baseline.is_current {
                "since then"
            } else {
                "possibly after that"
            },
            causes.join(", and ")
        );
        change.held_description.insert(description).clone()
    }

    /// Describes the trust that the applied removals of `change` reversed and that its plan had not seen.
    pub(super) async fn list_reversed_entries(
        &self,
        change: &SignedChange,
    ) -> Result<Vec<String>, ClientError> {
        let (baseline, mut entries) = (&change.plan.baseline, change.list_applied_entries());
        let undone_ids =
            BTreeSet::from_iter(change.undone_ids.iter().map(|undone| undone.id.as_str()));
        entries.retain(|entry| {
            entry.change.action.only_removes_trust()
                && !entry.follows_baseline(baseline)
                && !undone_ids.contains(entry.change.robot_id.as_str())
        });
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let robot_ids = entries
            .iter()
            .map(|entry| entry.change.robot_id.clone())
            .collect();
        let robots = self.read_trust(robot_ids, baseline.known_sequence).await?;
        let reversed = entries
            .iter()
            .zip(&robots)
            .filter_map(|(entry, (robot_id, details))| {
                let facts = &details.facts;
                let sequences = [
                    facts.trust_added_sequence,
                    facts.trust_restored_sequence,
                    facts.omitted_sequence,
                ];
                let is_unseen = |sequence: &u64| {
                    (baseline.known_sequence + 1..entry.sequence).contains(sequence)
                };
                Some((robot_id, sequences.into_iter().find(is_unseen)?))
            });
        Ok(self.describe_trust(reversed.collect()).await)
    }

    /// Describes the change of each robot at its sequence, with its author if the log is readable soon.
    async fn describe_trust(&self, robots: Vec<(&RobotId, u64)>) -> Vec<String> {
        let client = self.with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT));
        let sequences = BTreeSet::from_iter(robots.iter().map(|(_, sequence)| *sequence));
        let newest = sequences.into_iter().rev().take(DESCRIBED_ENTRY_COUNT_MAX);
        let reads = newest
            .map(|sequence| tokio::time::timeout(client.timeout, client.read_log_entry(sequence)));
        let entries = Vec::from_iter(join_all(reads).await.into_iter().flatten().flatten());
        let additions = BTreeMap::from_iter(entries.iter().flat_map(|entry| {
            let changes = list_additions(&entry.signed);
            changes.map(move |change| {
                (
                    (&change.robot_id, entry.record.sequence),
                    (entry, &change.action),
                )
            })
        }));
        let describe_robot = |(robot_id, sequence)| match additions.get(&(robot_id, sequence)) {
            Some((entry, action)) => describe_entry(entry, action.get_name(), robot_id),
            None => format!("{robot_id} may have gained trust at log sequence {sequence}"),
        };
        robots.into_iter().map(describe_robot).collect()
    }
}

fn list_additions(signed: &SignedDecision) -> impl Iterator<Item = &qlease_registry::RobotChange> {
    let changes = signed.decision.command.get_robot_changes().iter();
    changes.filter(|change| change.action.adds_trust())
}

fn describe_entry(entry: &LogEntry, action_name: &str, robot_id: &RobotId) -> String {
    format!(
        "{} applied `{action_name}` to {robot_id} (at {}, log sequence {})",
        entry.get_author_name(),
        format_time(entry.get_time()),
        entry.record.sequence
    )
}
