//! Measures the file system of the data directory, and how fast it fills.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use qlease_registry::DiskUsage;

use crate::metrics::Metrics;

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_hours(1);
const DAY: Duration = Duration::from_hours(24);
/// The growth is the mean of one week, so that a quiet weekend does not end a warning.
const SAMPLE_COUNT_MAX: usize = 7 * 24;

/// The used bytes of the file system at hourly times since the start, oldest first.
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

/// Keeps the disk gauges of `metrics` current. Never returns.
pub(super) async fn measure_disk_usage(data_directory: &Path, metrics: &Metrics) {
    let (start, mut estimator) = (Instant::now(), GrowthEstimator::default());
    loop {
        let path = data_directory.to_owned();
        match super::join_worker(tokio::task::spawn_blocking(move || read_disk_usage(&path))).await
        {
            Ok(usage) => {
                let used_bytes = usage.capacity_bytes - usage.available_bytes;
                metrics.disk_available_bytes.set(usage.available_bytes);
                metrics.disk_capacity_bytes.set(usage.capacity_bytes);
                metrics
                    .disk_growth_bytes_per_day
                    .set(estimator.add_measurement(start.elapsed(), used_bytes));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot measure the file system of data_directory")
            }
        }
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
    }
}

impl GrowthEstimator {
    /// Returns the growth in bytes per day. A period below one day counts as a whole one, so that
    /// an import just after the start is not extrapolated.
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
        let (first_time, first_bytes) = self.0[0];
        ((used_bytes - first_bytes) as f64 / (now - first_time).max(DAY).div_duration_f64(DAY))
            .round() as u64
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
        assert_eq!(measure_hours(0..2, |hour| hour * 5000), 5000);
        assert_eq!(measure_hours(2..200, |hour| 5000 + hour * 10), 240);
        assert_eq!(measure_hours(200..230, |hour| hour * 10), 240);
    }
}
