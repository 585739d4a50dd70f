//! Writes one part to a temporary file, which replaces the output file only after verification.

use std::io::{self, BufWriter, Seek, Write};

use flate2::write::DeflateEncoder;
use flate2::{Compression, CrcWriter};
use qlease_config::{OutputFile, OutputKind};
use qlease_core::{EpochChange, WallTime};
use qlease_registry::{LogEntry, LogHead, LogOrigin};

use super::format::{
    BodyCheck, Checkpoint, CompactEntry, Header, MAGIC, Start, TIME_TRAILER_TAG, write_frame,
};
use super::reader::PartReader;
use super::{ArchiveError, ExportOptions, LogEnds};

pub(super) struct PartWriter {
    frames: BufWriter<DeflateEncoder<CrcWriter<OutputFile>>>,
}

impl ExportOptions {
    /// Returns where an incremental part starts.
    pub(super) fn read_previous_end(&self) -> Result<Option<Start>, ArchiveError> {
        let Some(path) = self.previous_files.last() else {
            return Ok(None);
        };
        // The file could be an earlier part, whose decisions the new one lacks.
        if self.output_file.try_exists()? {
            return Err(ArchiveError::OutputExists);
        }
        let part = PartReader::open(path).map_err(|cause| ArchiveError::PreviousPart {
            path: path.clone(),
            cause: cause.into(),
        })?;
        Ok(Some(Start::After(part.header.end, part.newest_bundle)))
    }

    /// Fails if the output file belongs to a cluster of `ends`, and has a decision that a part from
    /// `start` to there lacks. It can be the only copy of a damaged entry, or of a lost revocation.
    pub(super) fn check_replacement(
        &self,
        start: &Start,
        ends: &LogEnds,
    ) -> Result<(), ArchiveError> {
        // Opening a FIFO would block. `OutputFile` refuses what is no archive.
        let is_file = self.output_file.is_file();
        let Some(Ok(part)) = is_file.then(|| PartReader::open(&self.output_file)) else {
            return Ok(());
        };
        let Some(&end_sequence) = ends.get(&part.header.start.get_bundle().cluster) else {
            return Ok(());
        };
        let (old_start, old_end) = (part.header.start.compute_head(), part.header.end);
        let loses_start = old_start.sequence < old_end.sequence.min(start.compute_head().sequence);
        match loses_start || old_end.sequence > end_sequence {
            true => Err(ArchiveError::OutputHasOtherDecisions),
            false => Ok(()),
        }
    }
}

impl PartWriter {
    /// Starts a part. Only a first one has an `origin`.
    pub(super) fn create(
        options: &ExportOptions,
        start: Start,
        origin: Option<&LogOrigin>,
        epoch_changes: &[EpochChange],
        end: LogHead,
        checkpoint: Checkpoint,
    ) -> io::Result<Self> {
        let mut file = OutputFile::create(&options.output_file, OutputKind::Archive)?;
        file.write_all(&encode_prefix(&BodyCheck::default()))?;
        // Signatures are incompressible, so a thorough search for matches would only take time.
        let level = Compression::new(if options.keeps_signatures { 1 } else { 6 });
        let mut frames = BufWriter::new(DeflateEncoder::new(CrcWriter::new(file), level));
        let epoch_change_count = epoch_changes.len() as u32;
        write_frame(
            &mut frames,
            &Header {
                start,
                end,
                checkpoint,
                epoch_change_count,
            },
        )?;
        for change in epoch_changes {
            write_frame(&mut frames, change)?;
        }
        if let Some(LogOrigin::Base(_, pages)) = origin {
            pages
                .iter()
                .try_for_each(|page| write_frame(&mut frames, page))?;
        }
        Ok(Self { frames })
    }

    pub(super) fn write_entry(
        &mut self,
        entry: LogEntry,
        keeps_signatures: bool,
    ) -> io::Result<()> {
        write_frame(
            &mut self.frames,
            &CompactEntry::new(entry, keeps_signatures),
        )
    }

    /// Completes the part, and makes it the output file if `verify_part` accepts it.
    pub(super) fn finish_part<T>(
        self,
        export_time: Option<WallTime>,
        verify_part: impl FnOnce(PartReader<'_>) -> Result<T, ArchiveError>,
    ) -> Result<T, ArchiveError> {
        let mut body = self
            .frames
            .into_inner()
            .map_err(io::Error::from)?
            .finish()?;
        if let Some(time) = export_time {
            borsh::to_writer(&mut body, &(TIME_TRAILER_TAG, time))?;
        }
        let mut check = BodyCheck {
            size: 0,
            crc32: body.crc().sum(),
        };
        let mut file = body.into_inner();
        check.size = file.stream_position()? - encode_prefix(&check).len() as u64;
        file.rewind()?;
        file.write_all(&encode_prefix(&check))?;
        let result = verify_part(PartReader::open(&file.get_temporary_path().to_owned())?)?;
        file.finish_file()?;
        Ok(result)
    }
}

fn encode_prefix(check: &BodyCheck) -> Vec<u8> {
    [MAGIC, &check.size.to_le_bytes(), &check.crc32.to_le_bytes()].concat()
}
