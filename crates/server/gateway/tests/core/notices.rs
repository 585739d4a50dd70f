//! Removal notices.

use qlease_core::feed::FeedMessage;
use qlease_core::radio::Selection;
use qlease_core::session::ProofKind::{Answer, Refresh, Request};
use qlease_core::session::{PeerName, ProofItem, SessionRequest, SyncKind};
use qlease_core::{Grant, GrantIndex, SiteVersion};
use qlease_fixtures::create_grant;

use crate::harness::{ALL, TestRobot};
use crate::scripted_fleet::{ScriptedFleet, create_keyed_grant, create_proof_item};

#[test]
fn notice_goes_twice_to_the_robot_and_the_holders_of_its_proofs_even_if_revoked() {
    let mut fleet = ScriptedFleet::new(5);
    fleet.send_proof(0, 3, Answer);
    fleet.take_deliveries(2000);
    fleet.send_proof(0, 1, Answer);
    fleet.take_deliveries(1000);
    fleet.send_proof(0, 2, Refresh);
    fleet.harness.revoke_grants(0..2);
    // Robot 2 has not been sent the proof, and never is.
    let expected = ["0: Removed 0 v2", "1: Removed 0 v2, Removed 1 v2"];
    fleet.assert_deliveries(0, &expected);
    fleet.assert_deliveries(59, &[]);
    fleet.assert_deliveries(1, &expected);
    fleet.assert_deliveries(5000, &[]);
}

#[test]
fn notice_is_in_every_delivery_until_it_is_acknowledged_or_the_proof_has_expired() {
    let mut fleet = ScriptedFleet::new(4);
    for holder in [1, 2] {
        fleet.send_proof(0, holder, Answer);
    }
    fleet.take_deliveries(0);
    fleet.harness.revoke_grants(0..1);
    fleet.take_deliveries(1000);
    fleet.template.notice_version = SiteVersion(2);
    fleet.send_items(1, []);
    for expected in [
        [
            "1: Grant 3 v1, Answer 3",
            "2: Grant 3 v1, Answer 3, Removed 0 v2",
        ],
        ["1: Answer 3", "2: Answer 3"],
    ] {
        for holder in [1, 2] {
            fleet.send_proof(3, holder, Answer);
        }
        fleet.assert_deliveries(2000, &expected);
    }
}

#[test]
fn items_from_and_for_a_removed_robot_get_a_notice_in_reply() {
    let mut fleet = ScriptedFleet::new(2);
    fleet.harness.revoke_grants(0..1);
    fleet.take_deliveries(3000);
    fleet.send_proof(0, 1, Request);
    fleet.send_proof(1, 0, Request);
    let peer = PeerName::Id(create_grant(9).robot);
    fleet.send_items(
        1,
        [ProofItem {
            peer,
            ..create_proof_item(9, Request)
        }],
    );
    fleet.assert_deliveries(0, &["0: Removed 0 v2", "1: Removed 0 v2, Removed 9 v2"]);
    let request = fleet
        .harness
        .create_request(TestRobot::new(0).create_query(), Selection::All);
    fleet.send_request(0, &SessionRequest::Object(request));
    fleet.assert_deliveries(1000, &["0: Removed 0 v2"]);
}

#[test]
fn notice_needs_equal_updates_of_three_replicas_but_no_certificate() {
    let mut fleet = ScriptedFleet::new(2);
    let update = fleet.harness.commit_version(0..1, []);
    let mut false_update = update.clone();
    false_update.changes.push((GrantIndex(1), None));
    for (replica, update) in [
        (0, &false_update),
        (0, &false_update),
        (1, &false_update),
        (1, &false_update),
        (2, &update),
        (3, &update),
        (4, &update),
    ] {
        fleet.assert_deliveries(0, &[]);
        // A repetition on one connection would suspend the feed.
        fleet
            .harness
            .gateway
            .handle_connected(qlease_core::ReplicaId(replica));
        fleet
            .harness
            .send_feed_message(replica, FeedMessage::Update(update.clone()))
            .unwrap();
    }
    fleet.assert_deliveries(100, &["0: Removed 0 v2"; 2]);
    // The unacknowledged notice answers the sync.
    fleet.send_proof(0, 1, Answer);
    fleet.assert_deliveries(0, &["0: Removed 0 v2"]);
    fleet.harness.send_attestations(2..7);
    fleet.assert_deliveries(1000, &[]);
}

