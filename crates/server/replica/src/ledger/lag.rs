//! Detects that the log stays behind those of the peers. The replica then is not ready, but still signs.

use std::time::Duration;

use qlease_core::{Height, MonotonicTime};

use super::peers::Peers;

/// How long a replica may take to store a block that a correct peer has.
const LAG_DURATION_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct LagMonitor {
    /// A height that f + 1 peers reported at that time, and that the log has not reached.
    missing_height: Option<(Height, MonotonicTime)>,
    is_lagging: bool,
}

impl LagMonitor {
    pub(super) fn compare_heights(
        &mut self,
        own_height: Height,
        peers: &Peers,
        fault_count: usize,
        now: MonotonicTime,
    ) {
        let heights = peers.iter_connected(now).map(|(_, peer)| peer.height);
        let mut heights = Vec::from_iter(heights.filter(|height| *height > own_height));
        heights.sort_unstable();
        let peer_height = heights.into_iter().nth_back(fault_count);
        let missing_height = self.missing_height.filter(|_| peer_height.is_some());
        let is_late = missing_height.is_some_and(|(_, since)| now >= since + LAG_DURATION_MAX);
        if missing_height.is_some_and(|(height, _)| own_height < height) {
            self.is_lagging |= is_late;
        } else {
            // A log that follows at a constant distance lags until it reaches a height in time.
            self.missing_height = peer_height.map(|height| (height, now));
            self.is_lagging = is_late;
        }
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.is_lagging
    }
}
