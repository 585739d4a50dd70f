//! Site commands and site headers.

use qlease_core::{GrantIndex, SiteId, SiteVersion, ZoneId};
use qlease_registry::*;

use crate::fixture::*;

#[test]
fn a_block_makes_one_version_of_each_changed_site() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let first = fixture.sign_changes(ADMINISTRATOR, &[("a", create_move(1, "south", 0))]);
    let second = fixture.sign_changes(ADMINISTRATOR, &[("b", create_enrolment("b", "north"))]);
    assert_eq!(
        fixture.apply_block(&[&first, &second]).site_updates.len(),
        2
    );

    // R10: robot b took the index of robot a, whose cached proofs must still be dropped.
    let north = fixture
        .registry
        .get_site(SiteId::from_name("north"))
        .unwrap();
    assert_eq!(north.get_header().version, SiteVersion(2));
    assert_eq!(
        north
            .iter_grants()
            .map(|grant| grant.index)
            .collect::<Vec<_>>(),
        [GrantIndex(0)]
    );
    assert!(north.get_header().removals.contains(GrantIndex(0)));
}

#[test]
fn a_label_change_makes_no_site_version() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let action = RobotAction::SetLabels {
        expected_version: 1,
        labels: "model=x".parse().unwrap(),
    };
    let signed = fixture.sign_changes(ADMINISTRATOR, &[("a", action)]);
    let effects = fixture.apply_block(&[&signed]);
    assert_eq!(get_results(&effects.records[0]), [Ok(2)]);
    assert!(effects.site_updates.is_empty());
}

#[test]
fn site_and_zone_names_are_unique() {
    let mut fixture = Fixture::new();
    let create_site = |name: &str| {
        Command::CreateSite(SiteDefinition {
            name: name.into(),
            zone_names: Vec::new(),
        })
    };
    let add_zone = |name: &str| Command::AddZones {
        site_id: SiteId::from_name("east"),
        zone_names: vec![name.into()],
    };
    for (command, expected) in [
        (
            add_zone("bay"),
            Err(EntryError::UnknownSite {
                site_id: SiteId::from_name("east"),
            }),
        ),
        (create_site("east"), Ok(0)),
        (create_site("east"), Err(EntryError::SiteExists)),
        (add_zone("bay"), Ok(0)),
        (
            add_zone("bay"),
            Err(EntryError::ZoneExists { zone_id: ZoneId(0) }),
        ),
    ] {
        let signed = fixture.sign_command(ADMINISTRATOR, command);
        assert_eq!(fixture.apply_decision(&signed), [expected]);
        fixture.registry = fixture.restore_registry();
    }
}

#[test]
fn a_zone_name_never_denotes_another_zone() {
    let mut fixture = Fixture::new();
    let site_id = SiteId::from_name("east");
    let rename_zone = |name: &str, new_name: &str| Command::RenameZone {
        site_id,
        name: name.into(),
        new_name: new_name.into(),
    };
    let add_zones = |zone_names| Command::AddZones {
        site_id,
        zone_names,
    };
    let name_in_use = Err(EntryError::ZoneExists { zone_id: ZoneId(0) });
    let definition = SiteDefinition {
        name: "east".into(),
        zone_names: vec!["lfit".into(), "bay".into()],
    };
    for (command, expected) in [
        (Command::CreateSite(definition), Ok(0)),
        (rename_zone("lfit", "lift"), Ok(0)),
        (
            rename_zone("lfit", "hoist"),
            Err(EntryError::UnknownZoneName),
        ),
        (rename_zone("lift", "lift"), name_in_use),
        (rename_zone("bay", "lift"), name_in_use),
        (rename_zone("bay", "lfit"), name_in_use),
        (add_zones(vec!["lfit".into()]), name_in_use),
        (rename_zone("lift", "lfit"), Ok(0)),
        (
            add_zones((0..1020).map(|index| format!("zone-{index}")).collect()),
            Ok(0),
        ),
        (rename_zone("bay", "dock"), Err(EntryError::TooManyZones)),
    ] {
        let signed = fixture.sign_command(ADMINISTRATOR, command);
        assert_eq!(fixture.apply_decision(&signed), [expected]);
        fixture.registry = fixture.restore_registry();
    }
    let names = fixture
        .registry
        .get_site(site_id)
        .unwrap()
        .list_zone_names();
    assert_eq!(names.current[..2], ["lfit", "bay"]);
    assert_eq!(names.find_zone("lift"), Some(ZoneId(0)));
    assert_eq!(names.count_names(), 1024);
}

#[test]
fn a_site_id_collision_is_rejected() {
    let mut names_by_id = std::collections::HashMap::new();
    let mut names = (0..).map(|index| format!("site-{index}"));
    let collision = names
        .find_map(|name| {
            Some([
                names_by_id.insert(SiteId::from_name(&name), name.clone())?,
                name,
            ])
        })
        .unwrap();
    let site_id = SiteId::from_name(&collision[0]);
    let sites = collision
        .map(|name| SiteDefinition {
            name,
            zone_names: Vec::new(),
        })
        .into();
    let genesis = Genesis {
        sites,
        ..create_genesis(&Fixture::new().cluster)
    };
    assert_eq!(
        Registry::create(&genesis).unwrap_err(),
        EntryError::SiteIdCollision { site_id }.into()
    );
}

#[test]
fn restoring_detects_any_missing_record_of_an_active_fleet() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    for (missing_key, _) in fixture.records.scan_table(Table::State) {
        let records = fixture
            .records
            .scan_table(Table::State)
            .filter(|(key, _)| *key != missing_key);
        assert!(
            matches!(
                Registry::restore(records),
                Err(StorageError::Inconsistent(_))
            ),
            "{}",
            missing_key.escape_ascii()
        );
    }
}

#[test]
fn bulk_enrolment_fills_few_gaps_and_a_restored_replica_chooses_the_same_indexes() {
    fn apply_actions(
        fixture: &mut Fixture,
        ids: &[String],
        create_action: fn(&str) -> RobotAction,
    ) {
        let changes = Vec::from_iter(ids.iter().map(|id| (id.as_str(), create_action(id))));
        assert!(
            fixture
                .apply_changes(ADMINISTRATOR, &changes)
                .iter()
                .all(Result::is_ok)
        );
    }
    let list_ids =
        |range: std::ops::Range<u32>| Vec::from_iter(range.map(|index| format!("r{index}")));
    let enrol: fn(&str) -> RobotAction = |id| create_enrolment(id, "north");
    for is_restored in [false, true] {
        let mut fixture = Fixture::new();
        apply_actions(&mut fixture, &list_ids(0..150), enrol);
        let retired = [list_ids(0..100), list_ids(101..150)].concat();
        apply_actions(&mut fixture, &retired, |_| RobotAction::Revoke);
        apply_actions(&mut fixture, &retired, |_| RobotAction::Retire);
        if is_restored {
            fixture.registry = fixture.restore_registry();
        }
        apply_actions(&mut fixture, &list_ids(200..300), enrol);
        apply_actions(&mut fixture, &list_ids(300..301), enrol);
        let indexes = list_ids(200..301).into_iter().map(|id| {
            let record = fixture.registry.get_robot(&parse_id(&id)).unwrap();
            record.enrolment.as_ref().unwrap().grant_index.0
        });
        assert_eq!(
            Vec::from_iter(indexes),
            Vec::from_iter((0..32).chain(101..169).chain([32]))
        );
    }
}
