//! The product's replica core in virtual time, with its disk in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use qlease_config::AttestationConfig;
use qlease_core::{ClockReading, Digest, ReplicaId, SigningKey, TrustBundle};
use qlease_registry::Genesis;
use qlease_replica::keys::MemoryKeyStore;
use qlease_replica::storage::MemoryStorage;
use qlease_replica::{
    AttestationSchedule, ClientId, ConnectionId, DatagramFeeds, LinkId, Replica, ReplicaOptions,
    initialize_storage,
};

use super::network::{Endpoint, Event};
use super::server::{Input, Server, Step};
use crate::error::SimError;
use crate::time::RunTime;

/// The identity and private keys of a replica in virtual time.
#[derive(Clone, Debug)]
pub struct ReplicaSecrets {
    /// The replica's index in `bundle`.
    pub id: ReplicaId,
    /// The cluster's trust bundle.
    pub bundle: TrustBundle,
    /// Signs votes and receipts.
    pub identity_key: SigningKey,
    /// Signs attestations and time.
    pub attestation_key: SigningKey,
}

/// Sits between a replica's core and its connections in virtual time.
pub trait ReplicaHook {
    /// Sees the frame that the core has just received, if any, and alters the frames that it sends.
    fn intercept_frames(
        &mut self,
        now: RunTime,
        clocks: ClockReading,
        inbound: Option<(LinkId, Bytes)>,
        outbound: &mut Vec<(LinkId, Bytes)>,
    );
}

pub(super) struct VirtualReplica {
    options: ReplicaOptions,
    operator_key_hash: Digest,
    storage: MemoryStorage,
    key_store: MemoryKeyStore,
    core: Option<Replica>,
    datagram_feeds: DatagramFeeds,
    hook: Option<Box<dyn ReplicaHook>>,
    links: BTreeMap<Endpoint, LinkId>,
    peers: BTreeMap<LinkId, Endpoint>,
    connection_count: u64,
}

impl VirtualReplica {
    pub(super) fn new(
        secrets: ReplicaSecrets,
        genesis: &Genesis,
        attestation: AttestationConfig,
        hook: Option<Box<dyn ReplicaHook>>,
    ) -> Result<Self, SimError> {
        let mut storage = MemoryStorage::default();
        initialize_storage(&mut storage, genesis)?;
        Ok(Self {
            options: ReplicaOptions {
                schedule: AttestationSchedule::new(
                    attestation.interval_ms,
                    attestation.chain_duration_ms,
                ),
                ..ReplicaOptions::new(secrets.id, secrets.identity_key, secrets.bundle, [0; 32])
            },
            operator_key_hash: genesis.operators[0].public_key.compute_fingerprint(),
            storage,
            key_store: MemoryKeyStore::new(secrets.attestation_key),
            core: None,
            datagram_feeds: DatagramFeeds::new([0; 32]),
            hook,
            links: BTreeMap::new(),
            peers: BTreeMap::new(),
            connection_count: 0,
        })
    }

    fn add_link(&mut self, peer: Endpoint) {
        self.connection_count += 1;
        let identify_client = |key_hash| ClientId {
            connection: ConnectionId(self.connection_count),
            key_hash,
        };
        let link = match peer {
            Endpoint::Replica(index) => LinkId::Replica(ReplicaId(index)),
            Endpoint::Gateway { .. } => LinkId::Gateway(identify_client(peer.compute_key_hash())),
            Endpoint::Operator => LinkId::Client(identify_client(self.operator_key_hash)),
        };
        self.links.insert(peer, link);
        self.peers.insert(link, peer);
    }
}

impl Server for VirtualReplica {
    fn handle_input(&mut self, step: &mut Step, input: Input) -> Result<(), SimError> {
        let (clocks, mut inbound) = (step.clocks, None);
        if let Input::Start { seed } = input {
            self.links.clear();
            self.peers.clear();
            self.options.seed = seed;
            self.datagram_feeds = DatagramFeeds::new(seed);
            let (storage, key_store) = (self.storage.clone(), self.key_store.clone());
            self.core = Some(Replica::new(
                clocks,
                self.options.clone(),
                Box::new(storage),
                Box::new(key_store),
            )?);
        } else if let Input::Connection(peer, Event::Connected) = input {
            self.add_link(peer);
        }
        let core = self.core.as_mut().expect("the first input is `Start`");
        match input {
            Input::Connection(Endpoint::Replica(index), Event::Connected) => {
                core.handle_peer_connected(clocks, ReplicaId(index))?
            }
            Input::Connection(peer, Event::Disconnected) => {
                if let Some(link) = self.links.remove(&peer) {
                    self.peers.remove(&link);
                    self.datagram_feeds.remove_link(link);
                    core.handle_disconnected(clocks, link)?;
                }
            }
            Input::Connection(peer, Event::Datagram(datagram)) => {
                // Virtual datagrams are routed by endpoint, so any address serves.
                let answer = self
                    .datagram_feeds
                    .answer_probe(([127, 0, 0, 1], 0).into(), &datagram);
                step.feed_datagrams
                    .extend(answer.map(|answer| (peer, answer)));
            }
            Input::Connection(peer, Event::Frame(frame)) => {
                self.datagram_feeds.handle_frame(self.links[&peer], &frame);
                core.handle_frame(clocks, self.links[&peer], &frame)?;
                inbound = Some((self.links[&peer], frame));
            }
            Input::Timeout => core.handle_timeout(clocks)?,
            _ => {}
        }
        let transmits = std::iter::from_fn(|| core.poll_transmit());
        let mut outbound: Vec<_> = transmits
            .map(|transmit| (transmit.link, transmit.frame))
            .collect();
        if let Some(hook) = &mut self.hook {
            hook.intercept_frames(step.now, clocks, inbound, &mut outbound);
        }
        step.request_timeout(core.poll_timeout());
        for (link, frame) in outbound {
            let Some(&peer) = self.peers.get(&link) else {
                continue;
            };
            match self
                .datagram_feeds
                .convert_frame(clocks.monotonic, link, &frame)
            {
                Some((_, datagrams)) => step
                    .feed_datagrams
                    .extend(datagrams.into_iter().map(|datagram| (peer, datagram))),
                None => step.frames.push((peer, frame)),
            }
        }
        Ok(())
    }
}
