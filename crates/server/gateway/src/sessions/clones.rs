//! Detects one key in use by two processes at once.
//!
//! Each process authenticates a random instance ID. After a restart the old ID never returns, and a
//! new address keeps the ID, so only concurrent processes make an older ID outlast a newer one's start.

use std::time::Duration;

use qlease_core::MonotonicTime;
use smallvec::SmallVec;

/// The longest time for which the network may delay the last datagram of a stopped process.
const DATAGRAM_DELAY_MAX: Duration = Duration::from_secs(5);
/// How long a report outlasts its evidence, so that a short overlap reaches an operator.
const REPORT_DURATION: Duration = Duration::from_secs(300);
const INSTANCE_COUNT_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct CloneDetector {
    /// Each instance ID with the time of its first datagram, least recently used first.
    instances: SmallVec<[(u32, MonotonicTime); 1]>,
    reported_until: MonotonicTime,
}

impl CloneDetector {
    /// Records an authentic datagram that is no replay, and returns whether its instance is new.
    pub(super) fn record_instance(&mut self, now: MonotonicTime, instance_id: u32) -> bool {
        let index = self.instances.iter().position(|(id, _)| *id == instance_id);
        let start_time = index.map_or(now, |index| self.instances.remove(index).1);
        // A newer instance is evidence once. It returns to the list if it still runs.
        let instance_count = self.instances.len();
        self.instances.retain(|&mut (_, other_start_time)| {
            other_start_time < start_time || now <= other_start_time + DATAGRAM_DELAY_MAX
        });
        if self.instances.len() < instance_count {
            self.reported_until = now + REPORT_DURATION;
        }
        // Evicting the newest keeps the evidence when more processes than this take turns.
        if self.instances.len() == INSTANCE_COUNT_MAX {
            let is_outdated = now > self.instances[0].1 + REPORT_DURATION;
            self.instances.remove(if is_outdated {
                0
            } else {
                INSTANCE_COUNT_MAX - 1
            });
        }
        self.instances.push((instance_id, start_time));
        index.is_none()
    }

    pub(super) fn is_key_cloned(&self, now: MonotonicTime) -> bool {
        now < self.reported_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the verdict after the last of the `(time in seconds, instance ID)` datagrams.
    fn detect_clone(datagrams: impl IntoIterator<Item = (u64, u32)>) -> bool {
        let (mut detector, mut now) = (CloneDetector::default(), MonotonicTime::ZERO);
        for (time_s, instance_id) in datagrams {
            now = MonotonicTime::from_millis(1000 * time_s);
            detector.record_instance(now, instance_id);
        }
        detector.is_key_cloned(now)
    }

    #[test]
    fn restarts_and_delayed_datagrams_are_no_clone() {
        assert!(!detect_clone([
            (0, 1),
            (60, 2),
            (64, 1),
            (70, 2),
            (80, 3),
            (99, 3)
        ]));
        assert!(!detect_clone(
            (0..600).map(|time_s| (time_s, time_s as u32 / 7))
        ));
    }

    #[test]
    fn concurrent_processes_are_reported_until_one_has_stopped_for_five_minutes() {
        assert!(detect_clone([(0, 1), (60, 2), (66, 1), (300, 2)]));
        assert!(detect_clone(
            (0..300).map(|index| (index / 10, index as u32 % 100))
        ));
        for survivor in [1, 2] {
            let later = (67..400).map(|time_s| (time_s, survivor));
            assert!(!detect_clone(
                [(0, 1), (60, 2), (66, 1)].into_iter().chain(later)
            ));
        }
    }
}
