//! Large updates that arrive as shards.

use std::ops::Range;

use qlease_core::feed::{FeedMessage, FeedRequest, SiteUpdate};
use qlease_core::radio::RefusalReason;
use qlease_core::{ReplicaId, codec};
use qlease_fixtures::create_grant;
use qlease_gateway::{FeedError, Violation};
use qlease_replica::sharded_update::ShardedUpdate;

use crate::harness::{ALL, Harness, TestRobot};

fn commit_import(harness: &mut Harness) -> SiteUpdate {
    harness.commit_version(0..0, (40..1000).map(create_grant))
}

pub(crate) fn create_shard_messages(
    harness: &Harness,
    replica: u8,
    update: &SiteUpdate,
) -> [FeedMessage; 2] {
    let sharded = ShardedUpdate::from_update(update, &harness.cluster.bundle).unwrap();
    sharded.create_messages(ReplicaId(replica))
}

fn send_shards(harness: &mut Harness, replicas: impl IntoIterator<Item = u8>, update: &SiteUpdate) {
    for replica in replicas {
        for message in create_shard_messages(harness, replica, update) {
            harness.send_feed_message(replica, message).unwrap();
        }
    }
}

fn send_manifests(harness: &mut Harness, replicas: Range<u8>, update: &SiteUpdate) {
    for replica in replicas {
        let [manifest, _] = create_shard_messages(harness, replica, update);
        harness.send_feed_message(replica, manifest).unwrap();
    }
}

fn has_snapshot_request(harness: &mut Harness, duration_ms: u64) -> bool {
    harness.advance_time(duration_ms);
    let requests = harness.take_feed_requests();
    requests
        .iter()
        .any(|(_, request)| *request == FeedRequest::GetSnapshot)
}

#[test]
fn all_shards_are_smaller_than_one_and_a_half_updates() {
    let mut harness = Harness::with_grants();
    let update = commit_import(&mut harness);
    let messages = ALL.flat_map(|replica| create_shard_messages(&harness, replica, &update));
    let size: usize = messages.map(|message| codec::encode(&message).len()).sum();
    assert!(size < codec::encode(&update).len() * 3 / 2);
}

#[test]
fn update_with_a_removal_is_not_sharded() {
    let mut harness = Harness::with_grants();
    let update = harness.commit_version(3..4, (40..1000).map(create_grant));
    assert!(ShardedUpdate::from_update(&update, &harness.cluster.bundle).is_none());
}

#[test]
fn any_five_correct_shards_restore_an_update_despite_two_forged_ones() {
    for liars in ALL.flat_map(|first| (0..first).map(move |second| [first, second])) {
        let mut harness = Harness::with_grants();
        let update = commit_import(&mut harness);
        let mut forged = update.clone();
        forged.changes.pop();
        send_shards(&mut harness, liars, &forged);
        harness.send_attestations(ALL);
        send_shards(&mut harness, ALL.filter(|id| !liars.contains(id)), &update);
        harness.renew_lease(&mut TestRobot::new(999)).unwrap();
    }
}

#[test]
fn shard_that_contradicts_its_manifest_is_discarded() {
    let mut harness = Harness::with_grants();
    let update = commit_import(&mut harness);
    send_manifests(&mut harness, 0..1, &update);
    let [_, other_shard] = create_shard_messages(&harness, 1, &update);
    assert!(matches!(
        harness.send_feed_message(0, other_shard),
        Err(FeedError::Suspended(Violation::InvalidFrame, _))
    ));
    send_shards(&mut harness, 1..6, &update);
    harness.send_attestations(1..6);
    harness.renew_lease(&mut TestRobot::new(999)).unwrap();
}

#[test]
fn revocation_that_precedes_the_last_shard_links_to_the_restored_update() {
    let mut harness = Harness::with_grants();
    let update = commit_import(&mut harness);
    send_shards(&mut harness, 0..4, &update);
    let revocation = harness.commit_version(3..4, []);
    harness.publish_update(0..1, &revocation);
    harness.send_attestations(1..5);
    send_shards(&mut harness, [6], &update);
    assert_eq!(
        harness.renew_lease(&mut TestRobot::new(3)),
        Err(RefusalReason::NoGrant)
    );
    harness.renew_lease(&mut TestRobot::new(999)).unwrap();
}

#[test]
fn snapshot_waits_only_while_three_feeds_owe_a_shard() {
    let mut harness = Harness::with_grants();
    let update = commit_import(&mut harness);
    send_manifests(&mut harness, 0..3, &update);
    harness.send_attestations(ALL);
    assert!(!has_snapshot_request(&mut harness, 1000));
    harness.gateway.handle_disconnected(ReplicaId(2));
    assert!(has_snapshot_request(&mut harness, 0));
}

#[test]
fn last_two_senders_get_the_duration_of_the_transfer_and_at_most_two_seconds() {
    for (duration_ms, expected_delay_ms) in [(10, 10), (5000, 2000)] {
        let mut harness = Harness::with_grants();
        let update = commit_import(&mut harness);
        send_manifests(&mut harness, 0..3, &update);
        harness.send_attestations(ALL);
        // The runtime calls `handle_timeout` after every message.
        for delay_ms in [0, duration_ms] {
            harness.advance_time(delay_ms);
            harness
                .gateway
                .handle_timeout(harness.now, &mut Default::default());
        }
        let [_, shard] = create_shard_messages(&harness, 2, &update);
        harness.send_feed_message(2, shard).unwrap();
        assert!(!has_snapshot_request(&mut harness, expected_delay_ms - 1));
        assert!(has_snapshot_request(&mut harness, 1));
    }
}
