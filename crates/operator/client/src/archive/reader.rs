//! Reads one part, and checks everything that needs neither a replay nor another part.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, Read};

use borsh::BorshDeserialize;
use flate2::CrcReader;
use flate2::bufread::DeflateDecoder;
use qlease_core::{Digest, EpochChange, TrustBundle, WallTime};
use qlease_registry::{Acknowledgement, LogEntry, LogHead, LogOrigin, LogStart};

use super::final_block::verify_certificate;
use super::format::{
    BodyCheck, Checkpoint, CompactEntry, FORMAT_1_MAGIC, Header, MAGIC, Signatures, Start,
    TIME_TRAILER_TAG, read_frame,
};
use super::{ArchiveError, PartSource};

type ByteReader<'a> = Box<dyn BufRead + Send + 'a>;

/// The content is authentic once [`Self::read_entry`] has returned `None`, if the part's first bundle is.
pub(super) struct PartReader<'a> {
    pub(super) header: Header,
    /// The hash of each epoch's bundle.
    pub(super) bundle_hashes: Vec<Digest>,
    pub(super) newest_bundle: TrustBundle,
    /// The fingerprints of the replicas' keys in those bundles.
    pub(super) replica_keys: BTreeSet<Digest>,
    /// The state from which a first part replays.
    pub(super) origin: Option<LogOrigin>,
    /// No signature covers it.
    pub(super) export_time: Option<WallTime>,
    frames: ByteReader<'a>,
    is_format_1: bool,
    head: LogHead,
}

impl<'a> PartReader<'a> {
    /// Verifies the checksum, the epoch changes and the checkpoint's signatures.
    pub(super) fn open(source: &'a impl PartSource) -> Result<Self, ArchiveError> {
        let (mut frames, check) = open_body(source)?;
        let mut export_time = None;
        let header = if let Some(check) = &check {
            export_time = check_body(open_body(source)?.0, check)?;
            frames = Box::new(BufReader::new(DeflateDecoder::new(frames)));
            read_frame(&mut frames)?
        } else {
            let (genesis, receipts, epoch_change_count): (_, Acknowledgement, _) =
                read_frame(&mut frames)?;
            Header {
                start: Start::Genesis(genesis),
                end: LogHead::from(&receipts.record),
                checkpoint: Checkpoint::Receipts(receipts),
                epoch_change_count,
            }
        };
        let first_bundle = header.start.get_bundle();
        let mut reader = Self {
            bundle_hashes: vec![first_bundle.compute_hash()],
            newest_bundle: first_bundle.clone(),
            replica_keys: first_bundle
                .replicas
                .iter()
                .flat_map(qlease_core::ReplicaKeys::compute_root_fingerprints)
                .collect(),
            origin: None,
            export_time,
            frames,
            is_format_1: check.is_none(),
            head: header.start.compute_head(),
            header,
        };
        reader.verify_checkpoint()?;
        reader.origin = reader.read_origin()?;
        Ok(reader)
    }

    /// Returns the next entry and whether it has its signatures, or `None` after the last.
    pub(super) fn read_entry(&mut self) -> Result<Option<(LogEntry, bool)>, ArchiveError> {
        if self.head.sequence >= self.header.end.sequence {
            if self.head != self.header.end {
                return Err(ArchiveError::CheckpointMismatch);
            }
            if self.frames.read(&mut [0])? != 0 {
                return Err(ArchiveError::TrailingData);
            }
            return Ok(None);
        }
        let (has_signatures, entry) = if self.is_format_1 {
            let entry: LogEntry = read_frame(&mut self.frames)?;
            entry.verify_successor(&self.head)?;
            (true, entry)
        } else {
            let entry: CompactEntry = read_frame(&mut self.frames)?;
            (
                !matches!(entry.signatures, Signatures::Omitted(_)),
                entry.into_log_entry(&self.head),
            )
        };
        self.head = LogHead::from(&entry.record);
        Ok(Some((entry, has_signatures)))
    }

    /// Verifies that the entries lead from the part's start to its end.
    pub(super) fn verify_hash_chain(mut self) -> Result<(), ArchiveError> {
        while self.read_entry()?.is_some() {}
        Ok(())
    }

