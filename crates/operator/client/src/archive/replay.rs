//! Verifies an archive by replaying its parts. Memory depends on the fleet, not on the history.

use std::collections::{BTreeSet, HashMap};

use qlease_core::{Digest, Epoch, TrustBundle, WallTime};
use qlease_registry::{
    BlockTime, Command, ConfigurationChange, DecisionDigest, LogEntry, LogHead, LogOrigin,
    LogVerifier, Registry,
};

use super::final_block::{BlockCheck, FinalBlock, list_decisions};
use super::format::{Checkpoint, Start};
use super::reader::PartReader;
use super::{ArchiveError, PartError, PartSource};

/// Receives each entry after its replay.
pub type EntryVisitor<'a> = dyn FnMut(&LogEntry) -> Result<(), ArchiveError> + 'a;

/// The content of a verified archive.
#[derive(Debug)]
pub struct VerifiedArchive {
    /// The robots, sites and operators after the last entry.
    pub registry: Registry,
    /// What the registry does not hold.
    pub summary: ArchiveSummary,
}

/// What a replay finds out besides the state.
#[derive(Clone, Debug, Default)]
pub struct ArchiveSummary {
    /// The time of the last decision that an operator made, unless the archive has none.
    pub last_decision_time: Option<WallTime>,
    /// The replicas' time when the last part was exported from a running cluster.
    pub export_time: Option<WallTime>,
    /// A time before which the last block with a time was not proposed.
    block_time: Option<WallTime>,
    /// The number of decisions that only the replicas' signatures authenticate.
    pub unsigned_decision_count: u64,
    /// The fingerprints of the identity keys after the last entry, by replica ID.
    pub identity_keys: Vec<Digest>,
    /// The fingerprints of all keys that the archive shows a replica to have had.
    pub(super) used_replica_keys: BTreeSet<Digest>,
}

impl ArchiveSummary {
    /// Returns a time such that the archive has every decision that was acknowledged before it. A later
    /// decision is in a later block. Blocks before rules version 5 have no time.
    pub fn get_end_time(&self) -> Option<WallTime> {
        self.export_time.or(self.block_time)
    }

    fn set_replicas(&mut self, bundle: &TrustBundle) {
        self.identity_keys = Vec::new();
        for keys in &bundle.replicas {
            self.identity_keys
                .push(keys.identity_key.compute_fingerprint());
            self.used_replica_keys
                .extend(keys.compute_root_fingerprints());
        }
    }

    fn add_entry(&mut self, entry: &LogEntry) {
        let decision = &entry.signed.decision;
        match &decision.command {
            Command::Restore(restore) => self.set_replicas(&restore.trust_bundle),
            Command::Configure {
                change: ConfigurationChange::ReplaceReplica { replica_id, keys },
                ..
            } if entry
                .record
                .outcomes
                .iter()
                .all(|outcome| outcome.is_applied()) =>
            {
                if let Some(key) = self.identity_keys.get_mut(usize::from(replica_id.0)) {
                    *key = keys.identity_key.compute_fingerprint();
                }
                self.used_replica_keys
                    .extend(keys.compute_root_fingerprints());
            }
            _ => {}
        }
        if !decision.is_by_replicas() && !decision.is_by_restore() {
            self.last_decision_time = Some(entry.get_time());
        }
        if let Some(time) = entry.record.time {
            self.set_block_time(time.clock_reading);
        }
    }

    fn set_block_time(&mut self, clock_reading: WallTime) {
        self.block_time = Some(clock_reading - BlockTime::TOLERANCE);
    }
}

/// Verifies `parts`, oldest first, against `trusted_bundle`, which may be of any epoch that they cover.
pub fn verify_archive(
    parts: &[impl PartSource],
    trusted_bundle: &TrustBundle,
) -> Result<VerifiedArchive, PartError> {
    let replay = replay_archive(parts, trusted_bundle, false, &mut |_| Ok(()))?;
    replay.into_archive().map_err(|cause| PartError {
        index: parts.len() - 1,
        cause,
    })
}

