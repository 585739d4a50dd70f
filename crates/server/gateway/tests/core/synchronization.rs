//! Rebuilding the grants from updates and deltas.

use qlease_core::feed::FeedMessage;
use qlease_core::feed::delta::{DeltaRequest, DeltaSuffix, SiteDelta};
use qlease_core::radio::{RefusalReason, Selection};
use qlease_core::{Digest, Grant, GrantIndex, ReplicaId, SiteVersion, codec};
use qlease_fixtures::create_grant;
use qlease_gateway::FeedError;

use crate::harness::{ALL, Harness, TestRobot};

/// Waits for `duration_ms`, and returns the replica that was asked for a delta, with its answer.
#[track_caller]
fn expect_delta(harness: &mut Harness, duration_ms: u64) -> (u8, SiteDelta) {
    match harness.prepare_delta(duration_ms) {
        Some((replica, FeedMessage::Delta(delta))) => (replica, delta),
        answer => panic!("expected a delta, got {answer:?}"),
    }
}

/// Returns a gateway that has the first chunk of an import of 2,000 robots into its site of 40.
fn start_import() -> Harness {
    let mut harness = Harness::with_grants();
    harness.commit_version(3..4, (40..2040).map(create_grant));
    harness.send_attestations(ALL);
    assert!(harness.answer_delta_request());
    harness
}

fn request_lease(harness: &mut Harness, index: u32) -> Result<(), RefusalReason> {
    // Each address has its own rate limit.
    harness.address = (index.to_be_bytes(), 1000).into();
    harness.renew_lease(&mut TestRobot::new(index)).map(drop)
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
    let (_, membership) = update.site_change.unwrap().resolve_own_grant(None).unwrap();
    assert_eq!(membership.grant, moved);
    assert_eq!(
        harness.renew_lease(&mut TestRobot::new(2)),
        Err(RefusalReason::NoGrant)
    );
}

#[test]
fn gap_is_repaired_despite_silent_and_byzantine_delta_sources() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(9));
    harness.renew_lease(&mut robot).unwrap();
    harness.commit_version(3..4, []);
    harness.send_attestations(ALL);

    let (silent, _) = expect_delta(&mut harness, 0);
    let (byzantine, mut false_delta) = expect_delta(&mut harness, 200);
    false_delta.deletions = Default::default();
    let result = harness.send_feed_message(byzantine, FeedMessage::Delta(false_delta));
    assert!(matches!(result, Err(FeedError::GrantMismatch { .. })));
    let (correct, delta) = expect_delta(&mut harness, 0);
    assert!(correct != silent && correct != byzantine);

    // The site changes again before the delta arrives.
    harness.revoke_grants(4..5);
    harness
        .send_feed_message(correct, FeedMessage::Delta(delta))
        .unwrap();
    let update = harness.renew_lease(&mut robot).unwrap();
    assert_eq!(update.site_change.unwrap().headers.len(), 2);
    assert_eq!(request_lease(&mut harness, 3), Err(RefusalReason::NoGrant));
    harness.advance_time(5000);
    assert_eq!(harness.take_feed_requests(), []);
}

#[test]
fn unrequested_and_unlinked_deltas_are_rejected() {
    let mut harness = Harness::with_grants();
    harness.commit_version(3..4, []);
    harness.commit_version(4..5, []);
    // No feed is suspended while only five are connected.
    (5..7).for_each(|replica| harness.gateway.handle_disconnected(ReplicaId(replica)));
    let delta = (harness.table).answer_request(harness.now, &DeltaRequest::WHOLE_SITE);
    assert_eq!(
        harness.send_feed_message(0, delta),
        Err(FeedError::UnexpectedDelta)
    );
    harness.send_attestations(ALL);
    let (replica, mut delta) = expect_delta(&mut harness, 0);
    delta.headers[0].grant_root = Digest::ZERO;
    assert_eq!(
        harness.send_feed_message(replica, FeedMessage::Delta(delta)),
        Err(FeedError::InvalidDeltaHeaders)
    );
}

