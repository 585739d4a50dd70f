//! The product's gateway core in virtual time.

use std::net::{Ipv4Addr, SocketAddr};

use qlease_config::MulticastGroup;
use qlease_core::{ReplicaId, SiteId, TrustBundle, codec};
use qlease_gateway::{Gateway, Outbox};

use super::network::{Endpoint, Event};
use super::processor::Processor;
use super::server::{Input, Server, Step};
use crate::error::SimError;
use crate::fleet::Datagram;
use crate::scenario::Scenario;

/// Gateways are numbered from this address. No socket is bound to it.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 32, 0, 1);
const PORT: u16 = 7000;

/// Returns the addresses of the gateways of `site`.
pub(super) fn list_gateway_addresses(scenario: &Scenario, site: usize) -> Vec<SocketAddr> {
    let count = usize::from(scenario.cluster.gateways_per_site);
    let addresses = (FIRST_ADDRESS.to_bits()..).skip(site * count).take(count);
    addresses
        .map(|bits| (Ipv4Addr::from_bits(bits), PORT).into())
        .collect()
}

pub(super) struct VirtualGateway {
    site: SiteId,
    address: SocketAddr,
    forwarding_addresses: Vec<SocketAddr>,
    pub(super) multicast_group: Option<MulticastGroup>,
    pub(super) processor: Processor,
    bundle: TrustBundle,
    /// Stands for the key file. It is the seed of the first start.
    identity_seed: Option<[u8; 32]>,
    core: Gateway,
}

impl VirtualGateway {
    pub(super) fn new(
        site: SiteId,
        address: SocketAddr,
        forwarding_addresses: Vec<SocketAddr>,
        bundle: TrustBundle,
    ) -> Self {
        Self {
            core: Gateway::new(site, bundle.clone(), [0; 32]),
            identity_seed: None,
            site,
            address,
            forwarding_addresses,
            multicast_group: None,
            processor: Processor::default(),
            bundle,
        }
    }
}

impl Server for VirtualGateway {
    fn handle_input(&mut self, step: &mut Step, input: Input) -> Result<(), SimError> {
        let (core, now, mut outbox) = (&mut self.core, step.clocks.monotonic, Outbox::default());
        match input {
            Input::Start { seed } => {
                let identity_seed = *self.identity_seed.get_or_insert(seed);
                *core = Gateway::with_identity(self.site, self.bundle.clone(), seed, identity_seed);
                core.set_forwarding_addresses(self.forwarding_addresses.iter().copied());
                if let Some(group) = self.multicast_group {
                    core.set_multicast_group(SocketAddr::V4(group.into()));
                }
            }
            Input::Connection(Endpoint::Replica(index), event) => match event {
                Event::Connected => core.handle_connected(ReplicaId(index)),
                Event::Disconnected => core.handle_disconnected(ReplicaId(index)),
                // Byzantine replicas cause errors.
                Event::Frame(frame) => drop(core.handle_feed_frame(now, ReplicaId(index), &frame)),
                Event::Datagram(datagram) => {
                    drop(core.handle_feed_datagram(now, ReplicaId(index), &datagram))
                }
            },
            Input::Connection(..) => {}
            Input::Datagram(datagram)
                if self.processor.is_limited(step.now) || core.has_backlog() =>
            {
                core.queue_datagram(now, datagram.source, &datagram.payload);
                self.processor.charge_reception(step.now);
            }
            Input::Datagram(datagram) => {
                core.handle_datagram(now, datagram.source, &datagram.payload, &mut outbox);
            }
            Input::Timeout => core.handle_timeout(now, &mut outbox),
        }
        if core.has_backlog() && self.processor.get_ready_time() <= step.now {
            self.processor
                .charge_requests(step.now, &core.serve_backlog(now, 1, &mut outbox));
        }
        self.processor.charge_replies(step.now, &outbox);
        if core.has_backlog() {
            step.timeout = self.processor.get_ready_time();
        }
        while let Some((replica, request)) = core.poll_feed_request() {
            step.frames
                .push((Endpoint::Replica(replica.0), codec::encode(&request).into()));
        }
        while let Some((replica, datagram)) = core.poll_feed_datagram() {
            step.feed_datagrams
                .push((Endpoint::Replica(replica.0), datagram));
        }
        let suspended = self
            .bundle
            .iter_replica_ids()
            .filter(|&replica| core.must_close_feed(replica));
        step.suspended_replicas
            .extend(suspended.map(|replica| Endpoint::Replica(replica.0)));
        for (destination, payload) in outbox.iter_datagrams() {
            step.datagrams.push(Datagram {
                source: self.address,
                destination,
                payload: payload.to_vec(),
            });
        }
        if let Some(deadline) = core.poll_timeout() {
            step.request_timeout(deadline);
        }
        Ok(())
    }
}
