//! The end and the hourly limit of an operator's key (R16).

use std::time::Duration;

use qlease_core::{Admission, GrantTerms, SiteId, WallTime};
use qlease_registry::*;

use crate::fixture::*;

const START: WallTime = WallTime::from_millis(1 << 40);
const HOUR: Duration = Duration::from_hours(1);
const REFUSAL: Result<u64, EntryError> = Err(EntryError::HourlyLimit { robots_per_hour: 2 });

/// Creates the robots `a` to `d`, and lets the site operator take trust from two in an hour.
fn create_limited_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.clock_reading = START;
    ["a", "b", "c", "d"]
        .into_iter()
        .for_each(|id| fixture.enrol_robot(id, "north"));
    let limits = OperatorLimits {
        robots_per_hour: Some(2),
        ..OperatorLimits::default()
    };
    fixture.set_limits(NORTH_OPERATOR, limits).unwrap();
    fixture
}

fn revoke_robots(fixture: &mut Fixture, ids: &[&str]) -> Vec<Result<u64, EntryError>> {
    let changes = Vec::from_iter(ids.iter().map(|id| (*id, RobotAction::Revoke)));
    let results = fixture.apply_changes(NORTH_OPERATOR, &changes);
    fixture.registry = fixture.restore_registry();
    results
}

fn create_end(end: WallTime) -> OperatorLimits {
    OperatorLimits {
        end: Some(end),
        ..OperatorLimits::default()
    }
}

fn create_replacement(zones: &[u16], terms: GrantTerms) -> RobotAction {
    RobotAction::SetAdmission {
        expected_version: 1,
        site_id: SiteId::from_name("north"),
        admission: Admission {
            zones: create_zones(zones),
            terms,
        },
    }
}

#[test]
fn r16_limit_counts_distinct_robots_in_any_hour_of_block_time() {
    let mut fixture = create_limited_fixture();
    assert_eq!(revoke_robots(&mut fixture, &["a"]), [Ok(2)]);
    fixture.clock_reading = START + HOUR / 2;
    assert_eq!(
        revoke_robots(&mut fixture, &["b", "c", "b"]),
        [Ok(2), REFUSAL, Ok(3)]
    );
    fixture.clock_reading = START + HOUR;
    assert_eq!(revoke_robots(&mut fixture, &["c", "d"]), [Ok(2), REFUSAL]);
    let count_refusals = |registry: &Registry, time| {
        registry.list_alerts(time, &Default::default()).operators[0].refused_count
    };
    assert_eq!(count_refusals(&fixture.replay_log(), START + HOUR), 2);
    assert_eq!(count_refusals(&fixture.registry, START + 2 * HOUR), 0);

    let reset = Command::ResetLimit(LimitScope::Operator(get_fingerprint(NORTH_OPERATOR)));
    let reset = fixture.sign_command(ADMINISTRATOR, reset);
    fixture.apply_decision(&reset);
    fixture.registry = fixture.restore_registry();
    assert_eq!(revoke_robots(&mut fixture, &["d"]), [Ok(2)]);
}

#[test]
fn r16_no_other_entry_takes_trust_beyond_the_limit() {
    let mut fixture = create_limited_fixture();
    revoke_robots(&mut fixture, &["a", "b"]);
    let none = GrantTerms::default;
    let timed_admission = |zone| RobotAction::Admit {
        expected_version: 1,
        site_id: SiteId::from_name("north"),
        admission: Admission {
            zones: create_zones(&[zone]),
            terms: none().with_zone_end(&create_zones(&[zone]), Some(START + HOUR)),
        },
    };
    let transfer = Transfer {
        id: hash_key("move"),
        peer: fixture.cluster.bundle.cluster,
        source_version: 1,
        target_version: 0,
        origin: hash_key("c"),
        key_hash: hash_key("c"),
    };
    let unlimited = Err(EntryError::NeedsUnlimitedKey);
    for (action, expected) in [
        (RobotAction::Block, REFUSAL),
        (
            RobotAction::RevokeIncoming {
                transfer_id: hash_key("move"),
            },
            REFUSAL,
        ),
        (RobotAction::Retire, REFUSAL),
        (RobotAction::Depart(Box::new(transfer)), REFUSAL),
        (
            RobotAction::RotateKey {
                expected_version: 1,
                key_hash: hash_key("new"),
            },
            REFUSAL,
        ),
        (create_zone_removal("north", 1), REFUSAL),
        (create_move(1, "north", 0), REFUSAL),
        (create_replacement(&[0], none()), REFUSAL),
        (
            create_replacement(&[0, 1], none().with_proxied(true)),
            REFUSAL,
        ),
        (
            create_replacement(&[0, 1], none().with_end(Some(START + HOUR))),
            unlimited,
        ),
        (timed_admission(1), unlimited),
        (timed_admission(2), Ok(2)),
    ] {
        assert_eq!(
            fixture.apply_changes(NORTH_OPERATOR, &[("c", action.clone())]),
            [expected],
            "{action:?}"
        );
    }
    let gateways = Command::ReplaceGateways {
        site_id: SiteId::from_name("north"),
        addresses: vec!["a:1".into()],
        known_version: 0,
    };
    let signed = fixture.sign_command(NORTH_OPERATOR, gateways);
    assert_eq!(fixture.apply_decision(&signed), [unlimited]);
    assert_eq!(fixture.apply_action("d", RobotAction::Revoke), Ok(2));
}

