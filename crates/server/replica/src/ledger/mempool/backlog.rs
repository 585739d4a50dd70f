//! Limits uncommitted decisions to what the cluster can commit well within the deadline of R8.
//!
//! A replica stops reading an author's removals while their window is full (`journal/backpressure.md`).

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_registry::BACKLOG_SIZE_MAX;

use crate::event::REVOCATION_DEADLINE;

/// The largest window in bytes while decisions commit: one full block in progress, and the next.
const MEASURED_SIZE_MAX: usize = 13 << 20;

/// The initial and smallest window in bytes. The slowest supported link carries it in 1.7 s.
const BACKLOG_SIZE_MIN: usize = 1 << 20;

/// Under overload, a decision waits this long plus three times the latency of an idle cluster. Another
/// author's decision waits for at most the same blocks.
const QUEUEING_DURATION: Duration = Duration::from_millis(600);

/// A decision can wait for one window and share its block with the next, all within the deadline of R8.
const TARGET_WAIT_MAX: Duration = Duration::from_millis(1250);

/// A faster commit does not show a rate that the cluster can sustain, because blocks are paced.
const SAMPLE_DURATION_MIN: Duration = Duration::from_millis(250);

/// R8: after this long without a commit the window opens, so that every blocked removal reaches the
/// replicas and stops its site.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A stalled window opens by [`BACKLOG_SIZE_MIN`] at this interval, so one failed round admits little.
const OPENING_INTERVAL: Duration = Duration::from_millis(250);

/// R8: after this long without a commit the window admits all that a client can have sent. That leaves
/// 1 s to read it before its deadline.
const FULL_OPENING_TIMEOUT: Duration = Duration::from_secs(2);

/// The uncommitted decisions of one source.
#[derive(Debug, Default)]
pub(super) struct BacklogWindow {
    size: usize,
    /// The part of `size` that a quorum of replicas holds.
    replicated_size: usize,
    /// The time from arrival to commit that the window aims at. `None` until the first commit of a burst.
    target_wait: Option<Duration>,
    /// Whether a decision of the current burst has waited long.
    is_saturated: bool,
    committed_size: u64,
    /// What commits in `target_wait`, according to the oldest decision of the last block.
    measured_limit: usize,
    measured_at: MonotonicTime,
    oldest_committed: BacklogEntry,
    /// The time of the last timely commit, or of the first arrival after it left the window empty.
    progressed_at: MonotonicTime,
}

/// One decision in a [`BacklogWindow`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct BacklogEntry {
    size: usize,
    is_replicated: bool,
    added_at: MonotonicTime,
    previous_committed_size: u64,
}

impl BacklogWindow {
    /// Returns the total size of the entries in bytes.
    pub(super) fn get_size(&self) -> usize {
        self.size
    }

    /// Returns whether the window admits another decision, if its oldest entry is `oldest`.
    pub(super) fn has_room(&self, now: MonotonicTime, oldest: &BacklogEntry) -> bool {
        // Until decisions wait long, commits show only the offered rate, and that a block late.
        let limit_min = BACKLOG_SIZE_MIN
            + 2 * self.replicated_size * usize::from(self.is_keeping_up(now, oldest));
        let limit = self.measured_limit.max(limit_min).min(MEASURED_SIZE_MAX);
        self.size.checked_sub(limit).is_none_or(|excess| {
            let step_count = (excess / BACKLOG_SIZE_MIN) as u32;
            now >= self.progressed_at + STALL_TIMEOUT + OPENING_INTERVAL * step_count
                || (now >= self.progressed_at + FULL_OPENING_TIMEOUT
                    && self.size < BACKLOG_SIZE_MAX)
        })
    }

    /// Returns whether the next decision may have waited unread for room in the window.
    pub(super) fn can_delay_decision(&self) -> bool {
        self.size >= BACKLOG_SIZE_MIN
    }

    /// Returns since when the entries have waited without a timely commit.
    pub(super) fn get_progress_time(&self) -> MonotonicTime {
        self.progressed_at
    }

