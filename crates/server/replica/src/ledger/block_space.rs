//! Divides the space of a block among priorities and authors (R8).
//!
//! [`BlockSpace::select_entries`] is the proposer's rule. [`BlockSpace::is_omission_justified`] is
//! the voter's, and accepts whatever the first selects, in any order of arrival. Both affect only
//! speed, so replicas need not agree on the history that they use.

use std::collections::{BTreeMap, VecDeque};

use qlease_core::{Digest, Height};
use qlease_registry::limits::DECISION_SIZE_MAX;
use qlease_registry::{ROBOT_CHANGE_SIZE, RulesVersion, SignedDecision};

use crate::message::{
    PAYLOAD_CONTENT_SIZE_MAX, PAYLOAD_DECISION_COUNT_MAX, PAYLOAD_SIZE_MAX,
    V2_PAYLOAD_DECISION_COUNT_MAX,
};

/// The weight of the decisions in one payload, which is that of 20,480 robot changes. The remainder
/// fits every replica's key registration.
const BLOCK_WEIGHT_MAX: usize = PAYLOAD_CONTENT_SIZE_MAX - (128 << 10);

/// The bytes of approvals that a decision has for free. One ML-DSA-44 approval fits.
const FREE_APPROVAL_SIZE: usize =
    (PAYLOAD_SIZE_MAX - PAYLOAD_CONTENT_SIZE_MAX) / PAYLOAD_DECISION_COUNT_MAX;

/// A correct proposer stays below the limit for valid blocks, at 2,560 decisions after the reserve for key
/// registrations. They take about one pacing interval, and another author waits for up to two blocks.
const PROPOSED_DECISION_COUNT_MAX: usize = PAYLOAD_DECISION_COUNT_MAX * 2 / 3;

/// The encoded size in bytes of the smallest large decision: about 500 enrolments.
const LARGE_SIZE_MIN: usize = 32 << 10;

/// At every multiple of this height, [`Priority::Other`] can claim room for the largest decision.
const RESERVATION_INTERVAL: u64 = 4;

/// The order in which decisions are proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    RemovesTrust,
    Other,
}

/// The decisions of one author with one priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueId {
    pub(super) priority: Priority,
    pub(super) author: Digest,
}

/// The space that one decision needs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub(super) queue: QueueId,
    /// The size in the mempool.
    pub(super) size: usize,
    /// The share of a block. A limit on the sum also limits the payload's size and decision count.
    pub(super) weight: usize,
    /// Whether sending the decision to a peer on a slow link would delay a block.
    pub(super) is_large: bool,
}

impl Demand {
    /// Returns whether the decision is large and not urgent, so that its transfer yields to others.
    pub(super) fn is_bulk(&self) -> bool {
        self.queue.priority == Priority::Other && self.is_large
    }

    pub(super) fn from_decision(signed: &SignedDecision, rules_version: RulesVersion) -> Self {
        let command = &signed.decision.command;
        let priority = if command.is_urgent() {
            Priority::RemovesTrust
        } else {
            Priority::Other
        };
        let content_size = borsh::object_length(&signed.decision).unwrap_or(PAYLOAD_SIZE_MAX);
        let approval_size = borsh::object_length(&signed.approvals).unwrap_or(PAYLOAD_SIZE_MAX);
        let (free_size, decision_count_max) = if rules_version < RulesVersion::V3 {
            (0, V2_PAYLOAD_DECISION_COUNT_MAX)
        } else {
            (FREE_APPROVAL_SIZE, PROPOSED_DECISION_COUNT_MAX)
        };
        Self {
            queue: QueueId {
                priority,
                author: signed.decision.author,
            },
            size: signed.compute_backlog_size(),
            weight: (content_size + approval_size.saturating_sub(free_size))
                .max(command.get_robot_changes().len() * ROBOT_CHANGE_SIZE)
                .max(PAYLOAD_CONTENT_SIZE_MAX / decision_count_max),
            is_large: content_size + approval_size >= LARGE_SIZE_MIN,
        }
    }
}

/// The weights of each queue's decisions in one block.
#[derive(Debug, Default)]
pub(super) struct Usage(BTreeMap<QueueId, QueueUsage>);

#[derive(Debug, Default)]
struct QueueUsage {
    total_weight: usize,
    largest_weight: usize,
}

