//! Cookies, rate limits and malformed datagrams.

use qlease_core::codec;
use qlease_core::radio::{GatewayMessage, RobotMessage, Selection};
use qlease_gateway::Outcome;

use crate::harness::{ALL, Harness, TestRobot};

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
    for (duration_ms, expected) in [(600_000, Outcome::Lease), (3_000_000, Outcome::Cookie)] {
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
