//! A gateway. It has no disk, so it always starts from the first trust bundle.

use std::any::Any;

use anyhow::Result;
use bytes::Bytes;
use qlease_core::{MonotonicTime, ReplicaId, SiteId, TrustBundle};
use qlease_gateway::{Gateway, Outbox};

use super::{Input, Peer, Process, StepContext, encode_frame};
use crate::Node;

pub(crate) struct GatewayProcess {
    site: SiteId,
    bundle: TrustBundle,
    core: Gateway,
    replicas: Vec<Peer>,
}

impl GatewayProcess {
    pub(crate) fn new(site: SiteId, bundle: TrustBundle) -> Self {
        Self {
            site,
            core: Gateway::new(site, bundle.clone(), [0; 32]),
            bundle,
            replicas: Vec::new(),
        }
    }

    pub(crate) fn take_memory(&mut self) -> Box<dyn Any> {
        Box::new(std::mem::replace(
            self,
            Self::new(self.site, self.bundle.clone()),
        ))
    }

    pub(crate) fn is_feed_suspended(&self, replica: ReplicaId) -> bool {
        self.core.is_feed_suspended(replica)
    }

    pub(crate) fn must_close_feed(&self, replica: ReplicaId) -> bool {
        self.core.must_close_feed(replica)
    }

    /// Removes and returns the open connections that the gateway closes.
    pub(crate) fn take_suspended_connections(&mut self) -> Vec<Peer> {
        let is_suspended = |peer: &mut Peer| self.core.must_close_feed(peer.replica_id);
        self.replicas.extract_if(.., is_suspended).collect()
    }
}

impl Process for GatewayProcess {
    fn restart(&mut self, _: &mut StepContext, seed: [u8; 32]) -> Result<()> {
        self.core = Gateway::new(self.site, self.bundle.clone(), seed);
        self.replicas.clear();
        Ok(())
    }

    fn handle_input(&mut self, context: &mut StepContext, input: Input) -> Result<()> {
        let (now, mut outbox) = (context.clocks.monotonic, Outbox::default());
        match input {
            Input::Connected(peer) => {
                self.replicas.push(peer);
                self.core.handle_connected(peer.replica_id);
            }
            Input::Disconnected(peer) => {
                self.replicas.retain(|replica| *replica != peer);
                self.core.handle_disconnected(peer.replica_id);
            }
            Input::Frame(peer, frame) => {
                if let Err(error) = self.core.handle_feed_frame(now, peer.replica_id, &frame) {
                    tracing::trace!(%error, "feed message refused");
                }
            }
            Input::Datagram(sender @ Node::Replica(_), datagram) => {
                if let Some(peer) = self.replicas.iter().find(|peer| peer.node == sender)
                    && let Err(error) =
                        self.core
                            .handle_feed_datagram(now, peer.replica_id, &datagram)
                {
                    tracing::trace!(%error, "feed datagram refused");
                }
            }
            Input::Datagram(sender, datagram) => {
                self.core
                    .handle_datagram(now, sender.to_address(), &datagram, &mut outbox);
            }
            Input::Start { .. } | Input::Timeout => self.core.handle_timeout(now, &mut outbox),
        }
        let find_node = |id| {
            Some(
                self.replicas
                    .iter()
                    .find(|peer| peer.replica_id == id)?
                    .node,
            )
        };
        while let Some((replica_id, datagram)) = self.core.poll_feed_datagram() {
            context
                .feed_datagrams
                .extend(find_node(replica_id).map(|node| (node, datagram.into())));
        }
        while let Some((replica_id, request)) = self.core.poll_feed_request() {
            context
                .messages
                .extend(find_node(replica_id).map(|node| (node, encode_frame(&request))));
        }
        for (address, datagram) in outbox.iter_datagrams() {
            context.messages.extend(
                Node::from_address(address).map(|node| (node, Bytes::copy_from_slice(datagram))),
            );
        }
        Ok(())
    }

    fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.core.poll_timeout()
    }
}
