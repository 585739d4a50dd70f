//! Passes the newest scan from the application's thread to one that sends it.
//!
//! Encoding a scan and waking another thread or the agent cost several times as much as matching it. So
//! the application only copies the scan, and the sending thread polls while scans keep arriving.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_detection::{Detection, OwnPose};

use super::lock_mutex;
use crate::detections::ScanRequest;

/// The most by which polling delays a pose, and the least time between two scans that the agent checks.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// After this many polls without a scan, the thread waits for a wake-up.
const EMPTY_POLL_COUNT_MAX: u32 = 100;

#[derive(Debug, Default)]
pub(super) struct ScanBuffer {
    scan: Mutex<StoredScan>,
    is_polled: AtomicBool,
    is_closed: AtomicBool,
}

#[derive(Debug, Default)]
struct StoredScan {
    is_new: bool,
    time: MonotonicTime,
    zone: String,
    pose: OwnPose,
    detections: Vec<Detection>,
}

impl ScanBuffer {
    /// Replaces the scan by the valid `request`. Returns whether the sending thread must be unparked.
    #[inline(always)]
    pub(super) fn store_scan(&self, request: &ScanRequest) -> bool {
        // The other thread holds the lock only for a swap, and a later scan replaces a lost one.
        if let Ok(mut scan) = self.scan.try_lock() {
            (scan.is_new, scan.time) = (true, request.time_us);
            request.zone.unwrap_or_default().clone_into(&mut scan.zone);
            let mut map = std::mem::take(&mut scan.pose.map);
            map.clone_from(&request.pose.map);
            scan.pose = OwnPose {
                map,
                ..*request.pose
            };
            request.detections.clone_into(&mut scan.detections);
        }
        !self.is_polled.swap(true, Ordering::SeqCst)
    }

    /// Makes [`Self::forward_scans`] return once its thread is unparked.
    pub(super) fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
    }

    /// Passes each scan that a poll finds to `send_scan`, until the buffer is closed.
    pub(super) fn forward_scans(&self, send_scan: impl Fn(&ScanRequest)) {
        let (mut scan, mut empty_poll_count) = (StoredScan::default(), EMPTY_POLL_COUNT_MAX);
        while !self.is_closed.load(Ordering::SeqCst) {
            if empty_poll_count >= EMPTY_POLL_COUNT_MAX {
                // A scan that is stored before this is found below, and a later one unparks the thread.
                self.is_polled.store(false, Ordering::SeqCst);
            }
            std::mem::swap(&mut scan, &mut *lock_mutex(&self.scan));
            if std::mem::take(&mut scan.is_new) {
                empty_poll_count = 0;
                send_scan(&ScanRequest {
                    time_us: scan.time,
                    zone: Some(scan.zone.as_str()).filter(|zone| !zone.is_empty()),
                    pose: &scan.pose,
                    detections: &scan.detections,
                    hashes: Default::default(),
                });
            } else if empty_poll_count >= EMPTY_POLL_COUNT_MAX {
                thread::park();
                empty_poll_count = 0;
                continue;
            }
            empty_poll_count += 1;
            thread::park_timeout(POLL_INTERVAL);
        }
    }
}
