//! What outlives a transfer: each gateway's cookie and session, and traffic control.

use alloc::vec::Vec;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::radio::{FragmentSize, Query, Request, RobotMessage, Selection};
use qlease_core::session::{SessionId, SessionRequest};
use qlease_core::{Digest, Epoch, MonotonicTime, SiteId, codec};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::config::RobotConfig;
use crate::event::{Outbox, TrafficClass};
use crate::link::GatewayLink;
use crate::mapping::GatewayMapping;
use crate::traffic::TrafficControl;

/// A gateway's address, and the ID of the robot's session key with it. The ID is public, and depends on both their keys.
pub type GatewayPin = (SocketAddr, SessionId);

/// The gateways of four sites.
const GATEWAY_PIN_COUNT_MAX: usize = 4 * crate::GATEWAY_COUNT_MAX;

/// The robot's links to all of its gateways.
#[derive(Debug)]
pub(crate) struct Channel {
    pub(crate) site: SiteId,
    /// The epoch that requests name.
    pub(crate) epoch: Epoch,
    pub(crate) links: Vec<GatewayLink>,
    /// The pins of the gateways without a link, most recent first.
    unused_pins: Vec<GatewayPin>,
    /// The index of the gateway that got the latest request for an object.
    last_request_gateway: usize,
    pub(crate) random: ChaCha20Rng,
    request_id_seed: Digest,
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
        let primary = random.random_range(0..config.gateways.len().max(1));
        Self {
            site: config.site,
            epoch: config.trust_bundle.epoch,
            links: links.collect(),
            unused_pins: Vec::new(),
            last_request_gateway: primary,
            random,
            request_id_seed,
            traffic: TrafficControl::new(config.gateways.len(), primary),
        }
    }

    /// Replaces the links by those to `addresses`. Returns `None` if they are the same.
    pub(crate) fn set_gateways(&mut self, addresses: &[SocketAddr]) -> Option<GatewayMapping> {
        if self.links.iter().map(|link| &link.address).eq(addresses) {
            return None;
        }
        let find_link = |&address| self.links.iter().position(|link| link.address == address);
        let mapping = GatewayMapping(addresses.iter().map(find_link).collect());
        let pins = self.export_pins();
        mapping.remap_items(&mut self.links, |index| {
            GatewayLink::new(addresses[index], self.request_id_seed)
        });
        self.import_pins(pins);
        let random_gateway = self.random.random_range(0..addresses.len().max(1));
        self.traffic.remap_gateways(&mapping, random_gateway);
        Some(mapping)
    }

    pub(crate) fn export_pins(&self) -> Vec<GatewayPin> {
        let pins = self
            .links
            .iter()
            .filter_map(|link| Some((link.address, link.session.pinned_id?)));
        pins.chain(self.unused_pins.iter().copied())
            .take(GATEWAY_PIN_COUNT_MAX)
            .collect()
    }

    pub(crate) fn import_pins(&mut self, mut pins: Vec<GatewayPin>) {
        pins.retain(|&(address, id)| {
            let link = self.links.iter_mut().find(|link| link.address == address);
            link.map(|link| link.session.pinned_id.get_or_insert(id))
                .is_none()
        });
        self.unused_pins = pins;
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

    /// Returns when the session of some link is due.
    #[inline]
    pub(crate) fn poll_session_timeout(&self) -> MonotonicTime {
        let due_times = self.links.iter().map(|link| link.session.due_time);
        due_times.fold(MonotonicTime::MAX, Ord::min)
    }

    /// Selects the primary gateway, or during a silence the one after that of the latest request.
    pub(crate) fn select_first_gateway(&self, now: MonotonicTime) -> usize {
        if self.traffic.is_silent(now) {
            (self.last_request_gateway + 1) % self.links.len().max(1)
        } else {
            self.traffic.get_primary()
        }
    }

    /// Creates a request for `gateway`, with an ID that an off-path sender cannot predict.
    pub(crate) fn create_request(
        &mut self,
        now: MonotonicTime,
        gateway: usize,
        query: Query,
        (selection, fragment_size): (Selection, FragmentSize),
    ) -> Request {
        let request_id = self.random.random();
        let link = &mut self.links[gateway];
        link.last_request_id = Some(request_id);
        self.last_request_gateway = gateway;
        self.traffic.record_request(now);
        Request {
            request_id,
            cookie: link.cookie,
            site: self.site,
            epoch: self.epoch,
            query,
            selection,
            fragment_size,
        }
    }

    /// Sends `request` to `gateway`. A request for a lease in a session is returned instead, for a sync.
    pub(crate) fn send_request(
        &mut self,
        now: MonotonicTime,
        outbox: &mut Outbox,
        gateway: usize,
        request: Request,
    ) -> Option<Request> {
        let (link, class) = (&mut self.links[gateway], TrafficClass::Renewal);
        if !link.session.record_request(now) {
            let payload = codec::encode(&RobotMessage::Request(request));
            outbox.push_transmit(link.address, payload, class);
        } else if let Query::Lease(_) = request.query {
            return Some(request);
        } else {
            link.send_in_session(outbox, &SessionRequest::Object(request), class);
        }
        None
    }
}
