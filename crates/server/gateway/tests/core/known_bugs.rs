//! Open bugs. Each test asserts the correct behaviour, and `journal/bugs` has a file for each name.

use qlease_core::feed::{FeedMessage, FeedRequest, NO_EPOCH_CHANGES};

use crate::harness::{ALL, Harness};

/// The renewal time of P5.
const RENEWAL_MS_MAX: u64 = 300;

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
