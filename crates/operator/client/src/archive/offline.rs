//! Makes a backup from the logs of stopped replicas, any of which may be false.
//!
//! A commit certificate proves what the backup holds. Only counting shows that nothing follows: an
//! acknowledged decision is on the disks of a quorum, except those of faulty replicas (R2).

use std::cmp::{Reverse, min_by_key};
use std::collections::BTreeSet;
use std::iter::once;

use qlease_consensus::CommittedBlock;
use qlease_core::{Digest, Epoch, EpochChange, Height, ReplicaId, TrustBundle};
use qlease_registry::{Command, ConfigurationChange, LogEntry, LogHead, LogOrigin};
use serde::Serialize;

use super::final_block::{FinalBlock, list_decisions, verify_certificate};
use super::format::{Checkpoint, Start};
use super::replay::{Replay, check_checkpoint_epoch, replay_archive};
use super::writer::PartWriter;
use super::{ArchiveError, ExportOptions, ExportedPart, PartError, list_log_ends};

/// The unverified content of a data directory.
#[allow(missing_debug_implementations, reason = "it holds a closure")]
pub struct SurvivingLog {
    /// The state from which the log replays.
    pub origin: LogOrigin,
    /// The last pruned decision, up to which the directory has no entry.
    pub pruned_head: Option<LogHead>,
    /// The bundle of the cluster's first epoch.
    pub first_bundle: TrustBundle,
    /// The certified epoch changes, oldest first.
    pub epoch_changes: Vec<EpochChange>,
    /// The last two blocks, if it has that many, oldest first.
    pub last_blocks: Vec<CommittedBlock>,
    /// The end of the log.
    pub head: LogHead,
    /// The fingerprint of its replica's identity key, or `None` if that replica was still rejoining (R6).
    pub owner: Option<Digest>,
    /// Whether a commit after `head` is torn or damaged.
    pub has_dropped_commit: bool,
    /// Whether the record that would show a truncation of the log is damaged or missing.
    pub has_lost_progress_record: bool,
    /// Reads the entry with a sequence.
    pub read_entry: Box<dyn Fn(u64) -> Result<LogEntry, String>>,
}

/// The result of [`create_offline_backup`].
#[derive(Debug)]
pub struct OfflineBackup {
    /// `None` if no directory proves its log.
    pub part: Option<ExportedPart>,
    /// One report for each directory, in the given order.
    pub directories: Vec<DirectoryReport>,
    /// The backup has every acknowledged decision if at most this many of the directories without a
    /// problem were falsified or rolled back. If it is `None`, the backup may lack some in any case.
    pub tolerated_fault_count: Option<usize>,
}

/// What one directory contributes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DirectoryReport {
    /// The replica that it names as its owner.
    pub replica_id: Option<ReplicaId>,
    /// The fingerprint of that replica's identity key.
    pub replica_fingerprint: Option<Digest>,
    /// The length of its log.
    pub decision_count: Option<u64>,
    /// Why it does not count.
    pub problem: Option<String>,
}

/// A log whose epoch changes and last commit certificate are verified.
struct Candidate {
    index: usize,
    log: SurvivingLog,
    block: CommittedBlock,
    block_epoch: Epoch,
}

