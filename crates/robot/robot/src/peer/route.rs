//! How peer datagrams travel. What they contain, and when they are due, does not depend on it.

use alloc::vec::Vec;
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::{MonotonicTime, RobotId};

use super::contact::Contact;
use super::set::{Endpoint, PeerContext, PeerSet};
use crate::TrafficClass;

/// Above the 99th percentile of a round trip across one access point, which is four hops.
const TIMEOUT_MIN: Duration = Duration::from_millis(45);

/// The origin or the destination of a peer datagram. Neither is authenticated.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    /// The peer's own socket.
    Direct(SocketAddr),
    /// A gateway's session with this robot.
    #[cfg_attr(
        not(test),
        expect(dead_code, reason = "the relay transport constructs it")
    )]
    #[cfg_attr(test, allow(dead_code))]
    Relay(RobotId),
}

/// How soon a datagram is needed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Urgency {
    pub(crate) class: TrafficClass,
    /// When the key proof that the datagram renews ends. In the past if there is none.
    pub(crate) deadline: MonotonicTime,
}

impl Urgency {
    /// The urgency of a datagram for which a robot without trust is waiting.
    pub(super) const NEW_CONTACT: Self = Self {
        class: TrafficClass::NewContact,
        deadline: MonotonicTime::ZERO,
    };
}

/// A peer datagram that a gateway is to forward.
#[derive(Debug)]
#[expect(dead_code, reason = "the relay transport reads it")]
pub(crate) struct RelayItem {
    pub(crate) peer: RobotId,
    pub(crate) payload: Vec<u8>,
    pub(crate) urgency: Urgency,
}

impl PeerSet {
    /// Returns the next datagram for [`Route::Relay`].
    #[expect(dead_code, reason = "the relay transport calls it")]
    pub(crate) fn pop_relay_item(&mut self) -> Option<RelayItem> {
        self.endpoint.relay_items.pop_front()
    }
}

impl Contact {
    /// Returns whether `route` leads to this contact's peer, as far as the robot can tell.
    pub(super) fn is_at(&self, route: &Route) -> bool {
        match route {
            Route::Direct(address) => self.session.address == *address,
            Route::Relay(robot_id) => self.robot_id == *robot_id,
        }
    }

    /// Selects the route of the next request. A reply takes the route of its request.
    pub(super) fn select_route(&self, _context: &PeerContext<'_>) -> Route {
        Route::Direct(self.session.address)
    }
}

impl PeerContext<'_> {
    /// Returns how long the first transmission of a request waits for its reply.
    pub(super) fn compute_reply_timeout(&self) -> Duration {
        (2 * self.budget.estimate_peer_round_trip()).max(TIMEOUT_MIN)
    }
}

impl Endpoint {
    pub(super) fn send_datagram(
        &mut self,
        context: &mut PeerContext<'_>,
        route: &Route,
        payload: Vec<u8>,
        urgency: Urgency,
    ) {
        match route {
            Route::Direct(address) => {
                context
                    .outbox
                    .push_transmit(*address, payload, urgency.class)
            }
            Route::Relay(peer) => self.relay_items.push_back(RelayItem {
                peer: peer.clone(),
                payload,
                urgency,
            }),
        }
    }
}
