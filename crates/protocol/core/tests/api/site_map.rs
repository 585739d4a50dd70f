//! Site policies in headers, and the zones at a position.

use proptest::prelude::*;
use qlease_core::site_map::{Floor, SiteMap, SiteMapError, ZoneLocator, ZonePolygon};
use qlease_core::{Digest, GrantIndex, SiteHeader, SiteId, SitePolicy, ZoneId, codec};

fn create_map(polygons: &[&[[i32; 2]]]) -> SiteMap {
    let polygons = (0..).zip(polygons).map(|(zone, vertices)| ZonePolygon {
        zone: ZoneId(zone),
        vertices_mm: vertices.to_vec(),
    });
    SiteMap {
        floors: vec![Floor {
            map_id: "floor-1".into(),
            polygons: polygons.collect(),
        }],
    }
}

#[test]
fn header_without_a_policy_has_the_stored_encoding() {
    let header = SiteHeader::create_initial(SiteId(7))
        .create_successor(Digest([1; 32]), [GrantIndex(900)].into_iter().collect());
    let fields = (
        header.site,
        header.version,
        header.grant_root,
        &header.removals,
        header.previous_hash,
    );
    assert_eq!(codec::encode(&header), codec::encode(&fields));
}

#[test]
fn policy_changes_the_hash_and_has_one_encoding() {
    let initial = SiteHeader::create_initial(SiteId(7));
    let header = SiteHeader {
        policy: SitePolicy {
            separation_mm: Some(700),
            ..SitePolicy::default()
        },
        ..initial.clone()
    };
    assert_ne!(header.compute_hash(), initial.compute_hash());
    assert_eq!(codec::decode(&codec::encode(&header), 1024), Ok(header));

    let explicit_default = (
        (initial.site, initial.version, initial.grant_root),
        (3u8, SitePolicy::default()),
        (&initial.removals, initial.previous_hash),
    );
    assert!(codec::decode::<SiteHeader>(&codec::encode(&explicit_default), 1024).is_err());
}

#[test]
fn error_bound_touches_each_zone_that_it_reaches() {
    let concave = [
        [0, 0],
        [6000, 0],
        [6000, 2000],
        [2000, 2000],
        [2000, 6000],
        [0, 6000],
    ];
    let clockwise = [[6000, 0], [6000, 2000], [9000, 2000], [9000, 0]];
    let locator = ZoneLocator::new(&create_map(&[&concave, &clockwise])).unwrap();
    for (centre, radius, expected) in [
        ([1.0, 5.0], 0.1, vec![0]),
        ([1.0, 2.0], 0.0, vec![0]),
        ([4.0, 4.0], 1.9, vec![]),
        ([4.0, 4.0], 2.0, vec![0]),
        ([5.8, 1.0], 0.15, vec![0]),
        ([5.9, 1.0], 0.15, vec![0, 1]),
        ([7.5, 1.0], 0.0, vec![1]),
        ([9.3, 2.3], 0.4, vec![]),
        ([50.0, 50.0], 1e300, vec![0, 1]),
    ] {
        let zones = locator.find_touched_zones("floor-1", centre, radius);
        let expected = expected.into_iter().map(ZoneId).collect();
        assert_eq!(zones, Some(expected), "{centre:?} {radius}");
    }
    for (map_id, centre, radius) in [
        ("floor-2", [1.0, 1.0], 0.1),
        ("floor-1", [f64::NAN, 1.0], 0.1),
        ("floor-1", [1.0, 1.0], f64::INFINITY),
        ("floor-1", [1.0, 1.0], -1.0),
    ] {
        assert_eq!(locator.find_touched_zones(map_id, centre, radius), None);
    }
}

#[test]
fn invalid_maps_are_refused() {
    let error = create_map(&[&[[0, 0], [1, 1]]]).validate();
    assert_eq!(error, Err(SiteMapError::TooFewVertices(2)));
    let error = create_map(&[&vec![[0, 0]; 17_000]]).validate();
    assert!(matches!(error, Err(SiteMapError::TooLarge(_))));
    let mut map = create_map(&[]);
    map.floors.push(map.floors[0].clone());
    let expected = SiteMapError::UnorderedFloor("floor-1".into());
    assert_eq!(map.validate(), Err(expected));
}

proptest! {
    #[test]
    fn disc_touches_a_triangle_that_contains_one_of_its_points(
        vertices in any::<[[i16; 2]; 3]>(),
        weights in [0.01..1.0, 0.01..1.0, 0.01..1.0f64],
        offset in [-5.0..5.0, -5.0..5.0f64],
    ) {
        let vertices = vertices.map(|vertex| vertex.map(i32::from));
        let locator = ZoneLocator::new(&create_map(&[&vertices])).unwrap();
        let centre = [0, 1].map(|axis| {
            let terms = vertices.iter().zip(weights);
            let sum: f64 = terms.map(|(vertex, weight)| f64::from(vertex[axis]) * weight).sum();
            sum / 1000.0 / weights.iter().sum::<f64>() + offset[axis]
        });
        let zones = locator.find_touched_zones("floor-1", centre, offset[0].hypot(offset[1]) + 1e-6);
        prop_assert!(zones.unwrap().contains(ZoneId(0)));
    }
}
