//! The virtual network: ordered connections to replicas, and unreliable datagrams.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use qlease_core::WallTime;
use qlease_fixtures::mutate_bytes;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::Node;
use crate::process::{Input, Peer};

/// A duplicate arrives up to this much later, so it also acts as a replay of an expired lease.
const REPLAY_DELAY_MAX_MS: u64 = 6000;

/// The radio channel drops a datagram that would wait longer than this.
const RADIO_QUEUE_DELAY_MAX: Duration = Duration::from_millis(600);

/// The quality of all links.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// The largest one-way delay. Delays are uniform from 1 ms, which reorders datagrams.
    pub delay_max_ms: u64,
    /// The probability that a datagram is lost.
    pub loss_probability: f64,
    /// The probability that a datagram is replayed, and also that a corrupt copy is sent.
    pub tampering_probability: f64,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            delay_max_ms: 10,
            loss_probability: 0.0,
            tampering_probability: 0.0,
        }
    }
}

pub(crate) struct Delivery {
    pub(crate) receiver: Node,
    pub(crate) input: Input,
}

struct Connection {
    /// How the receiver knows the sender.
    sender: Peer,
    last_delivery_time: WallTime,
}

/// The link of one node to all others, with a rate limit and an unbounded queue in each direction.
#[derive(Clone, Debug, Default)]
pub struct AccessLink {
    /// The rate in each direction.
    pub megabits_per_second: u64,
    /// Added to each frame.
    pub one_way_delay: Duration,
    /// The size of all frames that were sent to the node.
    pub received_byte_count: usize,
    /// The longest time that a frame has waited behind others.
    pub queue_delay_max: Duration,
    /// When the outgoing and the incoming direction have sent their last frame.
    pub idle_times: [WallTime; 2],
}

impl AccessLink {
    /// Queues a frame of `size` bytes, and returns how long the link delays it.
    fn queue_frame(&mut self, now: WallTime, size: usize, is_incoming: bool) -> Duration {
        let idle_time = &mut self.idle_times[usize::from(is_incoming)];
        let queue_delay = idle_time.saturating_duration_since(now);
        let delay = queue_delay + Duration::from_micros(size as u64 * 8 / self.megabits_per_second);
        *idle_time = now + delay;
        self.queue_delay_max = self.queue_delay_max.max(queue_delay);
        self.received_byte_count += size * usize::from(is_incoming);
        delay + self.one_way_delay
    }
}

pub(crate) struct Network {
    pub(crate) access_links: BTreeMap<Node, AccessLink>,
    pub(crate) conditions: Conditions,
    pub(crate) delay_min_ms: u64,
    /// How long each datagram from or to a robot occupies the radio channel.
    pub(crate) airtime: Duration,
    /// When the radio channel has sent its last datagram.
    radio_idle_time: WallTime,
    pub(crate) partition: BTreeSet<Node>,
    /// Holds both directions of each cut link.
    pub(crate) cut_links: BTreeSet<(Node, Node)>,
    /// When the last replayed or corrupt datagram has arrived, at the latest.
    pub(crate) tampering_end_time: WallTime,
    /// One entry for each direction, by sender and receiver.
    connections: BTreeMap<(Node, Node), Connection>,
    deliveries: BTreeMap<(WallTime, u64), Delivery>,
    sequence: u64,
    rng: ChaCha8Rng,
}

impl Network {
    pub(crate) fn new(rng: ChaCha8Rng) -> Self {
        Self {
            access_links: BTreeMap::new(),
            conditions: Conditions::default(),
            delay_min_ms: 1,
            airtime: Duration::ZERO,
            radio_idle_time: WallTime::ZERO,
            partition: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            tampering_end_time: WallTime::ZERO,
            connections: BTreeMap::new(),
            deliveries: BTreeMap::new(),
            sequence: 0,
            rng,
        }
    }

    pub(crate) fn is_reachable(&self, sender: Node, receiver: Node) -> bool {
        self.partition.contains(&sender) == self.partition.contains(&receiver)
            && !self.cut_links.contains(&(sender, receiver))
    }

