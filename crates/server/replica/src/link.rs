//! The endpoints with which a replica exchanges frames.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use bytes::Bytes;
use qlease_core::{Digest, ReplicaId, codec};

/// An accepted connection. The transport never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The connection of an operator client or a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId {
    /// The connection.
    pub connection: ConnectionId,
    /// The fingerprint of the key that the transport authenticated, or zero without one.
    pub key_hash: Digest,
}

/// The source or destination of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LinkId {
    /// An authenticated replica. Frames hold a [`PeerMessage`](crate::message::PeerMessage).
    Replica(ReplicaId),
    /// A gateway. Frames hold the messages of [`qlease_core::feed`].
    Gateway(ClientId),
    /// An operator client. Frames hold client requests and responses.
    Client(ClientId),
}

impl LinkId {
    /// Returns [`ClientId::key_hash`], or zero for a replica.
    pub(crate) fn get_key_hash(self) -> Digest {
        match self {
            Self::Gateway(client) | Self::Client(client) => client.key_hash,
            Self::Replica(_) => Digest::ZERO,
        }
    }
}

/// A frame to send. It may be lost together with its connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// The destination.
    pub link: LinkId,
    /// One encoded message.
    pub frame: Bytes,
}

impl Transmit {
    pub(crate) fn new(link: LinkId, message: &impl BorshSerialize) -> Self {
        Self {
            link,
            frame: encode_frame(message),
        }
    }
}

pub(crate) fn encode_frame(message: &impl BorshSerialize) -> Bytes {
    codec::encode(message).into()
}

/// Frames that wait for the caller's `poll_transmit`.
#[derive(Debug, Default)]
pub(crate) struct Outbox(VecDeque<Transmit>);

impl Outbox {
    pub(crate) fn send_message(&mut self, link: LinkId, message: &impl BorshSerialize) {
        self.0.push_back(Transmit::new(link, message));
    }

    pub(crate) fn send_frame(&mut self, links: impl IntoIterator<Item = LinkId>, frame: &Bytes) {
        self.0.extend(links.into_iter().map(|link| Transmit {
            link,
            frame: frame.clone(),
        }));
    }

    pub(crate) fn push_transmit(&mut self, transmit: Transmit) {
        self.0.push_back(transmit);
    }

    pub(crate) fn pop_transmit(&mut self) -> Option<Transmit> {
        self.0.pop_front()
    }
}
