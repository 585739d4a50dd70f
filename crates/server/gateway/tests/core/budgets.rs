//! Which feeds a gateway suspends, and when it resumes them.

use std::time::Duration;

use qlease_core::feed::FeedMessage;
use qlease_core::feed::delta::DeltaRequest;
use qlease_core::{AttestationStatement, Digest, ReplicaId, TimeStatement, WallTime, codec};
use qlease_fixtures::create_grant;
use qlease_gateway::FeedError;

use crate::harness::{ALL, Harness, STEP_MS, TestRobot};

/// What the smallest supported uplink, 2 Mbit/s, carries in the 300 ms of a renewal (P5).
const BURST_SIZE_MAX: usize = 250 * 300;

/// Nearly the most grants that a replica sends as an update.
const LARGE_UPDATE: std::ops::Range<u32> = 40..100;

fn list_suspended(harness: &Harness) -> Vec<u8> {
    ALL.filter(|&replica| harness.gateway.is_feed_suspended(ReplicaId(replica)))
        .collect()
}

fn run_steps(harness: &mut Harness, step_count: u32, mut send_messages: impl FnMut(&mut Harness)) {
    for _ in 0..step_count {
        harness.advance_time(STEP_MS);
        send_messages(harness);
    }
}

/// Returns a gateway after replicas 0 and 1 have signed in each of three steps.
fn suspend_two_replicas() -> Harness {
    let mut harness = Harness::with_grants();
    run_steps(&mut harness, 3, |harness| {
        (0..2).for_each(|replica| drop(harness.send_attestation(replica)));
        harness.send_extensions(2..7);
    });
    assert_eq!(list_suspended(&harness), [0, 1]);
    harness
}