impl Usage {
    fn get_weight(&self, queue: QueueId) -> usize {
        self.0.get(&queue).map_or(0, |usage| usage.total_weight)
    }

    fn iter_queues(&self, priority: Priority) -> impl Iterator<Item = (&QueueId, &QueueUsage)> {
        self.0
            .iter()
            .filter(move |(queue, _)| queue.priority == priority)
    }

    fn sum_weights(&self, priority: Priority) -> usize {
        self.iter_queues(priority)
            .map(|(_, usage)| usage.total_weight)
            .sum()
    }
}

impl FromIterator<Demand> for Usage {
    fn from_iter<I: IntoIterator<Item = Demand>>(demands: I) -> Self {
        let mut queues = BTreeMap::<_, QueueUsage>::new();
        for Demand { queue, weight, .. } in demands {
            let usage = queues.entry(queue).or_default();
            usage.total_weight += weight;
            usage.largest_weight = usage.largest_weight.max(weight);
        }
        Self(queues)
    }
}

/// How earlier blocks served each queue.
#[derive(Debug, Default)]
pub(super) struct BlockSpace {
    previous_block: Usage,
    /// The last block with a decision of each queue. Only operators get an entry.
    served_heights: BTreeMap<QueueId, Height>,
}

impl BlockSpace {
    /// Records the `usage` of the decisions that the block at `height` applied.
    pub(super) fn record_block(&mut self, height: Height, usage: Usage) {
        self.served_heights
            .extend(usage.0.keys().map(|queue| (*queue, height)));
        self.previous_block = usage;
    }

    /// Returns the ascending indexes of the `demands` that the block at `height` serves.
    pub(super) fn select_entries(&self, height: Height, demands: &[Demand]) -> Vec<usize> {
        let (_, reserved_weight) =
            self.divide_capacity(demands, Priority::Other, get_reservation(height));
        let (mut indexes, removal_weight) = self.divide_capacity(
            demands,
            Priority::RemovesTrust,
            BLOCK_WEIGHT_MAX - reserved_weight,
        );
        indexes.extend(
            self.divide_capacity(demands, Priority::Other, BLOCK_WEIGHT_MAX - removal_weight)
                .0,
        );
        indexes.sort_unstable();
        indexes
    }

    /// Returns whether a correct proposer could leave `omitted` out of a block with `usage`.
    pub(super) fn is_omission_justified(
        &self,
        height: Height,
        usage: &Usage,
        omitted: Demand,
    ) -> bool {
        let (queue, reservation) = (omitted.queue, get_reservation(height));
        let capacity = match queue.priority {
            Priority::RemovesTrust => {
                BLOCK_WEIGHT_MAX - usage.sum_weights(Priority::Other).min(reservation)
            }
            Priority::Other => BLOCK_WEIGHT_MAX
                .saturating_sub(usage.sum_weights(Priority::RemovesTrust))
                .max(reservation),
        };
        // When the turn of `omitted` came, every other queue had passed its rank by at most one decision.
        let rank = self.compute_rank(queue, usage.get_weight(queue));
        let preceding_weights =
            usage
                .iter_queues(queue.priority)
                .filter_map(|(other, other_usage)| {
                    let first_rank = self.compute_rank(*other, 0);
                    (first_rank <= rank).then(|| {
                        other_usage
                            .total_weight
                            .min(rank.0 - first_rank.0 + other_usage.largest_weight)
                    })
                });
        preceding_weights.sum::<usize>() + omitted.weight > capacity
    }

    /// The queue with the lowest rank goes next: the least weight in this block and the previous one,
    /// and then the longest wait.
    fn compute_rank(&self, queue: QueueId, selected_weight: usize) -> (usize, Option<Height>) {
        (
            self.previous_block.get_weight(queue) + selected_weight,
            self.served_heights.get(&queue).copied(),
        )
    }

    /// Returns the indexes and the total weight of the `demands` of `priority` that get `capacity`.
    fn divide_capacity(
        &self,
        demands: &[Demand],
        priority: Priority,
        capacity: usize,
    ) -> (Vec<usize>, usize) {
        let mut queues = BTreeMap::<_, VecDeque<usize>>::new();
        for (index, &Demand { queue, .. }) in demands.iter().enumerate() {
            if queue.priority == priority {
                queues
                    .entry((self.compute_rank(queue, 0), queue))
                    .or_default()
                    .push_back(index);
            }
        }
        let (mut selected, mut total_weight) = (Vec::new(), 0);
        while let Some(((mut rank, queue), mut indexes)) = queues.pop_first() {
            let mut remaining = std::iter::from_fn(|| indexes.pop_front());
            if let Some(index) =
                remaining.find(|index| total_weight + demands[*index].weight <= capacity)
            {
                selected.push(index);
                total_weight += demands[index].weight;
                rank.0 += demands[index].weight;
                queues.insert((rank, queue), indexes);
            }
        }
        (selected, total_weight)
    }
}

