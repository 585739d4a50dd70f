//! Finds out whether large fragments reach the robot from a gateway.
//!
//! A tunnel or a cellular link can drop them without notice. So each download of large fragments is also
//! the probe: if they fail, it continues with small ones, which costs one round trip.

use qlease_core::radio::FragmentSize;

/// On a path that drops large fragments, one download in 2 to this power tries them.
const FAILURE_COUNT_MAX: u32 = 10;

#[derive(Debug, Default)]
pub(crate) struct PathProbe {
    /// Consecutive downloads whose large fragments failed.
    failure_count: u32,
    /// The downloads that still use small ones.
    small_download_count: u32,
}

impl PathProbe {
    /// Selects the size for a new download.
    pub(super) fn select_size(&mut self) -> FragmentSize {
        let Some(count) = self.small_download_count.checked_sub(1) else {
            return FragmentSize::Large;
        };
        self.small_download_count = count;
        FragmentSize::Small
    }

    /// Records that a large fragment has arrived.
    pub(super) fn record_success(&mut self) {
        *self = Self::default();
    }

    /// Records a failed download of large fragments. Lost frames can explain the first.
    pub(super) fn record_failure(&mut self) {
        self.small_download_count = (1 << self.failure_count) - 1;
        self.failure_count = FAILURE_COUNT_MAX.min(self.failure_count + 1);
    }
}
