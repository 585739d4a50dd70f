//! Asks the gateways where a peer is reachable. An address is never a source of trust.

use core::net::SocketAddr;

use qlease_core::radio::CookieReply;
use qlease_core::status::{StatusQuery, StatusRequest};
use qlease_core::{RobotId, codec};
use rand::RngExt;

use crate::budget::TrafficClass;
use crate::event::Outbox;
use crate::transfer::Channel;
use crate::{Event, GATEWAY_COUNT_MAX};

/// The most addresses that a correct gateway reports for one robot.
const ADDRESS_COUNT_MAX: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct PeerLocator {
    /// Every request to gateway `i` has this ID plus `i`. A reply names its robot, so the ID only
    /// identifies the gateway and excludes off-path senders.
    first_request_id: Option<u32>,
}

impl PeerLocator {
    /// Asks every gateway, because each knows only the robots that renew through it.
    pub(crate) fn request_address(
        &mut self,
        channel: &mut Channel,
        outbox: &mut Outbox,
        robot_id: &RobotId,
    ) {
        let first_request_id = *self
            .first_request_id
            .get_or_insert_with(|| channel.random.random());
        for (index, link) in (0..).zip(&channel.links) {
            let request_id = first_request_id.wrapping_add(index);
            let query = StatusQuery::Locate {
                robot: robot_id.clone(),
            };
            outbox.push_transmit(
                link.address,
                codec::encode(&StatusRequest {
                    query,
                    request_id,
                    cookie: link.cookie,
                }),
                TrafficClass::Control,
            );
        }
    }

    pub(crate) fn handle_location(
        &self,
        outbox: &mut Outbox,
        request_id: u32,
        robot_id: &RobotId,
        addresses: &[SocketAddr],
    ) {
        if self.find_gateway(request_id).is_some() {
            for &address in addresses.iter().take(ADDRESS_COUNT_MAX) {
                outbox.push_event(Event::PeerLocated {
                    robot_id: robot_id.clone(),
                    address,
                });
            }
        }
    }

    /// Stores the cookie of a gateway that the robot does not renew through, for the next request.
    pub(crate) fn handle_cookie(&self, channel: &mut Channel, reply: &CookieReply) {
        if let Some(link) = self
            .find_gateway(reply.request_id)
            .and_then(|index| channel.links.get_mut(index))
        {
            link.cookie = reply.cookie;
        }
    }

    fn find_gateway(&self, request_id: u32) -> Option<usize> {
        Some(request_id.wrapping_sub(self.first_request_id?) as usize)
            .filter(|&index| index < GATEWAY_COUNT_MAX)
    }
}
