//! Approvals, operators and epochs (R11).

use qlease_core::{Epoch, ReplicaId, ReplicaKeys, SignatureSuite, VerifyError};
use qlease_registry::ConfigurationChange::ChangeSuite;
use qlease_registry::ConfigurationChange::*;
use qlease_registry::*;

use crate::authorization::assert_rejected;
use crate::fixture::*;

#[test]
fn a_change_needs_distinct_administrators() {
    let mut fixture = Fixture::new();
    let complete = fixture.sign_configuration_change(AddOperator(create_operator(9, Role::Viewer)));
    let mut partial = complete.clone();
    partial.approvals[1] = partial.approvals[0].clone();
    assert_rejected(
        &mut fixture,
        &partial,
        Rejection::DuplicateApproval("operator-1".into()),
    );
    partial.approvals.pop();
    partial.add_approval(&create_key(NORTH_OPERATOR));
    assert_rejected(
        &mut fixture,
        &partial,
        Rejection::TooFewApprovals {
            approval_count: 1,
            approval_threshold: 2,
        },
    );
    // The rejected forms have the same digest, and must not have consumed it.
    assert_eq!(fixture.apply_decision(&complete), [Ok(1)]);
}

#[test]
fn no_change_leaves_fewer_administrators_than_the_threshold() {
    let mut fixture = Fixture::new();
    let create_error = |administrator_count, approval_threshold| EntryError::AdministratorLockout {
        administrator_count,
        approval_threshold,
    };
    assert_eq!(
        fixture.apply_configuration_change(RemoveOperator(get_fingerprint(ADMINISTRATOR))),
        Err(create_error(1, 2))
    );
    assert_eq!(
        fixture.apply_configuration_change(SetApprovalThreshold(3)),
        Err(create_error(2, 3))
    );
    let genesis = Genesis {
        operators: Vec::new(),
        ..create_genesis(&fixture.cluster)
    };
    assert_eq!(
        Registry::create(&genesis).unwrap_err(),
        create_error(0, 2).into()
    );
}

#[test]
fn a_removed_operator_loses_pending_decisions_and_reads() {
    let mut fixture = Fixture::new();
    let fingerprint = get_fingerprint(NORTH_OPERATOR);
    let pending = fixture.sign_changes(NORTH_OPERATOR, &[("a", create_enrolment("a", "north"))]);
    let removal = fixture.sign_configuration_change(RemoveOperator(fingerprint));
    assert_eq!(fixture.apply_block(&[&removal, &pending]).records.len(), 1);
    let response = fixture
        .registry
        .answer_query(&fingerprint, &Query::LogHead, &fixture.records);
    assert_eq!(
        response,
        Ok(Response::Rejected(Rejection::RemovedOperator(fingerprint)))
    );
}

#[test]
fn r3_a_change_with_too_few_approvals_does_not_apply_after_the_threshold_is_lowered() {
    for change in [
        AddOperator(create_operator(9, Role::Viewer)),
        RemoveOperator(get_fingerprint(VIEWER)),
    ] {
        let mut fixture = Fixture::new();
        let mut partial = fixture.sign_configuration_change(change);
        partial.approvals.pop();
        assert!(
            fixture
                .registry
                .authorize_decision(&partial)
                .unwrap_err()
                .is_final(&partial)
        );
        assert_eq!(
            fixture.apply_configuration_change(SetApprovalThreshold(1)),
            Ok(1)
        );
        assert_eq!(
            fixture.apply_decision(&partial),
            [Err(EntryError::VersionConflict {
                expected: 0,
                actual: 1
            })]
        );
    }
}

#[test]
fn an_epoch_change_needs_a_quorum_of_new_keys() {
    let mut fixture = Fixture::new();
    fixture.register_keys(4);
    assert_eq!(
        fixture.apply_configuration_change(RotateAttestationKeys),
        Err(EntryError::MissingAttestationKeys {
            key_count: 4,
            quorum_size: 5
        })
    );

    let get_public_key = |seed| create_key(seed).get_public_key().clone();
    let keys = ReplicaKeys {
        identity_key: get_public_key(50),
        attestation_key: get_public_key(51),
    };
    let replacement = fixture.sign_configuration_change(ReplaceReplica {
        replica_id: ReplicaId(6),
        keys: keys.clone(),
    });
    let effects = fixture.apply_block(&[&replacement]);
    let next = effects.next_trust_bundle.unwrap();
    assert_eq!((next.epoch, effects.records[0].epoch), (Epoch(1), Epoch(1)));
    assert_eq!(next.replicas[0].attestation_key, get_public_key(100));
    assert_eq!(next.replicas[5], fixture.cluster.bundle.replicas[5]);
    assert_eq!(next.replicas[6], keys);
    assert_eq!(*fixture.restore_registry().get_trust_bundle(), next);
    assert_eq!(
        fixture.registry.get_next_attestation_key(ReplicaId(0)),
        None
    );
}

