//! Open bugs. Each test asserts the correct behaviour, and `journal/bugs` has a file for each name.

use qlease_core::feed::{FeedMessage, FeedRequest, NO_EPOCH_CHANGES};
use qlease_core::{ReplicaId, codec};
use qlease_fixtures::create_grant;

use crate::harness::{ALL, Harness, STEP_MS};

/// The renewal time of P5.
const RENEWAL_MS_MAX: u64 = 300;

/// What the smallest supported uplink, 2 Mbit/s, carries in [`RENEWAL_MS_MAX`].
const BURST_SIZE_MAX: usize = 250 * RENEWAL_MS_MAX as usize;

fn is_suspended(harness: &Harness, replica: u8) -> bool {
    harness.gateway.is_feed_suspended(ReplicaId(replica))
}

#[test]
#[should_panic(expected = "known bug saved-feed-credit-fills-uplink")]
fn replica_that_was_silent_cannot_send_a_burst_of_useless_messages() {
    let mut harness = Harness::with_grants();
    for _ in 0..200 {
        let update = harness.commit_version(0..1, [create_grant(0)]);
        harness.publish_update(1..7, &update);
        harness.advance_time(STEP_MS);
    }
    let mut size = 0;
    let message = harness.sign_attestation(0);
    while !is_suspended(&harness, 0) && size < 32 << 20 {
        size += codec::encode(&message).len();
        harness.send_feed_message(0, message.clone()).ok();
    }
    assert!(
        size <= BURST_SIZE_MAX,
        "known bug saved-feed-credit-fills-uplink: the gateway read {size} bytes"
    );
}

#[test]
#[should_panic(expected = "known bug withheld-epoch-change-delays-leases")]
fn r11_source_that_withholds_a_change_is_replaced_within_the_renewal_time() {
    let mut harness = Harness::with_grants();
    let epoch = harness.cluster.advance_epoch().next_bundle.epoch;
    for replica in ALL {
        harness
            .send_feed_message(replica, FeedMessage::CurrentEpoch(epoch))
            .unwrap();
    }
    harness.send_attestations(ALL);
    // Replica 0 connected first, so it is the source.
    let delay_ms = (0..3000).step_by(10).find(|_| {
        harness.advance_time(10);
        harness.take_feed_requests().iter().any(|request| {
            matches!(request, (1.., FeedRequest::Subscribe { epoch, .. }) if *epoch != NO_EPOCH_CHANGES)
        })
    });
    let delay_ms = delay_ms.expect("the gateway asks another replica");
    assert!(
        delay_ms < RENEWAL_MS_MAX,
        "known bug withheld-epoch-change-delays-leases: another replica was asked after {delay_ms} ms"
    );
}