fn get_reservation(height: Height) -> usize {
    if height.0.is_multiple_of(RESERVATION_INTERVAL) {
        DECISION_SIZE_MAX
    } else {
        0
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    const PRIORITIES: [Priority; 2] = [Priority::RemovesTrust, Priority::Other];
    const WEIGHTS: [usize; 5] = [
        4096,
        60_000,
        640_000,
        BLOCK_WEIGHT_MAX / 2,
        DECISION_SIZE_MAX,
    ];

    fn create_demand(author: u8, priority: Priority, weight: usize) -> Demand {
        let author = Digest([author; 32]);
        Demand {
            queue: QueueId { priority, author },
            size: weight,
            is_large: false,
            weight,
        }
    }

    /// Returns a random backlog of the authors 0 to 2.
    fn sample_backlog(rng: &mut ChaCha20Rng) -> Vec<Demand> {
        let mut demands = Vec::new();
        for _ in 0..rng.random_range(0..12) {
            let weight = WEIGHTS[rng.random_range(0..WEIGHTS.len())];
            let demand = create_demand(
                rng.random_range(0..3),
                PRIORITIES[rng.random_range(0..2)],
                weight,
            );
            demands.extend(vec![
                demand;
                rng.random_range(1..=BLOCK_WEIGHT_MAX / weight)
            ]);
        }
        demands
    }

    #[test]
    fn voters_accept_every_selection() {
        let (mut rng, mut space) = (ChaCha20Rng::seed_from_u64(0), BlockSpace::default());
        for height in (1..3000).map(Height) {
            let demands = sample_backlog(&mut rng);
            let indexes = space.select_entries(height, &demands);
            let usage = Usage::from_iter(indexes.iter().map(|index| demands[*index]));
            let weights = PRIORITIES.map(|priority| usage.sum_weights(priority));
            assert!(weights[0] + weights[1] <= BLOCK_WEIGHT_MAX);
            for (index, demand) in demands.iter().enumerate() {
                assert!(
                    indexes.binary_search(&index).is_ok()
                        || space.is_omission_justified(height, &usage, *demand),
                    "height {height}: {demand:?} beside {usage:?}"
                );
            }
            space.record_block(height, usage);
        }
    }

    #[test]
    fn three_flooding_authors_starve_no_decision() {
        let (mut rng, mut space) = (ChaCha20Rng::seed_from_u64(0), BlockSpace::default());
        let mut height = Height(0);
        for weight in WEIGHTS.repeat(100) {
            for (priority, block_count_max) in
                PRIORITIES.into_iter().zip([6, 4 * RESERVATION_INTERVAL])
            {
                let is_selected = (0..block_count_max).any(|_| {
                    let mut demands = sample_backlog(&mut rng);
                    demands.push(create_demand(3, priority, weight));
                    height = height.next();
                    let indexes = space.select_entries(height, &demands);
                    space.record_block(
                        height,
                        indexes.iter().map(|index| demands[*index]).collect(),
                    );
                    indexes.contains(&(demands.len() - 1))
                });
                assert!(
                    is_selected,
                    "{priority:?} with weight {weight} at height {height}"
                );
            }
        }
    }

    #[test]
    fn two_authors_that_filled_a_block_justify_no_omission_from_the_next() {
        let create_usage =
            || {
                Usage::from_iter([0, 1].map(|author| {
                    create_demand(author, Priority::RemovesTrust, BLOCK_WEIGHT_MAX / 2)
                }))
            };
        let omitted = create_demand(2, Priority::RemovesTrust, 4096);
        let mut space = BlockSpace::default();
        assert!(space.is_omission_justified(Height(1), &create_usage(), omitted));
        space.record_block(Height(1), create_usage());
        assert!(!space.is_omission_justified(Height(2), &create_usage(), omitted));
    }
}
