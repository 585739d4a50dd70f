//! Exports the log or the state of a running cluster.

use qlease_core::{EpochChange, TrustBundle};
use qlease_registry::{ArchiveEnd, LogHead, LogOrigin, Query, QueryResult, StoredDecision};

use super::format::{Checkpoint, Start};
use super::reader::PartReader;
use super::replay::{Replay, VerifiedArchive};
use super::writer::PartWriter;
use super::{ArchiveError, ExportOptions, ExportedPart, list_log_ends};
use crate::log::LogReader;
use crate::read::read_result;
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
        let (start, origin) = match options.read_previous_end()? {
            Some(start) => (self.check_previous_end(start).await?, None),
            None if let Some(end) = self.get_lineage().await?.pruned => {
                let mut bundles = self.list_trust_bundles(end.epoch).await?;
                let bundle = bundles.pop().ok_or(ClientError::UnexpectedResult)?;
                (Start::After(end.head, bundle), None)
            }
            None => {
                let (origin, bundle) = (self.fetch_origin().await?, self.get_first_bundle().await?);
                (Start::new(&origin, &bundle), Some(origin))
            }
        };
        let previous_head = start.compute_head();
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
            .fetch_epoch_chain(start.get_bundle(), |bundle| receipts.verify(bundle).is_ok())
            .await?;
        self.check_output_file(options, &start, head).await?;
        let checkpoint = Checkpoint::Receipts(receipts);
        let origin = origin.as_ref();
        let mut writer =
            PartWriter::create(options, start, origin, &epoch_changes, head, checkpoint)?;
        let mut log = LogReader::new(self, previous_head.sequence + 1, head.sequence);
        while let Some(entries) = log.read_next_page().await? {
            for entry in entries {
                on_progress(
                    entry.record.sequence - previous_head.sequence,
                    decision_count,
                );
                writer.write_entry(entry, options.keeps_signatures)?;
            }
        }
        Ok(ExportedPart {
            decision_count,
            head,
            archive: writer.finish_part(export_time, verify_part)?,
        })
    }

    /// Writes a first part that has the current state and no entry, and so needs no audit log.
    pub async fn export_state(
        &self,
        options: &ExportOptions,
    ) -> Result<ExportedPart, ArchiveError> {
        let export_time = self.read_cluster_time().await;
        let (origin, certificate) = self.fetch_state().await?;
        let (head, bundle) = (origin.compute_head(), self.get_first_bundle().await?);
        let epoch_changes = self
            .fetch_epoch_chain(&bundle, |bundle| bundle.epoch >= certificate.epoch)
            .await?;
        let (start, checkpoint) = (Start::new(&origin, &bundle), Checkpoint::State(certificate));
        self.check_output_file(options, &start, head).await?;
        let writer = PartWriter::create(
            options,
            start,
            Some(&origin),
            &epoch_changes,
            head,
            checkpoint,
        )?;
        Ok(ExportedPart {
            decision_count: 0,
            head,
            archive: writer.finish_part(export_time, verify_part)?,
        })
    }

    async fn check_output_file(
        &self,
        options: &ExportOptions,
        start: &Start,
        end: LogHead,
    ) -> Result<(), ArchiveError> {
        let (lineage, cluster_id) = (self.get_lineage().await?, self.get_trust_bundle().cluster);
        options.check_replacement(start, &list_log_ends(&lineage, cluster_id, end.sequence))
    }

    /// A restored cluster has the decisions of its source too, but its signatures cannot continue them.
    async fn check_previous_end(&self, start: Start) -> Result<Start, ArchiveError> {
        let head = start.compute_head();
        if start.get_bundle().cluster != self.get_trust_bundle().cluster {
            return Err(ArchiveError::UnrelatedPart);
        }
        self.find_archive_end(head).await?;
        Ok(start)
    }

    /// Fails unless the log has `head`, or starts directly after it.
    pub(crate) async fn find_archive_end(&self, head: LogHead) -> Result<ArchiveEnd, ArchiveError> {
        let end = match self.find_stored_decision(head.decision_digest).await? {
            Some(StoredDecision::Record(record)) => Some(ArchiveEnd::from(&record)),
            Some(StoredDecision::Pruned(_)) => self.get_lineage().await?.pruned,
            None => None,
        };
        match end {
            Some(end) if end.head == head => Ok(end),
            Some(end) if end.head.decision_digest != head.decision_digest => {
                Err(ArchiveError::PrunedSuccessor {
                    first_sequence: head.sequence + 1,
                    last_sequence: end.head.sequence,
                })
            }
            _ => Err(ArchiveError::UnrelatedPart),
        }
    }

    pub(crate) async fn fetch_origin(&self) -> Result<LogOrigin, ClientError> {
        let Some(start) = self.get_lineage().await?.log_start else {
            return Ok(LogOrigin::Genesis(self.get_genesis().await?));
        };
        let mut pages = Vec::new();
        for index in 0..start.page_count {
            pages.push(
                read_result!(self, Query::BasePage(index), QueryResult::BasePage(page) => page)?,
            );
        }
        Ok(LogOrigin::Base(start.head, pages))
    }

    /// Returns the changes from `first_bundle` to the first epoch whose bundle `is_signer`.
    async fn fetch_epoch_chain(
        &self,
        first_bundle: &TrustBundle,
        is_signer: impl Fn(&TrustBundle) -> bool,
    ) -> Result<Vec<EpochChange>, ClientError> {
        let mut chain = Vec::new();
        let mut bundle = first_bundle.clone();
        while !is_signer(&bundle) {
            let changes = fetch_epoch_changes(&self.transport, &bundle, self.timeout).await;
            for change in changes.map_err(ClientError::NoQuorum)? {
                bundle = change.next_bundle.clone();
                chain.push(change);
                if is_signer(&bundle) {
                    break;
                }
            }
        }
        Ok(chain)
    }
}

/// Replays a first part, and checks the hash chain of any other.
fn verify_part(mut part: PartReader<'_>) -> Result<Option<VerifiedArchive>, ArchiveError> {
    let Some(origin) = part.origin.take() else {
        return part.verify_hash_chain().map(|()| None);
    };
    let mut replay = Replay::new(&origin, part.header.start.get_bundle(), false)?;
    replay.add_part(part, &mut |_| Ok(()))?;
    replay.into_archive().map(Some)
}
