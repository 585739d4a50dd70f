//! Every check passes on a correct history and fails on the smallest wrong one.

use qlease_checker::{
    Action, CheckParameters, DecisionRecord, Filter, FinalState, GrantSpan, History,
    HistoryRecorder, LeaseObservation, Outcome, PooledAttestation, Promise, SignaturePool,
    Timescale, TrustObservation, check_history,
};

const OBSERVER: u32 = 0;
const TARGET: u32 = 1;
const ZONE: u16 = 3;
const SUBMITTED_AT_MS: u64 = 10_000;
const ACKNOWLEDGED_AT_MS: u64 = 10_800;

/// Those of cells that have lacked outside time. Each must give the verdicts of true time.
const TIMESCALES: [Timescale; 3] = [
    Timescale {
        start_us: 0,
        step_us: 6_000_000,
        rate_ppm: 0,
    },
    Timescale {
        start_us: 0,
        step_us: 0,
        rate_ppm: 500,
    },
    Timescale {
        start_us: 1_000_000,
        step_us: 200_000,
        rate_ppm: -100,
    },
];

/// Returns how far `timescale` is ahead when a lease that expires at `expiry_us` is issued.
fn compute_offset_us(timescale: Timescale, expiry_us: u64) -> i64 {
    let elapsed_us = expiry_us as f64 - 3e6 - timescale.start_us as f64;
    timescale.step_us as i64 + (elapsed_us * f64::from(timescale.rate_ppm) / 1e6).round() as i64
}

fn shift_expiry(timescale: Timescale, expiry_us: &mut u64) {
    *expiry_us = expiry_us.saturating_add_signed(compute_offset_us(timescale, *expiry_us));
}

fn create_parameters(timescale: Timescale) -> CheckParameters {
    CheckParameters {
        timescale,
        ..CheckParameters::default()
    }
}

fn check_on_timescale(history: &History, timescale: Timescale) -> Vec<Promise> {
    let report = check_history(history, &create_parameters(timescale));
    (report.violations.iter())
        .map(|violation| violation.promise)
        .collect()
}

/// Also checks that replicas on each of `TIMESCALES` break the same promises.
fn find_broken_promises(history: &History) -> Vec<Promise> {
    let expected = check_on_timescale(history, Timescale::default());
    for timescale in TIMESCALES {
        let mut history = history.clone();
        for header in &mut history.accepted_headers {
            shift_expiry(timescale, &mut header.latest_expiry_us);
        }
        for attestation in
            (history.signature_pool.iter_mut()).flat_map(|pool| &mut pool.attestations)
        {
            shift_expiry(timescale, &mut attestation.expiry_us);
        }
        assert_eq!(
            check_on_timescale(&history, timescale),
            expected,
            "{timescale:?}"
        );
    }
    expected
}

fn create_decision(action: Action, version: u64, submitted_at_ms: u64) -> DecisionRecord {
    let adds_trust = matches!(
        action,
        Action::Admit { .. } | Action::Reinstate | Action::Move { .. }
    );
    DecisionRecord {
        decision_id: submitted_at_ms,
        robot: TARGET,
        site: 0,
        action,
        expected_version: adds_trust.then_some(version - 1),
        submitted_at_us: submitted_at_ms * 1000,
        outcome: Outcome::Acknowledged {
            at_us: (submitted_at_ms + 800) * 1000,
            version,
        },
    }
}

fn create_revocation() -> DecisionRecord {
    create_decision(Action::Revoke, 2, SUBMITTED_AT_MS)
}

fn create_lease(robot: u32, issued_at_ms: u64) -> LeaseObservation<'static> {
    LeaseObservation {
        robot,
        site: 0,
        zones: &[ZONE],
        grant_version: 1,
        site_version: 1,
        header_hash: [1; 32],
        signer_count: 5,
        expiry_us: (issued_at_ms + 3000) * 1000,
        accepted_at_us: issued_at_ms * 1000,
        robot_clock_us: issued_at_ms * 1000,
        valid_until_us: (issued_at_ms + 2750) * 1000,
    }
}

