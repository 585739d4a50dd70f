//! The limits on permanent records that site operators add.

use qlease_core::{Digest, RobotId, SiteId};
use qlease_registry::RobotAction::{Block, Retire, Revoke, RotateKey};
use qlease_registry::limits::{
    OPERATOR_BLOCKED_ID_COUNT_MAX, RETIRED_KEY_COUNT_MAX, SITE_RETIRED_KEY_COUNT_MAX,
    UNENROLLED_ID_COUNT_MAX,
};
use qlease_registry::*;

use crate::authorization::assert_rejected;
use crate::fixture::*;

#[test]
fn site_operator_adds_no_unenrolled_id_past_the_limit_and_still_revokes_known_ids() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    fixture.enrol_robot("a", "north");
    let changes = Vec::from_iter((1..UNENROLLED_ID_COUNT_MAX).map(|index| RobotChange {
        robot_id: RobotId::new(&index.to_string()).unwrap(),
        action: Revoke,
    }));
    for chunk in changes.chunks(DECISION_ENTRY_COUNT_MAX) {
        let signed = fixture.sign_command(NORTH_OPERATOR, Command::ChangeRobots(chunk.into()));
        fixture.apply_decision(&signed);
    }
    let rejected = Err(EntryError::TooManyUnenrolledIds);
    let changes = [
        ("b", Revoke),
        ("c", Revoke),
        ("d", create_zone_removal("north", 0)),
        ("e", create_enrolment("e", "north")),
        ("a", Revoke),
        ("b", Revoke),
    ];
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &changes),
        [Ok(1), rejected, rejected, Ok(1), Ok(2), Ok(2)]
    );

    fixture.registry = fixture.restore_registry();
    let revocations = [("c", Revoke), ("d", Revoke)];
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &revocations),
        [rejected, rejected]
    );
    assert_eq!(fixture.apply_action("b", Retire), Ok(3));
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &revocations),
        [Ok(1), rejected]
    );
    assert_eq!(fixture.apply_action("d", Revoke), Ok(1));

    fixture.replay_log();
}

#[test]
fn site_operator_binds_no_key_past_the_limit_of_retired_keys() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    fixture.enrol_robot("a", "north");
    let keys = Vec::from_iter((1..RETIRED_KEY_COUNT_MAX as u64).map(|index| {
        let mut key_hash = Digest::ZERO;
        key_hash.0[..8].copy_from_slice(&index.to_be_bytes());
        key_hash
    }));
    for chunk in keys.chunks(DECISION_ENTRY_COUNT_MAX) {
        let signed = fixture.sign_command(ADMINISTRATOR, Command::RetireRobotKeys(chunk.into()));
        fixture.apply_decision(&signed);
        // No later step reads the stored records.
        fixture.records = MemoryRecords::default();
    }
    let create_rotation = |expected_version, key_name| RotateKey {
        expected_version,
        key_hash: hash_key(key_name),
    };
    let rejected = Err(EntryError::TooManyRetiredKeys);
    let changes = [
        ("a", create_rotation(1, "second")),
        ("a", create_rotation(2, "third")),
        ("b", create_enrolment("b", "north")),
        ("a", Revoke),
    ];
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &changes),
        [Ok(2), rejected, rejected, Ok(3)]
    );
    fixture.enrol_robot("b", "north");
}

#[test]
fn retired_keys_limit_only_their_own_site_until_an_administrator_resets_it() {
    const REGIONAL_OPERATOR: u8 = 9;
    let mut fixture = Fixture::new();
    let site_id = SiteId::from_name("north");
    let role = Role::SiteOperator(vec![site_id, SiteId::from_name("south")]);
    let addition = ConfigurationChange::AddOperator(create_operator(REGIONAL_OPERATOR, role));
    fixture.apply_configuration_change(addition).unwrap();
    fixture.enrol_robot("a", "north");
    let create_rotation = |expected_version: u64| RotateKey {
        expected_version,
        key_hash: hash_key(&expected_version.to_string()),
    };
    let rotations = Vec::from_iter(
        (1..=SITE_RETIRED_KEY_COUNT_MAX).map(|version| ("a", create_rotation(version))),
    );
    for chunk in rotations.chunks(DECISION_ENTRY_COUNT_MAX) {
        fixture.apply_changes(NORTH_OPERATOR, chunk);
    }
    fixture.registry = fixture.restore_registry();
    let (version, rejected) = (
        SITE_RETIRED_KEY_COUNT_MAX + 1,
        Err(EntryError::SiteKeyLimit { site_id }),
    );
    let changes = [
        ("a", create_rotation(version)),
        ("b", create_enrolment("b", "north")),
        ("c", create_enrolment("c", "south")),
        ("c", create_move(1, "north", 0)),
        ("a", Retire),
    ];
    assert_eq!(
        fixture.apply_changes(REGIONAL_OPERATOR, &changes),
        [rejected, rejected, Ok(1), rejected, Ok(version + 1)]
    );
    let scope = LimitScope::Site(site_id);
    assert_eq!(
        fixture.run_query(&Query::LimitUsage),
        QueryResult::LimitUsage(vec![LimitUsage {
            scope,
            count: version
        }])
    );
    reset_limit(&mut fixture, scope);
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &changes[1..2]),
        [Ok(1)]
    );
    fixture.replay_log();
}

#[test]
fn blocked_ids_limit_only_their_own_operator_until_an_administrator_resets_it() {
    const SECOND_OPERATOR: u8 = 9;
    let mut fixture = Fixture::new();
    let role = Role::SiteOperator(vec![SiteId::from_name("south")]);
    let addition = ConfigurationChange::AddOperator(create_operator(SECOND_OPERATOR, role));
    fixture.apply_configuration_change(addition).unwrap();
    fixture.enrol_robot("a", "north");
    let ids = Vec::from_iter((0..OPERATOR_BLOCKED_ID_COUNT_MAX).map(|index| index.to_string()));
    fixture.apply_changes(
        NORTH_OPERATOR,
        &Vec::from_iter(ids.iter().map(|id| (id.as_str(), Block))),
    );
    fixture.registry = fixture.restore_registry();
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &[("b", Block), ("a", Block)]),
        [Err(EntryError::BlockedIdLimit), Ok(2)]
    );
    assert_eq!(
        fixture.apply_changes(SECOND_OPERATOR, &[("c", Block)]),
        [Ok(1)]
    );
    reset_limit(
        &mut fixture,
        LimitScope::Operator(get_fingerprint(NORTH_OPERATOR)),
    );
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &[("b", Block)]),
        [Ok(1)]
    );
}

/// Resets the limit, which a site operator must not be able to do, and restarts.
fn reset_limit(fixture: &mut Fixture, scope: LimitScope) {
    let signed = fixture.sign_command(NORTH_OPERATOR, Command::ResetLimit(scope));
    assert_rejected(
        fixture,
        &signed,
        Rejection::NotPermitted("operator-3".into()),
    );
    let signed = fixture.sign_command(ADMINISTRATOR, Command::ResetLimit(scope));
    assert_eq!(fixture.apply_decision(&signed), [Ok(0)]);
    fixture.registry = fixture.restore_registry();
}
