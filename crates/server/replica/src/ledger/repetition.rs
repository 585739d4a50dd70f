//! Spaces the repetitions of messages that have had no effect yet, so that they do not add to the
//! overload that delays their effect.

use std::collections::BTreeMap;

use qlease_consensus::Timeouts;
use qlease_core::{MonotonicTime, ReplicaId};

/// The schedules of one kind of message. A reconnection removes the peer's entry.
pub(super) type PeerSchedules<K> = BTreeMap<ReplicaId, RepetitionSchedule<K>>;

/// For each message, when it is due again and how often it has been sent.
pub(super) struct RepetitionSchedule<K>(BTreeMap<K, (MonotonicTime, u32)>);

impl<K> Default for RepetitionSchedule<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> RepetitionSchedule<K> {
    /// Returns those of `keys` that are due at `now` and that `is_ready` accepts. Forgets the keys
    /// that are not in `keys`.
    pub(super) fn poll_keys(
        &mut self,
        now: MonotonicTime,
        timeouts: &Timeouts,
        mut keys: Vec<K>,
        mut is_ready: impl FnMut(&K) -> bool,
    ) -> Vec<K> {
        let previous = std::mem::take(&mut self.0);
        keys.retain(|key| {
            let (mut due_at, mut send_count) = previous.get(key).copied().unwrap_or((now, 0));
            let is_due = due_at <= now && is_ready(key);
            if is_due {
                due_at = now + timeouts.compute_rebroadcast_interval(send_count);
                send_count = send_count.saturating_add(1);
            }
            self.0.insert(*key, (due_at, send_count));
            is_due
        });
        keys
    }

    /// Returns whether the message of `key` is to be sent at `now`, and forgets all other keys.
    pub(super) fn poll_key(&mut self, now: MonotonicTime, timeouts: &Timeouts, key: K) -> bool {
        !self
            .poll_keys(now, timeouts, vec![key], |_| true)
            .is_empty()
    }
}
