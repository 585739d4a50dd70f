//! Finds how far an archive allows a cluster to prune its log.

use qlease_registry::ArchiveEnd;

use super::reader::PartReader;
use super::replay::check_continuity;
use super::{ArchiveError, PartError, PartSource};
use crate::{Client, ClientError};

/// The decisions that both the cluster and an archive hold.
#[derive(Clone, Copy, Debug)]
pub struct PruningPlan {
    /// The last of them.
    pub end: ArchiveEnd,
    /// Their number.
    pub decision_count: u64,
    /// The number of those whose operators' signatures only the cluster has.
    pub unsigned_decision_count: u64,
}

impl Client {
    /// Verifies that `parts` hold every stored decision up to their end, or returns `None` if all of
    /// theirs are pruned. The parts that earlier prunings used can be omitted.
    ///
    /// It replays nothing: the log hash at the end, which a quorum confirms, covers every entry.
    pub async fn plan_pruning(
        &self,
        parts: &[impl PartSource],
    ) -> Result<Option<PruningPlan>, PartError> {
        let name_part = |index| move |cause| PartError { index, cause };
        let convert_error = |error: ClientError| name_part(0)(error.into());
        let start_sequence = self.get_start_sequence().await.map_err(convert_error)?;
        let cluster_id = self.get_cluster_id();
        let (mut previous_end, mut unsigned_decision_count) = (None, 0);
        for (index, source) in parts.iter().enumerate() {
            let mut verify_part = || {
                let mut part = PartReader::open(source)?;
                let (start, first_bundle) = (&part.header.start, part.header.start.get_bundle());
                match (&previous_end, start.compute_head().sequence) {
                    _ if first_bundle.cluster != cluster_id => Err(ArchiveError::OtherCluster),
                    (Some(end), _) => check_continuity(Some(end), start),
                    (None, sequence) if sequence <= start_sequence => Ok(()),
                    (None, last_sequence) => Err(ArchiveError::UnarchivedDecisions {
                        first_sequence: start_sequence + 1,
                        last_sequence,
                    }),
                }?;
                while let Some((entry, has_signatures)) = part.read_entry()? {
                    let is_own = entry.signed.decision.cluster_id == cluster_id;
                    let is_stored = is_own && entry.record.sequence > start_sequence;
                    unsigned_decision_count += u64::from(is_stored && !has_signatures);
                }
                Ok((part.header.end, part.newest_bundle))
            };
            previous_end = Some(verify_part().map_err(name_part(index))?);
        }
        let Some((head, bundle)) = previous_end.filter(|(head, _)| head.sequence > start_sequence)
        else {
            return Ok(None);
        };
        let name_last_part = name_part(parts.len() - 1);
        let end = (self.find_archive_end(head).await).map_err(name_last_part)?;
        // With other keys, the archive would not verify offline, and no later part could continue it.
        let bundles = self
            .list_trust_bundles(bundle.epoch.min(self.get_trust_bundle().epoch))
            .await;
        if bundles.map_err(convert_error)?.last() != Some(&bundle) {
            return Err(name_last_part(ArchiveError::OtherCluster));
        }
        Ok(Some(PruningPlan {
            end,
            decision_count: head.sequence.saturating_sub(start_sequence),
            unsigned_decision_count,
        }))
    }
}
