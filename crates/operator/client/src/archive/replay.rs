//! Verifies an archive by replaying its parts. Memory depends on the fleet, not on the history.

use std::collections::HashMap;

use qlease_core::{Epoch, TrustBundle, WallTime};
use qlease_registry::{DecisionDigest, Genesis, LogEntry, LogHead, LogVerifier, Registry};

use super::final_block::{BlockCheck, FinalBlock, list_decisions};
use super::format::{Checkpoint, Start};
use super::reader::PartReader;
use super::{ArchiveError, PartError, PartSource, RemovalHistory};

/// The content of a verified archive.
#[derive(Debug)]
pub struct VerifiedArchive {
    /// The robots, sites and operators after the last entry.
    pub registry: Registry,
    /// The removals of trust that are in force after the last entry.
    pub removals: RemovalHistory,
    /// The last entry. Its signatures may be empty.
    pub last_entry: LogEntry,
    /// The clock reading of the last operator who made a decision. No replica checks it.
    pub last_decision_time: WallTime,
    /// The replicas' time when the last part was exported. Every decision that was acknowledged before
    /// is in the archive. A part from fewer than five data directories or from a release before 0.4
    /// has none.
    pub export_time: Option<WallTime>,
    /// The number of decisions that only the replicas' signatures authenticate.
    pub unsigned_decision_count: u64,
}

impl VerifiedArchive {
    /// Returns the export time, or the time of the last decision if there is none.
    pub fn get_end_time(&self) -> WallTime {
        self.export_time.unwrap_or(self.last_decision_time)
    }
}

/// Verifies `parts`, oldest first, against `trusted_bundle`, which may be of any epoch that they cover.
pub fn verify_archive(
    parts: &[impl PartSource],
    trusted_bundle: &TrustBundle,
) -> Result<VerifiedArchive, PartError> {
    // The first pass is fast, so a missing or damaged part is reported before the long replay.
    let (mut replay, mut previous_end, mut is_anchored) = (None, None, false);
    let mut checkpoint_epoch = Epoch(0);
    visit_parts(parts, |part| {
        check_continuity(previous_end.as_ref(), &part.header.start)?;
        if let (None, Start::Genesis(genesis)) = (&replay, &part.header.start) {
            replay = Some(Replay::new(genesis)?);
        }
        let replay = replay.as_mut().ok_or(ArchiveError::UnrelatedPart)?;
        match &part.header.checkpoint {
            Checkpoint::Unchanged => {}
            Checkpoint::Receipts(_) => checkpoint_epoch = part.newest_bundle.epoch,
            Checkpoint::Block(block) => {
                checkpoint_epoch = block.epoch;
                replay.track_decisions(block);
            }
        }
        is_anchored |= part.bundle_hashes.contains(&trusted_bundle.compute_hash());
        previous_end = Some((part.header.end, part.newest_bundle));
        Ok(())
    })?;
    let index = parts.len().saturating_sub(1);
    if previous_end.is_some_and(|(_, bundle)| bundle.cluster == trusted_bundle.cluster) {
        check_checkpoint_epoch(checkpoint_epoch, trusted_bundle)
            .map_err(|cause| PartError { index, cause })?;
    }
    let cause = ArchiveError::UnrelatedTrustBundle(trusted_bundle.epoch);
    let mut replay = replay
        .filter(|_| is_anchored)
        .ok_or(PartError { index, cause })?;
    visit_parts(parts, |part| replay.add_part(part))?;
    replay
        .into_archive()
        .map_err(|cause| PartError { index, cause })
}

/// Closings authenticate only later bundles, so the keys of an earlier `epoch` could be anybody's.
pub(super) fn check_checkpoint_epoch(
    epoch: Epoch,
    trusted_bundle: &TrustBundle,
) -> Result<(), ArchiveError> {
    if epoch < trusted_bundle.epoch {
        return Err(ArchiveError::UntrustedCheckpoint {
            expected_min: trusted_bundle.epoch,
            actual: epoch,
        });
    }
    Ok(())
}

/// The state after the entries so far. The caller checks that the parts' bundles are authentic.
pub(super) struct Replay {
    verifier: LogVerifier,
    removals: RemovalHistory,
    last_entry: Option<LogEntry>,
    last_decision_time: WallTime,
    export_time: Option<WallTime>,
    unsigned_decision_count: u64,
    /// Whether each decision of a final block is in the log so far. A block can repeat a decision (R5).
    is_logged: HashMap<DecisionDigest, bool>,
}

