//! Asks robots for direct copies of their syncs if their primary gateway does not forward them.
//!
//! Otherwise this gateway could not introduce them to its own robots, and neither side would know of the other.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use qlease_core::MonotonicTime;

use super::session::{COPY_REQUEST_INTERVAL, Session};

/// How long a pose shows that the site uses detections.
const POSE_LIFETIME: Duration = Duration::from_secs(10);

/// Until when the site is known to use detections, in microseconds.
#[derive(Debug, Default)]
pub(super) struct CopyRequester(AtomicU64);

impl CopyRequester {
    pub(super) fn record_pose(&self, now: MonotonicTime) {
        // All threads share the cache line, so it is rarely written.
        if self.0.load(Ordering::Relaxed) < (now + POSE_LIFETIME / 2).0 {
            self.0.store((now + POSE_LIFETIME).0, Ordering::Relaxed);
        }
    }

    /// Returns whether an extra sync of `session` is answered with a request.
    pub(super) fn try_request_copies(&self, now: MonotonicTime, session: &mut Session) -> bool {
        let is_due = now.0 < self.0.load(Ordering::Relaxed)
            && session
                .mailbox
                .get_primary_expiry()
                .is_none_or(|expiry| expiry <= now)
            && now >= session.next_copy_request_time;
        if is_due {
            session.next_copy_request_time = now + COPY_REQUEST_INTERVAL;
        }
        is_due
    }
}
