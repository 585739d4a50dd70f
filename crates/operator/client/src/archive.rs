//! Archives: the audit log in files that verify offline. A backup is one.
//!
//! An archive has one or more parts, each a file that continues the previous one. A part ends at a
//! checkpoint with the signatures of a quorum, which authenticates the whole hash chain before it.
//! `docs/protocol/archives.md` specifies the format.

mod comparison;
mod export;
mod final_block;
mod format;
mod offline;
mod pruning;
mod reader;
mod replay;
mod report;
mod restore;
mod search;
mod state_export;
mod writer;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use qlease_consensus::MessageError;
use qlease_core::codec::DecodeError;
use qlease_core::{ClusterId, Epoch, VerifyError};
use qlease_registry::{AuditError, GenesisError, Lineage, LogHead, ReceiptError};

pub use self::comparison::{BackupDifference, StricterLimits};
pub use self::offline::{DirectoryReport, OfflineBackup, SurvivingLog, create_offline_backup};
pub use self::pruning::PruningPlan;
pub use self::replay::{ArchiveSummary, EntryVisitor, VerifiedArchive, verify_archive};
pub use self::restore::{RestoreFile, RestoreHeader, RestoredState, restore_archive};
pub use self::search::Archive;
use crate::ClientError;

/// The last sequence of each cluster in a log.
type LogEnds = BTreeMap<ClusterId, u64>;

/// Lists the ends of the log of `cluster_id`, which has `lineage` and ends at `last_sequence`.
fn list_log_ends(lineage: &Lineage, cluster_id: ClusterId, last_sequence: u64) -> LogEnds {
    (lineage.restores.iter())
        .map(|restore| (restore.source_cluster_id, restore.source_head.sequence))
        .chain([(cluster_id, last_sequence)])
        .collect()
}

/// What to write.
#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// Replaced atomically, once the new part is verified.
    pub output_file: PathBuf,
    /// Ends with the part to continue. Without one, the new part starts where the log does. Only a
    /// backup of a pruned data directory needs the earlier parts.
    pub previous_files: Vec<PathBuf>,
    /// Whether to keep the operators' signatures even where the log hash does not need them.
    pub keeps_signatures: bool,
}

/// A part that was written, read back and verified.
#[derive(Debug)]
pub struct ExportedPart {
    /// The number of decisions in the part.
    pub decision_count: u64,
    /// The end of the log.
    pub head: LogHead,
    /// The state at `head`. An incremental export from a running cluster does not compute it.
    pub archive: Option<VerifiedArchive>,
}

/// A part that can be read repeatedly. An archive can have more parts than a process may keep open.
pub trait PartSource {
    /// Returns a reader of the whole part.
    fn open_part(&self) -> io::Result<Box<dyn Read + Send + '_>>;
}

impl PartSource for PathBuf {
    fn open_part(&self) -> io::Result<Box<dyn Read + Send + '_>> {
        Ok(Box::new(File::open(self)?))
    }
}

impl PartSource for &[u8] {
    fn open_part(&self) -> io::Result<Box<dyn Read + Send + '_>> {
        Ok(Box::new(*self))
    }
}

/// The first invalid part of an archive.
#[derive(Debug)]
pub struct PartError {
    /// The part's index among those given.
    pub index: usize,
    /// Why it is invalid.
    pub cause: ArchiveError,
}

/// Why an archive could not be written or verified.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ArchiveError {
    #[error("file is not a qlease archive, or has the format of a later release")]
    UnknownFormat,
    #[error("archive is truncated")]
    Truncated,
    #[error("archive has data after its last entry")]
    TrailingData,
    #[error("archive is damaged: its content does not match its checksum")]
    ChecksumMismatch,
    #[error("cluster has no decision to export")]
    EmptyLog,
    #[error(
        "a part before this one is missing or out of order: it must hold the decisions {first_sequence} to {last_sequence}"
    )]
    MissingPart {
        first_sequence: u64,
        last_sequence: u64,
    },
    #[error(
        "part is repeated or out of order: it continues from decision {actual}, but the parts before it end at decision {expected}"
    )]
    MisplacedPart { expected: u64, actual: u64 },
    #[error(
        "a part before this one is missing or out of order: this one starts in epoch {actual}, expected {expected}"
    )]
    EpochGap { expected: Epoch, actual: Epoch },
    #[error("log does not continue the previous part, which has another cluster or history")]
    UnrelatedPart,
    #[error(
        "the cluster has pruned the next decisions, {first_sequence} to {last_sequence}; continue the archive that holds them, or start a new backup without --after"
    )]
    PrunedSuccessor {
        first_sequence: u64,
        last_sequence: u64,
    },
    #[error(
        "archive lacks the decisions {first_sequence} to {last_sequence}, which pruning would drop; name the earlier parts too, or write them with `qlease audit export`"
    )]
    UnarchivedDecisions {
        first_sequence: u64,
        last_sequence: u64,
    },
    #[error(
        "the directory's log is pruned up to decision {0}; pass all parts of a backup that reaches it to --after"
    )]
    PrunedDirectory(u64),
    #[error("archive is from another cluster")]
    OtherCluster,
    #[error("part has a whole state, so it starts a backup and cannot continue one")]
    MisplacedState,
    #[error("backup has no decision in common with this cluster")]
    UnrelatedBackup,
    #[error("replay gives another state than the file names; use the release that wrote it")]
    StateMismatch,
    #[error("invalid signatures of the state: {0}")]
    StateCertificate(VerifyError),
    #[error("log ends at decision {actual}, but the previous part already has {expected_min}")]
    OutdatedLog { expected_min: u64, actual: u64 },
    #[error("previous part {path}: {cause}")]
    PreviousPart { path: PathBuf, cause: Box<Self> },
    #[error("output file exists, and an incremental backup replaces no file")]
    OutputExists,
    #[error(
        "output file has decisions that the new one would lack, and is not overwritten; name another file"
    )]
    OutputHasOtherDecisions,
    #[error(
        "backup has a state without its log, so the decisions {0} to {1} cannot be listed; compare a backup that has them"
    )]
    DifferenceWithoutLog(u64, u64),
    #[error(
        "archive does not contain the trust bundle of epoch {0}; it is from another cluster, or \
         older than that bundle"
    )]
    UnrelatedTrustBundle(Epoch),
    #[error(
        "archive rests on signatures of epoch {actual}, which a trust bundle of epoch {expected_min} cannot authenticate; use an earlier bundle"
    )]
    UntrustedCheckpoint { expected_min: Epoch, actual: Epoch },
    #[error("log differs from the one that a quorum of replicas signed")]
    CheckpointMismatch,
    #[error("no stored block proves the log; that needs a block committed under rules version 3")]
    MissingProof,
    #[error("cannot read the log: {0}")]
    UnreadableLog(String),
    #[error("invalid epoch change: {0}")]
    EpochChange(VerifyError),
    #[error("invalid receipts of the last entry: {0}")]
    Receipts(ReceiptError),
    #[error("invalid commit certificate of the last block: {0}")]
    Certificate(MessageError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Entry(#[from] AuditError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Io(#[from] io::Error),
}
