//! The addresses to which a session's deliveries go.
//!
//! A gateway cannot distinguish the translation of its address or port from a faulty gateway that
//! forwards a robot's requests. So each destination that the robot authenticates has its own route, with
//! a copy of every delivery and an equal share of the rate limits.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::session::Destination;
use smallvec::SmallVec;

use crate::AddressPair;

/// How long after its last session datagram a robot's address is used: two idle syncs.
pub(super) const ADDRESS_LIFETIME: Duration = Duration::from_secs(15);

/// The most routes of a session, which bounds the copies of a delivery that a compromised robot gets.
pub(super) const ROUTE_COUNT_MAX: usize = 4;

/// The share of a session's rate limits to which a request is charged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RouteShare {
    /// Below [`ROUTE_COUNT_MAX`]. A route that replaces another inherits its index, and so its budgets.
    pub(crate) index: u8,
    /// The number of unexpired routes, by which costs are multiplied.
    pub(crate) route_count: u8,
}

#[derive(Clone, Copy, Debug)]
struct Route {
    destination: Destination,
    address: AddressPair,
    expiry: MonotonicTime,
}

#[derive(Debug, Default)]
pub(super) struct RouteTable(SmallVec<[Route; 1]>);

impl RouteTable {
    /// Records an authentic request from `address` to `destination`.
    pub(super) fn record_request(
        &mut self,
        now: MonotonicTime,
        address: AddressPair,
        destination: Destination,
    ) -> RouteShare {
        let routes = &mut self.0;
        let index = routes
            .iter()
            .position(|route| route.destination == destination)
            .or_else(|| routes.iter().position(|route| route.address == address))
            .or_else(|| {
                let oldest = (0..routes.len()).min_by_key(|&index| routes[index].expiry)?;
                (routes[oldest].expiry <= now || routes.len() == ROUTE_COUNT_MAX).then_some(oldest)
            })
            .unwrap_or(routes.len());
        let route = Route {
            destination,
            address,
            expiry: now + ADDRESS_LIFETIME,
        };
        match routes.get_mut(index) {
            Some(previous) => *previous = route,
            None => routes.push(route),
        }
        RouteShare {
            index: index as u8,
            route_count: self.iter_addresses(now).count() as u8,
        }
    }

    /// Iterates over the index and the address of each unexpired route.
    pub(super) fn iter_addresses(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (u8, AddressPair)> {
        (0..).zip(&self.0).filter_map(move |(index, route)| {
            (now < route.expiry).then_some((index, route.address))
        })
    }
}
