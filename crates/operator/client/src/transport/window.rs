//! Holds decisions back while more are uncommitted than the cluster can commit soon.
//!
//! All replicas thus receive the same decisions, and an overload waits in the client's memory, where
//! it needs no retries and does not count against the deadline of R8.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_registry::{BACKLOG_SIZE_MAX, BacklogEntry, BacklogWindow};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout_at;

use super::{Lane, Transport};

#[derive(Debug, Default)]
pub(super) struct SendWindow {
    state: Mutex<WindowState>,
    state_changed: Notify,
}

#[derive(Debug, Default)]
struct WindowState {
    backlog: BacklogWindow,
    committed_at: MonotonicTime,
    /// The size of each waiting decision, in order of arrival.
    waiters: VecDeque<(usize, oneshot::Sender<WindowPermit>)>,
}

/// A decision's share of a window. Dropping it frees the share.
#[derive(Debug)]
pub(crate) struct WindowPermit {
    window: Arc<SendWindow>,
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
    ) -> Option<(WindowPermit, MonotonicTime)> {
        let window = &self.windows[lane as usize];
        let mut start_time = self.read_time();
        let (sender, mut admission) = oneshot::channel();
        window.lock_state().waiters.push_back((size, sender));
        window.state_changed.notify_one();
        loop {
            let result = timeout_at(self.to_instant(start_time + timeout), &mut admission).await;
            let committed_at = window.lock_state().committed_at;
            match result {
                Ok(permit) => return Some((permit.ok()?, start_time.max(committed_at))),
                Err(_) if committed_at <= start_time => return None,
                Err(_) => start_time = committed_at,
            }
        }
    }

    /// Admits the waiting decisions of `lane`, and never completes. If each admitted the next instead,
    /// the latency of a task switch would limit the rate.
    pub(super) async fn admit_decisions(self: Arc<Self>, lane: Lane) {
        let window = &self.windows[lane as usize];
        loop {
            let (mut admitted, mut wake_time) = (Vec::new(), None);
            {
                let (now, state) = (self.read_time(), &mut *window.lock_state());
                while !state.waiters.is_empty() && state.backlog.get_size() < BACKLOG_SIZE_MAX {
                    let admission_time = state.backlog.get_admission_time();
                    let Some((size, sender)) =
                        state.waiters.pop_front_if(|_| admission_time <= now)
                    else {
                        wake_time = Some(admission_time);
                        break;
                    };
                    admitted.push((sender, state.backlog.add_entry(now, size)));
                }
            }
            for (sender, entry) in admitted {
                let permit = WindowPermit {
                    window: window.clone(),
                    entry,
                    committed_at: None,
                };
                // The permit of a decision that has timed out is dropped.
                sender.send(permit).ok();
            }
            let change = window.state_changed.notified();
            match wake_time {
                Some(time) => timeout_at(self.to_instant(time), change)
                    .await
                    .unwrap_or_default(),
                None => change.await,
            }
        }
    }
}

impl SendWindow {
    fn lock_state(&self) -> MutexGuard<'_, WindowState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl WindowPermit {
    /// Frees the share of a decision that was committed by `now`.
    pub(crate) fn record_commit(mut self, now: MonotonicTime) {
        self.committed_at = Some(now);
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        let mut state = self.window.lock_state();
        match self.committed_at {
            Some(now) => {
                state.backlog.commit_entry(now, self.entry);
                state.committed_at = now;
            }
            None => state.backlog.cancel_entry(self.entry),
        }
        self.window.state_changed.notify_one();
    }
}
