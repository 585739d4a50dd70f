//! Nodes on a virtual network. Every step checks agreement and the absence of double signing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use qlease_consensus::{Claim, Message, Step};
use qlease_core::{Digest, Height, MonotonicTime, ReplicaId};

use crate::node::Node;

const STATUS_INTERVAL: Duration = Duration::from_millis(500);

/// Decides the fate of the traffic between two nodes, which are given by their indexes.
pub(crate) trait Network {
    /// Returns the one-way delay, or `None` to drop the packet.
    fn sample_delay(&mut self, sender: usize, receiver: usize) -> Option<Duration>;

    fn rewrite_message(
        &mut self,
        _sender: usize,
        _receiver: usize,
        message: &Message,
    ) -> Vec<Message> {
        vec![message.clone()]
    }
}

enum Packet {
    Consensus(Message),
    /// Sent periodically and after each commit, like the heartbeat of a real replica.
    Status,
    SyncRequest,
    SyncResponse {
        block_count: usize,
    },
}

pub(crate) struct Cluster<N> {
    pub(crate) now: MonotonicTime,
    pub(crate) nodes: Vec<Node>,
    pub(crate) network: N,
    pub(crate) message_count: usize,
    faulty_replicas: BTreeSet<u8>,
    packets: BTreeMap<MonotonicTime, VecDeque<(usize, usize, Packet)>>,
    next_status_time: MonotonicTime,
    committed_digests: BTreeMap<Height, Digest>,
    signed_claims: BTreeMap<(Height, u32, Step, ReplicaId), Claim>,
}

impl<N: Network> Cluster<N> {
    pub(crate) fn new(network: N, faulty_replicas: &[u8]) -> Self {
        Self {
            now: MonotonicTime::ZERO,
            nodes: (0..7).map(Node::new).collect(),
            network,
            message_count: 0,
            faulty_replicas: faulty_replicas.iter().copied().collect(),
            packets: BTreeMap::new(),
            next_status_time: MonotonicTime::ZERO + STATUS_INTERVAL,
            committed_digests: BTreeMap::new(),
            signed_claims: BTreeMap::new(),
        }
    }

    pub(crate) fn submit_request(&mut self, indexes: impl IntoIterator<Item = usize>, request: u8) {
        for index in indexes {
            self.nodes[index].submit_request(self.now, request);
            self.advance_node(index);
        }
    }

    /// Returns whether every correct node has committed `request`.
    pub(crate) fn is_committed(&self, request: u8) -> bool {
        let mut correct_nodes = self
            .nodes
            .iter()
            .filter(|node| self.is_correct(node.replica_id));
        correct_nodes.all(|node| node.mempool.committed_requests.contains(&request))
    }

    /// Runs until every correct node has committed `request`, and returns the elapsed time.
    pub(crate) fn wait_until_committed(&mut self, request: u8, timeout: Duration) -> Duration {
        let start_time = self.now;
        while !self.is_committed(request) {
            assert!(
                self.now < start_time + timeout,
                "request {request} was not committed within {timeout:?}"
            );
            self.run_for(Duration::from_millis(5));
        }
        self.now.saturating_duration_since(start_time)
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        loop {
            let timeouts = self
                .nodes
                .iter()
                .filter_map(|node| node.engine.poll_timeout());
            let next_time = timeouts
                .chain(self.packets.keys().next().copied())
                .fold(self.next_status_time, Ord::min);
            self.now = next_time.min(end_time);
            if next_time > end_time {
                return;
            }
            for (sender, receiver, packet) in self.packets.remove(&self.now).unwrap_or_default() {
                self.deliver_packet(sender, receiver, packet);
            }
            for index in 0..self.nodes.len() {
                if self.nodes[index].engine.poll_timeout() == Some(self.now) {
                    self.advance_node(index);
                }
            }
            if self.now == self.next_status_time {
                self.next_status_time = self.now + STATUS_INTERVAL;
                (0..self.nodes.len()).for_each(|index| self.broadcast_status(index));
            }
        }
    }

    pub(crate) fn advance_node(&mut self, index: usize) {
        loop {
            let output = self.nodes[index].advance(self.now);
            for evidence in &output.evidence {
                assert!(
                    !self.is_correct(evidence.get_signer()),
                    "correct replica accused: {evidence:?}"
                );
            }
            for (recipient, message) in &output.directed_messages {
                self.send_message(index, Some(*recipient), message);
            }
            for message in &output.messages {
                self.send_message(index, None, message);
            }

            let Some(committed) = output.committed else {
                break;
            };
            self.broadcast_status(index);
            let tip = committed.block.to_tip();
            assert_eq!(
                *self
                    .committed_digests
                    .entry(tip.height)
                    .or_insert(tip.digest),
                tip.digest,
                "fork at height {}",
                tip.height
            );
        }
        let timeout = self.nodes[index].engine.poll_timeout();
        assert!(
            timeout.is_none_or(|time| time > self.now),
            "node {index} left an expired timer"
        );
    }

    fn is_correct(&self, replica_id: ReplicaId) -> bool {
        !self.faulty_replicas.contains(&replica_id.0)
    }

    /// Without a `recipient`, all other nodes get `message`.
    fn send_message(&mut self, sender: usize, recipient: Option<ReplicaId>, message: &Message) {
        self.message_count += 1;
        for statement in message
            .get_statements()
            .iter()
            .map(|signed| signed.statement)
        {
            if self.is_correct(statement.signer) {
                let slot = (
                    statement.height,
                    statement.round,
                    statement.claim.step(),
                    statement.signer,
                );
                assert_eq!(
                    *self.signed_claims.entry(slot).or_insert(statement.claim),
                    statement.claim,
                    "double signature in {slot:?}"
                );
            }
        }
        for receiver in (0..self.nodes.len()).filter(|receiver| *receiver != sender) {
            if recipient.is_some_and(|id| id != self.nodes[receiver].replica_id) {
                continue;
            }
            for message in self.network.rewrite_message(sender, receiver, message) {
                self.send_packet(sender, receiver, Packet::Consensus(message));
            }
        }
    }

    fn broadcast_status(&mut self, sender: usize) {
        (0..self.nodes.len())
            .for_each(|receiver| self.send_packet(sender, receiver, Packet::Status));
    }

    fn send_packet(&mut self, sender: usize, receiver: usize, packet: Packet) {
        // The two instances of a faulty replica must not see each other's signatures.
        if self.nodes[sender].replica_id != self.nodes[receiver].replica_id
            && let Some(delay) = self.network.sample_delay(sender, receiver)
        {
            self.packets
                .entry(self.now + delay)
                .or_default()
                .push_back((sender, receiver, packet));
        }
    }

    fn deliver_packet(&mut self, sender: usize, receiver: usize, packet: Packet) {
        match packet {
            Packet::Consensus(message) => {
                let sender_id = self.nodes[sender].replica_id;
                self.nodes[receiver]
                    .engine
                    .handle_message(sender_id, message);
            }
            Packet::Status => return self.send_packet(receiver, sender, Packet::SyncRequest),
            Packet::SyncRequest => {
                let block_count = self.nodes[receiver].blocks.len();
                return self.send_packet(receiver, sender, Packet::SyncResponse { block_count });
            }
            Packet::SyncResponse { block_count } => {
                for index in self.nodes[receiver].blocks.len()..block_count {
                    let committed = self.nodes[sender].blocks[index].clone();
                    self.nodes[receiver].append_block(committed);
                }
            }
        }
        self.advance_node(receiver);
    }
}