#[test]
fn replicas_that_sign_at_every_step_are_suspended_for_30_s() {
    let mut harness = suspend_two_replicas();
    for index in 0..6 {
        assert_eq!(list_suspended(&harness), [0, 1]);
        let update = harness.commit_version(index..index + 1, []);
        harness.publish_update(2..7, &update);
        run_steps(&mut harness, 100, |harness| harness.send_extensions(2..7));
        harness.renew_lease(&mut TestRobot::new(30)).unwrap();
    }
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn suspensions_end_when_the_other_replicas_are_no_quorum() {
    let mut harness = suspend_two_replicas();
    harness.gateway.handle_disconnected(ReplicaId(6));
    harness.advance_time(0);
    assert_eq!(list_suspended(&harness), [0_u8; 0]);

    let mut harness = suspend_two_replicas();
    run_steps(&mut harness, 39, |harness| harness.send_extensions(2..6));
    assert_eq!(list_suspended(&harness), [0, 1]);
    run_steps(&mut harness, 1, |harness| harness.send_extensions(2..6));
    (0..2).for_each(|replica| harness.gateway.handle_connected(ReplicaId(replica)));
    run_steps(&mut harness, 40, |harness| {
        harness.send_attestations(0..1);
        harness.send_extensions(2..6);
    });
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
    let mut robot = TestRobot::new(3);
    harness.renew_lease(&mut robot).unwrap();
    assert_eq!(robot.query.expiry, harness.compute_expiry());
}

#[test]
fn flood_of_valid_messages_is_suspended() {
    let mut harness = Harness::with_grants();
    let update = harness.commit_version(0..0, (40..80).map(create_grant));
    run_steps(&mut harness, 60, |harness| {
        harness
            .send_feed_message(3, FeedMessage::Update(update.clone()))
            .ok();
        harness.send_extensions(ALL);
    });
    assert_eq!(list_suspended(&harness), [3]);
}

#[test]
fn large_update_suspends_neither_its_first_nor_its_last_sender() {
    let mut harness = Harness::with_grants();
    let update = FeedMessage::Update(harness.commit_version(0..0, LARGE_UPDATE.map(create_grant)));
    for (replicas, step_count) in [(0..1, 9), (1..6, 15), (6..7, 60)] {
        replicas.for_each(|replica| harness.send_feed_message(replica, update.clone()).unwrap());
        run_steps(&mut harness, step_count, |harness| {
            harness.send_extensions(ALL)
        });
    }
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

/// Returns a gateway whose replicas sign at every step.
fn create_harness_with_short_chains() -> Harness {
    let mut harness = Harness::with_grants();
    harness.chain_length = 1;
    harness.revoke_grants(0..1);
    harness
}

#[test]
fn cluster_without_chains_keeps_all_feeds() {
    let mut harness = create_harness_with_short_chains();
    run_steps(&mut harness, 40, |harness| harness.send_attestations(ALL));
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn replica_that_abandons_its_chain_is_suspended_at_once() {
    let mut harness = Harness::with_grants();
    let (header_hash, expiry) = (
        harness.get_header().compute_hash(),
        harness.compute_expiry(),
    );
    let attestation =
        AttestationStatement::new(&harness.cluster.bundle, ReplicaId(2), header_hash, expiry)
            .sign(&harness.cluster.attestation_keys[2]);
    harness
        .send_feed_message(
            2,
            FeedMessage::Attestation {
                header_hash,
                attestation,
            },
        )
        .unwrap_err();
    assert_eq!(list_suspended(&harness), [2]);
}

#[test]
fn backlog_of_a_stalled_feed_causes_no_suspension() {
    let (mut harness, mut backlog) = (Harness::with_grants(), Vec::new());
    for index in 0..40 {
        let update = harness.commit_version(index..index + 1, []);
        harness.publish_update(1..7, &update);
        backlog.extend([FeedMessage::Update(update), harness.sign_attestation(0)]);
        run_steps(&mut harness, 5, |harness| harness.send_extensions(1..7));
    }
    for message in backlog {
        harness.send_feed_message(0, message).unwrap();
    }
    run_steps(&mut harness, 40, |harness| harness.send_extensions(ALL));
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn attestations_that_overtake_the_backlog_of_updates_cause_no_suspension() {
    let (mut harness, mut attestations) = (Harness::with_grants(), Vec::new());
    for index in 0..10 {
        let update = harness.commit_version(index..index + 1, []);
        harness.publish_update(1..7, &update);
        attestations.push(harness.sign_attestation(0));
        run_steps(&mut harness, 5, |harness| harness.send_extensions(1..7));
    }
    for attestation in attestations {
        harness.send_feed_message(0, attestation).unwrap();
    }
}

#[test]
fn large_update_during_a_pause_causes_no_suspension_but_its_replay_does() {
    let mut harness = Harness::with_grants();
    let update = harness.commit_version(0..0, LARGE_UPDATE.map(create_grant));
    harness.publish_update(1..7, &update);
    run_steps(&mut harness, 150, |harness| harness.send_extensions(1..7));
    let mut size = 0;
    while list_suspended(&harness).is_empty() {
        harness.gateway.handle_connected(ReplicaId(0));
        drop(harness.send_feed_message(0, FeedMessage::Update(update.clone())));
        size += codec::encode(&update).len();
        assert!(size <= BURST_SIZE_MAX, "the gateway read {size} bytes");
    }
    assert!(size > 2 * codec::encode(&update).len());
}

#[test]
fn uneven_backlog_after_a_pause_of_the_gateway_causes_no_suspension() {
    let (mut harness, mut backlog) = (create_harness_with_short_chains(), Vec::new());
    for step in 0..80 {
        harness.now += Duration::from_millis(STEP_MS);
        let replicas = if step % 20 == 0 { ALL } else { 0..2 };
        backlog.extend(replicas.map(|replica| (replica, harness.sign_attestation(replica))));
    }
    for (replica, message) in backlog {
        harness.send_feed_message(replica, message).unwrap();
    }
    run_steps(&mut harness, 60, |harness| harness.send_attestations(ALL));
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn replay_of_1500_versions_causes_no_suspension() {
    let (mut harness, mut backlog) = (Harness::with_grants(), Vec::new());
    for _ in 0..1500 {
        let update = harness.commit_version(0..1, [create_grant(0)]);
        harness.publish_update(1..6, &update);
        backlog.extend([FeedMessage::Update(update), harness.sign_attestation(0)]);
        harness.advance_time(STEP_MS);
    }
    for message in backlog {
        harness.send_feed_message(0, message).unwrap();
        assert_eq!(list_suspended(&harness), [0_u8; 0]);
    }
    run_steps(&mut harness, 40, |harness| harness.send_extensions(0..6));
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn early_large_update_causes_no_suspension() {
    let mut harness = Harness::with_grants();
    let update = FeedMessage::Update(harness.commit_version(0..0, LARGE_UPDATE.map(create_grant)));
    harness.send_feed_message(0, update.clone()).unwrap();
    run_steps(&mut harness, 100, |harness| harness.send_extensions(ALL));
    for replica in 1..3 {
        harness.send_feed_message(replica, update.clone()).unwrap();
    }
    run_steps(&mut harness, 40, |harness| harness.send_extensions(ALL));
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn flood_of_false_versions_gets_fewer_bytes_than_a_correct_feed() {
    let mut harness = Harness::with_grants();
    harness.chain_length = 2000;
    harness.revoke_grants(0..1);
    let mut update = harness.commit_version(0..0, (40..60).map(create_grant));
    let mut byte_count = 0;
    run_steps(&mut harness, 1200, |harness| {
        harness.send_extensions(1..6);
        harness.gateway.handle_connected(ReplicaId(0));
        while list_suspended(harness).is_empty() {
            update.header.version.0 += 1;
            byte_count += codec::encode(&update).len();
            // A correct feed has 4 kB a second at the default interval.
            assert!(byte_count < 60 * 4000);
            drop(harness.send_feed_message(0, FeedMessage::Update(update.clone())));
        }
    });
}

#[test]
fn chain_values_of_a_minute_long_pause_cause_no_suspension() {
    let (mut harness, mut backlog) = (Harness::with_grants(), Vec::new());
    harness.chain_length = 2000;
    harness.revoke_grants(0..1);
    for _ in 0..1200 {
        harness.now += Duration::from_millis(STEP_MS);
        backlog.push(harness.create_extension(0));
    }
    harness.send_extensions(1..7);
    for message in backlog {
        harness.send_feed_message(0, message).unwrap();
    }
    run_steps(&mut harness, 60, |harness| harness.send_extensions(ALL));
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn each_violation_on_the_connection_suspends_its_feed() {
    for index in 0..5 {
        let mut harness = Harness::with_grants();
        let announcement = FeedMessage::CurrentEpoch(harness.cluster.bundle.epoch);
        harness.send_feed_message(4, announcement).unwrap();
        let (bundle, nonce_root) = (&harness.cluster.bundle, Digest::ZERO);
        let time = TimeStatement::new(bundle, ReplicaId(4), nonce_root, WallTime::ZERO)
            .sign(&harness.cluster.attestation_keys[4]);
        let mut false_signature = codec::encode(&harness.sign_attestation(4));
        false_signature[500] ^= 1;
        let frames = [
            vec![0xff; 3],
            false_signature,
            codec::encode(&FeedMessage::Time { nonce_root, time }),
            codec::encode(
                &harness
                    .table
                    .answer_request(harness.now, &DeltaRequest::WHOLE_SITE),
            ),
            codec::encode(&FeedMessage::Update(
                harness.commit_version(0..0, (40..200).map(create_grant)),
            )),
        ];
        let result = harness
            .gateway
            .handle_feed_frame(harness.now, ReplicaId(4), &frames[index]);
        assert!(
            matches!(result, Err(FeedError::Suspended(..))),
            "frame {index}: {result:?}"
        );
        assert_eq!(list_suspended(&harness), [4]);
    }
}

#[test]
fn suspensions_outlast_a_key_rotation() {
    let mut harness = suspend_two_replicas();
    let change = harness.cluster.advance_epoch();
    harness.announce_epoch(2..7);
    harness.advance_time(800);
    harness.answer_change_request(&[change]);
    harness.advance_time(800);
    assert_eq!(list_suspended(&harness), [0, 1]);
}

#[test]
fn two_silent_replicas_suspend_no_other_in_a_burst_of_large_updates() {
    let mut harness = Harness::with_grants();
    for index in 0..20 {
        let update =
            harness.commit_version(0..0, (200 * index..200 * index + 200).map(create_grant));
        harness.publish_update(2..7, &update);
        harness.send_attestations(0..2);
        run_steps(&mut harness, 5, |harness| {
            harness.send_extensions(2..7);
            assert_eq!(list_suspended(harness), [0_u8; 0]);
        });
    }
}

#[test]
fn start_after_eight_key_rotations_causes_no_suspension() {
    let mut harness = Harness::new(qlease_fixtures::TestCluster::new(1));
    let changes = Vec::from_iter((0..8).map(|_| harness.cluster.advance_epoch()));
    for replica in ALL {
        let announcement = FeedMessage::CurrentEpoch(harness.cluster.bundle.epoch);
        harness.send_feed_message(replica, announcement).unwrap();
        harness.send_attestation(replica).unwrap();
    }
    // The first two sources are slow, so three send the first change.
    harness.advance_time(2000);
    let requests = harness.take_change_requests();
    assert_eq!(requests.len(), 3);
    for (replica, _) in requests {
        let change = FeedMessage::EpochChange(changes[0].clone());
        harness.send_feed_message(replica, change).unwrap();
    }
    (1..8).for_each(|_| harness.answer_change_request(&changes));
    run_steps(&mut harness, 40, |harness| harness.send_extensions(ALL));
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn two_replicas_that_skip_a_version_cancel_no_credit() {
    let mut harness = Harness::with_grants();
    let large = FeedMessage::Update(harness.commit_version(0..0, LARGE_UPDATE.map(create_grant)));
    let small = FeedMessage::Update(harness.commit_version(0..1, []));
    // Replica 2 is the nearest correct one. Replicas 0 and 1 confirm only its second update.
    let early = [(2, &large), (2, &small), (0, &small), (1, &small)];
    let late = (3..7).flat_map(|replica| [(replica, &large), (replica, &small)]);
    for (replica, message) in early.into_iter().chain(late) {
        harness.send_feed_message(replica, message.clone()).ok();
    }
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn suspension_for_volume_needs_five_fresh_feeds_and_ends_400_ms_after_them() {
    let mut harness = Harness::with_grants();
    for expected in [&[0][..], &[]] {
        harness.gateway.handle_connected(ReplicaId(0));
        for _ in 0..1000 {
            drop(harness.send_feed_message(0, FeedMessage::UnknownSite));
        }
        assert_eq!(list_suspended(&harness), expected);
        run_steps(&mut harness, 8, |harness| harness.send_extensions(1..5));
        assert_eq!(list_suspended(&harness), [0_u8; 0]);
    }
}

#[test]
fn creation_of_the_site_causes_no_suspension() {
    let mut harness = Harness::new(qlease_fixtures::TestCluster::new(1));
    let (header, changes) = (harness.get_header().clone(), Vec::new());
    harness.publish_update(ALL, &qlease_core::feed::SiteUpdate { header, changes });
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

#[test]
fn credit_for_large_updates_lasts_while_chain_values_precede_them() {
    let mut harness = Harness::with_grants();
    harness.chain_length = 2000;
    let updates = [(); 2].map(|()| {
        FeedMessage::Update(harness.commit_version(0..0, LARGE_UPDATE.map(create_grant)))
    });
    // Replica 0 delivers both versions, which are certified together. The others follow 30 s apart.
    for replica in 0..3 {
        for update in updates.clone() {
            harness.send_feed_message(replica, update).unwrap();
        }
        harness.send_attestations(ALL);
        run_steps(&mut harness, 600, |harness| harness.send_extensions(ALL));
    }
    harness.revoke_grants(0..1);
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

/// Volume proves no fault, so such a suspension must end 400 ms after the other feeds are no quorum.
#[test]
fn each_suspension_for_volume_ends_when_the_feed_is_needed() {
    let mut harness = Harness::with_grants();
    harness.chain_length = 2000;
    harness.revoke_grants(0..1);
    for _ in 0..4 {
        while list_suspended(&harness) == [0] {
            harness.advance_time(STEP_MS);
            harness.send_extensions(1..7);
        }
        harness.gateway.handle_connected(ReplicaId(0));
        for _ in 0..10_000 {
            harness.send_feed_message(0, FeedMessage::UnknownSite).ok();
        }
        assert_eq!(list_suspended(&harness), [0]);
    }
    for _ in 0..400 / STEP_MS {
        harness.advance_time(STEP_MS);
        harness.send_extensions(1..5);
    }
    assert_eq!(list_suspended(&harness), [0_u8; 0]);
}

/// Returns a gateway, and the messages of 200 versions that all replicas but 0 have sent to it.
fn create_backlog() -> (Harness, Vec<FeedMessage>) {
    let (mut harness, mut backlog) = (Harness::with_grants(), Vec::new());
    for _ in 0..200 {
        let update = harness.commit_version(0..1, [create_grant(0)]);
        harness.publish_update(1..7, &update);
        backlog.extend([FeedMessage::Update(update), harness.sign_attestation(0)]);
        harness.advance_time(STEP_MS);
    }
    (harness, backlog)
}

#[test]
fn replica_that_was_silent_cannot_send_a_burst_of_useless_messages() {
    let (mut harness, _) = create_backlog();
    let (message, mut size) = (harness.sign_attestation(0), 0);
    while list_suspended(&harness).is_empty() {
        size += codec::encode(&message).len();
        assert!(size <= BURST_SIZE_MAX, "the gateway read {size} bytes");
        harness.send_feed_message(0, message.clone()).ok();
        if harness.gateway.must_close_feed(ReplicaId(0)) {
            harness.gateway.handle_disconnected(ReplicaId(0));
            harness.gateway.handle_connected(ReplicaId(0));
        }
    }
}

#[test]
fn replica_that_skipped_an_import_cannot_send_a_burst_of_false_updates() {
    let mut harness = Harness::with_grants();
    let import = harness.commit_version(0..0, (40..10_000).map(create_grant));
    harness.publish_update(1..7, &import);
    let (mut update, mut size) = (harness.commit_version(0..0, (40..60).map(create_grant)), 0);
    while list_suspended(&harness).is_empty() && !harness.gateway.must_close_feed(ReplicaId(0)) {
        update.header.version.0 += 1;
        size += codec::encode(&update).len();
        assert!(size <= BURST_SIZE_MAX, "the gateway read {size} bytes");
        drop(harness.send_feed_message(0, FeedMessage::Update(update.clone())));
    }
}

#[test]
fn large_frame_with_an_uncommitted_update_closes_its_feed() {
    let mut harness = Harness::with_grants();
    let update = Harness::with_grants().commit_version(0..0, (40..40_000).map(create_grant));
    let (size, mut is_closed) = (codec::encode(&update).len(), false);
    assert!(size > BURST_SIZE_MAX);
    drop(harness.send_feed_message(0, FeedMessage::Update(update)));
    run_steps(&mut harness, 200, |harness| {
        is_closed |=
            list_suspended(harness) == [0] || harness.gateway.must_close_feed(ReplicaId(0));
        harness.send_extensions(u8::from(is_closed)..7);
    });
    assert!(is_closed, "the feed is open 10 s after {size} false bytes");
}

#[test]
fn large_backlog_closes_its_connection_only_beside_five_fresh_feeds() {
    for (fresh_replicas, should_close) in [(1..5, false), (1..6, true)] {
        let (mut harness, backlog) = create_backlog();
        run_steps(&mut harness, 10, |harness| {
            harness.send_extensions(fresh_replicas.clone())
        });
        for message in backlog {
            harness.send_feed_message(0, message).unwrap();
        }
        assert_eq!(harness.gateway.must_close_feed(ReplicaId(0)), should_close);
        if should_close {
            harness.gateway.handle_disconnected(ReplicaId(0));
            harness.gateway.handle_connected(ReplicaId(0));
            harness.send_attestations(0..1);
        }
        run_steps(&mut harness, 60, |harness| harness.send_extensions(0..5));
        harness.renew_lease(&mut TestRobot::new(3)).unwrap();
    }
}