    /// Returns whether the peers probably hold all entries already, because they have reported or
    /// committed as much in a short time.
    pub(super) fn is_streaming(&self, now: MonotonicTime, oldest: &BacklogEntry) -> bool {
        self.is_keeping_up(now, oldest)
            && self.size <= 2 * self.replicated_size + self.measured_limit / 6
    }

    fn is_keeping_up(&self, now: MonotonicTime, oldest: &BacklogEntry) -> bool {
        !self.is_saturated && !self.is_wait_long(now, oldest)
    }

    fn is_wait_long(&self, now: MonotonicTime, entry: &BacklogEntry) -> bool {
        now >= entry.added_at + self.target_wait.unwrap_or(QUEUEING_DURATION) * 2 / 3
    }

    /// Adds a decision of `size` bytes, whether or not the window admits it.
    pub(super) fn add_entry(&mut self, now: MonotonicTime, size: usize) -> BacklogEntry {
        if self.size == 0 {
            if now >= self.progressed_at + STALL_TIMEOUT {
                (self.measured_limit, self.target_wait, self.is_saturated) = Default::default();
            }
            self.progressed_at = now;
        }
        self.size += size;
        BacklogEntry {
            size,
            is_replicated: false,
            added_at: now,
            previous_committed_size: self.committed_size,
        }
    }

    /// Records that a quorum holds `entry`.
    pub(super) fn record_replication(&mut self, entry: &mut BacklogEntry) {
        if !std::mem::replace(&mut entry.is_replicated, true) {
            self.replicated_size += entry.size;
        }
    }

    /// Removes a committed `entry`, and measures the commit rate while it waited.
    pub(super) fn commit_entry(&mut self, now: MonotonicTime, entry: BacklogEntry) {
        self.cancel_entry(entry);
        self.committed_size += entry.size as u64;
        if std::mem::replace(&mut self.measured_at, now) != now {
            self.oldest_committed = entry;
        }
        let entry = self.oldest_committed;
        let duration = now.saturating_duration_since(entry.added_at);
        let target_wait = self.target_wait.get_or_insert(TARGET_WAIT_MAX);
        *target_wait = (QUEUEING_DURATION + 3 * duration).min(*target_wait);
        let factor = target_wait.div_duration_f64(duration.max(SAMPLE_DURATION_MIN));
        let sample_size = self.committed_size - entry.previous_committed_size;
        self.measured_limit = (sample_size as f64 * factor) as usize;
        self.is_saturated &= self.measured_limit >= BACKLOG_SIZE_MIN;
        self.is_saturated |= self.is_wait_long(now, &entry);
        // R8: a trickle of overdue commits must not keep later removals from their deadline.
        if duration < REVOCATION_DEADLINE || self.measured_limit >= BACKLOG_SIZE_MIN {
            self.progressed_at = now;
        }
    }

