//! Property: no `zoneSet` file or encoded map makes its reader panic, and each vertex of a valid map
//! touches its zone.

use qlease_client::zone_set::parse_zone_set;
use qlease_core::site_map::{SiteMap, ZoneLocator};
use qlease_core::{SiteId, codec};
use qlease_registry::SiteSummary;

use crate::wire::check_round_trip;

const ZONE_SET: &str = r#"{"mapId":"floor-1","zones":[
{"zoneId":"dock","vertices":[{"x":0,"y":0},{"x":10.5,"y":0},{"x":10.5,"y":4},{"x":0,"y":4}]},
{"zoneId":"lift","vertices":[{"x":-1,"y":-1},{"x":2e1,"y":0},{"x":3,"y":9}]}]}"#;

pub(crate) fn check_input(input: &[u8]) -> bool {
    let map = parse_map(input).or_else(|| codec::decode(input, input.len()).ok());
    check_round_trip::<SiteMap>(input) | map.as_ref().is_some_and(check_locator)
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    vec![
        ZONE_SET.into(),
        format!(r#"{{"headerId":1,"zoneSet":{ZONE_SET}}}"#).into(),
        codec::encode(&parse_map(ZONE_SET.as_bytes()).expect("ZONE_SET is valid")),
    ]
}

fn parse_map(input: &[u8]) -> Option<SiteMap> {
    let site = SiteSummary {
        id: SiteId::from_name("north"),
        name: "north".into(),
        zone_names: vec!["dock".into(), "lift".into()],
        version: Default::default(),
        active_count: 0,
        revoked_count: 0,
    };
    let floor = parse_zone_set(str::from_utf8(input).ok()?, &site)
        .ok()?
        .floor;
    Some(SiteMap {
        floors: vec![floor],
    })
}

fn check_locator(map: &SiteMap) -> bool {
    let Ok(locator) = ZoneLocator::new(map) else {
        return false;
    };
    for floor in &map.floors {
        for polygon in &floor.polygons {
            for vertex in &polygon.vertices_mm {
                let centre_m = vertex.map(|value| f64::from(value) / 1000.0);
                let zones = locator.find_touched_zones(&floor.map_id, centre_m, 0.001);
                assert!(
                    zones.is_some_and(|zones| zones.contains(polygon.zone)),
                    "vertex {vertex:?} is outside zone {}",
                    polygon.zone
                );
            }
        }
    }
    true
}
