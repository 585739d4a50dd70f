//! A responder only removes trust, reversibly and in its sites.

use qlease_core::SiteId;
use qlease_registry::RobotAction::*;
use qlease_registry::*;

use crate::authorization::assert_rejected;
use crate::fixture::*;

const RESPONDER: u8 = 9;

fn create_addition() -> ConfigurationChange {
    let role = Role::Responder(vec![SiteId::from_name("north")]);
    ConfigurationChange::AddOperator(create_operator(RESPONDER, role))
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture
        .apply_configuration_change(create_addition())
        .unwrap();
    fixture.enrol_robot("a", "north");
    fixture
}

#[test]
fn a_responder_removes_trust_only_in_its_sites() {
    let mut fixture = create_fixture();
    fixture.enrol_robot("b", "south");
    fixture.enrol_robot("retired", "south");
    fixture.apply_action("retired", Retire).unwrap();
    let changes = [
        ("a", create_zone_removal("north", 0)),
        ("a", Revoke),
        ("b", Revoke),
        ("retired", Revoke),
    ];
    let site_id = SiteId::from_name("south");
    assert_eq!(
        fixture.apply_changes(RESPONDER, &changes),
        [
            Ok(2),
            Ok(3),
            Err(EntryError::SiteNotPermitted { site_id }),
            Err(EntryError::NotEnrolled)
        ]
    );
    let reinstatement = [(
        "a",
        Reinstate {
            expected_version: 3,
        },
    )];
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &reinstatement),
        [Ok(4)]
    );
}

#[test]
fn any_other_decision_of_a_responder_is_refused() {
    let mut fixture = create_fixture();
    let (expected_version, site_id, digest) = (1, SiteId::from_name("north"), hash_key("b"));
    let actions = [
        create_enrolment("b", "north"),
        create_admission(1, "north", 2),
        create_move(1, "north", 2),
        Reinstate { expected_version },
        LiftRevocation {
            expected_version,
            digest,
        },
        RotateKey {
            expected_version,
            key_hash: digest,
        },
        SetLabels {
            expected_version,
            labels: Labels::default(),
        },
        Release { expected_version },
        Retire,
        Block,
    ];
    let robot_decisions =
        actions.map(|action| fixture.sign_changes(RESPONDER, &[("a", Revoke), ("a", action)]));
    let token = JoinTokenKey {
        site_id,
        id: digest,
    };
    let site_decisions = [
        Command::AddZones {
            site_id,
            zone_names: vec!["ramp".into()],
        },
        Command::SetGateways {
            site_id,
            addresses: vec!["127.0.0.1:7400".into()],
        },
        Command::RevokeJoinToken(token),
        Command::RetireRobotKeys(vec![digest]),
        Command::RetireReplicaKeys(vec![digest]),
        Command::CompleteReconciliation,
    ]
    .map(|command| fixture.sign_command(RESPONDER, command));
    for signed in robot_decisions.iter().chain(&site_decisions) {
        assert_rejected(
            &mut fixture,
            signed,
            Rejection::NotPermitted("operator-9".into()),
        );
    }
}

#[test]
fn the_role_needs_rules_version_2() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    let signed = fixture.sign_configuration_change(create_addition());
    assert!(!fixture.registry.is_permitted_in_block(&signed));
}
