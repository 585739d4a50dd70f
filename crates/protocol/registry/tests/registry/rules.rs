//! The activation of a rules version.

use qlease_registry::RobotAction::{Block, Retire, Revoke};
use qlease_registry::*;

use crate::authorization::assert_rejected;
use crate::fixture::*;

fn approve_activation(fixture: &Fixture, replica_count: usize) -> SignedDecision {
    let keys = &fixture.cluster.identity_keys[..replica_count];
    let mut signed = fixture.registry.create_activation().unwrap().sign(&keys[0]);
    keys[1..].iter().for_each(|key| signed.add_approval(key));
    signed
}

#[test]
fn new_rules_apply_only_after_their_activation_in_a_replica_and_in_a_replay() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    fixture.enrol_robot("a", "north");
    fixture.enrol_robot("b", "north");
    let changes = [("a", Retire), ("b", Retire), ("unknown", Revoke)];
    assert_eq!(
        fixture.apply_changes(NORTH_OPERATOR, &changes),
        [Ok(2), Ok(2), Ok(1)]
    );
    let query = Query::create_rules_version_query();
    assert_eq!(fixture.run_query(&query), QueryResult::Decision(None));
    let blocking = fixture.sign_changes(NORTH_OPERATOR, &[("c", Revoke), ("c", Block)]);
    assert!(!fixture.registry.is_permitted_in_block(&blocking));
    let cause = "decision needs rules version 2, but version 1 is active";
    assert_rejected(&mut fixture, &blocking, Rejection::Invalid(cause.into()));

    assert_eq!(
        fixture.apply_decision(&approve_activation(&fixture, 7)),
        [Ok(1)]
    );
    fixture.registry = fixture.restore_registry();
    assert_eq!(
        fixture.run_query(&query),
        QueryResult::RulesVersion(RulesVersion::LATEST)
    );
    assert_eq!(
        fixture.apply_decision(&blocking),
        [Err(EntryError::NotEnrolled), Ok(1)]
    );
    assert_eq!(
        fixture.replay_log().get_rules_version(),
        RulesVersion::LATEST
    );
}

#[test]
fn an_activation_that_would_fail_enters_no_block_and_leaves_no_record() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    let change = ConfigurationChange::ActivateRules(RulesVersion::LATEST);
    let outdated = fixture.sign_configuration_change(change.clone());
    fixture
        .apply_configuration_change(ConfigurationChange::SetApprovalThreshold(2))
        .unwrap();
    let mut below_threshold = fixture.sign_configuration_change(change);
    below_threshold.approvals.pop();
    let downgrade =
        fixture.sign_configuration_change(ConfigurationChange::ActivateRules(RulesVersion::V1));
    let incomplete = approve_activation(&fixture, 6);
    let (mut repeated, mut foreign) = (incomplete.clone(), incomplete.clone());
    repeated.approvals.push(incomplete.approvals[0].clone());
    foreign.add_approval(&create_key(ADMINISTRATOR));
    for signed in [
        outdated,
        below_threshold,
        downgrade,
        incomplete,
        repeated,
        foreign,
    ] {
        assert!(!fixture.registry.is_permitted_in_block(&signed));
        assert!(fixture.apply_block(&[&signed]).records.is_empty());
    }
    assert_eq!(fixture.registry.get_rules_version(), RulesVersion::V1);
}

#[test]
fn replicas_can_decide_nothing_but_an_activation() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    let mut signed = approve_activation(&fixture, 7);
    signed.decision.command = Command::Configure {
        expected_version: 0,
        change: ConfigurationChange::SetApprovalThreshold(1),
    };
    fixture
        .cluster
        .identity_keys
        .iter()
        .for_each(|key| signed.add_approval(key));
    assert_rejected(
        &mut fixture,
        &signed,
        Rejection::UnknownOperator(signed.decision.author),
    );
}

#[test]
fn upgraded_state_that_lost_its_gateway_key_requirement_or_rules_version_is_refused() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V1);
    fixture.activate_rules();
    fixture.registry = fixture.restore_registry();
    let command = Command::ChangeGatewayKeys(GatewayKeyChange::Require);
    let signed = fixture.sign_command(ADMINISTRATOR, command);
    assert!(fixture.apply_decision(&signed)[0].is_ok());
    fixture.restore_registry();
    for missing_key in ["gateway-keys-required", "rules"] {
        let records = fixture.records.scan_table(Table::State);
        let result = Registry::restore(records.filter(|(key, _)| *key != missing_key.as_bytes()));
        assert!(
            matches!(result, Err(StorageError::Inconsistent(_))),
            "{missing_key}"
        );
    }
}
