//! Limits the uncommitted decisions of a client, and tells each how long it has only been queued.
//!
//! Replicas apply backpressure through TCP, so the window only has to fit their mempools.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_registry::BACKLOG_SIZE_MAX;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout_at;

use super::{Lane, Transport};

/// The most commits that are remembered. It exceeds the decisions of a window.
const COMMIT_COUNT_MAX: usize = 1 << 14;

#[derive(Debug)]
pub(crate) struct SendWindow {
    /// By [`Lane`].
    free_bytes: [Semaphore; 2],
    /// The start and commit times of recent decisions. Both ascend.
    commits: Mutex<VecDeque<(MonotonicTime, MonotonicTime)>>,
}

impl Transport {
    /// Waits until the window of `lane` admits `size` bytes, or `timeout` has passed since the
    /// [`SendWindow::find_progress_time`] of `start_time`.
    pub(crate) async fn acquire_window(
        &self,
        lane: Lane,
        size: usize,
        start_time: MonotonicTime,
        timeout: Duration,
    ) -> Option<SemaphorePermit<'_>> {
        let free_bytes = &self.window.free_bytes[lane as usize];
        let mut acquisition = std::pin::pin!(free_bytes.acquire_many(size as u32));
        let get_deadline = || self.window.find_progress_time(start_time) + timeout;
        loop {
            match timeout_at(self.to_instant(get_deadline()), &mut acquisition).await {
                Ok(permit) => return permit.ok(),
                Err(_) if get_deadline() <= self.read_time() => return None,
                Err(_) => {}
            }
        }
    }
}

impl SendWindow {
    pub(super) fn new() -> Self {
        Self {
            free_bytes: std::array::from_fn(|_| Semaphore::new(BACKLOG_SIZE_MAX)),
            commits: Mutex::default(),
        }
    }

    /// Records that the decision that was submitted at `start_time` has committed by `now`.
    pub(crate) fn record_commit(&self, start_time: MonotonicTime, now: MonotonicTime) {
        let mut commits = self.commits.lock().unwrap_or_else(PoisonError::into_inner);
        let earlier_count = commits.partition_point(|(time, _)| *time < start_time);
        commits.truncate(earlier_count);
        if commits.len() == COMMIT_COUNT_MAX {
            commits.pop_front();
        }
        commits.push_back((start_time, now));
    }

    /// Returns the later of `start_time` and the last commit of a decision that was submitted before it.
    /// Timeouts count from there, so an overload costs only waiting.
    pub(crate) fn find_progress_time(&self, start_time: MonotonicTime) -> MonotonicTime {
        let commits = self.commits.lock().unwrap_or_else(PoisonError::into_inner);
        let earlier_count = commits.partition_point(|(time, _)| *time < start_time);
        let last_commit = commits.range(..earlier_count).next_back();
        last_commit.map_or(start_time, |(_, time)| start_time.max(*time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_commits_of_earlier_decisions_extend_a_timeout() {
        let (window, to_time) = (SendWindow::new(), MonotonicTime::from_millis);
        for (start_ms, commit_ms) in [(10, 100), (30, 200), (20, 300), (50, 400)] {
            window.record_commit(to_time(start_ms), to_time(commit_ms));
        }
        for (start_ms, expected_ms) in [(5, 5), (15, 100), (40, 300), (60, 400), (500, 500)] {
            assert_eq!(
                window.find_progress_time(to_time(start_ms)),
                to_time(expected_ms)
            );
        }
    }
}
