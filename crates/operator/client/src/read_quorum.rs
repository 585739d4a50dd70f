//! Decides when the replicas' responses to one request establish its result.
//!
//! A result that f + 1 replicas give is authentic, but it may be stale: two Byzantine replicas can
//! agree with a correct one that lags. Any 2f + 1 replicas include a correct one that sent a receipt
//! for each decision acknowledged before the read began (R3). So the highest of their heights bounds
//! the height of all those decisions, and a result is current if f + 1 replicas give it at or above
//! that bound, or if 2f + 1 give it at any height.

use std::collections::{BTreeMap, VecDeque};

use qlease_core::{Digest, Height, ReplicaId, TrustBundle};
use qlease_registry::{LogHead, QueryAnswer, QueryResult, Rejection};

/// Answers kept per replica. Under a constantly changing result, the answers of different retries
/// can match.
const REPLICA_ANSWER_COUNT_MAX: usize = 8;

/// Collects the answers to one query under one trust bundle.
#[derive(Debug, Default)]
pub(crate) struct AnswerCollector {
    allows_stale_result: bool,
    lowest_heights: BTreeMap<ReplicaId, Height>,
    answers: BTreeMap<ReplicaId, VecDeque<(Height, Digest)>>,
}

impl AnswerCollector {
    pub(crate) fn new(allows_stale_result: bool) -> Self {
        Self {
            allows_stale_result,
            ..Self::default()
        }
    }

    /// Returns the result of `answer` if it is now established.
    pub(crate) fn add_answer(
        &mut self,
        replica_id: ReplicaId,
        answer: QueryAnswer,
        bundle: &TrustBundle,
    ) -> Option<QueryResult> {
        // The quorums of a closed epoch say nothing about later decisions (R11).
        if answer.epoch > bundle.epoch {
            return None;
        }
        let lowest_height = self
            .lowest_heights
            .entry(replica_id)
            .or_insert(answer.height);
        *lowest_height = answer.height.min(*lowest_height);
        let result_hash = Digest::compute("qlease/query-result", &answer.result);
        let answers = self.answers.entry(replica_id).or_default();
        answers.truncate(REPLICA_ANSWER_COUNT_MAX - 1);
        answers.push_front((answer.height, result_hash));
        if self.allows_stale_result
            && self.count_replicas(result_hash, Height(0)) > bundle.get_fault_count_max()
        {
            return Some(answer.result);
        }

        let mut heights: Vec<_> = self.lowest_heights.values().copied().collect();
        heights.sort_unstable();
        let height_bound = *heights.get(bundle.get_quorum_size() - 1)?;
        let is_established = self.count_replicas(result_hash, height_bound)
            > bundle.get_fault_count_max()
            || self.count_replicas(result_hash, Height(0)) >= bundle.get_quorum_size();
        is_established.then_some(answer.result)
    }

    fn count_replicas(&self, result_hash: Digest, minimum_height: Height) -> usize {
        let is_match =
            |&(height, hash): &(Height, Digest)| hash == result_hash && height >= minimum_height;
        self.answers
            .values()
            .filter(|answers| answers.iter().any(is_match))
            .count()
    }
}

/// Establishes a log head, and waits until 2f + 1 replicas report it or a later one. Every later read
/// then hears a correct replica that has applied the head, as it does after an acknowledgement.
#[derive(Debug, Default)]
pub(crate) struct ReplicatedHeadCollector {
    answers: AnswerCollector,
    head: Option<LogHead>,
    sequences: BTreeMap<ReplicaId, u64>,
}

impl ReplicatedHeadCollector {
    pub(crate) fn add_answer(
        &mut self,
        replica_id: ReplicaId,
        answer: QueryAnswer,
        bundle: &TrustBundle,
    ) -> Option<LogHead> {
        if let QueryResult::LogHead(head) = &answer.result {
            self.sequences.insert(replica_id, head.sequence);
        }
        if let Some(QueryResult::LogHead(head)) =
            self.answers.add_answer(replica_id, answer, bundle)
        {
            self.head.get_or_insert(head);
        }
        self.head.filter(|head| {
            let sequences = self.sequences.values();
            sequences
                .filter(|&&sequence| sequence >= head.sequence)
                .count()
                >= bundle.get_quorum_size()
        })
    }
}

/// Collects rejections. Fewer than a quorum prove nothing: a lagging replica may not know a new
/// operator yet, while the others commit the decision.
#[derive(Debug, Default)]
pub(crate) struct RejectionCollector(BTreeMap<ReplicaId, Rejection>);

impl RejectionCollector {
    /// Fails once a quorum of replicas has sent the same rejection.
    pub(crate) fn add_rejection(
        &mut self,
        replica_id: ReplicaId,
        rejection: Rejection,
        bundle: &TrustBundle,
    ) -> Result<(), Rejection> {
        self.0.insert(replica_id, rejection.clone());
        if self.0.values().filter(|other| **other == rejection).count() >= bundle.get_quorum_size()
        {
            return Err(rejection);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::Epoch;
    use qlease_fixtures::TestCluster;

    use super::*;

    const STALE: usize = 1;
    const CURRENT: usize = 2;
    const FORGED: usize = 3;

    /// Feeds `(replica, height, value)` answers, and returns the first established value with the
    /// number of answers that it took.
    fn collect_answers(epoch: Epoch, answers: &[(u8, u64, usize)]) -> Option<(usize, usize)> {
        let bundle = TestCluster::new(1).bundle;
        let mut collector = AnswerCollector::default();
        answers
            .iter()
            .zip(1..)
            .find_map(|(&(replica, height, value), answer_count)| {
                let answer = QueryAnswer {
                    epoch,
                    height: Height(height),
                    result: QueryResult::Robots(vec![None; value]),
                };
                collector
                    .add_answer(ReplicaId(replica), answer, &bundle)
                    .map(|_| (value, answer_count))
            })
    }

    #[test]
    fn two_byzantine_and_two_lagging_replicas_cannot_establish_a_stale_result() {
        let answers = [
            (0, 9, STALE),
            (1, 9, STALE),
            (2, 8, STALE),
            (3, 8, STALE),
            (4, 9, CURRENT),
            (5, 9, CURRENT),
            (6, 9, CURRENT),
        ];
        assert_eq!(collect_answers(Epoch(0), &answers), Some((CURRENT, 7)));
    }

    #[test]
    fn false_heights_do_not_block_a_read() {
        let answers = [
            (0, u64::MAX, FORGED),
            (1, u64::MAX, FORGED),
            (2, 8, STALE),
            (3, 8, STALE),
            (4, 9, CURRENT),
            (5, 9, CURRENT),
            (6, 9, CURRENT),
        ];
        assert_eq!(collect_answers(Epoch(0), &answers), Some((CURRENT, 7)));
    }

    #[test]
    fn a_quorum_of_equal_results_suffices_at_different_heights() {
        let answers: Vec<_> = (0..5)
            .map(|replica| (replica, u64::from(replica), CURRENT))
            .collect();
        assert_eq!(collect_answers(Epoch(0), &answers), Some((CURRENT, 5)));
    }

    #[test]
    fn repeated_answers_count_once() {
        let answers: Vec<_> = (0..20).map(|index| (index % 4, 1, CURRENT)).collect();
        assert_eq!(collect_answers(Epoch(0), &answers), None);
    }

    #[test]
    fn r11_answers_of_a_later_epoch_do_not_count() {
        let answers: Vec<_> = (0..7).map(|replica| (replica, 1, CURRENT)).collect();
        assert_eq!(collect_answers(Epoch(1), &answers), None);
    }
}
