//! The files that hold contact reports.
//!
//! A file is a sequence of records: a little-endian `u32` length, a checksum and a [`Record`]. Each
//! report covers only its own interval, so a lost record leaves a gap in the coverage.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_clock::read_monotonic_time;
use qlease_config::file::create_directory;
use qlease_core::exposure::{Completeness, RobotIdHash};
use qlease_core::{Digest, RobotId, WallTime, codec};

use crate::contact_history::{ContactHistory, HISTORY_SIZE_MAX, RETENTION_DURATION, StoredReport};

pub(super) const FILE_EXTENSION: &str = ".contacts";

/// Exceeds the encoding of one robot's full history.
const RECORD_SIZE_MAX: usize = HISTORY_SIZE_MAX + 1024;
const CHECKSUM_SIZE: usize = 8;
/// A checksum's domain names the format of its record.
const CHECKSUM_DOMAIN: &str = "qlease/contact-history/2";
const FORMAT_1_CHECKSUM_DOMAIN: &str = "qlease/contact-history/1";
/// Exceeds the difference between the errors of two processes' estimates of their boot times.
const BOOT_TIME_ERROR_MAX: Duration = Duration::from_secs(2);

/// The origin of a monotonic clock.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Boot {
    /// Equal IDs mean one clock, whose times no step of a wall clock changes.
    pub(super) id: Option<Digest>,
    /// Relates the times of different boots.
    pub(super) time: WallTime,
}

impl Boot {
    /// Reads the kernel's ID of this boot, with the offsets of the time namespace.
    pub(super) fn read_id() -> Option<Digest> {
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        let offsets = fs::read("/proc/self/timens_offsets").ok();
        Some(Digest::compute("qlease/boot", &(boot_id, offsets)))
    }
}

/// Reports of one robot, with times from `boot`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    robot: RobotId,
    boot: Boot,
    reports: Vec<StoredReport>,
}

/// The file that this gateway writes.
pub(super) struct ContactFile {
    path: PathBuf,
    /// `None` before the first rewrite, and after a failed append.
    writer: Option<File>,
    size: u64,
    written_serial: u64,
    synced_serial: u64,
}

impl ContactFile {
    pub(super) fn new(path: PathBuf) -> Self {
        Self {
            path,
            writer: None,
            size: 0,
            written_serial: 0,
            synced_serial: 0,
        }
    }

    pub(super) fn get_directory(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new("."))
    }

    pub(super) fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns whether appends reach the file.
    pub(super) fn is_open(&self) -> bool {
        self.writer.is_some() && self.path.exists()
    }

    /// Appends the new reports, unless the file awaits a rewrite.
    pub(super) fn append_reports(
        &mut self,
        history: &ContactHistory,
        boot: Boot,
        should_sync: bool,
    ) -> io::Result<()> {
        let Some(mut writer) = self.writer.take().filter(|_| self.path.exists()) else {
            return Ok(());
        };
        let last_serial = history.get_last_serial();
        if last_serial > self.written_serial {
            self.size += write_records(
                &mut writer,
                history,
                self.written_serial + 1..=last_serial,
                boot,
            )?;
            self.written_serial = last_serial;
        }
        if should_sync && self.synced_serial < last_serial {
            writer.sync_data()?;
            self.synced_serial = last_serial;
            history.set_synced_serial(last_serial);
        }
        self.writer = Some(writer);
        Ok(())
    }

    /// Durably replaces the file. A crash or an error leaves the old content or the new.
    pub(super) fn rewrite_reports(
        &mut self,
        history: &ContactHistory,
        boot: Boot,
    ) -> io::Result<()> {
        let directory = self.get_directory();
        let (temporary_path, last_serial) = (
            self.path.with_added_extension("tmp"),
            history.get_last_serial(),
        );
        let replace_file = || -> io::Result<(File, u64)> {
            create_directory(directory, 0o755)?;
            let mut options = File::options();
            options.create(true).write(true).truncate(true).mode(0o600);
            let mut writer = options.open(&temporary_path)?;
            let size = write_records(&mut writer, history, 0..=last_serial, boot)?;
            writer.sync_all()?;
            fs::rename(&temporary_path, &self.path).map(|()| (writer, size))
        };
        let (writer, size) =
            replace_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        self.writer = None;
        File::open(self.get_directory())?.sync_all()?;
        (self.writer, self.size) = (Some(writer), size);
        (self.written_serial, self.synced_serial) = (last_serial, last_serial);
        history.set_synced_serial(last_serial);
        Ok(())
    }
}

/// Adds to `history` the reports of `own_file`, and of each file beside it whose name starts with `prefix`, and removes
/// the files that have only expired ones.
pub(super) fn load_files(
    own_file: &ContactFile,
    prefix: &str,
    history: &ContactHistory,
    boot: Boot,
) -> io::Result<()> {
    let directory = own_file.get_directory();
    create_directory(directory, 0o755)?;
    for entry in fs::read_dir(directory)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        let name = name.to_string_lossy();
        if !(name.starts_with(prefix) && name.ends_with(FILE_EXTENSION)) {
            continue;
        }
        match load_file(&path, history, boot) {
            // The reports in a read-only directory are still loaded.
            Ok(false) => drop(fs::remove_file(&path)),
            Err(error) if path == own_file.path => return Err(error),
            // Another gateway may run as another user, or have removed the file.
            Err(error) => {
                tracing::warn!(%error, path = %path.display(), "cannot load contact reports")
            }
            Ok(true) => {}
        }
    }
    Ok(())
}

