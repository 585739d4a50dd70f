//! Pruning the audit log.

use qlease_core::{Digest, Epoch, Height};
use qlease_registry::ConfigurationChange::PruneLog;
use qlease_registry::*;

use crate::fixture::*;

/// Enrols `a`, revokes it and reinstates it. Returns the revocation and its result.
fn create_history(fixture: &mut Fixture) -> (SignedDecision, DecisionRecord) {
    fixture.enrol_robot("a", "north");
    let revocation = fixture.sign_changes(ADMINISTRATOR, &[("a", RobotAction::Revoke)]);
    let record = fixture.apply_block(&[&revocation]).records.remove(0);
    let reinstatement = RobotAction::Reinstate {
        expected_version: 2,
    };
    assert_eq!(fixture.apply_action("a", reinstatement), Ok(3));
    (revocation, record)
}

#[test]
fn pruning_needs_the_approval_threshold_and_a_record_of_the_log() {
    let mut fixture = Fixture::new();
    let end = ArchiveEnd::from(&create_history(&mut fixture).1);
    let mut signed = fixture.sign_configuration_change(PruneLog(end));
    signed.approvals.truncate(1);
    assert!(fixture.apply_block(&[&signed]).records.is_empty());

    let alterations: [fn(&mut ArchiveEnd); 6] = [
        |end| end.head.sequence += 1,
        |end| end.head.log_hash = Digest::ZERO,
        |end| end.head.decision_digest = Digest::ZERO,
        |end| end.epoch = Epoch(1),
        |end| end.block.height = Height(1),
        |end| end.block.time = None,
    ];
    for alter_end in alterations {
        let mut false_end = end;
        alter_end(&mut false_end);
        let result = fixture.apply_configuration_change(PruneLog(false_end));
        assert_eq!(result, Err(EntryError::UnknownArchiveEnd));
    }
    assert_eq!(fixture.registry.get_start_sequence(), 0);

    assert_eq!(fixture.apply_configuration_change(PruneLog(end)), Ok(1));
    let result = fixture.apply_configuration_change(PruneLog(end));
    assert_eq!(result, Err(EntryError::AlreadyPruned { sequence: 2 }));
    for registry in [fixture.restore_registry(), fixture.replay_log()] {
        assert_eq!(registry.compute_start_head(), end.head);
    }
}

#[test]
fn r5_answers_and_blocks_do_not_depend_on_whether_a_pruned_result_is_deleted() {
    let mut fixture = Fixture::new();
    let (revocation, record) = create_history(&mut fixture);
    fixture
        .apply_configuration_change(PruneLog((&record).into()))
        .unwrap();
    for _ in 0..2 {
        let result = fixture.run_query(&Query::Decision(record.digest));
        assert_eq!(result, QueryResult::PrunedDecision(2));
        let (first_sequence, last_sequence) = (2, 3);
        let result = fixture.run_query(&Query::LogEntries {
            first_sequence,
            last_sequence,
        });
        assert_eq!(result, QueryResult::LogStart(2));
        let result = fixture.run_query(&Query::RobotHistory(parse_id("a")));
        assert!(matches!(result, QueryResult::RobotHistory(events) if events.len() == 1));
        assert!(fixture.apply_block(&[&revocation]).records.is_empty());
        fixture.records.apply_changes([RecordChange {
            table: Table::Decisions,
            key: record.digest.0.into(),
            value: encode_log_key(record.sequence).into(),
        }]);
    }
}