/// Writes the longest of `logs` that a quorum of the replicas of `trusted_bundle`'s cluster committed.
pub fn create_offline_backup(
    logs: Vec<Result<SurvivingLog, String>>,
    trusted_bundle: &TrustBundle,
    options: &ExportOptions,
) -> Result<OfflineBackup, ArchiveError> {
    let previous_end = options.read_previous_end()?;
    let mut backup = OfflineBackup {
        part: None,
        directories: Vec::new(),
        tolerated_fault_count: None,
    };
    let mut candidates = Vec::new();
    for (index, log) in logs.into_iter().enumerate() {
        let result = log.and_then(|log| {
            Candidate::verify_log(index, log, trusted_bundle).map_err(|error| error.to_string())
        });
        let problem = result.map(|candidate| candidates.push(candidate)).err();
        backup.directories.push(DirectoryReport {
            problem,
            ..DirectoryReport::default()
        });
    }
    candidates.sort_by_key(|candidate| Reverse(candidate.get_position()));
    for (rank, source) in candidates.iter().enumerate() {
        let mut reports = backup.directories.clone();
        // A directory with a damaged log can still prove that a later block was committed.
        let fault_count = count_tolerated_faults(&candidates[rank..], &mut reports)
            .filter(|_| source.get_position() == candidates[0].get_position());
        match source.write_part(&candidates, previous_end.clone(), trusted_bundle, options) {
            Ok(part) => backup.part = Some(part),
            Err(error @ ArchiveError::Io(_)) => return Err(error),
            Err(error) => {
                backup.directories[source.index].problem = Some(error.to_string());
                continue;
            }
        }
        (backup.directories, backup.tolerated_fault_count) = (reports, fault_count);
        break;
    }
    Ok(backup)
}

/// Completes the reports of `candidates`, of which the first is the backup's source.
fn count_tolerated_faults(
    candidates: &[Candidate],
    reports: &mut [DirectoryReport],
) -> Option<usize> {
    let source = &candidates[0];
    let bundle = source.log.iter_bundles().last()?;
    let mut replica_ids = BTreeSet::new();
    for candidate in candidates {
        let mut members = bundle.iter_replica_ids().zip(&bundle.replicas);
        let owner = members
            .find(|(_, keys)| Some(keys.identity_key.compute_fingerprint()) == candidate.log.owner);
        let replica_id = owner.map(|(replica_id, _)| replica_id);
        let problem = match (candidate.check_prefix_of(source), replica_id) {
            (Err(error), _) => Some(error.to_string()),
            (_, None) => Some("its replica was still rejoining, or had been replaced".into()),
            _ if candidate.log.has_dropped_commit => {
                Some("its last commit is torn or damaged".into())
            }
            _ if candidate.log.has_lost_progress_record => {
                Some("its progress.marks is damaged or missing, so its log may be truncated".into())
            }
            (_, Some(id)) => (!replica_ids.insert(id))
                .then(|| format!("another directory also belongs to replica {id}")),
        };
        reports[candidate.index] = DirectoryReport {
            replica_id,
            replica_fingerprint: replica_id.and(candidate.log.owner),
            decision_count: Some(candidate.log.head.sequence),
            problem,
        };
    }
    // A replica that the last block replaces is in no later quorum, even if no closings show that.
    if bundle.epoch == source.block_epoch {
        for signed in list_decisions(&source.block) {
            if let Command::Configure {
                change: ConfigurationChange::ReplaceReplica { replica_id, .. },
                ..
            } = signed.decision.command
            {
                replica_ids.remove(&replica_id);
            }
        }
    }
    let signer_count_min =
        (replica_ids.len() + bundle.get_quorum_size()).checked_sub(bundle.replicas.len())?;
    Some(
        signer_count_min
            .checked_sub(1)?
            .min(bundle.get_fault_count_max()),
    )
}

impl SurvivingLog {
    fn iter_bundles(&self) -> impl DoubleEndedIterator<Item = &TrustBundle> {
        once(&self.first_bundle).chain(self.epoch_changes.iter().map(|change| &change.next_bundle))
    }

    fn compute_start_head(&self) -> LogHead {
        (self.pruned_head).unwrap_or_else(|| self.origin.compute_head())
    }

    fn load_entry(&self, sequence: u64) -> Result<LogEntry, ArchiveError> {
        (self.read_entry)(sequence).map_err(ArchiveError::UnreadableLog)
    }
}

