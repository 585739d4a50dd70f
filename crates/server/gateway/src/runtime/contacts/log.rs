//! The files to which new reports are appended, one frame for each [`Record`].
//!
//! Each report covers only its own interval, so a lost record leaves a gap in the coverage.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::exposure::{Completeness, RobotIdHash};
use qlease_core::{RobotId, WallTime, codec};

use super::boot::Boot;
use super::frame::{Frame, write_frame};
use crate::contact_history::{HISTORY_SIZE_MAX, ReportInterval, StoredReport};

/// Exceeds the encoding of one robot's full history.
const RECORD_SIZE_MAX: usize = HISTORY_SIZE_MAX + 1024;
const CHECKSUM_DOMAIN: &str = "qlease/contact-history/2";
const FORMAT_1_CHECKSUM_DOMAIN: &str = "qlease/contact-history/1";
const BUFFER_SIZE: usize = 64 << 10;

/// Reports of one robot, with times from `boot`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    pub(super) robot: RobotId,
    pub(super) boot: Boot,
    pub(super) reports: Vec<StoredReport>,
}

impl Record {
    pub(super) fn convert_times(&mut self, boot: Boot) {
        for StoredReport { interval, .. } in &mut self.reports {
            interval.end_us = boot.convert_time(self.boot, interval.end_us);
        }
        self.boot = boot;
    }
}

pub(super) struct LogWriter {
    pub(super) path: PathBuf,
    pub(super) size: u64,
    pub(super) created_at: Instant,
    pub(super) has_synced_reports: bool,
    pub(super) file: File,
}

impl LogWriter {
    pub(super) fn create(path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            file: create_private_file(&path)?,
            path,
            size: 0,
            created_at: Instant::now(),
            has_synced_reports: false,
        })
    }

    pub(super) fn append_records(
        &mut self,
        records: impl Iterator<Item = Record>,
    ) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(BUFFER_SIZE, &self.file);
        for record in records {
            self.size += write_frame(&mut writer, CHECKSUM_DOMAIN, &record)?;
        }
        writer.flush()
    }
}

pub(super) fn create_private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.create(true).write(true).truncate(true).mode(0o600);
    options.open(path)
}

/// Yields the intact records of a log. An invalid length ends it.
pub(super) struct LogReader {
    reader: BufReader<File>,
    path: PathBuf,
}

impl LogReader {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            reader: BufReader::with_capacity(BUFFER_SIZE, File::open(path)?),
            path: path.into(),
        })
    }

    fn read_record(&mut self) -> io::Result<Option<Record>> {
        while !self.reader.fill_buf()?.is_empty() {
            let frame = match Frame::read_frame(&mut self.reader, RECORD_SIZE_MAX) {
                // A writer may be appending this frame, or have crashed while it did.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                frame => frame?,
            };
            let record = match frame.verify_bytes(CHECKSUM_DOMAIN) {
                Some(bytes) => codec::decode(bytes, bytes.len()).ok(),
                None => (frame.verify_bytes(FORMAT_1_CHECKSUM_DOMAIN)).and_then(decode_format_1),
            };
            if record.is_some() {
                return Ok(record);
            }
            tracing::warn!(path = %self.path.display(), "skipped a damaged contact report");
        }
        Ok(None)
    }
}

impl Iterator for LogReader {
    type Item = io::Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().transpose()
    }
}

/// Decodes a record of release 0.4.0. Its reports are runs of words, and the last may be incomplete.
fn decode_format_1(bytes: &[u8]) -> Option<Record> {
    const TRUNCATION_BIT: u32 = 1 << 31;
    let (robot, time, words): (RobotId, WallTime, Vec<u32>) =
        codec::decode(bytes, bytes.len()).ok()?;
    let (mut remainder, mut reports) = (&words[..], Vec::new());
    while let Some((&[count, arrival_high, arrival_low, age_ms, duration_ms], tail)) =
        remainder.split_first_chunk()
        && let Some((hashes, tail)) = tail.split_at_checked((count & !TRUNCATION_BIT) as usize)
    {
        let arrival_us = (i64::from(arrival_high) << u32::BITS) | i64::from(arrival_low);
        let interval = ReportInterval {
            report_id: arrival_low,
            end_us: arrival_us.saturating_sub(i64::from(age_ms) * 1000),
            duration_ms,
            completeness: if count & TRUNCATION_BIT == 0 {
                Completeness::Complete
            } else {
                Completeness::Partial
            },
        };
        let contacts = Box::from_iter(hashes.iter().map(|&hash| RobotIdHash(hash.into())));
        reports.push(StoredReport { interval, contacts });
        remainder = tail;
    }
    Some(Record {
        robot,
        boot: Boot { id: None, time },
        reports,
    })
}
