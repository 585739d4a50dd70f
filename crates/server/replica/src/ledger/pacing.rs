//! Limits the rate of blocks that change sites (`journal/site-versions.md`).
//!
//! Each site version costs every gateway seven signatures, and every robot five. The limit is in the
//! log itself, so all replicas attest the same versions, and R1 and R2 need no exception.

use std::time::Duration;

use qlease_core::MonotonicTime;

/// The sustained time between two blocks that change sites. A 2 Mbit/s uplink carries one version
/// to two gateways in 160 ms. A burst's acknowledgements take up to this much longer.
const VERSION_INTERVAL: Duration = Duration::from_millis(250);

/// The shortest time from one commit to the next proposal, so that decisions share blocks.
/// A single decision is not delayed. See `journal/replica-threads.md`.
const BLOCK_INTERVAL_MIN: Duration = Duration::from_millis(25);

/// A token bucket of blocks. Its debt is bounded, so no wait exceeds [`VERSION_INTERVAL`].
#[derive(Debug, Default)]
pub(super) struct BlockPacer {
    committed_at: MonotonicTime,
    /// Whether `committed_at` is still the time at which the commit began.
    is_committing: bool,
    full_time: MonotonicTime,
}

impl BlockPacer {
    pub(super) fn record_commit(&mut self, now: MonotonicTime, has_changed_site: bool) {
        (self.committed_at, self.is_committing) = (now, true);
        if has_changed_site {
            self.full_time =
                self.full_time.clamp(now, now + 2 * VERSION_INTERVAL) + VERSION_INTERVAL;
        }
    }

    /// Takes the first clock reading after a commit as its end, so that the inputs that arrived during
    /// a long commit are handled before the next proposal.
    pub(super) fn record_time(&mut self, now: MonotonicTime) {
        if std::mem::take(&mut self.is_committing) {
            self.committed_at = now;
        }
    }

    /// Returns when this replica may start the next block. Two may follow each other at once.
    pub(super) fn get_proposal_time(&self) -> MonotonicTime {
        (self.full_time - VERSION_INTERVAL).clamp(
            self.committed_at + BLOCK_INTERVAL_MIN,
            self.committed_at + VERSION_INTERVAL,
        )
    }

    /// Returns when this replica may vote on the next block, which limits a Byzantine proposer.
    /// It is one interval earlier, so that a replica that committed late delays no correct proposer.
    pub(super) fn get_vote_time(&self) -> MonotonicTime {
        self.full_time - 2 * VERSION_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts the commits in 10 s if each block takes 10 ms from the time that `get_start` returns.
    fn count_commits(get_start: fn(&BlockPacer) -> MonotonicTime, has_changed_site: bool) -> usize {
        let (mut pacer, mut now) = (BlockPacer::default(), MonotonicTime::from_millis(5000));
        let commit_times = std::iter::repeat_with(|| {
            now = get_start(&pacer).max(now) + Duration::from_millis(10);
            pacer.record_commit(now, has_changed_site);
            now
        });
        commit_times
            .take_while(|time| *time < MonotonicTime::from_millis(15_000))
            .count()
    }

    #[test]
    fn byzantine_proposer_gains_one_block_over_a_correct_one() {
        assert_eq!(count_commits(BlockPacer::get_proposal_time, true), 41);
        assert_eq!(count_commits(BlockPacer::get_vote_time, true), 42);
        assert_eq!(count_commits(BlockPacer::get_proposal_time, false), 286);
    }

    #[test]
    fn replica_that_caught_up_votes_within_one_interval() {
        let (mut pacer, now) = (BlockPacer::default(), MonotonicTime::from_millis(5000));
        (0..100).for_each(|_| pacer.record_commit(now, true));
        assert_eq!(pacer.get_vote_time(), now + VERSION_INTERVAL);
        assert_eq!(pacer.get_proposal_time(), now + VERSION_INTERVAL);
    }
}