impl ExportOptions {
    /// Replays the parts that hold a log up to `pruned_sequence`.
    fn replay_previous_parts(
        &self,
        bundle: &TrustBundle,
        pruned_sequence: u64,
    ) -> Result<Replay, ArchiveError> {
        let result = replay_archive(&self.previous_files, bundle, false, &mut |_| Ok(()));
        result.map_err(|PartError { index, cause }| match cause {
            ArchiveError::MissingPart { .. } if index == 0 => {
                ArchiveError::PrunedDirectory(pruned_sequence)
            }
            cause => ArchiveError::PreviousPart {
                path: self.previous_files[index].clone(),
                cause: cause.into(),
            },
        })
    }
}

impl Candidate {
    fn verify_log(
        index: usize,
        mut log: SurvivingLog,
        trusted_bundle: &TrustBundle,
    ) -> Result<Self, ArchiveError> {
        for (bundle, change) in log.iter_bundles().zip(&log.epoch_changes) {
            change.verify(bundle).map_err(ArchiveError::EpochChange)?;
        }
        let block = log
            .last_blocks
            .last()
            .ok_or(ArchiveError::MissingProof)?
            .clone();
        let signers = log
            .iter_bundles()
            .rfind(|bundle| verify_certificate(&block, bundle).is_ok());
        let block_epoch = signers.ok_or(ArchiveError::CheckpointMismatch)?.epoch;
        log.epoch_changes
            .retain(|change| change.next_bundle.epoch <= block_epoch.next());
        if !log.iter_bundles().any(|bundle| bundle == trusted_bundle) {
            return Err(ArchiveError::UnrelatedTrustBundle(trusted_bundle.epoch));
        }
        check_checkpoint_epoch(block_epoch, trusted_bundle)?;
        Ok(Self {
            index,
            log,
            block,
            block_epoch,
        })
    }

    fn get_position(&self) -> (Epoch, Height) {
        (self.block_epoch, self.block.block.height)
    }

    /// The previous block can be missing after a snapshot, so any of `candidates` may supply its digest.
    fn create_final_block(&self, candidates: &[Self]) -> Result<FinalBlock, ArchiveError> {
        let block = &self.block.block;
        let mut blocks = once(self)
            .chain(candidates)
            .flat_map(|candidate| &candidate.log.last_blocks);
        let previous = blocks.find(|previous| previous.block.height.0 == block.height.0 - 1);
        let previous_block_digest = (previous.map(|previous| previous.certificate.block_digest))
            .or_else(|| self.follows_restore().then_some(Digest::ZERO));
        if block.height.0 > 1 && previous_block_digest.is_none_or(|digest| digest == block.parent) {
            return Err(ArchiveError::MissingProof);
        }
        Ok(FinalBlock {
            committed: self.block.clone(),
            epoch: self.block_epoch,
            previous_block_digest,
        })
    }

    /// Returns whether the last block is the first after a restore, which counts as a block with a zero digest.
    fn follows_restore(&self) -> bool {
        let height = self.block.block.height;
        let first_sequence = self.log.compute_start_head().sequence + 1;
        let sequences = (first_sequence..=self.log.head.sequence).rev();
        let mut entries = sequences.map_while(|sequence| self.log.load_entry(sequence).ok());
        entries
            .find(|entry| entry.record.height < height)
            .is_some_and(|entry| {
                entry.signed.decision.is_by_restore() && entry.record.height.next() == height
            })
    }

