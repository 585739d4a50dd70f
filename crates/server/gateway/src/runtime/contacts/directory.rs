//! The contact files of one site in the state directory.
//!
//! A gateway writes files that are named after its key, and reads all files of its site. So it finds its
//! reports after a change of its key or address, and those of a removed gateway that shared the directory.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use qlease_clock::{read_monotonic_time, read_wall_time};
use qlease_core::Digest;
use qlease_core::exposure::Completeness;

use super::boot::Boot;
use super::log::{LogReader, Record};
use super::sealer::{Records, Sealer};
use super::segment::{SEGMENT_EXTENSION, Segment};
use crate::contact_history::{RETENTION_DURATION, ReportInterval};
use crate::contact_query::ContactQuery;

pub(super) const LOG_EXTENSION: &str = ".contacts";
/// No size removes a segment that is newer, so a flood of reports cannot evict it.
const RETENTION_DURATION_MIN: Duration = Duration::from_mins(75);
/// Exceeds the difference between the errors of two processes' estimates of their boot times.
const BOOT_TIME_ERROR_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct ContactDirectory {
    pub(super) path: PathBuf,
    /// Starts the name of each file of the site.
    site_prefix: String,
    /// Starts the name of each file of this gateway.
    own_prefix: String,
}

impl ContactDirectory {
    pub(super) fn new(path: &Path, site_prefix: String, owner: Digest) -> Self {
        let owner = u64::from_be_bytes(owner.get_prefix());
        Self {
            path: path.into(),
            own_prefix: format!("{site_prefix}{owner:016x}."),
            site_prefix,
        }
    }

    /// Returns the path of a new log of this gateway.
    pub(super) fn create_log_path(&self) -> PathBuf {
        let name = format!("{}{}", self.own_prefix, read_wall_time().0);
        self.path.join(name + LOG_EXTENSION)
    }

    pub(super) fn list_own_files(&self, extension: &str) -> io::Result<Vec<PathBuf>> {
        self.list_files(&self.own_prefix, extension)
    }

    /// Adds the stored reports to `query`. Those of a file that cannot be read show as gaps.
    pub(super) fn answer_query(&self, query: &mut ContactQuery, boot: Boot, needs_coverage: bool) {
        // A log is removed only after its segments exist, so this order misses no report.
        for path in self.list_site_files(LOG_EXTENSION) {
            let mut read_log = || {
                LogReader::open(&path)?.try_for_each(|record| {
                    let mut record = record?;
                    record.convert_times(boot);
                    query.add_reports(&record.robot, &record.reports);
                    Ok(())
                })
            };
            warn_of_error(&path, read_log());
        }
        for path in self.list_site_files(SEGMENT_EXTENSION) {
            let segment = Segment::open(&path);
            let result = segment.and_then(|file| file.answer_query(query, boot, needs_coverage));
            warn_of_error(&path, result);
        }
    }

    /// Removes the expired files, and then this gateway's oldest segments until they fit `size_max`.
    pub(super) fn remove_old_files(&self, boot: Boot, size_max: u64) -> io::Result<()> {
        let now = read_monotonic_time();
        let is_older = |end_us, age: Duration| {
            u64::from(ReportInterval::compute_age_s(now, end_us)) >= age.as_secs()
        };
        let mut own_files = self.list_own_files(LOG_EXTENSION)?;
        let mut own_segments = Vec::new();
        for path in self.list_own_files(SEGMENT_EXTENSION)? {
            match Segment::open(&path) {
                Ok(Segment { header, size, .. }) => {
                    let end_us = boot.convert_time(header.boot, header.end_us);
                    own_segments.push((end_us, size, path.clone()));
                }
                Err(error) if error.kind() == ErrorKind::InvalidData => fs::remove_file(&path)?,
                Err(error) => return Err(error),
            }
            own_files.push(path);
        }
        own_segments.sort_unstable();
        let mut total_size = 0;
        for (end_us, size, path) in own_segments.into_iter().rev() {
            total_size += size;
            if is_older(end_us, RETENTION_DURATION)
                || total_size > size_max && is_older(end_us, RETENTION_DURATION_MIN)
            {
                fs::remove_file(path)?;
            }
        }
        let is_recent = |end_us| !is_older(end_us, RETENTION_DURATION);
        for path in self.list_all_files() {
            let is_expired = !own_files.contains(&path)
                && match has_time(&path, boot, is_recent) {
                    Ok(Some(is_recent)) => !is_recent,
                    // A running gateway replaces its empty log much sooner.
                    Ok(None) => read_file_age(&path).is_some_and(|age| age >= RETENTION_DURATION),
                    Err(_) => false,
                };
            if is_expired {
                fs::remove_file(path).ok();
            }
        }
        Ok(())
    }

