//! Site policies and maps.

use qlease_core::site_map::{Floor, SiteMap, ZonePolygon};
use qlease_core::{SiteId, ZoneId};
use qlease_registry::*;

use crate::fixture::*;

fn create_map_change(zone: u16) -> ConfigurationChange {
    let polygons = vec![ZonePolygon {
        zone: ZoneId(zone),
        vertices_mm: vec![[0, 0], [1000, 0], [0, 1000]],
    }];
    let floors = vec![Floor {
        map_id: "floor-1".into(),
        polygons,
    }];
    let change = SiteSettingsChange::Map(SiteMap { floors });
    ConfigurationChange::ChangeSiteSettings(SiteId::from_name("north"), change)
}

#[test]
fn map_makes_a_site_version_and_survives_a_restart_and_a_replay() {
    let mut fixture = Fixture::new();
    let site_id = SiteId::from_name("north");
    fixture.enrol_robot("a", "north");
    let get_site = |registry: &Registry| registry.get_site(site_id).unwrap().clone();
    let previous = get_site(&fixture.registry).get_header().clone();
    fixture
        .apply_configuration_change(create_map_change(0))
        .unwrap();
    let site = get_site(&fixture.registry);
    let header = site.get_header();
    assert_eq!(header.previous_hash, previous.compute_hash());
    assert_eq!(
        header.policy.map_hash,
        Some(site.get_settings().map.compute_hash())
    );

    fixture.enrol_robot("b", "north");
    for registry in [fixture.restore_registry(), fixture.replay_log()] {
        assert_eq!(get_site(&registry).get_settings(), site.get_settings());
        assert_eq!(get_site(&registry).get_header().policy, header.policy);
    }
}

#[test]
fn map_with_an_unknown_zone_changes_nothing() {
    let mut fixture = Fixture::new();
    let configuration = fixture.run_query(&Query::Configuration);
    let zone_id = ZoneId(900);
    assert_eq!(
        fixture.apply_configuration_change(create_map_change(zone_id.0)),
        Err(EntryError::UnknownZone { zone_id })
    );
    assert_eq!(fixture.run_query(&Query::Configuration), configuration);
    assert_eq!(
        fixture.run_query(&Query::SiteSettings(SiteId::from_name("north"))),
        QueryResult::SiteSettings(SiteSettings::default())
    );
}
