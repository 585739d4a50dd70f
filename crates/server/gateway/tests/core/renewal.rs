//! Lease updates, retransmission and hints.

use qlease_core::radio::{
    FRAGMENT_PAYLOAD_SIZE, GatewayMessage, Hint, RefusalReason, Request, RobotMessage, Selection,
};
use qlease_core::{Grant, GrantIndex, SiteId, SiteVersion, codec};
use qlease_fixtures::create_grant;
use qlease_gateway::{AddressPair, NotReady, Outbox};

use crate::harness::{ALL, Harness, STEP_MS, TestRobot};

#[test]
fn unchanged_site_renews_with_one_summary() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
    assert_eq!(
        harness.renew_lease(&mut robot).unwrap().attestations.len(),
        5
    );
    assert_eq!(
        harness.renew_lease(&mut robot),
        Err(RefusalReason::Unchanged)
    );
    harness.advance_time(2000);
    harness.send_extensions(ALL);
    assert_eq!(harness.renew_lease(&mut robot), Ok(Default::default()));
    assert_eq!(robot.query.expiry, harness.compute_expiry());
    assert_eq!(harness.take_feed_requests(), []);
}

#[test]
fn r10_update_has_every_header_after_the_held_version() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
    harness.renew_lease(&mut robot).unwrap();
    for index in 10..16 {
        harness.advance_time(1100);
        harness.revoke_grants(index..index + 1);
    }
    let headers = harness
        .renew_lease(&mut robot)
        .unwrap()
        .site_change
        .unwrap()
        .headers;
    assert!(
        headers
            .iter()
            .flat_map(|header| header.removals.iter())
            .eq((10..16).map(GrantIndex))
    );
    // A new robot gets the three headers of the last 3 s and the one before them.
    let update = harness.renew_lease(&mut TestRobot::new(4)).unwrap();
    assert_eq!(update.site_change.unwrap().headers, headers[2..]);
}

#[test]
fn refusals_name_their_cause() {
    let mut harness = Harness::with_grants();
    harness.revoke_grants(3..4);
    assert_eq!(
        harness.renew_lease(&mut TestRobot::new(3)),
        Err(RefusalReason::NoGrant)
    );
    let mut robot = TestRobot::new(4);
    let request = Request {
        site: SiteId::from_name("south"),
        ..harness.create_request(robot.create_query(), Selection::All)
    };
    assert_eq!(
        harness.run_exchange(request),
        Err(RefusalReason::UnknownSite)
    );
    robot.query.site_version = Some(SiteVersion(u64::MAX));
    assert_eq!(
        harness.renew_lease(&mut robot),
        Err(RefusalReason::OtherCluster)
    );
    robot.query.expiry = harness.compute_expiry();
    assert_eq!(
        harness.renew_lease(&mut robot),
        Err(RefusalReason::Unchanged)
    );
}

#[test]
fn expired_certificate_is_withheld_until_the_quorum_returns() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
    harness.advance_time(3000);
    harness.send_extensions(0..2);
    harness.send_attestations(2..4);
    assert!(matches!(
        harness.gateway.check_readiness(harness.now),
        Err(NotReady::Expired(_))
    ));
    assert_eq!(
        harness.renew_lease(&mut robot),
        Err(RefusalReason::NotReady)
    );
    harness.send_extensions(4..5);
    harness.renew_lease(&mut robot).unwrap();
    assert_eq!(robot.query.expiry, harness.compute_expiry());
}

#[test]
fn superseded_object_is_retransmitted_until_its_retention_ends() {
    let (mut harness, robot) = (Harness::with_grants(), TestRobot::new(3));
    let original = harness
        .fetch_object(robot.create_query(), Selection::All)
        .unwrap();
    let missing = Selection::Missing {
        object_id: original.summary.object_id,
        mask: !0b111,
    };
    harness.revoke_grants(2..3);
    harness.advance_time(1400);
    harness.send_extensions(ALL);
    let repeated = harness.fetch_object(robot.create_query(), missing).unwrap();
    assert_eq!(repeated.summary, original.summary);
    assert_eq!(repeated.bytes, original.bytes[3 * FRAGMENT_PAYLOAD_SIZE..]);

    harness.advance_time(200);
    harness.send_extensions(ALL);
    let probe = harness.fetch_object(robot.create_query(), Selection::Probe);
    assert_eq!(harness.fetch_object(robot.create_query(), missing), probe);
    assert_eq!(probe.unwrap().bytes, [0u8; 0]);
}

