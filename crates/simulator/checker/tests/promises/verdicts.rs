//! Key proofs, detections, notices and timescales.

use super::*;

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
fn r15_ends_trust_and_normal_mode_with_the_grant() {
    for (end_ms, is_own_grant, expected) in [
        (11_000, false, vec![]),
        (10_990, false, vec![Promise::R15]),
        (11_000, true, vec![]),
        (10_990, true, vec![Promise::R15]),
    ] {
        let mut recorder = HistoryRecorder::new([]);
        recorder.add_grant_end(if is_own_grant { OBSERVER } else { TARGET }, end_ms * 1000);
        recorder.record_lease(&create_lease(OBSERVER, 10_000));
        recorder.record_trust(&create_trust(10_000, 11_000));
        recorder.record_normal_mode(OBSERVER, 10_000_000..11_000_000);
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
