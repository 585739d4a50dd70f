//! Detects that a frame is arriving or leaving over a slow link.
//!
//! It reads the kernel's byte counter, because TLS yields nothing until a record of 16 KiB is complete.

use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

use crate::FrameReader;
use crate::pacer::{read_received_size, read_unacknowledged_range};

/// The shortest time between two samples. On a fast link, a frame completes within it.
const SAMPLE_INTERVAL_MIN: Duration = Duration::from_millis(50);
/// The same for the send queue. It exceeds the round trip of an uncongested link.
const SEND_SAMPLE_INTERVAL_MIN: Duration = Duration::from_millis(700);

/// Observes one connection at a time, such as that of a [`crate::Link`]. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct ProgressMonitor(Arc<Mutex<Option<ProgressState>>>);

#[derive(Debug)]
struct ProgressState {
    /// [`MonitoredReader`] keeps it open for as long as this state exists.
    socket: RawFd,
    /// The time and the received size of the last sample, unless a frame has completed since.
    sample: Option<(Instant, u64)>,
    progress_time: Option<Instant>,
    /// The time and the unacknowledged stream offsets of the last sample of the send queue.
    send_sample: Option<(Instant, Range<u64>)>,
    send_progress_time: Option<Instant>,
}

/// A reader that reports to a [`ProgressMonitor`] until it is dropped.
#[derive(Debug)]
pub struct MonitoredReader {
    reader: FrameReader,
    monitor: ProgressMonitor,
}

impl ProgressMonitor {
    /// Takes a sample, and returns the last time at which bytes had arrived between two samples
    /// without completing a frame. A stream of small frames is therefore no progress. Call it
    /// periodically while waiting.
    pub fn poll_progress_time(&self) -> Option<Instant> {
        let mut state = self.lock_state();
        let (state, now) = (state.as_mut()?, Instant::now());
        if (state.sample).is_none_or(|(time, _)| now >= time + SAMPLE_INTERVAL_MIN) {
            let size = read_received_size(state.socket)?;
            let previous = state.sample.replace((now, size));
            if previous.is_some_and(|(_, previous_size)| size > previous_size) {
                state.progress_time = Some(now);
            }
        }
        state.progress_time
    }

    /// Like [`Self::poll_progress_time`], but for the last time at which the peer had acknowledged
    /// some, and not all, of the bytes that were queued at the previous sample.
    pub fn poll_send_progress_time(&self) -> Option<Instant> {
        let mut state = self.lock_state();
        let (state, now) = (state.as_mut()?, Instant::now());
        if (state.send_sample.as_ref())
            .is_none_or(|(time, _)| now >= *time + SEND_SAMPLE_INTERVAL_MIN)
        {
            let range = read_unacknowledged_range(state.socket)?;
            let acknowledged_size = range.start;
            if let Some((_, previous)) = state.send_sample.replace((now, range))
                && (previous.start + 1..previous.end).contains(&acknowledged_size)
            {
                state.send_progress_time = Some(now);
            }
        }
        state.send_progress_time
    }

    /// Observes `reader` until the result is dropped.
    pub fn attach_reader(&self, reader: FrameReader) -> MonitoredReader {
        *self.lock_state() = Some(ProgressState {
            socket: reader.socket,
            sample: None,
            progress_time: None,
            send_sample: None,
            send_progress_time: None,
        });
        MonitoredReader {
            reader,
            monitor: self.clone(),
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, Option<ProgressState>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl MonitoredReader {
    /// Does [`FrameReader::read_frame`].
    pub async fn read_frame(&mut self) -> Result<bytes::Bytes, crate::NetError> {
        let frame = self.reader.read_frame().await?;
        if let Some(state) = &mut *self.monitor.lock_state() {
            state.sample = None;
        }
        Ok(frame)
    }
}

impl Drop for MonitoredReader {
    fn drop(&mut self) {
        *self.monitor.lock_state() = None;
    }
}
