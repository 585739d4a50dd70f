//! Holds receipt requests until their delay has passed (R2).
//!
//! Any operator, even a viewer, can request receipts faster than the attester signs them. So each
//! operator has a queue, and the queues are served in turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use qlease_core::{Digest, Height, MonotonicTime};
use qlease_registry::{ClientRequest, DecisionRecord, Receipt, ReceiptBatch, Response};

use super::Attester;
use crate::event::Requester;

/// Signatures in one call, a few milliseconds of work, so that a burst does not delay a tick.
const SIGNATURE_COUNT_MAX: usize = 8;

/// A batch is closed at this weight, which bounds its frame and the time to hash it.
const BATCH_WEIGHT_MAX: usize = ReceiptBatch::RECORD_COUNT_MAX;

/// Limit on waiting requests, where a request counts once more for every 16 outcomes in its
/// record. It bounds the queue at about 64 MB; the client repeats a refused request.
const QUEUE_WEIGHT_MAX: usize = 1 << 17;

#[derive(Debug, Default)]
pub(super) struct ReceiptQueue {
    /// The height up to which the delay has passed.
    released_height: Height,
    /// Ascending heights, each with the end of the delay of all decisions up to it.
    delays: VecDeque<(Height, MonotonicTime)>,
    /// The queues that are not empty, by the operator's key fingerprint.
    operators: BTreeMap<Digest, OperatorQueue>,
    last_served_operator: Digest,
    weight: usize,
}

#[derive(Debug, Default)]
struct OperatorQueue {
    /// Requests by the height of their decision.
    requests: BTreeMap<(Height, Requester), Arc<DecisionRecord>>,
    weight: usize,
}

impl Attester {
    pub(super) fn sign_receipts(&mut self, now: MonotonicTime) {
        let (cluster, replica, key) = (self.bundle.cluster, self.replica, &self.identity_key);
        for (requester, mut records) in
            std::iter::from_fn(|| self.receipts.pop_due_batch(now)).take(SIGNATURE_COUNT_MAX)
        {
            self.metrics.receipts.inc_by(records.len() as u64);
            let response = match records.len() {
                1 => Response::Receipt(Receipt::sign(records.remove(0).1, cluster, replica, key)),
                _ => Response::ReceiptBatch(ReceiptBatch::sign(records, cluster, replica, key)),
            };
            self.outbox
                .push_transmit(requester.create_response(response));
        }
    }
}

impl ReceiptQueue {
    /// Allows receipts up to `height` from `release_at`.
    pub(super) fn start_delay(&mut self, height: Height, release_at: MonotonicTime) {
        self.delays.push_back((height, release_at));
    }

    /// Withholds all receipts until a new delay has been started and has passed.
    pub(super) fn cancel_delays(&mut self) {
        self.released_height = Height(0);
        self.delays.clear();
    }

    /// Queues a request, or returns false if its operator already holds as much as remains free.
    pub(super) fn push_request(
        &mut self,
        requester: Requester,
        record: Arc<DecisionRecord>,
    ) -> bool {
        let operator = requester.client.key_hash;
        let held_weight = self
            .operators
            .get(&operator)
            .map_or(0, |queue| queue.weight);
        if self.weight + held_weight >= QUEUE_WEIGHT_MAX {
            return false;
        }
        let queue = self.operators.entry(operator).or_default();
        queue.weight += compute_weight(&record);
        if let Some(replaced) = queue.requests.insert((record.height, requester), record) {
            queue.weight -= compute_weight(&replaced);
        }
        self.weight = self.weight - held_weight + queue.weight;
        true
    }

