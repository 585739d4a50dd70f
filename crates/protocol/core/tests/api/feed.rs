//! A feed message from a faulty replica must not expand without bound when a gateway decodes it.

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::feed::delta::{
    DELTA_HEADER_COUNT_MAX, DELTA_TARGET_SIZE_MAX, DeltaSuffix, SiteDelta,
};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage, SiteUpdate};
use qlease_core::grant::ZONE_COUNT_MAX;
use qlease_core::merkle::LEAF_COUNT_MAX;
use qlease_core::{Grant, GrantIndex, RobotId, SiteHeader, SiteId, ZoneId, codec};
use qlease_fixtures::{TestCluster, create_grant};

#[track_caller]
fn assert_count_limit(count_max: usize, create_message: impl Fn(usize) -> FeedMessage) {
    let is_decodable = |count| {
        let bytes = codec::encode(&create_message(count));
        codec::decode::<FeedMessage>(&bytes, bytes.len()).is_ok()
    };
    assert!(is_decodable(count_max));
    assert!(!is_decodable(count_max + 1));
}

fn create_header(removal_count: u32) -> SiteHeader {
    SiteHeader {
        removals: (0..removal_count).map(GrantIndex).collect(),
        ..SiteHeader::create_initial(SiteId(0))
    }
}

fn create_delta(headers: Vec<SiteHeader>, grants: Vec<Grant>) -> FeedMessage {
    FeedMessage::Delta(SiteDelta {
        headers,
        deletions: (0..LEAF_COUNT_MAX).map(GrantIndex).collect(),
        zone_changes: Vec::new(),
        grants,
        suffix: DeltaSuffix::EmptyFrom(GrantIndex(0)),
    })
}

#[test]
fn update_has_at_most_one_change_for_each_index() {
    assert_count_limit(LEAF_COUNT_MAX as usize, |count| {
        FeedMessage::Update(SiteUpdate {
            header: create_header(0),
            changes: vec![(GrantIndex(0), None); count],
        })
    });
}

#[test]
fn delta_limits_its_headers_and_their_total_removals() {
    assert_count_limit(DELTA_HEADER_COUNT_MAX, |count| {
        create_delta(vec![create_header(0); count], Vec::new())
    });
    assert_count_limit(2, |count| {
        create_delta(vec![create_header(LEAF_COUNT_MAX / 2); count], Vec::new())
    });
}

#[test]
fn epoch_change_has_at_most_one_closing_for_each_replica() {
    assert_count_limit(REPLICA_COUNT_MAX, |count| {
        let mut change = TestCluster::new(1).advance_epoch();
        change.closings = vec![change.closings[0].clone(); count];
        FeedMessage::EpochChange(change)
    });
}

#[test]
fn largest_delta_fits_a_message() {
    let grant = Grant {
        robot: RobotId::new(&"a".repeat(64)).unwrap(),
        zones: (0..ZONE_COUNT_MAX as u16).map(ZoneId).collect(),
        ..create_grant(0)
    };
    let grant_size = codec::encode(&grant).len();
    // A sparse set is encoded as a list, which takes the most bytes for each removal.
    let removals = (0..LEAF_COUNT_MAX).step_by(DELTA_HEADER_COUNT_MAX);
    let header = SiteHeader {
        removals: removals.map(GrantIndex).collect(),
        ..create_header(0)
    };
    let grants = vec![grant; DELTA_TARGET_SIZE_MAX as usize / grant_size + 1];
    let delta = create_delta(vec![header; DELTA_HEADER_COUNT_MAX], grants);
    assert!(codec::encode(&delta).len() <= FEED_MESSAGE_SIZE_MAX);
}

#[test]
fn delta_has_at_most_one_grant_for_each_index() {
    assert_count_limit(LEAF_COUNT_MAX as usize, |count| {
        create_delta(vec![create_header(0)], vec![create_grant(0); count])
    });
}
