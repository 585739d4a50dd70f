//! What outlives a transfer: each gateway's cookie and session, and traffic control.

use alloc::vec::Vec;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::radio::{Cookie, Query, Request, RobotMessage, Selection};
use qlease_core::session::{RenewalOptions, SessionRequest};
use qlease_core::{Digest, Epoch, SiteId, codec};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::RobotConfig;
use crate::event::Outbox;
use crate::session::LinkSession;
use crate::traffic::{TrafficClass, TrafficControl};

/// The robot's links to all of its gateways.
#[derive(Debug)]
pub(crate) struct Channel {
    pub(crate) site: SiteId,
    /// The epoch that requests name.
    pub(crate) epoch: Epoch,
    pub(crate) links: Vec<GatewayLink>,
    /// The index of the gateway that a new transfer asks first.
    pub(crate) primary_index: usize,
    pub(crate) random: ChaCha20Rng,
    request_id_seed: Digest,
    /// Constant during a lease transfer, because the object's bytes depend on them.
    pub(crate) renewal_options: RenewalOptions,
    pub(crate) traffic: TrafficControl,
}

impl Channel {
    /// Creates the links of a valid `config`. A random primary spreads the fleet over the gateways.
    pub(crate) fn new(config: &RobotConfig, seed: [u8; 32]) -> Self {
        let mut random = ChaCha20Rng::from_seed(seed);
        let request_id_seed = Digest::compute("qlease/request-id-seed", &seed);
        let links = config
            .gateways
            .iter()
            .map(|&address| GatewayLink::new(address, request_id_seed));
        Self {
            site: config.site,
            epoch: config.trust_bundle.epoch,
            links: links.collect(),
            primary_index: random.random_range(0..config.gateways.len().max(1)),
            random,
            request_id_seed,
            renewal_options: RenewalOptions::default(),
            traffic: TrafficControl::new(config.gateways.len()),
        }
    }

    /// Replaces the links by those to `addresses`. Returns `None` if they are the same.
    pub(crate) fn set_gateways(&mut self, addresses: &[SocketAddr]) -> Option<GatewayMapping> {
        if self.links.iter().map(|link| &link.address).eq(addresses) {
            return None;
        }
        let find_link = |&address| self.links.iter().position(|link| link.address == address);
        let mapping = GatewayMapping(addresses.iter().map(find_link).collect());
        mapping.remap_items(&mut self.links, |index| {
            GatewayLink::new(addresses[index], self.request_id_seed)
        });
        self.traffic.remap_gateways(&mapping);
        let primary_index = mapping
            .0
            .iter()
            .position(|&index| index == Some(self.primary_index));
        self.primary_index =
            primary_index.unwrap_or_else(|| self.random.random_range(0..addresses.len().max(1)));
        Some(mapping)
    }

    /// Samples a duration uniformly from zero to `maximum`.
    pub(crate) fn sample_delay(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=maximum.as_micros() as u64))
    }

    /// Finds the index of the gateway whose session, hello or latest request have `request_id`.
    pub(crate) fn find_link(&self, source: SocketAddr, request_id: u32) -> Option<usize> {
        self.links.iter().position(|link| {
            [link.last_request_id, Some(link.hello_request_id)].contains(&Some(request_id))
                || link.has_address(source) && link.session.has_request_id(request_id)
        })
    }

    /// Queues a request and returns its ID, which an off-path sender cannot predict.
    pub(super) fn send_request(
        &mut self,
        outbox: &mut Outbox,
        gateway_index: usize,
        query: Query,
        selection: Selection,
    ) -> u32 {
        let request_id = self.random.random();
        let link = &mut self.links[gateway_index];
        link.last_request_id = Some(request_id);
        let class = TrafficClass::Renewal;
        let request = Request {
            request_id,
            cookie: link.cookie,
            site: self.site,
            epoch: self.epoch,
            query,
            selection,
        };
        if link.session.record_request() {
            let options = match request.query {
                Query::Lease(_) => self.renewal_options.clone(),
                _ => RenewalOptions::default(),
            };
            link.send_in_session(outbox, &SessionRequest::Object { request, options }, class);
        } else {
            outbox.push_transmit(
                link.address,
                codec::encode(&RobotMessage::Request(request)),
                class,
            );
        }
        request_id
    }
}

/// The previous index of each gateway, or `None` for a new one.
pub(crate) struct GatewayMapping(Vec<Option<usize>>);

impl GatewayMapping {
    /// Moves the item of each retained gateway to its new index, and creates those of new gateways.
    pub(crate) fn remap_items<T, List>(&self, items: &mut List, create_item: impl Fn(usize) -> T)
    where
        List: Default + Extend<T> + IntoIterator<Item = T>,
    {
        let mut previous_items: Vec<_> = core::mem::take(items).into_iter().map(Some).collect();
        items.extend(self.0.iter().enumerate().map(|(index, previous_index)| {
            previous_index
                .and_then(|previous_index| previous_items[previous_index].take())
                .unwrap_or_else(|| create_item(index))
        }));
    }
}

/// The robot's link to one gateway.
#[derive(Debug)]
pub(crate) struct GatewayLink {
    pub(crate) address: SocketAddr,
    pub(crate) cookie: Cookie,
    pub(crate) session: LinkSession,
    pub(crate) instance_id: u32,
    /// The ID of every hello. It identifies the gateway and excludes off-path senders.
    pub(crate) hello_request_id: u32,
    last_request_id: Option<u32>,
}

impl GatewayLink {
    fn new(address: SocketAddr, request_id_seed: Digest) -> Self {
        let digest = Digest::compute("qlease/hello-request-id", &(request_id_seed, address));
        Self {
            hello_request_id: u32::from_le_bytes(digest.get_prefix()),
            instance_id: u32::from_le_bytes(request_id_seed.get_prefix()),
            session: LinkSession::default(),
            address,
            cookie: Cookie::default(),
            last_request_id: None,
        }
    }

    pub(crate) fn has_address(&self, address: SocketAddr) -> bool {
        let canonicalize = |address: SocketAddr| (address.ip().to_canonical(), address.port());
        canonicalize(self.address) == canonicalize(address)
    }
}
