//! A few random seeds with real signatures. `.ci/run simulation` runs thousands more.

use qlease_dst::run_seed;

#[test]
fn random_faults_break_no_promise() {
    let mut revocation_count = 0;
    for seed in 0..6 {
        let report = run_seed(seed).unwrap_or_else(|error| panic!("seed {seed} failed: {error:#}"));
        assert!(report.lease_count > 0, "seed {seed} issued no lease");
        revocation_count += report.revocation_count;
    }
    assert!(revocation_count > 6);
}

#[test]
fn run_depends_only_on_its_seed() {
    let [first, second, other] = [6, 6, 7].map(|seed| run_seed(seed).unwrap());
    assert_eq!(first, second);
    assert_ne!(first.trace_hash, other.trace_hash);
}