#[test]
fn import_is_served_to_known_robots_after_its_first_chunk() {
    let mut harness = start_import();
    for index in [0, 31, 32, 39, 40, 150] {
        request_lease(&mut harness, index).unwrap();
    }
    assert_eq!(request_lease(&mut harness, 3), Err(RefusalReason::NoGrant));
    // Neither robot is known to lack a grant.
    for index in [2039, 2040] {
        assert_eq!(
            request_lease(&mut harness, index),
            Err(RefusalReason::NotReady)
        );
    }
    while harness.answer_delta_request() {}
    request_lease(&mut harness, 2039).unwrap();
    assert_eq!(
        request_lease(&mut harness, 2040),
        Err(RefusalReason::NoGrant)
    );
}

#[test]
fn revocation_during_an_import_needs_a_chunk_only_if_its_grant_is_missing() {
    let mut harness = start_import();
    harness.revoke_grants(5..6);
    assert_eq!(request_lease(&mut harness, 5), Err(RefusalReason::NoGrant));
    request_lease(&mut harness, 6).unwrap();
    harness.revoke_grants(2000..2001);
    assert!(harness.answer_delta_request());
    request_lease(&mut harness, 6).unwrap();
    assert_eq!(
        request_lease(&mut harness, 2001),
        Err(RefusalReason::NotReady)
    );
    while harness.answer_delta_request() {}
    assert_eq!(
        request_lease(&mut harness, 2000),
        Err(RefusalReason::NoGrant)
    );
}

#[test]
fn large_change_of_the_prefix_repeats_no_other_chunk() {
    let mut harness = start_import();
    assert!(harness.answer_delta_request() && harness.answer_delta_request());
    let changed_grants = (0..300).map(|index| Grant {
        key_hash: Digest::ZERO,
        ..create_grant(index)
    });
    harness.commit_version(0..0, changed_grants);
    harness.send_attestations(ALL);
    let mut indexes = Vec::new();
    while let Some((replica, FeedMessage::Delta(delta))) = harness.prepare_delta(0) {
        indexes.extend(delta.grants.iter().map(|grant| grant.index.0));
        harness
            .send_feed_message(replica, FeedMessage::Delta(delta))
            .unwrap();
    }
    assert!(
        indexes.iter().is_sorted() && !indexes.contains(&500),
        "{indexes:?}"
    );
    request_lease(&mut harness, 2039).unwrap();
}

#[test]
fn change_of_every_robots_zones_is_one_small_chunk() {
    let mut harness = start_import();
    while harness.answer_delta_request() {}
    let grants = harness
        .snapshot
        .grants
        .clone()
        .into_iter()
        .map(|grant| Grant {
            zones: [qlease_core::ZoneId(9)].into_iter().collect(),
            version: 2,
            ..grant
        });
    harness.commit_version(0..0, grants.take(2000));
    harness.send_attestations(ALL);
    let (replica, delta) = expect_delta(&mut harness, 0);
    assert!(codec::encode(&delta).len() < 1000);
    harness
        .send_feed_message(replica, FeedMessage::Delta(delta))
        .unwrap();
    request_lease(&mut harness, 1000).unwrap();
}

fn reinstate_robots(harness: &mut Harness, indexes: std::ops::Range<u32>) {
    let grants = indexes.map(|index| Grant {
        version: 3,
        ..create_grant(index)
    });
    harness.commit_version(0..0, grants);
    harness.send_attestations(ALL);
}

#[test]
fn reinstatement_of_most_robots_is_one_small_chunk() {
    let mut harness = start_import();
    while harness.answer_delta_request() {}
    harness.revoke_grants(10..2000);
    reinstate_robots(&mut harness, 10..2000);
    let (replica, delta) = expect_delta(&mut harness, 0);
    assert!(codec::encode(&delta).len() < 1000);
    harness
        .send_feed_message(replica, FeedMessage::Delta(delta))
        .unwrap();
    request_lease(&mut harness, 1000).unwrap();
}

#[test]
fn reinstatement_of_robots_that_the_gateway_never_saw_costs_one_request_and_blames_no_replica() {
    let mut harness = Harness::with_grants();
    harness.commit_version(0..0, (40..100).map(create_grant));
    harness.commit_version(40..100, []);
    harness.send_attestations(ALL);
    assert!(harness.answer_delta_request());
    reinstate_robots(&mut harness, 40..100);
    assert!(harness.answer_delta_request());
    assert_eq!(request_lease(&mut harness, 50), Err(RefusalReason::NoGrant));
    assert!(harness.answer_delta_request());
    request_lease(&mut harness, 50).unwrap();
}

