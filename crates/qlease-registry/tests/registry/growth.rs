//! The limits on permanent records that site operators add.

use qlease_core::{Digest, RobotId};
use qlease_registry::RobotAction::{Retire, Revoke, RotateKey};
use qlease_registry::limits::{RETIRED_KEY_COUNT_MAX, UNENROLLED_ID_COUNT_MAX};
use qlease_registry::*;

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

    let mut verifier = LogVerifier::new(fixture.registry.genesis()).unwrap();
    for sequence in 1..=fixture.registry.log_head().sequence {
        let entry = find_log_entry(&fixture.records, sequence).unwrap().unwrap();
        verifier.add_entry(&entry).unwrap();
    }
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
