//! Removals affect only what the operator meant, and a mistaken one can be undone.

use qlease_registry::EntryError::*;
use qlease_registry::RobotAction::{Block, LiftRevocation, Reinstate, Release, Retire, Revoke};
use qlease_registry::limits::RECORDED_REVOCATION_COUNT_MAX;
use qlease_registry::{DecisionDigest, RobotAction, RulesVersion};

use crate::fixture::*;

fn revoke_robots(fixture: &mut Fixture, ids: &[&str]) -> DecisionDigest {
    let changes = Vec::from_iter(ids.iter().map(|id| (*id, Revoke)));
    let signed = fixture.sign_changes(NORTH_OPERATOR, &changes);
    fixture.apply_decision(&signed);
    signed.compute_digest()
}

/// Lifts the revocation with `digest` after a restart, and returns whether the robot has a grant.
fn lift_revocation(fixture: &mut Fixture, id: &str, digest: DecisionDigest) -> bool {
    fixture.registry = fixture.restore_registry();
    let version = fixture.registry.get_robot(&parse_id(id)).unwrap().version;
    let lift = LiftRevocation {
        expected_version: version,
        digest,
    };
    match fixture.apply_action(id, lift) {
        Err(UnknownRevocation | NotRevoked) => {}
        Err(LastRevocation) => {
            let reinstatement = Reinstate {
                expected_version: version,
            };
            assert_eq!(fixture.apply_action(id, reinstatement), Ok(version + 1));
        }
        result => assert_eq!(result, Ok(version + 1)),
    }
    fixture.get_granted_zones(id, "north").is_some()
}

#[test]
fn every_removal_from_an_unknown_id_is_rejected_and_blocks_no_other_entry() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let changes = [
        ("A", Revoke),
        ("A", create_zone_removal("north", 0)),
        ("A", Retire),
        ("a", Revoke),
    ];
    for version in [2, 3] {
        assert_eq!(
            fixture.apply_changes(ADMINISTRATOR, &changes),
            [
                Err(NotEnrolled),
                Err(NotEnrolled),
                Err(NotEnrolled),
                Ok(version)
            ]
        );
    }
    assert_eq!(fixture.registry.get_robot(&parse_id("A")), None);
    assert_eq!(fixture.apply_action("A", Block), Ok(1));
    assert_eq!(fixture.apply_action("A", Revoke), Err(NotEnrolled));
}

#[test]
fn lifting_one_revocation_leaves_a_robot_revoked_by_another() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("stolen", "north");
    fixture.enrol_robot("other", "north");
    let theft = revoke_robots(&mut fixture, &["stolen"]);
    let recall = revoke_robots(&mut fixture, &["stolen", "other", "other"]);
    assert!(!lift_revocation(&mut fixture, "other", theft));
    assert!(lift_revocation(&mut fixture, "other", recall));
    assert!(!lift_revocation(&mut fixture, "stolen", recall));
    for (digest, expected) in [(recall, UnknownRevocation), (theft, LastRevocation)] {
        let action = LiftRevocation {
            expected_version: 4,
            digest,
        };
        assert_eq!(fixture.apply_action("stolen", action), Err(expected));
    }
    assert!(lift_revocation(&mut fixture, "stolen", theft));

    let second_theft = revoke_robots(&mut fixture, &["stolen"]);
    assert!(!lift_revocation(&mut fixture, "stolen", theft));
    assert!(lift_revocation(&mut fixture, "stolen", second_theft));
    fixture.replay_log();
}

#[test]
fn a_revocation_of_rules_version_1_outlasts_the_lifting_of_a_later_one() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    fixture.enrol_robot("stolen", "north");
    revoke_robots(&mut fixture, &["stolen"]);
    fixture.activate_rules();
    let recall = revoke_robots(&mut fixture, &["stolen"]);
    assert!(!lift_revocation(&mut fixture, "stolen", recall));
    assert_eq!(
        fixture.apply_action(
            "stolen",
            Reinstate {
                expected_version: 4
            }
        ),
        Ok(5)
    );
    assert!(fixture.get_granted_zones("stolen", "north").is_some());
}

#[test]
fn a_revocation_past_the_limit_outlasts_the_lifting_of_all_recorded_ones() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let digests =
        [(); RECORDED_REVOCATION_COUNT_MAX + 1].map(|()| revoke_robots(&mut fixture, &["a"]));
    let recorded = fixture.registry.get_revocations(&parse_id("a")).recorded;
    assert_eq!(recorded.len(), RECORDED_REVOCATION_COUNT_MAX);
    for digest in digests {
        assert!(!lift_revocation(&mut fixture, "a", digest));
    }
}

#[test]
fn a_bulk_retirement_retires_no_active_robot_and_sets_no_deadline() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("active", "north");
    fixture.enrol_robot("revoked", "north");
    revoke_robots(&mut fixture, &["revoked"]);
    let signed = fixture.sign_changes(NORTH_OPERATOR, &[("active", Retire), ("revoked", Retire)]);
    assert!(fixture.registry.find_sites_losing_trust(&signed).is_empty());
    assert_eq!(
        fixture.apply_decision(&signed),
        [Err(ActiveInBulkRetirement), Ok(3)]
    );
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &[("active", Retire)]),
        [Ok(2)]
    );
}

#[test]
fn a_released_id_accepts_only_a_later_enrolment_with_an_unused_key() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let create_release = |expected_version| Release { expected_version };
    assert_eq!(
        fixture.apply_action("a", create_release(1)),
        Err(NotReleasable)
    );
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &[("a", Retire), ("a", create_release(2))]),
        [Ok(2), Err(AdministratorRequired)]
    );
    assert_eq!(fixture.apply_action("a", create_release(2)), Ok(3));
    for (key_name, version, expected) in [
        (
            "delayed",
            0,
            Err(VersionConflict {
                expected: 0,
                actual: 3,
            }),
        ),
        ("a", 3, Err(RobotKeyInUse)),
        ("unused", 3, Ok(4)),
    ] {
        let mut action = create_enrolment(key_name, "south");
        if let RobotAction::Enrol {
            expected_version, ..
        } = &mut action
        {
            *expected_version = version;
        }
        assert_eq!(fixture.apply_action("a", action), expected);
    }
}

#[test]
fn a_site_operator_cannot_lift_the_block_of_an_administrator() {
    let mut fixture = Fixture::new();
    let signed = fixture.sign_changes(ADMINISTRATOR, &[("a", Block)]);
    fixture.apply_decision(&signed);
    let lift = LiftRevocation {
        expected_version: 2,
        digest: signed.compute_digest(),
    };
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &[("a", Block), ("a", lift)]),
        [Ok(2), Err(AdministratorRequired)]
    );
}
