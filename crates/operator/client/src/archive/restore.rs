//! The genesis file of a restored cluster: the choices of the restore, and the whole backup.
//!
//! Each replica verifies and replays the backup itself, and compares the hash of the result with the
//! file's. So all start from one state, which five replicas of the old cluster have signed.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_config::{OutputFile, OutputKind};
use qlease_core::{Digest, RobotId, TrustBundle};
use qlease_registry::{LogHead, Registry, RestoreOptions, StateRecords};

use super::format::{read_frame, write_frame};
use super::replay::{ArchiveSummary, EntryVisitor, replay_archive};
use super::{ArchiveError, PartError, PartSource};

const MAGIC: &[u8] = b"qlease-restore/1\n";

/// The first state of a restored cluster.
#[derive(Debug)]
pub struct RestoredState {
    /// The state after the restore's entries.
    pub registry: Registry,
    /// Its records, by key.
    pub state_records: StateRecords,
    /// The robots that the restore has revoked until they are confirmed, or the cell is reconciled.
    pub unconfirmed_ids: Vec<RobotId>,
    /// Describes the backup.
    pub backup: ArchiveSummary,
}

/// What a genesis file says about its restore.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestoreHeader {
    /// The choices, with the bundle that the new cluster gets.
    pub options: RestoreOptions,
    /// The end of the log after the restore's entries.
    pub head: LogHead,
    /// The hash of the state there, which covers `head` and so the whole log.
    pub state_hash: Digest,
    source_bundle: TrustBundle,
    part_sizes: Vec<u64>,
}

/// An open genesis file of a restored cluster.
#[derive(Debug)]
pub struct RestoreFile {
    /// The file's first frame. The backup's parts follow it.
    pub header: RestoreHeader,
    parts: Vec<EmbeddedPart>,
}

#[derive(Debug)]
struct EmbeddedPart {
    path: PathBuf,
    offset: u64,
    size: u64,
}

/// Verifies `parts` against `source_bundle`, and appends the entries of a restore. `visit_entry` gets
/// every entry of the resulting log, which is authentic only if this succeeds.
pub fn restore_archive(
    parts: &[impl PartSource],
    source_bundle: &TrustBundle,
    options: &RestoreOptions,
    visit_entry: &mut EntryVisitor<'_>,
) -> Result<RestoredState, PartError> {
    let replay = replay_archive(parts, source_bundle, true, visit_entry)?;
    let append_entries = || {
        let (mut verifier, backup) = replay.into_verifier()?;
        let mut unconfirmed_ids = Vec::new();
        for entry in verifier.append_restore(options, &backup.used_replica_keys)? {
            let changes = entry.signed.decision.command.get_robot_changes();
            unconfirmed_ids.extend(changes.iter().map(|change| change.robot_id.clone()));
            visit_entry(&entry)?;
        }
        let (registry, state_records) = verifier.into_state();
        Ok(RestoredState {
            registry,
            state_records,
            unconfirmed_ids,
            backup,
        })
    };
    append_entries().map_err(|cause| PartError {
        index: parts.len() - 1,
        cause,
    })
}

impl RestoredState {
    fn compute_hash(&self) -> Digest {
        let records = self.state_records.iter();
        records.fold(Digest::ZERO, |hash, record| {
            Digest::compute("qlease/restored-state", &(hash, record))
        })
    }
}

impl RestoreHeader {
    /// Describes `state`, which [`restore_archive`] has returned for the other arguments.
    pub fn create(
        state: &RestoredState,
        part_files: &[PathBuf],
        source_bundle: &TrustBundle,
        options: &RestoreOptions,
    ) -> io::Result<Self> {
        let part_sizes = part_files.iter().map(|path| Ok(path.metadata()?.len()));
        Ok(Self {
            options: RestoreOptions {
                trust_bundle: state.registry.get_trust_bundle().clone(),
                ..options.clone()
            },
            head: state.registry.log_head(),
            state_hash: state.compute_hash(),
            source_bundle: source_bundle.clone(),
            part_sizes: part_sizes.collect::<io::Result<_>>()?,
        })
    }

    /// Writes the genesis file to `path`, with copies of `part_files`.
    pub fn write_file(&self, path: &Path, part_files: &[PathBuf]) -> io::Result<()> {
        let mut file = OutputFile::create(path, OutputKind::Archive)?;
        file.write_all(MAGIC)?;
        write_frame(&mut file, self)?;
        for part_file in part_files {
            io::copy(&mut File::open(part_file)?, &mut file)?;
        }
        file.finish_file()
    }
}

impl RestoreFile {
    /// Opens `path`, or returns `None` if it is not the genesis file of a restored cluster.
    pub fn open(path: &Path) -> Result<Option<Self>, ArchiveError> {
        let (mut file, mut magic) = (File::open(path)?, Vec::new());
        (&file).take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic != MAGIC {
            return Ok(None);
        }
        let header: RestoreHeader = read_frame(&mut file)?;
        let (mut parts, mut offset) = (Vec::new(), file.stream_position()?);
        for &size in &header.part_sizes {
            let path = path.to_owned();
            parts.push(EmbeddedPart { path, offset, size });
            offset = offset.saturating_add(size);
        }
        Ok(Some(Self { header, parts }))
    }

    /// Repeats [`restore_archive`], and checks that it gives the state that the file names.
    pub fn restore_state(
        &self,
        visit_entry: &mut EntryVisitor<'_>,
    ) -> Result<RestoredState, ArchiveError> {
        let header = &self.header;
        let state = restore_archive(
            &self.parts,
            &header.source_bundle,
            &header.options,
            visit_entry,
        )
        .map_err(|error| error.cause)?;
        if state.compute_hash() != header.state_hash {
            return Err(ArchiveError::StateMismatch);
        }
        Ok(state)
    }
}

impl PartSource for EmbeddedPart {
    fn open_part(&self) -> io::Result<Box<dyn Read + Send + '_>> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(self.offset))?;
        Ok(Box::new(file.take(self.size)))
    }
}
