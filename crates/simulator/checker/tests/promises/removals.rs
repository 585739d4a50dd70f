//! P3: trust ends in time after every kind of removal.

use super::*;

#[test]
fn p3_is_a_maximum_of_2500_ms() {
    let history = record_trust_until(ACKNOWLEDGED_AT_MS + 2500, vec![create_revocation()]);
    let summary =
        check_history(&history, &CheckParameters::default()).summarize(&Filter::default());
    assert_eq!(
        (
            summary.violation_count,
            summary.revocation_count,
            summary.observed_revocation_count
        ),
        (0, 1, 1)
    );
    assert_eq!(
        (
            summary.trust_after_ack_max_ms,
            summary.trust_after_submit_max_ms
        ),
        (2400.0, 3200.0)
    );
    assert_eq!(summary.verdict_validity_after_ack_max_ms, 2500.0);
    assert_eq!(
        find_broken_promises(&History {
            clock_error_us: 1,
            ..history
        }),
        [Promise::P3]
    );
    assert_eq!(
        find_broken_promises(&record_trust_until(
            ACKNOWLEDGED_AT_MS + 2501,
            vec![create_revocation()]
        )),
        [Promise::P3]
    );
}

#[test]
fn r5_only_a_current_reinstatement_lifts_a_revocation() {
    let reinstatement = create_decision(Action::Reinstate, 3, 12_000);
    let check_with = |other| {
        find_broken_promises(&record_trust_until(
            20_000,
            vec![create_revocation(), other],
        ))
    };
    assert_eq!(check_with(reinstatement.clone()), []);
    assert_eq!(
        check_with(DecisionRecord {
            outcome: Outcome::Unknown,
            ..reinstatement.clone()
        }),
        []
    );
    for ineffective in [
        DecisionRecord {
            outcome: Outcome::Rejected,
            ..reinstatement.clone()
        },
        DecisionRecord {
            outcome: Outcome::Unknown,
            expected_version: Some(1),
            ..reinstatement
        },
        create_decision(Action::Admit { zones: vec![ZONE] }, 3, 12_000),
        create_decision(Action::Reinstate, 3, 14_000),
    ] {
        assert_eq!(
            check_with(ineffective.clone()),
            [Promise::P3],
            "{ineffective:?}"
        );
    }
}

#[test]
fn every_removal_is_held_to_the_bound_for_its_own_zones() {
    for (action, expected_count) in [
        (Action::RemoveZones { zones: vec![ZONE] }, 1),
        (
            Action::RemoveZones {
                zones: vec![ZONE + 1],
            },
            0,
        ),
        (
            Action::Move {
                site: 1,
                zones: vec![ZONE],
            },
            1,
        ),
        (
            Action::Move {
                site: 0,
                zones: vec![ZONE],
            },
            0,
        ),
        (Action::Retire, 1),
    ] {
        let history = record_trust_until(
            20_000,
            vec![create_decision(action.clone(), 2, SUBMITTED_AT_MS)],
        );
        assert_eq!(
            find_broken_promises(&history).len(),
            expected_count,
            "{action:?}"
        );
    }
}

#[test]
fn admission_restores_a_zone_only_after_a_move_back() {
    let mut decisions = vec![
        create_decision(
            Action::Move {
                site: 1,
                zones: Vec::new(),
            },
            2,
            SUBMITTED_AT_MS,
        ),
        create_decision(Action::Admit { zones: vec![ZONE] }, 4, 12_000),
    ];
    assert_eq!(
        find_broken_promises(&record_trust_until(20_000, decisions.clone())),
        [Promise::P3]
    );
    decisions.push(create_decision(
        Action::Move {
            site: 0,
            zones: Vec::new(),
        },
        3,
        11_000,
    ));
    assert_eq!(
        find_broken_promises(&record_trust_until(20_000, decisions)),
        []
    );
}
