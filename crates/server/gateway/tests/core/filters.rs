//! Which versions a gateway asks each replica to omit.

use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{ReplicaId, SiteVersion};
use qlease_fixtures::create_grant;
use qlease_gateway::Gateway;

use crate::harness::{ALL, Harness, STEP_MS, TestRobot};

#[test]
fn backlog_from_before_the_start_of_the_gateway_causes_no_suspension() {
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
                (replica, FeedRequest::GetSnapshot) => {
                    let snapshot = FeedMessage::Snapshot(harness.snapshot.clone());
                    harness.send_feed_message(replica, snapshot).unwrap();
                }
                (6, FeedRequest::SetFilter(filter)) => version_min = filter.version_min,
                _ => {}
            }
        }
        harness.send_extensions(0..6);
    }
    harness.renew_lease(&mut TestRobot::new(3)).unwrap();

    backlog.retain(|(update, _)| update.header.version >= version_min);
    for (update, attestation) in backlog {
        harness
            .send_feed_message(6, FeedMessage::Update(update))
            .unwrap();
        harness.send_feed_message(6, attestation).unwrap();
    }
    assert!(!harness.gateway.is_feed_suspended(ReplicaId(6)));
    assert_eq!(version_min, harness.get_header().version);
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
            (6, FeedRequest::SetFilter(filter)) => filter.version_min.0,
            _ => panic!("unexpected request {request:?}"),
        });
    assert_eq!(Vec::from_iter(filters), [6, 11]);

    // Version 12 has no quorum, so leases still need version 11.
    let update = harness.commit_version(10..11, []);
    harness.publish_update(0..4, &update);
    harness.gateway.handle_connected(ReplicaId(6));
    let [
        (6, FeedRequest::SetFilter(filter)),
        (6, FeedRequest::Subscribe { .. }),
    ] = harness.take_feed_requests()[..]
    else {
        panic!("expected a filter before the subscription");
    };
    assert_eq!(filter.version_min, SiteVersion(11));
}