impl Replay {
    pub(super) fn new(genesis: &Genesis) -> Result<Self, ArchiveError> {
        Ok(Self {
            verifier: LogVerifier::new(genesis)?,
            removals: RemovalHistory::new(genesis),
            last_entry: None,
            last_decision_time: WallTime::default(),
            export_time: None,
            unsigned_decision_count: 0,
            is_logged: HashMap::new(),
        })
    }

    /// Call this for every final block before adding the first entry.
    pub(super) fn track_decisions(&mut self, block: &FinalBlock) {
        self.is_logged.extend(
            list_decisions(&block.committed)
                .iter()
                .map(|signed| (signed.compute_digest(), false)),
        );
    }

    pub(super) fn add_part(&mut self, mut part: PartReader<'_>) -> Result<(), ArchiveError> {
        self.export_time = part.export_time;
        let final_block = match &part.header.checkpoint {
            Checkpoint::Block(block) => Some(block.clone()),
            _ => None,
        };
        self.add_entries(
            std::iter::from_fn(|| part.read_entry().transpose()),
            final_block,
        )
    }

    /// Adds `entries`, each with whether to verify its signatures. They must end with those of `final_block`.
    pub(super) fn add_entries(
        &mut self,
        mut entries: impl Iterator<Item = Result<(LogEntry, bool), ArchiveError>>,
        final_block: Option<FinalBlock>,
    ) -> Result<(), ArchiveError> {
        let mut block_check = final_block.map(BlockCheck::new);
        loop {
            let next = entries.next().transpose()?;
            if let Some(check) = &mut block_check {
                check.check_successor(
                    self.verifier.get_head(),
                    next.as_ref().map(|(entry, _)| entry),
                    |signed, epoch| {
                        self.is_logged.get(&signed.compute_digest()) != Some(&true)
                            && self.verifier.is_authorized(signed, epoch)
                    },
                )?;
            }
            let Some((entry, has_signatures)) = next else {
                return Ok(());
            };
            self.add_entry(entry, has_signatures)?;
        }
    }

    fn add_entry(&mut self, entry: LogEntry, has_signatures: bool) -> Result<(), ArchiveError> {
        if has_signatures {
            self.verifier.add_entry(&entry)?;
        } else {
            self.verifier.add_unsigned_entry(&entry)?;
            self.unsigned_decision_count += 1;
        }
        self.removals.add_entry(&entry);
        self.is_logged
            .entry(entry.record.digest)
            .and_modify(|is_logged| *is_logged = true);
        if !entry.signed.decision.is_by_replicas() {
            self.last_decision_time = entry.signed.decision.created_at;
        }
        self.last_entry = Some(entry);
        Ok(())
    }

    pub(super) fn into_archive(self) -> Result<VerifiedArchive, ArchiveError> {
        Ok(VerifiedArchive {
            registry: self.verifier.into_registry(),
            removals: self.removals,
            last_entry: self.last_entry.ok_or(ArchiveError::EmptyLog)?,
            last_decision_time: self.last_decision_time,
            export_time: self.export_time,
            unsigned_decision_count: self.unsigned_decision_count,
        })
    }
}

fn visit_parts(
    parts: &[impl PartSource],
    mut visit_part: impl FnMut(PartReader<'_>) -> Result<(), ArchiveError>,
) -> Result<(), PartError> {
    parts.iter().enumerate().try_for_each(|(index, source)| {
        PartReader::open(source)
            .and_then(&mut visit_part)
            .map_err(|cause| PartError { index, cause })
    })
}

fn check_continuity(
    previous_end: Option<&(LogHead, TrustBundle)>,
    start: &Start,
) -> Result<(), ArchiveError> {
    let (head, bundle) = (start.compute_head(), start.get_bundle());
    let (expected, actual) = (
        previous_end.map_or(0, |(end, _)| end.sequence),
        head.sequence,
    );
    Err(match previous_end {
        Some((_, previous)) if previous.cluster != bundle.cluster => ArchiveError::UnrelatedPart,
        _ if actual > expected => ArchiveError::MissingPart {
            first_sequence: expected + 1,
            last_sequence: actual,
        },
        _ if actual < expected => ArchiveError::MisplacedPart { expected, actual },
        Some((_, previous)) if previous.epoch != bundle.epoch => ArchiveError::EpochGap {
            expected: previous.epoch,
            actual: bundle.epoch,
        },
        Some((end, previous)) if (end, previous) != (&head, bundle) => ArchiveError::UnrelatedPart,
        _ => return Ok(()),
    })
}
