//! Signatures, roles and limits.

use qlease_core::{ClusterId, Height, Signature, SiteId};
use qlease_registry::RobotAction::{Block, Reinstate, Retire, Revoke};
use qlease_registry::*;

use crate::fixture::*;

#[track_caller]
pub(crate) fn assert_rejected(fixture: &mut Fixture, signed: &SignedDecision, expected: Rejection) {
    assert_eq!(
        fixture.registry.verify_decision(signed.clone(), None),
        Err(expected)
    );
    let log_head = fixture.registry.log_head();
    let effects = fixture.apply_block(&[signed]);
    assert_eq!(
        effects.changes.len(),
        1,
        "only the height is expected to change"
    );
    assert_eq!(fixture.registry.log_head(), log_head);
}

#[test]
fn an_earlier_verification_covers_only_the_same_decision_and_approvals() {
    let mut fixture = Fixture::new();
    let signed = fixture.sign_changes(ADMINISTRATOR, &[("a", Revoke)]);
    let signatures = signed.verify_sole_approval(create_key(ADMINISTRATOR).get_public_key());
    let verified = fixture
        .registry
        .verify_decision(signed.clone(), signatures.clone())
        .unwrap();
    assert!(signatures.is_some() && verified.get_hash() == signed.compute_hash());
    let mut forgeries = [(); 3].map(|()| signed.clone());
    forgeries[0].decision.reason = "altered".into();
    forgeries[1].approvals[0].signer = get_fingerprint(SECOND_ADMINISTRATOR);
    forgeries[2].approvals[0].signature = Signature::from_bytes(&[0; 2420]);
    for forged in forgeries {
        assert_ne!(forged.compute_hash(), verified.get_hash());
        let mut block = fixture.registry.begin_block(Height(1));
        let entry = block.apply_verified_decision(&forged, &fixture.records, |_| Some(&verified));
        assert_eq!((entry, block.finish().records.len()), (Ok(None), 0));
        let expected = fixture.registry.verify_decision(forged.clone(), None);
        let result = fixture.registry.verify_decision(forged, signatures.clone());
        assert_eq!(result, Err(expected.unwrap_err()));
    }
}

#[test]
fn forged_decisions_change_nothing() {
    let mut fixture = Fixture::new();
    let signed = fixture.sign_changes(ADMINISTRATOR, &[("a", Revoke)]);

    let mut altered = signed.clone();
    altered.decision.reason = "altered".into();
    assert_rejected(
        &mut fixture,
        &altered,
        Rejection::InvalidSignature("operator-1".into()),
    );

    let impersonation = signed.decision.clone().sign(&create_key(VIEWER));
    assert_rejected(
        &mut fixture,
        &impersonation,
        Rejection::MissingAuthorApproval("operator-1".into()),
    );

    let (expected, actual) = (signed.decision.cluster_id, ClusterId([9; 16]));
    let foreign = Decision {
        cluster_id: actual,
        ..signed.decision
    }
    .sign(&create_key(ADMINISTRATOR));
    assert_rejected(
        &mut fixture,
        &foreign,
        Rejection::WrongCluster { expected, actual },
    );

    let unknown = fixture.sign_changes(99, &[("a", Revoke)]);
    assert_rejected(
        &mut fixture,
        &unknown,
        Rejection::UnknownOperator(get_fingerprint(99)),
    );
}

#[test]
fn roles_limit_commands() {
    let mut fixture = Fixture::new();
    let signed = fixture.sign_changes(VIEWER, &[("a", Revoke)]);
    assert_rejected(
        &mut fixture,
        &signed,
        Rejection::NotPermitted("operator-4".into()),
    );
    for command in [
        Command::ChangeGatewayKeys(GatewayKeyChange::Require),
        Command::CreateSite(SiteDefinition {
            name: "east".into(),
            zone_names: Vec::new(),
        }),
        Command::AddZones {
            site_id: SiteId::from_name("south"),
            zone_names: vec!["bay".into()],
        },
        Command::Configure {
            expected_version: 0,
            change: ConfigurationChange::SetApprovalThreshold(1),
        },
    ] {
        let signed = fixture.sign_command(NORTH_OPERATOR, command);
        assert_rejected(
            &mut fixture,
            &signed,
            Rejection::NotPermitted("operator-3".into()),
        );
    }
}

#[test]
fn a_site_operator_changes_only_the_robots_of_its_sites() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    fixture.enrol_robot("b", "south");
    let not_permitted = Err(EntryError::SiteNotPermitted {
        site_id: SiteId::from_name("south"),
    });
    for (id, action, expected) in [
        ("b", Revoke, not_permitted),
        ("b", create_move(1, "north", 0), not_permitted),
        ("a", create_move(1, "south", 0), not_permitted),
        ("c", create_enrolment("c", "south"), not_permitted),
        ("a", Revoke, Ok(2)),
        ("c", Block, Ok(1)),
        (
            "c",
            Reinstate {
                expected_version: 1,
            },
            Err(EntryError::AdministratorRequired),
        ),
        ("d", Retire, Err(EntryError::AdministratorRequired)),
    ] {
        assert_eq!(
            fixture.apply_changes(NORTH_OPERATOR, &[(id, action)]),
            [expected],
            "robot {id}"
        );
    }
}

#[test]
fn decisions_past_a_limit_are_rejected() {
    let mut fixture = Fixture::new();
    for entry_count in [0, DECISION_ENTRY_COUNT_MAX + 1] {
        let signed = fixture.sign_changes(ADMINISTRATOR, &vec![("a", Revoke); entry_count]);
        assert_rejected(
            &mut fixture,
            &signed,
            Rejection::Invalid(format!("entry count is {entry_count}, expected 1 to 10000")),
        );
    }
    let labels = format!("a={}", "x".repeat(250)).parse().unwrap();
    let signed = fixture.sign_changes(
        ADMINISTRATOR,
        &vec![
            (
                "a",
                RobotAction::SetLabels {
                    expected_version: 1,
                    labels
                }
            );
            5000
        ],
    );
    assert!(
        signed
            .validate()
            .unwrap_err()
            .to_string()
            .starts_with("decision size in bytes")
    );
}

#[test]
fn names_hold_no_markup_or_separator() {
    for name in [
        "",
        "<script>",
        "=1+1",
        "a;b",
        "a\u{202e}b",
        "a\u{61c}b",
        "\u{1e4d0}",
        "a,b",
        "a\nb",
        " a",
        "a ",
        &"x".repeat(65),
    ] {
        assert!(validate_name(name).is_err(), "{name:?}");
    }
    for name in ["north", "Halle Süd 2", "東京", "Склад", "ana@example.org"] {
        assert_eq!(validate_name(name), Ok(()));
    }
}

#[test]
fn r8_only_an_effective_and_authorized_removal_names_its_site() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    fixture.enrol_robot("b", "south");
    let ineffective = [
        ("unknown", Revoke),
        ("b", Revoke),
        ("a", create_zone_removal("north", 2)),
    ];
    let ineffective = fixture.sign_changes(NORTH_OPERATOR, &ineffective);
    assert!(
        fixture
            .registry
            .find_sites_losing_trust(&ineffective)
            .is_empty()
    );

    let effective = fixture.sign_changes(NORTH_OPERATOR, &[("a", create_zone_removal("north", 1))]);
    assert_eq!(
        fixture.registry.find_sites_losing_trust(&effective),
        [SiteId::from_name("north")].into()
    );
    assert_eq!(fixture.apply_action("a", Revoke), Ok(2));
    assert!(
        fixture
            .registry
            .find_sites_losing_trust(&effective)
            .is_empty()
    );
}
