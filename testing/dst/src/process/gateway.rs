//! A gateway. It restarts with its newest trust bundle or, as without a disk, with the first.

use std::any::Any;
use std::time::Duration;

use anyhow::{Context as _, Result};
use bytes::Bytes;
use qlease_core::codec;
use qlease_core::radio::{DocumentQuery, OBJECT_SIZE_MAX};
use qlease_core::zone_names::ZoneTable;
use qlease_core::{MonotonicTime, ReplicaId, SiteId, TrustBundle};
use qlease_gateway::{Gateway, Outbox};
use qlease_registry::{ClientRequest, ClientResponse};

use super::{Input, Peer, Process, StepContext, decode_frame, encode_frame};
use crate::Node;
use crate::node::{GATEWAY_SITES, to_site_id};

/// The runtime's timeout for a response in the client protocol.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct GatewayProcess {
    site: SiteId,
    bundle: TrustBundle,
    core: Gateway,
    replicas: Vec<Peer>,
    /// The unanswered requests in the client protocol, by their IDs, which are their deadlines.
    requests: Vec<(Peer, MonotonicTime)>,
}

impl GatewayProcess {
    pub(crate) fn new(site: SiteId, bundle: TrustBundle) -> Self {
        Self {
            site,
            core: Gateway::new(site, bundle.clone(), [0; 32]),
            bundle,
            replicas: Vec::new(),
            requests: Vec::new(),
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

    /// Checks that the gateway serves a zone table that robots accept under `bundle`.
    pub(crate) fn check_zone_table(&self, bundle: &TrustBundle) -> Result<()> {
        let bytes = self
            .core
            .find_document(DocumentQuery::ZoneTable { zone_count_min: 0 });
        let table: ZoneTable =
            codec::decode(bytes.context("gateway has no zone table")?, OBJECT_SIZE_MAX)?;
        table
            .verify(bundle, self.site)
            .context("gateway's zone table does not verify")
    }

    /// The feeds cause an input at least every 100 ms, so this needs no timer.
    fn send_client_requests(&mut self, context: &mut StepContext) {
        let now = context.clocks.monotonic;
        for (peer, _) in self
            .requests
            .extract_if(.., |(_, deadline)| *deadline <= now)
        {
            self.core.handle_client_response(now, peer.replica_id, None);
        }
        while let Some((replica_id, request)) = self.core.poll_client_request(now) {
            let Some(&peer) = self
                .replicas
                .iter()
                .find(|peer| peer.replica_id == replica_id)
            else {
                self.core.handle_client_response(now, replica_id, None);
                continue;
            };
            let deadline = now + REQUEST_TIMEOUT;
            self.requests.push((peer, deadline));
            let frame = encode_frame(&ClientRequest {
                id: deadline.0,
                request,
            });
            context.client_frames.push((peer.node, frame));
        }
    }

    /// Removes and returns the open connections that the gateway closes.
    pub(crate) fn take_suspended_connections(&mut self) -> Vec<Peer> {
        let is_suspended = |peer: &mut Peer| self.core.must_close_feed(peer.replica_id);
        self.replicas.extract_if(.., is_suspended).collect()
    }
}

impl Process for GatewayProcess {
    fn restart(&mut self, _: &mut StepContext, seed: [u8; 32]) -> Result<()> {
        let bundle = [&self.bundle, self.core.get_bundle()][usize::from(seed[0] % 2)];
        self.core = Gateway::new(self.site, bundle.clone(), seed);
        let site_gateways = (0..)
            .zip(GATEWAY_SITES)
            .filter(|(_, site)| to_site_id(*site) == self.site);
        self.core.set_forwarding_addresses(
            site_gateways.map(|(index, _)| Node::Gateway(index).to_address()),
        );
        self.replicas.clear();
        self.requests.clear();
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
            Input::ClientFrame(sender, frame) => {
                if let Some(ClientResponse { id, response }) = decode_frame(&frame) {
                    let is_answered = |(peer, deadline): &mut (Peer, MonotonicTime)| {
                        (peer.node, deadline.0) == (sender, id)
                    };
                    for (peer, _) in self.requests.extract_if(.., is_answered) {
                        self.core.handle_client_response(
                            now,
                            peer.replica_id,
                            Some(response.clone()),
                        );
                    }
                }
            }
            Input::Start { .. } | Input::Timeout => self.core.handle_timeout(now, &mut outbox),
        }
        self.send_client_requests(context);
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
