//! A replica with its disk and key store.

use std::any::Any;
use std::collections::BTreeMap;

use anyhow::{Context as _, Result};
use qlease_core::feed::FeedRequest;
use qlease_core::feed::delta::DeltaRequest;
use qlease_core::{ClockReading, Digest, MonotonicTime, ReplicaId, SigningKey, TrustBundle};
use qlease_registry::{Genesis, ReplicaStatus};
use qlease_replica::keys::{KeyStore, MemoryKeyStore};
use qlease_replica::storage::MemoryStorage;
use qlease_replica::{
    ClientId, ConnectionId, DatagramFeeds, LinkId, Replica, ReplicaOptions, initialize_storage,
};

use super::disk::{Disk, PowerState};
use super::{Input, Peer, Process, StepContext, encode_frame};
use crate::Node;
use crate::node::{GATEWAY_COUNT, SITE_NAMES, to_site_id};

/// A replica. A value assigned to a public field takes effect at its next start.
pub struct ReplicaProcess {
    /// The configuration. Each start replaces its seed.
    pub options: ReplicaOptions,
    operator_key_hash: Digest,
    /// The durable state.
    pub disk: Disk,
    backup: MemoryStorage,
    /// The attestation keys, which survive the loss of `disk`.
    pub key_store: MemoryKeyStore,
    core: Option<Replica>,
    datagram_feeds: DatagramFeeds,
    links: BTreeMap<Node, LinkId>,
    connection_count: u64,
}

impl ReplicaProcess {
    /// Creates a replica with an empty disk.
    pub(crate) fn new(
        options: ReplicaOptions,
        attestation_key: SigningKey,
        operator_key_hash: Digest,
    ) -> Self {
        Self {
            options,
            operator_key_hash,
            disk: Disk::default(),
            backup: MemoryStorage::default(),
            key_store: MemoryKeyStore::new(attestation_key),
            core: None,
            datagram_feeds: DatagramFeeds::new([0; 32]),
            links: BTreeMap::new(),
            connection_count: 0,
        }
    }

    pub(crate) fn initialize_disk(&mut self, genesis: &Genesis) -> Result<()> {
        initialize_storage(&mut self.disk, genesis)?;
        self.back_up_disk();
        Ok(())
    }

    /// Configures a replacement, and returns whether `bundle` includes it.
    pub(crate) fn install_bundle(&mut self, bundle: &TrustBundle) -> bool {
        let Some(id) = bundle.find_replica(self.get_identity_key().get_public_key()) else {
            return false;
        };
        self.options.id = id;
        self.options.trust_bundle = bundle.clone();
        true
    }

    pub(crate) fn take_memory(&mut self) -> Box<dyn Any> {
        let feeds = std::mem::replace(&mut self.datagram_feeds, DatagramFeeds::new([0; 32]));
        Box::new((self.core.take(), feeds))
    }

    pub(crate) fn get_id(&self) -> ReplicaId {
        self.options.id
    }

    pub(crate) fn get_identity_key(&self) -> &SigningKey {
        &self.options.identity_key
    }

    pub(crate) fn get_bundle(&self) -> &TrustBundle {
        self.core
            .as_ref()
            .map_or(&self.options.trust_bundle, Replica::get_certified_bundle)
    }

    /// Returns whether a transport that trusts `bundle` authenticates this replica.
    pub(crate) fn is_member(&self, bundle: &TrustBundle) -> bool {
        bundle.replicas[usize::from(self.get_id().0)].identity_key
            == *self.get_identity_key().get_public_key()
    }

    pub(crate) fn find_attestation_key(&self) -> Option<SigningKey> {
        self.key_store.find_key(self.get_bundle(), self.get_id())
    }

    pub(crate) fn is_author_paused(&self, clocks: ClockReading, author: &Digest) -> bool {
        self.core
            .as_ref()
            .is_some_and(|core| core.is_author_paused(clocks, author))
    }

    pub(crate) fn create_status(&self, clocks: ClockReading) -> Option<ReplicaStatus> {
        Some(self.core.as_ref()?.create_status(clocks))
    }

    /// Cuts the power after `operation_count` further file operations. `seed` selects the torn writes.
    pub fn schedule_power_loss(&self, operation_count: usize, seed: u64) {
        self.disk.contents.fail_after(operation_count);
        self.disk.set_power_state(PowerState::Failing { seed });
    }

    /// Returns whether a scheduled power loss has occurred since the last start.
    pub fn has_lost_power(&self) -> bool {
        self.disk.get_power_state() == PowerState::Failed
    }

    pub(crate) fn erase_disk(&mut self) {
        self.disk.contents = MemoryStorage::default();
    }

    pub(crate) fn back_up_disk(&mut self) {
        self.backup = self.disk.contents.copy_contents();
    }

