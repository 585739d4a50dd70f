//! Limits the rate of blocks that change sites (`journal/site-versions.md`, `journal/feed-scale.md`).
//!
//! Each site version costs every gateway seven signatures, and every robot five. The limit is in the
//! log itself, so all replicas attest the same versions, and R1 and R2 need no exception.

use std::time::Duration;

use qlease_core::{MonotonicTime, SignatureSuite};

/// The sustained time between two blocks that change sites, with delegated keys and without. A 2 Mbit/s
/// uplink carries one version to two gateways in 60 and 160 ms. A burst's decisions wait up to this long.
const DELEGATED_VERSION_INTERVAL: Duration = Duration::from_millis(90);
const VERSION_INTERVAL: Duration = Duration::from_millis(250);

/// The shortest time from one commit to the next proposal, so that decisions share blocks.
/// A single decision is not delayed. See `journal/replica-threads.md`.
const BLOCK_INTERVAL_MIN: Duration = Duration::from_millis(25);

/// A token bucket of blocks. Its debt is bounded, so no wait exceeds one interval.
#[derive(Debug, Default)]
pub(super) struct BlockPacer {
    committed_at: MonotonicTime,
    /// Whether `committed_at` is still the time at which the commit began.
    is_committing: bool,
    full_time: MonotonicTime,
    /// That of the last block that changed a site.
    interval: Duration,
}

impl BlockPacer {
    /// `suite` is that of the log, so all replicas agree on it.
    pub(super) fn record_commit(
        &mut self,
        now: MonotonicTime,
        suite: SignatureSuite,
        has_changed_site: bool,
    ) {
        (self.committed_at, self.is_committing) = (now, true);
        if has_changed_site {
            self.interval = match suite {
                SignatureSuite::Delegated => DELEGATED_VERSION_INTERVAL,
                _ => VERSION_INTERVAL,
            };
            self.full_time = self.full_time.clamp(now, now + 2 * self.interval) + self.interval;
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
        let time = (self.full_time - self.interval).min(self.committed_at + self.interval);
        time.max(self.committed_at + BLOCK_INTERVAL_MIN)
    }

    /// Returns when this replica may vote on the next block, which limits a Byzantine proposer.
    /// It is one interval earlier, so that a replica that committed late delays no correct proposer.
    pub(super) fn get_vote_time(&self) -> MonotonicTime {
        self.full_time - 2 * self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts the commits in 10 s if each block takes 10 ms from the time that `get_start` returns.
    fn count_commits(
        get_start: fn(&BlockPacer) -> MonotonicTime,
        suite: SignatureSuite,
        has_changed_site: bool,
    ) -> usize {
        let (mut pacer, mut now) = (BlockPacer::default(), MonotonicTime::from_millis(5000));
        let commit_times = std::iter::repeat_with(|| {
            now = get_start(&pacer).max(now) + Duration::from_millis(10);
            pacer.record_commit(now, suite, has_changed_site);
            now
        });
        commit_times
            .take_while(|time| *time < MonotonicTime::from_millis(15_000))
            .count()
    }

    #[test]
    fn byzantine_proposer_gains_one_block_over_a_correct_one() {
        for (suite, count) in [
            (SignatureSuite::MlDsa44, 41),
            (SignatureSuite::Delegated, 112),
        ] {
            assert_eq!(
                count_commits(BlockPacer::get_proposal_time, suite, true),
                count
            );
            assert_eq!(
                count_commits(BlockPacer::get_vote_time, suite, true),
                count + 1
            );
            assert_eq!(
                count_commits(BlockPacer::get_proposal_time, suite, false),
                286
            );
        }
    }

    #[test]
    fn replica_that_caught_up_votes_within_one_interval() {
        let (mut pacer, now) = (BlockPacer::default(), MonotonicTime::from_millis(5000));
        (0..100).for_each(|_| pacer.record_commit(now, SignatureSuite::MlDsa44, true));
        assert_eq!(pacer.get_vote_time(), now + VERSION_INTERVAL);
        assert_eq!(pacer.get_proposal_time(), now + VERSION_INTERVAL);
    }
}
