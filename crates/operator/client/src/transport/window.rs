//! Holds decisions back while more are uncommitted than the cluster can commit soon.
//!
//! All replicas thus receive the same decisions, and an overload waits in the client's memory, where
//! it needs no retries and does not count against the deadline of R8.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_registry::{BACKLOG_SIZE_MAX, BacklogEntry, BacklogWindow};
use tokio::sync::Notify;
use tokio::time::timeout_at;

use super::{Lane, Transport};

#[derive(Debug, Default)]
pub(super) struct SendWindow {
    state: Mutex<WindowState>,
    /// Held by the decision that is admitted next. The lock is fair, so the order is that of arrival.
    admission: tokio::sync::Mutex<()>,
    entry_removed: Notify,
}

#[derive(Debug, Default)]
struct WindowState {
    backlog: BacklogWindow,
    committed_at: MonotonicTime,
}

/// A decision's share of a window. Dropping it frees the share.
pub(crate) struct WindowPermit<'a> {
    window: &'a SendWindow,
    entry: BacklogEntry,
    committed_at: Option<MonotonicTime>,
}

impl Transport {
    /// Waits until the window of `lane` admits `size` bytes, or nothing has committed for `timeout`.
    /// Also returns the time from which the decision's timeout counts.
    pub(crate) async fn acquire_window(
        &self,
        lane: Lane,
        size: usize,
        timeout: Duration,
    ) -> Option<(WindowPermit<'_>, MonotonicTime)> {
        let window = &self.windows[lane as usize];
        let mut start_time = self.read_time();
        let mut admission = std::pin::pin!(self.wait_for_admission(window, size));
        loop {
            let result = timeout_at(self.to_instant(start_time + timeout), &mut admission).await;
            let committed_at = window.lock_state().committed_at;
            match result {
                Ok(permit) => return Some((permit, start_time.max(committed_at))),
                Err(_) if committed_at <= start_time => return None,
                Err(_) => start_time = committed_at,
            }
        }
    }

    async fn wait_for_admission<'a>(
        &self,
        window: &'a SendWindow,
        size: usize,
    ) -> WindowPermit<'a> {
        let _admission = window.admission.lock().await;
        loop {
            let admission_time = {
                let (now, backlog) = (self.read_time(), &mut window.lock_state().backlog);
                let time =
                    (backlog.get_size() < BACKLOG_SIZE_MAX).then(|| backlog.get_admission_time());
                if time.is_some_and(|time| time <= now) {
                    return WindowPermit {
                        window,
                        entry: backlog.add_entry(now, size),
                        committed_at: None,
                    };
                }
                time
            };
            let removal = window.entry_removed.notified();
            match admission_time {
                Some(time) => timeout_at(self.to_instant(time), removal)
                    .await
                    .unwrap_or_default(),
                None => removal.await,
            }
        }
    }
}

impl SendWindow {
    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl WindowPermit<'_> {
    /// Frees the share of a decision that was committed by `now`.
    pub(crate) fn record_commit(mut self, now: MonotonicTime) {
        self.committed_at = Some(now);
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.lock_state();
        match self.committed_at {
            Some(now) => {
                state.backlog.commit_entry(now, self.entry);
                state.committed_at = now;
            }
            None => state.backlog.cancel_entry(self.entry),
        }
        self.window.entry_removed.notify_one();
    }
}
