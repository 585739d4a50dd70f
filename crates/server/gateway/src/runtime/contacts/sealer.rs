//! Replaces a file of reports with segments, one at a time, so that a large file needs little memory.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::boot::Boot;
use super::log::Record;
use super::segment::{ReportsByRobot, SEGMENT_EXTENSION, write_segment};
use crate::contact_history::StoredReport;

pub(super) type Records = Box<dyn Iterator<Item = io::Result<Record>> + Send>;

pub(super) struct Sealer {
    source_path: PathBuf,
    stem: PathBuf,
    records: Records,
    segment_count: usize,
}

impl Sealer {
    /// The segments are named after `log_path`, so an attempt replaces those of an interrupted one.
    pub(super) fn new(source_path: PathBuf, log_path: &Path, records: Records) -> Self {
        Self {
            source_path,
            stem: log_path.with_extension(""),
            records,
            segment_count: 0,
        }
    }

    /// Writes about `segment_size` bytes of reports. After the last, it removes the source and returns true.
    pub(super) fn write_next_segment(
        &mut self,
        boot: Boot,
        segment_size: usize,
    ) -> io::Result<bool> {
        let (mut robots, mut size) = (ReportsByRobot::new(), 0);
        while size < segment_size
            && let Some(mut record) = self.records.next().transpose()?
        {
            record.convert_times(boot);
            size += (record.reports.iter().map(StoredReport::compute_size)).sum::<usize>();
            robots
                .entry(record.robot)
                .or_default()
                .extend(record.reports);
        }
        if !robots.is_empty() {
            let extension = format!("{:04}{SEGMENT_EXTENSION}", self.segment_count);
            write_segment(&self.stem.with_added_extension(extension), boot, &robots)?;
            self.segment_count += 1;
        }
        if size >= segment_size {
            return Ok(false);
        }
        fs::remove_file(&self.source_path).map(|()| true)
    }
}
