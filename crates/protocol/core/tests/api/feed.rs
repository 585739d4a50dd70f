//! A feed message from a faulty replica must not expand without bound when a gateway decodes it.

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::feed::{
    FEED_MESSAGE_SIZE_MAX, FeedMessage, SNAPSHOT_HEADER_COUNT_MAX, SiteSnapshot, SiteUpdate,
};
use qlease_core::grant::ZONE_COUNT_MAX;
use qlease_core::merkle::LEAF_COUNT_MAX;
use qlease_core::{Grant, GrantIndex, RobotId, SiteHeader, SiteId, ZoneId, codec};
use qlease_fixtures::{TestCluster, create_grant};

#[track_caller]
fn assert_count_limit(count_max: usize, create_message: impl Fn(usize) -> FeedMessage) {
    let is_decodable = |count| {
        let bytes = codec::encode(&create_message(count));
        codec::decode::<FeedMessage>(&bytes, FEED_MESSAGE_SIZE_MAX).is_ok()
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

fn create_snapshot(headers: Vec<SiteHeader>) -> FeedMessage {
    FeedMessage::Snapshot(SiteSnapshot {
        headers,
        grants: Vec::new(),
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
fn missed_updates_limit_their_count_and_their_total_changes() {
    let create_update = |change_count| SiteUpdate {
        header: create_header(0),
        changes: vec![(GrantIndex(0), None); change_count],
    };
    assert_count_limit(SNAPSHOT_HEADER_COUNT_MAX, |count| {
        FeedMessage::Updates(vec![create_update(0); count])
    });
    assert_count_limit(2, |count| {
        FeedMessage::Updates(vec![create_update(LEAF_COUNT_MAX as usize / 2); count])
    });
}

#[test]
fn snapshot_limits_its_headers_and_their_total_removals() {
    assert_count_limit(SNAPSHOT_HEADER_COUNT_MAX, |count| {
        create_snapshot(vec![create_header(0); count])
    });
    assert_count_limit(2, |count| {
        create_snapshot(vec![create_header(LEAF_COUNT_MAX / 2); count])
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
fn snapshot_of_the_largest_site_fits_a_message() {
    let grant = Grant {
        robot: RobotId::new(&"a".repeat(64)).unwrap(),
        zones: (0..ZONE_COUNT_MAX as u16).map(ZoneId).collect(),
        ..create_grant(0)
    };
    let grant_size = codec::encode(&grant).len();
    // A sparse set is encoded as a list, which takes the most bytes for each removal.
    let removals = (0..LEAF_COUNT_MAX).step_by(SNAPSHOT_HEADER_COUNT_MAX);
    let header = SiteHeader {
        removals: removals.map(GrantIndex).collect(),
        ..create_header(0)
    };
    let header_size =
        codec::encode(&create_snapshot(vec![header; SNAPSHOT_HEADER_COUNT_MAX])).len();
    assert!(header_size + LEAF_COUNT_MAX as usize * grant_size <= FEED_MESSAGE_SIZE_MAX);
}

#[test]
fn snapshot_has_at_most_one_grant_for_each_index() {
    assert_count_limit(LEAF_COUNT_MAX as usize, |count| {
        FeedMessage::Snapshot(SiteSnapshot {
            headers: vec![create_header(0)],
            grants: vec![create_grant(0); count],
        })
    });
}
