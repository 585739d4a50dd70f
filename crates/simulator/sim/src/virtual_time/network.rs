//! Ordered connections and datagrams to the replicas, with the delays of the emulated wide-area network.

use std::collections::BTreeMap;
use std::io;
use std::time::Instant;

use bytes::Bytes;
use qlease_core::Digest;
use qlease_netem::{Node, Wan};

use crate::scenario::Scenario;
use crate::time::RunTime;

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Endpoint {
    Replica(u8),
    Gateway { site: usize, index: usize },
    Operator,
}

impl Endpoint {
    /// Computes the fingerprint by which replicas know a gateway.
    pub(super) fn compute_key_hash(self) -> Digest {
        Digest::compute("simulated gateway key", &format!("{self:?}"))
    }

    fn to_node(self, wan: &Wan) -> Node {
        match self {
            Self::Replica(index) => Node::Replica(index.into()),
            Self::Gateway { site, index } => wan.get_gateway_node(site, index),
            Self::Operator => Node::Operator,
        }
    }
}

pub(super) enum Event {
    Connected,
    Disconnected,
    Frame(Bytes),
    Datagram(Vec<u8>),
}

pub(super) struct Delivery {
    pub(super) sender: Endpoint,
    pub(super) receiver: Endpoint,
    pub(super) event: Event,
}

pub(super) struct Network {
    wan: Wan,
    /// One moment on the clock of `wan` and in the run.
    origin: (Instant, RunTime),
    /// The latest arrival on each direction of each open connection, by sender and receiver.
    connections: BTreeMap<(Endpoint, Endpoint), RunTime>,
    /// By arrival and sequence number.
    deliveries: BTreeMap<(RunTime, u64), Delivery>,
    sequence: u64,
}

impl Network {
    pub(super) fn new(scenario: &Scenario, now: RunTime) -> io::Result<Self> {
        Ok(Self {
            wan: Wan::start(
                &scenario.network,
                &scenario.list_site_names(),
                scenario.seed,
            )?,
            origin: (Instant::now(), now),
            connections: BTreeMap::new(),
            deliveries: BTreeMap::new(),
            sequence: 0,
        })
    }

    /// Opens or closes a connection, and tells both ends. Closing drops the frames in flight.
    pub(super) fn set_connected(
        &mut self,
        now: RunTime,
        [first, second]: [Endpoint; 2],
        is_connected: bool,
    ) {
        for ends in [(first, second), (second, first)] {
            if is_connected && !self.connections.contains_key(&ends) {
                self.connections.insert(ends, now);
                self.schedule_event(now, ends, Event::Connected);
            } else if !is_connected && self.connections.remove(&ends).is_some() {
                self.deliveries
                    .retain(|_, delivery| (delivery.sender, delivery.receiver) != ends);
                self.schedule_event(now, ends, Event::Disconnected);
            }
        }
    }

    pub(super) fn send_frame(
        &mut self,
        now: RunTime,
        sender: Endpoint,
        receiver: Endpoint,
        frame: Bytes,
    ) {
        let Some(latest_arrival) = self.connections.get_mut(&(sender, receiver)) else {
            return;
        };
        let sent_at = self.origin.0 + now.duration_since(self.origin.1);
        let delay = self.wan.schedule_arrival(
            sender.to_node(&self.wan),
            receiver.to_node(&self.wan),
            sent_at,
            frame.len(),
        ) - sent_at;
        let arrival = (now + delay).max(*latest_arrival);
        *latest_arrival = arrival;
        self.schedule_event(arrival, (sender, receiver), Event::Frame(frame));
    }

    pub(super) fn send_datagram(
        &mut self,
        now: RunTime,
        sender: Endpoint,
        receiver: Endpoint,
        datagram: Vec<u8>,
    ) {
        let sent_at = self.origin.0 + now.duration_since(self.origin.1);
        let [from, to] = [sender, receiver].map(|endpoint| endpoint.to_node(&self.wan));
        if let Some(arrival) = self
            .wan
            .schedule_datagram(from, to, sent_at, datagram.len())
        {
            self.schedule_event(
                now + (arrival - sent_at),
                (sender, receiver),
                Event::Datagram(datagram),
            );
        }
    }

    pub(super) fn poll_timeout(&self) -> RunTime {
        self.deliveries
            .keys()
            .next()
            .map_or(RunTime::MAX, |key| key.0)
    }

    /// Returns the delivery that is due at [`Self::poll_timeout`].
    pub(super) fn pop_delivery(&mut self) -> Option<Delivery> {
        Some(self.deliveries.pop_first()?.1)
    }

    fn schedule_event(
        &mut self,
        arrival: RunTime,
        (sender, receiver): (Endpoint, Endpoint),
        event: Event,
    ) {
        self.sequence += 1;
        self.deliveries.insert(
            (arrival, self.sequence),
            Delivery {
                sender,
                receiver,
                event,
            },
        );
    }
}