    /// A time in the future proves a backward step of the replicas' clocks, of unknown length. The
    /// reports of other boots then count for every earlier period, and cover none.
    pub(super) fn repair_future_times(&self, boot: Boot, segment_size: usize) -> io::Result<()> {
        let mut paths = self.list_all_files();
        paths.retain(|path| read_boot(path).is_some_and(|other| !boot.is_same_boot(other)));
        let is_future =
            |end_us| end_us > (read_monotonic_time() + BOOT_TIME_ERROR_MAX).as_micros() as i64;
        if !(paths.iter()).any(|path| matches!(has_time(path, boot, is_future), Ok(Some(true)))) {
            return Ok(());
        }
        tracing::warn!(
            "the clocks have stepped back, so the stored contacts count for every earlier period"
        );
        let end_us = read_monotonic_time().as_micros() as i64;
        let remove_times = move |mut record: Record| {
            for report in &mut record.reports {
                report.interval = ReportInterval {
                    end_us,
                    duration_ms: RETENTION_DURATION.as_millis() as u32,
                    completeness: Completeness::Partial,
                    ..report.interval
                };
            }
            Record { boot, ..record }
        };
        for path in paths {
            let records = read_records(&path)?.map(move |record| record.map(remove_times));
            let mut sealer = Sealer::new(path, &self.create_log_path(), Box::new(records));
            while !sealer.write_next_segment(boot, segment_size)? {}
        }
        Ok(())
    }

    fn list_all_files(&self) -> Vec<PathBuf> {
        [LOG_EXTENSION, SEGMENT_EXTENSION]
            .map(|extension| self.list_site_files(extension))
            .concat()
    }

    fn list_site_files(&self, extension: &str) -> Vec<PathBuf> {
        let paths = self.list_files(&self.site_prefix, extension);
        warn_of_error(&self.path, paths).unwrap_or_default()
    }

    fn list_files(&self, prefix: &str, extension: &str) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            let name = name.to_string_lossy();
            if name.starts_with(prefix) && name.ends_with(extension) {
                paths.push(path);
            }
        }
        // A query joins intervals fastest in the order of time, which most names have.
        paths.sort_unstable();
        Ok(paths)
    }
}

fn read_file_age(path: &Path) -> Option<Duration> {
    path.metadata().ok()?.modified().ok()?.elapsed().ok()
}

fn is_log(path: &Path) -> bool {
    path.to_string_lossy().ends_with(LOG_EXTENSION)
}

fn read_records(path: &Path) -> io::Result<Records> {
    Ok(match is_log(path) {
        true => Box::new(LogReader::open(path)?),
        false => Box::new(Segment::open(path)?.read_records()?.into_iter().map(Ok)),
    })
}

/// One process writes a file, so it has one boot.
fn read_boot(path: &Path) -> Option<Boot> {
    Some(match is_log(path) {
        true => LogReader::open(path).ok()?.next()?.ok()?.boot,
        false => Segment::open(path).ok()?.header.boot,
    })
}

/// Returns whether a report's end satisfies `is_late`, or `None` if the file has no report.
fn has_time(path: &Path, boot: Boot, is_late: impl Fn(i64) -> bool) -> io::Result<Option<bool>> {
    if !is_log(path) {
        let header = Segment::open(path)?.header;
        return Ok(Some(is_late(boot.convert_time(header.boot, header.end_us))));
    }
    let mut result = None;
    for record in LogReader::open(path)? {
        let mut record = record?;
        record.convert_times(boot);
        if (record.reports.iter()).any(|report| is_late(report.interval.end_us)) {
            return Ok(Some(true));
        }
        result = Some(false);
    }
    Ok(result)
}

/// Another gateway may run as another user, or have removed the file.
fn warn_of_error<T>(path: &Path, result: io::Result<T>) -> Option<T> {
    if let Err(error) = &result
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(%error, path = %path.display(), "cannot read contact reports");
    }
    result.ok()
}
