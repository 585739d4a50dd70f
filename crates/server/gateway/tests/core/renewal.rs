//! Lease updates and retransmission.

use qlease_core::radio::{
    FRAGMENT_PAYLOAD_SIZE, GatewayMessage, OwnGrant, RefusalReason, Request, Selection,
    decode_lease_object,
};
use qlease_core::session::{DeliveryItem, LeaseRequest, SessionRequest, Sync, SyncKind};
use qlease_core::{Grant, GrantIndex, SiteId, SiteVersion, ZoneId};
use qlease_fixtures::create_grant;
use qlease_gateway::NotReady;

use crate::harness::{ALL, Harness, TestRobot};
use crate::scripted_fleet::{ScriptedFleet, create_lease_request};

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
fn update_has_only_the_changed_siblings_while_the_held_version_is_retained() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
    harness.renew_lease(&mut robot).unwrap();
    let held_query = robot.create_query();
    harness.revoke_grants(10..11);
    let relative = harness
        .fetch_object(held_query.clone(), Selection::All)
        .unwrap();
    let change = harness
        .renew_lease(&mut robot)
        .unwrap()
        .site_change
        .unwrap();
    assert!(matches!(&change.own_grant, OwnGrant::Unchanged(siblings) if siblings.len() == 1));

    for _ in 0..4 {
        harness.advance_time(1000);
        harness.send_extensions(ALL);
    }
    // The object now has other bytes, so none of its fragments may join those of the earlier one.
    let (object_id, mask) = (relative.summary.object_id, !0);
    let missing = harness
        .fetch_object(held_query.clone(), Selection::Missing { object_id, mask })
        .unwrap();
    assert!(missing.bytes.is_empty() && missing.summary.object_id != object_id);
    let complete = harness.fetch_object(held_query, Selection::All).unwrap();
    let change = decode_lease_object(&complete.bytes)
        .unwrap()
        .0
        .site_change
        .unwrap();
    assert!(change.resolve_own_grant(None).is_some());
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
    let probe = harness.fetch_object(robot.create_query(), Selection::Nothing);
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
fn stalled_gateway_refuses_a_scheduled_renewal_serves_the_poll_and_then_promises_a_push() {
    // Each case has the age of the robot's lease, and the duration of the stall.
    for (lease_age_ms, stall_ms, expected_first, expected_last) in [
        (2000, 150, None, RefusalReason::Unchanged),
        (
            2000,
            200,
            Some(RefusalReason::NotReady),
            RefusalReason::Stalled,
        ),
        (
            2000,
            1500,
            Some(RefusalReason::NotReady),
            RefusalReason::Stalled,
        ),
        (2400, 1500, None, RefusalReason::Stalled),
    ] {
        let (mut fleet, mut robot) = (ScriptedFleet::new(1), TestRobot::new(0));
        fleet.harness.renew_lease(&mut robot).unwrap();
        fleet.harness.advance_time(lease_age_ms - stall_ms);
        fleet.harness.send_extensions(0..7);
        let expected_expiry = fleet.harness.compute_expiry();
        fleet.harness.advance_time(stall_ms);
        fleet.template.site_version = robot.query.site_version.unwrap();
        let mut request_expiry = |kind, robot: &TestRobot| {
            fleet.template.lease = Some(create_lease_request(robot));
            fleet.send_kind(0, kind);
            let mut items = fleet.deliveries.pop().unwrap().1.items.into_iter();
            let answer = items.find_map(|item| match item {
                DeliveryItem::Summary(summary) => Some(Ok(summary.expiry)),
                DeliveryItem::Refusal(refusal) => Some(Err(refusal.reason)),
                _ => None,
            });
            answer.unwrap()
        };
        assert_eq!(
            request_expiry(SyncKind::Scheduled, &robot).err(),
            expected_first
        );
        assert_eq!(request_expiry(SyncKind::Poll, &robot), Ok(expected_expiry));
        robot.query.expiry = expected_expiry;
        assert_eq!(request_expiry(SyncKind::Poll, &robot), Err(expected_last));
    }
}

/// Removes a zone from `robot_count` robots, and counts the valid new grants in a renewal with
/// `contact_count` contacts, whose indexes are spread over the site.
fn count_replacement_grants(robot_count: u32, contact_count: u32) -> usize {
    let mut fleet = ScriptedFleet::new(1);
    let harness = &mut fleet.harness;
    let update = harness.commit_version(0..0, (1..robot_count).map(create_grant));
    harness.publish_update(ALL, &update);
    let mut robot = TestRobot::new(0);
    robot.query.site_version = Some(update.header.version);
    let grants = (1..robot_count).map(|index| Grant {
        version: 2,
        zones: [ZoneId(0)].into_iter().collect(),
        ..create_grant(index)
    });
    let mut update = harness.commit_version(1..robot_count, grants);
    update.changes.retain(|(_, grant)| grant.is_some());
    harness.publish_update(ALL, &update);
    let contact_grants = (1..=contact_count).map(|index| GrantIndex(index * 617 % robot_count));
    let request = SessionRequest::Sync(Sync {
        site_version: robot.query.site_version.unwrap(),
        lease: Some(LeaseRequest {
            contact_grants: contact_grants.collect(),
            ..create_lease_request(&robot)
        }),
        ..Sync::default()
    });
    let datagram = fleet.encode_request(0, &request);
    let mut object = Vec::new();
    for reply in fleet.send_datagram(0, &datagram).1 {
        if let Ok(GatewayMessage::Fragment(fragment)) = GatewayMessage::decode(&reply) {
            object.extend(fragment.payload);
        }
    }
    if let Some(DeliveryItem::Summary(summary)) = fleet.deliveries.pop().unwrap().1.items.pop() {
        object.extend(summary.last_fragment);
    }
    println!(
        "{contact_count} of {robot_count} grants: object of {} bytes",
        object.len()
    );
    let (_, mut memberships) = decode_lease_object(&object).unwrap();
    memberships.retain(|membership| {
        update
            .header
            .verify_grant(&membership.grant, &membership.proof)
            .is_ok()
    });
    memberships.len()
}

#[test]
fn renewal_replaces_the_grants_of_all_contacts_that_lost_a_zone() {
    for (robot_count, contact_count) in [(1400, 70), (1400, 100), (1400, 256), (10_000, 256)] {
        assert_eq!(
            count_replacement_grants(robot_count, contact_count),
            contact_count as usize
        );
    }
}
