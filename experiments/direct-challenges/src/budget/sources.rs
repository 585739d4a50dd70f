//! Keeps one gateway or peer from feigning a queue with late replies.
//!
//! The budget uses the median of three samples, which tolerates one false sample. Further samples of
//! the same source therefore count only as far as another source supports them.

use core::time::Duration;

use super::Path;
use super::pacing::PACING_QUEUE_DELAY;
use super::queue::BUSY_QUEUE_DELAY;
use crate::PeerHandle;

/// The gateway, by index, or the contact that answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SampleSource {
    Gateway(usize),
    Peer(PeerHandle),
}

impl SampleSource {
    pub(super) fn get_path(self) -> Path {
        match self {
            Self::Gateway(_) => Path::Gateway,
            Self::Peer(_) => Path::Peer,
        }
    }

    /// A gateway can be a robot's only source, so by itself it can cause everything but pacing.
    fn get_unsupported_delay_max(self) -> Duration {
        match self {
            Self::Gateway(_) => PACING_QUEUE_DELAY,
            Self::Peer(_) => BUSY_QUEUE_DELAY,
        }
    }
}

/// The latest queue delay of each of the last three sources, newest first.
#[derive(Debug, Default)]
pub(super) struct RecentSources([Option<(SampleSource, Duration)>; 3]);

impl RecentSources {
    /// Records `queue_delay`, and returns the part of it that counts.
    pub(super) fn admit_sample(&mut self, source: SampleSource, queue_delay: Duration) -> Duration {
        let index = self
            .0
            .iter()
            .position(|entry| entry.is_some_and(|(other, _)| other == source));
        let last_index = self.0.len() - 1;
        self.0[..=index.unwrap_or(last_index)].rotate_right(1);
        self.0[0] = Some((source, queue_delay));
        // After samples of two other sources, the previous one has left the median's window.
        if index.is_none_or(|index| index == last_index) {
            return queue_delay;
        }
        let supported_delays = self.0[1..].iter().flatten().map(|(_, delay)| 2 * *delay);
        queue_delay.min(supported_delays.fold(source.get_unsupported_delay_max(), Ord::max))
    }
}
