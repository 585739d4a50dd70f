//! R5: no delayed, replayed or concurrent decision undoes a removal.

use qlease_core::ZoneId;
use qlease_registry::EntryError::*;
use qlease_registry::RobotAction::{Block, Reinstate, Retire, Revoke, RotateKey};

use crate::fixture::*;

#[test]
fn a_decision_applies_at_most_once() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let mut revocation = fixture.sign_changes(ADMINISTRATOR, &[("a", Revoke)]);
    assert_eq!(
        fixture
            .apply_block(&[&revocation, &revocation])
            .records
            .len(),
        1
    );
    assert_eq!(
        fixture.apply_action(
            "a",
            Reinstate {
                expected_version: 2
            }
        ),
        Ok(3)
    );

    fixture.registry = fixture.restore_registry();
    revocation.add_approval(&create_key(ADMINISTRATOR));
    assert!(fixture.apply_block(&[&revocation]).records.is_empty());
    assert_eq!(
        fixture.get_granted_zones("a", "north"),
        Some(create_zones(&[0, 1]))
    );
}

#[test]
fn a_removal_without_effect_still_blocks_a_delayed_admission() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    assert_eq!(
        fixture.apply_action("a", create_zone_removal("north", 2)),
        Ok(2)
    );
    assert_eq!(
        fixture.apply_action("a", create_admission(1, "north", 2)),
        Err(VersionConflict {
            expected: 1,
            actual: 2
        })
    );
}

#[test]
fn a_second_revocation_blocks_a_delayed_reinstatement() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    fixture.apply_changes(ADMINISTRATOR, &[("a", Revoke), ("a", Revoke)]);
    assert_eq!(
        fixture.apply_action(
            "a",
            Reinstate {
                expected_version: 2
            }
        ),
        Err(VersionConflict {
            expected: 2,
            actual: 3
        })
    );
}

#[test]
fn blocking_an_unknown_id_prevents_its_enrolment() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.apply_action("a", Block), Ok(1));
    assert_eq!(
        fixture.apply_action("a", create_enrolment("a", "north")),
        Err(Revoked)
    );
}

#[test]
fn only_a_reinstatement_lifts_a_revocation() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    assert_eq!(fixture.apply_action("a", Revoke), Ok(2));
    assert_eq!(
        fixture.apply_action("a", create_admission(2, "north", 2)),
        Err(Revoked)
    );
    assert_eq!(fixture.apply_action("a", create_move(2, "south", 2)), Ok(3));
    assert_eq!(
        fixture.apply_action(
            "a",
            RotateKey {
                expected_version: 3,
                key_hash: hash_key("new")
            }
        ),
        Ok(4)
    );
    assert_eq!(fixture.get_granted_zones("a", "south"), None);
    assert_eq!(
        fixture.apply_action(
            "a",
            Reinstate {
                expected_version: 4
            }
        ),
        Ok(5)
    );
    assert_eq!(
        fixture.get_granted_zones("a", "south"),
        Some(create_zones(&[2]))
    );
}

#[test]
fn revoking_a_retired_robot_does_not_allow_its_reinstatement() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let changes = [
        ("a", Retire),
        ("a", Revoke),
        (
            "a",
            Reinstate {
                expected_version: 3,
            },
        ),
    ];
    assert_eq!(
        fixture.apply_changes(ADMINISTRATOR, &changes),
        [Ok(2), Ok(3), Err(Retired)]
    );
}

#[test]
fn a_key_belongs_to_one_id_forever() {
    let mut fixture = Fixture::new();
    for id in ["active", "rotated", "retired"] {
        fixture.enrol_robot(id, "north");
    }
    let rotation = RotateKey {
        expected_version: 1,
        key_hash: hash_key("new"),
    };
    fixture.apply_changes(ADMINISTRATOR, &[("rotated", rotation), ("retired", Retire)]);
    fixture.registry = fixture.restore_registry();
    for key_name in ["active", "rotated", "retired", "new"] {
        assert_eq!(
            fixture.apply_action("b", create_enrolment(key_name, "south")),
            Err(RobotKeyInUse)
        );
    }
}

#[test]
fn a_rejected_entry_blocks_no_revocation_of_its_batch() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    fixture.enrol_robot("b", "north");
    let changes = [
        ("a", create_admission(1, "north", 9)),
        ("a", Revoke),
        ("b", Revoke),
    ];
    assert_eq!(
        fixture.apply_changes(ADMINISTRATOR, &changes),
        [Err(UnknownZone { zone_id: ZoneId(9) }), Ok(2), Ok(2)]
    );
}

#[test]
fn a_second_entry_cannot_adopt_the_version_of_a_concurrent_removal() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let planned = [
        ("a", create_admission(1, "north", 2)),
        ("a", create_admission(2, "north", 0)),
    ];
    assert_eq!(
        fixture.apply_action("a", create_zone_removal("north", 0)),
        Ok(2)
    );
    assert_eq!(
        fixture.apply_changes(ADMINISTRATOR, &planned)[1],
        Err(EarlierEntryRejected)
    );
    assert_eq!(
        fixture.get_granted_zones("a", "north"),
        Some(create_zones(&[1]))
    );
}

#[test]
fn a_rejected_entry_does_not_affect_a_later_entry_for_its_robot() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let changes = [
        ("a", create_admission(1, "north", 9)),
        ("a", create_admission(1, "north", 2)),
    ];
    let outcomes = fixture.apply_changes(ADMINISTRATOR, &changes);
    assert_eq!(outcomes[0], Err(UnknownZone { zone_id: ZoneId(9) }));
    assert_eq!(outcomes[1], Ok(2));
}

#[test]
fn a_zone_change_does_not_follow_a_robot_to_another_site() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    assert_eq!(fixture.apply_action("a", create_move(1, "south", 0)), Ok(2));
    assert_eq!(
        fixture.apply_action("a", create_zone_removal("north", 0)),
        Ok(3)
    );
    assert_eq!(
        fixture.apply_action("a", create_admission(3, "north", 1)),
        Err(WrongSite)
    );
    assert_eq!(
        fixture.get_granted_zones("a", "south"),
        Some(create_zones(&[0]))
    );
}
