//! The audit archive: the whole log in one file that verifies offline. It is also the backup.
//!
//! The file is [`MAGIC`] followed by frames, each a little-endian `u32` length and one encoded
//! value: a header, the epoch changes since genesis, then every log entry. The header holds the
//! acknowledgement of the last entry, which authenticates the entire hash chain.

mod removals;

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::{self, DecodeError};
use qlease_core::{Epoch, EpochChange, TrustBundle, VerifyError};
use qlease_registry::{
    Acknowledgement, AuditError, Genesis, GenesisError, LogEntry, LogHead, LogVerifier,
    RESPONSE_SIZE_MAX, ReceiptError, Registry,
};

pub use self::removals::{Removal, RemovalHistory};
use crate::log::LogReader;
use crate::transport::fetch_epoch_changes;
use crate::{Client, ClientError};

/// The first bytes of an archive.
pub const MAGIC: &[u8; 15] = b"qlease-archive\n";

/// Why an archive could not be written or verified.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ArchiveError {
    #[error("file is not a qlease archive")]
    UnknownFormat,
    #[error("archive is truncated")]
    Truncated,
    #[error("archive has data after its last entry")]
    TrailingData,
    #[error("cluster has no decision to export")]
    EmptyLog,
    #[error(
        "archive does not contain the trust bundle of epoch {0}; it is from another cluster, or \
         older than that bundle"
    )]
    UnrelatedTrustBundle(Epoch),
    #[error("last log entry differs from the acknowledged one")]
    CheckpointMismatch,
    #[error("invalid epoch change: {0}")]
    EpochChange(VerifyError),
    #[error("invalid receipts of the last entry: {0}")]
    Checkpoint(ReceiptError),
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

/// The content of a verified archive.
#[derive(Debug)]
pub struct VerifiedArchive {
    /// The robots, sites and operators after the last entry.
    pub registry: Registry,
    /// The removals of trust that are in force after the last entry.
    pub removals: RemovalHistory,
    /// The last entry.
    pub last_entry: LogEntry,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ArchiveHeader {
    genesis: Genesis,
    checkpoint: Acknowledgement,
    epoch_change_count: u32,
}

impl Client {
    /// Writes every decision acknowledged so far to `path`, atomically, and returns the end of the
    /// log. Calls `on_progress` with the written and the total entry count.
    pub async fn export_archive(
        &self,
        path: &Path,
        on_progress: impl Fn(u64, u64),
    ) -> Result<LogHead, ArchiveError> {
        let head = self.get_log_head().await?;
        if head.sequence == 0 {
            return Err(ArchiveError::EmptyLog);
        }
        let genesis = self.get_genesis().await?;
        let checkpoint = self.get_acknowledgement(head.decision_digest).await?;
        let epoch_changes = self.fetch_epoch_chain(&genesis, &checkpoint).await?;
        let header = ArchiveHeader {
            genesis,
            checkpoint,
            epoch_change_count: epoch_changes.len() as u32,
        };

        let absolute_path = std::path::absolute(path)?;
        let directory = absolute_path.parent().unwrap_or(&absolute_path);
        let file = tempfile::NamedTempFile::new_in(directory)?;
        let mut writer = BufWriter::new(file.reopen()?);
        writer.write_all(MAGIC)?;
        write_frame(&mut writer, &header)?;
        epoch_changes
            .iter()
            .try_for_each(|change| write_frame(&mut writer, change))?;
        let mut log = LogReader::new(self, 1, head.sequence);
        while let Some(entries) = log.read_page().await? {
            for entry in entries {
                write_frame(&mut writer, &entry)?;
                on_progress(entry.record.sequence, head.sequence);
            }
        }
        writer.flush()?;
        file.as_file().sync_all()?;
        file.persist(path).map_err(io::Error::from)?;
        File::open(directory)?.sync_all()?;
        Ok(head)
    }

    /// Returns the changes from genesis to the first epoch whose replicas signed `checkpoint`.
    async fn fetch_epoch_chain(
        &self,
        genesis: &Genesis,
        checkpoint: &Acknowledgement,
    ) -> Result<Vec<EpochChange>, ClientError> {
        let mut chain = Vec::new();
        let mut bundle = genesis.trust_bundle.clone();
        while checkpoint.verify(&bundle).is_err() {
            let changes = fetch_epoch_changes(&self.transport, &bundle, self.timeout).await;
            let change = changes.map_err(ClientError::NoQuorum)?.swap_remove(0);
            bundle = change.next_bundle.clone();
            chain.push(change);
        }
        Ok(chain)
    }
}

/// Verifies an archive against `trusted_bundle`, which may be of any epoch that it covers.
pub fn verify_archive(
    reader: impl Read,
    trusted_bundle: &TrustBundle,
) -> Result<VerifiedArchive, ArchiveError> {
    let mut reader = BufReader::new(reader);
    let mut magic = Vec::new();
    reader
        .by_ref()
        .take(MAGIC.len() as u64)
        .read_to_end(&mut magic)?;
    if magic != MAGIC {
        return Err(ArchiveError::UnknownFormat);
    }
    let ArchiveHeader {
        genesis,
        checkpoint,
        epoch_change_count,
    } = read_frame(&mut reader)?;
    let mut verifier = LogVerifier::new(&genesis)?;
    let mut removals = RemovalHistory::new(&genesis);

    let mut bundle = genesis.trust_bundle;
    let mut is_anchored = bundle == *trusted_bundle;
    for _ in 0..epoch_change_count {
        let change: EpochChange = read_frame(&mut reader)?;
        bundle = change
            .verify(&bundle)
            .map_err(ArchiveError::EpochChange)?
            .clone();
        is_anchored |= bundle == *trusted_bundle;
    }
    if !is_anchored {
        return Err(ArchiveError::UnrelatedTrustBundle(trusted_bundle.epoch));
    }
    checkpoint
        .verify(&bundle)
        .map_err(ArchiveError::Checkpoint)?;

    let last_entry = loop {
        let entry: LogEntry = read_frame(&mut reader)?;
        verifier.add_entry(&entry)?;
        removals.add_entry(&entry);
        if entry.record.sequence >= checkpoint.record.sequence {
            break entry;
        }
    };
    if last_entry.record != checkpoint.record {
        return Err(ArchiveError::CheckpointMismatch);
    }
    if reader.read(&mut [0])? != 0 {
        return Err(ArchiveError::TrailingData);
    }
    Ok(VerifiedArchive {
        registry: verifier.into_registry(),
        removals,
        last_entry,
    })
}

fn write_frame(writer: &mut impl Write, value: &impl BorshSerialize) -> io::Result<()> {
    let bytes = codec::encode(value);
    writer.write_all(&(bytes.len() as u32).to_le_bytes())?;
    writer.write_all(&bytes)
}

fn read_frame<T: BorshDeserialize>(reader: &mut impl Read) -> Result<T, ArchiveError> {
    let mut read_bytes = |buffer: &mut [u8]| {
        reader
            .read_exact(buffer)
            .map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => ArchiveError::Truncated,
                _ => error.into(),
            })
    };
    let mut length = [0; 4];
    read_bytes(&mut length)?;
    let size = u32::from_le_bytes(length) as usize;
    if size > RESPONSE_SIZE_MAX {
        return Err(DecodeError::TooLarge {
            size,
            size_max: RESPONSE_SIZE_MAX,
        }
        .into());
    }
    let mut bytes = vec![0; size];
    read_bytes(&mut bytes)?;
    Ok(codec::decode(&bytes, size)?)
}