#[test]
fn a_replacement_cannot_reuse_a_replica_key() {
    let mut fixture = Fixture::new();
    fixture.register_keys(7);
    let keys = fixture.cluster.bundle.replicas[0].clone();
    for (replica, expected) in [
        (0, EntryError::InvalidReplicaKeys),
        (1, EntryError::InvalidReplicaKeys),
        (7, EntryError::UnknownReplica),
    ] {
        assert_eq!(
            fixture.apply_configuration_change(ReplaceReplica {
                replica_id: ReplicaId(replica),
                keys: keys.clone()
            }),
            Err(expected)
        );
    }
}

#[test]
fn from_rules_version_4_no_replica_gets_a_key_of_an_earlier_epoch() {
    for version in [RulesVersion::V3, RulesVersion::V4] {
        let mut fixture = Fixture::with_rules_version(version);
        let first_key = fixture.cluster.bundle.replicas[3].attestation_key.clone();
        let register_keys = |fixture: &mut Fixture, first_seed: u8| {
            for index in 0..7 {
                fixture.apply_registration(&fixture.sign_registration(index, first_seed + index));
            }
        };
        for first_seed in [100, 110] {
            register_keys(&mut fixture, first_seed);
            fixture
                .apply_configuration_change(RotateAttestationKeys)
                .unwrap();
        }
        let is_accepted = version < RulesVersion::V4;
        let registration = fixture.sign_registration(0, 100);
        let restored = fixture.restore_registry();
        assert_eq!(
            restored.verify_key_registration(&registration).is_ok(),
            is_accepted
        );
        for (index, attestation_key) in [
            (0, first_key),
            (1, create_key(103).get_public_key().clone()),
        ] {
            register_keys(&mut fixture, 120 + 10 * index);
            let result = fixture.apply_configuration_change(ReplaceReplica {
                replica_id: ReplicaId(3),
                keys: ReplicaKeys {
                    identity_key: create_key(200 + index).get_public_key().clone(),
                    attestation_key,
                },
            });
            assert_eq!(
                result.err(),
                (!is_accepted).then_some(EntryError::InvalidReplicaKeys)
            );
        }
    }
}

#[test]
fn a_replayed_registration_does_not_restore_a_lost_key() {
    let mut fixture = Fixture::new();
    let first = fixture.sign_registration(0, 100);
    fixture.apply_registration(&first);
    fixture.apply_registration(&fixture.sign_registration(0, 101));
    fixture.apply_registration(&first);
    assert_eq!(
        fixture.registry.get_next_attestation_key(ReplicaId(0)),
        Some(create_key(101).get_public_key())
    );
}

#[test]
fn a_registration_needs_both_signatures() {
    let fixture = Fixture::new();
    let (own, other) = (
        fixture.sign_registration(0, 100),
        fixture.sign_registration(1, 100),
    );
    for forged in [
        KeyRegistration {
            possession_signature: other.possession_signature,
            ..own.clone()
        },
        KeyRegistration {
            identity_signature: other.identity_signature,
            ..own
        },
    ] {
        assert_eq!(
            fixture.registry.verify_key_registration(&forged),
            Err(VerifyError::InvalidSignature(ReplicaId(0)).into())
        );
    }
}

#[test]
fn rejected_decision_does_not_apply_after_its_author_gets_another_role() {
    let mut fixture = Fixture::new();
    fixture.enrol_robot("a", "north");
    let retirement = fixture.sign_changes(VIEWER, &[("a", RobotAction::Retire)]);
    assert!(
        fixture
            .registry
            .verify_decision(retirement.clone(), None)
            .is_err()
    );
    fixture
        .apply_configuration_change(RemoveOperator(get_fingerprint(VIEWER)))
        .unwrap();
    let result = fixture
        .apply_configuration_change(AddOperator(create_operator(VIEWER, Role::Administrator)));
    // A faulty replica has kept the decision, and proposes it now.
    assert_eq!(fixture.apply_block(&[&retirement]).records, []);
    assert!(result.is_err());
}

#[test]
fn an_operator_addition_is_voided_only_by_another_kind_of_change() {
    let mut fixture = Fixture::new();
    let additions = [9, 10, 11].map(|seed| {
        fixture.sign_configuration_change(AddOperator(create_operator(seed, Role::Viewer)))
    });
    let threshold = fixture.sign_configuration_change(SetApprovalThreshold(1));
    let create_conflict = |actual| {
        [Err(EntryError::VersionConflict {
            expected: 0,
            actual,
        })]
    };
    assert_eq!(fixture.apply_decision(&additions[0]), [Ok(1)]);
    fixture.registry = fixture.restore_registry();
    assert_eq!(fixture.apply_decision(&additions[1]), [Ok(2)]);
    assert_eq!(fixture.apply_decision(&threshold), create_conflict(2));
    for change in [
        RemoveOperator(get_fingerprint(9)),
        AddOperator(create_operator(12, Role::Viewer)),
    ] {
        fixture.apply_configuration_change(change).unwrap();
        fixture.registry = fixture.restore_registry();
    }
    assert_eq!(fixture.apply_decision(&additions[2]), create_conflict(4));
    assert_eq!(
        fixture.replay_log().get_configuration(),
        fixture.registry.get_configuration()
    );
}

