//! The boundary between a running replica and its machine.

use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use qlease_core::ClockReading;

use super::Router;
use crate::LinkId;
use crate::storage::{StorageFile, open_storage_file};

/// A reading that took longer was interrupted, and would look like a step of the wall clock (R7).
const CLOCK_READ_DURATION_MAX: Duration = Duration::from_millis(1);

/// The clocks, files and frames of a replica. Every method defaults to the real machine.
pub trait Environment: Send + Sync + 'static {
    /// Reads both clocks at one instant.
    fn read_clocks(&self) -> ClockReading {
        loop {
            let reading = qlease_clock::read_clocks();
            if qlease_clock::read_monotonic_time() <= reading.monotonic + CLOCK_READ_DURATION_MAX {
                return reading;
            }
        }
    }

    /// Opens or creates a file of the data directory.
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn StorageFile>> {
        open_storage_file(path)
    }

    /// Receives the replica's router once, on the Tokio runtime, before any frame flows.
    fn attach_router(&self, _router: Router) {}

    /// Returns the frame that the replica receives when `link` sends `frame`.
    fn filter_inbound(&self, _link: LinkId, frame: Bytes) -> Option<Bytes> {
        Some(frame)
    }

    /// Returns the frame that `link` receives when the replica sends `frame`.
    fn filter_outbound(&self, _link: LinkId, frame: Bytes) -> Option<Bytes> {
        Some(frame)
    }
}

/// The real machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemEnvironment;

impl Environment for SystemEnvironment {}
