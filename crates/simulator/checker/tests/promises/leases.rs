//! P2 and P4: accepted leases, and those that the signatures allow.

use super::*;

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