    /// Opens or closes the connection between `ends`, and tells both. Closing drops frames in flight.
    pub(crate) fn set_connected(&mut self, now: WallTime, ends: [Peer; 2], is_connected: bool) {
        for [sender, receiver] in [ends, [ends[1], ends[0]]] {
            let key = (sender.node, receiver.node);
            if is_connected && !self.connections.contains_key(&key) {
                self.connections.insert(
                    key,
                    Connection {
                        sender,
                        last_delivery_time: now,
                    },
                );
                self.schedule_delivery(now, receiver.node, Input::Connected(sender));
            } else if !is_connected && self.connections.remove(&key).is_some() {
                self.deliveries.retain(|_, delivery| {
                    delivery.receiver != receiver.node
                        || !matches!(delivery.input, Input::Frame(peer, _) if peer == sender)
                });
                self.schedule_delivery(now, receiver.node, Input::Disconnected(sender));
            }
        }
    }

    pub(crate) fn send_frame(&mut self, now: WallTime, sender: Node, receiver: Node, frame: Bytes) {
        let mut delay = self.sample_delay();
        let Some(connection) = self.connections.get_mut(&(sender, receiver)) else {
            return;
        };
        for (node, is_incoming) in [(sender, false), (receiver, true)] {
            if let Some(link) = self.access_links.get_mut(&node) {
                delay += link.queue_frame(now, frame.len(), is_incoming);
            }
        }
        let time = connection.last_delivery_time.max(now + delay);
        connection.last_delivery_time = time;
        let input = Input::Frame(connection.sender, frame);
        self.schedule_delivery(time, receiver, input);
    }

    pub(crate) fn send_datagram(
        &mut self,
        mut now: WallTime,
        sender: Node,
        receiver: Node,
        datagram: Bytes,
    ) {
        if !self.is_reachable(sender, receiver) {
            return;
        }
        if matches!(
            (sender, receiver),
            (Node::Robot(_), _) | (_, Node::Robot(_))
        ) {
            if self.radio_idle_time > now + RADIO_QUEUE_DELAY_MAX {
                return;
            }
            now = now.max(self.radio_idle_time) + self.airtime;
            self.radio_idle_time = now;
        }
        let mut copies = Vec::new();
        if self.rng.random_bool(self.conditions.tampering_probability) {
            copies.push((
                Duration::from_millis(self.rng.random_range(1..REPLAY_DELAY_MAX_MS)),
                datagram.clone(),
            ));
        }
        if self.rng.random_bool(self.conditions.tampering_probability) {
            copies.push((
                self.sample_delay(),
                mutate_bytes(&datagram, &mut self.rng).into(),
            ));
        }
        if !copies.is_empty() {
            self.tampering_end_time = now + Duration::from_millis(REPLAY_DELAY_MAX_MS);
        }
        if !self.rng.random_bool(self.conditions.loss_probability) {
            copies.push((self.sample_delay(), datagram));
        }
        for (delay, copy) in copies {
            self.schedule_delivery(now + delay, receiver, Input::Datagram(sender, copy));
        }
    }

    /// Sends an [`Input::ClientFrame`]. A partition drops it, and it takes the longest delay.
    pub(crate) fn send_client_frame(
        &mut self,
        now: WallTime,
        sender: Node,
        receiver: Node,
        frame: Bytes,
    ) {
        if self.is_reachable(sender, receiver) {
            let time = now + Duration::from_millis(self.conditions.delay_max_ms);
            self.schedule_delivery(time, receiver, Input::ClientFrame(sender, frame));
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<WallTime> {
        self.deliveries
            .first_key_value()
            .map(|((time, _), _)| *time)
    }

    pub(crate) fn poll_delivery(&mut self, now: WallTime) -> Option<Delivery> {
        Some(
            self.deliveries
                .first_entry()
                .filter(|entry| entry.key().0 <= now)?
                .remove(),
        )
    }

    fn sample_delay(&mut self) -> Duration {
        Duration::from_micros(
            self.rng
                .random_range(self.delay_min_ms * 1000..=self.conditions.delay_max_ms * 1000),
        )
    }

    fn schedule_delivery(&mut self, time: WallTime, receiver: Node, input: Input) {
        self.sequence += 1;
        self.deliveries
            .insert((time, self.sequence), Delivery { receiver, input });
    }
}
