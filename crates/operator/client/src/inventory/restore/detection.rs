//! Detects whether a cluster was recovered from a backup, so that its log's sequences started anew.

use qlease_registry::RulesVersion;

use super::REMOVAL_REASON_MARKER;
use crate::archive::VerifiedArchive;
use crate::{AuditFilter, Client, ClientError, format_time};

/// Every release has written these two parts of a restore's reason.
const REASON_PREFIX: &str = "restored from cluster";
const REASON_INFIX: &str = "at log sequence";

/// The most log entries in one search, and so the most progress that a cancellation loses.
const SEARCH_ENTRY_COUNT_MAX: u64 = 10_000;

/// The most decisions in memory at once.
const MATCH_BATCH_SIZE: usize = 10;

/// Returns the reason of the decisions that restore `archive`.
pub fn format_restore_reason(archive: &VerifiedArchive) -> String {
    format!(
        "{}{} ({})",
        format_reason_prefix(archive),
        archive.registry.log_head().sequence,
        format_time(archive.get_end_time())
    )
}

/// Returns the part of that reason before the log sequence.
pub(super) fn format_reason_prefix(archive: &VerifiedArchive) -> String {
    let cluster_id = archive.registry.get_trust_bundle().cluster;
    format!("{REASON_PREFIX} {cluster_id} {REASON_INFIX} ")
}

/// Returns the backup's cluster ID if `reason` starts with a result of [`format_restore_reason`].
pub(crate) fn parse_source_cluster(reason: &str) -> Option<String> {
    let (cluster_id, _) = reason
        .strip_prefix(REASON_PREFIX)?
        .split_once(REASON_INFIX)?;
    Some(cluster_id.trim().into())
}

/// Returns the cluster ID and the last log sequence of the backup whose restore wrote `reason`.
/// The result is `None` for a copied removal, whose reason can be that of an earlier recovery.
pub(crate) fn parse_source_position(reason: &str) -> Option<(String, u64)> {
    let cluster_id = parse_source_cluster(reason)?;
    let (_, suffix) = reason.split_once(REASON_INFIX)?;
    let sequence = suffix.split_whitespace().next()?.parse().ok()?;
    (!reason.contains(REMOVAL_REASON_MARKER)).then_some((cluster_id, sequence))
}

/// Returns whether `reason` contains a result of [`format_restore_reason`].
pub fn is_restore_reason(reason: &str) -> bool {
    reason
        .split_once(REASON_PREFIX)
        .is_some_and(|(_, rest)| rest.contains(REASON_INFIX))
}

/// Searches each entry of one cluster's log at most once.
#[derive(Debug, Default)]
pub struct RestoreDetector {
    searched_sequence: u64,
    is_restored: bool,
}

impl RestoreDetector {
    /// Returns whether the cluster was created from a backup, or has a decision of a restore.
    pub async fn detect_restore(&mut self, client: &Client) -> Result<bool, ClientError> {
        if self.searched_sequence == 0 && !self.is_restored {
            // Only `copy_configuration` puts sites into a genesis state.
            self.is_restored = !client.get_genesis().await?.sites.is_empty();
        }
        let head_sequence = client.get_log_head().await?.sequence;
        while !self.is_restored && self.searched_sequence < head_sequence {
            let can_filter = client.get_rules_version().await? >= RulesVersion::V2;
            let filter = AuditFilter {
                reason: can_filter.then(|| REASON_PREFIX.into()),
                ..AuditFilter::default()
            };
            let last_sequence = head_sequence.min(self.searched_sequence + SEARCH_ENTRY_COUNT_MAX);
            let sequences = self.searched_sequence + 1..=last_sequence;
            let mut search = client.search_decisions(&filter, sequences).await?;
            while !self.is_restored
                && let decisions @ [_, ..] = &search.read_matches(MATCH_BATCH_SIZE).await?[..]
            {
                self.is_restored = decisions
                    .iter()
                    .any(|decision| is_restore_reason(&decision.reason));
            }
            self.searched_sequence = last_sequence;
        }
        Ok(self.is_restored)
    }
}
