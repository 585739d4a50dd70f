//! Sends large responses in segments, as their requester grants credit.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qlease_core::{MonotonicTime, ReplicaId};

use super::budget::ResponseBudget;
use super::{PART_COUNT, SEGMENT_SIZE_MIN, WHOLE_RESPONSE_SIZE_MAX};
use crate::link::{LinkId, Outbox, encode_frame};
use crate::message::{PeerMessage, Segment, TransferId};

/// The responses that are kept for one peer. A correct peer has one transfer for each subject type.
const RESPONSE_COUNT_MAX: usize = 5;

/// A response is dropped after this long without credit, because its requester has lost it.
const CREDIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(in crate::ledger) struct OutgoingTransfers(BTreeMap<ReplicaId, Requester>);

#[derive(Default)]
struct Requester {
    /// The transfer and the credit for the response to the next request.
    next_transfer: Option<(TransferId, u32)>,
    responses: BTreeMap<TransferId, Response>,
    budget: ResponseBudget,
}

struct Response {
    frame: Bytes,
    sent_size: usize,
    credited_at: MonotonicTime,
    is_budgeted: bool,
}

impl OutgoingTransfers {
    pub(in crate::ledger) fn open_transfer(
        &mut self,
        peer: ReplicaId,
        id: TransferId,
        credit: u32,
    ) {
        self.0.entry(peer).or_default().next_transfer = Some((id, credit));
    }

    /// Answers the last request of `peer` with `response`, if there is one and the peer's budget admits it.
    pub(in crate::ledger) fn send_response(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        response: Option<PeerMessage>,
        outbox: &mut Outbox,
    ) {
        let requester = self.0.entry(peer).or_default();
        let transfer = requester.next_transfer.take();
        let Some(response) = response else {
            return;
        };
        let (frame, budget) = (encode_frame(&response), &mut requester.budget);
        // R8: the forwarding of pending decisions is never refused.
        let is_budgeted = !matches!(response, PeerMessage::Decisions(_));
        if is_budgeted && !budget.admit_response(now, &response, frame.len()) {
            return;
        }
        let Some((id, credit)) = transfer.filter(|_| frame.len() > WHOLE_RESPONSE_SIZE_MAX) else {
            budget.charge_bytes(frame.len() * usize::from(is_budgeted));
            return outbox.send_frame([LinkId::Replica(peer)], &frame);
        };
        if requester.responses.len() == RESPONSE_COUNT_MAX {
            requester.responses.pop_first();
        }
        requester.responses.insert(
            id,
            Response {
                frame,
                sent_size: 0,
                credited_at: now,
                is_budgeted,
            },
        );
        self.send_segments(now, peer, id, credit, outbox);
    }

    /// Sends what is still unsent of the first `credit` bytes of the response `id`.
    pub(in crate::ledger) fn send_segments(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        id: TransferId,
        credit: u32,
        outbox: &mut Outbox,
    ) {
        let requester = self.0.entry(peer).or_default();
        let Some(response) = requester.responses.get_mut(&id) else {
            return;
        };
        response.credited_at = now;
        let size = response.frame.len();
        let range = response.sent_size..(credit as usize).clamp(response.sent_size, size);
        requester
            .budget
            .charge_bytes(range.len() * usize::from(response.is_budgeted));
        let segment_size = range.len().div_ceil(PART_COUNT).max(SEGMENT_SIZE_MIN);
        for bytes in response.frame[range].chunks(segment_size) {
            let segment = Segment {
                id,
                size: size as u32,
                offset: response.sent_size as u32,
                bytes: bytes.to_vec(),
            };
            outbox.send_message(LinkId::Replica(peer), &PeerMessage::Segment(segment));
            response.sent_size += bytes.len();
        }
        if response.sent_size == size {
            self.close_transfer(peer, id);
        }
    }

    pub(in crate::ledger) fn close_transfer(&mut self, peer: ReplicaId, id: TransferId) {
        self.0.entry(peer).or_default().responses.remove(&id);
    }

    /// Forgets the transfers of a peer that has restarted. Its budget stays, since any peer can claim that.
    pub(in crate::ledger) fn remove_peer(&mut self, peer: ReplicaId) {
        let requester = self.0.entry(peer).or_default();
        (requester.next_transfer, requester.responses) = Default::default();
    }

    /// Lets `peer` request again what it may have lost.
    pub(in crate::ledger) fn handle_reconnection(&mut self, now: MonotonicTime, peer: ReplicaId) {
        self.0
            .entry(peer)
            .or_default()
            .budget
            .handle_reconnection(now);
    }

    pub(in crate::ledger) fn remove_expired_responses(&mut self, now: MonotonicTime) {
        for requester in self.0.values_mut() {
            requester
                .responses
                .retain(|_, response| now < response.credited_at + CREDIT_TIMEOUT);
        }
    }
}