#[test]
fn r12_revocation_of_a_limited_key_is_not_announced_before_its_block() {
    let mut fixture = create_limited_fixture();
    for (operator, expected_count) in [(ADMINISTRATOR, 1), (NORTH_OPERATOR, 0)] {
        let signed = fixture.sign_changes(operator, &[("a", RobotAction::Revoke)]);
        let verified = fixture.registry.verify_decision(signed, None).unwrap();
        assert_eq!(
            fixture.registry.list_certain_revocations(&verified).len(),
            expected_count
        );
    }
}

#[test]
fn imported_robot_that_is_revoked_at_once_does_not_count() {
    let mut fixture = create_limited_fixture();
    revoke_robots(&mut fixture, &["a", "b"]);
    let changes = [
        ("e", create_enrolment("e", "north")),
        ("e", RobotAction::Revoke),
    ];
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &changes),
        [Ok(1), Ok(2)]
    );
}

#[test]
fn r16_key_signs_nothing_from_its_end_on_until_it_is_extended() {
    let mut fixture = create_limited_fixture();
    fixture
        .set_limits(NORTH_OPERATOR, create_end(START + HOUR))
        .unwrap();
    let alerts = fixture.registry.list_alerts(START, &Default::default());
    assert_eq!(alerts.operators[0].near_end, Some(START + HOUR));
    assert_eq!(revoke_robots(&mut fixture, &["a"]), [Ok(2)]);
    fixture.clock_reading = START + HOUR;
    let signed = fixture.sign_changes(NORTH_OPERATOR, &[("b", RobotAction::Revoke)]);
    assert!(fixture.apply_block(&[&signed]).records.is_empty());
    fixture
        .set_limits(NORTH_OPERATOR, OperatorLimits::default())
        .unwrap();
    assert_eq!(fixture.apply_decision(&signed), [Ok(2)]);
    assert_eq!(fixture.replay_log().log_head(), fixture.registry.log_head());
}

#[test]
fn r16_administrators_without_an_end_always_reach_the_threshold() {
    let mut fixture = Fixture::new();
    let temporary = Operator {
        limits: create_end(START).into(),
        ..create_operator(9, Role::Administrator)
    };
    fixture
        .apply_configuration_change(ConfigurationChange::AddOperator(temporary))
        .unwrap();
    for change in [
        ConfigurationChange::SetOperatorLimits(get_fingerprint(ADMINISTRATOR), create_end(START)),
        ConfigurationChange::RemoveOperator(get_fingerprint(ADMINISTRATOR)),
        ConfigurationChange::SetApprovalThreshold(3),
    ] {
        let result = fixture.apply_configuration_change(change);
        assert!(
            matches!(result, Err(EntryError::AdministratorLockout { .. })),
            "{result:?}"
        );
    }
    let limits = OperatorLimits {
        robots_per_hour: Some(1),
        ..OperatorLimits::default()
    };
    assert_eq!(
        fixture.set_limits(ADMINISTRATOR, limits),
        Err(EntryError::InvalidLimits)
    );

    let command = Command::Configure {
        expected_version: 1,
        change: ConfigurationChange::SetApprovalThreshold(1),
    };
    let mut signed = fixture.sign_command(ADMINISTRATOR, command);
    signed.add_approval(&create_key(9));
    fixture.clock_reading = START;
    assert!(fixture.apply_block(&[&signed]).records.is_empty());
    fixture.registry = fixture.restore_registry();
    let removal = ConfigurationChange::RemoveOperator(get_fingerprint(9));
    assert_eq!(fixture.apply_configuration_change(removal), Ok(2));
}

#[test]
fn r15_alert_counts_the_ends_of_the_next_week() {
    let mut fixture = create_limited_fixture();
    let terms = GrantTerms::default().with_end(Some(START + END_ALERT_PERIOD));
    for id in ["a", "b", "c"] {
        fixture
            .apply_action(id, create_replacement(&[0], terms.clone()))
            .unwrap();
    }
    fixture.apply_action("c", RobotAction::Revoke).unwrap();
    for registry in [&fixture.registry, &fixture.restore_registry()] {
        let count_grants = |time| {
            registry
                .list_alerts(time, &Default::default())
                .sites
                .first()
                .map(|site| site.grant_count)
        };
        assert_eq!(
            [START - HOUR, START, START + END_ALERT_PERIOD].map(count_grants),
            [None, Some(2), None]
        );
    }
}