    fn read_origin(&mut self) -> Result<Option<LogOrigin>, ArchiveError> {
        Ok(match &self.header.start {
            Start::After(..) => None,
            Start::Genesis(genesis) | Start::Restored(genesis, _) => {
                Some(LogOrigin::Genesis(genesis.clone()))
            }
            Start::Base(start, _) => {
                let pages = (0..start.page_count).map(|_| read_frame(&mut self.frames));
                let pages = pages.collect::<Result<Vec<_>, _>>()?;
                if LogStart::compute(start.head, &pages) != *start {
                    return Err(ArchiveError::CheckpointMismatch);
                }
                Some(LogOrigin::Base(start.head, pages))
            }
        })
    }

    fn verify_checkpoint(&mut self) -> Result<(), ArchiveError> {
        let mut previous_bundle = None;
        for _ in 0..self.header.epoch_change_count {
            let change: EpochChange = read_frame(&mut self.frames)?;
            change
                .verify(&self.newest_bundle)
                .map_err(ArchiveError::EpochChange)?;
            self.bundle_hashes.push(change.next_bundle.compute_hash());
            (self.replica_keys).extend(
                change
                    .next_bundle
                    .replicas
                    .iter()
                    .flat_map(qlease_core::ReplicaKeys::compute_root_fingerprints),
            );
            previous_bundle = Some(std::mem::replace(
                &mut self.newest_bundle,
                change.next_bundle,
            ));
        }
        match &self.header.checkpoint {
            Checkpoint::Unchanged if self.head == self.header.end && previous_bundle.is_none() => {
                Ok(())
            }
            Checkpoint::Receipts(receipts)
                if LogHead::from(&receipts.record) == self.header.end =>
            {
                receipts
                    .verify(&self.newest_bundle)
                    .map_err(ArchiveError::Receipts)
            }
            Checkpoint::State(certificate) => match self.header.start {
                Start::Base(start, _) if start.head == self.header.end => (certificate
                    .verify(start, &self.newest_bundle))
                .map_err(ArchiveError::StateCertificate),
                _ => Err(ArchiveError::CheckpointMismatch),
            },
            Checkpoint::Block(block) => {
                // The block that ends an epoch has the signatures of that epoch.
                let mut bundles = previous_bundle.iter().chain([&self.newest_bundle]);
                let bundle = bundles.find(|bundle| bundle.epoch == block.epoch);
                verify_certificate(
                    &block.committed,
                    bundle.ok_or(ArchiveError::CheckpointMismatch)?,
                )
            }
            _ => Err(ArchiveError::CheckpointMismatch),
        }
    }
}

/// Returns a reader at the first frame. Format 1 has no [`BodyCheck`].
fn open_body(
    source: &impl PartSource,
) -> Result<(ByteReader<'_>, Option<BodyCheck>), ArchiveError> {
    let (mut reader, mut magic) = (BufReader::new(source.open_part()?), Vec::new());
    reader
        .by_ref()
        .take(MAGIC.len() as u64)
        .read_until(b'\n', &mut magic)?;
    let check = match &magic[..] {
        MAGIC => {
            Some(BodyCheck::deserialize_reader(&mut reader).map_err(|_| ArchiveError::Truncated)?)
        }
        FORMAT_1_MAGIC => None,
        _ => return Err(ArchiveError::UnknownFormat),
    };
    Ok((Box::new(reader), check))
}

/// Returns the export time, if `body` has one.
fn check_body(body: impl Read, expected: &BodyCheck) -> Result<Option<WallTime>, ArchiveError> {
    const TRAILER_SIZE: u64 = (TIME_TRAILER_TAG.len() + size_of::<WallTime>()) as u64;
    let (mut body, mut trailer) = (CrcReader::new(body), Vec::new());
    let trailer_offset = expected.size.saturating_sub(TRAILER_SIZE);
    let size = io::copy(&mut body.by_ref().take(trailer_offset), &mut io::sink())?
        + io::copy(&mut body.by_ref().take(TRAILER_SIZE), &mut trailer)?
        + io::copy(&mut body, &mut io::sink())?;
    match size.cmp(&expected.size) {
        Ordering::Less => Err(ArchiveError::Truncated),
        Ordering::Greater => Err(ArchiveError::TrailingData),
        Ordering::Equal if body.crc().sum() != expected.crc32 => {
            Err(ArchiveError::ChecksumMismatch)
        }
        Ordering::Equal => Ok(trailer
            .strip_prefix(&TIME_TRAILER_TAG)
            .and_then(|bytes| WallTime::try_from_slice(bytes).ok())),
    }
}
