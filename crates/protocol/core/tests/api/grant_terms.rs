//! The encoding of grant terms.

use qlease_core::{
    Admission, ClockReading, Grant, GrantTerms, MonotonicTime, VerifyError, WallTime, ZoneId,
    ZoneSet, codec,
};
use qlease_fixtures::{TestCluster, create_grant, create_zones};

#[test]
fn grant_without_terms_has_the_bytes_of_release_0_4() {
    for zones in [ZoneSet::default(), (0..1024).map(ZoneId).collect()] {
        let grant = Grant {
            zones,
            ..create_grant(7)
        };
        let fields = (
            &grant.robot,
            grant.index,
            grant.key_hash,
            &grant.zones,
            grant.version,
        );
        assert_eq!(codec::encode(&grant), codec::encode(&fields));
        assert_eq!(
            codec::decode(&codec::encode(&fields), usize::MAX),
            Ok(grant)
        );
    }
}

#[test]
fn terms_cost_only_the_bytes_of_their_values() {
    let (none, end) = (GrantTerms::default, Some(WallTime(5)));
    let plain_size = codec::encode(&create_grant(0)).len();
    for (terms, expected_size) in [
        (none().with_proxied(true), 1),
        (none().with_end(end), 9),
        (none().with_zone_end(&create_zones(&[0, 1]), end), 12),
        (none().with_end(end).with_end(None), 0),
    ] {
        let grant = Grant {
            terms,
            ..create_grant(0)
        };
        let bytes = codec::encode(&grant);
        assert_eq!(bytes.len() - plain_size, expected_size);
        assert_eq!(codec::decode(&bytes, usize::MAX), Ok(grant));
    }
}

#[test]
fn zone_ends_have_exactly_one_encoding() {
    let decode = |tag: u8, zone_ends: [(u64, &[u16]); 2]| {
        let zone_ends = zone_ends.map(|(end, zones)| (end, create_zones(zones)));
        let bytes = codec::encode(&(tag, 2u8, zone_ends, create_zones(&[0, 1])));
        codec::decode::<Admission>(&bytes, usize::MAX)
    };
    assert!(decode(0x84, [(1, &[0]), (2, &[1])]).is_ok());
    assert!(decode(0x8c, [(1, &[0]), (2, &[1])]).is_err());
    assert!(decode(0x84, [(2, &[0]), (1, &[1])]).is_err());
    assert!(decode(0x84, [(1, &[0]), (1, &[1])]).is_err());
    assert!(decode(0x84, [(1, &[0]), (2, &[0])]).is_err());
    assert!(decode(0x84, [(1, &[0]), (2, &[])]).is_err());
    assert!(codec::decode::<Admission>(&codec::encode(&[0x84u8, 0, 0]), 9).is_err());
}

#[test]
fn r15_offline_verification_enforces_each_end_with_the_drift_allowance() {
    let cluster = TestCluster::new(1);
    let terms = GrantTerms::default()
        .with_end(Some(WallTime::from_millis(1_002_000)))
        .with_zone_end(&create_zones(&[1]), Some(WallTime::from_millis(1_001_000)));
    let lease = cluster.create_grant_lease(
        Grant {
            terms,
            ..create_grant(0)
        },
        WallTime::from_millis(1_003_000),
    );
    let verify_at = |wall_ms| {
        let now = ClockReading {
            monotonic: MonotonicTime::ZERO,
            wall: WallTime::from_millis(wall_ms),
        };
        let lease = lease.verify(&cluster.bundle, now)?;
        Ok((lease.grant.zones.len(), lease.valid_until.0 / 1000))
    };
    assert_eq!(verify_at(1_000_000), Ok((2, 750)));
    assert_eq!(verify_at(1_000_750), Ok((1, 1000)));
    assert_eq!(verify_at(1_001_749), Ok((1, 1)));
    let robot = lease.grant.robot.clone();
    assert_eq!(verify_at(1_001_750), Err(VerifyError::GrantEnded { robot }));
}
