//! Replay of the audit log.

use qlease_core::codec;
use qlease_registry::*;

use crate::fixture::*;

fn create_log() -> (Fixture, Vec<LogEntry>) {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    fixture.register_keys(7);
    assert_eq!(
        fixture.apply_configuration_change(ConfigurationChange::RotateAttestationKeys),
        Ok(1)
    );
    assert_eq!(
        fixture.apply_configuration_change(ConfigurationChange::AddOperator(create_operator(
            9,
            Role::Administrator
        ))),
        Ok(2)
    );
    assert_eq!(
        fixture.apply_changes(9, &[("a", RobotAction::Revoke)]),
        [Ok(2)]
    );
    let QueryResult::LogEntries(entries) = fixture.run_query(&Query::LogEntries {
        first_sequence: 0,
        last_sequence: u64::MAX,
    }) else {
        panic!("expected log entries");
    };
    (fixture, entries)
}

#[test]
fn a_replay_across_an_epoch_change_reproduces_the_state() {
    let (fixture, entries) = create_log();
    let mut verifier = LogVerifier::new(fixture.registry.get_genesis()).unwrap();
    entries
        .iter()
        .for_each(|entry| verifier.add_entry(entry).unwrap());
    let replayed = verifier.into_registry();
    assert_eq!(replayed.log_head(), fixture.registry.log_head());
    assert!(replayed.iter_robots().eq(fixture.registry.iter_robots()));
    assert_eq!(
        replayed.get_configuration().operators,
        fixture.registry.get_configuration().operators
    );
}

#[test]
fn a_missing_entry_is_detected() {
    let (fixture, entries) = create_log();
    let mut verifier = LogVerifier::new(fixture.registry.get_genesis()).unwrap();
    verifier.add_entry(&entries[0]).unwrap();
    assert_eq!(
        verifier.add_entry(&entries[2]),
        Err(AuditError::BrokenChain(2))
    );
}

#[test]
fn the_log_hash_covers_every_byte_of_an_entry() {
    let (_, entries) = create_log();
    let bytes = codec::encode(&entries[0]);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        let is_accepted = codec::decode::<LogEntry>(&altered, usize::MAX)
            .is_ok_and(|entry| entry.verify_hashes().is_ok());
        assert!(!is_accepted, "byte {index}");
    }
}
