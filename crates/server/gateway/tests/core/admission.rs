//! Cookies, rate limits and malformed datagrams.

use qlease_core::codec;
use qlease_core::discovery::{DiscoveryQuery, DiscoveryRequest};
use qlease_core::radio::{Cookie, DocumentQuery, GatewayMessage, Query, RobotMessage, Selection};
use qlease_core::session::SessionRequest;
use qlease_fixtures::create_grant;
use qlease_gateway::Outcome;

use crate::harness::{ALL, Harness, TestRobot};
use crate::scripted_fleet::ScriptedFleet;

fn send_lease_request(harness: &mut Harness) -> (Outcome, Vec<GatewayMessage>) {
    harness.send_request(harness.create_request(TestRobot::new(3).create_query(), Selection::All))
}

#[test]
fn unvalidated_source_gets_fewer_bytes_than_it_sent() {
    let mut harness = Harness::with_grants();
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();
    let smallest_request =
        harness.create_request(qlease_core::radio::Query::EpochChange, Selection::All);
    let datagram = codec::encode(&RobotMessage::Request(smallest_request));
    for address in [([127, 0, 0, 1], 1001), ([127, 0, 0, 2], 1000)] {
        harness.address = address.into();
        let (outcome, outbox) = harness.send_datagram(&datagram);
        assert_eq!(outcome, Outcome::Cookie);
        assert!(outbox.get_byte_count() < datagram.len());
    }
}

#[test]
fn outdated_cookie_is_replaced_and_finally_expires() {
    let mut harness = Harness::with_grants();
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();
    for (duration_ms, expected) in [(1_800_000, Outcome::Lease), (1_800_000, Outcome::Cookie)] {
        harness.advance_time(duration_ms);
        harness.send_attestations(ALL);
        let (outcome, messages) = send_lease_request(&mut harness);
        assert_eq!(outcome, expected);
        assert!(
            matches!(messages[0], GatewayMessage::Cookie(reply) if reply.is_request_served == (expected == Outcome::Lease))
        );
    }
}

#[test]
fn flooding_source_is_limited_and_others_are_served() {
    let mut harness = Harness::with_grants();
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();
    let mut datagram_count = 0;
    for _ in 0..2000 {
        harness.advance_time(1);
        datagram_count += send_lease_request(&mut harness).1.len();
    }
    assert!(
        (200..350).contains(&datagram_count),
        "{datagram_count} datagrams"
    );
    harness.address.set_port(1001);
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();
}

/// Sends `query` from the harness's address with a valid cookie.
fn send_discovery_request(harness: &mut Harness, query: DiscoveryQuery) -> Outcome {
    let mut request = DiscoveryRequest {
        query,
        request_id: 1,
        cookie: Cookie::default(),
    };
    let (_, outbox) = harness.send_datagram(&codec::encode(&request));
    let (_, datagram) = outbox.iter_datagrams().next().unwrap();
    let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(datagram) else {
        panic!("expected a cookie");
    };
    request.cookie = reply.cookie;
    harness.send_datagram(&codec::encode(&request)).0
}

/// Probes for the directory from the harness's address with a valid cookie.
fn request_directory(harness: &mut Harness) -> Outcome {
    let query = Query::Document(DocumentQuery::Directory);
    let mut request = harness.create_request(query, Selection::Nothing);
    request.cookie = Cookie::default();
    let (_, outbox) =
        harness.send_datagram(&codec::encode(&RobotMessage::Request(request.clone())));
    let (_, datagram) = outbox.iter_datagrams().next().unwrap();
    let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(datagram) else {
        panic!("expected a cookie");
    };
    request.cookie = reply.cookie;
    harness
        .send_datagram(&codec::encode(&RobotMessage::Request(request)))
        .0
}

#[test]
fn robots_behind_one_address_each_have_a_bounded_budget_for_discovery() {
    const NAT_IP: [u8; 4] = [198, 51, 100, 1];
    let mut fleet = ScriptedFleet::new(40);
    for index in 0..40 {
        fleet.harness.address = (NAT_IP, index as u16).into();
        request_directory(&mut fleet.harness);
        let request = SessionRequest::Sync(Default::default());
        let (_, outbox) = {
            let datagram = fleet.encode_request(index, &request);
            fleet.harness.send_datagram(&datagram)
        };
        let (_, datagram) = outbox.iter_datagrams().next().unwrap();
        let Ok(GatewayMessage::Cookie(reply)) = GatewayMessage::decode(datagram) else {
            panic!("expected a cookie");
        };
        fleet.sessions[index as usize].1.cookie = reply.cookie;
        let datagram = fleet.encode_request(index, &request);
        assert_eq!(fleet.harness.send_datagram(&datagram).0, Outcome::Relay);
    }
    let harness = &mut fleet.harness;
    let mut count_replies = |ip, index, request_count| {
        harness.address = (ip, 1000 + index as u16).into();
        let lookup = DiscoveryQuery::LookUp(create_grant(index).robot);
        let outcomes = [send_discovery_request(harness, lookup)].into_iter();
        outcomes
            .chain((1..request_count).map(|_| request_directory(harness)))
            .filter(|outcome| matches!(outcome, Outcome::Status | Outcome::Refusal))
            .count()
    };
    // A robot's budget is not available from another address.
    assert_eq!(count_replies([198, 51, 100, 2], 0, 1000), 201);
    for index in 1..40 {
        assert_eq!(count_replies(NAT_IP, index, 12), 12, "robot {index}");
    }
    assert_eq!(count_replies(NAT_IP, 0, 1000), 100 + 201 - 40);
}

#[test]
fn truncated_and_oversized_datagrams_get_no_reply() {
    let mut harness = Harness::with_grants();
    let request = harness.create_request(TestRobot::new(3).create_query(), Selection::All);
    let mut datagram = codec::encode(&RobotMessage::Request(request));
    let valid_size = datagram.len();
    datagram.resize(1300, 0);
    for size in (0..=datagram.len()).filter(|&size| size != valid_size) {
        let (outcome, outbox) = harness.send_datagram(&datagram[..size]);
        assert_eq!(
            (outcome, outbox.get_byte_count()),
            (Outcome::Malformed, 0),
            "size {size}"
        );
    }
}