#[test]
fn robot_that_keeps_a_grant_causes_no_notice() {
    for grant in [
        Grant {
            version: 2,
            ..create_keyed_grant(0, 0)
        },
        Grant {
            index: GrantIndex(5),
            ..create_keyed_grant(0, 0)
        },
        create_keyed_grant(0, 9),
    ] {
        let mut fleet = ScriptedFleet::new(2);
        fleet.send_proof(0, 1, Answer);
        fleet.assert_deliveries(0, &["1: Grant 0 v1, Answer 0"]);
        let update = fleet.harness.commit_version(0..1, [grant]);
        fleet.harness.publish_update(ALL, &update);
        fleet.assert_deliveries(1000, &[]);
    }
}

#[test]
fn notices_beyond_one_datagram_all_arrive() {
    let mut fleet = ScriptedFleet::new(151);
    for sender in 1..151 {
        fleet.send_proof(sender, 0, Answer);
    }
    fleet.take_deliveries(0);
    fleet.harness.revoke_grants(1..151);
    let mut deliveries = fleet.take_deliveries(0);
    deliveries.retain(|(recipient, _)| *recipient == 0);
    let item_counts = Vec::from_iter(deliveries.iter().map(|(_, delivery)| delivery.items.len()));
    assert_eq!((item_counts.len(), item_counts.iter().sum()), (2, 150));
}

#[test]
fn session_that_replaces_another_gets_deliveries_and_notices() {
    let mut fleet = ScriptedFleet::new(2);
    fleet.send_proof(1, 0, Refresh);
    let update = fleet
        .harness
        .commit_version(0..1, [create_keyed_grant(0, 9)]);
    fleet.harness.publish_update(ALL, &update);
    fleet.sessions[0] = fleet.open_session(0, 9).unwrap();
    fleet.send_items(0, []);
    fleet.send_proof(1, 0, Answer);
    fleet.assert_deliveries(1000, &["0: Grant 1 v1, Answer 1"]);
    fleet.harness.revoke_grants(1..2);
    fleet.assert_deliveries(0, &["0: Removed 1 v3", "1: Removed 1 v3"]);
}

#[test]
fn evicted_session_leaves_no_deadline_and_its_successor_gets_deliveries() {
    let mut fleet = ScriptedFleet::new(3);
    fleet.take_deliveries(3_600_000);
    // The cookies have expired.
    for index in [0, 2] {
        fleet.sessions[index as usize] = fleet.open_session(index, index).unwrap();
    }
    fleet.harness.revoke_grants(0..2);
    fleet.take_deliveries(0);
    let update = fleet
        .harness
        .commit_version(0..0, [create_keyed_grant(3, 3)]);
    fleet.harness.publish_update(ALL, &update);
    let session = fleet.open_session(3, 3).unwrap();
    fleet.sessions.push(session);
    fleet.send_items(3, []);
    fleet.send_proof(2, 3, Answer);
    fleet.send_proof(0, 3, Answer);
    fleet.assert_deliveries(1000, &["3: Grant 2 v1, Answer 2"]);
}

#[test]
fn forged_updates_block_a_robot_for_one_lease_duration() {
    let mut fleet = ScriptedFleet::new(2);
    let update = FeedMessage::Update(fleet.harness.commit_version(0..1, []));
    for replica in 0..3 {
        fleet
            .harness
            .send_feed_message(replica, update.clone())
            .unwrap();
    }
    fleet.assert_deliveries(3100, &["0: Removed 0 v2"; 2]);
    fleet.harness.send_extensions(ALL);
    fleet.send_proof(0, 1, Answer);
    fleet.assert_deliveries(0, &["1: Grant 0 v1, Answer 0"]);
}