    /// Removes due requests of one connection. Returns the first, and the ID and record of each.
    pub(super) fn pop_due_batch(
        &mut self,
        now: MonotonicTime,
    ) -> Option<(Requester, Vec<(u64, DecisionRecord)>)> {
        while let Some((height, _)) = self
            .delays
            .pop_front_if(|(_, release_at)| *release_at <= now)
        {
            self.released_height = height;
        }
        let operator = self.find_due_operator()?;
        self.last_served_operator = operator;
        let queue = self.operators.get_mut(&operator)?;
        let (_, first) = *queue.requests.keys().next()?;
        let (mut records, mut weight) = (Vec::new(), 0);
        while weight < BATCH_WEIGHT_MAX
            && let Some(entry) = queue.requests.first_entry()
        {
            let (height, requester) = *entry.key();
            let can_join = height <= self.released_height
                && requester.client == first.client
                && requester.request_id.min(first.request_id) >= ClientRequest::BATCHED_ID_MIN;
            if !records.is_empty() && !can_join {
                break;
            }
            weight += compute_weight(entry.get());
            records.push((requester.request_id, Arc::unwrap_or_clone(entry.remove())));
        }
        queue.weight -= weight;
        self.weight -= weight;
        if queue.requests.is_empty() {
            self.operators.remove(&operator);
        }
        Some((first, records))
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        if self.find_due_operator().is_some() {
            return Some(MonotonicTime::ZERO);
        }
        self.delays.front().map(|(_, release_at)| *release_at)
    }

    fn find_due_operator(&self) -> Option<Digest> {
        let last = self.last_served_operator;
        self.operators
            .range((Bound::Excluded(last), Bound::Unbounded))
            .chain(self.operators.range(..=last))
            .find_map(|(operator, queue)| {
                let ((height, _), _) = queue.requests.first_key_value()?;
                (*height <= self.released_height).then_some(*operator)
            })
    }
}

fn compute_weight(record: &DecisionRecord) -> usize {
    1 + record.outcomes.len() / 16
}

#[cfg(test)]
mod tests {
    use qlease_core::Epoch;

    use super::*;
    use crate::{ClientId, ConnectionId};

    fn push_request(
        queue: &mut ReceiptQueue,
        operator: Digest,
        request_id: u64,
        height: u64,
    ) -> bool {
        let client = ClientId {
            connection: ConnectionId(0),
            key_hash: operator,
        };
        let record = DecisionRecord {
            time: None,
            digest: Digest::ZERO,
            epoch: Epoch(0),
            height: Height(height),
            sequence: height,
            log_hash: Digest::ZERO,
            outcomes: Vec::new(),
        };
        queue.push_request(Requester { client, request_id }, Arc::new(record))
    }

    #[test]
    fn r2_batch_has_only_due_requests_that_accept_one() {
        const FIRST_ID: u64 = ClientRequest::BATCHED_ID_MIN;
        let mut queue = ReceiptQueue::default();
        queue.start_delay(Height(1), MonotonicTime::ZERO);
        for (id, height) in [
            (0, 1),
            (1, 1),
            (FIRST_ID, 1),
            (FIRST_ID + 1, 1),
            (FIRST_ID + 2, 2),
        ] {
            push_request(&mut queue, Digest::ZERO, id, height);
        }
        let batches = std::iter::from_fn(|| queue.pop_due_batch(MonotonicTime::ZERO));
        assert_eq!(
            Vec::from_iter(batches.map(|(_, records)| records.len())),
            [1, 1, 2]
        );
    }

    #[test]
    fn flood_by_one_operator_neither_excludes_nor_delays_another() {
        let (viewer, administrator) = (Digest([1; 32]), Digest([2; 32]));
        let mut queue = ReceiptQueue::default();
        queue.start_delay(Height(2), MonotonicTime::ZERO);
        assert!((0..=QUEUE_WEIGHT_MAX as u64).any(|id| !push_request(&mut queue, viewer, id, 1)));
        assert!(push_request(&mut queue, administrator, 0, 2));
        let mut first_requests =
            std::iter::from_fn(|| queue.pop_due_batch(MonotonicTime::ZERO)).take(2);
        assert!(first_requests.any(|(requester, _)| requester.client.key_hash == administrator));
    }
}
