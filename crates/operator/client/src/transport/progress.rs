//! Decides what the progress of slow responses means for one call. It performs no I/O.
//!
//! A faulty replica can trickle bytes for ever. So its own progress affects only the requests to
//! it, and the link counts as slow only if more than f replicas advance.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::{MonotonicTime, ReplicaId, TrustBundle};

use crate::retry::RESEND_INTERVAL;

/// The number of quorums of answers whose transfer restarts the timeout. It bounds a read whose
/// result changes faster than the replicas can give equal answers.
const ROUND_COUNT_MAX: usize = 4;

#[derive(Debug, Default)]
pub(super) struct CallProgress {
    /// When each connection last advanced a partial frame, during the call and before its answer.
    progress_times: BTreeMap<ReplicaId, MonotonicTime>,
    /// The replicas that have answered in the current round.
    answered_ids: BTreeSet<ReplicaId>,
    round_index: usize,
    /// The replicas that owe this call a response. The progress of any other belongs to another call.
    pending_ids: BTreeSet<ReplicaId>,
    /// The addressed replicas that have a connection.
    pub(super) connected_ids: BTreeSet<ReplicaId>,
}

impl CallProgress {
    /// On a slow link, repeating a request after a quorum of different answers starts the next round.
    pub(super) fn record_request(&mut self, replica_id: ReplicaId, bundle: &TrustBundle) {
        self.pending_ids.insert(replica_id);
        if self.answered_ids.contains(&replica_id)
            && self.answered_ids.len() >= bundle.get_quorum_size()
            && self.round_index + 1 < ROUND_COUNT_MAX
            && self.find_slow_link_time(bundle).is_some()
        {
            self.round_index += 1;
            self.answered_ids.clear();
        }
    }

    /// Records that `replica_id` has responded, or that the connection with the request was replaced.
    pub(super) fn complete_request(&mut self, replica_id: ReplicaId) {
        self.pending_ids.remove(&replica_id);
    }

    pub(super) fn record_progress(&mut self, replica_id: ReplicaId, time: MonotonicTime) {
        if !self.answered_ids.contains(&replica_id) {
            self.progress_times.insert(replica_id, time);
        }
    }

    pub(super) fn record_answer(&mut self, replica_id: ReplicaId) {
        self.answered_ids.insert(replica_id);
    }

    /// Returns whether a repeated request to `replica_id` would only compete with responses that are
    /// still arriving.
    pub(super) fn should_defer_request(
        &self,
        now: MonotonicTime,
        replica_id: ReplicaId,
        bundle: &TrustBundle,
    ) -> bool {
        let is_advancing = |id: &ReplicaId| {
            let time = self.progress_times.get(id);
            self.pending_ids.contains(id)
                && !self.answered_ids.contains(id)
                && time.is_some_and(|&time| now < time + RESEND_INTERVAL)
        };
        let was_answer_slow = self.answered_ids.contains(&replica_id)
            && self.progress_times.contains_key(&replica_id);
        is_advancing(&replica_id)
            || (was_answer_slow
                && self.answered_ids.len() < bundle.get_quorum_size()
                && (self.progress_times.keys().any(is_advancing)
                    || self.find_congestion_time(bundle).is_some()))
    }

    /// Returns until when this call's own answers filled the link, if it still lacks a quorum that the
    /// connected replicas can give. TCP can starve one connection for that long.
    pub(super) fn find_congestion_time(&self, bundle: &TrustBundle) -> Option<MonotonicTime> {
        let quorum_size = bundle.get_quorum_size();
        if self.answered_ids.len() >= quorum_size || self.connected_ids.len() < quorum_size {
            return None;
        }
        let answer_times = self
            .answered_ids
            .iter()
            .filter_map(|id| self.progress_times.get(id));
        Some(
            answer_times
                .copied()
                .fold(self.find_slow_link_time(bundle)?, MonotonicTime::max),
        )
    }

    /// Returns the last time since which more than f replicas have advanced.
    pub(super) fn find_slow_link_time(&self, bundle: &TrustBundle) -> Option<MonotonicTime> {
        select_latest(
            self.progress_times.values(),
            bundle.get_fault_count_max() + 1,
        )
    }

    /// Like [`Self::find_slow_link_time`], but counts only replicas that owe this call a response.
    pub(super) fn find_transfer_time(&self, bundle: &TrustBundle) -> Option<MonotonicTime> {
        let times = (self.pending_ids.iter()).filter_map(|id| self.progress_times.get(id));
        select_latest(times, bundle.get_fault_count_max() + 1)
    }

    /// Returns the last time at which the link was slow, and a quorum of `addressed_ids`, or all of
    /// them if they are fewer, had answered or was advancing.
    pub(super) fn find_progress_time(
        &self,
        addressed_ids: &[ReplicaId],
        bundle: &TrustBundle,
    ) -> Option<MonotonicTime> {
        let link_time = self.find_slow_link_time(bundle)?;
        let required_count = addressed_ids.len().min(bundle.get_quorum_size());
        let is_addressed = |id: &&ReplicaId| addressed_ids.contains(id);
        let missing_count =
            required_count.saturating_sub(self.answered_ids.iter().filter(is_addressed).count());
        let pending_times = (addressed_ids.iter())
            .filter(|id| !self.answered_ids.contains(id))
            .filter_map(|id| self.progress_times.get(id));
        // After a quorum of different answers, any further one can decide the read.
        Some(link_time.min(select_latest(pending_times, missing_count.max(1))?))
    }
}