#[test]
fn false_chunks_change_no_grant() {
    let falsifications: [fn(&mut SiteDelta); 6] = [
        |delta| drop(delta.grants.remove(0)),
        |delta| delta.grants[0].version += 1,
        // The root does not cover a deletion in the suffix.
        |delta| delta.deletions = [GrantIndex(2000)].into_iter().collect(),
        |delta| delta.suffix = DeltaSuffix::EmptyFrom(GrantIndex(2040)),
        |delta| delta.suffix = DeltaSuffix::Subtrees(Default::default()),
        |delta| {
            delta.grants.push(Grant {
                index: GrantIndex(u32::MAX),
                ..create_grant(0)
            })
        },
    ];
    for (index, falsify_delta) in falsifications.into_iter().enumerate() {
        let mut harness = start_import();
        let (replica, mut delta) = expect_delta(&mut harness, 0);
        falsify_delta(&mut delta);
        let result = harness.send_feed_message(replica, FeedMessage::Delta(delta));
        assert!(
            matches!(result, Err(FeedError::GrantMismatch { .. })),
            "{index}: {result:?}"
        );
        request_lease(&mut harness, 39).unwrap();
        while harness.answer_delta_request() {}
        request_lease(&mut harness, 2000).unwrap();
    }
}

#[test]
fn frame_limit_grows_only_after_three_replicas_need_it() {
    let mut harness = Harness::with_grants();
    // 250 recent headers exceed the first limit.
    for _ in 0..250 {
        harness.commit_version(0..40, (0..40).map(create_grant));
        harness.commit_version(100_000..100_020, []);
    }
    harness.send_attestations(ALL);
    for _ in 0..3 {
        let (replica, answer) = harness.prepare_delta(0).unwrap();
        assert!(matches!(
            answer,
            FeedMessage::NoDelta {
                required_size: 24_577..
            }
        ));
        harness.send_feed_message(replica, answer).unwrap();
    }
    let (replica, answer) = harness.prepare_delta(0).unwrap();
    assert!(codec::encode(&answer).len() > 24 << 10);
    harness.send_feed_message(replica, answer).unwrap();
    request_lease(&mut harness, 0).unwrap();
}

/// Random imports, changes and deletions interleave with chunks, some of which arrive late.
#[test]
fn gateway_converges_and_proves_every_grant_that_it_serves() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..20 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut harness = Harness::with_grants();
        for version in 0..12 {
            let late_answer = harness.prepare_delta(0);
            let [deleted, changed] = [(); 2].map(|()| {
                let start = rng.random_range(0..1500);
                start..start + [0, 3, 700][rng.random_range(0..3)]
            });
            let grants = changed.map(|index| Grant {
                version: version + u64::from(index % 500),
                key_hash: Digest([version as u8 / 4; 32]),
                ..create_grant(index)
            });
            let update = FeedMessage::Update(harness.commit_version(deleted, grants));
            if codec::encode(&update).len() < 1000 {
                harness.send_feed_message(0, update).unwrap();
            }
            harness.send_attestations(ALL);
            if let Some((replica, answer)) = late_answer {
                harness.now += std::time::Duration::from_millis(90);
                harness.send_feed_message(replica, answer).unwrap();
            }
            for _ in 0..rng.random_range(0..3) {
                harness.answer_delta_request();
            }
        }
        for _ in 0..100 {
            harness.answer_delta_request();
            harness.advance_time(10);
            harness.answer_delta_request();
        }
        let grants = harness.snapshot.grants.clone();
        for index in (0..2200).step_by(97) {
            let has_grant = grants.iter().any(|grant| grant.index.0 == index);
            let expected = has_grant.then_some(()).ok_or(RefusalReason::NoGrant);
            assert_eq!(
                request_lease(&mut harness, index),
                expected,
                "seed {seed}, index {index}"
            );
        }
    }
}