#[test]
fn waiting_refresh_of_a_removed_robot_is_discarded_and_one_for_it_is_refused() {
    let mut fleet = ScriptedFleet::with_primary(2);
    fleet.send_proof(0, 1, Refresh);
    fleet.harness.revoke_grants(0..1);
    fleet.take_deliveries(100);
    fleet.send_kind(1, SyncKind::Scheduled);
    fleet.assert_deliveries(0, &["1: "]);
    fleet.send_proof(1, 0, Refresh);
    fleet.assert_deliveries(0, &["1: Removed 0 v2"]);
}

/// Lets each of `replicas` announce the revocation of robot 0 in `version`.
fn announce_revocation(fleet: &mut ScriptedFleet, replicas: &[u8], version: u64) {
    for &replica in replicas {
        let message = FeedMessage::PendingRevocations {
            version: SiteVersion(version),
            indexes: vec![GrantIndex(0); 3],
        };
        fleet.harness.send_feed_message(replica, message).unwrap();
    }
}

#[test]
fn pending_revocation_needs_three_replicas_within_a_second_and_is_noticed_once() {
    let mut fleet = ScriptedFleet::new(3);
    fleet.send_proof(0, 1, Answer);
    announce_revocation(&mut fleet, &[2], 1);
    fleet.take_deliveries(1000);
    announce_revocation(&mut fleet, &[0, 1, 0, 1], 1);
    announce_revocation(&mut fleet, &[0, 1], 2);
    fleet.assert_deliveries(0, &[]);
    announce_revocation(&mut fleet, &[3, 4], 1);
    let expected = ["0: Removed 0 v2 pending", "1: Removed 0 v2 pending"];
    fleet.assert_deliveries(0, &expected);
    fleet.assert_deliveries(60, &expected);
    fleet.harness.revoke_grants(5..6);
    fleet.harness.revoke_grants(0..1);
    fleet.assert_deliveries(500, &[]);
    // A repetition after the block still names the predicted version, which has the grant.
    fleet.send_proof(2, 1, Answer);
    fleet.assert_deliveries(0, &["1: Grant 2 v1, Answer 2, Removed 0 v2 pending"]);
}

#[test]
fn lagging_replica_and_two_liars_cause_no_notice_for_a_reinstated_robot() {
    let mut fleet = ScriptedFleet::new(2);
    fleet.harness.revoke_grants(0..1);
    let update = fleet
        .harness
        .commit_version(0..0, [create_keyed_grant(0, 0)]);
    fleet.harness.publish_update(ALL, &update);
    fleet.take_deliveries(5000);
    announce_revocation(&mut fleet, &[0, 1], 3);
    announce_revocation(&mut fleet, &[2], 1);
    fleet.assert_deliveries(100, &[]);
    announce_revocation(&mut fleet, &[3], 3);
    fleet.assert_deliveries(0, &["0: Removed 0 v4 pending"]);
}

#[test]
fn proofs_of_a_robot_whose_revocation_was_rejected_resume_after_a_lease_duration() {
    let mut fleet = ScriptedFleet::new(2);
    announce_revocation(&mut fleet, &[0, 1, 2], 1);
    fleet.take_deliveries(2900);
    fleet.harness.send_attestations(ALL);
    fleet.send_proof(0, 1, Answer);
    fleet.assert_deliveries(0, &["0: Removed 0 v2 pending"]);
    fleet.take_deliveries(200);
    fleet.harness.send_attestations(ALL);
    fleet.send_proof(0, 1, Answer);
    fleet.assert_deliveries(0, &["1: Grant 0 v1, Answer 0"]);
}
