//! Which messages a gateway asks each replica to omit.

use std::time::Duration;

use qlease_core::feed::{FeedMessage, FeedRequest, FeedSettings};
use qlease_core::radio::{Query, RefusalReason, Selection};
use qlease_core::{ReplicaId, SiteVersion, TimeNonce, TimeStatement, WallTime};
use qlease_fixtures::create_grant;
use qlease_gateway::{FeedError, Gateway, Outbox};

use crate::harness::{ALL, Harness, STEP_MS, TestRobot};

#[test]
fn backlog_from_before_the_start_of_the_gateway_causes_no_suspension() {
    assert!(!is_suspended_after_backlog(true));
}

#[test]
fn backlog_of_a_replica_that_ignores_the_filter_causes_a_suspension() {
    assert!(is_suspended_after_backlog(false));
}

/// `has_filter` is false for a faulty replica.
fn is_suspended_after_backlog(has_filter: bool) -> bool {
    let (mut harness, mut backlog) = (Harness::with_grants(), Vec::new());
    // Replica 6 is paused for 25 s, with four versions a second.
    for _ in 0..100 {
        let update = harness.commit_version(0..1, [create_grant(0)]);
        backlog.push((update, harness.sign_attestation(6)));
        harness.advance_time(250);
    }
    let (site, bundle) = (harness.get_header().site, harness.cluster.bundle.clone());
    harness.gateway = Gateway::new(site, bundle, [2; 32]);
    ALL.for_each(|replica| harness.gateway.handle_connected(ReplicaId(replica)));
    harness.send_attestations(0..6);
    let mut version_min = SiteVersion(0);
    for _ in 0..20 {
        harness.advance_time(STEP_MS);
        for request in harness.take_feed_requests() {
            match request {
                (replica, FeedRequest::GetDelta(request)) => {
                    let delta = harness.table.answer_request(harness.now, &request);
                    harness.send_feed_message(replica, delta).unwrap();
                }
                (6, FeedRequest::Configure(FeedSettings { filter, .. })) => {
                    version_min = filter.version_min
                }
                _ => {}
            }
        }
        harness.send_extensions(0..6);
    }
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();

    backlog.retain(|(update, _)| !has_filter || update.header.version >= version_min);
    for (update, attestation) in backlog {
        for message in [FeedMessage::Update(update), attestation] {
            match harness.send_feed_message(6, message) {
                Err(FeedError::Suspended(..)) => return true,
                result => result.unwrap(),
            }
        }
    }
    assert_eq!(version_min, harness.get_header().version);
    harness.gateway.is_feed_suspended(ReplicaId(6))
}

#[test]
fn only_lagging_and_new_connections_get_the_certified_version() {
    let mut harness = Harness::with_grants();
    for index in 0..10 {
        let update = harness.commit_version(index..index + 1, []);
        harness.publish_update(0..6, &update);
    }
    let filters = harness
        .take_feed_requests()
        .into_iter()
        .map(|request| match request {
            (6, FeedRequest::Configure(FeedSettings { filter, .. })) => filter.version_min.0,
            _ => panic!("unexpected request {request:?}"),
        });
    assert_eq!(Vec::from_iter(filters), [6, 11]);

    // Version 12 has no quorum, so leases still need version 11.
    let update = harness.commit_version(10..11, []);
    harness.publish_update(0..4, &update);
    harness.gateway.handle_connected(ReplicaId(6));
    let [
        (6, FeedRequest::Configure(FeedSettings { filter, .. })),
        (6, FeedRequest::Subscribe { .. }),
    ] = harness.take_feed_requests()[..]
    else {
        panic!("expected a filter before the subscription");
    };
    assert_eq!(filter.version_min, SiteVersion(11));
}

/// Runs feeds on TCP whose replicas' clocks are `clock_lag` behind. Returns each new `is_throttled`.
fn run_tcp_feeds(harness: &mut Harness, clock_lag: Duration, duration_ms: u64) -> Vec<bool> {
    let mut throttle_flags = Vec::new();
    for _ in 0..duration_ms / STEP_MS {
        harness.advance_time(STEP_MS);
        let gateway_time = harness.now;
        harness.now.0 -= clock_lag.as_micros() as u64;
        let extensions = Vec::from_iter(ALL.map(|replica| harness.create_extension(replica)));
        let replica_time = WallTime(std::mem::replace(&mut harness.now, gateway_time).0);
        for (replica, extension) in ALL.zip(extensions) {
            harness.send_feed_message(replica, extension).unwrap();
        }
        // The runtime does this after every message.
        harness
            .gateway
            .handle_timeout(harness.now, &mut Outbox::default());
        for (replica, request) in harness.take_feed_requests() {
            match request {
                FeedRequest::Configure(FeedSettings { filter, .. }) => {
                    throttle_flags.push(filter.is_throttled)
                }
                FeedRequest::GetTime { nonce_root } => {
                    let bundle = &harness.cluster.bundle;
                    let time =
                        TimeStatement::new(bundle, ReplicaId(replica), nonce_root, replica_time)
                            .sign(&harness.cluster.attestation_keys[usize::from(replica)]);
                    let message = FeedMessage::Time { nonce_root, time };
                    harness.send_feed_message(replica, message).unwrap();
                }
                _ => {}
            }
        }
    }
    throttle_flags
}

#[test]
fn time_request_ends_the_throttling_of_tcp_feeds_after_a_shared_clock_step() {
    let (mut harness, clock_step) = (Harness::with_grants(), Duration::from_secs(1));
    assert!(run_tcp_feeds(&mut harness, Duration::ZERO, 500).is_empty());
    harness.advance_time(clock_step.as_millis() as u64);
    assert_eq!(run_tcp_feeds(&mut harness, clock_step, 1000), [true; 7]);

    let nonce = TimeNonce([1; 16]);
    let result = harness.fetch_object(
        Query::Time {
            nonce,
            access_point: Default::default(),
        },
        Selection::All,
    );
    assert_eq!(result, Err(RefusalReason::Pending));
    assert_eq!(run_tcp_feeds(&mut harness, clock_step, 6000), [false; 7]);
}
