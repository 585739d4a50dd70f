//! Turns the frames that gateways request over UDP into datagrams.
//!
//! This layer is below the attester and signs nothing, so no rule depends on it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use aws_lc_rs::hmac;
use qlease_core::feed::datagram::{
    AddressTicket, ChainTag, DatagramBody, DatagramRoute, FRAGMENTED_FRAME_SIZE_MAX, FeedDatagram,
    OVERLAP_CHAIN_COUNT_MAX, split_frame,
};
use qlease_core::feed::{FEED_REQUEST_SIZE_MAX, FeedMessage, FeedRequest};
use qlease_core::rate_limit::TokenBucket;
use qlease_core::{ChainExtension, Digest, MonotonicTime, codec};

use crate::LinkId;

/// At most 1,000 attestations a second leave as four datagrams each, and further ones use TCP.
/// Otherwise loss at an overloaded replica would make all gateways request more packets.
const FRAGMENTATION_COST: Duration = Duration::from_millis(1);
const FRAGMENTATION_CAPACITY: Duration = Duration::from_millis(250);

/// How long a standby feed defers an attestation. In a burst, the next version replaces it sooner.
const STANDBY_DELAY: Duration = Duration::from_millis(400);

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
    /// The values of replaced headers, which leave with the same tick's value of `chain`.
    overlap_extensions: Vec<(ChainTag, ChainExtension)>,
    /// The frame of the last attestation if it is deferred, and when it is due.
    deferred_attestation: Option<(Vec<u8>, MonotonicTime)>,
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
            body: DatagramBody::Probe([number, ..]),
            token,
        } = FeedDatagram::decode(datagram).ok()?
        else {
            return None;
        };
        let tag = hmac::sign(&self.ticket_key, &codec::encode(&(token, source)));
        let body = DatagramBody::Ticket(
            number,
            AddressTicket {
                address: source,
                tag: tag.as_ref().try_into().ok()?,
            },
        );
        Some(codec::encode(&FeedDatagram { body, token }))
    }

    /// Applies a received `frame` if it sets the route of `link`. An invalid ticket selects TCP.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8]) {
        if !matches!(link, LinkId::Gateway(_)) {
            return;
        }
        if let Ok(FeedRequest::Configure(settings)) = codec::decode(frame, FEED_REQUEST_SIZE_MAX) {
            self.feeds.entry(link).or_default().route = settings.route.filter(|route| {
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
    /// No datagram replaces a deferred attestation or the values of its chain.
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
        let is_standby = feed.route.is_some_and(|route| route.is_standby);
        let mut try_charge_fragmentation = || {
            self.fragmentation_budget.try_charge_cost(
                now,
                FRAGMENTATION_COST,
                FRAGMENTATION_CAPACITY,
            )
        };
        let bodies = match codec::decode(frame, FRAGMENTED_FRAME_SIZE_MAX).ok()? {
            FeedMessage::Extension(extension) if feed.route.is_some() => {
                let overlap_extensions = std::mem::take(&mut feed.overlap_extensions);
                let chain = feed.chain?;
                let due = feed.deferred_attestation.take_if(|(_, due_time)| {
                    (!is_standby || now >= *due_time) && try_charge_fragmentation()
                });
                let mut bodies =
                    due.map_or_else(Vec::new, |(frame, _)| feed.wrap_fragments(&frame));
                if feed.deferred_attestation.is_none() {
                    bodies.push(DatagramBody::Extension {
                        sequence: feed.allocate_sequence(),
                        chain,
                        extension,
                        overlap_extensions,
                    });
                }
                bodies
            }
            FeedMessage::OverlapExtension(..) if is_standby => Vec::new(),
            FeedMessage::OverlapExtension(chain, extension) if feed.route.is_some() => {
                feed.overlap_extensions.push((chain, extension));
                feed.overlap_extensions.truncate(OVERLAP_CHAIN_COUNT_MAX);
                Vec::new()
            }
            FeedMessage::Attestation { attestation, .. } => {
                feed.chain = ChainTag::from_attestation(&attestation);
                feed.deferred_attestation =
                    is_standby.then(|| (frame.to_vec(), now + STANDBY_DELAY));
                if is_standby {
                    Vec::new()
                } else if feed.route?.includes_attestations && try_charge_fragmentation() {
                    feed.wrap_fragments(frame)
                } else {
                    return None;
                }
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
    fn wrap_fragments(&mut self, frame: &[u8]) -> Vec<DatagramBody> {
        Vec::from_iter(
            split_frame(frame)
                .into_iter()
                .map(|fragment| DatagramBody::Fragment {
                    sequence: self.allocate_sequence(),
                    fragment,
                }),
        )
    }

    fn allocate_sequence(&mut self) -> u16 {
        self.sequence = self.sequence.wrapping_add(1);
        self.sequence
    }
}
