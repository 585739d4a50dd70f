//! Every check passes on a correct history and fails on the smallest wrong one.

mod durability;
mod leases;
mod removals;
mod summary;
mod verdicts;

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
