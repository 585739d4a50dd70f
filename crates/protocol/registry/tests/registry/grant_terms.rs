//! End times and the mark of proxied vehicles (R15).

use qlease_core::{Admission, GrantTerms, SiteId, WallTime, ZoneId};
use qlease_registry::*;

use crate::fixture::*;

fn create_terms(end: Option<u64>, zone_ends: &[(u16, u64)]) -> GrantTerms {
    let terms = GrantTerms::default().with_end(end.map(WallTime));
    zone_ends.iter().fold(terms, |terms, &(zone, end)| {
        terms.with_zone_end(&create_zones(&[zone]), Some(WallTime(end)))
    })
}

fn create_replacement(expected_version: u64, zones: &[u16], terms: GrantTerms) -> RobotAction {
    RobotAction::SetAdmission {
        expected_version,
        site_id: SiteId::from_name("north"),
        admission: Admission {
            zones: create_zones(zones),
            terms,
        },
    }
}

fn create_timed_admission(expected_version: u64, zone: u16, terms: GrantTerms) -> RobotAction {
    RobotAction::Admit {
        expected_version,
        site_id: SiteId::from_name("north"),
        admission: Admission {
            zones: create_zones(&[zone]),
            terms,
        },
    }
}

#[test]
fn r10_earlier_end_is_a_removal_and_a_later_one_is_not() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    for (version, (terms, is_removal)) in (1..).zip([
        (create_terms(Some(50), &[]), true),
        (create_terms(Some(60), &[]), false),
        (create_terms(Some(60), &[(1, 70)]), false),
        (create_terms(Some(80), &[(1, 59)]), true),
        (create_terms(None, &[(1, 59)]), false),
        (create_terms(None, &[]), false),
        (GrantTerms::default().with_proxied(true), true),
    ]) {
        let action = create_replacement(version, &[0, 1], terms.clone());
        let signed = fixture.sign_changes(NORTH_OPERATOR, &[("a", action)]);
        let update = &fixture.apply_block(&[&signed]).site_updates[0];
        assert_eq!(!update.header.removals.is_empty(), is_removal, "{terms:?}");
        assert_eq!(update.changes[0].1.as_ref().unwrap().terms, terms);
        fixture.registry = fixture.restore_registry();
    }
}

#[test]
fn r15_other_changes_keep_the_end_of_the_grant_and_of_each_remaining_zone() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let ends = |zone_ends| create_terms(Some(90), zone_ends);
    for (action, expected) in [
        (
            create_replacement(1, &[0, 1], ends(&[(0, 10)])),
            ends(&[(0, 10)]),
        ),
        (
            create_timed_admission(2, 2, create_terms(None, &[(2, 20)])),
            ends(&[(0, 10), (2, 20)]),
        ),
        (RobotAction::Revoke, ends(&[(0, 10), (2, 20)])),
        (
            RobotAction::Reinstate {
                expected_version: 4,
            },
            ends(&[(0, 10), (2, 20)]),
        ),
        (create_move(5, "north", 2), ends(&[(2, 20)])),
        (create_admission(6, "north", 2), ends(&[])),
        (
            create_timed_admission(7, 1, create_terms(None, &[(1, 30)])),
            ends(&[(1, 30)]),
        ),
        (create_zone_removal("north", 1), ends(&[])),
        (
            create_timed_admission(9, 1, create_terms(None, &[(1, 30)])),
            ends(&[(1, 30)]),
        ),
        (create_move(10, "south", 1), ends(&[])),
    ] {
        fixture.apply_action("a", action.clone()).unwrap();
        for registry in [fixture.restore_registry(), fixture.replay_log()] {
            let enrolment = registry
                .get_robot(&parse_id("a"))
                .unwrap()
                .enrolment
                .clone();
            assert_eq!(enrolment.unwrap().terms, expected, "{action:?}");
        }
    }
}

#[test]
fn terms_of_other_zones_or_with_too_many_ends_are_rejected() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    for action in [
        create_replacement(1, &[0], create_terms(None, &[(1, 10)])),
        create_timed_admission(1, 2, create_terms(Some(10), &[])),
    ] {
        assert_eq!(
            fixture.apply_action("a", action),
            Err(EntryError::InvalidTerms)
        );
    }
    let zones = Vec::from_iter(0..20);
    let terms = create_terms(None, &Vec::from_iter(zones.iter().copied().zip(1..)));
    assert_eq!(terms.get_zone_end(ZoneId(19)), Some(WallTime(20)));
    let action = create_replacement(1, &zones, terms);
    assert_eq!(
        fixture.apply_action("a", action),
        Err(EntryError::TooManyZoneEnds)
    );
}

#[test]
fn terms_need_rules_version_5() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V4);
    let action = create_timed_admission(1, 2, create_terms(None, &[(2, 20)]));
    let signed = fixture.sign_changes(ADMINISTRATOR, &[("a", action)]);
    assert!(!fixture.registry.is_permitted_in_block(&signed));
}
