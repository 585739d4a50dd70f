//! Rebuilding the grants from updates and snapshots.

use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::radio::{RefusalReason, Selection};
use qlease_core::{Digest, Grant, GrantIndex, ReplicaId, SiteVersion};
use qlease_fixtures::create_grant;
use qlease_gateway::FeedError;

use crate::harness::{ALL, Harness, TestRobot};

/// Waits for `duration_ms` and returns the one replica that was asked for a snapshot.
fn wait_for_snapshot_request(harness: &mut Harness, duration_ms: u64) -> u8 {
    harness.advance_time(duration_ms);
    match harness.take_feed_requests()[..] {
        [
            (
                replica,
                FeedRequest::GetUpdates {
                    after_version: SiteVersion(1),
                },
            ),
        ] => replica,
        ref requests => panic!("expected one snapshot request, got {requests:?}"),
    }
}

#[test]
fn version_is_served_only_after_a_quorum_attests_it() {
    let (mut harness, robot) = (Harness::with_grants(), TestRobot::new(3));
    let update = harness.commit_version(3..4, []);
    harness.publish_update(0..4, &update);
    assert!(
        harness
            .fetch_object(robot.create_query(), Selection::Nothing)
            .is_ok()
    );
    harness.publish_update(4..5, &update);
    assert_eq!(
        harness.fetch_object(robot.create_query(), Selection::Nothing),
        Err(RefusalReason::NoGrant)
    );
}

#[test]
fn false_update_is_replaced_by_a_correct_one() {
    let out_of_range = Grant {
        index: GrantIndex(u32::MAX),
        ..create_grant(50)
    };
    let false_changes = [
        vec![],
        vec![(out_of_range.index, Some(out_of_range))],
        vec![(GrantIndex(3), Some(create_grant(4)))],
    ];
    for changes in false_changes {
        let mut harness = Harness::with_grants();
        let update = harness.commit_version(3..4, []);
        let mut false_update = update.clone();
        false_update.changes = changes;
        harness.publish_update(0..1, &false_update);
        harness.publish_update(1..4, &update);
        assert_eq!(
            harness.send_attestation(4),
            Err(FeedError::GrantMismatch {
                replica: ReplicaId(0),
                version: SiteVersion(2)
            })
        );
        assert_eq!(
            harness.renew_lease(&mut TestRobot::new(3)),
            Err(RefusalReason::NoGrant)
        );
        harness.renew_lease(&mut TestRobot::new(4)).unwrap();
    }
}

#[test]
fn skipped_versions_can_move_a_robot_to_a_lower_index() {
    let mut harness = Harness::with_grants();
    let skipped = harness.commit_version(2..10, []);
    harness
        .send_feed_message(3, FeedMessage::Update(skipped))
        .unwrap();
    let moved = Grant {
        index: GrantIndex(2),
        ..create_grant(9)
    };
    let update = harness.commit_version(0..0, [moved.clone()]);
    harness.publish_update(ALL, &update);
    let update = harness.renew_lease(&mut TestRobot::new(9)).unwrap();
    assert_eq!(update.site_change.unwrap().membership.grant, moved);
    assert_eq!(
        harness.renew_lease(&mut TestRobot::new(2)),
        Err(RefusalReason::NoGrant)
    );
}

#[test]
fn gap_is_repaired_despite_silent_and_byzantine_snapshot_sources() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(9));
    harness.renew_lease(&mut robot).unwrap();
    harness.commit_version(3..4, []);
    harness.send_attestations(ALL);
    let snapshot = harness.snapshot.clone();

    let silent = wait_for_snapshot_request(&mut harness, 0);
    let byzantine = wait_for_snapshot_request(&mut harness, 200);
    let mut false_snapshot = snapshot.clone();
    false_snapshot.grants.push(create_grant(3));
    let result = harness.send_feed_message(byzantine, FeedMessage::Snapshot(false_snapshot));
    assert!(matches!(result, Err(FeedError::GrantMismatch { .. })));
    let correct = wait_for_snapshot_request(&mut harness, 0);
    assert!(correct != silent && correct != byzantine);

    // The site changes again before the snapshot arrives.
    harness.revoke_grants(4..5);
    harness
        .send_feed_message(correct, FeedMessage::Snapshot(snapshot))
        .unwrap();
    assert_eq!(
        harness
            .renew_lease(&mut robot)
            .unwrap()
            .site_change
            .unwrap()
            .headers
            .len(),
        2
    );
    assert_eq!(
        harness.renew_lease(&mut TestRobot::new(3)),
        Err(RefusalReason::NoGrant)
    );
    harness.advance_time(5000);
    assert_eq!(harness.take_feed_requests(), []);
}

#[test]
fn unrequested_and_unlinked_snapshots_are_rejected() {
    let mut harness = Harness::with_grants();
    harness.commit_version(3..4, []);
    let mut snapshot = harness.snapshot.clone();
    // No feed is suspended while only five are connected.
    (5..7).for_each(|replica| harness.gateway.handle_disconnected(ReplicaId(replica)));
    assert_eq!(
        harness.send_feed_message(0, FeedMessage::Snapshot(snapshot.clone())),
        Err(FeedError::UnexpectedSnapshot)
    );
    harness.send_attestations(ALL);
    let replica = wait_for_snapshot_request(&mut harness, 0);
    snapshot.headers[1].grant_root = Digest::ZERO;
    assert_eq!(
        harness.send_feed_message(replica, FeedMessage::Snapshot(snapshot)),
        Err(FeedError::InvalidSnapshotHeaders)
    );
}
