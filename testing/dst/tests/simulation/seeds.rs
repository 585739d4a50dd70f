//! A few random seeds with real signatures. `.ci/run simulation` runs thousands more.

use qlease_dst::{run_moves, run_seed};

#[test]
fn random_faults_break_no_promise() {
    let (mut revocation_count, mut gateway_lie_count, mut radio_overload_count) = (0, 0, 0);
    for seed in 0..6 {
        let report = run_seed(seed).unwrap_or_else(|error| panic!("seed {seed} failed: {error:#}"));
        assert!(report.lease_count > 0, "seed {seed} issued no lease");
        revocation_count += report.revocation_count;
        gateway_lie_count += report.gateway_lie_count;
        radio_overload_count += report.radio_overload_count;
    }
    assert!(revocation_count > 6);
    assert!(gateway_lie_count > 0, "no gateway lied");
    assert!(radio_overload_count > 0, "no robot shed traffic");
}

#[test]
fn run_depends_only_on_its_seed() {
    let [first, second, other] = [6, 6, 7].map(|seed| run_seed(seed).unwrap());
    assert_eq!(first, second);
    assert_ne!(first.trace_hash, other.trace_hash);
}

#[test]
fn r14_moves_under_random_faults_never_overlap() {
    let delay = qlease_core::Timing::default().get_revocation_bound();
    let run_seed = |seed| {
        run_moves(seed, delay).unwrap_or_else(|error| panic!("seed {seed} failed: {error:#}"))
    };
    assert!((0..2).map(|seed| run_seed(seed).move_count).sum::<u64>() >= 2);
}

#[test]
fn r14_activation_without_the_wait_overlaps() {
    let mut errors = (0..40).filter_map(|seed| run_moves(seed, std::time::Duration::ZERO).err());
    let error = errors.next().expect("a seed fails").to_string();
    assert!(error.contains("both cells trust"), "{error}");
}
