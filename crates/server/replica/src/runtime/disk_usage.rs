//! Measures the file system of the data directory, and how fast it fills.

use std::collections::VecDeque;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use qlease_registry::DiskUsage;

use crate::metrics::Metrics;

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_hours(1);
const DAY: Duration = Duration::from_hours(24);
/// The growth is the mean of one week, so that a quiet weekend does not end a warning.
const SAMPLE_COUNT_MAX: usize = 7 * 24;
/// A step that takes less than [`SAMPLE_INTERVAL`] falls in at most this many intervals.
const STEP_INTERVAL_COUNT: usize = 2;
/// Holds the file system's ID and pairs of Unix seconds and used bytes, followed by their CRC-32.
const SAMPLE_FILE_NAME: &str = "disk-usage";

/// The used bytes of the file system at hourly Unix times, oldest first.
#[derive(Default)]
struct GrowthEstimator(VecDeque<(Duration, u64)>);

/// Measures the file system of `path` once, so the growth is 0.
pub fn read_disk_usage(path: &Path) -> std::io::Result<DiskUsage> {
    let statistics = rustix::fs::statvfs(path)?;
    // As in `df`, the capacity excludes the blocks that are reserved for root.
    let used_block_count = statistics.f_blocks.saturating_sub(statistics.f_bfree);
    Ok(DiskUsage {
        capacity_bytes: (used_block_count + statistics.f_bavail) * statistics.f_frsize,
        available_bytes: statistics.f_bavail * statistics.f_frsize,
        growth_bytes_per_day: 0,
    })
}

/// Returns the file system's ID and the samples, unless the file is unreadable.
fn read_sample_file(data_directory: &Path) -> Option<(u64, Vec<(u64, u64)>)> {
    let bytes = fs::read(data_directory.join(SAMPLE_FILE_NAME)).unwrap_or_default();
    bytes
        .split_last_chunk()
        .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
        .and_then(|(content, _)| borsh::from_slice::<(u64, Vec<(u64, u64)>)>(content).ok())
}

fn read_file_system_id(path: &Path) -> std::io::Result<u64> {
    Ok(rustix::fs::statvfs(path)?.f_fsid)
}

/// Keeps the disk gauges of `metrics` current. Never returns.
pub(super) async fn measure_disk_usage(data_directory: &Path, metrics: &Metrics) {
    // A step of the wall clock after the start does not affect the estimate.
    let start_time = Duration::from_micros(qlease_clock::read_wall_time().as_micros());
    let (start, mut estimator) = (Instant::now(), None);
    loop {
        let (path, now) = (data_directory.to_owned(), start_time + start.elapsed());
        let result;
        (result, estimator) = super::join_worker(tokio::task::spawn_blocking(move || {
            let mut estimator = estimator.unwrap_or_else(|| GrowthEstimator::load(&path, now));
            (estimator.measure_directory(&path, now), Some(estimator))
        }))
        .await;
        match result {
            Ok(usage) => {
                metrics.disk_available_bytes.set(usage.available_bytes);
                metrics.disk_capacity_bytes.set(usage.capacity_bytes);
                metrics
                    .disk_growth_bytes_per_day
                    .set(usage.growth_bytes_per_day);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot measure the file system of data_directory")
            }
        }
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
    }
}

impl GrowthEstimator {
    /// Reads the samples that earlier runs took before `now`. An unreadable file counts as empty, and
    /// so does one that was written on another file system.
    fn load(data_directory: &Path, now: Duration) -> Self {
        let samples = read_sample_file(data_directory)
            .filter(|(id, _)| read_file_system_id(data_directory).ok() == Some(*id));
        let samples = samples.into_iter().flat_map(|(_, samples)| samples);
        let samples = samples.map(|(time_s, bytes)| (Duration::from_secs(time_s), bytes));
        Self(samples.filter(|(time, _)| *time <= now).collect())
    }