#[test]
fn object_is_not_retransmitted_with_a_changed_grant() {
    let (mut harness, robot) = (Harness::with_grants(), TestRobot::new(3));
    let object_id = harness
        .fetch_object(robot.create_query(), Selection::All)
        .unwrap()
        .summary
        .object_id;
    let update = harness.commit_version(
        0..0,
        [Grant {
            version: 2,
            ..create_grant(3)
        }],
    );
    harness.publish_update(ALL, &update);
    let response = harness
        .fetch_object(
            robot.create_query(),
            Selection::Missing {
                object_id,
                mask: !0,
            },
        )
        .unwrap();
    assert_ne!(response.summary.object_id, object_id);
    assert!(response.bytes.is_empty());
}

#[test]
fn removal_is_hinted_twice_to_recent_robots_only() {
    let mut harness = Harness::with_grants();
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();
    harness.revoke_grants(5..6);
    let expected = GatewayMessage::Hint(Hint {
        site_version: SiteVersion(2),
        removed: vec![GrantIndex(5)],
    });
    assert_eq!(harness.advance_time(1000), vec![expected; 2]);
    harness.revoke_grants(10..30);
    let expected = GatewayMessage::Hint(Hint {
        site_version: SiteVersion(3),
        removed: Vec::new(),
    });
    assert_eq!(harness.advance_time(5000), vec![expected; 2]);
    harness.revoke_grants(6..7);
    assert_eq!(harness.advance_time(1000), []);
}

#[test]
fn incident_hints_are_coalesced_and_omit_no_removal() {
    let mut harness = Harness::with_grants();
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();
    let mut messages = Vec::new();
    for index in 0..40 {
        harness.revoke_grants(index..index + 1);
        messages.extend(harness.advance_time(STEP_MS));
    }
    messages.extend(harness.advance_time(1000));
    assert!(messages.len() <= 16, "{} hints", messages.len());
    for index in (0..40).map(GrantIndex) {
        let hints = messages.iter().filter(|message| matches!(message, GatewayMessage::Hint(hint) if hint.removed.contains(&index)));
        assert_eq!(hints.count(), 2, "grant {index}");
    }
}

#[test]
fn replies_and_hints_leave_from_the_local_address_of_the_last_renewal() {
    let mut harness = Harness::with_grants();
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();
    let request = harness.create_request(TestRobot::new(3).create_query(), Selection::All);
    let datagram = codec::encode(&RobotMessage::Request(request));
    let source = AddressPair {
        remote: harness.address,
        local_ip: Some([192, 0, 2, 2].into()),
    };
    let (mut replies, mut hints) = (Outbox::default(), Outbox::default());
    harness
        .gateway
        .handle_datagram(harness.now, source, &datagram, &mut replies);
    harness.revoke_grants(5..6);
    harness.gateway.handle_timeout(harness.now, &mut hints);
    for outbox in [replies, hints] {
        let mut destinations =
            Vec::from_iter(outbox.iter_chunks(1).map(|(destination, _)| destination));
        destinations.dedup();
        assert_eq!(destinations, [source]);
    }
}

#[test]
fn stalled_gateway_refuses_for_one_failover_and_then_serves() {
    // Each case has the age of the robot's lease, and the duration of the stall.
    for (lease_age_ms, stall_ms, is_refused) in [
        (2000, 150, false),
        (2000, 200, true),
        (2000, 1500, true),
        (2400, 1500, false),
    ] {
        let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
        harness.renew_lease(&mut robot).unwrap();
        harness.advance_time(lease_age_ms - stall_ms);
        harness.send_extensions(0..7);
        let expected_expiry = harness.compute_expiry();
        harness.advance_time(stall_ms);
        if is_refused {
            for _ in 0..2 {
                assert_eq!(
                    harness.renew_lease(&mut robot),
                    Err(RefusalReason::NotReady)
                );
                harness.advance_time(40);
            }
        }
        harness.renew_lease(&mut robot).unwrap();
        assert_eq!(robot.query.expiry, expected_expiry);
    }
}