    fn write_part(
        &self,
        candidates: &[Self],
        previous_end: Option<Start>,
        trusted_bundle: &TrustBundle,
        options: &ExportOptions,
    ) -> Result<ExportedPart, ArchiveError> {
        let log = &self.log;
        let origin = previous_end.is_none().then_some(&log.origin);
        let start = previous_end.unwrap_or_else(|| Start::new(&log.origin, &log.first_bundle));
        let previous_head = start.compute_head();
        let Some(decision_count) = log.head.sequence.checked_sub(previous_head.sequence) else {
            return Err(ArchiveError::OutdatedLog {
                expected_min: previous_head.sequence,
                actual: log.head.sequence,
            });
        };
        let known_change_count = log
            .iter_bundles()
            .position(|bundle| bundle == start.get_bundle())
            .ok_or(ArchiveError::UnrelatedPart)?;
        let block = self.create_final_block(candidates)?;
        let mut replay = match log.pruned_head {
            None => Replay::new(&log.origin, &log.first_bundle, false)?,
            Some(head) if previous_head.sequence < head.sequence => {
                return Err(ArchiveError::PrunedDirectory(head.sequence));
            }
            // The last block authenticates parts that end before the epoch of `trusted_bundle`.
            Some(head) => {
                let bundle = min_by_key(trusted_bundle, start.get_bundle(), |bundle| bundle.epoch);
                options.replay_previous_parts(bundle, head.sequence)?
            }
        };
        replay.track_decisions(&block);
        // The previous part can already hold the block's entries, so the whole log is checked here.
        let first_sequence = replay.get_head().sequence + 1;
        let entries = (first_sequence..=log.head.sequence).map(|sequence| {
            let entry = log.load_entry(sequence)?;
            // The quorum vouches for the signatures that the backup omits, so they are not verified.
            let needs_signatures = entry.find_signature_hash().is_none();
            entry.verify_hashes()?;
            Ok((entry, needs_signatures))
        });
        // The previous parts of a pruned log have been verified with their own checkpoint.
        if log.pruned_head.is_none() || decision_count > 0 {
            replay.add_entries(entries, Some(block.clone()), &mut |_| Ok(()))?;
        }
        let archive = replay.into_archive()?;
        if archive.registry.log_head() != log.head {
            return Err(ArchiveError::CheckpointMismatch);
        }
        let (epoch_changes, checkpoint) = match decision_count {
            0 => (&[][..], Checkpoint::Unchanged),
            _ => (
                &log.epoch_changes[known_change_count..],
                Checkpoint::Block(block),
            ),
        };
        let (lineage, cluster_id) = (archive.registry.get_lineage(), log.first_bundle.cluster);
        options.check_replacement(
            &start,
            &list_log_ends(lineage, cluster_id, log.head.sequence),
        )?;
        let mut writer =
            PartWriter::create(options, start, origin, epoch_changes, log.head, checkpoint)?;
        for sequence in previous_head.sequence + 1..=log.head.sequence {
            let entry = log.load_entry(sequence)?;
            let is_in_final_block = entry.record.height == self.block.block.height;
            writer.write_entry(entry, options.keeps_signatures || is_in_final_block)?;
        }
        writer.finish_part(None, |part| part.verify_hash_chain())?;
        Ok(ExportedPart {
            decision_count,
            head: log.head,
            archive: Some(archive),
        })
    }

    /// Checks that this log equals the verified log of `source` up to its own last block.
    fn check_prefix_of(&self, source: &Self) -> Result<(), ArchiveError> {
        if self.index == source.index {
            return Ok(());
        }
        let (mut head, source_start) = (
            self.log.compute_start_head(),
            source.log.compute_start_head(),
        );
        if self.log.head.sequence < source_start.sequence {
            return Err(ArchiveError::UnreadableLog(format!(
                "it ends before decision {}, up to which the longest log is pruned",
                source_start.sequence
            )));
        }
        while head.sequence < self.log.head.sequence {
            let entry = self.log.load_entry(head.sequence + 1)?;
            entry.verify_successor(&head)?;
            head = LogHead::from(&entry.record);
        }
        if head.sequence > source.log.head.sequence
            || head.sequence == source_start.sequence && head != source_start
            || head.sequence > source_start.sequence
                && LogHead::from(&source.log.load_entry(head.sequence)?.record) != head
        {
            return Err(ArchiveError::CheckpointMismatch);
        }
        if head.sequence < source.log.head.sequence
            && source.log.load_entry(head.sequence + 1)?.record.height <= self.block.block.height
        {
            return Err(ArchiveError::CheckpointMismatch);
        }
        Ok(())
    }
}
