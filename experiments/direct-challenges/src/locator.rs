//! Asks the gateways where a peer is reachable. An address is never a source of trust.

use core::net::SocketAddr;

use qlease_core::RobotId;
use qlease_core::status::StatusQuery;

use crate::Event;
use crate::event::Outbox;
use crate::transfer::Channel;

/// The most addresses that a correct gateway reports for one robot.
pub const LOCATED_ADDRESS_COUNT_MAX: usize = 2;

/// Asks every gateway, because any one may be faulty or may not know the peer.
pub(crate) fn request_address(channel: &mut Channel, outbox: &mut Outbox, robot_id: &RobotId) {
    for link in &mut channel.links {
        let robot = robot_id.clone();
        link.send_status_query(outbox, StatusQuery::Locate { robot });
    }
}

pub(crate) fn handle_location(
    channel: &Channel,
    outbox: &mut Outbox,
    request_id: u32,
    robot_id: &RobotId,
    addresses: &[SocketAddr],
) {
    let Some(gateway_index) = channel
        .links
        .iter()
        .position(|link| link.status_request_id == request_id)
    else {
        return;
    };
    for &address in addresses.iter().take(LOCATED_ADDRESS_COUNT_MAX) {
        outbox.push_event(Event::PeerLocated {
            robot_id: robot_id.clone(),
            address,
            gateway_index,
        });
    }
}