    /// Removes an `entry` that did not commit.
    pub(super) fn cancel_entry(&mut self, entry: BacklogEntry) {
        self.size -= entry.size;
        self.replicated_size -= entry.size * usize::from(entry.is_replicated);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const DECISION_SIZE: usize = 2650;

    #[test]
    fn r8_slow_blocks_and_a_failed_round_make_no_decision_overdue() {
        let (mut window, mut entries) = (BacklogWindow::default(), VecDeque::new());
        let mut now = MonotonicTime::from_millis(5000);
        for block_index in 0..20 {
            let decision_count = entries.len().min(2560);
            let stall_ms = if block_index == 10 { 900 } else { 0 };
            for _ in 0..100 + decision_count / 4 + stall_ms {
                while entries
                    .front()
                    .is_none_or(|oldest| window.has_room(now, oldest))
                    && window.get_size() < BACKLOG_SIZE_MAX
                {
                    let mut entry = window.add_entry(now, DECISION_SIZE);
                    window.record_replication(&mut entry);
                    entries.push_back(entry);
                }
                now += Duration::from_millis(1);
            }
            assert!(entries.len() < 3 * 2560, "block {block_index}");
            for entry in entries.drain(..decision_count) {
                assert!(
                    now < entry.added_at + REVOCATION_DEADLINE,
                    "block {block_index}"
                );
                window.commit_entry(now, entry);
            }
        }
    }

    #[test]
    fn window_grows_before_the_first_commit_only_while_a_quorum_keeps_up() {
        let (mut window, now) = (BacklogWindow::default(), MonotonicTime::from_millis(5000));
        let mut entries = Vec::from_iter((0..1000).map(|_| window.add_entry(now, DECISION_SIZE)));
        let oldest = entries[0];
        let get_state = |window: &BacklogWindow, now| {
            (
                window.has_room(now, &oldest),
                window.is_streaming(now, &oldest),
            )
        };
        assert_eq!(get_state(&window, now), (false, false));
        entries[..600]
            .iter_mut()
            .for_each(|entry| window.record_replication(entry));
        assert_eq!(get_state(&window, now), (true, true));
        assert_eq!(get_state(&window, now + QUEUEING_DURATION), (false, false));
    }

    #[test]
    fn r8_stalled_window_admits_a_whole_client_window_one_second_before_its_deadline() {
        let (mut window, now) = (BacklogWindow::default(), MonotonicTime::from_millis(5000));
        let oldest = window.add_entry(now, BACKLOG_SIZE_MAX - DECISION_SIZE);
        let opening_time = now + REVOCATION_DEADLINE - Duration::from_secs(1);
        assert!(!window.has_room(opening_time - Duration::from_millis(1), &oldest));
        assert!(window.has_room(opening_time, &oldest));
    }

    #[test]
    fn r8_stalled_window_opens_after_one_second_by_1500_decisions_a_second() {
        let (mut window, start) = (BacklogWindow::default(), MonotonicTime::from_millis(5000));
        let oldest = window.add_entry(start, BACKLOG_SIZE_MIN);
        let mut admitted_count = 0;
        for opening_ms in 0..6000 {
            let now = start + Duration::from_millis(1000 + opening_ms);
            while window.has_room(now, &oldest) {
                window.add_entry(now, DECISION_SIZE);
                admitted_count += 1;
            }
            assert!(
                admitted_count > opening_ms * 1500 / 1000,
                "admitted_count {admitted_count}, opening_ms {opening_ms}"
            );
        }
    }

    #[test]
    fn r8_trickle_of_commits_does_not_keep_the_window_closed() {
        let (mut window, mut now) = (BacklogWindow::default(), MonotonicTime::ZERO);
        let entries = Vec::from_iter((0..500).map(|_| window.add_entry(now, DECISION_SIZE)));
        for (entry, expected) in entries.into_iter().zip([false, false, false, false, true]) {
            now += Duration::from_millis(800);
            window.commit_entry(now, entry);
            assert_eq!(window.has_room(now, &entry), expected, "{now:?}");
        }
    }

    #[test]
    fn unlimited_demand_fills_every_block_and_waits_at_most_two_seconds() {
        for block_decision_count in [50, 400, 1200, 1920, 2560] {
            let (mut window, mut entries) = (BacklogWindow::default(), VecDeque::new());
            let mut now = MonotonicTime::from_millis(5000);
            for block_index in 0..100 {
                while entries
                    .front()
                    .is_none_or(|oldest| window.has_room(now, oldest))
                {
                    entries.push_back(window.add_entry(now, DECISION_SIZE));
                }
                now += Duration::from_millis(250);
                assert!(block_index < 2 || entries.len() >= block_decision_count);
                for entry in entries.drain(..block_decision_count.min(entries.len())) {
                    assert!(
                        now <= entry.added_at + Duration::from_secs(2),
                        "{entry:?} at {now:?}"
                    );
                    window.commit_entry(now, entry);
                }
            }
        }
    }
}
