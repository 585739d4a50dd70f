//! Moves reports from memory to a log, and from full logs to segments.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use qlease_config::file::{create_directory, sync_directory};

use super::boot::Boot;
use super::directory::{ContactDirectory, LOG_EXTENSION};
use super::log::{LogReader, LogWriter, Record};
use super::sealer::Sealer;
use crate::contact_history::ContactHistory;

/// The interval between calls of `fdatasync`, and the shortest one between attempts after a failure.
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// A log ends at this size for each robot: 90 s at 2.5 new contacts a second. A query scans the log,
/// and sealing it takes as much memory.
const LOG_SIZE_PER_ROBOT: usize = 2 << 10;
const LOG_DURATION_MAX: Duration = Duration::from_mins(10);
/// Segments that are old enough are removed beyond this size for each robot.
const DISK_SIZE_PER_ROBOT: usize = 256 << 10;
/// A smaller site has the sizes of this one.
const ROBOT_COUNT_MIN: usize = 512;

pub(super) struct ContactStore {
    pub(super) directory: ContactDirectory,
    pub(super) history: Arc<ContactHistory>,
    /// Whether the times of the stored reports have been checked, so that queries may read them.
    pub(super) is_loaded: bool,
    /// Whether the last attempt failed.
    pub(super) has_failed: bool,
    /// `None` at first, and after a failed append.
    log: Option<LogWriter>,
    written_serial: u64,
    synced_serial: u64,
    sealer: Option<Sealer>,
    /// Whether an earlier log may await sealing, or a file its removal.
    needs_maintenance: bool,
    next_sync_time: Instant,
    next_retry_time: Instant,
}

impl ContactStore {
    pub(super) fn new(directory: ContactDirectory, history: Arc<ContactHistory>) -> Self {
        Self {
            directory,
            history,
            is_loaded: false,
            has_failed: false,
            log: None,
            written_serial: 0,
            synced_serial: 0,
            sealer: None,
            needs_maintenance: true,
            next_sync_time: Instant::now(),
            next_retry_time: Instant::now(),
        }
    }

    /// Does one step of the disk work. The site has `member_count` robots.
    pub(super) fn persist_reports(
        &mut self,
        boot: Boot,
        member_count: usize,
        is_last_call: bool,
    ) -> io::Result<()> {
        let now = Instant::now();
        let can_retry = is_last_call || now >= self.next_retry_time;
        let should_sync = is_last_call || now >= self.next_sync_time;
        if should_sync {
            self.next_sync_time = now + SYNC_INTERVAL;
        }
        let robot_count = (member_count.max(self.history.count_robots())).max(ROBOT_COUNT_MIN);
        let log_size = robot_count * LOG_SIZE_PER_ROBOT;
        // The first step only loads, so that queries wait for no sealing.
        let can_maintain = can_retry && self.is_loaded && !is_last_call;
        let mut result = Ok(());
        if can_retry && !self.is_loaded {
            result = self.directory.repair_future_times(boot, log_size);
            self.is_loaded = result.is_ok();
        }
        if can_retry || self.log.is_some() {
            result = result.and(self.append_reports(boot, should_sync, log_size));
        }
        if can_maintain && self.needs_maintenance {
            result = result.and(self.maintain_files(boot, robot_count));
        }
        self.has_failed = result.is_err() || self.has_failed && !can_retry;
        if result.is_err() {
            // Long attempts that fail must not occupy the disk.
            let backoff = (now.elapsed() * 20).min(Duration::from_mins(5));
            self.next_retry_time = Instant::now() + SYNC_INTERVAL + backoff;
        }
        result
    }

    fn append_reports(&mut self, boot: Boot, should_sync: bool, size_max: usize) -> io::Result<()> {
        let mut log = match self.log.take().filter(|log| log.path.exists()) {
            Some(log) => log,
            None => self.create_log()?,
        };
        let last_serial = self.history.get_last_serial();
        if last_serial > self.written_serial {
            let reports = (self.history).iter_reports(self.written_serial + 1..=last_serial);
            let records = reports.map(|(robot, reports)| Record {
                robot,
                boot,
                reports,
            });
            (log.append_records(records)).inspect_err(|_| self.discard_log(&log))?;
            self.written_serial = last_serial;
        }
        let is_full = log.size >= size_max as u64 || log.created_at.elapsed() >= LOG_DURATION_MAX;
        if (should_sync || is_full) && self.synced_serial < last_serial {
            (log.file.sync_data()).inspect_err(|_| self.discard_log(&log))?;
            self.synced_serial = last_serial;
            log.has_synced_reports = true;
            self.history.release_reports(last_serial);
        }
        self.log = (!is_full).then_some(log);
        Ok(())
    }

    fn create_log(&mut self) -> io::Result<LogWriter> {
        (self.written_serial, self.needs_maintenance) = (self.synced_serial, true);
        create_directory(&self.directory.path, 0o755)?;
        let log = LogWriter::create(self.directory.create_log_path())?;
        sync_directory(&self.directory.path).map(|()| log)
    }

    /// Memory still has the unsynced reports, so failed attempts need not fill the disk with copies.
    fn discard_log(&self, log: &LogWriter) {
        if !log.has_synced_reports {
            fs::remove_file(&log.path).ok();
        }
    }

    fn maintain_files(&mut self, boot: Boot, robot_count: usize) -> io::Result<()> {
        let mut sealer = match self.sealer.take() {
            Some(sealer) => sealer,
            None => {
                let size_max = (robot_count * DISK_SIZE_PER_ROBOT) as u64;
                self.directory.remove_old_files(boot, size_max)?;
                let mut paths = self.directory.list_own_files(LOG_EXTENSION)?;
                paths.retain(|path| self.log.as_ref().is_none_or(|log| log.path != *path));
                let Some(path) = paths.pop() else {
                    self.needs_maintenance = false;
                    return Ok(());
                };
                Sealer::new(path.clone(), &path, Box::new(LogReader::open(&path)?))
            }
        };
        // A log exceeds its size by the last append.
        let is_sealed =
            sealer.write_next_segment(boot, robot_count * LOG_SIZE_PER_ROBOT * 5 / 4)?;
        self.sealer = (!is_sealed).then_some(sealer);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
