//! Quorum time (R7) and epoch changes (R11).

use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::radio::{
    GatewayMessage, OBJECT_SIZE_MAX, Query, RefusalReason, Request, Selection,
};
use qlease_core::{
    Digest, Epoch, ReplicaId, TimeCertificate, TimeNonce, TimeStatement, WallTime, codec,
};

use crate::harness::{ALL, Harness, TestRobot};

fn create_time_query(value: u16) -> Query {
    Query::Time {
        nonce: TimeNonce(u128::from(value).to_le_bytes()),
        access_point: Default::default(),
    }
}

fn send_signed_time(harness: &mut Harness, replica: u8, nonce_root: Digest) {
    let statement = TimeStatement::new(
        &harness.cluster.bundle,
        ReplicaId(replica),
        nonce_root,
        WallTime::from_millis(replica.into()),
    );
    let time = statement.sign(&harness.cluster.attestation_keys[usize::from(replica)]);
    harness
        .send_feed_message(replica, FeedMessage::Time { nonce_root, time })
        .unwrap();
}

/// Boots one robot each millisecond for 6 s. Like a replica, each feed answers only its latest time
/// request, whenever `is_answering(replica, time_ms)`. Returns the number of requests to each
/// replica, and the number of robots whose nonce was signed 1 s after their request.
fn boot_robots(is_answering: impl Fn(u8, u16) -> bool) -> ([usize; 7], usize) {
    let mut harness = Harness::with_grants();
    (harness.step_ms, harness.chain_length) = (1, 1);
    harness.revoke_grants(0..1);
    let (mut request_counts, mut latest_roots, mut served_count) = ([0; 7], [None; 7], 0);
    for time_ms in 0..6000 {
        for index in [Some(time_ms), u16::checked_sub(time_ms, 1000)]
            .into_iter()
            .flatten()
        {
            harness.address.set_port(2000 + index);
            let result = harness.fetch_object(create_time_query(index), Selection::All);
            served_count += usize::from(result.is_ok());
        }
        harness.advance_time(0);
        for (replica, request) in harness.take_feed_requests() {
            let FeedRequest::GetTime { nonce_root } = request else {
                panic!("expected a time request, got {request:?}");
            };
            request_counts[usize::from(replica)] += 1;
            latest_roots[usize::from(replica)] = Some(nonce_root);
        }
        for replica in ALL.filter(|replica| is_answering(*replica, time_ms)) {
            harness.send_attestations(replica..replica + 1);
            if let Some(nonce_root) = latest_roots[usize::from(replica)].take() {
                send_signed_time(&mut harness, replica, nonce_root);
            }
        }
        harness.advance_time(1);
    }
    (request_counts, served_count)
}

fn fetch_first_epoch_change(
    harness: &mut Harness,
    request_id: u32,
) -> Result<Vec<u8>, RefusalReason> {
    let request = Request {
        epoch: Epoch(0),
        request_id,
        ..harness.create_request(Query::EpochChange, Selection::All)
    };
    Ok(harness.run_exchange(request)?.bytes)
}

#[test]
fn r7_time_is_pushed_after_five_distinct_signatures() {
    let mut harness = Harness::with_grants();
    assert_eq!(
        harness.fetch_object(create_time_query(0), Selection::All),
        Err(RefusalReason::Pending)
    );
    harness.advance_time(0);
    let (_, FeedRequest::GetTime { nonce_root }) = harness.take_feed_requests()[0] else {
        panic!("expected a time request");
    };
    // Otherwise the repeated answer would suspend replica 0.
    (5..7).for_each(|replica| harness.gateway.handle_disconnected(ReplicaId(replica)));
    for replica in [0, 0, 1, 2, 3, 4] {
        assert_eq!(harness.advance_time(1), []);
        send_signed_time(&mut harness, replica, nonce_root);
    }
    let pushed = harness.advance_time(0);
    let response = harness
        .fetch_object(create_time_query(0), Selection::All)
        .unwrap();
    assert_eq!(
        pushed.len(),
        usize::from(response.summary.fragment_count) + 1
    );
    assert_eq!(
        pushed.last(),
        Some(&GatewayMessage::Summary(response.summary))
    );
    let certificate: TimeCertificate = codec::decode(&response.bytes, OBJECT_SIZE_MAX).unwrap();
    assert_eq!(
        certificate.verify(&harness.cluster.bundle, TimeNonce([0; 16])),
        Ok(WallTime::from_millis(52))
    );
}

#[test]
fn time_requests_to_replicas_do_not_grow_with_the_fleet() {
    let (request_counts, served_count) =
        boot_robots(|replica, time_ms| replica < 6 && time_ms % 50 == 49);
    assert_eq!((request_counts[0], served_count), (60, 5000));
    assert_eq!(
        request_counts[6], 4,
        "a silent replica accumulates no backlog"
    );
}

#[test]
fn r7_robots_get_time_from_replicas_that_are_busy_with_other_gateways() {
    let (_, served_count) =
        boot_robots(|replica, time_ms| time_ms % 420 == u16::from(replica) * 60);
    assert_eq!(served_count, 5000);
}

#[test]
fn r11_closed_epoch_is_no_longer_served() {
    let (mut harness, mut robot) = (Harness::with_grants(), TestRobot::new(3));
    let old_request = harness.create_request(robot.create_query(), Selection::All);
    let (change, closing_expiry) = (harness.cluster.advance_epoch(), harness.compute_expiry());
    let mut incomplete = change.clone();
    incomplete.closings.pop();
    harness.announce_epoch(0..3);
    // No replica answers the request for its closing.
    harness.advance_time(400);
    assert_eq!(harness.take_change_requests(), [(0, Epoch(0))]);
    assert!(
        harness
            .send_feed_message(0, FeedMessage::EpochChange(incomplete))
            .is_err()
    );
    assert_eq!(
        fetch_first_epoch_change(&mut harness, 0),
        Err(RefusalReason::NotReady)
    );

    harness.advance_time(1000);
    harness.answer_change_request(std::slice::from_ref(&change));
    assert_eq!(harness.take_feed_requests(), []);
    // Extensions that were already in flight are no fault of their senders.
    harness.advance_time(100);
    harness.send_extensions(ALL);
    // The last certificate bridges the time until the new epoch has one, but not for ever.
    let summary = harness.run_exchange(old_request.clone()).unwrap().summary;
    assert_eq!(summary.expiry, closing_expiry);
    harness.advance_time(1400);
    assert_eq!(
        harness.run_exchange(old_request),
        Err(RefusalReason::NewerEpoch)
    );
    assert_eq!(
        fetch_first_epoch_change(&mut harness, 0),
        Ok(codec::encode(&change))
    );
    assert_eq!(
        harness.renew_lease(&mut robot),
        Err(RefusalReason::NotReady)
    );
    harness.announce_epoch(ALL);
    harness.send_attestations(ALL);
    harness.renew_lease(&mut robot).unwrap();
}