fn create_delegating_key(seed: u8) -> qlease_core::SigningKey {
    qlease_core::SigningKey::from_seed(SignatureSuite::Delegated, [seed; 32])
}

fn sign_delegating_registration(fixture: &Fixture, index: u8, seed: u8) -> KeyRegistration {
    KeyRegistration::sign(
        &fixture.registry,
        ReplicaId(index),
        &fixture.cluster.identity_keys[usize::from(index)],
        &create_delegating_key(seed),
    )
}

fn list_key_suites(fixture: &Fixture) -> Vec<SignatureSuite> {
    let replicas = fixture.registry.get_trust_bundle().replicas.iter();
    replicas
        .map(|keys| keys.attestation_key.get_suite())
        .collect()
}

#[test]
fn two_silent_replicas_prevent_no_change_of_the_suite() {
    use SignatureSuite::{Delegated, FnDsa512, MlDsa44};
    let mut fixture = Fixture::new();
    fixture.register_keys(7);
    for index in 0..5 {
        assert_eq!(
            fixture.apply_configuration_change(ChangeSuite(Delegated)),
            Err(EntryError::MissingAttestationKeys {
                key_count: index,
                quorum_size: 5
            })
        );
        fixture.apply_registration(&sign_delegating_registration(&fixture, index, 110 + index));
    }
    fixture
        .apply_configuration_change(ChangeSuite(Delegated))
        .unwrap();
    assert_eq!(
        list_key_suites(&fixture),
        [&[Delegated; 5][..], &[MlDsa44; 2]].concat()
    );

    // Replicas 0 and 1 keep their root keys, but lose their delegated keys.
    for index in 2..7 {
        fixture.apply_registration(&sign_delegating_registration(&fixture, index, 120 + index));
    }
    assert_eq!(
        fixture.apply_configuration_change(ChangeSuite(FnDsa512)),
        Err(EntryError::InvalidReplicaKeys)
    );
    fixture
        .apply_configuration_change(ChangeSuite(MlDsa44))
        .unwrap();
    assert_eq!(list_key_suites(&fixture), [MlDsa44; 7]);
    assert_eq!(
        fixture.restore_registry().get_trust_bundle(),
        fixture.registry.get_trust_bundle()
    );

    // A delegated key makes neither a current nor a retired root key usable.
    for seed in [110, 112] {
        let registration = sign_delegating_registration(&fixture, 6, seed);
        assert!(
            fixture
                .registry
                .verify_key_registration(&registration)
                .is_err()
        );
    }
}

#[test]
fn rules_before_version_5_accept_no_delegated_key() {
    let mut fixture = Fixture::with_rules_version(RulesVersion::V4);
    let registration = sign_delegating_registration(&fixture, 0, 110);
    assert!(
        fixture
            .registry
            .verify_key_registration(&registration)
            .is_err()
    );
    let keys = ReplicaKeys {
        identity_key: create_key(50).get_public_key().clone(),
        attestation_key: create_delegating_key(51).get_public_key().clone(),
    };
    let replica_id = ReplicaId(6);
    for change in [
        ReplaceReplica { replica_id, keys },
        ChangeSuite(SignatureSuite::Delegated),
    ] {
        let signed = fixture.sign_configuration_change(change);
        assert!(!fixture.registry.is_permitted_in_block(&signed));
    }
    fixture.activate_rules();
    assert_eq!(
        fixture.registry.verify_key_registration(&registration),
        Ok(())
    );
}

#[test]
fn only_the_removal_of_an_operator_applies_at_any_version() {
    let mut fixture = Fixture::new();
    for (change, is_applied) in [
        (SetApprovalThreshold(1), false),
        (AddOperator(create_operator(9, Role::Viewer)), false),
        (RemoveOperator(get_fingerprint(NORTH_OPERATOR)), true),
    ] {
        let expected_version = Configuration::ANY_VERSION;
        let mut signed = fixture.sign_command(
            ADMINISTRATOR,
            Command::Configure {
                expected_version,
                change,
            },
        );
        // A lower threshold would let it apply later.
        let rejection = fixture.registry.authorize_decision(&signed).unwrap_err();
        assert!(!rejection.is_final(&signed));
        signed.add_approval(&qlease_fixtures::create_key(SECOND_ADMINISTRATOR));
        assert_eq!(fixture.apply_decision(&signed)[0].is_ok(), is_applied);
    }
}
