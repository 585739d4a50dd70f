//! Turns the frames that gateways request over UDP into datagrams.
//!
//! This layer is below the attester and signs nothing, so no rule depends on it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use aws_lc_rs::hmac;
use qlease_core::feed::datagram::{
    AddressTicket, ChainTag, DatagramBody, DatagramRoute, FRAGMENTED_FRAME_SIZE_MAX, FeedDatagram,
    split_frame,
};
use qlease_core::feed::{FEED_REQUEST_SIZE_MAX, FeedMessage, FeedRequest};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{ChainExtension, Digest, MonotonicTime, codec};

use crate::LinkId;

/// At most 1,000 attestations a second leave as four datagrams each, and further ones use TCP.
/// Otherwise loss at an overloaded replica would make all gateways request more packets.
const FRAGMENTATION_COST: Duration = Duration::from_millis(1);
const FRAGMENTATION_CAPACITY: Duration = Duration::from_millis(250);

/// The datagram side of a replica's feeds, without sockets or clocks.
#[derive(Debug)]
pub struct DatagramFeeds {
    ticket_key: hmac::Key,
    feeds: HashMap<LinkId, Feed>,
    fragmentation_budget: TokenBucket,
}

#[derive(Debug, Default)]
struct Feed {
    route: Option<DatagramRoute>,
    /// The chain of the last attestation, whichever transport carried it.
    chain: Option<ChainTag>,
    sequence: u16,
}

impl DatagramFeeds {
    /// `seed` must be secret, and fresh at each start.
    pub fn new(seed: [u8; 32]) -> Self {
        let key = Digest::compute("qlease/feed-ticket-key", &seed);
        Self {
            ticket_key: hmac::Key::new(hmac::HMAC_SHA256, &key.0),
            feeds: HashMap::new(),
            fragmentation_budget: TokenBucket::default(),
        }
    }

    /// Returns the answer to `datagram` if it is a probe. It keeps no state for `source`.
    pub fn answer_probe(&self, source: SocketAddr, datagram: &[u8]) -> Option<Vec<u8>> {
        let FeedDatagram {
            body: DatagramBody::Probe(_),
            token,
        } = FeedDatagram::decode(datagram).ok()?
        else {
            return None;
        };
        let tag = hmac::sign(&self.ticket_key, &codec::encode(&(token, source)));
        let body = DatagramBody::Ticket(AddressTicket {
            address: source,
            tag: tag.as_ref().try_into().ok()?,
        });
        Some(codec::encode(&FeedDatagram { body, token }))
    }

    /// Applies a received `frame` if it sets the route of `link`. An invalid ticket selects TCP.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8]) {
        if matches!(link, LinkId::Gateway(_))
            && let Ok(FeedRequest::SetDatagramRoute(route)) =
                codec::decode(frame, FEED_REQUEST_SIZE_MAX)
        {
            self.feeds.entry(link).or_default().route = route.filter(|route| {
                let message = codec::encode(&(route.token, route.ticket.address));
                hmac::verify(&self.ticket_key, &message, &route.ticket.tag).is_ok()
            });
        }
    }

    /// Forgets a closed connection.
    pub fn remove_link(&mut self, link: LinkId) {
        self.feeds.remove(&link);
    }

    /// Returns the datagrams that replace `frame`, and their destination, or `None` if the frame
    /// belongs on the connection. It must see the outgoing frames of an open `link` in order.
    pub fn convert_frame(
        &mut self,
        now: MonotonicTime,
        link: LinkId,
        frame: &[u8],
    ) -> Option<(SocketAddr, Vec<Vec<u8>>)> {
        let LinkId::Gateway(_) = link else {
            return None;
        };
        let feed = self.feeds.entry(link).or_default();
        let bodies = match codec::decode(frame, FRAGMENTED_FRAME_SIZE_MAX).ok()? {
            FeedMessage::Extension(extension) if feed.route.is_some() => {
                let chain = feed.chain?;
                vec![feed.wrap_extension(chain, extension, false)]
            }
            FeedMessage::OverlapExtension(chain, extension) if feed.route.is_some() => {
                vec![feed.wrap_extension(chain, extension, true)]
            }
            FeedMessage::Attestation { attestation, .. } => {
                feed.chain = ChainTag::from_attestation(&attestation);
                if !feed.route?.includes_attestations
                    || !self.fragmentation_budget.try_charge_cost(
                        now,
                        FRAGMENTATION_COST,
                        FRAGMENTATION_CAPACITY,
                    )
                {
                    return None;
                }
                Vec::from_iter(split_frame(frame).into_iter().map(|fragment| {
                    DatagramBody::Fragment {
                        sequence: feed.allocate_sequence(),
                        fragment,
                    }
                }))
            }
            _ => return None,
        };
        let DatagramRoute { token, ticket, .. } = feed.route?;
        let datagrams = bodies
            .into_iter()
            .map(|body| codec::encode(&FeedDatagram { body, token }));
        Some((ticket.address, datagrams.collect()))
    }
}

impl Feed {
    fn wrap_extension(
        &mut self,
        chain: ChainTag,
        extension: ChainExtension,
        is_overlap: bool,
    ) -> DatagramBody {
        DatagramBody::Extension {
            sequence: self.allocate_sequence(),
            chain,
            extension,
            is_overlap,
        }
    }

    fn allocate_sequence(&mut self) -> u16 {
        self.sequence = self.sequence.wrapping_add(1);
        self.sequence
    }
}
