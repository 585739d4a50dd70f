//! A gateway. It has no disk, so it always starts from the first trust bundle.

use anyhow::Result;
use bytes::Bytes;
use qlease_core::{MonotonicTime, SiteId, TrustBundle};
use qlease_gateway::{Gateway, Outbox};

use super::{Input, Peer, Process, StepContext, decode_frame, encode_frame};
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
                if let Some(Err(error)) = decode_frame(&frame)
                    .map(|message| self.core.handle_feed_message(now, peer.replica_id, message))
                {
                    tracing::trace!(%error, "feed message refused");
                }
            }
            Input::Datagram(sender, datagram) => {
                self.core
                    .handle_datagram(now, sender.to_address(), &datagram, &mut outbox);
            }
            Input::Start { .. } | Input::Timeout => self.core.handle_timeout(now, &mut outbox),
        }
        while let Some((replica_id, request)) = self.core.poll_feed_request() {
            let receiver = self
                .replicas
                .iter()
                .find(|peer| peer.replica_id == replica_id);
            context
                .messages
                .extend(receiver.map(|peer| (peer.node, encode_frame(&request))));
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
