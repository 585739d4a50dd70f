//! The next timeout of each robot of one thread.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::time::RunTime;

#[derive(Clone, Copy)]
struct Timer {
    timeout: RunTime,
    /// The time of the timer's valid queue entry, which is never after `timeout`.
    queued_at: RunTime,
}

const UNSET_TIMER: Timer = Timer {
    timeout: RunTime::MAX,
    queued_at: RunTime::MAX,
};

/// One timer for each slot. A postponed timer does not fire at its earlier time, because waking a
/// robot costs many cache misses, and every answered request postpones one.
pub(super) struct TimerQueue {
    timers: Vec<Timer>,
    queue: BinaryHeap<Reverse<(RunTime, usize)>>,
}

impl TimerQueue {
    pub(super) fn new(slot_count: usize) -> Self {
        Self {
            timers: vec![UNSET_TIMER; slot_count],
            queue: BinaryHeap::new(),
        }
    }

    /// Replaces the timeout of `slot`.
    pub(super) fn set_timeout(&mut self, slot: usize, timeout: RunTime) {
        let timer = &mut self.timers[slot];
        timer.timeout = timeout;
        if timeout < timer.queued_at {
            timer.queued_at = timeout;
            self.queue.push(Reverse((timeout, slot)));
        }
    }

    /// Returns a time before which no timer is due.
    pub(super) fn poll_timeout(&self) -> RunTime {
        self.queue.peek().map_or(RunTime::MAX, |first| first.0.0)
    }

    /// Returns the slot with the earliest timeout, if that is at or before `now`.
    pub(super) fn peek_due_slot(&mut self, now: RunTime) -> Option<usize> {
        loop {
            let &Reverse((time, slot)) = self.queue.peek().filter(|first| first.0.0 <= now)?;
            let timer = self.timers[slot];
            if timer.queued_at == time && timer.timeout == time {
                return Some(slot);
            }
            self.queue.pop();
            if timer.queued_at == time {
                self.timers[slot] = UNSET_TIMER;
                self.set_timeout(slot, timer.timeout);
            }
        }
    }

    /// Clears the timer of the slot that [`Self::peek_due_slot`] returns, and returns that slot.
    pub(super) fn pop_due_slot(&mut self, now: RunTime) -> Option<usize> {
        let slot = self.peek_due_slot(now)?;
        self.queue.pop();
        self.timers[slot] = UNSET_TIMER;
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_timer_fires_once_at_its_latest_timeout() {
        let mut queue = TimerQueue::new(3);
        for (slot, timeout) in [(0, 10), (0, 50), (1, 40), (1, 20), (2, 30), (2, 5), (2, 30)] {
            queue.set_timeout(slot, RunTime(timeout));
        }
        let fired: Vec<_> = (0..100)
            .filter_map(|now| Some((queue.pop_due_slot(RunTime(now))?, now)))
            .collect();
        assert_eq!(fired, [(1, 20), (2, 30), (0, 50)]);
    }
}
