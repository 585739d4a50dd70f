//! Adapters that give the product's cores one interface. They stand in for the real runtimes.

pub(crate) mod disk;
pub(crate) mod gateway;
pub(crate) mod operator;
pub(crate) mod replica;
pub(crate) mod robot;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qlease_core::{ClockReading, MonotonicTime, ReplicaId, WallTime, codec};

use crate::Node;

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Peer {
    pub(crate) node: Node,
    /// The authenticated ID, if the node is a replica.
    pub(crate) replica_id: ReplicaId,
}

#[derive(Clone)]
pub(crate) enum Input {
    Start {
        seed: [u8; 32],
    },
    Connected(Peer),
    Disconnected(Peer),
    Frame(Peer, Bytes),
    Datagram(Node, Bytes),
    /// A gateway's request in a replica's client protocol, or its response.
    ClientFrame(Node, Bytes),
    Timeout,
}

/// What a process sees and emits in one step.
pub(crate) struct StepContext {
    pub(crate) clocks: ClockReading,
    /// Only for the history: no core may see it.
    pub(crate) true_time: WallTime,
    pub(crate) messages: Vec<(Node, Bytes)>,
    /// Datagrams between a gateway and a replica, whose `messages` use their connection.
    pub(crate) feed_datagrams: Vec<(Node, Bytes)>,
    /// See [`Input::ClientFrame`].
    pub(crate) client_frames: Vec<(Node, Bytes)>,
}

pub(crate) trait Process {
    /// Discards everything except durable state, and starts again.
    fn restart(&mut self, context: &mut StepContext, seed: [u8; 32]) -> Result<()>;

    fn handle_input(&mut self, context: &mut StepContext, input: Input) -> Result<()>;

    fn poll_timeout(&self) -> Option<MonotonicTime>;

    fn run_step(&mut self, context: &mut StepContext, input: Input) -> Result<()> {
        match input {
            Input::Start { seed } => self.restart(context, seed),
            input => self.handle_input(context, input),
        }
    }
}

pub(crate) fn encode_frame(message: &impl BorshSerialize) -> Bytes {
    codec::encode(message).into()
}

pub(crate) fn decode_frame<T: BorshDeserialize>(frame: &[u8]) -> Option<T> {
    codec::decode(frame, frame.len()).ok()
}
