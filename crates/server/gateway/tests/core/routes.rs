//! Requests of robot 0 that a faulty gateway forwards.

use std::net::SocketAddr;

use qlease_core::radio::{GatewayMessage, Query, Selection};
use qlease_core::session::{ProofKind, SessionRequest, Sync};
use qlease_gateway::Outcome;

use crate::scripted_fleet::ScriptedFleet;

/// The source port of a request, and the address to which the robot sent it.
type Route = (u32, ([u8; 4], u16));

const DIRECT: Route = (0, ([192, 0, 2, 0], 7400));
const TRANSLATED: Route = (0, ([203, 0, 113, 1], 7400));
const FORWARDED: Route = (9, ([198, 51, 100, 1], 7400));

/// Repeats a request whose cookie is rejected. A faulty gateway also relays those replies.
fn send_request(fleet: &mut ScriptedFleet, route: Route, request: &SessionRequest) -> Outcome {
    fleet.sessions[0].1.destination = SocketAddr::from(route.1).into();
    let datagram = fleet.encode_request(0, request);
    let (outcome, replies) = fleet.send_datagram(route.0, &datagram);
    if outcome != Outcome::Cookie {
        return outcome;
    }
    let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(&replies[0]) else {
        panic!("expected a cookie");
    };
    fleet.sessions[0].1.cookie = reply.cookie;
    send_request(fleet, route, request)
}

/// Returns the ports that get a proof for robot 0, after a request on each of `routes`.
fn list_delivery_ports(routes: &[Route]) -> Vec<u16> {
    let mut fleet = ScriptedFleet::new(2);
    // The route of the fleet's initial sync expires.
    fleet.harness.advance_time(15_000);
    let request = SessionRequest::Sync(fleet.template.clone());
    for &route in routes {
        send_request(&mut fleet, route, &request);
    }
    fleet.send_proof(1, 0, ProofKind::Refresh);
    let outbox = fleet.harness.run_timers(1500);
    let mut ports = Vec::from_iter(outbox.iter_datagrams().map(|(address, _)| address.port()));
    ports.sort_unstable();
    ports
}

#[test]
fn forwarded_request_redirects_no_delivery_with_or_without_destination_nat() {
    for (route, expected) in [(DIRECT, &[0][..]), (TRANSLATED, &[0, 9])] {
        assert_eq!(list_delivery_ports(&[route]), [0]);
        assert_eq!(list_delivery_ports(&[route, FORWARDED]), expected);
        assert_eq!(list_delivery_ports(&[FORWARDED, route]), expected);
    }
}

#[test]
fn forwarded_request_redirects_no_delivery_behind_a_shared_ip_address() {
    for route @ (_, (ip, port)) in [DIRECT, TRANSLATED] {
        // Ports 0 and 256 send to the same local address.
        let forwarded = (256, (ip, port + 1));
        assert_eq!(list_delivery_ports(&[route, forwarded]), [0, 256]);
        assert_eq!(list_delivery_ports(&[forwarded, route]), [0, 256]);
    }
}

#[test]
fn forwarding_from_many_ports_evicts_no_route() {
    let mut routes = vec![TRANSLATED];
    routes.extend((10..=30).map(|port| (port, FORWARDED.1)));
    assert_eq!(list_delivery_ports(&routes), [0, 30]);
}

#[test]
fn routes_divide_the_rate_limits_of_a_session() {
    let mut fleet = ScriptedFleet::new(1);
    let request = fleet
        .harness
        .create_request(Query::EpochChange, Selection::All);
    let object_request = SessionRequest::Object(request);
    let sync = SessionRequest::Sync(Sync::default());
    // The fleet's initial sync was charged to the route of port 0.
    for (request, expected) in [(sync, [1000, 999]), (object_request, [101, 101])] {
        let served_counts = [FORWARDED, TRANSLATED].map(|route| {
            (0..3000)
                .position(|_| send_request(&mut fleet, route, &request) == Outcome::RateLimited)
        });
        assert_eq!(served_counts, expected.map(Some));
    }
}