/// Verifies and replays `parts`. With `keeps_records`, the result can give the state's records.
pub(super) fn replay_archive(
    parts: &[impl PartSource],
    trusted_bundle: &TrustBundle,
    keeps_records: bool,
    visit_entry: &mut EntryVisitor<'_>,
) -> Result<Replay, PartError> {
    // The first pass is fast, so a missing or damaged part is reported before the long replay.
    let (mut replay, mut previous_end, mut is_anchored) = (None, None, false);
    let mut checkpoint_epoch = Epoch(0);
    visit_parts(parts, |part| {
        check_continuity(previous_end.as_ref(), &part.header.start)?;
        if let (None, Some(origin)) = (&replay, &part.origin) {
            replay = Some(Replay::new(
                origin,
                part.header.start.get_bundle(),
                keeps_records,
            )?);
        }
        let replay = replay.as_mut().ok_or(ArchiveError::UnrelatedPart)?;
        match &part.header.checkpoint {
            Checkpoint::Unchanged => {}
            Checkpoint::Receipts(_) => checkpoint_epoch = part.newest_bundle.epoch,
            // No later signature covers a state, because the log hash does not.
            Checkpoint::State(_) => {
                checkpoint_epoch = part.newest_bundle.epoch;
                if part.newest_bundle.cluster == trusted_bundle.cluster {
                    check_checkpoint_epoch(checkpoint_epoch, trusted_bundle)?;
                }
            }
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
    visit_parts(parts, |part| replay.add_part(part, visit_entry))?;
    Ok(replay)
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
    summary: ArchiveSummary,
    /// The first bundle of the cluster that signed the archive.
    first_bundle: TrustBundle,
    /// The log's hash covers a genesis state. A base state needs a certificate, or a restore that names it.
    is_origin_authentic: bool,
    /// Whether each decision of a final block is in the log so far. A block can repeat a decision (R5).
    is_logged: HashMap<DecisionDigest, bool>,
}

impl Replay {
    pub(super) fn new(
        origin: &LogOrigin,
        first_bundle: &TrustBundle,
        keeps_records: bool,
    ) -> Result<Self, ArchiveError> {
        let verifier = LogVerifier::from_origin(origin, keeps_records)?;
        let mut summary = ArchiveSummary::default();
        summary.set_replicas(verifier.get_registry().get_trust_bundle());
        Ok(Self {
            verifier,
            summary,
            first_bundle: first_bundle.clone(),
            is_origin_authentic: matches!(origin, LogOrigin::Genesis(_)),
            is_logged: HashMap::new(),
        })
    }

    pub(super) fn get_head(&self) -> LogHead {
        self.verifier.get_head()
    }

    /// Call this for every final block before adding the first entry.
    pub(super) fn track_decisions(&mut self, block: &FinalBlock) {
        self.is_logged.extend(
            list_decisions(&block.committed)
                .iter()
                .map(|signed| (signed.compute_digest(), false)),
        );
    }

    pub(super) fn add_part(
        &mut self,
        mut part: PartReader<'_>,
        visit_entry: &mut EntryVisitor<'_>,
    ) -> Result<(), ArchiveError> {
        self.summary.export_time = part.export_time;
        self.summary
            .used_replica_keys
            .append(&mut part.replica_keys);
        self.is_origin_authentic |= matches!(part.header.checkpoint, Checkpoint::State(_));
        let final_block = match &part.header.checkpoint {
            Checkpoint::Block(block) => Some(block.clone()),
            _ => None,
        };
        let entries = std::iter::from_fn(|| part.read_entry().transpose());
        self.add_entries(entries, final_block, visit_entry)
    }

    /// Adds `entries`, each with whether to verify its signatures. They must end with those of `final_block`.
    pub(super) fn add_entries(
        &mut self,
        mut entries: impl Iterator<Item = Result<(LogEntry, bool), ArchiveError>>,
        final_block: Option<FinalBlock>,
        visit_entry: &mut EntryVisitor<'_>,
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
                break;
            };
            self.add_entry(&entry, has_signatures)?;
            visit_entry(&entry)?;
        }
        if let Some(clock_reading) = block_check.and_then(|check| check.clock_reading) {
            self.summary.set_block_time(clock_reading);
        }
        Ok(())
    }

    fn add_entry(&mut self, entry: &LogEntry, has_signatures: bool) -> Result<(), ArchiveError> {
        if has_signatures {
            self.verifier.add_entry(entry)?;
        } else {
            self.verifier.add_unsigned_entry(entry)?;
            self.summary.unsigned_decision_count += 1;
        }
        self.summary.add_entry(entry);
        self.is_origin_authentic |= matches!(entry.signed.decision.command, Command::Restore(_));
        self.is_logged
            .entry(entry.record.digest)
            .and_modify(|is_logged| *is_logged = true);
        Ok(())
    }

    pub(super) fn into_verifier(self) -> Result<(LogVerifier, ArchiveSummary), ArchiveError> {
        if self.verifier.get_head().sequence == 0 {
            return Err(ArchiveError::EmptyLog);
        }
        if !self.is_origin_authentic
            || *self.verifier.get_registry().get_first_bundle() != self.first_bundle
        {
            return Err(ArchiveError::CheckpointMismatch);
        }
        Ok((self.verifier, self.summary))
    }

    pub(super) fn into_archive(self) -> Result<VerifiedArchive, ArchiveError> {
        let (verifier, summary) = self.into_verifier()?;
        let registry = verifier.into_registry();
        Ok(VerifiedArchive { registry, summary })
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

pub(super) fn check_continuity(
    previous_end: Option<&(LogHead, TrustBundle)>,
    start: &Start,
) -> Result<(), ArchiveError> {
    let (head, bundle) = (start.compute_head(), start.get_bundle());
    let (expected, actual) = (
        previous_end.map_or(0, |(end, _)| end.sequence),
        head.sequence,
    );
    Err(match previous_end {
        None if matches!(start, Start::Base(..)) => return Ok(()),
        Some((_, previous)) if previous.cluster != bundle.cluster => ArchiveError::UnrelatedPart,
        Some(_) if matches!(start, Start::Base(..)) => ArchiveError::MisplacedState,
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