fn create_trust(checked_at_ms: u64, valid_until_ms: u64) -> TrustObservation {
    TrustObservation {
        observer: OBSERVER,
        target: TARGET,
        site: 0,
        zone: ZONE,
        checked_at_us: checked_at_ms * 1000,
        valid_until_us: valid_until_ms * 1000,
    }
}

/// Returns a history in which `TARGET` is checked every 100 ms, last at `valid_until_ms - 100`.
fn record_trust_until(valid_until_ms: u64, decisions: Vec<DecisionRecord>) -> History {
    let mut recorder = HistoryRecorder::new([TARGET]);
    for checked_at_ms in (9000 + valid_until_ms % 100..valid_until_ms).step_by(100) {
        recorder.record_lease(&create_lease(OBSERVER, checked_at_ms));
        recorder.record_trust(&create_trust(checked_at_ms, checked_at_ms + 100));
    }
    History {
        decisions,
        ..recorder.finish()
    }
}

/// Also checks that replicas and robots on each of `TIMESCALES` break the same promises.
fn record_leases(leases: &[LeaseObservation<'_>], decisions: Vec<DecisionRecord>) -> History {
    let record_history = |timescale| {
        let mut recorder =
            HistoryRecorder::new([TARGET]).with_parameters(create_parameters(timescale));
        for mut lease in leases.iter().copied() {
            let offset_us = compute_offset_us(timescale, lease.expiry_us);
            lease.robot_clock_us = lease.robot_clock_us.saturating_add_signed(offset_us);
            shift_expiry(timescale, &mut lease.expiry_us);
            recorder.record_lease(&lease);
        }
        History {
            decisions: decisions.clone(),
            ..recorder.finish()
        }
    };
    let history = record_history(Timescale::default());
    let expected = check_on_timescale(&history, Timescale::default());
    for timescale in TIMESCALES {
        let actual = check_on_timescale(&record_history(timescale), timescale);
        assert_eq!(actual, expected, "{timescale:?}");
    }
    history
}

/// Replicas 5 and 6 are faulty. The first `replica_count` correct ones attest the old header.
fn create_pool_history(replica_count: u8, expiry_ms: u64) -> History {
    let create_attestation = |replica| PooledAttestation {
        site: 0,
        site_version: 1,
        header_hash: [1; 32],
        epoch: 0,
        replica,
        expiry_us: expiry_ms * 1000,
        emitted_at_us: (expiry_ms - 3000) * 1000,
    };
    let grant = GrantSpan {
        robot: TARGET,
        grant_version: 1,
        site: 0,
        zones: vec![ZONE],
        first_site_version: 1,
        removal_site_version: Some(2),
    };
    let pool = SignaturePool {
        faulty_replicas: vec![5, 6],
        attestations: (0..replica_count).map(create_attestation).collect(),
        grants: vec![grant],
    };
    History {
        decisions: vec![create_revocation()],
        signature_pool: Some(pool),
        ..History::default()
    }
}

fn get_pool(history: &mut History) -> &mut SignaturePool {
    history.signature_pool.as_mut().unwrap()
}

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

#[test]
fn p2_examines_each_accepted_lease() {
    let valid = create_lease(OBSERVER, 9000);
    for wrong in [
        LeaseObservation {
            signer_count: 4,
            ..valid
        },
        LeaseObservation {
            robot_clock_us: valid.expiry_us - 250_000,
            ..valid
        },
        LeaseObservation {
            accepted_at_us: valid.expiry_us + 2000,
            ..valid
        },
        LeaseObservation {
            valid_until_us: valid.expiry_us + 2000,
            ..valid
        },
        LeaseObservation {
            site_version: 0,
            ..valid
        },
    ] {
        assert_eq!(
            find_broken_promises(&record_leases(&[valid, wrong], Vec::new())),
            [Promise::P2],
            "{wrong:?}"
        );
    }
}

#[test]
fn p2_forbids_a_verdict_that_outlives_the_certificate() {
    let mut recorder = HistoryRecorder::new([]);
    recorder.record_lease(&create_lease(OBSERVER, 9000));
    recorder.record_trust(&create_trust(9100, 12_000));
    recorder.record_trust(&create_trust(9200, 12_002));
    assert_eq!(find_broken_promises(&recorder.finish()), [Promise::P2]);
}

#[test]
fn p4_adds_the_faulty_keys_to_three_correct_attestations() {
    let late_expiry_ms = ACKNOWLEDGED_AT_MS + 2501;
    assert_eq!(
        find_broken_promises(&create_pool_history(5, late_expiry_ms - 1)),
        []
    );
    assert_eq!(
        find_broken_promises(&create_pool_history(2, late_expiry_ms)),
        []
    );
    assert_eq!(
        find_broken_promises(&create_pool_history(3, late_expiry_ms)),
        [Promise::P4]
    );
    let changes: [fn(&mut PooledAttestation); 3] = [
        |third| third.epoch = 1,
        |third| third.replica = 0,
        |third| third.replica = 6,
    ];
    for change in changes {
        let mut history = create_pool_history(3, late_expiry_ms);
        change(&mut get_pool(&mut history).attestations[2]);
        assert_eq!(find_broken_promises(&history), []);
    }
}

#[test]
fn r10_a_grant_missing_from_the_removal_set_is_a_wrong_lease() {
    let mut history = create_pool_history(3, 30_000);
    get_pool(&mut history)
        .attestations
        .iter_mut()
        .for_each(|attestation| attestation.site_version = 2);
    assert_eq!(find_broken_promises(&history), []);
    get_pool(&mut history).grants[0].removal_site_version = None;
    assert_eq!(find_broken_promises(&history), [Promise::P4]);
}

#[test]
fn p4_forbids_postdated_and_forked_certificates() {
    let mut postdated = create_pool_history(3, 12_000);
    get_pool(&mut postdated)
        .attestations
        .iter_mut()
        .for_each(|attestation| attestation.emitted_at_us -= 50_001);
    assert_eq!(find_broken_promises(&postdated), [Promise::P4]);

    let mut forked = create_pool_history(3, 12_000);
    get_pool(&mut forked)
        .attestations
        .iter_mut()
        .for_each(|attestation| attestation.header_hash = [2; 32]);
    forked.merge(create_pool_history(3, 12_000));
    assert_eq!(find_broken_promises(&forked), [Promise::P4]);
}

#[test]
fn p2_requires_accepted_expiries_to_be_in_the_pool() {
    for (issued_at_ms, expected) in [(9000, vec![]), (9001, vec![Promise::P2])] {
        let mut history = create_pool_history(3, 12_000);
        history.merge(record_leases(
            &[create_lease(OBSERVER, issued_at_ms)],
            Vec::new(),
        ));
        assert_eq!(find_broken_promises(&history), expected);
    }
}

#[test]
fn history_size_does_not_grow_with_checks_or_shards() {
    let measure_size = |history: &History| borsh::to_vec(history).unwrap().len();
    let short = record_trust_until(10_000, Vec::new());
    let mut merged = record_trust_until(600_000, Vec::new());
    merged.merge(short.clone());
    assert_eq!(measure_size(&merged), measure_size(&short));
    assert_eq!(
        borsh::from_slice::<History>(&borsh::to_vec(&merged).unwrap()).unwrap(),
        merged
    );
}

#[test]
fn summary_is_limited_to_a_site_and_a_window() {
    let report = check_history(
        &record_trust_until(20_000, vec![create_revocation()]),
        &CheckParameters::default(),
    );
    for (site, window, expected_counts) in [
        (Some(0), None, (1, 1)),
        (Some(1), None, (0, 0)),
        (None, Some(0..11_000_000), (1, 0)),
    ] {
        let summary = report.summarize(&Filter { site, window });
        assert_eq!(
            (summary.revocation_count, summary.violation_count),
            expected_counts
        );
    }
}

#[test]
fn r9_ends_trust_three_seconds_after_its_target_stops() {
    for (outage_ms, expected) in [
        (8000..20_000, vec![]),
        (7990..20_000, vec![Promise::R9]),
        (7000..9900, vec![]),
    ] {
        let mut recorder = HistoryRecorder::new([]);
        recorder.add_outage(TARGET, outage_ms.start * 1000..outage_ms.end * 1000);
        recorder.record_lease(&create_lease(OBSERVER, 10_000));
        recorder.record_trust(&create_trust(10_000, 11_000));
        assert_eq!(find_broken_promises(&recorder.finish()), expected);
    }
}

#[test]
fn p6_needs_the_trusted_robot_within_the_separation_while_bounds_are_true() {
    for (distance_m, has_true_bounds, expected) in [
        (0.69, true, vec![]),
        (0.7, true, vec![Promise::P6]),
        (0.7, false, vec![]),
    ] {
        let mut recorder = HistoryRecorder::new([]);
        recorder.record_lease(&create_lease(OBSERVER, 10_000));
        recorder.record_match(&qlease_checker::MatchObservation {
            trust: create_trust(10_000, 10_300),
            detected_robot: 9,
            distance_m,
            separation_m: 0.7,
            has_true_bounds,
        });
        assert_eq!(find_broken_promises(&recorder.finish()), expected);
    }
}

#[test]
fn r12_withdrawal_is_false_before_a_revocation_and_long_after_its_reinstatement() {
    for (at_ms, expected_count) in [(9999, 1), (10_001, 0), (23_800, 0), (23_801, 1)] {
        let mut recorder = HistoryRecorder::new([TARGET]);
        recorder.record_withdrawal(TARGET, at_ms * 1000);
        let history = History {
            decisions: vec![
                create_revocation(),
                create_decision(Action::Reinstate, 3, 20_000),
            ],
            ..recorder.finish()
        };
        let report = check_history(&history, &CheckParameters::default());
        assert_eq!(report.false_withdrawal_count, expected_count, "{at_ms} ms");
    }
}

#[test]
fn slowdown_is_the_end_of_the_normal_period_that_contains_the_submission() {
    let mut recorder = HistoryRecorder::new([TARGET]);
    for period_ms in [1000..2000, 9000..10_100, 10_100..10_300, 15_000..16_000] {
        recorder.record_normal_mode(TARGET, period_ms.start * 1000..period_ms.end * 1000);
    }
    let history = History {
        decisions: vec![create_revocation()],
        ..recorder.finish()
    };
    let report = check_history(&history, &CheckParameters::default());
    assert_eq!(report.revocations[0].slowed_at_us, Some(10_300_000));
}

#[test]
fn timescale_excuses_only_its_own_offset_after_its_start() {
    let timescale = Timescale {
        start_us: 5_000_000,
        step_us: 6_000_000,
        rate_ppm: 0,
    };
    let check_attestation = |emitted_at_ms: u64, lead_ms: u64| {
        let mut history = create_pool_history(3, emitted_at_ms + 3000);
        for attestation in &mut get_pool(&mut history).attestations {
            attestation.expiry_us += lead_ms * 1000;
        }
        check_on_timescale(&history, timescale)
    };
    assert_eq!(check_attestation(4999, 0), []);
    assert_eq!(check_attestation(4999, 6000), [Promise::P4; 2]);
    assert_eq!(check_attestation(5000, 6050), []);
    assert_eq!(check_attestation(5000, 6051), [Promise::P4]);
}

#[test]
fn verdict_ends_with_the_certificate_on_its_timescale() {
    let mut recorder =
        HistoryRecorder::new([TARGET]).with_parameters(create_parameters(TIMESCALES[0]));
    let mut lease = create_lease(OBSERVER, 9000);
    shift_expiry(TIMESCALES[0], &mut lease.expiry_us);
    recorder.record_lease(&lease);
    recorder.record_trust(&create_trust(9000, 12_000));
    recorder.record_trust(&create_trust(9000, 12_002));
    assert_eq!(
        check_on_timescale(&recorder.finish(), TIMESCALES[0]),
        [Promise::P2]
    );
}
