//! P1: acknowledged decisions last, and no later lease contradicts them.

use super::*;

#[test]
fn p1_forbids_a_lease_issued_after_the_acknowledgement() {
    for (issued_at_ms, expected) in [
        (ACKNOWLEDGED_AT_MS, vec![]),
        (ACKNOWLEDGED_AT_MS + 1, vec![Promise::P1]),
    ] {
        let history = record_leases(
            &[
                create_lease(TARGET, 9000),
                create_lease(TARGET, issued_at_ms),
            ],
            vec![create_revocation()],
        );
        assert_eq!(find_broken_promises(&history), expected);
    }
}

#[test]
fn p1_permits_only_the_new_grant_after_a_reinstatement() {
    for (grant_version, issued_at_ms, expected_count) in
        [(3, 12_100, 0), (1, 12_100, 1), (3, 11_900, 1)]
    {
        let leases = [
            create_lease(TARGET, 10_000),
            LeaseObservation {
                grant_version,
                ..create_lease(TARGET, issued_at_ms)
            },
        ];
        let history = record_leases(
            &leases,
            vec![
                create_revocation(),
                create_decision(Action::Reinstate, 3, 12_000),
            ],
        );
        assert_eq!(find_broken_promises(&history).len(), expected_count);
    }
}

#[test]
fn p1_forbids_lost_reordered_and_repeated_decisions() {
    let first = create_revocation();
    let check_with =
        |second| find_broken_promises(&record_leases(&[], vec![first.clone(), second]));
    assert_eq!(check_with(first.clone()), []);
    assert_eq!(check_with(create_decision(Action::Revoke, 3, 20_000)), []);
    for wrong in [
        create_decision(Action::Revoke, 2, 20_000),
        create_decision(Action::Revoke, 1, 20_000),
        create_decision(Action::Revoke, 3, SUBMITTED_AT_MS),
        DecisionRecord {
            expected_version: Some(1),
            ..create_decision(Action::Reinstate, 3, 9000)
        },
    ] {
        assert_eq!(check_with(wrong.clone()), [Promise::P1], "{wrong:?}");
    }
}

#[test]
fn retry_counts_from_its_first_attempt_and_must_repeat_the_outcome() {
    let retry = DecisionRecord {
        decision_id: SUBMITTED_AT_MS,
        ..create_decision(Action::Revoke, 2, 20_000)
    };
    let decisions = vec![
        retry.clone(),
        create_decision(Action::Revoke, 3, 15_000),
        create_revocation(),
    ];
    assert_eq!(
        find_broken_promises(&record_trust_until(13_000, decisions.clone())),
        []
    );
    assert_eq!(
        find_broken_promises(&record_trust_until(14_000, decisions)),
        [Promise::P3]
    );
    let decisions = vec![
        create_revocation(),
        DecisionRecord {
            outcome: Outcome::Rejected,
            ..retry
        },
    ];
    assert_eq!(
        find_broken_promises(&record_leases(&[], decisions)),
        [Promise::P1]
    );
}

#[test]
fn p1_requires_the_revocation_in_the_final_state() {
    for (version, has_grant, expected_count) in [(2, false, 0), (1, false, 1), (2, true, 1)] {
        let final_states = vec![FinalState {
            robot: TARGET,
            version,
            has_grant,
            site: 0,
            zones: vec![ZONE],
        }];
        let history = History {
            final_states,
            decisions: vec![create_revocation()],
            ..History::default()
        };
        assert_eq!(find_broken_promises(&history).len(), expected_count);
    }
}

#[test]
fn p1_forbids_two_headers_for_one_version_across_shards() {
    let mut history = record_leases(&[create_lease(OBSERVER, 9000)], Vec::new());
    history.merge(record_leases(
        &[LeaseObservation {
            header_hash: [2; 32],
            ..create_lease(2, 9000)
        }],
        Vec::new(),
    ));
    assert_eq!(find_broken_promises(&history), [Promise::P1]);
}