    /// Does not sync, because the samples are advisory and a sync would delay those of the logs.
    fn store_samples(&self, data_directory: &Path, file_system_id: u64) -> std::io::Result<()> {
        let samples = self.0.iter().map(|(time, bytes)| (time.as_secs(), *bytes));
        let mut bytes = borsh::to_vec(&(file_system_id, Vec::from_iter(samples)))?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let path = data_directory.join(SAMPLE_FILE_NAME);
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, bytes)?;
        fs::rename(temporary_path, path)
    }

    fn measure_directory(&mut self, path: &Path, now: Duration) -> std::io::Result<DiskUsage> {
        let mut usage = read_disk_usage(path)?;
        let newest_sample = self.0.back().copied();
        usage.growth_bytes_per_day =
            self.add_measurement(now, usage.capacity_bytes - usage.available_bytes);
        if self.0.back().copied() != newest_sample
            && let Err(error) = self.store_samples(path, read_file_system_id(path)?)
        {
            tracing::warn!(%error, "cannot write {SAMPLE_FILE_NAME} in data_directory");
        }
        Ok(usage)
    }

    /// Returns the growth in bytes per day. It omits the intervals of the largest step, such as an
    /// import or another program's file, and counts a period below one day as a whole one.
    fn add_measurement(&mut self, now: Duration, used_bytes: u64) -> u64 {
        // Deleted files must not hide the growth that follows.
        self.0
            .retain(|(_, earlier_bytes)| *earlier_bytes <= used_bytes);
        if self
            .0
            .back()
            .is_none_or(|(time, _)| now >= *time + SAMPLE_INTERVAL)
        {
            self.0.push_back((now, used_bytes));
        }
        if self.0.len() > SAMPLE_COUNT_MAX {
            self.0.pop_front();
        }
        let later_samples = self.0.iter().skip(1).copied().chain([(now, used_bytes)]);
        let mut intervals = Vec::from_iter(self.0.iter().zip(later_samples).map(
            |((start, start_bytes), (end, end_bytes))| (end_bytes - start_bytes, end - *start),
        ));
        intervals.sort_unstable();
        intervals.truncate(intervals.len().saturating_sub(STEP_INTERVAL_COUNT));
        let bytes: u64 = intervals.iter().map(|(bytes, _)| bytes).sum();
        let period: Duration = intervals.iter().map(|(_, duration)| duration).sum();
        (bytes as f64 / period.max(DAY).div_duration_f64(DAY)).round() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_follows_the_last_week_and_ignores_an_early_import_and_a_deletion() {
        let mut estimator = GrowthEstimator::default();
        let mut measure_hours = |hours: std::ops::Range<u64>, compute_bytes: fn(u64) -> u64| {
            let estimates = hours.map(|hour| {
                estimator.add_measurement(Duration::from_hours(hour), compute_bytes(hour))
            });
            Vec::from_iter(estimates).pop().unwrap()
        };
        assert_eq!(measure_hours(0..2, |hour| hour * 5000), 0);
        assert_eq!(measure_hours(2..200, |hour| 5000 + hour * 10), 240);
        assert_eq!(measure_hours(200..230, |hour| hour * 10), 240);
        assert_eq!(measure_hours(230..231, |hour| 40_000 + hour * 10), 240);
        assert_eq!(measure_hours(231..240, |hour| 90_000 + hour * 10), 240);
    }

    #[test]
    fn growth_survives_a_restart_unless_the_samples_are_damaged_or_in_the_future() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let estimate_after_restart = |hour, used_bytes| {
            let now = Duration::from_hours(hour);
            GrowthEstimator::load(path, now).add_measurement(now, used_bytes)
        };
        assert_eq!(estimate_after_restart(148, 3000), 0);
        let mut estimator = GrowthEstimator::default();
        for (hour, used_bytes) in [(76, 0), (100, 1000), (124, 2000)] {
            estimator.add_measurement(Duration::from_hours(hour), used_bytes);
        }
        estimator
            .store_samples(path, read_file_system_id(path).unwrap())
            .unwrap();
        assert_eq!(estimate_after_restart(148, 3000), 1000);
        assert_eq!(estimate_after_restart(75, 3000), 0);
        let mut bytes = fs::read(path.join(SAMPLE_FILE_NAME)).unwrap();
        bytes[4] ^= 1;
        fs::write(path.join(SAMPLE_FILE_NAME), bytes).unwrap();
        assert_eq!(estimate_after_restart(148, 3000), 0);
    }

    #[test]
    fn move_to_a_fuller_file_system_is_no_growth() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut estimator) = (directory.path(), GrowthEstimator::default());
        estimator.add_measurement(DAY, 1000);
        let previous_id = !read_file_system_id(path).unwrap();
        estimator.store_samples(path, previous_id).unwrap();
        let mut estimator = GrowthEstimator::load(path, 2 * DAY);
        assert_eq!(estimator.add_measurement(2 * DAY, 1 << 40), 0);
    }

    #[test]
    fn a_measurement_stores_its_sample() {
        let directory = tempfile::tempdir().unwrap();
        let mut estimator = GrowthEstimator::default();
        estimator.measure_directory(directory.path(), DAY).unwrap();
        assert_eq!(estimator.0.len(), 1);
        assert_eq!(GrowthEstimator::load(directory.path(), DAY).0, estimator.0);
    }
}