/// Returns the time of `rank`, where the latest has rank 1.
fn select_latest<'a>(
    times: impl Iterator<Item = &'a MonotonicTime>,
    rank: usize,
) -> Option<MonotonicTime> {
    let mut times = Vec::from_iter(times.copied());
    times.sort_unstable();
    times.into_iter().nth_back(rank - 1)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use qlease_fixtures::TestCluster;

    use super::*;

    const TIME: MonotonicTime = MonotonicTime::from_millis(1000);

    fn create_progress(advancing_ids: Range<u8>, answered_ids: Range<u8>) -> CallProgress {
        let mut progress = CallProgress::default();
        progress.pending_ids.extend((0..7).map(ReplicaId));
        advancing_ids.for_each(|id| progress.record_progress(ReplicaId(id), TIME));
        answered_ids.for_each(|id| progress.record_answer(ReplicaId(id)));
        progress
    }

    #[test]
    fn timeout_restarts_only_if_a_correct_replica_advances_and_a_quorum_is_possible() {
        let bundle = TestCluster::new(1).bundle;
        for (addressed_ids, advancing_ids, answered_ids, is_restarted) in [
            (0..7, 0..5, 0..0, true),
            (0..7, 0..3, 3..5, true),
            (0..7, 0..4, 0..0, false),
            (0..7, 0..4, 0..2, false),
            (0..7, 0..2, 2..6, false),
            (0..7, 0..7, 0..7, false),
            (0..1, 0..3, 0..0, true),
            (0..1, 0..2, 0..0, false),
            (0..1, 1..7, 0..0, false),
        ] {
            let progress = create_progress(advancing_ids, answered_ids);
            let addressed_ids = Vec::from_iter(addressed_ids.map(ReplicaId));
            assert_eq!(
                progress.find_progress_time(&addressed_ids, &bundle),
                is_restarted.then_some(TIME),
                "{addressed_ids:?} {progress:?}"
            );
        }
    }

    #[test]
    fn responses_to_other_calls_defer_no_request() {
        let bundle = TestCluster::new(1).bundle;
        let mut progress = create_progress(0..7, 0..0);
        for id in bundle.iter_replica_ids() {
            assert!(progress.should_defer_request(TIME, id, &bundle));
            progress.complete_request(id);
            assert!(!progress.should_defer_request(TIME, id, &bundle));
            assert_eq!(
                progress.find_transfer_time(&bundle),
                (id.0 < 4).then_some(TIME)
            );
        }
    }

    #[test]
    fn repeated_answers_restart_the_timeout_for_a_bounded_number_of_rounds() {
        let bundle = TestCluster::new(1).bundle;
        let addressed_ids = Vec::from_iter(bundle.iter_replica_ids());
        let mut progress = create_progress(0..5, 0..5);
        for round_index in 1..=ROUND_COUNT_MAX {
            let now = TIME + RESEND_INTERVAL * round_index as u32;
            for id in (0..5).map(ReplicaId) {
                progress.record_request(id, &bundle);
                progress.record_progress(id, now);
            }
            let expected = (round_index < ROUND_COUNT_MAX).then_some(now);
            assert_eq!(
                progress.find_progress_time(&addressed_ids, &bundle),
                expected
            );
            assert_eq!(
                progress.should_defer_request(now, ReplicaId(0), &bundle),
                expected.is_some()
            );
            (0..5).for_each(|id| progress.record_answer(ReplicaId(id)));
        }
    }

    #[test]
    fn trickling_replicas_do_not_move_the_progress_time() {
        let bundle = TestCluster::new(1).bundle;
        let mut progress = create_progress(0..7, 2..6);
        (0..6).for_each(|id| progress.record_progress(ReplicaId(id), TIME + RESEND_INTERVAL));
        let addressed_ids = Vec::from_iter(bundle.iter_replica_ids());
        assert_eq!(
            progress.find_progress_time(&addressed_ids, &bundle),
            Some(TIME)
        );
    }

    #[test]
    fn a_starved_connection_gets_an_idle_link_and_a_whole_timeout() {
        let bundle = TestCluster::new(1).bundle;
        let answer_time = TIME + RESEND_INTERVAL;
        for (connected_count, expected) in [(5, Some(answer_time)), (4, None)] {
            let mut progress = create_progress(0..4, 0..3);
            progress.connected_ids = (0..connected_count).map(ReplicaId).collect();
            progress.record_progress(ReplicaId(3), answer_time);
            assert_eq!(
                progress.find_congestion_time(&bundle),
                expected.and(Some(TIME))
            );
            progress.record_answer(ReplicaId(3));
            assert_eq!(progress.find_congestion_time(&bundle), expected);
            assert_eq!(
                progress.should_defer_request(answer_time + RESEND_INTERVAL, ReplicaId(0), &bundle),
                expected.is_some()
            );
        }
    }

    #[test]
    fn request_is_deferred_only_while_a_needed_response_advances() {
        let bundle = TestCluster::new(1).bundle;
        for (now, advancing_ids, answered_ids, deferred_ids) in [
            (TIME, 0..7, 0..4, 0..7),
            (TIME, 0..7, 0..5, 5..7),
            (TIME, 0..2, 2..6, 0..2),
            (TIME + RESEND_INTERVAL, 0..7, 0..4, 0..0),
        ] {
            let progress = create_progress(advancing_ids, answered_ids);
            for id in 0..7 {
                assert_eq!(
                    progress.should_defer_request(now, ReplicaId(id), &bundle),
                    deferred_ids.contains(&id),
                    "replica {id}: {progress:?}"
                );
            }
        }
    }
}
