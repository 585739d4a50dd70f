//! Property: whatever is lost, delayed or sent by a Byzantine peer, a correct peer's segments are
//! accepted and form its response, no timer spins, and every transfer ends.
//!
//! An input is a list of four-byte steps of a requester: the action, the peer and two arguments.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::{MonotonicTime, ReplicaId, codec};
use qlease_replica::storage::Table;

use super::transfer::{IncomingTransfers, OutgoingTransfers, Subject};
use crate::link::{LinkId, Outbox};
use crate::message::{PeerMessage, SnapshotChunk, TransferId};

const PEER_COUNT: u8 = 3;
const BYZANTINE_PEER: ReplicaId = ReplicaId(0);
const STEP_COUNT_MAX: usize = 128;

/// One [`OutgoingTransfers`] serves as all peers, because it keeps each link's state apart.
struct Harness {
    now: MonotonicTime,
    requester: IncomingTransfers,
    responders: OutgoingTransfers,
    outbox: Outbox,
    /// The messages in flight on each peer's link, in both directions.
    queues: [VecDeque<PeerMessage>; PEER_COUNT as usize],
    completed_count: usize,
}

pub(crate) fn check_steps(input: &[u8]) -> bool {
    let mut harness = Harness {
        now: MonotonicTime::ZERO,
        requester: IncomingTransfers::new(2, TransferId(u32::MAX - 2)),
        responders: OutgoingTransfers::default(),
        outbox: Outbox::default(),
        queues: Default::default(),
        completed_count: 0,
    };
    for step in input.as_chunks().0.iter().take(STEP_COUNT_MAX) {
        harness.run_step(*step);
    }
    let deadline = harness.now + Duration::from_secs(60);
    while let Some(timeout) = harness.requester.poll_timeout() {
        assert!(timeout < deadline, "a transfer outlasts 60 s of silence");
        harness.now = timeout;
        harness.handle_timeouts();
    }
    (harness.queues, harness.completed_count) = Default::default();
    // No step requests this chunk, so the peer's budget for repeated content does not apply to it.
    let subject = Subject::Chunk(256 + 40);
    (harness.requester).request_subject(harness.now, ReplicaId(1), subject, &mut harness.outbox);
    harness.handle_timeouts();
    while !harness.queues[1].is_empty() {
        harness.run_step([DELIVER, 1, 1, 0]);
    }
    assert_eq!(harness.completed_count, 1, "a later transfer stalls");
    true
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let create_sample = |action| {
        let requests = (0..PEER_COUNT).map(|peer| [REQUEST, peer, 90, 0]);
        let steps = (0..12).flat_map(|peer| [[DELIVER, peer, 5, 0], [action, peer, 9, 9]]);
        requests.chain(steps).flatten().collect()
    };
    (0..ACTION_COUNT).map(create_sample).collect()
}

const REQUEST: u8 = 0;
const DELIVER: u8 = 1;
const WAIT: u8 = 2;
const DROP: u8 = 3;
const ALTER: u8 = 4;
const CLOSE: u8 = 5;
const RECONNECT: u8 = 6;
const ACTION_COUNT: u8 = 7;

impl Harness {
    fn run_step(&mut self, [action, peer, first, second]: [u8; 4]) {
        let peer = ReplicaId(peer % PEER_COUNT);
        let (requester, outbox) = (&mut self.requester, &mut self.outbox);
        match action % ACTION_COUNT {
            REQUEST => {
                requester.request_subject(self.now, peer, Subject::Chunk(first.into()), outbox)
            }
            DELIVER => (0..first % 16).for_each(|_| self.deliver_message(peer)),
            WAIT => {
                self.now += Duration::from_micros(100) * u16::from_le_bytes([first, second]).into()
            }
            DROP => _ = self.queues[usize::from(peer.0)].pop_front(),
            ALTER => {
                if let Some(message) = self.queues[usize::from(BYZANTINE_PEER.0)].front_mut() {
                    crate::transfer::try_alter_message(message, first, second);
                }
            }
            CLOSE => requester.close_transfers(outbox, |source, _| source == peer),
            RECONNECT.. => requester.handle_reconnection(peer),
        }
        self.handle_timeouts();
    }

    fn deliver_message(&mut self, peer: ReplicaId) {
        let (now, responders, outbox) = (self.now, &mut self.responders, &mut self.outbox);
        match self.queues[usize::from(peer.0)].pop_front() {
            Some(PeerMessage::OpenTransfer { id, credit }) => {
                responders.open_transfer(peer, id, credit)
            }
            Some(PeerMessage::GetChunk { index }) => {
                responders.send_response(now, peer, Some(create_response(index)), outbox)
            }
            Some(PeerMessage::Credit { id, credit }) => {
                responders.send_segments(now, peer, id, credit, outbox)
            }
            Some(PeerMessage::CloseTransfer(id)) => responders.close_transfer(peer, id),
            Some(PeerMessage::Segment(segment)) => {
                match self.requester.handle_segment(now, peer, segment) {
                    _ if peer == BYZANTINE_PEER => {}
                    Ok(None) => {}
                    Ok(Some(ref response @ PeerMessage::Chunk(ref chunk))) => {
                        assert!(
                            codec::encode(response) == codec::encode(&create_response(chunk.index))
                        );
                        self.completed_count += 1;
                    }
                    result => panic!("a correct peer's segment gives {result:?}"),
                }
            }
            _ => {}
        }
    }

    fn handle_timeouts(&mut self) {
        let (now, outbox) = (self.now, &mut self.outbox);
        self.responders.remove_expired_responses(now);
        self.requester.close_expired_transfers(now, outbox);
        // A probe can make its transfer the primary, whose next grant is due at once.
        let is_idle = (0..STEP_COUNT_MAX).any(|_| {
            self.requester.grant_due_credit(now, outbox);
            self.requester.poll_timeout().is_none_or(|time| time > now)
        });
        assert!(is_idle, "a timer spins at {now:?}");
        while let Some(transmit) = outbox.pop_transmit()
            && let LinkId::Replica(peer) = transmit.link
        {
            let message = codec::decode(&transmit.frame, usize::MAX).expect("sent frames decode");
            self.queues[usize::from(peer.0)].push_back(message);
        }
    }
}

/// The response has as many KiB as the lowest byte of `index` says.
fn create_response(index: u32) -> PeerMessage {
    let value = vec![index as u8; usize::from(index as u8) << 10];
    PeerMessage::Chunk(SnapshotChunk {
        index,
        table: Table::State,
        records: vec![(Vec::new(), value)],
    })
}