    pub(crate) fn restore_disk(&mut self) {
        self.disk.contents = self.backup.copy_contents();
    }

    fn add_link(&mut self, peer: Peer) {
        self.connection_count += 1;
        let connection = ConnectionId(self.connection_count);
        let link = match peer.node {
            Node::Replica(_) => LinkId::Replica(peer.replica_id),
            Node::Operator => LinkId::Client(ClientId {
                connection,
                key_hash: self.operator_key_hash,
            }),
            _ => LinkId::Gateway(ClientId {
                connection,
                key_hash: peer.node.compute_key_hash(),
            }),
        };
        self.insert_link(peer.node, link);
    }

    pub(crate) fn insert_link(&mut self, node: Node, link: LinkId) {
        self.links.insert(node, link);
    }

    /// Returns the datagrams that replace `frame`, if `receiver` has requested it over UDP.
    pub(crate) fn convert_frame(
        &mut self,
        now: MonotonicTime,
        receiver: Node,
        frame: &[u8],
    ) -> Option<Vec<Vec<u8>>> {
        let (address, datagrams) =
            self.datagram_feeds
                .convert_frame(now, *self.links.get(&receiver)?, frame)?;
        assert_eq!(address, receiver.to_address());
        Some(datagrams)
    }

    /// Starts a new core, without links, from the disk and the key store.
    pub(crate) fn start_core(&mut self, clocks: ClockReading, seed: [u8; 32]) -> Result<()> {
        self.disk.contents.kill_process();
        self.disk.set_power_state(PowerState::On);
        self.links.clear();
        self.datagram_feeds = DatagramFeeds::new(seed);
        let options = ReplicaOptions {
            seed,
            ..self.options.clone()
        };
        self.core = Some(Replica::new(
            clocks,
            options,
            Box::new(self.disk.clone()),
            Box::new(self.key_store.clone()),
        )?);
        Ok(())
    }
}

impl Process for ReplicaProcess {
    fn restart(&mut self, context: &mut StepContext, seed: [u8; 32]) -> Result<()> {
        self.start_core(context.clocks, seed)?;
        for site in 0..SITE_NAMES.len() as u8 {
            let observer = Peer {
                node: Node::Observer(site),
                replica_id: ReplicaId(0),
            };
            self.add_link(observer);
            for request in [
                FeedRequest::Subscribe {
                    site: to_site_id(site),
                },
                FeedRequest::GetDelta(DeltaRequest::WHOLE_SITE),
                FeedRequest::Configure(Default::default()),
            ] {
                self.handle_input(context, Input::Frame(observer, encode_frame(&request)))?;
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, context: &mut StepContext, input: Input) -> Result<()> {
        if let Input::Connected(peer) = input {
            self.add_link(peer);
        }
        let core = self.core.as_mut().context("the replica has not started")?;
        match input {
            Input::Connected(Peer {
                node: Node::Replica(_),
                replica_id,
            }) => core.handle_peer_connected(context.clocks, replica_id)?,
            Input::Disconnected(peer) => {
                if let Some(link) = self.links.remove(&peer.node) {
                    self.datagram_feeds.remove_link(link);
                    core.handle_disconnected(context.clocks, link)?;
                }
            }
            Input::Datagram(sender, datagram) => {
                let answer = self
                    .datagram_feeds
                    .answer_probe(sender.to_address(), &datagram);
                context
                    .feed_datagrams
                    .extend(answer.map(|answer| (sender, answer.into())));
            }
            Input::Frame(peer, frame) => {
                self.datagram_feeds
                    .handle_frame(self.links[&peer.node], &frame);
                core.handle_frame(context.clocks, self.links[&peer.node], &frame)?
            }
            Input::ClientFrame(sender, frame) => {
                core.handle_frame(context.clocks, create_client_link(sender), &frame)?
            }
            Input::Timeout => core.handle_timeout(context.clocks)?,
            Input::Start { .. } | Input::Connected(_) => {}
        }
        while let Some(transmit) = core.poll_transmit() {
            let mut gateways = (0..GATEWAY_COUNT).map(Node::Gateway);
            if matches!(transmit.link, LinkId::Client(_))
                && let Some(gateway) =
                    gateways.find(|&node| create_client_link(node) == transmit.link)
            {
                context.client_frames.push((gateway, transmit.frame));
                continue;
            }
            let receiver = self.links.iter().find(|(_, link)| **link == transmit.link);
            context
                .messages
                .extend(receiver.map(|(node, _)| (*node, transmit.frame)));
        }
        Ok(())
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.core.as_ref().map(Replica::poll_timeout)
    }
}

/// Returns the link of a gateway's requests in the client protocol.
fn create_client_link(gateway: Node) -> LinkId {
    LinkId::Client(ClientId {
        connection: ConnectionId(u64::MAX),
        key_hash: gateway.compute_key_hash(),
    })
}
