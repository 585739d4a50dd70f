//! Exports the log of a running cluster.

use qlease_core::{EpochChange, TrustBundle, WallTime};
use qlease_registry::{Acknowledgement, LogHead};

use super::format::{Checkpoint, Start};
use super::replay::Replay;
use super::writer::PartWriter;
use super::{ArchiveError, ExportOptions, ExportedPart};
use crate::log::LogReader;
use crate::transport::fetch_epoch_changes;
use crate::{Client, ClientError};

impl Client {
    /// Writes the decisions acknowledged so far. Calls `on_progress` with the written and the total
    /// entry count.
    pub async fn export_archive(
        &self,
        options: &ExportOptions,
        on_progress: impl Fn(u64, u64),
    ) -> Result<ExportedPart, ArchiveError> {
        let start = match options.read_previous_end()? {
            Some(start) => start,
            None => Start::Genesis(self.get_genesis().await?),
        };
        let previous_head = start.compute_head();
        if let Start::After(..) = start {
            let record = self.find_decision(previous_head.decision_digest).await?;
            if record.as_ref().map(LogHead::from) != Some(previous_head) {
                return Err(ArchiveError::UnrelatedPart);
            }
        }
        // In this order, `head` covers every decision that was acknowledged before `export_time`.
        let export_time = self.read_cluster_time().await;
        let head = self.get_log_head().await?;
        if head.sequence == 0 {
            return Err(ArchiveError::EmptyLog);
        }
        let decision_count = head
            .sequence
            .checked_sub(previous_head.sequence)
            .ok_or(ArchiveError::UnrelatedPart)?;
        let receipts = match self.get_acknowledgement(head.decision_digest).await {
            // An export submits no decision whose outcome could be unknown.
            Err(ClientError::OutcomeUnknown { details, .. }) => Err(ClientError::NoQuorum(details)),
            result => result,
        }?;
        let epoch_changes = self
            .fetch_epoch_chain(start.get_bundle(), &receipts)
            .await?;
        let mut writer = PartWriter::create(
            options,
            start,
            &epoch_changes,
            head,
            Checkpoint::Receipts(receipts),
        )?;
        let mut log = LogReader::new(self, previous_head.sequence + 1, head.sequence);
        while let Some(entries) = log.read_page().await? {
            for entry in entries {
                on_progress(
                    entry.record.sequence - previous_head.sequence,
                    decision_count,
                );
                writer.write_entry(entry, options.keeps_signatures)?;
            }
        }
        let archive = writer.finish_part(export_time, |part| {
            let Start::Genesis(genesis) = &part.header.start else {
                return part.verify_hash_chain().map(|()| None);
            };
            let mut replay = Replay::new(genesis)?;
            replay.add_part(part)?;
            replay.into_archive().map(Some)
        })?;
        Ok(ExportedPart {
            decision_count,
            head,
            archive,
        })
    }

    /// Returns the median of the replicas' clocks, if a quorum answers.
    async fn read_cluster_time(&self) -> Option<WallTime> {
        let replicas = self.get_cluster_health().await.replicas.into_iter();
        let mut times =
            Vec::from_iter(replicas.filter_map(|replica| Some(replica.status?.wall_time)));
        times.sort_unstable();
        (times.len() >= self.get_trust_bundle().get_quorum_size()).then(|| times[times.len() / 2])
    }

    /// Returns the changes from `first_bundle` to the first epoch whose replicas signed `checkpoint`.
    async fn fetch_epoch_chain(
        &self,
        first_bundle: &TrustBundle,
        checkpoint: &Acknowledgement,
    ) -> Result<Vec<EpochChange>, ClientError> {
        let mut chain = Vec::new();
        let mut bundle = first_bundle.clone();
        while checkpoint.verify(&bundle).is_err() {
            let changes = fetch_epoch_changes(&self.transport, &bundle, self.timeout).await;
            for change in changes.map_err(ClientError::NoQuorum)? {
                bundle = change.next_bundle.clone();
                chain.push(change);
                if checkpoint.verify(&bundle).is_ok() {
                    break;
                }
            }
        }
        Ok(chain)
    }
}