/// Returns whether the file has an unexpired report.
fn load_file(path: &Path, history: &ContactHistory, boot: Boot) -> io::Result<bool> {
    let (mut reader, stored) = (BufReader::new(File::open(path)?), ContactHistory::default());
    let (mut is_damaged, mut last_end_us) = (false, i64::MIN);
    while !reader.fill_buf()?.is_empty() {
        let mut record = match read_record(&mut reader) {
            Ok(Some(record)) => record,
            Ok(None) => {
                is_damaged = true;
                continue;
            }
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                is_damaged = true;
                break;
            }
            Err(error) => return Err(error),
        };
        let is_same_boot = boot.id.is_some() && record.boot.id == boot.id;
        let offset_us = record.boot.time.0.wrapping_sub(boot.time.0) as i64;
        for report in &mut record.reports {
            report.end_us = report
                .end_us
                .saturating_add(if is_same_boot { 0 } else { offset_us });
            last_end_us = last_end_us.max(report.end_us);
        }
        stored.restore_reports(&record.robot, record.reports);
    }
    if is_damaged {
        tracing::warn!(path = %path.display(), "discarded damaged contact reports");
    }
    let now = read_monotonic_time();
    // A time in the future proves a backward step of the replicas' clocks, of unknown length.
    let are_times_unknown = last_end_us > (now + BOOT_TIME_ERROR_MAX).as_micros() as i64;
    if are_times_unknown {
        tracing::warn!(path = %path.display(), "the clocks have stepped back, so the stored contacts count for every earlier period");
    }
    let mut has_reports = false;
    for (robot, mut reports) in stored.into_reports() {
        for report in reports.iter_mut().filter(|_| are_times_unknown) {
            report.end_us = now.as_micros() as i64;
            report.duration_ms = RETENTION_DURATION.as_millis() as u32;
            report.completeness = Completeness::Partial;
        }
        if reports.last().is_some_and(|newest| !newest.is_expired(now)) {
            has_reports = true;
            history.restore_reports(&robot, reports);
        }
    }
    Ok(has_reports)
}

/// Returns the number of bytes written.
fn write_records(
    writer: &mut File,
    history: &ContactHistory,
    serials: RangeInclusive<u64>,
    boot: Boot,
) -> io::Result<u64> {
    let mut size = 0;
    for (robot, reports) in history.iter_reports(serials) {
        let bytes = codec::encode(&Record {
            robot,
            boot,
            reports,
        });
        let length = (bytes.len() as u32).to_le_bytes();
        let record = [
            &length[..],
            &compute_checksum(CHECKSUM_DOMAIN, &bytes),
            &bytes,
        ]
        .concat();
        writer.write_all(&record)?;
        size += record.len() as u64;
    }
    Ok(size)
}

/// Returns `None` if the record is damaged. An invalid length ends the file.
fn read_record(reader: &mut impl Read) -> io::Result<Option<Record>> {
    let (mut length, mut checksum) = ([0; size_of::<u32>()], [0; CHECKSUM_SIZE]);
    reader.read_exact(&mut length)?;
    reader.read_exact(&mut checksum)?;
    let size = u32::from_le_bytes(length) as usize;
    if !(1..=RECORD_SIZE_MAX).contains(&size) {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; size];
    reader.read_exact(&mut bytes)?;
    Ok(if compute_checksum(CHECKSUM_DOMAIN, &bytes) == checksum {
        codec::decode(&bytes, size).ok()
    } else if compute_checksum(FORMAT_1_CHECKSUM_DOMAIN, &bytes) == checksum {
        decode_format_1(&bytes)
    } else {
        None
    })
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
        reports.push(StoredReport {
            report_id: arrival_low,
            end_us: arrival_us.saturating_sub(i64::from(age_ms) * 1000),
            duration_ms,
            completeness: if count & TRUNCATION_BIT == 0 {
                Completeness::Complete
            } else {
                Completeness::Partial
            },
            contacts: hashes
                .iter()
                .map(|&hash| RobotIdHash(hash.into()))
                .collect(),
        });
        remainder = tail;
    }
    Some(Record {
        robot,
        boot: Boot { id: None, time },
        reports,
    })
}

fn compute_checksum(domain: &str, bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    Digest::compute(domain, bytes).get_prefix()
}

#[cfg(test)]
mod tests {
    use qlease_core::exposure::ContactReport;

    use super::*;

    #[test]
    fn report_of_a_failed_append_is_unsynced_until_a_rewrite_stores_it() {
        let boot = Boot {
            id: Some(Digest([1; 32])),
            time: WallTime::from_millis(1),
        };
        let (directory, history) = (tempfile::tempdir().unwrap(), ContactHistory::default());
        let is_synced = || {
            let report = ContactReport {
                report_id: 1,
                age_ms: 0,
                duration_ms: 30_000,
                completeness: Completeness::Complete,
                contacts: [RobotIdHash(1)].into(),
            };
            let robot = "robot".parse().unwrap();
            let acknowledgement = history.store_report(read_monotonic_time(), &robot, report);
            acknowledgement.unwrap().synced_bits != 0
        };
        let mut file = ContactFile::new(directory.path().join("test.contacts"));
        file.rewrite_reports(&history, boot).unwrap();
        file.writer = Some(File::open(&file.path).unwrap());
        assert!(!is_synced());
        assert!(file.append_reports(&history, boot, true).is_err());
        assert!(!file.is_open() && !is_synced());
        file.rewrite_reports(&history, boot).unwrap();
        assert!(is_synced());
        assert!(load_file(&file.path, &ContactHistory::default(), boot).unwrap());
    }
}
